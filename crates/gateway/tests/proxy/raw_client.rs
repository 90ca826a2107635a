//! Sends exact messages, for the sequences that `tokio_postgres` never produces.

use std::os::fd::AsFd;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Setup, WRITES_OPTION};

pub struct RawClient(TcpStream);

impl RawClient {
    /// `tokio_postgres` logs in on a duplicate of the socket.
    pub async fn connect(setup: &Setup) -> Self {
        let socket = TcpStream::connect(&setup.gateway.data_address).await.unwrap();
        let duplicate = socket.as_fd().try_clone_to_owned().unwrap();
        drop(setup.build_config(WRITES_OPTION).connect_raw(socket, tokio_postgres::NoTls).await.unwrap());
        Self(TcpStream::from_std(duplicate.into()).unwrap())
    }

    /// Sends `messages` and a `Sync`. Returns the tags of all their responses, or up to an error and its SQLSTATE.
    pub async fn exchange_batch(&mut self, messages: &[(u8, &[u8])]) -> String {
        for &(tag, body) in [messages, &[(b'S', b"")]].concat().iter() {
            self.0.write_all(&[&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()).await.unwrap();
        }
        let ready_count = 1 + messages.iter().filter(|(tag, _)| *tag == b'Q').count();
        let mut tags = String::new();
        while tags.matches('Z').count() < ready_count {
            tags.push(self.0.read_u8().await.unwrap().into());
            let mut body = vec![0; self.0.read_u32().await.unwrap() as usize - 4];
            self.0.read_exact(&mut body).await.unwrap();
            if tags.ends_with('E') {
                let code = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"C")).unwrap();
                return tags + str::from_utf8(code).unwrap();
            }
        }
        tags
    }
}
