"""Base backups of an archiving database after `metadata restore`."""

from .backup_outages import FAILING_BACKUPS, lose_and_restore_etcd
from .harness import assert_true, define_case, require_condition, run_query, try_query, wait_until
from .operators import COUNT_ORDERS, start_archiving_database, start_test_branch
from .operators_support import wait_for_archive, wait_for_query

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
