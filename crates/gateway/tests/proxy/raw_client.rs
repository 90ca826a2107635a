//! Sends exact messages, for the sequences that `tokio_postgres` never produces.

use std::os::fd::AsFd;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Setup, WRITES_OPTION};

pub struct RawClient(pub TcpStream);

pub fn encode_message(tag: u8, body: &[u8]) -> Vec<u8> {
    [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

/// Returns the tag and the body, or `None` at the end of the stream. An error's body is its SQLSTATE and message.
pub async fn receive_message(stream: &mut (impl AsyncRead + Unpin)) -> Option<(char, String)> {
    let tag = stream.read_u8().await.ok()?.into();
    let mut body = vec![0; stream.read_u32().await.unwrap() as usize - 4];
    stream.read_exact(&mut body).await.unwrap();
    if tag == 'E' {
        let fields = body.split(|&byte| byte == 0).filter(|field| matches!(field, [b'C' | b'M', ..]));
        body = fields.map(|field| &field[1..]).collect::<Vec<_>>().join(&b' ');
    }
    Some((tag, body.escape_ascii().to_string()))
}

impl RawClient {
    pub async fn connect(setup: &Setup) -> Self {
        Self::connect_to(setup, &setup.gateway.data_address).await
    }

    pub async fn connect_to(setup: &Setup, address: &str) -> Self {
        Self::connect_with(&setup.build_config(WRITES_OPTION), address).await
    }

    /// `tokio_postgres` logs in on a duplicate of the socket.
    pub async fn connect_with(config: &tokio_postgres::Config, address: &str) -> Self {
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let duplicate = socket.as_fd().try_clone_to_owned().unwrap();
        drop(config.connect_raw(socket, tokio_postgres::NoTls).await.unwrap());
        Self(TcpStream::from_std(duplicate.into()).unwrap())
    }

    /// Sends `messages` and a `Sync`. Returns the tags of all their responses, or up to an error and its SQLSTATE.
    pub async fn exchange_batch(&mut self, messages: &[(u8, &[u8])]) -> String {
        for (tag, body) in [messages, &[(b'S', b"")]].concat() {
            self.0.write_all(&encode_message(tag, body)).await.unwrap();
        }
        let ready_count = 1 + messages.iter().filter(|(tag, _)| *tag == b'Q').count();
        let mut tags = String::new();
        while tags.matches('Z').count() < ready_count {
            let (tag, body) = receive_message(&mut self.0).await.unwrap();
            tags.push(tag);
            if tag == 'E' {
                return tags + &body[..5];
            }
        }
        tags
    }
}
