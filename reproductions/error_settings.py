"""Sessions whose settings change how PostgreSQL handles errors."""

import signal

from .clients_support import Database
from .harness import assert_equal, define_case, run_statement, send_signal, try_statement
from .outcomes import FAST_STORAGE_FLAGS


@define_case(timeout_seconds=120)
def check_swap_keeps_connection_with_exit_on_error(context):
    """Trigger: sessions have exit_on_error=on, and cause no error. Control: it is off."""
    database = Database(
        context,
        "CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE items (order_id int REFERENCES orders)",
        "INSERT INTO orders DEFAULT VALUES",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    statements = ["SELECT 1", "INSERT INTO orders DEFAULT VALUES", "INSERT INTO items VALUES (1)"]
    connections = [context.open_connection(database.writes_uri) for _ in statements]
    for statement, connection in zip(statements, connections, strict=True):
        run_statement(connection, f"SET exit_on_error = {context.should_inject_fault}")
        for _ in range(20):
            run_statement(connection, statement)
    database.cluster.require_command("swap", "shop")
    results = [try_statement(connection, "SHOW exit_on_error") for connection in connections]
    assert_equal("results after the swap", results, [[("on" if context.should_inject_fault else "off",)]] * 3)


@define_case(timeout_seconds=120)
def check_cancelled_read_has_sqlstate_without_error_logging(context):
    """Trigger: log_min_messages=log while a read waits for paused page servers. Control: the default."""
    database = Database(
        context,
        "CREATE TABLE large AS SELECT id, repeat('x', 500) FROM generate_series(1, 300000) id",
        database_flags=("--set", "autovacuum=off"),
    )
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/cold")
    connection = context.open_connection(cluster.get_uri("shop/cold"))
    run_statement(connection, "SET max_parallel_workers_per_gather = 0; EXPLAIN SELECT count(*) FROM large")
    run_statement(connection, f"SET log_min_messages = {'log' if context.should_inject_fault else 'warning'}")
    run_statement(connection, "SET statement_timeout = '5s'")
    processes = cluster.list_processes(*cluster.list_nodes("page-server"))
    send_signal(processes, signal.SIGSTOP)
    try:
        result = try_statement(connection, "SELECT count(*) FROM large")
    finally:
        send_signal(processes, signal.SIGCONT)
    assert_equal(f"SQLSTATE of {result=}", getattr(result, "sqlstate", None), "57014")
