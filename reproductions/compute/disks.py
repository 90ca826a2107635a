"""Corrupt and full disks of compute hosts."""

import mmap
import os
import subprocess
import sys
import time

from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    find_paths,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.databases import (
    COUNT_UNLOGGED_ROWS,
    CREATE_TABLES,
    FAST_STORAGE_FLAGS,
    UNLOGGED_ROW_COUNT,
    crash_server,
    retry_query,
)
from reproductions.support.disks import enter_mount_namespace, fill_disk, mount_small_disk
from reproductions.support.stock import create_shared_directory, start_program
from reproductions.swap.unlogged_rows import assert_swap_restarted_nothing, start_blocked_swap

ACCOUNT_COUNT = 50_000
CREATE_ACCOUNTS = f"""CREATE TABLE accounts AS
SELECT id, 'account-' || lpad(id::text, 8, '0') AS name FROM generate_series(1, {ACCOUNT_COUNT}) id"""
ORIGINAL_NAME = b"account-00000100"
APPEND_SCRIPT = """
import contextlib, sys, time
deadline, block = time.monotonic() + 60, bytes(4096)
with open(sys.argv[1], "ab", buffering=0) as file:
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            file.write(block)
"""


def flip_bit_in_file(cluster, pattern, original_bytes):
    """Flip the lowest bit of the last of original_bytes, in the files of main's host that match pattern."""
    directory = cluster.get_data_directory(cluster.get_compute("shop/main")["node"])
    change_count = 0
    for path in find_paths(directory, pattern):
        if path.is_file() and path.stat().st_size > 0:
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
                if (offset := contents.find(original_bytes)) >= 0:
                    contents[offset + len(original_bytes) - 1] ^= 1
                    change_count += 1
    require_condition(change_count > 0, f"no file of {pattern=} in {directory=} has {original_bytes=}")


