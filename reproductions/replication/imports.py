"""`database import` and its cutover."""

import math
import re
import signal
import time
from pathlib import Path

import psutil
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.access import list_accepted_passwords
from reproductions.support.databases import (
    CLUSTER_FLAGS,
    COUNT_ORDERS,
    CREATE_PLAIN_ORDERS,
    FAST_STORAGE_FLAGS,
    INSERT_100_ORDERS,
    wait_for_query,
)
from reproductions.support.moves import assert_change_is_reported
from reproductions.support.replication import (
    build_archive_flags,
    import_database,
    start_import,
    start_source,
    wait_for_archive,
)
from reproductions.support.source_proxy import SourceProxy
from reproductions.support.stock import StockServer, create_shared_directory, start_stock_server

PREPARE, COMMIT_PREPARED = "PREPARE TRANSACTION 'pending'", "COMMIT PREPARED 'pending'"
INSERT_ITEMS = "INSERT INTO items SELECT FROM generate_series(1, 5)"
REWRITE_SEQUENCE = (INSERT_ITEMS, "ALTER SEQUENCE items_id_seq START WITH 2", INSERT_ITEMS)
LIST_REUSED_IDS = "SELECT id FROM items, nextval('items_id_seq') WHERE id = nextval"
CREATE_EVENTS = ("CREATE TABLE events (id int)", "CREATE INDEX ON events USING brin (id)")
IS_INDEX_VALID = "SELECT indisvalid FROM pg_index WHERE indrelid = 'events'::regclass"


@define_case(timeout_seconds=200)
def check_import_continues_sequence_that_prepared_transaction_created(context):
    """Trigger: a transaction that has created, used and rewritten a sequence is prepared when the source shuts down.

    Control: the source commits it before the shutdown. A cutover that names the prepared transaction is correct too.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    start_import(cluster, source.uri)
    migration = ("CREATE TABLE items (id serial)", *REWRITE_SEQUENCE)
    run_query(source.uri, "BEGIN", *migration, PREPARE if context.should_inject_fault else "COMMIT")
    source.stop_server()
    cutover = cluster.run_command("database", "cutover", "shop")
    if context.should_inject_fault and cutover.exit_code != 0 and "prepared transaction" in str(cutover):
        return f"cutover: {cutover}"
    assert_true(cutover.exit_code == 0, f"cutover: {cutover}")
    statements = (COMMIT_PREPARED, LIST_REUSED_IDS) if context.should_inject_fault else (LIST_REUSED_IDS,)
    source.start_server()
    require_equal("committed IDs that the source issues again", run_query(source.uri, *statements), [])
    assert_equal("committed IDs that are issued again", try_query(cluster.get_uri("shop"), *statements), [])


@define_case(timeout_seconds=200)
def check_cutover_finishes_with_prepared_drop_of_copied_brin_index(context):
    """Trigger: the source copies a BRIN index during the import, and a prepared transaction drops its table.

    Control: the drop is committed. After a failed cutover the source commits it, and the cutover is repeated.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    start_import(cluster, source.uri)
    run_query(source.uri, "CREATE DATABASE seed")
    run_query(make_conninfo(source.uri, dbname="seed"), *CREATE_EVENTS)
    run_query(source.uri, "CREATE DATABASE tenant TEMPLATE seed")
    tenant_uri = make_conninfo(source.uri, dbname="tenant")
    run_query(tenant_uri, "BEGIN", "DROP TABLE events", PREPARE if context.should_inject_fault else "COMMIT")
    cutover = cluster.run_command("database", "cutover", "shop")
    if context.should_inject_fault and cutover.exit_code != 0:
        run_query(tenant_uri, COMMIT_PREPARED)
        forced_cutover = cluster.run_command("database", "cutover", "shop", "--force")
        assert_true(forced_cutover.exit_code == 0, f"cutover: {cutover}; cutover --force: {forced_cutover}")
    assert_equal("imported rows", try_query(cluster.get_uri("shop"), COUNT_ORDERS), [(100,)])


