"""Types that change after a statement's preparation, and reports with volatile functions in a swap (CON8, SW7)."""

from .clients_support import Database, encode_query, list_errors, list_rows, open_wire_client
from .connectors import WAIT_FUNCTION
from .harness import assert_equal, assert_true, define_case, require_condition, require_equal, run_query, wait_until
from .outcomes import FAST_STORAGE_FLAGS


def prepare_conversion(context, database, type_name, migration):
    """Return a client of `reads` that has prepared convert_value before migration, or after it in a control run."""
    client = open_wire_client(context, database.reads_uri)
    if not context.should_inject_fault:
        run_query(database.writes_uri, migration)
    client.require_query(f"PREPARE convert_value({type_name}) AS SELECT $1::text")
    if context.should_inject_fault:
        run_query(database.writes_uri, migration)
    return client


def convert_value(client, value):
    responses = client.run_query(f"EXECUTE convert_value('{value}')")
    return list_errors(responses) or list_rows(responses)


@define_case(timeout_seconds=90)
def check_prepared_parameter_keeps_extended_enum_after_renaming(context):
    """Trigger: an enum gets a label after the preparation, and is renamed before a move to a fork.

    Control: it gets the label before the preparation.
    """
    database = Database(context, "CREATE TYPE status AS ENUM ('open')", cluster_flags=FAST_STORAGE_FLAGS)
    client = prepare_conversion(context, database, "status", "ALTER TYPE status ADD VALUE 'paid'")
    require_equal("the result before the move", convert_value(client, "paid"), ["paid"])
    run_query(database.writes_uri, "ALTER TYPE status RENAME TO order_status")
    database.cluster.require_command("branch", "create", "shop/restored")
    database.cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "restored")
    assert_equal("the result after the move", convert_value(client, "paid"), ["paid"])


@define_case(timeout_seconds=90)
def check_prepared_parameter_of_altered_type_is_not_rounded_after_move(context):
    """Trigger: a field's scale grows after the preparation, and `reads` visits a branch whose type has the old scale.

    Control: the scale grows before the preparation.
    """
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, creation = database.cluster, "CREATE TYPE price AS (rate numeric(12, 2))"
    cluster.require_command("branch", "create", "shop/other")
    run_query(database.writes_uri, "CREATE TABLE orders (id int)", creation)
    run_query(cluster.get_uri("shop/other"), creation)
    client = prepare_conversion(context, database, "price", "ALTER TYPE price ALTER ATTRIBUTE rate TYPE numeric(12, 4)")
    require_equal("the result before the move", convert_value(client, "(1.2345)"), ["(1.2345)"])
    results = []
    for branch in ("other", "main"):
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", branch)
        results += convert_value(client, "(1.2345)")
    assert_true(results[0] in ("E:42704", "(1.2345)") and results[1] == "(1.2345)", f"on other and main: {results=}")


@define_case(timeout_seconds=90)
def check_report_with_volatile_function_that_reads_nothing_spans_swap(context):
    """Trigger: a swap while reports on `reads` call a PL/pgSQL function that only formats now().

    Outside that function, each report or its transaction also calls a function that reads no table. Control: no swap.
    """
    database = Database(
        context,
        WAIT_FUNCTION,
        "CREATE EXTENSION pg_trgm",
        "CREATE TABLE customers AS SELECT 'alice' AS name",
        "CREATE FUNCTION format_year(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN to_char(now(), 'YYYY'); END $$",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    path = database.cluster.directory / "continue"
    reports = {
        "similarity operator": ([], "name % 'alice'"),
        "pg_column_size": ([], "pg_column_size(name) > 0"),
        "earlier current_schema": (["BEGIN", "SELECT current_schema()"], "true"),
    }
    clients = {name: open_wire_client(context, database.reads_uri, timeout_seconds=60) for name in reports}
    for name, (statements, condition) in reports.items():
        clients[name].require_query(*statements)
        query = f"SELECT format_year(wait_for_file('{path}')) FROM customers WHERE {condition}"
        clients[name].send_messages(encode_query(query))
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: run_query(database.writes_uri, query) == [(3,)], 30), "a query is not running")
    database.require_swap()
    path.touch()
    errors = {name: list_errors(client.receive_responses()) for name, client in clients.items()}
    assert_equal("errors", errors, {name: [] for name in reports})


@define_case(timeout_seconds=90)
def check_running_statement_reads_no_stale_catalog_after_swap(context):
    """Trigger: a swap and then DDL, before running statements on `reads` look up the new objects. Control: no swap."""
    function = "CREATE FUNCTION {}(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN $1::{}; END $$"
    database = Database(
        context,
        WAIT_FUNCTION,
        "CREATE TYPE status AS ENUM ('open')",
        function.format("cast_label", "status"),
        function.format("cast_type_name", "regtype"),
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    path, names = database.cluster.directory / "continue", ("cast_label", "cast_type_name", "to_regclass")
    clients = {name: open_wire_client(context, database.reads_uri, timeout_seconds=60) for name in names}
    for name, client in clients.items():
        client.send_messages(encode_query(f"SELECT {name}(repeat('paid', wait_for_file('{path}')))"))
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: run_query(database.writes_uri, query) == [(3,)], 30), "a query is not running")
    database.require_swap()
    run_query(database.writes_uri, "ALTER TYPE status ADD VALUE 'paid'", "CREATE TABLE paid (id int)")
    path.touch()
    results = {name: client.receive_responses()[0] for name, client in clients.items()}
    assert_true(set(results.values()) <= {"D:paid", "E:40001"}, f"{results=}")


@define_case(timeout_seconds=90)
def check_cursor_on_old_server_survives_loading_of_library(context):
    """Trigger: a swap before the first use of an extension whose setting the session has set. Control: no swap."""
    database = Database(context, "CREATE EXTENSION pg_trgm", cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("SET pg_trgm.similarity_threshold = 0.5", "BEGIN", "DECLARE report CURSOR FOR SELECT 1")
    database.require_swap()
    client.require_query("SELECT 'alice' % 'alicia'")
    assert_equal("responses", client.run_query("FETCH report"), ["D:1", "C:FETCH 1", "Z:T"])
