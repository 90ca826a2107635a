"""The password of branch_owner, which a test on the branch can change."""

from reproductions.harness import assert_equal, define_case, run_query, try_query
from reproductions.support.access import create_token, create_token_branch
from reproductions.support.databases import CLUSTER_FLAGS


@define_case(timeout_seconds=200)
def check_uri_of_token_works_after_change_of_owner_password(context):
    """Trigger: the login changes its own password before `uri` runs again. Control: it changes a setting."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    token_flags = create_token(cluster, "ci", "branches")
    change = "PASSWORD 'other'" if context.should_inject_fault else "SET work_mem = '8MB'"
    run_query(create_token_branch(cluster, token_flags, "shop/test"), f"ALTER ROLE CURRENT_USER {change}")
    uri = cluster.require_command(*token_flags, "uri", "shop/test")["uri"]
    assert_equal("a query through the printed URI", try_query(uri, "SELECT 1"), [(1,)])
