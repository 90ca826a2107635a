"""Swaps that wait, are forced, or meet a fault in one of their steps."""

import contextlib
import json
import os
import shutil
import signal
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import psutil
from psycopg.pq import TransactionStatus

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    SetupError,
    assert_equal,
    assert_true,
    define_case,
    format_time,
    is_running,
    kill_processes,
    require_condition,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.databases import (
    COUNT_UNLOGGED_ROWS,
    CREATE_PLAIN_ORDERS,
    CREATE_TABLES,
    FAST_STORAGE_FLAGS,
    UNLOGGED_ROW_COUNT,
    retry_query,
)
from reproductions.support.network import (
    ISOLATED_GROUP_ID,
    drop_packets,
    enter_network_namespace,
    restart_in_group,
    start_node_in_group,
)
from reproductions.support.nodes import pause_processes, wait_until_unreachable
from reproductions.support.sessions import Database, prepare_statement
from reproductions.support.shop import CREATE_ORDERS, Shop
from reproductions.support.wire import (
    COPY_DONE,
    FLUSH,
    SYNC,
    encode_bind,
    encode_execute,
    encode_message,
    encode_query,
    encode_statement,
    list_errors,
    list_rows,
    open_wire_client,
)

CLIENT_COUNT = 8


@define_case(timeout_seconds=90)
def check_rollback_and_chain_after_forced_swap(context):
    """Trigger: swap --force rolls back a transaction, and the client then sends ROLLBACK AND CHAIN."""
    database = Database(context, "CREATE TABLE orders (id int)")
    connection = context.open_connection(database.writes_uri)
    connection.execute("BEGIN")
    connection.execute("INSERT INTO orders VALUES (1)")
    database.require_swap("--force", "--timeout", "1s")
    statements = ("ROLLBACK AND CHAIN", "INSERT INTO orders VALUES (2)", "COMMIT")
    results = [try_statement(connection, statement) for statement in statements]
    assert_equal("results", results, ["ROLLBACK", "INSERT 0 1", "COMMIT"])


@define_case(timeout_seconds=120)
def check_patching_continues_after_test_branch_is_deleted(context):
    """`swap --all` replaces every server that still exists.

    Trigger: a running test branch is deleted before its turn. Control: it is deleted before the command.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    blocker = context.open_connection(cluster.create_database("shop"))
    cluster.require_command("branch", "create", "shop/test")
    run_query(cluster.get_uri("shop/test"), "SELECT 1")
    run_statement(blocker, "BEGIN; CREATE TABLE orders ()")
    if not context.should_inject_fault:
        cluster.require_command("branch", "delete", "shop/test")
    swap = start_thread(cluster.run_command, "swap", "--all")
    time.sleep(2)
    if context.should_inject_fault:
        cluster.require_command("branch", "delete", "shop/test")
    run_statement(blocker, "COMMIT")
    assert_equal(f"exit code of {swap.result()}", swap.result().exit_code, 0)


@define_case(timeout_seconds=240)
def check_patching_sets_no_installation_before_a_swap_has_succeeded(context):
    """`swap --all --postgres` stops at the swap of `shop`, which exceeds `--max-pause`.

    Trigger: `shop` is created, and the only other database deleted, after the command has listed the servers.
    Control: both precede the command.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    directory = cluster.directory / "patched"
    shutil.copytree(Path(os.environ["POSTGRES_BIN_DIR"]).parent, directory, symlinks=True)
    run_statement(context.open_connection(cluster.create_database("test")), "BEGIN; CREATE TABLE orders ()")

    def replace_database():
        cluster.create_database("shop")
        cluster.require_command("database", "delete", "test")

    if not context.should_inject_fault:
        replace_database()
    flags = ("--postgres", directory, "--timeout", "2m", "--max-pause", "0s")
    swap = start_thread(cluster.run_command, "swap", "--all", *flags)
    if context.should_inject_fault:
        has_begun = wait_until(lambda: cluster.require_command("branch", "show", "test").get("swap_progress"), 90)
        require_condition(has_begun, "the swap of test/main has not begun")
        replace_database()
    require_condition("exceeds --max-pause" in str(swap.result().error), f"swap: {swap.result()}")
    cluster.create_database("later")
    program = Path(psutil.Process(cluster.get_compute("later")["pid"]).exe())
    assert_true(not program.is_relative_to(directory), f"a new database runs {program} after {swap.result()}")


