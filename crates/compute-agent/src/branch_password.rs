//! Gives servers and gateways the superuser's password for one branch. See `BranchLogin`.

use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::{BranchLogin, SharedServer, VerifierCheck, derive_verifier};
use branchline_metadata::TableCache;
use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_types::{BranchId, Error, Result, Secret};
use tokio_util::task::AbortOnDropHandle;

use crate::blocking::run_blocking;
use crate::poll_timer::wait_for_next_poll;
use crate::records::Records;
use crate::server::Server;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MOVE_POLL_INTERVAL: Duration = Duration::from_secs(1);

fn build_branch_login(database: &DatabaseRecord, branch: &BranchRecord) -> BranchLogin {
    BranchLogin { role: database.superuser.clone(), password: branch.derive_branch_password(database), check: None }
}

/// Gives `server` the password now, and the returned task after each rotation.
pub fn follow_branch_password(
    records: &Records,
    branch: BranchId,
    server: &Arc<SharedServer>,
) -> Result<AbortOnDropHandle<()>> {
    let (databases, branches, server) = (records.databases.clone(), records.branches.clone(), server.clone());
    let apply_change = move |cache: &TableCache<DatabaseRecord>| {
        let (database, record) = (cache.get_record(&branch.get_database())?, branches.get_record(&branch)?);
        server.set_branch_login(build_branch_login(&database, &record)).err()
    };
    apply_change(&databases).map_or(Ok(()), Err)?;
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        let error = databases.wait_for_prefix(&branch.get_database(), apply_change).await;
        tracing::warn!(%error, "a server no longer learns of password rotations");
    })))
}

/// A new primary's direct logins wait for this.
pub async fn run_first_check(records: &Records, branch: BranchId, server: &Server) {
    while let Err(error) = check_branch_password(records, branch, server).await {
        tracing::debug!(%error, "the check of the branch's password failed, and will be repeated");
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Ends the sessions of the branch's password once `writes` has reached the branch. The shim refuses their next statement
/// itself, but not a running one, a listener or a replication stream.
pub async fn end_sessions_after_move(server: &Server) {
    while !server.shared.get_routing().is_ok_and(|routing| routing.has_had_writes()) {
        wait_for_next_poll(MOVE_POLL_INTERVAL, server.postmaster.get_pid()).await;
    }
    // The server wrote these IDs, and PostgreSQL signals only its own processes.
    while let pids = server.shared.list_branch_password_pids()
        && !pids.is_empty()
        && let Err(error) = server.admin.terminate_backends(&pids).await
    {
        tracing::warn!(%error, ?pids, "the sessions of the branch's password were not ended; repeating");
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Tells `server` whether the branch's password is valid now, and returns its verifier if so.
pub async fn check_branch_password(records: &Records, branch: BranchId, server: &Server) -> Result<Option<Secret>> {
    let (database, record) = (records.databases.get_record(&branch.get_database()))
        .zip(records.branches.get_record(&branch))
        .ok_or_else(|| Error::unavailable(format!("the agent has no record of branch {branch}")))?;
    let login = build_branch_login(&database, &record);
    let stored_verifier = server.admin.read_role_verifier(&login.role).await?;
    if let Some(BranchLogin { password, check: Some(check), .. }) = &server.shared.get_routing()?.branch_login
        && (password, &check.stored_verifier) == (&login.password, &stored_verifier)
    {
        return Ok(check.branch_verifier.clone());
    }
    let passwords = (record.get_superuser_password(&database), login.password.clone());
    let check = run_blocking(move || {
        let branch_verifier = stored_verifier.as_ref().and_then(|stored| {
            is_verifier_of(stored.expose_value(), passwords.0.expose_value()).then_some(())?;
            derive_verifier(stored.expose_value(), passwords.1.expose_value()).map(Secret::new)
        });
        Ok(VerifierCheck { stored_verifier, branch_verifier })
    })
    .await?;
    if records.databases.get_record(&database.id).is_none_or(|latest| build_branch_login(&latest, &record) != login) {
        return Err(Error::unavailable("the superuser's password was rotated during its check"));
    }
    let branch_verifier = check.branch_verifier.clone();
    server.shared.set_branch_login(BranchLogin { check: Some(check), ..login }).map(|()| branch_verifier)
}

/// Like PostgreSQL, it takes a password with prohibited characters as it is.
pub fn is_verifier_of(verifier: &str, password: &str) -> bool {
    let password = stringprep::saslprep(password).unwrap_or(password.into());
    derive_verifier(verifier, &password).is_some_and(|derived| derived == verifier)
}

#[cfg(test)]
mod tests {
    use postgres_protocol::password::{md5, scram_sha_256};

    use super::*;

    #[test]
    fn scram_verifier_matches_only_its_password() {
        let verifier = scram_sha_256("pass\u{ad}word".as_bytes());
        assert!(is_verifier_of(&verifier, "pass\u{ad}word"));
        assert!(!is_verifier_of(&verifier, "other"));
        assert!(!is_verifier_of(&md5(b"password", "role"), "password"));
    }
}
