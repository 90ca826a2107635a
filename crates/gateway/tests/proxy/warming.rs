//! What a spare backend has cached before its first transaction, and what its warming must not do.

use branchline_gateway::Config;
use branchline_rpc::calls::gateway::{HoldLimits, PrepareSwap, ResumeConnections};
use tokio_postgres::AsyncMessage;
use tokio_postgres::error::SqlState;

use crate::harness::*;

/// Enough for the generic plans, and for a profile that is reported after them.
const REPETITION_COUNT: usize = 32;

async fn start_with_schema(schema_sql: &str) -> (Setup, Connection) {
    let setup = Setup::start_with(Config::default(), &["--write-recovery-conf"]).await;
    setup.servers[0].run_sql(schema_sql).unwrap();
    let connection = setup.connect().await;
    (setup, connection)
}

async fn repeat_sql(connection: &Connection, sql: &str) {
    for _ in 0..REPETITION_COUNT {
        connection.run_sql(sql).await;
    }
}

/// Returns the process ID of the only spare backend.
async fn prepare_spare_backend(setup: &Setup) -> String {
    let lsn = setup.servers[0].run_sql("select pg_logical_emit_message(false, '', '', true)").unwrap();
    setup.wait_for_sql(1, &format!("pg_last_wal_replay_lsn() >= '{lsn}'")).await;
    setup.send_call(PrepareSwap { branch: MAIN, replacement: setup.get_address(1), expires_after: TIMEOUT }).await;
    setup.servers[1].run_sql("select pid from pg_stat_activity where client_addr is not null and pid <> pg_backend_pid() and backend_type = 'client backend' and query like '%UNLISTEN%'").unwrap()
}

async fn promote_standby(setup: &Setup) {
    setup.send_call(build_hold(HoldLimits::default(), TIMEOUT)).await;
    setup.servers[1].run_sql("select pg_promote()").unwrap();
    setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
}

async fn switch_servers(setup: &Setup, connection: &Connection, spare_pid: &str) {
    promote_standby(setup).await;
    assert_eq!(connection.query_text("select pg_backend_pid()").await, spare_pid);
}

async fn swap_servers(setup: &Setup, connection: &Connection) {
    switch_servers(setup, connection, &prepare_spare_backend(setup).await).await;
}

/// Returns the numbers of planner runs for the statements and functions of `sql`, and for its foreign-key checks.
async fn count_planner_runs(connection: &mut Connection, sql: &str) -> (usize, usize) {
    connection.run_sql(&format!("set local client_min_messages = log; set local debug_print_plan = on; {sql}")).await;
    let read_plan = |event| match event {
        Ok(AsyncMessage::Notice(notice)) => Some(notice.detail()?.split_whitespace().collect::<Vec<_>>().join(" ")),
        _ => None,
    };
    let plans = std::iter::from_fn(|| connection.events.try_recv().ok()).filter_map(read_plan);
    let (checks, others): (Vec<_>, Vec<_>) =
        plans.filter(|plan| plan.contains(":rtekind 0")).partition(|plan| plan.contains("{LOCKROWS"));
    (others.len(), checks.len())
}

async fn count_plans(connection: &Connection, name: &str) -> String {
    let sql = format!("select custom_plans || ' ' || generic_plans from pg_prepared_statements where name = '{name}'");
    connection.query_text(&sql).await
}

