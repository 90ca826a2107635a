//! An exhaustive model of epochs, seals, leases and recovery, with restarted, rolled-back and erased servers.
//!
//! It covers one writer, which may replace its epoch once, and the recoveries that depose it. A successor begins in
//! the same state as this writer, so the result extends to any number of them. Decisions about quorums and copies
//! come from the production [`Survey`].
//!
//! Three simplifications add behaviors or remove none. Any server may store the next record at any time, which covers
//! late writes and the copies of rival recoverers. The writer learns of an acknowledgement at once and acts on it at
//! any later time, which covers delayed replies. Servers are interchangeable, so states are sorted.

use std::time::Duration;

use branchline_metadata::records::{Epoch, EpochReplica, LogCursor, LogServerIdentity};
use branchline_types::{ComputeId, EpochNumber, LogPosition, Lsn};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::clock::BootTime;
use crate::protocol::messages::ReplicaStatus;
use crate::protocol::recovery::{RecoveryStep, Survey};

const LEASE_TICKS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    AcknowledgeOnOneReplica,
    IgnoreSeal,
    AcceptAppendsAfterRestart,
    TrustRestartedServers,
    SkipRecoveryCopy,
    IgnoreProposedEpoch,
    SkipLeaseWait,
    ForgetLeaseAtRestart,
    SubmitProposalWithoutLease,
}

/// What the recoverer heard from a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Answer {
    length: u8,
    has_restarted: bool,
    is_erased: bool,
    lease_expiry: u8,
}

/// One server's part in one epoch. Lengths count records from the start of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    length: u8,
    is_sealed: bool,
    has_restarted: bool,
    is_erased: bool,
    granted_lease: u8,
    /// What the writer heard.
    acknowledged_length: u8,
    acknowledged_lease: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    replicas: [Replica; 2],
    answer: Option<Answer>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum WriterPhase {
    #[default]
    FirstEpoch,
    Proposed,
    Submitted,
    SecondEpoch,
    Stopped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    servers: [Server; 3],
    phase: WriterPhase,
    committed_length: u8,
    lease_expiry: u8,
    second_start: u8,
    /// The last epoch in etcd, and its end once it is closed.
    recorded_epoch: usize,
    recorded_end: Option<u8>,
    /// The epoch that the recoverer read from etcd.
    recovered_epoch: usize,
    now: u8,
    restart_count: u8,
    has_lost_disk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Store { server: usize, epoch: usize },
    Acknowledge { server: usize, epoch: usize },
    Promise,
    Propose,
    Submit,
    RecordProposal,
    LearnOutcome,
    CloseEpoch,
    StartRecovery,
    Seal { server: usize },
    AdvanceRecovery,
    Restart { server: usize },
    RollBack { server: usize, length: u8 },
    Erase { server: usize },
    Tick,
}

#[derive(Clone, Copy, Debug)]
struct LogModel {
    record_count: u8,
    tick_count: u8,
    max_restart_count: u8,
    allows_replacement: bool,
    defect: Option<Defect>,
}

fn build_cursor(length: u8) -> LogCursor {
    LogCursor { position: LogPosition { lsn: Lsn(length.into()), ..LogPosition::default() }, ..LogCursor::default() }
}

impl State {
    fn get_start(&self, epoch: usize) -> u8 {
        [0, self.second_start][epoch]
    }

    /// Returns the greatest value that `count` copies of `epoch` reach.
    fn get_reached_value(&self, epoch: usize, count: usize, get_value: impl Fn(&Replica) -> u8) -> u8 {
        let mut values = self.servers.map(|server| get_value(&server.replicas[epoch]));
        values.sort_unstable();
        values[3 - count]
    }

    /// True if every record that is committed or recorded is on two disks, or on one after a disk was lost.
    fn is_durable(&self) -> bool {
        let length = self.recorded_end.unwrap_or(self.committed_length);
        let count = if self.has_lost_disk { 1 } else { 2 };
        let get_stored =
            |epoch| self.get_reached_value(epoch, count, |replica| replica.length).max(self.get_start(epoch));
        get_stored(self.recorded_epoch) >= length && get_stored(0) >= self.get_start(self.recorded_epoch)
    }
}

