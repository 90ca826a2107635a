"""Ingest, write amplification, an outage of the object store, and commits beside bulk statements. Rows do not compress."""

import os
import time
from collections.abc import Callable

from benchmarks.storage.support import (
    MEGABYTE,
    print_measures,
    start_cluster,
    subtract_metrics,
    sum_metrics,
    time_command,
)
from reproductions.harness import (
    CaseContext,
    Cluster,
    assert_equal,
    open_connection,
    run_query,
    run_statement,
    start_thread,
)
from reproductions.support.nodes import pause_processes

WAL_MB = int(os.environ.get("WAL_MB", "4096"))
OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", "900"))
ROW_COUNT = 2_000_000
CLIENT_COUNT = 8
RANDOM_BYTES = "substr((SELECT bytes || '' FROM pool), random(1, 250000), {})"
INSERT_EVENTS = f"INSERT INTO events SELECT 1, {RANDOM_BYTES.format(1000)} FROM generate_series(1, {{}})"
BATCH_ROW_COUNT = 2000
# Each adds BATCH_ROW_COUNT to SUM_VERSIONS. Clients update disjoint rows, and so cannot deadlock.
INSERT_BATCH = INSERT_EVENTS.format(BATCH_ROW_COUNT)
STRIDE = ROW_COUNT // BATCH_ROW_COUNT
UPDATE_BATCH = f"""UPDATE items SET version = version + 1, payload = {RANDOM_BYTES.format(250)} WHERE id = ANY (ARRAY(
    SELECT first_id + random(0, {STRIDE // CLIENT_COUNT - 1}) * {CLIENT_COUNT} + {{client_index}}
    FROM generate_series(0, {ROW_COUNT - 1}, {STRIDE}) first_id))"""
SUM_VERSIONS = "SELECT sum(version) FROM (SELECT version FROM items UNION ALL SELECT version FROM events)"


class Writer:
    def __init__(self, context: CaseContext, item_count: int = 0) -> None:
        self.cluster = start_cluster(context, "--tls", disk_cache_mb=512)
        self.uri = self.cluster.create_database(
            "shop", "--retention", "10s", cache_size="4GB" if item_count else "256MB"
        )
        run_query(
            self.uri,
            "CREATE TABLE pool AS SELECT string_agg(sha512(int4send(n)), '') AS bytes FROM generate_series(1, 4000) n",
            "CREATE TABLE events (version int, payload bytea) WITH (autovacuum_enabled = off)",
            "CREATE TABLE items (id int, version int, payload bytea) WITH (fillfactor = 80)",
            f"INSERT INTO items SELECT id, 0, {RANDOM_BYTES.format(250)} FROM generate_series(0, {item_count - 1}) id",
            "ALTER TABLE items ADD PRIMARY KEY (id)",
            "VACUUM ANALYZE items",
        )
        time_command(self.cluster, "gc", "shop")
        self.version_sum = 0

    def get_wal_megabytes(self) -> float:
        return float(run_query(self.uri, "SELECT pg_current_wal_lsn() - '0/0'")[0][0]) / MEGABYTE

    def write_wal(self, statement: str, megabytes_per_second: float, duration_seconds: float) -> float:
        """Write the WAL of duration_seconds at the offered rate, and return the achieved rate."""
        start_megabytes, start_time = self.get_wal_megabytes(), time.monotonic()

        def run_client(client_index: int) -> int:
            batch_count, due_seconds = 0, 0.0
            with open_connection(self.uri) as connection:
                while due_seconds < duration_seconds:
                    run_statement(connection, statement.format(client_index=client_index))
                    batch_count += 1
                    [(wal_bytes,)] = run_statement(connection, "SELECT pg_current_wal_lsn() - '0/0'")
                    due_seconds = (float(wal_bytes) / MEGABYTE - start_megabytes) / megabytes_per_second
                    time.sleep(max(0, start_time + due_seconds - time.monotonic()))
            return batch_count

        clients = [start_thread(run_client, index) for index in range(CLIENT_COUNT)]
        self.version_sum += BATCH_ROW_COUNT * sum(client.result() for client in clients)
        return (self.get_wal_megabytes() - start_megabytes) / (time.monotonic() - start_time)

    def verify_rows(self) -> float:
        """Read all rows from the page servers. Return the seconds to a new branch's start, which includes ingest's lag."""
        start_time = time.monotonic()
        self.cluster.require_command("branch", "create", "shop/check")
        with open_connection(self.cluster.get_uri("shop/check")) as connection:
            start_seconds = time.monotonic() - start_time
            assert_equal("sum of versions", run_statement(connection, SUM_VERSIONS), [(self.version_sum,)])
        return start_seconds


