"""Write transactions of a gateway that does not answer (SW3, docs/swap.md#failures). One case needs root and `nft`."""

import signal
import subprocess
import time

import psutil

from .consensus_partition import enter_network_namespace
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_statement,
    wait_until,
)
from .waiting_swaps import NO_LATENCY


def wait_until_unreachable(cluster, name):
    is_unreachable = wait_until(lambda: not cluster.get_registered_nodes()[name]["reachable"], 60)
    require_condition(is_unreachable, f"{name} is reachable")


@define_case(timeout_seconds=200)
def check_forced_swap_gives_transaction_of_paused_gateway_its_timeout(context):
    """`--force` ends only a transaction that outlasts `--timeout`.

    Trigger: its gateway is paused for the first 15 s of a swap with a timeout of 120 s. Control: the gateway runs.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--gateways", 1)
    writer = context.open_connection(cluster.create_database("shop"))
    run_statement(writer, "BEGIN; CREATE TABLE orders ()")
    processes = cluster.list_processes("gateway-1")
    if context.should_inject_fault:
        send_signal(processes, signal.SIGSTOP)
        wait_until_unreachable(cluster, "gateway-1")
    swap = start_thread(cluster.run_command, "swap", "shop", "--force", "--timeout", "120s")
    wait_until(swap.done, 15)
    send_signal(processes, signal.SIGCONT)
    commit = try_statement(writer, "COMMIT")
    assert_true(commit == "COMMIT", f"{commit=}; swap: {swap.result()}; {swap.result().value.get('swap')}")
    assert_true(swap.result().exit_code == 0, f"swap: {swap.result()}")


@define_case(timeout_seconds=200)
def check_forced_swap_ends_transaction_of_paused_gateway_at_its_timeout(context):
    """A forced swap succeeds when `--timeout` expires, and not earlier.

    Trigger: the open transaction's gateway is paused. Control: the gateway runs.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--gateways", 1)
    run_statement(context.open_connection(cluster.create_database("shop")), "BEGIN; CREATE TABLE orders ()")
    if context.should_inject_fault:
        send_signal(cluster.list_processes("gateway-1"), signal.SIGSTOP)
        wait_until_unreachable(cluster, "gateway-1")
    start_time = time.monotonic()
    swap = cluster.run_command("swap", "shop", "--force", "--timeout", "30s", timeout_seconds=90)
    duration = time.monotonic() - start_time
    assert_true(swap.exit_code == 0 and duration >= 29, f"{duration=}; swap: {swap}")


@define_case(timeout_seconds=400)
def check_transaction_of_lost_gateway_ends_with_reply_in_flight(context):
    """The server ends a transaction whose gateway's machine is lost, so a swap with a timeout of 180 s succeeds.

    Trigger: the server sends a reply after the loss. Control: the transaction is idle at the loss.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*NO_LATENCY, "--gateways", 2)
    cluster.create_database("shop")
    writer = context.open_connection(cluster.get_uri("shop", first_gateway="gateway-1"))
    blocker = context.open_connection(cluster.get_uri("shop", first_gateway="gateway-2"))
    run_statement(blocker, "CREATE TABLE orders AS SELECT 1 AS id")
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (2)")
    [(backend_pid,)] = run_statement(writer, "SELECT pg_backend_pid()")
    gateway_ports = {socket.laddr.port for socket in cluster.list_processes("gateway-1")[0].net_connections()}
    backend_ports = {socket.raddr.port for socket in psutil.Process(backend_pid).net_connections() if socket.raddr}
    require_condition(len(gateway_ports & backend_ports) == 1, f"{gateway_ports=} {backend_ports=}")
    [port] = gateway_ports & backend_ports
    if context.should_inject_fault:
        run_statement(blocker, "BEGIN; UPDATE orders SET id = 3")
        start_thread(try_statement, writer, "UPDATE orders SET id = 4")
        is_waiting = wait_until(lambda: run_statement(blocker, "SELECT FROM pg_locks WHERE NOT granted"), 30)
        require_condition(is_waiting, "the UPDATE does not wait")
    time.sleep(1)  # Delayed acknowledgments arrive.
    # In the input hook, the sender learns nothing of a drop, as with a lost machine.
    rules = f"tcp sport {port} drop\ntcp dport {port} drop"
    table = f"table inet faults {{ chain input {{ type filter hook input priority 0;\n{rules}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    kill_processes(cluster.list_processes("gateway-1"))
    run_statement(blocker, "COMMIT")
    wait_until_unreachable(cluster, "gateway-1")
    swap = cluster.run_command("swap", "shop", "--timeout", "180s", timeout_seconds=240)
    states = run_query(cluster.get_uri("shop"), "SELECT state FROM pg_stat_activity WHERE backend_xid IS NOT NULL")
    assert_true(swap.exit_code == 0, f"swap: {swap}; {states=}")
    return f"swap: {swap}"


@define_case(timeout_seconds=300)
def check_client_that_delays_reading_keeps_its_connection(context):
    """The limit on retransmissions does not apply to a peer that acknowledges a full receive window.

    Trigger: the client reads nothing of a 100 MB result for 100 s. Control: it reads at once.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    cursor = context.open_connection(cluster.create_database("shop")).cursor()
    with cursor.copy("COPY (SELECT repeat('x', 1000) FROM generate_series(1, 100000)) TO STDOUT") as copy:
        if context.should_inject_fault:
            time.sleep(100)
        assert_equal("row_count", sum(1 for _ in copy.rows()), 100000)
