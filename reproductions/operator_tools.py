"""Retention changes, gc, imports, WAL archives and `metadata restore`, used as the manual describes them."""

import time

from .harness import (
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    format_time,
    kill_processes,
    require_condition,
    run_query,
    wait_until,
)
from .operators_support import (
    CLUSTER_FLAGS,
    StockServer,
    build_archive_flags,
    create_shared_directory,
    erase_nodes_together,
    restore_metadata,
    start_program,
    wait_for_archive,
)

CREATE_ORDERS = "CREATE TABLE orders (id int)"
COUNT_ORDERS = "SELECT count(*) FROM orders"
INSERT_ORDERS = "INSERT INTO orders SELECT generate_series(1, 100)"


def insert_wal_objects(cluster, uri, object_count):
    """Each gc makes the log servers upload an object with the WAL so far."""
    for _ in range(object_count):
        run_query(uri, INSERT_ORDERS)
        cluster.require_command("gc", "shop")


def crash_server(cluster):
    compute = cluster.get_compute("shop")
    kill_processes(cluster.list_server_processes(compute))
    cluster.wait_for_compute("shop", compute["pid"])


def assert_backup_recovers(backup, archive_directory, uri):
    has_recovered = backup.recover_from_archive(archive_directory, hot_standby="off")
    assert_true(has_recovered, f"stock recovery failed: {backup.read_errors()}")
    assert_equal("rows after stock recovery", run_query(backup.uri, COUNT_ORDERS), run_query(uri, COUNT_ORDERS))


@define_case(timeout_seconds=150)
def check_gc_succeeds_after_import(context):
    """Trigger: the source commits between the copy and the cutover. Control: the retention has passed since then."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), StockServer(context).create_data_directory().start_server()
    retention = "30d" if context.should_inject_fault else "1s"
    cluster.require_command("database", "import", "shop", "--from", source.uri, "--retention", retention)
    run_query(source.uri, CREATE_ORDERS, "INSERT INTO orders SELECT generate_series(1, 600000)")
    cluster.require_command("database", "cutover", "shop")
    time.sleep(3)
    for _ in range(3):
        run_query(cluster.get_uri("shop"), INSERT_ORDERS)
        result = cluster.run_command("gc", "shop")
        assert_true(result.exit_code == 0, f"gc with retention={retention}: {result}")


@define_case(timeout_seconds=150)
def check_gc_succeeds_after_retention_is_lengthened(context):
    """Trigger: the retention grows, but stays below the database's age. Control: it does not change."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri, creation_time = cluster.create_database("shop", "--retention", "1s"), time.time()
    run_query(uri, CREATE_ORDERS)
    for _ in range(10):
        insert_wal_objects(cluster, uri, 1)
        time.sleep(1.5)
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--retention", f"{int(time.time() - creation_time) - 4}s")
    result = cluster.run_command("gc", "shop")
    assert_true(result.exit_code == 0, f"gc: {result}")


@define_case(timeout_seconds=200)
def check_base_backup_recovers_after_restore_in_segment_older_than_retention(context):
    """Trigger: the fork is inside the retention, but its WAL segment began before the retention.

    Control: the retention is 30 days.
    """
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    retention_seconds = 20
    retention = f"{retention_seconds}s" if context.should_inject_fault else "30d"
    cluster.create_database("shop", "--retention", retention, *build_archive_flags(archive_directory))
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, CREATE_ORDERS)
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    insert_wal_objects(cluster, uri, 3)
    time.sleep(retention_seconds + 3)
    run_query(uri, INSERT_ORDERS)
    target = format_time(time.time())
    run_query(uri, "DELETE FROM orders")
    require_condition(wait_for_archive(uri, archive_directory), "archive_command did not receive the mistake")
    cluster.require_command("gc", "shop")
    cluster.require_command("restore", "shop", "--at", target, "--route", "writes")
    run_query(uri, INSERT_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory), "archive_command did not receive the last segment")
    assert_backup_recovers(backup, archive_directory, uri)


