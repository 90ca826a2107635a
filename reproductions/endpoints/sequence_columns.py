"""A move of `writes` matches sequences by their columns, and names those without a counterpart."""

import os
import random
import re
import subprocess

from reproductions.harness import assert_equal, assert_true, define_case, require_condition, run_query, run_statement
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


@define_case(timeout_seconds=150)
def check_ids_continue_when_fork_has_second_owned_sequence(context):
    """Trigger: the fork lies between CREATE SEQUENCE ... OWNED BY and SET DEFAULT. Control: it precedes both."""
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(100)
    early_time = get_target_time()
    shop.run_writes("CREATE SEQUENCE order_ids AS bigint OWNED BY orders.id")
    target_time = get_target_time() if context.should_inject_fault else early_time
    shop.run_writes(
        "SELECT setval('order_ids', 100)",
        "ALTER TABLE orders ALTER id TYPE bigint, ALTER id SET DEFAULT nextval('order_ids')",
        "DROP SEQUENCE orders_id_seq",
    )
    last_id = shop.insert_orders(1000)
    shop.cluster.require_command("branch", "create", "shop/before", "--at", target_time)
    result = shop.move_writes("before")
    require_condition(not result.value["left_behind"].get("unmatched_sequences"), f"{result.value}")
    return shop.assert_next_id_is_new(result, last_id)


@define_case(timeout_seconds=200)
def check_ids_continue_for_each_fork_in_migration(context):
    """Each schema has run a prefix of a migration at the fork. Control: all of it."""
    identity = "id bigint GENERATED BY DEFAULT AS IDENTITY (START 101), total int"
    migrations = {
        "partition": [
            f"CREATE TABLE next ({identity}) PARTITION BY RANGE (id)",
            "CREATE TABLE part PARTITION OF next DEFAULT",
            "ALTER TABLE orders RENAME TO old; ALTER TABLE next RENAME TO orders",
            "DROP TABLE old",
        ],
        "attach": [
            "CREATE TABLE next (id serial, total int) PARTITION BY RANGE (id); SELECT setval('next_id_seq', 100)",
            "ALTER TABLE next ATTACH PARTITION orders DEFAULT",
            "ALTER TABLE orders RENAME TO part; ALTER TABLE next RENAME TO orders",
        ],
        "detach": [
            (
                f"DROP TABLE orders; CREATE TABLE orders ({identity}) PARTITION BY RANGE (id);"
                "CREATE TABLE part PARTITION OF orders DEFAULT"
            ),
            (
                "ALTER TABLE orders DETACH PARTITION part; DROP TABLE orders; ALTER TABLE part RENAME TO orders;"
                "ALTER TABLE orders ALTER id ADD GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME other START 101)"
            ),
        ],
        "identity": [
            "ALTER TABLE orders ALTER id DROP DEFAULT, ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 101)",
            "DROP SEQUENCE orders_id_seq",
            "ALTER SEQUENCE orders_id_seq1 RENAME TO orders_id_seq",
        ],
        "column": [
            "ALTER TABLE orders ADD big bigint",
            "CREATE SEQUENCE big START 101 OWNED BY orders.big",
            "ALTER TABLE orders ALTER big SET DEFAULT nextval('big')",
            "ALTER TABLE orders DROP id; ALTER TABLE orders RENAME big TO id",
        ],
        "unowned": [
            "CREATE SEQUENCE big START 101",
            "ALTER SEQUENCE orders_id_seq OWNED BY NONE",
            "ALTER TABLE orders ALTER id SET DEFAULT nextval('big')",
        ],
        "function": [
            "CREATE SEQUENCE big START 101",
            "CREATE FUNCTION next_id() RETURNS bigint RETURN nextval('big')",
            "ALTER TABLE orders ALTER id SET DEFAULT next_id()",
        ],
    }
    shop, remainders = Shop(context, *FAST_STORAGE_FLAGS), {}
    connection = context.open_connection(shop.writes_uri, prepare_threshold=None)

    def run_steps(schema, *statements):
        return [run_statement(connection, text) for text in (f"SET search_path = {schema}", *statements)][-1]

    insertion = "INSERT INTO orders (total) SELECT generate_series(1, 100) RETURNING id"
    for name, steps in migrations.items():
        for index in range(len(steps)) if context.should_inject_fault else [len(steps)]:
            schema = f"{name}_{index}"
            run_steps(schema, f"CREATE SCHEMA {schema}", CREATE_ORDERS, insertion, *steps[:index])
            remainders[schema] = steps[index:]
    shop.cluster.require_command("branch", "create", "shop/before")
    last_ids = {schema: max(run_steps(schema, *steps, insertion)) for schema, steps in remainders.items()}
    result = shop.move_writes("before")
    if context.should_inject_fault:
        # Only a function's body relates its sequence to the column, so that migration would repeat IDs.
        assert_true(result.exit_code == 3 and "sequence function_0.big " in str(result.value), f"move: {result}")
        result = shop.move_writes("before", "--force")
    report = str(result.value["left_behind"].get("unmatched_sequences"))
    repeated = [name for name in last_ids if min(run_steps(name, insertion)) <= last_ids[name] and name not in report]
    assert_equal("schemas that repeat an ID without a report", repeated, [])


