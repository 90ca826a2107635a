"""Settings and lowered limits across starts, swaps and failovers."""

import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    format_text,
    format_time,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.access import create_token, create_token_branch
from reproductions.support.databases import (
    CLUSTER_FLAGS,
    COUNT_ORDERS,
    CREATE_TABLES,
    FAST_STORAGE_FLAGS,
    INSERT_ORDERS,
    PREPARE_STATEMENTS,
    kill_server_processes,
    retry_query,
)
from reproductions.support.moves import assert_writes_moves
from reproductions.support.replication import assert_replica_follows, start_replica
from reproductions.support.shop import CREATE_ORDERS, Shop, get_target_time, take_isolated_target_time
from reproductions.support.stock import get_program_path, run_postgres_program


@define_case(timeout_seconds=120)
def check_branch_without_endpoint_does_not_wait_for_synchronous_replica(context):
    """Trigger: the database has synchronous_standby_names, and its test branches have no replica. Control: no setting."""
    cluster = context.start_cluster()
    flags = ("--set", "synchronous_standby_names=replica") if context.should_inject_fault else ()
    production_uri = cluster.create_database("shop", *flags)
    cluster.require_command("branch", "create", "shop/test")
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/mine")
    statements = ("CREATE TABLE orders ()", "BEGIN; DROP TABLE orders; PREPARE TRANSACTION 'a'", "COMMIT PREPARED 'a'")
    for uri in (cluster.get_uri("shop/test"), owner_uri):
        assert_equal("commits on a test branch", try_query(uri, *statements, timeout_seconds=20), "COMMIT PREPARED")
    if context.should_inject_fault:
        assert_writes_moves(cluster, "test")
        result = try_query(cluster.get_uri("shop/test"), "CREATE TABLE orders ()", timeout_seconds=3)
        assert_true(result != "CREATE TABLE", "production committed without its synchronous replica")
    return f"production answers {try_query(production_uri, 'SELECT 1')}"


def create_database_with_library(cluster):
    """Return the path of the library that the database `shop` preloads."""
    library_path = cluster.directory / "auto_explain.so"
    shutil.copy(Path(run_postgres_program("pg_config", "--pkglibdir").strip(), library_path.name), library_path)
    cluster.create_database("shop", "--set", f"shared_preload_libraries={library_path}")
    return library_path


@define_case(timeout_seconds=120)
def check_writes_moves_to_server_without_setting_only_with_force(context):
    """Trigger: a preloaded library is missing when the target's server starts. Control: it exists."""
    cluster = context.start_cluster()
    library_path = create_database_with_library(cluster)
    if context.should_inject_fault:
        library_path.unlink()
    cluster.require_command("branch", "create", "shop/earlier")
    move = ("endpoint", "set", "shop", "writes", "--branch", "earlier")
    exit_codes = [cluster.run_command(*move, *flags).exit_code for flags in ((), ("--force",))]
    actual = (exit_codes, cluster.get_compute("shop/earlier").get("ignored_settings"))
    expected = ([REFUSED_EXIT_CODE, 0], ["shared_preload_libraries"]) if context.should_inject_fault else ([0, 0], [])
    assert_equal("(exit codes without and with --force, ignored_settings)", actual, expected)


def has_library(cluster):
    return run_query(cluster.get_uri("shop"), "SHOW shared_preload_libraries") != [("",)]


@define_case(timeout_seconds=120)
def check_swap_loses_setting_only_with_force(context):
    """Trigger: a preloaded library is missing when the replacement starts. Control: it exists."""
    cluster = context.start_cluster()
    library_path = create_database_with_library(cluster)
    if context.should_inject_fault:
        library_path.unlink()
    results = [
        (cluster.run_command("swap", "shop", *flags).exit_code, has_library(cluster))
        for flags in ((), ("--force",), ())
    ]
    expected = [(REFUSED_EXIT_CODE, True), (0, False), (0, False)] if context.should_inject_fault else [(0, True)] * 3
    assert_equal("(exit code, has library) of a swap without, with and without --force", results, expected)


