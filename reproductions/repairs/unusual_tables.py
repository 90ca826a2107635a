"""Restores of tables with unusual parents, keys and types. The oracle is stock pg_dump, and the catalogs that it omits."""

import difflib

from psycopg.conninfo import make_conninfo

from reproductions.harness import assert_equal, define_case
from reproductions.repairs.tables import start_shop
from reproductions.restore.tables import dump_database, restore_table
from reproductions.support.reversals import commit_mistake

EVENTS = """CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds VALUES (1), (2);
    CREATE TABLE events (id int, kind int) PARTITION BY LIST (id)"""
PARTITION = "CREATE TABLE orders PARTITION OF events FOR VALUES IN (1); INSERT INTO events VALUES (1, 1)"
KEEP_ROW = "CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"
# Each creates the table `orders`.
SCHEMAS = {
    "unvalidated_parent_key": f"""{EVENTS}; {PARTITION}; INSERT INTO events VALUES (1, 9);
        ALTER TABLE events ADD FOREIGN KEY (kind) REFERENCES kinds NOT VALID""",
    "deferred_parent_keys": f"""{EVENTS}; {PARTITION}; ALTER TABLE events ADD FOREIGN KEY (id) REFERENCES kinds NOT ENFORCED,
        ADD FOREIGN KEY (kind) REFERENCES kinds MATCH FULL ON DELETE SET NULL (kind) DEFERRABLE INITIALLY DEFERRED""",
    "equal_keys": f"""{EVENTS}; {PARTITION}; ALTER TABLE events ADD FOREIGN KEY (kind) REFERENCES kinds;
        ALTER TABLE orders ADD CONSTRAINT own_key FOREIGN KEY (id) REFERENCES kinds""",
    "default_partition": f"""{EVENTS}; CREATE TABLE others PARTITION OF events FOR VALUES IN (2, NULL);
        CREATE TABLE orders PARTITION OF events DEFAULT; INSERT INTO events VALUES (1, 1), (2, 2)""",
    "subpartitions": f"""{EVENTS}; ALTER TABLE events ADD PRIMARY KEY (id); CREATE INDEX ON events (kind);
        CREATE TABLE orders PARTITION OF events DEFAULT PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF orders DEFAULT;
        INSERT INTO events VALUES (1, 1)""",
    "hash_partition": """CREATE TABLE events (id int PRIMARY KEY) PARTITION BY HASH (id);
        CREATE TABLE orders PARTITION OF events FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO events VALUES (1)""",
    "expression_bounds": """CREATE EXTENSION citext; CREATE TABLE events (name citext, day timestamptz)
        PARTITION BY RANGE (name, (day AT TIME ZONE 'UTC')); INSERT INTO events SELECT WHERE false;
        CREATE TABLE orders PARTITION OF events FOR VALUES FROM ('a', '2020-01-01') TO ('c', MAXVALUE);
        INSERT INTO events VALUES ('B', now())""",
    "referenced_partition": f"""{EVENTS}; ALTER TABLE events ADD PRIMARY KEY (id); {PARTITION};
        CREATE TABLE notes (id int REFERENCES events); INSERT INTO notes VALUES (1)""",
    "self_referencing_partition": f"""{EVENTS}; ALTER TABLE events ADD PRIMARY KEY (id); {PARTITION};
        ALTER TABLE events ADD FOREIGN KEY (kind) REFERENCES events""",
    "diamond": """CREATE TABLE orders (id serial PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED CHECK (twice > 0));
        CREATE TABLE tags (tag text NOT NULL DEFAULT 'a'); CREATE TABLE west (id int, CHECK (id < 9) NO INHERIT) INHERITS (orders);
        CREATE TABLE east (extra int) INHERITS (tags, orders); CREATE TABLE middle () INHERITS (west, east);
        ALTER TABLE ONLY east ALTER id DROP DEFAULT; ALTER TABLE orders ADD note text, ADD CHECK (id > 1) NOT VALID;
        INSERT INTO middle (id) VALUES (2)""",
    "identity_parent": """CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (INCREMENT -1), former int);
        CREATE TABLE returns () INHERITS (orders); ALTER TABLE orders DROP former; INSERT INTO orders DEFAULT VALUES""",
    "typed_table": """CREATE TYPE span AS RANGE (SUBTYPE = float8); CREATE DOMAIN code text COLLATE "C" NOT NULL;
        CREATE TYPE item AS (former int, spans span_multirange, codes code[]); ALTER TYPE item DROP ATTRIBUTE former;
        CREATE TABLE orders OF item; INSERT INTO orders VALUES ('{[1,2)}', '{a}')""",
    "no_columns": "CREATE TABLE orders (); INSERT INTO orders DEFAULT VALUES",
    "private_function": """CREATE TABLE orders (id int); INSERT INTO orders VALUES (1);
        CREATE FUNCTION get_id(orders) RETURNS int IMMUTABLE RETURN $1.id; REVOKE ALL ON FUNCTION get_id FROM PUBLIC;
        CREATE FUNCTION get_next(orders) RETURNS int IMMUTABLE RETURN get_id($1) + 1; COMMENT ON FUNCTION get_next IS 'next';
        CREATE INDEX ON orders (get_next(orders)); ALTER TABLE orders ADD CHECK (get_id(orders) > 0)""",
    "disabled_key_triggers": f"""{EVENTS}; CREATE TABLE orders (kind int REFERENCES kinds); {KEEP_ROW};
        CREATE TRIGGER kept BEFORE INSERT ON orders EXECUTE FUNCTION keep_row(); ALTER TABLE orders DISABLE TRIGGER ALL""",
    "unvalidated_parent_not_null": f"""{EVENTS}; {PARTITION}; INSERT INTO events VALUES (1, NULL);
        ALTER TABLE events ADD NOT NULL kind NOT VALID, ADD CHECK (id > 5) NOT VALID, ADD CHECK (id > 6) NOT ENFORCED""",
    "disabled_parent_trigger": f"""{EVENTS}; {PARTITION}; {KEEP_ROW};
        CREATE TRIGGER kept BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION keep_row(); ALTER TABLE orders DISABLE TRIGGER kept""",
}
LIST_KEY_STATES = """SELECT DISTINCT format('%s %s %s %s %s', conrelid::regclass, pg_get_constraintdef(c.oid), convalidated, tgfoid::regproc, tgenabled)
    FROM pg_constraint c LEFT JOIN pg_trigger ON tgconstraint = c.oid WHERE contype = 'f' ORDER BY 1"""


