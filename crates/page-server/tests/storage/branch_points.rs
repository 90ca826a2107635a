//! A branch at any record boundary holds exactly the transactions that committed before it.

use branchline_postgres_format::ResourceManager;

use crate::harness::Storage;
use crate::server::{LoggedRecord, Server, initialize_postgres};

/// With this variable set, a step is cut at up to that many evenly spaced records instead of one.
const CUT_COUNT_VARIABLE: &str = "BRANCHLINE_TEST_CUTS_PER_STEP";

const CREATE_ORDERS: &str = "
    CREATE EXTENSION amcheck; CREATE EXTENSION pg_visibility;
    CREATE TABLE orders (id int PRIMARY KEY, note text);
    INSERT INTO orders SELECT id, md5(id::text) FROM generate_series(1, 3000) id;";

/// Fails or prints extra rows if a heap, an index or a visibility map is inconsistent.
const CHECK_ORDERS: &str = "
    SELECT count(*), md5(string_agg(id || note, '' ORDER BY id)) FROM orders;
    SELECT * FROM verify_heapam('orders');
    SELECT * FROM pg_check_visible('orders') UNION ALL SELECT * FROM pg_check_frozen('orders');
    SELECT count(bt_index_check(indexrelid, true)) > 0 FROM pg_index WHERE indrelid = 'orders'::regclass AND indisvalid;
    SELECT gid FROM pg_prepared_xacts;";

fn start_with_orders() -> (Storage, Server) {
    let storage = Storage::start(3);
    let mut server = Server::start_root(&storage, initialize_postgres());
    server.log_sql(CREATE_ORDERS);
    (storage, server)
}

fn find_last_commit(records: &[LoggedRecord]) -> usize {
    records.iter().rposition(|record| record.is_commit).expect("the step commits")
}

/// `step` changes the output of `check` at its last commit only. Branches inside it and on both sides of that commit
/// must agree with the parent. Returns the branch that is just before the commit.
fn check_step(storage: &Storage, server: &mut Server, step: &str, check: &str) -> Server {
    let output_before = server.run_sql(check);
    server.log_sql("");
    let records = server.log_sql(step);
    let output_after = server.run_sql(check);
    let commit_index = find_last_commit(&records);
    let cut_count = std::env::var(CUT_COUNT_VARIABLE).map_or(1, |count| count.parse().unwrap());
    let mut indexes: Vec<_> = (1..=cut_count).map(|cut| commit_index * cut / (cut_count + 1)).collect();
    indexes.dedup();
    let branches = indexes.into_iter().chain([commit_index, commit_index - 1]).map(|index| {
        let branch = server.start_child(storage, records[index].position);
        let expected = if index < commit_index { &output_before } else { &output_after };
        assert_eq!(&branch.run_sql(check), expected, "record {index} of {} of {step}", records.len());
        branch
    });
    branches.reduce(|_, last| last).unwrap()
}

#[test]
fn branch_inside_subtransactions_and_multixacts_is_whole() {
    let (storage, mut server) = start_with_orders();
    let subtransactions = "
        DO $$ BEGIN FOR row_id IN 1..200 LOOP
            BEGIN
                UPDATE orders SET note = 'changed' WHERE id = row_id;
                IF row_id % 3 = 0 THEN RAISE EXCEPTION 'roll back'; END IF;
            EXCEPTION WHEN raise_exception THEN END;
        END LOOP; END $$";
    let mut branch = check_step(&storage, &mut server, subtransactions, CHECK_ORDERS);
    // New transactions must not reuse the XIDs of the interrupted one, or its rows would appear.
    check_step(&storage, &mut branch, "DELETE FROM orders WHERE id > 2900", CHECK_ORDERS);
    assert_eq!(branch.run_sql("SELECT count(*) FROM orders WHERE note = 'changed'"), "0");

    let multixacts = "
        BEGIN;
        DO $$ BEGIN FOR row_id IN 1..2500 LOOP
            PERFORM FROM orders WHERE id = row_id FOR KEY SHARE;
            BEGIN UPDATE orders SET note = 'shared' WHERE id = row_id; EXCEPTION WHEN raise_exception THEN END;
        END LOOP; END $$;
        COMMIT;";
    let mut branch = check_step(&storage, &mut server, multixacts, CHECK_ORDERS);
    check_step(&storage, &mut branch, multixacts, CHECK_ORDERS);
}

