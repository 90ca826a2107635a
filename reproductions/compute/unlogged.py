"""Unlogged relations across stops, swaps and crashes."""

import re
import signal
import subprocess
import time
from concurrent.futures import as_completed
from pathlib import Path

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    find_paths,
    format_time,
    require_condition,
    require_equal,
    run_query,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.databases import (
    COUNT_UNLOGGED_ROWS,
    CREATE_TABLES,
    FAST_STORAGE_FLAGS,
    UNLOGGED_ROW_COUNT,
    cancel_drop_database,
    crash_server,
    create_orders,
    create_pg_database,
    retry_query,
    start_database,
    wait_for_query,
    wait_for_standby,
)
from reproductions.support.disasters import assert_rows_or_error
from reproductions.support.disks import assert_production_survives
from reproductions.support.nodes import pause_processes, restart_nodes, wait_for_new_postmaster
from reproductions.support.s3_proxy import start_s3_proxy
from reproductions.support.shop import Shop
from reproductions.support.stock import get_program_path

ROW_COUNT = 200000
# The agent samples idleness every 5 s, and needs two samples.
IDLE_SECONDS = 14
TABLE_COUNT = 20_000
CREATOR_COUNT = 8
# Exceeds the agent's CANCELLED_START_TIMEOUT.
PAGE_SERVER_PAUSE_SECONDS = 25
# Delays the agent's first transaction, so that a signal arrives before the end of the start.
SLOW_LOGIN_FLAGS = ("--set", "pre_auth_delay=1")


@define_case(timeout_seconds=120)
def check_copy_of_database_with_invalid_unlogged_index_can_be_copied_after_swap(context):
    """Trigger: CREATE INDEX CONCURRENTLY has failed on an unlogged table of the first template. Control: a logged table."""
    shop = Shop(context)
    shop.run_writes(f"CREATE {'UNLOGGED' if context.should_inject_fault else ''} TABLE items AS VALUES (1), (1)")
    result = try_query(shop.writes_uri, "CREATE UNIQUE INDEX CONCURRENTLY ON items (column1)")
    require_equal("SQLSTATE of CREATE INDEX", getattr(result, "sqlstate", result), "23505")
    run_query(shop.admin_uri, "CREATE DATABASE first_copy TEMPLATE sales")
    shop.cluster.require_command("swap", "shop")
    result = try_query(shop.admin_uri, "CREATE DATABASE second_copy TEMPLATE first_copy")
    assert_equal("copy of first_copy", result, "CREATE DATABASE")


@define_case(timeout_seconds=150)
def check_swap_during_start_keeps_unlogged_rows(context):
    """A swap of a cleanly stopped branch that is just starting keeps its unlogged rows.

    Trigger: `swap` runs while the branch's postmaster starts. Control: `swap` runs 2 s later.
    """
    cluster = context.start_cluster("--compute-agents", 1, "--object-latency", "none")
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    agent_process = cluster.list_processes("compute-agent-1")[0]
    for round_number in range(1, 6):
        cluster.require_command("database", "delete", "shop")
        known_pids = {child.pid for child in agent_process.children()}
        cluster.require_command("database", "undelete", "shop")
        wait_for_new_postmaster(agent_process, known_pids)
        if not context.should_inject_fault:
            time.sleep(2)
        swap = cluster.run_command("swap", "shop/main")
        name = f"{round_number=} swap: {swap} {swap.value.get('swap')}; unlogged row count"
        assert_equal(name, try_query(uri, COUNT_UNLOGGED_ROWS), [(UNLOGGED_ROW_COUNT,)])
        time.sleep(4)
    return f"round_count={round_number}"


@define_case(timeout_seconds=200)
def check_agent_stop_during_start_keeps_unlogged_rows(context):
    """An agent that is stopped while it starts a cleanly stopped branch keeps that branch's unlogged rows.

    Trigger: the agent gets SIGTERM while the branch's postmaster starts. Control: it gets the signal 2 s later.
    """
    cluster = context.start_cluster("--compute-agents", 1, "--object-latency", "none")
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    for round_number in range(1, 4):
        agent_process = cluster.list_processes("compute-agent-1")[0]
        cluster.require_command("database", "delete", "shop")
        known_pids = {child.pid for child in agent_process.children()}
        cluster.require_command("database", "undelete", "shop")
        wait_for_new_postmaster(agent_process, known_pids)
        if not context.should_inject_fault:
            time.sleep(2)
        agent_process.terminate()
        require_condition(wait_until(lambda: not cluster.list_processes("compute-agent-1"), 60), "the agent runs")
        cluster.start_node("compute-agent-1")
        rows = try_query(uri, COUNT_UNLOGGED_ROWS, timeout_seconds=60)
        assert_equal(f"{round_number=}: unlogged row count", rows, [(UNLOGGED_ROW_COUNT,)])
    return f"round_count={round_number}"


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