#[tokio::test(flavor = "multi_thread")]
async fn first_transaction_makes_no_trial_plan_and_plans_no_foreign_key_check() {
    let (setup, mut connection) = start_with_schema(
        "insert into items values (1);
        create table orders (item int references items) partition by hash (item);
        create table all_orders partition of orders for values with (modulus 1, remainder 0) with (autovacuum_enabled = off);
        create table audit (item int) with (autovacuum_enabled = off);
        create function audit_order() returns trigger language plpgsql security definer set search_path = public as $$
            begin insert into audit values (new.item); return new; end $$;
        create trigger audit_order before insert on orders for each row execute function audit_order();
        create function add_orders(item_id int, note text) returns void language plpgsql as $$ begin
            for line in 1..2 loop
                if exists (select from items where id = item_id) then insert into orders values (item_id); end if;
            end loop; end $$",
    )
    .await;
    connection.run_sql("prepare add_order as select add_orders(id, '') from items where id = $1").await;
    assert_eq!(count_planner_runs(&mut connection, "execute add_order(1)").await, (7, 2));
    repeat_sql(&connection, "execute add_order(1)").await;

    swap_servers(&setup, &connection).await;
    // `EXECUTE` gets no warmed plan. The statement gets its generic plan at once, and so is planned only once.
    assert_eq!(count_planner_runs(&mut connection, "execute add_order(1)").await, (7, 0));
    assert_eq!(count_plans(&connection, "add_order").await, "5 1");
    assert_eq!(count_planner_runs(&mut connection, "execute add_order(1)").await, (6, 0));
    assert_eq!(count_plans(&connection, "add_order").await, "5 2");
    let expected_row_count = 2 * (REPETITION_COUNT + 3);
    assert_eq!(connection.query_text("select count(*) from audit").await, expected_row_count.to_string());
    connection.run_sql("select pg_stat_force_next_flush()").await;
    assert_eq!(connection.query_text("select sum(xact_rollback) from pg_stat_database").await, "0");
    let error = connection.client.batch_execute("insert into orders values (2)").await.unwrap_err();
    assert_error(&error, &SqlState::FOREIGN_KEY_VIOLATION, "orders_item_fkey");
}

