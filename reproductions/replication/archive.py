"""Stock PostgreSQL recovers from base backups and the files of `archive_command`."""

import random
import signal
import subprocess
import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    format_time,
    is_running,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.databases import (
    CLUSTER_FLAGS,
    COUNT_ORDERS,
    CREATE_PLAIN_ORDERS,
    INSERT_100_ORDERS,
    INSERT_ORDERS,
    crash_server,
    insert_wal_objects,
    start_database,
    start_test_branch,
    wait_for_query,
    wait_for_standby,
)
from reproductions.support.disasters import FAILING_BACKUPS, lose_and_restore_etcd
from reproductions.support.nodes import pause_processes_temporarily
from reproductions.support.replication import (
    assert_replica_follows,
    build_archive_flags,
    start_archiving_database,
    start_replica,
    wait_for_archive,
)
from reproductions.support.shop import CREATE_ORDERS, Shop
from reproductions.support.stock import StockServer, create_shared_directory, get_program_path, start_program

SEGMENT_NAME_LENGTH = 24
RUN_BACKUP = ("SELECT pg_backup_start('test', true)", "SELECT lsn IS NOT NULL FROM pg_backup_stop()")
ARCHIVER_QUERY = "SELECT last_archived_wal, last_failed_wal FROM pg_stat_archiver"
SEED = 1
CIPHER = "openssl enc -aes-256-ctr -pbkdf2 -k secret"


def list_segments(archive_directory):
    return {path.name for path in archive_directory.iterdir() if len(path.name) == SEGMENT_NAME_LENGTH}


def create_archiving_database(cluster):
    """Return the URI and the archive directory. A refusal of archive_cleanup_command is a correct behavior."""
    archive_directory = cluster.directory / "wal-archive"
    archive_directory.mkdir()
    archive_directory.chmod(0o777)
    flags = ("--set=archive_mode=on", f"--set=archive_command=cp %p {archive_directory}/%f")
    # The command runs at each restartpoint. With the defaults, that takes 5 minutes or about 500 MB of WAL.
    uri = cluster.create_database("shop", *flags, "--set=max_wal_size=4MB", "--set=min_wal_size=2MB")
    cleanup_command = f"{get_program_path('pg_archivecleanup')} {archive_directory} %r"
    cluster.run_command("database", "update", "shop", f"--set=archive_cleanup_command={cleanup_command}")
    run_query(uri, "CREATE TABLE orders AS SELECT generate_series(1, 100000) AS id", "SELECT pg_switch_wal()")
    has_segments = wait_until(lambda: len(list_segments(archive_directory)) >= 5, 30)
    require_condition(has_segments, "production archived under 5 segments in 30 s")
    return uri, archive_directory


def write_checkpoint(connection):
    run_statement(connection, "INSERT INTO orders SELECT generate_series(1, 20000)")
    run_statement(connection, "CHECKPOINT")


def assert_segments_kept(archive_directory, segments, clients, observation_seconds):
    wait_until(lambda: segments - list_segments(archive_directory), observation_seconds)
    clients.stop_threads()
    deleted_count = len(segments - list_segments(archive_directory))
    assert_equal(f"deleted count among production's {len(segments)} archived segments", deleted_count, 0)
    return f"the archive keeps its {len(segments)} segments"


@define_case(timeout_seconds=120)
def check_swap_of_test_branch_keeps_production_archive(context):
    """Trigger: a test branch is swapped while it writes checkpoints, in a database with archive_cleanup_command.

    A stock primary never runs that command. Control: there is no swap.
    """
    cluster = context.start_cluster()
    archive_directory = create_archiving_database(cluster)[1]
    segments = list_segments(archive_directory)
    cluster.require_command("branch", "create", "shop/test")
    clients = context.start_clients(cluster.get_uri("shop/test"), [write_checkpoint], think_seconds=0.02)
    for _ in range(3 if context.should_inject_fault else 0):
        cluster.require_command("swap", "shop/test")
    return assert_segments_kept(archive_directory, segments, clients, 5)


@define_case(timeout_seconds=120)
def check_standby_keeps_production_archive(context):
    """Trigger: --standbys 1, in a database with archive_cleanup_command. Control: there is no standby."""
    cluster = context.start_cluster()
    uri, archive_directory = create_archiving_database(cluster)
    segments = list_segments(archive_directory)
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--standbys", 1)
    clients = context.start_clients(uri, [write_checkpoint], think_seconds=0.2)
    return assert_segments_kept(archive_directory, segments, clients, 20)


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
    state = cluster.require_command("restore", "shop", "--at-lsn", lsn, "--route", "writes")["restored_state"]
    require_equal("needs_base_backup", state["needs_base_backup"], context.should_inject_fault)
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


