"""The settings with which a swap's replacement started as a standby."""

from reproductions.harness import assert_equal, define_case, run_query, try_query
from reproductions.support.databases import CLUSTER_FLAGS


@define_case(timeout_seconds=200)
def check_alter_system_resets_standby_setting_after_swap(context):
    """Base backups pass these settings to stock replicas. Trigger: a swap precedes the changes. Control: none does."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(
        uri, "ALTER SYSTEM SET max_standby_streaming_delay = '5min'", "ALTER SYSTEM SET restore_command = 'false'"
    )
    if context.should_inject_fault:
        cluster.require_command("swap", "shop")
    for change in (
        "SET max_standby_streaming_delay = '6min'",
        "RESET max_standby_streaming_delay",
        "RESET restore_command",
        "RESET ALL",
    ):
        assert_equal(change, try_query(uri, f"ALTER SYSTEM {change}"), "ALTER SYSTEM")
