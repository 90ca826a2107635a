//! Gives a backend the state that a connection had on its previous one.
//!
//! The shim reports and restores that state. Parsing the client's SQL would miss whatever functions do.

use branchline_session_protocol::{
    RESTORE_QUERY, RelationLock, Restoration, SessionState, StateChange, encode_message,
};

use crate::backend::{Backend, InternalRequests};
use crate::directory::Target;
use crate::protocol::{SqlResult, request};

impl Backend {
    /// Returns no request if the backend has `state` already. If a request fails, the backend exits.
    pub fn build_restoration(&self, state: &SessionState, must_wait_for_promotion: bool) -> InternalRequests {
        let mut requests = self.append_changes(
            InternalRequests::default(),
            state.list_changes_since(&self.state),
            must_wait_for_promotion,
        );
        let Some(transaction) = state.get_restartable_transaction() else { return requests };
        // With the comment, a reader continues also if its endpoint has left the branch meanwhile.
        requests.put_query(b"/* branchline session state */ BEGIN");
        requests.may_open_transaction = true;
        let changes = vec![StateChange::OpenTransaction(state.open_transaction.clone())];
        let mut requests = self.append_changes(requests, changes.clone(), false);
        if transaction.savepoints.is_empty() {
            return requests;
        }
        // They form one query, because each query's report lists all savepoints.
        let format_command = |name: &String| format!("SAVEPOINT \"{}\";", name.replace('"', "\"\""));
        requests.put_query(transaction.savepoints.iter().map(format_command).collect::<String>().as_bytes());
        // Only now can the backend give each lock to its savepoint.
        self.append_changes(requests, changes, false)
    }

    /// Ends a restoration with [`StateChange::TransferredLocks`], which leaves only the transaction's own locks.
    pub fn append_lock_release(&self, requests: InternalRequests, is_awaited: bool) -> InternalRequests {
        self.append_changes(requests, vec![StateChange::TransferredLocks { locks: Vec::new(), is_awaited }], false)
    }

    pub async fn hold_locks(&mut self, locks: Vec<RelationLock>, is_awaited: bool) -> SqlResult<()> {
        let changes = vec![StateChange::TransferredLocks { locks, is_awaited }];
        self.run_requests(&self.append_changes(InternalRequests::default(), changes, true)).await?.check_success()
    }

    pub fn append_changes(
        &self,
        mut requests: InternalRequests,
        changes: Vec<StateChange>,
        must_wait_for_promotion: bool,
    ) -> InternalRequests {
        if must_wait_for_promotion || !changes.is_empty() {
            requests.put_query(RESTORE_QUERY);
            let restoration = encode_message(&Restoration { key: self.session_key, must_wait_for_promotion, changes });
            requests.messages.put_message(request::COPY_DATA, &[&restoration]);
        }
        requests
    }

    /// Returns the route version of `target` if nothing else differs from this backend's, and the backend can adopt it. For a
    /// local gateway it must verify the version, which it can only for the read-write endpoint.
    pub fn find_adoptable_version(&self, target: &Target) -> Option<u64> {
        let is_same_server = (self.target.branch, &self.target.server) == (target.branch, &target.server);
        let (current, next) = self.target.endpoint.as_ref().zip(target.endpoint.as_ref())?;
        let is_later = current.version < next.version && current.is_read_only == next.is_read_only;
        (is_same_server && is_later && (self.session_key.is_some() || !next.is_read_only)).then_some(next.version)
    }

    /// The transaction block keeps the `LISTEN` registrations.
    pub async fn adopt_route_version(&mut self, version: u64) -> SqlResult<()> {
        let mut requests = InternalRequests { may_open_transaction: true, ..Default::default() };
        requests.put_query(b"/* branchline session state */ BEGIN");
        let mut changes = self.take_statement_corrections();
        changes.insert(0, StateChange::RouteVersion(version));
        let mut requests = self.append_changes(requests, changes, false);
        requests.put_query(b"/* branchline session state */ COMMIT");
        self.run_requests(&requests).await?.check_success()
    }

    /// Returns the changes that undo the `Parse` and `Close` messages of refused requests.
    fn take_statement_corrections(&mut self) -> Vec<StateChange> {
        let names = std::mem::take(&mut self.changed_statements).into_iter();
        names
            .map(|name| StateChange::Statement { statement: self.state.statements.get(&name).cloned(), name })
            .collect()
    }

    /// Gives `self.state` the current descriptions of its statements' types. The backend must serve no later request.
    pub async fn describe_final_types(&mut self) -> SqlResult<()> {
        let mut changes = self.take_statement_corrections();
        changes.push(StateChange::BranchDeparture);
        self.run_requests(&self.append_changes(InternalRequests::default(), changes, false)).await?.check_success()
    }

    pub async fn restore_state(&mut self, state: &SessionState) -> SqlResult<()> {
        self.run_requests(&self.build_restoration(state, false)).await?.check_success()
    }

    /// Like `restore_state`, and also fills the caches that the first transactions would otherwise fill right after a
    /// swap's pause (journal/backend-warming.md).
    pub async fn restore_warm_state(&mut self, state: &SessionState) -> SqlResult<()> {
        let mut changes = state.list_changes_since(&self.state);
        changes.push(StateChange::CacheProfile(state.cache_profile.clone()));
        // The connection can move again before this backend reports a profile.
        self.state.cache_profile = state.cache_profile.clone();
        self.run_requests(&self.append_changes(InternalRequests::default(), changes, false)).await?.check_success()
    }
}
