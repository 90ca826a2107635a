"""An archive that is enabled while the server of another branch is running."""

from reproductions.harness import assert_equal, assert_true, define_case, require_condition, run_query, wait_until
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.stock import create_shared_directory

SWITCH_SEGMENT = ("INSERT INTO orders VALUES (1)", "SELECT pg_walfile_name(pg_switch_wal() - 1)")


@define_case(timeout_seconds=240)
def check_archive_continues_after_move_to_server_that_predates_archive_mode(context):
    """Trigger: the target's server started before archive_mode was set. Control: it is swapped before the move."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    uri, archive_directory = cluster.get_uri("shop", "writes"), create_shared_directory(context)
    run_query(uri, "CREATE TABLE orders (id int)")
    cluster.require_command("branch", "create", "shop/next")
    run_query(cluster.get_uri("shop/next"), "SELECT 1")
    command = f"archive_command=cp %p {archive_directory}/%f"
    cluster.require_command("database", "update", "shop", "--set", "archive_mode=on", "--set", command)
    cluster.require_command("swap", "shop")
    [(name,)] = run_query(uri, *SWITCH_SEGMENT)
    require_condition(wait_until((archive_directory / name).exists, 60), f"{name} is not archived before the move")
    if not context.should_inject_fault:
        cluster.require_command("swap", "shop/next")
    output = cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "next")
    [(name,)] = run_query(uri, *SWITCH_SEGMENT)
    is_archived = wait_until((archive_directory / name).exists, 30)
    archive_mode = run_query(uri, "SHOW archive_mode")
    assert_true(is_archived, f"{name} is not archived after 30 s; {archive_mode=} {output=}")


@define_case(timeout_seconds=150)
def check_move_to_branch_without_archive_mode_reports_end_of_archive(context):
    """Trigger: ALTER SYSTEM enabled the archive after the target's fork, so no swap helps. Control: before the fork."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", "--set", "archive_command=true")
    cluster.require_command("branch", "create", "shop/earlier")
    run_query(uri, "ALTER SYSTEM SET archive_mode = on")
    cluster.require_command("swap", "shop")
    cluster.require_command("branch", "create", "shop/later")
    name = "earlier" if context.should_inject_fault else "later"
    left_behind = cluster.require_command("endpoint", "set", "shop", "writes", "--branch", name)["left_behind"]
    has_warning = "WAL archive ends" in left_behind.get("warning", "")
    assert_equal(f"a warning is in {left_behind}", has_warning, context.should_inject_fault)
