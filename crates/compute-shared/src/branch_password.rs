//! A second password of the superuser, which opens only one branch.
//!
//! A branch's catalog has its parent's verifier, and a role has only one. So the second is kept in memory. It has the stored
//! verifier's salt, because a SCRAM exchange sends the salt before it learns which password the client has.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use branchline_types::{Result, Secret};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zerocopy::FromBytes;

use crate::SharedServer;
use crate::process_classes::MAX_PID_COUNT;

const MECHANISM: &str = "SCRAM-SHA-256";
/// A superuser chooses the stored verifier's count, and must not occupy the agent with it.
const MAX_ITERATION_COUNT: u32 = 1 << 20;

type Key = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchLogin {
    pub role: String,
    pub password: Secret,
    /// The agent's latest result. The server cannot compute it, because it must not learn the database's password.
    pub check: Option<VerifierCheck>,
}

/// The branch's password is valid only while the stored verifier is that of the database's password. So `ALTER ROLE` revokes both.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifierCheck {
    pub stored_verifier: Option<Secret>,
    /// `None` if the branch's password is not valid with `stored_verifier`.
    pub branch_verifier: Option<Secret>,
}

/// The backends that have logged in with the branch's password.
#[derive(FromBytes)]
#[repr(C, align(64))]
pub(crate) struct BranchPasswordBackends {
    /// While it is zero, no page of `bits` is allocated.
    login_count: AtomicU64,
    /// One bit for each PID.
    bits: [AtomicU64; MAX_PID_COUNT / 64],
}

impl SharedServer {
    /// Marks or unmarks the calling process. A backend calls it before it checks `has_had_writes`, so it either sees a move of
    /// `writes`, or the agent sees its mark.
    pub fn set_uses_branch_password(&self, is_used: bool) {
        let BranchPasswordBackends { login_count, bits } = &self.get_header().branch_password_backends;
        let pid = std::process::id() as usize % MAX_PID_COUNT;
        if is_used {
            login_count.fetch_add(1, SeqCst);
            bits[pid / 64].fetch_or(1 << (pid % 64), SeqCst);
        } else {
            bits[pid / 64].fetch_and(!(1 << (pid % 64)), SeqCst);
        }
    }

    pub fn list_branch_password_pids(&self) -> Vec<i32> {
        let BranchPasswordBackends { login_count, bits } = &self.get_header().branch_password_backends;
        if login_count.load(SeqCst) == 0 {
            return Vec::new();
        }
        let words = (0..).zip(bits.iter().map(|word| word.load(SeqCst))).filter(|(_, word)| *word != 0);
        let list_pids = |(index, word): (i32, u64)| {
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| index * 64 + bit)
        };
        words.flat_map(list_pids).collect()
    }

    /// A `login` without a check keeps the check of the same password.
    pub fn set_branch_login(&self, login: BranchLogin) -> Result<()> {
        let is_known =
            |current: &BranchLogin| *current == login || (login.check.is_none() && current.password == login.password);
        if self.get_routing()?.branch_login.as_ref().is_some_and(is_known) {
            return Ok(());
        }
        self.update_routing(|routing| routing.branch_login = Some(login))
    }
}

fn create_hmac(key: &[u8]) -> Hmac<Sha256> {
    Hmac::new_from_slice(key).expect("HMAC accepts a key of any length")
}

fn compute_hmac(key: &Key, text: &[u8]) -> Key {
    create_hmac(key).chain_update(text).finalize().into_bytes().into()
}

fn xor_keys(left: Key, right: Key) -> Key {
    std::array::from_fn(|index| left[index] ^ right[index])
}

fn decode_key(text: &str) -> Option<Key> {
    BASE64_STANDARD.decode(text).ok()?.try_into().ok()
}

/// Returns the iteration count, the salt, the stored key and the server key.
fn split_verifier(verifier: &str) -> Option<[&str; 4]> {
    let fields = verifier.strip_prefix(MECHANISM)?.strip_prefix('$')?.split(['$', ':']);
    Vec::from_iter(fields).try_into().ok()
}

/// Returns the verifier of the normalized `password` with the salt and the iteration count of `stored_verifier`.
pub fn derive_verifier(stored_verifier: &str, password: &str) -> Option<String> {
    let [count_text, salt, ..] = split_verifier(stored_verifier)?;
    let iteration_count = count_text.parse().ok().filter(|count| (1..=MAX_ITERATION_COUNT).contains(count))?;
    let hmac = create_hmac(password.as_bytes());
    let hash_block = |bytes: &[u8]| Key::from(hmac.clone().chain_update(bytes).finalize().into_bytes());
    let first_block = hash_block(&[&BASE64_STANDARD.decode(salt).ok()?[..], &1u32.to_be_bytes()].concat());
    let blocks = std::iter::successors(Some(first_block), |block| Some(hash_block(block)));
    let salted_password = blocks.take(iteration_count as usize).reduce(xor_keys)?;
    let stored_key = BASE64_STANDARD.encode(Sha256::digest(compute_hmac(&salted_password, b"Client Key")));
    let server_key = BASE64_STANDARD.encode(compute_hmac(&salted_password, b"Server Key"));
    Some(format!("{MECHANISM}${count_text}:{salt}${stored_key}:{server_key}"))
}

/// Returns the server's final message if the client has proved the password of `verifier`. The caller has checked the
/// nonce and the channel binding. `messages` are the client's first, the server's first, and the client's final one.
pub fn verify_scram_proof(verifier: &str, messages: [&[u8]; 3]) -> Option<String> {
    let [_, _, stored_key, server_key] = split_verifier(verifier)?;
    let (stored_key, server_key) = (decode_key(stored_key)?, decode_key(server_key)?);
    let [client_first, server_first, client_final] = messages.map(|message| str::from_utf8(message).ok());
    let (without_proof, proof) = client_final?.rsplit_once(",p=")?;
    let transcript = format!("{},{},{without_proof}", client_first?.split_once(",,")?.1, server_first?);
    let client_key = xor_keys(decode_key(proof)?, compute_hmac(&stored_key, transcript.as_bytes()));
    // The comparison is of hashes that the client cannot choose, so its duration reveals nothing.
    (Key::from(Sha256::digest(client_key)) == stored_key)
        .then(|| format!("v={}", BASE64_STANDARD.encode(compute_hmac(&server_key, transcript.as_bytes()))))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The example of RFC 7677, section 3.
    #[test]
    fn proof_matches_only_its_password() {
        let stored_verifier = "SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$:";
        let nonce = "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
        let server_first = format!("{nonce},s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
        let client_final = format!("c=biws,{nonce},p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=");
        let messages = ["n,,n=user,r=rOprNGfwEbeRWgbNEkqO", &server_first, &client_final].map(str::as_bytes);
        let verify = |password| verify_scram_proof(&derive_verifier(stored_verifier, password).unwrap(), messages);
        assert_eq!(verify("pencil").as_deref(), Some("v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4="));
        assert_eq!(verify("pen"), None);
        assert_eq!(derive_verifier("SCRAM-SHA-256$2000000000:AAAA$:", "pencil"), None);
        assert_eq!(derive_verifier("md5abc", "pencil"), None);
    }
}
