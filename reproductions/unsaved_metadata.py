"""Commits that depend on records which the metadata backup lacks, and the loss of etcd afterwards."""

import signal
import time

from .backup_outages import FAILING_BACKUPS, lose_and_restore_etcd
from .harness import (
    FIRST_PROXY_PORT,
    SERVICE_ROLES,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)
from .infrastructure import count_degraded_epochs
from .infrastructure_support import start_extra_node
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_import import start_import, start_source
from .operators_known import start_database
from .operators_support import (
    CLUSTER_FLAGS,
    erase_nodes_together,
    kill_nodes_together,
    restore_metadata,
    wait_for_query,
)

INSERTED = "INSERT 0 1000"
NEW_LOG_SERVERS = {f"log-server-{4 + index}": FIRST_PROXY_PORT + 2 + 2 * index for index in range(3)}


def start_backup_proxy(cluster):
    clients = cluster.list_nodes("controller", "log-server")
    return cluster.start_proxy("http", "object-store-1", clients, is_permanent=True)


def spawn_new_log_servers(context, cluster):
    """Return their processes. `cluster up` would rewrite the configuration file, and so bypass the proxy."""
    return [
        start_extra_node(context, cluster, "log-server", name, port, name) for name, port in NEW_LOG_SERVERS.items()
    ]


def wait_for_log_servers(cluster, timeout_seconds):
    def are_reachable():
        nodes = cluster.get_registered_nodes()
        return all(name in nodes and nodes[name]["reachable"] for name in NEW_LOG_SERVERS)

    return wait_until(are_reachable, timeout_seconds)


def start_new_log_servers(context, cluster):
    processes = spawn_new_log_servers(context, cluster)
    require_condition(wait_for_log_servers(cluster, 60), "a new log server is unreachable after 60 s")
    return processes


@define_case(timeout_seconds=300)
def check_restored_etcd_waits_for_log_servers_that_its_backup_lacks(context):
    """Three log servers are added, and the old ones drain. A stopped branch starts and commits while backups fail. Then
    etcd is lost, and after the restore the new servers start last.

    Trigger: backups also fail when the servers are added, and resume only if those wait. Control: they always work.
    """
    cluster, _ = start_database(context)
    proxy = start_backup_proxy(cluster)
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    new_processes = spawn_new_log_servers(context, cluster)
    if context.should_inject_fault and not wait_for_log_servers(cluster, 15):
        assert_equal("insert while the new servers wait", try_query(cluster.get_uri("shop"), INSERT_ORDERS), INSERTED)
        drain = cluster.run_command("node", "drain", "log-server-1")
        assert_equal(f"exit code of a drain onto the waiting servers: {drain}", drain.exit_code, 3)
        proxy.set_rules()
        assert_true(wait_for_log_servers(cluster, 60), "a new log server is unreachable after the outage")
        proxy.set_rules(FAILING_BACKUPS)
    require_condition(wait_for_log_servers(cluster, 60), "a new log server is unreachable")
    for name in cluster.list_nodes("log-server"):
        # It only selects the new servers, so it need not finish.
        with cluster.start_command("node", "drain", name) as drain:
            is_draining = wait_until(lambda name=name: cluster.get_registered_nodes()[name]["draining"], 30)
            drain.kill()
        require_condition(is_draining, f"{name} is not draining")
    assert_equal("insert on the new servers", try_query(uri, INSERT_ORDERS, timeout_seconds=60), INSERTED)
    send_signal(new_processes, signal.SIGSTOP)
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    kill_processes(new_processes)
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    proxy.set_rules()
    require_equal("exit code of metadata restore", restore_metadata(cluster).exit_code, 0)
    for name in cluster.list_nodes(*SERVICE_ROLES):
        cluster.start_node(name)
    early_rows = wait_for_query(uri, COUNT_ORDERS, 10)
    start_new_log_servers(context, cluster)
    assert_true(isinstance(early_rows, QueryFailure), f"rows without the new log servers: {early_rows}")
    assert_equal("rows with all log servers", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=300)
