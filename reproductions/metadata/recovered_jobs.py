"""A reversal that is running when the log disks are lost, together with the commit that it reverts."""

from reproductions.harness import assert_true, define_case, require_condition, run_query, start_thread, wait_until
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.disasters import erase_nodes_together

# The mistake must stay out of the archive, whatever the machine's load.
SLOW_ARCHIVING = {"log_server.archive_interval_millis": 600_000}


@define_case(timeout_seconds=400)
def check_forced_recovery_ends_running_reversal(context):
    """The branch issues the lost XID again. Trigger: the disks are lost while the reversal waits. Control: they stay."""
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings=SLOW_ARCHIVING)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE prices AS SELECT generate_series(1, 20) price")
    cluster.require_command("gc", "shop")
    [(xid,)] = run_query(uri, "WITH updated AS (UPDATE prices SET price = 0) SELECT pg_current_xact_id()::text")
    blocker = context.open_connection(uri)
    blocker.execute("BEGIN; SELECT FROM prices FOR UPDATE")
    reversal = start_thread(cluster.run_command, "revert", "shop", "--xid", xid, "--apply", timeout_seconds=300)
    is_running = wait_until(lambda: any(job["progress"] for job in cluster.require_command("job", "list", "shop")), 60)
    require_condition(is_running, "the reversal did not start")
    if not context.should_inject_fault:
        blocker.execute("COMMIT")
        assert_true(reversal.result().exit_code == 0, f"revert: {reversal.result()}")
        return
    erase_nodes_together(cluster, cluster.list_nodes("log-server", "compute-agent"))
    cluster.require_command("cluster", "up")
    # Step 4 of the procedure: the job's temporary branches were created from the lost commits.
    for branch in cluster.require_command("branch", "list", "shop"):
        if branch["name"].startswith("job-"):
            cluster.require_command("branch", "delete", f"shop/{branch['name']}")
    cluster.require_command("branch", "recover", "--all", "--accept-data-loss")
    result = reversal.result()
    assert_true(result.exit_code == 1 and "forced recovery" in result.error["message"], f"revert: {result}")
