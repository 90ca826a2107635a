//! The positions from which `setval` moved sequences backwards.

use std::collections::BTreeMap;
use std::sync::Arc;

use branchline_page_protocol::decode_sequence_rewind;
use branchline_postgres_format::{Event, Record, ResourceManager};
use branchline_rpc::calls::history::ListSequenceRewinds;
use branchline_types::SequenceRewind;

use super::*;

const REWIND_CAPACITY: u64 = 1 << 24;
const REWINDS_PER_ROUND: usize = 1024;
const REWIND_COUNT_KEY: Key = build_key(6, 0);

fn get_rewind_key(number: u64) -> Key {
    build_key(7, (number % REWIND_CAPACITY) as u32)
}

pub struct RewindRecorder {
    rewind_count: u64,
}

impl RewindRecorder {
    pub async fn load(branch: &Branch, lsn: Lsn) -> Result<Self> {
        Ok(Self { rewind_count: read_or_default(branch, REWIND_COUNT_KEY, lsn).await? })
    }

    pub fn apply_event(&mut self, record: &Record, event: &Event, batch: &mut WriteBatch) {
        if matches!(event, Event::None)
            && record.header.resource_manager == ResourceManager::XLOG
            && let Some(rewind) = decode_sequence_rewind(record.main_data)
        {
            put_value(batch, get_rewind_key(self.rewind_count), record.end_lsn, &(record.end_lsn, rewind));
            self.rewind_count += 1;
            put_value(batch, REWIND_COUNT_KEY, record.end_lsn, &self.rewind_count);
        }
    }
}

pub async fn list_sequence_rewinds(
    attachments: Arc<Attachments>,
    ListSequenceRewinds { branch, after_lsn }: ListSequenceRewinds,
) -> Result<Vec<SequenceRewind>> {
    let head_lsn = attachments.node.log.get_head(branch).await?.lsn;
    let branch = open_branch_at(&attachments, branch, head_lsn).await?;
    let rewind_count: u64 = read_or_default(&branch, REWIND_COUNT_KEY, head_lsn).await?;
    let mut unread_numbers = rewind_count.saturating_sub(REWIND_CAPACITY)..rewind_count;
    let mut furthest_rewinds = BTreeMap::<_, SequenceRewind>::new();
    while !unread_numbers.is_empty() {
        let keys: Vec<_> = unread_numbers.by_ref().rev().take(REWINDS_PER_ROUND).map(get_rewind_key).collect();
        for (key, value) in keys.iter().zip(read_values::<(Lsn, SequenceRewind)>(&branch, &keys, head_lsn).await?) {
            let (lsn, rewind) = value.ok_or_else(|| Error::corruption(format!("the history lacks {key:?}")))?;
            if lsn <= after_lsn {
                return Ok(furthest_rewinds.into_values().collect());
            }
            let identity = (rewind.database_oid, rewind.sequence_oid, rewind.name_hash, rewind.is_ascending);
            if furthest_rewinds.get(&identity).is_none_or(|other| rewind.is_past(other.last_value, other.is_called)) {
                furthest_rewinds.insert(identity, rewind);
            }
        }
    }
    if rewind_count > REWIND_CAPACITY {
        return Err(Error::refused(format!(
            "setval moved sequences back over {REWIND_CAPACITY} times since {after_lsn}"
        )));
    }
    Ok(furthest_rewinds.into_values().collect())
}
