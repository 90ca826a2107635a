"""The error of a request that has committed one transaction, and is terminated in its second."""

import time

from reproductions.harness import (
    assert_equal,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.databases import COUNT_ORDERS, retry_query, start_database
from reproductions.support.nodes import pause_processes


def assert_unknown_outcome(context, should_stop_agent):
    cluster, uri = start_database(context, "--set=autovacuum=off")
    run_query(uri, "CREATE TABLE items AS SELECT id, repeat('x', 500) FROM generate_series(1, 120000) id")
    connection, operator = context.open_connection(uri), context.open_connection(uri)
    block = "DO $$ BEGIN INSERT INTO orders VALUES (0); COMMIT; PERFORM {}; END $$"
    run_statement(connection, block.format("count(*), pg_sleep(0) FROM (SELECT FROM items LIMIT 1) first"))
    run_statement(connection, "SET max_parallel_workers_per_gather = 0")
    [(pid,)] = run_statement(connection, "SELECT pg_backend_pid()")
    # These load the pages that the operator needs during the pause.
    run_statement(operator, "SELECT pg_terminate_backend(1)")
    run_statement(operator, COUNT_ORDERS)
    agent = cluster.list_processes(cluster.get_compute("shop")["node"])[0]
    with pause_processes(cluster.list_processes(*cluster.list_nodes("page-server"))):
        wait = "count(*) FROM items" if context.should_inject_fault else "pg_sleep(30)"
        future = start_thread(try_statement, connection, block.format(wait))
        is_waiting = wait_until(lambda: run_statement(operator, COUNT_ORDERS) == [(1002,)], 20)
        require_condition(is_waiting, "the block has not committed")
        time.sleep(1)
        if should_stop_agent:
            agent.terminate()
        else:
            start_thread(run_statement, operator, f"SELECT pg_terminate_backend({pid})")
        wait_until(future.done, 10)
    failure = future.result(30)
    actual = retry_query(uri, COUNT_ORDERS, 30), getattr(failure, "sqlstate", None)
    assert_equal(f"saved rows, and the SQLSTATE of {failure}", actual, ([(1002,)], "08007"))
    return str(failure)


@define_case(timeout_seconds=120)
def check_terminated_procedure_that_has_committed_gets_08007(context):
    """A DO block commits, and its backend is terminated. Trigger: while it waits for a page server. Control: while it sleeps."""
    return assert_unknown_outcome(context, should_stop_agent=False)


@define_case(timeout_seconds=120)
def check_procedure_that_has_committed_gets_08007_when_its_agent_stops(context):
    """The same, but the compute agent receives SIGTERM."""
    return assert_unknown_outcome(context, should_stop_agent=True)
