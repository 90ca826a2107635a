"""Each wait for another node, with each way to interrupt a statement."""

import signal
import time

from reproductions.harness import (
    assert_equal,
    define_case,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS, create_orders
from reproductions.support.nodes import pause_processes

EXPECTED_SQLSTATES = {
    "statement_timeout": "57014",
    "transaction_timeout": "25P04",
    "cancel": "57014",
    "termination": "57P01",
}
PARALLEL_PLAN = "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0"
# The settings that select a plan, and a statement that reads pages.
READS = {
    "sequential scan": ("SET enable_indexscan = off", "SELECT max(padding) FROM orders"),
    "parallel scan": (f"{PARALLEL_PLAN}; SET parallel_leader_participation = off", "SELECT max(padding) FROM orders"),
    "index scan": ("SET enable_bitmapscan = off", "SELECT max(padding) FROM orders WHERE id BETWEEN 500 AND 900"),
    "bitmap scan": ("SET enable_indexscan = off", "SELECT max(padding) FROM orders WHERE id BETWEEN 500 AND 900"),
    "update": ("SET enable_seqscan = off", "UPDATE orders SET padding = '' WHERE id = 7000"),
}
# Less than the 10 s after which a server without a lease ends its connections.
INTERRUPTION_TIMEOUT_SECONDS = 8


def open_sessions(context, uri, *statements):
    """Return a session for each interruption. It has run the statements, so it needs no further catalog page."""
    sessions = {name: context.open_connection(uri) for name in EXPECTED_SQLSTATES}
    for session in sessions.values():
        for statement in statements:
            run_statement(session, statement)
    return sessions


def find_backend(cluster, session):
    [(pid,)] = run_statement(session, "SELECT pg_backend_pid()")
    return [process for process in cluster.list_server_processes(cluster.get_compute("shop")) if process.pid == pid]


def start_queries(sessions, statement):
    queries = {name: start_thread(try_statement, session, statement) for name, session in sessions.items()}
    time.sleep(1)
    return queries


def interrupt_queries(sessions, backend, queries):
    """Return the SQLSTATE with which each query ends."""
    send_signal(backend, signal.SIGTERM)

    def have_ended():
        # A request that precedes its statement has no effect.
        sessions["cancel"].cancel_safe()
        return all(query.done() for query in queries.values())

    wait_until(have_ended, INTERRUPTION_TIMEOUT_SECONDS, 0.5)
    results = {name: query.result() if query.done() else "still running" for name, query in queries.items()}
    return {name: getattr(result, "sqlstate", result) for name, result in results.items()}


def set_timeouts(sessions, seconds):
    for name in "statement_timeout", "transaction_timeout":
        run_statement(sessions[name], f"SET {name} = '{seconds}s'")


@define_case(timeout_seconds=180)
def check_each_interruption_ends_each_wait_for_a_page(context):
    """Trigger: the page servers pause. Control: each statement sleeps instead."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    create_orders(uri, 10_000)
    run_query(uri, "CREATE EXTENSION pg_buffercache", "VACUUM ANALYZE orders")
    page_servers = cluster.list_processes(*cluster.list_nodes("page-server"))
    eviction = "SELECT pg_buffercache_evict_relation('orders'), pg_buffercache_evict_relation('orders_pkey')"
    for name, (settings, statement) in READS.items():
        sessions = open_sessions(context, uri, settings, statement)
        backend = find_backend(cluster, sessions["termination"])
        set_timeouts(sessions, 2)
        run_query(uri, "CHECKPOINT", eviction, "SET branchline.run_task = evict_pages")
        with pause_processes(page_servers if context.should_inject_fault else []):
            queries = start_queries(sessions, statement if context.should_inject_fault else "SELECT pg_sleep(60)")
            actual = interrupt_queries(sessions, backend, queries)
        assert_equal(f"SQLSTATEs of the {name}", actual, EXPECTED_SQLSTATES)


@define_case(timeout_seconds=120)
def check_each_interruption_ends_the_wait_for_a_lease(context):
    """A running request starts its next query after the lease has expired.

    Trigger: two log servers pause. Control: they do not.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    create_orders(uri, 10)
    sessions = open_sessions(context, uri, "SELECT count(*) FROM orders")
    backend = find_backend(cluster, sessions["termination"])
    log_servers = cluster.list_processes("log-server-1", "log-server-2") if context.should_inject_fault else []
    set_timeouts(sessions, 6)
    statement = "DO $$ BEGIN LOOP PERFORM pg_sleep(0.1); PERFORM count(*) FROM orders; END LOOP; END $$"
    queries = start_queries(sessions, statement)
    with pause_processes(log_servers):
        time.sleep(3)
        actual = interrupt_queries(sessions, backend, queries)
    assert_equal("SQLSTATEs", actual, EXPECTED_SQLSTATES)