def assert_new_backup_recovers_after_swap(context, cluster, uri, archive_directory):
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    cluster.require_command("swap", "shop")
    expected_rows = run_query(uri, INSERT_ORDERS, COUNT_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory), "archiving has stopped after the swap")
    assert_true(backup.recover_from_archive(archive_directory), f"recovery failed: {backup.read_errors()}")
    names = sorted(path.name for path in archive_directory.glob("*.history"))
    assert_equal(f"recovered rows with history files {names}", try_query(backup.uri, COUNT_ORDERS), expected_rows)


def assert_backup_recovers_from_new_archive(context, cluster, uri):
    """Change the archive's destination, take a base backup, swap the server, and recover the backup."""
    archive_directory = create_shared_directory(context)
    cluster.require_command("database", "update", "shop", *build_archive_flags(archive_directory))
    has_new_command = wait_until(lambda: str(archive_directory) in run_query(uri, "SHOW archive_command")[0][0], 30)
    require_condition(has_new_command and wait_for_archive(uri, archive_directory), "the new archive gets no segment")
    assert_new_backup_recovers_after_swap(context, cluster, uri, archive_directory)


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


def set_archive_directory(cluster, uri, directory):
    cluster.require_command("database", "update", "shop", *build_archive_flags(directory))
    has_command = wait_until(lambda: str(directory) in run_query(uri, "SHOW archive_command")[0][0], 30)
    require_condition(has_command and wait_for_archive(uri, directory), f"directory={directory} gets no segment")


def restore_and_return(cluster, uri, directory, name):
    cluster.require_command("restore", "shop", "--at", "now", "--name", name, "--route", "writes")
    require_condition(wait_for_archive(uri, directory), f"branch={name} archives no segment")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    require_condition(wait_for_archive(uri, directory), "main archives no segment")


@define_case(timeout_seconds=240)
def check_new_backup_recovers_after_return_to_earlier_archive(context):
    """Trigger: `writes` leaves and returns once with each of two archives. Then the first archive is used again.

    Control: an empty third archive is used.
    """
    cluster, first_directory, uri = start_archiving_database(context)
    restore_and_return(cluster, uri, first_directory, "first")
    second_directory = create_shared_directory(context)
    set_archive_directory(cluster, uri, second_directory)
    restore_and_return(cluster, uri, second_directory, "second")
    directory = first_directory if context.should_inject_fault else create_shared_directory(context)
    set_archive_directory(cluster, uri, directory)
    assert_new_backup_recovers_after_swap(context, cluster, uri, directory)


@define_case(timeout_seconds=240)
def check_new_backup_recovers_after_edit_of_archive_command_and_return_of_writes(context):
    """While `writes` is on a restored branch, the archive moves to a new directory and the server is swapped.

    Trigger: the command is then edited, with the same directory, before `writes` returns. Control: it is not edited.
    """
    cluster, first_directory, uri = start_archiving_database(context)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "writes")
    require_condition(wait_for_archive(uri, first_directory), "the restored branch archives no segment")
    directory = create_shared_directory(context)
    set_archive_directory(cluster, uri, directory)
    cluster.require_command("swap", "shop")
    require_condition(wait_for_archive(uri, directory), "archiving has stopped after the swap")
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--set", f"{build_archive_flags(directory)[-1]} # edited")
        has_command = wait_until(lambda: "edited" in run_query(uri, "SHOW archive_command")[0][0], 30)
        require_condition(has_command and wait_for_archive(uri, directory), "the edited command archives no segment")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    require_condition(wait_for_archive(uri, directory), "main archives no segment")
    assert_new_backup_recovers_after_swap(context, cluster, uri, directory)


