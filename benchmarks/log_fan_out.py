"""Measure what idle test branches of a sharded database cost each role, with one log server down.

Usage: python -m benchmarks.log_fan_out SHARD_COUNT BRANCH_COUNT...
It starts its own cluster, in the environment of the fault cases.
"""

import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import urlopen

import psutil

from reproductions.harness import FIRST_SERVER_PORT, CaseContext, Cluster, open_connection, run_query
from reproductions.support.databases import FAST_STORAGE_FLAGS, crash_server, wait_for_query

SETTLE_SECONDS = 20
SAMPLE_SECONDS = 10
INSERT_ORDER = "INSERT INTO orders VALUES (1)"
SETTINGS = {
    "page_server.memory_cache_mb": 128,
    "page_server.memory_layer_limit_mb": 256,
    "compute_agent.server_ports": f"{FIRST_SERVER_PORT}-{FIRST_SERVER_PORT + 449}",
}


def count_log_messages(cluster: Cluster) -> int:
    port = cluster.nodes[cluster.list_nodes("log-server")[-1]]["control_port"]
    text = urlopen(f"http://127.0.0.1:{port}/metrics", timeout=30).read().decode()
    return sum(map(int, re.findall(r"(?m)^branchline_log_received_messages_total (\d+)", text)))


def report_idle_costs(cluster: Cluster) -> None:
    statuses = cluster.get_node_statuses()
    names = cluster.list_nodes("log-server", "page-server", "compute-agent")
    processes = {name: psutil.Process(statuses[name]["pid"]) for name in names if statuses[name]["pid"]}
    start_seconds = {name: sum(process.cpu_times()[:2]) for name, process in processes.items()}
    start_count = count_log_messages(cluster)
    time.sleep(SAMPLE_SECONDS)
    cpu_seconds = {name: sum(process.cpu_times()[:2]) - start_seconds[name] for name, process in processes.items()}
    print(f"  messages/s to one log server: {(count_log_messages(cluster) - start_count) / SAMPLE_SECONDS}")
    for name, process in processes.items():
        print(
            f"  {name:16} millicores={1000 * cpu_seconds[name] / SAMPLE_SECONDS:<5.0f} threads={process.num_threads():<5}"
            f" sockets={len(process.net_connections('tcp')):<5} resident_mb={process.memory_info().rss >> 20}"
        )


def report_commit_latency(uri: str) -> None:
    latencies, deadline = [], time.monotonic() + SAMPLE_SECONDS / 2
    with open_connection(uri) as connection:
        while (start_time := time.monotonic()) < deadline:
            connection.execute(INSERT_ORDER)
            latencies.append(1000 * (time.monotonic() - start_time))
    median, tail = (sorted(latencies)[int(len(latencies) * fraction)] for fraction in (0.5, 0.99))
    print(f"  neighbor: commit_count={len(latencies)} p50_ms={median:.2f} p99_ms={tail:.2f}", flush=True)


def run_benchmark(context: CaseContext, shard_count: int, *branch_counts: int) -> None:
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--page-servers", 3, "--compute-agents", 2, settings=SETTINGS)
    neighbor_uri = cluster.create_database("neighbor", "--shards", 1, cache_size="16MB")
    run_query(neighbor_uri, "CREATE TABLE orders (id int)")
    cluster.create_database("shop", "--shards", shard_count, cache_size="16MB")
    cluster.kill_node(cluster.list_nodes("log-server")[0])

    def start_branch(index: int) -> None:
        cluster.require_command("branch", "create", f"shop/test-{index}")
        context.open_connection(cluster.get_uri(f"shop/test-{index}"))

    for previous_count, branch_count in zip((0, *branch_counts), branch_counts, strict=False):
        start_time = time.monotonic()
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(start_branch, range(previous_count, branch_count)))
        print(f"branch_count={branch_count} after {time.monotonic() - start_time:.0f} s", flush=True)
        time.sleep(SETTLE_SECONDS)
        report_idle_costs(cluster)
        report_commit_latency(neighbor_uri)
    start_time = time.monotonic()
    crash_server(cluster, "neighbor/main")
    wait_for_query(neighbor_uri, INSERT_ORDER)
    print(f"the neighbor committed {time.monotonic() - start_time:.1f} s after its server's crash")


if __name__ == "__main__":
    with CaseContext("log_fan_out", True, None) as case_context:
        run_benchmark(case_context, *map(int, sys.argv[1:]))
