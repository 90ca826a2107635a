//! `history`: which transactions are notable, and how they are found.

use branchline_local_cluster::Role;
use serde_json::Value;

use crate::harness::{Signal, TestCluster, get_text};

async fn list_transactions(cluster: &TestCluster, arguments: &[&str]) -> Vec<Value> {
    serde_json::from_value(cluster.run_json(&[&["history"], arguments].concat()).await["transactions"].take()).unwrap()
}

/// Returns one line for each transaction, oldest first. It omits estimated row counts.
async fn describe_history(cluster: &TestCluster, arguments: &[&str]) -> Vec<String> {
    let describe_change = |change: &Value| {
        let action = get_text(&change["action"]);
        let row_count = matches!(&*action, "UPDATE" | "DELETE").then(|| change["row_count"].to_string());
        [
            Some(action),
            change["table"].as_str().map(str::to_owned),
            change["detail"].as_str().map(str::to_owned),
            row_count,
        ]
        .into_iter()
        .flatten()
        .collect::<Vec<_>>()
        .join(" ")
    };
    let describe_transaction = |transaction: &Value| {
        let mut changes: Vec<String> = transaction["changes"].as_array().unwrap().iter().map(describe_change).collect();
        changes.sort();
        changes.join(", ")
    };
    list_transactions(cluster, arguments).await.iter().rev().map(describe_transaction).collect()
}

#[tokio::test]
async fn history_lists_exactly_the_committed_notable_changes() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set=max_prepared_transactions=1"]).await;
    let steps = [
        ("CREATE TABLE orders (id serial PRIMARY KEY, note text)", "CREATE TABLE public.orders"),
        ("CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE)", "CREATE TABLE public.lines"),
        ("CREATE INDEX by_order ON lines (id)", "CREATE INDEX public.by_order"),
        ("INSERT INTO orders SELECT generate_series(1, 5000); INSERT INTO lines SELECT id FROM orders", ""),
        ("SELECT pg_stat_force_next_flush(); ANALYZE; VACUUM FULL orders", ""),
        ("SET application_name = other; UPDATE orders SET note = 'small' WHERE id <= 999; RESET application_name", ""),
        ("UPDATE orders SET note = 'small' WHERE id <= 999", ""),
    ];
    // The first of these makes the same application's batch of 999 rows the start of a listed run.
    let later_steps = [
        ("UPDATE orders SET note = 'confidential' WHERE id <= 1000", "UPDATE public.orders 1000"),
        ("DELETE FROM orders WHERE id <= 600", "DELETE public.lines 600, DELETE public.orders 600"),
        ("BEGIN; DROP TABLE lines; UPDATE orders SET note = ''; ROLLBACK", ""),
        (
            "BEGIN; SAVEPOINT s; DELETE FROM orders; DROP TABLE lines; ROLLBACK TO s; INSERT INTO orders VALUES (0); COMMIT",
            "",
        ),
        (
            "CREATE TEMP TABLE work AS TABLE orders; CREATE INDEX ON work (id); DELETE FROM work; TRUNCATE work; DROP TABLE work",
            "",
        ),
        ("CREATE TABLE prices AS SELECT generate_series(1, 150) AS price", "CREATE TABLE AS public.prices"),
        ("DO $$ BEGIN UPDATE prices SET price = 0; END $$", "UPDATE public.prices 150"),
        ("ALTER TABLE orders DROP COLUMN note", "ALTER TABLE public.orders DROP COLUMN note"),
        (
            "BEGIN; ALTER TABLE prices ADD tax int; SAVEPOINT s; ALTER TABLE prices DROP price; ROLLBACK TO s; COMMIT",
            "ALTER TABLE public.prices ADD COLUMN tax",
        ),
        (
            "BEGIN; CREATE TABLE stops (); CREATE VIEW late AS TABLE stops; COMMIT",
            "CREATE TABLE public.stops, CREATE VIEW public.late",
        ),
        ("DROP TABLE stops CASCADE", "DROP TABLE public.stops, DROP VIEW public.late"),
        ("CREATE ROLE clerk PASSWORD 'confidential'", "CREATE ROLE"),
        (
            "BEGIN; CREATE SCHEMA old; CREATE TABLE old.events (id int) PARTITION BY HASH (id);
            CREATE TABLE old.part PARTITION OF old.events FOR VALUES WITH (MODULUS 1, REMAINDER 0);
            INSERT INTO old.events SELECT generate_series(1, 2000); COMMIT",
            "CREATE SCHEMA, CREATE TABLE old.events, CREATE TABLE old.part",
        ),
        ("DELETE FROM old.events", "DELETE old.events 2000"),
        ("DROP SCHEMA old CASCADE", "DROP SCHEMA, DROP TABLE old.events, DROP TABLE old.part"),
        ("BEGIN; DROP TABLE prices; PREPARE TRANSACTION 'undone'; ROLLBACK PREPARED 'undone'", ""),
        ("BEGIN; TRUNCATE orders CASCADE; PREPARE TRANSACTION 'late'", ""),
    ];
    let mut expected = Vec::new();
    for (steps, run) in [(&steps[..], None), (&later_steps[..], Some("UPDATE public.orders 1999"))] {
        cluster.run_sql("shop", &steps.iter().map(|(sql, _)| *sql).collect::<Vec<_>>().join(";\n")).await;
        expected.extend(run);
        expected.extend(steps.iter().map(|(_, changes)| *changes).filter(|changes| !changes.is_empty()));
        assert_eq!(describe_history(&cluster, &["shop"]).await, expected);
    }

    cluster.run_json(&["gc", "shop"]).await;
    cluster.run_json(&["cluster", "down"]).await;
    cluster.start_all_nodes().await;
    cluster.run_sql("shop", "COMMIT PREPARED 'late'").await;
    expected.push("TRUNCATE public.lines, TRUNCATE public.orders");
    for agent in cluster.list_node_names(Role::ComputeAgent) {
        cluster.signal_node(&agent, Signal::KILL);
    }
    assert_eq!(describe_history(&cluster, &["shop"]).await, expected);
    let history = cluster.run_json(&["history", "shop"]).await;
    assert!(!history.to_string().contains("confidential"));
    let newest = &history["transactions"][0];
    assert_eq!([&newest["role"], &newest["application_name"], &newest["database"]], ["postgres", "psql", "postgres"]);
    let estimate = newest["changes"][0]["row_count"].as_u64().unwrap();
    assert!((4400..=5001).contains(&estimate), "the table had between 4400 and 5001 rows, not {estimate}");
}

