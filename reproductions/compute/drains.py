"""Drains, idle stops and cleanup spare open transactions."""

import contextlib
import signal
import time

import psycopg

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    open_connection,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.databases import CLUSTER_FLAGS, CREATE_TABLES, FAST_STORAGE_FLAGS


@define_case(timeout_seconds=120)
def check_concurrent_drains_keep_one_gateway(context):
    """Of two drains of the only two gateways, one is refused.

    Trigger: both commands start at the same time. Control: one after the other.
    """
    cluster = context.start_cluster("--gateways", 2)
    uri, gateways = cluster.create_database("shop"), cluster.list_nodes("gateway")
    for round_number in range(1, 11):
        if context.should_inject_fault:
            drains = [start_thread(cluster.run_command, "node", "drain", name) for name in gateways]
            exit_codes = [drain.result().exit_code for drain in drains]
        else:
            exit_codes = [cluster.run_command("node", "drain", name).exit_code for name in gateways]
        login_result = try_query(uri, "SELECT 1")
        assert_true(
            REFUSED_EXIT_CODE in exit_codes and login_result == [(1,)],
            f"{round_number=} {exit_codes=} {login_result=}",
        )
        for name in gateways:
            cluster.require_command("node", "undrain", name)
    return f"round_count={round_number}"


@define_case(timeout_seconds=120)
def check_idle_stop_spares_new_connection(context):
    """A branch with a connection is not stopped as idle.

    Trigger: a client connects 1 s before the idle timeout ends, and opens a transaction. Control: 8 s before.
    """
    idle_timeout_seconds, agent_poll_seconds = 12, 5
    cluster = context.start_cluster(settings={"controller.idle_timeout_seconds": idle_timeout_seconds})
    run_query(cluster.create_database("shop"), CREATE_TABLES)
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    run_query(uri, "SELECT 1")
    # The agent's first poll sees that login, and its second starts the idle period.
    time.sleep(2 * agent_poll_seconds + idle_timeout_seconds - (1 if context.should_inject_fault else 8))
    require_condition(cluster.get_compute("shop/test"), "the server stopped before the idle timeout")
    client = context.open_connection(uri)
    run_statement(client, "BEGIN")
    for statement_number in range(1, 101):
        result = try_statement(client, "INSERT INTO orders DEFAULT VALUES")
        assert_true(not isinstance(result, QueryFailure), f"{statement_number=} {result=}")
        time.sleep(0.1)
    assert_equal("result of COMMIT", try_statement(client, "COMMIT"), "COMMIT")
    return "the transaction committed"


