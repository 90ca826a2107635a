"""The repairs of docs/incident-runbook.md, run as they are written."""

import os
import random
import re
import subprocess
from pathlib import Path

from reproductions.harness import REFUSED_EXIT_CODE, assert_equal, define_case, require_condition
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.reversals import commit_mistake, read_json_lines, run_reversal
from reproductions.support.shop import CREATE_ORDERS, Shop

RUNBOOK_PATH = Path(__file__).parents[2] / "docs" / "incident-runbook.md"


def read_commands(heading):
    section = next(section for section in RUNBOOK_PATH.read_text().split("## ") if section.startswith(heading))
    return "".join(block.removeprefix("sh\n") for block in section.split("```") if block.startswith("sh\n"))


def run_commands(shop, heading, xid):
    """Run the section's commands. Return their output and their working directory."""
    shop.cluster.require_command("branch", "create", f"shop/before-{xid}", "--before-xid", xid)
    script = read_commands(heading)
    directory = shop.cluster.directory / f"repair-{xid}"
    directory.mkdir()
    (directory / "branchline").symlink_to(Path(os.environ["BRANCHLINE_BINARY"]).resolve())
    variables = {"XID": str(xid), "PATH": f"{directory}:{os.environ['PATH']}"}
    environment = shop.cluster.environment | variables
    result = subprocess.run(
        ["sh", "-ec", script], cwd=directory, env=environment, capture_output=True, text=True, check=False
    )
    require_condition(result.returncode == 0, f"exit_code={result.returncode} stderr={result.stderr[-500:]}")
    return result.stdout, directory


def run_repair(shop, heading, xid):
    """Return the output of the section's commands, and each reason in conflicts.jsonl by table and key."""
    output, directory = run_commands(shop, heading, xid)
    rows = read_json_lines(directory / "conflicts.jsonl")
    return output, {format_row_name(row): row["reason"] for row in rows}


def format_row_name(row):
    values = (row["key"] or row["before"]).values()
    return f"{row['table'].removeprefix('public.')}({','.join(values)})"


def repair_transaction(shop, xid):
    return run_repair(shop, "After a bad update or delete", xid)[1]


def repair_batches(shop, action):
    """Return the reasons of the unrepaired rows, and the final list as the XID or None by order ID."""
    xid = shop.find_oldest_xid("orders", action)
    output, reasons = run_repair(shop, "After a run of batches", xid)
    rows = re.findall(r"^ +(\d+) \| +(\d*) \|", output, re.MULTILINE)
    return reasons, {int(order_id): int(xid) if xid else None for order_id, xid in rows}


@define_case(timeout_seconds=150)
def check_ending_a_keeps_and_lists_rows_that_were_written_since(context):
    """Trigger: after a bad UPDATE, the application adds a surcharge and refunds two orders. It also creates an order
    that matches a bad DELETE while that runs. Control: the application writes nothing.
    """
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    shop.run_writes(
        "CREATE TABLE orders (id int PRIMARY KEY, depot_id int, total int)",
        "INSERT INTO orders VALUES (1, 1, 1000), (2, 1, 2000), (3, 2, 3000), (4, 1, 4000)",
    )
    expected_totals, expected_reasons, insertion = {1: 1000, 2: 2000, 3: 3000, 4: 4000}, {}, "SELECT"
    xid = commit_mistake(context, shop, "SAVEPOINT nested; UPDATE orders SET total = 0 WHERE depot_id = 1")
    if context.should_inject_fault:
        shop.run_writes(
            "UPDATE orders SET total = total + 250 WHERE id = 1",
            "UPDATE orders SET total = 0 WHERE id IN (2, 3)",
            "SELECT FROM orders FOR UPDATE",
            "VACUUM FREEZE orders",
        )
        expected_totals |= {1: 250, 2: 0, 3: 0}
        expected_reasons = {"orders(1)": "written since", "orders(2)": "written since"}
        insertion = "INSERT INTO orders VALUES (5, 1, 5000)"
    assert_equal("unrepaired rows of the UPDATE", repair_transaction(shop, xid), expected_reasons)
    assert_equal("totals after the UPDATE", dict(shop.run_writes("SELECT id, total FROM orders")), expected_totals)
    xid = commit_mistake(context, shop, "DELETE FROM orders WHERE depot_id = 1", insertion)
    expected_totals |= {5: 5000} if context.should_inject_fault else {}
    assert_equal("unrepaired rows of the DELETE", repair_transaction(shop, xid), {})
    assert_equal("totals after the DELETE", dict(shop.run_writes("SELECT id, total FROM orders")), expected_totals)


