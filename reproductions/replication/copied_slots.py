"""Persistent slots that begin at the position of a temporary one."""

import time

from reproductions.harness import assert_equal, define_case, run_query, run_statement, try_query
from reproductions.support.databases import CLUSTER_FLAGS, CREATE_PLAIN_ORDERS, FAST_ARCHIVING


@define_case(timeout_seconds=200)
def check_copy_of_temporary_slot_keeps_its_changes_across_a_swap(context):
    """A consumer holds a slot for longer than the retention, as during an initial copy, and then makes a persistent copy.

    Trigger: the first slot is temporary. Control: it is persistent. A refused copy is correct too.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings=FAST_ARCHIVING)
    uri = cluster.create_database("shop", "--retention", "2s", "--set", "wal_level=logical")
    run_query(uri, CREATE_PLAIN_ORDERS)
    connection, is_temporary = context.open_connection(uri), context.should_inject_fault
    run_statement(connection, f"SELECT pg_create_logical_replication_slot('initial', 'test_decoding', {is_temporary})")
    for _ in range(3):
        run_query(uri, "INSERT INTO orders SELECT generate_series(1, 40000)")
        time.sleep(2.5)
        cluster.require_command("gc", "shop")
    result = try_query(uri, "SELECT pg_copy_logical_replication_slot('initial', 'consumer', false)")
    if is_temporary and not isinstance(result, list):
        return f"the copy was refused: {result}"
    connection.close()
    cluster.require_command("swap", "shop")
    query = "SELECT count(*) FROM pg_logical_slot_get_changes('consumer', NULL, NULL) WHERE data LIKE 'table %'"
    assert_equal("decoded changes", try_query(uri, query), [(120000,)])
    return None
