"""Settings and contents of an imported database, which a new database does not share (PG6, PG7, IMP1, SEQ1)."""

import psutil
from psycopg.conninfo import make_conninfo

from .harness import (
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_query,
    wait_until,
)
from .operators_import import COUNT_ORDERS, INSERT_ORDERS, start_import, start_source
from .operators_support import CLUSTER_FLAGS, wait_for_query


def import_source(context, change_source=None):
    """Return the cluster, the source and the imported database's URI.

    change_source(source) runs while the import follows the source if the case injects its fault, and otherwise before
    the copy. The source takes a checkpoint and restarts cleanly afterwards, so its own files have the changes.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="200MB")
    if context.should_inject_fault:
        start_import(cluster, source.uri)
    if change_source:
        change_source(source)
    if not context.should_inject_fault:
        start_import(cluster, source.uri)
    source.stop_server()
    source.start_server()
    cluster.require_command("database", "cutover", "shop")
    return cluster, source, cluster.get_uri("shop")


def assert_server_restarts(cluster, uri):
    kill_processes(cluster.list_server_processes(cluster.get_compute("shop")))
    assert_equal("rows after a crash", wait_for_query(uri, COUNT_ORDERS), [(100,)])


@define_case(timeout_seconds=150)
def check_imported_database_restarts_after_alter_system_lowers_wal_size(context):
    """Trigger: ALTER SYSTEM sets min_wal_size below two of the source's 16 MB segments. Control: it sets two segments."""
    cluster, _, uri = import_source(context)
    run_query(uri, f"ALTER SYSTEM SET min_wal_size = '{16 if context.should_inject_fault else 32}MB'")
    assert_server_restarts(cluster, uri)


@define_case(timeout_seconds=150)
def check_imported_database_refuses_wal_size_that_prevents_start(context):
    """Trigger: --set lowers min_wal_size below two of the source's 16 MB segments. Control: it sets two segments."""
    cluster, _, uri = import_source(context)
    setting = f"min_wal_size={16 if context.should_inject_fault else 32}MB"
    if cluster.run_command("database", "update", "shop", "--set", setting).exit_code == 0:
        assert_server_restarts(cluster, uri)


@define_case(timeout_seconds=150)
def check_import_continues_sequence_that_source_rewrote(context):
    """Trigger: while the import follows it, the source rewrites or copies three used sequences, and commits ten IDs of each.

    Control: it does so before the copy.
    """
    insert = "INSERT INTO {} SELECT FROM generate_series(1, {})"
    tables = [("postgres", "altered"), ("postgres", "logged"), ("copy", "copied")]

    def change_source(source):
        run_query(source.uri, "CREATE DATABASE seed")
        run_query(
            make_conninfo(source.uri, dbname="seed"), "CREATE TABLE copied (id serial)", insert.format("copied", 5)
        )
        run_query(source.uri, "CREATE DATABASE copy TEMPLATE seed")
        run_query(source.uri, "CREATE TABLE altered (id serial)", insert.format("altered", 5))
        run_query(source.uri, "CREATE UNLOGGED TABLE logged (id serial)", insert.format("logged", 5))
        run_query(source.uri, "ALTER SEQUENCE altered_id_seq START WITH 2", "ALTER TABLE logged SET LOGGED")
        for database, table in tables:
            run_query(make_conninfo(source.uri, dbname=database), insert.format(table, 10))

    def list_reused_ids(uri):
        query = "SELECT id FROM {0}, nextval('{0}_id_seq') WHERE id = nextval"
        results = {table: run_query(make_conninfo(uri, dbname=name), query.format(table)) for name, table in tables}
        return {table: rows for table, rows in results.items() if rows}

    _, source, uri = import_source(context, change_source)
    require_equal("committed IDs that the source issues again", list_reused_ids(source.uri), {})
    assert_equal("committed IDs that the imported database issues again", list_reused_ids(uri), {})


@define_case(timeout_seconds=150)
def check_import_keeps_brin_index_of_database_that_source_copied(context):
    """Trigger: while the import follows it, the source copies a database with a BRIN index. Control: it does so before the copy.

    After the cutover, rows are updated, and the table grows until the index needs its second range-map page.
    """
    insert = "INSERT INTO events SELECT id, id, repeat('x', 500) FROM generate_series({}, {}) id"

    def change_source(source):
        run_query(source.uri, "CREATE DATABASE seed")
        run_query(
            make_conninfo(source.uri, dbname="seed"),
            "CREATE TABLE events (id int, amount int, padding text) WITH (fillfactor = 10, autovacuum_enabled = off)",
            insert.format(1, 1000),
            "CREATE INDEX ON events USING brin (amount) WITH (pages_per_range = 1)",
        )
        run_query(source.uri, "CREATE DATABASE copy TEMPLATE seed")

    def count_updated_rows(uri):
        return try_query(
            make_conninfo(uri, dbname="copy"),
            "UPDATE events SET amount = amount + 1000000 WHERE id <= 100",
            insert.format(1001, 1500),
            "VACUUM events",
            "SET enable_seqscan = off",
            "SELECT count(*) FROM events WHERE amount > 1000000",
        )

    _, source, uri = import_source(context, change_source)
    require_equal("rows of the source's index scan", count_updated_rows(source.uri), [(100,)])
    assert_equal("rows of the imported database's index scan", count_updated_rows(uri), [(100,)])