@define_case(timeout_seconds=150)
def check_replaced_sequence_does_not_exhaust_its_replacement(context):
    """The column still owns its first sequence, and its default uses one with negative IDs.

    Trigger: the table is dropped after the fork. Control: it stays.
    """
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(100)
    shop.run_writes(
        "CREATE SEQUENCE negative_ids MINVALUE -1000 MAXVALUE -1 OWNED BY orders.id",
        "ALTER TABLE orders ALTER id SET DEFAULT nextval('negative_ids')",
    )
    shop.cluster.require_command("branch", "create", "shop/before")
    shop.insert_orders(100)
    if context.should_inject_fault:
        shop.run_writes("DROP TABLE orders")
    shop.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "before")
    assert_equal("next ID", shop.run_writes("SELECT nextval('negative_ids')"), [(-900,)])


@define_case(timeout_seconds=150)
def check_move_repeats_no_id_after_function_switches_to_older_sequence(context):
    """Trigger: after the fork, functions fill columns from sequences that both branches have. Control: tables are dropped."""
    assign_id = """CREATE OR REPLACE FUNCTION assign_id() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN NEW.id = nextval('{}'); RETURN NEW; END $$"""
    create_trigger = "CREATE TRIGGER assignment BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION assign_id()"
    drop_default = "ALTER TABLE orders ALTER id DROP DEFAULT"
    # Each schema has the statements before the fork, and those after it.
    migrations = {
        "by_default": (
            ["""CREATE FUNCTION next_id() RETURNS bigint RETURN nextval('"Big"')"""],
            ["ALTER TABLE orders ALTER id SET DEFAULT next_id()"],
        ),
        "by_trigger": (
            [],
            [assign_id.format('by_trigger."Big"'), create_trigger, "DROP SEQUENCE orders_id_seq CASCADE"],
        ),
        "by_text": ([drop_default, assign_id.format("ORDERS_ID_SEQ"), create_trigger], [assign_id.format('"Big"')]),
    }
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    insertion = "INSERT INTO orders (total) SELECT generate_series(1, 100) RETURNING id"
    for schema, (statements, _) in migrations.items():
        creation = f'CREATE SCHEMA {schema}; SET search_path = {schema}; CREATE SEQUENCE "Big" START 101'
        shop.run_writes(creation, CREATE_ORDERS, *statements, insertion)
    shop.cluster.require_command("branch", "create", "shop/before")
    for schema, (_, statements) in migrations.items():
        control = [insertion, "DROP TABLE orders", """SELECT setval('"Big"', 500)"""]
        shop.run_writes(
            f"SET search_path = {schema}", *[*statements, insertion] if context.should_inject_fault else control
        )
    refused_schemas = []
    while (result := shop.move_writes("before")).exit_code == 3 and len(refused_schemas) < len(migrations):
        sequence = re.search(r"the new branch uses ((\w+)\.\w+);", result.error["message"])
        assert_true(sequence, f"the refusal names no sequence: {result}")
        refused_schemas.append(sequence[2])
        run_query(shop.get_branch_uri("before"), f"SELECT setval('{sequence[1]}', 200)")
    assert_equal(f"exit code of {result}", result.exit_code, 0)
    next_ids = {schema: min(shop.run_writes(f"SET search_path = {schema}", insertion))[0] for schema in migrations}
    assert_equal("next IDs", next_ids, dict.fromkeys(migrations, 201))
    assert_equal("refusals", sorted(refused_schemas), sorted(migrations) if context.should_inject_fault else [])
