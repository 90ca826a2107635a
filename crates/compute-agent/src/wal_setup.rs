//! What a starting server needs for its replication slots, its prepared transactions and its archiver.

use std::ops::Range;
use std::sync::Arc;

use branchline_compute_shared::{SharedServer, SlotLog};
use branchline_metadata::Metadata;
use branchline_metadata::records::{BranchRecord, Incarnation};
use branchline_page_protocol::{ClusterState, SmallFile, TIMELINE_HISTORY_PATH};
use branchline_postgres_format::{ResourceManager, TimelineHistory, WalEncoder, switch_timeline};
use branchline_types::{BranchId, LogPosition, Lsn, Result};

use crate::archiving::{allocate_timeline, configure_promotion};
use crate::blocking::run_blocking;
use crate::cluster_client::ClusterClient;
use crate::directory::ServerDirectory;
use crate::ignored_settings::read_configuration;
use crate::primary::XLOG_NOOP;
use crate::required_settings::StateRequirements;
use crate::settings::{AUTO_CONFIGURATION_PATH, Settings};
use crate::slots::LoggedSlots;
use crate::streamed_timelines::find_unstreamed_timeline;
use crate::wal_service::{WalOrigin, WalService};

/// Without an archiver, no record has the timelines that swaps began in lost WAL, so their numbers are skipped.
const SKIPPED_TIMELINES_PER_INCARNATION: u32 = 64;
/// Without an archiver, a branch begins this far above its parent's timeline, because a stock replica tells two histories apart
/// only by their timelines. `streamed_timelines` handles the collisions that remain.
const FORK_TIMELINE_OFFSETS: Range<u64> = 128..384;

/// Tells whether `auto_configuration`, the file of `ALTER SYSTEM`, or else the database's `settings` enable `archive_mode`.
pub fn enables_archiver(settings: &Settings, auto_configuration: &[u8]) -> bool {
    let lines = auto_configuration.split(|byte| *byte == b'\n');
    let overrides = lines.filter_map(|line| str::from_utf8(line).ok()?.split_once('='));
    let mut assignments = settings.iter().map(|(key, value)| (key.as_str(), value.as_str())).chain(overrides);
    let assignment = assignments.rfind(|(key, _)| key.trim().eq_ignore_ascii_case("archive_mode"));
    let is_off = |mode: &str| ["off", "false", "no", "0"].iter().any(|spelling| mode.eq_ignore_ascii_case(spelling));
    assignment.is_some_and(|(_, mode)| !is_off(mode.trim_matches([' ', '\''])))
}

fn has_archiver(settings: &Settings, state: &ClusterState) -> bool {
    let file = state.files.iter().rfind(|file| file.path == AUTO_CONFIGURATION_PATH);
    enables_archiver(settings, file.map_or(&[], |file| &file.contents))
}

fn take_history(state: &mut ClusterState) -> Result<TimelineHistory> {
    let file = state.files.extract_if(.., |file| file.path == TIMELINE_HISTORY_PATH).next();
    TimelineHistory::parse_file(&file.map(|file| file.contents).unwrap_or_default())
}

/// Returns the WAL that a primary must append at `position` before its own, and the position after it. It applies that
/// WAL to `state`.
///
/// After a forced recovery, consumers can be ahead of the log, and would skip the commits up to their positions. So the
/// first start drops their slots and begins a timeline. The caller appends this WAL as one chunk, which is atomic.
pub async fn prepare_initial_wal(
    metadata: &Metadata,
    branch: BranchId,
    settings: &Settings,
    state: &mut ClusterState,
    position: LogPosition,
    incarnation: Incarnation,
) -> Result<Option<(Vec<u8>, LogPosition)>> {
    if !incarnation.starts_at(position.lsn) {
        let is_fork =
            |record: &BranchRecord| record.ancestry.first().is_some_and(|fork| fork.position.lsn == position.lsn);
        let timeline = if has_archiver(settings, state) {
            allocate_timeline(metadata, branch, &state.control, position.lsn, false).await?
        } else if is_fork(&metadata.get_required::<BranchRecord>(&branch).await?.value) {
            let Range { start, end } = FORK_TIMELINE_OFFSETS;
            let offset = (start + branch.get_number() % (end - start)) as u32;
            find_unstreamed_timeline(metadata, branch.get_database(), state.control.checkpoint.timeline + offset)
                .await?
        } else {
            return Ok(None);
        };
        return begin_timeline(state, position, timeline);
    }
    // A backup that has the lost WAL's epochs could not be continued with this writer's.
    metadata.wait_for_backup().await?;
    let timeline = match has_archiver(settings, state) {
        true => allocate_timeline(metadata, branch, &state.control, position.lsn, true).await?,
        false => {
            let offset = incarnation.number * SKIPPED_TIMELINES_PER_INCARNATION;
            find_unstreamed_timeline(metadata, branch.get_database(), state.control.checkpoint.timeline + offset)
                .await?
        }
    };
    let (wal, position) = begin_timeline(state, position, timeline)?.unwrap_or((Vec::new(), position));
    let slots = LoggedSlots::take_from(&mut state.files, branch);
    let slot_count = slots.list_states()?.len();
    tracing::warn!(slot_count, timeline, "dropping the replication slots after a forced recovery");
    let mut encoder = WalEncoder::new(state.control.get_wal_identity(), position);
    let deletion = SlotLog(branch).encode_deletion_of_all_slots()?;
    let end = encoder.append_record(ResourceManager::XLOG, XLOG_NOOP, 0, &deletion);
    Ok(Some(([wal, encoder.take_bytes()].concat(), end)))
}

