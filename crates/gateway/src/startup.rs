//! A client's first packets: the negotiation of TLS, then a cancel request or a startup packet.

use branchline_session_protocol::decode_message;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::local::calls::{ATTACH_REQUEST_CODE, AttachRequest};
use crate::peer::Stream;
use crate::protocol::{
    CANCEL_REQUEST_CODE, Fields, Messages, PROTOCOL_MAJOR_VERSION, SSL_REQUEST_CODE, SqlError, SqlResult, response,
    sqlstate,
};
use crate::route::StartupParameters;
use crate::threads::Socket;
use crate::tls::ClientTls;

const GSS_REQUEST_CODE: u32 = 80_877_104;
/// PostgreSQL's own limit.
const MAX_PACKET_BYTES: u32 = 10_000;
const TLS_HANDSHAKE_RECORD: u8 = 0x16;
/// Version 3.2 differs from 3.0 only in allowing a longer cancel key.
const MAX_MINOR_VERSION: u32 = 2;

pub enum FirstRequest {
    Cancel {
        key: Vec<u8>,
    },
    Startup(Startup),
    /// From a local gateway.
    Attach(AttachRequest),
}

pub struct Startup {
    pub parameters: StartupParameters,
    /// The host name in the TLS handshake.
    pub server_name: Option<String>,
    pub has_long_cancel_key: bool,
    /// The `NegotiateProtocolVersion`, if the client asked for more than the gateway supports.
    pub negotiation: Messages,
}

pub struct Negotiated {
    pub stream: Box<dyn Stream>,
    pub is_encrypted: bool,
    pub request: SqlResult<FirstRequest>,
}

/// Reads no byte past the packet, so plaintext that follows an `SSLRequest` can never pass for encrypted input.
async fn read_packet(stream: &mut (impl AsyncRead + Unpin)) -> SqlResult<(u32, Vec<u8>)> {
    let length = stream.read_u32().await?;
    if !(8..=MAX_PACKET_BYTES).contains(&length) {
        return Err(SqlError::create_protocol_violation(
            "this port speaks the PostgreSQL protocol: invalid startup packet",
        ));
    }
    let mut packet = vec![0; length as usize - 4];
    stream.read_exact(&mut packet).await?;
    Ok((Fields(&packet).take_u32()?, packet.split_off(4)))
}

pub async fn negotiate_stream(socket: TcpStream, tls: Option<&ClientTls>) -> std::io::Result<Negotiated> {
    let mut first_byte = [0];
    socket.peek(&mut first_byte).await?;
    let mut socket = Socket::new(socket);
    let tls = loop {
        if let Some(tls) = tls.filter(|_| first_byte == [TLS_HANDSHAKE_RECORD]) {
            break tls;
        }
        match (read_packet(&mut socket).await, tls) {
            (Ok((SSL_REQUEST_CODE, _)), Some(tls)) => {
                socket.write_all(b"S").await?;
                break tls;
            }
            (Ok((SSL_REQUEST_CODE | GSS_REQUEST_CODE, _)), _) => socket.write_all(b"N").await?,
            (packet, _) => {
                let request = packet.and_then(|packet| parse_request(packet, None));
                return Ok(Negotiated { stream: Box::new(socket), is_encrypted: false, request });
            }
        }
    };
    let mut stream = tls.acceptor.accept(socket).await?;
    let server_name = stream.get_ref().1.server_name().map(str::to_owned);
    let request = read_packet(&mut stream).await.and_then(|packet| parse_request(packet, server_name));
    Ok(Negotiated { stream: Box::new(TlsStream::from(stream)), is_encrypted: true, request })
}

fn parse_request((code, body): (u32, Vec<u8>), server_name: Option<String>) -> SqlResult<FirstRequest> {
    if code == CANCEL_REQUEST_CODE {
        return Ok(FirstRequest::Cancel { key: body });
    }
    if code == ATTACH_REQUEST_CODE {
        return Ok(FirstRequest::Attach(decode_message(&body).map_err(SqlError::create_protocol_violation)?));
    }
    let major = code >> 16;
    let minor = code & 0xffff;
    if major != PROTOCOL_MAJOR_VERSION {
        let message = format!("unsupported frontend protocol {major}.{minor}: the gateway supports 3.0 to 3.2");
        return Err(SqlError::create_fatal(sqlstate::FEATURE_NOT_SUPPORTED, message));
    }
    let mut fields = Fields(&body);
    let mut parameters = Vec::new();
    let mut unknown_options = Vec::new();
    while let name @ [_, ..] = fields.take_string()? {
        let value = fields.take_string()?;
        if name.starts_with(b"_pq_.") {
            unknown_options.push([name, b"\0"].concat());
        } else {
            parameters.retain(|(earlier_name, _)| earlier_name != name);
            parameters.push((name.to_vec(), value.to_vec()));
        }
    }
    let mut negotiation = Messages::default();
    if minor > MAX_MINOR_VERSION || !unknown_options.is_empty() {
        let version = (major << 16 | minor.min(MAX_MINOR_VERSION)).to_be_bytes();
        let count = (unknown_options.len() as u32).to_be_bytes();
        negotiation.put_message(response::NEGOTIATE_PROTOCOL_VERSION, &[&version, &count, &unknown_options.concat()]);
    }
    Ok(FirstRequest::Startup(Startup {
        parameters,
        server_name,
        has_long_cancel_key: minor >= MAX_MINOR_VERSION,
        negotiation,
    }))
}
