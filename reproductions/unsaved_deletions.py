"""Deletions that the metadata backup lacks, and the loss of etcd afterwards."""

from .backup_outages import FAILING_BACKUPS, lose_and_restore_etcd
from .harness import assert_true, define_case, require_condition, start_thread, wait_until
from .operators_import import start_import, start_source
from .operators_support import CLUSTER_FLAGS


@define_case(timeout_seconds=300)
def check_confirmed_deletions_survive_the_loss_of_etcd(context):
    """Trigger: backups fail while a branch, a database and an import are deleted. Then etcd is lost.

    Control: the backups work. With the trigger, a command that reports the missing backup is correct too.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    for name in ("tests", "other"):
        cluster.create_database(name)
    cluster.require_command("branch", "create", "tests/child")
    start_import(cluster, source.uri)
    cluster.require_command("gc", "tests")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    commands = {
        "child": ("branch", "delete", "tests/child"),
        "other": ("database", "delete", "other"),
        "shop": ("database", "cancel-import", "shop"),
    }
    futures = {name: start_thread(cluster.run_command, *command) for name, command in commands.items()}
    results = {name: future.result() for name, future in futures.items()}
    lose_and_restore_etcd(cluster)
    listings = [("branch", "list", "tests"), ("database", "list"), ("database", "list-imports")]
    names = {entry["name"] for listing in listings for entry in cluster.require_command(*listing)}
    for name, result in results.items():
        has_reported = context.should_inject_fault and result.exit_code == 1 and "backup lacks it" in str(result)
        assert_true(has_reported or (result.exit_code == 0 and name not in names), f"{name}: {result}; {names=}")


@define_case(timeout_seconds=300)
def check_branch_deletion_reports_its_effect_after_database_deletion(context):
    """`database delete` follows a branch's deletion. Trigger: backups fail for 23 s. Control: they work."""
    cluster = context.start_cluster("--object-latency", "none")
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/child")
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    branch_deletion = start_thread(cluster.run_command, "branch", "delete", "shop/child")
    is_deleted = wait_until(lambda: len(cluster.require_command("branch", "list", "shop")) == 1, 60)
    require_condition(is_deleted, "the branch is still listed")
    database_deletion = start_thread(cluster.run_command, "database", "delete", "shop")
    wait_until(branch_deletion.done, 23)
    proxy.set_rules()
    database_deletion.result()
    result = branch_deletion.result()
    assert_true(result.exit_code == 0 or "backup lacks" in str(result), f"branch delete: {result}")