@define_case(timeout_seconds=300)
def check_route_change_keeps_unlogged_rows_of_idle_previous_branch(context):
    """A branch that reads has left keeps its unlogged rows, because its idle stop is a clean stop.

    Trigger: one of two gateways is paused during the move, so the idle stop precedes the fence of the previous branch.
    """
    cluster = context.start_cluster("--gateways", 2, settings={"controller.idle_timeout_seconds": 1})
    cluster.create_database("shop")
    row_counts = []
    for name in "first", "second":
        cluster.require_command("branch", "create", f"shop/{name}")
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", name)
        uri = cluster.get_uri(f"shop/{name}")
        rows_query = f"SELECT repeat('x', 1000) AS text FROM generate_series(1, {ROW_COUNT})"
        run_query(uri, f"CREATE UNLOGGED TABLE staging AS {rows_query}")
        time.sleep(IDLE_SECONDS)
        # After a change of a node's record, the controller looks for idle servers every 100 ms instead of every second.
        cluster.require_command("node", "undrain", "page-server-1")
        processes = cluster.list_processes("gateway-2") if context.should_inject_fault else []
        send_signal(processes, signal.SIGSTOP)
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "main")
        send_signal(processes, signal.SIGCONT)
        row_counts.append(try_query(uri, "SELECT count(*) FROM staging", timeout_seconds=90))
    assert_equal("unlogged rows of the branches that reads has left", row_counts, [[(ROW_COUNT,)]] * 2)


@define_case(timeout_seconds=480)
def check_branch_starts_when_unlogged_download_takes_five_minutes(context):
    """Trigger: after a clean stop, an unlogged table of 80 MB downloads at a steady 280 kB/s, which takes 5 minutes.

    A full segment file of 1 GB takes as long at 3.6 MB/s, and eight of them share the link. Control: 4 MB/s.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 1)
    proxy = start_s3_proxy(context, cluster, ["compute-agent-1"])
    uri = cluster.create_database("shop")
    create_orders(uri, 100)
    run_query(uri, "CREATE UNLOGGED TABLE staging AS SELECT id, repeat('x', 1000) FROM generate_series(1, 70000) id")
    download_times, start_time = [], time.monotonic()

    def get_download_rate(method, path):
        if method != "GET" or "/unlogged/" not in path or "?" in path:
            return None
        download_times.append(round(time.monotonic() - start_time))
        return 280e3 if context.should_inject_fault else 4e6

    proxy.get_response_rate = get_download_rate
    restart_nodes(cluster, ["compute-agent-1"], proxy.configuration)
    result = retry_query(uri, "SELECT count(*) FROM staging", 380)
    assert_equal(f"unlogged rows after 380 s; download_times={download_times}", result, [(70000,)])
    return f"download_times={download_times}"


@define_case(timeout_seconds=150)
def check_resumed_unlogged_download_needs_bounded_memory(context):
    """Trigger: the connection that downloads an unlogged table of 570 MB is closed once. Control: it stays open."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 1)
    proxy = start_s3_proxy(context, cluster, ["compute-agent-1"])
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE UNLOGGED TABLE staging AS SELECT generate_series(1, 500000) id, repeat('x', 1000)")
    closed_paths = []

    def close_first_download(method, path):
        is_main_fork = re.search(r"/unlogged/\w+/base/\d+/\d+$", path)
        if method == "GET" and is_main_fork and context.should_inject_fault and path not in closed_paths:
            closed_paths.append(path)
            raise ConnectionAbortedError(f"closing the download of path={path} after its header")

    proxy.get_response_rate = close_first_download
    restart_nodes(cluster, ["compute-agent-1"], proxy.configuration)
    assert_equal("unlogged rows", retry_query(uri, "SELECT count(*) FROM staging", 60), [(500000,)])
    status = Path(f"/proc/{cluster.get_node_statuses()['compute-agent-1']['pid']}/status").read_text()
    peak_megabytes = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
    assert_true(peak_megabytes < 400, f"the agent's peak_megabytes={peak_megabytes} exceeds 400")
    return f"peak_megabytes={peak_megabytes}"


