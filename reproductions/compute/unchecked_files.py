"""Damage to the files of a server's disk that have no checksums."""

import re
from pathlib import Path

from reproductions.harness import (
    QueryFailure,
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
from reproductions.support.databases import FAST_STORAGE_FLAGS

# The leader takes the advisory lock for each row, and the workers' further rows wait in their queues.
PARALLEL_QUERY = """SELECT count(*) FILTER (WHERE name = 'Alice Example'), count(lock)
    FROM (SELECT name, pg_advisory_xact_lock_shared(1)::text lock FROM customers OFFSET 0) locked_rows"""
PARALLEL_SETTINGS = """SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0;
    SET parallel_leader_participation = off"""


def list_server_files(cluster, directory):
    return list(Path(f"/proc/{cluster.get_compute('shop')['pid']}/cwd", directory).iterdir())


@define_case(timeout_seconds=90)
def check_corrupt_shared_memory_file_gives_no_wrong_row(context):
    """Trigger: one bit of a row changes in `pg_dynshmem` during a parallel query. Control: it stays."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE customers AS SELECT 'Alice Example' name FROM generate_series(1, 1000)")
    holder, reader = context.open_connection(uri), context.open_connection(uri)
    run_statement(holder, "SELECT pg_advisory_lock(1)")
    run_statement(reader, PARALLEL_SETTINGS)
    query = start_thread(try_statement, reader, PARALLEL_QUERY)

    def list_queue_files():
        paths = list_server_files(cluster, "pg_dynshmem")
        return [path for path in paths if path.read_bytes().count(b"Alice Example") > 100]

    paths = wait_until(list_queue_files, 30)
    require_condition(paths, "no file of pg_dynshmem has the workers' rows")
    if context.should_inject_fault:
        with paths[0].open("r+b") as file:
            # The leader has read the first row, and the query's text has the name too.
            file.seek(list(re.finditer(b"Alice Example", file.read()))[50].start())
            file.write(b"C")
    run_statement(holder, "SELECT pg_advisory_unlock(1)")
    result = query.result()
    assert_true(isinstance(result, QueryFailure) or result == [(1000, 1000)], f"{result=}, expected 1000 equal names")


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
    result = try_query(uri, "SELECT data FROM pg_logical_slot_peek_changes('consumer', NULL, NULL) WHERE data ~ 'INS'")
    expected = [("table public.prices: INSERT: gross[integer]:1",)]
    is_refused = context.should_inject_fault and isinstance(result, QueryFailure)
    assert_true(is_refused or result == expected, f"{result=}, {expected=}")
