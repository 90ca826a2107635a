"""Prepared statements, and the types of their parameters, across swaps and moves."""

import dataclasses
import os
import random
import signal
import time

import psutil

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_equal,
    run_query,
    run_statement,
    try_statement,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.nodes import pause_processes, wait_for_connection_moves
from reproductions.support.sessions import CREATE_DATED_ORDER, Database, prepare_statement, swap_unless_refused
from reproductions.support.shop import CREATE_ORDERS, Shop
from reproductions.support.wire import (
    FLUSH,
    SYNC,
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

TOKYO_DAY_QUERY = "SELECT count(*) FROM orders WHERE created_at >= '2027-01-01'"
# Each is the definition of the original type, that of a type which reuses its name, a value, and that value as text.
TYPE_KINDS = [
    ("DOMAIN {} AS numeric(12, 4)", "DOMAIN {} AS numeric(12, 2)", "1.23456", "1.2346"),
    ("DOMAIN {} AS numeric(12, 4)[]", "DOMAIN {} AS numeric(12, 2)[]", "{1.23456}", "{1.2346}"),
    ("TYPE {} AS (rate numeric(12, 4))", "TYPE {} AS (rate numeric(12, 2))", "(1.23456)", "(1.2346)"),
    ("TYPE {} AS ENUM ('1.234')", "DOMAIN {} AS numeric(12, 2)", "1.234", "1.234"),
    ("TYPE {} AS RANGE (subtype = numeric)", "TYPE {} AS RANGE (subtype = float4)", "[1.50,2)", "[1.50,2)"),
]
CHAIN = ["fork", "swap", "independent", "swap", "fork", "fork", "earlier", "swap", "independent", "earlier", "earlier"]


@define_case(timeout_seconds=90)
def check_prepared_literal_uses_local_time_zone(context):
    """Trigger: a swap between two transactions that each run SET LOCAL TimeZone, and then one prepared statement."""
    database = Database(context, CREATE_DATED_ORDER)
    connection = context.open_connection(database.writes_uri)

    def count_orders():
        with connection.transaction():
            connection.execute("SET LOCAL TimeZone = 'Asia/Tokyo'")
            return connection.execute(TOKYO_DAY_QUERY).fetchone()[0]

    # psycopg prepares a query after five executions.
    require_equal("counts before the swap", {count_orders() for _ in range(20)}, {1})
    database.require_swap()
    assert_equal("counts after the swap", [count_orders() for _ in range(3)], [1, 1, 1])


@define_case(timeout_seconds=90)
def check_function_literal_uses_local_time_zone(context):
    """Trigger: a swap between calls of a PL/pgSQL function that runs SET LOCAL TimeZone before its DELETE."""
    function = """CREATE FUNCTION purge_orders() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        SET LOCAL TimeZone = 'Asia/Tokyo';
        DELETE FROM orders WHERE created_at < '2027-01-01';
        END $$"""
    database = Database(context, CREATE_DATED_ORDER, function)
    connection = context.open_connection(database.writes_uri)
    for _ in range(20):
        connection.execute("SELECT purge_orders()")
    require_equal("orders before the swap", run_statement(connection, "SELECT count(*) FROM orders"), [(1,)])
    database.require_swap()
    connection.execute("SELECT purge_orders()")
    assert_equal("orders after the swap", run_statement(connection, "SELECT count(*) FROM orders"), [(1,)])


@define_case(timeout_seconds=90)
def check_unnamed_statement_takes_no_snapshot_in_moved_transaction(context):
    """Trigger: a swap after a prepared BEGIN ISOLATION LEVEL REPEATABLE READ, with an earlier unnamed statement."""
    database = Database(context, "CREATE TABLE orders (id int)")
    connection = context.open_connection(database.writes_uri)
    connection.execute("SELECT %s::int", [1], prepare=False)
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", prepare=True)
    swap_unless_refused(database)
    time.sleep(1)
    run_query(database.writes_uri, "INSERT INTO orders VALUES (1)")
    assert_equal("the transaction's first query", try_statement(connection, "SELECT count(*) FROM orders"), [(1,)])


@define_case(timeout_seconds=90)
def check_invalid_unnamed_statement_does_not_abort_moved_transaction(context):
    """Trigger: a swap after a prepared BEGIN, when the table of the last unnamed statement has been dropped."""
    database = Database(context, "CREATE TABLE staging (id int)")
    client = open_wire_client(context, database.writes_uri)
    client.exchange_messages(encode_statement("SELECT * FROM staging") + SYNC)
    run_query(database.writes_uri, "DROP TABLE staging")
    client.exchange_messages(encode_statement("BEGIN", "begin") + SYNC)
    swap_unless_refused(database)
    time.sleep(1)
    assert_equal("responses", client.run_query("SELECT 1"), ["D:1", "C:SELECT 1", "Z:T"])


@define_case(timeout_seconds=90)
def check_large_unnamed_statement_lasts_until_sync(context):
    """Trigger: a swap between Parse, Describe, Flush and Bind, Execute, Sync of an unnamed statement of 70 kB.

    asyncpg with statement_cache_size=0 sends this sequence.
    """
    database = Database(context)
    client = open_wire_client(context, database.writes_uri)
    client.exchange_messages(encode_parse(f"SELECT length('{'x' * 70_000}')") + encode_describe() + FLUSH, b"T")
    swap_unless_refused(database)
    responses = client.exchange_messages(encode_bind() + encode_execute() + SYNC)
    assert_true(list_rows(responses) == ["70000"] or "FATAL:57P01" in responses, f"responses={responses}")


@define_case(timeout_seconds=90)
def check_prepared_show_moves_after_set_role(context):
    """Trigger: a swap of a connection that prepared SHOW of a privileged setting, and then ran SET ROLE."""
    database = Database(context, "CREATE ROLE tenant")
    connection = context.open_connection(database.writes_uri)
    connection.execute("SHOW shared_preload_libraries", prepare=True)
    connection.execute("SET ROLE tenant")
    database.require_swap()
    assert_equal("current_user", try_statement(connection, "SELECT current_user"), [("tenant",)])


@define_case(timeout_seconds=90)
def check_resent_batch_keeps_statement_that_later_batch_closes(context):
    """Trigger: reads moves during a pipeline that executes a statement, and closes it in the next batch.

    Control: the endpoint does not move.
    """
    database = Database(context)
    database.cluster.require_command("branch", "create", "shop/other")
    reader = open_wire_client(context, database.reads_uri)
    reader.exchange_messages(encode_parse("SELECT 7", "depot") + SYNC)
    batches = [
        encode_query("SELECT pg_sleep(6)"),
        encode_bind("depot") + encode_execute() + SYNC,
        encode_close("depot") + SYNC,
    ]
    reader.send_messages(b"".join(batches))
    time.sleep(0.3)
    if context.should_inject_fault:
        database.cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "other")
    responses = reader.receive_responses(final_count=len(batches))
    assert_true("D:7" in responses or "FATAL:57P01" in responses, f"responses={responses}: {reader.last_error}")