@define_case(timeout_seconds=200)
def check_import_reads_promoted_source_without_history_file(context):
    """Trigger: the source is on timeline 2, and its pg_wal no longer has that timeline's history file.

    Control: it has the file. A refusal before the copy is correct too.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context)
    source.stop_server()
    (source.data_directory / "standby.signal").touch()
    source.start_server()
    require_equal("pg_promote", run_query(source.uri, "SELECT pg_promote()"), [(True,)])
    # The segment in which the timeline began cannot be read without the history file.
    run_query(source.uri, "SELECT pg_switch_wal()")
    source.stop_server()
    if context.should_inject_fault:
        (source.data_directory / "pg_wal" / "00000002.history").unlink()
    source.start_server()
    result = cluster.run_command(
        "database", "import", "shop", "--from", source.uri, "--cache-size", "32MB", "--cutover"
    )
    if (
        context.should_inject_fault
        and result.exit_code == 3
        and not cluster.require_command("database", "list-imports")
    ):
        return f"import: {result}"
    assert_true(result.exit_code == 0, f"import: {result}")
    assert_equal("imported rows", try_query(cluster.get_uri("shop"), COUNT_ORDERS), [(100,)])


def describe_imports(cluster):
    return cluster.require_command("database", "list-imports")


@define_case(timeout_seconds=200)
def check_cutover_from_stopped_source_with_prepared_ddl_can_be_repeated(context):
    """A cutover that prepared DDL would block is refused while the import can still follow its source.

    Trigger: the source shuts down with a prepared rewrite of a sequence, and later with a prepared rename of that database.
    Control: it commits both.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    run_query(source.uri, "CREATE DATABASE sales")
    sales_uri = make_conninfo(source.uri, dbname="sales")
    run_query(sales_uri, "CREATE TABLE items (id serial)")
    start_import(cluster, source.uri)

    def stop_source():
        # The import must be connected to see the shutdown.
        is_streaming = "SELECT FROM pg_stat_replication WHERE state = 'streaming'"
        require_condition(wait_until(lambda: run_query(source.uri, is_streaming), 60), "the import does not follow")
        source.stop_server()
        has_noticed = wait_until(lambda: "connection_error': '" in str(describe_imports(cluster)), 60)
        require_condition(has_noticed, f"imports: {describe_imports(cluster)}")

    for uri, statements in ((sales_uri, REWRITE_SEQUENCE), (source.uri, ["ALTER DATABASE sales RENAME TO renamed"])):
        run_query(uri, "BEGIN", *statements, PREPARE if context.should_inject_fault else "COMMIT")
        if context.should_inject_fault:
            stop_source()
            cutover = cluster.run_command("database", "cutover", "shop")
            assert_true(cutover.exit_code == 3 and "start the source" in str(cutover.error), f"cutover: {cutover}")
            source.start_server(max_prepared_transactions=2)
            run_query(uri, COMMIT_PREPARED)
            has_resumed = wait_until(lambda: "connection_error': '" not in str(describe_imports(cluster)), 60)
            require_condition(has_resumed, f"imports: {describe_imports(cluster)}")
    # A prepared transaction without DDL is no obstacle.
    run_query(make_conninfo(source.uri, dbname="renamed"), "BEGIN", INSERT_ITEMS, PREPARE)
    stop_source()
    cutover = cluster.run_command("database", "cutover", "shop")
    assert_true(cutover.exit_code == 0, f"cutover: {cutover}")
    uri = make_conninfo(cluster.get_uri("shop"), dbname="renamed")
    assert_equal("committed IDs that are issued again", try_query(uri, COMMIT_PREPARED, LIST_REUSED_IDS), [])


@define_case(timeout_seconds=300)
def check_forced_cutover_finishes_with_prepared_ddl(context):
    """A cutover whose repairs are blocked says so, and can still be finished without the source.

    Trigger: a prepared transaction rewrites a sequence, and drops a copied BRIN index. Control: it has committed.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    start_import(cluster, source.uri)
    run_query(source.uri, "CREATE DATABASE seed")
    run_query(make_conninfo(source.uri, dbname="seed"), *CREATE_EVENTS, "CREATE SEQUENCE locked")
    run_query(source.uri, "CREATE DATABASE tenant TEMPLATE seed")
    tenant_uri = make_conninfo(source.uri, dbname="tenant")
    run_query(tenant_uri, "CREATE TABLE items (id serial)", *REWRITE_SEQUENCE)
    ending = PREPARE if context.should_inject_fault else "COMMIT"
    run_query(tenant_uri, "BEGIN", "DROP TABLE events", "ALTER SEQUENCE locked RESTART", ending)
    cutover = cluster.run_command("database", "cutover", "shop", "--force")
    if context.should_inject_fault:
        assert_true(cutover.exit_code == 1 and "prepared transaction" in str(cutover.error), f"cutover: {cutover}")
        source.stop_server()
        cutover = cluster.run_command("database", "cutover", "shop", "--force")
    assert_true(cutover.exit_code == 0, f"last cutover: {cutover}")
    uri = make_conninfo(cluster.get_uri("shop"), dbname="tenant")
    assert_equal("IDs that an unlocked sequence issues again", try_query(uri, LIST_REUSED_IDS), [])


@define_case(timeout_seconds=200)
def check_cutover_repairs_database_without_plpgsql(context):
    """Trigger: a database whose sequence the source rewrites during the import has dropped `plpgsql`. Control: it has it."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context)
    if context.should_inject_fault:
        run_query(source.uri, "DROP EXTENSION plpgsql")
    start_import(cluster, source.uri)
    run_query(source.uri, "CREATE TABLE items (id serial)", *REWRITE_SEQUENCE)
    cutover = cluster.run_command("database", "cutover", "shop")
    assert_true(cutover.exit_code == 0, f"cutover: {cutover}")
    uri, list_languages = cluster.get_uri("shop"), "SELECT lanname FROM pg_language ORDER BY 1"
    assert_equal("committed IDs that are issued again", try_query(uri, LIST_REUSED_IDS), [])
    assert_equal("languages", run_query(uri, list_languages), run_query(source.uri, list_languages))


