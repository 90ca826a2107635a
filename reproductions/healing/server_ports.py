"""The gateways reach a compute agent, but not the ports of its servers."""

import time

from psycopg.conninfo import conninfo_to_dict

from reproductions.endpoints.replicas import CREATE_COUNTER
from reproductions.harness import (
    BASE_PORT,
    FIRST_SERVER_PORT,
    assert_equal,
    define_case,
    run_query,
    start_thread,
    try_query,
    try_statement,
)
from reproductions.healing.links import (
    HEALING_TIMEOUT_SECONDS,
    ReplicatedDatabase,
    assign_group_ids,
    format_ports,
    match_connections,
)
from reproductions.support.databases import CLUSTER_FLAGS, retry_query
from reproductions.support.network import drop_packets, enter_network_namespace


def start_cluster(context, agent_count):
    """Return the cluster, and the group ID whose connections the case cuts. In the control, no node has that."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--compute-agents", agent_count)
    group_ids = assign_group_ids(cluster, ["gateway-1"])
    run_query(cluster.create_database("shop"), CREATE_COUNTER)
    return cluster, group_ids["gateway-1"] if context.should_inject_fault else 1


@define_case(timeout_seconds=200)
def check_restored_server_on_a_blocked_port_is_replaced(context):
    """Trigger: the gateway cannot connect to the restored server's port, or to the only other host. Control: it can."""
    cluster, group_id = start_cluster(context, 2)
    cluster.require_command("restore", "shop/main", "--at", "now", "--route=reads", "--name=restored")
    compute = cluster.get_compute("shop/restored")
    other_hosts = set(cluster.list_nodes("compute-agent")) - {compute["node"]}
    ports = format_ports(cluster, other_hosts, conninfo_to_dict(compute["direct_uri"])["port"])
    context.enter_context(drop_packets(match_connections(group_id, ports)))
    rows = retry_query(cluster.get_uri("shop", "reads"), "TABLE counter", HEALING_TIMEOUT_SECONDS)
    assert_equal(f"a read without the links to {ports=}", rows, [(0,)])


@define_case(timeout_seconds=200)
def check_replica_on_a_blocked_port_is_replaced(context):
    """Trigger: the gateway cannot connect to the replica's port. Control: the controller cannot."""
    database = ReplicatedDatabase(context)
    group_id = database.group_ids["gateway-1" if context.should_inject_fault else "controller-1"]
    context.enter_context(drop_packets(match_connections(group_id, database.replica_port)))
    return database.assert_replica_answers()


@define_case(timeout_seconds=200)
def check_servers_stay_while_all_their_ports_are_blocked(context):
    """Trigger: the gateway cannot open a new connection to any server, and one host has none. Control: it can."""
    cluster, group_id = start_cluster(context, 3)
    uris = [cluster.get_uri("shop/main"), cluster.create_database("other")]
    connections = [context.open_connection(uri) for uri in uris]

    def get_pids():
        return [cluster.get_compute(f"{name}/main")["pid"] for name in ("shop", "other")]

    previous_pids = get_pids()
    with drop_packets(f"ct state new {match_connections(group_id, f'{FIRST_SERVER_PORT}-{BASE_PORT + 99}')}"):
        logins = [start_thread(try_query, uri, "SELECT 1", timeout_seconds=HEALING_TIMEOUT_SECONDS) for uri in uris]
        time.sleep(18)
        results = [try_statement(connection, "SELECT 1") for connection in connections]
        assert_equal("the results on the open connections", results, [[(1,)]] * 2)
        assert_equal("the servers' process IDs", get_pids(), previous_pids)
    assert_equal("the results of the waiting logins", [login.result() for login in logins], [[(1,)]] * 2)
