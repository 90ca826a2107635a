"""The password of branch_owner, which a test on the branch can change."""

from psycopg.conninfo import make_conninfo

from reproductions.harness import assert_equal, define_case, run_query, try_query, try_statement
from reproductions.support.access import CREATE_APPLICATION_ROLE, create_token, create_token_branch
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


@define_case(timeout_seconds=200)
def check_uri_for_other_role_keeps_changed_owner_password(context):
    """A session of branch_owner uses its own password. Trigger: `uri --role app` precedes a swap. Control: no `uri` does."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    run_query(cluster.create_database("shop"), CREATE_APPLICATION_ROLE)
    token_flags = create_token(cluster, "ci", "branches")
    printed_uri = create_token_branch(cluster, token_flags, "shop/test")
    run_query(printed_uri, "ALTER ROLE CURRENT_USER PASSWORD 'other'")
    uri = make_conninfo(printed_uri, password="other")
    session = context.open_connection(uri)
    if context.should_inject_fault:
        cluster.require_command(*token_flags, "uri", "shop/test", "--role", "app")
    cluster.require_command("swap", "shop/test")
    results = try_statement(session, "SELECT 1"), try_query(uri, "SELECT 1")
    assert_equal("queries of the open session and of a new one", results, ([(1,)], [(1,)]))
