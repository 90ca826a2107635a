//! Typed state that is versioned under one key.
//!
//! A stored value is `FORMAT_VERSION`, a `postcard` snapshot, and then `postcard` changes. A delta is more changes, so
//! the page store materializes a value by concatenation. Ingest writes a new snapshot once the changes outgrow the last
//! one, which bounds both the bytes written per change and the cost of a read by a constant factor.
//!
//! `postcard` encodes by position: never reorder a stored type's fields or variants.

use std::ops::Deref;

use branchline_page_store::{Branch, ValueKind, WriteBatch};
use branchline_types::{Error, Key, Lsn, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::blocking::run_computation;

const FORMAT_VERSION: u8 = 1;
const MIN_CHANGE_BYTES_PER_SNAPSHOT: usize = 2048;
/// A record whose changes exceed this fraction of the snapshot gets a new one. It may have emptied the document, as the
/// commit of many subtransactions does, and later reads must not pay for the former size.
const LARGE_CHANGE_DIVISOR: usize = 8;

pub trait Document: Serialize + DeserializeOwned {
    const KEY: Key;
    /// The document before its first change, or `None` if an import stores it.
    const INITIAL_VALUE: Option<Self> = None;
    type Change: Serialize + DeserializeOwned;

    /// Ingest and reads both use this function, so they cannot disagree.
    fn apply_change(&mut self, change: Self::Change);

    fn encode_snapshot(&self) -> Vec<u8> {
        postcard::to_io(self, vec![FORMAT_VERSION]).expect("a document serializes into memory")
    }
}

/// A document at one LSN, which ingest advances.
pub struct VersionedDocument<D> {
    document: D,
    /// The changes of the current record.
    pending_changes: Vec<u8>,
    /// It is 0 until a snapshot is stored.
    snapshot_length: usize,
    /// Bytes of changes that were written after the snapshot.
    change_length: usize,
}

impl<D> Deref for VersionedDocument<D> {
    type Target = D;

    fn deref(&self) -> &D {
        &self.document
    }
}

impl<D: Document> VersionedDocument<D> {
    pub async fn load_document(branch: &Branch, lsn: Lsn) -> Result<Self> {
        let value = branch.read_value(&D::KEY, lsn).await?;
        if let (None, Some(document)) = (&value, D::INITIAL_VALUE) {
            return Ok(Self { document, pending_changes: Vec::new(), snapshot_length: 0, change_length: 0 });
        }
        let value = value.ok_or_else(|| Error::not_found(format!("storage holds no PostgreSQL cluster at {lsn}")))?;
        let Some((&FORMAT_VERSION, bytes)) = value.bytes.split_first() else {
            let version = value.bytes.first();
            return Err(Error::corruption(format!("document {:?} has unknown format version {version:?}", D::KEY)));
        };
        run_computation(bytes.len(), || Self::decode_value(bytes))
            .map_err(|error| Error::corruption(format!("document {:?} at {lsn} is malformed: {error}", D::KEY)))
    }

    fn decode_value(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut document, mut changes) = postcard::take_from_bytes::<D>(bytes)?;
        let change_length = changes.len();
        while !changes.is_empty() {
            let (change, rest) = postcard::take_from_bytes(changes)?;
            document.apply_change(change);
            changes = rest;
        }
        Ok(Self { document, pending_changes: Vec::new(), snapshot_length: bytes.len() - change_length, change_length })
    }

    pub fn get_stored_bytes(&self) -> usize {
        self.snapshot_length + self.change_length
    }

    pub fn into_document(self) -> D {
        self.document
    }

    pub fn record_change(&mut self, change: D::Change) {
        postcard::to_io(&change, &mut self.pending_changes).expect("a change serializes into memory");
        self.document.apply_change(change);
    }

    /// Stores the changes of the record that ends at `lsn`.
    pub fn write_changes(&mut self, batch: &mut WriteBatch, lsn: Lsn) {
        if self.pending_changes.is_empty() {
            return;
        }
        self.change_length += self.pending_changes.len();
        let large_change_length = (self.snapshot_length / LARGE_CHANGE_DIVISOR).max(MIN_CHANGE_BYTES_PER_SNAPSHOT);
        if self.snapshot_length == 0
            || self.change_length > self.snapshot_length.max(MIN_CHANGE_BYTES_PER_SNAPSHOT)
            || self.pending_changes.len() > large_change_length
        {
            batch.put_value(D::KEY, lsn, ValueKind::Image, &self.take_snapshot());
        } else {
            batch.put_value(D::KEY, lsn, ValueKind::Delta, &self.pending_changes);
            self.pending_changes.clear();
        }
    }

    /// The caller must store the result, which includes the pending changes.
    pub fn take_snapshot(&mut self) -> Vec<u8> {
        let snapshot = self.document.encode_snapshot();
        self.pending_changes = Vec::new();
        (self.snapshot_length, self.change_length) = (snapshot.len(), 0);
        snapshot
    }
}
