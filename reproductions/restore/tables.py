"""`table restore`, and `revert` of a drop or a truncation. The oracle is stock pg_dump of the schema and the rows."""

import difflib
import random
import re

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_statement,
    start_thread,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS, crash_server
from reproductions.support.reversals import GET_XID, commit_mistake, run_reversal, sum_rows
from reproductions.support.shop import CREATE_ORDERS, Shop
from reproductions.support.stock import require_program

TABLE = '''"Sales Data"."it's; é"'''
COLUMNS = [
    ("numeric(12, 3)", "n / 7.0"),
    ("float8 CHECK (COLUMN <> 7)", "CASE n % 3 WHEN 0 THEN '-0' WHEN 1 THEN 'NaN' ELSE 1 / n::float8 END"),
    ('text COLLATE "C"', "nullif(repeat(E'\\\\.\\n\\té', n % 4), '')"),
    ("text STORAGE EXTERNAL", "repeat(md5(n::text), CASE n % 500 WHEN 0 THEN 500 ELSE 3 END)"),
    ("timestamptz NOT NULL DEFAULT now()", "'2020-01-01'::timestamptz + n * interval '1.000001 s'"),
    ("int GENERATED ALWAYS AS (id * 2) STORED", None),
    ("int GENERATED ALWAYS AS (id + 1) VIRTUAL", None),
    ("bigint GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 3)", None),
    ("json", "format('{\"a\":  %s}', n)::json"),
]
TEXT_FORMAT_COLUMNS = [("mood[]", "'[0:1]={glad,NULL}'"), ("aclitem", "'clerk=r/clerk'")]
LAYOUTS = [
    ("WITH (fillfactor = 50)", "CREATE INDEX clustered ON TABLE_ (region); ALTER TABLE TABLE_ CLUSTER ON clustered"),
    (
        "PARTITION BY LIST (region)",
        """CREATE TABLE part PARTITION OF TABLE_ FOR VALUES IN (0); ALTER TABLE part OWNER TO clerk;
        CREATE TABLE "Sales Data".part PARTITION OF TABLE_ DEFAULT PARTITION BY RANGE (id);
        CREATE TABLE empty_part PARTITION OF "Sales Data".part FOR VALUES FROM (MINVALUE) TO (0);
        CREATE TABLE full_part PARTITION OF "Sales Data".part DEFAULT; CREATE INDEX ON part (id DESC)""",
    ),
    ("", "CREATE TABLE child (extra text) INHERITS (TABLE_)"),
]
DEPENDENTS = [
    "CREATE INDEX filtered ON TABLE_ ((id % 7)) WHERE region > 0; COMMENT ON INDEX \"Sales Data\".filtered IS 'a''b'",
    "ALTER TABLE TABLE_ ADD UNIQUE (region, id) DEFERRABLE, ADD CHECK (id > 5) NOT VALID",
    "ALTER TABLE TABLE_ ADD FOREIGN KEY (region) REFERENCES regions",
    """ALTER TABLE notes ADD CONSTRAINT note_key FOREIGN KEY (id, region) REFERENCES TABLE_ ON DELETE CASCADE;
    COMMENT ON CONSTRAINT note_key ON notes IS 'key'""",
    "ALTER TABLE notes ADD FOREIGN KEY (region, id) REFERENCES TABLE_ NOT VALID",
    "CREATE TRIGGER refusal BEFORE INSERT ON TABLE_ FOR EACH ROW EXECUTE FUNCTION refuse_row()",
    "ALTER TABLE TABLE_ OWNER TO clerk; REVOKE TRUNCATE ON TABLE_ FROM clerk; GRANT UPDATE (id) ON TABLE_ TO PUBLIC",
    "ALTER TABLE TABLE_ ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON TABLE_ TO clerk USING (region = 1)",
    "CREATE POLICY known ON notes USING (id IN (SELECT id FROM TABLE_))",
    """CREATE VIEW ids WITH (security_barrier) AS SELECT id FROM TABLE_; CREATE VIEW counts AS SELECT count(*) FROM ids;
    ALTER VIEW counts OWNER TO clerk; GRANT SELECT ON ids TO clerk""",
    """CREATE MATERIALIZED VIEW totals AS SELECT sum(id) FROM TABLE_; CREATE UNIQUE INDEX ON totals (sum);
    CREATE MATERIALIZED VIEW a_total AS TABLE totals; CREATE MATERIALIZED VIEW unfilled AS TABLE totals WITH NO DATA""",
    "CREATE FUNCTION get_id(TABLE_) RETURNS int SECURITY DEFINER RETURN $1.id; ALTER FUNCTION get_id OWNER TO clerk",
    "CREATE STATISTICS pairs ON id, region FROM TABLE_; CREATE PUBLICATION changes FOR TABLE TABLE_",
]
CREATE_SCHEMA = """CREATE SCHEMA "Sales Data"; GRANT USAGE ON SCHEMA "Sales Data" TO clerk;
    CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE regions (id int PRIMARY KEY); INSERT INTO regions VALUES (0), (1), (2);
    CREATE TABLE notes AS SELECT 4 AS id, 1 AS region;
    CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''fired''; END'"""
