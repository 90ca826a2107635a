//! Protects a session's state from a local gateway, which stores it but is not trusted.
//!
//! A restoration checks no privilege, and a state can hold settings that its role may not read. So a backend encrypts
//! and authenticates such values in place, and restores only what a backend with the same key has reported. Sealing is
//! deterministic, so the gateway can still compare two states.

use std::ffi::CString;
use std::sync::Arc;

use branchline_types::Secret;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{
    OpenTransaction, PreparedStatement, RestartableTransaction, SequenceValues, SessionKey, Setting, StateChange,
    UncommittedSetting, decode_message, encode_message,
};

impl SessionKey {
    /// Returns the key that seals the states of the logins in `scope`.
    pub fn derive_for_states(cluster_secret: &Secret, scope: &impl Serialize) -> Self {
        Self(blake3::derive_key("branchline state key v1", &encode_message(&(cluster_secret.expose_value(), scope))))
    }

    fn compute_tag(&self, context: &impl Serialize, plaintext: &[u8]) -> blake3::Hash {
        let context_hash = blake3::hash(&encode_message(context));
        blake3::Hasher::new_keyed(&self.0).update(b"T").update(context_hash.as_bytes()).update(plaintext).finalize()
    }

    fn apply_keystream(&self, tag: &[u8; blake3::OUT_LEN], bytes: &[u8]) -> Vec<u8> {
        let mut result = vec![0; bytes.len()];
        blake3::Hasher::new_keyed(&self.0).update(b"K").update(tag).finalize_xof().fill(&mut result);
        result.iter_mut().zip(bytes).for_each(|(result, byte)| *result ^= byte);
        result
    }

    /// The SIV construction with keyed BLAKE3: the tag of `context` and `value` also selects the keystream.
    pub(crate) fn seal_value(&self, context: &impl Serialize, value: &impl Serialize) -> Vec<u8> {
        let plaintext = encode_message(value);
        let tag = self.compute_tag(context, &plaintext);
        [tag.as_bytes(), &self.apply_keystream(tag.as_bytes(), &plaintext)[..]].concat()
    }

    /// Returns `None` unless `sealed` is a result of `seal_value` with this key and `context`.
    pub(crate) fn unseal_value<T: DeserializeOwned>(&self, context: &impl Serialize, sealed: &[u8]) -> Option<T> {
        let (tag, ciphertext) = sealed.split_first_chunk()?;
        let plaintext = self.apply_keystream(tag, ciphertext);
        // `blake3::Hash` compares in constant time.
        (self.compute_tag(context, &plaintext) == *tag).then(|| decode_message(&plaintext).ok())?
    }

    fn seal_as_text(&self, context: &impl Serialize, value: &impl Serialize) -> CString {
        CString::new(hex::encode(self.seal_value(context, value))).expect("hexadecimal text has no NUL")
    }

    fn unseal_text<T: DeserializeOwned>(&self, context: &impl Serialize, text: &CString) -> Option<T> {
        self.unseal_value(context, &hex::decode(text.as_bytes()).ok()?)
    }

    /// A list is sealed as one value, so that no setting can be left out.
    fn seal_as_setting(&self, context: &impl Serialize, value: &impl Serialize) -> Setting {
        Setting { value: self.seal_as_text(context, value), ..Default::default() }
    }
}

impl StateChange {
    /// The fields that a gateway reads stay readable.
    pub fn seal_values(self, key: &SessionKey) -> Self {
        match self {
            Self::Libraries(paths) => Self::Libraries(vec![key.seal_as_text(&"libraries", &paths)]),
            Self::Defaults(defaults) => Self::Defaults(vec![key.seal_as_setting(&"defaults", &defaults)]),
            Self::Settings(settings) => Self::Settings(vec![key.seal_as_setting(&"settings", &settings)]),
            Self::Sequences(values) => Self::Sequences(SequenceValues {
                sealed_values: key.seal_value(&"sequences", &values),
                ..Default::default()
            }),
            Self::CacheProfile(profile) => Self::CacheProfile(key.seal_value(&"profile", &profile).into()),
            Self::Statement { name, statement: Some(statement) } => {
                let mut statement = Arc::unwrap_or_clone(statement);
                let attributes = statement.result_attributes.take();
                statement.result_attributes = Some(key.seal_value(&("statement", &statement), &attributes));
                Self::Statement { name, statement: Some(statement.into()) }
            }
            Self::OpenTransaction(Some(OpenTransaction::Restartable(mut transaction))) => {
                let settings = std::mem::take(&mut transaction.settings);
                let setting = key.seal_as_setting(&("transaction", &transaction), &settings);
                transaction.settings = vec![UncommittedSetting { setting, is_local: false }];
                Self::OpenTransaction(Some(OpenTransaction::Restartable(transaction)))
            }
            // `unseal_values` lists these, so a new kind of change cannot pass it unnoticed.
            unprivileged => unprivileged,
        }
    }

