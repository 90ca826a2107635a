//! Runs the same random SQL on Branchline and on stock PostgreSQL, and requires the same result for every statement,
//! while caches are evicted, branches are created and nodes are killed.
//!
//! Each branch is mirrored by a database of one stock server, and each restore point by a copy of such a database.
//! `BRANCHLINE_RANDOM_SEED` and `BRANCHLINE_RANDOM_STEPS` select another or a longer run.

mod statements;

use branchline_local_cluster::Role;
use branchline_runtime::StockServer;
use branchline_types::Timestamp;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio_postgres::{Client, SimpleQueryMessage};

use self::statements::*;
use crate::harness::{Signal, TIMEOUT, TestCluster, connect_to_uri, signal_process_tree, wait_until};

const DEFAULT_STEP_COUNT: u64 = 100;
const MAX_BRANCH_COUNT: usize = 4;
const MAX_RESTORE_POINT_COUNT: usize = 4;

/// The rows and row counts, or the SQLSTATE of the error.
type Outcome = Result<Vec<String>, String>;

struct RestorePoint {
    branch: String,
    time: Timestamp,
    stock_database: String,
}

struct Comparison {
    cluster: TestCluster,
    stock: StockServer,
    /// Creates and drops stock databases. Unlike psql, it lets dropped sessions close while it waits.
    stock_admin: Client,
    generator: Generator,
    /// Each has a stock database of the same name. The first is `main`.
    branches: Vec<String>,
    restore_points: Vec<RestorePoint>,
    current_branch: String,
    /// Sessions on the current branch and on its stock database.
    sessions: Option<(Client, Client)>,
    step_number: u64,
}

async fn run_statement(session: &Client, sql: &str) -> (Outcome, String) {
    let format_message = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some(format!("{:?}", (0..row.len()).map(|index| row.get(index)).collect::<Vec<_>>()))
        }
        SimpleQueryMessage::CommandComplete(row_count) => Some(row_count.to_string()),
        _ => None,
    };
    match tokio::time::timeout(TIMEOUT, session.simple_query(sql)).await.unwrap_or_else(|_| panic!("{sql} timed out")) {
        Ok(messages) => (Ok(messages.iter().filter_map(format_message).collect()), String::new()),
        Err(error) => {
            (Err(error.code().map_or("connection lost", |code| code.code()).to_owned()), format!("{error:?}"))
        }
    }
}

impl Comparison {
    async fn start(seed: u64) -> Self {
        let cluster = TestCluster::start().await;
        // Autovacuum is off because its locks could make a statement fail on one side only.
        let options =
            ["--cache-size=8MB", "--stripe-blocks=4", "--set=max_prepared_transactions=2", "--set=autovacuum=off"];
        cluster.create_database("shop", &options).await;
        let stock =
            StockServer::start_new(&[("fsync", "off"), ("max_prepared_transactions", "2"), ("autovacuum", "off")])
                .unwrap();
        stock.run_sql("CREATE DATABASE main").unwrap();
        let mut comparison = Self {
            cluster,
            stock_admin: connect_to_uri(&stock.get_uri()).await.unwrap(),
            stock,
            generator: Generator(StdRng::seed_from_u64(seed)),
            branches: vec!["main".to_owned()],
            restore_points: Vec::new(),
            current_branch: "main".to_owned(),
            sessions: None,
            step_number: 0,
        };
        let tables = list_tables().map(|table| format_table_creation(&table));
        for statement in std::iter::once(SETUP.to_owned()).chain(tables).chain(list_initial_indexes()) {
            comparison.compare_statement(&statement).await.unwrap();
        }
        comparison
    }

    fn get_random(&mut self) -> &mut StdRng {
        &mut self.generator.0
    }

    fn format_branch_path(&self) -> String {
        format!("shop/{}", self.current_branch)
    }