#[tokio::test(flavor = "multi_thread")]
async fn first_unprepared_statement_reads_no_catalog() {
    let (setup, connection) = start_with_schema("create table notes (id serial primary key, body text) with (autovacuum_enabled = off); create index on notes (body)").await;
    let count_scans = "(select sum(pg_stat_get_xact_numscans(id::oid)) from generate_series(1, 9999) id)";
    let sql = format!(
        "do $$ begin perform set_config('test.scan_count', {count_scans}::text, true); end $$;
        insert into notes (body) values (md5(now()::text)); update notes set body = upper(body) where id = 1;
        select {count_scans} - current_setting('test.scan_count')::numeric"
    );
    assert_ne!(connection.query_text(&sql).await, "0");
    repeat_sql(&connection, &sql).await;
    swap_servers(&setup, &connection).await;
    assert_eq!(connection.query_text(&sql).await, "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn warming_runs_no_function_of_a_user() {
    // A session-level advisory lock is an effect that a standby allows, and that outlasts a rollback.
    let (setup, connection) = start_with_schema(
        "create function lock_in_sql() returns bool immutable language sql return pg_try_advisory_lock(1);
        create function lock_in_c(bigint) returns bool immutable language internal as 'pg_try_advisory_lock_int8';
        create function lock_in_plpgsql() returns bool immutable language plpgsql as $$
            declare is_locked bool := pg_try_advisory_lock(3); begin perform from items; return is_locked; end $$",
    )
    .await;
    for (index, call) in ["lock_in_sql()", "lock_in_c(2)", "lock_in_plpgsql()"].iter().enumerate() {
        connection.run_sql(&format!("prepare lock_{index} as select {call}")).await;
    }
    repeat_sql(&connection, "execute lock_0; execute lock_1; execute lock_2; select pg_advisory_unlock_all()").await;
    swap_servers(&setup, &connection).await;
    let count_locks = "select count(*) from pg_locks where locktype = 'advisory'";
    assert_eq!(connection.query_text(count_locks).await, "0");
    connection.run_sql("execute lock_0; execute lock_1; execute lock_2").await;
    assert_eq!(connection.query_text(count_locks).await, "3");
}

#[tokio::test(flavor = "multi_thread")]
async fn functions_keep_the_types_that_only_a_real_call_determines() {
    let (setup, connection) = start_with_schema(
        "insert into items values (1);
        create schema tenant; create domain tenant.amount as numeric; create domain public.amount as int;
        create function convert_amount() returns text language plpgsql as $$
            declare total amount := 1.25; begin return total; end $$;
        create function format_item() returns text language plpgsql as $$ declare item record; result text; begin
            select * into item from items limit 1;
            item := (select items from items where id = item.id);
            select to_json(item) into result from items; return result; end $$",
    )
    .await;
    let amount_sql = "set local search_path = tenant, public; select convert_amount()";
    repeat_sql(&connection, &format!("select format_item(); {amount_sql}")).await;
    swap_servers(&setup, &connection).await;
    assert_eq!(connection.query_text(amount_sql).await, "1.25");
    assert_eq!(connection.query_text("select format_item()").await, r#"{"id":1}"#);
}

#[tokio::test(flavor = "multi_thread")]
async fn warming_skips_locked_and_dropped_tables() {
    let (setup, mut connection) = start_with_schema(
        "create table locked (item int references items) with (autovacuum_enabled = off);
        create table dropped (); insert into items values (1);
        create table orders (item int references items) with (autovacuum_enabled = off)",
    )
    .await;
    connection.run_sql("prepare a as insert into locked values (1); prepare b as table dropped").await;
    connection.run_sql("prepare c(int) as insert into orders values ($1)").await;
    assert_eq!(count_planner_runs(&mut connection, "execute c(1)").await, (1, 1));
    connection.run_sql("set default_transaction_isolation = serializable").await;
    repeat_sql(&connection, "execute a; execute b; execute c(1)").await;
    let locker = Connection::open(&setup.servers[0].get_uri().parse().unwrap()).await.unwrap();
    locker.run_sql("drop table dropped").await;
    locker.run_sql("begin; lock table locked").await;
    let spare_pid = prepare_spare_backend(&setup).await;
    assert_eq!(
        setup.servers[1].run_sql(&format!("select count(*) from pg_locks where pid = {spare_pid}")).unwrap(),
        "0"
    );
    switch_servers(&setup, &connection, &spare_pid).await;
    // Foreign keys and plan histories are warmed after all relations. Only the locked table's check stays cold.
    assert_eq!(count_planner_runs(&mut connection, "execute c(1)").await, (1, 0));
    assert_eq!(count_plans(&connection, "c").await, "5 1");
    assert_eq!(count_planner_runs(&mut connection, "execute a").await, (1, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn first_use_has_the_settings_of_its_own_transaction() {
    let (setup, connection) = start_with_schema(
        "create function count_elements() returns int language plpgsql as $$
            begin return (select count(element) from unnest('{a,NULL}'::text[]) element); end $$",
    )
    .await;
    let settings_sql = "set local array_nulls = off; set local datestyle = dmy; set local transform_null_equals = on";
    connection.run_sql(&format!("{settings_sql}; prepare fields as select concat(extract(day from date '1/2/2027'), 1 = null, count_elements())")).await;
    let sql = format!("{settings_sql}; execute fields");
    repeat_sql(&connection, &sql).await;
    swap_servers(&setup, &connection).await;
    assert_eq!(connection.query_text(&sql).await, "1f2");
}

#[tokio::test(flavor = "multi_thread")]
async fn partition_key_is_inlined_with_the_settings_of_its_first_use() {
    let (setup, connection) = start_with_schema(
        "create schema tenant;
        create function tenant.get_region(int) returns int immutable language sql return 1;
        create function public.get_region(int) returns int immutable language sql return 2;
        create function route_event(int) returns int immutable language sql as 'select get_region($1) + $1';
        create table events (id int) partition by list (route_event(id));
        create table tenant_events partition of events for values in (1);
        create table public_events partition of events for values in (2)",
    )
    .await;
    let sql = "set local search_path = tenant, public; insert into events values (0) returning tableoid::regclass";
    repeat_sql(&connection, sql).await;
    swap_servers(&setup, &connection).await;
    assert_eq!(connection.query_text(sql).await, "tenant_events");
}

async fn execute_and_count_plans(connection: &mut Connection, statement: &tokio_postgres::Statement) -> usize {
    while connection.events.try_recv().is_ok() {}
    connection.client.execute(statement, &[&1]).await.unwrap();
    let events = std::iter::from_fn(|| connection.events.try_recv().ok());
    events.filter(|event| matches!(event, Ok(AsyncMessage::Notice(notice)) if notice.message() == "plan:")).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_first_bind_runs_the_planner() {
    let (setup, mut connection) = start_with_schema("alter table items set (autovacuum_enabled = off)").await;
    connection.run_sql("set client_min_messages = log; set debug_print_plan = on").await;
    let statement = connection.client.prepare("update items set id = id where id = $1").await.unwrap();
    assert_eq!(execute_and_count_plans(&mut connection, &statement).await, 1);
    for _ in 0..REPETITION_COUNT {
        execute_and_count_plans(&mut connection, &statement).await;
    }
    swap_servers(&setup, &connection).await;
    connection.run_sql("begin isolation level repeatable read").await;
    // The spare backend's own analysis can be outdated. The statement's history still saves the trial plans.
    assert_eq!(execute_and_count_plans(&mut connection, &statement).await, 1);
    assert_eq!(execute_and_count_plans(&mut connection, &statement).await, 0);
}

/// The oracle is the same text, analyzed anew in the transaction of the statement's first use.
#[tokio::test(flavor = "multi_thread")]
async fn first_use_of_warmed_plan_equals_a_new_analysis() {
    use rand::prelude::*;
    const QUERY: &str = "select concat(date '1/2/2027' - date '2027-01-01', 1 = null, '{NULL}'::text[], \
        extract(epoch from timestamptz '2027-01-01'), (select count(*) from hidden.notes))";
    const SETTINGS: [(&str, &str); 5] = [
        ("datestyle", "dmy"),
        ("transform_null_equals", "on"),
        ("array_nulls", "off"),
        ("timezone", "Asia/Tokyo"),
        ("role", "pg_monitor"),
    ];
    fn choose_change(random: &mut StdRng) -> String {
        let (name, value) = SETTINGS.choose(random).unwrap();
        match random.random_range(0..5) {
            0 => format!("set {name} = '{value}'"),
            1 => format!("set local {name} = '{value}'"),
            2 => format!("select set_config('{name}', '{value}', {})", random.random::<bool>()),
            3 => format!("reset {name}"),
            _ => "select".to_owned(),
        }
    }

    let (setup, _) =
        start_with_schema("create schema hidden; create table hidden.notes (); grant select on hidden.notes to public")
            .await;
    let mut sessions = Vec::new();
    for seed in 0..32 {
        let (mut random, connection) = (StdRng::seed_from_u64(seed), setup.connect().await);
        let statement = connection.client.prepare(QUERY).await.unwrap();
        let change = connection.client.prepare(&choose_change(&mut random)).await.unwrap();
        let name =
            connection.query_text("select name from pg_prepared_statements where statement like '%concat%'").await;
        repeat_sql(&connection, &choose_change(&mut random)).await;
        sessions.push((seed, random, connection, statement, change, name));
    }
    prepare_spare_backend(&setup).await;
    for (_, random, connection, ..) in &mut sessions {
        connection.run_sql(&choose_change(random)).await;
    }
    promote_standby(&setup).await;
    for (seed, mut random, connection, statement, change, name) in sessions {
        let client = &connection.client;
        let read_result = |result: Result<tokio_postgres::Row, tokio_postgres::Error>| {
            result.map(|row| row.get::<_, String>(0)).map_err(|error| error.code().cloned())
        };
        connection.run_sql("begin").await;
        client.execute(&change, &[]).await.unwrap();
        connection.run_sql("savepoint first_use").await;
        let actual = read_result(match random.random_ratio(1, 4) {
            true => client.query_one(&format!("execute {name}"), &[]).await,
            false => client.query_one(&statement, &[]).await,
        });
        connection.run_sql("rollback to first_use").await;
        assert_eq!(actual, read_result(client.query_one(QUERY, &[]).await), "seed={seed}");
    }
}
