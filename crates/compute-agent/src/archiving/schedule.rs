//! Chooses the next file to archive, without I/O.

use branchline_metadata::records::{ArchivingCursorRecord, ArchivingRecord, PendingWalFile, WalFile};
use branchline_postgres_format::{SegmentSize, TimelineHistory};
use branchline_types::Lsn;

/// A file that may be in the archive counts as archived once the command has refused it more often than this, with a
/// success for another file after each refusal. Commands such as `test ! -f DESTINATION && cp` refuse it forever.
const MAX_DEFERRAL_COUNT: u32 = 3;

/// The WAL that the branch or one of its ancestors contributes.
#[derive(Clone)]
pub struct LogPart {
    pub cursor: ArchivingCursorRecord,
    /// The fork point, or the committed LSN of the branch itself.
    pub end_lsn: Lsn,
}

#[derive(Clone)]
pub struct Schedule {
    pub archiving: ArchivingRecord,
    /// Oldest first.
    pub parts: Vec<LogPart>,
    pub segment_size: SegmentSize,
    pub timeline: u32,
    pub history: TimelineHistory,
}

impl Schedule {
    /// Records the outcome of an attempt. Returns whether `file` counts as archived.
    pub fn finish_attempt(&mut self, file: WalFile, is_archived: bool) -> bool {
        let pending_files = &mut self.archiving.pending_files;
        let Some(index) = pending_files.iter().position(|pending| pending.file == file) else { return true };
        let pending = &mut pending_files[index];
        pending.is_in_progress = false;
        if is_archived {
            pending_files.iter_mut().for_each(|pending| pending.is_deferred = false);
        } else if pending.may_exist && !pending.is_deferred {
            pending.is_deferred = true;
            pending.deferral_count += 1;
        }
        let is_finished = is_archived || pending_files[index].deferral_count > MAX_DEFERRAL_COUNT;
        if is_finished {
            pending_files.remove(index);
        }
        is_finished
    }

    /// Marks the next file as in progress. The caller has no attempt in progress.
    pub fn begin_attempt(&mut self) -> Option<WalFile> {
        let index = self.find_pending_index(false).or_else(|| self.add_pending_file());
        let index = index.or_else(|| self.find_pending_index(true))?;
        let pending = &mut self.archiving.pending_files[index];
        pending.may_exist |= std::mem::replace(&mut pending.is_in_progress, true);
        Some(pending.file)
    }

    /// Returns the LSN below which every segment of the branch itself is archived.
    pub fn get_archived_lsn(&self) -> Lsn {
        let pending_lsns = self.archiving.pending_files.iter().filter_map(|pending| match pending.file {
            WalFile::Segment { lsn, .. } if self.is_in_lineage(pending.file) => Some(lsn),
            _ => None,
        });
        pending_lsns.chain(self.parts.last().map(|part| part.cursor.next_lsn)).min().unwrap_or_default()
    }

    fn is_in_lineage(&self, file: WalFile) -> bool {
        let WalFile::Segment { branch, lsn, .. } = file else { return true };
        let end_lsn = lsn + self.segment_size.get_byte_count();
        self.parts.iter().any(|part| part.cursor.branch == branch && end_lsn <= part.end_lsn)
    }

    fn find_pending_index(&self, is_deferred: bool) -> Option<usize> {
        let mut pending_files = self.archiving.pending_files.iter();
        pending_files.position(|pending| pending.is_deferred == is_deferred && self.is_in_lineage(pending.file))
    }

    fn add_pending_file(&mut self) -> Option<usize> {
        let file = self.take_history_file().or_else(|| self.take_segment())?;
        let pending =
            PendingWalFile { file, is_in_progress: false, may_exist: false, is_deferred: false, deferral_count: 0 };
        self.archiving.pending_files.push(pending);
        Some(self.archiving.pending_files.len() - 1)
    }

    /// Stock recovery follows the last of the consecutive history files. So the numbers that other branches have taken
    /// get files too, and an alias is added if the last file leads to another branch.
    fn take_history_file(&mut self) -> Option<WalFile> {
        let archiving = &mut self.archiving;
        if archiving.recovery_timeline == self.timeline {
            return None;
        }
        let timeline = archiving.last_history_timeline + 1;
        archiving.last_history_timeline = timeline;
        archiving.last_timeline = archiving.last_timeline.max(timeline);
        // No branch has timeline 0.
        archiving.recovery_timeline = if timeline >= self.timeline { self.timeline } else { 0 };
        Some(WalFile::History { timeline })
    }

