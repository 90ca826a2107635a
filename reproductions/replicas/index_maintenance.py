"""Reads on a replica while the primary maintains an index."""

from reproductions.harness import assert_equal, define_case, run_query, run_statement, try_statement
from reproductions.replicas.answers import start_database
from reproductions.support.sessions import BEGIN_REPORT

CREATE_ITEMS = "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 5000); ANALYZE"


@define_case(timeout_seconds=180)
def check_single_read_survives_concurrent_reindex(context):
    """Clients read one row outside a transaction. Trigger: REINDEX CONCURRENTLY on the primary."""
    database, uri = start_database(context, 1, CREATE_ITEMS)
    writer = context.open_connection(database.writes_uri)

    def read_row(connection):
        connection.execute("SELECT * FROM items WHERE id = 7", prepare=False)

    clients = context.start_clients(uri, [read_row] * 6)
    statement = "REINDEX INDEX CONCURRENTLY items_pkey" if context.should_inject_fault else "ANALYZE items"
    for _ in range(300):
        run_statement(writer, statement)
        if clients.failures:
            break
    clients.stop_threads()
    assert_equal("failed reads", clients.failures, [])
    return f"{len(clients.completion_times)} reads"


@define_case(timeout_seconds=120)
def check_report_keeps_its_index_after_cluster_on(context):
    """A report repeats a prepared statement. Trigger: CLUSTER ON changes its index's row in pg_index meanwhile."""
    database, uri = start_database(context, 1, CREATE_ITEMS)
    report = context.open_connection(uri)
    run_statement(report, "PREPARE read_item AS SELECT id FROM items WHERE id = 7")
    run_statement(report, BEGIN_REPORT)
    run_statement(report, "EXECUTE read_item")
    run_query(
        database.writes_uri, "ALTER TABLE items CLUSTER ON items_pkey" if context.should_inject_fault else "SELECT"
    )
    assert_equal("rows", try_statement(report, "EXECUTE read_item"), [(7,)])
    plan = run_statement(report, "EXPLAIN SELECT id FROM items WHERE id = 8")
    assert_equal(f"whether {plan=} has the index", "items_pkey" in str(plan), True)
