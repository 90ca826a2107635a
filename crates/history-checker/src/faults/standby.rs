//! Faults of the standing standby of `main`.

use anyhow::Result;
use rand::RngExt;
use serde::Deserialize;

use super::actions::{Action, Repair};
use super::network::RuleEditor;
use super::{FaultKind, Injector};
use crate::clients::direct::Server;
use crate::history::{ClientError, Event};

/// An element of `standbys` in `database show`, or a replica in `server list`. Only one that is ready has a `pid`.
#[derive(Deserialize)]
pub(super) struct Standby {
    pub node: String,
    pub pid: i32,
}

impl Injector<'_> {
    /// A standby is replaced without an operator, so it is a hang if none becomes ready.
    pub(super) async fn wait_for_standby(&self) -> Option<Standby> {
        let clients = self.clients;
        let fetch_standby = || async {
            let standbys = &clients.command_line.run_json(&["database", "show", &clients.database]).await?["standbys"];
            Standby::deserialize(&standbys[0]).map_err(|_| ClientError::new("no_standby", standbys))
        };
        clients.retry_until_success("wait for a standby", fetch_standby).await
    }

    pub(super) async fn inject_standby_fault(&mut self, kind: FaultKind, server: &Server) -> Result<()> {
        let clients = self.clients;
        let Some(standby) = self.wait_for_standby().await else { return Ok(()) };
        let hosts = [self.find_node(&standby.node)?];
        let repairs = match kind {
            FaultKind::KillStandby => self.kill_postmaster(standby.pid),
            FaultKind::PauseStandby => self.pause_postmaster(standby.pid),
            FaultKind::PauseStandbyHost => self.apply_action(Action::Pause, &hosts).await?,
            FaultKind::EraseStandbyHost => self.apply_action(Action::Erase, &hosts).await?,
            FaultKind::PartitionStandbyHost => self.isolate_nodes(&hosts, RuleEditor::spawn_process()?).await?,
            FaultKind::RollBackStandbyHost => {
                self.copy_disk(&hosts[0]).await?;
                clients.sleep_randomly(&mut self.random, 2000..5000).await;
                self.apply_action(Action::RollBack, &hosts).await?
            }
            _ => unreachable!("{kind:?} is no fault of a standby"),
        };
        self.hold_standby_fault(kind, repairs, &standby.node, server).await
    }

    /// The primary's host is lost during the fault, right after it, or not at all. Restores run throughout.
    pub(super) async fn hold_standby_fault(
        &mut self,
        kind: FaultKind,
        mut repairs: Vec<Repair>,
        standby_node: &str,
        server: &Server,
    ) -> Result<()> {
        let clients = self.clients;
        clients.sleep_randomly(&mut self.random, 0..2000).await;
        // A failover since the round began can have made the old primary's host the standby's.
        if standby_node == server.node || self.random.random_ratio(1, 3) {
            return self.hold_fault(kind, repairs).await;
        }
        if self.random.random_bool(0.5) {
            self.apply_repairs(std::mem::take(&mut repairs)).await?;
        }
        let lose_primary = async {
            repairs.extend(self.apply_action(Action::Kill, &[self.find_node(&server.node)?]).await?);
            self.hold_fault(kind, repairs).await
        };
        // This part ends connections, also if the standby's fault must spare them.
        let (interval, result) = clients.recorder.measure_interval(lose_primary).await;
        clients.recorder.record_event(Event::Disruption(interval));
        result
    }
}