#[tokio::test]
async fn history_is_searchable_and_follows_fork_points() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let statements: String = (0..300).map(|number| format!("CREATE TABLE table_{number} ();")).collect();
    cluster.run_sql("shop", &statements).await;
    let ordinary_xid = cluster.run_sql("shop", "SELECT pg_current_xact_id()").await;

    let all = list_transactions(&cluster, &["shop", "--limit=1000"]).await;
    assert_eq!(all.len(), 300);
    let get_time = |index: usize| get_text(&all[index]["commit_time"]);
    for (newest, oldest) in [(0, 0), (1, 2), (127, 130), (170, 171), (298, 299)] {
        let arguments = ["shop", "--until", &get_time(newest), "--since", &get_time(oldest)];
        assert_eq!(list_transactions(&cluster, &arguments).await, all[newest..=oldest]);
    }
    let page = cluster.run_json(&["history", "shop", "--limit=7"]).await;
    assert_eq!(page["continue_until"], all[7]["commit_time"]);
    let counts: Vec<u64> = serde_json::from_value(page["commit_rate"]["commit_counts"].clone()).unwrap();
    assert!(counts.iter().sum::<u64>() >= 301, "{counts:?}");
    for table in ["table_10", "public.table_10", "\"TABLE_10\""] {
        assert_eq!(list_transactions(&cluster, &["shop", "--table", table]).await, all[289..290]);
    }
    let xid = all[100]["xid"].to_string();
    assert_eq!(list_transactions(&cluster, &["shop", "--xid", &xid]).await, all[100..101]);
    assert_eq!(describe_history(&cluster, &["shop", "--xid", &ordinary_xid]).await, [""]);

    cluster.run_json(&["branch", "create", "shop/before", "--before-xid", &xid]).await;
    cluster.run_json(&["branch", "create", "shop/at", "--at", &get_time(100)]).await;
    assert_eq!(list_transactions(&cluster, &["shop/at", "--limit=1000"]).await, all[100..]);
    assert_eq!(list_transactions(&cluster, &["shop/before", "--limit=1000"]).await, all[101..]);
    cluster.run_sql("shop/before", "DROP TABLE table_0").await;
    let expected = ["CREATE TABLE public.table_0", "DROP TABLE public.table_0"];
    assert_eq!(describe_history(&cluster, &["shop/before", "--table=table_0"]).await, expected);
    assert_eq!(describe_history(&cluster, &["shop", "--table=table_0"]).await, expected[..1]);
    println!("{}", cluster.run_command(&["history", "shop/before", "--limit=3"]).await.stdout);
}

