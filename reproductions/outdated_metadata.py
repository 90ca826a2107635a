"""What a metadata backup or an old etcd lacks: archived WAL, protections, revocations and revisions."""

import itertools
import json
import signal
import time

from .backup_outages import FAILING_BACKUPS, lose_and_restore_etcd, start_database_with_proxy
from .cluster_identity import ROLLBACK_TEXT, assert_start_is_refused, commit_in_new_epoch, read_node_log
from .harness import (
    SERVICE_ROLES,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)
from .infrastructure import FAST_ARCHIVING
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_import import start_import, start_source
from .operators_known import copy_node_directories, start_database
from .operators_support import (
    CLUSTER_FLAGS,
    erase_nodes_together,
    kill_nodes_together,
    restore_metadata,
    wait_for_query,
)
from .unsaved_metadata import start_backup_proxy


def insert_and_archive(cluster, uri):
    """Insert 1,000 rows, and wait until the bucket has their WAL. Only one branch may have the greatest LSN."""
    run_query(uri, INSERT_ORDERS)
    [(lsn,)] = run_query(uri, "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint")

    def is_archived():
        paths = cluster.get_data_directory("object-store-1").rglob("wal/" + "?" * 16 + "-" + "?" * 16)
        return any(int(path.name[:16], 16) >= lsn for path in paths)

    require_condition(wait_until(is_archived, 60), f"the WAL up to lsn={lsn} was not archived")


@define_case(timeout_seconds=300)
def check_branch_recover_keeps_archived_wal_that_the_backup_lacks(context):
    """A branch commits on two servers in turn, and its WAL is archived. Then every disk but the bucket is lost.

    Trigger: backups fail from before those commits. Control: they work.
    """
    cluster, uri = start_database(context, settings=FAST_ARCHIVING)
    proxy = start_backup_proxy(cluster)
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    commit_in_new_epoch(cluster, uri)
    [(earlier_lsn,)] = run_query(uri, "SELECT pg_current_wal_flush_lsn()::text")
    insert_and_archive(cluster, uri)
    erase_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    proxy.set_rules()
    require_equal("exit code of metadata restore", restore_metadata(cluster).exit_code, 0)
    cluster.require_command("cluster", "up")
    cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    assert_equal("rows after the recovery", wait_for_query(uri, COUNT_ORDERS, 60), [(3000,)])
    insert_and_archive(cluster, uri)
    cluster.require_command("branch", "create", "shop/earlier", "--at-lsn", earlier_lsn)
    assert_equal(
        "rows at the earlier LSN", wait_for_query(cluster.get_uri("shop/earlier"), COUNT_ORDERS, 60), [(2000,)]
    )
    lose_and_restore_etcd(cluster)
    assert_equal("rows after a second restore", wait_for_query(uri, COUNT_ORDERS, 60), [(4000,)])


@define_case(timeout_seconds=240)
def check_protections_and_revocations_succeed_only_with_a_backup(context):
    """Trigger: backups fail while each command runs that protects data or revokes access. Control: they work."""
    cluster, uri, proxy = start_database_with_proxy(context)
    cluster.require_command("token", "create", "client", "--scope", "read")
    for name in ("child", "deleted"):
        cluster.require_command("branch", "create", f"shop/{name}")
    cluster.require_command("branch", "delete", "shop/deleted")
    rules_path = cluster.directory / "rules"
    rules_path.write_text("host all all 127.0.0.0/8 scram-sha-256\n")
    commands = [
        ("branch", "protect", "shop/child"),
        ("branch", "undelete", "shop/deleted"),
        ("database", "update", "shop", "--retention", "60d"),
        ("database", "rotate-password", "shop"),
        ("database", "access-rules", "shop", "--file", rules_path),
        ("token", "delete", "client"),
    ]
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    futures = [start_thread(cluster.run_command, *command) for command in commands]
    for command, result in zip(commands, [future.result() for future in futures], strict=True):
        has_reported = result.exit_code == 1 and "the change is in effect" in str(result)
        assert_true(has_reported if context.should_inject_fault else result.exit_code == 0, f"{command}: {result}")
    assert_true(isinstance(wait_for_query(uri, COUNT_ORDERS, 1), QueryFailure), "the old password still works")
    assert_equal("tokens", cluster.require_command("token", "list"), [])


