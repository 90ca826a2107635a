//! Clients that insert into a table without a key, where a request that runs twice leaves two rows.
//!
//! Moves of the endpoint `writes` use a second database, so that the counters stay on one branch.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use super::Clients;
use super::command_line::classify_result;
use super::connection::Connection;
use crate::history::{Append, AppendPath, AppendedRows, ClientError, Event, MAIN_BRANCH, Outcome};

/// How long a move waits for open transactions. Long appends end on both sides of it.
const MOVE_TIMEOUT_MILLIS: u64 = 500;
/// `serialization_failure` and `read_only_sql_transaction`: the transaction was rolled back.
const ROLLBACK_CODES: [&str; 2] = ["40001", "25006"];

#[derive(Clone, Copy, Debug)]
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
        self.recorder.record_rejection(id, &result);
        if outcome == Outcome::Refused { connection.execute_sql("ROLLBACK").await } else { result }
    }

    /// Moves `writes` on from `current_branch`, again and again. Returns the branches that can still receive rows.
    pub async fn run_writer_move_client(&self, mut current_branch: MoveTarget, mut random: StdRng) -> Vec<String> {
        let mut open_branches = Vec::new();
        while self.sleep_randomly(&mut random, 500..2500).await {
            let next_branch = match random.random_ratio(1, 3) {
                true => self.restore_with_writes().await,
                false => self.move_writes_to_new_branch().await,
            };
            let Some(next_branch) = next_branch else { break };
            let MoveTarget { name, has_unknown_move } = std::mem::replace(&mut current_branch, next_branch);
            if has_unknown_move {
                open_branches.push(name);
                continue;
            }
            // The second read follows the end of every transaction that was open during the move.
            self.record_appended_rows(&self.move_database, &name).await;
            if let Err(error) = self.append_to_previous_branch(&name, &mut random).await {
                self.recorder.record_failure("append to the previous branch", error);
            }
            tokio::time::sleep(Duration::from_millis(3 * MOVE_TIMEOUT_MILLIS)).await;
            self.record_appended_rows(&self.move_database, &name).await;
            self.delete_qualified_branch(&format!("{}/{name}", self.move_database)).await;
        }
        open_branches.push(current_branch.name);
        open_branches
    }

    async fn append_to_previous_branch(&self, name: &str, random: &mut StdRng) -> Result<(), ClientError> {
        let connection = self.connect_to_qualified_branch(&format!("{}/{name}", self.move_database)).await?;
        self.record_append(&connection, AppendPath::PreviousBranch, AppendStyle::MultiStatement, random).await
    }

    /// The new branch starts empty, so each of its rows was written to it, and its sequence must be advanced.
    pub async fn move_writes_to_new_branch(&self) -> Option<MoveTarget> {
        let create_branch = || async {
            let name = self.generate_branch_name();
            self.create_empty_branch(&name).await.map(|()| name)
        };
        self.move_writes(self.retry_until_success("branch request", create_branch).await?).await
    }

    async fn create_empty_branch(&self, name: &str) -> Result<(), ClientError> {
        let qualified_name = format!("{}/{name}", self.move_database);
        self.command_line.run_json(&["branch", "create", &qualified_name, "--from", MAIN_BRANCH]).await.map(drop)
    }

    /// If the restore fails, `endpoint set` completes the move, so that the branch can always be read afterwards.
    async fn restore_with_writes(&self) -> Option<MoveTarget> {
        let name = self.generate_branch_name();
        let source = format!("{}/{MAIN_BRANCH}", self.move_database);
        let arguments = ["restore", &source, "--at=1s ago", "--name", &name, "--route=writes"];
        if self.change_route(&arguments, &name, Event::WriterMove).await.is_ok() {
            return Some(MoveTarget { name, has_unknown_move: false });
        }
        let create_if_absent = || async {
            let result = self.create_empty_branch(&name).await;
            if classify_result(&result) == Outcome::Refused { Ok(()) } else { result }
        };
        self.retry_until_success("branch request", create_if_absent).await?;
        Some(MoveTarget { has_unknown_move: true, ..self.move_writes(name).await? })
    }

    async fn move_writes(&self, name: String) -> Option<MoveTarget> {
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
