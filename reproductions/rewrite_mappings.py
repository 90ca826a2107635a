"""Catalog rewrites beside a logical slot, whose mapping files both the agent and replay write on a standby."""

from .clients_support import Database
from .harness import assert_true, define_case, run_statement

SWAP_COUNT = 12


@define_case(timeout_seconds=240)
def check_swap_succeeds_during_catalog_rewrites_with_logical_slot(context):
    """Trigger: swaps while a database with a logical slot runs VACUUM FULL of a catalog. Control: plain VACUUM."""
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
        result = database.cluster.run_command("swap", "shop", "--timeout", "30s")
        assert_true(result.exit_code == 0, f"swap {index + 1} of {SWAP_COUNT}: {result}")
