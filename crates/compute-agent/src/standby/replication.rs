//! The sending side of PostgreSQL's physical replication protocol, as far as one walreceiver needs it.

use branchline_types::{Error, Lsn, Result, Timestamp};
use bytes::{Buf, BufMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};

const MAX_RECEIVED_MESSAGE_BYTES: u32 = 16 << 10;
/// A walreceiver holds each message in memory, and wakes replay only between messages.
const MAX_WAL_MESSAGE_BYTES: u64 = 128 << 10;
const TEXT_TYPE_OID: u32 = 25;

/// What the walreceiver checks against its own control file.
pub struct SystemDescription {
    pub system_identifier: u64,
    pub timeline: u32,
    pub head_lsn: Lsn,
}

fn append_message(output: &mut Vec<u8>, tag: u8, parts: &[&[u8]]) {
    output.put_u8(tag);
    output.put_u32(4 + parts.iter().map(|part| part.len() as u32).sum::<u32>());
    parts.iter().for_each(|part| output.put_slice(part));
}

fn append_single_row(output: &mut Vec<u8>, columns: &[(&str, String)]) {
    let mut description = Vec::new();
    let mut row = Vec::new();
    for (name, value) in columns {
        description.put_slice(name.as_bytes());
        // The name's terminator, and no table or column.
        description.put_bytes(0, 7);
        description.put_u32(TEXT_TYPE_OID);
        // Variable length and no modifier, then the text format.
        description.put_bytes(0xFF, 6);
        description.put_u16(0);
        row.put_u32(value.len() as u32);
        row.put_slice(value.as_bytes());
    }
    let column_count = (columns.len() as u16).to_be_bytes();
    append_message(output, b'T', &[&column_count, &description]);
    append_message(output, b'D', &[&column_count, &row]);
    append_message(output, b'C', &[b"SELECT 1\0"]);
}

async fn read_message_body(reader: &mut (impl AsyncRead + Unpin)) -> Result<Vec<u8>> {
    let length = reader.read_u32().await?;
    if !(4..=MAX_RECEIVED_MESSAGE_BYTES).contains(&length) {
        return Err(Error::invalid_input(format!("the walreceiver sent a message with length={length}")));
    }
    let mut body = vec![0; length as usize - 4];
    reader.read_exact(&mut body).await?;
    Ok(body)
}

/// Answers a walreceiver's commands up to `START_REPLICATION`, and returns the LSN that it requested.
pub async fn accept_walreceiver(
    socket: UnixStream,
    system: &SystemDescription,
) -> Result<(Lsn, WalSender, ReplyReader)> {
    let (reader, writer) = socket.into_split();
    let mut reader = BufReader::new(reader);
    read_message_body(&mut reader).await?;
    let mut output = Vec::new();
    append_message(&mut output, b'R', &[&[0; 4]]);
    append_message(&mut output, b'S', &[b"server_version\0", b"18\0"]);
    let mut sender = WalSender { writer, output };
    Ok((answer_commands(&mut reader, &mut sender, system).await?, sender, ReplyReader(reader)))
}

async fn answer_commands(
    reader: &mut BufReader<OwnedReadHalf>,
    WalSender { writer, output }: &mut WalSender,
    system: &SystemDescription,
) -> Result<Lsn> {
    loop {
        append_message(output, b'Z', &[b"I"]);
        writer.write_all(&std::mem::take(output)).await?;
        let tag = reader.read_u8().await?;
        let body = read_message_body(reader).await?;
        let command = String::from_utf8_lossy(&body);
        match command.split([' ', '\0']).collect::<Vec<_>>()[..] {
            ["IDENTIFY_SYSTEM", ..] if tag == b'Q' => {
                let columns = [
                    ("systemid", system.system_identifier.to_string()),
                    ("timeline", system.timeline.to_string()),
                    ("xlogpos", system.head_lsn.to_string()),
                    ("dbname", String::new()),
                ];
                append_single_row(output, &columns);
            }
            ["START_REPLICATION", lsn, ..] if tag == b'Q' => {
                append_message(output, b'W', &[&[0; 3]]);
                writer.write_all(output).await?;
                return lsn.parse();
            }
            _ => return Err(Error::invalid_input(format!("the walreceiver sent the unexpected command {command:?}"))),
        }
    }
}

pub struct WalSender {
    writer: OwnedWriteHalf,
    output: Vec<u8>,
}

impl WalSender {
    /// `bytes` end at a record boundary. Every other message ends at a page boundary, because replay assumes that a page
    /// holds all of its part of a record once it holds any.
    pub async fn send_wal(&mut self, mut lsn: Lsn, mut bytes: &[u8]) -> Result<()> {
        let end = (lsn + bytes.len() as u64).0.to_be_bytes();
        let now = Timestamp::now().0.to_be_bytes();
        self.output.clear();
        while !bytes.is_empty() {
            let limit = Lsn((lsn.0 + 1).next_multiple_of(MAX_WAL_MESSAGE_BYTES));
            let chunk;
            (chunk, bytes) = bytes.split_at(bytes.len().min((limit - lsn) as usize));
            append_message(&mut self.output, b'd', &[b"w", &lsn.0.to_be_bytes(), &end, &now, chunk]);
            lsn += chunk.len() as u64;
        }
        Ok(self.writer.write_all(&self.output).await?)
    }

    /// The walreceiver's replies then end.
    pub async fn end_timeline(&mut self) -> Result<()> {
        self.output.clear();
        append_message(&mut self.output, b'c', &[]);
        Ok(self.writer.write_all(&self.output).await?)
    }

    /// Continues after `end_timeline` with the timeline of `system`. Returns the LSN that the walreceiver requested.
    pub async fn begin_timeline(&mut self, replies: &mut ReplyReader, system: &SystemDescription) -> Result<Lsn> {
        self.output.clear();
        let columns = [("next_tli", system.timeline.to_string()), ("next_tli_startpos", system.head_lsn.to_string())];
        append_single_row(&mut self.output, &columns);
        append_message(&mut self.output, b'C', &[b"START_REPLICATION\0"]);
        answer_commands(&mut replies.0, self, system).await
    }
}

pub struct ReplyReader(BufReader<OwnedReadHalf>);

impl ReplyReader {
    /// Returns the next reported replay LSN. A standby reports after each flush, and whenever replay runs out of WAL.
    /// Returns `None` at the end of a timeline.
    pub async fn receive_replay_lsn(&mut self) -> Result<Option<Lsn>> {
        loop {
            let tag = self.0.read_u8().await?;
            let body = read_message_body(&mut self.0).await?;
            if tag == b'c' {
                return Ok(None);
            }
            // The written and flushed LSNs come first.
            if let (b'd', [b'r', positions @ ..]) = (tag, &body[..])
                && let Some(mut replayed) = positions.get(16..24)
            {
                return Ok(Some(Lsn(replayed.get_u64())));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn oversized_and_unknown_messages_are_refused() {
        let system = SystemDescription { system_identifier: 1, timeline: 1, head_lsn: Lsn(0) };
        for (input, expected_text) in [(&b"GET / HTTP/1.1"[..], "length="), (b"\0\0\0\x04Q\0\0\0\x06x\0", "unexpected")]
        {
            let (mut client, server) = UnixStream::pair().unwrap();
            client.write_all(input).await.unwrap();
            let error = accept_walreceiver(server, &system).await.err().unwrap();
            assert!(error.message.contains(expected_text), "{error}");
        }
    }
}