@define_case(timeout_seconds=120)
def check_drain_waits_for_reader_on_replaced_server(context):
    """A compute agent can be stopped once `node drain` has returned.

    Trigger: a `REPEATABLE READ READ ONLY` transaction, as of `pg_dump`, is open for 15 s of the drain.
    Control: the transaction begins after the drain.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    agent, reader = cluster.get_compute("shop/main")["node"], context.open_connection(uri)
    begin_report = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM orders"

    def drain_and_stop_agent():
        drain = cluster.run_command("node", "drain", agent)
        require_condition(drain.exit_code == 0, f"node drain: {drain}")
        cluster.require_command("cluster", "stop-node", agent)
        return drain

    if context.should_inject_fault:
        run_statement(reader, begin_report)
    maintenance = start_thread(drain_and_stop_agent)
    if not context.should_inject_fault:
        maintenance.result()
        run_statement(reader, begin_report)
    time.sleep(15)
    result = try_statement(reader, "SELECT count(*) FROM orders")
    try_statement(reader, "COMMIT")
    assert_equal(f"node drain: {maintenance.result()}; result of the reader", result, [(0,)])
    return f"node drain: {maintenance.result()}"


@define_case(timeout_seconds=150)
def check_idle_stop_spares_direct_connection(context):
    """Trigger: clients that bypass the gateway open transactions around the idle timeout. Control: they do after 2 s.

    A refused login is correct. Each branch stops once its client has left.
    """
    idle_timeout_seconds = 4
    cluster = context.start_cluster(
        *FAST_STORAGE_FLAGS, settings={"controller.idle_timeout_seconds": idle_timeout_seconds}
    )
    run_query(cluster.create_database("shop", cache_size="16MB"), "CREATE TABLE orders (id int)")

    def write_after_idle_time(index):
        branch = f"shop/test-{index}"
        cluster.require_command("branch", "create", branch)
        run_query(cluster.get_uri(branch), "SELECT 1")
        direct_uri = cluster.get_compute(branch)["direct_uri"]
        time.sleep(10 + index if context.should_inject_fault else 2)
        result = "refused"
        with contextlib.suppress(psycopg.OperationalError), contextlib.closing(open_connection(direct_uri)) as client:
            result = try_statement(client, "INSERT INTO orders SELECT 1 FROM pg_sleep(6)")
        return result if wait_until(lambda: not cluster.get_compute(branch), 60, 0.5) else "not stopped"

    results = [future.result() for future in [start_thread(write_after_idle_time, index) for index in range(5)]]
    assert_equal("failed clients", [result for result in results if result not in ("INSERT 0 1", "refused")], [])
    return f"{results=}"


@define_case(timeout_seconds=150)
def check_drain_waits_for_replacement_and_fails_after_undrain(context):
    """Trigger: the target of a swap, which an open transaction delays, is drained and then undrained.

    Control: there is no swap, so the drain returns first.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
    writer = context.open_connection(cluster.create_database("shop"))
    (target,) = set(cluster.list_nodes("compute-agent")) - {cluster.get_compute("shop/main")["node"]}
    if not context.should_inject_fault:
        return assert_equal("exit code", cluster.run_command("node", "drain", target).exit_code, 0)
    run_statement(writer, "BEGIN; CREATE TABLE orders (id int)")
    swap = start_thread(cluster.run_command, "swap", "shop", "--to", target)
    has_started = wait_until(lambda: cluster.require_command("branch", "show", "shop").get("swap_progress"), 30)
    require_condition(has_started, "the swap did not start")
    drain = start_thread(cluster.run_command, "node", "drain", target)
    require_condition(wait_until(lambda: cluster.get_registered_nodes()[target]["draining"], 30), "it is not draining")
    time.sleep(2)
    cluster.require_command("node", "undrain", target)
    assert_equal(f"exit code of {drain.result()}", drain.result().exit_code, 1)
    run_statement(writer, "COMMIT")
    require_equal(f"exit code of {swap.result()}", swap.result().exit_code, 0)
    return f"{drain.result()}"


@define_case(timeout_seconds=150)
def check_new_connection_prevents_idle_stop(context):
    """Clients open a transaction on idle branches around the idle timeout. Control: they open it after 2 s."""
    idle_timeout_seconds = 8
    cluster = context.start_cluster(settings={"controller.idle_timeout_seconds": idle_timeout_seconds})
    run_query(cluster.create_database("shop", cache_size="16MB"), "CREATE TABLE orders (id int)")

    def write_after_idle_time(index):
        cluster.require_command("branch", "create", f"shop/test-{index}")
        uri = cluster.get_uri(f"shop/test-{index}")
        run_query(uri, "SELECT 1")
        time.sleep(idle_timeout_seconds + 1 + index if context.should_inject_fault else 2)
        return try_query(uri, "BEGIN", "INSERT INTO orders VALUES (1)", "SELECT pg_sleep(6)", "COMMIT")

    results = [future.result() for future in [start_thread(write_after_idle_time, index) for index in range(10)]]
    assert_equal("failed transactions", [result for result in results if result != "COMMIT"], [])
    return f"commit_count={len(results)}"


