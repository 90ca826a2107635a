//! The encryption of one connection, without I/O.

use std::io::{BufRead, Write};
use std::sync::{Arc, Mutex, MutexGuard};

use branchline_types::{Error, Result};
use rustls::{ClientConnection, Connection, ServerConnection};

use crate::NodeTls;
use crate::tls::{ClientTls, parse_server_name};

/// rustls allocates each record. One at a time, they reuse memory that is in the CPU's cache.
const MAX_RECORD_BYTES: usize = 16 << 10;

/// Both halves of a connection share it. No system call happens under its lock, so neither half waits for the other's I/O.
#[derive(Clone)]
pub(crate) struct TlsSession(Arc<Mutex<Connection>>);

fn convert_error(error: impl std::fmt::Display) -> Error {
    // The peer can be replaced or get a new certificate, so a retry can succeed.
    Error::unavailable(format!("TLS: {error}"))
}

impl TlsSession {
    /// `address` is `HOST:PORT`.
    pub fn start_client(tls: &ClientTls, address: &str) -> Result<Self> {
        let name = parse_server_name(address.rsplit_once(':').map_or(address, |(host, _)| host))?;
        Ok(Self::new(ClientConnection::new(tls.get_config().clone(), name).map_err(convert_error)?.into()))
    }

    pub fn start_server(tls: &NodeTls) -> Result<Self> {
        Ok(Self::new(ServerConnection::new(tls.get_server_config().clone()).map_err(convert_error)?.into()))
    }

    fn new(mut connection: Connection) -> Self {
        connection.set_buffer_limit(None);
        Self(Arc::new(Mutex::new(connection)))
    }

    fn lock_connection(&self) -> MutexGuard<'_, Connection> {
        self.0.lock().expect("no holder panics")
    }

    pub fn is_handshaking(&self) -> bool {
        self.lock_connection().is_handshaking()
    }

    pub fn has_peer_certificate(&self) -> bool {
        self.lock_connection().peer_certificates().is_some()
    }

    /// Passes on the plaintext of every complete record, so that no data waits here while the socket polls as empty.
    pub fn decrypt_bytes(&self, mut ciphertext: &[u8], mut accept_plaintext: impl FnMut(&[u8])) -> Result<()> {
        let mut connection = self.lock_connection();
        while !ciphertext.is_empty() {
            if connection.read_tls(&mut ciphertext).map_err(convert_error)? == 0 {
                return Err(Error::unavailable("the peer closed the connection"));
            }
            connection.process_new_packets().map_err(convert_error)?;
            let mut reader = connection.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let byte_count = plaintext.len();
                accept_plaintext(plaintext);
                reader.consume(byte_count);
            }
        }
        Ok(())
    }

    /// Also appends the handshake messages, alerts and key updates that are due, even if the session has failed.
    pub fn encrypt_bytes(&self, mut plaintext: &[u8], ciphertext: &mut Vec<u8>) -> Result<()> {
        let mut connection = self.lock_connection();
        loop {
            let chunk = plaintext.split_off(..plaintext.len().min(MAX_RECORD_BYTES)).expect("the range is in bounds");
            let result = connection.writer().write_all(chunk).map_err(convert_error);
            while connection.wants_write() {
                connection.write_tls(ciphertext).expect("a vector accepts writes");
            }
            if result.is_err() || plaintext.is_empty() {
                return result;
            }
        }
    }
}
