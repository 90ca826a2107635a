"""Snapshots on a replica whose rows the primary omits from a table's or an index's new file."""

import time

from reproductions.endpoints.replicas import IS_REPLICA, list_replicas
from reproductions.harness import (
    QueryFailure,
    assert_equal,
    define_case,
    require_condition,
    run_query,
    run_statement,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.replicas.answers import is_conflict, start_database
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import BEGIN_REPORT

CREATE_DOCUMENTS = """
CREATE TABLE documents (id int PRIMARY KEY, body text);
INSERT INTO documents SELECT id, string_agg(md5(id || ' ' || part), '')
    FROM generate_series(1, 10) id, generate_series(1, 500) part GROUP BY id"""
CREATE_ORDERS = """
CREATE TABLE orders (id int, amount int) WITH (autovacuum_enabled = off);
INSERT INTO orders SELECT generate_series(1, 1000), 1"""
# Longer than the lifetime of a replica's feedback, and shorter than the timeout of its transactions.
PAUSE_SECONDS = 6.5


def begin_report(context, uri):
    """A gateway sends a session to the primary while the replica lags."""

    def begin_on_replica():
        report = context.open_connection(uri)
        run_statement(report, BEGIN_REPORT)
        return report if run_statement(report, f"SELECT {IS_REPLICA}") == [(True,)] else report.close()

    report = wait_until(begin_on_replica, 30, 1)
    require_condition(report, "no report began on a replica within 30 s")
    return report


@define_case(timeout_seconds=120)
def check_report_reads_toasted_value_after_concurrent_reindex(context):
    """A row with a TOAST value changes after a report's snapshot. Trigger: REINDEX TABLE CONCURRENTLY. Control: REINDEX TABLE."""
    database, uri = start_database(context, 1, CREATE_DOCUMENTS)
    query = "SELECT md5(string_agg(body, '' ORDER BY id)) FROM documents"
    expected = run_query(database.writes_uri, query)
    report = begin_report(context, uri)
    run_query(database.writes_uri, "UPDATE documents SET body = 'short' WHERE id = 1")
    run_query(database.writes_uri, f"REINDEX TABLE {'CONCURRENTLY' * context.should_inject_fault} documents")
    result = try_statement(report, query)
    if not (context.should_inject_fault and is_conflict(result)):
        assert_equal("digest in the report's snapshot", result, expected)


@define_case(timeout_seconds=120)
def check_vacuum_full_succeeds_beside_report_after_concurrent_reindex(context):
    """A report holds a replaced TOAST value. Trigger: REINDEX TABLE CONCURRENTLY. Control: REINDEX TABLE."""
    database, uri = start_database(context, 1, CREATE_DOCUMENTS)
    begin_report(context, uri)
    run_query(database.writes_uri, "UPDATE documents SET body = 'short' WHERE id = 1")
    run_query(database.writes_uri, f"REINDEX TABLE {'CONCURRENTLY' * context.should_inject_fault} documents")
    assert_equal("result of VACUUM FULL", try_query(database.writes_uri, "VACUUM FULL documents"), "VACUUM")


def check_rewrite_during_pause(context, setup_statements, statements, query, expected):
    database, uri = start_database(context, 1, *setup_statements, "VACUUM")
    (replica,) = list_replicas(database.cluster)
    agent = database.cluster.list_processes(replica["node"])[:1]
    writer, report = context.open_connection(database.writes_uri), begin_report(context, uri)
    with pause_processes(agent if context.should_inject_fault else []):
        time.sleep(PAUSE_SECONDS)
        for statement in statements:
            run_statement(writer, statement)
            # The replica's successor reports its xmin every 100 ms.
            time.sleep(0.4)
    result = try_statement(report, query)
    # Replay ends the idle transaction's connection, and libpq can notice the closed socket before the error.
    is_cancelled = is_conflict(result) or (isinstance(result, QueryFailure) and not result.sqlstate)
    if not (context.should_inject_fault and is_cancelled):
        assert_equal("result in the report's snapshot", result, expected)
    return result


@define_case(timeout_seconds=120)
def check_report_keeps_its_snapshot_after_vacuum_full_during_pause(context):
    """Rows change after a report's snapshot, and VACUUM FULL follows. Trigger: the replica's agent is paused meanwhile."""
    statements = "DELETE FROM orders WHERE id > 900", "INSERT INTO orders VALUES (0, 5000)", "VACUUM FULL orders"
    query = "SELECT count(*), sum(amount) FROM orders"
    return check_rewrite_during_pause(context, [CREATE_ORDERS], statements, query, [(1000, 1000)])


@define_case(timeout_seconds=120)
def check_report_keeps_its_rows_after_reindex_during_pause(context):
    """A row is deleted after a report's snapshot, and REINDEX follows. Trigger: the replica's agent is paused meanwhile."""
    statements = "DELETE FROM orders WHERE id = 1000", "REINDEX INDEX orders_pkey"
    setup_statements = CREATE_ORDERS, "ALTER TABLE orders ADD PRIMARY KEY (id)"
    query = "SELECT count(*) FROM orders WHERE id = 1000"
    return check_rewrite_during_pause(context, setup_statements, statements, query, [(1,)])


@define_case(timeout_seconds=120)
def check_held_report_survives_index_build_on_new_table(context):
    """A migration creates, fills and indexes a table beside a report that the primary holds.

    Trigger: it is one transaction. Control: each statement commits.
    """
    database, uri = start_database(context, 1, CREATE_ORDERS)
    report = begin_report(context, uri)
    time.sleep(1)
    statements = "CREATE TABLE regions AS SELECT 1 AS id", "CREATE INDEX ON regions (id)"
    if context.should_inject_fault:
        statements = "BEGIN", *statements, "COMMIT"
    run_query(database.writes_uri, "INSERT INTO orders VALUES (0, 1)", *statements)
    time.sleep(2)
    assert_equal("the report's count", try_statement(report, "SELECT count(*) FROM orders"), [(1000,)])