@define_case(timeout_seconds=90)
def check_warmed_plan_checks_privilege_of_local_role(context):
    """Trigger: a swap between transactions that run SET LOCAL ROLE, and a prepared call that the role may not make."""
    function = "CREATE FUNCTION get_api_key() RETURNS text LANGUAGE sql RETURN 'key'"
    database = Database(context, "CREATE ROLE tenant", function, "REVOKE EXECUTE ON FUNCTION get_api_key FROM PUBLIC")
    client = open_wire_client(context, database.writes_uri)

    def call_as_tenant(messages):
        client.require_query("BEGIN", "SET LOCAL ROLE tenant")
        responses = client.exchange_messages(messages + encode_bind("key") + encode_execute() + SYNC)
        client.require_query("ROLLBACK")
        return list_errors(responses) + list_rows(responses)

    require_equal("result before the swap", call_as_tenant(encode_parse("SELECT get_api_key()", "key")), ["E:42501"])
    database.require_swap()
    assert_equal("result after the swap", call_as_tenant(b""), ["E:42501"])


@define_case(timeout_seconds=90)
def check_stale_parse_error_is_resent_without_error_logging(context):
    """Trigger: with log_min_messages = log, reads moves during a pipeline to a branch that still has a dropped table.

    Control: the default log_min_messages.
    """
    database = Database(context, "CREATE TABLE orders AS SELECT 1 AS id")
    database.cluster.require_command("branch", "create", "shop/other")
    run_query(database.writes_uri, "DROP TABLE orders")
    reader = open_wire_client(context, database.reads_uri)
    if context.should_inject_fault:
        reader.require_query("SET log_min_messages = log")
    reader.send_messages(encode_query("SELECT pg_sleep(8)") + encode_query("SELECT id FROM orders"))
    time.sleep(0.3)
    database.cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "other")
    assert_equal(
        "responses to the second query", reader.receive_responses(final_count=2)[3:], ["D:1", "C:SELECT 1", "Z:I"]
    )