@define_case(timeout_seconds=180)
def check_crash_does_not_fail_over_to_standby_without_setting(context):
    """Trigger: a preloaded library is missing only while the standby starts. Then the primary crashes. Control: it exists."""
    cluster = context.start_cluster()
    library_path, compute = create_database_with_library(cluster), cluster.get_compute("shop")
    hidden_path = library_path.rename(library_path.with_suffix(".hidden" if context.should_inject_fault else ".so"))
    cluster.require_command("database", "update", "shop", "--standbys", 1)

    def has_standby_started():
        logs = [
            (cluster.directory / "logs" / f"{name}.log").read_text() for name in cluster.list_nodes("compute-agent")
        ]
        return any("ready to accept read-only connections" in log for log in logs)

    def is_standby_ready():
        has_library(cluster)
        return any(standby["ready"] for standby in cluster.require_command("database", "show", "shop")["standbys"])

    require_condition(wait_until(lambda: is_standby_ready() or has_standby_started(), 90), "no standby has started")
    wait_until(is_standby_ready, 10)
    hidden_path.rename(library_path)
    kill_processes(cluster.list_server_processes(compute))
    cluster.wait_for_compute("shop", previous_pid=compute["pid"])
    assert_true(has_library(cluster), "production runs without shared_preload_libraries")


@define_case(timeout_seconds=120)
def check_fatal_alter_system_value_of_database_setting_does_not_refuse_move(context):
    """Trigger: ALTER SYSTEM has a fatal value for a setting that the database has too. Control: the database has another."""
    cluster = context.start_cluster()
    uri = cluster.create_database(
        "shop", "--set", "max_connections=50" if context.should_inject_fault else "work_mem=7MB"
    )
    run_query(uri, "ALTER SYSTEM SET max_connections = 1", "CREATE TABLE orders ()")
    cluster.require_command("branch", "create", "shop/earlier")
    assert_writes_moves(cluster, "earlier")
    assert_equal("ignored_settings", cluster.get_compute("shop/earlier")["ignored_settings"], ["max_connections"])


@define_case(timeout_seconds=170)
def check_branch_starts_with_lowered_prepared_limit(context):
    """A branch starts although `ALTER SYSTEM` has set `max_prepared_transactions` below its prepared transactions.

    Trigger: `ALTER SYSTEM SET max_prepared_transactions = 0`, a prepared transaction and a restart of the server.
    Control: the value 10.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    limit = 0 if context.should_inject_fault else 10
    run_query(uri, CREATE_TABLES, f"ALTER SYSTEM SET max_prepared_transactions = {limit}")
    run_query(uri, "BEGIN", "INSERT INTO orders DEFAULT VALUES", "PREPARE TRANSACTION 'payment'")
    send_signal(cluster.list_server_processes(cluster.get_compute("shop/main"))[:1], signal.SIGKILL)
    time.sleep(5)
    # A database setting is the only way to change a setting without a running server.
    cluster.require_command("database", "update", "shop", "--set", "max_prepared_transactions=50")
    restore = start_thread(cluster.run_command, "restore", "shop/main", "--name", "restored", "--at", "now")
    rows = try_query(uri, "SELECT gid FROM pg_prepared_xacts", timeout_seconds=75)
    assert_true(rows == [("payment",)] and restore.result().exit_code == 0, f"{rows=} restore: {restore.result()}")
    return f"restore: {restore.result()}"


@define_case(timeout_seconds=170)
def check_restore_succeeds_after_lowered_prepared_limit(context):
    """A restore reaches a time with a prepared transaction after the database has stopped using them.

    Trigger: `database update --set max_prepared_transactions=0` after the last `COMMIT PREPARED`.
    Control: the value 10.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES, "BEGIN", "INSERT INTO orders DEFAULT VALUES", "PREPARE TRANSACTION 'payment'")
    run_query(uri, "INSERT INTO orders DEFAULT VALUES")
    target_time = format_time(time.time())
    run_query(uri, "COMMIT PREPARED 'payment'")
    limit = 0 if context.should_inject_fault else 10
    cluster.require_command("database", "update", "shop", "--set", f"max_prepared_transactions={limit}")
    restore = cluster.run_command("restore", "shop/main", "--name", "restored", "--at", target_time)
    assert_true(restore.exit_code == 0, f"restore: {format_text(restore)}")
    return f"restore: {restore}"