CREATE_PAYMENTS = "CREATE TABLE a_payments (id int REFERENCES orders); INSERT INTO a_payments VALUES (2), (2)"
LIST_STAGING_SCHEMAS = "SELECT nspname FROM pg_namespace WHERE nspname LIKE 'branchline%'"
# The copy of order 1 waits while `gate` has a row.
CREATE_GATE = """CREATE TABLE gate AS SELECT 1; ALTER TABLE gate REPLICA IDENTITY FULL;
    CREATE FUNCTION pass_gate() RETURNS bool LANGUAGE plpgsql
        AS 'BEGIN WHILE EXISTS (TABLE public.gate) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN true; END';
    ALTER TABLE orders ADD CHECK (id <> 1 OR current_setting('session_replication_role') = 'origin' OR pass_gate())"""


def dump_database(shop):
    """Return the entries of the dump. Their order and that of rows is unspecified, and a sequence can skip values."""
    text = require_program("pg_dump", "--restrict-key=test", "--encoding=UTF8", shop.writes_uri)
    text = re.sub(
        r"(?s)(?<=FROM stdin;)\n.*?^\\\.$",
        lambda rows: "\n".join(sorted(rows[0].split("\n"))),
        text,
        flags=re.MULTILINE,
    )
    return sorted(entry.strip() for entry in text.split("--\n-- ") if "Type: SEQUENCE SET" not in entry)


def assert_dump(shop, expected, description):
    assert_equal(f"differences {description}", list(difflib.unified_diff(expected, dump_database(shop), n=0))[:8], [])


def restore_table(shop, xid, *flags, table="orders", database="sales"):
    return shop.cluster.run_command(
        "table", "restore", "shop", table, f"--before-xid={xid}", "--database", database, *flags
    )


def assert_failure(result, exit_code, text):
    assert_true(
        result.exit_code == exit_code and text in str(result.error), f"expected {exit_code=} and {text=}: {result}"
    )


def start_with_orders(context, *statements, database_flags=()):
    shop = Shop(context, *FAST_STORAGE_FLAGS, database_flags=database_flags)
    shop.run_writes(CREATE_ORDERS, "INSERT INTO orders SELECT FROM generate_series(1, 5000)", *statements)
    return shop


