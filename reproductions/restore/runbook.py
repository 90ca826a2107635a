"""The repairs of docs/incident-runbook.md, run as they are written."""

import subprocess
from pathlib import Path

from reproductions.harness import assert_equal, assert_true, define_case, require_condition
from reproductions.support.shop import CREATE_ORDERS, Shop

RUNBOOK_PATH = Path(__file__).parents[2] / "docs" / "incident-runbook.md"


def run_runbook_section(shop, heading, xid, replacements=()):
    """Return the output of the section's shell commands, in which each pair's second text replaces its first."""
    section = next(section for section in RUNBOOK_PATH.read_text().split("## ") if section.startswith(heading))
    script = "".join(block.removeprefix("sh\n") for block in section.split("```") if block.startswith("sh\n"))
    for old_text, new_text in replacements:
        require_condition(old_text in script, f"the section lacks {old_text=}")
        script = script.replace(old_text, new_text)
    script = f'branchline() {{ "$BRANCHLINE_BINARY" "$@"; }}\n{script}'
    environment = shop.cluster.environment | {"XID": str(xid)}
    result = subprocess.run(
        ["sh", "-ec", script], cwd=shop.cluster.directory, env=environment, capture_output=True, text=True, check=False
    )
    require_condition(result.returncode == 0, f"exit_code={result.returncode} stderr={result.stderr[-500:]}")
    return result.stdout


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
    shop.run_writes(*statements)
    update = "UPDATE orders SET total = saved.total FROM saved WHERE orders.id = saved.id AND orders.total = 0"
    update += "\n      AND txid_current() - age(orders.xmin) IN (TABLE xids)"
    replacements = [
        ("versions WHERE total IS DISTINCT FROM 0", "versions"),
        (update, "INSERT INTO orders SELECT * FROM saved"),
    ]
    output = run_runbook_section(shop, "After a run of batches", shop.find_oldest_xid("orders", "DELETE"), replacements)
    rows = shop.run_writes("SELECT id, total FROM orders WHERE id IN (1500, 1600, 1991) ORDER BY id")
    assert_equal("(id, total) after ending A", rows, [(1500, 55), (1991, 66)])
    assert_equal("row count", shop.run_writes("SELECT count(*) FROM orders"), [(1998,)])
    for order_id in (2000, 2001):
        assert_true(f" {order_id} |" in output, f"{order_id=} of the last, small batch is not listed: {output[-300:]}")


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
    shop.run_writes(*statements)
    xid = shop.find_oldest_xid("orders", "UPDATE")
    shop.restore_reads(f"before-{xid}", "--before-xid", xid)
    run_runbook_section(shop, "After a run of batches", xid)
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
    output = run_runbook_section(shop, "After a run of batches", shop.find_oldest_xid("orders", "UPDATE"))
    rows = shop.run_writes("SELECT id, total FROM orders WHERE total <> 10 ORDER BY id")
    assert_equal("(id, total) after ending A", rows, [(7, total), (1050, total)])
    for order_id in (7, 1050):
        assert_equal(f"{order_id=} is listed", f" {order_id} |" in output, context.should_inject_fault)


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
    run_runbook_section(shop, "After a run of batches", shop.find_oldest_xid("orders", "UPDATE"))
    assert_equal("total of the later order", shop.run_writes("SELECT total FROM orders WHERE id = 5000"), [(total,)])


@define_case(timeout_seconds=300)
def check_ending_a_repairs_or_lists_null_value(context):
    """Trigger: a batched `SET total = 0` overwrites an order's null total. Control: that total is 7."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "ALTER TABLE orders ALTER total DROP NOT NULL")
    shop.insert_orders(1000)
    shop.run_writes(f"INSERT INTO orders VALUES (5000, {'NULL' if context.should_inject_fault else 7})")
    shop.run_writes(*(f"UPDATE orders SET total = 0 WHERE id % 2 = {index}" for index in range(2)))
    output = run_runbook_section(shop, "After a run of batches", shop.find_oldest_xid("orders", "UPDATE"))
    rows = shop.run_writes("SELECT id FROM orders WHERE total = 0")
    assert_true(not rows or " 5000 |" in output, f"damaged {rows=} are not in the final list: {output[-40:]}")
