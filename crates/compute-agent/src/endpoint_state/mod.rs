//! The state that must not go back in time with a branch's data: logins, sequences and the superuser's password.

mod conditional;
mod logins;
mod role_matches;
mod role_origins;
mod sequences;
mod shared_history;

use std::sync::Arc;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use branchline_rpc::RpcRouter;
use branchline_rpc::calls::conditional::Conditional;
use branchline_rpc::calls::endpoint_state::*;
use branchline_types::{BranchId, CatalogText, Result};
use tokio_postgres::types::Type;

pub use self::conditional::run_conditional_change;
use crate::admin::{AdminSessions, convert_sql_error, query_json, roll_back_prepared_transactions};
use crate::agent::Agent;
use crate::branch_password::check_branch_password;
use crate::server::Server;
use crate::superuser_password::apply_password_rotation;

/// Enough for a million sequences or roles.
const MAX_REQUEST_BYTES: usize = 512 << 20;
const PREPARED_TRANSACTIONS_QUERY: &str = "SELECT to_json(ARRAY(\
    SELECT format('%L in database %I', gid, database) FROM pg_prepared_xacts ORDER BY prepared))::text";
const LOGICAL_SLOTS_QUERY: &str = "SELECT to_json(ARRAY(\
    SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary))::text";
const DROP_SLOTS_STATEMENT: &str = "SELECT pg_drop_replication_slot(slot_name)::text FROM pg_replication_slots \
    WHERE slot_type = 'logical' AND NOT active AND ($1 IS NULL OR slot_name::text = ANY($1))";

pub fn build_routes(agent: &Arc<Agent>) -> Router {
    RpcRouter::new(agent.clone())
        .isolate_panics()
        .add_handler(|agent, ReadLogins { branch }| async move {
            logins::read_logins(&get_admin(&agent, branch).await?.open_unfenced_session().await?).await
        })
        .add_handler(|agent, ListAmbiguousRoles(call)| async move {
            let session = get_admin(&agent, call.branch).await?.open_unfenced_session().await?;
            logins::list_ambiguous_roles(&agent, &session, &call).await
        })
        .add_handler(|agent, Conditional::<ReplaceLogins> { revisions, call }| async move {
            run_conditional_change(&agent, call.branch, &revisions, async |server| {
                logins::replace_logins(&agent, &server.admin, &call).await?;
                // The source was read before any rotation that has finished since.
                update_passwords(&agent, call.branch, server).await
            })
            .await
        })
        .add_handler(|agent, ReadWriteState { branch, is_temporary }| async move {
            read_write_state(&*get_admin(&agent, branch).await?, is_temporary).await
        })
        .add_handler(|agent, ReadSequences { branch, mode }| async move {
            let admin = get_admin(&agent, branch).await?;
            sequences::read_sequences(&admin, &admin.open_unfenced_session().await?, mode).await
        })
        .add_handler(|agent, RollBackPrepared { branch, xid }| async move {
            let admin = get_admin(&agent, branch).await?;
            let condition = format!("transaction = '{xid}'::xid");
            roll_back_prepared_transactions(&admin, &admin.open_unfenced_session().await?, &condition).await
        })
        .add_handler(|agent, Conditional { revisions, call: AdvanceSequences { branch, databases } }| async move {
            run_conditional_change(&agent, branch, &revisions, async |server| {
                let result = sequences::advance_sequences(&server.admin, &databases).await;
                server.shared.record_sequence_advance();
                result
            })
            .await
        })
        .add_handler(|agent, Conditional { revisions, call: DropLogicalSlots { branch, names } }| async move {
            run_conditional_change(&agent, branch, &revisions, async |server| {
                let session = server.admin.open_unfenced_session().await?;
                let result = session.query_typed(DROP_SLOTS_STATEMENT, &[(&names, Type::TEXT_ARRAY)]).await;
                result.map(drop).map_err(convert_sql_error)
            })
            .await
        })
        .add_handler(|agent, ApplyPasswordRotation { branch, min_number }| async move {
            let database = branch.get_database();
            agent
                .cluster
                .records
                .databases
                .wait_until(|cache| {
                    cache.get_record(&database).filter(|record| record.get_rotation_number() >= min_number)
                })
                .await;
            update_passwords(&agent, branch, &agent.get_primary(branch).await?.server).await
        })
        .into_routes(&agent.cluster.context.cluster_secret)
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
}

async fn update_passwords(agent: &Agent, branch: BranchId, server: &Server) -> Result<()> {
    apply_password_rotation(&agent.cluster.records, branch, &server.admin).await?;
    check_branch_password(&agent.cluster.records, branch, server).await.map(drop)
}

async fn get_admin(agent: &Agent, branch: BranchId) -> Result<Arc<AdminSessions>> {
    Ok(agent.get_primary(branch).await?.server.admin.clone())
}

async fn read_write_state(admin: &AdminSessions, is_temporary: bool) -> Result<WriteState> {
    let session = admin.open_unfenced_session().await?;
    let prepared_transactions: Vec<CatalogText> = query_json(&session, PREPARED_TRANSACTIONS_QUERY).await?;
    if is_temporary && !prepared_transactions.is_empty() {
        roll_back_prepared_transactions(admin, &session, "true").await?;
    }
    let (sequences, logins) = tokio::try_join!(
        sequences::read_sequences(admin, &session, SequenceReadMode::All),
        logins::read_logins(&session)
    )?;
    // The history must have each `setval` that `sequences` reflect, also of a transaction that never commits.
    session.batch_execute("SET branchline.run_task = flush_wal").await.map_err(convert_sql_error)?;
    let prepared_transactions = prepared_transactions.iter().map(CatalogText::to_string).collect();
    let logical_slots = query_json(&session, LOGICAL_SLOTS_QUERY).await?;
    Ok(WriteState { logins, sequences, prepared_transactions, logical_slots, is_temporary })
}
