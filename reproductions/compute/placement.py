"""Pools, failure domains and rebalancing of compute hosts."""

import time

from reproductions.compute.overload import Tenants
from reproductions.harness import (
    FIRST_PROXY_PORT,
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS, wait_for_standby
from reproductions.support.nodes import start_extra_node

ONE_HOST_FLAGS = (*FAST_STORAGE_FLAGS, "--compute-agents", 1, "--page-servers", 1)


def add_agent(context, cluster, *flags):
    start_extra_node(context, cluster, "compute-agent", "added", FIRST_PROXY_PORT, "added", flags=flags)
    require_condition(wait_until(lambda: "added" in cluster.get_registered_nodes(), 60), "the agent did not register")


@define_case(timeout_seconds=150)
def check_servers_run_only_in_their_pool(context):
    """Trigger: a test branch gets an endpoint, and so belongs to production. Control: it gets none."""
    cluster = context.start_cluster(*ONE_HOST_FLAGS, settings={"compute_agent.pool": "production"})
    add_agent(context, cluster, "--pool", "test")
    cluster.create_database("shop")
    for name in ("shop/first", "shop/second"):
        cluster.require_command("branch", "create", name)
        run_query(cluster.get_uri(name), "SELECT")
    for name, command in (("shop/swapped", ["swap"]), ("shop/recovered", ["branch", "recover", "--accept-data-loss"])):
        cluster.require_command("branch", "create", name)
        assert_equal(f"host of {name}", cluster.require_command(*command, name)["compute"]["node"], "added")
    hosts = [cluster.wait_for_compute(f"shop/{name}")["node"] for name in ("main", "first", "second")]
    assert_equal("hosts", hosts, ["compute-agent-1", "added", "added"])
    for command in (("swap", "shop/main", "--to", "added"), ("node", "drain", "compute-agent-1")):
        assert_equal(f"exit code of {command}", cluster.run_command(*command).exit_code, REFUSED_EXIT_CODE)
    if context.should_inject_fault:
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "first")
        has_moved = wait_until(lambda: cluster.wait_for_compute("shop/first")["node"] == "compute-agent-1", 60)
        assert_true(has_moved, "the server of an endpoint stayed in the test pool for 60 s")


@define_case(timeout_seconds=150)
def check_standby_runs_in_another_failure_domain(context):
    """Trigger: the primary moves to the other host of its standby's domain. Control: it stays."""
    cluster = context.start_cluster(
        *FAST_STORAGE_FLAGS, "--page-servers", 1, "--compute-agents", 4, "--failure-domains", 2
    )
    cluster.create_database("shop", "--standbys", 1)
    nodes = cluster.get_registered_nodes()
    domains = {name: nodes[name]["failure_domain"] for name in cluster.list_nodes("compute-agent")}

    def get_standby_host():
        return cluster.require_command("database", "show", "shop")["standbys"][0]["node"]

    def is_spread():
        return domains[cluster.wait_for_compute("shop/main")["node"]] != domains[get_standby_host()]

    wait_for_standby(cluster)
    standby_host = get_standby_host()
    assert_true(is_spread(), f"standby_host={standby_host} is in the primary's failure domain")
    if context.should_inject_fault:
        neighbor = next(name for name in domains if name != standby_host and domains[name] == domains[standby_host])
        cluster.require_command("swap", "shop", "--to", neighbor)
        assert_true(wait_until(is_spread, 60, 0.5), "the standby stayed in the primary's failure domain for 60 s")