@define_case(timeout_seconds=90)
def check_prepared_statement_keeps_renamed_type_across_branches(context):
    """Trigger: a parameter's type is renamed, and the endpoint moves to a branch that has the same type.

    Control: the type keeps its name.
    """
    database = Database(context, "CREATE TYPE status AS ENUM ('open'); CREATE TABLE orders AS SELECT 'open'::status s")
    connection = context.open_connection(database.reads_uri)
    connection.execute("PREPARE count_orders AS SELECT count(*) FROM orders WHERE s = $1")
    if context.should_inject_fault:
        run_query(database.writes_uri, "ALTER TYPE status RENAME TO order_status")
    require_equal("rows before the move", try_statement(connection, "EXECUTE count_orders('open')"), [(1,)])
    database.cluster.require_command("branch", "create", "shop/copy")
    database.cluster.require_command("endpoint", "set", "shop", "reads", "--branch=copy")
    assert_equal("rows after the move", try_statement(connection, "EXECUTE count_orders('open')"), [(1,)])


@define_case(timeout_seconds=150)
def check_statement_prepared_without_sync_survives_crash(context):
    """Trigger: the server crashes after Parse, Describe and Flush. Control: the same crash, with Sync for Flush."""
    database = Database(context)
    client = open_wire_client(context, database.writes_uri, timeout_seconds=70)
    prepare_statement(client, should_sync=not context.should_inject_fault)
    compute = database.cluster.wait_for_compute("shop/main")
    kill_processes(database.cluster.list_server_processes(compute))
    database.cluster.wait_for_compute("shop/main", compute["pid"])
    responses = client.exchange_messages(encode_bind("s1") + encode_execute() + SYNC)
    has_ended = responses[0] == "FATAL:57P01"
    assert_true(has_ended or list_rows(responses) == ["7"], f"responses={responses}: {client.last_error}")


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
def check_moved_statement_keeps_renamed_type_in_swap(context):
    """Trigger: a prepared statement has moved to a branch where its parameter's domain has another OID. There the
    domain is renamed, another gets its name, and the server is swapped. Control: no swap.
    """
    shop = Shop(context)
    migration = "CREATE DOMAIN amount AS numeric(12, 4); CREATE TABLE rates (rate amount)"
    shop.cluster.require_command("branch", "create", "shop/earlier")
    shop.run_writes(CREATE_ORDERS, migration)
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "PREPARE add_rate AS INSERT INTO rates VALUES ($1)")
    run_query(shop.get_branch_uri("earlier"), migration)
    require_equal("exit_code of the move", shop.move_writes("earlier").exit_code, 0)
    shop.run_writes("ALTER DOMAIN amount RENAME TO exact_amount; CREATE DOMAIN amount AS numeric(12, 2)")
    run_statement(connection, "EXECUTE add_rate(1.2345)")
    if context.should_inject_fault:
        shop.cluster.require_command("swap", "shop/earlier")
    result = try_statement(connection, "EXECUTE add_rate(1.2345)")
    rows = shop.run_writes("SELECT DISTINCT rate::text FROM rates")
    assert_equal(f"saved rates after {result=}", rows, [("1.2345",)])