@define_case(timeout_seconds=900)
def check_swap_keeps_rows_with_many_unlogged_tables(context):
    """Trigger: the server has TABLE_COUNT further unlogged tables. Control: they are logged."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", cache_size="512MB")
    persistence = "UNLOGGED" if context.should_inject_fault else ""

    def create_tables(first_index):
        run_query(
            uri,
            f"""DO $$BEGIN FOR i IN {first_index}..{TABLE_COUNT - 1} BY {CREATOR_COUNT} LOOP
                EXECUTE format('CREATE {persistence} TABLE t%s (id int PRIMARY KEY, value text)', i); COMMIT;
            END LOOP; END$$""",
        )

    for future in [start_thread(create_tables, index) for index in range(CREATOR_COUNT)]:
        future.result()
    run_query(uri, "CREATE UNLOGGED TABLE staging AS SELECT generate_series(1, 1000) AS id", "CHECKPOINT")
    result = cluster.run_command("swap", "shop/main", "--timeout", "60s", timeout_seconds=300)
    rows = try_query(uri, "SELECT count(*) FROM staging", timeout_seconds=60)
    assert_equal(f"unlogged rows after a swap with {result}", rows, [(1000,)])
    assert_equal(f"exit code of {result}", result.exit_code, REFUSED_EXIT_CODE if context.should_inject_fault else 0)
    assert_equal(
        f"whether {result} names the cause", "80001 unlogged" in str(result.error), context.should_inject_fault
    )
    return f"swap: {result}"


@define_case(timeout_seconds=150)
def check_unlogged_rows_survive_temporary_not_found_answers(context):
    """Trigger: after a clean stop, the object store lacks the saved unlogged relations for 12 s.

    Control: it has them.
    """
    cluster, uri = start_database(context)
    run_query(uri, "ALTER TABLE orders SET UNLOGGED")
    bucket_directory, hidden_path = cluster.get_data_directory("object-store-1"), cluster.directory / "hidden"
    cluster.require_command("cluster", "down")
    [snapshot_directory] = find_paths(bucket_directory, "**/unlogged")
    if context.should_inject_fault:
        snapshot_directory.rename(hidden_path)
    cluster.require_command("cluster", "up")
    if context.should_inject_fault:
        time.sleep(12)
        hidden_path.rename(snapshot_directory)
    return assert_rows_or_error(uri, 1000)


@define_case(timeout_seconds=500)
def check_branch_starts_after_damage_to_saved_unlogged_table(context):
    """Trigger: after a clean stop, a byte of the saved table changes on MinIO's disk, so its reads fail. Control: none does."""
    cluster, uri = start_database(context)
    run_query(uri, "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) id")
    bucket_directory = cluster.get_data_directory("object-store-1")
    cluster.require_command("cluster", "down")
    # MinIO keeps a small object at the end of its metadata file.
    path = max(find_paths(bucket_directory, "**/unlogged/**/xl.meta"), key=lambda path: path.stat().st_size)
    contents = bytearray(path.read_bytes())
    contents[-8] ^= 0xFF * context.should_inject_fault
    path.write_bytes(contents)
    cluster.require_command("cluster", "up")
    rows = retry_query(uri, "SELECT count(*), (SELECT count(*) FROM carts) FROM orders", 380)
    assert_equal("logged and unlogged rows", rows, [(1000, 0 if context.should_inject_fault else 1000)])


