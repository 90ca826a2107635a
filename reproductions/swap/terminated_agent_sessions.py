"""An operator terminates every backend of a database in order to unblock a swap."""

import time

from reproductions.harness import (
    assert_equal,
    define_case,
    require_condition,
    run_query,
    start_thread,
    try_statement,
)
from reproductions.support.databases import (
    CREATE_PLAIN_ORDERS,
    FAST_STORAGE_FLAGS,
    create_pg_database,
    format_insert,
    retry_query,
)

TERMINATE_BACKENDS = (
    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'postgres' AND pid <> pg_backend_pid()"
)
TERMINATE_FLUSHING_SESSION = """DO $$ BEGIN LOOP
    PERFORM {action} FROM pg_stat_activity WHERE client_addr IS NULL AND state = 'idle' AND query LIKE '%flush_wal';
    EXIT WHEN FOUND;
    PERFORM pg_stat_clear_snapshot(), pg_sleep(0.002);
END LOOP; END $$"""
ATTEMPT_COUNT = 3


@define_case(timeout_seconds=150)
def check_termination_of_all_backends_during_swap_does_not_restart_server(context):
    """The control terminates only the blocking transaction. The listener is in another PostgreSQL database."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_PLAIN_ORDERS)
    listener = context.open_connection(create_pg_database(uri, "tenant"))
    listener.execute("LISTEN orders")
    operator = context.open_connection(uri)
    condition = "" if context.should_inject_fault else " AND state = 'idle in transaction'"
    for _ in range(ATTEMPT_COUNT):
        blocker = context.open_connection(uri)
        blocker.execute(f"BEGIN; {format_insert(1)}")
        future = start_thread(cluster.run_command, "swap", "shop", "--timeout", "30s")
        time.sleep(4)
        require_condition(not future.done(), "the swap did not wait for the open transaction")
        operator.execute(TERMINATE_BACKENDS + condition)
        swap = future.result()
        actual = {"exit_code": swap.exit_code, "listener": try_statement(listener, "SELECT 1")}
        assert_equal(f"swap with {swap}", actual, {"exit_code": 0, "listener": [(1,)]})


@define_case(timeout_seconds=90)
def check_termination_of_agent_session_in_pause_does_not_restart_server(context):
    """Trigger: a direct connection terminates the agent's session once that has flushed the WAL in the pause."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--link-delay", "10ms")
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    operator = context.open_connection(cluster.get_compute("shop")["direct_uri"])
    action = "pg_terminate_backend(pid)" if context.should_inject_fault else "pid"
    start_thread(try_statement, operator, TERMINATE_FLUSHING_SESSION.format(action=action))
    swap = cluster.run_command("swap", "shop", "--timeout", "30s")
    actual = {"exit_code": swap.exit_code, "carts": retry_query(uri, "TABLE carts", 30)}
    assert_equal(f"swap with {swap}", actual, {"exit_code": 0, "carts": [(1,)]})
