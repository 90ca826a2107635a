"""Replication slots whose position PostgreSQL has not yet written to their state file."""

import time

from .clients_support import Database
from .harness import assert_true, define_case, require_condition, run_query, wait_until
from .operators_support import create_shared_directory, run_program, start_program

INSERT_ORDERS = "INSERT INTO orders SELECT generate_series(1, 100000)"


@define_case(timeout_seconds=180)
def check_slot_without_reservation_keeps_its_wal_after_first_use(context):
    """Trigger: with a retention of 2 s, no checkpoint follows the first use of a physical slot that reserved no WAL.

    Control: a checkpoint follows. Both runs swap while the consumer is stopped.
    """
    database = Database(
        context,
        "CREATE TABLE orders (id int)",
        "SELECT pg_create_physical_replication_slot('receiver')",
        database_flags=("--retention", "2s"),
    )
    cluster, uri = database.cluster, database.writes_uri
    flags = ("-d", uri, "-D", create_shared_directory(context), "--slot=receiver", "--no-loop", "--synchronous")
    receiver = start_program(context, "pg_receivewal", *flags)
    count_used_slots = "SELECT count(restart_lsn) FROM pg_replication_slots"
    require_condition(wait_until(lambda: run_query(uri, count_used_slots) == [(1,)], 30), "the slot has no position")
    receiver.terminate()
    receiver.wait()
    if not context.should_inject_fault:
        run_query(uri, "CHECKPOINT")
    for _ in range(5):
        run_query(uri, INSERT_ORDERS)
        time.sleep(2.5)
        cluster.require_command("gc", "shop")
    [(end_lsn,)] = run_query(uri, "SELECT pg_current_wal_lsn()::text")
    cluster.require_command("swap", "shop")
    run_query(uri, INSERT_ORDERS)
    result = run_program("pg_receivewal", *flags, f"--endpos={end_lsn}")
    assert_true(result.returncode == 0, f"pg_receivewal: {result.stderr}")