@define_case(timeout_seconds=300)
def check_new_backup_recovers_behind_many_refused_history_files(context):
    """The steps of bug 3321, with `metadata restore` before the swap.

    Trigger: the command is edited, with the same directory, before `writes` returns. Control: it is not edited.
    """
    cluster, first_directory, uri = start_archiving_database(context)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "writes")
    require_condition(wait_for_archive(uri, first_directory), "the restored branch archives no segment")
    directory = create_shared_directory(context)
    set_archive_directory(cluster, uri, directory)
    lose_and_restore_etcd(cluster)
    wait_for_query(uri, COUNT_ORDERS)
    require_condition(wait_for_archive(uri, directory, 90), "archiving has stopped after metadata restore")
    cluster.require_command("swap", "shop")
    require_condition(wait_for_archive(uri, directory), "archiving has stopped after the swap")
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--set", f"{build_archive_flags(directory)[-1]} # edited")
        has_command = wait_until(lambda: "edited" in run_query(uri, "SHOW archive_command")[0][0], 30)
        require_condition(
            has_command and wait_for_archive(uri, directory, 90), "the edited command archives no segment"
        )
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    require_condition(wait_for_archive(uri, directory, 90), "main archives no segment")
    assert_new_backup_recovers_after_swap(context, cluster, uri, directory)


@define_case(timeout_seconds=240)
def check_archive_loses_nothing_while_transaction_delays_automatic_swap(context):
    """Trigger: a transaction stays open on main from the moment at which `writes` returns to it.

    Control: `writes` moves to a new branch instead, whose server needs no swap.
    """
    cluster, archive_directory, uri = start_archiving_database(context)
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "writes")
    require_condition(wait_for_archive(uri, archive_directory), "the restored branch archives no segment")
    start_test_branch(cluster, "later")
    branch, restored_uri = "main" if context.should_inject_fault else "later", cluster.get_uri("shop/restored")
    pid, connection = cluster.get_compute(f"shop/{branch}")["pid"], context.open_connection(uri)
    move = start_thread(cluster.require_command, "endpoint", "set", "shop", "writes", "--branch", branch)
    is_fenced = wait_until(lambda: run_query(restored_uri, "SHOW transaction_read_only") == [("on",)], 60, 0.01)
    require_condition(is_fenced, "the move did not begin")
    with connection.transaction():
        connection.execute(INSERT_ORDERS)
        [(name,)] = run_statement(connection, "SELECT pg_walfile_name(pg_switch_wal() - 1)")
        move.result()
        if context.should_inject_fault:
            assert_true(not (archive_directory / name).exists(), f"segment {name} was archived before the swap")
    assert_true(wait_for_archive(uri, archive_directory, 90), "archiving has not resumed")
    assert_equal("the server was swapped", cluster.get_compute("shop")["pid"] != pid, context.should_inject_fault)
    assert_backup_recovers(backup, archive_directory, uri)


@define_case(timeout_seconds=400)
def check_every_base_backup_recovers_after_random_changes_of_the_archiving_server(context):
    """Trigger: `writes` moves among three branches in random order, between swaps and crashes. Control: it stays on main.

    A base backup follows each step. Stock recovery of each gets only the files that were archived after its start, as
    from a new destination. It must give the rows of its branch, or of any branch if it precedes the forks.
    """
    cluster, archive_directory, uri = start_archiving_database(context)
    generator, branches, backups = random.Random(SEED), ["first", "second", "main"], []

    def take_backup(branch):
        require_condition(wait_for_archive(uri, archive_directory, 90), f"{branches[-1]} archives no segment")
        earlier_paths = set(archive_directory.iterdir())
        backups.append((branch, StockServer(context).copy_base_backup(uri, "--wal-method=none"), earlier_paths))

    def move_writes(branch):
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch)
        branches.append(branches.pop(branches.index(branch)))
        run_query(uri, f"INSERT INTO orders VALUES ({generator.getrandbits(31)})", "SELECT pg_switch_wal()")

    take_backup(None)
    for branch in branches[:2]:
        start_test_branch(cluster, branch)
    for event in generator.sample(["none", "none", "swap", "crash"], 4):
        move_writes(generator.choice(branches[:2]) if context.should_inject_fault else "main")
        if event == "crash":
            crash_server(cluster, "shop")
            wait_for_query(uri, COUNT_ORDERS)
        take_backup(branches[-1])
        if event == "swap":
            cluster.require_command("swap", "shop")
    for branch in branches.copy() if context.should_inject_fault else ["main"]:
        move_writes(branch)
        require_condition(wait_for_archive(uri, archive_directory, 90), f"{branch} archives no segment")
        expected_rows = run_query(uri, "SELECT count(*), sum(id) FROM orders")
        for _, backup, earlier_paths in (entry for entry in backups if entry[0] in (None, branch)):
            directory, server = create_shared_directory(context), StockServer(context)
            for path in set(archive_directory.iterdir()) - earlier_paths:
                (directory / path.name).symlink_to(path)
            subprocess.run(["cp", "-aT", backup.data_directory, server.data_directory], check=True)
            assert_true(server.recover_from_archive(directory), f"stock recovery failed: {server.read_errors()}")
            rows = run_query(server.uri, "SELECT count(*), sum(id) FROM orders")
            assert_equal(f"recovered rows of {branch=} with seed={SEED}", rows, expected_rows)
            server.stop_server("immediate")
    assert_true(not (archive_directory / "conflicts").exists(), "a name was archived with two contents")