def generate_table(seed):
    generator = random.Random(seed)
    columns = generator.sample(COLUMNS, 7) + TEXT_FORMAT_COLUMNS * (seed % 2)
    definitions = [
        f"c{index} {definition.replace('COLUMN', f'c{index}')}" for index, (definition, _) in enumerate(columns)
    ]
    values = {f"c{index}": value for index, (_, value) in enumerate(columns) if value}
    clause, descendants = LAYOUTS[seed % len(LAYOUTS)]
    statements = [
        f"CREATE TABLE TABLE_ (id serial, dropped int, region int, {', '.join(definitions)}, PRIMARY KEY (id, region)) {clause}",
        f"ALTER TABLE TABLE_ DROP dropped; {descendants}",
        f"""INSERT INTO TABLE_ (region, {", ".join(values)})
        SELECT n % 3, {", ".join(values.values())} FROM generate_series(1, 2000) n""",
        "DELETE FROM TABLE_ WHERE id % 10 = 0",
        *generator.sample(DEPENDENTS, len(DEPENDENTS) - 2),
        "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC",
    ]
    return [statement.replace("TABLE_", TABLE) for statement in statements]


@define_case(timeout_seconds=400)
def check_restored_tables_equal_their_dump(context):
    """Trigger: `table restore` undoes the drops with even seeds, and `revert` the others. Control: vice versa."""
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    shop.run_writes("CREATE ROLE clerk")
    for seed in range(len(LAYOUTS)):
        database = f"seed_{seed}"
        shop.run_writes(
            f"CREATE DATABASE {database} TEMPLATE template0 LOCALE 'C' ENCODING {['LATIN1', 'UTF8'][seed % 2]}"
        )
        shop.writes_uri = make_conninfo(shop.writes_uri, dbname=database)
        shop.run_writes(CREATE_SCHEMA, *generate_table(seed))
        expected = dump_database(shop)
        xid = commit_mistake(context, shop, f"DROP TABLE {TABLE} CASCADE")
        if seed % 2 != context.should_inject_fault:
            result = restore_table(shop, xid, f"--jobs={seed % 3 + 1}", table=TABLE, database=database)
        else:
            result, _ = run_reversal(shop, [xid], "--apply")
        assert_true(result.exit_code == 0 and not result.value["warnings"], f"{seed=}: {result} {result.value}")
        assert_dump(shop, expected, f"with {seed=}")
        [(next_id,)] = shop.run_writes(f"SELECT nextval(pg_get_serial_sequence($${TABLE}$$, 'id'))")
        assert_true(next_id > 2000, f"{seed=} {next_id=}")


@define_case(timeout_seconds=400)
def check_table_restore_keeps_what_was_created_since(context):
    """Trigger: the name is taken, and a later row violates a foreign key. Control: only the name is taken."""
    shop = start_with_orders(context, CREATE_PAYMENTS, "CREATE VIEW totals AS SELECT sum(total) FROM orders")
    xid = commit_mistake(context, shop, "DROP TABLE orders CASCADE")
    shop.run_writes(CREATE_ORDERS, "CREATE VIEW totals AS SELECT 7")
    shop.run_writes(f"INSERT INTO a_payments VALUES ({-1 if context.should_inject_fault else 2})")
    expected = dump_database(shop)
    assert_failure(restore_table(shop, xid), REFUSED_EXIT_CODE, "public.orders exists")
    assert_dump(shop, expected, "after the refusal")
    result = restore_table(shop, xid, "--as=old_orders")
    assert_equal(f"tables of {result}", result.value["tables"], [{"name": "public.old_orders", "row_count": 5000}])
    shop.run_writes("DROP TABLE old_orders")
    assert_dump(shop, expected, "apart from the copy")

    shop.run_writes("DROP TABLE orders")
    result = restore_table(shop, xid)
    if context.should_inject_fault:
        assert_failure(result, 1, "VALIDATE CONSTRAINT a_payments_id_fkey")
    else:
        assert_true("VIEW public.totals was not restored" in str(result.value), f"{result} {result.value}")
    query = "SELECT (SELECT count(*) FROM orders), (TABLE totals), convalidated FROM pg_constraint WHERE contype = 'f'"
    assert_equal("row count, view and validity", shop.run_writes(query), [(5000, 7, not context.should_inject_fault)])


