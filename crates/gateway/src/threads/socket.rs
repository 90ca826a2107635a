//! A TCP socket that follows its task from one runtime to another.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::thread::{self, ThreadId};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

thread_local! {
    static THREAD_ID: ThreadId = thread::current().id();
}

/// It is registered with the runtime of the thread that last polled it. Otherwise each of its events would wake two
/// threads.
pub struct Socket(Registration);

enum Registration {
    Attached(TcpStream, ThreadId),
    Detached(std::net::TcpStream),
    /// A change of the registration has failed, which closes the socket.
    Closed,
}

impl Socket {
    /// `stream` must be registered with this thread's runtime.
    pub fn new(stream: TcpStream) -> Self {
        Self(Registration::Attached(stream, THREAD_ID.with(|id| *id)))
    }

    pub fn get_descriptor(&self) -> io::Result<BorrowedFd<'_>> {
        match &self.0 {
            Registration::Attached(stream, _) => Ok(stream.as_fd()),
            Registration::Detached(stream) => Ok(stream.as_fd()),
            Registration::Closed => Err(io::ErrorKind::NotConnected.into()),
        }
    }

    fn take_stream(&mut self) -> io::Result<std::net::TcpStream> {
        match std::mem::replace(&mut self.0, Registration::Closed) {
            Registration::Attached(stream, _) => stream.into_std(),
            Registration::Detached(stream) => Ok(stream),
            Registration::Closed => Err(io::ErrorKind::NotConnected.into()),
        }
    }

    /// Until the socket is polled again, its events wake no thread of this process.
    pub fn detach_stream(&mut self) -> io::Result<BorrowedFd<'_>> {
        self.0 = Registration::Detached(self.take_stream()?);
        self.get_descriptor()
    }

    #[inline]
    fn attach_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if !matches!(self.0, Registration::Attached(_, thread_id) if THREAD_ID.with(|id| *id == thread_id)) {
            *self = Self::new(TcpStream::from_std(self.take_stream()?)?);
        }
        let Registration::Attached(stream, _) = &mut self.0 else { unreachable!("the socket was just attached") };
        Ok(Pin::new(stream))
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.get_mut().attach_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().attach_stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().attach_stream()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().attach_stream()?.poll_shutdown(context)
    }
}
