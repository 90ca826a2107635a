//! Another branch must compare its types with the current ones, of which an idle connection has had no report.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use branchline_rpc::calls::gateway::WaitForFinalTypes;
use branchline_session_protocol::{INTERNAL_STATEMENT, SessionState, TypeDescription};
use branchline_types::{BranchId, Error, Result};
use tokio::time::{Instant, timeout};

use super::{Departure, Session};
use crate::Gateway;
use crate::backend::{Backend, InternalRequests};
use crate::directory::{Route, SessionRoute, Target};
use crate::protocol::{SqlError, SqlResult, request};
use crate::registry::{Progress, SessionHandle};

/// The old backend can be hung.
const TYPE_DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(2);
/// It covers a failover. The endpoint may have left the branch because that cannot start.
const PREVIOUS_BRANCH_TIMEOUT: Duration = Duration::from_secs(20);

impl Departure {
    /// Tells whether `route` has left the branch, which can be deleted while the session waits for its next server.
    pub(super) fn are_final_types_due(&self, gateway: &Gateway, route: &Route) -> bool {
        self.find_undescribed_branch().is_some()
            && gateway.directory.find_branch(route).is_some_and(|branch| branch != self.target.branch)
    }

    /// Returns the branch that must describe a parameter's type before the session can move to another.
    pub(super) fn find_undescribed_branch(&self) -> Option<BranchId> {
        Some(self.target.branch).filter(|branch| !self.has_final_types && has_unverified_type(&self.state, *branch))
    }
}

/// Only a type with fields can change how it converts a value.
pub(super) fn has_unverified_type(state: &SessionState, branch: BranchId) -> bool {
    state.statements.values().any(|statement| {
        let mut types = statement.parameter_types.iter().filter_map(|type_id| statement.types.get(type_id));
        types.any(|known| known.field_count.is_some() && !known.is_final && known.branch == Some(branch))
    })
}

impl Gateway {
    pub(crate) async fn wait_for_final_types(self: Arc<Self>, call: WaitForFinalTypes) -> Result<bool> {
        let is_pending = |handle: &SessionHandle, progress: &Progress| {
            matches!(*handle.route, Route::Endpoint(_)) && progress.undescribed_branch == Some(call.branch)
        };
        let deadline = Instant::now() + WaitForFinalTypes::TIMEOUT;
        Ok(!self.registry.wait_for_sessions(call.branch.get_database(), deadline, is_pending).await.is_empty())
    }
}

impl Session<'_> {
    /// The deletion of `branch` waits until the session publishes another value.
    pub(super) fn publish_undescribed_branch(&self, branch: Option<BranchId>) {
        if self.handle.progress.lock().undescribed_branch != branch {
            self.gateway.registry.update_progress(self.handle, |progress| progress.undescribed_branch = branch);
        }
    }

    /// Must precede a move to another branch. It fails if a parameter's type can have changed unnoticed.
    pub(super) async fn describe_final_types(&self, departure: &mut Departure) -> SqlResult<()> {
        let has_types = departure.state.statements.values().any(|statement| !statement.types.is_empty());
        let can_ask = has_types && !self.gateway.is_replaced(&departure.target);
        if let Some(mut backend) = departure.backend.take_if(|_| can_ask) {
            if let Ok(Ok(())) = timeout(TYPE_DESCRIPTION_TIMEOUT, backend.describe_final_types()).await {
                (departure.state.statements, departure.has_final_types) = (backend.state.statements, true);
                self.publish_undescribed_branch(None);
                return Ok(());
            }
            self.handle.observe_backend(&mut backend).await;
            self.handle.check_termination()?;
        }
        if departure.find_undescribed_branch().is_some() {
            let build_error = |cause: SqlError| {
                self.build_move_error(format!(
                    "its previous branch cannot describe a parameter's composite type: {cause}"
                ))
            };
            let described = timeout(PREVIOUS_BRANCH_TIMEOUT, self.describe_on_new_backend(departure)).await;
            let types = described.unwrap_or_else(|_| Err(Error::unavailable("no server answers").into()));
            self.apply_final_types(departure, &types.map_err(build_error)?)?;
            self.publish_undescribed_branch(None);
        }
        Ok(())
    }

    /// A local gateway cannot change a sealed statement, so it only confirms that no conversion has changed.
    fn apply_final_types(&self, departure: &mut Departure, types: &BTreeMap<u32, TypeDescription>) -> SqlResult<()> {
        for statement in departure.state.statements.values_mut() {
            for (prepared_id, known) in statement.types.clone() {
                let Some(current) = types.get(&known.type_id).filter(|current| current.branch == known.branch) else {
                    continue;
                };
                if self.gateway.upstream.find_cluster().is_some() {
                    let description = TypeDescription { is_final: true, ..current.clone() };
                    Arc::make_mut(statement).types.insert(prepared_id, description);
                } else if current.conversion_hash != known.conversion_hash
                    && statement.parameter_types.contains(&prepared_id)
                {
                    return Err(self.build_move_error("the type of a prepared statement's parameter has changed"));
                }
            }
        }
        departure.has_final_types = true;
        Ok(())
    }

    /// Prepares an empty statement with a parameter of each type, and returns the descriptions in its report.
    async fn describe_on_new_backend(&self, departure: &Departure) -> SqlResult<BTreeMap<u32, TypeDescription>> {
        let known_types = departure.state.statements.values().flat_map(|statement| statement.types.values());
        let type_ids = BTreeSet::from_iter(known_types.map(|known| known.type_id.to_be_bytes()));
        let type_count = u16::try_from(type_ids.len()).map_err(|_| Error::refused("there are too many types"))?;
        let name = INTERNAL_STATEMENT;
        let mut requests = InternalRequests::default();
        let parts = [name, b"\0\0", &type_count.to_be_bytes(), &Vec::from_iter(type_ids).concat()];
        requests.messages.put_message(request::PARSE, &parts);
        requests.end_batch();
        // A local gateway gets a ticket for a branch that the endpoint has left only by the branch's own route.
        let endpoint = departure.target.endpoint.clone().filter(|_| self.gateway.upstream.find_cluster().is_some());
        let route = SessionRoute::create_for_primary(Route::Branch(departure.target.branch));
        let mut attempts = self.gateway.start_attempts(&route);
        loop {
            let target = attempts.wait_for_target().await?;
            let describe_types = async {
                let target = Target { endpoint: endpoint.clone(), ..target.clone() };
                let mut backend = Backend::open(target, &self.login).await?;
                backend.run_requests(&requests).await?.check_success()?;
                let statement = backend.state.statements.iter().find(|(found, _)| found.to_bytes() == name);
                let build_error = || SqlError::create_protocol_violation("the server did not report a statement");
                Ok(statement.ok_or_else(build_error)?.1.types.clone())
            };
            match self.gateway.run_attempt(&route, &target, describe_types).await {
                Err(error) if error.is_transient() => attempts.record_failure(error),
                result => return result,
            }
        }
    }
}
