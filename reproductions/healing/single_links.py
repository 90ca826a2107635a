"""Each single link between two roles is cut in turn. Commits, reads and a restore work again beside a healthy path."""

import itertools
import time

from psycopg.conninfo import conninfo_to_dict

from reproductions.harness import assert_equal, assert_true, define_case, require_equal, run_query
from reproductions.healing.links import HEALING_TIMEOUT_SECONDS, assign_group_ids, format_ports, match_connections
from reproductions.metadata.records import read_records
from reproductions.support.databases import CLUSTER_FLAGS, FAST_ARCHIVING, retry_query
from reproductions.support.network import drop_packets, enter_network_namespace


def find_active_node(cluster, role):
    """Return the node of role on which production depends most."""
    if role == "compute-agent":
        return cluster.get_compute("shop/main")["node"]
    if role == "controller":
        [leader] = read_records(cluster, "leader").values()
        return leader["controller"]
    if role == "page-server":
        [shard_map] = read_records(cluster, "shard-maps").values()
        return shard_map["shards"][0]["node"]
    return cluster.list_nodes(role)[0]


def cut_links_in_turn(context, source_role, target_roles):
    """The control cuts nothing."""
    context.enter_context(enter_network_namespace())

    cluster = context.start_cluster(*CLUSTER_FLAGS, "--controllers=2", settings=FAST_ARCHIVING)
    group_ids = assign_group_ids(cluster, cluster.list_nodes(source_role))
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE counter AS SELECT 0 AS value")
    reads_uri, durations = cluster.get_uri("shop", "reads"), {}
    # The second cut of each link lasts until the cluster has noticed it.
    for index, (target_role, delay_seconds) in enumerate(itertools.product(target_roles, (0, 4)), start=1):
        require_equal("a read before the cut", retry_query(uri, "TABLE counter", 60), [(index - 1,)])
        source, target = find_active_node(cluster, source_role), find_active_node(cluster, target_role)
        server_port = conninfo_to_dict(cluster.get_compute("shop/main")["direct_uri"])["port"]
        ports = format_ports(cluster, [target], server_port if target_role == "compute-agent" else None)
        link = f"{source} to {target}"
        with drop_packets(match_connections(group_ids[source] if context.should_inject_fault else 1, ports)):
            time.sleep(delay_seconds)
            start_time = time.monotonic()
            result = retry_query(uri, f"UPDATE counter SET value = {index}", HEALING_TIMEOUT_SECONDS)
            assert_equal(f"a write without the link from {link}", result, "UPDATE 1")
            arguments = ("restore", "shop/main", "--at", "now", "--route=reads")
            restore = cluster.run_command(*arguments, timeout_seconds=2 * HEALING_TIMEOUT_SECONDS)
            assert_true(restore.exit_code == 0, f"restore without the link from {link}: {restore}")
            rows = retry_query(reads_uri, "TABLE counter", HEALING_TIMEOUT_SECONDS)
            assert_equal(f"a read without the link from {link}", rows, [(index,)])
            durations[link, delay_seconds] = round(time.monotonic() - start_time, 1)
    return f"{durations=}"


@define_case(timeout_seconds=600)
def check_cluster_works_without_each_link_of_the_leader(context):
    """Trigger: that node cannot connect to one other node at a time. Control: it can."""
    return cut_links_in_turn(
        context, "controller", ["etcd", "object-store", "log-server", "page-server", "compute-agent", "gateway"]
    )


@define_case(timeout_seconds=600)
def check_cluster_works_without_each_link_of_the_primary_host(context):
    """Trigger: that node cannot connect to one other node at a time. Control: it can."""
    return cut_links_in_turn(
        context, "compute-agent", ["etcd", "object-store", "log-server", "page-server", "controller"]
    )


@define_case(timeout_seconds=600)
def check_cluster_works_without_each_link_of_a_page_server(context):
    """Trigger: that node cannot connect to one other node at a time. Control: it can."""
    return cut_links_in_turn(context, "page-server", ["etcd", "object-store", "log-server", "controller"])


@define_case(timeout_seconds=600)
def check_cluster_works_without_each_link_of_a_log_server(context):
    """Trigger: that node cannot connect to one other node at a time. Control: it can."""
    return cut_links_in_turn(context, "log-server", ["etcd", "object-store", "controller", "compute-agent"])


@define_case(timeout_seconds=600)
def check_cluster_works_without_each_link_of_the_gateway(context):
    """Trigger: that node cannot connect to one other node at a time. Control: it can."""
    return cut_links_in_turn(context, "gateway", ["etcd", "controller", "compute-agent"])
