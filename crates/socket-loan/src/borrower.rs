//! Directs a backend's reads and writes to a borrowed socket while it has one, and otherwise to its gateway.

use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags, SocketAddrUnix, bind, getpeername, recv, recvmsg,
    send,
};
use rustix::rand::{GetRandomFlags, getrandom};

use crate::borrowed_socket::{BorrowedSocket, LoanEnded};
use crate::lender::create_datagram_socket;
use crate::{Announcement, Nonce};

/// The epoll instance in which the backend waits for its socket to the gateway, and that socket's event data.
#[derive(Clone, Copy)]
pub struct WaitSet<'a> {
    pub epoll: BorrowedFd<'a>,
    pub event_data: u64,
}

impl WaitSet<'_> {
    /// Makes input on `descriptor` look like input on the socket to the gateway.
    fn add_descriptor(&self, descriptor: impl AsFd) -> rustix::io::Result<()> {
        epoll::add(self.epoll, descriptor, EventData::new_u64(self.event_data), EventFlags::IN)
    }
}

pub struct Borrower<'a> {
    gateway_socket: BorrowedFd<'a>,
    /// Each datagram on it is a loan.
    loan_socket: OwnedFd,
    secret: Nonce,
    wait_set: Option<WaitSet<'a>>,
    /// Its socket is in `wait_set`.
    borrowed: Option<BorrowedSocket>,
    /// The last read found no input. If the next finds none either, the wait between them ended for another descriptor.
    was_blocked: bool,
}

fn generate_nonce() -> io::Result<Nonce> {
    let mut nonce = Nonce::default();
    getrandom(&mut nonce, GetRandomFlags::empty())?;
    Ok(nonce)
}

impl<'a> Borrower<'a> {
    /// `gateway_socket` is a nonblocking TCP socket.
    pub fn open(gateway_socket: BorrowedFd<'a>) -> io::Result<(Self, Announcement)> {
        let peer_address = getpeername(gateway_socket)?.ok_or(Errno::NOTCONN)?.try_into()?;
        let announcement = Announcement { socket_name: generate_nonce()?, secret: generate_nonce()?, peer_address };
        let loan_socket = create_datagram_socket()?;
        bind(&loan_socket, &SocketAddrUnix::new_abstract_name(&announcement.socket_name)?)?;
        let secret = announcement.secret;
        let borrower = Self { gateway_socket, loan_socket, secret, wait_set: None, borrowed: None, was_blocked: false };
        Ok((borrower, announcement))
    }

    /// Must precede the backend's next wait for input. Later calls have no effect.
    pub fn attach_wait_set(&mut self, wait_set: WaitSet<'a>) -> rustix::io::Result<()> {
        if self.wait_set.is_none() {
            wait_set.add_descriptor(&self.loan_socket)?;
            self.wait_set = Some(wait_set);
        }
        Ok(())
    }

    /// Replaces `recv` on the socket to the gateway.
    pub fn receive_requests(&mut self, buffer: &mut [u8]) -> rustix::io::Result<usize> {
        let was_blocked = std::mem::take(&mut self.was_blocked);
        let result = match self.borrowed.as_mut().map(|borrowed| borrowed.receive_requests(buffer)) {
            Some(Ok(Some(byte_count))) => Ok(byte_count),
            Some(Ok(None)) if !was_blocked => Err(Errno::AGAIN),
            outcome => {
                if matches!(outcome, Some(Err(LoanEnded))) {
                    self.return_socket();
                }
                recv(self.gateway_socket, buffer, RecvFlags::empty()).map(|(byte_count, _)| byte_count)
            }
        };
        self.was_blocked = result == Err(Errno::AGAIN);
        if was_blocked && self.was_blocked {
            self.accept_loans()?;
        }
        result
    }

    /// Without a loan, the next `receive_requests` reads the socket to the gateway.
    pub fn has_loan(&self) -> bool {
        self.borrowed.is_some()
    }

    /// Replaces `send` on the socket to the gateway.
    pub fn send_responses(&mut self, bytes: &[u8]) -> rustix::io::Result<usize> {
        let outcome = self.borrowed.as_mut().map_or(Err(LoanEnded), |borrowed| borrowed.send_responses(bytes));
        if !matches!(outcome, Ok(Ok(()))) {
            self.return_socket();
        }
        let result = outcome.map(|_| bytes.len()).or_else(|_| send(self.gateway_socket, bytes, SendFlags::empty()));
        if result == Err(Errno::AGAIN) {
            // A loan that ended before it was accepted would keep the wait for buffer space from sleeping.
            self.accept_loans()?;
            self.return_socket();
        }
        result
    }

    /// Keeps the newest loan, because the gateway has ended the others. An error must end the connection: the gateway
    /// may be waiting for this backend to serve the client.
    fn accept_loans(&mut self) -> rustix::io::Result<()> {
        let Some(wait_set) = self.wait_set else { return Ok(()) };
        loop {
            let mut secret = Nonce::default();
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::CMSG_CLOEXEC;
            match recvmsg(&self.loan_socket, &mut [IoSliceMut::new(&mut secret)], &mut control, flags) {
                Err(Errno::AGAIN) => return Ok(()),
                result => result?,
            };
            if u128::from_ne_bytes(secret) != u128::from_ne_bytes(self.secret) {
                continue;
            }
            let descriptors = match control.drain().next() {
                Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
                _ => Vec::new(),
            };
            self.return_socket();
            let borrowed = BorrowedSocket::open(descriptors.try_into().map_err(|_| Errno::MFILE)?);
            self.borrowed = borrowed.ok().filter(|borrowed| wait_set.add_descriptor(&borrowed.socket).is_ok());
        }
    }

    fn return_socket(&mut self) {
        if let Some((borrowed, wait_set)) = self.borrowed.take().zip(self.wait_set) {
            // Closing the descriptor would not remove it, because the gateway has the socket open.
            epoll::delete(wait_set.epoll, &borrowed.socket).expect("a borrowed socket is in the wait set");
        }
    }
}
