"""A replaced server replies only while its catalogs are current, and routine work on the new server leaves them current."""

import random
import signal
import subprocess

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    send_signal,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.sessions import CREATE_ITEMS, WAIT_FUNCTION, Database, wait_for_backends
from reproductions.support.stock import require_program, start_program
from reproductions.support.wire import SYNC, encode_query, encode_statement, list_rows, open_wire_client

CREATE_ROLES = "CREATE ROLE manager; CREATE ROLE clerk IN ROLE manager; ALTER FUNCTION wait_for_file SECURITY DEFINER"
ROUTINE_STATEMENTS = (
    "INSERT INTO staging SELECT generate_series(1, 1000)",
    "ANALYZE",
    "VACUUM (ANALYZE) items",
    "VACUUM (ANALYZE, FREEZE) staging",
    "TRUNCATE staging RESTART IDENTITY",
    "CREATE TEMPORARY TABLE batch (id serial PRIMARY KEY, note text NOT NULL DEFAULT ''); ANALYZE batch",
    "CREATE INDEX ON batch (note); ALTER TABLE batch ADD total int",
    "DROP TABLE batch",
    "CREATE TEMPORARY TABLE totals ON COMMIT DROP AS TABLE items",
    "SELECT * INTO TEMPORARY totals FROM items",
    "CREATE TEMPORARY TABLE new_events (LIKE events INCLUDING ALL)",
    "DISCARD ALL",
    "INSERT INTO staging VALUES (-1); CHECKPOINT; DISCARD PLANS; DISCARD SEQUENCES",
    "SELECT lo_from_bytea(0, 'invoice')",
    "BEGIN; INSERT INTO staging VALUES (0); PREPARE TRANSACTION 'order'",
    "COMMIT PREPARED 'order'",
)


def start_requests(context, database, uri, queries, encode_request=encode_query, settings=()):
    """Return a client for each query, and the file that lets them continue. A query's `{}` is 1 once that file exists."""
    path = database.cluster.directory / "continue"
    path.unlink(missing_ok=True)
    clients = [open_wire_client(context, uri, timeout_seconds=60) for _ in queries]
    for client, query in zip(clients, queries, strict=True):
        client.require_query(*settings)
        client.send_messages(encode_request(query.format(f"wait_for_file('{path}')")))
    wait_for_backends(database, "wait_event = 'PgSleep'", len(clients))
    return clients, path


@define_case(timeout_seconds=150)
def check_reports_and_dump_span_swaps_beside_routine_work(context):
    """Trigger: two swaps, each followed by autovacuum's ANALYZE and by ROUTINE_STATEMENTS. Control: no swap."""
    database = Database(
        context,
        WAIT_FUNCTION,
        CREATE_ITEMS,
        "CREATE TABLE staging (id serial PRIMARY KEY); CREATE TABLE events (id int, kind text)",
        "CREATE STATISTICS ON id, kind FROM events; COMMENT ON COLUMN events.id IS 'key'",
        "CREATE TABLE archive AS SELECT repeat('x', 1000) FROM generate_series(1, 1000)",
        cluster_flags=FAST_STORAGE_FLAGS,
        database_flags=("--set", "autovacuum_naptime=1"),
    )
    queries = [
        "SELECT sum(id * {}) FROM items",
        "COPY (SELECT id * {} FROM items) TO STDOUT",
        "SELECT to_regclass(repeat('items', {})), format_type(23, NULL)",
        "SELECT 1 / (id - {}) FROM items",
    ]
    client = open_wire_client(context, database.reads_uri)
    expected = [client.exchange_messages(encode_statement(query.format(1)) + SYNC) for query in queries]
    # Without a swap, the dump's lock would block `TRUNCATE staging`.
    exclusion_flags = () if context.should_inject_fault else ("--exclude-table=staging*",)
    dump_arguments = ("--restrict-key=test", *exclusion_flags, database.reads_uri)
    expected_dump = require_program("pg_dump", *dump_arguments)

    # The dump blocks in the first table's rows until its output is read.
    dump = start_program(context, "pg_dump", *dump_arguments, stdout=subprocess.PIPE, text=True)
    wait_for_backends(database, "query LIKE 'COPY public.archive%' AND xact_start IS NOT NULL", 1)
    clients, path = start_requests(
        context, database, database.reads_uri, queries, lambda query: encode_statement(query) + SYNC
    )
    count_query = "SELECT pg_stat_get_autoanalyze_count('events'::regclass)"
    for _ in range(2):
        database.require_swap()
        previous_count = run_query(database.writes_uri, count_query)
        run_query(database.writes_uri, "INSERT INTO events SELECT id, md5(id::text) FROM generate_series(1, 1000) id")
        is_analyzed = wait_until(lambda count=previous_count: run_query(database.writes_uri, count_query) != count, 60)
        require_condition(is_analyzed, "autovacuum has not analyzed the table events after 60 s")
        run_query(database.writes_uri, *ROUTINE_STATEMENTS)
    path.touch()
    assert_equal("responses of the reports", [client.receive_responses() for client in clients], expected)
    assert_true(dump.communicate(timeout=60)[0] == expected_dump, f"the dump differs, with exit code {dump.returncode}")