    /// A server may be restarting after a fault.
    async fn connect_to_branch(&self) -> Client {
        let uri = self.cluster.get_uri(&self.format_branch_path()).await;
        let mut session = None;
        let is_connected = async || {
            session = connect_to_uri(&uri).await.ok();
            session.is_some()
        };
        wait_until("the branch accepts connections", is_connected).await;
        session.unwrap()
    }

    async fn compare_statement(&mut self, sql: &str) -> Outcome {
        if self.sessions.is_none() {
            let stock_uri = format!("{}?dbname={}", self.stock.get_uri(), self.current_branch);
            self.sessions = Some((self.connect_to_branch().await, connect_to_uri(&stock_uri).await.unwrap()));
        }
        let (session, stock_session) = self.sessions.as_ref().unwrap();
        let ((actual, error), (expected, _)) =
            tokio::join!(run_statement(session, sql), run_statement(stock_session, sql));
        println!(
            "{} {}: {sql} => {:?}",
            self.step_number,
            self.current_branch,
            expected.as_ref().map(|rows| rows.first())
        );
        assert_eq!(actual, expected, "step {} on {}: {sql}\n{error}", self.step_number, self.current_branch);
        actual
    }

    async fn compare_contents(&mut self) {
        for table in list_tables() {
            self.compare_statement(&format_checksum_query(&table, "true")).await.unwrap();
        }
        for check in STRUCTURE_CHECKS {
            assert_eq!(self.compare_statement(check).await.unwrap(), ["0"]);
        }
    }

    async fn run_step(&mut self) {
        self.step_number += 1;
        let statement = match self.get_random().random_range(0..100) {
            0..30 => self.generator.generate_data_change(),
            30..44 => self.generator.generate_schema_change(),
            44..56 => self.generator.generate_maintenance(),
            56..70 => self.generator.generate_query(),
            70..82 => return self.run_transaction().await,
            82..86 => return self.save_restore_point().await,
            86..90 => return self.create_branch().await,
            90..95 => {
                let branch = self.branches.choose(&mut self.generator.0).unwrap().clone();
                return self.switch_to_branch(branch).await;
            }
            _ => {
                self.inject_fault().await;
                return self.compare_contents().await;
            }
        };
        self.compare_statement(&statement).await.ok();
    }

    async fn run_transaction(&mut self) {
        for statement in self.generator.generate_transaction_body() {
            self.compare_statement(&statement).await.ok();
        }
        let ending = *["COMMIT", "COMMIT", "ROLLBACK"].choose(self.get_random()).unwrap();
        if self.get_random().random_bool(0.8) {
            self.compare_statement(ending).await.unwrap();
            return;
        }
        self.compare_statement("PREPARE TRANSACTION 'pending'").await.unwrap();
        self.inject_fault().await;
        self.compare_statement(&format!("{ending} PREPARED 'pending'")).await.ok();
    }

    /// The point is inside a transaction that commits afterwards, so a branch there must exclude its changes.
    async fn save_restore_point(&mut self) {
        self.sessions = None;
        let stock_database = format!("point_{}", self.step_number);
        self.stock_admin
            .batch_execute(&format!("CREATE DATABASE {stock_database} TEMPLATE {}", self.current_branch))
            .await
            .unwrap();
        for statement in self.generator.generate_transaction_body() {
            self.compare_statement(&statement).await.ok();
        }
        self.connect_to_branch().await.batch_execute("SELECT pg_current_xact_id()").await.unwrap();
        self.restore_points.push(RestorePoint {
            branch: self.current_branch.clone(),
            time: Timestamp::now(),
            stock_database,
        });
        self.compare_statement("COMMIT").await.unwrap();
        if self.restore_points.len() > MAX_RESTORE_POINT_COUNT {
            let index = self.get_random().random_range(0..MAX_RESTORE_POINT_COUNT);
            self.stock_admin
                .batch_execute(&format!("DROP DATABASE {}", self.restore_points.remove(index).stock_database))
                .await
                .unwrap();
        }
    }

