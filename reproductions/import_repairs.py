"""The repairs that a cutover applies to databases that the source created during the import (IMP1, IMP8)."""

import time

import psutil
from psycopg.conninfo import make_conninfo

from .harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_query,
    wait_until,
)
from .operators_import import start_import, start_source
from .operators_support import CLUSTER_FLAGS

CREATE_EVENTS = ("CREATE TABLE events (id int)", "CREATE INDEX ON events USING brin (id)")
IS_INDEX_VALID = "SELECT indisvalid FROM pg_index WHERE indrelid = 'events'::regclass"


def import_with_tenant(context):
    """Return the cluster and the source's URI of the database `tenant`, which only the trigger creates during the import."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    if context.should_inject_fault:
        start_import(cluster, source.uri)
    run_query(source.uri, "CREATE DATABASE tenant")
    if not context.should_inject_fault:
        start_import(cluster, source.uri)
    return cluster, make_conninfo(source.uri, dbname="tenant")


def finish_cutover(cluster):
    """Return the imported URI of the database `tenant`. A failed cutover is repeated as docs/import.md describes."""
    result = cluster.run_command("database", "cutover", "shop")
    if result.exit_code != 0:
        forced_result = cluster.run_command("database", "cutover", "shop", "--force")
        assert_true(forced_result.exit_code == 0, f"cutover: {result}; cutover --force: {forced_result}")
    return make_conninfo(cluster.get_uri("shop"), dbname="tenant")


@define_case(timeout_seconds=200)
def check_cutover_finishes_with_prepared_insert_in_new_database(context):
    """Trigger: a database that the source created during the import has a prepared INSERT into a table with a BRIN index.

    Control: the source created the database before the import.
    """
    cluster, source_uri = import_with_tenant(context)
    run_query(source_uri, *CREATE_EVENTS, "BEGIN", "INSERT INTO events VALUES (1)", "PREPARE TRANSACTION 'pending'")
    assert_equal("rows", try_query(finish_cutover(cluster), "COMMIT PREPARED 'pending'", "TABLE events"), [(1,)])


@define_case(timeout_seconds=200)
def check_cutover_finishes_with_temporary_brin_index_in_new_database(context):
    """Trigger: an idle session has a temporary table with a BRIN index, in a database that was created during the import.

    Control: the source created the database before the import.
    """
    cluster, source_uri = import_with_tenant(context)
    connection = context.open_connection(source_uri)
    run_statement(connection, "CREATE TEMPORARY TABLE staging (id int); CREATE INDEX ON staging USING brin (id)")
    assert_equal("query", try_query(finish_cutover(cluster), "SELECT 1"), [(1,)])


@define_case(timeout_seconds=200)
def check_import_repairs_database_whose_creation_spans_its_start(context):
    """Trigger: the source's CREATE DATABASE begins before the import's base backup, and ends after it.

    Control: it ends before the import starts. A signal holds the statement, as a large template would.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context)
    insert_ids = "INSERT INTO copied SELECT FROM generate_series(1, {})"
    insert_events = "INSERT INTO events SELECT id, id, repeat('x', 500) FROM generate_series({}, {}) id"
    run_query(source.uri, "CREATE DATABASE seed")
    run_query(
        make_conninfo(source.uri, dbname="seed"),
        "CREATE TABLE ballast WITH (fillfactor = 10) AS SELECT generate_series(1, 100000)",
        "VACUUM FULL pg_class",
        "CREATE TABLE copied (id serial)",
        insert_ids.format(5),
        "CREATE TABLE events (id int, amount int, padding text) WITH (fillfactor = 10, autovacuum_enabled = off)",
        insert_events.format(1, 1000),
        "CREATE INDEX ON events USING brin (amount) WITH (pages_per_range = 1)",
    )
    run_query(source.uri, "ALTER DATABASE seed ALLOW_CONNECTIONS false")
    connection, directory = context.open_connection(source.uri), source.data_directory / "base" / "90000"
    backend = psutil.Process(connection.info.backend_pid)
    creation = start_thread(run_statement, connection, "CREATE DATABASE tenant TEMPLATE seed OID 90000")
    if context.should_inject_fault:
        require_condition(wait_until((directory / "pg_filenode.map").exists, 30, 0), "no copy was observed")

        def suspend_without_locks():
            backend.resume()
            time.sleep(0.001)
            backend.suspend()
            statements = ("SELECT pg_switch_wal()", "CHECKPOINT")
            return try_query(source.uri, *statements, timeout_seconds=1) == "CHECKPOINT"

        try:
            require_condition(wait_until(suspend_without_locks, 40, 0), "the backend always held a lock")
            require_condition(not creation.done(), "CREATE DATABASE has finished")
            start_import(cluster, source.uri)
        finally:
            backend.resume()
    creation.result(60)
    if not context.should_inject_fault:
        start_import(cluster, source.uri)
    source_uri = make_conninfo(source.uri, dbname="tenant")
    run_query(source_uri, insert_ids.format(10))

    def read_state(uri):
        reused_ids = try_query(uri, "SELECT id FROM copied, nextval('copied_id_seq') WHERE id = nextval")
        updated_rows = try_query(
            uri,
            "UPDATE events SET amount = amount + 1000000 WHERE id <= 100",
            insert_events.format(1001, 1500),
            "VACUUM events",
            "SET enable_seqscan = off",
            "SELECT count(*) FROM events WHERE amount > 1000000",
        )
        return reused_ids, updated_rows

    uri, description = finish_cutover(cluster), "reused IDs, and rows of the BRIN scan"
    require_equal(f"the source's {description}", read_state(source_uri), ([], [(100,)]))
    assert_equal(description, read_state(uri), ([], [(100,)]))