CREATE_RELATED_TABLES = r"""
    CREATE TABLE customers (id int PRIMARY KEY);
    CREATE TABLE "Order items" (order_id int, "line %s" int, PRIMARY KEY (order_id, "line %s"));
    CREATE TABLE orders (
        id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, dropped int, customer_id int REFERENCES customers,
        code int UNIQUE DEFERRABLE INITIALLY DEFERRED, t text DEFAULT E'a\t"b",\n\\.\n''c', document json DEFAULT 'null',
        stored int GENERATED ALWAYS AS (2 * code) STORED, virtual int GENERATED ALWAYS AS (3 * code));
    ALTER TABLE orders DROP dropped;
    ALTER TABLE "Order items" ADD FOREIGN KEY (order_id) REFERENCES orders ON DELETE CASCADE;
    CREATE TABLE invoices (
        id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, order_id int REFERENCES orders ON DELETE SET NULL,
        has_order bool GENERATED ALWAYS AS (order_id IS NOT NULL) STORED) PARTITION BY RANGE (id);
    CREATE TABLE all_invoices PARTITION OF invoices DEFAULT;
    CREATE TABLE notes (order_id int REFERENCES orders ON DELETE CASCADE);
    INSERT INTO customers SELECT generate_series(1, 4);
    INSERT INTO orders (customer_id, code) SELECT id, id FROM customers ORDER BY id;
    INSERT INTO "Order items" SELECT id, 1 FROM orders;
    INSERT INTO invoices (order_id) SELECT id FROM orders ORDER BY id;
    INSERT INTO notes VALUES (1);
    CREATE TABLE outbox ();
    CREATE FUNCTION add_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO outbox SELECT; RETURN NEW; END';
    CREATE TRIGGER add_event AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION add_event();
    CREATE TRIGGER add_event BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION add_event();
    CREATE TRIGGER disabled AFTER INSERT ON orders EXECUTE FUNCTION add_event();
    ALTER TABLE orders ENABLE ALWAYS TRIGGER add_event, DISABLE TRIGGER disabled"""


@define_case(timeout_seconds=150)
def check_ending_a_repairs_cascades_without_triggers(context):
    """A DELETE cascades over tables with triggers, identity columns and generated columns.

    Trigger: the application then deletes the customer of order 3, and reuses the code of order 4. Control: it does not.
    """
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    shop.run_writes(CREATE_RELATED_TABLES)
    max_id = 2 if context.should_inject_fault else 4
    state_query = f"""
        SELECT orders::text FROM orders WHERE id <= {max_id}
        UNION ALL SELECT items::text FROM "Order items" items WHERE order_id <= {max_id}
        UNION ALL SELECT invoices::text FROM invoices WHERE id <= {max_id}
        UNION ALL SELECT notes::text FROM notes
        UNION ALL SELECT (oid, tgenabled)::text FROM pg_trigger ORDER BY 1"""
    expected_state, expected_keys = shop.run_writes(state_query), set()
    xid = commit_mistake(context, shop, "DELETE FROM orders")
    if context.should_inject_fault:
        shop.run_writes("DELETE FROM customers WHERE id = 3", "INSERT INTO orders (code) VALUES (4)")
        for order_id in 3, 4:
            expected_keys |= {f"orders({order_id})", f'"Order items"(1,{order_id})', f"invoices({order_id})"}
    refusal, _ = run_reversal(shop, [xid], "--apply", "--skip-conflicts")
    assert_equal(f"exit code of {refusal} beside an ENABLE ALWAYS trigger", refusal.exit_code, REFUSED_EXIT_CODE)
    shop.run_writes(re.search("run (ALTER TABLE .*) for the reversal", refusal.error["message"])[1])
    reasons = repair_transaction(shop, xid)
    shop.run_writes("ALTER TABLE orders ENABLE ALWAYS TRIGGER add_event")
    assert_equal(f"keys of {reasons=}", set(reasons), expected_keys)
    assert_equal("rows and trigger states", shop.run_writes(state_query), expected_state)
    assert_equal("later events", shop.run_writes("SELECT count(*) FROM outbox"), [(int(context.should_inject_fault),)])
    orphan_query = """SELECT order_id FROM "Order items" UNION SELECT order_id FROM invoices WHERE has_order
        EXCEPT SELECT orders.id FROM orders JOIN customers ON customers.id = customer_id"""
    assert_equal("absent orders that rows refer to", shop.run_writes(orphan_query), [])


