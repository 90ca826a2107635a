//! No byte of a masked value reaches a template's branch, and everything else does.

use std::collections::BTreeSet;

use branchline_types::{ErrorKind, Lsn};

use super::oracle::{Markers, PageClient, receive_wal_before};
use super::random_schema::generate_schema;
use super::write_rules;
use crate::cold_branch::run_client_program;
use crate::harness::{TestCluster, get_text};

const STORED_ORIGINS: &str = "closeddatabase deadrow droppedcolumn extendedstatistic heap index keptdeadrow \
    keptindex keptoldvalue keptorphan kepttoast largeobject missingvalue openfile prepared random statistic toast view \
    viewindex wal";
const KEPT_ORIGINS: [&str; 5] = ["keptdeadrow", "keptindex", "keptoldvalue", "keptorphan", "kepttoast"];
const CLEAN_FILES_QUERY: &str =
    "SELECT pg_relation_filenode('currencies'), pg_relation_filenode('coupons'), pg_relation_filenode('licenses')";
/// For each column of each table: the number of values, and for a kept column their digest.
const SUMMARY_SCRIPT: &str = r"SELECT format('SELECT %L, count(*), count(DISTINCT %I), %s FROM %s', attname, attname,
        CASE WHEN attname LIKE 'secret%' THEN '0' ELSE format('sum(hashtext(%I::text))', attname) END, attrelid::regclass)
    FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE relkind IN ('r', 'p') AND NOT relispartition AND relpersistence = 'p'
    AND oid >= 16384 AND attnum > 0 AND attname ~ '^(secret|kept|id|name|row_number)' ORDER BY attrelid, attnum \gexec";
const INTEGRITY_SCRIPT: &str =
    "SELECT count(*) FROM accounts JOIN \"Log Entries\" entries USING (secret_email, secret_amount, row_number)
        WHERE secret_id = secret_account AND accounts.secret_code = entries.secret_code;
    SELECT count(*) FROM accounts WHERE row_number < 100 AND (secret_uuid = md5(row_number::text)::uuid
        OR secret_address = inet '10.0.0.0' + row_number OR extract(year FROM secret_date) <> 1990);
    SELECT count(*) FROM pg_matviews WHERE NOT ispopulated;
    SELECT count(bt_index_check(pg_class.oid, true)) > 0 FROM pg_class JOIN pg_am ON pg_am.oid = relam
        WHERE relkind = 'i' AND amname = 'btree';
    SELECT count(*) FROM pg_class, verify_heapam(oid, check_toast => true) WHERE relkind = 'r';
    INSERT INTO accounts (row_number) SELECT generate_series(701, 1000)";

async fn dump_schema(cluster: &TestCluster, branch: &str) -> String {
    run_client_program("pg_dump", &["--schema-only", "--restrict-key=key", "-d", &cluster.get_uri(branch).await]).await
}

