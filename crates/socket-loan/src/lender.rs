//! The gateway's side of loans. No function blocks.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::net::{
    AddressFamily, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
    connect, sendmsg, socket_with,
};

use crate::memory::LoanMemory;
use crate::{Announcement, Nonce, Transcript};

pub fn create_datagram_socket() -> io::Result<OwnedFd> {
    Ok(socket_with(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK, None)?)
}

/// Makes loans to one backend, one at a time.
pub struct Lender {
    loan_socket: OwnedFd,
    secret: Nonce,
}

impl Lender {
    /// Fails if the backend is on another host.
    pub fn connect_to(announcement: &Announcement) -> io::Result<Self> {
        let loan_socket = create_datagram_socket()?;
        connect(&loan_socket, &SocketAddrUnix::new_abstract_name(&announcement.socket_name)?)?;
        Ok(Self { loan_socket, secret: announcement.secret })
    }

    /// The backend must have answered every byte that was read from `client_socket`, and the client must have been sent
    /// all of those answers. The caller must not use either socket until it has the loan's transcript.
    pub fn lend_socket(&self, client_socket: BorrowedFd<'_>, backend_socket: BorrowedFd<'_>) -> io::Result<Loan> {
        let memory_file = LoanMemory::create_file()?;
        let loan = Loan {
            memory: LoanMemory::map_file(&memory_file)?,
            events: epoll::create(CreateFlags::CLOEXEC)?,
            end_event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        };
        for (descriptor, flags) in [
            (client_socket, EventFlags::RDHUP),
            (backend_socket, EventFlags::IN),
            (loan.end_event.as_fd(), EventFlags::IN),
        ] {
            epoll::add(&loan.events, descriptor, EventData::new_u64(0), flags)?;
        }
        let descriptors = [client_socket, memory_file.as_fd(), loan.end_event.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(&descriptors)), "the buffer holds 3 descriptors");
        sendmsg(&self.loan_socket, &[IoSlice::new(&self.secret)], &mut control, SendFlags::NOSIGNAL)?;
        Ok(loan)
    }
}

/// Its descriptor becomes readable when the backend returns the socket, writes to the gateway or exits, and when the
/// client closes. Dropping it ends the loan.
pub struct Loan {
    memory: LoanMemory,
    events: OwnedFd,
    end_event: OwnedFd,
}

impl Loan {
    /// Forbids the backend to begin another transfer, and returns the transcript. The result is `None` while a transfer
    /// that has begun can still use the client's socket, and the caller must then try again.
    pub fn end_loan(&self, backend_socket: BorrowedFd<'_>) -> io::Result<Option<Transcript>> {
        let state = self.memory.end_loan();
        // The exit is checked before the result, which a live backend can store at any time.
        let has_stopped = state.transfer.is_none() || has_peer_closed(backend_socket)?;
        let transferred_bytes = self.memory.get_transferred_bytes().or(has_stopped.then_some(0));
        transferred_bytes.map(|byte_count| Transcript::copy_from(&self.memory, state, byte_count)).transpose()
    }
}

fn has_peer_closed(socket: BorrowedFd<'_>) -> io::Result<bool> {
    let check_socket = || poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], Some(&Timespec::default()));
    Ok(rustix::io::retry_on_intr(check_socket)? > 0)
}

impl AsFd for Loan {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.events.as_fd()
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.memory.end_loan();
    }
}
