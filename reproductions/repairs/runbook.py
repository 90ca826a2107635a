"""Steps of docs/incident-runbook.md that succeed, and leave damaged rows or issue IDs again."""

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    try_query,
    wait_until,
)
from reproductions.repairs.tables import COUNT_ORDERS, DROP_ORDERS, is_reported
from reproductions.restore.tables import restore_table, start_with_orders
from reproductions.support.reversals import GET_XID, commit_mistake
from reproductions.support.shop import CREATE_ORDERS
from reproductions.support.stock import StockServer

COUNT_DAMAGED_ORDERS = "SELECT count(*) FROM orders WHERE total = 0"


def restore_before_oldest_mistake(context, shop):
    """Return the result of ending A, after an update and a drop. Trigger: 100 orders commit between them."""
    shop.insert_orders(100 * (not context.should_inject_fault) + 1)
    shop.run_writes("UPDATE orders SET total = 0")
    shop.run_writes(f"INSERT INTO orders SELECT FROM generate_series(1, {100 * context.should_inject_fault})")
    commit_mistake(context, shop, DROP_ORDERS)
    return restore_table(shop, shop.find_oldest_xid("orders", "UPDATE", "DROP TABLE"))


@define_case(timeout_seconds=120)
def check_ending_a_keeps_orders_between_two_mistakes(context):
    """Trigger: 100 orders commit between a bad update and a drop. Control: they commit before both."""
    shop = start_with_orders(context)
    result = restore_before_oldest_mistake(context, shop)
    if not is_reported(result):
        [(row_count,)], next_id = shop.run_writes(COUNT_ORDERS), shop.insert_orders(1)
        assert_true(
            row_count == 5101 and next_id > 5101,
            f"{row_count=} {next_id=} after {result} without a warning; expected 5101 rows, and an ID above 5101",
        )


@define_case(timeout_seconds=120)
def check_subscriber_continues_after_table_restore(context):
    """Trigger: 100 orders commit between a bad update and a drop. Control: they commit before both."""
    shop = start_with_orders(
        context, "CREATE PUBLICATION changes FOR TABLE orders", database_flags=["--set=wal_level=logical"]
    )
    subscriber = StockServer(context).create_data_directory().start_server()
    source = shop.writes_uri.replace("\\", "\\\\").replace("'", "\\'")
    run_query(subscriber.uri, CREATE_ORDERS, f"CREATE SUBSCRIPTION changes CONNECTION E'{source}' PUBLICATION changes")
    list_states = "SELECT srsubstate::text FROM pg_subscription_rel"
    require_condition(wait_until(lambda: run_query(subscriber.uri, list_states) == [("r",)], 30), "no initial copy")
    result = restore_before_oldest_mistake(context, shop)
    if is_reported(result):
        return
    shop.run_writes("INSERT INTO orders (total) VALUES (777)")
    has_order = wait_until(lambda: try_query(subscriber.uri, "SELECT 1 FROM orders WHERE total = 777") == [(1,)], 20)
    errors = [line for line in subscriber.log_path.read_text().splitlines() if "ERROR" in line]
    assert_true(has_order, f"the subscriber lacks the first order after {result} without a warning: {errors[-1:]}")


def zero_totals(connection, first_id, last_id, batch_size):
    for start_id in range(first_id, last_id + 1, batch_size):
        end_id = min(start_id + batch_size - 1, last_id)
        run_statement(connection, f"UPDATE orders SET total = 0 WHERE id BETWEEN {start_id} AND {end_id}")


@define_case(timeout_seconds=120)
def check_reversal_of_run_includes_its_small_last_batch(context):
    """A script updates 100 rows at a time. Trigger: its last batch has 19 rows. Control: it has 20."""
    shop = start_with_orders(context)
    zero_totals(context.open_connection(shop.writes_uri), 1, 2019 if context.should_inject_fault else 2020, 100)
    result = shop.cluster.run_command("revert", "shop", "--run", shop.find_oldest_xid("orders", "UPDATE"), "--apply")
    if not is_reported(result):
        assert_equal(f"damaged rows after {result} without a warning", shop.run_writes(COUNT_DAMAGED_ORDERS), [(0,)])


