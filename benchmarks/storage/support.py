"""Clusters, metrics and output of the storage scenarios."""

import collections
import json
import re
import ssl
from urllib.request import urlopen

import psutil

from reproductions.harness import CaseContext, Cluster, require_condition

MEGABYTE = 1 << 20
# The fault suite's defaults are smaller than the product's.
PRODUCT_SETTINGS = {"page_server.memory_cache_mb": 1024, "page_server.memory_layer_limit_mb": 1024}


def start_cluster(context: CaseContext, *flags: object, **page_server_settings: object) -> Cluster:
    settings = {f"page_server.{name}": value for name, value in page_server_settings.items()}
    cluster: Cluster = context.start_cluster(*flags, settings=PRODUCT_SETTINGS | settings)
    return cluster


def print_measures(label: str, **measures: object) -> None:
    rounded = json.loads(json.dumps(measures), parse_float=lambda text: round(float(text), 2))
    print(f"{label}:", *(f"{name}={value}" for name, value in rounded.items()), flush=True)


def time_command(cluster: Cluster, *arguments: object) -> float:
    result = cluster.run_command(*arguments, timeout_seconds=3600)
    require_condition(result.exit_code == 0, f"{arguments}: {result}")
    return float(result.elapsed_seconds)


def fetch_metrics(cluster: Cluster, name: str) -> str:
    ca_path = cluster.directory / "tls/ca.crt"
    tls = ssl.create_default_context(cafile=ca_path) if ca_path.exists() else None
    url = f"{'https' if tls else 'http'}://127.0.0.1:{cluster.nodes[name]['control_port']}/metrics"
    with urlopen(url, timeout=60, context=tls) as response:
        return str(response.read(), "utf-8")


def sum_metrics(cluster: Cluster) -> dict[str, float]:
    """Return the page servers' counters without their prefixes, and each role's CPU seconds under its name."""
    totals: dict[str, float] = collections.defaultdict(float)
    for name, node in cluster.get_node_statuses().items():
        if node["pid"]:
            totals[node["role"]] += sum(psutil.Process(node["pid"]).cpu_times()[:2])
        if node["pid"] and node["role"] in ("page-server", "compute-agent"):
            text = fetch_metrics(cluster, name)
            for metric, value in re.findall(r"(?m)^branchline_(?:page_store_)?(\w+?)(?:_total)?(?:{.*})? (\S+)$", text):
                totals[metric] += float(value)
    return totals


def subtract_metrics(cluster: Cluster, start_metrics: dict[str, float]) -> dict[str, float]:
    return collections.defaultdict(
        float, {name: value - start_metrics[name] for name, value in sum_metrics(cluster).items()}
    )