def describe_database(shop):
    return dump_database(shop) + [row[0] for row in shop.run_writes(LIST_KEY_STATES)]


@define_case(timeout_seconds=600)
def check_unusual_tables_are_restored_exactly(context):
    """Trigger: each table is dropped and restored. Control: it stays, and a copy of it is restored and dropped."""
    shop, problems = start_shop(context, "SELECT"), {}
    for database, schema in SCHEMAS.items():
        shop.run_writes(f"CREATE DATABASE {database}")
        shop.writes_uri = make_conninfo(shop.writes_uri, dbname=database)
        shop.run_writes(schema)
        expected = describe_database(shop)
        if context.should_inject_fault:
            result = restore_table(shop, commit_mistake(context, shop, "DROP TABLE orders CASCADE"), database=database)
        else:
            xid = commit_mistake(context, shop, "COMMENT ON TABLE orders IS NULL")
            result = restore_table(shop, xid, "--as=old_orders", database=database)
            shop.run_writes("DROP TABLE IF EXISTS old_orders CASCADE")
        if result.exit_code != 0 or context.should_inject_fault and result.value["warnings"]:
            problems[database] = f"{result} {result.value}"
        elif differences := list(difflib.unified_diff(expected, describe_database(shop), n=0)):
            problems[database] = differences[2:8]
    assert_equal("problems", problems, {})