@define_case(timeout_seconds=90)
def check_forced_rollback_reports_restored_parameters(context):
    """Trigger: a forced swap rolls back a transaction that has set reported parameters. Control: there is no swap."""
    database = Database(context, "CREATE TABLE cities (name text)")
    connection = context.open_connection(database.writes_uri, client_encoding="LATIN1")
    connection.execute("BEGIN; SET LOCAL client_encoding = UTF8; SET LOCAL TimeZone = 'Asia/Tokyo'")
    connection.execute("INSERT INTO cities VALUES ('Bern')")
    database.require_swap("--force", "--timeout", "1s")
    connection.execute("ROLLBACK")
    connection.execute("INSERT INTO cities VALUES (%s)", ["Zürich"])
    actual = run_query(database.writes_uri, "TABLE cities"), connection.info.parameter_status("TimeZone")
    assert_equal("rows and TimeZone", actual, ([("Zürich",)], try_statement(connection, "SHOW TimeZone")[0][0]))


@define_case(timeout_seconds=150)
def check_forced_swap_keeps_idle_connection_without_sync(context):
    """Trigger: swap --force while an idle transaction's last message is Flush. Control: it is Sync."""
    database = Database(context, "CREATE TABLE orders (id int)")
    client = open_wire_client(context, database.writes_uri)
    client.require_query("BEGIN", "INSERT INTO orders VALUES (1)")
    prepare_statement(client, should_sync=not context.should_inject_fault)
    database.cluster.require_command("swap", "shop", "--force", "--timeout", "1s")
    responses = client.exchange_messages(encode_bind("s1") + encode_execute() + SYNC)
    assert_equal("responses", responses, ["E:40001", "Z:E"])


def send_api_request(cluster, method, path, body=None, controller="controller-1"):
    """Return the HTTP status and the JSON response of one request, without retries."""
    token = (cluster.directory / "api-token").read_text().strip()
    request = urllib.request.Request(
        f"http://127.0.0.1:{cluster.nodes[controller]['control_port']}{path}",
        method=method,
        data=None if body is None else json.dumps(body).encode(),
        headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
    )
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def start_blocked_swap(context, cluster, uri):
    """Return the Future of a swap that is ready to switch, and the connection whose transaction blocks it."""
    blocker = context.open_connection(uri)
    run_statement(blocker, "BEGIN; INSERT INTO orders DEFAULT VALUES")
    swap = start_thread(cluster.run_command, "swap", "shop/main")
    time.sleep(4)
    require_condition(not swap.done(), "the open transaction did not block the swap")
    return swap, blocker


