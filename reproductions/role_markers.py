"""The transaction in which a move of `writes` marks the new branch's roles (BR13)."""

from .harness import assert_equal, define_case, run_query


@define_case(timeout_seconds=90)
def check_move_counts_no_commit_on_unused_branch(context):
    """Trigger: the database has a role, and `writes` returns from a branch that no client has used. Control: no role."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    if context.should_inject_fault:
        run_query(uri, "CREATE ROLE app LOGIN")
    cluster.require_command("restore", "shop", "--at", "now", "--route", "writes")
    moved = cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    assert_equal("commits left behind", moved["left_behind"]["commit_count"], 0)
