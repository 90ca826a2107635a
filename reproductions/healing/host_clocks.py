"""The wrong clock of one host that runs several nodes."""

import time
from concurrent.futures import ThreadPoolExecutor

from reproductions.harness import SERVICE_ROLES, assert_equal, define_case, require_condition, run_query, wait_until
from reproductions.healing.clocks import HostClock
from reproductions.support.disasters import kill_nodes_together
from reproductions.support.shop import get_target_time

DAY_SECONDS = 86_400
# It exceeds the 10 s for which a node's last clock sample counts as recent.
SAMPLE_EXPIRY_SECONDS = 12
# Each resolves to 127.0.0.1, but is no socket address, so a controller groups the nodes by it.
HOST_NAMES = ("localhost", "127.1", "127.0.1")


def assign_hosts(cluster, *node_lists):
    """Restart the nodes of each list with one advertised host. Return the clocks of each host."""
    configuration, clocks = cluster.configuration_path.read_text(), []
    sections = configuration if "[node]" in configuration else f"{configuration}\n[node]\n"
    hosts = dict(zip(HOST_NAMES, node_lists, strict=False))
    for host, names in hosts.items():
        cluster.configuration_path.write_text(sections.replace("[node]", f'[node]\nadvertise_host = "{host}"'))
        clocks.append([HostClock(cluster, name, 0) for name in names])
    cluster.configuration_path.write_text(configuration)

    def has_registered_hosts():
        nodes = cluster.get_registered_nodes()
        return all(f"{host}:" in str(nodes[name]) for host, names in hosts.items() for name in names)

    require_condition(wait_until(has_registered_hosts, 30), f"the nodes did not register with {hosts=}")
    return clocks


def start_cluster_with_large_host(context, other_hosts):
    """Host 1 runs 5 of 9 nodes, but no log server. Return the cluster and the clocks of that host."""
    cluster = context.start_cluster("--page-servers", 2, "--gateways", 2, "--controllers", 1, "--compute-agents", 1)
    return cluster, assign_hosts(cluster, cluster.list_nodes("page-server", "gateway", "controller"), *other_hosts)[0]


def start_cluster_with_three_hosts(context):
    other_hosts = (["log-server-1", "compute-agent-1"], ["log-server-2", "log-server-3"])
    return start_cluster_with_large_host(context, other_hosts)


def set_offsets(clocks, offset_seconds):
    for clock in clocks:
        clock.set_offset(offset_seconds)
    time.sleep(3)


@define_case(timeout_seconds=300)
def check_slow_clock_of_one_host_keeps_the_undelete_window(context):
    """Three hosts run all five roles, and host 3 is down. Trigger: host 2 is two days behind during a deletion."""
    counts = [argument for role in SERVICE_ROLES for argument in (f"--{role}s", 3)]
    cluster = context.start_cluster(*counts, "--failure-domains", 3)
    clocks = assign_hosts(cluster, *([f"{role}-{number}" for role in SERVICE_ROLES] for number in (1, 2, 3)))[1]
    run_query(cluster.create_database("shop"), "CREATE TABLE orders AS SELECT 1 AS id")
    kill_nodes_together(cluster, [f"{role}-3" for role in SERVICE_ROLES])
    time.sleep(SAMPLE_EXPIRY_SECONDS)
    set_offsets(clocks, -2 * DAY_SECONDS if context.should_inject_fault else 0)
    cluster.require_command("database", "delete", "shop")
    set_offsets(clocks, 0)
    result = cluster.run_command("database", "undelete", "shop")
    assert_equal(f"exit_code of undelete, seconds after the deletion: {result}", result.exit_code, 0)


