"""Commits that an old metadata backup, an old etcd or a copy of the bucket does not have."""

import re
import shutil
import signal
import time
from urllib.request import urlopen

from .backup_outages import FAILING_BACKUPS, lose_and_restore_etcd, start_database_with_proxy
from .cluster_identity import commit_in_new_epoch, read_node_log
from .consensus_nodes import start_replacement_node
from .harness import (
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    is_running,
    require_condition,
    require_equal,
    run_query,
    send_signal,
    try_query,
    wait_until,
)
from .infrastructure import FAST_ARCHIVING, try_restart_node
from .infrastructure_support import replace_configuration
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_known import assert_rows_or_error, copy_node_directories, start_database
from .operators_support import erase_nodes_together, kill_nodes_together, restore_metadata, wait_for_query
from .unsaved_metadata import start_backup_proxy

# Only a full segment of a journal is recycled.
FILL_JOURNAL_SEGMENTS = (
    "SELECT count(pg_logical_emit_message(true, 'test', repeat('x', 1 << 20))) FROM generate_series(1, 14)"
)
JOURNAL_SEGMENT_BYTES = 8 << 20


def get_journal_bytes(node):
    with urlopen(f"http://127.0.0.1:{node['control_port']}/metrics", timeout=20) as response:
        return float(re.search(r"(?m)^branchline_log_journal_bytes (\S+)", response.read().decode())[1])


def count_archived_branches(cluster):
    return len(list(cluster.get_data_directory("object-store-1").rglob("wal")))


@define_case(timeout_seconds=200)
def check_restore_finds_archived_wal_that_its_backup_lacks(context):
    """Trigger: backups fail while a stopped branch starts, commits and stops, and its WAL is archived. Then every disk
    but the bucket is lost.

    Control: the backups work. A restore that fails, or a branch that waits for an operator, is correct too.
    """
    cluster, _ = start_database(context, settings={"controller.idle_timeout_seconds": 2, **FAST_ARCHIVING})
    proxy = start_backup_proxy(cluster)
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    run_query(uri, INSERT_ORDERS)
    require_condition(wait_until(lambda: not cluster.get_compute("shop/child"), 40), "the child has not stopped")
    require_condition(wait_until(lambda: count_archived_branches(cluster) == 2, 40), "the child has no archived WAL")
    time.sleep(5)
    erase_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    proxy.set_rules()
    restore = restore_metadata(cluster)
    if restore.exit_code != 0:
        require_condition(context.should_inject_fault, f"metadata restore: {restore}")
        return f"metadata restore: {restore}"
    cluster.require_command("cluster", "up")
    return assert_rows_or_error(uri, 2000)


@define_case(timeout_seconds=200)
def check_direct_read_write_transaction_survives_the_loss_of_etcd(context):
    """Trigger: backups fail while `restore --route reads` runs, and a client of its `direct_uri` sends BEGIN READ WRITE,
    as drivers do when their read-only option is false. Then etcd is lost.

    Control: the backups work. A refused commit is correct too.
    """
    cluster, _, proxy = start_database_with_proxy(context)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    branch = cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "reads")
    uri = cluster.get_uri("shop/restored")
    result = try_query(branch["compute"]["direct_uri"], "BEGIN READ WRITE", INSERT_ORDERS, "COMMIT", timeout_seconds=10)
    if result != "COMMIT":
        require_condition(context.should_inject_fault, f"result={result}")
        return f"result={result}"
    lose_and_restore_etcd(cluster)
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 15), [(2000,)])


@define_case(timeout_seconds=200)
def check_old_etcd_is_refused_after_a_new_controller_ran_alone(context):
    """Backups fail, and etcd gets a disk from that time. A controller with an empty disk starts first.

    Trigger: it serves commands before the other nodes start. Control: the log servers start before it. Nodes that
    refuse to start are correct.
    """
    cluster, uri, proxy = start_database_with_proxy(context)
    proxy.set_rules(FAILING_BACKUPS)
    time.sleep(1)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    commit_in_new_epoch(cluster, uri)
    kill_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    erase_nodes_together(cluster, cluster.list_nodes("controller"))
    roll_back_etcd()
    cluster.start_node("etcd-1")
    if not context.should_inject_fault:
        cluster.run_command("cluster", "start-node", "log-server-1")
    elif cluster.run_command("cluster", "start-node", "controller-1").exit_code == 0:
        for index in range(20):
            cluster.run_command("token", "create", f"client-{index}", "--scope", "read")
    start = cluster.run_command("cluster", "up")
    if start.exit_code != 0:
        assert_true("gone back in time" in str(start.value), f"cluster up: {start}")
        return f"cluster up: {start}"
    return assert_rows_or_error(uri, 2000)


