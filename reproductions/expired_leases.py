"""Requests that are still running on a server when a failover replaces it. The partition needs root, `ip` and `nft`."""

import signal

from psycopg.conninfo import make_conninfo

from .consensus_partition import (
    ISOLATED_GROUP_ID,
    drop_packets,
    enter_network_namespace,
    start_node_in_group,
)
from .harness import (
    QueryFailure,
    assert_true,
    define_case,
    require_condition,
    run_query,
    send_signal,
    start_thread,
    try_statement,
    wait_until,
)

CREATE_SCHEMA = """CREATE TABLE orders (id int);
    CREATE FUNCTION count_after_lock() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_advisory_xact_lock(1);
        RETURN (SELECT count(*) FROM orders);
    END $$"""


def start_blocked_count(context, uri):
    """Return the connection that holds the lock, and the Future of a request that counts after it has got that lock."""
    holder, reader = context.open_connection(uri), context.open_connection(uri)
    holder.execute("SELECT count(*), pg_advisory_lock(1) FROM (SELECT count(*) FROM orders) totals")
    count_future = start_thread(try_statement, reader, "SELECT count_after_lock()")
    has_waiter = wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 30)
    require_condition(has_waiter, "the request does not wait for the advisory lock")
    return holder, count_future


def assert_count_is_fresh(uri, holder, count_future):
    """The insert is acknowledged before the lock's release, and so before the request takes the count's snapshot."""
    run_query(uri, "INSERT INTO orders VALUES (1)")
    holder.close()
    rows = count_future.result(60)
    assert_true(
        rows == [(1,)] or isinstance(rows, QueryFailure),
        f"a snapshot that was taken after the acknowledged insert has {rows=}, expected [(1,)] or an error",
    )
    return f"{rows=}"


@define_case(timeout_seconds=200)
def check_running_request_takes_no_stale_snapshot_after_failover(context):
    """Trigger: the compute agent is paused, and its server is replaced, while a direct connection's request waits."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_SCHEMA)
    compute = cluster.get_compute("shop/main")
    holder, count_future = start_blocked_count(context, compute["direct_uri"])
    if context.should_inject_fault:
        send_signal(cluster.list_processes(compute["node"])[:1], signal.SIGSTOP)
        cluster.wait_for_compute("shop/main", compute["pid"])
    return assert_count_is_fresh(uri, holder, count_future)


@define_case(timeout_seconds=240)
def check_partitioned_gateway_returns_no_stale_snapshot_after_failover(context):
    """Trigger: a partition separates gateway-1 and the server's host from the other nodes while a request waits."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--gateways", 2)
    cluster.create_database("shop")
    isolated_nodes = [cluster.get_compute("shop/main")["node"], "gateway-1"]
    for name in isolated_nodes:
        cluster.require_command("cluster", "stop-node", name)
        start_node_in_group(cluster, name)
    uris = {
        name: make_conninfo(cluster.get_uri("shop", "writes"), host="127.0.0.1", port=cluster.nodes[name]["data_port"])
        for name in cluster.list_nodes("gateway")
    }
    run_query(uris["gateway-2"], CREATE_SCHEMA)
    require_condition(
        wait_until(lambda: cluster.get_registered_nodes()[isolated_nodes[0]]["reachable"], 30), "no start"
    )
    cluster.require_command("swap", "shop/main", "--to", isolated_nodes[0])
    compute = cluster.get_compute("shop/main")
    holder, count_future = start_blocked_count(context, uris["gateway-1"])
    if context.should_inject_fault:
        other_nodes = [node for name, node in cluster.nodes.items() if name not in isolated_nodes]
        other_ports = [str(node[key]) for node in other_nodes for key in ("control_port", "data_port") if node[key]]
        control_ports = [str(cluster.nodes[name]["control_port"]) for name in isolated_nodes]
        outgoing = f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {', '.join(other_ports)} }} ct mark set 1"
        incoming = f"meta skgid != {ISOLATED_GROUP_ID} tcp dport {{ {', '.join(control_ports)} }}"
        context.enter_context(drop_packets(outgoing, incoming, "ct mark 1"))
        cluster.wait_for_compute("shop/main", compute["pid"])
    return assert_count_is_fresh(uris["gateway-2"], holder, count_future)
