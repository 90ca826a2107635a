"""Settings, roles and other session state move, or end the connection with an error."""

import signal
import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.access import CREATE_APPLICATION_ROLE, replace_login
from reproductions.support.sessions import Database, is_connection_ended, open_chained_transaction, swap_unless_refused
from reproductions.support.wire import open_wire_client


@define_case(timeout_seconds=120)
def check_swap_does_not_grant_superuser_setting_from_placeholder(context):
    """Trigger: a role sets the superuser-only pg_stat_statements.track before a swap that preloads that library.

    Control: it sets the parameter after the swap.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE)
    connection = context.open_connection(replace_login(uri, "app"))
    statement = "SET pg_stat_statements.track = 'none'"
    if context.should_inject_fault:
        run_statement(connection, statement)
    cluster.require_command("database", "update", "shop", "--set", "shared_preload_libraries=pg_stat_statements")
    cluster.require_command("swap", "shop/main")
    result = try_statement(connection, statement)
    if connection.closed:
        return f"the connection ended: {result}"
    require_equal("SQLSTATE of SET after the swap", getattr(result, "sqlstate", result), "42501")
    assert_equal("pg_stat_statements.track", run_statement(connection, "SHOW pg_stat_statements.track"), [("top",)])
    return "the session has the server's value"


@define_case(timeout_seconds=90)
def check_swap_keeps_currval_after_refused_discard_all(context):
    """Trigger: DISCARD ALL fails inside a transaction block, before nextval and a swap. Control: no DISCARD ALL."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE SEQUENCE order_ids")
    connection = context.open_connection(uri)
    # These statements create several memory contexts together with the table of sequence values.
    run_statement(connection, "BEGIN; DECLARE c CURSOR FOR SELECT 1; PREPARE p AS SELECT 1; COMMIT")
    run_statement(connection, "DO $$ BEGIN PERFORM 1; END $$; SELECT nextval('order_ids'), 'a' ~ 'a', to_tsvector('a')")
    if context.should_inject_fault:
        for statement in ("BEGIN", "DISCARD ALL", "ROLLBACK"):
            try_statement(connection, statement)
    rows = run_statement(connection, "SELECT nextval('order_ids')")
    cluster.require_command("swap", "shop")
    assert_equal("currval after the swap", try_statement(connection, "SELECT currval('order_ids')"), rows)
    return "currval is kept"


def is_terminated(result):
    return isinstance(result, QueryFailure) and result.sqlstate == "57P01"


@define_case(timeout_seconds=90)
def check_chained_commit_keeps_settings(context):
    """Trigger: a swap in the transaction that COMMIT AND CHAIN opened, after the previous one ran SET and SET ROLE."""
    database = Database(context, "CREATE ROLE tenant")
    connection = context.open_connection(database.writes_uri)
    for statement in ("BEGIN", "SET search_path = tenant", "SET ROLE tenant", "COMMIT AND CHAIN"):
        connection.execute(statement)
    swap_unless_refused(database)
    result = try_statement(connection, "SELECT current_user, current_setting('search_path')")
    assert_equal("role and search_path", result, [("tenant", "tenant")])


