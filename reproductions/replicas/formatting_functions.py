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
    expressions = ("read_stable()", "(xpath('//value/text()', table_to_xml('counter', false, false, '')))[1]::text")
    statements = [
        f"""CREATE FUNCTION read_{index}() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            WHILE (pg_stat_file('{marker_path}', true)).size IS NULL LOOP END LOOP; RETURN {expression}; END $$"""
        for index, expression in enumerate(expressions)
    ]
    create_reader = "CREATE FUNCTION read_stable() RETURNS int STABLE LANGUAGE sql AS 'SELECT value FROM counter'"
    database, uri = start_database(context, 1, CREATE_COUNTER, create_reader, *statements)
    requests = [(context.open_connection(uri), f"SELECT read_{index}()") for index in range(len(expressions))]
    # A function's first call also prepares its plans, which waits.
    marker_path.touch()
    for request in requests:
        run_statement(*request)
    marker_path.unlink()
    results = [start_thread(try_statement, *request) for request in requests]
    condition = "state = 'active' AND query LIKE 'SELECT read%'"
    with commit_during_requests(context, database, uri, len(requests), condition):
        time.sleep(0.1)
        marker_path.touch()
        time.sleep(0.5)
    assert_equal(f"results of {expressions}", [result.result(60) for result in results], [[(1,)]] * len(requests))