@define_case(timeout_seconds=150)
def check_branch_starts_with_lowered_origin_limit(context):
    """A branch starts although `ALTER SYSTEM` has set `max_active_replication_origins` below its origins.

    Trigger: two origins, the value 1, and a restart of the server. Control: the value 2.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    for name in "east", "west":
        run_query(uri, f"SELECT pg_replication_origin_create('{name}')")
        run_query(uri, f"SELECT pg_replication_origin_advance('{name}', '0/10')")
    limit = 1 if context.should_inject_fault else 2
    run_query(uri, f"ALTER SYSTEM SET max_active_replication_origins = {limit}", "CHECKPOINT", CREATE_TABLES)
    send_signal(cluster.list_server_processes(cluster.get_compute("shop/main"))[:1], signal.SIGKILL)
    time.sleep(5)
    assert_equal("query result", try_query(uri, "SELECT 1", timeout_seconds=70), [(1,)])
    return "the server started"


def start_synchronous_replica(context, cluster):
    """Return the URI of the endpoint writes, whose commits wait for a stock replica."""
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE TABLE orders (id int, number serial)", INSERT_ORDERS)
    assert_replica_follows(start_replica(context, uri, cluster_name="replica"), uri)
    cluster.require_command("database", "update", "shop", "--set", "synchronous_standby_names=replica")
    return uri


@define_case(timeout_seconds=180)
def check_synchronous_replica_is_added_and_removed_without_swap(context):
    """Commits wait for a replica that a reload has named, and afterwards still for the log servers.

    Trigger: `synchronous_standby_names` is set and emptied on a running server. Control: a swap follows the first change.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = start_synchronous_replica(context, cluster)
    if not context.should_inject_fault:
        cluster.require_command("swap", "shop")

    def wait_for_rows(statement, rows):
        assert_true(wait_until(lambda: try_query(uri, statement) == rows, 30), f"{statement} did not return {rows}")

    def start_blocked_commit():
        commit = start_thread(try_statement, connection, "INSERT INTO orders VALUES (1)")
        time.sleep(1)
        assert_true(not commit.done(), "a commit did not wait")
        return commit

    wait_for_rows("SELECT sync_state FROM pg_stat_replication", [("sync",)])
    connection = context.open_connection(uri)
    assert_equal("commit with the replica", try_statement(connection, "INSERT INTO orders VALUES (1)"), "INSERT 0 1")
    log_servers = cluster.list_processes(*cluster.list_nodes("log-server"))
    context.callback(send_signal, log_servers, signal.SIGCONT)
    for removal in ("--unset", "synchronous_standby_names"), ("--set", "synchronous_standby_names="):
        cluster.require_command("database", "update", "shop", "--set", "synchronous_standby_names=absent")
        wait_for_rows("SHOW synchronous_standby_names", [("absent",)])
        run_query(uri, "SET synchronous_commit = local", "INSERT INTO orders VALUES (2)")
        commit = start_blocked_commit()
        cluster.require_command("database", "update", "shop", *removal)
        assert_true(wait_until(commit.done, 30), f"the commit still waits after {removal}")
        send_signal(log_servers, signal.SIGSTOP)
        blocked_commit = start_blocked_commit()
        send_signal(log_servers, signal.SIGCONT)
        assert_equal("commits", [commit.result(), blocked_commit.result(60)], ["INSERT 0 1"] * 2)