@define_case(timeout_seconds=90)
def check_unnamed_statement_after_refused_copy_across_swap(context):
    """Trigger: an unnamed Parse is pipelined behind a COPY FROM STDIN that fails before it reads, and a swap follows.

    Control: no swap.
    """
    database = Database(
        context,
        "CREATE TABLE orders AS SELECT generate_series(1, 100) AS id",
        "CREATE VIEW order_ids AS SELECT DISTINCT id FROM orders",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    client = open_wire_client(context, database.writes_uri)
    deletion, selection = "DELETE FROM orders".ljust(40), "SELECT count(*) FROM orders".ljust(40)
    requests = encode_query("COPY order_ids FROM STDIN") + encode_parse(deletion) + SYNC
    responses = client.exchange_messages(requests, final_count=2)
    require_equal("errors of the COPY", list_errors(responses), ["E:42809"])
    client.exchange_messages(encode_parse(selection) + SYNC)
    database.require_swap()
    responses = client.exchange_messages(encode_bind() + encode_execute() + SYNC)
    row_count = run_query(database.writes_uri, "SELECT count(*) FROM orders")[0][0]
    assert_equal(f"row_count after the SELECT got responses={responses}", row_count, 100)


@define_case(timeout_seconds=90)
def check_prepared_parameter_keeps_type_across_branches(context):
    """Trigger: a parameter's domain was created after the fork, and the new branch has another domain with its OID.

    Control: the statement is prepared again after the move.
    """
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/restored")
    cluster.require_command("swap", "shop")
    migration = ("CREATE DOMAIN price AS numeric(10, 2)", "CREATE TABLE prices (value price)")
    run_query(database.writes_uri, *migration)
    run_query(cluster.get_uri("shop/restored"), "CREATE DOMAIN quantity AS numeric(10, 0)", *migration)
    client = open_wire_client(context, database.writes_uri)
    preparation = encode_parse("INSERT INTO prices VALUES ($1)", "insert_price") + SYNC
    if context.should_inject_fault:
        client.exchange_messages(preparation)
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    if not context.should_inject_fault:
        client.exchange_messages(preparation)
    responses = client.exchange_messages(encode_bind("insert_price", "", [b"19.49"]) + encode_execute() + SYNC)
    expected_rows = [] if list_errors(responses) else [("19.49",)]
    rows = run_query(database.writes_uri, "SELECT value::text FROM prices")
    assert_equal(f"saved prices after responses={responses}", rows, expected_rows)


def move_writes_to_copy(shop, name="copy"):
    shop.cluster.require_command("branch", "create", f"shop/{name}")
    require_equal("exit code of the move", shop.move_writes(name).exit_code, 0)


@define_case(timeout_seconds=90)
def check_idle_connection_keeps_renamed_type_across_branches(context):
    """Trigger: a parameter's type is renamed, and the connection stays idle until `writes` has moved.

    Control: the type keeps its name.
    """
    shop = Shop(context)
    shop.run_writes("CREATE TYPE status AS ENUM ('open'); CREATE TABLE orders AS SELECT 'open'::status s")
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "PREPARE count_orders AS SELECT count(*) FROM orders WHERE s = $1")
    if context.should_inject_fault:
        shop.run_writes("ALTER TYPE status RENAME TO order_status")
    move_writes_to_copy(shop)
    assert_equal("rows after the move", try_statement(connection, "EXECUTE count_orders('open')"), [(1,)])