    /// Returns `None` for a change that no backend has sealed with `key`, unless any role could make it with SQL.
    pub fn unseal_values(self, key: &SessionKey) -> Option<Self> {
        Some(match self {
            // Every session starts with these values, so no backend has reported them.
            Self::Libraries(ref paths) if paths.is_empty() => self,
            Self::Settings(ref settings) if settings.is_empty() => self,
            Self::Sequences(ref values) if *values == SequenceValues::default() => self,
            Self::CacheProfile(ref profile) if profile.is_empty() => self,

            Self::Libraries(paths) => Self::Libraries(key.unseal_text(&"libraries", paths.first()?)?),
            Self::Defaults(defaults) => Self::Defaults(key.unseal_text(&"defaults", &defaults.first()?.value)?),
            Self::Settings(settings) => Self::Settings(key.unseal_text(&"settings", &settings.first()?.value)?),
            Self::Sequences(values) => Self::Sequences(key.unseal_value(&"sequences", &values.sealed_values)?),
            Self::CacheProfile(profile) => Self::CacheProfile(key.unseal_value(&"profile", &profile)?),
            Self::Statement { name, statement: Some(statement) } => {
                let mut statement = Arc::unwrap_or_clone(statement);
                let sealed = statement.result_attributes.take()?;
                let result_attributes = key.unseal_value(&("statement", &statement), &sealed)?;
                Self::Statement { name, statement: Some(PreparedStatement { result_attributes, ..statement }.into()) }
            }
            Self::OpenTransaction(Some(OpenTransaction::Restartable(mut transaction))) => {
                let sealed = std::mem::take(&mut transaction.settings).pop()?.setting.value;
                let settings = key.unseal_text(&("transaction", &transaction), &sealed)?;
                let transaction = RestartableTransaction { settings, ..transaction };
                Self::OpenTransaction(Some(OpenTransaction::Restartable(transaction)))
            }

            Self::Placeholders(_)
            | Self::Statement { statement: None, .. }
            | Self::Channels(_)
            | Self::BlockingReason(_)
            | Self::OpenTransaction(None | Some(OpenTransaction::FixedSnapshot | OpenTransaction::Failed))
            | Self::TransferredLocks { .. } => self,
            // The backend compares it with what its agent knows.
            Self::RouteVersion(_) | Self::BranchDeparture | Self::UnmovableWrite => self,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unmodified_change_with_the_same_key_is_restored() {
        let [key, other_key] =
            ["app", "admin"].map(|role| SessionKey::derive_for_states(&Secret::new("secret"), &role));
        let setting = Setting { name: c"app.key".into(), value: c"hidden".into(), source: 13, ..Default::default() };
        let statement = PreparedStatement {
            text: c"select $1".into(),
            prepare_offset: None,
            has_standard_strings: true,
            parameter_types: vec![23],
            result_attributes: Some(b"hidden".into()),
            types: Default::default(),
        };
        for change in [
            StateChange::Libraries(vec![c"hidden".into()]),
            StateChange::Defaults(Vec::new()),
            StateChange::Settings(vec![setting]),
            StateChange::Sequences(SequenceValues { current_values: vec![(1, 2)], ..Default::default() }),
            StateChange::CacheProfile(b"hidden"[..].into()),
            StateChange::Statement { name: c"".into(), statement: Some(statement.into()) },
        ] {
            let unseal_bytes = |bytes: &[u8], key| {
                decode_message::<StateChange>(bytes).ok()?.unseal_values(key).as_ref().map(encode_message)
            };
            let plain = encode_message(&change);
            let mut sealed = encode_message(&change.seal_values(&key));
            assert!(!sealed.windows(6).any(|window| window == b"hidden"));
            assert_eq!(unseal_bytes(&plain, &key), None);
            assert_eq!(unseal_bytes(&sealed, &other_key), None);
            assert_eq!(unseal_bytes(&sealed, &key), Some(plain));
            sealed[8] ^= 1;
            assert_eq!(unseal_bytes(&sealed, &key), None);
        }
    }
}