@define_case(timeout_seconds=300)
def check_two_hosts_with_different_clocks_store_no_deadline(context):
    """Trigger: the larger of two hosts is two days behind during the commands. Control: its clock is right."""
    other_host = ["log-server-1", "log-server-2", "log-server-3", "compute-agent-1"]
    cluster, clocks = start_cluster_with_large_host(context, [other_host])
    for name in ("shop", "deleted"):
        cluster.create_database(name, "--retention", "30d")
    for name in ("shop/deleted", "shop/test"):
        cluster.require_command("branch", "create", name)
    set_offsets(clocks, -2 * DAY_SECONDS if context.should_inject_fault else 0)
    if context.should_inject_fault:
        # No recent sample may precede the offset.
        time.sleep(SAMPLE_EXPIRY_SECONDS)
    commands = (
        ("database", "delete", "deleted"),
        ("database", "update", "shop", "--retention", "1d"),
        ("branch", "delete", "shop/deleted"),
        ("branch", "create", "shop/test", "--replace"),
        ("branch", "create", "shop/expiring", "--ttl", "1h"),
    )
    with ThreadPoolExecutor(len(commands)) as executor:
        results = list(executor.map(lambda command: cluster.run_command(*command), commands))
    actual = [(result.exit_code == 0, "no majority of the hosts' clocks" in str(result.value)) for result in results]
    expected = [(not context.should_inject_fault, context.should_inject_fault)] * len(commands)
    assert_equal(f"success and mention of the clocks in {list(map(str, results))}", actual, expected)
    set_offsets(clocks, 0)
    if context.should_inject_fault:
        for command in commands:
            cluster.require_command(*command)
    cluster.require_command("database", "undelete", "deleted")
    cluster.require_command("branch", "undelete", "shop/deleted")


@define_case(timeout_seconds=300)
def check_fast_clock_of_largest_host_erases_no_history(context):
    """One host runs 5 of 9 nodes, but no log server, and is 60 days ahead while the retention is raised to 35 days.

    Control: the clock is right. All nodes are up in both runs.
    """
    cluster, clocks = start_cluster_with_three_hosts(context)
    run_query(cluster.create_database("shop", "--retention", "30d"), "CREATE TABLE orders AS SELECT 1 AS id")
    target_time = get_target_time()
    set_offsets(clocks, 60 * DAY_SECONDS if context.should_inject_fault else 0)
    cluster.require_command("database", "update", "shop", "--retention", "35d")
    set_offsets(clocks, 0)
    results = [cluster.run_command("restore", "shop", "--at", target) for target in (target_time, "now")]
    exit_codes = [result.exit_code for result in results]
    assert_equal(f"exit codes after the clock's correction: {list(map(str, results))}", exit_codes, [0, 0])


@define_case(timeout_seconds=300)
def check_cleanup_ignores_fast_clock_of_largest_host(context):
    """Trigger: the host with 5 of 9 nodes is 60 days ahead, first beside one other node, and then alone."""
    cluster, clocks = start_cluster_with_three_hosts(context)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders AS SELECT 1 AS id")
    cluster.create_database("deleted")
    cluster.require_command("database", "delete", "deleted")
    cluster.require_command("branch", "create", "shop/test", "--ttl", "1h")
    target_time = get_target_time()
    kill_nodes_together(cluster, cluster.list_nodes("log-server"))
    set_offsets(clocks, 60 * DAY_SECONDS if context.should_inject_fault else 0)
    time.sleep(SAMPLE_EXPIRY_SECONDS)
    kill_nodes_together(cluster, ["compute-agent-1"])
    time.sleep(SAMPLE_EXPIRY_SECONDS)
    result = cluster.run_command("gc", "shop")
    assert_equal(f"exit_code of gc: {result}", result.exit_code, 3)
    set_offsets(clocks, 0)
    cluster.require_command("cluster", "up")
    commands = (("database", "undelete", "deleted"), ("branch", "show", "shop/test"))
    results = [cluster.run_command(*command) for command in (*commands, ("restore", "shop", "--at", target_time))]
    assert_equal(f"exit codes of {list(map(str, results))}", [result.exit_code for result in results], [0, 0, 0])