@define_case(timeout_seconds=170)
def check_swap_survives_etcd_outage_after_switch(context):
    """The new server keeps serving when etcd returns after the switch.

    Trigger: etcd is paused from just before the switch until 9.5 s after it. Control: no pause.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    etcd_processes = cluster.list_processes(*cluster.list_nodes("etcd"))
    for round_number in range(1, 4):
        swap, client = start_blocked_swap(context, cluster, uri)
        old_start_time = run_statement(client, "SELECT pg_postmaster_start_time()")
        with pause_processes(etcd_processes if context.should_inject_fault else []):
            run_statement(client, "COMMIT")
            has_switched = wait_until(
                lambda client=client, old_start_time=old_start_time: (
                    run_statement(client, "SELECT pg_postmaster_start_time()") != old_start_time
                ),
                3,
            )
            require_condition(has_switched, "the connection did not move within 3 s")
            run_statement(client, "BEGIN; INSERT INTO orders DEFAULT VALUES")
            time.sleep(9.5)
        time.sleep(3)
        commit_result, swap_result = try_statement(client, "COMMIT"), swap.result()
        actual = commit_result, try_query(uri, COUNT_UNLOGGED_ROWS)
        name = f"{round_number=} swap: {swap_result}; (COMMIT on the new server, unlogged row count)"
        assert_equal(name, actual, ("COMMIT", [(UNLOGGED_ROW_COUNT,)]))
    return f"swap: {swap_result}"


@define_case(timeout_seconds=170)
def check_second_swap_does_not_restart_server(context):
    """A swap that is requested during another one is refused, or follows it without a crash restart.

    Trigger: a second client repeats its swap request while it is refused. Control: it waits for the first swap.
    """
    cluster = context.start_cluster("--compute-agents", 3)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    for round_number in range(1, 11):
        swap, client = start_blocked_swap(context, cluster, uri)
        stop_event = threading.Event()

        def repeat_swap_request(stop_event=stop_event):
            while not stop_event.is_set():
                status, response = send_api_request(cluster, "POST", "/v1/databases/shop/branches/main/swap", {})
                if status != 409:
                    return response.get("swap", response)
            return None

        second_swap = start_thread(repeat_swap_request) if context.should_inject_fault else None
        time.sleep(0.3)
        run_statement(client, "COMMIT")
        swap_result = swap.result()
        stop_event.set()
        second_result = second_swap.result() if second_swap else cluster.require_command("swap", "shop/main")["swap"]
        name = f"{round_number=} first swap: {swap_result}; {second_result=}; unlogged row count"
        assert_equal(name, try_query(uri, COUNT_UNLOGGED_ROWS), [(UNLOGGED_ROW_COUNT,)])
    return f"round_count={round_number}"


@define_case(timeout_seconds=90)
def check_chain_after_forced_swap_keeps_transaction_modes(context):
    """Trigger: swap --force rolls back an idle transaction, whose client then sends ROLLBACK AND CHAIN. Control: no swap."""
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.writes_uri)
    client.require_query("BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY", "SELECT pg_advisory_xact_lock(1)")
    database.require_swap("--force", "--timeout", "1s")
    responses = client.run_query("ROLLBACK AND CHAIN; SHOW transaction_isolation; SHOW transaction_read_only; COMMIT")
    assert_equal("modes and errors", list_rows(responses) + list_errors(responses), ["serializable", "on"])


@define_case(timeout_seconds=150)
def check_resumed_patching_replaces_restarted_server(context):
    """Trigger: `swap --all --postgres` stops at a long transaction, and that server crashes before the run is resumed.

    Control: the transaction ends, and the server keeps running.
    """
    cluster = context.start_cluster()
    patched_directory = cluster.directory / "patched"
    shutil.copytree(Path(os.environ["POSTGRES_BIN_DIR"]).parent, patched_directory, symlinks=True)
    uris = {name: cluster.create_database(name) for name in ("first", "second")}
    last_name = cluster.require_command("database", "list")[-1]["name"]
    transaction = context.open_connection(uris[last_name])
    run_statement(transaction, "BEGIN; CREATE TABLE events ()")
    command = (
        "swap",
        "--all",
        "--postgres",
        patched_directory,
        "--timeout",
        "5s",
        "--started-before",
        format_time(time.time()),
    )
    result = cluster.run_command(*command)
    require_condition("To resume" in result.error.get("message", ""), f"the first run did not stop midway: {result}")
    run_statement(transaction, "ROLLBACK")
    if context.should_inject_fault:
        compute = cluster.get_compute(last_name)
        kill_processes(cluster.list_server_processes(compute))
        cluster.wait_for_compute(last_name, compute["pid"])
    cluster.require_command(*command)
    programs = {name: Path(psutil.Process(cluster.get_compute(name)["pid"]).exe()) for name in uris}
    unpatched_names = [name for name, program in programs.items() if not program.is_relative_to(patched_directory)]
    assert_equal("databases on the previous build after the resumed run exited with 0", unpatched_names, [])


@define_case(timeout_seconds=120)
def check_refused_forced_swap_rolls_nothing_back(context):
    """Trigger: another gateway is paused for 3 s while `swap --force --timeout` rolls transactions back.

    A batch without Sync on that gateway keeps the rollback phase open. Control: no pause.
    """
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=("--gateways", 2, *FAST_STORAGE_FLAGS))
    cluster = database.cluster
    first_gateway, second_gateway = cluster.list_nodes("gateway")
    writer = context.open_connection(cluster.get_uri("shop", "writes", first_gateway))
    pipeline = open_wire_client(context, cluster.get_uri("shop", "writes", second_gateway))
    observer = context.open_connection(cluster.wait_for_compute("shop/main")["direct_uri"])
    gateway_processes = cluster.list_processes(second_gateway)
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1)")
    pipeline.exchange_messages(encode_statement("INSERT INTO orders VALUES (2)") + FLUSH, b"C")
    swap = start_thread(cluster.run_command, "swap", "shop", "--force", "--timeout", "4s")
    query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'"
    wait_until(lambda: try_statement(observer, query) == [(0,)], 10, 0.01)
    if context.should_inject_fault:
        send_signal(gateway_processes, signal.SIGSTOP)
        time.sleep(3)
        send_signal(gateway_processes, signal.SIGCONT)
    result, commit_result = swap.result(), try_statement(writer, "COMMIT")
    assert_true(result.exit_code != REFUSED_EXIT_CODE or commit_result == "COMMIT", f"{commit_result=} after {result}")
    return f"{commit_result=} after {result}"


def insert_order(connection):
    for statement in ("BEGIN", "INSERT INTO orders VALUES (1)", "SELECT pg_sleep(0.2 + random() * 0.3)", "COMMIT"):
        run_statement(connection, statement)


@define_case(timeout_seconds=200)
def check_forced_swap_beside_paused_gateway_lets_short_transactions_finish(context):
    """`--force --timeout 20s` rolls back no transaction of at most 0.5 s on a healthy gateway.

    Trigger: a paused gateway has an open write transaction on another table. Control: its connection is idle.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--gateways", 2)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    writer = context.open_connection(cluster.get_uri("shop", first_gateway="gateway-1"))
    run_statement(writer, "BEGIN; CREATE TABLE other ()" if context.should_inject_fault else "SELECT 1")
    processes = cluster.list_processes("gateway-1")
    send_signal(processes, signal.SIGSTOP)
    wait_until_unreachable(cluster, "gateway-1")
    clients = context.start_clients(cluster.get_uri("shop", first_gateway="gateway-2"), [insert_order] * CLIENT_COUNT)
    swap = cluster.run_command("swap", "shop", "--force", "--timeout", "20s", timeout_seconds=90)
    clients.stop_event.set()
    send_signal(processes, signal.SIGCONT)
    for future in clients.futures:
        future.result()
    require_condition(clients.completion_times, "no transaction has committed")
    assert_equal(f"exit code of {swap}", swap.exit_code, 0)
    assert_equal("errors of the healthy gateway's clients", clients.failures, [])


