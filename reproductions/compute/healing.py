"""Failed servers are replaced, and working servers are not."""

import contextlib
import signal
import threading
import time
from pathlib import Path

import psutil

from reproductions.harness import (
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    format_time,
    kill_processes,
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
from reproductions.support.access import CREATE_APPLICATION_ROLE, replace_login
from reproductions.support.databases import (
    CLUSTER_FLAGS,
    COUNT_ORDERS,
    CREATE_TABLES,
    FAST_STORAGE_FLAGS,
    INSERT_ORDERS,
    OrderWriters,
    create_orders,
    retry_query,
    start_database,
    wait_for_query,
)
from reproductions.support.disks import enter_mount_namespace, fill_disk, mount_small_disk, mount_tmpfs
from reproductions.support.moves import assert_change_is_reported
from reproductions.support.network import ISOLATED_GROUP_ID, drop_packets, enter_network_namespace, start_node_in_group
from reproductions.support.nodes import pause_processes, restart_nodes, wait_for_new_postmaster
from reproductions.support.s3_proxy import start_s3_proxy

MAX_START_COUNT = 12


@define_case(timeout_seconds=120)
def check_sleeping_index_function_does_not_restart_server(context):
    """Trigger: a subtype_diff function sleeps for 8 s in a GiST page split, and a second session reads that index.

    Control: there is no second session.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, "GRANT CREATE ON SCHEMA public TO app", "CREATE TABLE orders (id int)")
    role_uri = replace_login(uri, "app")
    run_query(
        role_uri,
        """CREATE FUNCTION subtract_bounds(high int, low int) RETURNS float8 IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_setting('application_name') = 'slow' THEN
                PERFORM set_config('application_name', '', false), pg_sleep(8);
            END IF;
            RETURN high - low;
        END $$""",
        "CREATE TYPE span AS RANGE (subtype = int, subtype_diff = subtract_bounds)",
        "CREATE TABLE bookings (during span)",
        "CREATE INDEX ON bookings USING gist (during)",
    )
    bystander = context.open_connection(uri)
    run_statement(bystander, "BEGIN")
    run_statement(bystander, "INSERT INTO orders VALUES (1)")
    previous_pid = cluster.get_compute("shop/main")["pid"]
    statement = "INSERT INTO bookings SELECT span(n, n + 5) FROM generate_series(1, 1000) AS n"
    insertion = start_thread(try_query, role_uri, statement, application_name="slow")
    time.sleep(1)
    if context.should_inject_fault:
        try_query(role_uri, "SET enable_seqscan = off", "SELECT count(*) FROM bookings WHERE during @> 3")
    insertion.result()
    commit = try_statement(bystander, "COMMIT")
    pid = cluster.wait_for_compute("shop/main")["pid"]
    assert_true(
        pid == previous_pid and commit == "COMMIT",
        f"previous_pid={previous_pid} pid={pid}; COMMIT of another role on another table: {commit}",
    )
    return "the server was not restarted"


@define_case(timeout_seconds=150)
def check_postmaster_stopped_during_start_is_replaced(context):
    """A postmaster that is stopped by a signal is replaced, also before it accepts connections.

    Trigger: SIGSTOP reaches the postmaster that restarts after a crash. Control: SIGSTOP reaches it 2 s later.
    """
    cluster = context.start_cluster()
    uri, compute = cluster.create_database("shop"), cluster.get_compute("shop/main")
    agent_process = cluster.list_processes(compute["node"])[0]
    send_signal(cluster.list_server_processes(compute)[:1], signal.SIGKILL)
    postmaster = wait_for_new_postmaster(agent_process, {compute["pid"]})
    if not context.should_inject_fault:
        time.sleep(2)
    with pause_processes([postmaster]):
        time.sleep(5)
        assert_equal("query result", try_query(uri, "SELECT 1", timeout_seconds=70), [(1,)])
    return "the server was replaced"


@define_case(timeout_seconds=170)
def check_stopping_agent_does_not_block_other_databases(context):
    """A database fails over from an agent that has stopped its server after SIGTERM.

    The agent cannot reach the object store. Trigger: another database on it has an unlogged table, so the agent's
    exit waits for an upload. Control: that table is logged.
    """
    cluster = context.start_cluster()
    proxy = cluster.start_proxy("tcp", "object-store-1", ["compute-agent-1"])
    other_uri, uri = cluster.create_database("other"), cluster.create_database("shop")
    for name in "other", "shop":
        cluster.require_command("swap", name, "--to", "compute-agent-1")
    run_query(other_uri, f"CREATE {'UNLOGGED' if context.should_inject_fault else ''} TABLE carts AS SELECT 1 id")
    run_query(uri, "CREATE TABLE orders (id serial PRIMARY KEY)")
    time.sleep(5)
    proxy.set_rules({"action": "reset"})
    send_signal(cluster.list_processes("compute-agent-1")[:1], signal.SIGTERM)
    time.sleep(3)
    result = try_query(uri, "INSERT INTO orders DEFAULT VALUES", timeout_seconds=70)
    assert_equal(f"agent={cluster.get_registered_nodes()['compute-agent-1']}; result", result, "INSERT 0 1")
    return "the database failed over"


@define_case(timeout_seconds=175)
def check_isolated_leader_gives_up_leadership(context):
    """Restores and failovers work through a healthy controller while the other cannot reach the compute agents.

    Trigger: the leader, controller-1, loses its links to the compute agents and keeps the one to etcd.
    Control: the same partition while controller-2 is the leader.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--controllers", 2)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    cluster.require_command("cluster", "stop-node", "controller-1")
    time.sleep(4)
    start_node_in_group(cluster, "controller-1")
    if context.should_inject_fault:
        cluster.require_command("cluster", "stop-node", "controller-2")
        time.sleep(4)
        cluster.start_node("controller-2")
    agent_ports = ", ".join(str(cluster.nodes[name]["control_port"]) for name in cluster.list_nodes("compute-agent"))
    api_flags = ("--api", f"http://127.0.0.1:{cluster.nodes['controller-2']['control_port']}")
    api_flags += ("--token-file", cluster.directory / "api-token")
    primary_node = cluster.get_compute("shop/main")["node"]
    with drop_packets(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {agent_ports} }}"):
        time.sleep(10)
        restore = cluster.run_command("restore", "shop/main", "--name", "restored", "--at", "now", *api_flags)
        cluster.kill_node(cluster.get_compute("shop/main")["node"])
        time.sleep(1)
        result = start_thread(try_query, uri, "INSERT INTO orders DEFAULT VALUES", timeout_seconds=70).result()
    assert_true(
        restore.exit_code == 0 and result == "INSERT 0 1",
        f"restore: {restore}; commit after the loss of the server's host: {result}; {primary_node=}",
    )
    return f"restore: {restore}"


