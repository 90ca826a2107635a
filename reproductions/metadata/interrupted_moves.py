"""A forced recovery after the loss of the log disks during a move of `writes`."""

import time

from reproductions.harness import (
    assert_true,
    define_case,
    format_time,
    require_condition,
    run_query,
    try_query,
    wait_until,
)
from reproductions.support.databases import CLUSTER_FLAGS, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS, wait_for_query
from reproductions.support.disasters import erase_nodes_together, restore_from_bucket

# The default is 30 s. A longer interval makes the cases independent of the machine's load.
SLOW_ARCHIVING = {"log_server.archive_interval_millis": 600_000}


def get_writes_endpoint(cluster):
    return next(row for row in cluster.require_command("endpoint", "list", "shop") if row["name"] == "writes")


def move_writes_after_recovery(context, lose_disks):
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings=SLOW_ARCHIVING)
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS)
    cluster.require_command("gc", "shop")
    run_query(uri, INSERT_100_ORDERS)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "second")
    if context.should_inject_fault:
        # An open transaction keeps the move pending, until --timeout.
        context.open_connection(uri).execute("BEGIN; INSERT INTO orders VALUES (0)")
        command = cluster.start_command("endpoint", "set", "shop", "writes", "--branch", "second", "--timeout", "60s")
        context.callback(command.kill)
        require_condition(wait_until(lambda: get_writes_endpoint(cluster).get("pending_branch"), 30), "no pending move")
        command.kill()
    time.sleep(2)
    lose_disks(cluster)

    # Steps 3 and 4 of "Two of three log disks are gone".
    recovery = cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    require_condition("branch second needs" in recovery.error.get("message", ""), f"branch recover: {recovery}")
    wait_until(lambda: not get_writes_endpoint(cluster).get("pending_branch"), 40, 1)
    steps = [f"endpoint={get_writes_endpoint(cluster)}"]
    if cluster.run_command("branch", "delete", "shop/second").exit_code != 0:
        steps.append(str(cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "main", "--force")))
        steps.append(str(cluster.run_command("branch", "delete", "shop/second")))
    recovery = cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    assert_true(recovery.exit_code == 0, f"branch recover: {recovery}; {steps=}")
    insertion = wait_for_query(uri, INSERT_100_ORDERS)
    assert_true(insertion == "INSERT 0 100", f"insertion after the recovery: {insertion}")

    time.sleep(10)
    moves = []
    for name, flags in (("third", ()), ("fourth", ("--force",))):
        result = cluster.run_command("restore", "shop", "--at", "now", "--name", name, "--route", "writes", *flags)
        moves.append(
            (result.exit_code, str(result), get_writes_endpoint(cluster)["branch"], try_query(uri, INSERT_100_ORDERS))
        )
    result = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "main", "--force")
    moves.append(
        (result.exit_code, str(result), get_writes_endpoint(cluster)["branch"], try_query(uri, INSERT_100_ORDERS))
    )
    assert_true(all(move[0] == 0 for move in moves), f"exit code, result, branch and insertion of later moves: {moves}")


@define_case(timeout_seconds=400)
def check_writes_can_move_after_loss_of_log_disks_during_its_move(context):
    """The target of a move forks from WAL that only the log disks have. The operator deletes it, as the recovery asks.

    Trigger: `writes` is moving to that branch when the disks are lost. Control: no move has begun.
    """

    def lose_disks(cluster):
        erase_nodes_together(cluster, cluster.list_nodes("log-server", "compute-agent"))
        cluster.require_command("cluster", "up")

    move_writes_after_recovery(context, lose_disks)


@define_case(timeout_seconds=400)
def check_writes_can_move_after_recovery_from_bucket_during_its_move(context):
    """The same, if only the bucket is left."""
    move_writes_after_recovery(context, restore_from_bucket)


@define_case(timeout_seconds=400)
def check_reads_can_move_after_it_has_left_a_lost_branch(context):
    """`reads` points to a fork of lost WAL, which the recovery requires the operator to delete. No move is in progress.

    Trigger: `reads` first leaves it for an intact older branch. Control: it leaves it for the parent, with `--force`.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings=SLOW_ARCHIVING)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS)
    cluster.require_command("branch", "create", "shop/older", "--at", format_time(time.time()))
    cluster.require_command("gc", "shop")
    run_query(uri, INSERT_100_ORDERS)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "second", "--route", "reads")
    erase_nodes_together(cluster, cluster.list_nodes("log-server", "compute-agent"))
    cluster.require_command("cluster", "up")
    cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    flags = ("older", "--restore-logins") if context.should_inject_fault else ("main",)
    departure = cluster.run_command("endpoint", "set", "shop", "reads", "--force", "--branch", *flags)
    deletion = cluster.run_command("branch", "delete", "shop/second")
    require_condition(deletion.exit_code == 0, f"branch delete: {deletion}; endpoint set: {departure}")
    cluster.require_command("branch", "recover", "--all", "--accept-data-loss")
    time.sleep(10)
    result = cluster.run_command("restore", "shop", "--at", "now", "--route", "reads")
    assert_true(result.exit_code == 0, f"restore --route reads: {result}; the first endpoint set: {departure}")


def assert_departure_succeeds(context, endpoint):
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings=SLOW_ARCHIVING)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS)
    cluster.require_command("branch", "create", "shop/older", "--at", format_time(time.time()))
    cluster.require_command("gc", "shop")
    run_query(uri, INSERT_100_ORDERS)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "second", "--route", endpoint)
    erase_nodes_together(cluster, cluster.list_nodes("log-server", "compute-agent"))
    cluster.require_command("cluster", "up")
    cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    flags = ("older", "--restore-logins") if context.should_inject_fault else ("main",)
    departure = cluster.run_command("endpoint", "set", "shop", endpoint, "--force", "--branch", *flags)
    assert_true(departure.exit_code == 0, f"endpoint set: {departure}")
    warning = departure.value["left_behind"]["warning"]
    assert_true("branch second forks from" in warning, f"{warning=}")
    cluster.require_command("branch", "delete", "shop/second")
    cluster.require_command("branch", "recover", "--all", "--accept-data-loss")
    rows = wait_for_query(cluster.get_uri("shop", endpoint), "SELECT count(*) FROM orders")
    assert_true(rows == [(100,)], f"rows of {endpoint} after the recovery: {rows}")
    return warning


@define_case(timeout_seconds=400)
def check_reads_leaves_lost_branch_for_unrelated_one_without_error(context):
    """Trigger: `reads` is forced from a fork of lost WAL to an intact older branch. Control: to the parent."""
    return assert_departure_succeeds(context, "reads")


@define_case(timeout_seconds=400)
def check_writes_leaves_lost_branch_for_unrelated_one_without_error(context):
    """The same for `writes`."""
    return assert_departure_succeeds(context, "writes")
