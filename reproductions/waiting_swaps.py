"""Faults while a swap waits for an open transaction. The partitions need root and `nft`."""

import signal
import time

from .consensus_partition import ISOLATED_GROUP_ID, drop_packets, enter_network_namespace, start_node_in_group
from .harness import (
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)

NO_LATENCY = ("--object-latency", "none")


class WaitingSwap:
    """A database with an unlogged row, and an open transaction that delays its swap."""

    def __init__(self, context, cluster):
        self.cluster, self.uri = cluster, cluster.create_database("shop", "--set", "autovacuum=off")
        run_query(self.uri, "CREATE TABLE orders (id int)", "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
        self.old_node = cluster.get_compute("shop/main")["node"]
        (self.new_node,) = set(cluster.list_nodes("compute-agent")) - {self.old_node}
        self.writer = context.open_connection(self.uri)
        run_statement(self.writer, "BEGIN; INSERT INTO orders VALUES (1)")

    def start_swap(self):
        self.swap = start_thread(self.cluster.run_command, "swap", "shop", "--to", self.new_node, "--timeout", "30s")
        time.sleep(4)
        require_condition(not self.swap.done(), "the swap did not wait for the transaction")

    def assert_no_loss(self):
        commit = try_statement(self.writer, "COMMIT")
        swap = self.swap.result()
        rows = try_query(self.uri, "SELECT id FROM carts")
        summary = swap.value.get("swap")
        assert_true(commit == "COMMIT" and rows == [(1,)], f"swap: {swap}; {summary=}; {commit=}; unlogged {rows=}")
        return f"swap: {swap}"


def restart_in_group(cluster, name):
    cluster.require_command("cluster", "stop-node", name)
    start_node_in_group(cluster, name)


def partition_until_unreachable(cluster, name):
    """Drop the controller's calls to the node, only until it has missed its probes."""

    def wait_for_reachability(expected):
        has_changed = wait_until(lambda: cluster.get_registered_nodes()[name]["reachable"] == expected, 30, 0.01)
        require_condition(has_changed, f"reachable of {name} is not {expected}")

    with drop_packets(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {cluster.nodes[name]['control_port']}"):
        wait_for_reachability(False)
    wait_for_reachability(True)
    time.sleep(3)


@define_case(timeout_seconds=150)
def check_swap_does_not_hand_over_to_stopped_postmaster(context):
    """A replacement that hangs before the pause does not restart the old server.

    Trigger: its postmaster gets SIGSTOP 5 s before the last transaction commits. Control: it gets SIGKILL.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 2)
    swap = WaitingSwap(context, cluster)
    swap.start_swap()
    agent = cluster.list_processes(swap.new_node)[0]
    postmasters = [process for process in agent.children(recursive=True) if process.children()]
    postmasters = [process for process in postmasters if process.name() == "postgres"]
    require_condition(len(postmasters) == 1, f"{postmasters=}")
    send_signal(postmasters, signal.SIGSTOP if context.should_inject_fault else signal.SIGKILL)
    time.sleep(5)
    return swap.assert_no_loss()


@define_case(timeout_seconds=150)
def check_waiting_swap_spares_server_whose_agent_misses_probes(context):
    """An agent that renews its lease, and answers again within the grace period, keeps its server.

    Trigger: it misses its probes while a swap waits for a transaction. Control: it misses them before the swap.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 2)
    restart_in_group(cluster, "controller-1")
    swap = WaitingSwap(context, cluster)
    if not context.should_inject_fault:
        partition_until_unreachable(cluster, swap.old_node)
    swap.start_swap()
    if context.should_inject_fault:
        partition_until_unreachable(cluster, swap.old_node)
    return swap.assert_no_loss()


@define_case(timeout_seconds=150)
def check_swap_waits_for_transaction_on_gateway_that_misses_probes(context):
    """A swap without --force lets a transaction that has written finish.

    Trigger: the transaction's gateway pauses for 6 s while the swap waits. Control: it pauses before the swap.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 2, "--gateways", 1)
    swap = WaitingSwap(context, cluster)

    def pause_gateway():
        processes = cluster.list_processes("gateway-1")
        send_signal(processes, signal.SIGSTOP)
        time.sleep(6)
        send_signal(processes, signal.SIGCONT)
        time.sleep(3)

    if not context.should_inject_fault:
        pause_gateway()
    swap.start_swap()
    if context.should_inject_fault:
        pause_gateway()
    return swap.assert_no_loss()


@define_case(timeout_seconds=150)
def check_swap_names_transaction_of_unreachable_gateway(context):
    """A swap refuses to end a write transaction that no gateway reports, and --force lists it.

    Trigger: the transaction's gateway is paused. Control: the transaction is on a direct connection, which is not awaited.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--gateways", 1)
    uri = cluster.create_database("shop")
    if not context.should_inject_fault:
        uri = cluster.require_command("branch", "show", "shop")["compute"]["direct_uri"]
    run_statement(context.open_connection(uri, application_name="writer"), "BEGIN; CREATE TABLE orders ()")
    send_signal(cluster.list_processes("gateway-1"), signal.SIGSTOP)
    is_unreachable = wait_until(lambda: not cluster.get_registered_nodes()["gateway-1"]["reachable"], 60)
    require_condition(is_unreachable, "the paused gateway is reachable")
    swap = cluster.run_command("swap", "shop", "--timeout", "15s" if context.should_inject_fault else "100s")
    assert_true(swap.exit_code == (3 if context.should_inject_fault else 0), f"swap: {swap}")
    if context.should_inject_fault:
        ended = cluster.require_command("swap", "shop", "--force")["swap"]["ended_connections"]
        assert_true(len(ended) == 1 and "writer" in ended[0] and "gateway-1" in ended[0], f"{ended=}")
