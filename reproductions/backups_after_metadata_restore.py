"""Base backups of an archiving database after `metadata restore`, or after another cause of an alias."""

from .backup_outages import FAILING_BACKUPS, lose_and_restore_etcd
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    start_thread,
    try_query,
    wait_until,
)
from .operators import COUNT_ORDERS, INSERT_ORDERS, start_archiving_database, start_test_branch
from .operators_support import (
    CLUSTER_FLAGS,
    StockServer,
    build_archive_flags,
    create_shared_directory,
    wait_for_archive,
    wait_for_query,
)

RUN_BACKUP = ("SELECT pg_backup_start('test', true)", "SELECT lsn IS NOT NULL FROM pg_backup_stop()")
ARCHIVER_QUERY = "SELECT last_archived_wal, last_failed_wal FROM pg_stat_archiver"


@define_case(timeout_seconds=300)
def check_base_backup_ends_beside_refused_history_file_of_lost_timeline(context):
    """Trigger: the restored backup of etcd lacks an alias and a swap, so the command refuses the alias's history file.

    Control: the backup has them.
    """
    cluster, archive_directory, uri = start_archiving_database(context)
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    require_condition(wait_for_archive(uri, archive_directory), "archiving has not begun")
    # A pending history file delays the alias with which `writes` returns.
    archive_directory.chmod(0o555)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "writes")
    require_condition(wait_until(lambda: run_query(uri, ARCHIVER_QUERY)[0][1], 30), "no file was refused")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    # A login to a new branch waits until the backup has it, and so all earlier changes.
    start_test_branch(cluster, "test")
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    archive_directory.chmod(0o777)
    require_condition(wait_for_archive(uri, archive_directory), "archiving has not resumed")
    cluster.require_command("swap", "shop")
    require_condition(wait_for_archive(uri, archive_directory), "archiving has stopped after the swap")
    if not context.should_inject_fault:
        start_test_branch(cluster, "control")
    lose_and_restore_etcd(cluster)
    wait_for_query(uri, COUNT_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory, 90), "archiving has stopped after metadata restore")
    result = try_query(uri, *RUN_BACKUP, timeout_seconds=60)
    archiver = run_query(uri, ARCHIVER_QUERY)
    assert_true(result == [(True,)], f"pg_backup_stop: {result}; last archived and last failed file: {archiver}")


def assert_backup_recovers_from_new_archive(context, cluster, uri):
    """Change the archive's destination, take a base backup, swap the server, and recover the backup."""
    archive_directory = create_shared_directory(context)
    cluster.require_command("database", "update", "shop", *build_archive_flags(archive_directory))
    has_new_command = wait_until(lambda: str(archive_directory) in run_query(uri, "SHOW archive_command")[0][0], 30)
    require_condition(has_new_command and wait_for_archive(uri, archive_directory), "the new archive gets no segment")
    assert_new_backup_recovers_after_swap(context, cluster, uri, archive_directory)


def assert_new_backup_recovers_after_swap(context, cluster, uri, archive_directory):
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    cluster.require_command("swap", "shop")
    expected_rows = run_query(uri, INSERT_ORDERS, COUNT_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory), "archiving has stopped after the swap")
    assert_true(backup.recover_from_archive(archive_directory), f"recovery failed: {backup.read_errors()}")
    names = sorted(path.name for path in archive_directory.glob("*.history"))
    assert_equal(f"recovered rows with history files {names}", try_query(backup.uri, COUNT_ORDERS), expected_rows)


@define_case(timeout_seconds=200)
def check_new_archive_is_complete_after_metadata_restore(context):
    """Trigger: `metadata restore` precedes a change of the archive's destination. Control: it does not."""
    cluster, archive_directory, uri = start_archiving_database(context)
    if context.should_inject_fault:
        start_test_branch(cluster, "test")
        lose_and_restore_etcd(cluster)
        wait_for_query(uri, COUNT_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory, 90), "the first archive gets no segment")
    assert_backup_recovers_from_new_archive(context, cluster, uri)


@define_case(timeout_seconds=200)
def check_new_archive_is_complete_after_writes_returns(context):
    """Trigger: `writes` returns to main before a change of the archive's destination. Control: it stays on the restore."""
    cluster, archive_directory, uri = start_archiving_database(context)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "writes")
    require_condition(wait_for_archive(uri, archive_directory), "the restored branch archives no segment")
    if context.should_inject_fault:
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
        require_condition(wait_for_archive(uri, archive_directory), "main archives no segment")
    assert_backup_recovers_from_new_archive(context, cluster, uri)


@define_case(timeout_seconds=200)
def check_new_backup_recovers_after_deletion_of_older_history_files(context):
    """Trigger: `writes` returns to main before the archive's history files are deleted. Control: it stays on the restore."""
    cluster, archive_directory, uri = start_archiving_database(context)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "writes")
    require_condition(wait_for_archive(uri, archive_directory), "the restored branch archives no segment")
    if context.should_inject_fault:
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
        require_condition(wait_for_archive(uri, archive_directory), "main archives no segment")
    for path in archive_directory.glob("*.history"):
        path.unlink()
    assert_new_backup_recovers_after_swap(context, cluster, uri, archive_directory)


@define_case(timeout_seconds=200)
def check_base_backup_ends_while_archiver_is_never_idle(context):
    """Trigger: writes keep the archiver a few segments behind. Control: they stop once the backup has begun."""
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    *flags, command = build_archive_flags(archive_directory)
    uri = cluster.create_database("shop", *flags, command.replace("archive_command=", "archive_command=sleep 0.5; "))
    pending_paths = []

    def add_segment(connection):
        pending_paths[:] = [path for path in pending_paths if not path.exists()]
        if len(pending_paths) < 8:
            connection.execute("SELECT pg_logical_emit_message(false, 'test', '')")
            [(name,)] = connection.execute("SELECT pg_walfile_name(pg_switch_wal() - 1)")
            pending_paths.append(archive_directory / name)

    clients = context.start_clients(uri, [add_segment], 0.02)
    require_condition(wait_until(lambda: len(pending_paths) == 8, 30), "the archiver has no backlog")
    backup = start_thread(run_query, uri, *RUN_BACKUP)
    if not context.should_inject_fault:
        clients.stop_threads()
    wait_until(lambda: backup.done() or len(list(archive_directory.iterdir())) > 80, 150)
    assert_true(backup.done(), f"pg_backup_stop still waits, with {run_query(uri, ARCHIVER_QUERY)} archived and failed")
