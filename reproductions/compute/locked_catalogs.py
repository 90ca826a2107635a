"""Starts of a server whose prepared transaction has locked a catalog."""

from reproductions.harness import assert_equal, define_case, require_equal, run_query, try_query
from reproductions.support.databases import CLUSTER_FLAGS, retry_query
from reproductions.support.sessions import Database


@define_case(timeout_seconds=180)
def check_failover_finishes_while_prepared_transaction_locks_collations(context):
    """The primary's host fails. Trigger: a prepared transaction has locked pg_collation, which no login needs."""
    flags = ("--set", "max_prepared_transactions=5")
    database = Database(context, "CREATE TABLE items ()", cluster_flags=CLUSTER_FLAGS, database_flags=flags)
    table = "pg_collation" if context.should_inject_fault else "items"
    run_query(database.writes_uri, "BEGIN", f"LOCK {table}", "PREPARE TRANSACTION 'pending'")
    require_equal("query before the failover", try_query(database.writes_uri, "SELECT 1"), [(1,)])
    database.cluster.kill_node(database.cluster.get_compute("shop")["node"])
    assert_equal("query after the failover", retry_query(database.writes_uri, "SELECT 1", 40), [(1,)])
