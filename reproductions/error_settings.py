"""Sessions whose settings change how PostgreSQL handles errors."""

from .clients_support import Database
from .harness import assert_equal, define_case, run_statement, try_statement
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
