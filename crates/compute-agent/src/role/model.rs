//! An exhaustive model of one switch, with the production [`Role`] on both sides.
//!
//! At every step, either server can crash, a message can be lost or arrive late, and an agent can see etcd late. A
//! controller can abandon the swap, fail over to the replacement or to a standing standby, or move an endpoint away.
//! The log is reduced to its guarantee, which its own model checks: a takeover ends the previous epoch.

use branchline_types::ComputeId;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{Assignment, Role, RoleEvent};

const OLD: usize = 0;
const NEW: usize = 1;
const STANDING: usize = 2;
const COMPUTES: [usize; 3] = [OLD, NEW, STANDING];
const MAX_EPOCH: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    ServeAfterRelease,
    ResumeAfterLostReply,
    OmitFenceFromHandover,
    ConfirmFenceAfterRelease,
    RecordWithoutCheckingEpoch,
    IgnoreAbandonment,
    FailOverWithoutTakeover,
    FailOverWithoutRoutePolicy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Server {
    epoch: u8,
    has_route_fence: bool,
    is_released: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Hash)]
enum RouteChange {
    Absent,
    Recorded,
    Confirmed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    recorded_primary: usize,
    has_replacement: bool,
    open_epoch: u8,
    roles: [Role; 3],
    servers: [Option<Server>; 3],
    handover: Option<Server>,
    has_reply: bool,
    route_change: RouteChange,
    has_displaced_writer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Release,
    DeliverHandover,
    DeliverReply,
    TimeOut,
    RecordSuccessor,
    ObserveRecord(usize),
    EndServer(usize),
    StartServer(usize),
    CrashServer(usize),
    Abandon,
    FailOver,
    FailOverToStanding,
    ChangeRoute,
    SendFence,
}

impl State {
    fn list_writers(&self) -> impl Iterator<Item = Server> {
        self.servers.into_iter().flatten().filter(|server| server.epoch == self.open_epoch && !server.is_released)
    }

    fn apply_event(&mut self, index: usize, event: RoleEvent) {
        self.roles[index] = self.roles[index].apply_event(event);
    }

    fn end_server(&mut self, index: usize) {
        self.servers[index] = None;
        self.apply_event(index, RoleEvent::ServerEnded);
    }
}

struct SwitchModel(Option<Defect>);

impl SwitchModel {
    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, mut state: State, action: Action) -> Option<State> {
        let require = |condition: bool| condition.then_some(());
        let has_defect = |defect| self.0 == Some(defect);
        let successor = ComputeId(NEW as u64);
        match action {
            Action::Release => {
                require(state.roles[OLD] == Role::Primary && state.handover.is_none() && !state.has_reply)?;
                let server = state.servers[OLD].filter(|server| !server.is_released)?;
                let has_route_fence = server.has_route_fence && !has_defect(Defect::OmitFenceFromHandover);
                state.handover = Some(Server { has_route_fence, ..server });
                state.servers[OLD] = Some(Server { is_released: !has_defect(Defect::ServeAfterRelease), ..server });
                state.apply_event(OLD, RoleEvent::ReleaseStarted { successor });
            }
            Action::DeliverHandover => {
                let server = state.handover.take()?;
                if state.roles[NEW] == Role::Standby {
                    state.apply_event(NEW, RoleEvent::HandoverReceived);
                    state.servers[NEW] = Some(server);
                    state.has_reply = true;
                }
            }
            Action::DeliverReply => {
                require(std::mem::take(&mut state.has_reply))?;
                state.apply_event(OLD, RoleEvent::PromotionConfirmed);
            }
            Action::TimeOut => {
                state.has_reply = false;
                state.apply_event(OLD, RoleEvent::SwitchFailed);
                if has_defect(Defect::ResumeAfterLostReply) {
                    state.servers[OLD].as_mut()?.is_released = false;
                }
            }
            Action::RecordSuccessor => {
                let is_current = state.servers[NEW]?.epoch == state.open_epoch;
                require(state.has_replacement && (is_current || has_defect(Defect::RecordWithoutCheckingEpoch)))?;
                state.has_displaced_writer |= !is_current && state.list_writers().next().is_some();
                (state.recorded_primary, state.has_replacement) = (NEW, false);
            }
            Action::ObserveRecord(index) => {
                require(!has_defect(Defect::IgnoreAbandonment) || index != OLD || state.recorded_primary == NEW)?;
                let replacement = state.has_replacement.then_some(successor);
                let [primary, standing, id] =
                    [state.recorded_primary, STANDING, index].map(|index| ComputeId(index as u64));
                let standby = (standing != primary).then_some(standing);
                state.apply_event(index, RoleEvent::Assigned(Assignment::from_ids(primary, replacement, standby, id)));
            }
            Action::EndServer(index) => {
                let server = state.servers[index]?;
                let role = state.roles[index];
                let has_failed =
                    if server.is_released { role == Role::Primary } else { server.epoch < state.open_epoch };
                require(has_failed || role.is_final())?;
                state.end_server(index);
            }
            Action::StartServer(index) => {
                require(state.roles[index] == Role::Primary && state.recorded_primary == index)?;
                require(state.servers[index].is_none())?;
                // A standing standby's promotion takes the same steps as a start.
                let omits_step = |defect| index == STANDING && has_defect(defect);
                state.open_epoch += u8::from(!omits_step(Defect::FailOverWithoutTakeover));
                let has_route_fence =
                    state.route_change >= RouteChange::Recorded && !omits_step(Defect::FailOverWithoutRoutePolicy);
                state.servers[index] = Some(Server { epoch: state.open_epoch, has_route_fence, is_released: false });
            }
            Action::CrashServer(index) => state.end_server(index),
            Action::Abandon => state.has_replacement = false,
            Action::FailOver => {
                require(state.has_replacement)?;
                (state.recorded_primary, state.has_replacement) = (NEW, false);
            }
            Action::FailOverToStanding => (state.recorded_primary, state.has_replacement) = (STANDING, false),
            Action::ChangeRoute => {
                require(state.route_change == RouteChange::Absent)?;
                state.route_change = RouteChange::Recorded;
            }
            Action::SendFence => {
                require(state.route_change == RouteChange::Recorded)?;
                let server = state.servers[state.recorded_primary].as_mut()?;
                require(!server.is_released || has_defect(Defect::ConfirmFenceAfterRelease))?;
                // A fence needs a valid lease.
                require(server.epoch == state.open_epoch)?;
                server.has_route_fence = true;
                state.route_change = RouteChange::Confirmed;
            }
        }
        Some(state)
    }

    /// Tells whether the agents restore a recorded writer by themselves, once the replacement has expired.
    fn can_recover(&self, state: &State) -> bool {
        use Action::*;
        let steps = COMPUTES.into_iter().flat_map(|index| [ObserveRecord(index), EndServer(index), StartServer(index)]);
        let actions = [TimeOut, RecordSuccessor, Abandon].into_iter().chain(steps);
        let state = actions.fold(*state, |state, action| self.apply_action(state, action).unwrap_or(state));
        state.servers[state.recorded_primary].is_some() && state.list_writers().count() == 1
    }
}