@define_case(timeout_seconds=150)
def check_wal_receiver_keeps_segment_older_than_retention(context):
    """Trigger: pg_receivewal without a slot reconnects after a crash, in a segment that began before the retention.

    Control: the retention is 30 days.
    """
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    uri = cluster.create_database("shop", "--retention", "1s" if context.should_inject_fault else "30d")
    run_query(uri, CREATE_ORDERS)
    backup = StockServer(context).copy_base_backup(uri)
    start_program(context, "pg_receivewal", "--dbname", uri, "--directory", archive_directory)
    require_condition(wait_until(lambda: any(archive_directory.iterdir()), 30), "pg_receivewal received no WAL")
    for _ in range(4):
        insert_wal_objects(cluster, uri, 1)
        time.sleep(2)
    crash_server(cluster)
    require_condition(wait_for_archive(uri, archive_directory), "pg_receivewal did not receive the last segment")
    assert_backup_recovers(backup, archive_directory, uri)


@define_case(timeout_seconds=150)
def check_history_file_keeps_contents_when_writes_moves(context):
    """Trigger: writes moves again while archive_command fails for the last move's history file.

    Control: archive_command succeeds.
    """
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    attempts_path, outage_path = archive_directory / "attempts", archive_directory / "outage"
    command = f"echo %f $(cksum < %p) >> {attempts_path} && test ! -f {outage_path} && cp %p {archive_directory}"
    cluster.create_database("shop", "--set", "archive_mode=on", "--set", f"archive_command={command}")
    uri = cluster.get_uri("shop", "writes")
    require_condition(wait_for_archive(uri, archive_directory), "archive_command received no segment")
    if context.should_inject_fault:
        outage_path.touch()
    cluster.require_command("restore", "shop", "--at", "now", "--route", "writes")
    require_condition(wait_until(lambda: ".history" in attempts_path.read_text(), 60), "no history file was passed")
    time.sleep(2)
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    time.sleep(5)
    outage_path.unlink(missing_ok=True)
    require_condition(wait_for_archive(uri, archive_directory), "archive_command did not receive the last segment")
    versions = sorted({line for line in attempts_path.read_text().splitlines() if ".history" in line})
    assert_equal(f"number of versions in {versions}", len(versions), len({line.split()[0] for line in versions}))


@define_case(timeout_seconds=150)
def check_imported_database_continues_archive_of_source(context):
    """Trigger: the source archives to the same directory, and stops after the cutover. Control: it stops before."""
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    archive_flags, source = build_archive_flags(archive_directory), StockServer(context).create_data_directory()
    source.start_server(**dict(setting.split("=", 1) for setting in archive_flags[1::2]))
    run_query(source.uri, CREATE_ORDERS, INSERT_ORDERS)
    backup = StockServer(context, 1).copy_base_backup(source.uri, "--wal-method=none")
    cluster.require_command("database", "import", "shop", "--from", source.uri, *archive_flags)
    if not context.should_inject_fault:
        source.stop_server()
    cluster.require_command("database", "cutover", "shop")
    source.stop_server()
    uri = cluster.get_uri("shop")
    for _ in range(2):
        run_query(uri, INSERT_ORDERS)
        wait_for_archive(uri, archive_directory)
    assert_backup_recovers(backup, archive_directory, uri)


@define_case(timeout_seconds=200)
def check_metadata_restore_succeeds_with_large_access_rules(context):
    """Trigger: the access rules of up to 64 databases total over 1.5 MB. Control: they are a tenth as long."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    rule_count = 4000 if context.should_inject_fault else 400
    rules = [f"host all application_{n} 10.0.{n // 256}.{n % 256}/32 scram-sha-256\n" for n in range(rule_count)]
    rules_path = cluster.directory / "rules.conf"
    rules_path.write_text("".join(rules) + "host all all all scram-sha-256\n")
    for index in range(8):
        uri = cluster.create_database(f"shop{index}")
        cluster.require_command("database", "access-rules", f"shop{index}", "--file", rules_path)
    run_query(uri, CREATE_ORDERS, INSERT_ORDERS)
    cluster.require_command("gc", "shop7")  # It waits for a metadata backup.
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    for name in cluster.list_nodes(*SERVICE_ROLES):
        cluster.kill_node(name)
    result = restore_metadata(cluster)
    assert_true(result.exit_code == 0, f"metadata restore: {result}")
    cluster.require_command("cluster", "up")
    assert_equal("rows", run_query(uri, COUNT_ORDERS), [(100,)])
