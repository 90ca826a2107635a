//! The error type that crosses crate and process boundaries.

use std::fmt::{self, Display};

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Tells the caller what to do about an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The request is malformed. A retry gives the same error.
    InvalidInput,
    NotFound,
    /// The request is valid but refused by design, and nothing changed.
    Refused,
    Unauthorized,
    /// A node, disk or service failed or timed out. The outcome is unknown, and a retry can succeed.
    Unavailable,
    /// The caller's epoch, generation or assignment was superseded. It must stop or reload its metadata.
    Fenced,
    /// Stored or received data failed validation.
    Corruption,
    Internal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    #[serde(rename = "code")]
    pub kind: ErrorKind,
    pub message: String,
}

/// Marks the message, because earlier releases cannot decode another `ErrorKind`.
const UNREADABLE_OBJECT_TEXT: &str = "the object store reads other objects, but not";

macro_rules! define_constructors {
    ($($function:ident => $kind:ident),*) => {
        $(pub fn $function(message: impl Display) -> Self {
            Self { kind: ErrorKind::$kind, message: message.to_string() }
        })*
    };
}

impl Error {
    define_constructors!(
        invalid_input => InvalidInput, not_found => NotFound, refused => Refused, unauthorized => Unauthorized,
        unavailable => Unavailable, fenced => Fenced, corruption => Corruption, internal => Internal
    );

    pub fn is_retryable(&self) -> bool {
        self.kind == ErrorKind::Unavailable
    }

    /// Damage that is inferred from server errors. Unlike a missing object or a wrong checksum, it can end by itself.
    pub fn create_for_unreadable_object(path: impl Display, cause: impl Display) -> Self {
        Self::corruption(format!("{UNREADABLE_OBJECT_TEXT} {path}: {cause}"))
    }

    pub fn is_unreadable_object(&self) -> bool {
        self.kind == ErrorKind::Corruption && self.message.contains(UNREADABLE_OBJECT_TEXT)
    }

    /// Call it before a decision that cannot be undone, so that only a missing object or a wrong checksum counts as lost.
    pub fn make_unreadable_retryable(self) -> Self {
        if !self.is_unreadable_object() {
            return self;
        }
        Self::unavailable(format!("{self}; if that object is lost for good, delete it"))
    }

    /// Prefixes the message and keeps the kind.
    pub fn add_context(self, context: impl Display) -> Self {
        Self { kind: self.kind, message: format!("{context}: {}", self.message) }
    }

    /// For an error that follows `change`. `Refused` and `InvalidInput` would claim that nothing changed.
    pub fn report_change(self, change: impl Display) -> Self {
        match self.kind {
            ErrorKind::Refused | ErrorKind::InvalidInput => Self::internal(format!("{change}, but then: {self}")),
            _ => self,
        }
    }
}

impl Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::unavailable(error)
    }
}

pub trait ResultExt<T> {
    /// Prefixes an error's message and keeps its kind.
    fn add_context<C: Display>(self, build_context: impl FnOnce() -> C) -> Result<T>;
}

impl<T, E: Into<Error>> ResultExt<T> for Result<T, E> {
    fn add_context<C: Display>(self, build_context: impl FnOnce() -> C) -> Result<T> {
        self.map_err(|error| error.into().add_context(build_context()))
    }
}
