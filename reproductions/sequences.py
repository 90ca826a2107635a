"""Sequence positions after rewrites, crashes and moves of `writes` (SEQ1, SEQ2, SEQ3)."""

from .harness import assert_equal, define_case, run_query
from .semantics import kill_server


@define_case(timeout_seconds=90)
def check_sequence_used_by_rewriting_transaction_continues_after_crash(context):
    """Trigger: a transaction rewrites a used sequence and takes values from it, with and without two-phase commit.

    Control: no rewrite.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    endings = {"plain": ["COMMIT"], "two_phase": ["PREPARE TRANSACTION 'rewrite'", "COMMIT PREPARED 'rewrite'"]}
    for name, ending in endings.items():
        rewrite = [f"ALTER SEQUENCE {name} START WITH 1"] if context.should_inject_fault else []
        take_values = f"SELECT nextval('{name}') FROM generate_series(1, 5)"
        run_query(uri, f"CREATE SEQUENCE {name}", take_values, "BEGIN", *rewrite, take_values, *ending, take_values)
    kill_server(cluster, "shop/main")
    next_values = {name: run_query(uri, f"SELECT nextval('{name}')")[0][0] for name in endings}
    assert_equal("next values up to 15", {name: value for name, value in next_values.items() if value <= 15}, {})