@define_case(timeout_seconds=60)
def check_setting_update_ignores_case_of_name(context):
    """Trigger: `--set TimeZone=...`, PostgreSQL's own spelling, follows `--set timezone=...`. Control: one spelling."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "timezone=Asia/Tokyo")
    name = "TimeZone" if context.should_inject_fault else "timezone"
    if cluster.run_command("database", "update", "shop", "--set", f"{name}=Europe/Berlin").exit_code == 0:
        cluster.require_command("swap", "shop")
        assert_equal("TimeZone after the update and a swap", run_query(uri, "SHOW TimeZone"), [("Europe/Berlin",)])


@define_case(timeout_seconds=170)
def check_restore_starts_after_prepared_transactions_are_disabled(context):
    """Trigger: `--set max_prepared_transactions=0` after the last prepared transaction has ended.

    The target is a time at which one was prepared. Control: the setting is 10.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "BEGIN; INSERT INTO orders DEFAULT VALUES; PREPARE TRANSACTION 'payment-1'")
    shop.insert_orders(1)
    target_time = get_target_time()
    shop.run_writes("COMMIT PREPARED 'payment-1'")
    limit = 0 if context.should_inject_fault else 10
    shop.cluster.require_command("database", "update", "shop", "--set", f"max_prepared_transactions={limit}")
    result = shop.cluster.run_command("restore", "shop", "--at", target_time, "--route", "reads")
    assert_true(result.exit_code == 0, f"restore inside the retention window: {result}")


@define_case(timeout_seconds=170)
def check_server_restarts_after_alter_system_disables_prepared_transactions(context):
    """Trigger: `ALTER SYSTEM SET max_prepared_transactions = 0`, then a prepared transaction and a crash. Control: 10.

    `database update --set` is tried as a repair, and may make the case pass.
    """
    shop = Shop(context)
    limit = 0 if context.should_inject_fault else 10
    shop.run_writes(CREATE_ORDERS)
    try_query(shop.writes_uri, f"ALTER SYSTEM SET max_prepared_transactions = {limit}")
    shop.run_writes("BEGIN; INSERT INTO orders DEFAULT VALUES; PREPARE TRANSACTION 'payment-1'")
    shop.insert_orders(1)
    kill_processes(shop.cluster.list_server_processes(shop.cluster.get_compute("shop")))
    shop.cluster.require_command("database", "update", "shop", "--set", "max_prepared_transactions=50")
    result = try_query(shop.writes_uri, "SELECT count(*) FROM orders", timeout_seconds=70)
    assert_equal("count of orders after the crash", result, [(1,)])


@define_case(timeout_seconds=170)
def check_restore_succeeds_with_synchronous_replica(context):
    """Trigger: production has a synchronous `pg_receivewal`, and a password has changed since the target.

    The restored branch inherits `synchronous_standby_names` but has no replica. Control: the replica is asynchronous.
    """
    shop = Shop(context)
    output_directory = context.enter_context(tempfile.TemporaryDirectory())
    replica_uri = make_conninfo(shop.admin_uri, application_name="replica")
    command = [get_program_path("pg_receivewal"), "--synchronous", "-D", output_directory, "-d", replica_uri]
    replica = context.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    context.callback(replica.kill)
    if context.should_inject_fault:
        shop.cluster.require_command("database", "update", "shop", "--set", "synchronous_standby_names=replica")
    shop.cluster.require_command("swap", "shop")
    expected_states = [("sync" if context.should_inject_fault else "async",)]
    is_streaming = wait_until(
        lambda: shop.run_writes("SELECT sync_state FROM pg_stat_replication") == expected_states, 20
    )
    require_condition(is_streaming, f"pg_stat_replication lacks expected_states={expected_states}")
    shop.run_writes(CREATE_ORDERS, "CREATE ROLE app LOGIN PASSWORD 'previous'")
    shop.insert_orders(2000)
    shop.run_writes("UPDATE orders SET total = 0", "ALTER ROLE app PASSWORD 'current'")
    shop.insert_orders(100)
    xid = shop.find_oldest_xid("orders", "UPDATE")
    result = shop.cluster.run_command("restore", "shop", "--before-xid", xid, "--name", "before", "--route", "reads")
    assert_true(result.exit_code == 0 and result.elapsed_seconds < 60, f"restore --route reads: {result}")
    result = shop.move_writes("before")
    assert_true(result.exit_code == 0, f"endpoint set writes: {result}")