@define_case(timeout_seconds=100)
def check_corrupt_temporary_file_commits_no_wrong_row(context):
    """A corrupt block on a compute's disk gives an error, and never a wrong row.

    Trigger: one bit of a sort's temporary file changes while INSERT ... SELECT waits for a lock after its first row.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_ACCOUNTS, "CREATE TABLE archive (LIKE accounts)")
    blocker = context.open_connection(uri)
    run_statement(blocker, "SELECT pg_advisory_lock(1)")
    statement = """INSERT INTO archive SELECT * FROM (SELECT * FROM accounts ORDER BY id DESC OFFSET 0) sorted
    WHERE pg_advisory_xact_lock_shared(1) IS NOT NULL OR id < 0"""
    insertion = start_thread(try_query, uri, "SET work_mem = '1MB'", statement, timeout_seconds=60)
    is_waiting = wait_until(lambda: run_query(uri, "SELECT count(*) FROM pg_locks WHERE NOT granted") == [(1,)], 20)
    require_condition(is_waiting, "the insertion does not wait for the advisory lock")
    if context.should_inject_fault:
        flip_bit_in_file(cluster, "**/pgsql_tmp/*", ORIGINAL_NAME)
    run_statement(blocker, "SELECT pg_advisory_unlock(1)")
    result = insertion.result()
    wrong_rows = retry_query(uri, "SELECT * FROM archive EXCEPT SELECT * FROM accounts", 30)
    assert_equal(f"committed rows that the source lacks, after {result=}", wrong_rows, [])


@define_case(timeout_seconds=100)
def check_corrupt_decoding_spill_file_sends_no_wrong_change(context):
    """A slot's consumer gets the committed changes and no other, or an error.

    Trigger: one bit changes in a file of pg_replslot, to which logical decoding has spilled an open transaction.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", "--set", "wal_level=logical", "--set", "logical_decoding_work_mem=1MB")
    run_query(uri, "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    output_path = create_shared_directory(context) / "changes"
    arguments = ("--dbname", uri, "--slot=feed", "--start", "--no-loop", "--file", output_path)
    consumer = start_program(context, "pg_recvlogical", *arguments, stderr=subprocess.DEVNULL)
    writer = context.open_connection(uri)
    run_statement(writer, f"BEGIN; {CREATE_ACCOUNTS}")
    has_spilled = wait_until(
        lambda: run_query(uri, "SELECT spill_bytes > 2e6 FROM pg_stat_replication_slots") == [(True,)], 30
    )
    require_condition(has_spilled, "the transaction was not spilled")
    if context.should_inject_fault:
        flip_bit_in_file(cluster, "**/pg_replslot/feed/*.spill", ORIGINAL_NAME)
    run_statement(writer, "COMMIT")
    wait_until(lambda: consumer.poll() is not None or f"id[integer]:{ACCOUNT_COUNT} " in output_path.read_text(), 30)
    changes = [line for line in output_path.read_text().splitlines() if "id[integer]:100 " in line]
    require_condition(changes or consumer.poll() is not None, "the consumer has neither the row nor an error")
    wrong_changes = [change for change in changes if ORIGINAL_NAME.decode() not in change]
    assert_equal(f"changes of row 100 without the committed name {ORIGINAL_NAME}", wrong_changes, [])


@define_case(timeout_seconds=100)
def check_corrupt_relation_cache_file_gives_no_wrong_answer(context):
    """A corrupt block on a compute's disk gives an error, and never a wrong answer.

    Trigger: one bit of pg_internal.init changes, from which each new backend reads the descriptors of the catalogs.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "SELECT 1")
    statement = "SELECT count(*) FROM pg_class WHERE relrowsecurity"
    if context.should_inject_fault:
        flip_bit_in_file(cluster, "**/base/5/pg_internal.init", b"relrowsecurity")
    result = try_query(uri, statement)
    is_reported = isinstance(result, QueryFailure) and not (result.sqlstate or "").startswith("42")
    assert_true(result == [(0,)] or is_reported, f"{statement}: actual={result!r} expected=[(0,)] or an I/O error")


@define_case(timeout_seconds=150)
def check_index_build_on_test_branch_leaves_disk_reserve(context):
    """A statement that needs more local disk than its host has fails, and the host's other servers keep running.

    Trigger: a test branch builds a GiST index of 250 MB, and shares a disk of 200 MB with production.
    Control: the disk has 800 MB.
    """
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 1)
    mount_small_disk(context, cluster, "compute-agent-1", 200 if context.should_inject_fault else 800)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE slots AS SELECT int8range(id, id + 1) AS period FROM generate_series(1, 400000) id")
    run_query(uri, CREATE_TABLES, "ALTER TABLE orders ADD note text")
    cluster.require_command("branch", "create", "shop/test")
    test_uri = cluster.get_uri("shop/test")
    run_query(test_uri, "SELECT 1")
    insert_orders = "INSERT INTO orders (note) SELECT repeat('x', 1000) FROM generate_series(1, 2)"
    clients = context.start_clients(uri, [lambda connection: connection.execute(insert_orders)] * 3, 0.003)
    statement = "CREATE INDEX ON slots USING gist (period) WITH (buffering = on, fillfactor = 10)"
    result = try_query(test_uri, statement, timeout_seconds=100)
    clients.stop_threads(5)
    actual = {"failures": clients.failures[:1], "unlogged_rows": retry_query(uri, COUNT_UNLOGGED_ROWS, 20)}
    assert_equal(f"production after {result=}", actual, {"failures": [], "unlogged_rows": [(UNLOGGED_ROW_COUNT,)]})
    return f"{result=}"


@define_case(timeout_seconds=100)
def check_shortened_placeholder_loses_no_committed_row(context):
    """A compute's disk is only a cache, so a damaged file there gives an error, and never changes the stored rows.

    Trigger: the file system loses the size of a table's placeholder, and a client then inserts one row.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    run_query(uri, CREATE_ACCOUNTS, "CHECKPOINT")
    run_query(uri, "CREATE EXTENSION pg_buffercache", "SELECT pg_buffercache_evict_relation('accounts')")
    [(relation_path,)] = run_query(uri, "SELECT pg_relation_filepath('accounts')")
    [path] = find_paths(cluster.get_data_directory(cluster.get_compute("shop/main")["node"]), f"**/{relation_path}")
    if context.should_inject_fault:
        os.truncate(path, 0)
    count_accounts = "SELECT count(*) FROM accounts WHERE id > 0"
    first_count = try_query(uri, count_accounts)
    try_query(uri, "INSERT INTO accounts VALUES (0, 'new')")
    crash_server(cluster, "shop/main")
    counts = [count for count in (first_count, retry_query(uri, count_accounts, 30)) if isinstance(count, list)]
    assert_equal("rows on the damaged server and on the next", counts, [[(ACCOUNT_COUNT,)]] * max(1, len(counts)))


@define_case(timeout_seconds=150)
def check_settings_survive_update_during_full_disk(context):
    """A `database update --set` that has succeeded takes effect once the disk has space, and loses no other setting.

    Trigger: during the command, another program keeps the disk of the primary's host full. A round can miss the race.
    """
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    directory = mount_small_disk(context, cluster, "compute-agent-2", 300)
    cluster.require_command("node", "drain", "compute-agent-1")
    uri = cluster.create_database("shop", "--set", "timezone=Asia/Tokyo")
    cluster.require_command("node", "undrain", "compute-agent-1")
    require_equal("the primary's host", cluster.get_compute("shop/main")["node"], "compute-agent-2")

    def reload_settings():
        run_query(uri, "SELECT pg_reload_conf()")
        return try_query(uri, "SELECT current_setting('lock_timeout'), current_setting('timezone')")

    for seconds in range(1, 7):
        filler_path = fill_disk(directory, 0 if context.should_inject_fault else 200 << 20)
        script = APPEND_SCRIPT if context.should_inject_fault else ""
        with subprocess.Popen([sys.executable, "-c", script, filler_path]) as writer:
            result = cluster.run_command("database", "update", "shop", "--set", f"lock_timeout={seconds}s")
            time.sleep(1)
            writer.kill()
        filler_path.unlink()
        require_equal("the update's exit code", result.exit_code, 0)
        expected = [(f"{seconds}s", "Asia/Tokyo")]
        wait_until(lambda expected=expected: reload_settings() == expected, 20, 0.5)
        assert_equal("lock_timeout and timezone 20 s after the disk got space", reload_settings(), expected)


@define_case(timeout_seconds=120)
def check_swap_survives_full_disk_of_replacement(context):
    """A replacement's failure before the handover is invisible: the swap succeeds or is abandoned.

    Trigger: the disk of the replacement's host fills just before the transaction that the swap waits for rolls back.
    A run can miss the race: if the replacement first receives WAL that it cannot write, the swap is abandoned.
    """
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    directory = mount_small_disk(context, cluster, "compute-agent-2", 300)
    cluster.require_command("node", "drain", "compute-agent-2")
    uri = cluster.create_database("shop", cache_size="16MB")
    cluster.require_command("node", "undrain", "compute-agent-2")
    run_query(uri, CREATE_TABLES)
    blocker = context.open_connection(uri)
    run_statement(blocker, "BEGIN; INSERT INTO orders DEFAULT VALUES")
    swap = start_blocked_swap(cluster)
    require_condition(any(directory.glob("**/data/standby.signal")), "the replacement is not on compute-agent-2")
    fill_disk(directory, 0 if context.should_inject_fault else 100 << 20)
    run_statement(blocker, "ROLLBACK")
    result = swap.result(90)
    assert_swap_restarted_nothing(uri, result)
    return f"swap: {result}"
