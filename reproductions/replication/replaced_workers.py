"""A subscription's apply worker on a replaced server, which a report keeps running."""

from reproductions.harness import (
    assert_equal,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.stock import StockServer

ROW_COUNT = 1000
CREATE_PRICES = f"""
CREATE TABLE prices (id int PRIMARY KEY, price int);
INSERT INTO prices SELECT generate_series(1, {ROW_COUNT}), 1"""
UPDATE_PRICE = "UPDATE prices SET price = 2 WHERE id = 1"
GET_PRICE = "SELECT price FROM prices WHERE id = 1"
COUNT_RECEIVING_WORKERS = "SELECT count(received_lsn) FROM pg_stat_subscription"
TIMEOUT_SECONDS = 90


def start_report_on_subscriber(context):
    """Return the cluster, the URIs of the publisher and of `writes`, and a report that has read no page of `prices`."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    # No timeout of either side frees the publisher's slot.
    cluster.create_database("shop", "--set", "autovacuum=off", "--set", "wal_receiver_timeout=0", cache_size="16MB")
    uri = cluster.get_uri("shop", "writes")
    publisher = StockServer(context).create_data_directory().start_server(wal_level="logical", wal_sender_timeout=0)
    run_query(publisher.uri, CREATE_PRICES, "CREATE PUBLICATION feed FOR TABLE prices")
    options = "PUBLICATION feed WITH (copy_data = false)"
    run_query(uri, CREATE_PRICES, f"CREATE SUBSCRIPTION feed CONNECTION '{publisher.uri}' {options}")
    # This table exceeds the cache, so it evicts `prices`.
    run_query(uri, "CREATE TABLE orders AS SELECT id, repeat('x', 1000) FROM generate_series(1, 60000) id")
    run_query(uri, "CREATE EXTENSION pg_buffercache", "CHECKPOINT", "SELECT pg_buffercache_evict_all()")
    run_query(
        uri, "CREATE INDEX ON orders (id)", "SET enable_seqscan = off", "SELECT max(repeat) FROM orders WHERE id > 0"
    )
    count_streams = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'"
    is_streaming = wait_until(lambda: run_query(publisher.uri, count_streams) == [(1,)], TIMEOUT_SECONDS)
    require_condition(is_streaming, "no worker streams")
    report = context.open_connection(uri)
    run_statement(report, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
    return cluster, publisher.uri, uri, report


@define_case(timeout_seconds=400)
def check_report_finishes_on_replaced_server_of_subscriber(context):
    """A report spans a swap, as pg_dump does.

    Trigger: the publisher then updates one row whose pages the replaced server has not cached. Control: it updates none.
    """
    cluster, publisher_uri, uri, report = start_report_on_subscriber(context)
    cluster.require_command("swap", "shop")
    if context.should_inject_fault:
        run_query(publisher_uri, UPDATE_PRICE)
        # The new server's worker gets the slot only after the replaced server's worker has exited.
        wait_until(lambda: run_query(uri, GET_PRICE) == [(2,)], TIMEOUT_SECONDS)
    result = start_thread(try_statement, report, f"SELECT count(*), ({GET_PRICE}) FROM prices")
    wait_until(result.done, TIMEOUT_SECONDS)
    assert_equal(f"the report's result after {TIMEOUT_SECONDS=}", result.done() and result.result(), [(ROW_COUNT, 1)])


@define_case(timeout_seconds=400)
def check_subscription_continues_after_swap_beside_report(context):
    """Trigger: a report keeps the replaced server running. Control: the report ends before the swap."""
    cluster, publisher_uri, uri, report = start_report_on_subscriber(context)
    if not context.should_inject_fault:
        run_statement(report, "COMMIT")
    cluster.require_command("swap", "shop")
    # A change would end the replaced server's worker, whose commit fails, so the update comes later.
    wait_until(lambda: run_query(uri, COUNT_RECEIVING_WORKERS) == [(1,)], TIMEOUT_SECONDS)
    assert_equal(f"receiving workers after {TIMEOUT_SECONDS=}", run_query(uri, COUNT_RECEIVING_WORKERS), [(1,)])
    run_query(publisher_uri, UPDATE_PRICE)
    wait_until(lambda: run_query(uri, GET_PRICE) == [(2,)], TIMEOUT_SECONDS)
    assert_equal(f"the subscriber's price after {TIMEOUT_SECONDS=}", run_query(uri, GET_PRICE), [(2,)])