@define_case(timeout_seconds=90)
def check_idle_connection_ignores_new_type_with_previous_name(context):
    """Trigger: a parameter's domain is renamed, another gets its name, and `writes` moves while the connection is idle.

    Control: `writes` does not move.
    """
    shop = Shop(context)
    shop.run_writes("CREATE DOMAIN amount AS numeric(12, 4); CREATE TABLE rates (rate amount)")
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "PREPARE add_rate AS INSERT INTO rates VALUES ($1)")
    shop.run_writes("ALTER DOMAIN amount RENAME TO exact_amount; CREATE DOMAIN amount AS numeric(12, 2)")
    if context.should_inject_fault:
        move_writes_to_copy(shop)
    result = try_statement(connection, "EXECUTE add_rate(1.2345)")
    rows = shop.run_writes("SELECT rate::text FROM rates")
    assert_equal(f"saved rates after {result=}", rows, [("1.2345",)] if result == "INSERT 0 1" else [])


@define_case(timeout_seconds=90)
def check_prepared_statement_keeps_type_renamed_between_two_moves(context):
    """Trigger: a parameter's type is renamed after one move of `writes`, and is used before a second move.

    Control: it is renamed and used before the first move.
    """
    shop = Shop(context)
    shop.run_writes("CREATE TYPE status AS ENUM ('open'); CREATE TABLE orders AS SELECT 'open'::status s")
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "PREPARE count_orders AS SELECT count(*) FROM orders WHERE s = $1")
    for move_index in range(2):
        if move_index == int(context.should_inject_fault):
            shop.run_writes("ALTER TYPE status RENAME TO order_status")
        require_equal("rows before the move", try_statement(connection, "EXECUTE count_orders('open')"), [(1,)])
        move_writes_to_copy(shop, f"copy-{move_index}")
    assert_equal("rows after both moves", try_statement(connection, "EXECUTE count_orders('open')"), [(1,)])


@define_case(timeout_seconds=90)
def check_prepared_statements_find_their_types_on_another_branch(context):
    """Trigger: `writes` moves to a branch on which the OIDs of a parameter's and a result's type belong to other types.

    Control: it does not move.
    """
    database = Database(context)
    database.cluster.require_command("branch", "create", "shop/restored")
    database.cluster.require_command("swap", "shop")
    price, state = "CREATE DOMAIN price AS numeric(10, 2)", "CREATE TYPE state AS ENUM ('open')"
    report = "CREATE VIEW report AS SELECT 'open'::{} AS value"
    run_query(database.writes_uri, state, price, report.format("state"))
    other_types = (state.replace("state", "other_state"), "CREATE DOMAIN quantity AS int")
    run_query(database.cluster.get_uri("shop/restored"), *other_types, price, report.format("other_state"))
    connection = context.open_connection(database.writes_uri)
    connection.execute("PREPARE get_price(price) AS SELECT $1::text; PREPARE get_report AS TABLE report")
    if context.should_inject_fault:
        database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    assert_equal("the price", try_statement(connection, "EXECUTE get_price(19.49)"), [("19.49",)])
    result = try_statement(connection, "EXECUTE get_report")
    assert_equal(
        "the report", getattr(result, "sqlstate", result), "0A000" if context.should_inject_fault else [("open",)]
    )


@define_case(timeout_seconds=90)
def check_prepared_text_moves_after_a_change_of_the_client_encoding(context):
    """Trigger: a swap after a statement with a backslash before a quote was prepared, and the encoding became SJIS."""
    database = Database(context)
    client = open_wire_client(context, database.writes_uri)
    client.require_query(r"PREPARE get_quote AS SELECT E'\''", "SET client_encoding = SJIS")
    database.require_swap()
    assert_equal("responses", client.run_query("EXECUTE get_quote"), ["D:'", "C:SELECT 1", "Z:I"])


