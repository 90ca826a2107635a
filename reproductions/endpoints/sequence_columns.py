"""A move of `writes` matches sequences by their columns, and names those without a counterpart."""

import os
import random
import subprocess

from reproductions.harness import assert_equal, assert_true, define_case, run_statement
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.shop import CREATE_ORDERS, Shop, get_target_time

SEED = 1
TABLE_COUNT = 40
# Each table's IDs stay in a range of this size, so an ID outside it shows a match with another table's sequence.
ID_RANGE_SIZE = 1_000_000


@define_case(timeout_seconds=240)
def check_ids_continue_after_restore_of_rebuilt_table(context):
    """Trigger: a migration rebuilds the table with a sequence of its own. Control: it shares the earlier sequence."""
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(100)
    target_time = get_target_time()
    shop.run_writes(
        "ALTER TABLE orders RENAME TO old_orders",
        CREATE_ORDERS if context.should_inject_fault else "CREATE TABLE orders (LIKE old_orders INCLUDING ALL)",
        "INSERT INTO orders SELECT id, 0 FROM old_orders",
        "SELECT setval(pg_get_serial_sequence('orders', 'id'), 100)",
    )
    last_id = shop.insert_orders(100)
    restore = shop.cluster.require_command("restore", "shop", "--at", target_time, "--route=writes")
    assert_equal("unmatched_sequences", restore["left_behind"].get("unmatched_sequences"), None)
    assert_equal("next ID", shop.insert_orders(1), last_id + 1)


@define_case(timeout_seconds=120)
def check_move_names_used_sequences_without_counterpart(context):
    """Trigger: sequences are created, used, restarted and dropped after the fork. Control: they exist at the fork."""
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    creations = [f"CREATE SEQUENCE {name}" for name in ('"Used"', "unused", "restarted", "dropped")]
    shop.run_writes(CREATE_ORDERS, *([] if context.should_inject_fault else creations))
    shop.cluster.require_command("branch", "create", "shop/before")
    [(dropped_oid,)] = shop.run_writes(*creations * context.should_inject_fault, "SELECT 'dropped'::regclass::oid")
    shop.run_writes(
        """SELECT setval('"Used"', 7), setval('restarted', 8), setval('dropped', 9)""",
        "ALTER SEQUENCE restarted RESTART",
        "DROP SEQUENCE dropped",
    )
    sequences = shop.move_writes("before").value["left_behind"].get("unmatched_sequences", [])
    expected = {('public."Used"', 7), ("public.restarted", 8), (None, 9)} if context.should_inject_fault else set()
    assert_equal("(name, last_value)", {(sequence["name"], sequence["last_value"]) for sequence in sequences}, expected)
    shop.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    command = [os.environ["BRANCHLINE_BINARY"], "endpoint", "set", "shop", "writes", "--branch", "before"]
    lines = subprocess.check_output(command, env=shop.cluster.environment, text=True).splitlines()
    dropped_name = f"dropped sequence with OID {dropped_oid}"
    expected_lines = {f"  {name or dropped_name} in database sales: last value {value}" for name, value in expected}
    assert_equal("lines of the text", {line for line in lines if "last value" in line}, expected_lines)


def build_table_creation(generator, table, first_id):
    """Return statements that create table with a new sequence, which no other branch has under the same name."""
    sequence = f"sequence_{generator.getrandbits(64)}"
    creation = f"""CREATE SEQUENCE {sequence} START {first_id}; CREATE TABLE {table} ("Id" int DEFAULT nextval('{sequence}'))"""
    identity = f"GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME {sequence} START {first_id})"
    ownership = f'ALTER SEQUENCE {sequence} OWNED BY {table}."Id"'
    return generator.choice([creation, f"{creation}; {ownership}", f'CREATE TABLE {table} ("Id" int {identity})'])


def build_column_removal(generator, schema):
    """Return statements after which the name of the table "Orders" is unused, and its column has no sequence."""
    name = f"old_{generator.getrandbits(64)}"
    alterations = ['DROP "Id"', 'RENAME "Id" TO other', 'ALTER "Id" DROP IDENTITY IF EXISTS, ALTER "Id" DROP DEFAULT']
    return generator.choice(
        [
            'DROP TABLE "Orders"',
            f'ALTER TABLE "Orders" RENAME TO {name}',
            f'CREATE SCHEMA {name}; ALTER TABLE "Orders" SET SCHEMA {name}',
            f"ALTER SCHEMA {schema} RENAME TO {name}; CREATE SCHEMA {schema}",
            f"DROP SCHEMA {schema} CASCADE; CREATE SCHEMA {schema}",
            *(f'ALTER TABLE "Orders" {alteration}; DROP TABLE "Orders"' for alteration in alterations),
        ]
    )


@define_case(timeout_seconds=240)
def check_random_migrations_repeat_no_id(context):
    """Trigger: random migrations replace the sequences of tables, and `writes` moves to random earlier states.

    The oracle is the last ID that a client has received for each table. Control: there is no migration.
    """
    shop, generator = Shop(context, *FAST_STORAGE_FLAGS), random.Random(SEED)
    connection = context.open_connection(shop.writes_uri, prepare_threshold=None)
    last_ids = {f"tenant_{index}": (index + 1) * ID_RANGE_SIZE for index in range(TABLE_COUNT)}

    def issue_ids(schema):
        insertion = f'INSERT INTO {schema}."Orders" SELECT FROM generate_series(1, 100) RETURNING "Id"'
        ids, last_id = [row[0] for row in run_statement(connection, insertion)], last_ids[schema]
        is_expected = last_id < ids[0] and ids[0] // ID_RANGE_SIZE == last_id // ID_RANGE_SIZE
        assert_true(is_expected, f"{schema=} received ID {ids[0]} after {last_id=}; seed={SEED}")
        last_ids[schema] = ids[-1]

    def create_table(schema, preparation):
        creation = build_table_creation(generator, '"Orders"', last_ids[schema] + 1)
        run_statement(connection, f"SET search_path = {schema}; {preparation}; {creation}")
        issue_ids(schema)

    for schema in last_ids:
        create_table(schema, f"CREATE SCHEMA {schema}")
    branches = ["main"]
    for round_index in range(5):
        branches.insert(0, f"fork{round_index}")
        shop.cluster.require_command("branch", "create", f"shop/{branches[0]}")
        for schema in generator.choices(list(last_ids), k=TABLE_COUNT * context.should_inject_fault):
            create_table(schema, build_column_removal(generator, schema))
            if generator.random() < 0.5:
                # Only the history has the last position, because the new sequence begins at 1.
                creation = build_table_creation(generator, '"Orders"', 1)
                run_statement(connection, f"{build_column_removal(generator, schema)}; {creation}")
        branches.append(branches.pop(generator.randrange(len(branches) - 1)))
        shop.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branches[-1])
        for schema in last_ids:
            issue_ids(schema)
