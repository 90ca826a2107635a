//! Text from PostgreSQL's catalogs.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A shared catalog stores the bytes that a session wrote, in the encoding of that session's database. So a value need not
/// be valid in any one encoding.
///
/// It serializes as a string with one character from U+0000 to U+00FF for each byte.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CatalogText(pub Vec<u8>);

impl CatalogText {
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the serialized form.
    pub fn decode_latin1(&self) -> String {
        self.0.iter().copied().map(char::from).collect()
    }
}

impl AsRef<[u8]> for CatalogText {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl From<&str> for CatalogText {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

/// For messages only: it replaces bytes that are not UTF-8.
impl fmt::Display for CatalogText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        String::from_utf8_lossy(&self.0).fmt(formatter)
    }
}

impl Serialize for CatalogText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.decode_latin1())
    }
}

impl<'de> Deserialize<'de> for CatalogText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Result<_, _> = String::deserialize(deserializer)?.chars().map(u8::try_from).collect();
        bytes.map(Self).map_err(|_| serde::de::Error::custom("catalog text has a character above U+00FF"))
    }
}