def assert_backup_recovers(backup, archive_directory, uri):
    has_recovered = backup.recover_from_archive(archive_directory, hot_standby="off")
    assert_true(has_recovered, f"stock recovery failed: {backup.read_errors()}")
    assert_equal("rows after stock recovery", run_query(backup.uri, COUNT_ORDERS), run_query(uri, COUNT_ORDERS))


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
    run_query(uri, CREATE_PLAIN_ORDERS)
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    insert_wal_objects(cluster, uri, 3)
    time.sleep(retention_seconds + 3)
    run_query(uri, INSERT_100_ORDERS)
    target = format_time(time.time())
    run_query(uri, "DELETE FROM orders")
    require_condition(wait_for_archive(uri, archive_directory), "archive_command did not receive the mistake")
    cluster.require_command("gc", "shop")
    cluster.require_command("restore", "shop", "--at", target, "--route", "writes")
    run_query(uri, INSERT_100_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory), "archive_command did not receive the last segment")
    assert_backup_recovers(backup, archive_directory, uri)


@define_case(timeout_seconds=150)
def check_wal_receiver_keeps_segment_older_than_retention(context):
    """Trigger: pg_receivewal without a slot reconnects after a crash, in a segment that began before the retention.

    Control: the retention is 30 days.
    """
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    uri = cluster.create_database("shop", "--retention", "1s" if context.should_inject_fault else "30d")
    run_query(uri, CREATE_PLAIN_ORDERS)
    backup = StockServer(context).copy_base_backup(uri)
    start_program(context, "pg_receivewal", "--dbname", uri, "--directory", archive_directory)
    require_condition(wait_until(lambda: any(archive_directory.iterdir()), 30), "pg_receivewal received no WAL")
    for _ in range(4):
        insert_wal_objects(cluster, uri, 1)
        time.sleep(2)
    crash_server(cluster, "shop")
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
    run_query(source.uri, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS)
    backup = StockServer(context, 1).copy_base_backup(source.uri, "--wal-method=none")
    cluster.require_command("database", "import", "shop", "--from", source.uri, *archive_flags)
    if not context.should_inject_fault:
        source.stop_server()
    cluster.require_command("database", "cutover", "shop")
    source.stop_server()
    uri = cluster.get_uri("shop")
    for _ in range(2):
        run_query(uri, INSERT_100_ORDERS)
        wait_for_archive(uri, archive_directory)
    assert_backup_recovers(backup, archive_directory, uri)


def recover_after_two_swaps(context, standby_count, should_start_test_branch):
    cluster, archive_directory, uri = start_archiving_database(context, "--standbys", standby_count)
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    run_query(uri, INSERT_ORDERS, "SELECT pg_switch_wal()")
    cluster.require_command("swap", "shop")
    run_query(uri, INSERT_ORDERS, "SELECT pg_switch_wal()")
    if should_start_test_branch:
        start_test_branch(cluster, "test")
    if standby_count:
        wait_for_standby(cluster)
    cluster.require_command("swap", "shop")
    run_query(uri, INSERT_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory), "archive_command did not receive the last segment")
    history_path = max(archive_directory.glob("*.history"))
    history = f"{history_path.name}={history_path.read_text()!r}"
    has_recovered = backup.recover_from_archive(archive_directory)
    assert_true(has_recovered, f"stock recovery failed with {history}: {backup.read_errors()}")
    assert_equal("rows after stock recovery", run_query(backup.uri, COUNT_ORDERS), [(4000,)])
    return history


@define_case(timeout_seconds=150)
def check_base_backup_recovers_after_a_test_branch_and_two_swaps(context):
    """Trigger: with archive_mode, a base backup, a swap, a connection to a test branch, and a second swap.

    Control: there is no test branch.
    """
    return recover_after_two_swaps(context, standby_count=0, should_start_test_branch=context.should_inject_fault)


