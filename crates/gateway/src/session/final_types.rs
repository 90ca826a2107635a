//! Another branch must compare its types with the current ones, of which an idle connection has had no report.

use std::time::Duration;

use branchline_session_protocol::{PreparedStatement, SessionState};
use branchline_types::Error;
use tokio::time::timeout;

use super::{Departure, Session};
use crate::backend::Backend;
use crate::directory::{Route, SessionRoute, Target};
use crate::protocol::{SqlError, SqlResult};

/// The old backend can be hung.
const TYPE_DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(2);
/// It covers a failover. The endpoint may have left the branch because that cannot start.
const PREVIOUS_BRANCH_TIMEOUT: Duration = Duration::from_secs(20);

impl Departure {
    /// Only a type with fields can change how it converts a value.
    fn has_unverified_parameter_type(&self) -> bool {
        let has_unverified_type = |statement: &PreparedStatement| {
            let mut types = statement.parameter_types.iter().filter_map(|type_id| statement.types.get(type_id));
            types
                .any(|known| known.field_count.is_some() && !known.is_final && known.branch == Some(self.target.branch))
        };
        self.state.statements.values().any(|statement| has_unverified_type(statement))
    }
}

impl Session<'_> {
    /// Must precede a move to another branch. It fails if a parameter's type can have changed unnoticed.
    pub(super) async fn describe_final_types(&self, departure: &mut Departure) -> SqlResult<()> {
        let has_types = departure.state.statements.values().any(|statement| !statement.types.is_empty());
        let can_ask = has_types && !self.gateway.is_replaced(&departure.target);
        if let Some(mut backend) = departure.backend.take_if(|_| can_ask) {
            if let Ok(Ok(())) = timeout(TYPE_DESCRIPTION_TIMEOUT, backend.describe_final_types()).await {
                departure.state.statements = backend.state.statements;
                return Ok(());
            }
            self.handle.observe_backend(&mut backend).await;
            self.handle.check_termination()?;
        }
        if departure.has_unverified_parameter_type() {
            let build_error = |cause: SqlError| {
                self.build_move_error(format!(
                    "its previous branch cannot describe a parameter's composite type: {cause}"
                ))
            };
            let described = timeout(PREVIOUS_BRANCH_TIMEOUT, self.describe_on_new_backend(departure)).await;
            let backend = described.unwrap_or_else(|_| Err(Error::unavailable("no server answers").into()));
            departure.state.statements = backend.map_err(build_error)?.state.statements;
        }
        Ok(())
    }

    async fn describe_on_new_backend(&self, departure: &Departure) -> SqlResult<Backend> {
        if self.gateway.upstream.find_cluster().is_none() {
            return Err(Error::refused("a local gateway gets no login there").into());
        }
        let route = SessionRoute::create_for_primary(Route::Branch(departure.target.branch));
        let state = SessionState { open_transaction: None, ..departure.state.clone() };
        let mut attempts = self.gateway.start_attempts(&route);
        loop {
            let target = attempts.wait_for_target().await?;
            let describe_types = async {
                let target = Target { endpoint: departure.target.endpoint.clone(), ..target.clone() };
                let mut backend = Backend::open(target, &self.login).await?;
                backend.restore_state(&state).await?;
                backend.describe_final_types().await.map(|()| backend)
            };
            match self.gateway.run_attempt(&route, &target, describe_types).await {
                Err(error) if error.is_transient() => attempts.record_failure(error),
                result => return result,
            }
        }
    }
}