@define_case(timeout_seconds=150)
def check_import_refuses_missing_library_of_closed_database(context):
    """Trigger: a database that allows no connections uses a library that no compute host has. Control: it allows them."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context)
    run_query(source.uri, "CREATE DATABASE seed")
    # Only the catalog entry matters, and CREATE FUNCTION would load the library.
    rename_library = "UPDATE pg_proc SET probin = '$libdir/absent' WHERE proname = 'plpgsql_validator'"
    run_query(make_conninfo(source.uri, dbname="seed"), rename_library)
    run_query(source.uri, f"ALTER DATABASE seed ALLOW_CONNECTIONS {not context.should_inject_fault}")
    result = cluster.run_command("database", "import", "shop", "--from", source.uri, "--cache-size", "32MB")
    assert_true(result.exit_code == 3 and "absent" in str(result.error), f"import: {result}")


@define_case(timeout_seconds=150)
def check_import_ignores_dead_function_rows_of_closed_database(context):
    """Trigger: a database without connections has a rewritten `pg_proc` with live and dead rows. Control: it allows them."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context)
    run_query(source.uri, "CREATE DATABASE seed")

    def create_function(name):
        return (
            f"CREATE FUNCTION {name}(a int, b text DEFAULT '{'x' * 5000}', OUT c int) "
            "LANGUAGE c AS '$libdir/plpgsql', 'plpgsql_validator'; "
            f"UPDATE pg_proc SET probin = 'absent_{name}' WHERE proname = '{name}'"
        )

    run_query(
        make_conninfo(source.uri, dbname="seed"),
        *(create_function("frozen"), "VACUUM (FULL, FREEZE) pg_proc"),
        *(create_function("dropped"), "DROP FUNCTION dropped"),
        *(create_function("kept"), "BEGIN", "DROP FUNCTION kept", create_function("aborted"), "ROLLBACK"),
        create_function("recent"),
    )
    run_query(source.uri, f"ALTER DATABASE seed ALLOW_CONNECTIONS {not context.should_inject_fault}")
    result = cluster.run_command("database", "import", "shop", "--from", source.uri, "--cache-size", "32MB")
    assert_equal(
        f"missing libraries in {result}", re.findall(r"absent_(\w+)", str(result.error)), ["frozen", "kept", "recent"]
    )
    run_query(source.uri, "ALTER DATABASE seed ALLOW_CONNECTIONS true")
    run_query(make_conninfo(source.uri, dbname="seed"), "DROP FUNCTION frozen, kept, recent")
    run_query(source.uri, f"ALTER DATABASE seed ALLOW_CONNECTIONS {not context.should_inject_fault}")
    start_import(cluster, source.uri)
    cutover = cluster.run_command("database", "cutover", "shop")
    assert_true(cutover.exit_code == 0, f"cutover: {cutover}")


@define_case(timeout_seconds=600)
def check_cutover_finishes_with_prepared_rename_of_copied_database(context):
    """Trigger: the source copies a database with a BRIN index during the import, and a prepared transaction renames it.

    Control: the rename is committed. After a failed cutover the source commits it, and the cutover is repeated.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    start_import(cluster, source.uri)
    run_query(source.uri, "CREATE DATABASE seed")
    run_query(make_conninfo(source.uri, dbname="seed"), *CREATE_EVENTS)
    run_query(source.uri, "CREATE DATABASE tenant TEMPLATE seed")
    ending = "PREPARE TRANSACTION 'pending'" if context.should_inject_fault else "COMMIT"
    run_query(source.uri, "BEGIN", "ALTER DATABASE tenant RENAME TO customer", ending)
    cutover = cluster.run_command("database", "cutover", "shop", timeout_seconds=250)
    if context.should_inject_fault and cutover.exit_code != 0:
        run_query(source.uri, "COMMIT PREPARED 'pending'")
        forced_cutover = cluster.run_command("database", "cutover", "shop", "--force", timeout_seconds=250)
        assert_true(forced_cutover.exit_code == 0, f"cutover: {cutover}; cutover --force: {forced_cutover}")
    assert_equal("imported rows", try_query(cluster.get_uri("shop"), COUNT_ORDERS), [(100,)])


def import_with_tenant(context):
    """Return the cluster and the source's URI of the database `tenant`, which only the trigger creates during the import."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    if context.should_inject_fault:
        start_import(cluster, source.uri)
    run_query(source.uri, "CREATE DATABASE tenant")
    if not context.should_inject_fault:
        start_import(cluster, source.uri)
    return cluster, make_conninfo(source.uri, dbname="tenant")


def finish_cutover(cluster):
    """Return the imported URI of the database `tenant`. A failed cutover is repeated as docs/import.md describes."""
    result = cluster.run_command("database", "cutover", "shop")
    if result.exit_code != 0:
        forced_result = cluster.run_command("database", "cutover", "shop", "--force")
        assert_true(forced_result.exit_code == 0, f"cutover: {result}; cutover --force: {forced_result}")
    return make_conninfo(cluster.get_uri("shop"), dbname="tenant")


@define_case(timeout_seconds=200)
def check_cutover_finishes_with_prepared_insert_in_new_database(context):
    """Trigger: a database that the source created during the import has a prepared INSERT into a table with a BRIN index.

    Control: the source created the database before the import.
    """
    cluster, source_uri = import_with_tenant(context)
    run_query(source_uri, *CREATE_EVENTS, "BEGIN", "INSERT INTO events VALUES (1)", "PREPARE TRANSACTION 'pending'")
    assert_equal("rows", try_query(finish_cutover(cluster), "COMMIT PREPARED 'pending'", "TABLE events"), [(1,)])


@define_case(timeout_seconds=200)
def check_cutover_finishes_with_temporary_brin_index_in_new_database(context):
    """Trigger: an idle session has a temporary table with a BRIN index, in a database that was created during the import.

    Control: the source created the database before the import.
    """
    cluster, source_uri = import_with_tenant(context)
    connection = context.open_connection(source_uri)
    run_statement(connection, "CREATE TEMPORARY TABLE staging (id int); CREATE INDEX ON staging USING brin (id)")
    assert_equal("query", try_query(finish_cutover(cluster), "SELECT 1"), [(1,)])


