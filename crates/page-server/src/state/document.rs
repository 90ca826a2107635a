//! Typed state that is versioned under one key.
//!
//! A stored value is `FORMAT_VERSION`, a `postcard` snapshot, and then `postcard` changes. A delta is more changes, so
//! the page store materializes a value by concatenation. Ingest writes a new snapshot once the changes outgrow the last
//! one, which bounds both the bytes written per change and the cost of a read by a constant factor.
//!
//! The page store limits the size of a value, and nothing limits that of a document. So a large snapshot is stored in
//! parts under the following keys, and the value begins with `MULTIPART_FORMAT_VERSION` and a `PartList` instead. Changes
//! are appended in the same way, so they remain valid on whichever snapshot an owner or a repair has stored.
//!
//! `postcard` encodes by position: never reorder a stored type's fields or variants.

use std::ops::Deref;

use branchline_page_store::{Branch, BulkWriter, ValueKind, WriteBatch};
use branchline_postgres_format::compute_crc32c;
use branchline_types::{Error, Key, Lsn, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::blocking::poll_computation;

const FORMAT_VERSION: u8 = 1;
const MULTIPART_FORMAT_VERSION: u8 = 2;
const MAX_PART_BYTES: usize = 16 << 20;
const MIN_CHANGE_BYTES_PER_SNAPSHOT: usize = 2048;
/// Each memory layer gets an image of a snapshot's first value with its changes, which must leave it room for more.
const MAX_CHANGE_BYTES_PER_SNAPSHOT: usize = 64 << 20;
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

    fn encode_snapshot(&self) -> Snapshot {
        let bytes = postcard::to_io(self, vec![FORMAT_VERSION]).expect("a document serializes into memory");
        let part_list = (bytes.len() > MAX_PART_BYTES).then(|| {
            let count = bytes.len().div_ceil(MAX_PART_BYTES) as u32;
            postcard::to_io(&PartList { count, checksum: compute_crc32c(&bytes) }, vec![MULTIPART_FORMAT_VERSION])
                .expect("a part list serializes into memory")
        });
        Snapshot { key: Self::KEY, bytes, part_list }
    }
}

/// Describes the values whose concatenation is a snapshot.
#[derive(Serialize, Deserialize)]
struct PartList {
    count: u32,
    checksum: u32,
}

/// `number` counts from 1.
fn get_part_key(key: Key, number: u32) -> Key {
    Key { block: number, ..key }
}

#[derive(PartialEq, Eq)]
pub struct Snapshot {
    key: Key,
    bytes: Vec<u8>,
    /// The value of `key`, if `bytes` is stored in parts.
    part_list: Option<Vec<u8>>,
}

impl Snapshot {
    fn iterate_values(&self) -> impl Iterator<Item = (Key, &[u8])> {
        let first_value = self.part_list.as_ref().unwrap_or(&self.bytes);
        let parts = self.part_list.iter().flat_map(|_| self.bytes.chunks(MAX_PART_BYTES)).zip(1..);
        let parts = parts.map(|(part, number)| (get_part_key(self.key, number), part));
        std::iter::once((self.key, &first_value[..])).chain(parts)
    }

    pub fn add_to_batch(&self, batch: &mut WriteBatch, lsn: Lsn) {
        self.iterate_values().for_each(|(key, value)| batch.put_value(key, lsn, ValueKind::Image, value));
    }

    pub async fn add_to_load(&self, writer: &mut BulkWriter) -> Result<()> {
        for (key, value) in Vec::from_iter(self.iterate_values()) {
            writer.put_image(key, value).await?;
        }
        Ok(())
    }
}