@dataclasses.dataclass
class Session:
    """A connection with one statement, whose parameter has a type of its own."""

    index: int
    connection: object
    must_succeed: bool = True
    # The name that the type had at the last success, if nothing can have changed it since.
    known_name: str | None = None

    def build_creation(self, kind_index, name):
        creation = "CREATE " + TYPE_KINDS[self.index % len(TYPE_KINDS)][kind_index].format(name)
        unique_name = f"ranges_{self.index}_{random.getrandbits(64)}"
        return creation.replace("(subtype", f"(multirange_type_name = {unique_name}, subtype")

    def use_statement(self, history):
        *_, value, expected_text = TYPE_KINDS[self.index % len(TYPE_KINDS)]
        result = try_statement(self.connection, f"EXECUTE convert_value('{value}')")
        is_refused = getattr(result, "sqlstate", None) == "42704" and not self.must_succeed
        assert_true(is_refused or result == [(expected_text,)], f"session {self.index}: {result=} after {history}")
        if not is_refused:
            query = "SELECT parameter_types[1]::text FROM pg_prepared_statements WHERE name = 'convert_value'"
            self.must_succeed, self.known_name = True, run_statement(self.connection, query)[0][0]


@define_case(timeout_seconds=240)
def check_prepared_parameter_keeps_type_over_chain_of_moves(context):
    """Trigger: swaps, and moves of `reads` to forks, to branches with a repeated migration and to earlier branches.

    Between them each session's type may be renamed and its name reused, and the session may stay idle. A use gives the
    original value. It may give 42704 only if the type is from another migration and has a name that the session has
    not seen. Control: the endpoint and its server stay.
    """
    generator = random.Random(1)
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/empty")
    sessions = [Session(index, context.open_connection(database.reads_uri)) for index in range(40)]
    branch, type_names = "main", {"main": [f"amount_{session.index}_0" for session in sessions]}

    def run_migration(branch):
        """The types come in a random order, so an OID belongs to another one on each branch."""
        statements = []
        for session in generator.sample(sessions, len(sessions)):
            name, first_name = type_names[branch][session.index], f"amount_{session.index}_0"
            statements += [session.build_creation(0, name)] + [session.build_creation(1, first_name)] * (
                name != first_name
            )
        run_query(cluster.get_uri(f"shop/{branch}"), ";".join(statements))

    run_migration(branch)
    for session, name in zip(sessions, type_names[branch], strict=True):
        run_statement(session.connection, f"PREPARE convert_value({name}) AS SELECT $1::text")
        session.known_name = name
    for step_index, step in enumerate(CHAIN, 1):
        statements = []
        for session in generator.sample(sessions, 8):
            name, new_name = type_names[branch][session.index], f"amount_{session.index}_{step_index}"
            statements += [f"ALTER TYPE {name} RENAME TO {new_name}"]
            statements += [session.build_creation(1, name)] * (generator.random() < 0.7)
            type_names[branch][session.index], session.known_name = new_name, None
        run_query(cluster.get_uri(f"shop/{branch}"), ";".join(statements))
        for session in generator.sample(sessions, 20):
            session.use_statement(CHAIN[: step_index - 1])
        if not context.should_inject_fault:
            continue
        if step == "swap":
            cluster.require_command("swap", f"shop/{branch}")
            continue
        previous = branch
        branch = generator.choice(sorted(set(type_names) - {branch})) if step == "earlier" else f"step-{step_index}"
        if step != "earlier":
            type_names[branch] = list(type_names[previous])
            cluster.require_command(
                "branch", "create", f"shop/{branch}", "--from", previous if step == "fork" else "empty"
            )
        if step == "independent":
            run_migration(branch)
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", branch)
        # The command does not wait for idle sessions. One that moved after the next renaming would not find its name.
        wait_for_connection_moves(cluster, step_index * len(sessions))
        for session in sessions:
            session.must_succeed &= step == "fork" or session.known_name == type_names[branch][session.index]
    for session in sessions:
        session.use_statement(CHAIN)
    return f"{sum(session.must_succeed for session in sessions)} of {len(sessions)} statements work at the end"


