"""Prepared transactions and subscriptions that a branch inherits from its parent (BR10, SEC23)."""

from psycopg import sql

from .harness import assert_equal, define_case, require_condition, run_query, wait_until
from .incidents_support import CREATE_ORDERS, Shop


@define_case(timeout_seconds=90)
def check_branch_before_two_phase_commit_keeps_only_other_prepared_transactions(context):
    """Trigger: `branch create --before-xid` of a two-phase `DROP TABLE`, beside another prepared transaction.

    Control: the drop has one phase.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE events (id int)")
    shop.run_writes("BEGIN; INSERT INTO events VALUES (1); PREPARE TRANSACTION 'other'")
    if context.should_inject_fault:
        shop.run_writes("BEGIN; DROP TABLE orders; PREPARE TRANSACTION 'migration'")
    shop.run_writes("INSERT INTO events VALUES (2)")
    shop.run_writes("COMMIT PREPARED 'migration'" if context.should_inject_fault else "DROP TABLE orders")
    xid = shop.find_oldest_xid("orders", "DROP TABLE")
    shop.cluster.require_command("branch", "create", "shop/before", "--before-xid", xid)
    actual = run_query(shop.get_branch_uri("before"), "SELECT gid FROM pg_prepared_xacts")
    assert_equal("prepared transactions", actual, [("other",)])


@define_case(timeout_seconds=120)
def check_subscription_is_disabled_after_set_publication(context):
    """Trigger: production switches a subscription to another publication after the fork. Control: it does not."""
    shop = Shop(context)
    publisher_uri = shop.cluster.create_database("catalog", "--set", "wal_level=logical")
    create_prices = "CREATE TABLE prices (id int PRIMARY KEY)"
    run_query(publisher_uri, create_prices, "CREATE PUBLICATION prices FOR TABLE prices", "CREATE PUBLICATION other")
    shop.run_writes(
        create_prices, sql.SQL("CREATE SUBSCRIPTION feed CONNECTION {} PUBLICATION prices").format(publisher_uri)
    )
    state_query = "SELECT srsubstate, (SELECT count(*) FROM pg_replication_origin) FROM pg_subscription_rel"
    require_condition(
        wait_until(lambda: shop.run_writes(state_query) == [("r", 1)], 60), "the initial copy has not ended"
    )
    shop.cluster.require_command("branch", "create", "shop/before")
    if context.should_inject_fault:
        shop.run_writes("ALTER SUBSCRIPTION feed SET PUBLICATION other")
    disabled_names = shop.move_writes("before").value["left_behind"].get("disabled_subscriptions", [])
    assert_equal("disabled subscriptions", disabled_names, ["sales.feed"] if context.should_inject_fault else [])