#[test]
fn prepared_transaction_can_end_differently_on_each_branch() {
    let (storage, mut server) = start_with_orders();
    let prepare = "
        BEGIN; CREATE TABLE refunds (id int); SAVEPOINT inner_work; DELETE FROM orders WHERE id <= 1000;
        PREPARE TRANSACTION 'refund';";
    server.log_sql(prepare);
    let mut child = server.start_child_at_head(&storage);
    child.log_sql("INSERT INTO orders VALUES (0, 'child')");
    let mut grandchild = child.start_child_at_head(&storage);
    assert_eq!(grandchild.run_sql("SELECT gid FROM pg_prepared_xacts; SELECT count(*) FROM orders"), "refund\n3001");

    child.log_sql("ROLLBACK PREPARED 'refund'");
    grandchild.log_sql("COMMIT PREPARED 'refund'");
    let query = "SELECT count(*), to_regclass('refunds'), (SELECT count(*) FROM pg_prepared_xacts) FROM orders";
    assert_eq!(child.start_child_at_head(&storage).run_sql(query), "3001||0");
    assert_eq!(grandchild.start_child_at_head(&storage).run_sql(query), "2001|refunds|0");
}

#[test]
fn branch_inside_a_table_rewrite_or_index_build_is_whole() {
    let (storage, mut server) = start_with_orders();
    for step in [
        "CREATE INDEX CONCURRENTLY ON orders (note)",
        "VACUUM FULL orders",
        "VACUUM FULL pg_class",
        "BEGIN; TRUNCATE orders; INSERT INTO orders SELECT id, 'new' FROM generate_series(1, 500) id; COMMIT",
    ] {
        check_step(&storage, &mut server, step, CHECK_ORDERS);
    }
}

#[test]
fn visibility_map_follows_locks_updates_and_truncation_on_other_shards() {
    let (storage, mut server) = start_with_orders();
    let check =
        format!("{CHECK_ORDERS} SELECT pg_relation_size('orders'), * FROM pg_visibility_map_summary('orders');");
    for step in [
        "VACUUM FREEZE orders; SELECT FROM orders WHERE id % 500 = 0 FOR UPDATE; UPDATE orders SET note = '' WHERE id = 250",
        "DELETE FROM orders WHERE id > 1000; VACUUM orders",
        // Neither the truncated pages nor their visibility bits may reappear.
        "INSERT INTO orders SELECT id, 'again' FROM generate_series(1001, 4000) id",
    ] {
        server.log_sql(step);
        assert_eq!(server.start_child_at_head(&storage).run_sql(&check), server.run_sql(&check), "{step}");
    }
}

#[test]
fn created_database_appears_at_its_commit_with_either_strategy() {
    let (storage, mut server) = start_with_orders();
    server.log_sql("CREATE TABLESPACE archive LOCATION ''");
    let list_databases = "SELECT datname FROM pg_database ORDER BY 1";
    for (name, options) in [("logged", "STRATEGY wal_log"), ("copied", "STRATEGY file_copy TABLESPACE archive")] {
        let step = format!("\\c template1\nCREATE DATABASE {name} TEMPLATE postgres {options}");
        check_step(&storage, &mut server, &step, list_databases);
        server.log_sql(&format!(
            "DELETE FROM orders WHERE id % 7 = 0;\n\\c {name}\nUPDATE orders SET note = '' WHERE id % 5 = 0"
        ));
    }
    server.log_sql("ALTER DATABASE logged SET TABLESPACE archive");
    let check = format!("{CHECK_ORDERS}\n\\c logged\n{CHECK_ORDERS}\n\\c copied\n{CHECK_ORDERS}");
    assert_eq!(server.start_child_at_head(&storage).run_sql(&check), server.run_sql(&check));
    assert_eq!(storage.fetch_state(server.branch, server.writer.position.lsn).unwrap().directories.len(), 6);
}

#[test]
fn database_is_intact_on_every_branch_before_its_drop_commits() {
    let (storage, mut server) = start_with_orders();
    server.log_sql("\\c template1\nCREATE DATABASE shop TEMPLATE postgres CONNECTION LIMIT 7");
    let check = format!("SELECT datconnlimit FROM pg_database WHERE datname = 'shop';\n\\c shop\n{CHECK_ORDERS}");
    let expected = server.run_sql(&check);
    server.log_sql("");
    let records = server.log_sql("DROP DATABASE shop");
    let commit_index = find_last_commit(&records);
    assert!(records[..commit_index].iter().any(|record| record.resource_manager == ResourceManager::DATABASE));
    for record in &records[..commit_index] {
        assert_eq!(server.start_child(&storage, record.position).run_sql(&check), expected, "at {:?}", record.position);
    }
    let count_directories =
        |server: &Server| storage.fetch_state(server.branch, server.writer.position.lsn).unwrap().directories.len();
    assert_eq!(count_directories(&server), 4);

    // The surviving database accepts writes, passes to further branches, and can be dropped again.
    let mut child = server.start_child(&storage, records[commit_index - 1].position);
    child.log_sql("\\c shop\nDELETE FROM orders WHERE id > 10");
    assert_eq!(child.start_child_at_head(&storage).run_sql(&check), child.run_sql(&check));
    assert_eq!(count_directories(&child), 5);
    child.log_sql("DROP DATABASE shop");
    assert_eq!(count_directories(&child), 4);
}
