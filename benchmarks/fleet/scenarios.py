"""The scenarios of fleet.sh. Each prints one line. Overload is directed at the last database, whose gap does not count."""

import json
import os
import resource
import signal
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from benchmarks.fleet.traffic import Fleet
from reproductions.compute.overload import BUSY_QUERY
from reproductions.harness import (
    SERVICE_ROLES,
    CaseContext,
    Cluster,
    require_condition,
    send_signal,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.disasters import kill_nodes_together
from reproductions.support.nodes import count_degraded_epochs, count_etcd_requests
from reproductions.support.wire import WireClient

DATABASE_COUNT = int(os.environ.get("DATABASE_COUNT", "300"))
LOGIN_COUNT = int(os.environ.get("LOGIN_COUNT", "5000"))
BUSY_BACKEND_COUNT = int(os.environ.get("BUSY_BACKEND_COUNT", "300"))
OVERLOAD_SECONDS = int(os.environ.get("OVERLOAD_SECONDS", "600"))
SETTLING_SECONDS = int(os.environ.get("SETTLING_SECONDS", "120"))
SAMPLE_SECONDS = 15

Measures = dict[str, object]


def sample_costs(cluster: Cluster) -> dict[str, float]:
    nodes = cluster.get_node_statuses().values()
    processes = {
        role: [psutil.Process(node["pid"]) for node in nodes if node["role"] == role] for role in SERVICE_ROLES
    }

    def read_counters() -> dict[str, float]:
        times = {
            f"{role}_millicores": 1000 * sum(sum(process.cpu_times()[:2]) for process in processes[role])
            for role in processes
        }
        return times | {"etcd_requests_per_second": count_etcd_requests(cluster)}

    start_counters = read_counters()
    time.sleep(SAMPLE_SECONDS)
    rates = {name: (value - start_counters[name]) / SAMPLE_SECONDS for name, value in read_counters().items()}
    return rates | {
        "megabytes": sum(process.memory_full_info().pss for role in processes for process in processes[role]) / 1e6
    }


def measure_idle_database(fleet: Fleet, empty_costs: dict[str, float]) -> Measures:
    time.sleep(SETTLING_SECONDS)
    costs = sample_costs(fleet.cluster)
    return {name: round((costs[name] - empty_costs[name]) / DATABASE_COUNT, 3) for name in costs}


def run_logins(uris: list[str]) -> Measures:
    barrier = threading.Barrier(LOGIN_COUNT)

    def log_in(uri: str) -> None:
        barrier.wait()
        WireClient(uri, timeout_seconds=120).close()

    logins = [start_thread(log_in, uris[index % len(uris)]) for index in range(LOGIN_COUNT)]
    return {"failed_login_count": sum(login.exception() is not None for login in logins)}


def run_busy_backends(fleet: Fleet) -> Measures:
    connections = [fleet.context.open_connection(list(fleet.uris.values())[-1]) for _ in range(BUSY_BACKEND_COUNT)]
    backends = [psutil.Process(connection.info.backend_pid) for connection in connections]
    queries = [start_thread(try_statement, connection, BUSY_QUERY) for connection in connections]
    time.sleep(OVERLOAD_SECONDS)
    send_signal(backends, signal.SIGINT)
    for query, connection in zip(queries, connections, strict=True):
        query.result()
        connection.close()
    return {}


def run_outage(fleet: Fleet, names: list[str]) -> Measures:
    kill_nodes_together(fleet.cluster, names)
    fleet.wait_for_commits()
    server_counts = list_loads(fleet.cluster)["compute-agent"]
    fleet.cluster.require_command("cluster", "up")
    require_condition(wait_until(lambda: count_degraded_epochs(fleet.cluster) == 0, 300), "logs stay degraded")
    return {"server_counts": server_counts}


def run_domain_outages(fleet: Fleet) -> Measures:
    domains: dict[str, list[str]] = {}
    for name, node in fleet.cluster.get_node_statuses().items():
        if node["role"] != "object-store":
            domains.setdefault(node["failure_domain"], []).append(name)
    return {domain: run_outage(fleet, names) for domain, names in domains.items()}


def list_loads(cluster: Cluster) -> dict[str, list[int]]:
    nodes, roles = cluster.get_registered_nodes(), ("log-server", "page-server", "compute-agent")
    return {role: [nodes[name]["assignment_count"] for name in cluster.list_nodes(role)] for role in roles}


def wait_for_balance(fleet: Fleet) -> Measures:
    def is_even(loads: list[int]) -> bool:
        mean_load = sum(loads) / len(loads)
        return all(abs(load - mean_load) <= max(2, mean_load / 10) for load in loads)

    wait_until(lambda: all(map(is_even, list_loads(fleet.cluster).values())), 600, 2)
    return dict(list_loads(fleet.cluster))


def restart_nodes(fleet: Fleet) -> Measures:
    kill_nodes_together(fleet.cluster, fleet.cluster.list_nodes(*SERVICE_ROLES))
    fleet.cluster.require_command("cluster", "up")
    fleet.wait_for_commits()
    return {"exit_count": sum(node["pid"] is None for node in fleet.cluster.get_node_statuses().values())}


SCENARIOS: dict[str, Callable[[Fleet], Measures]] = {
    "swap_all": lambda fleet: {"command": str(fleet.cluster.run_command("swap", "--all", timeout_seconds=900))},
    "restore": lambda fleet: {"command": str(fleet.cluster.run_command("restore", "db0", "--at", "1s ago"))},
    "logins": lambda fleet: run_logins(list(fleet.uris.values())[-1:]),
    "spread_logins": lambda fleet: run_logins(list(fleet.uris.values())[1:]),
    "busy_backends": run_busy_backends,
    "host_loss": lambda fleet: run_outage(fleet, ["compute-agent-1"]),
    "domain_loss": run_domain_outages,
    "balance": wait_for_balance,
    "restart": restart_nodes,
}


def run_scenario(fleet: Fleet, name: str) -> Measures:
    def read_counters() -> dict[str, int]:
        return {
            "client_error_count": fleet.count_errors(),
            "replacement_count": fleet.count_log_lines("controller", "replacing a server"),
            "start_count": fleet.count_log_lines("compute-agent", "started a primary"),
        }

    start_counters, start_time = read_counters(), time.monotonic()
    measures = SCENARIOS[name](fleet)
    measures["seconds"] = round(time.monotonic() - start_time, 1)
    fleet.wait_for_commits()
    # A gap includes the writer's think time, which is under 0.1 s for the busiest database and up to 1 s for others.
    gaps = [round(fleet.get_longest_gap(database, start_time), 2) for database in list(fleet.uris)[:-1]]
    measures |= {"busiest_gap_seconds": gaps[0], "longest_gap_seconds": max(gaps)}
    return measures | {counter: value - start_counters[counter] for counter, value in read_counters().items()}


def run_benchmark(names: list[str]) -> None:
    if unknown_names := set(names) - {"idle", *SCENARIOS}:
        sys.exit(f"unknown scenarios {sorted(unknown_names)}; choose from idle, {', '.join(SCENARIOS)}")
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    cluster = Cluster(Path(os.environ["BRANCHLINE_CLUSTER_DIR"]))
    cluster.load_nodes()
    with CaseContext("fleet", should_inject_fault=True, log_directory=None) as context:
        fleet = Fleet(context, cluster)
        empty_costs = sample_costs(cluster) if "idle" in names else None
        fleet.create_databases(DATABASE_COUNT)
        if empty_costs:
            print("idle", json.dumps(measure_idle_database(fleet, empty_costs)), flush=True)
        fleet.start_writers()
        fleet.wait_for_commits()
        for name in filter(SCENARIOS.get, names):
            print(name, json.dumps(run_scenario(fleet, name)), flush=True)
        print(f"verified {fleet.verify_commits()} commits")


if __name__ == "__main__":
    run_benchmark(sys.argv[1:] or ["idle", *SCENARIOS])
