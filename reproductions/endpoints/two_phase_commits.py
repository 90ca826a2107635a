"""A move of `writes` beside a transaction coordinator."""

import itertools
import threading

from reproductions.harness import assert_equal, define_case, run_statement, start_thread, try_query
from reproductions.support.shop import CREATE_ORDERS, Shop


@define_case(timeout_seconds=180)
def check_writes_moves_beside_steady_two_phase_commits(context):
    """Trigger: a coordinator prepares each transaction before it commits the previous one. Control: it has stopped."""
    shop = Shop(context, database_flags=("--set", "max_prepared_transactions=10"))
    shop.run_writes(CREATE_ORDERS)
    shop.restore_reads("next", "--at", "now")
    connection, should_stop = context.open_connection(shop.writes_uri), threading.Event()
    prepare = "BEGIN; INSERT INTO orders DEFAULT VALUES; PREPARE TRANSACTION 'order{}'"
    run_statement(connection, prepare.format(0))

    def run_coordinator():
        for number in itertools.count():
            has_stopped = should_stop.wait(0.05)
            if not has_stopped:
                try_query(shop.writes_uri, prepare.format(number + 1))
            try_query(shop.writes_uri, f"COMMIT PREPARED 'order{number}'")
            if has_stopped:
                return

    coordinator = start_thread(run_coordinator)
    if not context.should_inject_fault:
        should_stop.set()
        coordinator.result()
    result = shop.move_writes("next")
    should_stop.set()
    coordinator.result()
    assert_equal(f"exit_code of {result}", result.exit_code, 0)