@define_case(timeout_seconds=200)
def check_import_repairs_database_whose_creation_spans_its_start(context):
    """Trigger: the source's CREATE DATABASE begins before the import's base backup, and ends after it.

    Control: it ends before the import starts. A signal holds the statement, as a large template would.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context)
    insert_ids = "INSERT INTO copied SELECT FROM generate_series(1, {})"
    insert_events = "INSERT INTO events SELECT id, id, repeat('x', 500) FROM generate_series({}, {}) id"
    run_query(source.uri, "CREATE DATABASE seed")
    run_query(
        make_conninfo(source.uri, dbname="seed"),
        "CREATE TABLE ballast WITH (fillfactor = 10) AS SELECT generate_series(1, 100000)",
        "VACUUM FULL pg_class",
        "CREATE TABLE copied (id serial)",
        insert_ids.format(5),
        "CREATE TABLE events (id int, amount int, padding text) WITH (fillfactor = 10, autovacuum_enabled = off)",
        insert_events.format(1, 1000),
        "CREATE INDEX ON events USING brin (amount) WITH (pages_per_range = 1)",
    )
    run_query(source.uri, "ALTER DATABASE seed ALLOW_CONNECTIONS false")
    connection, directory = context.open_connection(source.uri), source.data_directory / "base" / "90000"
    backend = psutil.Process(connection.info.backend_pid)
    creation = start_thread(run_statement, connection, "CREATE DATABASE tenant TEMPLATE seed OID 90000")
    if context.should_inject_fault:
        require_condition(wait_until((directory / "pg_filenode.map").exists, 30, 0), "no copy was observed")

        def suspend_without_locks():
            backend.resume()
            time.sleep(0.001)
            backend.suspend()
            statements = ("SELECT pg_switch_wal()", "CHECKPOINT")
            return try_query(source.uri, *statements, timeout_seconds=1) == "CHECKPOINT"

        try:
            require_condition(wait_until(suspend_without_locks, 40, 0), "the backend always held a lock")
            require_condition(not creation.done(), "CREATE DATABASE has finished")
            start_import(cluster, source.uri)
        finally:
            backend.resume()
    creation.result(60)
    if not context.should_inject_fault:
        start_import(cluster, source.uri)
    source_uri = make_conninfo(source.uri, dbname="tenant")
    run_query(source_uri, insert_ids.format(10))

    def read_state(uri):
        reused_ids = try_query(uri, "SELECT id FROM copied, nextval('copied_id_seq') WHERE id = nextval")
        updated_rows = try_query(
            uri,
            "UPDATE events SET amount = amount + 1000000 WHERE id <= 100",
            insert_events.format(1001, 1500),
            "VACUUM events",
            "SET enable_seqscan = off",
            "SELECT count(*) FROM events WHERE amount > 1000000",
        )
        return reused_ids, updated_rows

    uri, description = finish_cutover(cluster), "reused IDs, and rows of the BRIN scan"
    require_equal(f"the source's {description}", read_state(source_uri), ([], [(100,)]))
    assert_equal(description, read_state(uri), ([], [(100,)]))


@define_case(timeout_seconds=200)
def check_import_continues_sequence_that_prepared_transaction_rewrote(context):
    """Trigger: a transaction that has rewritten a sequence and taken five IDs is still prepared at the cutover.

    Control: the source commits it before the cutover. A refusal that names the cause is followed.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    insert, commit = "INSERT INTO items SELECT FROM generate_series(1, 5)", "COMMIT PREPARED 'pending'"
    list_reused_ids = "SELECT id FROM items, nextval('items_id_seq') WHERE id = nextval"
    run_query(source.uri, "CREATE TABLE items (id serial)")
    start_import(cluster, source.uri)
    run_query(source.uri, insert)
    run_query(source.uri, "BEGIN", "ALTER SEQUENCE items_id_seq START WITH 2", insert, "PREPARE TRANSACTION 'pending'")
    if not context.should_inject_fault:
        run_query(source.uri, commit)
    statements = (commit, list_reused_ids) if context.should_inject_fault else (list_reused_ids,)
    cutover = cluster.run_command("database", "cutover", "shop")
    if context.should_inject_fault and cutover.exit_code == 3 and "prepared transaction" in str(cutover):
        run_query(source.uri, commit)
        statements, cutover = (list_reused_ids,), cluster.run_command("database", "cutover", "shop")
    assert_true(cutover.exit_code == 0, f"cutover: {cutover}")
    require_equal("committed IDs that the source issues again", run_query(source.uri, *statements), [])
    assert_equal("committed IDs that are issued again", try_query(cluster.get_uri("shop"), *statements), [])


