//! Relations with many segment files, and relations that a new server has not used yet. Neither has all of its
//! placeholders.

use crate::harness::TestCluster;

/// Puts one row at the start of each of three segments, without writing the 2 GB of empty pages between them.
async fn create_sparse_table(cluster: &TestCluster) {
    let create_table = "CREATE TABLE sparse (id int PRIMARY KEY, label text) WITH (autovacuum_enabled = off);
        INSERT INTO sparse VALUES (0); SELECT pg_relation_filepath('sparse')";
    let mut path = cluster.run_sql("shop", create_table).await;
    let first_path = path.clone();
    for segment in 1..=2 {
        let next_path = format!("{first_path}.{segment}");
        let extend_files = format!("truncate -s 1G {path} && truncate -s 8K {next_path} && chmod 200 {next_path}");
        cluster.run_sql("shop", &format!("COPY (SELECT WHERE false) TO PROGRAM '{extend_files}'")).await;
        cluster.run_sql("shop", &format!("INSERT INTO sparse VALUES ({segment})")).await;
        path = next_path;
    }
}

#[tokio::test]
async fn virtual_segments_behave_as_files() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--shards", "2"]).await;
    create_sparse_table(&cluster).await;
    let list_rows = "SET enable_seqscan = off; SELECT ctid, id, label FROM sparse WHERE id >= 0 ORDER BY id;";
    // `ls` runs without the shim, so it sees which placeholders exist.
    let count_files = r"SELECT format('ls %1$s %1$s.* 2>/dev/null | wc -l', pg_relation_filepath('sparse')) AS command \gset
        CREATE TEMPORARY TABLE output (line text); COPY output FROM PROGRAM :'command'; TABLE output;";
    let size = (2u64 << 30) + 8192;
    let update_middle = "UPDATE sparse SET label = 'new' WHERE id = 1; CHECKPOINT;";
    let describe_table = format!("{list_rows} SELECT pg_relation_size('sparse'); {count_files}");
    let description = format!("(0,1)|0|\n(131072,2)|1|new\n(262144,1)|2|\n{size}\n2");
    let cases = [
        (format!("{update_middle} {describe_table}"), description.clone()),
        (format!("SELECT pg_database_size('postgres') > {size}; {count_files}"), "t\n3".to_owned()),
        (
            format!(
                "DELETE FROM sparse WHERE id = 2; VACUUM (INDEX_CLEANUP ON) sparse; {list_rows} SELECT pg_relation_size('sparse');"
            ),
            format!("(0,1)|0|\n(131072,1)|1|\n{}", (1 << 30) + 8192),
        ),
        ("DROP TABLE sparse; SELECT pg_database_size('postgres') < 1 << 30".to_owned(), "t".to_owned()),
    ];
    for (index, (sql, expected)) in cases.iter().enumerate() {
        let branch = format!("shop/case-{index}");
        cluster.run_json(&["branch", "create", &branch]).await;
        assert_eq!(cluster.run_sql(&branch, sql).await, *expected, "{sql}");
    }
    // Neither a standby's start nor its promotion creates the middle segment.
    cluster.run_json(&["swap", "shop/case-0"]).await;
    assert_eq!(cluster.run_sql("shop/case-0", &describe_table).await, description);
}

#[tokio::test]
async fn unused_relations_behave_as_files() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let setup = "CREATE TABLE items AS SELECT generate_series(1, 1000) AS id; CREATE DATABASE other;
        SELECT pg_relation_filepath('items'), pg_relation_size('items'), pg_database_size('other')";
    let description = cluster.run_sql("shop", setup).await;
    let [path, table_size, database_size] = description.split('|').collect::<Vec<_>>()[..] else { unreachable!() };
    let test_existence = format!(
        "CREATE TEMPORARY TABLE output (line text); COPY output FROM PROGRAM 'ls {path} | wc -l'; TABLE output;"
    );
    let read_size = format!("SELECT (pg_stat_file('{path}', true)).size;");
    let compare_size = |name| format!("SELECT abs(pg_database_size('{name}') - {database_size}) < 1 << 20");
    let cases = [
        (test_existence.clone(), "0".to_owned()),
        (format!("{read_size} {test_existence}"), format!("{table_size}\n1")),
        (format!("DROP TABLE items; CHECKPOINT; {read_size} {test_existence}"), "0".to_owned()),
        ("BEGIN; TRUNCATE items; ROLLBACK; CHECKPOINT; SELECT count(*) FROM items".to_owned(), "1000".to_owned()),
        (compare_size("other"), "t".to_owned()),
        (format!("CREATE DATABASE copy TEMPLATE other STRATEGY file_copy; {}", compare_size("copy")), "t".to_owned()),
    ];
    for (index, (sql, expected)) in cases.iter().enumerate() {
        let branch = format!("shop/case-{index}");
        cluster.run_json(&["branch", "create", &branch]).await;
        assert_eq!(cluster.run_sql(&branch, sql).await, *expected, "{sql}");
    }
}
