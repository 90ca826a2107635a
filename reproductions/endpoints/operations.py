"""The order of a database's route changes, and operations whose command or controller fails."""

import random
import time

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    format_time,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    wait_until,
)
from reproductions.support.databases import (
    COUNT_ORDERS,
    CREATE_PLAIN_ORDERS,
    FAST_STORAGE_FLAGS,
    INSERT_ORDERS,
    TWO_CONTROLLER_FLAGS,
)
from reproductions.support.moves import has_writes_move_begun
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import Database


def list_routes(cluster):
    return {endpoint["name"]: endpoint["branch"] for endpoint in cluster.require_command("endpoint", "list", "shop")}


def open_blocking_transaction(context, database):
    connection = context.open_connection(database.writes_uri)
    run_statement(connection, "BEGIN; INSERT INTO orders DEFAULT VALUES")
    return connection


def start_pending_move(cluster, branch):
    move = start_thread(cluster.run_command, "endpoint", "set", "shop", "writes", "--branch", branch, "--timeout=2m")
    require_condition(wait_until(lambda: has_writes_move_begun(cluster, branch), 60), "the move did not begin")
    return move


def wait_for_restore_request(cluster):
    has_arrived = wait_until(lambda: any("restore" in entry["path"] for entry in cluster.require_command("audit")), 60)
    require_condition(has_arrived, "the audit log has no restore")


@define_case(timeout_seconds=400)
def check_concurrent_restores_leave_both_endpoints_on_one_branch(context):
    """Trigger: two `restore --route reads --route writes` run at once. Control: one after the other."""
    database = Database(context, CREATE_PLAIN_ORDERS, cluster_flags=TWO_CONTROLLER_FLAGS)
    cluster = database.cluster
    arguments = ("restore", "shop/main", "--at", format_time(time.time()), "--route=reads", "--route=writes")
    for round_index in range(6):
        futures = []
        for name in "a", "b":
            futures.append(start_thread(cluster.run_command, *arguments, "--name", f"{name}{round_index}"))
            if not context.should_inject_fault:
                futures[-1].result()
        assert_equal("exit codes", [future.result().exit_code for future in futures], [0, 0])
        run_query(database.writes_uri, INSERT_ORDERS)
        rows = run_query(database.reads_uri, COUNT_ORDERS)
        assert_equal(f"row count of reads with {round_index=} and routes={list_routes(cluster)}", rows, [(1000,)])


@define_case(timeout_seconds=240)
def check_restore_of_reads_during_refused_move_has_earlier_commits(context):
    """Trigger: `restore shop --at now --route reads` runs during a move that a PREPARE refuses. Control: after it."""
    database = Database(context, CREATE_PLAIN_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, arguments = database.cluster, ("restore", "shop", "--at=now", "--route=reads")
    cluster.require_command("branch", "create", "shop/earlier")
    run_query(database.writes_uri, INSERT_ORDERS)
    blocker, move = open_blocking_transaction(context, database), start_pending_move(cluster, "earlier")
    if context.should_inject_fault:
        restore = start_thread(cluster.require_command, *arguments)
        wait_for_restore_request(cluster)
    run_statement(blocker, "PREPARE TRANSACTION 'order'")
    require_condition(move.result().exit_code == 3, f"the move was not refused: {move.result()}")
    branch = restore.result() if context.should_inject_fault else cluster.require_command(*arguments)
    assert_equal(f"row count of reads on {branch}", run_query(database.reads_uri, COUNT_ORDERS), [(1000,)])


@define_case(timeout_seconds=240)
def check_queued_restore_completes_without_its_command_and_controller(context):
    """Trigger: the command and the only controller are killed while the restore waits for a move. Control: the command."""
    database = Database(context, CREATE_PLAIN_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/first")
    blocker, move = open_blocking_transaction(context, database), start_pending_move(cluster, "first")
    with cluster.start_command("restore", "shop", "--at=now", "--name=second", "--route=reads,writes") as command:
        wait_for_restore_request(cluster)
        command.kill()
    assert_equal("routes during the move", list_routes(cluster), {"reads": "main", "writes": "main"})
    if context.should_inject_fault:
        cluster.kill_node("controller-1")
        cluster.start_node("controller-1")
    run_statement(blocker, "COMMIT")
    assert_equal(f"exit code of {move.result()}", move.result().exit_code, 0)
    has_completed = wait_until(lambda: list_routes(cluster) == {"reads": "second", "writes": "second"}, 60)
    assert_true(has_completed, f"routes={list_routes(cluster)}")
    assert_equal("parent", cluster.require_command("branch", "show", "shop")["parent"], "first")


@define_case(timeout_seconds=240)
def check_swap_completes_without_its_command_and_controller(context):
    """Trigger: the command and the only controller are killed during a swap. So is the gateway, which fails the attempt
    that the agents would otherwise complete.

    Control: only the command is killed.
    """
    database = Database(context, CREATE_PLAIN_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    run_query(database.writes_uri, "CREATE UNLOGGED TABLE carts AS SELECT 1")
    cluster, blocker = database.cluster, open_blocking_transaction(context, database)
    old_pid = cluster.get_compute("shop")["pid"]
    with cluster.start_command("swap", "shop") as command:
        has_begun = wait_until(lambda: "swap_progress" in cluster.require_command("branch", "show", "shop"), 60, 0.01)
        command.kill()
    require_condition(has_begun, "the swap did not begin")
    if context.should_inject_fault:
        cluster.kill_node("controller-1")
        cluster.kill_node("gateway-1")
        cluster.require_command("cluster", "up")
    blocker.close()
    has_switched = wait_until(lambda: (cluster.get_compute("shop") or {}).get("pid", old_pid) != old_pid, 60)
    assert_true(has_switched, "the old server stays")
    assert_equal("unlogged rows", run_query(database.writes_uri, "TABLE carts"), [(1,)])


@define_case(timeout_seconds=400)
def check_concurrent_restores_form_one_chain_across_controller_faults(context):
    """Each restore of the present forks the previous one's branch, as it would in any serial order.

    Trigger: in each round, the leader is paused or killed after a seeded delay. Control: no fault.
    """
    cluster, generator, names = Database(context, cluster_flags=TWO_CONTROLLER_FLAGS).cluster, random.Random(1), []
    for round_index in range(4):
        names += [f"round{round_index}-{index}" for index in range(3)]
        arguments = ("restore", "shop", "--at=now", "--route=reads,writes", "--name")
        futures = [start_thread(cluster.run_command, *arguments, name) for name in names[-3:]]
        time.sleep(generator.uniform(0, 1))
        # Each fault makes the other controller the leader.
        controller, should_kill = f"controller-{round_index % 2 + 1}", context.should_inject_fault and round_index < 2
        if should_kill:
            cluster.kill_node(controller)
        should_pause = context.should_inject_fault and not should_kill
        with pause_processes(cluster.list_processes(controller) if should_pause else []):
            results = [future.result() for future in futures]
        if should_kill:
            cluster.start_node(controller)
        assert_true(all(result.exit_code == 0 for result in results), f"{round_index=}: {list(map(str, results))}")
    parents = {branch["name"]: branch["parent"] for branch in cluster.require_command("branch", "list", "shop")}
    routes = list_routes(cluster)
    assert_equal("branch of reads", routes["reads"], routes["writes"])
    chain = [routes["writes"]]
    while parent := parents[chain[-1]]:
        chain.append(parent)
    assert_equal("ancestors of writes", sorted(chain), ["main", *names])