@define_case(timeout_seconds=200)
def check_import_continues_sequence_that_prepared_transaction_rewrote(context):
    """Trigger: a transaction that has rewritten a sequence and taken five IDs is still prepared at the cutover.

    Control: the source commits it before the cutover. A refusal that names the cause is followed.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    insert, commit = "INSERT INTO items SELECT FROM generate_series(1, 5)", "COMMIT PREPARED 'pending'"
    list_reused_ids = "SELECT id FROM items, nextval('items_id_seq') WHERE id = nextval"
    run_query(source.uri, "CREATE TABLE items (id serial)")
    start_import(cluster, source.uri)
    run_query(source.uri, insert)
    run_query(source.uri, "BEGIN", "ALTER SEQUENCE items_id_seq START WITH 2", insert, "PREPARE TRANSACTION 'pending'")
    if not context.should_inject_fault:
        run_query(source.uri, commit)
    statements = (commit, list_reused_ids) if context.should_inject_fault else (list_reused_ids,)
    cutover = cluster.run_command("database", "cutover", "shop")
    if context.should_inject_fault and cutover.exit_code == 3 and "prepared transaction" in str(cutover):
        run_query(source.uri, commit)
        statements, cutover = (list_reused_ids,), cluster.run_command("database", "cutover", "shop")
    assert_true(cutover.exit_code == 0, f"cutover: {cutover}")
    require_equal("committed IDs that the source issues again", run_query(source.uri, *statements), [])
    assert_equal("committed IDs that are issued again", try_query(cluster.get_uri("shop"), *statements), [])


@define_case(timeout_seconds=200)
def check_cutover_finishes_with_locked_copy_of_brin_index(context):
    """Trigger: the source copies a BRIN index during the import, and a prepared INSERT locks its table.

    Control: the INSERT is committed.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    start_import(cluster, source.uri)
    run_query(source.uri, "CREATE DATABASE seed")
    run_query(make_conninfo(source.uri, dbname="seed"), *CREATE_EVENTS)
    run_query(source.uri, "CREATE DATABASE tenant TEMPLATE seed")
    end = "PREPARE TRANSACTION 'pending'" if context.should_inject_fault else "COMMIT"
    run_query(make_conninfo(source.uri, dbname="tenant"), "BEGIN", "INSERT INTO events VALUES (1)", end)
    uri = finish_cutover(cluster)
    if context.should_inject_fault:
        run_query(uri, "COMMIT PREPARED 'pending'")
    assert_equal("indisvalid", run_query(uri, IS_INDEX_VALID), [(not context.should_inject_fault,)])
    scan = ("INSERT INTO events VALUES (2)", "SET enable_seqscan = off", "SELECT count(*) FROM events WHERE id > 0")
    assert_equal("rows", try_query(uri, *scan), [(2,)])
    assert_equal("rows after REINDEX", try_query(uri, "REINDEX TABLE events", *scan), [(3,)])
    assert_equal("indisvalid after REINDEX", run_query(uri, IS_INDEX_VALID), [(True,)])
