"""The time that a backend's report of its session state adds to each statement."""

import time

from .clients_support import open_wire_client
from .harness import assert_true, define_case, run_query

TABLE_COUNT, BATCH_SIZE = 10_000, 1000


def measure_min_latency(client):
    def measure_latency():
        start_time = time.perf_counter()
        client.require_query("SELECT 1")
        return time.perf_counter() - start_time

    return min(measure_latency() for _ in range(500))


@define_case(timeout_seconds=240)
def check_statement_latency_is_independent_of_lock_count(context):
    """Trigger: a transaction locks every table through a gateway, as pg_dump does. Control: it connects directly."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set=max_locks_per_transaction=1000", cache_size="256MB")
    names = [f"orders_{index}" for index in range(TABLE_COUNT)]
    for start in range(0, TABLE_COUNT, BATCH_SIZE):
        run_query(uri, ";".join(f"CREATE TABLE {name} ()" for name in names[start : start + BATCH_SIZE]))
    direct_uri = cluster.wait_for_compute("shop/main")["direct_uri"]
    client = open_wire_client(context, uri if context.should_inject_fault else direct_uri)
    client.require_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    unlocked_seconds = measure_min_latency(client)
    client.require_query(f"LOCK TABLE {', '.join(names)} IN ACCESS SHARE MODE")
    locked_seconds = measure_min_latency(client)
    description = f"SELECT 1: unlocked_seconds={unlocked_seconds:.6f} locked_seconds={locked_seconds:.6f}"
    assert_true(locked_seconds < 5 * unlocked_seconds, description)
    return description