@define_case(timeout_seconds=300)
def check_ending_a_keeps_commits_between_deleting_batches(context):
    """Trigger: during a batched DELETE, the application updates, creates and deletes orders of later batches.

    Control: it does so before the run.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(2001)
    statements = [f"DELETE FROM orders WHERE id / 500 = {index}" for index in range(5)]
    changes = "UPDATE orders SET total = 55 WHERE id = 1500; INSERT INTO orders VALUES (1991, 66)"
    statements.insert(2 * context.should_inject_fault, f"DELETE FROM orders WHERE id IN (1600, 1991); {changes}")
    shop.run_writes(*statements[:-1])
    # On another connection, the small last batch is not part of the run.
    shop.run_writes(statements[-1])
    reasons, listed_xids = repair_batches(shop, "DELETE")
    rows = shop.run_writes("SELECT id, total FROM orders WHERE id IN (1500, 1600, 1991) ORDER BY id")
    assert_equal("(id, total) after ending A", rows, [(1500, 55), (1991, 66)])
    assert_equal("row count", shop.run_writes("SELECT count(*) FROM orders"), [(1998,)])
    absent_ids = [1600, 2000, 2001] if context.should_inject_fault else [2000, 2001]
    assert_equal(
        "unrepaired rows, and those of the last, small batch", (reasons, listed_xids), ({}, dict.fromkeys(absent_ids))
    )


@define_case(timeout_seconds=600)
def check_ending_a_keeps_commits_between_batches(context):
    """Trigger: during a batched `UPDATE orders SET total = 0`, the application changes an order of a later batch.

    It also creates one. The runbook's commands follow. Control: both commits precede the run.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(20000)
    statements = [f"UPDATE orders SET total = 0 WHERE id / 500 = {index}" for index in range(41)]
    commit_index = 20 if context.should_inject_fault else 0
    statements.insert(
        commit_index, "UPDATE orders SET total = 55 WHERE id = 15000; INSERT INTO orders (total) VALUES (66)"
    )
    shop.run_writes(*statements[:-1])
    last_xid = commit_mistake(context, shop, statements[-1])
    expected_result = ({}, {20000: last_xid, 20001: last_xid})
    assert_equal("unrepaired rows, and those of the last, small batch", repair_batches(shop, "UPDATE"), expected_result)
    assert_equal("unrepaired rows of that batch", repair_transaction(shop, last_xid), {})
    rows = shop.run_writes("SELECT id, total FROM orders WHERE id IN (15000, 20001) ORDER BY id")
    assert_equal("(id, total) after ending A", rows, [(15000, 55), (20001, 66)])
    assert_equal("other orders", shop.run_writes("SELECT count(*) FROM orders WHERE total = 10"), [(19999,)])


@define_case(timeout_seconds=300)
def check_ending_a_lists_later_refunds_of_older_orders(context):
    """Trigger: after a batched `SET total = 0`, the application sets a corrected and an undamaged order to 0.

    Control: it sets them to 1.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(1100)
    shop.run_writes(*(f"UPDATE orders SET total = 0 WHERE (id - 1) / 500 = {index}" for index in range(2)))
    total = 0 if context.should_inject_fault else 1
    shop.run_writes(
        "UPDATE orders SET total = 55 WHERE id = 7", f"UPDATE orders SET total = {total} WHERE id IN (7, 1050)"
    )
    reasons, listed_xids = repair_batches(shop, "UPDATE")
    rows = shop.run_writes("SELECT id, total FROM orders WHERE total <> 10 ORDER BY id")
    assert_equal("(id, total) after ending A", rows, [(7, total), (1050, total)])
    assert_equal("unrepaired rows", reasons, {"orders(7)": "written since"})
    assert_equal("IDs of the final list", list(listed_xids), [7, 1050] if context.should_inject_fault else [])


@define_case(timeout_seconds=300)
def check_ending_a_keeps_later_commit_of_damaged_value(context):
    """Trigger: after a batched `SET total = 0`, the application creates an order and then sets its total to 0.

    Control: it sets the total to 1.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(1000)
    shop.run_writes(*(f"UPDATE orders SET total = 0 WHERE id % 2 = {index}" for index in range(2)))
    total = 0 if context.should_inject_fault else 1
    shop.run_writes(
        "SET application_name = refunds",
        "INSERT INTO orders VALUES (5000, 66)",
        f"UPDATE orders SET total = {total} WHERE id = 5000",
    )
    repair_batches(shop, "UPDATE")
    assert_equal("total of the later order", shop.run_writes("SELECT total FROM orders WHERE id = 5000"), [(total,)])


