"""XIDs on a branch that `undelete --as` has brought back."""

from reproductions.harness import assert_true, define_case, run_query
from reproductions.support.databases import FAST_STORAGE_FLAGS

UPDATE_ORDERS = "WITH changes AS (UPDATE orders SET total = 0) SELECT pg_current_xact_id()::text::bigint"


@define_case(timeout_seconds=90)
def check_undeleted_branch_accepts_its_own_xid_under_new_name(context):
    """Trigger: the branch was reset twice. Control: once."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders AS SELECT 10 AS total")
    cluster.require_command("branch", "create", "shop/test")
    for _ in range(2 if context.should_inject_fault else 1):
        xid = run_query(cluster.get_uri("shop/test"), UPDATE_ORDERS)[0][0]
        cluster.require_command("branch", "reset", "shop/test")
    cluster.require_command("branch", "undelete", "shop/test", "--as", "earlier")
    result = cluster.run_command("restore", "shop/earlier", "--before-xid", xid, "--name", "restored")
    assert_true(result.exit_code == 0, f"restore shop/earlier: {result}")
    # The name `test` has meant that branch, also after its second deletion.
    cluster.require_command("branch", "delete", "shop/earlier")
    while (later_xid := run_query(cluster.get_uri("shop/test"), UPDATE_ORDERS)[0][0]) < xid:
        pass
    result = cluster.run_command("restore", "shop/test", "--before-xid", xid)
    assert_true(result.exit_code == 3, f"restore shop/test with {xid=} {later_xid=}: {result}")
