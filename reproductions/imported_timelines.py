"""The timeline history of an imported database that continues its source's archive (REP8)."""

from .harness import assert_equal, define_case, require_condition, run_query, try_query
from .operators_import import COUNT_ORDERS, INSERT_ORDERS, start_import, start_source
from .operators_support import (
    CLUSTER_FLAGS,
    StockServer,
    build_archive_flags,
    create_shared_directory,
    wait_for_archive,
)


@define_case(timeout_seconds=200)
def check_imported_database_keeps_timeline_history_of_promoted_source(context):
    """Trigger: the source was promoted between its base backup and the import. Control: before that base backup."""
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    flags = build_archive_flags(archive_directory)
    source = start_source(context, archive_mode="on", archive_command=flags[-1].split("=", 1)[1])
    backup = StockServer(context, 1)
    if context.should_inject_fault:
        backup.copy_base_backup(source.uri, "--wal-method=none")
    source.stop_server()
    (source.data_directory / "standby.signal").touch()
    run_query(source.start_server().uri, "SELECT pg_promote()", INSERT_ORDERS)
    if not context.should_inject_fault:
        backup.copy_base_backup(source.uri, "--wal-method=none")
    start_import(cluster, source.uri, *flags)
    source.stop_server()
    cluster.require_command("database", "cutover", "shop")
    uri = cluster.get_uri("shop")
    run_query(uri, INSERT_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory), "archiving has stopped")
    # A hot standby would pause at the higher max_connections of the imported server.
    backup.recover_from_archive(archive_directory, hot_standby="off")
    histories = {path.name: path.read_text() for path in sorted(archive_directory.glob("*.history"))}
    description = f"recovered rows ({backup.read_errors()}; {histories=})"
    assert_equal(description, try_query(backup.uri, COUNT_ORDERS), [(300,)])
