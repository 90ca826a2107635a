"""`branch diff`, with `pg_dump` as its oracle."""

import random
import subprocess

from reproductions.harness import assert_equal, assert_true, define_case, run_query, run_statement, wait_until
from reproductions.support.access import create_token, create_token_branch
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.stock import get_program_path

SCHEMA = """CREATE ROLE app; CREATE TYPE mood AS ENUM ('good'); CREATE TYPE pair AS (x int); CREATE DOMAIN price AS int;
    CREATE TABLE orders (id serial PRIMARY KEY, note text, total price); CREATE VIEW ids AS SELECT id FROM orders;
    CREATE TABLE events (day int) PARTITION BY LIST (day); CREATE TABLE monday (day int);
    CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; CREATE PUBLICATION feed"""
# A statement, its reversal, and a part of the name of an object that it changes.
CHANGES = [
    ('ALTER TABLE orders ADD "a é" int', 'ALTER TABLE orders DROP "a é"', 'public.orders."a é"'),
    ("ALTER TABLE orders ALTER note SET NOT NULL", "ALTER TABLE orders ALTER note DROP NOT NULL", "orders.note"),
    ("ALTER TABLE orders ALTER total SET DEFAULT 1", "ALTER TABLE orders ALTER total DROP DEFAULT", "orders.total"),
    ("ALTER TABLE orders ADD CONSTRAINT paid CHECK (total > 0)", "ALTER TABLE orders DROP CONSTRAINT paid", "paid"),
    ("CREATE INDEX by_note ON orders (lower(note))", "DROP INDEX by_note", "by_note"),
    ("CREATE OR REPLACE VIEW ids AS SELECT 1 AS id", "CREATE OR REPLACE VIEW ids AS SELECT id FROM orders", "ids"),
    ("ALTER SEQUENCE orders_id_seq CACHE 5", "ALTER SEQUENCE orders_id_seq CACHE 1", "orders_id_seq"),
    ("ALTER TYPE mood RENAME VALUE 'good' TO 'bad'", "ALTER TYPE mood RENAME VALUE 'bad' TO 'good'", "mood"),
    ("ALTER TYPE pair ADD ATTRIBUTE y int", "ALTER TYPE pair DROP ATTRIBUTE y", "pair.y"),
    ("ALTER DOMAIN price SET NOT NULL", "ALTER DOMAIN price DROP NOT NULL", "price"),
    (
        "ALTER TABLE events ATTACH PARTITION monday FOR VALUES IN (1)",
        "ALTER TABLE events DETACH PARTITION monday",
        "monday",
    ),
    ("REVOKE ALL ON FUNCTION keep_row FROM PUBLIC", "GRANT ALL ON FUNCTION keep_row TO PUBLIC", "keep_row"),
    ("GRANT SELECT (id) ON orders TO app", "REVOKE SELECT (id) ON orders FROM app", "orders.id"),
    ("COMMENT ON TABLE events IS 'log'", "COMMENT ON TABLE events IS NULL", "events"),
    ("CREATE POLICY own ON orders USING (id > 0)", "DROP POLICY own ON orders", "own"),
    ("CREATE TRIGGER kept BEFORE INSERT ON orders EXECUTE FUNCTION keep_row()", "DROP TRIGGER kept ON orders", "kept"),
    ("CREATE EXTENSION citext", "DROP EXTENSION citext", "citext"),
    ("CREATE SCHEMA old", "DROP SCHEMA old", "old"),
    ("ALTER PUBLICATION feed ADD TABLE orders", "ALTER PUBLICATION feed DROP TABLE orders", "feed"),
    (
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO app",
        "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM app",
        "tables",
    ),
]


def dump_schema(uri):
    return subprocess.check_output([get_program_path("pg_dump"), "--schema-only", "--restrict-key=test", uri])