/// Returns `None` if `state` is on `timeline` already.
fn begin_timeline(
    state: &mut ClusterState,
    position: LogPosition,
    timeline: u32,
) -> Result<Option<(Vec<u8>, LogPosition)>> {
    let previous_timeline = state.control.checkpoint.timeline;
    if timeline == previous_timeline {
        return Ok(None);
    }
    let mut history = take_history(state)?;
    history.add_entry(previous_timeline, position.lsn);
    state.files.push(SmallFile { path: TIMELINE_HISTORY_PATH.to_owned(), contents: history.encode_file() });
    Ok(Some(switch_timeline(&mut state.control, position, timeline)))
}

pub struct WalSetup {
    slots: LoggedSlots,
    requirements: StateRequirements,
    origin: WalOrigin,
    /// The timeline that `reserve_timeline` has chosen, or else that of `origin`.
    timeline: u32,
    has_archiver: bool,
    is_standby: bool,
    settings: Vec<(&'static str, String)>,
}

impl WalSetup {
    /// Removes the slots and the timeline history from the files of `state`, which is the state at `start_lsn`.
    pub fn prepare(
        branch: BranchId,
        user_settings: &Settings,
        state: &mut ClusterState,
        start_lsn: Lsn,
        is_standby: bool,
    ) -> Result<Self> {
        let slots = LoggedSlots::take_from(&mut state.files, branch);
        let origin = WalOrigin { start_lsn, identity: state.control.get_wal_identity(), history: take_history(state)? };
        let requirements = StateRequirements::measure_state(state, &slots.list_states()?, is_standby)?;
        let (timeline, has_archiver) = (origin.identity.timeline, has_archiver(user_settings, state));
        Ok(Self { slots, requirements, origin, timeline, has_archiver, is_standby, settings: Vec::new() })
    }

    /// Chooses the timeline of a standby's promotion, unless the next number will do. It can then follow no other timeline.
    pub async fn reserve_timeline(
        &mut self,
        metadata: &Metadata,
        branch: BranchId,
        state: &mut ClusterState,
    ) -> Result<()> {
        if self.has_archiver {
            self.timeline = allocate_timeline(metadata, branch, &state.control, self.origin.start_lsn, true).await?;
        } else {
            let timeline = find_unstreamed_timeline(metadata, branch.get_database(), self.timeline + 1).await?;
            if timeline == self.timeline + 1 {
                return Ok(());
            }
            self.timeline = timeline;
        }
        self.settings.push(configure_promotion(state, self.timeline));
        Ok(())
    }

    /// Returns settings for PostgreSQL's command line. The configuration files in `directory` must be final.
    pub fn list_settings(&self, directory: &ServerDirectory) -> Result<Vec<(&'static str, String)>> {
        let mut settings = self.requirements.list_settings(&read_configuration(directory)?);
        settings.extend_from_slice(&self.settings);
        Ok(settings)
    }

    /// Call it once the data directory exists, and before its ownership passes to PostgreSQL's user.
    pub async fn start_service(
        self,
        cluster: &ClusterClient,
        server: &Arc<SharedServer>,
        directory: &Arc<ServerDirectory>,
    ) -> Result<WalService> {
        let (slot_server, slot_directory) = (server.clone(), directory.clone());
        run_blocking(move || self.slots.write_files(&slot_server, &slot_directory, self.is_standby)).await?;
        let service = WalService::start(cluster, server, directory, self.origin, self.timeline, self.has_archiver)?;
        if !self.is_standby {
            // The archiver's first request can precede the end of the start, and segment names follow from this file.
            service.write_timeline_history()?;
        }
        Ok(service)
    }
}