@define_case(timeout_seconds=240)
def check_reply_is_refused_after_ddl_beside_routine_work(context):
    """Trigger: a swap and then each kind of DDL, in one transaction with routine work in a random order. Control: no swap."""
    schema = f"""{CREATE_ROLES}; CREATE TYPE status AS ENUM ('open'); CREATE SEQUENCE numbers;
        CREATE TABLE orders (id int); CREATE TABLE dropped (); CREATE TABLE staging ()"""
    database = Database(context, WAIT_FUNCTION, schema, cluster_flags=FAST_STORAGE_FLAGS)
    temporary_table = "CREATE TEMPORARY TABLE batch (id int)"
    changes = [
        ("CREATE TABLE created ()", temporary_table, "COMMIT"),
        ("DROP TABLE dropped", temporary_table, "COMMIT"),
        ("ALTER TYPE status ADD VALUE 'paid'", temporary_table, "COMMIT"),
        ("ALTER SEQUENCE numbers OWNED BY orders.id", temporary_table, "COMMIT"),
        ("CREATE TABLE copied (LIKE orders INCLUDING ALL)", temporary_table, "COMMIT"),
        ("COMMENT ON TYPE status IS 'state'", temporary_table, "COMMIT"),
        ("DO 'BEGIN GRANT SELECT ON orders TO clerk; END'", "ANALYZE orders", "COMMIT"),
        ("ALTER TABLE orders ENABLE ROW LEVEL SECURITY", "TRUNCATE staging", "COMMIT"),
        ("UPDATE pg_class SET relacl = NULL WHERE relname = 'orders'", "ANALYZE staging", "COMMIT"),
        ("REVOKE manager FROM clerk", "ANALYZE orders", "PREPARE TRANSACTION 'change'", "COMMIT PREPARED 'change'"),
    ]
    generator = random.Random(1)
    for change, routine_work, *endings in changes:
        (client,), path = start_requests(context, database, database.reads_uri, ["SELECT {}"])
        database.require_swap()
        run_query(database.writes_uri, "BEGIN", *generator.sample([change, routine_work], 2), *endings)
        path.touch()
        expected = "E:40001" if context.should_inject_fault else "D:1"
        assert_equal(f"first response after {change=}", client.receive_responses()[0], expected)


def run_report_across_swap(context, database, query, statement):
    """Return the first response to query, which continues after a swap and after statement on the new server."""
    (client,), path = start_requests(context, database, database.reads_uri, [query])
    database.require_swap()
    run_query(database.writes_uri, statement)
    path.touch()
    return client.receive_responses()[0]


@define_case(timeout_seconds=90)
def check_revoked_large_object_privilege_is_not_reported_after_swap(context):
    """Trigger: a swap before a REVOKE that invalidates no cache. Control: no swap."""
    schema = "CREATE ROLE clerk; SELECT lo_create(77); GRANT ALL ON LARGE OBJECT 77 TO clerk"
    database = Database(context, WAIT_FUNCTION, schema, cluster_flags=FAST_STORAGE_FLAGS)
    query = "SELECT has_largeobject_privilege('clerk', 76 + {}, 'UPDATE')"
    response = run_report_across_swap(context, database, query, "REVOKE ALL ON LARGE OBJECT 77 FROM clerk")
    assert_equal("first response", response, "E:40001" if context.should_inject_fault else "D:f")


@define_case(timeout_seconds=90)
def check_deleted_large_object_is_not_reported_after_swap(context):
    """Trigger: a swap before lo_create and lo_unlink, which leave the catalog lease valid. Control: no swap."""
    database = Database(context, WAIT_FUNCTION, "SELECT lo_create(77)", cluster_flags=FAST_STORAGE_FLAGS)
    responses = {
        "SELECT has_largeobject_privilege(76 + {}, 'UPDATE') IS NULL": "D:t",
        "SELECT has_largeobject_privilege(user, 77 + {}, 'UPDATE')": "D:t",
        "SELECT pg_describe_object('pg_largeobject'::regclass, 76 + {}, 0) IS NULL": "D:t",
        "SELECT pg_get_object_address('large object', ARRAY[(76 + {})::text], ARRAY[]::text[])": "E:42704",
    }
    clients, path = start_requests(context, database, database.reads_uri, list(responses))
    database.require_swap()
    run_query(database.writes_uri, "SELECT lo_unlink(77), lo_create(78)")
    path.touch()
    expected = ["E:40001"] * len(responses) if context.should_inject_fault else list(responses.values())
    assert_equal("first responses", [client.receive_responses()[0] for client in clients], expected)