@define_case(timeout_seconds=120)
def check_forced_swap_rolls_back_transaction_with_catalog_lock(context):
    """Trigger: an idle transaction has run `REINDEX TABLE pg_statistic` before the swap. Control: of a user's table."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    connection = context.open_connection(cluster.create_database("shop"))
    run_statement(connection, "CREATE TABLE orders (id int PRIMARY KEY)")
    run_statement(connection, f"BEGIN; REINDEX TABLE {'pg_statistic' if context.should_inject_fault else 'orders'}")
    # The flush puts the lock into the log.
    run_statement(connection, "SELECT pg_logical_emit_message(false, 'flush', '', true)")
    swap = cluster.run_command("swap", "shop", "--force", "--timeout", "15s", timeout_seconds=90)
    assert_equal(f"exit code of {swap}", swap.exit_code, 0)


@define_case(timeout_seconds=150)
def check_forced_swap_ends_holder_of_shared_catalog_lock(context):
    """Trigger: an idle transaction has locked pg_authid, which blocks every login. Control: it has locked a table."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    connection = context.open_connection(cluster.create_database("shop"))
    pid = connection.info.backend_pid
    run_statement(connection, "CREATE TABLE orders ()")
    run_statement(connection, f"BEGIN; LOCK {'pg_authid' if context.should_inject_fault else 'orders'}")
    swap = cluster.run_command("swap", "shop", "--force", "--timeout", "1s", timeout_seconds=120)
    assert_equal(f"exit code of {swap}", swap.exit_code, 0)
    assert_true(f"pid {pid} " in str(swap.value["swap"]), f"{swap.value['swap']} does not name {pid=}")


