"""A page server that reaches only some log servers. The case needs root, `ip` and `nft`."""

import re
import time
import urllib.request

from .consensus_partition import (
    ISOLATED_GROUP_ID,
    drop_packets,
    enter_network_namespace,
    start_node_in_group,
)
from .harness import (
    assert_true,
    define_case,
    require_condition,
    run_query,
    try_query,
    wait_until,
)


def get_written_bytes(node):
    with urllib.request.urlopen(f"http://127.0.0.1:{node['control_port']}/metrics") as response:
        return float(re.search(r"(?m)^branchline_log_written_bytes_total (\S+)", response.read().decode())[1])


@define_case(timeout_seconds=240)
def check_page_server_without_replicas_of_epoch_gives_up_its_shards(context):
    """A server keeps working while one of three page servers cannot reach the log servers of its epoch.

    Trigger: page-server-1 reaches only the other two of five log servers. Control: it reaches none.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--page-servers", 3, "--log-servers", 5)
    cluster.require_command("cluster", "stop-node", "page-server-1")
    start_node_in_group(cluster, "page-server-1")
    require_condition(wait_until(lambda: cluster.get_registered_nodes()["page-server-1"]["reachable"], 30), "no start")
    uri = cluster.create_database("shop", cache_size="8MB")
    run_query(uri, "CREATE TABLE orders AS SELECT 0 AS version, repeat('x', 200) FROM generate_series(1, 100000)")
    log_servers = sorted((cluster.nodes[name] for name in cluster.list_nodes("log-server")), key=get_written_bytes)
    ports = ", ".join(str(node["data_port"]) for node in log_servers[2 if context.should_inject_fault else 0 :])
    with drop_packets(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {ports} }}"):
        time.sleep(15)
        statements = ["UPDATE orders SET version = version + 1"] * 2 + ["SELECT min(version) FROM orders"]
        rows = try_query(uri, *statements, timeout_seconds=75)
        node = cluster.get_registered_nodes()["page-server-1"]
    assert_true(rows == [(2,)], f"two updates of a table larger than the cache: {rows}; {node=}")
    return f"{rows=}"