@define_case(timeout_seconds=400)
def check_copy_is_independent_of_referenced_table(context):
    """Trigger: the table has a cascading and a restricting foreign key. Control: it has none."""
    keys = """ALTER TABLE payments ADD FOREIGN KEY (id) REFERENCES orders ON DELETE CASCADE,
        ADD CONSTRAINT refund_key FOREIGN KEY (refund_id) REFERENCES orders;
        COMMENT ON CONSTRAINT refund_key ON payments IS 'key'"""
    shop = start_with_orders(
        context,
        "CREATE TABLE payments (id int, refund_id int) PARTITION BY LIST (id)",
        "CREATE TABLE new_payments PARTITION OF payments DEFAULT",
        f"INSERT INTO payments VALUES (1, 2); {keys * context.should_inject_fault}",
    )
    xid = commit_mistake(context, shop, "DELETE FROM payments")
    result = restore_table(shop, xid, "--as=old_payments", table="payments")
    assert_equal(f"exit code of {result}", result.exit_code, 0)
    shop.run_writes("DELETE FROM orders WHERE id = 1", "DELETE FROM orders WHERE id = 2")
    assert_equal("rows of the copy", shop.run_writes("TABLE old_payments"), [(1, 2)])
    warnings = result.value["warnings"]
    assert_equal(f"keys in {warnings=}", str(warnings).count("FK CONSTRAINT"), 2 * context.should_inject_fault)


def verify_separate_restores(context, parent, child):
    """Trigger: the referenced table is restored first. Control: it is restored last."""
    shop = start_with_orders(
        context,
        f"CREATE TABLE events (id serial PRIMARY KEY, kind int CHECK (kind > 0)) {parent}; CREATE INDEX ON events (kind)",
        f"CREATE TABLE new_events {child}; INSERT INTO new_events VALUES (1, 1)",
        "ALTER TABLE new_events ADD FOREIGN KEY (id) REFERENCES orders",
        "CREATE VIEW pairs AS SELECT * FROM new_events JOIN orders USING (id); GRANT SELECT ON pairs TO PUBLIC",
    )
    expected = dump_database(shop)
    xid = commit_mistake(context, shop, "DROP TABLE orders, new_events CASCADE")
    tables = sorted(["orders", "new_events"], reverse=context.should_inject_fault)
    for table, warning_count in zip(tables, [2, 0], strict=True):
        result = restore_table(shop, xid, table=table)
        assert_true(
            result.exit_code == 0 and len(result.value["warnings"]) == warning_count,
            f"{table=}: {result} {result.value}",
        )
    assert_dump(shop, expected, "after both restores")


@define_case(timeout_seconds=400)
def check_partition_and_related_table_are_restored_separately(context):
    verify_separate_restores(context, "PARTITION BY RANGE (id)", "PARTITION OF events DEFAULT")


@define_case(timeout_seconds=400)
def check_inheritance_child_and_related_table_are_restored_separately(context):
    verify_separate_restores(context, "", "() INHERITS (events)")