@define_case(timeout_seconds=200)
def check_cutover_finishes_with_locked_copy_of_brin_index(context):
    """Trigger: the source copies a BRIN index during the import, and a prepared INSERT locks its table.

    Control: the INSERT is committed.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    start_import(cluster, source.uri)
    run_query(source.uri, "CREATE DATABASE seed")
    run_query(make_conninfo(source.uri, dbname="seed"), *CREATE_EVENTS)
    run_query(source.uri, "CREATE DATABASE tenant TEMPLATE seed")
    end = "PREPARE TRANSACTION 'pending'" if context.should_inject_fault else "COMMIT"
    run_query(make_conninfo(source.uri, dbname="tenant"), "BEGIN", "INSERT INTO events VALUES (1)", end)
    uri = finish_cutover(cluster)
    if context.should_inject_fault:
        run_query(uri, "COMMIT PREPARED 'pending'")
    assert_equal("indisvalid", run_query(uri, IS_INDEX_VALID), [(not context.should_inject_fault,)])
    scan = ("INSERT INTO events VALUES (2)", "SET enable_seqscan = off", "SELECT count(*) FROM events WHERE id > 0")
    assert_equal("rows", try_query(uri, *scan), [(2,)])
    assert_equal("rows after REINDEX", try_query(uri, "REINDEX TABLE events", *scan), [(3,)])
    assert_equal("indisvalid after REINDEX", run_query(uri, IS_INDEX_VALID), [(True,)])


@define_case(timeout_seconds=150)
def check_import_admits_no_role_through_quoted_keyword_in_name_file(context):
    """Trigger: the quoted role name "all" is in an @file of pg_hba.conf. Control: it is in pg_hba.conf itself."""
    cluster, source_uri = context.start_cluster(), start_stock_server(context)
    run_query(source_uri, "ALTER ROLE postgres PASSWORD 'secret'", "CREATE ROLE outsider LOGIN PASSWORD 'secret'")
    data_directory = Path(run_query(source_uri, "SHOW data_directory")[0][0])
    (data_directory / "roles").write_text('"all"\n')
    (data_directory / "roles").chmod(0o644)
    roles = "@roles" if context.should_inject_fault else '"all"'
    (data_directory / "pg_hba.conf").write_text(
        f"host all,replication postgres 127.0.0.1/32 trust\nhost all {roles} 127.0.0.1/32 scram-sha-256\n"
    )
    run_query(source_uri, "SELECT pg_reload_conf()")

    def is_outsider_rejected(uri):
        return isinstance(try_query(make_conninfo(uri, user="outsider", password="secret"), "SELECT 1"), QueryFailure)

    require_condition(wait_until(lambda: is_outsider_rejected(source_uri), 10), "the source admits the role outsider")
    result = cluster.run_command("database", "import", "shop", "--from", source_uri.replace("@", ":secret@"))
    if result.exit_code == REFUSED_EXIT_CODE:
        return str(result)
    require_equal("exit code of the import", result.exit_code, 0)
    cluster.require_command("database", "cutover", "shop")
    assert_true(is_outsider_rejected(cluster.get_uri("shop")), "the imported database admits the role outsider")
    return None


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
    [(path,)] = run_query(seed_uri, "SELECT pg_relation_filepath('events')")
    proxy = SourceProxy(context, source, 0)
    import_future = start_thread(start_import, cluster, proxy.uri)
    proxy.advance_copy(50)
    require_condition(path not in str(proxy.indexes_by_read), f"the table at {path=} is copied already")
    strategy = "file_copy" if context.should_inject_fault else "wal_log"
    run_query(source.uri, f"CREATE DATABASE copy TEMPLATE seed STRATEGY {strategy}")
    run_query(seed_uri, "DELETE FROM events", "CHECKPOINT")
    proxy.set_read_limit(math.inf)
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
    has_caught_up = "SELECT write_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication"
    require_condition(wait_until(lambda: run_query(source.uri, has_caught_up) == [(True,)], 60), "no reconnection")
    port = source.port + context.should_inject_fault
    source.stop_server("immediate")
    source.start_server(port=port)
    run_query(make_conninfo(source.uri, port=port), INSERT_100_ORDERS)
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


def can_log_in(uri):
    return try_query(make_conninfo(uri, user="guest", password="secret"), "SELECT 1") == [(1,)]


def import_name_file(context, contents):
    """Return the cluster and the import's result. The source admits only postgres and the roles in `contents`."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), StockServer(context).create_data_directory()
    (source.data_directory / "roles").write_bytes(contents)
    rules = [f"host all {roles} 127.0.0.1/32 scram-sha-256\n" for roles in ("postgres", "@roles")]
    (source.data_directory / "pg_hba.conf").write_text("".join(rules))
    run_query(source.start_server().uri, "CREATE ROLE guest LOGIN PASSWORD 'secret'")
    require_equal("login on the source", can_log_in(source.uri), False)
    return cluster, cluster.run_command("database", "import", "shop", "--from", source.uri, "--cutover")


@define_case(timeout_seconds=150)
def check_import_admits_no_role_through_keyword_with_unclosed_quote(context):
    """Trigger: the file has `"all`, whose quote PostgreSQL closes at the end of the line. Control: it has `"all"`."""
    cluster, result = import_name_file(context, b'"all\n' if context.should_inject_fault else b'"all"\n')
    if result.exit_code != REFUSED_EXIT_CODE:
        require_equal("exit code of the import", result.exit_code, 0)
        assert_equal("login on the imported database", can_log_in(cluster.get_uri("shop")), False)


@define_case(timeout_seconds=150)
def check_import_accepts_latin1_comment_in_name_file(context):
    """Trigger: a comment in the file is Latin-1. Control: it is UTF-8."""
    encoding = "latin1" if context.should_inject_fault else "utf8"
    _, result = import_name_file(context, "staff # M\u00fcller\n".encode(encoding))
    assert_true(result.exit_code == 0, f"import: {result}")