@define_case(timeout_seconds=175)
def check_late_status_write_keeps_server_routable(context):
    """Restarted servers stay routable when their agent's link to etcd returns.

    Trigger: the link drops packets for 10 s, and servers crash just after that begins. Control: they crash without it.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--compute-agents", 1)
    cluster.require_command("cluster", "stop-node", "compute-agent-1")
    start_node_in_group(cluster, "compute-agent-1")
    uris = {name: cluster.create_database(name) for name in (f"shop{index}" for index in range(8))}
    etcd_link = f"meta skgid {ISOLATED_GROUP_ID} tcp dport {cluster.nodes['etcd-1']['control_port']}"
    for round_number in range(1, 5):
        postmasters = [cluster.list_server_processes(cluster.wait_for_compute(f"{name}/main"))[0] for name in uris]
        with drop_packets(*([etcd_link] if context.should_inject_fault else [])):
            send_signal(postmasters, signal.SIGKILL)
            time.sleep(10)
        time.sleep(8)
        queries = {name: start_thread(try_query, uri, "SELECT 1", timeout_seconds=70) for name, uri in uris.items()}
        failures = {name: query.result() for name, query in queries.items() if query.result() != [(1,)]}
        assert_true(not failures, f"{round_number=} failure_count={len(failures)} {failures=}")
    return f"round_count={round_number}"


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


@define_case(timeout_seconds=150)
def check_child_stopped_during_start_is_replaced(context):
    """Trigger: SIGSTOP reaches each child of the postmaster that restarts after a crash. Control: no SIGSTOP."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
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
def check_swap_stays_on_host_if_the_other_disk_is_full(context):
    """Trigger: the disk of the only other compute agent is full. Control: it has space, and the server moves there."""
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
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
    cluster = context.start_cluster(
        *FAST_STORAGE_FLAGS, "--compute-agents", 2, settings={"controller.idle_timeout_seconds": 4}
    )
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
def check_agent_without_object_store_gets_no_servers(context):
    """Trigger: the idle one of three compute agents gets no replies from the object store, as `node list` reports.

    Production is then swapped, and a stopped branch with an unlogged table is started. Control: the agent gets replies.
    """
    cluster = context.start_cluster(
        *FAST_STORAGE_FLAGS, "--compute-agents", 3, settings={"controller.idle_timeout_seconds": 4}
    )
    create_orders(cluster.create_database("shop"), 100)
    cluster.create_database("billing")
    cluster.require_command("branch", "create", "shop/test")
    test_uri = cluster.get_uri("shop/test")
    run_query(test_uri, "CREATE UNLOGGED TABLE sessions AS SELECT generate_series(1, 1000) id")
    require_condition(wait_until(lambda: not cluster.get_compute("shop/test"), 30), "shop/test did not stop in 30 s")
    time.sleep(2)
    used_nodes = {cluster.get_compute(f"{name}/main")["node"] for name in ("shop", "billing")}
    idle_node = min(set(cluster.list_nodes("compute-agent")) - used_nodes)
    proxy = start_s3_proxy(context, cluster, [idle_node])
    end_event = threading.Event()
    context.callback(end_event.set)

    def stall_request(_method, _path):
        end_event.wait(150)

    if context.should_inject_fault:
        proxy.replace_response = stall_request
    time.sleep(4)
    faults = cluster.get_registered_nodes()[idle_node]["faults"]
    swap = start_thread(cluster.run_command, "swap", "shop/main", timeout_seconds=90)
    time.sleep(1)
    rows = retry_query(test_uri, "SELECT count(*) FROM sessions", 90)
    actual = {"rows": rows, "swap_exit_code": swap.result().exit_code}
    assert_equal(
        f"after 90 s with faults={faults}; swap: {swap.result()}", actual, {"rows": [(1000,)], "swap_exit_code": 0}
    )
    return f"swap: {swap.result()}"


