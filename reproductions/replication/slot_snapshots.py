"""The snapshot that CREATE_REPLICATION_SLOT exports for a consumer's initial copy."""

from reproductions.harness import (
    QueryFailure,
    assert_equal,
    define_case,
    require_equal,
    run_query,
    run_statement,
    try_statement,
)
from reproductions.support.databases import CLUSTER_FLAGS, COUNT_ORDERS, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS
from reproductions.support.sessions import BEGIN_REPORT

COUNT_CHANGES = "SELECT count(*) FROM pg_logical_slot_peek_changes('first', NULL, NULL) WHERE data LIKE 'table%'"


def export_slot_snapshot(context, uri, slot_name):
    """Return the snapshot's name. Its replication connection stays open."""
    connection = context.open_connection(uri, replication="database")
    command = f"CREATE_REPLICATION_SLOT {slot_name} LOGICAL test_decoding (SNAPSHOT 'export')"
    return run_statement(connection, command)[0][2]


@define_case(timeout_seconds=90)
def check_initial_copy_imports_no_snapshot_of_another_slot_after_swap(context):
    """A consumer's worker imports its slot's snapshot after another consumer has created a slot.

    Trigger: a swap separates the two slots. Control: none does.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop", "--set", "wal_level=logical")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS)
    worker = context.open_connection(uri)
    first_name = export_slot_snapshot(context, uri, "first")
    run_query(uri, INSERT_100_ORDERS)
    if context.should_inject_fault:
        cluster.require_command("swap", "shop")
    second_name = export_slot_snapshot(context, uri, "second")
    require_equal("changes of the first slot", run_query(uri, COUNT_CHANGES), [(100,)])
    second_rows = run_query(uri, BEGIN_REPORT, f"SET TRANSACTION SNAPSHOT '{second_name}'", COUNT_ORDERS)
    assert_equal("rows in the second slot's snapshot", second_rows, [(200,)])
    run_statement(worker, BEGIN_REPORT)
    result = try_statement(worker, f"SET TRANSACTION SNAPSHOT '{first_name}'")
    if isinstance(result, QueryFailure) and context.should_inject_fault:
        return f"the import failed: {result}"
    assert_equal(f"rows in {first_name=}, beside {second_name=}", run_statement(worker, COUNT_ORDERS), [(100,)])
    return f"{first_name=} {second_name=}"
