//! Applies migrations in transactions that fit etcd's limits.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use branchline_types::{Error, ErrorKind, Result};

use super::conversion::{Values, Writes, format_table_key, list_record_keys};
use super::{Migration, build_format};
use crate::records::FormatRecord;
use crate::store::{Condition, Operation};
use crate::{KEY_ROOT, Metadata, Revision, Transaction, Versioned};

/// etcd allows 128 conditions, 128 operations and 1.5 MiB in a transaction.
const MAX_BATCH_KEY_COUNT: usize = 120;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// A node that lost a conflict continues only after the format's record has been unchanged for a time in this range.
const TAKEOVER_DELAY: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(1000);

fn fits_transaction(batches: [&Writes; 2]) -> bool {
    let writes = batches.into_iter().flatten();
    let sizes: Vec<_> = writes.map(|(key, value)| 2 * key.len() + value.as_ref().map_or(0, Vec::len)).collect();
    sizes.len() <= MAX_BATCH_KEY_COUNT && sizes.iter().sum::<usize>() <= MAX_BATCH_BYTES
}

pub(super) fn count_complete_migrations(format: Option<&FormatRecord>) -> usize {
    format.map_or(0, |format| format.number.saturating_sub(format.last_converted_key.is_some().into()))
}

/// One pass over a snapshot of etcd. It ends with `Fenced` if another process has changed a key that it writes.
struct Attempt<'a> {
    metadata: &'a Metadata,
    stored_format: Option<Versioned<FormatRecord>>,
    revisions: HashMap<String, Revision>,
    /// Includes `batch`.
    values: Values,
    batch: Writes,
}

impl<'a> Attempt<'a> {
    async fn load_snapshot(metadata: &'a Metadata, stored_format: Option<Versioned<FormatRecord>>) -> Result<Self> {
        let (entries, _) = metadata.get_store().list_entries(KEY_ROOT).await?;
        let revisions = entries.iter().map(|entry| (entry.key.clone(), entry.revision)).collect();
        let values = entries.into_iter().map(|entry| (entry.key, entry.value)).collect();
        Ok(Self { metadata, stored_format, revisions, values, batch: Writes::new() })
    }

    async fn commit_batch(&mut self, format: &FormatRecord) -> Result<()> {
        let mut transaction = Transaction::new().require_current(&(), self.stored_format.as_ref()).put_record(format);
        for (key, value) in self.batch.clone() {
            let revision = self.revisions.get(&key).copied().unwrap_or(0);
            transaction.conditions.push(Condition::HasRevision { key: key.clone(), revision });
            transaction.operations.push(match value {
                Some(value) => Operation::Put { key, value },
                None => Operation::DeletePrefix { prefix: key },
            });
        }
        let revision = self.metadata.commit_transaction(transaction).await?;
        let revision = revision.ok_or_else(|| Error::fenced("the metadata has changed during its migration"))?;
        for (key, value) in std::mem::take(&mut self.batch) {
            self.revisions.insert(key, value.map_or(0, |_| revision));
        }
        self.stored_format = Some(Versioned { value: format.clone(), revision });
        Ok(())
    }

    async fn convert_records(mut self, migrations: &[Migration]) -> Result<()> {
        let mut position = self.stored_format.as_deref().cloned().unwrap_or_default();
        for (index, migration) in migrations.iter().enumerate().skip(count_complete_migrations(Some(&position))) {
            let format = build_format(&migrations[..=index]);
            let mut keys = list_record_keys(&self.values, &format_table_key(migration.table, &()));
            keys.retain(|key| Some(key) > position.last_converted_key.as_ref());
            for key in keys {
                let writes = migration.convert_entry(&self.values, &key).unwrap_or_else(|error| {
                    tracing::error!(key, format = format.number, %error, "a migration has left a record unchanged");
                    Writes::new()
                });
                if !fits_transaction([&self.batch, &writes]) {
                    self.commit_batch(&position).await?;
                }
                for (key, value) in writes {
                    match &value {
                        Some(value) => self.values.insert(key.clone(), value.clone()),
                        None => self.values.remove(&key),
                    };
                    self.batch.insert(key, value);
                }
                position = FormatRecord { last_converted_key: Some(key), ..format.clone() };
            }
            position = format;
        }
        self.commit_batch(&position).await?;
        tracing::info!(format = position.number, minimum_release = position.minimum_release, "migrated the metadata");
        Ok(())
    }
}

/// Returns once all of `migrations` are complete, whichever process has run them.
pub(super) async fn run_migrations(metadata: &Metadata, migrations: &[Migration]) -> Result<()> {
    let mut previous_revision = None;
    loop {
        let format = metadata.get_record::<FormatRecord>(&()).await?;
        if count_complete_migrations(format.as_deref()) >= migrations.len() {
            return Ok(());
        }
        let revision = format.as_ref().map_or(0, |format| format.revision);
        if previous_revision.replace(revision).is_some_and(|previous| previous != revision) {
            tokio::time::sleep(rand::random_range(TAKEOVER_DELAY)).await;
            continue;
        }
        match Attempt::load_snapshot(metadata, format).await?.convert_records(migrations).await {
            Err(error) if error.kind == ErrorKind::Fenced => {}
            result => return result,
        }
    }
}
