//! Chooses the next file to archive, without I/O.

use branchline_metadata::records::{ArchivingCursorRecord, ArchivingRecord, PendingWalFile, WalFile};
use branchline_postgres_format::{SegmentSize, TimelineHistory};
use branchline_types::Lsn;

/// Bounds `backoff_file_count`. PostgreSQL spends 2 s on each refusal.
const MAX_BACKOFF_EXPONENT: u32 = 12;
/// Bounds the size of the record in etcd.
const MAX_PENDING_FILE_COUNT: usize = 256;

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
    /// Records the outcome of an attempt. Only a success ends a file's attempts: a refusal does not tell a complete copy
    /// from a partial or an absent one. A refused file that may be in the archive lets later files pass, because commands
    /// such as `test ! -f DESTINATION && cp` refuse it until an operator removes the copy.
    pub fn finish_attempt(&mut self, file: WalFile, is_archived: bool) {
        let pending_files = &mut self.archiving.pending_files;
        let Some(index) = pending_files.iter().position(|pending| pending.file == file) else { return };
        let pending = &mut pending_files[index];
        pending.is_in_progress = false;
        if is_archived {
            pending_files.remove(index);
            for pending in pending_files {
                pending.backoff_file_count = pending.backoff_file_count.saturating_sub(1);
            }
        } else if pending.may_exist {
            // An attempt before the end of the backoff, as during an outage of the archive, does not extend it.
            if pending.backoff_file_count == 0 {
                pending.backoff_file_count = 1 << (3 * pending.refusal_count).min(MAX_BACKOFF_EXPONENT);
                pending.refusal_count += 1;
            }
            // Refused files are retried in rotation.
            pending_files[index..].rotate_left(1);
        }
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
        pending_files
            .position(|pending| (pending.backoff_file_count > 0) == is_deferred && self.is_in_lineage(pending.file))
    }

    fn add_pending_file(&mut self) -> Option<usize> {
        let own_files = self.archiving.pending_files.iter().filter(|pending| self.is_in_lineage(pending.file));
        if own_files.count() >= MAX_PENDING_FILE_COUNT {
            return None;
        }
        let file = self.take_history_file().or_else(|| self.take_segment())?;
        let may_exist = match file {
            WalFile::History { timeline } => self.archiving.may_have_history_file(timeline),
            WalFile::Segment { branch, lsn, .. } => {
                self.parts.iter().any(|part| part.cursor.branch == branch && lsn < part.cursor.rewound_from_lsn)
            }
        };
        let pending =
            PendingWalFile { file, is_in_progress: false, may_exist, refusal_count: 0, backoff_file_count: 0 };
        self.archiving.pending_files.push(pending);
        Some(self.archiving.pending_files.len() - 1)
    }

    /// Stock recovery follows the last of the consecutive history files. So the numbers that other branches have taken
    /// get files too, and an alias is added if the last file leads to another branch.
    ///
    /// They are archived in descending order. A standby that found only some of them would choose the last as its
    /// target, and refuse the real timeline for not being its child.
    fn take_history_file(&mut self) -> Option<WalFile> {
        let archiving = &mut self.archiving;
        if archiving.remaining_history_timelines.is_empty() && archiving.recovery_timeline != self.timeline {
            let mut last_timeline = self.timeline;
            if last_timeline <= archiving.last_history_timeline || archiving.may_have_history_file(last_timeline) {
                // No branch has this number, so no segment will.
                archiving.last_timeline += 1;
                last_timeline = archiving.last_timeline;
                self.parts.last_mut()?.cursor.aliases.push(last_timeline);
            }
            archiving.remaining_history_timelines = archiving.last_history_timeline + 1..last_timeline + 1;
            archiving.last_history_timeline = last_timeline;
            archiving.recovery_timeline = self.timeline;
        }
        archiving.remaining_history_timelines.next_back().map(|timeline| WalFile::History { timeline })
    }

    /// Returns the archive's history of `timeline`. It names the earlier aliases of its branches, because a standby that
    /// has chosen one as its target follows only that alias's children.
    pub fn build_history(&self, timeline: u32) -> TimelineHistory {
        let mut history = self.history.derive_history(self.timeline, timeline);
        for LogPart { cursor, .. } in &self.parts {
            for &alias in cursor.aliases.iter().filter(|alias| **alias < timeline) {
                history.insert_alias(alias, |previous| {
                    cursor.timelines.contains(&previous) || cursor.aliases.contains(&previous)
                });
            }
        }
        history
    }

    /// A segment has the name of the timeline on which it ends.
    fn take_segment(&mut self) -> Option<WalFile> {
        let byte_count = self.segment_size.get_byte_count();
        for LogPart { cursor, end_lsn } in &mut self.parts {
            while cursor.next_lsn + byte_count <= *end_lsn {
                let lsn = cursor.next_lsn;
                let entry = self.history.find_entry(lsn + (byte_count - 1));
                let (timeline, timeline_end_lsn) = entry.unwrap_or((self.timeline, Lsn::MAX));
                if cursor.timelines.contains(&timeline) || self.archiving.is_lost_timeline(timeline) {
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
            let cursor = ArchivingCursorRecord {
                branch,
                timelines: vec![timeline],
                aliases: Vec::new(),
                next_lsn: Lsn(index * MEGABYTE),
                rewound_from_lsn: Lsn::ZERO,
            };
            LogPart { cursor, end_lsn }
        };
        let mut history = TimelineHistory::default();
        history.add_entry(1, fork_lsn);
        let archiving = ArchivingRecord {
            database: DatabaseId(1),
            last_timeline: 3,
            last_history_timeline: 1,
            recovery_timeline: 1,
            remaining_history_timelines: 0..0,
            pending_files: Vec::new(),
            lost_timelines: Vec::new(),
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
        let histories = [3, 2].map(|timeline| WalFile::History { timeline });
        [&histories[..], &[build_segment(1, 1)], &[2, 3, 4].map(|index| build_segment(3, index))].concat()
    }

    #[test]
    fn alias_has_an_unused_number_and_is_in_later_histories() {
        let mut schedule = build_schedule();
        // Timeline 4 has been the target of `writes`, and a test branch has timeline 5.
        schedule.archiving.last_history_timeline = 4;
        schedule.archiving.recovery_timeline = 4;
        schedule.archiving.last_timeline = 5;
        assert_eq!(run_attempts(&mut schedule, |_| true)[..2], [6, 5].map(|timeline| WalFile::History { timeline }));
        schedule.history.add_entry(3, Lsn(5 * MEGABYTE));
        schedule.timeline = 7;
        let mut expected = schedule.history.clone();
        expected.add_entry(6, Lsn(5 * MEGABYTE));
        assert_eq!(schedule.build_history(7), expected);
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
        assert_eq!(run_attempts(&mut schedule, |_| true), expected_files[..1]);
        assert_eq!(schedule.archiving.pending_files, []);
    }

    #[test]
    fn file_with_an_unknown_outcome_stays_pending_after_any_number_of_refusals() {
        let mut schedule = build_schedule();
        schedule.parts[1].end_lsn = Lsn(1000 * MEGABYTE);
        let refused_files = [build_segment(1, 1), build_segment(3, 2)];
        let mut interrupted_files = refused_files.to_vec();
        for _ in 0..1100 {
            let file = schedule.begin_attempt().unwrap();
            if interrupted_files.extract_if(.., |other| *other == file).count() == 0 {
                schedule.finish_attempt(file, !refused_files.contains(&file));
            }
        }
        assert_eq!(schedule.parts[1].cursor.next_lsn, Lsn(1000 * MEGABYTE));
        assert_eq!(run_attempts(&mut schedule, |file| file != refused_files[0]), refused_files[1..]);
        assert_eq!(schedule.get_archived_lsn(), Lsn(MEGABYTE));
        assert_eq!(run_attempts(&mut schedule, |_| true), refused_files[..1]);
    }
}