@define_case(timeout_seconds=300)
def check_ending_a_repairs_null_value(context):
    """Trigger: a batched `SET total = 0` overwrites an order's null total. Control: that total is 7."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "ALTER TABLE orders ALTER total DROP NOT NULL")
    shop.insert_orders(1000)
    shop.run_writes(f"INSERT INTO orders VALUES (5000, {'NULL' if context.should_inject_fault else 7})")
    shop.run_writes(*(f"UPDATE orders SET total = 0 WHERE id % 2 = {index}" for index in range(2)))
    repair_batches(shop, "UPDATE")
    rows = shop.run_writes("SELECT id, total FROM orders WHERE total IS DISTINCT FROM 10")
    assert_equal("(id, total) after ending A", rows, [(5000, None if context.should_inject_fault else 7)])


@define_case(timeout_seconds=150)
def check_ending_a_keeps_values_under_output_settings(context):
    """Trigger: the database sets DateStyle and extra_float_digits. Control: it sets only the time zone."""
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    settings = ["timezone = 'Asia/Shanghai'"]
    settings += ["DateStyle = 'SQL, DMY'", "extra_float_digits = 0"] * context.should_inject_fault
    shop.run_writes(
        *(f"ALTER DATABASE sales SET {setting}" for setting in settings),
        "CREATE TABLE orders (id int PRIMARY KEY, total int, weight real, rate float8, created_at timestamptz)",
        "INSERT INTO orders VALUES (1, 10, 1234567, 1 / 3::float8, now())",
    )
    query = ("SET extra_float_digits = 1", "SELECT total, weight, rate, extract(epoch FROM created_at) FROM orders")
    expected_rows = shop.run_writes(*query)
    reasons = repair_transaction(shop, commit_mistake(context, shop, "UPDATE orders SET total = 0"))
    assert_equal(f"rows with {reasons=}", shop.run_writes(*query), expected_rows)


@define_case(timeout_seconds=240)
def check_ending_a_completes_beside_two_row_transactions(context):
    """Trigger: each application transaction updates two orders, in the order of their IDs. Control: one order."""
    shop, row_count, statement_count = Shop(context, *FAST_STORAGE_FLAGS), 30_000, 1 + context.should_inject_fault
    shop.run_writes(
        "CREATE TABLE orders (id int PRIMARY KEY, total int, update_count int DEFAULT 0)",
        f"INSERT INTO orders SELECT id, id FROM generate_series(1, {row_count}) id",
    )

    def update_orders(connection):
        with connection.transaction():
            for order_id in sorted(random.sample(range(1, row_count + 1), statement_count)):
                connection.execute(f"UPDATE orders SET update_count = update_count + 1 WHERE id = {order_id}")

    xid = commit_mistake(context, shop, "UPDATE orders SET total = 0")
    clients = context.start_clients(shop.writes_uri, [update_orders] * 8, think_seconds=0.1)
    reasons = repair_transaction(shop, xid)
    clients.stop_threads()
    damaged = {f"orders({row[0]})" for row in shop.run_writes("SELECT id FROM orders WHERE total <> id")}
    assert_equal("damaged or listed, but not both", damaged ^ set(reasons), set())
    expected_count = statement_count * len(clients.completion_times)
    assert_equal("updates", shop.run_writes("SELECT sum(update_count) FROM orders"), [(expected_count,)])
    return f"listed={len(reasons)} failures={clients.failures[:2]}"
