"""The table locks that a backend reports for a transaction that has only read."""

import random
import time

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_equal,
    run_query,
    run_statement,
    try_statement,
)
from reproductions.sessions.random_sessions import SEEDS
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.sessions import Database
from reproductions.support.stock import start_stock_server
from reproductions.support.wire import open_wire_client

TABLE_COUNT, BATCH_SIZE = 10_000, 1000
LIST_LOCKS = """SELECT relation::regclass::text FROM pg_locks
    WHERE pid = pg_backend_pid() AND relation::regclass::text LIKE 'orders%' ORDER BY 1"""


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
    descriptions = []
    for isolation in "REPEATABLE READ", "READ COMMITTED":
        client = open_wire_client(context, uri if context.should_inject_fault else direct_uri)
        client.require_query(f"BEGIN ISOLATION LEVEL {isolation} READ ONLY")
        unlocked_seconds = measure_min_latency(client)
        client.require_query(f"LOCK TABLE {', '.join(names)} IN ACCESS SHARE MODE")
        locked_seconds = measure_min_latency(client)
        descriptions.append(f"SELECT 1 in {isolation}: {unlocked_seconds=:.6f} {locked_seconds=:.6f}")
        assert_true(locked_seconds < 5 * unlocked_seconds, descriptions[-1])
    return "; ".join(descriptions)


def generate_lock_requests(generator):
    """Return the requests of a transaction, and its number of savepoints. A request can release and take locks."""
    requests, savepoint_count, advisory_count = ["BEGIN"], 0, 0
    for _ in range(generator.randint(2, 12)):
        statements = []
        for _ in range(generator.randint(1, 3)):
            choices = [
                "SAVEPOINT step",
                *[f"TABLE orders_{generator.randrange(8)}"] * 2,
                "SELECT pg_advisory_lock_shared(1)",
            ]
            choices += ["RELEASE step", "ROLLBACK TO step", "ROLLBACK TO step"] if savepoint_count else []
            choices += ["SELECT pg_advisory_unlock_shared(1)"] * 4 if advisory_count else []
            statement = generator.choice(choices)
            savepoint_count += statement.startswith("SAVEPOINT") - statement.startswith("RELEASE")
            advisory_count += ("_lock_" in statement) - ("_unlock_" in statement)
            statements.append(statement)
        requests.append("; ".join(statements))
    return [*requests, "SELECT pg_advisory_unlock_all()"], savepoint_count


@define_case(timeout_seconds=90 * len(SEEDS))
def check_random_transactions_keep_locks_of_stock_across_swap(context):
    """Trigger: a swap moves transactions after random reads, savepoints and advisory locks. Control: no swap."""
    schema = ";".join(f"CREATE TABLE orders_{index} ()" for index in range(8))
    database, stock_uri = Database(context, schema, cluster_flags=FAST_STORAGE_FLAGS), start_stock_server(context)
    run_query(stock_uri, schema)
    client_pairs = [[open_wire_client(context, uri) for uri in (database.reads_uri, stock_uri)] for _ in range(30)]
    for seed in SEEDS:
        generator = random.Random(seed)
        scripts = [generate_lock_requests(generator) for _ in client_pairs]
        for clients, (requests, _) in zip(client_pairs, scripts, strict=True):
            for client in clients:
                client.require_query(*requests)
        database.require_swap("--timeout", "30s")
        for clients, (requests, savepoint_count) in zip(client_pairs, scripts, strict=True):
            query = f"{LIST_LOCKS}; ROLLBACK TO step; RELEASE step; " * savepoint_count + f"{LIST_LOCKS}; COMMIT"
            actual, expected = (client.run_query(query) for client in clients)
            assert_equal(f"locks at each savepoint with {seed=} after {requests=}", actual, expected)


def assert_lock_survives_after_lock_timeout(context, locking_expression, expected_lock):
    """One statement removes the entry of a failed lock request, and takes a lock with locking_expression."""
    database = Database(context, "CREATE TABLE items (); CREATE TABLE busy ()", cluster_flags=FAST_STORAGE_FLAGS)
    locker, reader = context.open_connection(database.writes_uri), context.open_connection(database.reads_uri)
    run_statement(locker, "BEGIN; LOCK busy")
    run_statement(reader, "SET lock_timeout = '50ms'")
    run_statement(reader, "BEGIN; SAVEPOINT attempt")
    require_equal("SQLSTATE", try_statement(reader, "TABLE busy").sqlstate, "55P03")
    run_statement(reader, "ROLLBACK TO attempt")
    run_statement(locker, "ROLLBACK")
    run_statement(reader, f"SELECT pg_relation_size('busy'), {locking_expression}")
    swap = database.swap_server("--timeout", "8s")
    query = """SELECT coalesce(relation::regclass::text, locktype) FROM pg_locks
        WHERE pid = pg_backend_pid() AND (relation >= 16384 OR locktype = 'advisory')"""
    assert_equal(f"locks after {swap=}", try_statement(reader, query), [(expected_lock,)])


@define_case(timeout_seconds=90)
def check_table_lock_moves_after_lock_timeout(context):
    """Trigger: a swap after a table lock has replaced the entry of a failed lock request. Control: no swap."""
    assert_lock_survives_after_lock_timeout(context, "(SELECT count(*) FROM items)", "items")


@define_case(timeout_seconds=90)
def check_advisory_lock_survives_after_lock_timeout(context):
    """Trigger: a swap after an advisory lock has replaced the entry of a failed lock request. Control: no swap."""
    assert_lock_survives_after_lock_timeout(context, "pg_advisory_lock(1)", "advisory")