@define_case(timeout_seconds=60)
def check_unlogged_bloom_index_is_usable_after_crash(context):
    """Trigger: an unlogged table has a bloom index, and after a checkpoint the server is killed, or a branch is made.

    Control: a B-tree index.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    insert = "INSERT INTO staging VALUES (1)"
    run_query(
        uri,
        "CREATE EXTENSION bloom",
        "CREATE UNLOGGED TABLE staging (id int)",
        f"CREATE INDEX ON staging USING {'bloom' if context.should_inject_fault else 'btree'} (id)",
        insert,
        "CHECKPOINT",
    )
    cluster.require_command("branch", "create", "shop/test")
    crash_server(cluster, "shop/main")
    results = {branch: try_query(cluster.get_uri(f"shop/{branch}"), insert) for branch in ("main", "test")}
    assert_equal("the results of INSERT", results, {"main": "INSERT 0 1", "test": "INSERT 0 1"})
    return f"results={results}"


@define_case(timeout_seconds=60)
def check_database_with_invalid_unlogged_index_can_be_copied_after_swap(context):
    """Trigger: CREATE UNIQUE INDEX CONCURRENTLY fails on an unlogged table, and the server is swapped.

    Control: the table is logged.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    seed_uri = create_pg_database(uri, "seed")
    persistence = "UNLOGGED" if context.should_inject_fault else ""
    run_query(seed_uri, f"CREATE {persistence} TABLE staging (id int)", "INSERT INTO staging VALUES (1), (1)")
    failure = try_query(seed_uri, "CREATE UNIQUE INDEX CONCURRENTLY ON staging (id)")
    require_equal("the SQLSTATE of the index build", getattr(failure, "sqlstate", None), "23505")
    run_query(uri, "CREATE DATABASE first_copy TEMPLATE seed")
    cluster.require_command("swap", "shop/main")
    result = try_query(uri, "CREATE DATABASE second_copy TEMPLATE seed")
    assert_equal("the result of the copy after the swap", result, "CREATE DATABASE")
    return result


