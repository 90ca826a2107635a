"""The resources that Branchline's own processes use."""

import time

import psutil

from reproductions.harness import SERVICE_ROLES, Cluster
from reproductions.support.nodes import count_etcd_requests

SAMPLE_SECONDS = 10


def list_node_processes(cluster: Cluster, role: str) -> list[psutil.Process]:
    nodes = cluster.get_node_statuses().values()
    return [psutil.Process(node["pid"]) for node in nodes if node["role"] == role and node["pid"]]


def measure_megabytes(processes: list[psutil.Process]) -> float:
    """Shared mappings do not count: they are the binary and PostgreSQL's caches."""
    return sum(memory.rss - memory.shared for memory in map(psutil.Process.memory_info, processes)) / 1e6


def sample_costs(cluster: Cluster) -> dict[str, list[float]]:
    """The lists of millicores and megabytes are in the order of SERVICE_ROLES."""
    groups = [list_node_processes(cluster, role) for role in SERVICE_ROLES]

    def read_counters() -> list[float]:
        milliseconds = [1000 * sum(sum(process.cpu_times()[:2]) for process in group) for group in groups]
        return [count_etcd_requests(cluster), *milliseconds]

    start_counters = read_counters()
    time.sleep(SAMPLE_SECONDS)
    rates = [(end - start) / SAMPLE_SECONDS for start, end in zip(start_counters, read_counters(), strict=True)]
    return {"millicores": rates[1:], "megabytes": list(map(measure_megabytes, groups)), "etcd_rate": rates[:1]}
