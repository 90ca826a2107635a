"""Commands on a branch whose server is the result of a swap. Its epochs still name the previous server as their writer."""

from reproductions.harness import assert_equal, define_case, run_query, start_thread
from reproductions.restore.reversals import CREATE_GATE, create_shop, wait_for_blocked_reversal
from reproductions.support.databases import COUNT_UNLOGGED_ROWS, CREATE_TABLES, UNLOGGED_ROW_COUNT, retry_query
from reproductions.support.reversals import commit_mistake, run_reversal


@define_case(timeout_seconds=200)
def check_job_can_be_canceled_after_swap(context):
    """Trigger: the server was swapped before the mistake and its reversal. Control: it was not."""
    shop = create_shop(context, 1)
    if context.should_inject_fault:
        shop.cluster.require_command("swap", "shop")
    shop.run_writes(CREATE_GATE)
    start_thread(run_reversal, shop, [commit_mistake(context, shop, "UPDATE orders SET total = 0")], "--apply")
    wait_for_blocked_reversal(shop)
    [job] = shop.cluster.require_command("job", "list", "shop")
    result = shop.cluster.run_command("job", "cancel", "shop", job["id"])
    shop.run_writes("DELETE FROM gate")
    assert_equal(f"exit code of job cancel ({result})", result.exit_code, 0)


@define_case(timeout_seconds=240)
def check_reset_after_swap_keeps_unlogged_rows_for_undelete(context):
    """A test branch with 200 unlogged tables, whose upload takes over 1 s, is reset and undeleted under another name.

    Trigger: its server was swapped before it created them. Control: it was not.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    run_query(uri, "SELECT")
    if context.should_inject_fault:
        cluster.require_command("swap", "shop/test")
    statements = [f"CREATE UNLOGGED TABLE staging_{index} (id serial PRIMARY KEY, note text)" for index in range(200)]
    run_query(uri, CREATE_TABLES, *statements)
    cluster.require_command("branch", "reset", "shop/test")
    cluster.require_command("branch", "undelete", "shop/test", "--as", "earlier")
    rows = retry_query(cluster.get_uri("shop/earlier"), COUNT_UNLOGGED_ROWS, 60)
    assert_equal("unlogged rows of the undeleted branch", rows, [(UNLOGGED_ROW_COUNT,)])