def find_startup_process(cluster):
    for name in cluster.list_nodes("compute-agent"):
        for process in cluster.list_processes(name):
            with contextlib.suppress(psutil.Error):
                if "startup" in " ".join(process.cmdline()).split():
                    return process
    return None


@define_case(timeout_seconds=120)
def check_promotion_that_waits_for_a_core_restarts_no_server(context):
    """Trigger: the replacement's startup process gets almost no CPU for 8 s after the handover. Control: it gets CPU."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    connection = context.open_connection(cluster.create_database("shop"))
    # It runs on the other host, and so in the replacement's scheduling group.
    competitor = context.open_connection(cluster.create_database("reports"))
    run_statement(competitor, "DO 'BEGIN END'")
    # A promotion resets each unlogged relation, so it needs several time slices.
    tables = "".join(f"CREATE UNLOGGED TABLE sessions_{index} AS SELECT 1;" for index in range(500))
    run_statement(connection, tables)
    run_statement(connection, "BEGIN; CREATE TABLE orders ()")
    swap = start_thread(cluster.run_command, "swap", "shop", timeout_seconds=100)
    startup = wait_until(lambda: find_startup_process(cluster), 60)
    require_condition(startup, "the replacement has not started")
    request_path = f"/proc/{startup.pid}/cwd/promote"
    run_statement(connection, "COMMIT")
    if context.should_inject_fault:
        wait_until(lambda: os.path.exists(request_path) or swap.done(), 60, 0.001)
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.sched_setscheduler(startup.pid, os.SCHED_IDLE, os.sched_param(0))
            for pid in (startup.pid, competitor.info.backend_pid):
                os.sched_setaffinity(pid, {min(os.sched_getaffinity(0))})
            try_statement(competitor, "SET statement_timeout = '8s'; DO 'BEGIN LOOP END LOOP; END'")
            os.sched_setaffinity(startup.pid, os.sched_getaffinity(0))
            os.sched_setscheduler(startup.pid, os.SCHED_OTHER, os.sched_param(0))
    assert_equal(f"exit code of {swap.result()}", swap.result().exit_code, 0)
    assert_equal("unlogged rows", try_statement(connection, "TABLE sessions_0"), [(1,)])
    return f"pause_micros={swap.result().value['swap']['pause_micros']}"


def pause_log_servers_in_promotion(cluster, blocker):
    """Return the result of a swap, and whether the pause began before the end of the replacement's recovery."""

    def count_promotions():
        paths = cluster.directory.glob("logs/compute-agent-*.log")
        return sum(path.read_bytes().count(b"received promote request") for path in paths)

    log_processes, earlier_count = cluster.list_processes(*cluster.list_nodes("log-server")), count_promotions()
    require_condition(wait_until(lambda: not find_startup_process(cluster), 30), "an earlier recovery has not ended")
    run_statement(blocker, "BEGIN; SELECT pg_current_xact_id()")
    swap = start_thread(cluster.run_command, "swap", "shop", timeout_seconds=100)
    startup = wait_until(lambda: find_startup_process(cluster), 60)
    require_condition(startup, "the replacement has not started")
    run_statement(blocker, "COMMIT")
    wait_until(lambda: count_promotions() > earlier_count, 60, 0.002)
    with pause_processes(log_processes):
        with pause_processes([startup]):
            # After the end of recovery, a stopped process would count as a hang of the new primary.
            is_recovering = os.path.exists(f"/proc/{startup.pid}/cwd/standby.signal")
            time.sleep(2.2 * is_recovering)
        time.sleep(4.8 * is_recovering)
    return swap.result(), is_recovering


