"""Commits that depend on records which the metadata backup lacks, and the loss of etcd afterwards."""

import signal
import time

from .backup_outages import FAILING_BACKUPS, lose_and_restore_etcd
from .harness import (
    FIRST_PROXY_PORT,
    SERVICE_ROLES,
    QueryFailure,
    assert_equal,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    send_signal,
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


def start_backup_proxy(cluster):
    clients = cluster.list_nodes("controller", "log-server")
    return cluster.start_proxy("http", "object-store-1", clients, is_permanent=True)


def start_new_log_servers(context, cluster):
    """Return their processes, or None if one does not become reachable.

    `cluster up` would rewrite the configuration file, and so bypass the proxy.
    """
    ports = {f"log-server-{4 + index}": FIRST_PROXY_PORT + 2 + 2 * index for index in range(3)}
    processes = [start_extra_node(context, cluster, "log-server", name, port, name) for name, port in ports.items()]

    def are_reachable():
        nodes = cluster.get_registered_nodes()
        return all(name in nodes and nodes[name]["reachable"] for name in ports)

    return processes if wait_until(are_reachable, 30) else None


@define_case(timeout_seconds=240)
def check_restored_etcd_waits_for_log_servers_that_its_backup_lacks(context):
    """Trigger: backups fail while three log servers are added and the old ones drain. A stopped branch starts and
    commits. Then etcd is lost, and after the restore the new servers start last.

    Control: the backups work. New servers that wait for the backup, a refused commit, and a branch that waits for
    the new servers, are correct.
    """
    cluster, _ = start_database(context)
    proxy = start_backup_proxy(cluster)
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    new_processes = start_new_log_servers(context, cluster)
    if new_processes is None:
        require_condition(context.should_inject_fault, "a new log server is unreachable after 30 s")
        assert_equal("rows while the new servers wait", try_query(uri, INSERT_ORDERS, COUNT_ORDERS), [(2000,)])
        drain = cluster.run_command("node", "drain", "log-server-1")
        assert_equal(f"exit code of a drain onto the waiting servers: {drain}", drain.exit_code, 3)
        proxy.set_rules()
        has_joined = wait_until(lambda: all(node["reachable"] for node in cluster.get_registered_nodes().values()), 60)
        assert_equal("the new servers are reachable after the outage", has_joined, True)
        return "the new servers waited for the backup"
    for name in cluster.list_nodes("log-server"):
        # It only selects the new servers, so it need not finish.
        cluster.run_command("node", "drain", name, timeout_seconds=3)
    result = try_query(uri, INSERT_ORDERS)
    if isinstance(result, QueryFailure):
        require_condition(context.should_inject_fault, f"result={result}")
        return f"result={result}"
    send_signal(new_processes, signal.SIGSTOP)
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    kill_processes(new_processes)
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    proxy.set_rules()
    require_equal("exit code of metadata restore", restore_metadata(cluster).exit_code, 0)
    for name in cluster.list_nodes(*SERVICE_ROLES):
        cluster.start_node(name)
    early_rows = wait_for_query(uri, COUNT_ORDERS, 10)
    require_condition(start_new_log_servers(context, cluster), "a new log server is unreachable after 30 s")
    rows = wait_for_query(uri, COUNT_ORDERS, 60)
    assert_equal(f"rows with all log servers, after early_rows={early_rows}", rows, [(2000,)])
    if not isinstance(early_rows, QueryFailure):
        assert_equal("rows without the new log servers", early_rows, [(2000,)])
    return f"early_rows={early_rows}"


@define_case(timeout_seconds=240)
def check_direct_commit_after_cutover_survives_the_loss_of_etcd(context):
    """Trigger: backups fail from just before a cutover, a client commits through `direct_uri`, and etcd is lost.

    Control: the backups work. A failed cutover, or a refused commit, is correct too.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    proxy = start_backup_proxy(cluster)
    start_import(cluster, source.uri)
    time.sleep(2)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    cutover = cluster.run_command("database", "cutover", "shop")
    result = try_query(cluster.get_compute("shop/main")["direct_uri"], INSERT_ORDERS)
    if result != "INSERT 0 1000":
        require_condition(context.should_inject_fault, f"cutover: {cutover}; result={result}")
        return f"cutover: {cutover}; result={result}"
    uri = cluster.get_uri("shop/main")
    lose_and_restore_etcd(cluster)
    rows = wait_for_query(uri, COUNT_ORDERS, 20)
    imports = cluster.require_command("database", "list-imports")
    assert_equal(f"acknowledged rows, with imports={imports}", rows, [(1100,)])
    return f"cutover: {cutover}"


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
