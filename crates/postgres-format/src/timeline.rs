//! Timeline history files, and the record that switches timelines.

use branchline_types::{Error, LogPosition, Lsn, Result};

use crate::wal::xlog_opcode;
use crate::{ControlFile, Packed, ResourceManager, WalEncoder};

/// The timelines before some timeline, ascending, each with the LSN at which it ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimelineHistory(Vec<(u32, Lsn)>);

/// A switch at `lsn` that has skipped the numbers between two timelines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimelineGap {
    pub previous_timeline: u32,
    pub next_timeline: u32,
    pub lsn: Lsn,
}

impl TimelineGap {
    pub fn contains(&self, timeline: u32) -> bool {
        self.previous_timeline < timeline && timeline < self.next_timeline
    }
}

impl TimelineHistory {
    pub fn format_file_name(timeline: u32) -> String {
        format!("{timeline:08X}.history")
    }

    pub fn parse_file_name(name: &str) -> Option<u32> {
        u32::from_str_radix(name.strip_suffix(".history")?, 16).ok()
    }

    /// An entry of an alias, which holds no WAL, becomes the end of the timeline that the alias stands for.
    pub fn parse_file(contents: &[u8]) -> Result<Self> {
        let mut history = Self::default();
        let text = String::from_utf8_lossy(contents);
        for line in text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let mut fields = line.split_whitespace();
            let mut parse_entry = || Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?));
            let build_error = || Error::corruption(format!("a timeline history has the malformed line {line:?}"));
            let (timeline, end_lsn) = parse_entry().ok_or_else(build_error)?;
            match history.0.last_mut() {
                Some((_, last_end_lsn)) if *last_end_lsn == Lsn::MAX => *last_end_lsn = end_lsn,
                _ => history.add_entry(timeline, end_lsn),
            }
        }
        Ok(history)
    }

    pub fn encode_file(&self) -> Vec<u8> {
        let lines = self.0.iter().map(|(timeline, lsn)| format!("{timeline}\t{lsn}\tno recovery target specified\n"));
        if self.0.is_empty() { "# no earlier timeline\n".into() } else { lines.collect::<String>().into() }
    }

    pub fn add_entry(&mut self, timeline: u32, end_lsn: Lsn) {
        self.0.push((timeline, end_lsn));
    }

    /// Unlike `add_entry`, it accepts a number that the history has skipped.
    pub fn insert_entry(&mut self, timeline: u32, end_lsn: Lsn) {
        self.0.insert(self.0.partition_point(|(other, _)| *other < timeline), (timeline, end_lsn));
    }

    pub fn list_entries(&self) -> &[(u32, Lsn)] {
        &self.0
    }

    pub fn find_end(&self, timeline: u32) -> Option<Lsn> {
        self.0.iter().find(|(other, _)| *other == timeline).map(|(_, end_lsn)| *end_lsn)
    }

    /// Returns the gap that follows `timeline` in `self`, the history of `current_timeline`.
    pub fn find_gap(&self, timeline: u32, current_timeline: u32) -> Option<TimelineGap> {
        let next_timeline =
            self.0.iter().map(|(next, _)| *next).find(|next| *next > timeline).unwrap_or(current_timeline);
        let gap = TimelineGap { previous_timeline: timeline, next_timeline, lsn: self.find_end(timeline)? };
        gap.contains(timeline + 1).then_some(gap)
    }

    /// Returns a history for `timeline` that leads to the same WAL as `self`, the history of `current_timeline`.
    ///
    /// A `timeline` above `current_timeline` becomes an alias: it begins at `Lsn::MAX`, so recovery that targets it
    /// stays on `current_timeline`.
    pub fn derive_history(&self, current_timeline: u32, timeline: u32) -> Self {
        let entries = self.0.iter().copied().chain([(current_timeline, Lsn::MAX)]);
        Self(entries.filter(|(earlier_timeline, _)| *earlier_timeline < timeline).collect())
    }

    /// Adds each number that `self`, the history of `current_timeline`, has skipped, as a timeline without WAL.
    pub fn add_skipped_timelines(&self, current_timeline: u32) -> Self {
        let next_timelines = self.0.iter().skip(1).map(|(timeline, _)| *timeline).chain([current_timeline]);
        let entries = self.0.iter().zip(next_timelines);
        Self(entries.flat_map(|(&(first, lsn), next)| (first..next).map(move |timeline| (timeline, lsn))).collect())
    }

    /// Returns the timeline that holds the byte at `lsn`, and its end. Returns `None` for the current timeline.
    pub fn find_entry(&self, lsn: Lsn) -> Option<(u32, Lsn)> {
        self.0.iter().copied().find(|(_, end_lsn)| lsn < *end_lsn)
    }
}

/// Sets the timeline of `control`. Returns the WAL that begins `timeline` at `position`, and the position after it.
pub fn switch_timeline(control: &mut ControlFile, position: LogPosition, timeline: u32) -> (Vec<u8>, LogPosition) {
    let previous_timeline = std::mem::replace(&mut control.checkpoint.timeline, timeline);
    assert!(timeline > previous_timeline, "timeline={timeline} does not follow previous_timeline={previous_timeline}");
    // This is an `xl_end_of_recovery`.
    let mut main_data = position.commit_time.0.to_le_bytes().to_vec();
    timeline.append_to(&mut main_data);
    previous_timeline.append_to(&mut main_data);
    control.parameters.wal_level.append_to(&mut main_data);
    main_data.resize(main_data.len().next_multiple_of(8), 0);
    let mut encoder = WalEncoder::new(control.get_wal_identity(), position);
    let end = encoder.append_record(ResourceManager::XLOG, xlog_opcode::END_OF_RECOVERY, 0, &main_data);
    (encoder.take_bytes(), end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn promotion_from_an_alias_ends_the_aliased_timeline() {
        let history = TimelineHistory(vec![(1, Lsn(0x100))]);
        let promoted = [&history.derive_history(3, 7).encode_file()[..], b"\n7\t0/200\treason\n"].concat();
        let parsed = TimelineHistory::parse_file(&promoted).unwrap();
        assert_eq!(parsed.0, [(1, Lsn(0x100)), (3, Lsn(0x200))]);
        assert_eq!(parsed.derive_history(8, 3), history);
        assert_eq!(parsed.find_entry(Lsn(0x100)), Some((3, Lsn(0x200))));
        assert_eq!(parsed.find_entry(Lsn(0x200)), None);
        let entries =
            [1, 2].map(|timeline| (timeline, Lsn(0x100))).into_iter().chain([(3, Lsn(0x200)), (4, Lsn(0x200))]);
        assert_eq!(parsed.add_skipped_timelines(5).0, Vec::from_iter(entries));
        assert!(TimelineHistory::parse_file(b"1\n").is_err());
    }
}
