"""Snapshots that a replica exports while the primary has open transactions."""

from reproductions.harness import assert_equal, define_case, require_condition, run_query, run_statement, wait_until
from reproductions.replicas.answers import start_database
from reproductions.support.databases import retry_query
from reproductions.support.sessions import BEGIN_REPORT
from reproductions.support.stock import create_shared_directory, require_program

CREATE_TABLES = """CREATE TABLE orders (id int); CREATE TABLE payments (id int); CREATE TABLE imports (id int)"""
USE_SUBTRANSACTIONS = """DO $$ BEGIN FOR id IN 1..{} LOOP
    BEGIN INSERT INTO imports VALUES (id); EXCEPTION WHEN unique_violation THEN NULL; END; END LOOP; END $$"""
COUNT_ROWS = "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM payments)"


def begin_transactions(context, uri, subtransaction_count):
    """Return an open transaction with subtransaction_count subtransactions, and one with an uncommitted order."""
    batch, writer = context.open_connection(uri), context.open_connection(uri)
    run_statement(batch, f"BEGIN; {USE_SUBTRANSACTIONS.format(subtransaction_count)}")
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1); INSERT INTO payments VALUES (1)")
    run_query(uri, "INSERT INTO imports VALUES (0)")
    return batch, writer


def assert_import_equals_export(context, batch, writer, replica_uri):
    def wait_for_import_count(row_count):
        query = "SELECT count(*) FROM imports WHERE id = 0"
        require_condition(wait_until(lambda: run_query(replica_uri, query) == [(row_count,)], 20), "replay is behind")

    wait_for_import_count(1)
    exporter, importer = context.open_connection(replica_uri), context.open_connection(replica_uri)
    run_statement(exporter, BEGIN_REPORT)
    [(name, is_replica)] = run_statement(exporter, "SELECT pg_export_snapshot(), pg_is_in_recovery()")
    require_condition(is_replica, "the exporter is not on a replica")
    run_statement(importer, f"{BEGIN_REPORT}; SET TRANSACTION SNAPSHOT '{name}'")
    [(order_count,)] = run_statement(importer, "SELECT count(*) FROM orders")
    run_statement(writer, "INSERT INTO imports VALUES (0); COMMIT")
    wait_for_import_count(2)
    [(payment_count,)] = run_statement(importer, "SELECT count(*) FROM payments")
    actual = {"importer": (order_count, payment_count), "exporter": run_statement(exporter, COUNT_ROWS)[0]}
    actual["new_session"] = run_query(replica_uri, COUNT_ROWS)[0]
    expected = {"importer": (0, 0), "exporter": (0, 0), "new_session": (1, 1)}
    assert_equal("counts of orders and payments", actual, expected)
    count_batch_rows = "SELECT count(*) > 0 FROM imports WHERE id > 0"
    assert_equal("has_batch_rows before its commit", run_statement(importer, count_batch_rows), [(False,)])
    run_statement(batch, "COMMIT")
    assert_equal("has_batch_rows after its commit", run_statement(importer, count_batch_rows), [(False,)])
    assert_equal(
        "first rows of the batch",
        run_query(replica_uri, "SELECT count(*) FROM imports WHERE id BETWEEN 1 AND 10"),
        [(10,)],
    )


@define_case(timeout_seconds=120)
def check_imported_snapshot_excludes_later_commit_beside_many_subtransactions(context):
    """Trigger: an open transaction has 70 subtransactions at the export. Control: it has 10."""
    database, uri = start_database(context, 1, CREATE_TABLES)
    batch, writer = begin_transactions(
        context, database.cluster.get_uri("shop"), 70 if context.should_inject_fault else 10
    )
    assert_import_equals_export(context, batch, writer, uri)


@define_case(timeout_seconds=120)
def check_order_committed_during_parallel_dump_survives_failover(context):
    """Trigger: an open transaction has 70 subtransactions during the dump. Control: it has 10."""
    database, uri = start_database(context, 1, CREATE_TABLES)
    cluster, write_uri = database.cluster, database.cluster.get_uri("shop")
    _, writer = begin_transactions(context, write_uri, 70 if context.should_inject_fault else 10)
    require_program("pg_dump", "-Fd", "--jobs=2", "-f", create_shared_directory(context) / "dump", uri)
    run_statement(writer, "COMMIT")
    actual = {"primary": run_query(write_uri, COUNT_ROWS), "replica": run_query(uri, COUNT_ROWS)}
    cluster.kill_node(cluster.get_compute("shop")["node"])
    actual["primary_after_failover"] = retry_query(write_uri, COUNT_ROWS, 60)
    run_query(write_uri, "VACUUM orders, payments")
    cluster.require_command("branch", "create", "shop/later")
    actual["later_branch"] = run_query(cluster.get_uri("shop/later"), COUNT_ROWS)
    assert_equal("counts of orders and payments", actual, {server: [(1, 1)] for server in actual})