@define_case(timeout_seconds=120)
def check_prepared_statement_without_its_type_fails_clearly_and_recovers(context):
    """Trigger: `reads` moves to a branch that lacks the parameters' types and has similar ones with their OIDs, and back.

    Control: it stays.
    """
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/earlier")
    cluster.require_command("swap", "shop")
    migration = "CREATE DOMAIN {} AS int CHECK (VALUE {} 0); CREATE TYPE {} AS ENUM ({})"
    run_query(database.writes_uri, migration.format("credit", ">", "priority", "'low', 'high'"))
    run_query(cluster.get_uri("shop/earlier"), migration.format("debit", "<", "rank", "'high', 'low'"))
    connection = context.open_connection(database.reads_uri)
    connection.execute("PREPARE add_credit(credit) AS SELECT $1 + 0; PREPARE is_high(priority) AS SELECT $1 > 'low'")

    def list_results():
        results = [try_statement(connection, f"EXECUTE {call}") for call in ("add_credit(-1)", "is_high('high')")]
        return [getattr(result, "sqlstate", result) for result in results]

    if context.should_inject_fault:
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "earlier")
        assert_equal("results without the types", list_results(), ["42704", "42704"])
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "main")
    assert_equal("results with the types", list_results(), ["23514", [(True,)]])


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
def check_prepared_parameter_of_idle_session_is_not_rounded_after_move(context):
    """Trigger: a session is idle while a field's scale grows, and `reads` then visits a branch with the old scale.

    Control: the session runs a statement after the change.
    """
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, creation = database.cluster, "CREATE TYPE price AS (rate numeric(12, 2))"
    cluster.require_command("branch", "create", "shop/other")
    run_query(database.writes_uri, "CREATE TABLE orders (id int)", creation)
    run_query(cluster.get_uri("shop/other"), creation)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("PREPARE convert_value(price) AS SELECT $1::text")
    run_query(database.writes_uri, "ALTER TYPE price ALTER ATTRIBUTE rate TYPE numeric(12, 4)")
    if not context.should_inject_fault:
        client.require_query("SELECT 1")
    results = []
    for branch in ("other", "main"):
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", branch)
        results += convert_value(client, "(1.2345)")
    assert_true(results[0] in ("E:42704", "(1.2345)") and results[1] == "(1.2345)", f"on other and main: {results=}")


@define_case(timeout_seconds=90)
def check_prepared_parameter_keeps_changed_enum_in_session_that_rolls_back(context):
    """Trigger: an enum gets a label and a new name, and a session that uses it ends its transactions with ROLLBACK, as
    connection pools do. `reads` then moves to a fork that has the same type.

    Control: the session ends them with COMMIT.
    """
    database = Database(context, "CREATE TYPE status AS ENUM ('open')", cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("PREPARE convert_value(status) AS SELECT $1::text")
    run_query(database.writes_uri, "ALTER TYPE status ADD VALUE 'paid'", "ALTER TYPE status RENAME TO order_status")
    for _ in range(3):
        client.require_query("BEGIN")
        require_equal("the result before the move", convert_value(client, "paid"), ["paid"])
        client.require_query("ROLLBACK" if context.should_inject_fault else "COMMIT")
    database.cluster.require_command("branch", "create", "shop/restored")
    database.cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "restored")
    assert_equal("the result after the move", convert_value(client, "paid"), ["paid"])


@define_case(timeout_seconds=90)
def check_prepared_parameter_is_not_rounded_by_sibling_type_with_same_oid(context):
    """Trigger: `reads` moves to a sibling branch whose own type has the same name and OID, and a smaller scale.

    Control: the scales are equal.
    """
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, type_ids = database.cluster, []
    for branch, scale in (("first", 4), ("second", 2 if context.should_inject_fault else 4)):
        cluster.require_command("branch", "create", f"shop/{branch}")
        creation = f"CREATE DOMAIN price AS numeric(12, {scale})"
        type_ids += run_query(cluster.get_uri(f"shop/{branch}"), creation, "SELECT 'price'::regtype::oid")
    require_equal("the OID on the second branch", type_ids[1], type_ids[0])
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "first")
    client = open_wire_client(context, database.reads_uri)
    client.require_query("PREPARE convert_value(price) AS SELECT $1::text")
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "second")
    expected = ["E:42704" if context.should_inject_fault else "1.2345"]
    assert_equal("the result after the move", convert_value(client, "1.2345"), expected)


