"""Commands on a branch whose server is the result of a swap. Its epochs still name the previous server as their writer."""

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    run_query,
    run_statement,
    start_thread,
    wait_until,
)
from reproductions.restore.reversals import CREATE_GATE, create_shop, wait_for_blocked_reversal
from reproductions.support.databases import (
    COUNT_UNLOGGED_ROWS,
    CREATE_TABLES,
    UNLOGGED_ROW_COUNT,
    retry_query,
)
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
    """A test branch with 200 unlogged tables is reset and undeleted under another name.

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


@define_case(timeout_seconds=400)
def check_reversal_completes_while_drain_of_its_host_waits(context):
    """Trigger: a drain begins while the job reads a temporary branch, and a client's transaction delays production's swap."""
    shop = create_shop(context, 100_000)
    cluster, node = shop.cluster, shop.cluster.get_compute("shop")["node"]
    xid = commit_mistake(context, shop, "UPDATE orders SET total = -1")
    blocker = context.open_connection(shop.writes_uri)
    run_statement(blocker, "BEGIN; SELECT pg_current_xact_id()")
    reversal = start_thread(run_reversal, shop, [xid], "--apply")

    def list_temporary_branches():
        return [branch for branch in cluster.require_command("branch", "list", "shop") if branch["name"] != "main"]

    def list_moving_names():
        branches = list_temporary_branches()
        return [
            row["name"]
            for row in branches
            if row.get("swap_progress") or (row["compute"] or {}).get("node", node) != node
        ]

    wait_until(lambda: list_temporary_branches() or reversal.done(), 150, 0.02)
    drain = (
        start_thread(cluster.run_command, "node", "drain", node, timeout_seconds=300)
        if context.should_inject_fault
        else None
    )
    moving_names = wait_until(lambda: list_moving_names() or reversal.done(), 150)
    assert_true(moving_names is True, f"the reversal is unfinished, with {moving_names=}")
    assert_equal(f"exit code of {reversal.result()[0]}", reversal.result()[0].exit_code, 0)
    assert_equal("damaged rows", shop.run_writes("SELECT count(*) FROM orders WHERE total = -1"), [(0,)])
    run_statement(blocker, "COMMIT")
    assert_equal("exit code of the drain", drain.result(150).exit_code if drain else 0, 0)
