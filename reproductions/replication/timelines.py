"""A stock physical replica never continues with the WAL of a branch that forked before its position."""

import re
import time

from reproductions.endpoints.replicas import list_replica_pids
from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    format_time,
    require_condition,
    run_query,
    try_query,
    wait_until,
)
from reproductions.support.databases import CLUSTER_FLAGS, wait_for_query
from reproductions.support.nodes import pause_processes
from reproductions.support.replication import assert_replica_follows, start_replica
from reproductions.support.stock import StockServer, run_program

SUM_PRICES = "SELECT sum(price) FROM prices"
COUNT_ORDERS = "SELECT count(*) FROM orders"
PRICE_COUNT = 1000
ORDER_COUNT = 20_000
SWITCH_SEGMENT = "INSERT INTO orders VALUES (0); SELECT pg_switch_wal()"
GET_TIMELINE = "SELECT timeline_id FROM pg_split_walfile_name(pg_walfile_name(pg_current_wal_insert_lsn()))"


@define_case(timeout_seconds=150)
def check_stock_replica_does_not_mix_two_branches_after_restore(context):
    """Trigger: restore --route writes without archive_mode, and a restart of a replica that has no slot.

    Control: archive_mode is on, so the restored branch has a timeline of its own.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    archive_flags = ("--set", "archive_mode=on", "--set", "archive_command=true")
    cluster.create_database("shop", *(() if context.should_inject_fault else archive_flags))
    uri = cluster.get_uri("shop", endpoint="writes")
    run_query(uri, f"CREATE TABLE prices AS SELECT 1 AS price FROM generate_series(1, {PRICE_COUNT})")
    run_query(uri, "CREATE TABLE orders (id int)")
    replica = StockServer(context).copy_base_backup(uri)
    (replica.data_directory / "standby.signal").touch()
    replica.start_server(primary_conninfo=uri, wal_retrieve_retry_interval="300ms", archive_mode="off")

    # The replica's next restartpoint then writes the mistake's pages, and has a redo position before the fork.
    run_query(uri, "CHECKPOINT", "CREATE TABLE customers (id int)")
    time.sleep(1.5)
    target_time = format_time(time.time())
    time.sleep(1.5)
    # The restored branch issues these transactions' IDs again, and aborts the first.
    run_query(uri, *["INSERT INTO customers VALUES (1)"] * 5, "UPDATE prices SET price = 0")
    require_condition(
        wait_until(lambda: try_query(replica.uri, SUM_PRICES) == [(0,)], 30), "the replica does not follow"
    )
    run_query(replica.uri, "CHECKPOINT")

    cluster.require_command("restore", "shop", "--at", target_time, "--route", "writes")
    run_query(uri, *[f"INSERT INTO orders SELECT generate_series(1, {ORDER_COUNT // 20})"] * 20)
    time.sleep(5)
    replica.stop_server()
    replica.try_start()
    run_query(uri, "INSERT INTO orders VALUES (0)")
    is_following = wait_until(lambda: try_query(replica.uri, COUNT_ORDERS) == [(ORDER_COUNT + 1,)], 15)
    replica_sum, primary_sum = try_query(replica.uri, SUM_PRICES), run_query(uri, SUM_PRICES)
    assert_true(
        not is_following or replica_sum == primary_sum,
        f"the replica has every order of the restored branch, but {replica_sum=} and {primary_sum=}",
    )
    return f"{is_following=} {replica_sum=} {replica.read_log(2)}"


def fail_over_to_replica(cluster):
    cluster.require_command("endpoint", "create", "shop", "reports", "--replicas", 1)
    pids, primary = list_replica_pids(cluster), cluster.get_compute("shop")
    run_query(cluster.get_uri("shop"), "INSERT INTO orders SELECT generate_series(1, 1000)")
    cluster.kill_node(primary["node"])
    return cluster.wait_for_compute("shop", primary["pid"])["pid"] in pids


@define_case(timeout_seconds=200)
def check_branches_leave_the_next_timelines_to_their_parent(context):
    """Without archive_mode, main has a swap and a failover to a read replica. A stock replica must follow it.

    Trigger: a new branch of main starts before each of them. Control: none does.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--compute-agents", 3)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)")
    stock_replica = start_replica(context, uri)
    timelines, branch_timelines = run_query(uri, GET_TIMELINE), []
    for index in range(2):
        if context.should_inject_fault:
            cluster.require_command("branch", "create", f"shop/test-{index}", "--cache-size", "16MB")
            branch_timelines += run_query(cluster.get_uri(f"shop/test-{index}"), GET_TIMELINE)
        if index == 0:
            cluster.require_command("swap", "shop")
        else:
            require_condition(fail_over_to_replica(cluster), "the failover has not promoted the replica")
        timelines += wait_for_query(uri, GET_TIMELINE)
        run_query(uri, "INSERT INTO orders VALUES (1)")
        assert_replica_follows(stock_replica, uri)
    assert_equal("timelines of main", timelines, [(1,), (2,), (3,)])
    assert_true(set(timelines).isdisjoint(branch_timelines), f"main has one of {branch_timelines=}")


