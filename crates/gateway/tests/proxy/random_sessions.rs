//! Runs one random sequence of session commands on a stock server, and again through the gateway with swaps at random
//! points. Each command must have the same result. `BRANCHLINE_GATEWAY_SEEDS` sets the number of sequences.
//!
//! Every swap leads to a new backend of the same postmaster, so that the connection finds its own changes there.

use std::collections::HashMap;
use std::time::Duration;

use branchline_rpc::calls::gateway::*;
use branchline_runtime::StockServer;
use branchline_types::ComputeId;
use rand::prelude::*;
use tokio_postgres::{SimpleQueryMessage, Statement};

use crate::harness::*;

const STEP_COUNT: usize = 250;
const HOLD_TIMEOUT: Duration = Duration::from_millis(2);
const SCHEMA: &str = "
    set client_min_messages = error; drop schema if exists public, other cascade;
    alter role app reset all; alter database postgres reset all;
    create schema public; create schema other; create extension pg_trgm;
    create table orders (id serial, number int generated always as identity, code int check (code > 0));
    create table notes as select 'public' as name; create table other.notes as select 'other' as name;
    create table other.hidden as select 'hidden' as name; create sequence numbers;
    create function enter() returns text security definer return set_config('session_replication_role', 'replica', false);
    grant all on schema public, other to public; grant all on all tables in schema public, other to public;
    grant all on all sequences in schema public to app;";
/// What other connections do meanwhile, as a superuser.
const ADMINISTRATOR_COMMANDS: &[&str] = &[
    "alter role app set timezone = 'Asia/Tokyo'",
    "alter role app set timezone = 'Europe/Paris'",
    "alter role app set search_path = other, public",
    "alter role app set app.region = 'north'",
    "alter role app set deadlock_timeout = '3s'",
    "alter role app set role = reader",
    "alter role app reset all",
    "alter database postgres set work_mem = '9MB'",
    "alter database postgres set datestyle = 'German'",
    "alter database postgres reset all",
    "alter table public.notes add column if not exists extra text",
    "alter table public.notes drop column if exists extra",
    "alter table if exists other.hidden rename to renamed",
    "alter table if exists other.renamed rename to hidden",
    "drop sequence numbers; create sequence numbers; grant all on numbers to app",
];
const COMMANDS: &[&str] = &[
    "begin",
    "commit",
    "commit",
    "rollback",
    "rollback",
    "savepoint step",
    "rollback to step",
    "set transaction_context.tenant_id = 'it''s é'",
    "select set_config('app.request', 'local', true)",
    "set app.region = 'south'",
    "reset app.region",
    "set timezone = 'America/Lima'",
    "set time zone interval '+02:30' hour to minute",
    "reset timezone",
    "set work_mem = '5MB'; set local work_mem to default",
    "set search_path = other, public",
    "reset search_path",
    "set default_transaction_isolation = serializable",
    "set standard_conforming_strings = off",
    "set role reader",
    "set role none",
    "reset role",
    "reset all",
    "discard all",
    "discard sequences",
    "select public.enter()",
    "select public.set_limit(0.123456789)",
    "select public.show_limit()",
    "show pg_trgm.word_similarity_threshold",
    "insert into public.orders (code) values (1)",
    "insert into public.orders (code) values (0)",
    "select nextval('public.numbers')",
    "select setval('public.numbers', 100)",
    "select currval('public.numbers')",
    "select currval('public.orders_id_seq')",
    "select lastval()",
    "set local search_path = other; prepare a as select * from hidden",
    "prepare a as select * from notes",
    "prepare b as select 1; deallocate b; prepare b(int) as select $1, 'a\\tb'",
    "deallocate a",
    "execute a",
    "set local search_path = other; execute a",
    "execute b(1)",
    "listen \"A b\"",
    "unlisten *",
    "create temp table scratch () on commit drop",
    "create temp table scratch ()",
    "discard temp",
    "select pg_advisory_lock(1)",
    "select pg_advisory_unlock_all()",
    "declare held cursor with hold for select 1",
    "close all",
    "close all; discard temp; select pg_advisory_unlock_all()",
    "close all; discard temp; select pg_advisory_unlock_all()",
];
const PROTOCOL_STATEMENTS: &[&str] =
    &["select * from notes", "select * from other.hidden", "show timezone", "commit", ""];
/// It follows every command.
const OBSERVATION: &str = "
    select current_user, (select array_agg(pg_listening_channels) from pg_listening_channels()),
        (select array_agg(current_setting(name, true))
         from unnest('{transaction_context.tenant_id, app.request, app.region}'::text[]) name),
        (select array_agg((name, setting, reset_val) order by name) from pg_settings
         where source in ('database', 'user', 'session') and name not like 'transaction%' or name in ('TimeZone', 'DateStyle')),
        (select array_agg((statement, from_sql, parameter_types, result_types) order by statement) from pg_prepared_statements),
        to_regclass('pg_temp.scratch') is null, (select count(*) from pg_cursors),
        (select count(*) from pg_locks where locktype = 'advisory' and pid = pg_backend_pid())";

