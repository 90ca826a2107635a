//! Makes an API request's error final, so that a delayed attempt of that request changes nothing.
//!
//! All attempts share one state record. Each step rewrites it, and so does a final error, both by compare-and-swap. So no
//! step follows a final error, and no error claims that nothing has changed after a step that its attempt has not seen.

use std::sync::atomic::{AtomicBool, Ordering};

use branchline_metadata::{Metadata, Record, Revision, Transaction, Versioned};
use branchline_types::{Error, Result, Timestamp};
use parking_lot::Mutex;

use crate::records::RequestRecord;

/// A message can quote the request, and any token can store one for a day. Only a repeated attempt gets the shortened text.
const MAX_STORED_MESSAGE_BYTES: usize = 768;

/// One delivery of a request that has an idempotency key.
#[derive(Debug)]
pub struct Attempt {
    pub request_id: String,
    /// The latest version that this attempt knows. It has no error, and is absent until the first step.
    state: Mutex<Option<Versioned<RequestRecord>>>,
    /// Until then, this attempt's errors do not account for the steps of earlier ones.
    has_joined: AtomicBool,
}

impl Attempt {
    /// Fails with the request's final error, if it has one.
    pub async fn begin(metadata: &Metadata, request_id: String) -> Result<Self> {
        let attempt = Self { request_id, state: Mutex::default(), has_joined: AtomicBool::new(false) };
        attempt.reload_state(metadata).await.map(|()| attempt)
    }

    pub fn join_earlier_steps(&self) {
        self.has_joined.store(true, Ordering::Relaxed);
    }

    fn format_key(&self) -> String {
        format!("{}/state", self.request_id)
    }

    async fn reload_state(&self, metadata: &Metadata) -> Result<()> {
        let state = metadata.get_record::<RequestRecord>(&RequestRecord::build_key(&self.format_key())).await?;
        if let Some(state) = state.as_ref().filter(|state| !state.outcome.is_null()) {
            return Err(serde_json::from_value(state.outcome.clone()).unwrap_or_else(Error::corruption));
        }
        *self.state.lock() = state;
        Ok(())
    }

    async fn swap_state(
        &self,
        metadata: &Metadata,
        transaction: Transaction,
        error: Option<Error>,
        now: Timestamp,
    ) -> Result<Option<Revision>> {
        let outcome = serde_json::to_value(error).expect("errors serialize as JSON");
        let record = RequestRecord { key: self.format_key(), created_at: now, outcome };
        let transaction =
            transaction.require_current(&record.get_key(), self.state.lock().as_ref()).put_record(&record);
        let revision = metadata.commit_transaction(transaction).await?;
        match revision {
            Some(revision) if record.outcome.is_null() => {
                *self.state.lock() = Some(Versioned { value: record, revision })
            }
            Some(_) => {}
            None => self.reload_state(metadata).await?,
        }
        Ok(revision)
    }

    /// Returns `None` after a conflict, and fails with the request's final error, if it has one.
    pub async fn commit_step(
        &self,
        metadata: &Metadata,
        transaction: Transaction,
        now: Timestamp,
    ) -> Result<Option<Revision>> {
        self.join_earlier_steps();
        self.swap_state(metadata, transaction, None, now).await
    }

    /// Returns the error that the client gets instead of `error`. Unless that is `Unavailable`, no further step can commit.
    pub async fn record_error(&self, metadata: &Metadata, mut error: Error, now: Timestamp) -> Error {
        let mut has_unseen_step = !self.has_joined.load(Ordering::Relaxed) && self.state.lock().is_some();
        while !error.is_retryable() {
            if has_unseen_step {
                error = error.report_change("another attempt of this request has begun its change");
            }
            let message = shorten_message(&error.message);
            match self.swap_state(metadata, Transaction::new(), Some(Error { kind: error.kind, message }), now).await {
                Ok(Some(_)) => break,
                Ok(None) => has_unseen_step = true,
                Err(failure) if failure.is_retryable() => {
                    return failure.add_context(format!("{error}; recording that"));
                }
                Err(final_error) => return final_error,
            }
        }
        error
    }
}

/// Removes the middle, because a message ends with its cause or its hint.
fn shorten_message(message: &str) -> String {
    if message.len() <= MAX_STORED_MESSAGE_BYTES {
        return message.to_owned();
    }
    let head_end = message.floor_char_boundary(MAX_STORED_MESSAGE_BYTES / 2);
    let tail_start = message.floor_char_boundary(message.len() - MAX_STORED_MESSAGE_BYTES / 2);
    format!("{} ... {}", &message[..head_end], &message[tail_start..])
}

#[cfg(test)]
mod tests {
    use branchline_types::ErrorKind;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Interleaves the attempts of one request. Each commits the request's only step, or is refused, or fails temporarily.
    #[tokio::test]
    async fn reported_errors_match_effects_in_any_order_of_attempts() {
        for seed in 0..2000 {
            let (metadata, mut random, now) = (Metadata::create_in_memory(), StdRng::seed_from_u64(seed), Timestamp(1));
            let effect = RequestRecord { key: "effect".into(), created_at: now, outcome: true.into() };
            let (mut attempts, mut final_errors, mut has_effect) = (Vec::new(), Vec::new(), false);
            for step_index in 0..12 {
                if attempts.is_empty() || random.random_ratio(1, 3) {
                    match Attempt::begin(&metadata, "request".into()).await {
                        Ok(attempt) => attempts.push(attempt),
                        Err(error) => final_errors.push(error),
                    }
                    continue;
                }
                let attempt = attempts.swap_remove(random.random_range(0..attempts.len()));
                let error = match random.random_range(0..3) {
                    0 => match attempt.commit_step(&metadata, Transaction::new().put_record(&effect), now).await {
                        Ok(revision) => {
                            assert!(final_errors.is_empty(), "seed={seed}");
                            has_effect |= revision.is_some();
                            continue;
                        }
                        Err(error) => error,
                    },
                    1 => Error::refused(step_index),
                    _ => Error::unavailable(step_index),
                };
                final_errors
                    .extend(Some(attempt.record_error(&metadata, error, now).await).filter(|e| !e.is_retryable()));
            }
            let stored_effect = metadata.get_record::<RequestRecord>(&effect.get_key()).await.unwrap();
            assert_eq!(stored_effect.is_some(), has_effect, "seed={seed}");
            for error in &final_errors {
                assert_eq!((error, error.kind == ErrorKind::Refused), (&final_errors[0], !has_effect), "seed={seed}");
            }
        }
    }
}
