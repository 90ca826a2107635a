"""Slow starts and stops of servers, and commands through an isolated controller, which need root and `nft`."""

import contextlib
import time

from .consensus_partition import (
    ISOLATED_GROUP_ID,
    drop_packets,
    enter_network_namespace,
    start_node_in_group,
)
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    format_time,
    require_condition,
    run_query,
    start_thread,
    try_query,
    wait_until,
)
from .infrastructure_support import restart_nodes, start_s3_proxy


@define_case(timeout_seconds=180)
def check_start_waits_for_clean_stop_during_page_server_restart(context):
    """A branch that starts while its previous server is still saving its unlogged rows gets those rows.

    Trigger: the only page server is down for 4 s, during which the client connects. Control: it keeps running.
    """
    settings = {"controller.idle_timeout_seconds": 2}
    cluster = context.start_cluster("--compute-agents", 2, "--page-servers", 1, settings=settings)
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("compute-agent"))
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    proxy.set_rules({"action": "status", "status": 503, "method": "PUT", "path": "/unlogged/"})
    run_query(uri, "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    require_condition(wait_until(lambda: proxy.get_request_counts()["status PUT"], 60), "the server did not stop")
    if context.should_inject_fault:
        cluster.kill_node("page-server-1")
    time.sleep(2)
    query = start_thread(try_query, uri, "SELECT id FROM carts", timeout_seconds=90)
    time.sleep(2)
    if context.should_inject_fault:
        cluster.start_node("page-server-1")
    time.sleep(4)
    proxy.set_rules()
    assert_equal("unlogged rows", query.result(), [(1,)])


@define_case(timeout_seconds=240)
def check_restore_succeeds_while_source_downloads_unlogged_relations(context):
    """A restore to a time after the last commit succeeds while the source's server is starting.

    Trigger: after a restart of the agent, the download of an unlogged table takes 2 minutes. Control: it takes 1 s.
    """
    cluster = context.start_cluster("--compute-agents", 1)
    proxy = start_s3_proxy(context, cluster, ["compute-agent-1"])
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE UNLOGGED TABLE staging AS SELECT id, repeat('x', 1000) FROM generate_series(1, 30000) id")
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id")
    time.sleep(2)
    target_time, download_paths = time.time(), []

    def get_download_rate(method, path):
        if method != "GET" or "/unlogged/" not in path or "?" in path:
            return None
        download_paths.append(path)
        return 140e3 if context.should_inject_fault else None

    proxy.get_response_rate = get_download_rate
    restart_nodes(cluster, ["compute-agent-1"], proxy.configuration)
    require_condition(wait_until(lambda: download_paths, 30), "the download did not start")
    restore = cluster.run_command("restore", "shop/main", "--name", "restored", "--at", format_time(target_time))
    assert_true(restore.exit_code == 0, f"restore: {restore}")
    assert_equal("rows", try_query(cluster.get_uri("shop/restored"), "SELECT id FROM orders"), [(1,)])
    return f"restore: {restore}"


@contextlib.contextmanager
def isolate_first_controller(context):
    """Yield a cluster whose controller-1, a follower, cannot reach the host of shop/main. Without the fault, it can."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--controllers", 2)
    cluster.require_command("cluster", "stop-node", "controller-1")
    time.sleep(4)
    start_node_in_group(cluster, "controller-1")
    run_query(cluster.create_database("shop"), "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    port = cluster.nodes[cluster.get_compute("shop/main")["node"]]["control_port"]
    with drop_packets(*[f"meta skgid {ISOLATED_GROUP_ID} tcp dport {port}"] * context.should_inject_fault):
        time.sleep(5)
        nodes = cluster.get_registered_nodes()
        require_condition(all(node["reachable"] for node in nodes.values()), f"a node is unreachable: {nodes}")
        yield cluster


@define_case(timeout_seconds=240)
def check_swap_through_isolated_controller_does_not_restart_server(context):
    """A swap of a healthy server, which the leading controller reaches, is no crash restart.

    Trigger: the first controller of the command's list cannot reach the server's host. Control: it can.
    """
    with isolate_first_controller(context) as cluster:
        swap = cluster.run_command("swap", "shop/main", "--timeout", "40s")
        rows = try_query(cluster.get_uri("shop/main"), "SELECT id FROM carts")
    restart_reason = swap.value["swap"]["restart_reason"] if swap.exit_code == 0 else None
    assert_true(rows == [(1,)] and not restart_reason, f"swap: {swap}; {restart_reason=}; unlogged {rows=}")
    return f"swap: {swap}"


@define_case(timeout_seconds=240)
def check_move_of_reads_through_isolated_controller_does_not_restart_server(context):
    """Moving reads away from a healthy server, which the leading controller reaches, leaves that server running.

    Trigger: the first controller of the command's list cannot reach the server's host. Control: it can.
    """
    with isolate_first_controller(context) as cluster:
        first_pid = cluster.get_compute("shop/main")["pid"]
        target = format_time(time.time())
        run_query(cluster.get_uri("shop/main"), "CREATE TABLE later_commit (id int)")
        restore = cluster.run_command("restore", "shop/main", "--name", "restored", "--at", target, "--route", "reads")
        rows = try_query(cluster.get_uri("shop/main"), "SELECT id FROM carts")
        pid = cluster.wait_for_compute("shop/main")["pid"]
    assert_true(rows == [(1,)] and pid == first_pid, f"restore: {restore}; unlogged {rows=} {first_pid=} {pid=}")
    return f"restore: {restore}"
