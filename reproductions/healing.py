"""Variants of idle stops, drains, placement on faulty hosts, exit codes and commands during a partition."""

import contextlib
import signal
import threading
import time
from pathlib import Path

import psutil
import psycopg

from .consensus_nodes import wait_for_new_postmaster
from .core_faults import ISOLATED_GROUP_ID, drop_packets, enter_network_namespace, start_node_in_group
from .harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    format_time,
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
from .infrastructure_support import enter_mount_namespace, fill_disk, mount_small_disk, retry_query, start_s3_proxy
from .operators import start_synchronous_replica

NO_LATENCY = ("--object-latency", "none")


@define_case(timeout_seconds=120)
def check_refused_branch_creation_creates_no_branch(context):
    """Trigger: `branch create --before-xid` must roll back a prepared transaction, but no server slot is free.

    Control: a slot is free.
    """
    settings = {"controller.max_computes_per_agent": 1 if context.should_inject_fault else 10}
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 1, settings=settings)
    connection = context.open_connection(cluster.create_database("shop", "--set", "max_prepared_transactions=2"))
    run_statement(connection, "BEGIN; CREATE TABLE orders (id int)")
    [(xid,)] = run_statement(connection, "SELECT pg_current_xact_id()::text")
    run_statement(connection, "PREPARE TRANSACTION 'order'")
    run_statement(connection, "COMMIT PREPARED 'order'")
    result = cluster.run_command("branch", "create", "shop/test", "--before-xid", xid)
    branch_names = [branch["name"] for branch in cluster.require_command("branch", "list", "shop")]
    assert_true(result.exit_code != REFUSED_EXIT_CODE or branch_names == ["main"], f"{branch_names=} after {result}")
    return f"{result}"


@define_case(timeout_seconds=150)
def check_idle_stop_spares_direct_connection(context):
    """Trigger: clients that bypass the gateway open transactions around the idle timeout. Control: they do after 2 s.

    A refused login is correct. Each branch stops once its client has left.
    """
    idle_timeout_seconds = 4
    cluster = context.start_cluster(*NO_LATENCY, settings={"controller.idle_timeout_seconds": idle_timeout_seconds})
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
def check_child_stopped_during_start_is_replaced(context):
    """Trigger: SIGSTOP reaches each child of the postmaster that restarts after a crash. Control: no SIGSTOP."""
    cluster = context.start_cluster(*NO_LATENCY)
    uri, compute = cluster.create_database("shop"), cluster.get_compute("shop/main")
    agent_process = cluster.list_processes(compute["node"])[0]
    send_signal(cluster.list_server_processes(compute)[:1], signal.SIGKILL)
    postmaster = wait_for_new_postmaster(agent_process, {compute["pid"]})
    children_path = Path(f"/proc/{postmaster.pid}/task/{postmaster.pid}/children")
    deadline, children = time.monotonic() + 1, {}
    context.callback(lambda: send_signal(children.values(), signal.SIGCONT))
    while context.should_inject_fault and time.monotonic() < deadline:
        with contextlib.suppress(OSError, psutil.NoSuchProcess):
            for pid in set(map(int, children_path.read_text().split())) - children.keys():
                children[pid] = psutil.Process(pid)
                children[pid].suspend()
    assert_equal("query result", retry_query(uri, "SELECT 1", 70), [(1,)])
    return f"stopped_count={len(children)}"


@define_case(timeout_seconds=150)
def check_drain_waits_for_replacement_and_fails_after_undrain(context):
    """Trigger: the target of a swap, which an open transaction delays, is drained and then undrained.

    Control: there is no swap, so the drain returns first.
    """
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 2)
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
def check_swap_stays_on_host_if_the_other_disk_is_full(context):
    """Trigger: the disk of the only other compute agent is full. Control: it has space, and the server moves there."""
    enter_mount_namespace()
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 2)
    directories = {name: mount_small_disk(context, cluster, name, 400) for name in cluster.list_nodes("compute-agent")}
    cluster.create_database("shop")
    node = cluster.get_compute("shop/main")["node"]
    (other_node,) = directories.keys() - {node}
    if context.should_inject_fault:
        fill_disk(directories[other_node])
        has_fault = wait_until(lambda: "disk is full" in str(cluster.get_registered_nodes()[other_node]["faults"]), 30)
        assert_true(has_fault, "node list does not show the full disk")
        time.sleep(5)
    swap = cluster.run_command("swap", "shop")
    actual = (swap.exit_code, cluster.get_compute("shop/main")["node"])
    assert_equal(f"exit code and node after {swap}", actual, (0, node if context.should_inject_fault else other_node))


