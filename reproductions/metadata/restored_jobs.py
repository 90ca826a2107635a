"""A reversal that is running when etcd is lost."""

import time

from reproductions.harness import assert_equal, define_case, require_condition, run_query, wait_until
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.disasters import kill_nodes_together, lose_and_restore_etcd

USER_BRANCH = "job-0123456789abcdef-1"


@define_case(timeout_seconds=300)
def check_metadata_restore_leaves_no_job_branch(context):
    """A user's branch has a name like a job's. Trigger: etcd is lost while a reversal has branches. Control: it has ended."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(
        uri,
        "CREATE TABLE prices AS SELECT generate_series(1, 300000) id, 1 price",
        "ALTER TABLE prices ADD PRIMARY KEY (id)",
    )
    cluster.require_command("branch", "create", f"shop/{USER_BRANCH}", "--ttl", "2d")
    [(xid,)] = run_query(uri, "WITH updated AS (UPDATE prices SET price = 0) SELECT pg_current_xact_id()::text")

    def list_job_branches():
        branches = cluster.require_command("branch", "list", "shop")
        return [branch["name"] for branch in branches if branch["name"].startswith("job-")]

    with cluster.start_command("revert", "shop", "--xid", xid) as command:
        job_branches = wait_until(lambda: [name for name in list_job_branches() if name != USER_BRANCH], 60)
        require_condition(job_branches, "the reversal has no branch")
        user_copy = f"{job_branches[0].rpartition('-')[0]}-copy"
        cluster.require_command("branch", "create", f"shop/{user_copy}", "--ttl", "2d")
        # A reset returns only once the metadata backup has it, and so also the copy.
        cluster.require_command("branch", "reset", f"shop/{USER_BRANCH}")
        if not context.should_inject_fault:
            command.communicate()
        command.kill()
    # The job cannot finish without agents. The metadata backup follows each change within a second.
    kill_nodes_together(cluster, cluster.list_nodes("compute-agent"))
    time.sleep(2)
    lose_and_restore_etcd(cluster)
    assert_equal("branches with a job's prefix", sorted(list_job_branches()), sorted([USER_BRANCH, user_copy]))