@define_case(timeout_seconds=150)
def check_base_backup_recovers_after_two_swaps_with_a_standby(context):
    """Trigger: with archive_mode and a standby, a base backup and two swaps.

    Control: there is no standby.
    """
    return recover_after_two_swaps(context, int(context.should_inject_fault), should_start_test_branch=False)


@define_case(timeout_seconds=150)
def check_stock_replica_follows_a_swap_after_test_branches(context):
    """Trigger: with archive_mode and a streaming replica, connections to two test branches and then one swap.

    Control: there is no test branch.
    """
    cluster, _, uri = start_archiving_database(context)
    replica = start_replica(context, uri)
    assert_replica_follows(replica, uri)
    for index in range(2 if context.should_inject_fault else 0):
        start_test_branch(cluster, f"test{index}")
    cluster.require_command("swap", "shop")
    run_query(uri, INSERT_ORDERS)
    assert_replica_follows(replica, uri)
    return "the replica follows"


@define_case(timeout_seconds=150)
def check_archive_only_standby_follows_a_swap_after_test_branches(context):
    """Trigger: a standby reads only the archive, whose command takes 1 s. Two test branches start, and then one swap.

    Control: there is no test branch.
    """
    cluster, archive_directory, uri = start_archiving_database(context)
    standby = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    (standby.data_directory / "standby.signal").touch()
    restore_command = f"cp {archive_directory}/%f %p"
    standby.start_server(restore_command=restore_command, archive_mode="off", wal_retrieve_retry_interval="100ms")
    slow_command = build_archive_flags(archive_directory)[-1].replace("=", "=sleep 1; ", 1)
    cluster.require_command("database", "update", "shop", "--set", slow_command)
    for index in range(2 if context.should_inject_fault else 0):
        start_test_branch(cluster, f"test{index}")
    cluster.require_command("swap", "shop")
    run_query(uri, INSERT_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory), "archive_command did not receive the last segment")
    assert_replica_follows(standby, uri)
    return "the standby follows"


@define_case(timeout_seconds=150)
def check_base_backup_stays_usable_after_a_restore_to_a_later_time(context):
    """Trigger: a base backup of an idle database, then a mistake, and `restore --route writes` to a time between them.

    Control: a transaction commits between the base backup and that time.
    """
    cluster, archive_directory, uri = start_archiving_database(context, "--set", "autovacuum=off")
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    if not context.should_inject_fault:
        run_query(uri, "CREATE TABLE unrelated ()")
    time.sleep(1)
    target_time = format_time(time.time())
    run_query(uri, "DROP TABLE orders")
    cluster.require_command("restore", "shop", "--at", target_time, "--route", "writes")
    run_query(uri, INSERT_ORDERS)
    require_condition(wait_for_archive(uri, archive_directory), "archive_command did not receive the last segment")
    assert_true(backup.recover_from_archive(archive_directory), f"stock recovery failed: {backup.read_errors()}")
    assert_equal("rows after stock recovery", run_query(backup.uri, COUNT_ORDERS), [(2000,)])
    return "2000 rows"


@define_case(timeout_seconds=150)
def check_base_backup_is_usable_after_a_crash_truncates_an_archived_file(context):
    """Trigger: a crash interrupts `test ! -f DESTINATION && cp`. Later segments arrive, and stock PostgreSQL recovers.

    Control: no crash. An archiver that does not continue past the file is correct too, as on a stock server.
    """
    archive_directory = create_shared_directory(context)
    target, delay_path = f"{archive_directory}/%f", archive_directory / "delay"
    command = f"test ! -f {target} && head -c 8192 %p > {target} && (! rm {delay_path} || sleep 3) && cp %p {target}"
    cluster, uri = start_database(context, "--set", "archive_mode=on", "--set", f"archive_command={command}")
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    delay_path.touch()
    run_query(uri, INSERT_ORDERS, "SELECT pg_switch_wal()")
    require_condition(wait_until(lambda: not delay_path.exists(), 10), "archive_command did not run")
    if context.should_inject_fault:
        compute = cluster.get_compute("shop/main")
        kill_processes(cluster.list_server_processes(compute))
        cluster.wait_for_compute("shop/main", compute["pid"])
    run_query(uri, INSERT_ORDERS)
    if not wait_for_archive(uri, archive_directory, 20):
        return "the archiver waits for the operator"
    time.sleep(1)
    has_recovered = backup.recover_from_archive(archive_directory)
    assert_true(has_recovered, f"the archive has later files, but stock recovery fails: {backup.read_errors()}")
    assert_equal("rows after stock recovery", run_query(backup.uri, COUNT_ORDERS), [(3000,)])
    return "3000 rows"


