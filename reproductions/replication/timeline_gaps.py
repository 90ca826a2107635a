"""Stock consumers beside the timelines that other branches have taken."""

import signal
import time
from contextlib import closing

import psycopg
from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    FIRST_PROXY_PORT,
    Proxy,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    send_signal,
    wait_until,
)
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.disasters import lose_etcd, run_metadata_restore
from reproductions.support.replication import assert_replica_follows, start_replica
from reproductions.support.stock import StockServer, create_shared_directory, start_program

BRANCH_COUNT = 5
# With an archiver, all branches take their timelines from one counter.
ARCHIVE_FLAGS = ("--set", "archive_mode=on", "--set", "archive_command=true")


@define_case(timeout_seconds=150)
def check_stock_replica_follows_swap_after_disconnection_between_history_files(context):
    """Test branches have taken timelines, so a stock replica fetches one history file for each after a swap.

    Trigger: its connection breaks at the first requests for timelines 3 and 5. Control: it does not break.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", *ARCHIVE_FLAGS)
    run_query(uri, "CREATE TABLE orders (id int)")
    proxy = Proxy("tcp", FIRST_PROXY_PORT, cluster.nodes["gateway-1"]["data_port"])
    context.callback(proxy.kill_process)
    if context.should_inject_fault:
        proxy.set_rules({"action": "reset_once", "pattern": "TIMELINE_HISTORY [35]"})
    replica = start_replica(context, make_conninfo(uri, host="127.0.0.1", port=proxy.port, sslmode="disable"))
    for index in range(BRANCH_COUNT):
        cluster.require_command("branch", "create", f"shop/test-{index}", "--cache-size", "16MB")
        run_query(cluster.get_uri(f"shop/test-{index}"), "SELECT 1")
        cluster.require_command("branch", "delete", f"shop/test-{index}")
    cluster.require_command("swap", "shop")
    run_query(uri, "INSERT INTO orders VALUES (1)")
    assert_replica_follows(replica, uri)


@define_case(timeout_seconds=240)
def check_swap_without_archive_mode_needs_no_object_store_after_metadata_restore(context):
    """The database has never had archive_mode, and one test branch has started. The object store pauses before a swap.

    Trigger: etcd was restored earlier. Control: it was not.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)")
    cluster.require_command("branch", "create", "shop/test", "--cache-size", "16MB")
    run_query(cluster.get_uri("shop/test"), "SELECT 1")
    time.sleep(3)
    if context.should_inject_fault:
        lose_etcd(cluster)
        assert_equal("exit_code of metadata restore", run_metadata_restore(cluster).exit_code, 0)
        cluster.require_command("cluster", "up")
    for name in ("main", "test"):
        run_query(cluster.get_uri(f"shop/{name}"), "INSERT INTO orders VALUES (1)")
    time.sleep(5)
    send_signal(cluster.list_processes("object-store-1"), signal.SIGSTOP)
    result = cluster.run_command("swap", "shop", timeout_seconds=70)
    assert_equal(f"exit_code of swap ({result})", result.exit_code, 0)
    return str(result)


@define_case(timeout_seconds=150)
def check_stock_servers_start_after_skipped_timelines(context):
    """A replica is down during a swap that skips three timelines. A later base backup fetches its WAL and history files.

    Trigger: the replica has fetched the first two history files before it starts. Control: it has none.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", *ARCHIVE_FLAGS)
    run_query(uri, "CREATE TABLE orders (id int)")
    replica = start_replica(context, uri)
    replica.stop_server()
    for index in range(3):
        cluster.require_command("branch", "create", f"shop/test-{index}", "--cache-size", "16MB")
        run_query(cluster.get_uri(f"shop/test-{index}"), "SELECT 1")
    cluster.require_command("swap", "shop")
    run_query(uri, "INSERT INTO orders VALUES (1)")
    for timeline in (3, 4) if context.should_inject_fault else ():
        [(name, contents)] = run_query(uri, f"TIMELINE_HISTORY {timeline}", replication="true", client_encoding="UTF8")
        (replica.data_directory / "pg_wal" / name).write_text(contents)
    assert_replica_follows(replica.start_server(), uri)
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=fetch").start_server(archive_mode="off")
    assert_equal("rows of the base backup", run_query(backup.uri, "TABLE orders"), [(1,)])


@define_case(timeout_seconds=150)
def check_pg_receivewal_fetches_every_skipped_history_file_after_disconnection(context):
    """pg_receivewal has a slot, and is down during two swaps that skip timelines. It must store no segment of those.

    Trigger: its connection breaks at the first request for a skipped timeline. Control: it does not break.
    """
    cluster, wal_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    uri = cluster.create_database("shop", *ARCHIVE_FLAGS)
    run_query(uri, "CREATE TABLE orders (id int)", "SELECT pg_create_physical_replication_slot('backup', true)")
    backup = StockServer(context).copy_base_backup(uri)
    for index in range(4):
        cluster.require_command("branch", "create", f"shop/test-{index}", "--cache-size", "16MB")
        run_query(cluster.get_uri(f"shop/test-{index}"), "SELECT 1")
        if index % 2:
            cluster.require_command("swap", "shop")
        run_query(uri, f"INSERT INTO orders VALUES ({index})")
    [(name,)] = run_query(uri, "SELECT pg_walfile_name(pg_switch_wal() - 1)")
    proxy = Proxy("tcp", FIRST_PROXY_PORT, cluster.nodes["gateway-1"]["data_port"])
    context.callback(proxy.kill_process)
    if context.should_inject_fault:
        proxy.set_rules({"action": "reset_once", "pattern": "TIMELINE 4"})
    proxy_uri = make_conninfo(uri, host="127.0.0.1", port=proxy.port, sslmode="disable")
    flags = ("--slot=backup", "--synchronous", "--directory", wal_directory)
    start_program(context, "pg_receivewal", "--dbname", proxy_uri, *flags)
    require_condition(wait_until((wal_directory / name).exists, 60), f"pg_receivewal has not stored {name}")
    require_condition(backup.recover_from_archive(wal_directory), f"the recovery failed: {backup.read_log()}")
    assert_equal("orders after the recovery", run_query(backup.uri, "TABLE orders"), [(0,), (1,), (2,), (3,)])
    timelines = {int(path.name[:8], 16) for path in wal_directory.iterdir() if path.suffix != ".history"}
    assert_equal("timelines with segments", timelines, {2, 5, 8})
    # A consumer that begins on a skipped number has the WAL of another branch.
    with closing(psycopg.connect(uri, replication="true", autocommit=True)) as connection:
        result = connection.pgconn.exec_(b"START_REPLICATION 0/0 TIMELINE 3")
        assert_true(b"not in this server's history" in result.error_message, f"timeline 3 gave {result.status=}")
