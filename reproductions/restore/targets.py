"""A restore or branch has exactly the state of its target."""

import signal
import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    format_time,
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
    CREATE_PLAIN_ORDERS,
    CREATE_TABLES,
    FAST_STORAGE_FLAGS,
    INSERT_ORDERS,
    PREPARE_STATEMENTS,
    insert_wal_objects,
)
from reproductions.support.nodes import pause_processes, restart_with_fake_clock, set_clock_offset
from reproductions.support.shop import CREATE_ORDERS, Shop, get_target_time, take_isolated_target_time

PREPARED_QUERY = "SELECT gid FROM pg_prepared_xacts"


@define_case(timeout_seconds=120)
def check_time_target_after_idle_period_keeps_prepared_transaction(context):
    """A transaction that was prepared before the target time is prepared on the restored branch.

    Trigger: no commit or abort lies between `PREPARE TRANSACTION` and the target. Control: one commit does.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES, "BEGIN", "INSERT INTO orders DEFAULT VALUES", "PREPARE TRANSACTION 'payment'")
    if not context.should_inject_fault:
        run_query(uri, "INSERT INTO orders DEFAULT VALUES")
    time.sleep(2)
    target_time = format_time(time.time())
    time.sleep(2)
    run_query(uri, "COMMIT PREPARED 'payment'")
    cluster.require_command("restore", "shop/main", "--name", "restored", "--at", target_time)
    rows = run_query(cluster.get_uri("shop/restored"), "SELECT gid FROM pg_prepared_xacts")
    assert_equal("prepared transactions of the restored branch", rows, [("payment",)])
    return f"{rows=}"


@define_case(timeout_seconds=120)
def check_restore_ignores_slow_clock_of_idle_server(context):
    """A restore to a past time succeeds although the clock of the source's host is behind.

    Trigger: that clock steps back by 10 minutes, and no client commits afterwards. Control: it does not step.
    """
    cluster = context.start_cluster()
    restart_with_fake_clock(cluster, "compute-agent-1", 0)
    # Autovacuum would commit during the first minutes of a new database.
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    cluster.require_command("swap", "shop", "--to", "compute-agent-1")
    run_query(uri, CREATE_TABLES, "DROP TABLE carts")
    set_clock_offset(cluster, -600 if context.should_inject_fault else 0)
    time.sleep(8)
    restore = cluster.run_command("restore", "shop/main", "--name", "restored", "--at", "5s ago")
    assert_true(restore.exit_code == 0, f"restore: {restore}")
    return f"restore: {restore}"


@define_case(timeout_seconds=90)
def check_restore_tolerates_controller_clock_within_bound(context):
    """`restore --at now` succeeds while the controller's clock is within the skew bound of 1 s.

    Trigger: that clock is 0.8 s behind. Control: it is correct.
    """
    cluster = context.start_cluster()
    restart_with_fake_clock(cluster, "controller-1", -0.8 if context.should_inject_fault else 0)
    run_query(cluster.create_database("shop"), CREATE_TABLES)
    time.sleep(2)
    restore = cluster.run_command("restore", "shop/main", "--name", "restored", "--at", "now")
    assert_true(restore.exit_code == 0, f"restore: {restore}")
    return f"restore: {restore}"


@define_case(timeout_seconds=170)
def check_database_creation_ignores_agent_clock(context):
    """One compute agent's wrong clock does not make a new database unusable.

    Trigger: the clock of the agent that runs `initdb` is 10 minutes ahead, and is corrected after `database create`.
    Control: its clock is correct.
    """
    cluster = context.start_cluster()
    cluster.create_database("first")
    # The agent without a server is the least loaded one, so it initializes the next database.
    (agent,) = set(cluster.list_nodes("compute-agent")) - {cluster.get_compute("first/main")["node"]}
    restart_with_fake_clock(cluster, agent, 600 if context.should_inject_fault else 0)
    creation = cluster.run_command("database", "create", "shop", "--cache-size", "32MB")
    cluster.require_command("cluster", "stop-node", agent)
    cluster.start_node(agent)
    if cluster.run_command("database", "show", "shop").error.get("code") == "not_found":
        return f"database create failed without an effect: {creation}"
    result = try_query(cluster.get_uri("shop/main"), CREATE_TABLES, "SELECT 1", timeout_seconds=70)
    assert_equal(f"database create: {creation}; query after the clock's correction", result, [(1,)])
    return f"database create: {creation}"


@define_case(timeout_seconds=120)
def check_refused_branch_creation_creates_no_branch(context):
    """Trigger: `branch create --before-xid` must roll back a prepared transaction, but no server slot is free.

    Control: a slot is free.
    """
    settings = {"controller.max_computes_per_agent": 1 if context.should_inject_fault else 10}
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 1, settings=settings)
    connection = context.open_connection(cluster.create_database("shop", "--set", "max_prepared_transactions=2"))
    run_statement(connection, "BEGIN; CREATE TABLE orders (id int)")
    [(xid,)] = run_statement(connection, "SELECT pg_current_xact_id()::text")
    run_statement(connection, "PREPARE TRANSACTION 'order'")
    run_statement(connection, "COMMIT PREPARED 'order'")
    result = cluster.run_command("branch", "create", "shop/test", "--before-xid", xid)
    branch_names = [branch["name"] for branch in cluster.require_command("branch", "list", "shop")]
    assert_true(result.exit_code != REFUSED_EXIT_CODE or branch_names == ["main"], f"{branch_names=} after {result}")
    return f"{result}"


@define_case(timeout_seconds=60)
def check_restore_has_transaction_prepared_before_target(context):
    """Trigger: no transaction ends between `PREPARE TRANSACTION` and the target time. Control: one commits."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "BEGIN; INSERT INTO orders DEFAULT VALUES; PREPARE TRANSACTION 'payment-1'")
    if not context.should_inject_fault:
        shop.insert_orders(1)
    time.sleep(1)
    target_time = get_target_time()
    shop.run_writes("COMMIT PREPARED 'payment-1'")
    shop.restore_reads("before", "--at", target_time)
    names = run_query(shop.reads_uri, "SELECT gid FROM pg_prepared_xacts")
    assert_equal("prepared transactions on a branch 1 s after PREPARE was acknowledged", names, [("payment-1",)])


