"""A transaction that outlasts a move of the endpoint writes and its return."""

from .clients_support import Database, encode_query, list_errors, list_rows, open_wire_client
from .gateway_requests import wait_for_lock_waiters
from .harness import assert_equal, define_case, require_condition, run_query, wait_until

INSERT_ORDERS = "INSERT INTO orders SELECT FROM generate_series(1, 50) RETURNING id"


def move_writes(database, branch):
    database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch, "--timeout", "1s")


@define_case(timeout_seconds=120)
def check_transaction_that_outlasts_move_commits_no_used_ids_after_return(context):
    """Trigger: writes returns to main before the COMMIT of a transaction that has outlasted the move's timeout.

    Control: the COMMIT precedes the return.
    """
    database = Database(context, "CREATE TABLE orders (id bigserial PRIMARY KEY)")
    database.cluster.require_command("branch", "create", "shop/restored")
    client = open_wire_client(context, database.writes_uri)
    client.require_query("BEGIN", "TABLE orders")
    move_writes(database, "restored")
    committed_ids = {order_id for (order_id,) in run_query(database.writes_uri, INSERT_ORDERS)}
    responses = client.run_query(INSERT_ORDERS)
    if context.should_inject_fault:
        move_writes(database, "main")
    responses += client.run_query("COMMIT")
    later_ids = set() if list_errors(responses) else set(map(int, list_rows(responses)))
    assert_equal("number of IDs that two committed transactions got", len(committed_ids & later_ids), 0)
    return list_errors(responses)


@define_case(timeout_seconds=120)
def check_procedure_that_outlasts_move_commits_no_used_id_after_return(context):
    """Trigger: after a COMMIT, a procedure runs only expressions while writes leaves and returns. Control: no COMMIT."""
    database = Database(context, "CREATE TABLE orders (id bigserial PRIMARY KEY)")
    database.cluster.require_command("branch", "create", "shop/restored")
    holder = context.open_connection(database.branch_uri)
    holder.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
    client = open_wire_client(context, database.branch_uri, timeout_seconds=60)
    block = f"""DO $$ DECLARE order_id bigint; BEGIN {"COMMIT;" if context.should_inject_fault else ""}
        order_id := length(pg_advisory_xact_lock(1)::text) + nextval('orders_id_seq')
            + length(pg_advisory_xact_lock(2)::text);
        INSERT INTO orders VALUES (order_id);
    END $$"""
    client.send_messages(encode_query(block))
    wait_for_lock_waiters(holder, 1)
    move_writes(database, "restored")
    committed_ids = set(run_query(database.writes_uri, INSERT_ORDERS))
    holder.execute("SELECT pg_advisory_unlock(1)")
    has_id = wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE objid = 2 AND NOT granted").rowcount, 30)
    require_condition(has_id, "the procedure does not wait for the second advisory lock")
    move_writes(database, "main")
    holder.close()
    errors = list_errors(client.receive_responses())
    later_ids = set(run_query(database.writes_uri, "TABLE orders"))
    assert_equal(f"IDs that two committed transactions got, with {errors=}", committed_ids & later_ids, set())
    return errors


@define_case(timeout_seconds=120)
def check_transaction_that_outlasts_move_makes_no_nontransactional_write(context):
    """Trigger: open transactions call setval and emit a message after writes has left. Control: they begin after that."""
    database = Database(
        context,
        "CREATE SEQUENCE ticket",
        "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')",
        database_flags=("--set=wal_level=logical",),
    )
    database.cluster.require_command("branch", "create", "shop/restored")
    calls = ["setval('ticket', 500)", "pg_logical_emit_message(false, 'orders', 'late', true)"]
    clients = [open_wire_client(context, database.branch_uri) for _ in calls]
    for client in clients if context.should_inject_fault else []:
        client.require_query("BEGIN", "SELECT 1")
    move_writes(database, "restored")
    errors = [list_errors(client.run_query(f"SELECT {call}")) for client, call in zip(clients, calls, strict=True)]
    messages = "SELECT count(*) FROM pg_logical_slot_peek_changes('feed', NULL, NULL) WHERE data LIKE '%content:late'"
    rows = run_query(database.branch_uri, f"SELECT last_value, ({messages}) FROM ticket")
    assert_equal(f"sequence position and message count on the previous branch, with {errors=}", rows, [(1, 0)])
    assert_equal("errors", errors, [["E:40001" if context.should_inject_fault else "E:25006"]] * len(calls))