@define_case(timeout_seconds=120)
def check_history_lists_script_that_zeroes_table_in_small_batches(context):
    """A script updates all 5,000 rows. Trigger: it commits 10 rows at a time. Control: 20."""
    shop = start_with_orders(context)
    zero_totals(context.open_connection(shop.writes_uri), 1, 5000, 10 if context.should_inject_fault else 20)
    require_equal("damaged rows", shop.run_writes(COUNT_DAMAGED_ORDERS), [(5000,)])
    assert_true(shop.find_oldest_xid("orders", "UPDATE"), "`history --table orders` lists no update of its 5000 rows")


@define_case(timeout_seconds=120)
def check_history_separates_mistake_from_run_of_regular_job(context):
    """A job updates 50 events at a time. A script then zeroes 1,500 orders, and 50 events in each of its batches.

    Trigger: both use the same role and application name. Control: the script has its own application name.
    """
    shop = start_with_orders(
        context, "CREATE TABLE events AS SELECT generate_series(1, 50) AS id, 0 AS attempt_count", "ANALYZE"
    )
    update_events = "UPDATE events SET attempt_count = attempt_count + 1"
    job = context.open_connection(shop.writes_uri)
    script = context.open_connection(shop.writes_uri, application_name="" if context.should_inject_fault else "script")
    for _ in range(30):
        run_statement(job, update_events)
    xids = []
    for start_id in range(1, 1500, 30):
        with script.transaction():
            run_statement(
                script, f"{update_events}; UPDATE orders SET total = 0 WHERE id - {start_id} BETWEEN 0 AND 29"
            )
            xids += run_statement(script, GET_XID)[0]
    assert_equal(
        "XID of the oldest update that `history --table orders` lists",
        shop.find_oldest_xid("orders", "UPDATE"),
        xids[0],
    )


@define_case(timeout_seconds=120)
def check_ending_b_issues_no_id_of_trigger_again(context):
    """A trigger takes IDs from a sequence that is replaced after the mistake. Trigger: by one of another name."""
    create_function = """CREATE OR REPLACE FUNCTION assign_id() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN NEW.id = nextval('{}'); RETURN NEW; END $$"""
    shop = start_with_orders(
        context,
        "CREATE TABLE invoices (id int, total int); CREATE SEQUENCE invoice_ids",
        create_function.format("invoice_ids"),
        "CREATE TRIGGER assignment BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION assign_id()",
    )
    shop.insert_orders(100, "invoices")
    shop.restore_reads("before", "--before-xid", commit_mistake(context, shop, DROP_ORDERS))
    name = "invoice_numbers" if context.should_inject_fault else "invoice_ids"
    shop.run_writes(f"DROP SEQUENCE invoice_ids; CREATE SEQUENCE {name} START 101; {create_function.format(name)}")
    last_issued_id = shop.insert_orders(100, "invoices")
    result = shop.move_writes("before")
    if context.should_inject_fault and result.exit_code == 3:
        assert_true("public.invoice_numbers" in str(result.value), f"the refusal names no sequence: {result}")
        run_query(shop.get_branch_uri("before"), f"SELECT setval('invoice_ids', {last_issued_id})")
        result = shop.move_writes("before")
    require_equal(f"exit code of {result}", result.exit_code, 0)
    next_id, unmatched = shop.insert_orders(1, "invoices"), result.value["left_behind"].get("unmatched_sequences")
    assert_true(next_id > last_issued_id, f"{next_id=} {last_issued_id=} after {result} with {unmatched=}")


@define_case(timeout_seconds=120)
def check_history_lists_replicated_truncation(context):
    """Trigger: the publisher truncates a subscribed table. Control: a client of the subscriber does."""
    publisher = StockServer(context).create_data_directory().start_server(wal_level="logical")
    run_query(publisher.uri, CREATE_ORDERS, "CREATE PUBLICATION changes FOR TABLE orders")
    shop = start_with_orders(context, f"CREATE SUBSCRIPTION changes CONNECTION '{publisher.uri}' PUBLICATION changes")
    list_states = "SELECT srsubstate::text FROM pg_subscription_rel"
    require_condition(wait_until(lambda: shop.run_writes(list_states) == [("r",)], 30), "the table is not synchronized")
    run_query(publisher.uri if context.should_inject_fault else shop.writes_uri, "TRUNCATE orders")
    require_condition(wait_until(lambda: shop.run_writes(COUNT_ORDERS) == [(0,)], 30), "the table still has rows")
    has_entry = wait_until(lambda: shop.find_oldest_xid("orders", "TRUNCATE"), 10)
    actions = [change["action"] for entry in shop.list_history() for change in entry["changes"]]
    assert_true(has_entry, f"`history` lists no truncation of the 5000 orders, only {actions=}")