@define_case(timeout_seconds=200)
def check_imported_database_keeps_timeline_history_of_promoted_source(context):
    """Trigger: the source was promoted between its base backup and the import. Control: before that base backup."""
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    flags = build_archive_flags(archive_directory)
    source = start_source(context, archive_mode="on", archive_command=flags[-1].split("=", 1)[1])
    backup = StockServer(context, 1)
    if context.should_inject_fault:
        backup.copy_base_backup(source.uri, "--wal-method=none")
    source.stop_server()
    (source.data_directory / "standby.signal").touch()
    run_query(source.start_server().uri, "SELECT pg_promote()", INSERT_100_ORDERS)
    if not context.should_inject_fault:
        backup.copy_base_backup(source.uri, "--wal-method=none")
    start_import(cluster, source.uri, *flags)
    source.stop_server()
    cluster.require_command("database", "cutover", "shop")
    uri = cluster.get_uri("shop")
    run_query(uri, INSERT_100_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory), "archiving has stopped")
    # A hot standby would pause at the higher max_connections of the imported server.
    backup.recover_from_archive(archive_directory, hot_standby="off")
    histories = {path.name: path.read_text() for path in sorted(archive_directory.glob("*.history"))}
    description = f"recovered rows ({backup.read_errors()}; {histories=})"
    assert_equal(description, try_query(backup.uri, COUNT_ORDERS), [(300,)])


@define_case(timeout_seconds=150)
def check_password_rotation_applies_to_imported_base_backup(context):
    """Trigger: the import's source is a base backup of a database that had one `rotate-password`. Control: it had none."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("original")
    if context.should_inject_fault:
        cluster.require_command("database", "rotate-password", "original")
    uri = cluster.get_uri("original")
    password = conninfo_to_dict(uri)["password"]
    source = StockServer(context).copy_base_backup(uri).start_server()
    previous_uri = import_database(
        cluster, "shop", f"postgresql://postgres:{password}@127.0.0.1:{source.port}/postgres"
    )
    require_equal("login before the rotation", try_query(previous_uri, "SELECT 1"), [(1,)])
    cluster.require_command("database", "rotate-password", "shop")
    results = [try_query(uri, "SELECT 1") for uri in (previous_uri, cluster.get_uri("shop", "writes"))]
    assert_true(
        isinstance(results[0], QueryFailure) and results[1] == [(1,)],
        f"after rotate-password exited with 0, the previous URI gives {results[0]} and the new one {results[1]}",
    )


@define_case(timeout_seconds=150)
def check_refused_cutover_of_import_command_reports_the_copy(context):
    """Trigger: prepared DDL refuses the last step of `database import --cutover`. Control: the DDL is committed."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    start_import(cluster, source.uri)
    ending = PREPARE if context.should_inject_fault else "COMMIT"
    run_query(source.uri, "CREATE TABLE items (id serial)", "BEGIN", *REWRITE_SEQUENCE, ending)
    result = cluster.run_command("database", "import", "shop", "--from", source.uri, "--cutover")
    assert_change_is_reported(context, result, "copied shop")


@define_case(timeout_seconds=150)
def check_gc_succeeds_after_import(context):
    """Trigger: the source commits between the copy and the cutover. Control: the retention has passed since then."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), StockServer(context).create_data_directory().start_server()
    retention = "30d" if context.should_inject_fault else "1s"
    cluster.require_command("database", "import", "shop", "--from", source.uri, "--retention", retention)
    run_query(source.uri, CREATE_PLAIN_ORDERS, "INSERT INTO orders SELECT generate_series(1, 600000)")
    cluster.require_command("database", "cutover", "shop")
    time.sleep(3)
    for _ in range(3):
        run_query(cluster.get_uri("shop"), INSERT_100_ORDERS)
        result = cluster.run_command("gc", "shop")
        assert_true(result.exit_code == 0, f"gc with retention={retention}: {result}")


@define_case(timeout_seconds=150)
def check_import_survives_the_removal_of_its_agent(context):
    """Trigger: `node remove` of the compute agent that follows an import's source, and then a stop of its process.

    Control: the other agent is removed. A drain that is refused or keeps waiting is correct too.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    import_node = start_import(cluster, source.uri)["node"]
    agents = cluster.list_nodes("compute-agent")
    node = next(name for name in agents if (name == import_node) == context.should_inject_fault)
    removal = cluster.run_command("node", "remove", node, timeout_seconds=75)
    if removal.exit_code != 0:
        return f"node remove: {removal}"
    cluster.require_command("cluster", "stop-node", node)
    run_query(source.uri, INSERT_100_ORDERS)
    time.sleep(3)
    cutover = cluster.run_command("database", "cutover", "shop")
    assert_true(cutover.exit_code == 0, f"node remove: {removal}; cutover: {cutover}")
    assert_equal("imported rows", try_query(cluster.get_uri("shop"), COUNT_ORDERS), [(200,)])
    return f"cutover: {cutover}"