impl LogModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn list_written_epochs(&self, state: &State) -> &'static [usize] {
        match state.phase {
            WriterPhase::FirstEpoch => &[0],
            WriterPhase::Proposed | WriterPhase::Submitted => &[0, 1],
            WriterPhase::SecondEpoch => &[1],
            WriterPhase::Stopped => &[],
        }
    }

    fn get_quorum_value(&self, state: &State, get_value: impl Fn(&Replica) -> u8) -> Option<u8> {
        let count = if self.has_defect(Defect::AcknowledgeOnOneReplica) { 1 } else { 2 };
        let epoch_count = if self.has_defect(Defect::IgnoreProposedEpoch) { 1 } else { 2 };
        let epochs = self.list_written_epochs(state).iter().take(epoch_count);
        epochs.map(|&epoch| state.get_reached_value(epoch, count, &get_value)).min()
    }

    fn build_answer(&self, replica: &Replica) -> Answer {
        let has_restarted = replica.has_restarted && !self.has_defect(Defect::TrustRestartedServers);
        Answer {
            length: replica.length,
            has_restarted,
            is_erased: replica.is_erased,
            lease_expiry: replica.granted_lease,
        }
    }

    fn plan_recovery(&self, state: &State) -> Option<RecoveryStep> {
        let replica = EpochReplica { node: "".into(), identity: LogServerIdentity { disk: 0, process: 0 } };
        let start = build_cursor(state.get_start(state.recovered_epoch));
        let epoch = Epoch {
            number: EpochNumber(1),
            nonce: 0,
            writer: ComputeId(0),
            replicas: vec![replica; 3],
            start,
            end: None,
        };
        let mut survey = Survey::new(&epoch, LogCursor::default());
        for (index, answer) in
            state.servers.iter().enumerate().filter_map(|(index, server)| Some((index, server.answer?)))
        {
            let status = ReplicaStatus {
                identity: LogServerIdentity { disk: answer.is_erased.into(), process: answer.has_restarted.into() },
                has_lost_chunks: false,
                durable_lsn: Lsn(if self.has_defect(Defect::SkipRecoveryCopy) {
                    u64::MAX
                } else {
                    answer.length.into()
                }),
                cursor: build_cursor(answer.length),
                commit_lsn: Lsn::ZERO,
                remaining_lease: Duration::from_nanos(answer.lease_expiry.into()),
                uptime: Duration::ZERO,
            };
            survey.record_status(index, status, BootTime::ZERO);
        }
        survey.check_quorum().ok().map(|()| survey.plan_recovery())
    }

    fn advance_recovery(&self, state: &mut State) -> Option<()> {
        let epoch = state.recovered_epoch;
        match self.plan_recovery(state)? {
            RecoveryStep::CopyChunks { source, target, .. } => {
                let length = state.servers[source].replicas[epoch].length;
                let target = &mut state.servers[target];
                target.replicas[epoch].length = target.replicas[epoch].length.max(length);
                let answer = self.build_answer(&target.replicas[epoch]);
                target.answer =
                    Some(Answer { lease_expiry: answer.lease_expiry.max(target.answer?.lease_expiry), ..answer });
            }
            RecoveryStep::RecordEnd { end, lease_expiry } => {
                let has_expired = u64::from(state.now) >= lease_expiry.0 || self.has_defect(Defect::SkipLeaseWait);
                (has_expired && state.recorded_epoch == epoch && state.recorded_end.is_none()).then_some(())?;
                state.recorded_end = Some(end.get_lsn().0 as u8);
                state.servers.iter_mut().for_each(|server| server.answer = None);
            }
        }
        Some(())
    }

    fn restart_server(&self, state: &mut State, server: usize, lose_data: Option<&dyn Fn(&mut Replica)>) -> Option<()> {
        (state.restart_count < self.max_restart_count && !(state.has_lost_disk && lose_data.is_some())).then_some(())?;
        state.restart_count += 1;
        state.has_lost_disk |= lose_data.is_some();
        let is_lease_assumed = self.tick_count > 0 && !self.has_defect(Defect::ForgetLeaseAtRestart);
        let epoch_count = if state.phase == WriterPhase::FirstEpoch { 1 } else { 2 };
        for replica in &mut state.servers[server].replicas[..epoch_count] {
            (replica.is_sealed, replica.has_restarted) = (false, true);
            replica.granted_lease = if is_lease_assumed { state.now + LEASE_TICKS } else { 0 };
            lose_data.inspect(|lose_data| lose_data(replica));
        }
        Some(())
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        match action {
            Action::Store { server, epoch } => {
                require(self.list_written_epochs(state).contains(&epoch))?;
                let start = state.get_start(epoch);
                let length = &mut state.servers[server].replicas[epoch].length;
                *length = (*length).max(start) + 1;
                require(*length <= self.record_count)?;
            }
            Action::Acknowledge { server, epoch } => {
                require(self.list_written_epochs(state).contains(&epoch))?;
                let replica = &mut state.servers[server].replicas[epoch];
                require(
                    !replica.is_sealed
                        && (!replica.has_restarted || self.has_defect(Defect::AcceptAppendsAfterRestart)),
                )?;
                replica.acknowledged_length = replica.acknowledged_length.max(replica.length);
                if self.tick_count > 0 {
                    (replica.granted_lease, replica.acknowledged_lease) =
                        (state.now + LEASE_TICKS, state.now + LEASE_TICKS);
                }
            }
            Action::Promise => {
                state.committed_length =
                    state.committed_length.max(self.get_quorum_value(state, |replica| replica.acknowledged_length)?);
                state.lease_expiry =
                    state.lease_expiry.max(self.get_quorum_value(state, |replica| replica.acknowledged_lease)?);
            }
            Action::Propose => {
                require(self.allows_replacement && state.phase == WriterPhase::FirstEpoch)?;
                (state.phase, state.second_start) = (WriterPhase::Proposed, state.committed_length);
            }
            Action::Submit => {
                let has_lease =
                    state.get_reached_value(1, 2, |replica| replica.acknowledged_lease) >= state.lease_expiry;
                require(
                    state.phase == WriterPhase::Proposed
                        && (has_lease || self.has_defect(Defect::SubmitProposalWithoutLease)),
                )?;
                state.phase = WriterPhase::Submitted;
            }
            Action::RecordProposal => {
                require(state.phase == WriterPhase::Submitted && state.recorded_end.is_none())?;
                state.recorded_epoch = 1;
            }
            Action::LearnOutcome => {
                require(state.phase == WriterPhase::Submitted && state.recorded_epoch == 1)?;
                state.phase = WriterPhase::SecondEpoch;
            }
            Action::CloseEpoch => {
                require(self.list_written_epochs(state) == [state.recorded_epoch] && state.recorded_end.is_none())?;
                (state.phase, state.lease_expiry) = (WriterPhase::Stopped, 0);
                state.recorded_end = Some(state.committed_length);
            }
            Action::StartRecovery => {
                state.recovered_epoch = state.recorded_epoch;
                state.servers.iter_mut().for_each(|server| server.answer = None);
            }
            Action::Seal { server } => {
                let epoch = state.recovered_epoch;
                let server = &mut state.servers[server];
                require(server.answer.is_none() && state.recorded_end.is_none())?;
                server.replicas[..=epoch]
                    .iter_mut()
                    .for_each(|replica| replica.is_sealed = !self.has_defect(Defect::IgnoreSeal));
                server.answer = Some(self.build_answer(&server.replicas[epoch]));
            }
            Action::AdvanceRecovery => self.advance_recovery(state)?,
            Action::Restart { server } => self.restart_server(state, server, None)?,
            Action::RollBack { server, length } => {
                self.restart_server(state, server, Some(&|replica| replica.length = replica.length.min(length)))?
            }
            Action::Erase { server } => {
                self.restart_server(state, server, Some(&|replica| (replica.length, replica.is_erased) = (0, true)))?
            }
            Action::Tick => {
                require(state.now < self.tick_count)?;
                state.now += 1;
            }
        }
        Some(())
    }
}