@define_case(timeout_seconds=60)
def check_restore_has_alter_system_before_target(context):
    """Trigger: no transaction ends between `ALTER SYSTEM` and the target time. Control: one commits."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "ALTER SYSTEM SET work_mem = '77MB'", "SELECT pg_reload_conf()")
    if not context.should_inject_fault:
        shop.insert_orders(1)
    time.sleep(1)
    shop.restore_reads("before", "--at", "now")
    assert_equal("work_mem on a branch 1 s after ALTER SYSTEM", run_query(shop.reads_uri, "SHOW work_mem"), [("77MB",)])


@define_case(timeout_seconds=170)
def check_restore_succeeds_while_shared_catalog_is_locked(context):
    """Trigger: an open transaction holds `LOCK pg_authid`. Control: it locks a table."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    mistake = context.open_connection(shop.writes_uri)
    run_statement(mistake, f"BEGIN; LOCK {'pg_authid' if context.should_inject_fault else 'orders'}")
    result = shop.cluster.run_command("restore", "shop", "--at", get_target_time(), "--route", "reads")
    assert_true(result.exit_code == 0, f"restore inside the retention window: {result}")
    return str(result)


@define_case(timeout_seconds=170)
def check_restore_succeeds_after_superuser_loses_login(context):
    """Trigger: `ALTER ROLE postgres NOLOGIN`, a common hardening step. Control: another role."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE ROLE dba SUPERUSER LOGIN PASSWORD 'secret'", "CREATE ROLE unused LOGIN")
    result = try_query(shop.writes_uri, f"ALTER ROLE {'postgres' if context.should_inject_fault else 'unused'} NOLOGIN")
    if result != "ALTER ROLE":
        return f"refused: {result}"
    time.sleep(3)
    login_result = try_query(
        make_conninfo(shop.writes_uri, user="dba", password="secret"), "SELECT 1", timeout_seconds=20
    )
    result = shop.cluster.run_command("restore", "shop", "--at", get_target_time(), "--route", "reads")
    assert_true(
        result.exit_code == 0 and login_result == [(1,)], f"login of another role: {login_result}; restore: {result}"
    )


@define_case(timeout_seconds=90)
def check_reads_answer_after_restore_before_two_phase_drop(context):
    """Trigger: the mistake is a two-phase `DROP TABLE`, and traffic commits between its phases. Control: one phase."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE events (id int)")
    shop.insert_orders(100)
    if context.should_inject_fault:
        shop.run_writes("BEGIN; DROP TABLE orders; PREPARE TRANSACTION 'migration'", "INSERT INTO events VALUES (1)")
    shop.run_writes("COMMIT PREPARED 'migration'" if context.should_inject_fault else "DROP TABLE orders")
    xid = shop.find_oldest_xid("orders", "DROP TABLE")
    result = shop.cluster.run_command("restore", "shop", "--before-xid", xid, "--route", "reads")
    if "migration" in str(result.value):
        return f"the command named the prepared transaction: {result}"
    row_count = try_query(shop.reads_uri, "SELECT count(*) FROM orders", timeout_seconds=20)
    assert_equal(f"the query of the runbook's step 2, after restore gave {result}", row_count, [(100,)])