@define_case(timeout_seconds=90)
def check_chained_commit_keeps_temporary_table(context):
    """Trigger: a swap after 'COMMIT; BEGIN' committed a temporary table that hides a permanent one.

    The DELETE must empty the temporary table, or the connection must end with 57P01.
    """
    database = Database(context, "CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
    connection = context.open_connection(database.writes_uri)
    for statement in ("BEGIN", "CREATE TEMP TABLE orders (id int)", "COMMIT; BEGIN"):
        connection.execute(statement)
    swap_unless_refused(database)
    results = [try_statement(connection, statement) for statement in ("DELETE FROM orders", "COMMIT")]
    row_count = run_query(database.writes_uri, "SELECT count(*) FROM public.orders")[0][0]
    assert_equal(f"rows of the permanent table after results={results}", row_count, 100)


@define_case(timeout_seconds=90)
def check_failed_discard_keeps_currval(context):
    """Trigger: a swap after DISCARD ALL has failed in a transaction block, and a later nextval."""
    database = Database(context, "CREATE TABLE orders (id serial PRIMARY KEY)")
    connection = context.open_connection(database.writes_uri)
    connection.execute("INSERT INTO orders SELECT max(id) + 100 FROM (SELECT nextval('orders_id_seq') AS id) AS ids")
    connection.execute("BEGIN")
    require_equal("SQLSTATE of DISCARD ALL", try_statement(connection, "DISCARD ALL").sqlstate, "25001")
    connection.execute("ROLLBACK")
    connection.execute("INSERT INTO orders DEFAULT VALUES")
    database.require_swap()
    assert_equal(
        "currval and lastval", try_statement(connection, "SELECT currval('orders_id_seq'), lastval()"), [(2, 2)]
    )


@define_case(timeout_seconds=90)
def check_seed_from_rolled_back_savepoint_is_not_lost_silently(context):
    """Trigger: a swap after SET seed in a savepoint that was rolled back. The connection may end with 57P01."""
    database, statement = Database(context), "BEGIN; SAVEPOINT first; SET seed = 0.5; ROLLBACK TO first; COMMIT"
    expected = run_query(database.writes_uri, statement, "SELECT random()")
    connection = context.open_connection(database.writes_uri)
    connection.execute(statement)
    database.require_swap()
    result = try_statement(connection, "SELECT random()")
    assert_true(result == expected or is_terminated(result), f"random(): actual={result} expected={expected}")


@define_case(timeout_seconds=90)
def check_temporary_slot_of_read_only_transaction_is_not_lost_silently(context):
    """Trigger: a swap in the READ ONLY transaction that created a temporary slot. The connection may end with 57P01."""
    database = Database(context)
    connection = context.open_connection(database.writes_uri)
    connection.execute("BEGIN READ ONLY")
    connection.execute("SELECT pg_create_physical_replication_slot('export', true, true)")
    swap_unless_refused(database)
    result = try_statement(connection, "SELECT slot_name FROM pg_replication_slots")
    assert_true(result == [("export",)] or is_terminated(result), f"slots: actual={result} expected=[('export',)]")


@define_case(timeout_seconds=90)
def check_writing_login_trigger_does_not_affect_swap(context):
    """Trigger: a swap of a database whose login event trigger inserts an audit row. Control: it has no such trigger."""
    function = """CREATE FUNCTION record_login() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('application_name') = 'dispatch' THEN INSERT INTO logins DEFAULT VALUES; END IF;
        END $$"""
    database = Database(context, "CREATE TABLE logins (id serial)", function)
    if context.should_inject_fault:
        run_query(database.writes_uri, "CREATE EVENT TRIGGER audit ON login EXECUTE FUNCTION record_login()")
    connection = context.open_connection(database.writes_uri, application_name="dispatch")
    listed_connections = database.cluster.require_command("swap", "shop")["swap"]["ended_connections"]
    result = try_statement(connection, "SELECT 1")
    assert_equal("next result and ended_connections", (result, listed_connections), ([(1,)], []))


@define_case(timeout_seconds=120)
def check_failed_discard_keeps_sequence_values_durable(context):
    """Trigger: DISCARD ALL fails in a transaction block, nextval commits there later, and the server crashes.

    Another session's open transaction has written the WAL record that covers the value. Control: no DISCARD ALL.
    """
    database = Database(context, "CREATE SEQUENCE ticket", "CREATE SEQUENCE other")
    cluster = database.cluster
    connection, open_writer = (context.open_connection(database.writes_uri) for _ in range(2))
    connection.execute("SELECT nextval('other') + 1 FROM pg_class ORDER BY relname LIMIT 1")
    connection.execute("BEGIN")
    if context.should_inject_fault:
        require_equal("SQLSTATE of DISCARD ALL", try_statement(connection, "DISCARD ALL").sqlstate, "25001")
    connection.execute("ROLLBACK")
    processes = cluster.list_server_processes(cluster.wait_for_compute("shop/main"))
    open_writer.execute("BEGIN")
    open_writer.execute("SELECT nextval('ticket')")
    committed_value = run_statement(connection, "SELECT nextval('ticket')")[0][0]
    send_signal(processes, signal.SIGKILL)
    wait_until(lambda: try_query(database.writes_uri, "SELECT 1") == [(1,)], 60)
    values = run_query(database.writes_uri, "SELECT nextval('ticket') FROM generate_series(1, 2)")
    assert_true(values[0][0] > committed_value, f"values={values} follow committed_value={committed_value}")


@define_case(timeout_seconds=90)
def check_terminated_connection_ends_under_connection_limit(context):
    """Trigger: pg_terminate_backend of two idle connections after CONNECTION LIMIT 0. Control: no limit.

    The first then sends a query. The second sends one after the limit is removed and the server is swapped.
    """
    database = Database(context, "CREATE ROLE app LOGIN PASSWORD 'app'")
    uri = make_conninfo(database.writes_uri, user="app", password="app")
    clients = [open_wire_client(context, uri, timeout_seconds=10) for _ in range(2)]
    if context.should_inject_fault:
        run_query(database.writes_uri, "ALTER DATABASE postgres CONNECTION LIMIT 0")
    terminated = run_query(
        database.writes_uri, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'"
    )
    require_equal("results of pg_terminate_backend", terminated, [(True,)] * 2)
    time.sleep(1)
    responses = [clients[0].run_query("SELECT 1")]
    run_query(database.writes_uri, "ALTER DATABASE postgres CONNECTION LIMIT -1")
    database.cluster.require_command("swap", "shop")
    responses.append(clients[1].run_query("SELECT 1"))
    assert_equal("responses", responses, [["FATAL:57P01", "closed"]] * 2)


@define_case(timeout_seconds=90)
def check_set_role_keeps_identity_after_rename(context):
    """Trigger: a swap after the role of SET ROLE was renamed, and a superuser role took its name."""
    database = Database(context, "CREATE ROLE reporter", "CREATE ROLE administrator SUPERUSER")
    connection = context.open_connection(database.writes_uri)
    connection.execute("SET ROLE reporter")
    run_query(
        database.writes_uri, "ALTER ROLE reporter RENAME TO retired", "ALTER ROLE administrator RENAME TO reporter"
    )
    database.require_swap()
    result = try_statement(connection, "SELECT rolname, rolsuper FROM pg_roles WHERE rolname = current_user")
    assert_true(result == [("retired", False)] or is_terminated(result), f"current role: {result}")


@define_case(timeout_seconds=90)
def check_settings_after_chained_commit_across_swap(context):
    """SET ROLE and SET search_path commit with `COMMIT; BEGIN`, and a swap moves the next transaction.

    Control: COMMIT and BEGIN are two requests.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE ROLE tenant", "CREATE SCHEMA tenant_a AUTHORIZATION tenant")
    run_query(uri, "CREATE TABLE public.orders (id int)", "SET ROLE tenant", "CREATE TABLE tenant_a.orders (id int)")
    connection = open_chained_transaction(context, uri, ["SET ROLE tenant", "SET search_path = tenant_a"])
    swap = cluster.run_command("swap", "shop", "--timeout", "5s")
    statement = "INSERT INTO orders VALUES (1) RETURNING current_user::text, (SELECT relnamespace::regnamespace::text"
    result = try_statement(connection, f"{statement} FROM pg_class WHERE oid = orders.tableoid)")
    if not is_connection_ended(result):
        assert_equal(f"role and schema of the insert after the swap ({swap})", result, [("tenant", "tenant_a")])
    return f"{result=} swap: {swap}"


@define_case(timeout_seconds=90)
def check_temporary_table_after_chained_commit_across_swap(context):
    """A temporary table hides a permanent one, commits with `COMMIT; BEGIN`, and a swap moves the next transaction.

    Control: COMMIT and BEGIN are two requests.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
    connection = open_chained_transaction(context, uri, ["CREATE TEMPORARY TABLE orders AS SELECT * FROM orders"])
    swap = cluster.run_command("swap", "shop", "--timeout", "8s")
    results = [try_statement(connection, statement) for statement in ("DELETE FROM orders", "COMMIT")]
    row_count = run_query(uri, "SELECT count(*) FROM orders")[0][0]
    assert_equal(f"rows of the permanent table after {results=} ({swap})", row_count, 100)
    return f"{results=} swap: {swap}"


@define_case(timeout_seconds=60)
def check_currval_survives_swap_after_refused_discard(context):
    """Trigger: DISCARD ALL fails inside a transaction block, and the session then calls nextval before a swap.

    Control: another statement fails instead.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE SEQUENCE order_ids", "CREATE TABLE orders (id int)")
    connection = context.open_connection(uri)
    statements = (
        "SELECT count(*) FROM orders",
        "PREPARE probe AS SELECT 1",
        "DO $$ BEGIN PERFORM 1; END $$; SELECT nextval('order_ids')",
        "BEGIN",
        "DISCARD ALL" if context.should_inject_fault else "VACUUM orders",
        "ROLLBACK",
    )
    for statement in statements:
        try_statement(connection, statement)
    expected = run_statement(connection, "SELECT nextval('order_ids')")
    cluster.require_command("swap", "shop/main")
    assert_equal("currval after the swap", try_statement(connection, "SELECT currval('order_ids')"), expected)
    return f"currval={expected[0][0]}"


@define_case(timeout_seconds=90)
def check_connection_that_always_chains_moves_with_its_settings(context):
    """Trigger: a swap of a connection that is never outside a transaction. The swap must not wait for it."""
    database = Database(context, "CREATE ROLE tenant")
    connection = context.open_connection(database.writes_uri)
    connection.execute("SET work_mem = '9MB'")
    connection.execute("BEGIN; SET ROLE tenant; RESET work_mem; COMMIT; BEGIN; SET LOCAL search_path = local")
    database.require_swap("--timeout", "30s")
    query = "SELECT current_user, current_setting('work_mem') = '9MB', current_setting('search_path') = 'local'"
    assert_equal("settings in the transaction", try_statement(connection, query), [("tenant", False, True)])
    connection.execute("ROLLBACK AND CHAIN")
    assert_equal("settings after its rollback", try_statement(connection, query), [("tenant", False, False)])


@define_case(timeout_seconds=90)
def check_chained_commit_keeps_setting_that_next_transaction_hides(context):
    """Trigger: a swap after one query has committed a setting, and replaced its value in the next transaction."""
    database = Database(context)
    connection = context.open_connection(database.writes_uri)
    connection.execute("BEGIN; SET search_path = committed; COMMIT; BEGIN; SET LOCAL search_path = local")
    swap_unless_refused(database)
    connection.execute("COMMIT")
    assert_equal("search_path", try_statement(connection, "SHOW search_path"), [("committed",)])


@define_case(timeout_seconds=90)
def check_backup_of_read_only_transaction_is_not_lost_silently(context):
    """Trigger: a swap after a READ ONLY transaction has called pg_backup_start."""
    database = Database(context)
    connection = context.open_connection(database.writes_uri)
    connection.execute("BEGIN READ ONLY; SELECT pg_backup_start('nightly', true)")
    swap_unless_refused(database)
    result = try_statement(connection, "SELECT count(*) FROM pg_backup_stop(false)")
    assert_true(result == [(1,)] or is_terminated(result), f"pg_backup_stop: {result}")


@define_case(timeout_seconds=90)
def check_session_keeps_renamed_role_and_gets_no_replaced_one(context):
    """Trigger: a swap after one session's role was renamed, and another's was dropped and created again as a superuser."""
    database = Database(context, "CREATE ROLE renamed", "CREATE ROLE replaced")
    first, second = (context.open_connection(database.writes_uri) for _ in range(2))
    first.execute("SET SESSION AUTHORIZATION renamed")
    second.execute("SET ROLE replaced")
    changes = ("ALTER ROLE renamed RENAME TO reporter", "DROP ROLE replaced", "CREATE ROLE replaced SUPERUSER")
    run_query(database.writes_uri, *changes)
    database.require_swap()
    assert_equal("session_user", try_statement(first, "SELECT session_user"), [("reporter",)])
    result = try_statement(second, "SELECT count(*) FROM pg_authid")
    assert_true(isinstance(result, QueryFailure), f"the session has read pg_authid: {result}")