    /// A segment has the name of the timeline on which it ends.
    fn take_segment(&mut self) -> Option<WalFile> {
        let byte_count = self.segment_size.get_byte_count();
        for LogPart { cursor, end_lsn } in &mut self.parts {
            while cursor.next_lsn + byte_count <= *end_lsn {
                let lsn = cursor.next_lsn;
                let entry = self.history.find_entry(lsn + (byte_count - 1));
                let (timeline, timeline_end_lsn) = entry.unwrap_or((self.timeline, Lsn::MAX));
                if cursor.timelines.contains(&timeline) {
                    cursor.next_lsn += byte_count;
                    return Some(WalFile::Segment { branch: cursor.branch, timeline, lsn });
                }
                // A server without `archive_mode` wrote this timeline, so another branch may have its number too.
                cursor.next_lsn = self.segment_size.get_segment_start(timeline_end_lsn.min(*end_lsn));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use branchline_types::{BranchId, DatabaseId};

    use super::*;

    const MEGABYTE: u64 = 1 << 20;

    fn build_segment(timeline: u32, index: u64) -> WalFile {
        WalFile::Segment { branch: BranchId::new(DatabaseId(1), timeline.into()), timeline, lsn: Lsn(index * MEGABYTE) }
    }

    /// A branch on timeline 3 was forked inside segment 2 of timeline 1, which is archived up to segment 1.
    fn build_schedule() -> Schedule {
        let fork_lsn = Lsn(2 * MEGABYTE + 80);
        let build_part = |timeline: u32, index, end_lsn| {
            let branch = BranchId::new(DatabaseId(1), timeline.into());
            let cursor = ArchivingCursorRecord { branch, timelines: vec![timeline], next_lsn: Lsn(index * MEGABYTE) };
            LogPart { cursor, end_lsn }
        };
        let mut history = TimelineHistory::default();
        history.add_entry(1, fork_lsn);
        let archiving = ArchivingRecord {
            database: DatabaseId(1),
            last_timeline: 3,
            last_history_timeline: 1,
            recovery_timeline: 1,
            pending_files: Vec::new(),
        };
        let parts = vec![build_part(1, 1, fork_lsn), build_part(3, 2, Lsn(5 * MEGABYTE + 8))];
        Schedule { archiving, parts, segment_size: SegmentSize::DEFAULT, timeline: 3, history }
    }

    /// Returns the files for which `run_command` succeeded.
    fn run_attempts(schedule: &mut Schedule, run_command: impl Fn(WalFile) -> bool) -> Vec<WalFile> {
        let run_attempt = |_| {
            let file = schedule.begin_attempt()?;
            schedule.finish_attempt(file, run_command(file));
            run_command(file).then_some(file)
        };
        (0..50).filter_map(run_attempt).collect()
    }

    fn list_expected_files() -> Vec<WalFile> {
        let histories = [2, 3].map(|timeline| WalFile::History { timeline });
        [&histories[..], &[build_segment(1, 1)], &[2, 3, 4].map(|index| build_segment(3, index))].concat()
    }

    #[test]
    fn outage_after_an_unknown_outcome_loses_no_file() {
        let mut schedule = build_schedule();
        schedule.begin_attempt();
        assert_eq!(run_attempts(&mut schedule, |_| false), []);
        let mut files = run_attempts(&mut schedule, |_| true);
        files.swap(0, 1);
        assert_eq!(files, list_expected_files());
        assert_eq!(schedule.get_archived_lsn(), Lsn(5 * MEGABYTE));
    }

    #[test]
    fn refused_file_blocks_archiving_unless_it_may_exist() {
        let expected_files = list_expected_files();
        let mut schedule = build_schedule();
        assert_eq!(run_attempts(&mut schedule, |file| file != expected_files[0]), []);
        schedule.begin_attempt();
        assert_eq!(run_attempts(&mut schedule, |file| file != expected_files[0]), expected_files[1..]);
        assert_eq!(schedule.archiving.pending_files, []);
    }
}
