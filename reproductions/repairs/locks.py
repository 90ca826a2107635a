"""How long the repair of a dropped or truncated table stops the application's writes."""

import time

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_statement,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.repairs.tables import start_shop
from reproductions.restore.tables import restore_table, start_with_orders
from reproductions.support.reversals import commit_mistake, run_reversal


@define_case(timeout_seconds=120)
def check_reversal_of_truncation_does_not_stop_inserts_behind_idle_transaction(context):
    """One transaction has inserted an order and is idle. Trigger: the truncation has restarted the IDs."""
    shop = start_with_orders(context, "DELETE FROM orders WHERE id < 100")
    identity = "RESTART" if context.should_inject_fault else "CONTINUE"
    xid = commit_mistake(context, shop, f"TRUNCATE orders {identity} IDENTITY")
    idle_connection = context.open_connection(shop.writes_uri)
    run_statement(idle_connection, "BEGIN; INSERT INTO orders DEFAULT VALUES")
    command = start_thread(run_reversal, shop, [xid], "--apply")
    query = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'branchline revert' AND wait_event_type = 'Lock'"
    require_condition(wait_until(lambda: command.done() or shop.run_writes(query), 40), "the job has not progressed")
    result = try_query(shop.writes_uri, "INSERT INTO orders DEFAULT VALUES", timeout_seconds=20)
    run_statement(idle_connection, "COMMIT")
    assert_equal(f"another client's insert during {command.result()[0]}", result, "INSERT 0 1")


@define_case(timeout_seconds=180)
def check_restore_of_partition_scans_no_table_while_it_blocks_writers(context):
    """A client updates the referenced table. Trigger: only the partition was dropped. Control: its parent was too."""
    shop = start_shop(
        context,
        "CREATE TABLE customers AS SELECT md5(n::text) AS id, 0 AS visit_count FROM generate_series(1, 100000) n",
        "ALTER TABLE customers ADD PRIMARY KEY (id)",
        "CREATE TABLE orders (year int, customer_id text) PARTITION BY LIST (year)",
        "CREATE TABLE orders_2026 PARTITION OF orders FOR VALUES IN (2026)",
        "INSERT INTO orders SELECT 2026, id FROM customers, generate_series(1, 40)",
        "ALTER TABLE orders ADD FOREIGN KEY (customer_id) REFERENCES customers",
    )
    table = "orders_2026" if context.should_inject_fault else "orders"
    xid = commit_mistake(context, shop, f"DROP TABLE {table}")
    update = "UPDATE customers SET visit_count = visit_count + 1 WHERE id = md5('1')"
    context.start_clients(shop.writes_uri, [lambda connection: connection.execute(update)], think_seconds=0.02)
    command, monitor = start_thread(restore_table, shop, xid, table=table), context.open_connection(shop.writes_uri)
    query = """SELECT extract(epoch FROM clock_timestamp() - waitstart)::float8 FROM pg_locks
        WHERE relation = 'customers'::regclass AND mode = 'RowExclusiveLock' AND waitstart IS NOT NULL"""
    max_wait_seconds = 0
    while not command.done():
        max_wait_seconds = max([max_wait_seconds, *(row[0] for row in run_statement(monitor, query))])
        time.sleep(0.05)
    require_equal(f"exit code of {command.result()}", command.result().exit_code, 0)
    assert_true(
        max_wait_seconds < 0.8, f"the update waited {max_wait_seconds:.1f} s for its table lock; expected < 0.8 s"
    )
    return f"{max_wait_seconds=:.2f}"


@define_case(timeout_seconds=180)
def check_inserts_succeed_during_reversal_of_truncation(context):
    """A client inserts 20 orders a second. Trigger: the truncation has restarted the IDs."""
    shop = start_with_orders(context, "INSERT INTO orders SELECT FROM generate_series(1, 45000)")
    identity = "RESTART" if context.should_inject_fault else "CONTINUE"
    xid, latencies = commit_mistake(context, shop, f"TRUNCATE orders {identity} IDENTITY"), []

    def insert_order(connection):
        start_time = time.monotonic()
        try:
            connection.execute("INSERT INTO orders DEFAULT VALUES")
        finally:
            latencies.append(time.monotonic() - start_time)

    clients = context.start_clients(shop.writes_uri, [insert_order], think_seconds=0.05)
    require_condition(wait_until(lambda: clients.completion_times, 30), "no insert has committed")
    result, _ = run_reversal(shop, [xid], "--apply", "--skip-conflicts")
    clients.stop_threads()
    require_equal(f"exit code of {result}", result.exit_code, 0)
    assert_equal(
        f"first errors of {len(clients.failures)} during {result}, with max_latency_seconds={max(latencies):.1f}",
        clients.failures[:1],
        [],
    )


@define_case(timeout_seconds=120)
def check_canceled_reversal_of_truncation_releases_its_locks(context):
    """The job waits behind an idle transaction, and is canceled. Control: the operator also ends its session."""
    shop = start_with_orders(context, "DELETE FROM orders WHERE id < 100")
    xid = commit_mistake(context, shop, "TRUNCATE orders RESTART IDENTITY")
    run_statement(context.open_connection(shop.writes_uri), "BEGIN; INSERT INTO orders DEFAULT VALUES")
    command = start_thread(run_reversal, shop, [xid], "--apply")
    waiting_sessions = "pg_stat_activity WHERE application_name = 'branchline revert' AND wait_event_type = 'Lock'"
    has_waited = wait_until(lambda: shop.run_writes(f"SELECT 1 FROM {waiting_sessions}"), 40)
    require_condition(has_waited, "the job has not waited for a lock")
    [job] = shop.cluster.require_command("job", "list", "shop")
    shop.cluster.require_command("job", "cancel", "shop", job["id"])
    require_equal("exit code of the canceled command", command.result()[0].exit_code, 1)
    if not context.should_inject_fault:
        shop.run_writes(f"SELECT pg_terminate_backend(pid) FROM {waiting_sessions}")
    result = try_query(shop.writes_uri, "INSERT INTO orders DEFAULT VALUES", timeout_seconds=20)
    statements = shop.run_writes(f"SELECT query FROM {waiting_sessions}")
    assert_equal(f"insert after `job cancel`, beside the job's {statements=}", result, "INSERT 0 1")