@define_case(timeout_seconds=240)
def check_promotion_that_waits_for_log_servers_restarts_no_server(context):
    """Trigger: the log servers pause for 7 s at the promotion, which outlasts its first lease. Control: nothing pauses."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    blocker = context.open_connection(uri)
    # A promotion resets each unlogged relation, which leaves time to pause it.
    run_statement(blocker, "".join(f"CREATE UNLOGGED TABLE sessions_{index} AS SELECT 1;" for index in range(500)))
    for attempt_count in range(1, 16):
        if context.should_inject_fault:
            result, is_final = pause_log_servers_in_promotion(cluster, blocker)
        else:
            result, is_final = cluster.run_command("swap", "shop"), True
        actual = result.exit_code, retry_query(uri, "TABLE sessions_0", 30)
        assert_equal(f"exit code of {result}, and the unlogged rows", actual, (0, [(1,)]))
        if is_final:
            return f"{attempt_count=}"
    raise SetupError("each pause began after the end of recovery")


def wait_for_exit(process):
    return wait_until(lambda: not is_running(process), 30, 0.005)


@define_case(timeout_seconds=240)
def check_swap_after_short_partition_of_follower_does_not_restart_server(context):
    """A swap of a healthy server, which the leading controller reaches throughout, is no crash restart.

    Trigger: a follower's link to the server's host is down at the swap's start, and returns a few seconds later.
    Control: the swap starts after the link has returned.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--controllers", 2)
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


@define_case(timeout_seconds=240)
def check_stop_of_swap_target_before_pause_does_not_restart_server(context):
    """A swap whose replacement is gone before the handover fails, and the old server keeps running.

    Trigger: the replacement's agent exits on SIGTERM just before the transaction that delays the swap commits.
    Control: it exits 3 s before. A round misses if a periodic check of the replacement falls in between.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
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


@define_case(timeout_seconds=120)
def check_forced_swap_spares_transactions_on_reads(context):
    """Trigger: a forced swap rolls back a writer, while 8 transactions on `reads` run short queries.

    Control: there is no writer.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)

    def send_query(connection):
        if connection.info.transaction_status == TransactionStatus.IDLE:
            connection.execute("BEGIN")
        connection.execute("SELECT count(*), pg_sleep(0.003) FROM orders")

    clients = context.start_clients(shop.reads_uri, [send_query] * 8)
    for _ in range(3):
        if context.should_inject_fault:
            run_statement(context.open_connection(shop.writes_uri), "BEGIN; INSERT INTO orders DEFAULT VALUES")
        shop.cluster.require_command("swap", "shop", "--force", "--timeout", "3s")
    clients.stop_threads()
    assert_true(not clients.failures, f"{len(clients.failures)} transactions failed: {set(clients.failures)}")