@define_case(timeout_seconds=90)
def check_restore_reports_ignored_setting(context):
    """Trigger: a preloaded library is missing when the restored server starts. Control: it exists."""
    shop = Shop(context)
    library_path = shop.cluster.directory / "auto_explain.so"
    shutil.copy(Path(run_postgres_program("pg_config", "--pkglibdir").strip(), library_path.name), library_path)
    shop.cluster.require_command("database", "update", "shop", "--set", f"shared_preload_libraries={library_path}")
    shop.cluster.require_command("swap", "shop")
    if context.should_inject_fault:
        library_path.unlink()
    result = shop.cluster.run_command("restore", "shop", "--at", get_target_time(), "--route", "reads,writes")
    if result.exit_code != 0 or "shared_preload_libraries" in str(result.value):
        return f"the command reported the setting: {result}"
    libraries = shop.run_writes("SHOW shared_preload_libraries")[0][0]
    assert_true(
        str(library_path) in libraries, f"restore: {result}, no warning; shared_preload_libraries={libraries!r}"
    )


@define_case(timeout_seconds=150)
def check_swap_refused_for_lowered_limit_ends_no_connection(context):
    """Trigger: a swap lowers max_replication_slots, a transaction that it waits for creates too many slots, and another
    connection has a temporary table. Control: that connection has none.
    """
    cluster = context.start_cluster("--object-latency", "none")
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", "ALTER SYSTEM SET max_replication_slots = 1")
    writer, bystander = context.open_connection(uri), context.open_connection(uri)
    run_statement(bystander, f"CREATE {'TEMP' if context.should_inject_fault else ''} TABLE items AS SELECT 1")
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1)")
    directories = [cluster.get_data_directory(name) for name in cluster.list_nodes("compute-agent")]
    swap = start_thread(cluster.run_command, "swap", "shop/main", "--timeout", "40s")
    has_standby = wait_until(lambda: any(any(path.glob("*/*/data/standby.signal")) for path in directories), 30)
    require_condition(has_standby, "the replacement did not start")
    time.sleep(4)
    run_statement(writer, "SELECT pg_create_physical_replication_slot('slot_' || id) FROM generate_series(1, 2) id")
    run_statement(writer, "COMMIT")
    result = swap.result()
    require_equal(f"exit_code of the swap with {result}", result.exit_code, REFUSED_EXIT_CODE)
    assert_equal(f"rows after a swap with {result}", try_statement(bystander, "TABLE items"), [(1,)])


def wait_for_synchronous_state(uri):
    return wait_until(lambda: try_query(uri, "SELECT sync_state FROM pg_stat_replication") == [("sync",)], 10)


@define_case(timeout_seconds=170)
def check_restore_routes_reads_with_a_synchronous_replica(context):
    """Trigger: the database has a synchronous stock replica, and a role was created after the restore's target.

    Control: no role was created.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = start_synchronous_replica(context, cluster)
    cluster.require_command("swap", "shop")
    require_condition(wait_for_synchronous_state(uri), "the replica is not synchronous")
    target_time = format_time(time.time())
    run_query(uri, "CREATE ROLE analyst LOGIN" if context.should_inject_fault else "SELECT", "DROP TABLE orders")
    result = cluster.run_command("restore", "shop", "--at", target_time, "--route", "reads", timeout_seconds=45)
    assert_true(result.exit_code == 0, f"restore: {result}")
    assert_equal("rows at the endpoint reads", try_query(cluster.get_uri("shop", "reads"), COUNT_ORDERS), [(1000,)])
    return f"restore: {result}"


@define_case(timeout_seconds=120)
def check_synchronous_standby_names_takes_effect_at_the_reload(context):
    """Trigger: `database update --set synchronous_standby_names=replica`, which stock PostgreSQL applies at a reload.

    Control: a swap follows. A setting that shows as pending a restart is correct too.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = start_synchronous_replica(context, cluster)
    if not context.should_inject_fault:
        cluster.require_command("swap", "shop")
    is_synchronous = wait_for_synchronous_state(uri)
    statement = "SELECT setting, pending_restart FROM pg_settings WHERE name = 'synchronous_standby_names'"
    [(setting, is_pending)] = run_query(uri, statement)
    assert_true(is_synchronous or is_pending, f"the replica is asynchronous: setting={setting} pending_restart=false")
    return f"setting={setting}"