@define_case(timeout_seconds=180)
def check_starting_server_leaves_agent_without_object_store(context):
    """Trigger: an agent loses the object store just as it downloads a starting server's unlogged table. Control: no loss."""
    cluster = context.start_cluster(*NO_LATENCY, "--compute-agents", 2, settings={"controller.idle_timeout_seconds": 4})
    cluster.create_database("shop")
    (idle_node,) = set(cluster.list_nodes("compute-agent")) - {cluster.get_compute("shop/main")["node"]}
    proxy = start_s3_proxy(context, cluster, [idle_node])
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    run_query(uri, "CREATE UNLOGGED TABLE sessions AS SELECT generate_series(1, 1000) id")
    require_condition(wait_until(lambda: not cluster.get_compute("shop/test"), 60), "shop/test did not stop in 60 s")
    download_event, end_event = threading.Event(), threading.Event()
    context.callback(end_event.set)

    def stall_from_download(method, path):
        if method == "GET" and "unlogged" in path:
            download_event.set()
        if download_event.is_set():
            end_event.wait(150)

    if context.should_inject_fault:
        proxy.replace_response = stall_from_download
    assert_equal("rows", retry_query(uri, "SELECT count(*) FROM sessions", 60), [(1000,)])
    return f"has_stalled={download_event.is_set()}"


@define_case(timeout_seconds=240)
def check_history_does_not_restart_server_without_lease(context):
    """A server keeps running, with its unlogged rows, while no compute host reaches the log servers.

    Trigger: `history`, `history --xid` and `history --xid` on a child branch start in that partition. Control: after it.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--compute-agents", 2)
    for name in cluster.list_nodes("compute-agent"):
        cluster.require_command("cluster", "stop-node", name)
        start_node_in_group(cluster, name)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    [(xid,)] = run_query(uri, "INSERT INTO orders VALUES (0) RETURNING pg_current_xact_id()::text")
    cluster.require_command("branch", "create", "shop/test")
    ports = ", ".join(str(cluster.nodes[name]["data_port"]) for name in cluster.list_nodes("log-server"))
    context.start_clients(uri, [lambda connection: connection.execute("INSERT INTO orders VALUES (1)")] * 4)
    first_pid = cluster.get_compute("shop/main")["pid"]
    commands = [("shop",), ("shop", "--xid", xid), ("shop/test", "--xid", xid)]

    def start_commands():
        return [start_thread(cluster.run_command, "history", *arguments) for arguments in commands]

    # A round can miss, because the log servers must hold WAL whose commit was not announced to them.
    for round_number in range(1, 4):
        time.sleep(2)
        with drop_packets(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {ports} }}"):
            time.sleep(4)
            futures = start_commands() if context.should_inject_fault else None
            time.sleep(2)
        try_query(uri, "INSERT INTO orders VALUES (2)", timeout_seconds=60)
        results = [future.result() for future in futures or start_commands()]
        assert_true(all(result.exit_code == 0 for result in results), f"results={list(map(str, results))}")
        assert_equal("entries for the XID", [len(result.value["transactions"]) for result in results[1:]], [1, 1])
        rows = try_query(uri, "SELECT id FROM carts", timeout_seconds=60)
        pid = cluster.wait_for_compute("shop/main")["pid"]
        assert_true(rows == [(1,)] and pid == first_pid, f"{round_number=} unlogged {rows=} {first_pid=} {pid=}")
    return f"round_count={round_number}"


@define_case(timeout_seconds=180)
def check_synchronous_replica_is_added_and_removed_without_swap(context):
    """Commits wait for a replica that a reload has named, and afterwards still for the log servers.

    Trigger: `synchronous_standby_names` is set and emptied on a running server. Control: a swap follows the first change.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    uri = start_synchronous_replica(context, cluster)
    if not context.should_inject_fault:
        cluster.require_command("swap", "shop")

    def wait_for_rows(statement, rows):
        assert_true(wait_until(lambda: try_query(uri, statement) == rows, 30), f"{statement} did not return {rows}")

    def start_blocked_commit():
        commit = start_thread(try_statement, connection, "INSERT INTO orders VALUES (1)")
        time.sleep(1)
        assert_true(not commit.done(), "a commit did not wait")
        return commit

    wait_for_rows("SELECT sync_state FROM pg_stat_replication", [("sync",)])
    connection = context.open_connection(uri)
    assert_equal("commit with the replica", try_statement(connection, "INSERT INTO orders VALUES (1)"), "INSERT 0 1")
    log_servers = cluster.list_processes(*cluster.list_nodes("log-server"))
    context.callback(send_signal, log_servers, signal.SIGCONT)
    for removal in ("--unset", "synchronous_standby_names"), ("--set", "synchronous_standby_names="):
        cluster.require_command("database", "update", "shop", "--set", "synchronous_standby_names=absent")
        wait_for_rows("SHOW synchronous_standby_names", [("absent",)])
        run_query(uri, "SET synchronous_commit = local", "INSERT INTO orders VALUES (2)")
        commit = start_blocked_commit()
        cluster.require_command("database", "update", "shop", *removal)
        assert_true(wait_until(commit.done, 30), f"the commit still waits after {removal}")
        send_signal(log_servers, signal.SIGSTOP)
        blocked_commit = start_blocked_commit()
        send_signal(log_servers, signal.SIGCONT)
        assert_equal("commits", [commit.result(), blocked_commit.result(60)], ["INSERT 0 1"] * 2)