impl Model for LogModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            Promise,
            Propose,
            Submit,
            RecordProposal,
            LearnOutcome,
            CloseEpoch,
            StartRecovery,
            AdvanceRecovery,
            Tick,
        ]);
        for server in 0..3 {
            actions.extend([Seal { server }, Restart { server }]);
            actions.extend((0..2).flat_map(|epoch| [Store { server, epoch }, Acknowledge { server, epoch }]));
            actions.extend((0..self.record_count).map(|length| RollBack { server, length }));
            actions.extend((self.record_count > 0).then_some(Erase { server }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.apply_action(&mut next, action)?;
        next.servers.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the recorded end covers every commit", |_, state: &State| {
                state.recorded_end.is_none_or(|end| end >= state.committed_length)
            }),
            Property::always("the log is durable", |_, state: &State| state.is_durable()),
            Property::always("a deposed writer has no lease", |_, state: &State| {
                state.recorded_end.is_none() || state.lease_expiry <= state.now
            }),
        ]
    }
}

/// Returns the violated property with its trace, or else the number of states.
fn check_model(model: LogModel) -> Result<usize, String> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let checker = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    match checker.discoveries().into_iter().next() {
        Some((property, path)) => Err(format!("\"{property}\" fails after {:?}", path.into_actions())),
        None => Ok(checker.unique_state_count()),
    }
}

