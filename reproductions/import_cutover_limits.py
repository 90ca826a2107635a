"""Imports of sources with prepared DDL or without a timeline history file (IMP1, IMP3, IMP8)."""

from psycopg.conninfo import make_conninfo

from .harness import assert_equal, assert_true, define_case, require_equal, run_query, try_query
from .import_repairs import CREATE_EVENTS
from .operators_import import COUNT_ORDERS, start_import, start_source
from .operators_support import CLUSTER_FLAGS

PREPARE, COMMIT_PREPARED = "PREPARE TRANSACTION 'pending'", "COMMIT PREPARED 'pending'"


@define_case(timeout_seconds=200)
def check_import_continues_sequence_that_prepared_transaction_created(context):
    """Trigger: a transaction that has created, used and rewritten a sequence is prepared when the source shuts down.

    Control: the source commits it before the shutdown. A cutover that names the prepared transaction is correct too.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    insert = "INSERT INTO items SELECT FROM generate_series(1, 5)"
    list_reused_ids = "SELECT id FROM items, nextval('items_id_seq') WHERE id = nextval"
    start_import(cluster, source.uri)
    migration = ("CREATE TABLE items (id serial)", insert, "ALTER SEQUENCE items_id_seq START WITH 2", insert)
    run_query(source.uri, "BEGIN", *migration, PREPARE if context.should_inject_fault else "COMMIT")
    source.stop_server()
    cutover = cluster.run_command("database", "cutover", "shop")
    if context.should_inject_fault and cutover.exit_code != 0 and "prepared transaction" in str(cutover):
        return f"cutover: {cutover}"
    assert_true(cutover.exit_code == 0, f"cutover: {cutover}")
    statements = (COMMIT_PREPARED, list_reused_ids) if context.should_inject_fault else (list_reused_ids,)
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
