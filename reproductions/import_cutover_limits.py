"""Imports of sources with prepared DDL or without a timeline history file (IMP1, IMP3, IMP8)."""

import re

from psycopg.conninfo import make_conninfo

from .harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    try_query,
    wait_until,
)
from .import_repairs import CREATE_EVENTS
from .operators_import import COUNT_ORDERS, describe_imports, start_import, start_source
from .operators_support import CLUSTER_FLAGS

PREPARE, COMMIT_PREPARED = "PREPARE TRANSACTION 'pending'", "COMMIT PREPARED 'pending'"
INSERT_ITEMS = "INSERT INTO items SELECT FROM generate_series(1, 5)"
REWRITE_SEQUENCE = (INSERT_ITEMS, "ALTER SEQUENCE items_id_seq START WITH 2", INSERT_ITEMS)
LIST_REUSED_IDS = "SELECT id FROM items, nextval('items_id_seq') WHERE id = nextval"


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