def check_direct_commit_after_cutover_survives_the_loss_of_etcd(context):
    """A client commits through `direct_uri` after a cutover, and etcd is lost.

    Trigger: backups fail from just before the cutover. They resume only if the server refuses the login for that reason,
    and only until the next attempt has committed. Control: they work.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    proxy = start_backup_proxy(cluster)
    start_import(cluster, source.uri)
    time.sleep(2)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    cutover = start_thread(cluster.run_command, "database", "cutover", "shop")
    has_server = wait_until(lambda: cluster.run_command("branch", "show", "shop/main").value.get("compute"), 90)
    require_condition(has_server, "the cutover has started no server")
    direct_uri = cluster.get_compute("shop/main")["direct_uri"]
    statements = ("BEGIN READ WRITE", INSERT_ORDERS, "COMMIT")
    result = try_query(direct_uri, *statements, timeout_seconds=90)
    cutover = cutover.result()
    if context.should_inject_fault and result != "COMMIT":
        assert_true("metadata backup" in result.message, f"result={result}")
        assert_true(cutover.exit_code == 1 and "metadata backup" in str(cutover), f"cutover: {cutover}")
        attempt = start_thread(try_query, direct_uri, *statements, timeout_seconds=90)
        proxy.set_rules()
        result = attempt.result()
        proxy.set_rules(FAILING_BACKUPS)
    elif not context.should_inject_fault:
        assert_equal(f"exit code of the cutover: {cutover}", cutover.exit_code, 0)
    assert_equal("result of the direct transaction", result, "COMMIT")
    uri = cluster.get_uri("shop/main")
    lose_and_restore_etcd(cluster)
    rows = wait_for_query(uri, COUNT_ORDERS, 60)
    imports = cluster.require_command("database", "list-imports")
    assert_equal(f"acknowledged rows, with imports={imports}", rows, [(1100,)])


@define_case(timeout_seconds=280)
def check_removal_of_log_servers_survives_the_loss_of_etcd(context):
    """Trigger: backups fail while the first three log servers are removed, and their disks are then erased.
    Then etcd is lost.

    Control: the backups work. A removal that waits or fails, and so keeps the disk, is correct too.
    """
    cluster, uri = start_database(context)
    proxy = start_backup_proxy(cluster)
    new_processes = start_new_log_servers(context, cluster)
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    run_query(uri, INSERT_ORDERS)
    remaining_nodes = cluster.list_nodes(*SERVICE_ROLES)
    for name in cluster.list_nodes("log-server"):
        removal = cluster.run_command("node", "remove", name, timeout_seconds=40)
        if removal.exit_code != 0:
            require_condition(context.should_inject_fault, f"node remove: {removal}")
            break
        cluster.erase_node(name)
        remaining_nodes.remove(name)
    run_query(uri, INSERT_ORDERS)
    time.sleep(1)
    send_signal(new_processes, signal.SIGSTOP)
    kill_nodes_together(cluster, remaining_nodes)
    kill_processes(new_processes)
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    proxy.set_rules()
    require_equal("exit code of metadata restore", restore_metadata(cluster).exit_code, 0)
    for name in remaining_nodes:
        cluster.start_node(name)
    start_new_log_servers(context, cluster)
    rows, recovery = wait_for_query(uri, COUNT_ORDERS, 30), None
    if isinstance(rows, QueryFailure):
        recovery = cluster.run_command("branch", "recover", "shop/main", "--accept-data-loss")
        rows = wait_for_query(uri, COUNT_ORDERS, 30)
    assert_equal(f"acknowledged rows, with recovery=({recovery})", rows, [(3000,)])
    return f"recovery=({recovery})"


@define_case(timeout_seconds=280)
def check_replacement_of_log_disks_survives_the_loss_of_etcd(context):
    """Trigger: backups fail while a stopped branch starts and commits, and the log servers get empty disks as
    docs/deployment.md says. Then etcd is lost.

    Control: the backups work. A replacement that must wait for `branchline_log_degraded_epochs` is correct too.
    """
    cluster, _ = start_database(context)
    proxy = start_backup_proxy(cluster)
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    run_query(uri, INSERT_ORDERS)
    for name in cluster.list_nodes("log-server"):
        cluster.erase_node(name)
        cluster.start_node(name)
        time.sleep(5)
        if not wait_until(lambda: count_degraded_epochs(cluster) == 0, 45):
            require_condition(context.should_inject_fault, "epochs stay degraded for 45 s")
            break
    time.sleep(1)
    lose_and_restore_etcd(cluster)
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 30), [(2000,)])
