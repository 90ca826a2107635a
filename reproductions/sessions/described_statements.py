"""Statements that are described without Sync, as asyncpg and postgres.js do, while their endpoint moves."""

from reproductions.harness import assert_equal, define_case, require_equal, run_query
from reproductions.support.sessions import wait_for_lock_waiters
from reproductions.support.wire import (
    FLUSH,
    SYNC,
    encode_bind,
    encode_describe,
    encode_execute,
    encode_parse,
    list_errors,
    open_wire_client,
)


def execute_during_move(context, name, should_flush, later_messages=b""):
    """Describe a statement, and move its endpoint while it is planned. A partition's lock only prolongs the planning."""
    cluster = context.start_cluster("--object-latency", "none")
    main_uri = cluster.create_database("shop")
    run_query(
        main_uri, "CREATE TABLE orders (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF orders DEFAULT"
    )
    cluster.require_command("branch", "create", "shop/other")
    run_query(cluster.get_uri("shop/other"), "INSERT INTO orders VALUES (1)")
    client, locker = open_wire_client(context, cluster.get_uri("shop", "reads")), context.open_connection(main_uri)
    locker.execute("BEGIN; LOCK part")
    ending, final_tags = (FLUSH, b"TE") if should_flush else (SYNC, b"Z")
    description = encode_parse("SELECT count(*) FROM orders", name) + encode_describe(name) + ending
    require_equal("errors of Describe", list_errors(client.exchange_messages(description, final_tags)), [])
    execution = encode_bind(name) + encode_describe(kind=b"P") + encode_execute() + SYNC
    client.send_messages(execution + later_messages)
    wait_for_lock_waiters(locker, 1)
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "other")
    locker.execute("ROLLBACK")
    expected = ["2", "D:1", "C:SELECT 1", "Z:I"]
    assert_equal("responses", (client.receive_responses(), client.last_error), (expected, ""))
    if later_messages:
        assert_equal("responses to the open batch", client.receive_responses(b"T"), ["1", "t"])
    assert_equal("responses to a later use", client.exchange_messages(execution), expected)


@define_case(timeout_seconds=120)
def check_described_statement_survives_move_during_its_planning(context):
    """Trigger: Flush follows Describe. Control: Sync follows it."""
    execute_during_move(context, "count", context.should_inject_fault)


@define_case(timeout_seconds=120)
def check_described_unnamed_statement_survives_move_during_its_planning(context):
    """Trigger: Flush follows Describe. Control: Sync follows it."""
    execute_during_move(context, "", context.should_inject_fault)


@define_case(timeout_seconds=120)
def check_open_batch_behind_refused_request_survives_move(context):
    """Trigger: the pipeline continues with the description of another statement."""
    later_messages = encode_parse("SELECT 2", "next") + encode_describe("next") + FLUSH
    execute_during_move(context, "count", False, later_messages if context.should_inject_fault else b"")