@define_case(timeout_seconds=150)
def check_import_keeps_unlogged_bloom_index_that_source_created(context):
    """Trigger: while the import follows it, the source creates an unlogged bloom index. Control: it does so before the copy."""

    def change_source(source):
        statements = ("CREATE UNLOGGED TABLE visits (id int)", "CREATE INDEX ON visits USING bloom (id)")
        run_query(source.uri, "CREATE EXTENSION bloom", *statements)

    _, source, uri = import_source(context, change_source)
    require_equal("INSERT on the source", try_query(source.uri, "INSERT INTO visits VALUES (1)"), "INSERT 0 1")
    assert_equal("INSERT on the imported database", try_query(uri, "INSERT INTO visits VALUES (1)"), "INSERT 0 1")


@define_case(timeout_seconds=200)
def check_import_keeps_rows_of_database_whose_template_changes_during_copy(context):
    """Trigger: during the copy, the source creates a database with STRATEGY file_copy, and then empties its template's table.

    Control: STRATEGY wal_log. An import that fails for that reason is repeated.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context)
    seed_uri = make_conninfo(source.uri, dbname="seed")
    run_query(source.uri, "CREATE DATABASE seed")
    run_query(
        seed_uri,
        "CREATE TABLE events (id int, padding text) WITH (fillfactor = 10)",
        "INSERT INTO events SELECT generate_series(1, 10000), repeat('x', 500)",
    )
    connection = context.open_connection(source.uri)
    import_future = start_thread(start_import, cluster, source.uri)
    query = "SELECT pid FROM pg_stat_progress_basebackup WHERE phase = 'streaming database files'"
    rows = wait_until(lambda: run_statement(connection, query), 60, 0.001)
    require_condition(rows, "the base backup was not observed")
    sender = psutil.Process(rows[0][0])
    sender.suspend()
    try:
        [(byte_count,)] = run_statement(connection, "SELECT backup_streamed FROM pg_stat_progress_basebackup")
        require_condition(byte_count < 70_000_000, f"the table may be copied already: {byte_count=}")
        strategy = "file_copy" if context.should_inject_fault else "wal_log"
        run_statement(connection, f"CREATE DATABASE copy TEMPLATE seed STRATEGY {strategy}")
        run_query(seed_uri, "DELETE FROM events", "CHECKPOINT")
    finally:
        sender.resume()
    if "file_copy" in str(import_future.exception(100)):
        start_import(cluster, source.uri)
    cluster.require_command("database", "cutover", "shop")
    rows = try_query(make_conninfo(cluster.get_uri("shop"), dbname="copy"), "SELECT count(*) FROM events")
    assert_equal("rows of the copied database", rows, [(10000,)])


@define_case(timeout_seconds=200)
def check_cutover_notices_source_that_recovered_from_crash(context):
    """Trigger: the import's last record is the checkpoint that ends the source's crash recovery. The source then becomes
    unreachable, and commits.

    Control: it stays reachable.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    # Hint bits and pruning must write no WAL after the recovery.
    source = start_source(context, "--no-data-checksums", wal_keep_size="1GB", autovacuum="off")
    run_query(source.uri, "VACUUM FREEZE")
    start_import(cluster, source.uri)
    source.stop_server("immediate")
    source.start_server()
    has_caught_up = "SELECT flush_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication"
    require_condition(wait_until(lambda: run_query(source.uri, has_caught_up) == [(True,)], 60), "no reconnection")
    port = source.port + context.should_inject_fault
    source.stop_server("immediate")
    source.start_server(port=port)
    run_query(make_conninfo(source.uri, port=port), INSERT_ORDERS)
    cutover = cluster.run_command("database", "cutover", "shop")
    if cutover.exit_code == 0:
        assert_equal("imported rows", try_query(cluster.get_uri("shop"), COUNT_ORDERS), [(200,)])
    else:
        assert_true(context.should_inject_fault and "--force" in str(cutover), f"cutover: {cutover}")


@define_case(timeout_seconds=150)
def check_import_reads_branch_that_options_of_uri_name(context):
    """Trigger: the source is a gateway, and the URI's options name the branch. Control: a stock server without options."""
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--gateways", 1)
    uri = cluster.create_database("source") if context.should_inject_fault else start_source(context).uri
    run_query(uri, "CREATE TABLE notes AS SELECT 1 AS id")
    result = cluster.run_command("database", "import", "shop", "--from", uri, "--cache-size", "32MB", "--cutover")
    assert_true(result.exit_code == 0, f"import: {result}")
    assert_equal("imported rows", try_query(cluster.get_uri("shop"), "TABLE notes"), [(1,)])