@define_case(timeout_seconds=90)
def check_branch_before_two_phase_commit_keeps_only_other_prepared_transactions(context):
    """Trigger: `branch create --before-xid` of a two-phase `DROP TABLE`, beside another prepared transaction.

    Control: the drop has one phase.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE events (id int)")
    shop.run_writes("BEGIN; INSERT INTO events VALUES (1); PREPARE TRANSACTION 'other'")
    if context.should_inject_fault:
        shop.run_writes("BEGIN; DROP TABLE orders; PREPARE TRANSACTION 'migration'")
    shop.run_writes("INSERT INTO events VALUES (2)")
    shop.run_writes("COMMIT PREPARED 'migration'" if context.should_inject_fault else "DROP TABLE orders")
    xid = shop.find_oldest_xid("orders", "DROP TABLE")
    shop.cluster.require_command("branch", "create", "shop/before", "--before-xid", xid)
    actual = run_query(shop.get_branch_uri("before"), "SELECT gid FROM pg_prepared_xacts")
    assert_equal("prepared transactions", actual, [("other",)])


@define_case(timeout_seconds=150)
def check_gc_succeeds_after_retention_is_lengthened(context):
    """Trigger: the retention grows, but stays below the database's age. Control: it does not change."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri, creation_time = cluster.create_database("shop", "--retention", "1s"), time.time()
    run_query(uri, CREATE_PLAIN_ORDERS)
    for _ in range(10):
        insert_wal_objects(cluster, uri, 1)
        time.sleep(1.5)
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--retention", f"{int(time.time() - creation_time) - 4}s")
    result = cluster.run_command("gc", "shop")
    assert_true(result.exit_code == 0, f"gc: {result}")


@define_case(timeout_seconds=150)
def check_branch_at_a_time_has_the_transactions_prepared_before_it(context):
    """Trigger: PREPARE TRANSACTION is the last statement before a branch's target time.

    Control: another transaction commits between them.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    run_query(uri, "CREATE TABLE orders (id int)", "BEGIN", INSERT_ORDERS, "PREPARE TRANSACTION 'payment'")
    if not context.should_inject_fault:
        run_query(uri, "CREATE TABLE unrelated ()")
    time.sleep(2)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored")
    prepared = run_query(cluster.get_uri("shop/restored"), "SELECT gid FROM pg_prepared_xacts")
    assert_equal("prepared transactions on the branch", prepared, [("payment",)])
    return f"prepared={prepared}"


@define_case(timeout_seconds=150)
def check_refused_restore_creates_no_branch(context):
    """Trigger: production's server is paused during `restore --route reads`, which takes the last free server slot.

    Control: the server is not paused.
    """
    settings = {"controller.max_computes_per_agent": 1}
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2, settings=settings)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)")
    lsn = run_query(uri, "SELECT pg_current_wal_lsn()::text")[0][0]
    run_query(uri, "DROP TABLE orders")
    processes = cluster.list_server_processes(cluster.wait_for_compute("shop/main"))
    if context.should_inject_fault:
        send_signal(processes, signal.SIGSTOP)
    result = cluster.run_command("restore", "shop", "--at-lsn", lsn, "--name", "restored", "--route", "reads")
    branch_names = [branch["name"] for branch in cluster.require_command("branch", "list", "shop")]
    assert_true(result.exit_code != REFUSED_EXIT_CODE or branch_names == ["main"], f"{branch_names=} after {result}")
    return f"{branch_names=} after {result}"


@define_case(timeout_seconds=180)
def check_branch_creation_uses_retention_that_was_raised_meanwhile(context):
    """A creation waits for paused log servers, and must then be repeated because its parent's record has changed.

    Trigger: the retention is raised during that wait, before the target leaves the old one. Control: it is raised earlier.
    """
    retention_seconds = 15
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--retention", f"{retention_seconds}s")
    raise_retention = ("database", "update", "shop", "--retention", "1h")
    if not context.should_inject_fault:
        cluster.require_command(*raise_retention)
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id")
    log_processes, target_time = cluster.list_processes(*cluster.list_nodes("log-server")), time.time()
    run_query(uri, "INSERT INTO orders VALUES (2)")
    with pause_processes(log_processes):
        creation = start_thread(cluster.run_command, "branch", "create", "shop/copy", "--at", format_time(target_time))
        time.sleep(2)
        updates = [
            start_thread(cluster.run_command, *command)
            for command in (raise_retention, ("branch", "protect", "shop/main"))
        ]
        wait_until(lambda: time.time() > target_time + retention_seconds + 1, 60)
    require_condition(all(update.result(120).exit_code == 0 for update in updates), "an update failed")
    result = creation.result(120)
    assert_true(result.exit_code == 0, f"branch create: {result}")
    return f"branch create: {result}"


@define_case(timeout_seconds=60)
def check_restore_keeps_transaction_prepared_before_target(context):
    """Trigger: no transaction ends between the acknowledged PREPARE TRANSACTION and the restore's target time.

    Control: an unrelated transaction commits in that interval.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", *PREPARE_STATEMENTS)
    if not context.should_inject_fault:
        run_query(uri, "INSERT INTO orders VALUES (2)")
    target_time = take_isolated_target_time()
    require_equal("the prepared transactions after the target", run_query(uri, PREPARED_QUERY), [("order_1",)])
    run_query(uri, "COMMIT PREPARED 'order_1'")
    cluster.require_command("restore", "shop/main", "--at", target_time, "--name", "restored")
    prepared = run_query(cluster.get_uri("shop/restored"), PREPARED_QUERY)
    assert_equal("the branch's prepared transactions", prepared, [("order_1",)])
    return f"prepared={prepared}"


