//! SCRAM-SHA-256 (RFC 5802 and RFC 7677), without I/O.
//!
//! The gateway never learns a password. A client's proof reveals its `ClientKey` to whoever holds the role's verifier,
//! and that key suffices to log in to any server with the same verifier.

use aws_lc_rs::{digest, hmac};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::protocol::{SqlError, SqlResult, sqlstate};

pub const MECHANISM: &str = "SCRAM-SHA-256";
pub const MECHANISM_WITH_BINDING: &str = "SCRAM-SHA-256-PLUS";
const BINDING_FLAG: &str = "p=tls-server-end-point";
const DEFAULT_ITERATION_COUNT: u32 = 4096;

type Key = [u8; 32];

fn compute_hmac(key: &Key, text: &str) -> Key {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes());
    tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn xor_keys(left: &Key, right: &Key) -> Key {
    std::array::from_fn(|index| left[index] ^ right[index])
}

fn decode_key(text: &str) -> Option<Key> {
    BASE64_STANDARD.decode(text).ok()?.try_into().ok()
}

fn generate_nonce() -> String {
    BASE64_STANDARD.encode(rand::random::<[u8; 18]>())
}

fn encode_channel(flag: &str, bound_data: &[u8]) -> String {
    BASE64_STANDARD.encode([flag.as_bytes(), b",,", bound_data].concat())
}

fn find_attribute<'a>(message: &'a str, prefix: &str) -> Option<&'a str> {
    message.split(',').find_map(|attribute| attribute.strip_prefix(prefix))
}

fn build_malformed_error() -> SqlError {
    SqlError::create_protocol_violation("a SCRAM message is malformed")
}