@define_case(timeout_seconds=360)
def check_synchronous_standby_names_from_during_swap_applies_to_first_commits(context):
    """No commit is acknowledged without the replica once `synchronous_standby_names` is in effect.

    Trigger: it is set while a swap waits for a transaction. Control: it is set before the swap.
    The named replica does not exist, and the clients write only on the new server. A round can miss the race.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE TABLE orders (id int)")

    def update_setting(value):
        cluster.require_command("database", "update", "shop", "--set", f"synchronous_standby_names={value}")
        statement = "SELECT replace(current_setting('synchronous_standby_names'), 'branchline_log_servers', '')"
        require_condition(wait_until(lambda: try_query(uri, statement) == [(value,)], 30), f"{value=} is not in effect")

    def insert_on_new_server(connection, start_time):
        statement = f"INSERT INTO orders SELECT 1 WHERE pg_postmaster_start_time() <> '{start_time}'"
        while (result := try_statement(connection, statement)) == "INSERT 0 0":
            time.sleep(0.002)
        return result

    blocker, *clients = [context.open_connection(uri) for _ in range(9)]
    for round_number in range(1, 21 if context.should_inject_fault else 6):
        [(start_time,)] = run_query(uri, "SELECT pg_postmaster_start_time()::text")
        run_statement(blocker, "BEGIN; INSERT INTO orders VALUES (0)")
        if not context.should_inject_fault:
            update_setting("absent")
        swap = start_thread(cluster.run_command, "swap", "shop")
        time.sleep(3)
        update_setting("absent")
        commits = [start_thread(insert_on_new_server, client, start_time) for client in clients]
        run_statement(blocker, "ROLLBACK")
        require_condition(swap.result().exit_code == 0, f"swap: {swap.result()}")
        time.sleep(2)
        results = [commit.result() for commit in commits if commit.done()]
        require_condition(all(result == "INSERT 0 1" for result in results), f"a client failed: {results}")
        assert_equal(f"commits that did not wait for the replica in {round_number=}", results, [])
        update_setting("")
        for commit in commits:
            commit.result(30)


@define_case(timeout_seconds=120)
def check_restore_succeeds_after_two_phase_commit_is_disabled(context):
    """Trigger: max_prepared_transactions becomes 0 after the target, at which one transaction was prepared.

    Control: the setting becomes 10.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", *PREPARE_STATEMENTS, "INSERT INTO orders VALUES (2)")
    target_time = take_isolated_target_time()
    run_query(uri, "COMMIT PREPARED 'order_1'")
    limit = 0 if context.should_inject_fault else 10
    cluster.require_command("database", "update", "shop", "--set", f"max_prepared_transactions={limit}")
    cluster.require_command("swap", "shop/main")
    result = cluster.run_command("restore", "shop/main", "--at", target_time, "--name", "restored", timeout_seconds=70)
    if result.exit_code != 0:
        log = str(cluster.run_command("logs", "shop/restored").value)
        raise AssertionError(f"restore: {result}; failed_start_count={log.count('maximum number of prepared')}")
    assert_equal("the branch's rows", try_query(cluster.get_uri("shop/restored"), "SELECT id FROM orders"), [(2,)])
    return f"restore: {result}"


