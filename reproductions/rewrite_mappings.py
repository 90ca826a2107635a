"""Catalog rewrites beside a logical slot, whose mapping files both the agent and replay write on a standby."""

from .clients_support import Database
from .harness import assert_true, define_case, run_statement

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