def find_siblings(cluster, shares_timeline):
    """Return the names of two children of main. Of 257, at least two have the same timeline."""
    timelines = {}
    for index in range(257):
        name = f"test-{index}"
        cluster.require_command("branch", "create", f"shop/{name}", "--cache-size", "16MB")
        [(timeline,)] = run_query(cluster.get_uri(f"shop/{name}"), GET_TIMELINE)
        for other_name, other_timeline in timelines.items():
            if timeline == other_timeline if shares_timeline else abs(timeline - other_timeline) > 2:
                cluster.require_command("branch", "undelete", f"shop/{other_name}")
                return other_name, name
        cluster.require_command("branch", "delete", f"shop/{name}")
        timelines[name] = timeline
    return require_condition(False, f"no two branches match: {timelines=}")


def count_streams(replica):
    return len(re.findall("started streaming WAL|restarted WAL streaming", replica.log_path.read_text()))


@define_case(timeout_seconds=400)
def check_stock_replica_gets_no_wal_of_sibling_with_its_timeline(context):
    """A stock replica of `writes` follows one child of main through a swap, and `writes` then moves to another.

    The replica must get none of that branch's WAL, and a new replica must follow after one swap.
    Trigger: both children began on one timeline. Control: they did not.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", endpoint="writes")
    run_query(uri, "CREATE TABLE orders (id int)")
    first_name, second_name = find_siblings(cluster, context.should_inject_fault)
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", first_name)
    replica = StockServer(context).copy_base_backup(uri)
    (replica.data_directory / "standby.signal").touch()
    replica.start_server(primary_conninfo=uri, wal_retrieve_retry_interval="300ms", archive_mode="off")
    cluster.require_command("swap", f"shop/{first_name}")
    run_query(uri, "INSERT INTO orders VALUES (1)")
    assert_replica_follows(replica, uri)
    stream_count = count_streams(replica)
    # With more WAL and a swap of its own, the second branch could serve the replica's position and timeline.
    run_query(cluster.get_uri(f"shop/{second_name}"), *[SWITCH_SEGMENT] * 4)
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", second_name)
    backup_result = run_program("pg_basebackup", "--dbname", uri, "--target=blackhole", "-X", "none", "-c", "fast")
    cluster.require_command("swap", f"shop/{second_name}")
    run_query(uri, *[SWITCH_SEGMENT] * 2)
    has_streamed = wait_until(lambda: count_streams(replica) > stream_count, 5)
    assert_true(not has_streamed, f"the replica has received the other branch's WAL: {replica.read_log()}")
    has_remedy = "branchline swap" in backup_result.stderr
    assert_equal(f"refusal of a base backup ({backup_result})", has_remedy, context.should_inject_fault)
    new_replica = start_replica(context, uri)
    run_query(uri, "INSERT INTO orders VALUES (2)")
    assert_replica_follows(new_replica, uri)


@define_case(timeout_seconds=400)
def check_stream_of_sibling_with_same_timeline_is_refused(context):
    """Trigger: both children are on one timeline at the move. Control: they are not."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", endpoint="writes")
    run_query(uri, "CREATE TABLE orders (id int)")
    first_name, second_name = find_siblings(cluster, context.should_inject_fault)
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", first_name)
    replica = StockServer(context).copy_base_backup(uri)
    (replica.data_directory / "standby.signal").touch()
    replica.start_server(primary_conninfo=uri, wal_retrieve_retry_interval="300ms", archive_mode="off")
    run_query(uri, "INSERT INTO orders VALUES (1)")
    assert_replica_follows(replica, uri)
    stream_count = count_streams(replica)
    run_query(cluster.get_uri(f"shop/{second_name}"), *[SWITCH_SEGMENT] * 4)
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", second_name)
    for step in ("move", "swap", "restart"):
        if step == "swap":
            cluster.require_command("swap", f"shop/{second_name}")
        if step == "restart":
            replica.stop_server()
            replica.try_start()
        has_streamed = wait_until(lambda: count_streams(replica) > stream_count, 4)
        assert_true(not has_streamed, f"the replica has streamed after the {step}: {replica.read_log()}")


@define_case(timeout_seconds=150)
def check_first_stock_replica_needs_no_etcd(context):
    """Trigger: etcd is paused during a database's first base backup and stream. Control: it runs."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)")
    with pause_processes(cluster.list_processes("etcd-1") if context.should_inject_fault else []):
        replica = StockServer(context).copy_base_backup(uri)
        (replica.data_directory / "standby.signal").touch()
        replica.start_server(primary_conninfo=uri, archive_mode="off")
        run_query(uri, "INSERT INTO orders VALUES (1)")
        assert_replica_follows(replica, uri)
