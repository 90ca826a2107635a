"""Replicas whose primary fails."""

import os
import time

from reproductions.endpoints.replicas import CREATE_COUNTER, IS_REPLICA, list_replica_pids
from reproductions.harness import (
    assert_equal,
    define_case,
    require_equal,
    run_query,
    run_statement,
    try_statement,
)
from reproductions.replicas.answers import start_database
from reproductions.support.databases import retry_query

CONSUME_XIDS = "DO $$ BEGIN FOR i IN 1..%d LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$"
XIDS_PER_SUBTRANS_PAGE = 2048


@define_case(timeout_seconds=240)
def check_replica_survives_crash_with_prepared_transaction_and_unlogged_xids(context):
    """Open transactions have XIDs on a new page of pg_subtrans, and the primary crashes. Trigger: one is prepared."""
    database, uri = start_database(context, 0, CREATE_COUNTER)
    cluster, writes_uri = database.cluster, database.writes_uri
    cluster.require_command("endpoint", "update", "shop", "reports", "--replicas=1")
    # The replica evicts pages of pg_subtrans, which creates the segment's file.
    run_query(writes_uri, CONSUME_XIDS % 45_000)
    if context.should_inject_fault:
        run_query(writes_uri, "BEGIN; INSERT INTO counter VALUES (5); PREPARE TRANSACTION 'order'")
    time.sleep(3)
    report = context.open_connection(uri)
    run_statement(report, "BEGIN ISOLATION LEVEL REPEATABLE READ")
    require_equal("is_replica", run_statement(report, f"SELECT {IS_REPLICA} FROM counter"), [(True,)])
    [(xid,)] = run_query(writes_uri, "SELECT pg_current_xact_id()::text::int")
    run_query(writes_uri, CONSUME_XIDS % (XIDS_PER_SUBTRANS_PAGE - xid % XIDS_PER_SUBTRANS_PAGE - 4))
    for _ in range(8):
        run_statement(context.open_connection(writes_uri), "BEGIN; SELECT pg_current_xact_id()")
    run_query(writes_uri, "CHECKPOINT")
    primary, replica_pids = cluster.get_compute("shop"), list_replica_pids(cluster)
    os.kill(primary["pid"], 9)
    cluster.wait_for_compute("shop", primary["pid"])
    retry_query(writes_uri, "UPDATE counter SET value = value + 1", 60)
    assert_equal("result of the report", try_statement(report, "TABLE counter"), [(0,)])
    assert_equal("replica_pids", list_replica_pids(cluster), replica_pids)