@define_case(timeout_seconds=180)
def check_idle_agent_with_full_disk_blocks_no_command(context):
    """Trigger: the disk of the idle one of three compute agents is full. Control: it has space."""
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 3)
    directories = {name: mount_small_disk(context, cluster, name, 400) for name in cluster.list_nodes("compute-agent")}
    for name in ("shop", "billing"):
        cluster.create_database(name)
    used_nodes = {cluster.get_compute(f"{name}/main")["node"] for name in ("shop", "billing")}
    idle_node = min(directories.keys() - used_nodes)
    time.sleep(2)
    if context.should_inject_fault:
        fill_disk(directories[idle_node])

    def run_attempts(attempt_count, *arguments, timeout_seconds=30):
        """Return None after a success, or else the last failure."""
        for _ in range(attempt_count):
            result = cluster.run_command(*arguments, timeout_seconds=timeout_seconds)
            if result.exit_code == 0:
                return None
            time.sleep(1)
        return f"{result}"[:130]

    failures = {
        "swap": run_attempts(3, "swap", "shop/main"),
        "update": run_attempts(3, "database", "update", "shop", "--set", "work_mem=8MB"),
        "create": run_attempts(1, "database", "create", "stock", "--cache-size", "32MB"),
        "drain": run_attempts(1, "node", "drain", cluster.get_compute("shop/main")["node"], timeout_seconds=70),
    }
    faults = cluster.get_registered_nodes()[idle_node]["faults"]
    assert_equal(f"failed commands; faults={faults}", {name: text for name, text in failures.items() if text}, {})
    return f"idle_node={idle_node}"


