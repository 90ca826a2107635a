"""The import's rate with each count of connections, beside pg_basebackup, and its CPU time in each role."""

import os
import subprocess
import time

from benchmarks.storage.support import (
    MEGABYTE,
    print_measures,
    start_cluster,
    subtract_metrics,
    sum_metrics,
    time_command,
)
from reproductions.harness import CaseContext, assert_equal, run_query
from reproductions.support.stock import StockServer, get_program_path

IMPORT_MB = int(os.environ.get("IMPORT_MB", "2048"))
HASH_ROWS = "SELECT count(*), sum(id # crc32c(payload)) FROM events"


def measure_import(context: CaseContext) -> None:
    source = StockServer(context).create_data_directory().start_server(max_wal_size="128MB")
    [(source_bytes,)] = run_query(
        source.uri,
        f"""CREATE TABLE events AS SELECT id, substr(
            (SELECT string_agg(sha512(int4send(n)), '') FROM generate_series(1, 4000) n), random(1, 250000), 980) AS payload
            FROM generate_series(1, {IMPORT_MB * 1024}) id""",
        "VACUUM FREEZE",
        "CHECKPOINT",
        "SELECT sum(pg_database_size(oid))::int8 FROM pg_database",
    )
    expected_rows, start_time = run_query(source.uri, HASH_ROWS), time.monotonic()
    flags = ["-d", source.uri, "-D", "-", "-Ft", "-Xnone", "-cfast", "--no-manifest"]
    subprocess.run([get_program_path("pg_basebackup"), *flags], stdout=subprocess.DEVNULL, check=True)
    print_measures("pg_basebackup", mb_per_second=source_bytes / MEGABYTE / (time.monotonic() - start_time))
    for job_count in (1, 4):
        with CaseContext(context.name, False, None) as cluster_context:
            cluster = start_cluster(cluster_context, "--tls")
            start_metrics = sum_metrics(cluster)
            seconds = time_command(cluster, "database", "import", "shop", "--from", source.uri, "--jobs", job_count)
            metrics = subtract_metrics(cluster, start_metrics)
            time_command(cluster, "database", "cutover", "shop")
            assert_equal("imported rows", run_query(cluster.get_uri("shop/main"), HASH_ROWS), expected_rows)
            cpu_seconds = {role: metrics[role] for role in ("compute-agent", "page-server", "object-store")}
            print_measures(
                f"import with {job_count} jobs",
                mb_per_second=source_bytes / MEGABYTE / seconds,
                cpu_seconds=cpu_seconds,
            )
