"""Nodes that begin to run the new program before their turn in the upgrade from 0.2.0."""

from reproductions.harness import assert_true, define_case, run_query
from reproductions.replication.upgraded_timelines import use_previous_program
from reproductions.support.databases import FAST_STORAGE_FLAGS, wait_for_query


@define_case(timeout_seconds=400)
def check_reversal_of_run_ends_beside_earlier_page_server(context):
    """Trigger: the controller restarts with the new program before the page server does. Control: after it."""
    with use_previous_program():
        cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--page-servers", 1)
        uri = cluster.create_database("shop")
    for name in ["controller-1"] if context.should_inject_fault else ["page-server-1", "controller-1"]:
        cluster.require_command("cluster", "stop-node", name)
        cluster.start_node(name)
    wait_for_query(uri, "SELECT 1")
    create_table = "CREATE TABLE items AS SELECT id, 1 amount FROM generate_series(1, 20000) id"
    run_query(uri, create_table, "ALTER TABLE items ADD PRIMARY KEY (id)")
    connection = context.open_connection(uri)
    statement = "UPDATE items SET amount = 0 WHERE (id - 1) / 2000 = %s RETURNING pg_current_xact_id()::text"
    xids = [connection.execute(statement, (index,)).fetchone()[0] for index in range(10)]
    result = cluster.run_command("revert", "shop", "--run", xids[0], "--apply", timeout_seconds=200)
    assert_true(result.exit_code == 0, f"revert --run: {result}")
