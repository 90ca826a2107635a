"""What a client is told about requests that a swap or an endpoint move interrupts."""

import signal
import time

import psutil

from .clients import swap_unless_refused
from .clients_support import (
    SYNC,
    Database,
    encode_bind,
    encode_close,
    encode_describe,
    encode_execute,
    encode_parse,
    encode_query,
    encode_statement,
    list_errors,
    list_rows,
    open_wire_client,
)
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    send_signal,
    wait_until,
)

FAST_STORAGE_FLAGS = ("--object-latency", "none")


def wait_for_lock_waiters(connection, expected_count):
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    is_waiting = wait_until(lambda: run_statement(connection, query) == [(expected_count,)], 30, 0.01)
    require_condition(is_waiting, f"{expected_count=} requests did not wait for a lock")


@define_case(timeout_seconds=120)
def check_refused_requests_are_resent_only_if_unexecuted(context):
    """Trigger: writes moves while a pipeline waits, and while a query waits between its COMMIT and its last statement.

    Control: the endpoint does not move.
    """
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    database.cluster.require_command("branch", "create", "shop/other")
    run_query(database.cluster.get_uri("shop/other"), "INSERT INTO orders VALUES (7)")
    holder = context.open_connection(database.branch_uri)
    run_statement(holder, "SELECT pg_advisory_lock(1)")
    pipelining, partial = (open_wire_client(context, database.writes_uri, timeout_seconds=60) for _ in range(2))
    wait, selection = "SELECT pg_advisory_xact_lock_shared(1)", "SELECT count(*) FROM orders WHERE id = 7"
    pipelining.exchange_messages(encode_parse(selection, "selection") + SYNC)
    batches = [
        encode_query(wait),
        encode_bind("selection") + encode_execute() + SYNC,
        encode_statement(selection) + SYNC,
    ]
    pipelining.send_messages(b"".join(batches))
    partial.send_messages(encode_query(f"BEGIN; INSERT INTO orders VALUES (1); COMMIT; BEGIN; {wait}; END; SELECT 1"))
    wait_for_lock_waiters(holder, 2)
    if context.should_inject_fault:
        database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "other")
    run_statement(holder, "SELECT pg_advisory_unlock(1)")
    expected_count, expected_errors = ("1", ["FATAL:08007", "closed"]) if context.should_inject_fault else ("0", [])
    assert_equal("counts", list_rows(pipelining.receive_responses(final_count=3))[1:], [expected_count] * 2)
    assert_equal("errors of the query that has committed", list_errors(partial.receive_responses()), expected_errors)
    assert_equal("saved rows", run_query(database.branch_uri, "SELECT id FROM orders"), [(1,)])
    assert_equal("rows of the new branch", run_query(database.cluster.get_uri("shop/other"), "TABLE orders"), [(7,)])


@define_case(timeout_seconds=120)
def check_unnamed_statement_is_restored_inside_a_batch(context):
    """Trigger: after a swap in a transaction, a batch uses the unnamed statement behind another one. Control: no swap."""
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.writes_uri)
    client.exchange_messages(encode_parse("INSERT INTO orders VALUES ($1) RETURNING id") + encode_describe() + SYNC)
    client.exchange_messages(encode_statement("BEGIN", "begin") + SYNC)
    database.require_swap()
    locks = "SELECT count(*) FROM pg_locks WHERE relation = 'orders'::regclass"
    insertion = encode_bind(parameters=[b"5"]) + encode_execute()
    responses = client.exchange_messages(encode_statement(locks, "locks") + insertion + insertion + SYNC)
    expected = ["1", "2", "D:0", "C:SELECT 1", *["2", "D:5", "C:INSERT 0 1"] * 2, "Z:T"]
    assert_equal("responses", responses, expected)


