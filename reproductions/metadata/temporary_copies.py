"""The loss of two log disks while a log has no name that `branch recover` accepts."""

import signal
import time

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.metadata.procedures import SLOW_MASKING_RULES
from reproductions.support.databases import COUNT_ORDERS, FAST_STORAGE_FLAGS, INSERT_100_ORDERS
from reproductions.support.disasters import erase_nodes_together, kill_nodes_together

LOST_LOG_SERVERS = ["log-server-1", "log-server-2"]
FAILING_WAL_UPLOADS = {"action": "status", "status": 503, "method": "PUT", "path": "/databases/"}


def start_shop(context):
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", INSERT_100_ORDERS)
    return cluster, uri


def start_shop_with_proxy(context):
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("log-server"))
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", INSERT_100_ORDERS)
    return cluster, uri, proxy


def lose_two_log_disks(cluster, *other_roles):
    """Crash the agents and log servers, erase two log disks, and start every node again."""
    kill_nodes_together(cluster, cluster.list_nodes("compute-agent", "log-server", *other_roles))
    erase_nodes_together(cluster, LOST_LOG_SERVERS)
    cluster.require_command("cluster", "up")
    time.sleep(5)


@define_case(timeout_seconds=240)
def check_recovery_succeeds_after_loss_of_log_disks_during_branch_diff(context):
    """A power failure ends all nodes but etcd, and two log disks. Only those have the last commit.

    Trigger: a `branch diff` has created its copies. Control: it has finished.
    """
    cluster, uri, proxy = start_shop_with_proxy(context)
    cluster.require_command("branch", "create", "shop/test")
    cluster.require_command("gc", "shop")
    page_servers = cluster.list_processes(*cluster.list_nodes("page-server"))
    proxy.set_rules(FAILING_WAL_UPLOADS)
    cluster.kill_node("log-server-3")
    run_query(uri, INSERT_100_ORDERS)
    if context.should_inject_fault:
        send_signal(page_servers, signal.SIGSTOP)  # It keeps the copies' servers from starting before the failure.
    with cluster.start_command("branch", "diff", "shop/test") as command:
        time.sleep(0.5) if context.should_inject_fault else command.wait()
        command.kill()
    kill_nodes_together(cluster, cluster.list_nodes("compute-agent", "log-server", "controller", "page-server"))
    lose_two_log_disks(cluster)
    result = cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    if result.exit_code != 0:
        result = cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    rows = try_query(uri, COUNT_ORDERS)
    assert_true(result.exit_code == 0, f"branch recover --all: {result.value}; production returns {rows}")
    return f"{rows=}"


@define_case(timeout_seconds=240)
def check_recovery_succeeds_after_loss_of_log_disks_during_masking(context):
    """Trigger: a masking is running at the loss. Control: `job cancel` has ended it."""
    cluster, _ = start_shop(context)
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text(SLOW_MASKING_RULES)
    start_thread(cluster.run_command, "template", "create", "shop/masked", "--rules", rules_path)
    jobs = wait_until(lambda: [job for job in cluster.require_command("job", "list", "shop") if job["progress"]], 30)
    require_condition(jobs, "the masking did not start")
    if not context.should_inject_fault:
        cluster.require_command("job", "cancel", "shop", jobs[0]["id"])
    lose_two_log_disks(cluster)
    result = cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    assert_true(result.exit_code == 0, f"branch recover --all: {result.value}")


@define_case(timeout_seconds=300)
def check_log_server_drains_after_recovery_beside_deleted_database(context):
    """Two log disks are lost, and the operator deletes a database that is not worth a recovery.

    Trigger: the deletion precedes `branch recover --all`. Control: it follows it.
    """
    cluster, _ = start_shop(context)
    run_query(cluster.create_database("scratch"), "CREATE TABLE orders (id int)", INSERT_100_ORDERS)
    lose_two_log_disks(cluster)
    if context.should_inject_fault:
        cluster.require_command("database", "delete", "scratch")
    cluster.require_command("branch", "recover", "--all", "--accept-data-loss")
    if not context.should_inject_fault:
        cluster.require_command("database", "delete", "scratch")
    cluster.require_command("cluster", "up", "--log-servers", 4)
    result = cluster.run_command("node", "drain", "log-server-1", timeout_seconds=200)
    assert_equal(f"exit code of the drain ({result})", result.exit_code, 0)


@define_case(timeout_seconds=240)
def check_recovery_succeeds_after_deletion_of_fork_of_lost_commits(context):
    """Steps 3 and 4 of "Two of three log disks are gone".

    Trigger: a running test branch forks from a lost commit, and is deleted. Control: it forks from an archived one.
    """
    cluster, uri, proxy = start_shop_with_proxy(context)
    cluster.require_command("branch", "create", "shop/staging")
    run_query(cluster.get_uri("shop/staging"), INSERT_100_ORDERS)
    cluster.require_command("gc", "shop")
    proxy.set_rules(FAILING_WAL_UPLOADS)
    cluster.kill_node("log-server-3")
    if context.should_inject_fault:
        run_query(uri, INSERT_100_ORDERS)
    names = [f"shop/test-{index}" for index in range(3)]
    for name in names:
        cluster.require_command("branch", "create", name)
        run_query(cluster.get_uri(name), INSERT_100_ORDERS)
    lose_two_log_disks(cluster, "page-server")
    for name in names:
        cluster.require_command("branch", "delete", name)
    result = cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    assert_true(result.exit_code == 0, f"branch recover --all: {result.value}")
    return str([branch["name"] for branch in result.value])
