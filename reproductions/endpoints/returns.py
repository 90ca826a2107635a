"""A return of `writes` to an earlier branch, whose server restarts meanwhile."""

from reproductions.harness import (
    assert_equal,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_statement,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.sessions import Database

INSERT_ORDER = "INSERT INTO orders DEFAULT VALUES"


@define_case(timeout_seconds=240)
def check_earlier_branch_stays_read_only_until_its_return_completes(context):
    """A first return to main is refused, and a second succeeds. Trigger: main's server crashes during each."""
    flags = ("--set", "max_prepared_transactions=10")
    database = Database(
        context, "CREATE TABLE orders (id serial)", cluster_flags=FAST_STORAGE_FLAGS, database_flags=flags
    )
    cluster = database.cluster
    cluster.require_command("restore", "shop", "--at", "now", "--name", "next", "--route", "writes")
    writer, main_uri = context.open_connection(database.writes_uri), cluster.get_uri("shop/main")

    def insert_on_main():
        result = try_query(main_uri, INSERT_ORDER)
        return getattr(result, "sqlstate", result)

    def is_move_pending():
        return any(endpoint.get("pending_branch") for endpoint in cluster.require_command("endpoint", "list", "shop"))

    for ending, exit_code, expected in (("PREPARE TRANSACTION 'order'", 3, "25006"), ("COMMIT", 0, "INSERT 0 1")):
        run_statement(writer, f"BEGIN; {INSERT_ORDER}")
        command = start_thread(
            cluster.run_command, "endpoint", "set", "shop", "writes", "--branch=main", "--timeout=100s"
        )
        require_condition(wait_until(is_move_pending, 60), "the move has not begun")
        if context.should_inject_fault:
            compute = cluster.get_compute("shop/main")
            kill_processes(cluster.list_server_processes(compute))
            cluster.wait_for_compute("shop/main", compute["pid"])
        assert_equal("insertion on main during the move", insert_on_main(), "25006")
        run_statement(writer, ending)
        require_equal(f"exit code of {command.result()}", command.result().exit_code, exit_code)
        assert_equal(f"insertion on main after {exit_code=}", insert_on_main(), expected)
        if exit_code:
            run_statement(writer, "ROLLBACK PREPARED 'order'")