#[tokio::test]
async fn run_of_batches_is_one_entry_with_its_first_xid() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let setup = "CREATE TABLE orders AS SELECT generate_series(0, 99999) AS id, 1 AS total, 0 AS views;
        CREATE INDEX ON orders (id); SELECT pg_stat_force_next_flush(); ANALYZE orders";
    cluster.run_sql("shop", setup).await;
    let start_time = cluster.run_sql("shop", "SELECT now()").await;
    let arguments = ["shop", "--since", &start_time];
    let ordinary_update = "UPDATE orders SET views = views + 1 WHERE id >= 99990;";
    cluster.run_sql("shop", &ordinary_update.repeat(150)).await;
    assert_eq!(describe_history(&cluster, &arguments).await, [""; 0]);

    let build_batch =
        |index: u32| format!("UPDATE orders SET total = 0 WHERE id >= {index} * 500 AND id < {index} * 500 + 500;");
    let first_batch = format!("BEGIN; {} SELECT pg_current_xact_id(); COMMIT", build_batch(0));
    cluster.run_sql("shop", &first_batch.replace("COMMIT", "ROLLBACK")).await;
    let first_xid = cluster.run_sql("shop", &first_batch).await;
    cluster.run_sql("shop", &(1..100).map(|index| build_batch(index) + ordinary_update).collect::<String>()).await;
    let middle_time = cluster.run_sql("shop", "SELECT now()").await;
    cluster.run_json(&["branch", "create", "shop/middle"]).await;
    cluster.run_json(&["gc", "shop"]).await;
    cluster.kill_nodes(&cluster.list_node_names(Role::PageServer)).await;
    cluster.start_all_nodes().await;
    cluster.run_sql("shop", &(100..200).map(build_batch).collect::<String>()).await;

    assert_eq!(describe_history(&cluster, &arguments).await, ["UPDATE public.orders 100000"]);
    let entries = list_transactions(&cluster, &arguments).await;
    assert_eq!(entries[0]["xid"].to_string(), first_xid);
    assert_eq!(entries[0]["run"]["transaction_count"], 200);
    assert_eq!(list_transactions(&cluster, &["shop", "--since", &middle_time, "--table=orders"]).await, entries);
    assert_eq!(list_transactions(&cluster, &["shop", "--xid", &first_xid]).await, entries);
    assert_eq!(describe_history(&cluster, &["shop/middle", "--limit=1"]).await, ["UPDATE public.orders 50000"]);
    assert!(cluster.run_command(&["history", "shop"]).await.stdout.contains("100000 in 200 transactions"));
    cluster.run_json(&["branch", "create", "shop/before", "--before-xid", &first_xid]).await;
    assert_eq!(cluster.run_sql("shop/before", "SELECT sum(total), sum(views) FROM orders").await, "100000|1500");

    // More clients than there are open runs commit one batch each, which closes the listed run.
    let build_client =
        |index| format!("SET application_name = client_{index}; UPDATE orders SET views = 0 WHERE id < 30;");
    cluster.run_sql("shop", &(0..1050).map(build_client).collect::<String>()).await;
    assert_eq!(list_transactions(&cluster, &arguments).await, entries);
    assert!(cluster.run_command(&["history", "shop"]).await.stdout.contains("can lack batches"));
}

#[tokio::test]
async fn large_batches_form_a_run_that_hides_no_larger_mistake() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE orders AS SELECT generate_series(0, 59999) AS id, 1 AS total").await;
    let build_batch = |index| format!("UPDATE orders SET total = 2 WHERE id / 1000 = {index};");
    let mut statements: Vec<String> = (0..60).map(build_batch).collect();
    statements.insert(30, "UPDATE orders SET total = 0 WHERE id < 9000;".to_owned());
    cluster.run_sql("shop", &statements.concat()).await;
    let expected = ["CREATE TABLE AS public.orders", "UPDATE public.orders 60000", "UPDATE public.orders 9000"];
    assert_eq!(describe_history(&cluster, &["shop"]).await, expected);
    let until = get_text(&cluster.run_json(&["history", "shop", "--limit=1"]).await["continue_until"]);
    assert_eq!(describe_history(&cluster, &["shop", "--until", &until]).await, expected[..2]);
}