fn decode_text(message: &[u8]) -> SqlResult<&str> {
    str::from_utf8(message).map_err(|_| build_malformed_error())
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Verifier {
    iteration_count: u32,
    /// In base64.
    salt: String,
    stored_key: Key,
    server_key: Key,
}

impl Verifier {
    /// Parses `pg_authid.rolpassword`: `SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY`.
    pub fn parse_text(text: &str) -> Option<Self> {
        let [MECHANISM, iteration_count, salt, stored_key, server_key] = text.split(['$', ':']).collect::<Vec<_>>()[..]
        else {
            return None;
        };
        Some(Self {
            iteration_count: iteration_count.parse().ok()?,
            salt: salt.to_owned(),
            stored_key: decode_key(stored_key)?,
            server_key: decode_key(server_key)?,
        })
    }

    /// Returns a verifier that no password matches. With a stable `salt`, a client cannot tell that a role is absent.
    pub fn create_unmatchable(salt: &[u8]) -> Self {
        let salt = BASE64_STANDARD.encode(salt);
        Self { iteration_count: DEFAULT_ITERATION_COUNT, salt, stored_key: rand::random(), server_key: rand::random() }
    }
}

/// Authenticates a client.
pub struct ServerExchange {
    verifier: Verifier,
    /// The client's final message, up to its proof.
    expected_final: String,
    transcript: String,
}

impl ServerExchange {
    /// Returns the server's first message. `binding` is the certificate's hash if the client was offered channel binding.
    pub fn start(
        verifier: Verifier,
        binding: Option<&[u8]>,
        mechanism: &[u8],
        client_first: &[u8],
    ) -> SqlResult<(Self, String)> {
        let (flag, bare) = decode_text(client_first)?.split_once(",,").ok_or_else(build_malformed_error)?;
        let bound_data = match (decode_text(mechanism)?, flag, binding) {
            (MECHANISM_WITH_BINDING, BINDING_FLAG, Some(binding)) => binding,
            (MECHANISM, "n", _) | (MECHANISM, "y", None) => &[],
            _ => {
                return Err(SqlError::create_protocol_violation(
                    "the SCRAM mechanism or channel binding was not offered",
                ));
            }
        };
        let nonce = find_attribute(bare, "r=").ok_or_else(build_malformed_error)?.to_owned() + &generate_nonce();
        let server_first = format!("r={nonce},s={},i={}", verifier.salt, verifier.iteration_count);
        let channel = encode_channel(flag, bound_data);
        let expected_final = format!("c={channel},r={nonce}");
        let transcript = format!("{bare},{server_first}");
        Ok((Self { verifier, expected_final, transcript }, server_first))
    }

    /// Returns the server's final message, or `None` if the proof is wrong.
    pub fn verify_proof(&self, client_final: &[u8]) -> SqlResult<Option<(RoleKeys, String)>> {
        let (without_proof, proof) = decode_text(client_final)?.rsplit_once(",p=").ok_or_else(build_malformed_error)?;
        let proof = decode_key(proof).ok_or_else(build_malformed_error)?;
        let transcript = format!("{},{without_proof}", self.transcript);
        let client_key = xor_keys(&proof, &compute_hmac(&self.verifier.stored_key, &transcript));
        let is_key_correct = digest::digest(&digest::SHA256, &client_key).as_ref().ct_eq(&self.verifier.stored_key);
        if !bool::from(is_key_correct) || without_proof != self.expected_final {
            return Ok(None);
        }
        let server_final = format_server_final(&self.verifier, &transcript);
        Ok(Some((RoleKeys { client_key, verifier: self.verifier.clone() }, server_final)))
    }

    /// Returns the exchange for another password of the role. Only a `verifier` with the same salt can match a proof.
    pub fn replace_verifier(self, verifier: Verifier) -> Self {
        Self { verifier, ..self }
    }
}

fn format_server_final(verifier: &Verifier, transcript: &str) -> String {
    format!("v={}", BASE64_STANDARD.encode(compute_hmac(&verifier.server_key, transcript)))
}

/// What the gateway needs to log in as an authenticated client's role.
/// All of it can be derived from the password.
#[derive(Serialize, Deserialize)]
pub struct RoleKeys {
    client_key: Key,
    verifier: Verifier,
}

/// Logs in to a backend.
pub struct ClientExchange {
    nonce: String,
    channel: String,
    expected_server_final: Option<String>,
}

impl ClientExchange {
    /// Returns the mechanism and the client's first message. `binding` is the hash of the server's certificate.
    pub fn start(binding: Option<&[u8]>) -> (Self, &'static str, String) {
        let (mechanism, flag) = binding.map_or((MECHANISM, "n"), |_| (MECHANISM_WITH_BINDING, BINDING_FLAG));
        let nonce = generate_nonce();
        let channel = encode_channel(flag, binding.unwrap_or_default());
        let client_first = format!("{flag},,n=,r={nonce}");
        (Self { nonce, channel, expected_server_final: None }, mechanism, client_first)
    }

    /// Returns the client's final message.
    pub fn compute_proof(&mut self, keys: &RoleKeys, server_first: &[u8]) -> SqlResult<String> {
        let server_first = decode_text(server_first)?;
        if find_attribute(server_first, "s=") != Some(&keys.verifier.salt) {
            let message = "the role's password was changed, or differs on this server";
            return Err(SqlError::create_fatal(sqlstate::INVALID_PASSWORD, message));
        }
        let nonce = find_attribute(server_first, "r=").filter(|nonce| nonce.starts_with(&self.nonce));
        let without_proof = format!("c={},r={}", self.channel, nonce.ok_or_else(build_malformed_error)?);
        let transcript = format!("n=,r={},{server_first},{without_proof}", self.nonce);
        self.expected_server_final = Some(format_server_final(&keys.verifier, &transcript));
        let proof = xor_keys(&keys.client_key, &compute_hmac(&keys.verifier.stored_key, &transcript));
        Ok(format!("{without_proof},p={}", BASE64_STANDARD.encode(proof)))
    }

    pub fn is_server_authentic(&self, server_final: &[u8]) -> bool {
        self.expected_server_final.as_ref().is_some_and(|expected| expected.as_bytes().ct_eq(server_final).into())
    }
}
