"""Requests that have committed one transaction when a later one is interrupted."""

import signal

from .clients_support import Database, encode_query, list_errors, open_wire_client
from .gateway_requests import wait_for_lock_waiters
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    send_signal,
    start_thread,
    try_statement,
    wait_until,
)

# An advisory lock that the case holds keeps the second transaction open.
TWO_TRANSACTIONS = """DO $$ BEGIN
    INSERT INTO orders VALUES (1); {commit}
    INSERT INTO orders VALUES (2); PERFORM pg_advisory_xact_lock(1); PERFORM count(*) FROM orders;
END $$"""


def start_blocked_request(context, uri, holder_uri):
    """Return the connection that holds the lock, and the request's Future."""
    run_query(uri, "CREATE TABLE orders (id int)")
    holder, client = context.open_connection(holder_uri), context.open_connection(uri)
    holder.execute("SELECT pg_advisory_lock(1)")
    request = start_thread(try_statement, client, build_request(context))
    has_waiter = wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 30)
    require_condition(has_waiter, "the request does not wait for the advisory lock")
    return holder, request


def build_request(context):
    return TWO_TRANSACTIONS.format(commit="COMMIT;" if context.should_inject_fault else "")


@define_case(timeout_seconds=120)
def check_writes_move_reports_no_committed_request_as_rolled_back(context):
    """A client that repeats its request after 40001 saves each row once.

    Trigger: the request commits, and its second transaction outlasts a move of `writes`. Control: it has one transaction.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    holder, request = start_blocked_request(context, uri, cluster.get_compute("shop/main")["direct_uri"])
    cluster.require_command("branch", "create", "shop/copy", "--from", "main")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "copy", "--timeout", "500ms")
    holder.close()
    result = request.result(60)
    if getattr(result, "sqlstate", None) == "40001":
        run_query(uri, build_request(context))
    duplicates = run_query(uri, "SELECT id FROM orders GROUP BY id HAVING count(*) > 1")
    assert_equal(f"duplicate rows after {result=}", duplicates, [])
    return f"{result=}"


@define_case(timeout_seconds=120)
def check_expired_lease_reports_no_committed_direct_request_as_failed(context):
    """Trigger: a direct connection's request commits, and then the log loses its quorum. Control: it does not commit."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    direct_uri = cluster.get_compute("shop/main")["direct_uri"]
    holder, request = start_blocked_request(context, direct_uri, direct_uri)
    log_servers = cluster.list_processes(*cluster.list_nodes("log-server"))
    send_signal(log_servers, signal.SIGSTOP)
    try:
        # The holder's first request after the lease's expiry ends its connection, which releases the lock.
        has_ended = wait_until(lambda: try_statement(holder, "SELECT 1") != [(1,)], 60)
        require_condition(has_ended, "the lease has not expired")
        result = request.result(60)
    finally:
        send_signal(log_servers, signal.SIGCONT)
    rows = run_query(uri, "TABLE orders")
    assert_true(not (rows and getattr(result, "sqlstate", None) == "57P01"), f"{rows=} are saved after {result=}")
    return f"{result=} {rows=}"


@define_case(timeout_seconds=120)
def check_writes_move_gives_08007_only_to_request_that_has_committed(context):
    """Trigger: requests outlast a move of `writes`, on each kind of connection. Control: the endpoint does not move."""
    database = Database(context, "CREATE TABLE orders (id int)")
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/copy")
    direct_uri = cluster.get_compute("shop/main")["direct_uri"]
    holder = context.open_connection(direct_uri)
    holder.execute("SELECT pg_advisory_lock(1)")
    insertion = "INSERT INTO orders VALUES (1);"
    wait = "PERFORM pg_advisory_xact_lock_shared(1);"
    # Each block has its errors with the move and without it.
    blocks = [
        (f"{insertion} {wait}", ["E:40001"], []),
        (f"{insertion} {wait} COMMIT;", ["E:40001"], []),
        (f"{insertion} ROLLBACK; {insertion} {wait}", ["E:40001"], []),
        (f"{insertion} COMMIT; {insertion} {wait}", ["E:08007"], []),
        (f"{insertion} COMMIT; {wait} ROLLBACK; {insertion}", ["E:08007"], []),
        (f"{insertion} COMMIT; {wait} RAISE serialization_failure;", ["E:40001"], ["E:40001"]),
    ]
    requests = []
    for uri in (database.writes_uri, database.branch_uri, direct_uri):
        for block, move_errors, control_errors in blocks:
            client = open_wire_client(context, uri, timeout_seconds=60)
            client.require_query("SET log_min_messages = panic", insertion)
            client.send_messages(encode_query(f"DO $$ BEGIN {block} END $$"))
            requests.append((client, block, move_errors if context.should_inject_fault else control_errors))
    wait_for_lock_waiters(holder, len(requests))
    if context.should_inject_fault:
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "copy", "--timeout", "500ms")
    holder.close()
    for index, (client, block, expected_errors) in enumerate(requests):
        assert_equal(f"errors of {index=} {block=}", list_errors(client.receive_responses()), expected_errors)


@define_case(timeout_seconds=120)
def check_committed_request_gets_08007_after_writes_has_returned(context):
    """Trigger: a request's last transaction begins while `writes` is away, and writes after its return. Control: no move."""
    database = Database(context, "CREATE TABLE orders (id int)")
    database.cluster.require_command("branch", "create", "shop/copy")
    holder, client = context.open_connection(database.branch_uri), open_wire_client(context, database.branch_uri)
    holder.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
    # An assignment passes no statement hook.
    block = """DO $$ DECLARE result text; BEGIN
        INSERT INTO orders VALUES (1); COMMIT;
        result := pg_advisory_xact_lock(1)::text; ROLLBACK;
        result := pg_advisory_xact_lock(2)::text; INSERT INTO orders VALUES (2);
    END $$"""
    client.send_messages(encode_query(block))
    for key, branch in ((1, "copy"), (2, "main")):
        query = f"SELECT FROM pg_locks WHERE NOT granted AND objid = {key}"
        require_condition(wait_until(lambda query=query: holder.execute(query).rowcount, 30), f"no wait for {key=}")
        if context.should_inject_fault:
            database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch, "--timeout=200ms")
        holder.execute(f"SELECT pg_advisory_unlock({key})")
    expected_errors = ["E:08007"] if context.should_inject_fault else []
    assert_equal("errors", list_errors(client.receive_responses()), expected_errors)