#[tokio::test]
async fn branch_of_a_template_can_obtain_no_marker() {
    let seed = std::env::var("BRANCHLINE_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--shards", "1", "--set", "autovacuum=off"]).await;
    cluster.run_sql("shop", &format!("{}{}", include_str!("fixed_schema.sql"), generate_schema(seed))).await;
    cluster.run_sql("shop", "VACUUM FREEZE currencies, coupons, contracts").await;
    let raw_xid = cluster
        .run_sql("shop", "UPDATE accounts SET row_number = 1 WHERE row_number = 1 RETURNING pg_current_xact_id()")
        .await;
    let raw_time = cluster.run_sql("shop", "SELECT now()").await;
    let open_session = cluster.connect_to_branch("shop").await;
    let statements = "CREATE TEMPORARY TABLE recent AS SELECT secret_email FROM accounts; ANALYZE recent; COMMIT; BEGIN;
        CREATE TABLE open_table AS SELECT 'RAWMARK_openfile_'; CREATE TABLE moved_table TABLESPACE second_space AS TABLE open_table;
        SELECT pg_logical_emit_message(false, 'test', 'RAWMARK_wal_', true)";
    open_session.batch_execute(statements).await.unwrap();

    // The oracle finds each kind of marker in an ordinary branch.
    cluster.run_json(&["branch", "create", "shop/raw"]).await;
    let raw_pages = PageClient::connect(&cluster, "raw").await;
    let (raw_keys, mut raw_markers) = (raw_pages.list_keys(), Markers::default());
    raw_pages.search_pages(&raw_keys, Lsn::MAX, &mut raw_markers).unwrap();
    raw_markers.search_bytes(&receive_wal_before(&cluster, "shop/raw", raw_pages.fork_lsn).await);
    let absent_origins: Vec<_> = STORED_ORIGINS.split(' ').filter(|origin| !raw_markers.0.contains(*origin)).collect();
    assert_eq!(absent_origins, [""; 0]);

    let rules = write_rules(&cluster, "shop").await;
    let (expected_schema, expected_summary) =
        (dump_schema(&cluster, "shop").await, cluster.run_sql("shop", SUMMARY_SCRIPT).await);
    for (name, option, expected_origins) in
        [("shared", "--keep-deleted-rows", &KEPT_ORIGINS[..]), ("rewritten", "--jobs=3", &[])]
    {
        let (template, branch) = (format!("shop/{name}-template"), format!("shop/{name}"));
        let result = cluster.run_json(&["template", "create", &template, "--rules", &rules, option]).await;
        assert_eq!(result["report"]["warnings"], serde_json::json!([]));
        cluster.run_json(&["branch", "create", &branch, "--from", &template]).await;

        let (pages, mut markers) = (PageClient::connect(&cluster, name).await, Markers::default());
        pages.search_pages(&(&raw_keys | &pages.list_keys()), Lsn::MAX, &mut markers).unwrap();
        pages
            .fetch_state(pages.fork_lsn)
            .unwrap()
            .cluster
            .files
            .iter()
            .for_each(|file| markers.search_bytes(&file.contents));
        for lsn in [raw_pages.fork_lsn, Lsn(pages.fork_lsn.0 - 1)] {
            assert_eq!(pages.search_pages(&raw_keys, lsn, &mut markers).unwrap_err().kind, ErrorKind::Refused);
            assert_eq!(pages.fetch_state(lsn).unwrap_err().kind, ErrorKind::Refused);
        }
        markers.search_bytes(&receive_wal_before(&cluster, &branch, raw_pages.fork_lsn).await);
        let wal = receive_wal_before(&cluster, &branch, pages.fork_lsn).await;
        assert!(wal.iter().filter(|byte| **byte != 0).count() < 100, "the WAL has more than two page headers");
        markers.search_base_backup(&cluster, &branch).await;
        assert_eq!(markers.0, BTreeSet::from_iter(expected_origins.iter().map(ToString::to_string)), "seed={seed}");
        let statistics =
            cluster.run_sql(&branch, "SELECT count(*) FROM pg_stats WHERE pg_stats::text LIKE '%RAWMARK%'").await;
        assert_eq!(statistics, "0");

        assert_eq!(cluster.run_sql(&branch, CLEAN_FILES_QUERY).await, cluster.run_sql("shop", CLEAN_FILES_QUERY).await);
        assert_eq!(dump_schema(&cluster, &branch).await, expected_schema, "seed={seed}");
        assert_eq!(cluster.run_sql(&branch, SUMMARY_SCRIPT).await, expected_summary, "seed={seed}");
        assert_eq!(cluster.run_sql(&branch, INTEGRITY_SCRIPT).await, "700\n0\n0\nt\n0", "seed={seed}");
    }

    cluster.run_json(&["branch", "create", "shop/grandchild", "--from", "shared"]).await;
    let raw_lsn = raw_pages.fork_lsn.to_string();
    for target in [["--at", &raw_time], ["--at-lsn", &raw_lsn], ["--before-xid", &raw_xid]] {
        for source in ["shop/shared-template", "shop/shared", "shop/grandchild"] {
            cluster
                .expect_failure(3, &[&["branch", "create", "shop/past", "--from", source], &target[..]].concat())
                .await;
            cluster.expect_failure(3, &[&["restore", source], &target[..]].concat()).await;
        }
        let command = ["table", "restore", "shop/grandchild", "accounts", "--as", "raw_accounts"];
        cluster.expect_failure(3, &[&command[..], &target].concat()).await;
    }
    for command in ["diff", "revert"] {
        assert_ne!(cluster.run_command(&[command, "shop/grandchild", "--xid", &raw_xid]).await.exit_code, Some(0));
    }
    // The history after the masking stays usable.
    let insertion = "INSERT INTO currencies VALUES ('XTS') RETURNING pg_current_xact_id()";
    let xid = cluster.run_sql("shop/rewritten", insertion).await;
    let difference = cluster.run_json(&["diff", "shop/rewritten", "--xid", &xid]).await;
    assert_eq!(difference["tables"][0]["inserted_rows"], 1);
    let xid = cluster.run_sql("shop/grandchild", "DROP TABLE products \\; SELECT pg_current_xact_id()").await;
    let history = cluster.run_json(&["history", "shop/grandchild"]).await;
    let origins = history["transactions"].as_array().unwrap().iter().map(|entry| get_text(&entry["branch"]));
    assert_eq!(Vec::from_iter(origins.filter(|name| name != "shared")), ["grandchild"]);
    cluster.run_json(&["table", "restore", "shop/grandchild", "products", "--before-xid", &xid]).await;
    let mut logged_markers = Markers::default();
    logged_markers.search_directory(&cluster.get_directory().join("logs"));
    assert_eq!(logged_markers, Markers::default());
}
