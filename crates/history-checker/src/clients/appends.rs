//! Clients that insert into a table without a key, where a request that runs twice leaves two rows.
//!
//! Moves of the endpoint `writes` use a second database, so that the counters stay on one branch.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use super::Clients;
use super::connection::Connection;
use crate::history::{Append, AppendPath, AppendedRows, ClientError, Event, Outcome};

/// How long a move waits for open transactions. Long appends end on both sides of it.
const MOVE_TIMEOUT_MILLIS: u64 = 500;
/// `serialization_failure` and `read_only_sql_transaction`: the transaction was rolled back.
const ROLLBACK_CODES: [&str; 2] = ["40001", "25006"];

#[derive(Clone, Copy)]
pub(crate) enum AppendStyle {
    Autocommit,
    /// BEGIN, INSERT and COMMIT in one query.
    MultiStatement,
    LongTransaction,
}

impl Clients {
    pub async fn record_append(
        &self,
        connection: &Connection,
        path: AppendPath,
        style: AppendStyle,
        random: &mut StdRng,
    ) -> Result<(), ClientError> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let insert = format!("INSERT INTO appends VALUES ({id})");
        let last_query = match style {
            AppendStyle::Autocommit => insert,
            AppendStyle::MultiStatement => format!("BEGIN READ WRITE; {insert}; COMMIT"),
            AppendStyle::LongTransaction => {
                connection.execute_sql(&format!("BEGIN; {insert}")).await?;
                tokio::time::sleep(Duration::from_millis(random.random_range(0..3 * MOVE_TIMEOUT_MILLIS))).await;
                "COMMIT".to_owned()
            }
        };
        let (interval, result) = self.recorder.measure_interval(connection.execute_sql(&last_query)).await;
        let outcome = match &result {
            Ok(()) => Outcome::Succeeded,
            Err(error) if ROLLBACK_CODES.contains(&error.code.as_str()) => Outcome::Refused,
            Err(_) => Outcome::Unknown,
        };
        self.recorder.record_event(Event::Append(Append { id, path, interval, outcome }));
        if outcome == Outcome::Refused { connection.execute_sql("ROLLBACK").await } else { result }
    }

    /// Moves `writes` on from `current_branch`, again and again. Returns the branches that can still receive rows.
    pub async fn run_writer_move_client(&self, mut current_branch: MoveTarget, mut random: StdRng) -> Vec<String> {
        let mut open_branches = Vec::new();
        while self.sleep_randomly(&mut random, 500..2500).await {
            let Some(next_branch) = self.move_writes_to_new_branch().await else { break };
            let MoveTarget { name, has_unknown_move } = std::mem::replace(&mut current_branch, next_branch);
            if has_unknown_move {
                open_branches.push(name);
                continue;
            }
            // The second read follows the end of every transaction that was open during the move.
            self.record_appended_rows(&self.move_database, &name).await;
            tokio::time::sleep(Duration::from_millis(3 * MOVE_TIMEOUT_MILLIS)).await;
            self.record_appended_rows(&self.move_database, &name).await;
            self.delete_qualified_branch(&format!("{}/{name}", self.move_database)).await;
        }
        open_branches.push(current_branch.name);
        open_branches
    }

    /// The new branch starts empty, so each of its rows was written to it.
    pub async fn move_writes_to_new_branch(&self) -> Option<MoveTarget> {
        let create_branch = || async {
            let name = self.generate_branch_name();
            let qualified_name = format!("{}/{name}", self.move_database);
            self.command_line.run_json(&["branch", "create", &qualified_name, "--from=main"]).await.map(|_| name)
        };
        let name = self.retry_until_success("branch request", create_branch).await?;
        let timeout_flag = format!("--timeout={MOVE_TIMEOUT_MILLIS}ms");
        let arguments = ["endpoint", "set", &self.move_database, "writes", "--branch", &name, &timeout_flag];
        let mut attempt_count = 0;
        let attempt = || {
            attempt_count += 1;
            self.change_route(&arguments, &name, Event::WriterMove)
        };
        self.retry_until_success("endpoint set", attempt).await?;
        Some(MoveTarget { name, has_unknown_move: attempt_count > 1 })
    }

    pub async fn record_appended_rows(&self, database: &str, branch: &str) {
        let attempt = || async {
            let connection = self.connect_to_qualified_branch(&format!("{database}/{branch}")).await?;
            let (interval, ids) = self.recorder.measure_interval(connection.read_appends()).await;
            Ok(AppendedRows { branch: branch.to_owned(), interval, ids: ids? })
        };
        if let Some(rows) = self.retry_until_success(&format!("read of the appends of {branch}"), attempt).await {
            self.recorder.record_event(Event::AppendedRows(rows));
        }
    }
}

pub(crate) struct MoveTarget {
    name: String,
    /// A request that failed can still take effect, and return the endpoint to this branch.
    has_unknown_move: bool,
}