@define_case(timeout_seconds=240)
def check_schema_diff_agrees_with_pg_dump(context):
    """Two branches apply and reverse the same changes in different seeded orders, so their OIDs differ."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    main_uri = cluster.create_database("shop")
    run_query(main_uri, SCHEMA)
    cluster.require_command("branch", "create", "shop/a")
    uri, generator = cluster.get_uri("shop/a"), random.Random(1)

    def list_changed_names(*flags):
        names = [change["name"] for change in cluster.require_command(*flags, "branch", "diff", "shop/a")["changes"]]
        assert_equal(f"pg_dump differs, with names={names}", dump_schema(uri) != dump_schema(main_uri), bool(names))
        return names

    for index in (0, 1):
        changes = generator.sample(CHANGES, len(CHANGES))
        for group in (changes[start : start + 5] for start in range(0, len(changes), 5)):
            run_query(uri, *(change[index] for change in group))
            names = list_changed_names()
            assert_equal("missed", [part for *_, part in group if not any(part in name for name in names)], [])
            assert_equal("unchanged", [name for name in names if not any(part in name for *_, part in group)], [])
            run_query(main_uri, *(change[index] for change in reversed(group)))
        assert_equal("changes between equal schemas", list_changed_names(), [])

    # A reversed change, a token's login, a temporary table and an uncommitted migration are no differences.
    run_query(uri, *(statement for change in CHANGES for statement in change[:2]))
    token = create_token(cluster, "ci", "branches", "--max-branches", "1")
    assert_equal("changes after the reversals", list_changed_names(*token), [])
    create_token_branch(cluster, token, "shop/owned")
    connection = context.open_connection(main_uri)
    run_statement(connection, "CREATE TEMP TABLE work (id serial PRIMARY KEY)")
    run_statement(connection, "BEGIN; DROP TABLE orders CASCADE")
    assert_equal("a token's changes", cluster.require_command(*token, "branch", "diff", "shop/owned")["changes"], [])
    run_query(uri, "CREATE DATABASE sales", "ALTER ROLE app LOGIN")
    changes = cluster.require_command("branch", "diff", "shop/owned", "shop/a")["changes"]
    summary = [(change["name"], change["after"]) for change in changes if change["database"] is None]
    assert_equal("shared objects", summary, [("app", "NOLOGIN"), ("sales", None)])
    branch_names = [branch["name"] for branch in cluster.require_command("branch", "list", "shop")]
    assert_equal("branches", branch_names, ["main", "a", "owned"])

    def count_servers():
        nodes = cluster.get_registered_nodes().values()
        return sum(node["assignment_count"] for node in nodes if node["role"] == "compute-agent")

    assert_true(wait_until(lambda: count_servers() == 3, 30), "a comparison has left a server")


OPTIONS_SCHEMA = """CREATE ROLE app; CREATE EXTENSION dblink; CREATE EXTENSION postgres_fdw;
    CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw; CREATE TABLE orders (id int NOT NULL, note text NOT NULL);
    CREATE INDEX by_note ON orders (lower(note)); CREATE TABLE carts (id int); CREATE TABLE old_carts () INHERITS (carts);
    CREATE TABLE events (day int NOT NULL) PARTITION BY LIST (day); CREATE TABLE monday PARTITION OF events (PRIMARY KEY (day)) DEFAULT;
    ALTER TABLE ONLY events ADD PRIMARY KEY (day); CREATE TYPE span AS RANGE (SUBTYPE = text);
    CREATE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int); CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int);
    CREATE SCHEMA jobs; ALTER EXTENSION dblink ADD SCHEMA jobs; CREATE SEQUENCE numbers; CREATE FUNCTION one() RETURNS int RETURN 1;
    CREATE ROLE lead; CREATE TABLE notes (); GRANT SELECT ON notes TO lead WITH GRANT OPTION; GRANT SELECT ON notes TO app;
    CREATE TABLE bills (id int NOT NULL); CREATE TABLE old_bills () INHERITS (bills); CREATE OPERATOR FAMILY loose USING btree"""
# A statement, and a part of the name of an object that it changes.
OPTION_CHANGES = [
    ("ALTER ROLE ALL SET work_mem = '9MB'", "postgres"),
    ("ALTER DATABASE template1 CONNECTION LIMIT 50", "template1"),
    ("GRANT SET ON PARAMETER log_statement TO app", "log_statement"),
    ("GRANT EXECUTE ON FUNCTION dblink_connect_u(text) TO app", "dblink_connect_u"),
    ("GRANT SELECT (rolpassword) ON pg_authid TO app", "rolpassword"),
    ("REVOKE USAGE ON TYPE carts FROM PUBLIC", "public.carts"),
    ("ALTER SERVER archive VERSION '18'", "archive"),
    ("ALTER INDEX by_note ALTER 1 SET STATISTICS 500", "by_note"),
    ("ALTER TABLE orders ALTER CONSTRAINT orders_id_not_null NO INHERIT", "orders_id_not_null"),
    ("COMMENT ON CONSTRAINT orders_note_not_null ON orders IS 'required'", "orders_note_not_null"),
    ("ALTER TABLE old_carts NO INHERIT carts; ALTER TABLE old_carts INHERIT carts", "old_carts.id"),
    ("ALTER INDEX events_pkey ATTACH PARTITION monday_pkey", "events_pkey"),
    ('DROP TYPE span; CREATE TYPE span AS RANGE (SUBTYPE = text, COLLATION = "C")', "span"),
    ("CREATE OR REPLACE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int, PARALLEL = SAFE)", "total"),
    ("ALTER OPERATOR === (int, int) SET (HASHES)", "==="),
    ("GRANT ALL ON SCHEMA jobs TO app", "jobs"),
    ("GRANT USAGE ON FOREIGN DATA WRAPPER postgres_fdw TO app", "postgres_fdw"),
    ("REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC", "plpgsql"),
    ("REVOKE SELECT ON information_schema.tables FROM PUBLIC", "information_schema.tables"),
    ("GRANT CREATE ON SCHEMA pg_catalog TO app", "pg_catalog"),
    ("GRANT SELECT (ctid) ON carts TO app", "carts.ctid"),
    ("GRANT SELECT (last_value) ON numbers TO app", "numbers.last_value"),
    ("SET ROLE lead; GRANT SELECT ON notes TO app; RESET ROLE", "public.notes"),
    ("ALTER FUNCTION one DEPENDS ON EXTENSION dblink", "public.one"),
    ("ALTER TABLE old_bills ALTER id SET NOT NULL", "old_bills"),
    ("ALTER OPERATOR FAMILY loose USING btree ADD OPERATOR 1 < (int, int)", "loose"),
    ("CREATE TEXT SEARCH TEMPLATE plain (LEXIZE = dsimple_lexize)", "plain"),
]


@define_case(timeout_seconds=180)
def check_schema_diff_reports_rare_options(context):
    """Both branches create the same objects, with different OIDs. Trigger: only one changes them. Control: both do."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    main_uri = cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/a")
    uri, statements = cluster.get_uri("shop/a"), [statement for statement, _ in OPTION_CHANGES]
    run_query(uri, "CREATE TABLE work (); DROP TABLE work", OPTIONS_SCHEMA, *statements, "VACUUM (FULL, ANALYZE)")
    run_query(main_uri, OPTIONS_SCHEMA, *([] if context.should_inject_fault else statements))
    changes = cluster.require_command("branch", "diff", "shop/a")["changes"]
    if not context.should_inject_fault:
        assert_equal("changes", changes, [])
        return
    names = [change["name"] for change in changes if change["before"] != change["after"]]
    assert_equal("missed", [part for _, part in OPTION_CHANGES if not any(part in name for name in names)], [])