@define_case(timeout_seconds=150)
def check_replica_with_restore_command_keeps_streaming_after_return_of_writes(context):
    """Trigger: a stock replica streams from main and also reads the archive. `writes` moves to a branch and back, the
    replica restarts, and main is swapped.

    Control: `writes` does not move.
    """
    cluster, archive_directory, writes_uri = start_archiving_database(context)
    uri = cluster.get_uri("shop/main")
    replica = start_replica(context, uri, restore_command=f"cp {archive_directory}/%f %p")
    if context.should_inject_fault:
        start_test_branch(cluster, "test")
        for branch in ("test", "main"):
            cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch)
            require_condition(wait_for_archive(writes_uri, archive_directory), f"branch={branch} does not archive")
    replica.stop_server()
    replica.start_server()
    cluster.require_command("swap", "shop")
    run_query(uri, INSERT_ORDERS)
    assert_replica_follows(replica, uri)
    return "the replica follows"


@define_case(timeout_seconds=150)
def check_replica_catches_up_after_return_of_writes_and_swap(context):
    """Trigger: `writes` moves to a branch and back. A streaming replica is stopped until main's next history is archived.

    Control: `writes` does not move.
    """
    cluster, archive_directory, writes_uri = start_archiving_database(context)
    uri = cluster.get_uri("shop/main")
    replica = start_replica(context, uri)
    if context.should_inject_fault:
        start_test_branch(cluster, "test")
        for branch in ("test", "main"):
            cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch)
            require_condition(wait_for_archive(writes_uri, archive_directory), f"branch={branch} does not archive")
    replica.stop_server()
    cluster.require_command("swap", "shop")
    [(name,)] = run_query(uri, INSERT_ORDERS, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    require_condition(wait_until((archive_directory / f"{name[:8]}.history").exists, 30), "no history was archived")
    replica.start_server()
    assert_replica_follows(replica, uri)
    return "the replica follows"


def build_slow_reader(directory):
    """Return a command that prints %p. The first one after `arm` exists stops halfway, until `resume` exists."""
    return (
        f"{{ head -c 500000 %p; if rm {directory}/arm 2>/dev/null; then echo %f > {directory}/stalled; "
        f"until test -f {directory}/resume; do sleep 0.1; done; fi; tail -c +500001 %p; }}"
    )


def create_database(context, command):
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", "--set", "archive_mode=on", "--set", f"archive_command=umask 022; {command}")
    run_query(uri, "CREATE TABLE orders (id int)")
    return cluster, uri


def stall_command(uri, directory):
    """Return the name of a full segment whose command has stopped halfway."""
    require_condition(wait_for_archive(uri, directory), "archiving has not begun")
    (directory / "arm").touch()
    run_query(uri, "INSERT INTO orders SELECT generate_series(1, 50000)")
    require_condition(wait_until((directory / "stalled").exists, 30), "the command did not stall")
    return wait_until((directory / "stalled").read_text, 5).strip()


def recover_after_fault(context, inject_fault, wrapper=None):
    """Call inject_fault(cluster, compute) while the command is stalled, and assert that the archive has every row."""
    directory = create_shared_directory(context)
    target = f"{directory}/%f"
    command = (
        f"if test -f {target}; then {CIPHER} -d -in {target} | cmp - %p; "
        f"else {build_slow_reader(directory)} | {CIPHER} > {target}.tmp && mv {target}.tmp {target}; fi"
    )
    cluster, uri = create_database(context, f"{wrapper} sh -c '{command}'" if wrapper else command)
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    name, compute = stall_command(uri, directory), cluster.get_compute("shop")
    processes = cluster.list_server_processes(compute)
    context.callback(kill_processes, processes)
    inject_fault(cluster, compute)
    # The file appears here only if the new server runs the command beside the first one.
    wait_until((directory / name).exists, 12)
    (directory / "resume").touch()
    require_condition(wait_for_archive(uri, directory, 60), "archiving has stopped")
    commands = [process for process in processes if is_running(process) and process.name() == "openssl"]
    require_condition(wait_until(lambda: not any(map(is_running, commands)), 30), "the first command has not ended")
    failed_count = try_query(uri, "SELECT failed_count FROM pg_stat_archiver")
    backup.recover_from_archive(directory, restore_command=f"test -f {target} && {CIPHER} -d -in {target} -out %p")
    assert_equal(f"recovered rows ({failed_count=})", try_query(backup.uri, COUNT_ORDERS), [(50000,)])


@define_case(timeout_seconds=200)
def check_crash_of_postmaster_during_archive_command_keeps_archive_valid(context):
    """Trigger: SIGKILL of the postmaster alone. Control: its descendants are killed with it."""

    def kill_postmaster(cluster, compute):
        processes = cluster.list_server_processes(compute)
        kill_processes(processes[:1] if context.should_inject_fault else processes)
        cluster.wait_for_compute("shop", compute["pid"])

    recover_after_fault(context, kill_postmaster)


def recover_after_crash_with_wrapper(context, wrapper):
    def kill_postmaster(cluster, compute):
        kill_processes(cluster.list_server_processes(compute)[:1])
        cluster.wait_for_compute("shop", compute["pid"])

    recover_after_fault(context, kill_postmaster, wrapper if context.should_inject_fault else "env")


@define_case(timeout_seconds=200)
def check_crash_during_archive_command_under_timeout_keeps_archive_valid(context):
    """Trigger: the postmaster is killed while the command runs in a process group of its own. Control: in the archiver's."""
    recover_after_crash_with_wrapper(context, "timeout 600")


@define_case(timeout_seconds=200)
def check_crash_during_archive_command_under_setsid_keeps_archive_valid(context):
    """Trigger: the postmaster is killed while the command runs in a session of its own. Control: in the archiver's."""
    recover_after_crash_with_wrapper(context, "setsid --wait")


def recover_after_pause(context, pause_node):
    def pause_host(cluster, compute):
        cluster.require_command("swap", "shop")
        require_condition(cluster.get_compute("shop")["node"] != compute["node"], "the swap kept the host")
        if context.should_inject_fault:
            pause_node(cluster.list_processes(compute["node"]))

    recover_after_fault(context, pause_host)


@define_case(timeout_seconds=200)
def check_pause_of_replaced_host_keeps_archive_valid(context):
    """Trigger: the replaced server's host pauses for 10 s after a swap, while its command runs. Control: no pause."""
    recover_after_pause(context, lambda processes: pause_processes_temporarily(processes, 10))


@define_case(timeout_seconds=400)
def check_long_pause_of_replaced_host_keeps_archive_valid(context):
    """Trigger: that pause lasts 200 s, so the host counts as lost. Afterwards the command runs before the agent does.

    Control: no pause.
    """

    def pause_node(processes):
        agent, *descendants = processes
        agent.suspend()
        pause_processes_temporarily(descendants, 200)
        start_thread(lambda: (time.sleep(5), agent.resume()))

    recover_after_pause(context, pause_node)


@define_case(timeout_seconds=400)
def check_resumed_host_reports_file_of_its_archive_command(context):
    """A host pauses while its replaced server's command runs. Trigger: that lasts 190 s. Control: it lasts 10 s."""
    directory = create_shared_directory(context)
    cluster, uri = create_database(
        context, f"{build_slow_reader(directory)} > {directory}/%f.$$ && mv {directory}/%f.$$ {directory}/%f"
    )
    name, compute = stall_command(uri, directory), cluster.get_compute("shop")
    cluster.require_command("swap", "shop")
    pause_processes_temporarily(cluster.list_processes(compute["node"]), 190 if context.should_inject_fault else 10)
    (directory / "resume").touch()

    def has_event():
        events = cluster.require_command("events")
        return any(event["kind"] == "archive" and name in event["description"] for event in events)

    assert_equal(f"an event names {name}", wait_until(has_event, 20), context.should_inject_fault)


@define_case(timeout_seconds=400)
def check_archiving_continues_after_host_stops_answering_during_its_command(context):
    """Trigger: the server's host is paused for good while its command runs, and is then removed. Control: it is killed."""
    directory = create_shared_directory(context)
    cluster, uri = create_database(
        context, f"{build_slow_reader(directory)} > {directory}/%f.$$ && mv {directory}/%f.$$ {directory}/%f"
    )
    name, compute = stall_command(uri, directory), cluster.get_compute("shop")
    processes = cluster.list_processes(compute["node"])
    context.callback(kill_processes, processes)
    if context.should_inject_fault:
        send_signal(processes, signal.SIGSTOP)
    else:
        kill_processes(processes)
    cluster.wait_for_compute("shop", compute["pid"])
    if context.should_inject_fault:
        cluster.run_command("node", "drain", compute["node"])
        is_removed = wait_until(lambda: cluster.run_command("node", "remove", compute["node"]).exit_code == 0, 60)
        require_condition(is_removed, "the node was not removed")
    assert_true(wait_until((directory / name).exists, 90), f"segment {name} was not archived")


@define_case(timeout_seconds=400)
def check_hung_archive_command_ends_before_next_target_of_writes_runs_it(context):
    """Trigger: `writes` moves to a child branch while the command is stalled. Control: the command finishes first."""
    directory = create_shared_directory(context)
    cluster, uri = create_database(
        context, f"{build_slow_reader(directory)} > {directory}/%f.$$ && mv {directory}/%f.$$ {directory}/%f"
    )
    name, compute = stall_command(uri, directory), cluster.get_compute("shop")
    commands = [process for process in cluster.list_server_processes(compute) if process.name() == "sh"]
    context.callback(kill_processes, commands)
    require_condition(commands, "the command has no process")
    if not context.should_inject_fault:
        (directory / "resume").touch()
    cluster.require_command("branch", "create", "shop/child")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "child")
    run_query(uri, "SELECT 1")
    assert_true(wait_until((directory / name).exists, 240), f"segment {name} was not archived")
    assert_equal("processes of the first command", list(filter(is_running, commands)), [])


