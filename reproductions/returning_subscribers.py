"""Subscribers that are set up again after a move of the endpoint writes, which later returns (REP1)."""

import time

from .clients_support import Database, start_stock_server
from .harness import assert_equal, assert_true, define_case, require_condition, run_query, wait_until

CREATE_TABLE = "CREATE TABLE orders (id int)"


class Subscriber:
    def __init__(self, context):
        publication = "CREATE PUBLICATION orders FOR TABLE orders"
        database = Database(context, CREATE_TABLE, publication, database_flags=("--set", "wal_level=logical"))
        self.cluster, self.publisher_uri, self.uri = database.cluster, database.writes_uri, start_stock_server(context)
        self.subscribe = (
            f"CREATE SUBSCRIPTION reports CONNECTION '{self.publisher_uri}' PUBLICATION orders WITH (copy_data = false)"
        )
        run_query(self.uri, CREATE_TABLE, self.subscribe)
        self.cluster.require_command("branch", "create", "shop/restored")

    def list_ids(self):
        return [order_id for (order_id,) in run_query(self.uri, "SELECT id FROM orders ORDER BY id")]

    def insert_order(self, order_id, padding_megabytes):
        write_padding = f"SELECT pg_logical_emit_message(true, 'padding', repeat('x', {padding_megabytes << 20}))"
        run_query(self.publisher_uri, write_padding, f"INSERT INTO orders VALUES ({order_id})")

    def move_writes(self, *branches):
        for branch in branches:
            self.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch, "--timeout", "1s")

    def follow_restored_branch(self, padding_megabytes):
        self.move_writes("restored")
        detach = ("ALTER SUBSCRIPTION reports DISABLE", "ALTER SUBSCRIPTION reports SET (slot_name = NONE)")
        run_query(self.uri, *detach, "DROP SUBSCRIPTION reports", self.subscribe)
        self.insert_order(1, padding_megabytes)
        require_condition(wait_until(lambda: 1 in self.list_ids(), 40), "the subscriber does not follow the branch")

    def assert_no_skipped_commit(self):
        self.insert_order(2, 2)
        self.insert_order(3, 40)
        if not wait_until(lambda: 3 in self.list_ids(), 40):
            return "the subscriber has stopped"
        return assert_equal("IDs of a subscriber that has received the latest commit", self.list_ids(), [1, 2, 3])


@define_case(timeout_seconds=180)
def check_subscriber_skips_no_commit_silently_when_writes_returns(context):
    """Trigger: a subscriber is set up again after a move of writes. That branch logs 20 MB, and writes returns.

    Control: that branch logs almost nothing.
    """
    subscriber = Subscriber(context)
    subscriber.follow_restored_branch(20 if context.should_inject_fault else 0)
    subscriber.move_writes("main")
    return subscriber.assert_no_skipped_commit()


@define_case(timeout_seconds=180)
def check_subscriber_skips_no_commit_silently_when_writes_returns_through_third_branch(context):
    """As the previous case, but writes returns through a branch on which the subscriber is not set up."""
    subscriber = Subscriber(context)
    subscriber.cluster.require_command("branch", "create", "shop/third")
    subscriber.follow_restored_branch(20 if context.should_inject_fault else 0)
    subscriber.move_writes("third", "main")
    return subscriber.assert_no_skipped_commit()


@define_case(timeout_seconds=240)
def check_subscriber_skips_no_commit_silently_when_writes_returns_through_purged_branch(context):
    """As the previous case, but the branch on which the subscriber was set up is purged first. Other slots are kept."""
    subscriber = Subscriber(context)
    cluster = subscriber.cluster
    run_query(subscriber.publisher_uri, "SELECT pg_create_logical_replication_slot('untouched', 'pgoutput')")
    cluster.require_command("branch", "create", "shop/third")
    subscriber.follow_restored_branch(20 if context.should_inject_fault else 0)
    subscriber.move_writes("third")
    cluster.require_command("database", "update", "shop", "--retention", "1s", "--discard-history")
    cluster.require_command("branch", "delete", "shop/restored")
    # The undelete window ends after the retention and the bound on clock skew.
    time.sleep(5)
    cluster.require_command("gc", "shop")
    subscriber.move_writes("main")
    slots = run_query(subscriber.publisher_uri, "SELECT slot_name FROM pg_replication_slots")
    assert_true(("untouched",) in slots, f"{slots=}")
    return subscriber.assert_no_skipped_commit()


@define_case(timeout_seconds=240)
def check_subscriber_skips_no_commit_silently_after_forced_return_from_unreadable_branch(context):
    """As the first case, but a damaged catalog makes the branch unreadable, and writes returns with --force."""
    subscriber = Subscriber(context)
    subscriber.follow_restored_branch(20 if context.should_inject_fault else 0)
    run_query(subscriber.publisher_uri, "UPDATE pg_database SET datcollate = 'absent'")
    move = subscriber.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main", "--force")
    require_condition("not carried over" in str(move["left_behind"].get("warning")), f"{move=}")
    return subscriber.assert_no_skipped_commit()


@define_case(timeout_seconds=180)
def check_untouched_subscriber_continues_when_writes_returns(context):
    """Trigger: writes leaves and returns, and the subscriber is not set up again. Control: writes stays."""
    subscriber = Subscriber(context)
    if context.should_inject_fault:
        subscriber.move_writes("restored", "main")
    subscriber.insert_order(1, 0)
    assert_true(wait_until(lambda: subscriber.list_ids() == [1], 60), "the subscriber has stopped")