/// Replaces the `PartList` at the start of `value`, which follows the format version, with the snapshot.
async fn read_parts(branch: &Branch, key: Key, lsn: Lsn, value: &[u8]) -> Result<Vec<u8>> {
    let (list, changes) = postcard::take_from_bytes::<PartList>(value)
        .map_err(|error| Error::corruption(format!("the part list of {key:?} at {lsn} is malformed: {error}")))?;
    let keys: Vec<_> = (1..=list.count).map(|number| get_part_key(key, number)).collect();
    let parts = futures::future::try_join_all(keys.iter().map(|key| branch.read_value(key, lsn))).await?;
    let mut bytes = Vec::with_capacity(parts.len() * MAX_PART_BYTES + changes.len());
    parts.into_iter().flatten().for_each(|part| bytes.extend_from_slice(&part.bytes));
    // Between the reads, a replica can adopt the owner's layers, whose snapshot may be of another LSN.
    if compute_crc32c(&bytes) != list.checksum {
        return Err(Error::unavailable(format!("the parts of document {key:?} at {lsn} do not match their list")));
    }
    bytes.extend_from_slice(changes);
    Ok(bytes)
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
    /// The next snapshot deletes them.
    has_stored_parts: bool,
}

impl<D> Deref for VersionedDocument<D> {
    type Target = D;

    fn deref(&self) -> &D {
        &self.document
    }
}

impl<D: Document> VersionedDocument<D> {
    pub async fn load_document(branch: &Branch, lsn: Lsn) -> Result<Self> {
        // Only the read itself shows the size, and it decompresses and copies the value without yielding.
        poll_computation(usize::MAX, Self::read_document(branch, lsn)).await
    }

    async fn read_document(branch: &Branch, lsn: Lsn) -> Result<Self> {
        let value = branch.read_value(&D::KEY, lsn).await?;
        if let (None, Some(document)) = (&value, D::INITIAL_VALUE) {
            let (pending_changes, snapshot_length, change_length, has_stored_parts) = Default::default();
            return Ok(Self { document, pending_changes, snapshot_length, change_length, has_stored_parts });
        }
        let value = value.ok_or_else(|| Error::not_found(format!("storage holds no PostgreSQL cluster at {lsn}")))?;
        let (value, has_stored_parts) = match value.bytes.split_first() {
            Some((&MULTIPART_FORMAT_VERSION, bytes)) => (read_parts(branch, D::KEY, lsn, bytes).await?, true),
            _ => (value.bytes, false),
        };
        let Some((&FORMAT_VERSION, bytes)) = value.split_first() else {
            let version = value.first();
            return Err(Error::corruption(format!("document {:?} has unknown format version {version:?}", D::KEY)));
        };
        Self::decode_value(bytes, has_stored_parts)
            .map_err(|error| Error::corruption(format!("document {:?} at {lsn} is malformed: {error}", D::KEY)))
    }

    fn decode_value(bytes: &[u8], has_stored_parts: bool) -> postcard::Result<Self> {
        let (mut document, mut changes) = postcard::take_from_bytes::<D>(bytes)?;
        let change_length = changes.len();
        while !changes.is_empty() {
            let (change, rest) = postcard::take_from_bytes(changes)?;
            document.apply_change(change);
            changes = rest;
        }
        // With the format version, as in `take_snapshot`, so a rebuild stores its snapshots at the same LSNs.
        let snapshot_length = 1 + bytes.len() - change_length;
        Ok(Self { document, pending_changes: Vec::new(), snapshot_length, change_length, has_stored_parts })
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
        let max_change_length =
            self.snapshot_length.clamp(MIN_CHANGE_BYTES_PER_SNAPSHOT, MAX_CHANGE_BYTES_PER_SNAPSHOT);
        if self.snapshot_length == 0
            || self.change_length > max_change_length
            || self.pending_changes.len() > large_change_length
        {
            if std::mem::take(&mut self.has_stored_parts) {
                batch.delete_range(get_part_key(D::KEY, 1)..=get_part_key(D::KEY, u32::MAX), lsn);
            }
            self.take_snapshot().add_to_batch(batch, lsn);
        } else {
            batch.put_value(D::KEY, lsn, ValueKind::Delta, &self.pending_changes);
            self.pending_changes.clear();
        }
    }

    /// The caller must store the result, which includes the pending changes.
    pub fn take_snapshot(&mut self) -> Snapshot {
        let snapshot = self.document.encode_snapshot();
        self.pending_changes = Vec::new();
        (self.snapshot_length, self.change_length) = (snapshot.bytes.len(), 0);
        self.has_stored_parts |= snapshot.part_list.is_some();
        snapshot
    }
}