@define_case(timeout_seconds=180)
def check_rebooted_host_does_not_end_its_paused_replacement(context):
    """An agent's host loses power, a new host takes its name, and the old host boots.

    Trigger: the new agent is paused meanwhile. Control: it runs.
    """
    cluster, uri = start_database(context, cluster_flags=("--compute-agents", "1"))
    cluster.kill_node("compute-agent-1")
    replacement = start_replacement_node(context, cluster, "compute-agent-1")
    require_equal("insert on the replacement", wait_for_query(uri, INSERT_ORDERS, 60), "INSERT 0 1000")
    if context.should_inject_fault:
        send_signal([replacement], signal.SIGSTOP)
    cluster.run_command("cluster", "start-node", "compute-agent-1")
    send_signal([replacement], signal.SIGCONT)
    has_exited = wait_until(lambda: not is_running(replacement), 5)
    is_locked_out = (cluster.directory / "nodes" / "replacement" / "replaced").exists()
    assert_true(not has_exited, f"the new host's agent: {has_exited=} {is_locked_out=}")


@define_case(timeout_seconds=200)
def check_protected_branch_does_not_expire_after_the_loss_of_etcd(context):
    """Trigger: backups fail while a branch with a TTL is protected and commits. Then etcd is lost.

    Control: the backups work. A `branch protect` that fails is correct too.
    """
    cluster, _, proxy = start_database_with_proxy(context)
    cluster.require_command("branch", "create", "shop/child", "--ttl", "15s")
    uri = cluster.get_uri("shop/child")
    run_query(uri, COUNT_ORDERS)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    protection = cluster.run_command("branch", "protect", "shop/child")
    if protection.exit_code != 0:
        require_condition(context.should_inject_fault, f"branch protect: {protection}")
        return f"branch protect: {protection}"
    time.sleep(16)
    run_query(uri, INSERT_ORDERS)
    lose_and_restore_etcd(cluster)
    wait_until(lambda: cluster.run_command("branch", "show", "shop/child").exit_code != 0, 10)
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 15), [(2000,)])


@define_case(timeout_seconds=200)
def check_log_servers_with_copy_of_the_bucket_lose_no_commit(context):
    """Trigger: the log servers run with the name of a copy of the bucket while a client commits, and then with their own.

    Control: they have their own throughout. A log server that refuses to start is correct too.
    """
    cluster, uri = start_database(context, settings=FAST_ARCHIVING)
    other_uri = cluster.create_database("other")
    cluster.require_command("cluster", "down")
    buckets = cluster.get_data_directory("object-store-1") / "objects"
    shutil.copytree(buckets / "branchline", buckets / "staging")
    cluster.require_command("cluster", "up")
    bucket = "staging" if context.should_inject_fault else "branchline"
    configuration = replace_configuration(cluster, 'bucket = "branchline"', f'bucket = "{bucket}"')
    for name in cluster.list_nodes("log-server"):
        try_restart_node(cluster, name, configuration)
    result = wait_for_query(uri, COUNT_ORDERS, 20)
    if result == [(1000,)]:
        result = try_query(uri, INSERT_ORDERS)
    require_condition(context.should_inject_fault or result == "INSERT 0 1000", f"result={result}")
    try_query(other_uri, FILL_JOURNAL_SEGMENTS)

    def has_settled(name):
        node = cluster.get_registered_nodes()[name]
        is_refused = not node["reachable"] or "cannot reach the object store" in node["faults"]
        return is_refused or get_journal_bytes(cluster.nodes[name]) <= JOURNAL_SEGMENT_BYTES

    has_all_settled = wait_until(lambda: all(map(has_settled, cluster.list_nodes("log-server"))), 60)
    require_condition(has_all_settled, "a log server has neither recycled its journal nor refused the bucket")
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    cluster.require_command("cluster", "up")
    expected_count = 2000 if result == "INSERT 0 1000" else 1000
    rows = wait_for_query(uri, COUNT_ORDERS, 30)
    log_text = "".join(read_node_log(cluster, name) for name in cluster.list_nodes("page-server", "compute-agent"))
    missing_objects = set(re.findall(r"/wal/\S+ is missing", log_text))
    assert_equal(f"rows with the correct configuration, with {missing_objects=}", rows, [(expected_count,)])