@define_case(timeout_seconds=180)
def check_added_host_gets_servers_without_ending_a_connection(context):
    """Trigger: two of three databases have a connection whose state cannot move. Control: none has."""
    cluster = context.start_cluster(*ONE_HOST_FLAGS, settings={"controller.rebalance_delay_seconds": 0})
    tenants = Tenants(context, cluster, 3)
    names = list(tenants.uris)[: 2 if context.should_inject_fault else 0]
    connections = [context.open_connection(tenants.uris[name]) for name in names]
    for connection in connections:
        run_statement(connection, "SELECT pg_advisory_lock(1)")
    add_agent(context, cluster)

    def has_moved():
        return any(cluster.wait_for_compute(f"{name}/main")["node"] == "added" for name in tenants.uris)

    assert_true(wait_until(has_moved, 120, 0.5), "no server moved to the added host in 120 s")
    for connection in connections:
        assert_equal("release of the lock", run_statement(connection, "SELECT pg_advisory_unlock(1)"), [(True,)])
    tenants.initial_pids = tenants.list_server_pids()
    tenants.assert_no_disruption()


def start_three_databases(context):
    cluster = context.start_cluster(*ONE_HOST_FLAGS, settings={"controller.rebalance_delay_seconds": 0})
    return cluster, {name: cluster.create_database(name, cache_size="8MB") for name in ("first", "second", "third")}


def wait_for_rebalanced_database(cluster):
    def list_moved_databases():
        return [event["database"] for event in cluster.require_command("events") if "uneven" in event["cause"]]

    names = wait_until(list_moved_databases, 120, 0.5)
    assert_true(names, "no server moved to the added host in 120 s")
    return names[0]


def block_rebalancing(context):
    """Return the cluster, the database whose rebalancing swap waits, and each database's open write transaction."""
    cluster, uris = start_three_databases(context)
    blockers = {name: context.open_connection(uri) for name, uri in uris.items()}
    for blocker in blockers.values():
        run_statement(blocker, "BEGIN; CREATE TABLE orders ()")
    add_agent(context, cluster)

    def list_swapping_databases():
        servers = cluster.require_command("server", "list")
        return [server["database"] for server in servers if server["role"] == "replacement" and server["pid"]]

    names = wait_until(list_swapping_databases, 100, 0.3)
    require_condition(names, "no rebalancing swap began in 100 s")
    return cluster, names[0], blockers


@define_case(timeout_seconds=180)
def check_rebalancing_applies_no_pending_setting(context):
    """Trigger: two of three databases have a setting that needs a restart. Control: none has."""
    cluster, uris = start_three_databases(context)
    # A promoted server has no pending setting of its own.
    cluster.require_command("swap", "third")
    if context.should_inject_fault:
        cluster.require_command("database", "update", "first", "--set=max_connections=33")
        run_query(uris["second"], "ALTER SYSTEM SET max_connections = 33")
    add_agent(context, cluster)
    name = wait_for_rebalanced_database(cluster)
    assert_equal(f"max_connections of {name}", run_query(uris[name], "SHOW max_connections"), [("400",)])


@define_case(timeout_seconds=240)
def check_rebalancing_keeps_direct_connection_that_opens_during_drain(context):
    """Trigger: the connection opens just before the last blocker commits. Control: none opens."""
    cluster, name, blockers = block_rebalancing(context)
    direct_uris = [cluster.get_compute(name)["direct_uri"]] if context.should_inject_fault else []
    # Lets the drain begin. A later start only makes the case easier to pass.
    time.sleep(3)
    connections = [context.open_connection(uri) for uri in direct_uris]
    for connection in connections:
        run_statement(connection, "BEGIN; CREATE TABLE items ()")
    for blocker in blockers.values():
        run_statement(blocker, "COMMIT")
    wait_for_rebalanced_database(cluster)
    for connection in connections:
        assert_equal("result of the direct connection's commit", try_statement(connection, "COMMIT"), "COMMIT")


@define_case(timeout_seconds=240)
def check_requested_swap_waits_for_rebalancing(context):
    """Trigger: `swap` begins during a rebalancing swap of its branch. Control: it begins afterwards."""
    cluster, name, blockers = block_rebalancing(context)
    if not context.should_inject_fault:
        run_statement(blockers[name], "COMMIT")
        wait_for_rebalanced_database(cluster)
    swap = start_thread(cluster.run_command, "swap", name)
    wait_until(swap.done, 2)
    run_statement(blockers[name], "COMMIT")
    assert_equal(f"exit code of {swap.result()}", swap.result().exit_code, 0)
