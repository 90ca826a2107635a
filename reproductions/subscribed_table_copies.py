"""Subscriptions that have copied a table on the branch that the endpoint writes leaves."""

import time

from psycopg import sql

from .harness import assert_equal, assert_true, define_case, require_condition, require_equal, run_query, wait_until
from .incidents_support import Shop

CREATE_PRICES = "CREATE TABLE prices (id int PRIMARY KEY); CREATE TABLE stock (id int PRIMARY KEY)"
STATE_QUERY = "SELECT bool_and(srsubstate = 'r'), (SELECT count(*) FROM pg_replication_origin) FROM pg_subscription_rel"


def wait_for_table_copies(shop):
    require_condition(wait_until(lambda: shop.run_writes(STATE_QUERY) == [(True, 1)], 60), "a table copy has not ended")


def wait_for_confirmation(publisher_uri):
    lsn = run_query(publisher_uri, "SELECT pg_current_wal_lsn()")[0][0]
    query = f"SELECT confirmed_flush_lsn >= '{lsn}' FROM pg_replication_slots WHERE slot_name = 'feed'"
    require_condition(wait_until(lambda: run_query(publisher_uri, query) == [(True,)], 60), f"{lsn=} is unconfirmed")


def start_subscriber(context):
    shop = Shop(context)
    publisher_uri = shop.cluster.create_database("catalog", "--set", "wal_level=logical")
    run_query(publisher_uri, CREATE_PRICES, "CREATE PUBLICATION prices FOR TABLE prices", "CREATE PUBLICATION other")
    shop.run_writes(
        CREATE_PRICES, sql.SQL("CREATE SUBSCRIPTION feed CONNECTION {} PUBLICATION prices").format(publisher_uri)
    )
    wait_for_table_copies(shop)
    return shop, publisher_uri


def assert_complete_or_disabled(shop, publisher_uri, table, lacks_rows):
    result = shop.move_writes("before")
    require_condition(result.exit_code == 0, str(result))
    if result.value["left_behind"].get("disabled_subscriptions"):
        assert_true(lacks_rows, "a subscription that has every table copy is disabled")
        return "the subscription is disabled and named"
    run_query(publisher_uri, f"INSERT INTO {table} VALUES (1000)")
    wait_for_confirmation(publisher_uri)
    query = f"SELECT count(*) FROM {table}"
    assert_equal(
        f"row count of {table} under an enabled subscription", shop.run_writes(query), run_query(publisher_uri, query)
    )


@define_case(timeout_seconds=180)
def check_subscription_is_disabled_after_publication_is_set_back(context):
    """Trigger: after the fork, SET PUBLICATION is run by mistake and undone. Control: the rows are streamed."""
    shop, publisher_uri = start_subscriber(context)
    shop.cluster.require_command("branch", "create", "shop/before")
    if context.should_inject_fault:
        shop.run_writes("ALTER SUBSCRIPTION feed SET PUBLICATION other")
        time.sleep(8)
    run_query(publisher_uri, "INSERT INTO prices SELECT generate_series(1, 50)")
    wait_for_confirmation(publisher_uri)
    if context.should_inject_fault:
        shop.run_writes("ALTER SUBSCRIPTION feed SET PUBLICATION prices")
        wait_for_table_copies(shop)
    require_condition(shop.run_writes("SELECT count(*) FROM prices") == [(50,)], "production lacks the rows")
    return assert_complete_or_disabled(shop, publisher_uri, "prices", lacks_rows=True)


@define_case(timeout_seconds=180)
def check_subscription_is_disabled_after_refresh_adds_table(context):
    """Trigger: REFRESH PUBLICATION copies a further table after the fork. Control: before the fork."""
    shop, publisher_uri = start_subscriber(context)
    run_query(
        publisher_uri, "INSERT INTO stock SELECT generate_series(1, 50)", "ALTER PUBLICATION prices ADD TABLE stock"
    )
    if context.should_inject_fault:
        shop.cluster.require_command("branch", "create", "shop/before")
    shop.run_writes("ALTER SUBSCRIPTION feed REFRESH PUBLICATION")
    wait_for_table_copies(shop)
    if not context.should_inject_fault:
        shop.cluster.require_command("branch", "create", "shop/before")
    return assert_complete_or_disabled(shop, publisher_uri, "stock", lacks_rows=context.should_inject_fault)


@define_case(timeout_seconds=170)
def check_subscription_is_disabled_after_copied_table_is_dropped(context):
    """Trigger: after the fork, production copies a table again, and drops it. Control: it keeps the table."""
    shop, publisher_uri = start_subscriber(context)
    shop.cluster.require_command("branch", "create", "shop/before")
    shop.run_writes("ALTER SUBSCRIPTION feed SET PUBLICATION other")
    time.sleep(8)
    run_query(publisher_uri, "INSERT INTO prices SELECT generate_series(1, 50)")
    wait_for_confirmation(publisher_uri)
    shop.run_writes("ALTER SUBSCRIPTION feed SET PUBLICATION prices")
    wait_for_table_copies(shop)
    require_equal("rows", shop.run_writes("SELECT count(*) FROM prices"), [(50,)])
    if context.should_inject_fault:
        shop.run_writes("DROP TABLE prices")
    return assert_complete_or_disabled(shop, publisher_uri, "prices", True)


@define_case(timeout_seconds=170)
def check_subscription_survives_catalog_lock_in_other_database(context):
    """Trigger: a transaction on the target has locked pg_subscription_rel in another database. Control: none has."""
    shop, publisher_uri = start_subscriber(context)
    run_query(shop.admin_uri, "CREATE DATABASE archive")
    for name in ("first", "second"):
        run_query(
            shop.get_branch_uri("main", "archive"),
            sql.SQL("CREATE SUBSCRIPTION " + name + " CONNECTION {} PUBLICATION other WITH (connect = false)").format(
                publisher_uri
            ),
        )
    shop.cluster.require_command("branch", "create", "shop/before")
    if context.should_inject_fault:
        context.open_connection(shop.get_branch_uri("before", "archive")).execute("BEGIN; LOCK pg_subscription_rel")
    result = shop.move_writes("before")
    require_equal("exit code of the move", result.exit_code, 0)
    assert_equal(
        f"disabled subscriptions after {result}",
        result.value["left_behind"]["disabled_subscriptions"],
        ["archive.first", "archive.second"],
    )
    return str(result)