@define_case(timeout_seconds=240)
def check_branch_that_an_endpoint_kept_does_not_expire_after_the_loss_of_etcd(context):
    """`reads` moves to a branch with a TTL, which commits after its expiry. Then etcd is lost.

    Trigger: backups fail from before the move. Control: they work.
    """
    cluster, _, proxy = start_database_with_proxy(context)
    cluster.require_command("branch", "create", "shop/child", "--ttl", "40s")
    expiry_time = time.time() + 40
    uri = cluster.get_uri("shop/child")
    run_query(uri, COUNT_ORDERS)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "child")
    time.sleep(max(0, expiry_time - time.time()))
    run_query(uri, INSERT_ORDERS)
    lose_and_restore_etcd(cluster)
    cluster.require_command("gc", "shop")  # It deletes expired branches.
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=240)
def check_current_etcd_returns_after_a_new_gateway_used_an_old_one(context):
    """etcd runs on an old disk for a moment, and then gets its current one back.

    Trigger: a gateway with an empty disk starts on the old one. Control: no node does.
    """
    cluster, uri = start_database(context)
    install_old_disk = copy_node_directories(context, cluster, ["etcd-1"])
    commit_in_new_epoch(cluster, uri)
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    install_current_disk = copy_node_directories(context, cluster, ["etcd-1"])
    cluster.kill_node("etcd-1")
    cluster.erase_node("gateway-1")
    install_old_disk()
    cluster.start_node("etcd-1")
    position_path = cluster.get_data_directory("gateway-1") / "etcd-position"
    if context.should_inject_fault:
        cluster.start_node("gateway-1")
        require_condition(wait_until(lambda: position_path.exists() and position_path.read_text(), 30), "no position")
        cluster.kill_node("gateway-1")
    cluster.kill_node("etcd-1")
    install_current_disk()
    cluster.start_node("etcd-1")
    if context.should_inject_fault:
        assert_start_is_refused(cluster, "gateway-1", "delete etcd-position")
        position_path.unlink()
    cluster.require_command("cluster", "up")
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=240)
def check_paused_nodes_refuse_old_etcd_that_a_new_controller_used(context):
    """Backups fail, all nodes pause, and a controller with an empty disk serves commands before they resume.

    Trigger: etcd has a disk from before a new epoch. Control: it keeps its disk.
    """
    cluster, uri, proxy = start_database_with_proxy(context)
    proxy.set_rules(FAILING_BACKUPS)
    time.sleep(1)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    commit_in_new_epoch(cluster, uri)
    erase_nodes_together(cluster, cluster.list_nodes("controller"))
    processes = cluster.list_processes(*cluster.list_nodes("log-server", "page-server", "compute-agent", "gateway"))
    send_signal(processes, signal.SIGSTOP)
    context.callback(send_signal, processes, signal.SIGCONT)
    cluster.kill_node("etcd-1")
    if context.should_inject_fault:
        roll_back_etcd()
    cluster.start_node("etcd-1")
    cluster.start_node("controller-1")
    for index in range(60):
        cluster.require_command("token", "create", f"client-{index}", "--scope", "read")
    send_signal(processes, signal.SIGCONT)
    if context.should_inject_fault:
        has_reported = wait_until(lambda: ROLLBACK_TEXT in read_node_log(cluster, "log-server-1"), 60)
        assert_true(has_reported, "the log server accepts the old etcd")
        lose_and_restore_etcd(cluster)
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=300)
def check_old_etcd_is_refused_after_a_paused_controller_ran_alone(context):
    """Backups fail, and one of two controllers pauses for over 10 s. It resumes alone, and serves commands.

    Trigger: etcd has a disk from the beginning of the pause. Control: it keeps its disk.
    """
    cluster, uri = start_database(context, cluster_flags=("--controllers", "2"))
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    proxy.set_rules(FAILING_BACKUPS)
    processes = cluster.list_processes("controller-2")
    send_signal(processes, signal.SIGSTOP)
    context.callback(send_signal, processes, signal.SIGCONT)
    time.sleep(1)
    roll_back_etcd = copy_node_directories(context, cluster, ["etcd-1"])
    time.sleep(10)
    commit_in_new_epoch(cluster, uri)
    kill_nodes_together(cluster, set(cluster.list_nodes("etcd", *SERVICE_ROLES)) - {"controller-2"})
    if context.should_inject_fault:
        roll_back_etcd()
    cluster.start_node("etcd-1")
    send_signal(processes, signal.SIGCONT)

    def read_revision(name):
        return json.loads((cluster.get_data_directory(name) / "etcd-position").read_text())["revision"]

    known_revision, indexes = max(map(read_revision, cluster.list_nodes(*SERVICE_ROLES))), itertools.count()
    while read_revision("controller-2") <= known_revision:
        result = cluster.run_command("token", "create", f"client-{next(indexes)}", "--scope", "read")
        if result.exit_code != 0:
            break  # The controller can notice the rollback by itself, from a response that arrived during its pause.
    else:
        result = cluster.run_command("cluster", "up")
    if result.exit_code != 0:
        assert_true(context.should_inject_fault and ROLLBACK_TEXT in str(result.value), f"last command: {result}")
        lose_and_restore_etcd(cluster)
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])
    return f"token_count={next(indexes)}"


