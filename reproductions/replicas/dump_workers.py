"""The workers of pg_dump --jobs, which log in long after their leader has exported its snapshot."""

from psycopg.conninfo import make_conninfo

from reproductions.endpoints.replicas import CREATE_COUNTER
from reproductions.harness import assert_equal, define_case, run_statement, try_statement
from reproductions.replicas.answers import start_database
from reproductions.replicas.serializable_sessions import READ, wait_for_replica
from reproductions.support.sessions import BEGIN_REPORT


@define_case(timeout_seconds=180)
def check_dump_workers_follow_their_leader_after_a_replica_starts(context):
    """Trigger: the leader is on the primary, and replicas start before its workers log in. Control: they have started before."""
    database, uri = start_database(context, 0 if context.should_inject_fault else 2, CREATE_COUNTER)
    dump_uri = make_conninfo(uri, application_name="pg_dump")
    leader = context.open_connection(dump_uri)
    run_statement(leader, BEGIN_REPORT)
    ((snapshot_name,),) = run_statement(leader, "SELECT pg_export_snapshot()")
    database.cluster.require_command("endpoint", "update", "shop", "reports", "--replicas", 2)
    wait_for_replica(uri)
    run_statement(context.open_connection(database.writes_uri), "UPDATE counter SET value = 1")
    results = []
    for worker in [context.open_connection(dump_uri) for _ in range(3)]:
        try_statement(worker, f"{BEGIN_REPORT}; SET TRANSACTION SNAPSHOT '{snapshot_name}'")
        results.append(try_statement(worker, READ))
    assert_equal("results of the workers", results, [[(0,)]] * 3)