@define_case(timeout_seconds=200)
def check_archiving_resumes_after_crash_of_replaced_server(context):
    """Trigger: after a swap, the replaced server is killed with its running archive_command. Control: there is no swap."""
    directory = create_shared_directory(context)
    target = f"{directory}/%f"
    cluster, uri = create_database(context, f"{build_slow_reader(directory)} > {target}.$$ && mv {target}.$$ {target}")
    stall_command(uri, directory)
    compute = cluster.get_compute("shop")
    processes = cluster.list_server_processes(compute)
    if context.should_inject_fault:
        cluster.require_command("swap", "shop")
    kill_processes(processes)
    cluster.wait_for_compute("shop", compute["pid"])
    assert_true(wait_for_archive(uri, directory, 60), "archiving has not resumed after timeout_seconds=60")


@define_case(timeout_seconds=200)
def check_swap_during_encrypting_archive_command_keeps_archive_valid(context):
    """Trigger: a swap while the command encrypts a segment to a temporary name. Control: the command finishes first.

    The command renames its output atomically, and accepts an existing file only if it has the same plaintext.
    """
    directory = create_shared_directory(context)
    target = f"{directory}/%f"
    cluster, uri = create_database(
        context,
        f"if test -f {target}; then {CIPHER} -d -in {target} | cmp - %p; "
        f"else {build_slow_reader(directory)} | {CIPHER} > {target}.tmp && mv {target}.tmp {target}; fi",
    )
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    name, postmaster = stall_command(uri, directory), cluster.list_server_processes(cluster.get_compute("shop"))[0]
    if context.should_inject_fault:
        cluster.require_command("swap", "shop")
        # The file appears here only if the new server runs the command beside the replaced one.
        wait_until((directory / name).exists, 10)
    (directory / "resume").touch()
    require_condition(wait_for_archive(uri, directory, 60), "archiving has stopped")
    failed_count = run_query(uri, "SELECT failed_count FROM pg_stat_archiver")
    if context.should_inject_fault:
        require_condition(wait_until(lambda: not is_running(postmaster), 60), "the replaced server has not ended")
    backup.recover_from_archive(directory, restore_command=f"test -f {target} && {CIPHER} -d -in {target} -out %p")
    assert_equal(f"recovered rows ({failed_count=})", try_query(backup.uri, COUNT_ORDERS), [(50000,)])


@define_case(timeout_seconds=200)
def check_move_reports_connections_that_its_timeline_swap_ends(context):
    """Trigger: writes returns to main, where a session has a temporary table. Control: it moves to a new branch."""
    cluster, archive_directory, uri = start_archiving_database(context)
    connection = context.open_connection(cluster.get_uri("shop/main"))
    run_statement(connection, "CREATE TEMPORARY TABLE staged AS SELECT 1")
    cluster.require_command("restore", "shop", "--at=now", "--name=restored", "--route=writes")
    require_condition(wait_for_archive(uri, archive_directory), "no segment is archived")
    cluster.require_command("branch", "create", "shop/later")
    branch = "main" if context.should_inject_fault else "later"
    report = cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch)["left_behind"]
    ended_connections = report.get("timeline_swap", {}).get("ended_connections", [])
    assert_equal(f"ended connection count of {report}", len(ended_connections), int(context.should_inject_fault))