@define_case(timeout_seconds=120)
def check_temporary_table_that_fills_disk_fails_only_its_statement(context):
    """Trigger: a session of a test branch loads a temporary table until the disk of production's host is full.

    Control: it loads 50 MB. Production has recycled no WAL segment yet, as after each start or swap.
    """
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 1)
    mount_small_disk(context, cluster, "compute-agent-1", 300)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE UNLOGGED TABLE sessions AS SELECT generate_series(1, 1000) id", "CHECKPOINT")
    writers = OrderWriters(context, uri, think_seconds=0.002)
    cluster.require_command("branch", "create", "shop/test")
    connection = context.open_connection(cluster.get_uri("shop/test"))
    run_statement(connection, "CREATE TEMPORARY TABLE scratch (padding text)")
    # Each row has 1 kB. A series in the target list needs no temporary file.
    row_count = 1000000 if context.should_inject_fault else 50000
    statement = f"INSERT INTO scratch SELECT repeat('x', 1000) FROM (SELECT generate_series(1, {row_count})) series"
    server_pid = cluster.get_compute("shop/main")["pid"]
    result = try_statement(connection, statement)
    require_condition(context.should_inject_fault == ("No space left" in str(result)), f"the load returned {result}")
    time.sleep(1)
    connection.close()
    assert_equal("missing IDs", writers.find_missing_ids(uri), [])
    unlogged_rows = retry_query(uri, "SELECT count(*) FROM sessions", 20)
    actual = {"is_same_server": cluster.get_compute("shop/main")["pid"] == server_pid, "unlogged_rows": unlogged_rows}
    expected = {"is_same_server": True, "unlogged_rows": [(1000,)]}
    assert_equal(f"production after failures={writers.clients.failures[:2]}", actual, expected)
    return f"commit_count={len(writers.acknowledged_ids)}"


@define_case(timeout_seconds=150)
def check_each_kind_of_temporary_data_leaves_disk_reserve(context):
    """Trigger: an unlogged table, a temporary table and a sort each need 20 MB of a disk that has 40 of 300 MB free.

    Each must fail, because it would leave less than the tenth that is kept for WAL. Control: 150 MB are free.
    """
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 1)
    directory = mount_small_disk(context, cluster, "compute-agent-1", 300)
    uri = cluster.create_database("shop")
    fill_disk(directory, (40 if context.should_inject_fault else 150) << 20)
    rows_query = "SELECT id, repeat('x', 1000) || id FROM generate_series(1, 20000) id"
    for statement in (
        f"CREATE UNLOGGED TABLE staging AS {rows_query}",
        f"CREATE TEMPORARY TABLE scratch AS {rows_query}",
        f"SELECT count(*) FROM ({rows_query} ORDER BY 2 DESC OFFSET 0) sorted",
    ):
        result = try_query(uri, statement)
        assert_equal(f"whether {statement} ran out of space", "53100" in str(result), context.should_inject_fault)
    assert_equal("a commit", try_query(uri, "CREATE TABLE orders AS SELECT 1"), "SELECT 1")


@define_case(timeout_seconds=90)
def check_node_survives_full_disk_of_its_log_file(context):
    """Trigger: the disk of the agents' log files is full, and PostgreSQL logs an error. Control: it has space."""
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    log_directory = cluster.directory / "logs"
    mount_tmpfs(context, log_directory, 4)
    restart_nodes(cluster, cluster.list_nodes("compute-agent"))
    uri = cluster.create_database("shop")
    writers = OrderWriters(context, uri)
    if context.should_inject_fault:
        fill_disk(log_directory)
    # The text exceeds the free bytes in the last block of the log file.
    for _ in range(4):
        try_query(uri, f"SELECT '{'x' * 5000}'::integer", timeout_seconds=5)
        time.sleep(1)
    stopped_nodes = [name for name, node in cluster.get_node_statuses().items() if not node["pid"]]
    commit_count = writers.count_commits(2)
    assert_equal(f"stopped nodes, with commit_count={commit_count} in 2 s", stopped_nodes, [])
    return f"commit_count={commit_count}"