@define_case(timeout_seconds=240)
def check_swap_starts_under_catalog_lock(context):
    """Trigger: the replacement starts while a transaction locks pg_class, and it commits later. Control: a user's table."""
    database = Database(context, "CREATE TABLE orders (id int)")
    connection = context.open_connection(database.writes_uri)
    run_statement(connection, "BEGIN")
    run_statement(connection, f"LOCK {'pg_class' if context.should_inject_fault else 'orders'}")
    # The flush puts the lock into the log.
    run_statement(connection, "SELECT pg_logical_emit_message(false, 'flush', '', true)")
    swap = start_thread(database.cluster.run_command, "swap", "shop", "--timeout", "70s")

    def is_replacement_assigned():
        return swap.done() or database.cluster.require_command("branch", "show", "shop/main").get("swap_progress")

    require_condition(wait_until(is_replacement_assigned, 40), "the swap assigned no replacement within 40 s")
    # A replacement that starts later meets no lock, so the case then passes.
    time.sleep(5)
    run_statement(connection, "COMMIT")
    result = swap.result()
    assert_true(result.exit_code == 0, f"branchline swap: {result}")


@define_case(timeout_seconds=150)
def check_login_during_swap_sees_created_database(context):
    """Trigger: three clients each create a database and connect to it at once, during up to 80 s of swaps.

    Control: 20 s of the same load without swaps.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    stop_event, failures = threading.Event(), []
    context.callback(stop_event.set)

    def create_databases(client_index):
        created_count = 0
        while not stop_event.wait(0.1):
            name = f"tenant_{client_index}_{created_count}"
            run_query(uri, f"CREATE DATABASE {name} STRATEGY file_copy")
            created_count += 1
            if isinstance(result := try_query(uri, "SELECT 1", dbname=name), QueryFailure):
                failures.append((result, try_query(uri, "SELECT 1", dbname=name)))
            run_query(uri, f"DROP DATABASE {name} WITH (FORCE)")
        return created_count

    clients = [start_thread(create_databases, index) for index in range(3)]
    deadline, swap_count = time.monotonic() + (80 if context.should_inject_fault else 20), 0
    while time.monotonic() < deadline and not failures:
        if context.should_inject_fault:
            swap_count += cluster.run_command("swap", "shop/main", "--timeout", "15s").exit_code == 0
        else:
            time.sleep(1)
    stop_event.set()
    created_count = sum(client.result(30) for client in clients)
    summary = f"swap_count={swap_count} created_count={created_count}"
    assert_true(not failures, f"{summary}: (login after an acknowledged CREATE DATABASE, its retry)={failures[:1]}")
    return summary


@define_case(timeout_seconds=150)
def check_login_during_swap_is_refused_after_nologin(context):
    """Trigger: during up to 80 s of swaps, a client commits a bulk insert with ALTER ROLE NOLOGIN, and logs in at once.

    The insert makes the replacement's replay lag at the pause. Control: 20 s of the same load without swaps.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE ROLE clerk LOGIN PASSWORD 'secret'", "CREATE TABLE orders (id int)")
    connection, stop_event, sessions = context.open_connection(uri), threading.Event(), []
    context.callback(stop_event.set)

    def disable_role():
        attempt_count = 0
        while not stop_event.wait(0.1):
            run_statement(connection, "TRUNCATE orders; ALTER ROLE clerk LOGIN")
            run_statement(connection, "INSERT INTO orders SELECT generate_series(1, 200000); ALTER ROLE clerk NOLOGIN")
            query = "SELECT rolname, rolcanlogin FROM pg_roles WHERE rolname = session_user"
            if not isinstance(result := try_query(uri, query, user="clerk", password="secret"), QueryFailure):
                sessions.append(result)
            attempt_count += 1
        return attempt_count

    client = start_thread(disable_role)
    deadline, swap_count = time.monotonic() + (80 if context.should_inject_fault else 20), 0
    while time.monotonic() < deadline and not sessions:
        if context.should_inject_fault:
            swap_count += cluster.run_command("swap", "shop/main", "--timeout", "15s").exit_code == 0
        else:
            time.sleep(1)
    stop_event.set()
    summary = f"swap_count={swap_count} attempt_count={client.result(30)}"
    assert_true(not sessions, f"{summary}: a disabled role logged in, and read (rolname, rolcanlogin)={sessions[:1]}")
    return summary


