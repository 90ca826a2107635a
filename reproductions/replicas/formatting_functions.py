"""Reports that call a function with the default volatility, which reads no table."""

import time

from reproductions.endpoints.replicas import CREATE_COUNTER, list_replicas
from reproductions.harness import (
    assert_equal,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.replicas.answers import start_database
from reproductions.replicas.later_snapshots import commit_during_requests
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import get_process_title
from reproductions.support.stock import create_shared_directory

ROW_COUNT = 1_000_000
REPORT = f"SELECT count(format_amount(amount)) FROM generate_series(1, {ROW_COUNT}) AS amount"
# The domain's check fails on the old value, unless application_name marks the first call.
CREATE_READERS = """
CREATE FUNCTION read_stable() RETURNS int STABLE LANGUAGE sql AS 'SELECT value FROM counter';
CREATE DOMAIN known_value AS int CHECK (VALUE <= read_stable() OR current_setting('application_name') = 'first call');
CREATE TYPE holder AS (value known_value);
CREATE TYPE label AS ENUM ('a');
CREATE FUNCTION convert_label(label) RETURNS json STABLE LANGUAGE sql AS 'SELECT to_json(value) FROM counter';
CREATE CAST (label AS json) WITH FUNCTION convert_label(label)"""
READING_EXPRESSIONS = (
    "read_stable()",
    "(xpath('//value/text()', table_to_xml('counter', false, false, '')))[1]::text",
    "to_json('a'::label)::text",
    "(jsonb_populate_record(NULL::holder, jsonb_build_object('value', 1))).value",
    "(concat('{', 1, '}')::known_value[])[1]",
)


@define_case(timeout_seconds=120)
def check_report_with_formatting_function_needs_no_replay(context):
    """Replay stops during a report. Trigger: its function is VOLATILE, the default. Control: it is STABLE."""
    volatility = "" if context.should_inject_fault else "STABLE"
    create_function = f"""CREATE FUNCTION format_amount(amount int) RETURNS text {volatility} LANGUAGE plpgsql AS $$
        BEGIN RETURN to_char(amount, '9999999'); END $$"""
    database, uri = start_database(context, 1, CREATE_COUNTER, create_function)
    processes = database.cluster.list_server_processes(list_replicas(database.cluster)[0])
    startup_processes = [process for process in processes if "startup" in get_process_title(process)]
    reader, writer = context.open_connection(uri), context.open_connection(database.writes_uri)
    # The gateway repeats only a transaction's first request.
    run_statement(reader, "BEGIN")
    run_statement(reader, "SELECT format_amount(1)")
    result = start_thread(try_statement, reader, REPORT)
    count_reports = f"SELECT count(*) FROM pg_stat_activity WHERE query = '{REPORT}'"
    require_condition(wait_until(lambda: run_query(uri, count_reports) == [(1,)], 30), "the report has not started")
    with pause_processes(startup_processes):
        run_statement(writer, "UPDATE counter SET value = 1")
        require_condition(not result.done(), f"the report of {ROW_COUNT=} rows ended before replay stopped")
        assert_equal("result of the report", result.result(60), [(ROW_COUNT,)])


@define_case(timeout_seconds=120)
def check_reading_expression_after_busy_loop_is_fresh(context):
    """A function polls a file without a sleep, and then reads in an expression. Trigger: replay is paused during a commit."""
    marker_path = create_shared_directory(context) / "marker"
    # It is a query, so it initializes no simple expression.
    poll = f"""WITH RECURSIVE poll AS (SELECT UNION ALL SELECT FROM poll WHERE (pg_stat_file('{marker_path}', true)).size IS NULL)
        SELECT count(*) FROM poll"""
    statements = [
        f"CREATE FUNCTION read_{index}() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM ({poll}); RETURN {expression}; END $$"
        for index, expression in enumerate(READING_EXPRESSIONS)
    ]
    database, uri = start_database(context, 1, CREATE_COUNTER, CREATE_READERS, *statements)
    requests = [(context.open_connection(uri), f"SELECT read_{index}()") for index in range(len(statements))]
    # A function's first call also prepares its plans, which waits.
    marker_path.touch()
    for connection, query in requests:
        run_statement(connection, f"SET LOCAL application_name = 'first call'; {query}")
    marker_path.unlink()
    results = [start_thread(try_statement, *request) for request in requests]
    condition = "state = 'active' AND query LIKE 'SELECT read%'"
    with commit_during_requests(context, database, uri, len(requests), condition):
        time.sleep(0.1)
        marker_path.touch()
        time.sleep(0.5)
    assert_equal(
        f"results of {READING_EXPRESSIONS}", [result.result(60) for result in results], [[(1,)]] * len(requests)
    )