@define_case(timeout_seconds=300)
def check_nodes_start_despite_transient_etcd_errors(context):
    """A node of each role restarts. Trigger: its first request for each of etcd's tables fails. Control: none does."""
    cluster, uri = start_database(context)
    proxy = cluster.start_proxy("tcp", "etcd-1", [], is_permanent=True)
    names, failures = [f"{role}-1" for role in SERVICE_ROLES], {}
    for name in names:
        cluster.kill_node(name)
        if context.should_inject_fault:
            proxy.set_rules({"action": "reset_once", "pattern": "branchline/v1/[a-z-]+/"})
        start = cluster.run_command("cluster", "start-node", name)
        if start.exit_code != 0:
            failures[name] = str(start)
        # It would otherwise take the failures of the next node.
        cluster.kill_node(name)
    assert_equal("failed starts", failures, {})
    proxy.set_rules()
    for name in names:
        cluster.start_node(name)
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=240)
def check_gateway_that_loses_etcd_during_its_start_stops_delaying_logins(context):
    """Trigger: etcd is killed after the first gateway of the URI has opened its ports. Control: before its start."""
    cluster, _ = start_database(context, cluster_flags=("--gateways", "2"))
    uri = cluster.get_uri("shop/main", first_gateway="gateway-1")
    etcd_processes = cluster.list_processes("etcd-1")
    cluster.start_proxy("tcp", "etcd-1", [], is_permanent=True).set_rules({"action": "delay", "seconds": 0.01})
    cluster.kill_node("gateway-1")
    log = cluster.directory / "logs" / "gateway-1.log"
    start_count = log.read_text().count(" starting ")
    if not context.should_inject_fault:
        kill_processes(etcd_processes)
    start = start_thread(cluster.run_command, "cluster", "start-node", "gateway-1", timeout_seconds=25)
    if context.should_inject_fault:
        has_begun = wait_until(lambda: log.read_text().count(" starting ") > start_count, 60, 0.002)
        require_condition(has_begun, "the gateway has not opened its ports")
        kill_processes(etcd_processes)
    # The URI's connect_timeout is 10 s for each gateway.
    has_fast_login = wait_until(lambda: try_query(uri, "SELECT 1", timeout_seconds=8) == [(1,)], 60)
    start.exception()
    assert_true(has_fast_login, "every login waits for gateway-1")


@define_case(timeout_seconds=150)
def check_cluster_up_with_paused_node_reports_the_saved_options(context):
    """Trigger: a gateway is paused during `cluster up`. Control: it runs."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    if context.should_inject_fault:
        send_signal(cluster.list_processes("gateway-1"), signal.SIGSTOP)
    assert_change_is_reported(context, cluster.run_command("cluster", "up"), "saved the cluster's options")


def wait_for_ready_standby(cluster):
    def find_ready_standby():
        standbys = cluster.require_command("database", "show", "shop")["standbys"]
        return next((standby["node"] for standby in standbys if standby["ready"]), None)

    node = wait_until(find_ready_standby, 90, 0.5)
    require_condition(node, "no standby is ready after 90 s")
    return node


@define_case(timeout_seconds=240)
def check_restore_uses_standby_during_shared_object_store_outage(context):
    """A restore starts on the standby's host, which has the hot pages, if no other host is healthier.

    Trigger: the object store refuses the requests of every compute agent. Control: it accepts them.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 3)
    agents = cluster.list_nodes("compute-agent")
    proxy = cluster.start_proxy("http", "object-store-1", agents)
    run_query(cluster.create_database("shop", "--standbys", 1), "CREATE TABLE orders AS SELECT 1 AS id")
    standby_node = wait_for_ready_standby(cluster)
    if context.should_inject_fault:
        proxy.set_rules({"action": "status", "status": 503})
        have_faults = wait_until(lambda: all(cluster.get_registered_nodes()[name]["faults"] for name in agents), 90)
        require_condition(have_faults, "an agent reports no fault")
        time.sleep(5)
    restore = cluster.run_command("restore", "shop", "--name", "restored", "--at", format_time(time.time()))
    assert_true(restore.exit_code == 0, f"restore: {restore}")
    assert_equal(f"node after {restore}", cluster.get_compute("shop/restored")["node"], standby_node)


