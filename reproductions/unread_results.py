"""Results that their client reads after the backend has exited."""

import time

from .clients_support import (
    Database,
    encode_query,
    list_rows,
    open_wire_client,
)
from .harness import assert_equal, define_case, require_condition, run_query, wait_until
from .outcomes import FAST_STORAGE_FLAGS


@define_case(timeout_seconds=120)
def check_delayed_reader_gets_result_after_backend_exit(context):
    """Trigger: a swap ends direct backends whose committed results are unread. Control: no swap."""
    database = Database(context, "CREATE TABLE orders (note text)", cluster_flags=FAST_STORAGE_FLAGS)
    direct_uri = database.cluster.get_compute("shop/main")["direct_uri"]
    clients = [open_wire_client(context, direct_uri) for _ in range(5)]
    for client in clients:
        client.send_messages(
            encode_query("INSERT INTO orders SELECT repeat('x', 1000) FROM generate_series(1, 500) RETURNING *")
        )
    has_rows = wait_until(lambda: run_query(database.writes_uri, "SELECT count(*) FROM orders") == [(2500,)], 30)
    require_condition(has_rows, "the insertions have not committed")
    database.require_swap()
    row_counts = []
    for client in clients:
        time.sleep(3)
        row_counts.append(len(list_rows(client.receive_responses())))
    assert_equal("saved rows", run_query(database.writes_uri, "SELECT count(*) FROM orders"), [(2500,)])
    assert_equal("row_counts at intervals of 3 s", row_counts, [500] * 5)
