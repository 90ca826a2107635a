"""The scenarios of fleet.sh, which docs/capacity.md describes. Each prints one line.

Logins and busy backends are directed at the last database, whose gap does not count.
"""

import contextlib
import os
import resource
import signal
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from benchmarks.fleet.costs import SAMPLE_SECONDS, list_node_processes, measure_megabytes, sample_costs
from benchmarks.fleet.traffic import Fleet, map_concurrently, run_login_storm
from reproductions.compute.overload import BUSY_QUERY
from reproductions.harness import (
    SERVICE_ROLES,
    CaseContext,
    Cluster,
    kill_processes,
    require_condition,
    send_signal,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.nodes import count_degraded_epochs

DATABASE_COUNT = int(os.environ.get("DATABASE_COUNT", "300"))
BRANCH_COUNT = int(os.environ.get("BRANCH_COUNT", "10000"))
TEST_BRANCH_COUNT = int(os.environ.get("TEST_BRANCH_COUNT", "400"))
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", "128"))
LOGIN_COUNT = int(os.environ.get("LOGIN_COUNT", "5000"))
BUSY_BACKEND_COUNT = int(os.environ.get("BUSY_BACKEND_COUNT", "300"))
OVERLOAD_SECONDS = int(os.environ.get("OVERLOAD_SECONDS", "600"))
SETTLING_SECONDS = int(os.environ.get("SETTLING_SECONDS", "120"))
LAST_DATABASE = f"db{DATABASE_COUNT - 1}"
RESTORE_COUNT = 5

Measures = dict[str, object]


def print_measures(name: str, measures: Measures) -> None:
    print(name, *(f"{key}={value}".replace(", ", ",") for key, value in measures.items()), flush=True)


@contextlib.contextmanager
def report_disruption(fleet: Fleet, name: str) -> Iterator[Measures]:
    """Print what the writers saw during the block, and the measures that the block has added."""

    def read_counters() -> dict[str, int]:
        return {
            "errors": fleet.count_errors(),
            "replaced": fleet.count_log_lines("controller", b"replacing a server"),
            "starts": fleet.count_log_lines("compute-agent", b"started a primary"),
        }

    start_counters, start_time = read_counters(), time.monotonic()
    psutil.cpu_percent(percpu=True)
    measures: Measures = {}
    yield measures
    measures["seconds"] = round(time.monotonic() - start_time, 1)
    utilizations = psutil.cpu_percent(percpu=True)
    measures["cpu_percent"] = round(statistics.mean(utilizations[core] for core in os.sched_getaffinity(0)))
    fleet.wait_for_commits()
    gaps = [fleet.get_longest_gap(database, start_time) for database in fleet.writers if database != LAST_DATABASE]
    measures["gap_seconds"] = round(max(gaps), 2)
    print_measures(name, measures | {key: value - start_counters[key] for key, value in read_counters().items()})


def time_restores(fleet: Fleet) -> float:
    durations = []
    for _ in range(RESTORE_COUNT):
        result = fleet.cluster.run_command("restore", "db0", "--at", "1s ago")
        require_condition(result.exit_code == 0, f"restore: {result}")
        durations.append(result.elapsed_seconds)
    return round(statistics.median(durations), 3)


def run_restores(fleet: Fleet) -> None:
    names = [f"db{index % DATABASE_COUNT}/stored-{index}" for index in range(BRANCH_COUNT)]
    map_concurrently(lambda name: fleet.cluster.require_command("branch", "create", name), names)
    with report_disruption(fleet, "restore") as measures:
        measures["median_seconds"] = time_restores(fleet)


def swap_servers(fleet: Fleet) -> None:
    with fleet.occupy_cores(0.9), report_disruption(fleet, "swap_all") as measures:
        measures["exit_code"] = fleet.cluster.run_command("swap", "--all", timeout_seconds=900).exit_code


def run_logins(fleet: Fleet) -> None:
    with report_disruption(fleet, "logins") as measures:
        measures["failed"] = run_login_storm([fleet.uris[LAST_DATABASE]] * LOGIN_COUNT)


def run_spread_logins(fleet: Fleet) -> None:
    with report_disruption(fleet, "spread_logins") as measures:
        measures["failed"] = run_login_storm(
            [fleet.uris[f"db{index % DATABASE_COUNT}"] for index in range(LOGIN_COUNT)]
        )


def run_busy_backends(fleet: Fleet) -> None:
    connections = [fleet.context.open_connection(fleet.uris[LAST_DATABASE]) for _ in range(BUSY_BACKEND_COUNT)]
    backends = [psutil.Process(connection.info.backend_pid) for connection in connections]
    with report_disruption(fleet, "busy_backends"):
        queries = [start_thread(try_statement, connection, BUSY_QUERY) for connection in connections]
        time.sleep(min(OVERLOAD_SECONDS, 60))
        send_signal(backends, signal.SIGINT)
    for query, connection in zip(queries, connections, strict=True):
        query.result()
        connection.close()


def run_overload(fleet: Fleet) -> None:
    with report_disruption(fleet, "overload"), fleet.occupy_cores(3):
        time.sleep(OVERLOAD_SECONDS)


def run_outage(fleet: Fleet, name: str, node_names: list[str]) -> None:
    processes = fleet.cluster.list_processes(*node_names)
    with report_disruption(fleet, name):
        send_signal(processes, signal.SIGSTOP)
        kill_processes(processes)
        fleet.wait_for_commits()
    fleet.cluster.require_command("cluster", "up")
    require_condition(wait_until(lambda: count_degraded_epochs(fleet.cluster) == 0, 300), "logs stay degraded")


def run_domain_outages(fleet: Fleet) -> None:
    domains: dict[str, list[str]] = {}
    for name, node in fleet.cluster.get_node_statuses().items():
        if node["role"] != "object-store":
            domains.setdefault(node["failure_domain"], []).append(name)
    for names in domains.values():
        run_outage(fleet, "domain_loss", names)


def wait_for_balance(fleet: Fleet) -> None:
    def is_even(role: str) -> bool:
        nodes = fleet.cluster.get_registered_nodes()
        loads = [nodes[name]["assignment_count"] for name in fleet.cluster.list_nodes(role)]
        mean_load, measures[role] = statistics.mean(loads), f"{min(loads)}-{max(loads)}"
        return all(abs(load - mean_load) <= max(2, mean_load / 10) for load in loads)

    with report_disruption(fleet, "balance") as measures:
        wait_until(lambda: min(map(is_even, ("log-server", "page-server", "compute-agent"))), 600, 2)


def restart_nodes(fleet: Fleet) -> None:
    processes = fleet.cluster.list_processes(*fleet.cluster.list_nodes(*SERVICE_ROLES))
    send_signal(processes, signal.SIGSTOP)
    kill_processes(processes)
    with report_disruption(fleet, "restart") as measures:
        fleet.cluster.require_command("cluster", "up")
        fleet.wait_for_commits()
        measures["exits"] = sum(node["pid"] is None for node in fleet.cluster.get_node_statuses().values())


def run_test_branches(fleet: Fleet) -> None:
    cluster = fleet.cluster
    fleet.uris["sharded"] = cluster.create_database("sharded", "--shards", SHARD_COUNT, cache_size="16MB")
    fleet.think_seconds["sharded"] = 0.01
    fleet.start_writer("sharded")
    initial_commit_count = fleet.writers["sharded"].count_commits(SAMPLE_SECONDS)
    page_servers = list_node_processes(cluster, "page-server")
    initial_megabytes = measure_megabytes(page_servers)

    def start_branch(name: str) -> None:
        cluster.require_command("branch", "create", name)
        fleet.context.open_connection(cluster.get_uri(name))

    with report_disruption(fleet, "test_branches") as measures:
        cluster.kill_node("log-server-1")
        map_concurrently(start_branch, [f"sharded/test-{index}" for index in range(TEST_BRANCH_COUNT)])
        commit_count = fleet.writers["sharded"].count_commits(SAMPLE_SECONDS)
        measures["commit_percent"] = round(100 * commit_count / initial_commit_count)
        measures["log_threads"] = max(process.num_threads() for process in list_node_processes(cluster, "log-server"))
        measures["page_server_megabytes"] = round(measure_megabytes(page_servers) - initial_megabytes)
    cluster.start_node("log-server-1")


SCENARIOS: dict[str, Callable[[Fleet], None]] = {
    "logins": run_logins,
    "spread_logins": run_spread_logins,
    "busy_backends": run_busy_backends,
    "overload": run_overload,
    "swap_all": swap_servers,
    "host_loss": lambda fleet: run_outage(fleet, "host_loss", fleet.cluster.list_nodes("compute-agent")[-1:]),
    "domain_loss": run_domain_outages,
    "balance": wait_for_balance,
    "restart": restart_nodes,
    "restore": run_restores,
    "test_branches": run_test_branches,
}


def report_idle_costs(cluster: Cluster, empty_costs: dict[str, list[float]]) -> None:
    time.sleep(SETTLING_SECONDS)
    measures: Measures = {
        name: [
            round((cost - empty_cost) / DATABASE_COUNT, 2)
            for cost, empty_cost in zip(costs, empty_costs[name], strict=True)
        ]
        for name, costs in sample_costs(cluster).items()
    }
    print_measures("idle", measures)


def run_benchmark(names: list[str]) -> None:
    if unknown_names := set(names) - {"idle", *SCENARIOS}:
        sys.exit(f"unknown scenarios {sorted(unknown_names)}; choose from idle, {', '.join(SCENARIOS)}")
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    cluster = Cluster(Path(os.environ["BRANCHLINE_CLUSTER_DIR"]))
    cluster.load_nodes()
    with CaseContext("fleet", should_inject_fault=True, log_directory=None) as context:
        fleet = Fleet(context, cluster)
        empty_costs = sample_costs(cluster) if "idle" in names else {}
        measures: Measures = {name: list(map(round, costs)) for name, costs in empty_costs.items()}
        if "restore" in names:
            fleet.create_databases(1)
            time.sleep(1)
            measures["restore_seconds"] = time_restores(fleet)
        print_measures("empty", measures | {"nodes": len(cluster.nodes)})
        start_time = time.monotonic()
        fleet.create_databases(DATABASE_COUNT)
        print_measures("create", {"databases": DATABASE_COUNT, "seconds": round(time.monotonic() - start_time)})
        if empty_costs:
            report_idle_costs(cluster, empty_costs)
        fleet.start_writers()
        fleet.wait_for_commits()
        for name in filter(SCENARIOS.get, names):
            SCENARIOS[name](fleet)
        fleet.verify_commits()
        print_measures("verified", {"commits": fleet.count_commits()})


if __name__ == "__main__":
    run_benchmark(sys.argv[1:] or ["idle", *SCENARIOS])
