"""Seeded table trees, column types, owners and settings, compared by their stored bytes with a copy from before the mistake."""

import random

from reproductions.harness import assert_equal, define_case, run_statement
from reproductions.restore import random_reversals
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.reversals import commit_mistake, run_reversal
from reproductions.support.shop import Shop

DOCUMENT = """'<?xml version="1.0" encoding="UTF-8"?><a/>'"""
VALUES_BY_TYPE = {
    **random_reversals.VALUES_BY_TYPE,
    "xml": [DOCUMENT, r"E'\n<a/>'", "'text <b/>'"],
    "xml[]": [f"ARRAY[{DOCUMENT}, NULL]", "'[0:0]={<a/>}'"],
    "document": [DOCUMENT, "'<a/>'"],
    "tsquery": ["'a & b'", "'!a | b:*'"],
    "hstore": ["'a=>NULL, b=>c'", "''"],
    "citext[]": ["'{A,a}'", "'{}'"],
    "seg": ["'1.5 .. 2.5'", "'3'"],
    "tstzrange": ["'[2001-02-03 04:05+08,)'", "'empty'"],
    "date": ["'2001-02-03'", "'0044-03-15 BC'"],
    "interval[]": ["""'{"-1 days +02:00","-1 years -2 days -03:00"}'""", "'{}'"],
    "float4[]": ["'{0.1234567,1e-30}'", "'{Infinity}'"],
}
VALUES_BY_SETTING = {
    "timezone": ["America/New_York", "Asia/Kathmandu"],
    "datestyle": ["SQL, DMY", "German"],
    "intervalstyle": ["sql_standard", "iso_8601"],
    "extra_float_digits": ["-3", "0"],
    "bytea_output": ["escape"],
    "shop.region": ["north", "it's south"],
}
TREES = {
    "plain": "",
    "partitioned": """PARTITION BY RANGE (id); CREATE TABLE low_items PARTITION OF items FOR VALUES FROM (0) TO (30);
        CREATE TABLE high_items PARTITION OF items DEFAULT PARTITION BY HASH (id);
        CREATE TABLE even_items PARTITION OF high_items FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE odd_items PARTITION OF high_items FOR VALUES WITH (MODULUS 2, REMAINDER 1)""",
    "inherited": "; CREATE TABLE old_items (note text DEFAULT 'a') INHERITS (items); CREATE TABLE oldest_items () INHERITS (old_items)",
}
COUNT_DIFFERENT_ROWS = """SELECT count(*) FROM (SELECT tableoid AS table_oid, * FROM items) live FULL JOIN saved_items USING (row_id)
    WHERE record_image_eq(live, saved_items) IS NOT TRUE"""


def assign_settings(shop, generator):
    """Return the settings, each of which belongs to either the owner or the database."""
    shop.run_writes("ALTER ROLE clerk RESET ALL; ALTER DATABASE sales RESET ALL")
    names = generator.sample(sorted(VALUES_BY_SETTING), 4)
    settings = {name: generator.choice(VALUES_BY_SETTING[name]).replace("'", "''") for name in names}
    for name, value in settings.items():
        shop.run_writes(f"ALTER {generator.choice(['ROLE clerk', 'DATABASE sales'])} SET {name} = '{value}'")
    return settings


def verify_seed(context, shop, seed):
    generator = random.Random(seed)
    types, tree = generator.sample(sorted(VALUES_BY_TYPE), 10), sorted(TREES)[seed % len(TREES)]
    settings = assign_settings(shop, generator) if context.should_inject_fault else {}

    def generate_value(name):
        return f"({generator.choice([*VALUES_BY_TYPE[name], 'NULL'])})::{name}"

    def generate_insertion(ids):
        table = generator.choice(["items", "old_items", "oldest_items"]) if tree == "inherited" else "items"
        rows = (f"({key}, {key}, {', '.join(map(generate_value, types))})" for key in ids)
        return f"INSERT INTO {table} VALUES {', '.join(rows)}"

    def generate_statement(step):
        index, start = generator.randrange(len(types)), generator.randrange(60)
        condition = f"WHERE id BETWEEN {start} AND {start + 15}"
        return generator.choice(
            [
                f"UPDATE items SET value{index} = {generate_value(types[index])} {condition}",
                f"UPDATE items SET id = id + 7 {condition}",
                f"DELETE FROM items {condition}",
                generate_insertion([100 + step]),
            ]
        )

    # The check holds only under the settings of the owner's sessions.
    checks = [f"lower(current_setting('{name}')) LIKE lower('{value}%')" for name, value in settings.items()]
    columns = "".join(f", value{index} {name}" for index, name in enumerate(types))
    connection = context.open_connection(shop.writes_uri, prepare_threshold=None)
    connection.execute(f"""DROP TABLE IF EXISTS items, saved_items CASCADE; SET ROLE clerk;
        CREATE TABLE items (row_id int, id int {columns}) {TREES[tree]}""")
    for start in range(0, 60, 10):
        connection.execute(generate_insertion(range(start, start + 10)))
    connection.execute("CREATE TABLE saved_items AS SELECT tableoid AS table_oid, * FROM items")
    mistakes = ["; ".join(generate_statement(4 * number + step) for step in range(4)) for number in range(3)]
    xids = [commit_mistake(context, shop, mistake) for mistake in mistakes]
    connection.execute(f"ALTER TABLE items ADD CHECK ({' AND '.join(checks) or 'true'}) NOT VALID")
    result, conflicts = run_reversal(shop, xids, "--apply", *["--batched"] * (seed % 2))
    name = f"different rows for {seed=} {tree=} {types=} {settings=} after {result} with {conflicts=}"
    assert_equal(name, (result.exit_code, run_statement(connection, COUNT_DIFFERENT_ROWS)), (0, [(0,)]))
    connection.close()


@define_case(timeout_seconds=100 * random_reversals.SEED_COUNT)
def check_random_reversals_restore_stored_bytes(context):
    """Trigger: the tables' owner and the database have their own settings, on which a check depends. Control: they have none."""
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    shop.run_writes(
        "CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk",
        "CREATE EXTENSION hstore; CREATE EXTENSION citext; CREATE EXTENSION seg; CREATE DOMAIN document AS xml",
        "CREATE TYPE mood AS ENUM ('good', 'bad'); CREATE TYPE pair AS (a int, b text)",
    )
    for seed in range(random_reversals.FIRST_SEED, random_reversals.FIRST_SEED + random_reversals.SEED_COUNT):
        verify_seed(context, shop, seed)