@define_case(timeout_seconds=400)
def check_interrupted_table_restore_leaves_no_partial_table(context):
    """A copy is canceled, and then repeated. Trigger: the server crashes during the repetition. Control: it does not."""
    shop = start_with_orders(context, CREATE_GATE, database_flags=["--set=wal_level=logical"])
    xid = commit_mistake(context, shop, "DROP TABLE orders")
    shop.run_writes(
        "CREATE PUBLICATION changes FOR ALL TABLES", "SELECT pg_create_logical_replication_slot('changes', 'pgoutput')"
    )

    def start_blocked_restore():
        command = start_thread(restore_table, shop, xid)
        query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        require_condition(wait_until(lambda: shop.run_writes(query), 90), "no copy has reached the gate")
        assert_equal("table during the copy", shop.run_writes("SELECT to_regclass('orders')"), [(None,)])
        return command

    command = start_blocked_restore()
    [job] = shop.cluster.require_command("job", "list", "shop")
    shop.cluster.require_command("job", "cancel", "shop", job["id"])
    assert_failure(command.result(), 1, "canceled")
    assert_true(
        wait_until(lambda: not shop.run_writes(LIST_STAGING_SCHEMAS), 90), "the canceled job has left its schema"
    )
    command = start_blocked_restore()
    if context.should_inject_fault:
        crash_server(shop.cluster, "shop/main")
    shop.run_writes("DELETE FROM gate")
    assert_equal(f"exit code of {command.result()}", command.result().exit_code, 0)
    assert_equal("row count", shop.run_writes("SELECT count(*) FROM orders"), [(5000,)])
    assert_equal("staging schemas", shop.run_writes(LIST_STAGING_SCHEMAS), [])
    shop.insert_orders(1)
    messages = "pg_logical_slot_get_binary_changes('changes', NULL, NULL, 'proto_version', '1', 'publication_names', 'changes')"
    insert_count = shop.run_writes(f"SELECT count(*) FROM {messages} WHERE get_byte(data, 0) = ascii('I')")
    assert_equal("published inserts", insert_count, [(1,)])


@define_case(timeout_seconds=400)
def check_reversal_of_lost_tables_acts_once(context):
    """Trigger: the mistake truncates two tables. Control: it drops them."""
    trigger = """CREATE FUNCTION clear_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.total = 0; RETURN NEW; END';
        CREATE TRIGGER clearing BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION clear_total()"""
    shop = start_with_orders(context, CREATE_PAYMENTS, trigger)
    expected = dump_database(shop)
    mistake = (
        "TRUNCATE orders RESTART IDENTITY CASCADE" if context.should_inject_fault else "DROP TABLE orders, a_payments"
    )
    xid = commit_mistake(context, shop, mistake)
    if context.should_inject_fault:
        shop.insert_orders(1)
        result, conflicts = run_reversal(shop, [xid])
        assert_equal("counts with a reused key", sum_rows(result, "clean", "conflict"), [5001, 1])
        assert_true("orders_pkey" in conflicts[0]["reason"], f"{conflicts=}")
        shop.run_writes("UPDATE orders SET id = -1")
    for flags, counts in ([], [5002, 0]), (["--apply"], [5002, 0]), (["--apply"], [0, 5002]):
        assert_equal(
            f"counts with {flags=}", sum_rows(run_reversal(shop, [xid], *flags)[0], "clean", "already_reverted"), counts
        )
    later_rows = shop.run_writes("DELETE FROM orders WHERE id = -1 RETURNING id")
    assert_equal("later rows", later_rows, [(-1,)] * context.should_inject_fault)
    assert_dump(shop, expected, "after the reversal")
    assert_true(shop.insert_orders(1) > 5000, "the sequence has issued an ID again")


@define_case(timeout_seconds=400)
def check_drop_beside_other_changes_is_not_reverted(context):
    """Trigger: the mistake drops a table. Control: it truncates one."""
    shop = start_with_orders(context, "CLUSTER orders USING orders_pkey")
    command = "DROP TABLE" if context.should_inject_fault else "TRUNCATE"
    for change, text in [
        ("INSERT INTO orders DEFAULT VALUES", "also wrote rows"),
        ("CLUSTER orders", "did not only drop" if context.should_inject_fault else "also rewrote public.orders"),
        ("ALTER TABLE orders DROP total", "also changed TABLE orders"),
    ]:
        shop.run_writes("CREATE TABLE IF NOT EXISTS notes (id int)")
        xid = commit_mistake(context, shop, f"{command} notes; {change}")
        assert_failure(run_reversal(shop, [xid], "--apply")[0], REFUSED_EXIT_CODE, text)


