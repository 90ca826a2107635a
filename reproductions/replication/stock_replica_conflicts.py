"""Snapshot conflicts on a stock replica, whose hot_standby_feedback is off by default."""

import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import assert_equal, define_case, run_query, run_statement, try_query, try_statement
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.sessions import BEGIN_REPORT
from reproductions.support.stock import StockServer

CREATE_TABLES = """
CREATE TABLE orders AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS order_count FROM orders"""
COUNT_ORDERS = "SELECT count(*) FROM orders"
# Shorter than the default max_standby_streaming_delay of 30 s.
READ_TIMEOUT_SECONDS = 20


@define_case(timeout_seconds=150)
def check_stock_replica_serves_reads_after_refresh_beside_report(context):
    """A report is open on a stock replica, while the primary refreshes a view that it does not read. No row is deleted.

    Trigger: the materialized view has an index. Control: it has none.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop", "--set", "autovacuum=off")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, CREATE_TABLES, *["CREATE INDEX ON totals (order_count)"] * context.should_inject_fault, "VACUUM")
    replica = StockServer(context).copy_base_backup(uri, "--write-recovery-conf").start_server()
    ((user, database),) = run_query(uri, "SELECT current_user, current_database()")
    replica_uri = make_conninfo(replica.uri, user=user, dbname=database)
    report = context.open_connection(replica_uri)
    run_statement(report, BEGIN_REPORT)
    run_statement(report, COUNT_ORDERS)
    run_query(uri, "INSERT INTO orders VALUES (2)", "REFRESH MATERIALIZED VIEW totals")
    time.sleep(3)
    totals = try_query(replica_uri, "TABLE totals", timeout_seconds=READ_TIMEOUT_SECONDS)
    time.sleep(12)
    results = totals, try_statement(report, COUNT_ORDERS)
    assert_equal("another session's read of the view, and the report's count", results, ([(2,)], [(1,)]))
