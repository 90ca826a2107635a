//! The login of the agent's sessions. `tokio_postgres` can log in only with the client encoding UTF-8, which some databases
//! cannot convert to, and only with names that are UTF-8. So it gets a connection that has already logged in.

use std::io::{self, Cursor};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::OwnedWriteHalf;

const PROTOCOL_VERSION: u32 = 3 << 16;
const MAX_MESSAGE_BYTES: usize = 1 << 20;

pub fn build_startup_packet(parameters: &[(&str, &[u8])]) -> Vec<u8> {
    let mut body = PROTOCOL_VERSION.to_be_bytes().to_vec();
    for (name, value) in parameters {
        body.extend([name.as_bytes(), b"\0", value, b"\0"].concat());
    }
    [&(body.len() as u32 + 5).to_be_bytes(), &body[..], b"\0"].concat()
}

/// Logs in with `packet`. The returned stream discards its user's startup packet, and replays the server's answer.
pub async fn exchange_startup(
    socket: UnixStream,
    packet: Vec<u8>,
) -> io::Result<impl AsyncRead + AsyncWrite + Unpin + Send> {
    let (reader, mut writer) = socket.into_split();
    writer.write_all(&packet).await?;
    let mut reader = BufReader::new(reader);
    let mut answer = Vec::new();
    loop {
        let (tag, length) = (reader.read_u8().await?, reader.read_u32().await?);
        let body_length = (length as usize).checked_sub(4).filter(|length| *length <= MAX_MESSAGE_BYTES);
        let build_error = || io::Error::other(format!("the login's message {tag:#x} has the invalid length {length}"));
        let mut body = vec![0; body_length.ok_or_else(build_error)?];
        reader.read_exact(&mut body).await?;
        // A `ParameterStatus` reports the role's name.
        if tag != b'S' || str::from_utf8(&body).is_ok() {
            answer.extend([&[tag][..], &length.to_be_bytes(), &body].concat());
        }
        // A server can ask for a password only if its superuser has edited `pg_hba.conf`.
        if tag == b'Z' || tag == b'E' || (tag == b'R' && body != [0; 4]) {
            let writer = StartupFilter { writer, has_discarded_packet: false };
            return Ok(tokio::io::join(Cursor::new(answer).chain(reader), writer));
        }
    }
}

/// Discards all bytes before the first flush, which follows the startup packet.
struct StartupFilter {
    writer: OwnedWriteHalf,
    has_discarded_packet: bool,
}

impl AsyncWrite for StartupFilter {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match self.has_discarded_packet {
            true => Pin::new(&mut self.writer).poll_write(context, bytes),
            false => Poll::Ready(Ok(bytes.len())),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.has_discarded_packet = true;
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}