@define_case(timeout_seconds=60)
def check_swap_keeps_connections_with_writing_login_trigger(context):
    """Trigger: the database has a login event trigger that inserts an audit row, and its server is swapped.

    A swap that refuses, and keeps the connection, is correct too. Control: the trigger writes nothing.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    action = "INSERT INTO logins VALUES (session_user)" if context.should_inject_fault else "PERFORM 1"
    run_query(
        uri,
        "CREATE TABLE logins (role_name text)",
        f"CREATE FUNCTION record_login() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN {action}; END $$",
        "CREATE EVENT TRIGGER record_login ON login EXECUTE FUNCTION record_login()",
    )
    connections = [context.open_connection(uri) for _ in range(5)]
    for connection in connections:
        run_statement(connection, "SET work_mem = '7MB'")
    result = cluster.run_command("swap", "shop/main", "--timeout", "15s")
    ended_connections = result.value["swap"]["ended_connections"] if result.exit_code == 0 else []
    assert_true(not ended_connections, f"the swap ended {len(ended_connections)} of 5: {ended_connections[:1]}")
    values = [try_statement(connection, "SHOW work_mem") for connection in connections]
    assert_equal("work_mem after the swap", values, [[("7MB",)]] * 5)
    return f"swap: {result}"


@define_case(timeout_seconds=90)
def check_forced_swap_keeps_connections_with_open_batch_or_copy(context):
    """Trigger: swap --force beside an implicit transaction without Sync, a COPY and a batch that has committed.

    Control: no swap.
    """
    database = Database(context, CREATE_PLAIN_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    implicit, copying, committed = (open_wire_client(context, database.writes_uri) for _ in range(3))
    insert = "INSERT INTO orders VALUES ({})".format
    implicit.exchange_messages(encode_statement(insert(1)) + FLUSH, b"C")
    copying.exchange_messages(encode_query("COPY orders FROM STDIN") + encode_message(b"d", b"2\n"), b"G")
    statements = b"".join(map(encode_statement, ("BEGIN", insert(3), "COMMIT", insert(4))))
    committed.exchange_messages(statements + FLUSH, b"C", 4)
    database.require_swap("--force", "--timeout", "1s")
    endings = {implicit: encode_statement(insert(5)) + SYNC, copying: COPY_DONE, committed: SYNC}
    responses = [client.exchange_messages(ending) + client.run_query("SELECT 1") for client, ending in endings.items()]
    expected_errors = [["E:40001"], ["E:40001"], ["E:08007"]] if context.should_inject_fault else [[], [], []]
    assert_equal("errors", [list_errors(found) for found in responses], expected_errors)
    assert_equal("last responses", {tuple(found[-4:]) for found in responses}, {("Z:I", "D:1", "C:SELECT 1", "Z:I")})
    expected_ids = [3] if context.should_inject_fault else [1, 2, 3, 4, 5]
    assert_equal(
        "saved IDs", run_query(database.writes_uri, "SELECT ARRAY(TABLE orders ORDER BY 1)"), [(expected_ids,)]
    )


@define_case(timeout_seconds=200)
def check_forced_swap_gives_transaction_of_paused_gateway_its_timeout(context):
    """`--force` ends only a transaction that outlasts `--timeout`.

    Trigger: its gateway is paused for the first 15 s of a swap with a timeout of 120 s. Control: the gateway runs.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--gateways", 1)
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
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--gateways", 1)
    run_statement(context.open_connection(cluster.create_database("shop")), "BEGIN; CREATE TABLE orders ()")
    if context.should_inject_fault:
        send_signal(cluster.list_processes("gateway-1"), signal.SIGSTOP)
        wait_until_unreachable(cluster, "gateway-1")
    start_time = time.monotonic()
    swap = cluster.run_command("swap", "shop", "--force", "--timeout", "30s", timeout_seconds=90)
    duration = time.monotonic() - start_time
    assert_true(swap.exit_code == 0 and duration >= 29, f"{duration=}; swap: {swap}")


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
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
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
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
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
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2, "--gateways", 1)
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
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--gateways", 1)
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