@define_case(timeout_seconds=150)
def check_cutover_needs_only_one_wal_sender(context):
    """Trigger: the source has exactly the one free WAL sender that the requirements name.

    Control: it has two. A refusal before the copy is correct too.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    source = start_source(context, max_wal_senders=1 if context.should_inject_fault else 2)
    result = cluster.run_command("database", "import", "shop", "--from", source.uri, "--cache-size", "32MB")
    if result.exit_code == 3:
        return f"import: {result}"
    require_condition(result.exit_code == 0, f"import: {result}")
    cutover = cluster.run_command("database", "cutover", "shop")
    assert_true(cutover.exit_code == 0, f"cutover: {cutover}")
    assert_equal("imported rows", try_query(cluster.get_uri("shop"), COUNT_ORDERS), [(100,)])
    return f"cutover: {cutover}"


@define_case(timeout_seconds=150)
def check_cutover_has_the_commits_of_a_restarted_source(context):
    """Trigger: the source restarts cleanly, and then refuses the import's connections because it has no free WAL
    sender. It acknowledges more commits before the cutover.

    Control: it has free WAL senders. A cutover that fails is correct too.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    start_import(cluster, source.uri)
    source.stop_server()
    source.start_server(max_wal_senders=0 if context.should_inject_fault else 10)
    run_query(source.uri, INSERT_100_ORDERS)
    time.sleep(2)
    imports = describe_imports(cluster)
    cutover = cluster.run_command("database", "cutover", "shop")
    if cutover.exit_code != 0 and context.should_inject_fault:
        return f"cutover: {cutover}"
    rows = try_query(cluster.get_uri("shop"), COUNT_ORDERS)
    assert_equal(f"rows after cutover with {cutover} and imports={imports}", rows, run_query(source.uri, COUNT_ORDERS))
    return f"rows={rows}"


@define_case(timeout_seconds=150)
def check_import_of_a_source_with_large_wal_segments_starts(context):
    """Trigger: the source has WAL segments of 64 MB.

    Control: they have 16 MB. A refusal before the copy is correct too.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    source = start_source(context, f"--wal-segsize={64 if context.should_inject_fault else 16}")
    result = cluster.run_command("database", "import", "shop", "--from", source.uri, "--cache-size", "32MB")
    if result.exit_code == 3:
        return f"import: {result}"
    cutover = cluster.run_command("database", "cutover", "shop")
    assert_true(cutover.exit_code == 0, f"import: {result}; cutover: {cutover}")
    assert_equal("imported rows", try_query(cluster.get_uri("shop"), COUNT_ORDERS), [(100,)])
    return f"cutover: {cutover}"


@define_case(timeout_seconds=150)
def check_import_has_rows_that_the_source_loaded_with_minimal_wal(context):
    """Trigger: while an import follows it, the source restarts with wal_level=minimal for a bulk load, and then
    restarts with wal_level=replica.

    Control: the load runs with wal_level=replica. An import that fails is correct too, as a stock standby does.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    start_import(cluster, source.uri)
    source.stop_server()
    source.start_server(wal_level="minimal" if context.should_inject_fault else "replica", max_wal_senders=0)
    run_query(source.uri, "CREATE TABLE parcels AS SELECT generate_series(1, 200000) AS id")
    source.stop_server()
    source.start_server(wal_level="replica", max_wal_senders=10)
    time.sleep(3)
    cutover = cluster.run_command("database", "cutover", "shop")
    if cutover.exit_code != 0 and context.should_inject_fault:
        return f"cutover: {cutover}"
    rows = try_query(cluster.get_uri("shop"), "SELECT count(*) FROM parcels")
    assert_equal(f"rows after cutover with {cutover}", rows, [(200000,)])
    return f"rows={rows}"


@define_case(timeout_seconds=150)
def check_import_refuses_a_source_that_cannot_stream_its_wal(context):
    """Trigger: the source has wal_level=minimal, no WAL sender or no replication slot. Control: it has all three."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context)
    usable_settings = {"wal_level": "replica", "max_wal_senders": 10, "max_replication_slots": 10}
    faults = [{"wal_level": "minimal", "max_wal_senders": 0}, {"max_wal_senders": 0}, {"max_replication_slots": 0}]
    for settings in faults if context.should_inject_fault else [{}]:
        source.stop_server()
        source.start_server(**usable_settings | settings)
        result = cluster.run_command("database", "import", "shop", "--from", source.uri, "--cache-size", "32MB")
        assert_equal(f"exit code with {settings=} ({result})", result.exit_code, 3 if settings else 0)


@define_case(timeout_seconds=150)
def check_cutover_notices_a_restarted_source_that_has_stopped_again(context):
    """Trigger: the source shuts down cleanly, restarts without a WAL sender, commits, and shuts down again.

    Only --force may then cut over. Control: it does not restart.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    start_import(cluster, source.uri)
    source.stop_server()
    if context.should_inject_fault:
        source.start_server(max_wal_senders=0)
        run_query(source.uri, INSERT_100_ORDERS)
        require_condition(wait_until(lambda: "max_wal_senders" in str(describe_imports(cluster)), 60), "no refusal")
        source.stop_server()
        cutover = cluster.run_command("database", "cutover", "shop")
        assert_true(cutover.exit_code != 0, f"cutover without the last 100 rows: {cutover}")
        source.start_server()
    cluster.require_command("database", "cutover", "shop", *["--force"] * context.should_inject_fault)
    assert_equal("imported rows", try_query(cluster.get_uri("shop"), COUNT_ORDERS), [(100,)])


