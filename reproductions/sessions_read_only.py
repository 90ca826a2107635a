"""Writes that need no XID, through a read-only endpoint and on a branch that `writes` has left."""

from .clients_support import STOCK_PORT, Database, list_errors, open_wire_client, start_stock_server
from .harness import assert_equal, define_case, run_query, try_query, try_statement

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')"
TWO_PHASE_OPTIONS = {"proto_version": "3", "publication_names": "orders", "two_phase": "on"}


@define_case(timeout_seconds=90)
def check_read_only_endpoint_refuses_nextval_in_each_new_transaction_of_a_procedure(context):
    """Trigger: through `reads`, a DO block starts a transaction in each possible way, and then calls nextval under an
    exception handler. Control: it starts none.
    """
    database = Database(context, "CREATE SEQUENCE ticket")
    boundaries = ["ROLLBACK;", "COMMIT AND CHAIN;", "ROLLBACK AND CHAIN;", "COMMIT; SET TRANSACTION READ WRITE;"]
    for boundary in boundaries if context.should_inject_fault else [""]:
        block = f"""DO $$ DECLARE value bigint; BEGIN {boundary}
            FOR iteration IN 1..2 LOOP
                BEGIN
                    value := CASE WHEN iteration = 2 THEN nextval('ticket') END;
                EXCEPTION WHEN division_by_zero THEN NULL;
                END;
            END LOOP; ROLLBACK; END $$"""
        result = try_query(database.reads_uri, block)
        is_called = run_query(database.writes_uri, "SELECT is_called FROM ticket")[0][0]
        assert_equal(f"after {boundary=}", (getattr(result, "sqlstate", result), is_called), ("25006", False))


@define_case(timeout_seconds=90)
def check_read_only_endpoint_does_not_enable_two_phase_decoding(context):
    """Trigger: through `reads`, decoding with the option two_phase, on a server that logs no LOG messages.

    Control: the commands name a slot that does not exist.
    """
    flags = ("--set=wal_level=logical", "--set=log_min_messages=fatal")
    database = Database(context, "CREATE PUBLICATION orders", CREATE_SLOT, database_flags=flags)
    slot = "feed" if context.should_inject_fault else "absent"
    options = ", ".join(f"{name} '{value}'" for name, value in TWO_PHASE_OPTIONS.items())
    arguments = ", ".join(f"'{name}', '{value}'" for name, value in TWO_PHASE_OPTIONS.items())
    for command in (
        f"START_REPLICATION SLOT {slot} LOGICAL 0/0 ({options})",
        f"ALTER_REPLICATION_SLOT {slot} (TWO_PHASE true)",
        f"SELECT pg_logical_slot_peek_binary_changes('{slot}', NULL, NULL, {arguments})",
    ):
        errors = list_errors(open_wire_client(context, database.reads_uri, replication="database").run_query(command))
        rows = run_query(database.writes_uri, "SELECT two_phase FROM pg_replication_slots")
        assert_equal(f"two_phase after {command=} with {errors=}", rows, [(False,)])
        if context.should_inject_fault:
            assert_equal(f"errors of {command=}", errors, ["E:25006"])


@define_case(timeout_seconds=90)
def check_read_only_endpoint_creates_no_temporary_schema(context):
    """Trigger: through `reads`, current_schema() with pg_temp as the search path. Control: CREATE TEMP TABLE."""
    connection = context.open_connection(Database(context).reads_uri)
    connection.execute("BEGIN; SET search_path = pg_temp")
    statement = "SELECT current_schema()" if context.should_inject_fault else "CREATE TEMP TABLE report ()"
    result = try_statement(connection, statement)
    assert_equal("SQLSTATE", getattr(result, "sqlstate", result), "25006")


@define_case(timeout_seconds=120)
def check_left_branch_commits_no_write_without_xid(context):
    """Trigger: transactions that have no XID outlast a move of `writes`. Only those that have written must fail.

    Control: the endpoint does not move, and all commit.
    """
    remote_uri = start_stock_server(context)
    run_query(remote_uri, "CREATE TABLE charges (id int)")
    database = Database(
        context,
        "CREATE UNLOGGED SEQUENCE unlogged_ticket",
        "CREATE SEQUENCE ticket",
        "SELECT nextval('ticket')",
        "CREATE EXTENSION postgres_fdw",
        f"CREATE SERVER billing FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{STOCK_PORT}')",
        "CREATE USER MAPPING FOR postgres SERVER billing OPTIONS (user 'postgres')",
        "CREATE FOREIGN TABLE charges (id int) SERVER billing",
    )
    database.cluster.require_command("branch", "create", "shop/restored")
    writes = [
        "BEGIN; INSERT INTO charges VALUES (1)",
        "BEGIN; SELECT pg_notify('jobs', '')",
        "BEGIN; SELECT nextval('unlogged_ticket')",
        "BEGIN; SELECT nextval('ticket'); DISCARD SEQUENCES; SET TRANSACTION READ ONLY",
    ]
    reads = ["BEGIN; TABLE charges; TABLE ticket", "BEGIN READ ONLY; TABLE pg_sequences"]
    clients = {query: open_wire_client(context, database.writes_uri) for query in writes + reads}
    for query, client in clients.items():
        client.require_query(query)
    if context.should_inject_fault:
        database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    for query, client in clients.items():
        expected_errors = ["E:40001"] if context.should_inject_fault and query in writes else []
        assert_equal(f"errors of COMMIT after {query=}", list_errors(client.run_query("COMMIT")), expected_errors)
    assert_equal("remote rows", run_query(remote_uri, "TABLE charges"), [] if context.should_inject_fault else [(1,)])