@define_case(timeout_seconds=120)
def check_running_request_keeps_old_snapshot_and_takes_no_new_one(context):
    """Trigger: a swap and a commit while requests of reads wait, and then call functions. Control: no swap.

    A stable function has its caller's snapshot. The volatile one catches every error, and must not return a stale row.
    """
    function = (
        "CREATE FUNCTION {} RETURNS int {} LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM orders); {} END'"
    )
    database = Database(
        context,
        "CREATE TABLE orders (id int)",
        function.format("count_stable(text)", "STABLE", ""),
        function.format("count_volatile(text)", "VOLATILE", "EXCEPTION WHEN OTHERS THEN RETURN 0;"),
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    requests = [
        "SET work_mem = '5MB'; SELECT count_stable(pg_sleep(12)::text); RESET work_mem",
        "COPY (SELECT count_stable(pg_sleep(12)::text)) TO STDOUT",
        "SELECT count_volatile(pg_sleep(12)::text)",
    ]
    readers = [open_wire_client(context, database.reads_uri, timeout_seconds=60) for _ in requests]
    start_time = time.monotonic()
    for reader, request in zip(readers, requests, strict=True):
        reader.send_messages(encode_query(request))
    time.sleep(0.3)
    swap_unless_refused(database)
    run_query(database.writes_uri, "INSERT INTO orders VALUES (1)")
    is_committed_early = time.monotonic() - start_time < 12
    *stable_responses, responses = (reader.receive_responses() for reader in readers)
    assert_equal("errors with a stable function", [list_errors(found) for found in stable_responses], [[], []])
    is_fresh = list_rows(responses) == ["1"] or list_errors(responses) == ["E:40001"]
    assert_true(is_fresh or not is_committed_early, f"the volatile function got {responses=}")


@define_case(timeout_seconds=90)
def check_chain_after_forced_swap_keeps_transaction_modes(context):
    """Trigger: swap --force rolls back an idle transaction, whose client then sends ROLLBACK AND CHAIN. Control: no swap."""
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.writes_uri)
    client.require_query("BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY", "SELECT pg_advisory_xact_lock(1)")
    database.require_swap("--force", "--timeout", "1s")
    responses = client.run_query("ROLLBACK AND CHAIN; SHOW transaction_isolation; SHOW transaction_read_only; COMMIT")
    assert_equal("modes and errors", list_rows(responses) + list_errors(responses), ["serializable", "on"])


@define_case(timeout_seconds=90)
def check_cursor_that_cannot_be_routed_blocks_swap_or_gets_40001(context):
    """Trigger: a swap beside each cursor of reads that the gateway cannot find by its requests. Control: no swap."""
    function = """CREATE FUNCTION fetch_id(source refcursor) RETURNS int STABLE LANGUAGE plpgsql AS $$
        DECLARE id int; BEGIN FETCH source INTO id; RETURN id; END $$"""
    database = Database(context, function, cluster_flags=FAST_STORAGE_FLAGS)
    reader = open_wire_client(context, database.reads_uri, client_encoding="LATIN1")
    for name in (b"r" * 70, b"r\xe9sultat"):
        reader.require_query("BEGIN", b"DECLARE " + name + b" CURSOR FOR SELECT 1")
        swap_unless_refused(database)
        assert_equal(f"errors with {name=}", list_errors(reader.run_query(b"FETCH 1 FROM " + name)), [])
        reader.require_query("COMMIT")
    reader.exchange_messages(encode_parse("FETCH 1 FROM report", "fetch") + SYNC)
    reader.require_query("BEGIN", "DECLARE report CURSOR FOR SELECT 1")
    database.require_swap()
    responses = reader.exchange_messages(encode_close("fetch") + SYNC)
    responses += reader.exchange_messages(encode_parse("FETCH 1 FROM report", "fetch") + SYNC)
    assert_equal("errors of a statement that is prepared again", list_errors(responses), [])
    expected_errors = ["E:40001"] if context.should_inject_fault else []
    assert_equal("errors of a function", list_errors(reader.run_query("SELECT fetch_id('report')")), expected_errors)


@define_case(timeout_seconds=150)
def check_reader_ends_if_its_lock_holder_is_terminated_between_swaps(context):
    """Trigger: between two swaps, the backend with a running reader's locks is terminated, and its table is truncated.

    Control: neither happens.
    """
    database = Database(context, "CREATE TABLE orders AS SELECT 1 AS id", cluster_flags=FAST_STORAGE_FLAGS)
    reader = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    reader_pid = int(list_rows(reader.run_query("BEGIN; SELECT pg_backend_pid() FROM orders"))[0])
    reader.send_messages(encode_query("SELECT pg_sleep(5)"))
    is_sleeping = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: run_query(database.writes_uri, is_sleeping), 30, 0.01), "no statement sleeps")
    backend = [psutil.Process(reader_pid)]
    send_signal(backend, signal.SIGSTOP)
    context.callback(send_signal, backend, signal.SIGCONT)
    database.cluster.require_command("swap", "shop")
    holders = "FROM pg_locks WHERE relation = 'orders'::regclass"
    require_condition(
        wait_until(lambda: run_query(database.writes_uri, f"SELECT 1 {holders}"), 30), "no lock has moved"
    )
    if context.should_inject_fault:
        run_query(database.writes_uri, f"SELECT pg_terminate_backend(pid, 30000) {holders}")
        run_query(database.writes_uri, "SET lock_timeout = '20s'", "TRUNCATE orders")
    database.cluster.require_command("swap", "shop")
    send_signal(backend, signal.SIGCONT)
    responses = reader.receive_responses() + reader.run_query("SELECT count(*) FROM orders")
    expected = "FATAL:57P01" if context.should_inject_fault else "D:1"
    assert_true(expected in responses, f"{responses=} lack {expected=}")