@define_case(timeout_seconds=150)
def check_drain_waits_for_reader_after_agent_misses_probes(context):
    """A compute agent can be stopped once `node drain` has returned.

    Trigger: while the drain waits for a report on the replaced server, the agent pauses until it has missed its probes.
    Control: it keeps running.
    """
    cluster = context.start_cluster("--object-latency", "none", "--compute-agents", 2)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)")
    compute, reader = cluster.get_compute("shop/main"), context.open_connection(uri)
    agent = compute["node"]
    run_statement(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM orders")
    drain = start_thread(cluster.run_command, "node", "drain", agent)
    cluster.wait_for_compute("shop/main", compute["pid"])
    time.sleep(5)
    require_condition(not drain.done(), "the drain did not wait for the reader")

    def wait_for_reachability(expected):
        has_changed = wait_until(lambda: cluster.get_registered_nodes()[agent]["reachable"] == expected, 30)
        require_condition(has_changed, f"reachable is not {expected}")

    if context.should_inject_fault:
        agent_processes = cluster.list_processes(agent)[:1]
        send_signal(agent_processes, signal.SIGSTOP)
        wait_for_reachability(False)
        time.sleep(1)
        send_signal(agent_processes, signal.SIGCONT)
        wait_for_reachability(True)
    time.sleep(3)
    require_condition(try_statement(reader, "SELECT count(*) FROM orders") == [(0,)], "the pause ended the reader")
    if drain.done() and drain.result().exit_code == 0:
        cluster.require_command("cluster", "stop-node", agent)
    result = try_statement(reader, "SELECT count(*) FROM orders")
    try_statement(reader, "COMMIT")
    assert_equal(f"node drain: {drain.result()}; result of the reader", result, [(0,)])


def pause_node(cluster, name, extra_seconds=1):
    """Pause the node's own process until it has been unreachable for extra_seconds."""

    def wait_for_reachability(expected):
        has_changed = wait_until(lambda: cluster.get_registered_nodes()[name]["reachable"] == expected, 30)
        require_condition(has_changed, f"reachable of {name} is not {expected}")

    processes = cluster.list_processes(name)[:1]
    send_signal(processes, signal.SIGSTOP)
    wait_for_reachability(False)
    time.sleep(extra_seconds)
    send_signal(processes, signal.SIGCONT)
    wait_for_reachability(True)


@define_case(timeout_seconds=150)
def check_drain_waits_for_transaction_after_gateway_misses_probes(context):
    """A gateway can be stopped once `node drain` has returned.

    Trigger: while the drain waits for a transaction, the gateway pauses for about 6 s.
    Control: it keeps running.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--gateways", 2)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    writer = context.open_connection(cluster.get_uri("shop", "writes", first_gateway="gateway-1"))
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1)")
    drain = start_thread(cluster.run_command, "node", "drain", "gateway-1")
    time.sleep(2)
    require_condition(not drain.done(), "the drain did not wait for the transaction")
    if context.should_inject_fault:
        pause_node(cluster, "gateway-1", extra_seconds=5)
    time.sleep(2)
    require_condition(try_statement(writer, "SELECT id FROM orders") == [(1,)], "the pause ended the transaction")
    if drain.done() and drain.result().exit_code == 0:
        cluster.require_command("cluster", "stop-node", "gateway-1")
    result = try_statement(writer, "COMMIT")
    writer.close()
    assert_equal(f"node drain: {drain.result()}; result of the transaction", result, "COMMIT")


@define_case(timeout_seconds=200)
def check_cleanup_spares_report_after_its_agent_misses_probes(context):
    """Cleanup keeps the pages of a report that finishes on a replaced server.

    Trigger: that server's agent pauses until it has missed its probes. Control: it keeps running.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
    uri = cluster.create_database("shop", "--retention", "2s", cache_size="16MB")
    run_query(
        uri,
        "CREATE TABLE orders (id int, note text) WITH (fillfactor = 10)",
        "INSERT INTO orders SELECT generate_series(1, 30000), repeat('x', 200)",
    )
    agent, reader = cluster.get_compute("shop/main")["node"], context.open_connection(uri)
    run_statement(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
    cluster.require_command("swap", "shop")
    time.sleep(2)
    if context.should_inject_fault:
        pause_node(cluster, agent, extra_seconds=3)
    require_condition(try_statement(reader, "SELECT 1") == [(1,)], "the pause ended the report")
    for _ in range(2):
        run_query(uri, "UPDATE orders SET id = id + 1")
        time.sleep(4)
        cluster.require_command("gc", "shop")
    result = start_thread(try_statement, reader, "SELECT count(*), min(id) FROM orders").result(90)
    assert_equal("result of the report", result, [(30000, 1)])


def pause_controller_and_then_node(context, cluster, name):
    """Pause the controller for 11 s, and then the node for 7 s. Without the fault, the controller probes in between."""
    controller_processes, node_processes = cluster.list_processes("controller-1"), cluster.list_processes(name)[:1]
    send_signal(controller_processes, signal.SIGSTOP)
    time.sleep(11)
    if not context.should_inject_fault:
        send_signal(controller_processes, signal.SIGCONT)
        time.sleep(2)
    send_signal(node_processes, signal.SIGSTOP)
    time.sleep(0.2)
    send_signal(controller_processes, signal.SIGCONT)
    time.sleep(6.8)
    send_signal(node_processes, signal.SIGCONT)
    require_condition(wait_until(lambda: cluster.get_registered_nodes()[name]["reachable"], 30), f"{name} is lost")


@define_case(timeout_seconds=200)
def check_resumed_controller_keeps_pin_of_agent_that_misses_probes(context):
    """Trigger: a paused controller resumes while the agent of a replaced server with a report is paused.

    Control: it resumes before the agent's pause.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
    uri = cluster.create_database("shop", "--retention", "2s", cache_size="16MB")
    run_query(
        uri,
        "CREATE TABLE orders (id int, note text) WITH (fillfactor = 10)",
        "INSERT INTO orders SELECT generate_series(1, 30000), repeat('x', 200)",
    )
    agent, reader = cluster.get_compute("shop/main")["node"], context.open_connection(uri)
    run_statement(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
    cluster.require_command("swap", "shop")
    time.sleep(2)
    pause_controller_and_then_node(context, cluster, agent)
    require_condition(try_statement(reader, "SELECT 1") == [(1,)], "the pause ended the report")
    for _ in range(2):
        run_query(uri, "UPDATE orders SET id = id + 1")
        time.sleep(4)
        cluster.require_command("gc", "shop")
    result = start_thread(try_statement, reader, "SELECT count(*), min(id) FROM orders").result(90)
    assert_equal("result of the report", result, [(30000, 1)])


@define_case(timeout_seconds=150)
def check_resumed_controller_waits_for_transaction_on_draining_gateway(context):
    """A gateway can be stopped once `node drain` has returned.

    Trigger: a paused controller resumes while the gateway is paused. Control: it resumes before the gateway's pause.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--gateways", 2)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    writer = context.open_connection(cluster.get_uri("shop", "writes", first_gateway="gateway-1"))
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1)")
    drain = start_thread(cluster.run_command, "node", "drain", "gateway-1")
    time.sleep(2)
    require_condition(not drain.done(), "the drain did not wait for the transaction")
    pause_controller_and_then_node(context, cluster, "gateway-1")
    time.sleep(2)
    require_condition(try_statement(writer, "SELECT id FROM orders") == [(1,)], "the pause ended the transaction")
    if drain.done() and drain.result().exit_code == 0:
        cluster.require_command("cluster", "stop-node", "gateway-1")
    result = try_statement(writer, "COMMIT")
    writer.close()
    assert_equal(f"node drain: {drain.result()}; result of the transaction", result, "COMMIT")


@define_case(timeout_seconds=120)
def check_stop_of_removed_gateway_ends_no_transaction(context):
    """Trigger: a client connects between `node remove` of its URI's first gateway and the stop of that process.

    Control: `node drain` replaces `node remove`.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--gateways", 2)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    uri = cluster.get_uri("shop", "writes", first_gateway="gateway-2")
    cluster.require_command("node", "remove" if context.should_inject_fault else "drain", "gateway-2")
    # The gateway learns of its removal from a watch of etcd.
    time.sleep(2)
    connection = context.open_connection(uri)
    run_statement(connection, "BEGIN; INSERT INTO orders VALUES (1)")
    cluster.require_command("cluster", "stop-node", "gateway-2")
    assert_equal("result of COMMIT", try_statement(connection, "COMMIT"), "COMMIT")


@define_case(timeout_seconds=200)
def check_new_controller_keeps_pin_of_agent_that_misses_probes(context):
    """Trigger: the controller restarts while the agent of a replaced server with a report is paused. Control: it restarts
    before the pause.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
    uri = cluster.create_database("shop", "--retention", "2s", cache_size="16MB")
    run_query(
        uri,
        "CREATE TABLE orders (id int, note text) WITH (fillfactor = 10)",
        "INSERT INTO orders SELECT generate_series(1, 30000), repeat('x', 200)",
    )
    agent, reader = cluster.get_compute("shop/main")["node"], context.open_connection(uri)
    run_statement(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
    cluster.require_command("swap", "shop")
    time.sleep(2)
    agent_processes = cluster.list_processes(agent)[:1]
    cluster.require_command("cluster", "stop-node", "controller-1")
    if not context.should_inject_fault:
        cluster.start_node("controller-1")
        time.sleep(2)
    send_signal(agent_processes, signal.SIGSTOP)
    resume_time = time.monotonic() + 7
    if context.should_inject_fault:
        cluster.start_node("controller-1")
    time.sleep(max(0, resume_time - time.monotonic()))
    send_signal(agent_processes, signal.SIGCONT)
    require_condition(wait_until(lambda: cluster.get_registered_nodes()[agent]["reachable"], 30), f"{agent} is lost")
    require_condition(try_statement(reader, "SELECT 1") == [(1,)], "the pause ended the report")
    for _ in range(2):
        run_query(uri, "UPDATE orders SET id = id + 1")
        time.sleep(4)
        cluster.require_command("gc", "shop")
    result = start_thread(try_statement, reader, "SELECT count(*), min(id) FROM orders").result(90)
    assert_equal("result of the report", result, [(30000, 1)])
