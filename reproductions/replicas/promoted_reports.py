"""Transactions and requests that began on a replica, and continue after a failover has promoted it."""

from reproductions.endpoints.replicas import IS_REPLICA, list_replicas
from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.replicas.answers import is_conflict, start_database
from reproductions.replicas.sessions import connect_to_replica
from reproductions.replicas.spanning_requests import start_remote_server
from reproductions.replicas.table_changes import CREATE_EVENTS
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import BEGIN_REPORT

CREATE_ORDERS = """
CREATE TABLE orders (id int, customer int);
INSERT INTO orders SELECT id, id % 1000 FROM generate_series(1, 100000) id;
ANALYZE orders;
CREATE FUNCTION count_orders() RETURNS bigint PARALLEL SAFE LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT count(*) FROM orders WHERE customer = 7); END';
CREATE FUNCTION count_in_worker() RETURNS bigint SET debug_parallel_query = on LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT count_orders()); END'"""
INDEX_STATEMENTS = "DELETE FROM orders WHERE customer = 7", "CREATE INDEX CONCURRENTLY ON orders (customer)"
# On its first server only, the request waits for the promotion before `dblink_exec`, and stays unanswered after it.
CREATE_PAYMENT_FUNCTION = f"""
CREATE EXTENSION dblink;
CREATE FUNCTION send_payment(uri text, first_start_time timestamptz) RETURNS void PARALLEL SAFE LANGUAGE plpgsql AS $$
DECLARE is_first_server bool := pg_postmaster_start_time() = first_start_time;
BEGIN
    WHILE is_first_server AND {IS_REPLICA} AND clock_timestamp() < now() + '40 s' LOOP PERFORM pg_sleep(0.05); END LOOP;
    PERFORM dblink_exec(uri, 'INSERT INTO payments VALUES (1)');
    IF is_first_server THEN PERFORM pg_sleep(20); END IF;
END $$"""


def assert_snapshot_across_promotion(context, schema, statements, query, expected):
    database, uri = start_database(context, 1, schema)
    cluster, report = database.cluster, context.open_connection(uri)

    def begin_report():
        run_statement(report, "ROLLBACK")
        run_statement(report, BEGIN_REPORT)
        return run_statement(report, f"SELECT {IS_REPLICA}")[0][0]

    require_condition(wait_until(begin_report, 30), "no transaction began on the replica in 30 s")
    run_query(database.writes_uri, *statements)
    # This read waits for replay.
    run_statement(report, "SELECT 1")
    (replica,), primary = list_replicas(cluster), cluster.get_compute("shop")
    if context.should_inject_fault:
        context.enter_context(pause_processes(cluster.list_processes(primary["node"])))
    # It waits for a read index until the promotion.
    result = try_statement(report, query)
    if not is_conflict(result):
        assert_equal("result in the report's snapshot", result, expected)
    is_promoted = (
        context.should_inject_fault and cluster.wait_for_compute("shop", primary["pid"])["pid"] == replica["pid"]
    )
    return f"{result=} {is_promoted=}"


@define_case(timeout_seconds=150)
def check_report_on_promoted_replica_uses_no_later_index(context):
    """Rows change after a report's snapshot, and an index is built concurrently. Trigger: a failover promotes its replica."""
    query = "SELECT count(*) FROM orders WHERE customer = 7"
    return assert_snapshot_across_promotion(context, CREATE_ORDERS, INDEX_STATEMENTS, query, [(100,)])


@define_case(timeout_seconds=150)
def check_worker_on_promoted_replica_uses_no_later_index(context):
    """The same for a function's query in a parallel worker. Trigger: the worker starts after a promotion."""
    # The sleep outlasts the end of recovery, so the worker's transaction does not begin in it.
    query = "SELECT count_in_worker() FROM pg_sleep(0.3)"
    return assert_snapshot_across_promotion(context, CREATE_ORDERS, INDEX_STATEMENTS, query, [(100,)])


@define_case(timeout_seconds=150)
def check_report_on_promoted_replica_loses_no_partition(context):
    """A partition is detached concurrently after a report's snapshot. Trigger: a failover promotes its replica."""
    statements = ["ALTER TABLE events DETACH PARTITION events_1 CONCURRENTLY"]
    return assert_snapshot_across_promotion(context, CREATE_EVENTS, statements, "SELECT count(*) FROM events", [(2,)])


def assert_one_effect_after_promotion(context, settings):
    database, uri = start_database(context, 1, CREATE_PAYMENT_FUNCTION)
    cluster, remote, connection = database.cluster, start_remote_server(context), connect_to_replica(context, uri)
    run_statement(connection, settings)
    [(pid, start_time)] = run_statement(connection, "SELECT pg_backend_pid(), pg_postmaster_start_time()::text")
    first_start_time = start_time if context.should_inject_fault else "-infinity"
    request = start_thread(try_statement, connection, f"SELECT send_payment('{remote.uri}', '{first_start_time}')")
    if context.should_inject_fault:
        query = f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND state = 'active'"
        is_started = wait_until(lambda: request.done() or run_query(uri, query), 60)
        require_condition(is_started, "the request has not started in 60 s")
        primary_processes = cluster.list_processes(cluster.get_compute("shop")["node"])
        # A running gateway would leave the replica after 1 s, before or after the effect.
        with pause_processes(cluster.list_processes(*cluster.list_nodes("gateway"))):
            context.enter_context(pause_processes(primary_processes))
            wait_until(lambda: run_query(remote.uri, "TABLE payments"), 30)
    result = request.result(120)
    row_count = len(run_query(remote.uri, "TABLE payments"))
    allowed_counts = (0, 1) if isinstance(result, QueryFailure) else (1,)
    assert_true(row_count in allowed_counts, f"one request with {result=} has inserted {row_count} remote rows")
    return f"{result=} {row_count=}"


@define_case(timeout_seconds=240)
def check_request_with_external_effect_is_not_repeated_after_promotion(context):
    """A request on a replica calls `dblink_exec`. Trigger: a failover has promoted the replica since it began."""
    return assert_one_effect_after_promotion(context, "SET debug_parallel_query = off")


@define_case(timeout_seconds=240)
def check_request_whose_worker_connected_is_not_repeated_after_promotion(context):
    """A parallel worker calls `dblink_exec`. Trigger: a failover has promoted the replica since the request began."""
    return assert_one_effect_after_promotion(context, "SET debug_parallel_query = on")


@define_case(timeout_seconds=150)
def check_session_after_promotion_of_replica_has_no_restriction(context):
    """Trigger: the session's server was a replica until a failover. Control: there is no failover."""
    statements = CREATE_ORDERS, "CREATE INDEX ON orders (customer)", "CREATE EXTENSION dblink"
    database, _ = start_database(context, 1, *statements)
    cluster, remote = database.cluster, start_remote_server(context)
    if context.should_inject_fault:
        primary = cluster.get_compute("shop")
        cluster.kill_node(primary["node"])
        cluster.wait_for_compute("shop", primary["pid"])
    connection = context.open_connection(database.writes_uri)
    run_statement(connection, "SET enable_seqscan = off; SET enable_bitmapscan = off")
    plan = str(run_statement(connection, "EXPLAIN SELECT count(*) FROM orders WHERE customer = 7"))
    assert_true("Index Only Scan" in plan, f"{plan=}")
    run_statement(connection, f"SELECT dblink_exec('{remote.uri}', 'INSERT INTO payments VALUES (1)')")
    assert_equal("announced effect", connection.info.parameter_status("branchline.has_external_effect"), None)