@define_case(timeout_seconds=300)
def check_import_can_be_repeated_when_only_the_bucket_is_left(context):
    """An import follows its source, and etcd is lost.

    Trigger: the nodes' disks are lost too, so the operator repeats the import. Control: they survive, and it continues.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    start_import(cluster, source.uri)
    cluster.require_command("token", "create", "client", "--scope", "read")
    cluster.require_command("token", "delete", "client")  # It waits for a metadata backup.
    run_query(source.uri, INSERT_ORDERS)
    if context.should_inject_fault:
        erase_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    lose_and_restore_etcd(cluster)
    if context.should_inject_fault:
        cluster.require_command("database", "cancel-import", "shop")
        start_import(cluster, source.uri)
    cutover = cluster.run_command("database", "cutover", "shop")
    assert_equal(f"exit code of the cutover: {cutover}", cutover.exit_code, 0)
    assert_equal("rows", wait_for_query(cluster.get_uri("shop/main"), COUNT_ORDERS, 60), [(1100,)])


@define_case(timeout_seconds=300)
def check_password_rotation_can_be_repeated_after_the_loss_of_etcd(context):
    """Trigger: backups fail during a rotation, etcd is lost, and the operator rotates again. Control: they work."""
    cluster, first_uri, proxy = start_database_with_proxy(context)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    with cluster.start_command("database", "rotate-password", "shop") as rotation:
        is_rotated = wait_until(lambda: isinstance(try_query(first_uri, COUNT_ORDERS), QueryFailure), 60)
        rotation.kill()
    require_condition(is_rotated, "the first password still works")
    second_uri = cluster.get_uri("shop/main")
    lose_and_restore_etcd(cluster)
    require_condition(wait_until(lambda: cluster.get_compute("shop/main"), 60), "the server has not started")
    cluster.require_command("database", "rotate-password", "shop")
    assert_equal(
        "rows with the last password", wait_for_query(cluster.get_uri("shop/main"), COUNT_ORDERS, 60), [(1000,)]
    )
    for uri in (first_uri, second_uri):
        result = try_query(uri, COUNT_ORDERS)
        assert_true("password authentication failed" in str(result), f"result with an earlier password: {result}")
