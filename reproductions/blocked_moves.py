"""Moves of `writes` that meet a locked database, or a controller that is cut off. The partition needs root and `nft`."""

from psycopg.conninfo import make_conninfo

from .consensus_partition import ISOLATED_GROUP_ID, drop_packets, enter_network_namespace
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    wait_until,
)
from .waiting_swaps import NO_LATENCY, restart_in_group

MOVE_WRITES = ("endpoint", "set", "shop", "writes", "--branch", "other")
CREATE_ORDERS = "CREATE TABLE orders (id serial)"
INSERT_ORDERS = "INSERT INTO orders SELECT FROM generate_series(1, 100)"


def assert_next_id_is_new(uri):
    [(next_id,)] = run_query(uri, "SELECT nextval('orders_id_seq')")
    assert_true(next_id > 100, f"{next_id=} after 100")


@define_case(timeout_seconds=200)
def check_writes_move_names_prepared_rename_of_database(context):
    """A move that cannot read a database of its target says why, and works once the cause is gone.

    Trigger: the target has a prepared `ALTER DATABASE ... RENAME`. Control: it has committed that.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE DATABASE sales")
    run_query(make_conninfo(uri, dbname="sales"), CREATE_ORDERS)
    cluster.require_command("branch", "create", "shop/other")
    run_query(make_conninfo(uri, dbname="sales"), INSERT_ORDERS)
    ending = "PREPARE TRANSACTION 'renaming'" if context.should_inject_fault else "COMMIT"
    run_query(cluster.get_uri("shop/other"), "BEGIN", "ALTER DATABASE sales RENAME TO renamed", ending)
    move = cluster.run_command(*MOVE_WRITES)
    if context.should_inject_fault:
        assert_true(move.exit_code == 1 and "'renaming' in database postgres" in str(move.error), f"first move: {move}")
        run_query(cluster.get_uri("shop/other"), "COMMIT PREPARED 'renaming'")
        move = cluster.run_command(*MOVE_WRITES)
    assert_true(move.exit_code == 0, f"endpoint set: {move}")
    assert_next_id_is_new(make_conninfo(cluster.get_uri("shop", "writes"), dbname="renamed"))


@define_case(timeout_seconds=200)
def check_isolated_follower_does_not_revert_writes_move(context):
    """The leader completes a move whose controller cannot reach the old branch's agent, also if that takes a while.

    Trigger: that follower is cut off from the agent. Control: it keeps its link.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*NO_LATENCY, "--controllers", 2, "--compute-agents", 3)
    # Commands go to controller-1 first, and its restart makes controller-2 the leader.
    cluster.require_command("cluster", "stop-node", "controller-1")
    run_query(cluster.create_database("shop"), CREATE_ORDERS)
    restart_in_group(cluster, "controller-1")
    cluster.require_command("branch", "create", "shop/other")
    uri, locker = cluster.get_uri("shop", "writes"), context.open_connection(cluster.get_uri("shop/other"))
    run_query(uri, INSERT_ORDERS)
    port = cluster.nodes[cluster.get_compute("shop/main")["node"]]["control_port"]
    with drop_packets(*([f"meta skgid {ISOLATED_GROUP_ID} tcp dport {port}"] if context.should_inject_fault else [])):
        move = start_thread(cluster.run_command, *MOVE_WRITES)
        has_moved = wait_until(lambda: cluster.require_command("branch", "show", "shop")["name"] == "other", 90)
        require_condition(has_moved, "the route did not change")
        # The leader joins the move after 5 s, and then needs the lock. The follower gives up after about 10 s.
        run_statement(locker, "BEGIN; LOCK pg_sequence")
        wait_until(move.done, 13)
        run_statement(locker, "COMMIT")
        assert_true(move.result().exit_code == 0, f"endpoint set: {move.result()}")
    assert_equal("branch of writes", cluster.require_command("branch", "show", "shop")["name"], "other")
    assert_next_id_is_new(uri)
