//! Lets a backend on the gateway's host read and write its client's socket, so that no message passes the gateway.
//!
//! The gateway sends the socket and an empty *transcript* in shared memory to the backend's [`Borrower`]. The backend
//! records the requests and responses there. When the loan ends, the gateway replays the transcript through its relay,
//! which is then in the state that forwarding those messages would have left. It guarantees that:
//!
//! - the gateway can end a [`Loan`] at any time, also in a request, and also if the backend is dead or stopped;
//! - the transcript then tells exactly which bytes were read from and written to the socket;
//! - the backend handles only messages that the gateway would forward unchanged. Any other, such as an error, ends the
//!   loan first, and so does a full transcript.
//!
//! ```text
//! gateway: Lender::lend_socket ............................. Loan::end_loan
//! backend:        Borrower::receive_requests, send_responses ... and then its socket to the gateway again
//! ```
//!
//! journal/socket-loans.md has the alternatives and the measurements.

mod borrowed_socket;
mod borrower;
mod lender;
mod memory;
#[cfg(test)]
mod tests;
mod transcript;

use std::net::SocketAddr;

pub use borrower::{Borrower, WaitSet};
pub use lender::{Lender, Loan};
use serde::{Deserialize, Serialize};
pub use transcript::{Direction, Entry, Transcript};

/// The tag of the message that carries an [`Announcement`] during a backend's login.
pub const ANNOUNCEMENT_TAG: u8 = b'^';

type Nonce = [u8; 16];

/// Tells the gateway where a backend receives loans.
#[derive(Clone, Serialize, Deserialize)]
pub struct Announcement {
    /// A random name in the abstract namespace of Unix sockets, so it exists only on the backend's host.
    socket_name: Nonce,
    /// Any local process can list `socket_name`, so a loan must carry this value.
    secret: Nonce,
    /// The backend's TCP peer. It is not the gateway's address if a proxy is between them.
    pub peer_address: SocketAddr,
}
