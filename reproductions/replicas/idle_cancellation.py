"""Cancel requests for an idle session on a replica, which PostgreSQL ignores."""

import time

from reproductions.harness import assert_equal, define_case, try_statement
from reproductions.replicas.answers import start_database


@define_case(timeout_seconds=120)
def check_cancel_request_for_idle_replica_session_is_ignored(context):
    """A session runs a query every second. Trigger: a cancel request arrives after each has ended."""
    _, uri = start_database(context, 1)
    connection, results = context.open_connection(uri), []
    for _ in range(3):
        if context.should_inject_fault:
            connection.cancel()
        time.sleep(1)
        results.append(try_statement(connection, "SELECT 1"))
    assert_equal("results of the next queries", results, [[(1,)]] * 3)