@define_case(timeout_seconds=120)
def check_reply_is_refused_after_routine_work_that_resembles_ddl(context):
    """Trigger: a swap before each commit whose invalidation messages DDL could have sent. Control: no swap."""
    # An index over a row that its transaction has updated gets `indcheckxmin`, which TRUNCATE clears.
    schema = """CREATE MATERIALIZED VIEW totals AS SELECT 1 AS id; CREATE UNIQUE INDEX ON totals (id);
        CREATE TABLE staging AS SELECT 1 AS id; UPDATE staging SET id = 2; CREATE INDEX ON staging (id)"""
    database = Database(context, WAIT_FUNCTION, schema, cluster_flags=FAST_STORAGE_FLAGS)
    expected = "E:40001" if context.should_inject_fault else "D:1"
    for statement in (
        "REFRESH MATERIALIZED VIEW CONCURRENTLY totals",
        "CREATE TEMPORARY TABLE batch AS SELECT 1; INSERT INTO staging TABLE batch; ANALYZE staging",
        "TRUNCATE staging",
    ):
        response = run_report_across_swap(context, database, "SELECT {}", statement)
        assert_equal(f"first response after {statement=}", response, expected)
    response = run_report_across_swap(context, database, "SELECT {}", "TRUNCATE staging")
    assert_equal("first response after a second TRUNCATE", response, "D:1")


def assert_no_reply_is_outdated(context, is_direct):
    """Each kind of reply would show that a role can still be set, after a REVOKE on the new server. No error is logged."""
    # A volatile function would be refused earlier, for its new snapshot.
    function = """CREATE FUNCTION get_role(int) RETURNS text STABLE SET role = manager LANGUAGE plpgsql
        AS 'BEGIN RETURN user; END'"""
    database = Database(context, WAIT_FUNCTION, CREATE_ROLES, function, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, compute = database.cluster, database.cluster.get_compute("shop/main")
    queries = [
        "SELECT get_role({})",
        "COPY (SELECT get_role({})) TO STDOUT",
        "SELECT get_role({})::int",
        "DO $$ DECLARE name text; BEGIN SELECT get_role({}) INTO name; RAISE NOTICE '%', name; END $$",
        "DO $$ BEGIN PERFORM set_config('role', repeat('manager', {}), false); END $$",
    ]
    # The last two cache the catalogs' pages.
    settings = [
        "SET log_min_messages = panic",
        "SET SESSION AUTHORIZATION clerk",
        queries[3].format(1),
        "SELECT repeat('1', 1)::int",
    ]
    uri = compute["direct_uri"] if is_direct else database.reads_uri
    clients, path = start_requests(context, database, uri, queries, settings=settings)
    if not is_direct:
        database.require_swap()
    elif context.should_inject_fault:
        send_signal(cluster.list_processes(compute["node"])[:1], signal.SIGSTOP)
        cluster.wait_for_compute("shop/main", compute["pid"])
    run_query(database.writes_uri, "REVOKE manager FROM clerk")
    path.touch()
    refusal = ["FATAL:57P01", "closed"] if is_direct else ["E:40001", "Z:I"]
    for client, query in zip(clients, queries, strict=True):
        # A notice would end the list early. `CopyOutResponse` was buffered before the wait.
        responses = [response for response in client.receive_responses(b"NZ") if response != "H"]
        assert_equal(
            f"responses to {query=}", responses, refusal if context.should_inject_fault else ["E:42501", "Z:I"]
        )
        if not is_direct:
            assert_equal(f"role after {query=}", list_rows(client.run_query("SELECT user")), ["clerk"])


@define_case(timeout_seconds=120)
def check_no_reply_is_outdated_after_swap(context):
    """Trigger: a swap during requests on `reads`. Control: no swap."""
    assert_no_reply_is_outdated(context, is_direct=False)


@define_case(timeout_seconds=200)
def check_no_direct_reply_is_outdated_after_failover(context):
    """Trigger: the compute agent is paused, and its server is replaced, during direct requests. Control: no pause."""
    assert_no_reply_is_outdated(context, is_direct=True)
