//! Authenticated, length-prefixed frames for the data path: WAL appends, WAL streams and page reads.
//!
//! A frame is a little-endian `u32` length and that many bytes. The client's first frame carries the protocol version
//! and a [`Credential`], and the server's first frame accepts or refuses them. Later frames belong to the caller:
//! either `postcard` messages, or raw bytes where a copy would cost too much.
//!
//! With [`NodeTls`], the frames travel in TLS. The client verifies the server's certificate before it sends its token,
//! and the server requires a certificate with a node's token. A compute has a branch's token and no key.
//!
//! ```no_run
//! # use branchline_wire::{Credential, Scope, blocking::Connection};
//! # let secret = branchline_types::Secret::new("example");
//! let credential = Credential::issue(&secret, Scope::Node);
//! let mut connection = Connection::connect("127.0.0.1:7001", &credential)?;
//! connection.writer.send_message(&42u32)?;
//! let reply: u32 = connection.reader.receive_message()?;
//! # Ok::<(), branchline_types::Error>(())
//! ```

#[cfg(feature = "async")]
pub mod asynchronous;
pub mod blocking;
mod frame;
mod handshake;
mod session;
mod tls;

pub use frame::{MAX_FRAME_BYTES, decode_message};
pub use handshake::{Credential, Scope};
pub use tls::{NodeTls, TlsFiles, load_client_config, parse_server_name, read_certificates, read_private_key};
