"""Measure the highest rate of order transactions that one replica's replay follows, with a large and a small cache.

Usage: python -m benchmarks.replica_replay [OPTIONS]
Replay is paused while the primary writes at its peak rate. The time until a request is admitted then gives the rate.
"""

import argparse
import json
import os
import subprocess
import time

import psutil

from reproductions.harness import CaseContext, require_condition, run_statement

# A replica restarts after 10 s of lag.
BACKLOG_SECONDS = 4


def run_bench(*arguments: str) -> str:
    command = [os.environ["BRANCHLINE_BINARY"], "--json", "bench", *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def measure_replay(context: CaseContext, write_uri: str, read_uri: str) -> str:
    # In a transaction, the connection waits for its replica instead of moving.
    connection = context.open_connection(read_uri)
    run_statement(connection, "BEGIN")
    rows = run_statement(connection, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'")
    require_condition(len(rows) == 1, "the connection is on the primary")
    startup_process = psutil.Process(rows[0][0])
    xid_query = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint"
    first_xid = run_statement(connection, xid_query)[0][0]
    startup_process.suspend()
    first_cpu_seconds = sum(startup_process.cpu_times()[:2])
    flags = ("--no-verify", "--write-rate=0", "--warmup=0s", f"--duration={BACKLOG_SECONDS}s")
    write_rate = json.loads(run_bench("run", "--uri", write_uri, *flags))["runs"][0]["control"]["writes"]["rate"]
    start_time = time.monotonic()
    startup_process.resume()
    transaction_count = run_statement(connection, xid_query)[0][0] - first_xid
    replay_rate = transaction_count / (time.monotonic() - start_time)
    cpu_micros = 1e6 * (sum(startup_process.cpu_times()[:2]) - first_cpu_seconds) / transaction_count
    run_statement(connection, "COMMIT")
    return f"|{write_rate:.0f}|{transaction_count}|{replay_rate:.0f}|{cpu_micros:.0f}|"


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", default="200MB")
    parser.add_argument("--cache-sizes", nargs="+", default=["1GB", "32MB"])
    parser.add_argument("--round-count", type=int, default=3)
    options = parser.parse_args()
    with CaseContext("replica-replay", True, None) as context:
        cluster = context.start_cluster("--tls", settings={"page_server.memory_cache_mb": 512})
        write_uri = cluster.create_database("shop", cache_size="1GB")
        run_bench("load", "--uri", write_uri, "--size", options.size)
        print("|Replica's cache|Write TPS|Transactions|Replayed a second|Startup process, µs of CPU each|")
        for cache_size in options.cache_sizes * options.round_count:
            cluster.require_command("endpoint", "create", "shop", "reports", "--replicas=1", "--cache-size", cache_size)
            print(f"|{cache_size}{measure_replay(context, write_uri, cluster.get_uri('shop', 'reports'))}", flush=True)
            cluster.require_command("endpoint", "delete", "shop", "reports")


if __name__ == "__main__":
    run_benchmark()
