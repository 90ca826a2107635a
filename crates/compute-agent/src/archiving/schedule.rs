//! Chooses the next file to archive, without I/O.

use branchline_metadata::records::{ArchivingCursorRecord, ArchivingRecord, PendingWalFile, WalFile};
use branchline_postgres_format::{SegmentSize, TimelineHistory};
use branchline_types::Lsn;

/// Bounds `backoff_file_count`. PostgreSQL spends 2 s on each refusal.
const MAX_BACKOFF_EXPONENT: u32 = 12;
/// Bounds the size of the record in etcd, and exceeds the number of timelines that a restore of etcd skips.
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
    /// Records the outcome of an attempt. Only a success ends a file's attempts, and a refused file blocks later ones: a
    /// refusal does not tell a complete copy from a partial or an absent one.
    pub fn finish_attempt(&mut self, file: WalFile, is_archived: bool) {
        let is_deferrable = self.is_deferrable(file);
        let pending_files = &mut self.archiving.pending_files;
        let Some(index) = pending_files.iter().position(|pending| pending.file == file) else { return };
        let pending = &mut pending_files[index];
        if is_archived {
            pending_files.remove(index);
            for pending in pending_files {
                pending.backoff_file_count = pending.backoff_file_count.saturating_sub(1);
            }
        } else if is_deferrable {
            // An attempt before the end of the backoff, as during an outage of the archive, does not extend it.
            if pending.backoff_file_count == 0 {
                pending.backoff_file_count = 1 << (3 * pending.refusal_count).min(MAX_BACKOFF_EXPONENT);
                pending.refusal_count += 1;
            }
            // Refused files are retried in rotation.
            pending_files[index..].rotate_left(1);
        }
    }

    pub fn has_outdated_timeline(&self) -> bool {
        self.archiving.is_outdated_timeline(self.timeline)
    }

    /// Returns the next file, which is pending from then on. A server with an outdated timeline gets none.
    pub fn begin_attempt(&mut self) -> Option<WalFile> {
        if self.has_outdated_timeline() {
            return None;
        }
        let index = self.find_pending_index(false).or_else(|| self.add_pending_file());
        let index = index.or_else(|| self.find_pending_index(true))?;
        Some(self.archiving.pending_files[index].file)
    }

    /// After a restore of etcd, the archive may hold other contents under a lost timeline's number, so that the command
    /// refuses it for good. Recovery needs only the existence of such a file, because a higher timeline follows it.
    fn is_deferrable(&self, file: WalFile) -> bool {
        matches!(file, WalFile::History { timeline } if self.archiving.may_have_history_file(timeline))
    }

    /// Returns the same contents for each attempt of a pending history file, unless it is deferrable.
    pub fn encode_history(&self, timeline: u32) -> Vec<u8> {
        let pending = self.archiving.pending_files.iter().find(|pending| pending.file == WalFile::History { timeline });
        let stored = pending.and_then(|pending| pending.history.clone());
        stored.map_or_else(|| self.history.derive_history(self.timeline, timeline).encode_file(), String::into_bytes)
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
        self.archiving.pending_files.iter().position(|pending| {
            let has_backoff = pending.backoff_file_count > 0 && self.is_deferrable(pending.file);
            has_backoff == is_deferred && self.is_in_lineage(pending.file)
        })
    }

    fn add_pending_file(&mut self) -> Option<usize> {
        let own_files = self.archiving.pending_files.iter().filter(|pending| self.is_in_lineage(pending.file));
        if own_files.count() >= MAX_PENDING_FILE_COUNT {
            return None;
        }
        let file = self.take_history_file().or_else(|| self.take_segment())?;
        let history = match file {
            WalFile::History { timeline } if !self.is_deferrable(file) => {
                Some(String::from_utf8_lossy(&self.encode_history(timeline)).into_owned())
            }
            _ => None,
        };
        let pending = PendingWalFile { file, history, refusal_count: 0, backoff_file_count: 0 };
        self.archiving.pending_files.push(pending);
        Some(self.archiving.pending_files.len() - 1)
    }

    /// Stock recovery follows the last of the consecutive history files. So the numbers that other branches have taken
    /// get files too.
    ///
    /// They are archived in descending order. A standby that found only some of them would choose the last as its
    /// target, and refuse the real timeline for not being its child.
    fn take_history_file(&mut self) -> Option<WalFile> {
        let archiving = &mut self.archiving;
        if archiving.remaining_history_timelines.is_empty() {
            archiving.remaining_history_timelines = archiving.last_history_timeline + 1..self.timeline + 1;
            archiving.last_history_timeline = self.timeline;
        }
        archiving.remaining_history_timelines.next_back().map(|timeline| WalFile::History { timeline })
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
            let cursor = ArchivingCursorRecord { branch, timelines: vec![timeline], next_lsn: Lsn(index * MEGABYTE) };
            LogPart { cursor, end_lsn }
        };
        let mut history = TimelineHistory::default();
        history.add_entry(1, fork_lsn);
        let archiving = ArchivingRecord {
            database: DatabaseId(1),
            last_timeline: 3,
            last_history_timeline: 1,
            remaining_history_timelines: 0..0,
            pending_files: Vec::new(),
            lost_timelines: Vec::new(),
            claim: None,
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
    fn outdated_timeline_archives_nothing_and_its_successor_omits_nothing() {
        let mut schedule = build_schedule();
        // Timeline 4 has been the target of `writes`, and a test branch has timeline 5.
        (schedule.archiving.last_history_timeline, schedule.archiving.last_timeline) = (4, 6);
        assert_eq!(schedule.begin_attempt(), None);
        schedule.history.add_entry(3, Lsn(5 * MEGABYTE));
        schedule.timeline = 6;
        let histories = [6, 5].map(|timeline| WalFile::History { timeline });
        assert_eq!(run_attempts(&mut schedule, |_| true), [&histories, &list_expected_files()[2..]].concat());
    }

    #[test]
    fn outage_after_an_unknown_outcome_loses_no_file() {
        let mut schedule = build_schedule();
        schedule.begin_attempt();
        assert_eq!(run_attempts(&mut schedule, |_| false), []);
        assert_eq!(run_attempts(&mut schedule, |_| true), list_expected_files());
        assert_eq!(schedule.get_archived_lsn(), Lsn(5 * MEGABYTE));
    }

    #[test]
    fn refused_file_blocks_later_files_also_after_an_unknown_outcome() {
        let expected_files = list_expected_files();
        for (index, refused_file) in expected_files.iter().enumerate() {
            let mut schedule = build_schedule();
            assert_eq!(run_attempts(&mut schedule, |file| file != *refused_file), expected_files[..index]);
            schedule.begin_attempt();
            assert_eq!(run_attempts(&mut schedule, |file| file != *refused_file), []);
            if let WalFile::Segment { lsn, .. } = refused_file {
                assert_eq!(schedule.get_archived_lsn(), *lsn);
            }
            assert_eq!(run_attempts(&mut schedule, |_| true), expected_files[index..]);
            assert_eq!(schedule.archiving.pending_files, []);
        }
    }

    #[test]
    fn segment_that_an_earlier_release_deferred_blocks_later_files() {
        let mut schedule = build_schedule();
        let file = build_segment(1, 0);
        let pending = PendingWalFile { file, history: None, refusal_count: 3, backoff_file_count: 64 };
        schedule.archiving.pending_files.push(pending);
        assert_eq!(run_attempts(&mut schedule, |other| other != file), []);
        assert_eq!(schedule.get_archived_lsn(), Lsn::ZERO);
    }

    #[test]
    fn history_file_of_a_lost_timeline_stays_pending_after_any_number_of_refusals() {
        let mut schedule = build_schedule();
        schedule.archiving.skip_lost_timelines();
        assert_eq!(schedule.begin_attempt(), None);
        schedule.history.add_entry(3, Lsn(1000 * MEGABYTE));
        schedule.timeline = schedule.archiving.last_timeline + 1;
        schedule.parts[1].end_lsn = Lsn(1000 * MEGABYTE);
        let refused_files = [5, 4].map(|timeline| WalFile::History { timeline });
        for _ in 0..1200 {
            let file = schedule.begin_attempt().unwrap();
            schedule.finish_attempt(file, !refused_files.contains(&file));
        }
        assert_eq!(schedule.get_archived_lsn(), Lsn(1000 * MEGABYTE));
        assert_eq!(run_attempts(&mut schedule, |file| file != refused_files[0]), refused_files[1..]);
        assert_eq!(run_attempts(&mut schedule, |_| true), refused_files[..1]);
    }

    #[test]
    fn pending_history_file_keeps_its_contents_on_another_branch() {
        let mut schedule = build_schedule();
        assert_eq!(schedule.begin_attempt(), Some(WalFile::History { timeline: 3 }));
        let contents = schedule.encode_history(3);
        (schedule.timeline, schedule.history) = (1, TimelineHistory::default());
        assert_ne!(schedule.history.derive_history(1, 3).encode_file(), contents);
        assert_eq!(schedule.encode_history(3), contents);
    }
}
