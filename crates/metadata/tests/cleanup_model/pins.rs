//! Creation, deletion, undeletion and purge of branches, against horizons, reader pins and the cleanup that reads them.
//!
//! Clocks are arbitrary: a horizon can advance, and an undelete window can end or seem open, at any step. One cleaner
//! stands for the current and the stale owners and the WAL deleter, because each only removes LSNs, on its own reads.

use crate::{Model, Steps, add_step, expect_no_violation, expect_violation};

const MAX_BRANCH_COUNT: usize = 3;
/// Each branch's own log has the LSNs from 0, its start, to this one.
const HEAD_LSN: u8 = 2;
const ALL_LSNS: u8 = (1 << (HEAD_LSN + 1)) - 1;

/// The fork LSN in each ancestor. An ancestor's index is less than its descendants'.
type Ancestry = [Option<u8>; MAX_BRANCH_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    CreateWithoutHorizonCondition,
    CreateWithoutSourceCondition,
    ReadPinsBeforeHorizons,
    PinReaderWithoutHorizonCondition,
    ReadReaderPinsBeforeHorizons,
    DropPinsOfDeletedBranches,
    PurgeAncestors,
    PurgeWithoutRevisionCondition,
    DeleteWalWithoutReaderPins,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Status {
    #[default]
    Absent,
    Live,
    Deleted,
    Purged,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Branch {
    status: Status,
    ancestry: Ancestry,
    horizon: u8,
    /// The set of LSNs whose page versions are gone.
    dropped_lsns: u8,
    first_wal_lsn: u8,
}

impl Branch {
    fn has_record(&self) -> bool {
        matches!(self.status, Status::Live | Status::Deleted)
    }
}

/// The result of `pins::require_retained`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PinRequest {
    branch: u8,
    lsn: u8,
    /// `None` until it has been read.
    horizon: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Creator {
    source: u8,
    has_source_changed: bool,
    ancestry: Ancestry,
    /// `None` if the fork point is one of the source's own.
    request: Option<PinRequest>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Reader {
    Idle,
    Pinning(PinRequest),
    Pinned { branch: u8, lsn: u8 },
}

/// The reads of `pins::load_cleanup_limits`, for one branch.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Cleaner {
    branch: u8,
    horizon: Option<u8>,
    /// `HEAD_LSN` if there is no reader.
    reader_lsn: Option<u8>,
    pinned_lsns: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    branches: [Branch; MAX_BRANCH_COUNT],
    /// By the index of the branch that each creates.
    creators: [Option<Creator>; MAX_BRANCH_COUNT],
    reader: Reader,
    cleaner: Option<Cleaner>,
    /// The branch that a snapshot showed as purgeable, and whether its record has changed since.
    purger: Option<(u8, bool)>,
}

impl State {
    /// Also gives the record a new revision.
    fn set_status(&mut self, index: usize, status: Status) {
        self.branches[index].status = status;
        for creator in self.creators.iter_mut().flatten() {
            creator.has_source_changed |= usize::from(creator.source) == index;
        }
        if let Some((purged, has_changed)) = &mut self.purger {
            *has_changed |= usize::from(*purged) == index;
        }
    }

    fn list_pins(&self, index: usize, is_counted: impl Fn(&Branch) -> bool) -> u8 {
        let forks =
            self.branches.iter().filter(|branch| is_counted(branch)).filter_map(|branch| branch.ancestry[index]);
        forks.fold(0, |lsns, lsn| lsns | 1 << lsn)
    }

    fn get_reader_lsn(&self, index: usize) -> u8 {
        match self.reader {
            Reader::Pinned { branch, lsn } if usize::from(branch) == index => lsn,
            _ => HEAD_LSN,
        }
    }

    /// Returns `None` if the request is refused.
    fn read_horizon(&self, request: PinRequest) -> Option<PinRequest> {
        let horizon = self.branches[usize::from(request.branch)].horizon;
        (request.lsn >= horizon).then_some(PinRequest { horizon: Some(horizon), ..request })
    }

    fn check_conditions(&self, request: PinRequest, is_horizon_ignored: bool) -> bool {
        let branch = &self.branches[usize::from(request.branch)];
        branch.has_record() && (request.horizon == Some(branch.horizon) || is_horizon_ignored)
    }
}

fn select_lsns_from(lsn: u8) -> u8 {
    ALL_LSNS << lsn & ALL_LSNS
}

#[derive(Debug)]
struct PinModel {
    /// The last branch is never written, and has no descendant.
    branch_count: usize,
    has_reader: bool,
    defect: Option<Defect>,
}

impl PinModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn list_targets(&self, state: &State, source: usize) -> Vec<Creator> {
        let source_ancestry = state.branches[source].ancestry;
        let mut creators = Vec::new();
        for branch in 0..=source {
            let Some(max_lsn) = source_ancestry[branch].or((branch == source).then_some(HEAD_LSN)) else { continue };
            // The start of a log other than the root's is a position in its ancestor.
            for lsn in u8::from(branch > 0)..=max_lsn {
                let mut ancestry = source_ancestry;
                ancestry[branch..].fill(None);
                ancestry[branch] = Some(lsn);
                let request = PinRequest { branch: branch as u8, lsn, horizon: None };
                let request = (source_ancestry[branch] != Some(lsn)).then_some(request);
                creators.push(Creator { source: source as u8, has_source_changed: false, ancestry, request });
            }
        }
        creators
    }

    fn add_creator_steps(&self, state: State, index: usize, steps: &mut Steps<State>) {
        let Some(creator) = state.creators[index] else {
            let is_source = |source: &usize| state.branches[*source].status == Status::Live;
            for creator in (0..index).filter(is_source).flat_map(|source| self.list_targets(&state, source)) {
                add_step(steps, "resolve a target", state, |state| state.creators[index] = Some(creator));
            }
            return;
        };
        add_step(steps, "crash the creator", state, |state| state.creators[index] = None);
        if let Some(request) = creator.request.filter(|request| request.horizon.is_none()) {
            let request = state.read_horizon(request);
            let creator = request.and(Some(Creator { request, ..creator }));
            return add_step(steps, "read the horizon for a creation", state, |state| state.creators[index] = creator);
        }
        let is_horizon_ignored = self.has_defect(Defect::CreateWithoutHorizonCondition);
        if (!creator.has_source_changed || self.has_defect(Defect::CreateWithoutSourceCondition))
            && creator.request.is_none_or(|request| state.check_conditions(request, is_horizon_ignored))
        {
            add_step(steps, "create a branch", state, |state| {
                state.branches[index] =
                    Branch { status: Status::Live, ancestry: creator.ancestry, ..Branch::default() };
                state.creators[index] = None;
            });
        }
    }

    fn add_branch_steps(&self, state: State, index: usize, steps: &mut Steps<State>) {
        let branch = state.branches[index];
        let is_written = index + 1 < self.branch_count;
        match branch.status {
            Status::Absent => self.add_creator_steps(state, index, steps),
            Status::Live => add_step(steps, "delete a branch", state, |state| state.set_status(index, Status::Deleted)),
            Status::Deleted => {
                add_step(steps, "undelete a branch", state, |state| state.set_status(index, Status::Live));
                let is_child = |other: &Branch| other.ancestry.iter().rposition(Option::is_some) == Some(index);
                if !state.branches.iter().any(is_child) || self.has_defect(Defect::PurgeAncestors) {
                    add_step(steps, "find a purgeable branch", state, |state| {
                        state.purger = Some((index as u8, false))
                    });
                }
            }
            Status::Purged => {}
        }
        if !branch.has_record() || !is_written {
            return;
        }
        if branch.horizon < HEAD_LSN {
            add_step(steps, "advance a horizon", state, |state| state.branches[index].horizon += 1);
        }
        let cleaner = Some(Cleaner { branch: index as u8, ..Cleaner::default() });
        add_step(steps, "start or restart the cleaner", state, |state| state.cleaner = cleaner);
        for lsn in (0..HEAD_LSN).filter(|_| self.has_reader && state.reader == Reader::Idle) {
            let request = PinRequest { branch: index as u8, lsn, horizon: None };
            let reader = state.read_horizon(request).map_or(Reader::Idle, Reader::Pinning);
            add_step(steps, "read the horizon for a reader", state, |state| state.reader = reader);
        }
    }

    fn add_reader_steps(&self, state: State, steps: &mut Steps<State>) {
        add_step(steps, "end the reader", state, |state| state.reader = Reader::Idle);
        if let Reader::Pinning(request @ PinRequest { branch, lsn, .. }) = state.reader
            && state.check_conditions(request, self.has_defect(Defect::PinReaderWithoutHorizonCondition))
        {
            add_step(steps, "record a reader pin", state, |state| state.reader = Reader::Pinned { branch, lsn });
        }
    }

    fn add_purger_steps(&self, state: State, steps: &mut Steps<State>) {
        let Some((purged, has_changed)) = state.purger else { return };
        add_step(steps, "crash the purger", state, |state| state.purger = None);
        let index = usize::from(purged);
        // Only a branch that was undeleted in between is live.
        if !has_changed || self.has_defect(Defect::PurgeWithoutRevisionCondition) {
            add_step(steps, "purge a branch and delete its objects", state, |state| {
                if state.branches[index].status == Status::Live {
                    return state.branches[index].dropped_lsns = ALL_LSNS;
                }
                state.set_status(index, Status::Purged);
                state.branches[index] = Branch { status: Status::Purged, dropped_lsns: ALL_LSNS, ..Branch::default() };
                state.purger = None;
                if state.get_reader_lsn(index) < HEAD_LSN {
                    state.reader = Reader::Idle;
                }
            });
        }
    }

    fn add_cleaner_steps(&self, state: State, steps: &mut Steps<State>) {
        let Some(cleaner) = state.cleaner else { return };
        let index = usize::from(cleaner.branch);
        let mut add_read = |name, cleaner| add_step(steps, name, state, |state| state.cleaner = Some(cleaner));
        if cleaner.horizon.is_none() {
            add_read("read the horizons", Cleaner { horizon: Some(state.branches[index].horizon), ..cleaner });
        }
        if cleaner.reader_lsn.is_none()
            && (cleaner.horizon.is_some() || self.has_defect(Defect::ReadReaderPinsBeforeHorizons))
        {
            add_read("read the reader pins", Cleaner { reader_lsn: Some(state.get_reader_lsn(index)), ..cleaner });
        }
        if cleaner.pinned_lsns.is_none()
            && (cleaner.reader_lsn.is_some() || self.has_defect(Defect::ReadPinsBeforeHorizons))
        {
            let is_counted =
                |branch: &Branch| branch.status == Status::Live || !self.has_defect(Defect::DropPinsOfDeletedBranches);
            add_read(
                "read the fork points",
                Cleaner { pinned_lsns: Some(state.list_pins(index, is_counted)), ..cleaner },
            );
        }
        if let Cleaner { horizon: Some(horizon), reader_lsn: Some(reader_lsn), pinned_lsns: Some(pins), .. } = cleaner {
            let limit = horizon.min(reader_lsn);
            let dropped_lsns = ALL_LSNS & !(select_lsns_from(limit) | pins);
            add_step(steps, "drop page versions", state, |state| state.branches[index].dropped_lsns |= dropped_lsns);
            let limit = if self.has_defect(Defect::DeleteWalWithoutReaderPins) { horizon } else { limit };
            let first_wal_lsn = state.branches[index].first_wal_lsn.max(limit);
            add_step(steps, "delete archived WAL", state, |state| state.branches[index].first_wal_lsn = first_wal_lsn);
        }
    }
}

impl Model for PinModel {
    type State = State;

    fn build_initial_state(&self) -> State {
        let mut branches = [Branch::default(); MAX_BRANCH_COUNT];
        branches[0].status = Status::Live;
        State { branches, creators: Default::default(), reader: Reader::Idle, cleaner: None, purger: None }
    }

    fn list_steps(&self, state: &State) -> Steps<State> {
        let mut steps = Vec::new();
        (0..self.branch_count).for_each(|index| self.add_branch_steps(*state, index, &mut steps));
        self.add_reader_steps(*state, &mut steps);
        self.add_purger_steps(*state, &mut steps);
        self.add_cleaner_steps(*state, &mut steps);
        steps
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        state.branches.iter().enumerate().find_map(|(index, branch)| {
            let oldest_lsn = branch.horizon.min(state.get_reader_lsn(index));
            if branch.dropped_lsns & state.list_pins(index, Branch::has_record) != 0 {
                Some("a fork point is unreadable")
            } else if branch.has_record() && branch.dropped_lsns & select_lsns_from(oldest_lsn) != 0 {
                Some("an LSN from the horizon or from a reader pin is unreadable")
            } else {
                (branch.has_record() && branch.first_wal_lsn > oldest_lsn).then_some("retained WAL is deleted")
            }
        })
    }
}

#[test]
fn cleanup_keeps_every_fork_point_reader_pin_and_retained_lsn() {
    let build_model = |branch_count, has_reader| PinModel { branch_count, has_reader, defect: None };
    expect_no_violation(&[build_model(2, true), build_model(3, false)], &[]);
}

#[test]
fn the_model_catches_each_seeded_defect() {
    for defect in [
        Defect::CreateWithoutHorizonCondition,
        Defect::CreateWithoutSourceCondition,
        Defect::ReadPinsBeforeHorizons,
        Defect::PinReaderWithoutHorizonCondition,
        Defect::ReadReaderPinsBeforeHorizons,
        Defect::DropPinsOfDeletedBranches,
        Defect::PurgeAncestors,
        Defect::PurgeWithoutRevisionCondition,
        Defect::DeleteWalWithoutReaderPins,
    ] {
        expect_violation(&PinModel { branch_count: 3, has_reader: true, defect: Some(defect) });
    }
}