@define_case(timeout_seconds=150)
def check_clean_stop_keeps_unlogged_rows_with_stalled_consumer(context):
    """Trigger: a logical replication consumer is stalled while the compute agent stops cleanly.

    Control: the consumer runs.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "wal_level=logical")
    run_query(
        uri,
        "CREATE UNLOGGED TABLE staging AS SELECT generate_series(1, 1000) AS id",
        "CREATE TABLE orders (id int)",
        "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')",
    )
    flags = ["--dbname", uri, "--slot=changes", "--start", "--no-loop", "--file=-"]
    consumer = subprocess.Popen(
        [get_program_path("pg_recvlogical"), *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    context.callback(consumer.wait)
    context.callback(consumer.kill)
    streaming_query = "SELECT 1 FROM pg_stat_replication WHERE state = 'streaming'"
    require_condition(wait_until(lambda: run_query(uri, streaming_query), 20), "the consumer does not stream")
    if context.should_inject_fault:
        consumer.send_signal(signal.SIGSTOP)
    run_query(uri, "INSERT INTO orders VALUES (1)")
    host = cluster.get_compute("shop/main")["node"]
    # The other agents stop first, as in a shutdown of all compute hosts.
    for name in sorted(cluster.list_nodes("compute-agent"), key=lambda name: name == host):
        result = cluster.run_command("cluster", "stop-node", name)
        require_equal(f"the exit code of stop-node {name}", result.exit_code, 0)
    cluster.start_node(host)
    rows = wait_until(lambda: isinstance(rows := try_query(uri, "SELECT count(*) FROM staging"), list) and rows, 40)
    assert_equal(f"the unlogged row count after stop-node ({result})", rows, [(1000,)])
    return f"stop-node: {result}"


@define_case(timeout_seconds=180)
def check_swap_of_unlogged_table_leaves_disk_reserve(context):
    """Trigger: a test branch whose unlogged table takes 60% of the free disk is swapped. Control: it takes 10%."""

    def swap_test_branch(cluster, free_bytes):
        row_count = free_bytes * (6 if context.should_inject_fault else 1) // 10 // 1170
        statement = f"CREATE UNLOGGED TABLE staging AS SELECT repeat('x', 1000), generate_series(1, {row_count})"
        run_query(cluster.get_uri("shop/test"), statement)
        return cluster.run_command("swap", "shop/test", "--timeout", "20s")

    return assert_production_survives(context, swap_test_branch)


@define_case(timeout_seconds=180)
def check_start_waits_for_clean_stop_during_page_server_restart(context):
    """A branch that starts while its previous server is still saving its unlogged rows gets those rows.

    Trigger: the only page server is down for 4 s, during which the client connects. Control: it keeps running.
    """
    settings = {"controller.idle_timeout_seconds": 2}
    cluster = context.start_cluster("--compute-agents", 2, "--page-servers", 1, settings=settings)
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("compute-agent"))
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    proxy.set_rules({"action": "status", "status": 503, "method": "PUT", "path": "/unlogged/"})
    run_query(uri, "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id")
    require_condition(wait_until(lambda: proxy.get_request_counts()["status PUT"], 60), "the server did not stop")
    if context.should_inject_fault:
        cluster.kill_node("page-server-1")
    time.sleep(2)
    query = start_thread(try_query, uri, "SELECT id FROM carts", timeout_seconds=90)
    time.sleep(2)
    if context.should_inject_fault:
        cluster.start_node("page-server-1")
    time.sleep(4)
    proxy.set_rules()
    assert_equal("unlogged rows", query.result(), [(1,)])


@define_case(timeout_seconds=240)
def check_restore_succeeds_while_source_downloads_unlogged_relations(context):
    """A restore to a time after the last commit succeeds while the source's server is starting.

    Trigger: after a restart of the agent, the download of an unlogged table takes 2 minutes. Control: it takes 1 s.
    """
    cluster = context.start_cluster("--compute-agents", 1)
    proxy = start_s3_proxy(context, cluster, ["compute-agent-1"])
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE UNLOGGED TABLE staging AS SELECT id, repeat('x', 1000) FROM generate_series(1, 30000) id")
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id")
    time.sleep(2)
    target_time, download_paths = time.time(), []

    def get_download_rate(method, path):
        if method != "GET" or "/unlogged/" not in path or "?" in path:
            return None
        download_paths.append(path)
        return 140e3 if context.should_inject_fault else None

    proxy.get_response_rate = get_download_rate
    restart_nodes(cluster, ["compute-agent-1"], proxy.configuration)
    require_condition(wait_until(lambda: download_paths, 30), "the download did not start")
    restore = cluster.run_command("restore", "shop/main", "--name", "restored", "--at", format_time(target_time))
    assert_true(restore.exit_code == 0, f"restore: {restore}")
    assert_equal("rows", try_query(cluster.get_uri("shop/restored"), "SELECT id FROM orders"), [(1,)])
    return f"restore: {restore}"


def wait_for_idle_stop(cluster, branch):
    has_stopped = wait_until(lambda: cluster.get_compute(branch) is None, 60, 0.5)
    require_condition(has_stopped, f"branch={branch} still runs after 60 s without a connection")


@define_case(timeout_seconds=150)
def check_cancelled_drop_database_leaves_no_stale_unlogged_rows(context):
    """Trigger: a cancelled DROP DATABASE discards dirty buffers of an unlogged table. A clean stop follows.

    The database may stay invalid, or the table may be whole or empty. Control: no DROP DATABASE.
    """
    cluster = context.start_cluster(settings={"controller.idle_timeout_seconds": 3})
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    run_query(uri, "CREATE DATABASE scratch")
    run_query(
        uri, "CREATE UNLOGGED TABLE counters AS SELECT generate_series(1, 100) AS id, 1 AS total", dbname="scratch"
    )
    wait_for_idle_stop(cluster, "shop/child")
    run_query(uri, "UPDATE counters SET total = 2", dbname="scratch")
    if context.should_inject_fault:
        cancel_drop_database(cluster, "shop/child", "scratch")
    wait_for_idle_stop(cluster, "shop/child")
    if run_query(uri, "SELECT datconnlimit FROM pg_database WHERE datname = 'scratch'") == [(-2,)]:
        return "the database stays invalid"
    rows = try_query(uri, "SELECT count(*), sum(total) FROM counters", dbname="scratch")
    assert_true(rows in ([(100, 200)], [(0, None)]), f"rows={rows!r} expected=[(100, 200)] or an empty table")


@define_case(timeout_seconds=180)
def check_clean_stop_keeps_unlogged_rows_with_slow_archive_command(context):
    """Trigger: archive_command runs for 60 s while the compute agent stops cleanly. Control: it returns at once."""
    cluster = context.start_cluster("--compute-agents", 1)
    command = f"sleep {60 if context.should_inject_fault else 0}"
    uri = cluster.create_database("shop", "--set", "archive_mode=on", "--set", f"archive_command={command}")
    run_query(uri, "CREATE UNLOGGED TABLE staging AS SELECT generate_series(1, 1000) AS id", "SELECT pg_switch_wal()")
    if context.should_inject_fault:
        archiver_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'ArchiveCommand'"
        require_condition(wait_until(lambda: run_query(uri, archiver_query), 60), "archive_command did not start")
    host = cluster.get_compute("shop/main")["node"]
    cluster.require_command("cluster", "stop-node", host)
    cluster.start_node(host)
    assert_equal("unlogged rows", try_query(uri, "SELECT count(*) FROM staging", timeout_seconds=70), [(1000,)])


def begin_clean_restart(cluster):
    """Return the processes of the agent and of the postmaster, as soon as the postmaster exists."""
    agents = [cluster.list_processes(name)[0] for name in cluster.list_nodes("compute-agent")]
    cluster.require_command("database", "delete", "shop")
    agents_by_future = {
        start_thread(wait_for_new_postmaster, agent, {child.pid for child in agent.children()}): agent
        for agent in agents
    }
    start_thread(cluster.run_command, "database", "undelete", "shop")
    future = next(as_completed(agents_by_future))
    return agents_by_future[future], future.result()


def assert_rows_or_report(cluster, uri, expected_row_count):
    """Assert that `branch show` and the log report the unlogged table exactly if it is empty."""
    rows = wait_for_query(uri, COUNT_UNLOGGED_ROWS, 60)
    assert_equal("unlogged row count", rows, [(expected_row_count,)])
    is_empty = rows == [(0,)]
    reported_count = cluster.get_compute("shop").get("emptied_unlogged_relation_count")
    assert_equal(f"emptied_unlogged_relation_count with {rows=}", reported_count, int(is_empty))
    log = str(cluster.run_command("logs", "shop").value)
    assert_equal(f"whether the log has a warning with {rows=}", "has emptied 1 unlogged relations" in log, is_empty)


@define_case(timeout_seconds=150)
def check_failover_to_standby_reports_emptied_unlogged_table(context):
    """Trigger: the primary's host is killed, and the standby is promoted. Control: the server is swapped."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", "--standbys", 1)
    run_query(uri, CREATE_TABLES)
    wait_for_standby(cluster)
    if context.should_inject_fault:
        cluster.kill_node(cluster.get_compute("shop")["node"])
    else:
        cluster.require_command("swap", "shop")
    assert_rows_or_report(cluster, uri, 0 if context.should_inject_fault else UNLOGGED_ROW_COUNT)


