"""Statements that finish on a replaced server, beside DDL on the new one (SW5, SW7)."""

from .clients_support import Database, encode_query, open_wire_client
from .connectors import WAIT_FUNCTION
from .harness import assert_equal, assert_true, define_case, require_condition, run_query, try_statement, wait_until
from .outcomes import FAST_STORAGE_FLAGS


def wait_for_backends(database, condition, expected_count):
    query = f"SELECT count(*) FROM pg_stat_activity WHERE {condition}"
    has_count = wait_until(lambda: run_query(database.writes_uri, query) == [(expected_count,)], 30)
    require_condition(has_count, f"the number of backends with {condition} is not {expected_count}")


def run_across_swap(context, database, expressions, *statements):
    """Return each expression's first response. Its `{}` is an empty text, which it gets after a swap and statements."""
    path = database.cluster.directory / "continue"
    path.unlink(missing_ok=True)
    clients = [open_wire_client(context, database.reads_uri, timeout_seconds=60) for _ in expressions]
    for client, expression in zip(clients, expressions, strict=True):
        empty_text = f"repeat('x', wait_for_file('{path}') - 1)"
        client.send_messages(encode_query(f"SELECT {expression.format(empty_text)}"))
    wait_for_backends(database, "wait_event = 'PgSleep'", len(clients))
    database.require_swap()
    run_query(database.writes_uri, *statements)
    path.touch()
    return [client.receive_responses()[0] for client in clients]


@define_case(timeout_seconds=120)
def check_catalog_lookup_spans_swap_unless_its_catalog_changes(context):
    """Trigger: running statements look up objects after a swap and autovacuum, after a swap and unrelated DDL, and after a
    swap and DDL that changes their results. Control: no swap.
    """
    database = Database(
        context,
        WAIT_FUNCTION,
        "CREATE TYPE status AS ENUM ('open'); CREATE TABLE orders (id int); CREATE ROLE clerk; CREATE ROLE manager",
        cluster_flags=FAST_STORAGE_FLAGS,
        database_flags=("--set", "autovacuum_naptime=1"),
    )
    expressions = [
        "('open' || {})::status",
        "pg_input_is_valid('paid' || {}, 'status')",
        "pg_has_role('clerk' || {}, 'manager', 'MEMBER')",
        "has_table_privilege('clerk' || {}, 'orders', 'SELECT')",
        "to_regclass('orders' || {}) IS NULL",
    ]
    insertion = "INSERT INTO orders SELECT generate_series(1, 1000); SELECT pg_stat_force_next_flush()"
    analysis_wait = """DO $$ BEGIN
        WHILE NOT EXISTS (SELECT FROM pg_stats WHERE tablename = 'orders') LOOP PERFORM pg_sleep(0.1); END LOOP; END $$"""
    results = run_across_swap(context, database, expressions, insertion, analysis_wait)
    assert_equal("results after writes", results, ["D:open", "D:f", "D:f", "D:f", "D:f"])
    results = run_across_swap(context, database, expressions[:3], "CREATE TEMPORARY TABLE batch (id int)")
    assert_equal("results after other DDL", results, ["D:open", "D:f", "D:f"])
    changes = "ALTER TYPE status ADD VALUE 'paid'; GRANT manager TO clerk; GRANT SELECT ON orders TO clerk"
    results = run_across_swap(context, database, expressions[:4], changes)
    assert_true(results[0] == "D:open" and set(results[1:]) <= {"D:t", "E:40001"}, f"after the changes: {results=}")


@define_case(timeout_seconds=90)
def check_moving_transaction_holds_no_lock_while_it_waits_for_ddl(context):
    """Trigger: a statement first opens its tables after a swap. Its transaction then moves while DDL has locked one of
    them, and goes on to lock the others. Control: no swap.
    """
    names = [f"orders_{index}" for index in range(20)]
    function = f"""CREATE FUNCTION count_orders(int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$
        BEGIN RETURN (SELECT count(*) FROM {", ".join(names)}); END $$"""
    tables = [f"CREATE TABLE {name} (id int)" for name in names]
    database = Database(context, WAIT_FUNCTION, *tables, function, cluster_flags=FAST_STORAGE_FLAGS)
    path = database.cluster.directory / "continue"
    reader = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    reader.require_query("BEGIN")
    reader.send_messages(encode_query(f"SELECT count_orders(wait_for_file('{path}'))"))
    wait_for_backends(database, "wait_event = 'PgSleep'", 1)
    database.require_swap()
    writer = context.open_connection(database.writes_uri)
    writer.execute(f"BEGIN; TRUNCATE {names[0]}")
    path.touch()
    wait_for_backends(database, "wait_event_type = 'Lock'", 1)
    result = try_statement(writer, f"LOCK {', '.join(names)} NOWAIT")
    writer.execute("ROLLBACK")
    assert_equal("the result of the DDL", result, "LOCK TABLE")
    assert_equal("the reader's responses", reader.receive_responses(), ["D:0", "C:SELECT 1", "Z:T"])
    assert_equal("its next responses", reader.run_query("TABLE orders_0"), ["C:SELECT 0", "Z:T"])


@define_case(timeout_seconds=90)
def check_domain_check_in_simple_expression_reads_nothing_stale_after_swap(context):
    """Trigger: after a swap, a volatile function parses an array of a domain whose check reads a changed large object.

    Control: no swap.
    """
    database = Database(
        context,
        WAIT_FUNCTION,
        "SELECT lo_from_bytea(7000, 'old'); CREATE DOMAIN new_object AS oid CHECK (lo_get(VALUE) = 'new')",
        "CREATE FUNCTION cast_array(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN $1::new_object[]; END $$",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    results = run_across_swap(context, database, ["cast_array('{{7000}}' || {})"], "SELECT lo_put(7000, 0, 'new')")
    assert_true(set(results) <= {"D:{7000}", "E:40001"}, f"{results=}")