@define_case(timeout_seconds=150)
def check_refused_cutover_stores_no_setting(context):
    """Trigger: `database cutover --set` is refused, because the copy is not complete.

    The source's checkpointer is paused, which delays the copy. Control: no --set.
    """
    cluster, source_uri = context.start_cluster(*FAST_STORAGE_FLAGS), start_stock_server(context)
    run_query(source_uri, "ALTER ROLE postgres PASSWORD 'source'")
    checkpointer_rows = run_query(source_uri, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
    checkpointers = [psutil.Process(pid) for (pid,) in checkpointer_rows]
    context.callback(send_signal, checkpointers, signal.SIGCONT)
    send_signal(checkpointers, signal.SIGSTOP)
    source_uri = source_uri.replace("postgres@", "postgres:source@")
    copy = start_thread(cluster.run_command, "database", "import", "shop", "--from", source_uri, "--cache-size", "32MB")
    require_condition(wait_until(lambda: cluster.require_command("database", "list-imports"), 30, 0.01), "no import")
    flags = ["--set", "work_mem=77MB"] if context.should_inject_fault else []
    result = cluster.run_command("database", "cutover", "shop", *flags)
    send_signal(checkpointers, signal.SIGCONT)
    require_equal(f"exit code of {result}", result.exit_code, REFUSED_EXIT_CODE)
    require_equal(f"exit code of {copy.result()}", copy.result().exit_code, 0)
    cluster.require_command("database", "cutover", "shop")
    work_memory = run_query(cluster.get_uri("shop"), "SHOW work_mem")[0][0]
    assert_true(work_memory != "77MB", f"work_mem={work_memory} is the value of the command that got {result}")


@define_case(timeout_seconds=150)
def check_repeated_import_applies_or_refuses_new_options(context):
    """Trigger: `database import` is repeated with a new --access-rules and --retention. Control: only that command."""
    cluster, source_uri = context.start_cluster(*FAST_STORAGE_FLAGS), start_stock_server(context)
    run_query(source_uri, "ALTER ROLE postgres PASSWORD 'source'", "CREATE ROLE dispatch LOGIN PASSWORD 'current'")
    source_uri = source_uri.replace("postgres@", "postgres:source@")
    rules_path = cluster.directory / "access_rules.conf"
    rules_path.write_text("host all dispatch all reject\nhost all all all scram-sha-256\n")
    arguments = ("database", "import", "shop", "--from", source_uri, "--cache-size", "32MB")
    if context.should_inject_fault:
        cluster.require_command(*arguments, "--retention", "1h")
    result = cluster.run_command(*arguments, "--retention", "30d", "--access-rules", rules_path, "--cutover")
    if result.exit_code == 0:
        retention_seconds = cluster.require_command("database", "show", "shop")["retention_seconds"]
        passwords = list_accepted_passwords(cluster.get_uri("shop"), "current")
        assert_equal("retention_seconds, and the rejected role's logins", (retention_seconds, passwords), (2592000, []))


@define_case(timeout_seconds=150)
def check_refused_import_keeps_earlier_copy(context):
    """Trigger: a complete import's agent is down, and the repeated command is refused for a new tablespace.

    Control: the command is not repeated.
    """
    cluster, source_uri = context.start_cluster(*FAST_STORAGE_FLAGS), start_stock_server(context)
    run_query(source_uri, "ALTER ROLE postgres PASSWORD 'source'")
    source_uri = source_uri.replace("postgres@", "postgres:source@")
    arguments = ("database", "import", "shop", "--from", source_uri, "--cache-size", "32MB")
    cluster.require_command(*arguments)
    node = cluster.require_command("database", "list-imports")[0]["node"]
    cluster.kill_node(node)
    require_condition(wait_until(lambda: not cluster.get_registered_nodes()[node]["reachable"], 20), "it is reachable")
    require_condition(
        wait_until(lambda: "unreachable" in str(describe_imports(cluster)), 60), "the import has not failed"
    )
    run_query(source_uri, "SET allow_in_place_tablespaces = on", "CREATE TABLESPACE archive LOCATION ''")
    if context.should_inject_fault and cluster.run_command(*arguments).exit_code != REFUSED_EXIT_CODE:
        return
    import_names = [entry["name"] for entry in cluster.require_command("database", "list-imports")]
    assert_equal("imports after exit code 3", import_names, ["shop"])


@define_case(timeout_seconds=150)
def check_import_from_branch_with_closed_database_succeeds(context):
    """Trigger: a database of the source branch allows no connections. Control: it allows them."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, f"CREATE DATABASE seed ALLOW_CONNECTIONS {not context.should_inject_fault}")
    rules_path = cluster.directory / "rules.conf"
    rules_path.write_text("host all all all scram-sha-256\n")
    flags = ("--from", uri, "--cutover", "--cache-size", "32MB", "--access-rules", rules_path)
    result = cluster.run_command("database", "import", "copy", *flags)
    assert_true(result.exit_code == 0, f"database import: {result}")


@define_case(timeout_seconds=150)
def check_imported_logging_collector_keeps_no_entry_from_log(context):
    """Trigger: the source has logging_collector=on. Control: it is off."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    source = start_source(context, logging_collector="on" if context.should_inject_fault else "off")
    start_import(cluster, source.uri)
    cluster.require_command("database", "cutover", "shop")
    run_query(cluster.get_uri("shop"), "DO $$ BEGIN RAISE LOG 'audit entry %', 4700 + 11; END $$")
    has_entry = wait_until(lambda: "audit entry 4711" in str(cluster.run_command("logs", "shop/main").value), 10)
    assert_true(has_entry, "`branchline logs` lacks the entry")
    result = cluster.run_command("database", "update", "shop", "--set", "logging_collector=on")
    assert_true("managed by Branchline" in str(result.error), f"database update: {result}")
