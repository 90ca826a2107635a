//! What a backend states about the batch of requests that an error ends.
//!
//! An application can raise any SQLSTATE with any message, so neither tells a gateway what has run. The mark is a field of
//! the `ErrorResponse` that SQL cannot set. The gateway removes it.

const FIELD_TYPE: u8 = b'~';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum ErrorMark {
    /// The server no longer serves the connection, and has executed no statement of the batch.
    RefusedUnexecuted = b'n',
    /// Like `RefusedUnexecuted`, after statements of the batch that have committed nothing.
    RefusedUncommitted = b'u',
    RefusedAfterCommit = b'c',
    /// The statement was cancelled, and the batch has committed nothing.
    CancelledUncommitted = b'x',
    /// The backend exits without reading a further request.
    FailedRestoration = b'r',
    /// The backend was ended by itself, as by `pg_terminate_backend`, while its server keeps running.
    Terminated = b't',
}

impl ErrorMark {
    /// `body` is that of an `ErrorResponse`.
    pub fn prepend_to(self, body: &[u8]) -> Vec<u8> {
        [&[FIELD_TYPE, self as u8, 0], body].concat()
    }

    /// Returns the mark of an `ErrorResponse`, and its `body` without the mark.
    pub fn split_from(body: &[u8]) -> (Option<Self>, &[u8]) {
        use ErrorMark::*;
        let [FIELD_TYPE, value, 0, fields @ ..] = body else { return (None, body) };
        let marks = [
            RefusedUnexecuted,
            RefusedUncommitted,
            RefusedAfterCommit,
            CancelledUncommitted,
            FailedRestoration,
            Terminated,
        ];
        (marks.into_iter().find(|mark| *mark as u8 == *value), fields)
    }
}

/// Returns the body of an `ErrorResponse`.
pub fn encode_error(severity: &str, code: &str, message: &str) -> Vec<u8> {
    let message = message.replace('\0', " ");
    format!("S{severity}\0V{severity}\0C{code}\0M{message}\0\0").into_bytes()
}
