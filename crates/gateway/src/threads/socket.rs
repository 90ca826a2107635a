//! A TCP socket that follows its task from one runtime to another.

use std::io::{self, IoSlice};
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
pub struct Socket {
    /// `None` after a registration has failed, which closes the socket.
    stream: Option<TcpStream>,
    thread_id: ThreadId,
}

impl Socket {
    /// `stream` must be registered with this thread's runtime.
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), thread_id: THREAD_ID.with(|id| *id) }
    }

    pub fn get_stream(&self) -> io::Result<&TcpStream> {
        self.stream.as_ref().ok_or(io::ErrorKind::NotConnected.into())
    }

    #[inline]
    fn attach_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(stream) = self.stream.take_if(|_| THREAD_ID.with(|id| *id != self.thread_id)) {
            *self = Self::new(TcpStream::from_std(stream.into_std()?)?);
        }
        self.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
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
