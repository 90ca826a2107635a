"""New branches and routes while the metadata backup fails, and the loss of etcd afterwards."""

import time

from .harness import (
    SERVICE_ROLES,
    QueryFailure,
    assert_equal,
    define_case,
    require_condition,
    run_statement,
    start_thread,
    try_query,
    wait_until,
)
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_known import start_database
from .operators_support import erase_nodes_together, kill_nodes_together, restore_metadata, wait_for_query

FAILING_BACKUPS = {"action": "status", "status": 503, "method": "PUT", "path": "/metadata/"}


def start_database_with_proxy(context, *flags):
    cluster, uri = start_database(context, *flags)
    return cluster, uri, cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))


def lose_and_restore_etcd(cluster):
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    result = restore_metadata(cluster)
    require_condition(result.exit_code == 0, f"metadata restore: {result}")
    cluster.require_command("cluster", "up")


def try_commits(uris, timeout_seconds):
    """Return the number of the URIs through which a commit was acknowledged."""
    futures = [start_thread(try_query, uri, INSERT_ORDERS, timeout_seconds=timeout_seconds) for uri in uris]
    return sum(not isinstance(future.result(), QueryFailure) for future in futures)


@define_case(timeout_seconds=200)
def check_commit_on_branch_without_backup_is_not_acknowledged(context):
    """Trigger: backups fail while `restore --route reads` runs, and clients write to its branch. Then etcd is lost.

    Control: the backups work.
    """
    cluster, _, proxy = start_database_with_proxy(context)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    branch = cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "reads")
    assert_equal("rows on reads", try_query(cluster.get_uri("shop", "reads"), COUNT_ORDERS), [(1000,)])
    uri = cluster.get_uri("shop/restored")
    commit_count = try_commits([uri, branch["compute"]["direct_uri"]], 8 if context.should_inject_fault else 60)
    require_condition(context.should_inject_fault or commit_count == 2, f"commit_count={commit_count}")
    lose_and_restore_etcd(cluster)
    if commit_count > 0:
        assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 30), [(1000 + 1000 * commit_count,)])
    return f"commit_count={commit_count}"


@define_case(timeout_seconds=150)
def check_held_login_continues_when_backups_resume(context):
    """Trigger: backups fail from before a branch's creation until 3 s after a login to it. Control: they work."""
    cluster, uri, proxy = start_database_with_proxy(context)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    cluster.require_command("branch", "create", "shop/child")
    login = start_thread(try_query, cluster.get_uri("shop/child"), INSERT_ORDERS, COUNT_ORDERS, timeout_seconds=90)
    assert_equal("rows on main", try_query(uri, INSERT_ORDERS, COUNT_ORDERS), [(2000,)])
    time.sleep(3)
    proxy.set_rules()
    assert_equal("rows on child", login.result(), [(2000,)])


@define_case(timeout_seconds=240)
def check_writes_keeps_its_commits_when_backups_fail_during_its_move(context):
    """Trigger: backups begin to fail during a move of `writes`, which a prepared transaction then reverts. A client
    finishes that transaction and commits, and etcd is lost.

    Control: the backups work.
    """
    cluster, _, proxy = start_database_with_proxy(context, "--set=max_prepared_transactions=5")
    uri = cluster.get_uri("shop", "writes")
    cluster.require_command("branch", "create", "shop/child")
    connection = context.open_connection(uri)
    run_statement(connection, "BEGIN; CREATE TABLE notes ()")
    move = start_thread(cluster.run_command, "endpoint", "set", "shop", "writes", "--branch", "child", "--timeout=60s")

    def has_route_changed():
        endpoints = cluster.require_command("endpoint", "list", "shop")
        return any((endpoint["name"], endpoint["branch"]) == ("writes", "child") for endpoint in endpoints)

    require_condition(wait_until(has_route_changed, 60), "the route has not changed")
    time.sleep(2)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    run_statement(connection, "PREPARE TRANSACTION 'pending'")
    timeout_seconds = 8 if context.should_inject_fault else 60
    result = try_query(uri, "ROLLBACK PREPARED 'pending'", INSERT_ORDERS, timeout_seconds=timeout_seconds)
    is_acknowledged = not isinstance(result, QueryFailure)
    require_condition(context.should_inject_fault or is_acknowledged, f"result={result}")
    lose_and_restore_etcd(cluster)
    move.result()
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000 if is_acknowledged else 1000,)])
    return f"result={result}"


@define_case(timeout_seconds=200)
def check_first_commits_after_a_restore_survive_the_loss_of_etcd(context):
    """Trigger: backups fail from the end of `restore --route writes`, a client commits, and etcd is lost at once.

    Control: the backups work.
    """
    cluster, _, proxy = start_database_with_proxy(context)
    uri = cluster.get_uri("shop", "writes")
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "writes")
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    require_condition(try_commits([uri], 60) == 1, "the commit failed")
    lose_and_restore_etcd(cluster)
    rows = [wait_for_query(route_uri, COUNT_ORDERS, 60) for route_uri in (uri, cluster.get_uri("shop/restored"))]
    assert_equal("rows on writes and on the new branch", rows, [[(2000,)], [(2000,)]])