    async fn create_branch(&mut self) {
        self.sessions = None;
        let name = format!("branch_{}", self.step_number);
        let is_in_past = self.get_random().random_bool(0.7);
        let (parent, template, target) = match self.restore_points.choose(&mut self.generator.0).filter(|_| is_in_past)
        {
            Some(point) => (&point.branch, &point.stock_database, Some(format!("--at={}", point.time))),
            None => (&self.current_branch, &self.current_branch, None),
        };
        println!("{} {name}: branch of {parent}, {target:?}", self.step_number);
        let path = format!("shop/{name}");
        let arguments: Vec<&str> =
            ["branch", "create", &path, "--from", parent].into_iter().chain(target.as_deref()).collect();
        self.cluster.run_json(&arguments).await;
        self.stock_admin.batch_execute(&format!("CREATE DATABASE {name} TEMPLATE {template}")).await.unwrap();
        if self.branches.len() == MAX_BRANCH_COUNT {
            let index = self.get_random().random_range(1..MAX_BRANCH_COUNT);
            self.delete_branch(index).await;
        }
        self.branches.push(name.clone());
        self.switch_to_branch(name).await;
    }

    async fn delete_branch(&mut self, index: usize) {
        let name = self.branches.remove(index);
        self.cluster.run_json(&["branch", "delete", &format!("shop/{name}")]).await;
        let points: Vec<_> = self.restore_points.extract_if(.., |point| point.branch == name).collect();
        for stock_database in points.into_iter().map(|point| point.stock_database).chain([name]) {
            self.stock_admin.batch_execute(&format!("DROP DATABASE {stock_database}")).await.unwrap();
        }
    }

    async fn switch_to_branch(&mut self, branch: String) {
        (self.current_branch, self.sessions) = (branch, None);
        self.compare_contents().await;
    }

    async fn inject_fault(&mut self) {
        self.sessions = None;
        let path = self.format_branch_path();
        let fault_number = self.get_random().random_range(0..7);
        let role = *[Role::PageServer, Role::PageServer, Role::LogServer].choose(self.get_random()).unwrap();
        let node = self.cluster.list_node_names(role).choose(self.get_random()).unwrap().clone();
        println!("{} {path}: fault {fault_number}, {node}", self.step_number);
        match fault_number {
            0 | 1 => drop(self.cluster.run_json(&["swap", &path]).await),
            2 => {
                self.connect_to_branch().await;
                let pid = self.cluster.get_compute(&path).await.unwrap().pid;
                signal_process_tree(pid as i32, Signal::KILL);
            }
            3 if role == Role::PageServer => self.cluster.erase_node(&node).await,
            3 | 4 => self.cluster.kill_nodes(&[node]).await,
            5 => drop(self.cluster.run_json(&["gc", "shop"]).await),
            _ => self.cluster.kill_all_nodes().await,
        }
        self.cluster.start_all_nodes().await;
    }
}

fn read_number(variable: &str, default: u64) -> u64 {
    std::env::var(variable)
        .map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{variable}={text} is not a number")))
}

#[tokio::test]
async fn random_sql_gives_the_results_of_stock_postgresql() {
    let seed = read_number("BRANCHLINE_RANDOM_SEED", 1);
    println!("BRANCHLINE_RANDOM_SEED={seed}");
    let mut comparison = Comparison::start(seed).await;
    for _ in 0..read_number("BRANCHLINE_RANDOM_STEPS", DEFAULT_STEP_COUNT) {
        comparison.run_step().await;
    }
    comparison.cluster.run_json(&["cluster", "down"]).await;
    for node in comparison.cluster.list_node_names(Role::PageServer) {
        comparison.cluster.erase_node(&node).await;
    }
    comparison.cluster.start_all_nodes().await;
    for branch in comparison.branches.clone() {
        comparison.switch_to_branch(branch).await;
    }
}
