"""Catalog rewrites beside a logical slot, whose mapping files both the agent and replay write on a standby."""

import time

from .clients_support import Database
from .harness import assert_true, define_case, require_condition, run_statement, start_thread, wait_until

SWAP_COUNT = 12


def run_swaps_during_vacuum(context, timeout, expected_exit_codes):
    database = Database(
        context,
        "CREATE TABLE orders (id int)",
        "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')",
        *(f"ALTER TABLE orders ADD column_{index} int" for index in range(30)),
        database_flags=("--set", "wal_level=logical"),
    )
    vacuum = "VACUUM FULL pg_class" if context.should_inject_fault else "VACUUM pg_class"
    context.start_clients(database.writes_uri, [lambda connection: run_statement(connection, vacuum)], 0.2)
    for index in range(SWAP_COUNT):
        result = database.cluster.run_command("swap", "shop", "--timeout", timeout)
        assert_true(result.exit_code in expected_exit_codes, f"swap {index + 1} of {SWAP_COUNT}: {result}")


@define_case(timeout_seconds=240)
def check_replacement_survives_catalog_rewrites_with_logical_slot(context):
    """Trigger: swaps while a database with a logical slot runs VACUUM FULL of a catalog. Control: plain VACUUM.

    A swap may time out, which the next case covers.
    """
    run_swaps_during_vacuum(context, "4s", (0, 3))


@define_case(timeout_seconds=240)
def check_swap_succeeds_during_catalog_rewrites_with_logical_slot(context):
    """As the previous case, but every swap must succeed."""
    run_swaps_during_vacuum(context, "30s", (0,))


@define_case(timeout_seconds=240)
def check_swap_starts_under_catalog_lock(context):
    """Trigger: the replacement starts while a transaction locks pg_class, and it commits later. Control: a user's table."""
    database = Database(context, "CREATE TABLE orders (id int)")
    connection = context.open_connection(database.writes_uri)
    run_statement(connection, "BEGIN")
    run_statement(connection, f"LOCK {'pg_class' if context.should_inject_fault else 'orders'}")
    # The flush puts the lock into the log.
    run_statement(connection, "SELECT pg_logical_emit_message(false, 'flush', '', true)")
    swap = start_thread(database.cluster.run_command, "swap", "shop", "--timeout", "70s")

    def is_replacement_assigned():
        return swap.done() or database.cluster.require_command("branch", "show", "shop/main").get("swap_progress")

    require_condition(wait_until(is_replacement_assigned, 40), "the swap assigned no replacement within 40 s")
    # A replacement that starts later meets no lock, so the case then passes.
    time.sleep(5)
    run_statement(connection, "COMMIT")
    result = swap.result()
    assert_true(result.exit_code == 0, f"branchline swap: {result}")