@define_case(timeout_seconds=300)
def check_agent_stop_during_stalled_start_keeps_unlogged_rows(context):
    """The page servers pause while a cleanly stopped branch starts.

    Trigger: its agent receives SIGTERM at the beginning of the pause. Control: it receives no signal.
    """
    cluster = context.start_cluster("--compute-agents", 1, "--object-latency", "none")
    uri = cluster.create_database("shop", *SLOW_LOGIN_FLAGS)
    run_query(uri, CREATE_TABLES)
    page_servers = cluster.list_processes(*cluster.list_nodes("page-server"))
    agent, _ = begin_clean_restart(cluster)
    with pause_processes(page_servers):
        if context.should_inject_fault:
            agent.terminate()
        time.sleep(PAGE_SERVER_PAUSE_SECONDS)
    if context.should_inject_fault:
        has_exited = wait_until(lambda: not cluster.list_processes("compute-agent-1"), 60)
        require_condition(has_exited, "the agent has not exited 60 s after the pause")
        cluster.start_node("compute-agent-1")
    assert_rows_or_report(cluster, uri, UNLOGGED_ROW_COUNT)


@define_case(timeout_seconds=150)
def check_fork_at_time_after_interrupted_start_keeps_unlogged_rows(context):
    """The only compute host crashes while a cleanly stopped branch starts, and a branch is created before it returns.

    Trigger: that branch has `--at now`. Control: it has no target. After a commit and another crash, the rows are gone.
    """
    cluster = context.start_cluster("--compute-agents", 1, *FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", *SLOW_LOGIN_FLAGS)
    run_query(uri, CREATE_TABLES)
    begin_clean_restart(cluster)
    for name, row_count in ("first", UNLOGGED_ROW_COUNT), ("second", 0):
        cluster.kill_node("compute-agent-1")
        time.sleep(3)
        cluster.require_command("branch", "create", f"shop/{name}", *["--at", "now"] * context.should_inject_fault)
        cluster.start_node("compute-agent-1")
        assert_equal(f"unlogged rows after the {name} crash", retry_query(uri, COUNT_UNLOGGED_ROWS, 60), [(row_count,)])
        run_query(uri, "DELETE FROM carts WHERE id = 1")


@define_case(timeout_seconds=150)
def check_host_pause_during_start_keeps_unlogged_rows(context):
    """Trigger: the agent and the starting postmaster pause until another host serves the branch.

    Control: no process pauses.
    """
    cluster = context.start_cluster("--object-latency", "none")
    uri = cluster.create_database("shop", *SLOW_LOGIN_FLAGS)
    run_query(uri, CREATE_TABLES)
    processes = begin_clean_restart(cluster)
    with pause_processes(processes if context.should_inject_fault else []):
        assert_rows_or_report(cluster, uri, UNLOGGED_ROW_COUNT)