impl Model for SwitchModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            recorded_primary: OLD,
            has_replacement: true,
            open_epoch: 0,
            roles: [Role::Primary, Role::Standby, Role::Standby],
            servers: [Some(Server { epoch: 0, has_route_fence: false, is_released: false }), None, None],
            handover: None,
            has_reply: false,
            route_change: RouteChange::Absent,
            has_displaced_writer: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Release, DeliverHandover, DeliverReply, TimeOut, RecordSuccessor]);
        actions.extend([Abandon, FailOver, FailOverToStanding, ChangeRoute, SendFence]);
        for index in COMPUTES {
            actions.extend([ObserveRecord(index), EndServer(index), StartServer(index), CrashServer(index)]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        self.apply_action(*state, action).filter(|next| next != state && next.open_epoch <= MAX_EPOCH)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("at most one server writes", |_, state: &State| state.list_writers().count() <= 1),
            Property::always("a confirmed route change binds every writer", |_, state: &State| {
                state.route_change != RouteChange::Confirmed
                    || state.list_writers().all(|server| server.has_route_fence)
            }),
            Property::always("a late handover displaces no writer", |_, state: &State| !state.has_displaced_writer),
            Property::always("a writer can return", |model: &Self, state: &State| model.can_recover(state)),
        ]
    }
}

/// Returns the violated property with its trace, or else the number of states.
fn check_model(defect: Option<Defect>) -> Result<usize, String> {
    let checker = SwitchModel(defect).checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    match checker.discoveries().into_iter().next() {
        Some((property, path)) => Err(format!("\"{property}\" fails after {:?}", path.into_actions())),
        None => Ok(checker.unique_state_count()),
    }
}

#[test]
fn every_reachable_state_of_a_switch_keeps_the_guarantees() {
    println!("state_count={}", check_model(None).unwrap());
}

#[test]
fn the_switch_model_catches_each_seeded_defect() {
    for defect in [
        Defect::ServeAfterRelease,
        Defect::ResumeAfterLostReply,
        Defect::OmitFenceFromHandover,
        Defect::ConfirmFenceAfterRelease,
        Defect::RecordWithoutCheckingEpoch,
        Defect::IgnoreAbandonment,
        Defect::FailOverWithoutTakeover,
        Defect::FailOverWithoutRoutePolicy,
    ] {
        println!("{defect:?}: {}", check_model(Some(defect)).expect_err(&format!("{defect:?} is not caught")));
    }
}
