"""Dynamic shared memory and rewrite mappings, which PostgreSQL reads without a checksum."""

import re
from pathlib import Path

from reproductions.compute.damaged_files import DAMAGES
from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS, crash_server

# The leader takes the advisory lock for each row, and the workers' further rows wait in their queues.
PARALLEL_QUERY = """SELECT count(*) FILTER (WHERE name = 'Alice Example'), count(lock)
    FROM (SELECT name, pg_advisory_xact_lock_shared(1)::text lock FROM customers OFFSET 0) locked_rows"""
PARALLEL_SETTINGS = """SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0;
    SET parallel_leader_participation = off"""
# The workers have finished, so all further rows are in the queues.
HAS_QUEUED_ROWS = """SELECT bool_or(wait_event = 'advisory') AND NOT bool_or(backend_type = 'parallel worker')
    FROM pg_stat_activity"""
READ_INSERTIONS = "SELECT data FROM pg_logical_slot_peek_changes('consumer', NULL, NULL) WHERE data ~ 'INS'"


def list_server_files(cluster, directory):
    return list(Path(f"/proc/{cluster.get_compute('shop')['pid']}/cwd", directory).iterdir())


@define_case(timeout_seconds=90)
def check_corrupt_shared_memory_file_gives_no_wrong_row(context):
    """Trigger: during a parallel query, a bit changes in each file of `pg_dynshmem` with its rows. Control: none does."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE customers AS SELECT 'Alice Example' name FROM generate_series(1, 1000)")
    holder, reader = context.open_connection(uri), context.open_connection(uri)
    run_statement(holder, "SELECT pg_advisory_lock(1)")
    run_statement(reader, PARALLEL_SETTINGS)
    query = start_thread(try_statement, reader, PARALLEL_QUERY)
    require_condition(wait_until(lambda: run_query(uri, HAS_QUEUED_ROWS) == [(True,)], 30), "the query does not wait")
    paths = [path for path in list_server_files(cluster, "pg_dynshmem") if path.read_bytes().count(b"Alice Ex") > 100]
    for path in paths if context.should_inject_fault else []:
        with path.open("r+b") as file:
            # The leader has read the first row, and the query's text has the name too.
            file.seek(list(re.finditer(b"Alice Example", file.read()))[50].start())
            file.write(b"C")
    run_statement(holder, "SELECT pg_advisory_unlock(1)")
    result = query.result()
    assert_equal("equal names and rows", result, [(1000, 1000)])


@define_case(timeout_seconds=90)
def check_parallel_queries_release_their_shared_memory(context):
    """Trigger: each join has a parallel hash table of several segments. Control: the joins are serial."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    connection = context.open_connection(cluster.create_database("shop"))
    run_statement(connection, "CREATE TABLE orders AS SELECT generate_series(1, 200000) id; ANALYZE orders")
    run_statement(connection, "SET work_mem = '64MB'; SET enable_mergejoin = off")
    if context.should_inject_fault:
        run_statement(connection, PARALLEL_SETTINGS)
    descriptors = Path(f"/proc/{cluster.get_compute('shop')['pid']}/fd").iterdir()
    paths = [path for path in descriptors if "branchline-dynamic-memory" in str(path.resolve())]
    assert_equal("files of dynamic shared memory", len(paths), 1)
    for _ in range(5):
        rows = run_statement(connection, "SELECT count(*) FROM orders JOIN orders other USING (id)")
        assert_equal("joined rows", rows, [(200_000,)])
    assert_true(wait_until(lambda: paths[0].stat().st_blocks * 512 < 8 << 20, 10), "over 8 MB stay allocated")


@define_case(timeout_seconds=90)
def check_corrupt_rewrite_mapping_sends_no_wrong_change(context):
    """A slot has yet to decode a transaction that renames a column, when `pg_attribute` is rewritten.

    Trigger: the files of `pg_logical/mappings` are overwritten with zeros. Control: they stay.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", "--set", "wal_level=logical")
    run_query(
        uri,
        "CREATE TABLE prices (net int)",
        "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding')",
        "BEGIN; ALTER TABLE prices RENAME net TO gross; INSERT INTO prices VALUES (1); COMMIT",
        "VACUUM FULL pg_attribute",
    )
    paths = list_server_files(cluster, "pg_logical/mappings")
    require_condition(paths, "the rewrite has left no mapping")
    for path in paths if context.should_inject_fault else []:
        path.write_bytes(bytes(path.stat().st_size))
    result = try_query(uri, READ_INSERTIONS)
    expected = [("table public.prices: INSERT: gross[integer]:1",)]
    is_refused = context.should_inject_fault and isinstance(result, QueryFailure)
    assert_true(is_refused or result == expected, f"{result=}, {expected=}")


@define_case(timeout_seconds=200)
def check_damaged_rewrite_mappings_are_refused_until_the_next_server(context):
    """The mappings come from the server's own rewrite, from a swap, and from a start. The last ones replace removed ones.

    Trigger: each kind of damage. Control: none.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", "--set", "wal_level=logical", "--set", "autovacuum=off")
    run_query(uri, "CREATE TABLE prices (net int)")

    def rewrite_catalog(old_name, new_name):
        run_query(
            uri,
            "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding')",
            f"BEGIN; ALTER TABLE prices RENAME {old_name} TO {new_name}; INSERT INTO prices VALUES (1); COMMIT",
            "VACUUM FULL pg_attribute",
        )
        return [(f"table public.prices: INSERT: {new_name}[integer]:1",)]

    def assert_damage_is_refused(origin):
        assert_equal(f"changes after a {origin}", run_query(uri, READ_INSERTIONS), expected)
        contents = {path: path.read_bytes() for path in list_server_files(cluster, "pg_logical/mappings")}
        for name, damage_file in DAMAGES.items() if context.should_inject_fault else []:
            for path in contents:
                damage_file(path)
            result = try_query(uri, READ_INSERTIONS)
            assert_equal(
                f"SQLSTATE of {result} after a {origin} and {name}", getattr(result, "sqlstate", None), "58030"
            )
            for path in contents if name != "delete" else []:
                path.write_bytes(contents[path])

    expected = rewrite_catalog("net", "gross")
    assert_damage_is_refused("rewrite")
    cluster.require_command("swap", "shop/main")
    assert_damage_is_refused("swap")
    crash_server(cluster, "shop/main")
    assert_damage_is_refused("start")
    cluster.require_command("swap", "shop/main")
    # The first checkpoint of a promoted server keeps all mappings.
    run_query(uri, "SELECT pg_drop_replication_slot('consumer')", "CHECKPOINT", "CHECKPOINT")
    assert_equal("remaining mappings", list_server_files(cluster, "pg_logical/mappings"), [])
    expected = rewrite_catalog("gross", "total")
    assert_equal("changes after a removal", run_query(uri, READ_INSERTIONS), expected)
