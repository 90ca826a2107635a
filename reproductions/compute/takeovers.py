"""Each way in which a server takes over, after each kind of change of the settings."""

from reproductions.endpoints.replicas import list_replicas
from reproductions.harness import assert_equal, define_case, require_condition, run_query, wait_until
from reproductions.support.databases import FAST_STORAGE_FLAGS, crash_server, retry_query, wait_for_standby

READ_SETTINGS = "SELECT name, setting FROM pg_settings"
# A promoted server keeps the values of its recovery, which have no effect on a primary.
RECOVERY_SETTINGS = (
    "primary_conninfo",
    "recovery_prefetch",
    "recovery_target_timeline",
    "max_standby_streaming_delay",
    "max_standby_archive_delay",
)


def change_reloadable_database_settings(cluster, _uri):
    cluster.require_command("database", "update", "shop", "--set", "timezone=Asia/Tokyo", "--set", "work_mem=9MB")


def change_reloadable_system_settings(_cluster, uri):
    run_query(uri, "ALTER SYSTEM SET wal_receiver_timeout = '7s'", "ALTER SYSTEM SET lock_timeout = '3s'")
    run_query(uri, "ALTER SYSTEM SET wal_receiver_status_interval = '4s'", "SELECT pg_reload_conf()")


def change_database_setting(cluster, _uri):
    cluster.require_command("database", "update", "shop", "--set", "track_commit_timestamp=on")


def change_system_setting(_cluster, uri):
    run_query(uri, "ALTER SYSTEM SET max_wal_senders = 7")


def keep_settings(_cluster, _uri):
    """A change discards a standby, so only this round is certain to promote one."""


CHANGES = (
    change_reloadable_database_settings,
    change_reloadable_system_settings,
    change_database_setting,
    change_system_setting,
    keep_settings,
)


def kill_host(cluster):
    compute = cluster.get_compute("shop")
    cluster.kill_node(compute["node"])
    cluster.wait_for_compute("shop", previous_pid=compute["pid"])
    cluster.start_node(compute["node"])


def read_settings(uri):
    rows = retry_query(uri, READ_SETTINGS, 40)
    require_condition(isinstance(rows, list), f"{READ_SETTINGS}: {rows}")
    return {name: value for name, value in rows if name not in ("port", *RECOVERY_SETTINGS)}


def assert_successors_equal_new_servers(context, wait_for_successor, take_over, *flags):
    """Trigger: the settings change before each takeover. Control: they do not."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 3)
    uri = cluster.create_database("shop", *flags)
    promotion_count = 0
    for change_settings in CHANGES:
        wait_for_successor(cluster)
        if context.should_inject_fault:
            change_settings(cluster, uri)
        take_over(cluster)
        actual = read_settings(uri)
        promotion_count += run_query(uri, "SELECT pg_last_wal_receive_lsn() IS NOT NULL") == [(True,)]
        cluster.require_command("database", "delete", "shop")
        cluster.require_command("database", "undelete", "shop")
        expected = read_settings(uri)
        names = [name for name in actual | expected if actual.get(name) != expected.get(name)]
        differences = {name: (actual.get(name), expected.get(name)) for name in names}
        assert_equal(f"successor's and new server's settings after {change_settings.__name__}", differences, {})
    require_condition(promotion_count, "each successor was a new server")
    return f"{promotion_count=}"


@define_case(timeout_seconds=240)
def check_replacement_has_settings_of_new_server(context):
    return assert_successors_equal_new_servers(
        context, lambda _: None, lambda cluster: cluster.require_command("swap", "shop")
    )


@define_case(timeout_seconds=240)
def check_successor_of_crashed_server_has_settings_of_new_server(context):
    return assert_successors_equal_new_servers(
        context, wait_for_standby, lambda cluster: crash_server(cluster, "shop"), "--standbys", 1
    )


@define_case(timeout_seconds=240)
def check_promoted_standby_has_settings_of_new_server(context):
    return assert_successors_equal_new_servers(context, wait_for_standby, kill_host, "--standbys", 1)


@define_case(timeout_seconds=240)
def check_promoted_replica_has_settings_of_new_server(context):
    def wait_for_replica(cluster):
        if not list_replicas(cluster):
            cluster.run_command("endpoint", "create", "shop", "reports", "--replicas", 1)
        is_serving = wait_until(lambda: any(replica["pid"] for replica in list_replicas(cluster)), 60)
        require_condition(is_serving, f"replicas={list_replicas(cluster)}")

    return assert_successors_equal_new_servers(context, wait_for_replica, kill_host)