@define_case(timeout_seconds=120)
def check_time_target_keeps_origin_progress(context):
    """Trigger: no commit follows pg_replication_origin_advance before the target. Control: one does."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "SELECT pg_replication_origin_create('feed')", "SELECT pg_replication_origin_advance('feed', '1/0')")
    if not context.should_inject_fault:
        run_query(uri, "CREATE TABLE orders ()")
    time.sleep(2)
    target = format_time(time.time())
    time.sleep(1)
    cluster.require_command("branch", "create", "shop/past", "--at", target)
    query = "SELECT pg_replication_origin_progress('feed', false)::text"
    require_condition(run_query(uri, query) == [("1/0",)], "the parent lacks the progress")
    assert_equal("the origin's progress on the branch", run_query(cluster.get_uri("shop/past"), query), [("1/0",)])


@define_case(timeout_seconds=60)
def check_time_target_keeps_prepared_transaction(context):
    """Trigger: no transaction commits between PREPARE TRANSACTION and the target time. Control: one commits there."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(
        uri, "CREATE TABLE orders (id int)", "BEGIN", "INSERT INTO orders VALUES (1)", "PREPARE TRANSACTION 'order'"
    )
    if not context.should_inject_fault:
        run_query(uri, "INSERT INTO orders VALUES (2)")
    time.sleep(1.5)
    target = format_time(time.time())
    time.sleep(1.5)
    run_query(uri, "COMMIT PREPARED 'order'")
    cluster.require_command("restore", "shop/main", "--at", target, "--name", "restored")
    actual = run_query(cluster.get_uri("shop/restored"), "SELECT gid FROM pg_prepared_xacts")
    assert_equal("prepared transactions of the restored branch", actual, [("order",)])


@define_case(timeout_seconds=60)
def check_time_target_keeps_alter_system(context):
    """Trigger: no transaction commits between ALTER SYSTEM and the target time. Control: one commits there."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", "ALTER SYSTEM SET work_mem = '7MB'")
    if not context.should_inject_fault:
        run_query(uri, "INSERT INTO orders VALUES (1)")
    time.sleep(1.5)
    cluster.require_command("restore", "shop/main", "--at", format_time(time.time()), "--name", "restored")
    actual = run_query(cluster.get_uri("shop/restored"), "SHOW work_mem")
    assert_equal("work_mem of the restored branch", actual, [("7MB",)])


@define_case(timeout_seconds=90)
def check_time_target_omits_later_prepare_and_alter_system(context):
    """Trigger: PREPARE TRANSACTION and ALTER SYSTEM follow the target, with no commit between. Control: neither runs."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", "ALTER SYSTEM SET work_mem = '7MB'")
    time.sleep(0.1)
    target_time = format_time(time.time())
    time.sleep(0.1)
    if context.should_inject_fault:
        run_query(uri, "BEGIN", "INSERT INTO orders VALUES (1)", "PREPARE TRANSACTION 'order'")
        run_query(uri, "ALTER SYSTEM SET work_mem = '9MB'")
    cluster.require_command("restore", "shop/main", "--at", target_time, "--name", "restored")
    query = "SELECT current_setting('work_mem'), count(*) FROM pg_prepared_xacts"
    assert_equal("work_mem and prepared transactions", run_query(cluster.get_uri("shop/restored"), query), [("7MB", 0)])