@define_case(timeout_seconds=240)
def check_restore_succeeds_while_source_uploads_unlogged_relations(context):
    """A time after the last commit resolves during a stop, and to the same position after the next start.

    Trigger: the object store refuses the upload of the source's unlogged table. Control: it accepts it.
    """
    cluster = context.start_cluster("--compute-agents", 1, settings={"controller.idle_timeout_seconds": 2})
    proxy = cluster.start_proxy("http", "object-store-1", ["compute-agent-1"])
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    if context.should_inject_fault:
        proxy.set_rules({"action": "status", "status": 503, "method": "PUT", "path": "/unlogged/"})
    run_query(uri, "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id", "CREATE TABLE orders AS SELECT 1 AS id")
    require_condition(wait_until(lambda: not cluster.get_compute("shop/test"), 60), "the server did not stop")
    time.sleep(2)
    flags = ("--from", "shop/test", "--at", format_time(time.time()))
    creation = cluster.run_command("branch", "create", "shop/first", *flags)
    assert_true(creation.exit_code == 0, f"branch create: {creation}")
    assert_equal("restored rows", try_query(cluster.get_uri("shop/first"), "SELECT id FROM orders"), [(1,)])
    proxy.set_rules()
    rows = try_query(uri, "INSERT INTO orders VALUES (2)", "SELECT id FROM carts", timeout_seconds=90)
    assert_equal("unlogged rows", rows, [(1,)])
    second_lsn = cluster.require_command("branch", "create", "shop/second", *flags)["parent_lsn"]
    assert_equal("LSN of the same time", second_lsn, creation.value["parent_lsn"])
    return f"branch create: {creation}"


@define_case(timeout_seconds=180)
def check_start_waits_for_clean_stop_during_log_server_outage(context):
    """A branch that starts while its previous server is still saving its unlogged rows gets those rows.

    Trigger: all log servers are paused for 4 s, during which the client connects. Control: they keep running.
    """
    cluster = context.start_cluster("--compute-agents", 2, settings={"controller.idle_timeout_seconds": 2})
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("compute-agent"))
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    proxy.set_rules({"action": "status", "status": 503, "method": "PUT", "path": "/unlogged/"})
    run_query(uri, "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    require_condition(wait_until(lambda: proxy.get_request_counts()["status PUT"], 60), "the server did not stop")
    log_servers = cluster.list_processes(*cluster.list_nodes("log-server")) if context.should_inject_fault else []
    send_signal(log_servers, signal.SIGSTOP)
    time.sleep(2)
    query = start_thread(try_query, uri, "SELECT id FROM carts", timeout_seconds=90)
    time.sleep(2)
    send_signal(log_servers, signal.SIGCONT)
    time.sleep(4)
    proxy.set_rules()
    assert_equal("unlogged rows", query.result(), [(1,)])
