"""Faults of the log, the page servers and failover. The partition cases need root, `ip` and `nft`."""

import signal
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
    require_condition,
    require_equal,
    run_query,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)

ANCESTOR_COUNT = 950  # The controller accepts 1,000.


@define_case(timeout_seconds=1200)
def check_page_servers_survive_deep_ancestry(context):
    """Page servers keep running, and serve other databases, when they open a branch with many ancestors.

    Trigger: each new branch forks from the previous one, and the page servers then restart.
    Control: each forks from main.
    """
    cluster = context.start_cluster("--page-servers", 2, "--object-latency", "none")
    run_query(cluster.create_database("shop"), "CREATE TABLE orders AS SELECT 1 AS id")
    run_query(cluster.create_database("tests", cache_size="8MB"), "CREATE TABLE runs (number int)")
    for number in range(1, ANCESTOR_COUNT + 1):
        parent = f"run-{number - 1}" if context.should_inject_fault and number > 1 else "main"
        cluster.require_command("branch", "create", f"tests/run-{number}", "--from", parent)
        result = try_query(cluster.get_uri(f"tests/run-{number}"), f"INSERT INTO runs VALUES ({number})")
        require_equal(f"insert on run-{number}", result, "INSERT 0 1")
        if number > 1:
            cluster.require_command("branch", "delete", f"tests/run-{number - 1}")
    page_servers, exited_servers = cluster.list_nodes("page-server"), []
    for _ in range(2):
        for name in page_servers:
            cluster.run_command("cluster", "stop-node", name)
            cluster.run_command("cluster", "start-node", name)
        time.sleep(10)
        statuses = cluster.get_node_statuses()
        exited_servers.append([name for name in page_servers if not statuses[name]["pid"]])
    cluster.require_command("branch", "create", "shop/copy")
    rows = try_query(cluster.get_uri("shop/copy"), "SELECT id FROM orders")
    assert_true(
        not any(exited_servers) and rows == [(1,)],
        f"after each of two restarts: {exited_servers=}; new branch of another database: {rows}",
    )
    return f"branch_count={ANCESTOR_COUNT}"


@define_case(timeout_seconds=240)
def check_page_server_without_log_servers_gives_up_its_shards(context):
    """A server keeps working while one of three page servers cannot reach the log servers.

    Trigger: packets from page-server-1 to the log servers are dropped. Control: all of its packets are.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--page-servers", 3)
    cluster.require_command("cluster", "stop-node", "page-server-1")
    start_node_in_group(cluster, "page-server-1")
    require_condition(wait_until(lambda: cluster.get_registered_nodes()["page-server-1"]["reachable"], 30), "no start")
    uri = cluster.create_database("shop", cache_size="8MB")
    run_query(uri, "CREATE TABLE orders AS SELECT 0 AS version, repeat('x', 200) FROM generate_series(1, 100000)")
    condition = f"meta skgid {ISOLATED_GROUP_ID}"
    if context.should_inject_fault:
        ports = ", ".join(str(cluster.nodes[name]["data_port"]) for name in cluster.list_nodes("log-server"))
        condition += f" tcp dport {{ {ports} }}"
    with drop_packets(condition):
        time.sleep(15)
        statements = ["UPDATE orders SET version = version + 1"] * 4 + ["SELECT min(version) FROM orders"]
        rows = try_query(uri, *statements, timeout_seconds=90)
        node = cluster.get_registered_nodes()["page-server-1"]
    assert_true(rows == [(4,)], f"four updates of a table larger than the cache: {rows}; {node=}")
    return f"{rows=}"


def assert_server_survives_log_partition(context, create_flags, command):
    """Cut all compute hosts off the log servers for 6 s under load, and run command, if any, after 4 s."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--compute-agents", 2)
    for name in cluster.list_nodes("compute-agent"):
        cluster.require_command("cluster", "stop-node", name)
        start_node_in_group(cluster, name)
    uri = cluster.create_database("shop", *create_flags)
    run_query(uri, "CREATE TABLE orders (id int)", "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    ports = ", ".join(str(cluster.nodes[name]["data_port"]) for name in cluster.list_nodes("log-server"))
    context.start_clients(uri, [lambda connection: connection.execute("INSERT INTO orders VALUES (1)")] * 4)
    first_pid = cluster.get_compute("shop/main")["pid"]
    # A round can miss, because the log servers must hold WAL whose commit was not announced to them.
    for round_number in range(1, 4):
        time.sleep(2)
        with drop_packets(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {ports} }}"):
            time.sleep(4)
            if command:
                cluster.require_command(*command)
            time.sleep(2)
        rows = try_query(uri, "INSERT INTO orders VALUES (2)", "SELECT id FROM carts", timeout_seconds=60)
        pid = cluster.wait_for_compute("shop/main")["pid"]
        assert_true(rows == [(1,)] and pid == first_pid, f"{round_number=} unlogged {rows=} {first_pid=} {pid=}")
    return f"round_count={round_number}"


@define_case(timeout_seconds=240)
def check_database_show_does_not_restart_server_without_lease(context):
    """A server keeps running, with its unlogged rows, while no compute host reaches the log servers.

    Trigger: `database show` runs during that partition. Control: the same partition without the command.
    """
    command = ("database", "show", "shop") if context.should_inject_fault else ()
    return assert_server_survives_log_partition(context, (), command)


@define_case(timeout_seconds=240)
def check_cleanup_does_not_restart_server_without_lease(context):
    """A server keeps running, with its unlogged rows, while no compute host reaches the log servers.

    Trigger: background cleanup runs during that partition, because the retention is 5 s. Control: it is 30 days.
    """
    return assert_server_survives_log_partition(
        context, ("--retention", "5s" if context.should_inject_fault else "30d"), ()
    )


@define_case(timeout_seconds=180)
def check_start_waits_for_clean_stop_on_paused_agent(context):
    """A branch that starts while its previous server is still saving its unlogged rows gets those rows.

    Trigger: the previous server's agent is paused for 0.8 s, which is below the failure timeout. Control: it is not.
    """
    settings = {"controller.idle_timeout_seconds": 2}
    cluster = context.start_cluster("--compute-agents", 2, settings=settings)
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("compute-agent"))
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    proxy.set_rules({"action": "status", "status": 503, "method": "PUT", "path": "/unlogged/"})
    run_query(uri, "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    old_node = cluster.get_compute("shop/test")["node"]
    agent = cluster.list_processes(old_node)[:1]
    require_condition(wait_until(lambda: proxy.get_request_counts()["status PUT"], 60), "the server did not stop")
    # The next server must start on the other host. The drain itself waits for the stop.
    drain = start_thread(cluster.run_command, "node", "drain", old_node)
    require_condition(wait_until(lambda: cluster.get_registered_nodes()[old_node]["draining"], 30), "no drain began")
    query = start_thread(try_query, uri, "SELECT id FROM carts", timeout_seconds=90)
    time.sleep(3)
    require_condition(not query.done(), "the start did not wait for the stop")
    if context.should_inject_fault:
        send_signal(agent, signal.SIGSTOP)
        time.sleep(0.8)
        send_signal(agent, signal.SIGCONT)
    time.sleep(3)
    proxy.set_rules()
    assert_equal("unlogged rows", query.result(), [(1,)])
    assert_equal(f"exit code of {drain.result()}", drain.result().exit_code, 0)
    return f"{old_node=}"