@define_case(timeout_seconds=90)
def check_prepared_parameter_of_hung_backend_is_not_rounded_after_move(context):
    """Trigger: a field's scale grows while the session's backend is paused, so it cannot describe its types at a move.

    A statement whose type is older than the fork must still work. Control: the backend is not paused.
    """
    database = Database(context, "CREATE TYPE pair AS (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    cluster, creation = database.cluster, "CREATE TYPE price AS (rate numeric(12, 2))"
    cluster.require_command("branch", "create", "shop/other")
    run_query(database.writes_uri, "CREATE TABLE orders (id int)", creation)
    run_query(cluster.get_uri("shop/other"), creation)
    client = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    client.require_query("PREPARE convert_value(price) AS SELECT $1::text", "PREPARE get_id(pair) AS SELECT ($1).id")
    backend_pid = int(list_rows(client.run_query("SELECT pg_backend_pid()"))[0])
    run_query(database.writes_uri, "ALTER TYPE price ALTER ATTRIBUTE rate TYPE numeric(12, 4)")
    if context.should_inject_fault:
        os.kill(backend_pid, signal.SIGSTOP)
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "other")
    results = convert_value(client, "(1.2345)") + list_rows(client.run_query("EXECUTE get_id('(1)')"))
    assert_equal("the results after the move", results, ["E:42704", "1"])


@define_case(timeout_seconds=90)
def check_prepared_row_parameter_survives_restore_of_dropped_column(context):
    """Trigger: a parameter has a table's row type, a column is dropped, and `reads` moves to a branch that has it.

    Control: no column is dropped.
    """
    database = Database(context, "CREATE TABLE orders (id int, price int)", cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("PREPARE convert_value(orders[]) AS SELECT $1::text")
    database.cluster.require_command("branch", "create", "shop/restored")
    if context.should_inject_fault:
        run_query(database.writes_uri, "ALTER TABLE orders DROP COLUMN price")
    database.cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "restored")
    assert_equal("the result after the move", convert_value(client, '{"(1,2)"}'), ['{"(1,2)"}'])


def convert_after_move_to_earlier_fork(context, list_paused_processes):
    """A field's scale grows while a session is idle, some processes hang, and `reads` moves to an earlier fork."""
    database = Database(context, "CREATE TYPE price AS (rate numeric(12, 2))", cluster_flags=FAST_STORAGE_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/other")
    client = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    client.require_query("PREPARE convert_value(price) AS SELECT $1::text")
    backend = psutil.Process(int(list_rows(client.run_query("SELECT pg_backend_pid()"))[0]))
    run_query(database.writes_uri, "ALTER TYPE price ALTER ATTRIBUTE rate TYPE numeric(12, 4)")
    with pause_processes(list_paused_processes(backend) if context.should_inject_fault else []):
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "other")
        return convert_value(client, "(1.2345)")


@define_case(timeout_seconds=120)
def check_prepared_parameter_is_not_rounded_after_lost_backend_and_move(context):
    """Trigger: the session's backend hangs. Control: it answers."""
    assert_equal("results", convert_after_move_to_earlier_fork(context, lambda backend: [backend]), ["E:42704"])


@define_case(timeout_seconds=120)
def check_prepared_parameter_is_not_rounded_after_lost_server_and_move(context):
    """Trigger: the session's backend and its postmaster hang. Control: they answer."""
    results = convert_after_move_to_earlier_fork(context, lambda backend: [backend, backend.parent()])
    assert_true(results in (["E:42704"], ["FATAL:57P01", "closed"]), f"the statement was not refused: {results=}")