@define_case(timeout_seconds=400)
def check_truncated_row_with_reused_key_is_a_conflict(context):
    """Trigger: the reversal is one transaction, whose COPY fails. Control: it has batches."""
    shop = start_with_orders(context, CREATE_PAYMENTS)
    expected = dump_database(shop)
    xid = commit_mistake(context, shop, "TRUNCATE orders RESTART IDENTITY CASCADE")
    shop.run_writes("INSERT INTO orders (total) VALUES (7)")
    flags = ["--apply"] if context.should_inject_fault else ["--apply", "--batched"]
    result, conflicts = run_reversal(shop, [xid], *flags)
    assert_failure(result, REFUSED_EXIT_CODE, "1 rows are conflicts")
    assert_equal("conflicts", [row["before"] for row in conflicts], [{"id": "1", "total": "10"}])
    query = "SELECT id, total, last_value FROM orders, orders_id_seq"
    assert_equal("rows and sequence after the refusal", shop.run_writes(query), [(1, 7, 1)])
    result, _ = run_reversal(shop, [xid], *flags, "--skip-conflicts")
    assert_equal("counts", sum_rows(result, "clean", "conflict"), [5001, 1])
    assert_equal("later row", shop.run_writes("UPDATE orders SET total = 10 WHERE total = 7 RETURNING id"), [(1,)])
    result, _ = run_reversal(shop, [xid], "--apply", "--skip-conflicts")
    assert_equal("repeated counts", sum_rows(result, "clean", "conflict", "already_reverted"), [0, 1, 5001])
    assert_dump(shop, expected, "after the reversal")
    shop.run_writes("SET session_replication_role = replica", "DELETE FROM orders WHERE id = 1")
    result, _ = run_reversal(shop, [xid], "--apply")
    assert_equal("counts without the conflict", sum_rows(result, "clean", "already_reverted"), [1, 5001])
    assert_dump(shop, expected, "without the conflict")
    assert_true(shop.insert_orders(1) > 5000, "the sequence has issued an ID again")


@define_case(timeout_seconds=400)
def check_functions_of_restored_table_run_as_its_owner(context):
    """Trigger: the mistake drops the table. Control: it truncates the table."""
    shop = start_with_orders(
        context,
        "CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk",
        """CREATE FUNCTION require_clerk(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_setting('role') = 'none' THEN
                BEGIN PERFORM set_config('session_authorization', session_user, false); EXCEPTION WHEN OTHERS THEN END;
            END IF;
            ASSERT current_user = 'clerk', 'current_user=' || current_user;
            RETURN $1;
        END $$""",
        """CREATE TABLE notes (id int CHECK (require_clerk(id) > 0 AND current_user = 'clerk'),
            twice int GENERATED ALWAYS AS (require_clerk(id) * require_clerk(2)) STORED)""",
        "INSERT INTO notes VALUES (3); ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
    )
    xid = commit_mistake(context, shop, "DROP TABLE notes" if context.should_inject_fault else "TRUNCATE notes")
    assert_equal("counts", sum_rows(run_reversal(shop, [xid], "--apply")[0], "clean"), [1])
    assert_equal("rows", shop.run_writes("TABLE notes"), [(3, 6)])


@define_case(timeout_seconds=400)
def check_prepared_drop_is_reverted(context):
    """Trigger: the drop commits in two phases, so it holds its lock in the earlier state. Control: it commits in one."""
    shop = start_with_orders(context, database_flags=["--set=max_prepared_transactions=2"])
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "BEGIN; DROP TABLE orders")
    [(xid,)] = run_statement(connection, GET_XID)
    for statement in ["PREPARE TRANSACTION 'a'", "COMMIT PREPARED 'a'"] if context.should_inject_fault else ["COMMIT"]:
        run_statement(connection, statement)
    assert_equal("counts", sum_rows(run_reversal(shop, [xid], "--apply", "--skip-conflicts")[0], "clean"), [5000])
    assert_equal("row count", shop.run_writes("SELECT count(*) FROM orders"), [(5000,)])
