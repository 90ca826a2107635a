"""Outcomes and costs of a transaction's end, with and without a move of its connection."""

import time

from .clients_support import STOCK_PORT, Database, start_stock_server
from .harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    start_thread,
    try_statement,
    wait_until,
)

PARTITION_COUNT = 1000
CREATE_REMOTE_PAYMENTS = """
    CREATE TABLE payments (id int);
    CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON payments INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION wait_for_lock()"""
CREATE_FOREIGN_PAYMENTS = f"""
    CREATE EXTENSION postgres_fdw;
    CREATE SERVER ledger FOREIGN DATA WRAPPER postgres_fdw
        OPTIONS (host '127.0.0.1', port '{STOCK_PORT}', dbname 'postgres');
    CREATE USER MAPPING FOR postgres SERVER ledger OPTIONS (user 'postgres');
    CREATE FOREIGN TABLE payments (id int) SERVER ledger"""


def measure_statement(connection, statement):
    """Return the elapsed seconds."""
    start_time = time.monotonic()
    connection.execute(statement)
    return time.monotonic() - start_time


@define_case(timeout_seconds=180)
def check_commit_without_xid_is_faster_than_taking_its_locks(context):
    """Trigger: a DELETE on a partitioned table matches no row, so it has no XID. Control: its transaction has one."""
    indexes = [f"CREATE INDEX ON events ({column})" for column in ("id", "kind", "day")]
    database = Database(context, "CREATE TABLE events (id int, kind int, day int) PARTITION BY LIST (id)", *indexes)
    connection = context.open_connection(database.writes_uri)
    for first_index in range(0, PARTITION_COUNT, 100):
        template = "CREATE TABLE events_{0} PARTITION OF events FOR VALUES IN ({0})"
        connection.execute(";".join(map(template.format, range(first_index, first_index + 100))))
    samples = []
    for _ in range(5):
        connection.execute("BEGIN" if context.should_inject_fault else "BEGIN; SELECT pg_current_xact_id()")
        samples.append([measure_statement(connection, text) for text in ("DELETE FROM events WHERE day = 1", "COMMIT")])
    delete_seconds, commit_seconds = map(min, zip(*samples, strict=True))
    detail = f"{delete_seconds=:.4f} {commit_seconds=:.4f}"
    assert_true(commit_seconds < delete_seconds / 2, detail)
    return detail


def cancel_foreign_commit(context, statement):
    remote_uri = start_stock_server(context)
    remote = context.open_connection(remote_uri)
    remote.execute(CREATE_REMOTE_PAYMENTS)
    remote.execute("SELECT pg_advisory_lock(1)")
    database = Database(context, CREATE_FOREIGN_PAYMENTS)
    request = start_thread(try_statement, context.open_connection(database.writes_uri), statement)
    is_committing = wait_until(lambda: run_query(remote_uri, "SELECT 1 FROM pg_locks WHERE NOT granted"), 30)
    require_condition(is_committing, "the foreign server did not start its COMMIT")
    database.require_swap("--force", "--timeout", "1s")
    remote.execute("SELECT pg_advisory_unlock(1)")
    result = request.result(30)
    rows = run_query(remote_uri, "SELECT pg_advisory_lock(1)", "TABLE payments")
    is_rolled_back = isinstance(result, QueryFailure) and result.sqlstate != "08007"
    assert_true(not (is_rolled_back and rows), f"{result=} {rows=}")
    return f"{result=} {rows=}"


@define_case(timeout_seconds=90)
def check_forced_swap_reports_no_foreign_commit_as_rolled_back(context):
    """Trigger: a forced swap cancels a request while its foreign server runs COMMIT. Control: there is no swap."""
    return cancel_foreign_commit(context, "INSERT INTO payments VALUES (1)")


@define_case(timeout_seconds=90)
def check_forced_swap_reports_no_foreign_commit_of_read_only_transaction_as_rolled_back(context):
    """Trigger: the same, for a transaction that has become read-only after its write. Control: there is no swap."""
    return cancel_foreign_commit(context, "INSERT INTO payments VALUES (1); SET TRANSACTION READ ONLY")


@define_case(timeout_seconds=90)
def check_forced_rollback_reports_restored_parameters(context):
    """Trigger: a forced swap rolls back a transaction that has set reported parameters. Control: there is no swap."""
    database = Database(context, "CREATE TABLE cities (name text)")
    connection = context.open_connection(database.writes_uri, client_encoding="LATIN1")
    connection.execute("BEGIN; SET LOCAL client_encoding = UTF8; SET LOCAL TimeZone = 'Asia/Tokyo'")
    connection.execute("INSERT INTO cities VALUES ('Bern')")
    database.require_swap("--force", "--timeout", "1s")
    connection.execute("ROLLBACK")
    connection.execute("INSERT INTO cities VALUES (%s)", ["Zürich"])
    actual = run_query(database.writes_uri, "TABLE cities"), connection.info.parameter_status("TimeZone")
    assert_equal("rows and TimeZone", actual, ([("Zürich",)], try_statement(connection, "SHOW TimeZone")[0][0]))


@define_case(timeout_seconds=90)
def check_prepared_statement_keeps_renamed_type_across_branches(context):
    """Trigger: a parameter's type is renamed, and the endpoint moves to a branch that has the same type.

    Control: the type keeps its name.
    """
    database = Database(context, "CREATE TYPE status AS ENUM ('open'); CREATE TABLE orders AS SELECT 'open'::status s")
    connection = context.open_connection(database.reads_uri)
    connection.execute("PREPARE count_orders AS SELECT count(*) FROM orders WHERE s = $1")
    if context.should_inject_fault:
        run_query(database.writes_uri, "ALTER TYPE status RENAME TO order_status")
    require_equal("rows before the move", try_statement(connection, "EXECUTE count_orders('open')"), [(1,)])
    database.cluster.require_command("branch", "create", "shop/copy")
    database.cluster.require_command("endpoint", "set", "shop", "reads", "--branch=copy")
    assert_equal("rows after the move", try_statement(connection, "EXECUTE count_orders('open')"), [(1,)])
