//! Adapts a backup's records to what can have happened after it.

use branchline_metadata::records::*;
use branchline_metadata::{Record, decode_whole_record, format_key};
use branchline_types::{Lsn, Timestamp};

use crate::format::{Backup, StoredValue};

/// A job's branches are named `job-ID-NUMBER`, where the ID is this many characters of its operation's key.
const JOB_ID_LENGTH: usize = 16;

impl Backup {
    /// Omits the records that this release cannot decode.
    fn list_records<R: Record>(&self) -> Vec<R> {
        let prefix = format_key::<R>(&());
        let entries = self.entries.iter().filter(|(key, _)| key.starts_with(&prefix));
        entries.filter_map(|(key, value)| decode_whole_record(key, value.as_ref()?.as_bytes()).ok()).collect()
    }

    fn get_record<R: Record>(&self, key: &R::Key) -> Option<R> {
        let key = format_key::<R>(key);
        decode_whole_record(&key, self.entries.get(&key)?.as_ref()?.as_bytes()).ok()
    }

    fn put_record<R: Record>(&mut self, record: &R) {
        let value = StoredValue::new(serde_json::to_vec(record).expect("records serialize as JSON"));
        self.entries.insert(format_key::<R>(&record.get_key()), Some(value));
    }

    fn put_if_absent<R: Record>(&mut self, record: &R) {
        if self.entries.get(&format_key::<R>(&record.get_key())).is_none_or(Option::is_none) {
            self.put_record(record);
        }
    }
}

/// A user's branch can have such a name too, so the backup must have the job's operation.
fn is_job_snapshot(backup: &Backup, branch: &BranchRecord, operation_prefix: &str) -> bool {
    let Some((job, number)) = branch.name.strip_prefix("job-").and_then(|suffix| suffix.rsplit_once('-')) else {
        return false;
    };
    let job_prefix = format!("{operation_prefix}{}/{job}", branch.id.get_database());
    job.len() == JOB_ID_LENGTH
        && number.parse::<u32>().is_ok()
        && branch.expires_at.is_some()
        && branch.owner.is_none()
        && !branch.is_protected
        && backup.entries.iter().any(|(key, value)| key.starts_with(&job_prefix) && value.is_some())
        && backup.list_records::<EndpointRecord>().iter().all(|endpoint| endpoint.branch != branch.id)
}

/// The restore ends all operations. Their branches without a name would prevent a recovery of their parents' logs, and no
/// command can delete them. Those of jobs would keep their servers until their TTL ends.
pub fn delete_temporary_branches(backup: &mut Backup, operation_prefix: &str) {
    for branch in backup.list_records::<BranchRecord>().into_iter().filter(|branch| branch.deleted_at.is_none()) {
        let is_snapshot = is_job_snapshot(backup, &branch, operation_prefix);
        if is_snapshot {
            backup.entries.remove(&format_key::<BranchNameRecord>(&(branch.id.get_database(), branch.name.clone())));
        }
        if is_snapshot || branch.is_temporary_copy() {
            backup.entries.remove(&format_key::<ComputeRecord>(&branch.id));
            backup.put_record(&BranchRecord { deleted_at: Some(Timestamp::now()), ..branch });
        }
    }
}

/// The first archiver of the branch of `writes` can have started after the backup. Without its records, `archive_command`
/// would continue at the next server's start, and leave a gap.
pub fn add_archiving_records(backup: &mut Backup) {
    for EndpointRecord { branch, is_read_only, .. } in backup.list_records() {
        let database = branch.get_database();
        let is_archiving =
            |record: DatabaseRecord| record.settings.get("archive_mode").is_some_and(|mode| mode != "off");
        let log = backup.get_record::<LogRecord>(&branch);
        let Some(log) = log.filter(|_| !is_read_only && backup.get_record(&database).is_some_and(is_archiving)) else {
            continue;
        };
        let archived_lsn =
            backup.get_record::<ArchiveRecord>(&branch).map_or(Lsn::ZERO, |archive| archive.end.get_lsn());
        let end_lsn = log.get_closed_end().lsn.max(archived_lsn);
        let next_lsn = Lsn(end_lsn.0 - end_lsn.0 % u64::from(log.wal_segment_bytes));
        backup.put_if_absent(&ArchivingCursorRecord { branch, timelines: Vec::new(), next_lsn });
        backup.put_if_absent(&ArchivingRecord::new(database, 1));
    }
}