@define_case(timeout_seconds=300)
def check_controller_keeps_working_after_it_relays_a_start(context):
    """A gateway restarts up to 12 times, because the controller's watch of etcd races with the relayed reply.

    Trigger: the gateway's link to etcd is down. Control: it is up.
    """
    cluster, uri = start_database(context)
    proxy = cluster.start_proxy("tcp", "etcd-1", ["gateway-1"])
    configuration = cluster.configuration_path.read_text()
    proxied_configuration = configuration.replace(f"127.0.0.1:{proxy.target_port}", f"127.0.0.1:{proxy.port}")
    require_equal("rows before the fault", wait_for_query(uri, COUNT_ORDERS), [(1000,)])
    if context.should_inject_fault:
        proxy.set_rules({"action": "reset"})
    for start_count in range(1, MAX_START_COUNT + 1):
        cluster.kill_node("gateway-1")
        cluster.configuration_path.write_text(proxied_configuration)
        start = cluster.run_command("cluster", "start-node", "gateway-1", timeout_seconds=60)
        cluster.configuration_path.write_text(configuration)
        if start.exit_code != 0:
            break
    proxy.set_rules()
    time.sleep(3)
    creation = cluster.run_command("branch", "create", "shop/child")
    cluster.kill_node("controller-1")
    restart = cluster.run_command("cluster", "start-node", "controller-1")
    assert_true(
        start.exit_code == creation.exit_code == restart.exit_code == 0,
        f"start {start_count} of the gateway: {start}; branch create with all links up: {creation}; "
        f"restart of the controller: {restart}",
    )
    assert_equal("result of an insert", wait_for_query(uri, INSERT_ORDERS), "INSERT 0 1000")


@contextlib.contextmanager
def isolate_first_controller(context):
    """Yield a cluster whose controller-1, a follower, cannot reach the host of shop/main. Without the fault, it can."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--controllers", 2)
    cluster.require_command("cluster", "stop-node", "controller-1")
    time.sleep(4)
    start_node_in_group(cluster, "controller-1")
    run_query(cluster.create_database("shop"), "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    port = cluster.nodes[cluster.get_compute("shop/main")["node"]]["control_port"]
    with drop_packets(*[f"meta skgid {ISOLATED_GROUP_ID} tcp dport {port}"] * context.should_inject_fault):
        time.sleep(5)
        nodes = cluster.get_registered_nodes()
        require_condition(all(node["reachable"] for node in nodes.values()), f"a node is unreachable: {nodes}")
        yield cluster


@define_case(timeout_seconds=240)
def check_swap_through_isolated_controller_does_not_restart_server(context):
    """A swap of a healthy server, which the leading controller reaches, is no crash restart.

    Trigger: the first controller of the command's list cannot reach the server's host. Control: it can.
    """
    with isolate_first_controller(context) as cluster:
        swap = cluster.run_command("swap", "shop/main", "--timeout", "40s")
        rows = try_query(cluster.get_uri("shop/main"), "SELECT id FROM carts")
    restart_reason = swap.value["swap"]["restart_reason"] if swap.exit_code == 0 else None
    assert_true(rows == [(1,)] and not restart_reason, f"swap: {swap}; {restart_reason=}; unlogged {rows=}")
    return f"swap: {swap}"


@define_case(timeout_seconds=240)
def check_move_of_reads_through_isolated_controller_does_not_restart_server(context):
    """Moving reads away from a healthy server, which the leading controller reaches, leaves that server running.

    Trigger: the first controller of the command's list cannot reach the server's host. Control: it can.
    """
    with isolate_first_controller(context) as cluster:
        first_pid = cluster.get_compute("shop/main")["pid"]
        target = format_time(time.time())
        run_query(cluster.get_uri("shop/main"), "CREATE TABLE later_commit (id int)")
        restore = cluster.run_command("restore", "shop/main", "--name", "restored", "--at", target, "--route", "reads")
        rows = try_query(cluster.get_uri("shop/main"), "SELECT id FROM carts")
        pid = cluster.wait_for_compute("shop/main")["pid"]
    assert_true(rows == [(1,)] and pid == first_pid, f"restore: {restore}; unlogged {rows=} {first_pid=} {pid=}")
    return f"restore: {restore}"
