"""Neither a bulk statement nor a stopped ingest takes the log from short transactions."""

import re
import subprocess

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    open_connection,
    require_condition,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.nodes import pause_processes
from reproductions.support.stock import get_program_path

ROUND_TRIP_SECONDS = 0.1
BULK_MEGABYTES = 20


@define_case(timeout_seconds=180)
def check_bulk_statement_waits_for_its_batches_beside_short_commits(context):
    """Trigger: short transactions commit beside the statement, which may then write 512 kB in each round trip to the log.

    Control: it runs alone. The assertion is a lower bound of the duration, which a slow machine cannot violate.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--link-delay", "1ms")
    cluster.create_database("shop", cache_size="256MB")
    uri = cluster.get_compute("shop/main")["direct_uri"]
    insert_rows = "INSERT INTO events SELECT repeat('x', 1024) FROM generate_series(1, {})"
    connection = context.open_connection(uri)
    for statement in ("CREATE TABLE events (payload text)", insert_rows.format(1), "BEGIN"):
        run_statement(connection, statement)
    client_count = 4 if context.should_inject_fault else 0
    clients = context.start_clients(uri, [lambda client: client.execute(insert_rows.format(1))] * client_count)
    cluster.require_command("cluster", "up", "--link-delay", f"{ROUND_TRIP_SECONDS * 1000:.0f}ms")
    [(row_count, duration)] = run_statement(
        connection,
        f"""WITH inserted AS ({insert_rows.format(BULK_MEGABYTES * 1024)} RETURNING clock_timestamp() AS time)
            SELECT count(*), max(time) - min(time) FROM inserted""",
    )
    run_statement(connection, "COMMIT")
    clients.stop_threads()
    assert_equal("rows and failures", (row_count, clients.failures), (BULK_MEGABYTES * 1024, []))
    round_trip_count = duration.total_seconds() / ROUND_TRIP_SECONDS
    if context.should_inject_fault:
        assert_true(round_trip_count >= BULK_MEGABYTES, f"{BULK_MEGABYTES=} took only {round_trip_count=}")
    return f"{round_trip_count=:.1f}"


@define_case(timeout_seconds=240)
def check_file_copy_during_object_store_outage_does_not_throttle_transactions(context):
    """Trigger: without a spool, a file copy stops the only shard's ingest during an outage. Control: no file copy."""
    flags = (*FAST_STORAGE_FLAGS, "--page-servers", 1, "--compute-agents", 1)
    cluster = context.start_cluster(*flags, settings={"page_server.spool_mb": 0})
    uri = cluster.create_database("shop")
    connection, copy_connection = context.open_connection(uri), open_connection(uri)
    write_megabytes = (
        "SELECT count(pg_logical_emit_message(true, 'test', repeat('x', 1 << 20))) FROM generate_series(1, {})"
    )
    # These load the catalog pages that the later statements need.
    run_statement(copy_connection, "CREATE DATABASE first STRATEGY file_copy")
    run_statement(connection, write_megabytes.format(1))
    # It returns once the first copy is ingested and uploaded. Otherwise the outage could stop that copy instead.
    cluster.require_command("gc", "shop")
    [(start_lsn,)] = run_statement(connection, "SELECT pg_current_wal_insert_lsn()::text")
    wal_directory = f"/proc/{cluster.get_compute('shop/main')['pid']}/cwd/pg_wal"
    log_path = cluster.directory / "logs" / "compute-agent-1.log"

    def has_copy_record():
        """A query could miss the cache, and would then wait for the stopped ingest."""
        command = [get_program_path("pg_waldump"), "--path", wal_directory, "--start", start_lsn, "--rmgr", "Database"]
        return "CREATE_FILE_COPY" in subprocess.run(command, capture_output=True, text=True, check=False).stdout

    def list_limits():
        return re.findall(r"limiting the WAL rate.*bytes_per_second\D+(\d+)", log_path.read_text())

    with pause_processes(cluster.list_processes("object-store-1")):
        has_fault = wait_until(lambda: cluster.get_registered_nodes()["page-server-1"]["faults"], 60)
        require_condition(has_fault, "page-server-1 reports no fault")
        if context.should_inject_fault:
            # The statement may not return during the outage.
            start_thread(try_statement, copy_connection, "CREATE DATABASE second STRATEGY file_copy")
            # Only WAL after the record counts as lag. PostgreSQL writes the record after it has copied all files.
            require_condition(wait_until(has_copy_record, 60), f"the WAL after {start_lsn=} has no CREATE_FILE_COPY")
        assert_equal("messages", run_statement(connection, write_megabytes.format(200)), [(200,)])
        if context.should_inject_fault:
            require_condition(wait_until(list_limits, 30), "the ingest has not stopped")
            assert_true(int(list_limits()[0]) >= 78 << 20, f"limits in bytes per second: {list_limits()}")