const RECOVERY: LogModel =
    LogModel { record_count: 2, tick_count: 0, max_restart_count: 2, allows_replacement: false, defect: None };
const REPLACEMENT: LogModel = LogModel { record_count: 1, max_restart_count: 0, allows_replacement: true, ..RECOVERY };
const LEASE: LogModel = LogModel { record_count: 0, tick_count: 3, max_restart_count: 2, ..RECOVERY };
const LEASE_REPLACEMENT: LogModel = LogModel { tick_count: 2, max_restart_count: 0, allows_replacement: true, ..LEASE };

/// `BRANCHLINE_LONG_MODEL_CHECK=1` adds larger bounds, which take minutes.
#[test]
fn every_reachable_state_keeps_the_guarantees() {
    let mut models = vec![RECOVERY, REPLACEMENT, LEASE, LEASE_REPLACEMENT];
    if std::env::var_os("BRANCHLINE_LONG_MODEL_CHECK").is_some() {
        models.extend([
            LogModel { record_count: 3, max_restart_count: 3, ..RECOVERY },
            LogModel { max_restart_count: 3, ..REPLACEMENT },
            LogModel { record_count: 2, ..REPLACEMENT },
            LogModel { max_restart_count: 3, ..LEASE },
            LogModel { max_restart_count: 1, ..LEASE_REPLACEMENT },
        ]);
    }
    for model in models {
        println!(
            "{model:?}: state_count={}",
            check_model(model).unwrap_or_else(|violation| panic!("{model:?}: {violation}"))
        );
    }
}

#[test]
fn the_model_check_catches_each_seeded_defect() {
    for (model, defect) in [
        (RECOVERY, Defect::AcknowledgeOnOneReplica),
        (RECOVERY, Defect::IgnoreSeal),
        (RECOVERY, Defect::AcceptAppendsAfterRestart),
        (RECOVERY, Defect::TrustRestartedServers),
        (RECOVERY, Defect::SkipRecoveryCopy),
        (REPLACEMENT, Defect::IgnoreProposedEpoch),
        (LEASE, Defect::SkipLeaseWait),
        (LEASE, Defect::ForgetLeaseAtRestart),
        (LEASE_REPLACEMENT, Defect::SubmitProposalWithoutLease),
    ] {
        let violation =
            check_model(LogModel { defect: Some(defect), ..model }).expect_err(&format!("{defect:?} is not caught"));
        println!("{defect:?}: {violation}");
    }
}
