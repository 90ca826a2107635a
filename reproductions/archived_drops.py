"""An unfinished DROP DATABASE in a database with archive_mode (BR11, REP8)."""

from psycopg.conninfo import make_conninfo

from .harness import (
    assert_equal,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    start_thread,
    try_query,
    wait_until,
)
from .incidents_support import CREATE_ORDERS, Shop
from .operators_support import (
    CLUSTER_FLAGS,
    StockServer,
    build_archive_flags,
    create_shared_directory,
    wait_for_archive,
    wait_for_query,
)


def start_drop(uri, connection, processes):
    """Return the suspended checkpointer, and the Future of a DROP DATABASE that waits for it."""
    checkpointer = next(process for process in processes if "checkpointer" in process.cmdline()[0])
    checkpointer.suspend()
    drop_future = start_thread(try_query, uri, "DROP DATABASE sales")
    query = "SELECT FROM pg_stat_activity WHERE wait_event LIKE 'Checkpoint%' AND query LIKE 'DROP%'"
    require_condition(wait_until(lambda: connection.execute(query).rowcount, 10, 0.01), "the drop did not wait")
    return checkpointer, drop_future


@define_case(timeout_seconds=150)
def check_archive_has_database_that_survives_crash_in_its_drop(context):
    """Trigger: the server crashes while DROP DATABASE waits for its checkpoint. The database stays valid, and takes commits.

    Control: the same crash without the DROP DATABASE.
    """
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    uri = cluster.create_database("shop", *build_archive_flags(archive_directory))
    sales_uri = make_conninfo(uri, dbname="sales")
    run_query(uri, "CREATE DATABASE sales")
    run_query(sales_uri, "CREATE TABLE orders (id int)")
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    connection, processes = context.open_connection(uri), cluster.list_server_processes(cluster.get_compute("shop"))
    if context.should_inject_fault:
        start_drop(uri, connection, processes)
    kill_processes(processes)
    require_equal("INSERT after the crash", wait_for_query(sales_uri, "INSERT INTO orders VALUES (1)"), "INSERT 0 1")
    require_condition(wait_for_archive(uri, archive_directory), "archive_command did not receive the last segment")
    require_condition(backup.recover_from_archive(archive_directory), f"stock recovery failed: {backup.read_errors()}")
    rows = try_query(make_conninfo(backup.uri, dbname="sales"), "TABLE orders")
    assert_equal("rows after stock recovery", rows, [(1,)])


@define_case(timeout_seconds=150)
def check_restore_before_drop_database_has_database_with_archive_mode(context):
    """Trigger: with archive_mode, another transaction commits during a DROP DATABASE. The restore has its --before-xid.

    Control: archive_mode is off.
    """
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    flags = build_archive_flags(archive_directory) if context.should_inject_fault else ()
    uri = cluster.create_database("shop", *flags)
    run_query(uri, "CREATE DATABASE sales", "CREATE TABLE visits (id int)")
    run_query(make_conninfo(uri, dbname="sales"), "CREATE TABLE orders AS SELECT 1 AS id")
    connection, processes = context.open_connection(uri), cluster.list_server_processes(cluster.get_compute("shop"))
    checkpointer, drop_future = start_drop(uri, connection, processes)
    connection.execute("INSERT INTO visits VALUES (1)")
    checkpointer.resume()
    require_equal("result of the drop", drop_future.result(), "DROP DATABASE")
    xid = cluster.require_command("history", "shop")["transactions"][0]["xid"]
    cluster.require_command("restore", "shop", "--before-xid", xid, "--route", "reads")
    rows = try_query(make_conninfo(cluster.get_uri("shop", "reads"), dbname="sales"), "TABLE orders")
    assert_equal("rows through reads", rows, [(1,)])


@define_case(timeout_seconds=150)
def check_sequence_continues_after_drop_database_with_archive_mode(context):
    """Trigger: with archive_mode, a sequence is restarted and used after a fork, its database is dropped, and writes moves.

    Control: archive_mode is off.
    """
    flags = build_archive_flags(create_shared_directory(context)) if context.should_inject_fault else ()
    shop = Shop(context, *CLUSTER_FLAGS, database_flags=flags)
    shop.run_writes(CREATE_ORDERS)
    shop.cluster.require_command("branch", "create", "shop/before")
    shop.insert_orders(100)
    shop.run_writes("TRUNCATE orders RESTART IDENTITY")
    last_issued_id = shop.insert_orders(300)
    run_query(shop.admin_uri, "DROP DATABASE sales (FORCE)")
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)


@define_case(timeout_seconds=180)
def check_archive_has_database_after_restore_just_before_commit_of_its_drop(context):
    """Trigger: `writes` moves to a point between the record that removes a database's files and its commit.

    Control: the point is just before that record.
    """
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    uri = cluster.create_database("shop", *build_archive_flags(archive_directory))
    run_query(uri, "CREATE DATABASE sales", "CREATE EXTENSION pg_walinspect")
    run_query(make_conninfo(uri, dbname="sales"), "CREATE TABLE orders AS SELECT 1 AS id")
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    [(start_lsn,)] = run_query(uri, "SELECT pg_current_wal_flush_lsn()::text")
    [(lsn,)] = run_query(
        uri,
        "DROP DATABASE sales",
        f"""SELECT {"end_lsn" if context.should_inject_fault else "start_lsn"}::text
        FROM pg_get_wal_records_info('{start_lsn}', 'FFFFFFFF/0') WHERE resource_manager = 'Database'""",
    )
    cluster.require_command("restore", "shop", "--at-lsn", lsn, "--route", "writes")
    writes_uri = cluster.get_uri("shop", "writes")
    require_equal("rows through writes", try_query(make_conninfo(writes_uri, dbname="sales"), "TABLE orders"), [(1,)])
    require_condition(wait_for_archive(writes_uri, archive_directory), "archive_command lacks the last segment")
    require_condition(backup.recover_from_archive(archive_directory), f"stock recovery failed: {backup.read_errors()}")
    assert_equal(
        "rows after stock recovery", try_query(make_conninfo(backup.uri, dbname="sales"), "TABLE orders"), [(1,)]
    )


@define_case(timeout_seconds=180)
def check_database_stays_invalid_after_promotion_inside_its_drop(context):
    """Trigger: a swap promotes its replacement while a direct connection is inside DROP DATABASE. A later start must not
    revive that database, which the promoted server has not maintained. Control: the command is cancelled instead.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE DATABASE sales")
    direct_uri = cluster.get_compute("shop")["direct_uri"]
    connection, processes = context.open_connection(uri), cluster.list_server_processes(cluster.get_compute("shop"))
    checkpointer, drop_future = start_drop(direct_uri, connection, processes)
    [(pid,)] = run_query(uri, "SELECT pid FROM pg_stat_activity WHERE query LIKE 'DROP%'")
    [backend] = [
        process for process in cluster.list_server_processes(cluster.get_compute("shop")) if process.pid == pid
    ]
    if context.should_inject_fault:
        backend.suspend()
    else:
        run_query(uri, f"SELECT pg_cancel_backend({pid})")
    checkpointer.resume()
    cluster.require_command("swap", "shop")
    kill_processes([backend])
    run_query(uri, "CREATE TABLE visits ()")
    cluster.require_command("branch", "create", "shop/later")
    limits = run_query(cluster.get_uri("shop/later"), "SELECT datconnlimit FROM pg_database WHERE datname = 'sales'")
    assert_equal(f"datconnlimit after the drop gave {drop_future.result()}", limits, [(-2,)])
