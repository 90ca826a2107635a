"""Faults and setting changes during swaps, and the host of a restore. The partition needs root and `nft`."""

import time

from .consensus_partition import ISOLATED_GROUP_ID, drop_packets, enter_network_namespace, start_node_in_group
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    format_time,
    is_running,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)

NO_LATENCY = ("--object-latency", "none")


def wait_for_exit(process):
    return wait_until(lambda: not is_running(process), 30, 0.005)


def wait_for_standby(cluster):
    def find_ready_standby():
        standbys = cluster.require_command("database", "show", "shop")["standbys"]
        return next((standby["node"] for standby in standbys if standby["ready"]), None)

    node = wait_until(find_ready_standby, 90, 0.5)
    require_condition(node, "no standby is ready after 90 s")
    return node


@define_case(timeout_seconds=240)
def check_swap_after_short_partition_of_follower_does_not_restart_server(context):
    """A swap of a healthy server, which the leading controller reaches throughout, is no crash restart.

    Trigger: a follower's link to the server's host is down at the swap's start, and returns a few seconds later.
    Control: the swap starts after the link has returned.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*NO_LATENCY, "--controllers", 2)
    cluster.require_command("cluster", "stop-node", "controller-1")
    time.sleep(4)
    start_node_in_group(cluster, "controller-1")
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    for partition_seconds in (4.5, 4, 4.8, 3.5, 5.2):
        port = cluster.nodes[cluster.get_compute("shop/main")["node"]]["control_port"]
        with drop_packets(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {port}"):
            future = start_thread(cluster.run_command, "swap", "shop") if context.should_inject_fault else None
            time.sleep(partition_seconds)
        if future is None:
            time.sleep(2)
        swap = future.result() if future else cluster.run_command("swap", "shop")
        restart_reason = swap.value["swap"]["restart_reason"] if swap.exit_code == 0 else None
        rows = try_query(uri, "SELECT id FROM carts")
        assert_true(
            rows == [(1,)] and not restart_reason,
            f"{partition_seconds=} swap: {swap}; {restart_reason=}; unlogged {rows=}",
        )


@define_case(timeout_seconds=360)
def check_synchronous_standby_names_from_during_swap_applies_to_first_commits(context):
    """No commit is acknowledged without the replica once `synchronous_standby_names` is in effect.

    Trigger: it is set while a swap waits for a transaction. Control: it is set before the swap.
    The named replica does not exist, and the clients write only on the new server. A round can miss the race.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE TABLE orders (id int)")

    def update_setting(value):
        cluster.require_command("database", "update", "shop", "--set", f"synchronous_standby_names={value}")
        statement = "SELECT replace(current_setting('synchronous_standby_names'), 'branchline_log_servers', '')"
        require_condition(wait_until(lambda: try_query(uri, statement) == [(value,)], 30), f"{value=} is not in effect")

    def insert_on_new_server(connection, start_time):
        statement = f"INSERT INTO orders SELECT 1 WHERE pg_postmaster_start_time() <> '{start_time}'"
        while (result := try_statement(connection, statement)) == "INSERT 0 0":
            time.sleep(0.002)
        return result

    blocker, *clients = [context.open_connection(uri) for _ in range(9)]
    for round_number in range(1, 21 if context.should_inject_fault else 6):
        [(start_time,)] = run_query(uri, "SELECT pg_postmaster_start_time()::text")
        run_statement(blocker, "BEGIN; INSERT INTO orders VALUES (0)")
        if not context.should_inject_fault:
            update_setting("absent")
        swap = start_thread(cluster.run_command, "swap", "shop")
        time.sleep(3)
        update_setting("absent")
        commits = [start_thread(insert_on_new_server, client, start_time) for client in clients]
        run_statement(blocker, "ROLLBACK")
        require_condition(swap.result().exit_code == 0, f"swap: {swap.result()}")
        time.sleep(2)
        results = [commit.result() for commit in commits if commit.done()]
        require_condition(all(result == "INSERT 0 1" for result in results), f"a client failed: {results}")
        assert_equal(f"commits that did not wait for the replica in {round_number=}", results, [])
        update_setting("")
        for commit in commits:
            commit.result(30)


@define_case(timeout_seconds=240)
def check_restore_uses_standby_during_shared_object_store_outage(context):
    """A restore starts on the standby's host, which has the hot pages, if no other host is healthier.

    Trigger: the object store refuses the requests of every compute agent. Control: it accepts them.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 3)
    agents = cluster.list_nodes("compute-agent")
    proxy = cluster.start_proxy("http", "object-store-1", agents)
    run_query(cluster.create_database("shop", "--standbys", 1), "CREATE TABLE orders AS SELECT 1 AS id")
    standby_node = wait_for_standby(cluster)
    if context.should_inject_fault:
        proxy.set_rules({"action": "status", "status": 503})
        have_faults = wait_until(lambda: all(cluster.get_registered_nodes()[name]["faults"] for name in agents), 90)
        require_condition(have_faults, "an agent reports no fault")
        time.sleep(5)
    restore = cluster.run_command("restore", "shop", "--name", "restored", "--at", format_time(time.time()))
    assert_true(restore.exit_code == 0, f"restore: {restore}")
    assert_equal(f"node after {restore}", cluster.get_compute("shop/restored")["node"], standby_node)


@define_case(timeout_seconds=240)
def check_stop_of_swap_target_before_pause_does_not_restart_server(context):
    """A swap whose replacement is gone before the handover fails, and the old server keeps running.

    Trigger: the replacement's agent exits on SIGTERM just before the transaction that delays the swap commits.
    Control: it exits 3 s before. A round misses if a periodic check of the replacement falls in between.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 2)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    compute, blocker = cluster.get_compute("shop/main"), context.open_connection(uri)
    (target,) = set(cluster.list_nodes("compute-agent")) - {compute["node"]}
    for round_number in range(1, 6):
        run_statement(blocker, "BEGIN; INSERT INTO orders VALUES (0)")
        swap = start_thread(cluster.run_command, "swap", "shop", "--to", target)
        time.sleep(4)
        agent_process = cluster.list_processes(target)[0]
        agent_process.terminate()
        require_condition(wait_for_exit(agent_process), f"{target} did not exit")
        if not context.should_inject_fault:
            time.sleep(3)
        run_statement(blocker, "COMMIT")
        require_condition(swap.result().exit_code != 0, f"swap: {swap.result()}")
        rows, pid = try_query(uri, "SELECT id FROM carts"), cluster.wait_for_compute("shop/main")["pid"]
        assert_true(
            rows == [(1,)] and pid == compute["pid"],
            f"{round_number=} swap: {swap.result()}; unlogged {rows=}; pid {compute['pid']} -> {pid}",
        )
        cluster.start_node(target)
        require_condition(wait_until(lambda: cluster.get_registered_nodes()[target]["reachable"], 30), "no restart")