/// A client of one of the two servers.
struct Participant<'a> {
    administrator: &'a Connection,
    connection: Connection,
    statements: HashMap<&'static str, Statement>,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Administer(&'static str),
    Query(&'static str),
    /// Prepares the statement at its first use.
    Execute(&'static str),
}

impl Participant<'_> {
    async fn run_step(&mut self, step: Step) -> Result<Vec<String>, String> {
        let result = self.try_step(step).await;
        // A message can have the name of a protocol-level statement, which differs between the clients.
        result.map_err(|error| {
            let found = error.as_db_error().filter(|error| error.severity() == "ERROR");
            format!("{:?}", found.unwrap_or_else(|| panic!("{step:?}: {error:?}")).code())
        })
    }

    async fn try_step(&mut self, step: Step) -> Result<Vec<String>, tokio_postgres::Error> {
        let client = &self.connection.client;
        match step {
            Step::Administer(sql) => self.administrator.client.batch_execute(sql).await.map(|()| Vec::new()),
            Step::Query(sql) => {
                let format_row = |message| match message {
                    SimpleQueryMessage::Row(row) => {
                        Some(format!("{:?}", Vec::from_iter((0..row.len()).map(|index| row.get(index)))))
                    }
                    _ => None,
                };
                Ok(client.simple_query(sql).await?.into_iter().filter_map(format_row).collect())
            }
            Step::Execute(sql) => {
                if !self.statements.contains_key(sql) {
                    self.statements.insert(sql, client.prepare(sql).await?);
                }
                Ok(client.query(&self.statements[sql], &[]).await?.iter().map(|row| row.get(0)).collect())
            }
        }
    }
}

/// Returns whether the connection was movable, and has moved.
async fn try_swap(setup: &Setup, server: ServerAddress) -> bool {
    let report = setup.send_call(build_hold(HoldLimits::default(), HOLD_TIMEOUT)).await;
    let server = (report.is_drained() && report.unmovable.is_empty()).then_some(server);
    if let Some(server) = server.clone() {
        setup.send_call(AttachListeners { branch: MAIN, server, terminated: None }).await;
    }
    setup.send_call(ResumeConnections { branch: MAIN, server: server.clone(), terminated: None }).await;
    server.is_some()
}

#[tokio::test(flavor = "multi_thread")]
async fn moved_connection_behaves_like_one_on_a_stock_server() {
    compare_random_sessions(Setup::start().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn moved_connection_behaves_like_one_on_a_stock_server_with_frequent_loans() {
    compare_random_sessions(Setup::start_with_frequent_loans().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn moved_connection_behaves_like_one_on_a_stock_server_through_a_local_gateway() {
    compare_random_sessions(Setup::start().await.add_local_gateway().await).await;
}

async fn compare_random_sessions(setup: Setup) {
    let stock_server = StockServer::start_new(SETTINGS).unwrap();
    stock_server.run_sql(SETUP_SQL).unwrap();
    let mut administrators = Vec::new();
    for server in [&stock_server, &setup.servers[0]] {
        administrators.push(Connection::open(&server.get_uri().parse().unwrap()).await.unwrap());
    }
    let mut move_count = 0;
    let seed_count = get_seed_count();
    for seed in 0..seed_count {
        let mut random = StdRng::seed_from_u64(seed);
        let initial_commands: Vec<_> = (0..4).map(|_| *ADMINISTRATOR_COMMANDS.choose(&mut random).unwrap()).collect();
        let mut participants = Vec::new();
        let configs = [stock_server.get_uri().parse().unwrap(), setup.build_config(WRITES_OPTION)];
        for (administrator, mut config) in administrators.iter().zip(configs) {
            administrator.run_sql(&format!("{SCHEMA} {}", initial_commands.join(";"))).await;
            let connection = Connection::open(config.user("app")).await.unwrap();
            participants.push(Participant { administrator, connection, statements: HashMap::new() });
        }
        let mut history = Vec::new();
        let mut is_in_transaction = false;
        for _ in 0..STEP_COUNT {
            let step = match random.random_range(0..10) {
                // The client's transaction could hold a lock that the command needs.
                0 if !is_in_transaction => Step::Administer(ADMINISTRATOR_COMMANDS.choose(&mut random).unwrap()),
                1 => Step::Execute(PROTOCOL_STATEMENTS.choose(&mut random).unwrap()),
                _ => Step::Query(COMMANDS.choose(&mut random).unwrap()),
            };
            if let Step::Query(sql @ ("begin" | "commit" | "rollback")) = step {
                is_in_transaction = sql == "begin";
            }
            history.push(format!("{step:?}"));
            for step in [step, Step::Query(OBSERVATION)] {
                let replacement = ServerAddress { compute: ComputeId(2 + move_count), ..setup.get_address(0) };
                let choice = random.random_range(0..12);
                if choice == 0 {
                    setup
                        .send_call(PrepareSwap {
                            branch: MAIN,
                            replacement: replacement.clone(),
                            expires_after: TIMEOUT,
                        })
                        .await;
                }
                let mut has_moved = choice == 1 && try_swap(&setup, replacement.clone()).await;
                let expected = participants[0].run_step(step).await;
                let actual;
                if choice == 2 || (is_in_transaction && choice > 6) {
                    setup.send_call(build_hold(HoldLimits::default(), HOLD_TIMEOUT)).await;
                    (actual, has_moved) = tokio::join!(participants[1].run_step(step), try_swap(&setup, replacement));
                } else {
                    actual = participants[1].run_step(step).await;
                }
                if has_moved {
                    move_count += 1;
                    history.push("swap".to_owned());
                }
                assert_eq!(actual, expected, "seed {seed}, after {initial_commands:?} and {history:#?}");
            }
        }
    }
    println!("{seed_count} sequences had {move_count} moves");
    assert!(move_count >= seed_count, "the connections moved only {move_count} times");
}
