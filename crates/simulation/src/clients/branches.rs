//! Creates, deletes and undeletes branches, and checks where they fork.

use std::time::Duration;

use branchline_controller::api::{CreateBranch, MAIN_BRANCH, Target};
use branchline_log::MAX_CLOCK_SKEW;
use branchline_metadata::records::NodeRole;
use branchline_rpc::RpcClient;
use branchline_rpc::calls::controller::EnsureCompute;
use branchline_types::{BranchId, ErrorKind, Lsn, Secret, Timestamp};
use reqwest::Method;

use super::{ATTEMPT_TIMEOUT, Clients};
use crate::cluster::{SECRET, choose_value, get_control_address, list_hosts};
use crate::oracle::Oracle;
use crate::trace::require;

const MAX_LIVE_BRANCHES: usize = 8;

/// A request for a branch, whatever its outcome.
#[derive(Clone, Debug)]
pub struct Creation {
    name: String,
    source: BranchId,
    target: Target,
    /// The source's commits up to here were acknowledged before the request.
    acknowledged_lsn: Lsn,
}

impl Creation {
    /// Returns whether the branch was created. Run it last, because a commit that arrives late makes a fork wrong.
    pub fn check_fork(&self, oracle: &Oracle) -> bool {
        let branch = match oracle.list_branches_named(&self.name)[..] {
            [] => return false,
            [branch] => branch.id,
            _ => crate::trace::report_violation(format!("the retries of {self:?} created several branches")),
        };
        let fork_lsn = oracle.get_start_lsn(branch);
        let mut expected = oracle.list_completions(self.source, Lsn::MAX);
        expected.retain(|end| match self.target {
            Target::Time(time) => end.commit_time <= time,
            Target::Lsn(lsn) => end.lsn <= lsn,
            _ => end.lsn <= fork_lsn.max(self.acknowledged_lsn),
        });
        let actual = oracle.list_completions(branch, fork_lsn);
        require!(actual == expected, "{self:?} forked after {:?}, expected {:?}", actual.last(), expected.last());
        true
    }

    /// True if the target is in retention, and in the past, by more than the clocks can differ.
    fn is_target_promised(&self, oracle: &Oracle, request_time: Timestamp) -> bool {
        let range = oracle.get_oldest_restorable_time() + MAX_CLOCK_SKEW..request_time - MAX_CLOCK_SKEW;
        match self.target {
            Target::Time(time) => range.contains(&time),
            Target::Lsn(lsn) => {
                oracle.list_completions(self.source, lsn).last().is_some_and(|end| end.commit_time >= range.start)
            }
            _ => true,
        }
    }
}

/// Favors the edges: the start of retention, the present, and the microseconds around a commit.
fn generate_target(oracle: &Oracle, source: BranchId) -> Target {
    let oldest_time = oracle.get_oldest_restorable_time();
    let now = Timestamp::now();
    let mut commits = oracle.list_completions(source, oracle.get_acknowledged_lsn(source));
    commits.retain(|end| end.commit_time >= oldest_time);
    match rand::random_range(0..10) {
        0..=3 => Target::Time(oldest_time + Duration::from_millis(rand::random_range(100..500))),
        4 => Target::Time(oldest_time + now.get_duration_since(oldest_time).mul_f64(rand::random())),
        5 => Target::Time(now + Duration::from_millis(rand::random_range(0..200))),
        6 if !commits.is_empty() => {
            Target::Time(Timestamp(choose_value(&commits).commit_time.0 + rand::random_range(-1..=1)))
        }
        7 if !commits.is_empty() => Target::Lsn(choose_value(&commits).lsn),
        _ => Target::Head,
    }
}

impl Clients {
    pub(super) async fn create_branch(&self) {
        let source = self.choose_live_branch();
        let oracle = &self.cluster.oracle;
        let request_time = Timestamp::now();
        if oracle.lock().list_live_branches().len() >= MAX_LIVE_BRANCHES {
            return;
        }
        let (name, target) =
            (format!("b{}", self.creations.borrow().len()), generate_target(&oracle.lock(), source.id));
        let ttl_seconds = rand::random_bool(0.6).then(|| rand::random_range(1..15));
        ttl_seconds.inspect(|&ttl| oracle.lock().permit_deletion(&name, request_time + Duration::from_secs(ttl)));
        let acknowledged_lsn = oracle.lock().get_acknowledged_lsn(source.id);
        let creation = Creation { name: name.clone(), source: source.id, target, acknowledged_lsn };
        self.creations.borrow_mut().push(creation.clone());
        let options = CreateBranch { name, parent: Some(source.name), target, ttl_seconds, ..CreateBranch::default() };
        let result = self.send_database_request(Method::POST, "/branches", &options).await;
        let oracle = oracle.lock();
        match result {
            Ok(()) => require!(!oracle.list_branches_named(&options.name).is_empty(), "{creation:?} had no effect"),
            Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::NotFound) => {}
            Err(error) => {
                let is_promised = oracle.is_live(source.id) && creation.is_target_promised(&oracle, request_time);
                require!(!is_promised, "{creation:?} is within retention, but failed: {error}")
            }
        }
    }

    pub(super) async fn delete_or_undelete_branch(&self) {
        let deleted_name = self.deleted_names.borrow_mut().pop_if(|_| rand::random_bool(0.3));
        if let Some(name) = deleted_name {
            self.send_database_request(Method::POST, &format!("/branches/{name}/undelete"), &()).await.ok();
            return;
        }
        let name = self.choose_live_branch().name;
        if name != MAIN_BRANCH {
            self.cluster.oracle.lock().permit_deletion(&name, Timestamp::now());
            if self.send_database_request(Method::DELETE, &format!("/branches/{name}"), &()).await.is_ok() {
                self.deleted_names.borrow_mut().push(name);
            }
        }
    }

    /// Does what a gateway does for a connection to a stopped branch.
    pub(super) async fn start_compute(&self, branch: BranchId) {
        let address = get_control_address(choose_value(&list_hosts(NodeRole::Controller)));
        RpcClient::new(&Secret::new(SECRET), None)
            .send_call(&address, &EnsureCompute { branch }, ATTEMPT_TIMEOUT)
            .await
            .ok();
    }
}