def assert_swap_causes_no_crash(context, settings, statements):
    """Apply settings, and run statements in a transaction that a swap waits for, after the replacement has started."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", "CREATE UNLOGGED TABLE sessions AS SELECT 1")
    if context.should_inject_fault:
        run_query(uri, *(f"ALTER SYSTEM SET {setting}" for setting in settings))
    connection = context.open_connection(uri)
    run_statement(connection, "BEGIN; INSERT INTO orders VALUES (1)")
    directories = [cluster.get_data_directory(name) for name in cluster.list_nodes("compute-agent")]
    swap = start_thread(cluster.run_command, "swap", "shop/main", "--timeout", "40s")
    has_standby = wait_until(lambda: any(any(path.glob("*/*/data/standby.signal")) for path in directories), 30)
    require_condition(has_standby, "the replacement did not start")
    time.sleep(3)
    run_statement(connection, statements)
    result = swap.result()
    assert_equal(f"unlogged rows after a swap with {result}", retry_query(uri, "TABLE sessions", 30), [(1,)])
    return f"swap: {result}"


@define_case(timeout_seconds=150)
def check_swap_survives_prepare_above_lowered_limit(context):
    """Trigger: a swap applies max_prepared_transactions = 0 while a client prepares. Control: the limit stays."""
    return assert_swap_causes_no_crash(context, ["max_prepared_transactions = 0"], "PREPARE TRANSACTION 'order'")


@define_case(timeout_seconds=150)
def check_swap_survives_prepared_locks_above_lowered_limit(context):
    """Trigger: a swap shrinks the lock table while a client prepares with 10,000 locks. Control: it keeps its size."""
    statements = "SELECT pg_advisory_xact_lock(id) FROM generate_series(1, 10000) id; PREPARE TRANSACTION 'order'"
    return assert_swap_causes_no_crash(context, ["max_locks_per_transaction = 10", "max_connections = 20"], statements)


@define_case(timeout_seconds=150)
def check_swap_survives_slots_above_lowered_limit(context):
    """Trigger: a swap applies max_replication_slots = 1 while a client creates two slots. Control: the limit stays."""
    statements = "SELECT pg_create_physical_replication_slot('replica_' || id) FROM generate_series(1, 2) id; COMMIT"
    return assert_swap_causes_no_crash(context, ["max_replication_slots = 1"], statements)


@define_case(timeout_seconds=150)
def check_swap_applies_every_lowered_limit(context):
    """Trigger: a swap lowers every limit that its pause checks, and the state fits. Control: the limits stay."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", "--set", "wal_level=logical")
    run_query(uri, "CREATE TABLE orders (id int)", "BEGIN", "INSERT INTO orders VALUES (1)", "PREPARE TRANSACTION 'a'")
    limits = ["max_prepared_transactions", "max_active_replication_origins", "max_replication_slots"]
    settings = [f"{name} = 1" for name in limits] + ["max_connections = 50", "wal_level = replica"]
    if context.should_inject_fault:
        run_query(uri, *(f"ALTER SYSTEM SET {setting}" for setting in settings))
    assert_equal("the swap's exit code", cluster.run_command("swap", "shop/main").exit_code, 0)
    actual = run_query(uri, "COMMIT PREPARED 'a'", "SHOW max_prepared_transactions")
    assert_equal("max_prepared_transactions", actual, [("1" if context.should_inject_fault else "50",)])


def assert_prepared_transaction_survives(context, begin_statement, locking_statement, settings):
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "max_pred_locks_per_relation=100000")
    connection = context.open_connection(uri)
    run_statement(connection, "CREATE TABLE orders (id int PRIMARY KEY, note char(1500))")
    run_statement(connection, "ALTER TABLE orders ALTER note SET STORAGE PLAIN")
    run_statement(connection, "INSERT INTO orders SELECT generate_series(1, 20000), ''")
    for statement in begin_statement, "SET LOCAL enable_seqscan = off", locking_statement:
        run_statement(connection, statement)
    run_statement(connection, "INSERT INTO orders VALUES (0)")
    run_statement(connection, "PREPARE TRANSACTION 'order'")
    if context.should_inject_fault:
        run_query(uri, *(f"ALTER SYSTEM SET {setting}" for setting in settings))
    kill_server_processes(cluster, "shop/main")
    rows = try_query(uri, "COMMIT PREPARED 'order'", "SELECT count(*) FROM orders", timeout_seconds=70)
    assert_equal("rows after a crash and COMMIT PREPARED", rows, [(20001,)])


@define_case(timeout_seconds=150)
def check_branch_starts_with_lowered_lock_limit(context):
    """Trigger: a prepared transaction holds 10,000 locks, and the lock table shrinks. Control: it keeps its size."""
    assert_prepared_transaction_survives(
        context,
        "BEGIN",
        "SELECT count(pg_advisory_xact_lock(id)) FROM generate_series(1, 10000) AS id",
        ["max_locks_per_transaction = 10", "max_connections = 20"],
    )


@define_case(timeout_seconds=150)
def check_branch_starts_with_lowered_predicate_lock_limit(context):
    """Trigger: a prepared transaction holds 4,000 predicate locks, and their table shrinks. Control: it does not."""
    assert_prepared_transaction_survives(
        context,
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "SELECT count(note) FROM orders WHERE id > 0",
        ["max_pred_locks_per_transaction = 10", "max_connections = 20"],
    )