def wait_for_last_upload(cluster: Cluster) -> float:
    """Return the page servers' written bytes once they have been constant for longer than cleanup's interval."""
    samples = [sum_metrics(cluster)["object_written_bytes"]]
    while len(samples) < 8 or samples[-8] != samples[-1]:
        time.sleep(1)
        samples.append(sum_metrics(cluster)["object_written_bytes"])
    return samples[-1]


def measure_ingest(writer: Writer, label: str, statement: str, megabytes_per_second: int) -> None:
    start_metrics, start_megabytes = sum_metrics(writer.cluster), writer.get_wal_megabytes()
    rate = writer.write_wal(statement, megabytes_per_second, WAL_MB / megabytes_per_second)
    metrics, wal_megabytes = (
        subtract_metrics(writer.cluster, start_metrics),
        writer.get_wal_megabytes() - start_megabytes,
    )
    branch_start_seconds = writer.verify_rows()
    # Otherwise the result depends on how far the running merges are when the writer stops.
    written_bytes = wait_for_last_upload(writer.cluster) - start_metrics["object_written_bytes"]
    print_measures(
        f"{label} at {megabytes_per_second} MB/s",
        mb_per_second=rate,
        **{
            name: metrics[name]
            for name in ("backpressure_seconds", "backpressure_waits", "compaction_waits", "flushes", "merges")
        },
        layer_bytes_per_wal_byte=metrics["object_written_bytes"] / MEGABYTE / wal_megabytes,
        final_layer_bytes_per_wal_byte=written_bytes / MEGABYTE / wal_megabytes,
        page_server_seconds_per_gb=metrics["page-server"] * 1024 / wal_megabytes,
        log_server_seconds_per_gb=metrics["log-server"] * 1024 / wal_megabytes,
        branch_start_seconds=branch_start_seconds,
    )


def measure_updates(context: CaseContext) -> None:
    measure_ingest(Writer(context, ROW_COUNT), "uniform updates", UPDATE_BATCH, 78)


def measure_inserts(context: CaseContext) -> None:
    measure_ingest(Writer(context), "bulk inserts", INSERT_BATCH, 300)


def measure_outage(context: CaseContext) -> None:
    writer = Writer(context)
    with pause_processes(writer.cluster.list_processes("object-store-1")):
        outage_rate = writer.write_wal(INSERT_BATCH, 19, OUTAGE_SECONDS)
    catch_up_rates = []
    while sum_metrics(writer.cluster)["spool_bytes"]:
        catch_up_rates.append(writer.write_wal(INSERT_BATCH, 19, 10))
    writer.verify_rows()
    print_measures(
        f"outage of {OUTAGE_SECONDS} s at 19 MB/s", mb_per_second=outage_rate, catch_up_mb_per_second=catch_up_rates
    )


def measure_bulk_statements(context: CaseContext) -> None:
    writer, client_count, offered_tps, row_count = Writer(context, 16), 16, 1000, 500_000
    for statement in (INSERT_EVENTS.format(row_count), "UPDATE events SET version = version + 1"):
        start_time, bulk = time.monotonic(), start_thread(run_query, writer.uri, statement)

        def run_client(client_index: int, start_time: float, is_done: Callable[[], bool]) -> int:
            commit_count = 0
            with open_connection(writer.uri) as connection:
                while not is_done():
                    run_statement(connection, f"UPDATE items SET version = version + 1 WHERE id = {client_index}")
                    commit_count += 1
                    due_seconds = (commit_count * client_count + client_index) / offered_tps
                    time.sleep(max(0, start_time + due_seconds - time.monotonic()))
            return commit_count

        clients = [start_thread(run_client, index, start_time, bulk.done) for index in range(client_count)]
        bulk.result()
        elapsed_seconds, commit_count = time.monotonic() - start_time, sum(client.result() for client in clients)
        writer.version_sum += row_count + commit_count
        share = commit_count / elapsed_seconds / offered_tps
        print_measures(
            f"{offered_tps} TPS beside {statement.split()[0]}", seconds=elapsed_seconds, committed_share=share
        )
    writer.verify_rows()
