"""CYCLE sequences and renamed types after moves of `writes`, and the limits of a disk and of a swap's replacement."""

import time

from .harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from .incidents_support import CREATE_ORDERS, Shop
from .infrastructure_support import enter_mount_namespace, mount_small_disk


def assert_main_issues_new_id(shop, last_issued_id):
    require_equal("exit_code of the move to main", shop.move_writes("main").exit_code, 0)
    [(next_id,)] = shop.run_writes("SELECT nextval('orders_id_seq')")
    assert_true(next_id > last_issued_id, f"main issued next_id={next_id}, and has rows up to id={last_issued_id}")


@define_case(timeout_seconds=120)
def check_cyclic_sequence_ignores_dropped_sequence_with_its_name(context):
    """Trigger: a table from after the fork is created again on the restored branch, and is dropped there. Its CYCLE
    sequence never wraps. Then writes returns to main. Control: the table is not dropped.
    """
    shop = Shop(context)
    migration = (CREATE_ORDERS, "ALTER SEQUENCE orders_id_seq CYCLE")
    shop.cluster.require_command("branch", "create", "shop/earlier")
    shop.run_writes(*migration)
    last_issued_id = shop.insert_orders(1000)
    require_equal("exit_code of the first move", shop.move_writes("earlier").exit_code, 0)
    shop.run_writes(*migration)
    shop.insert_orders(5)
    if context.should_inject_fault:
        shop.run_writes("DROP TABLE orders")
    assert_main_issues_new_id(shop, last_issued_id)


@define_case(timeout_seconds=120)
def check_cyclic_sequence_ignores_lower_limit_of_source(context):
    """Trigger: main raises a CYCLE sequence's MAXVALUE and passes the previous one. writes moves to a branch from before
    that, and returns without having taken a value. Control: NO CYCLE.
    """
    shop = Shop(context)
    cycle = "CYCLE" if context.should_inject_fault else "NO CYCLE"
    shop.run_writes(CREATE_ORDERS, f"ALTER SEQUENCE orders_id_seq MAXVALUE 500 {cycle}")
    shop.cluster.require_command("branch", "create", "shop/earlier")
    shop.run_writes("ALTER SEQUENCE orders_id_seq NO MAXVALUE")
    last_issued_id = shop.insert_orders(1000)
    require_equal("exit_code of the first move", shop.move_writes("earlier").exit_code, 0)
    assert_main_issues_new_id(shop, last_issued_id)


@define_case(timeout_seconds=120)
def check_moved_statement_keeps_renamed_type_in_swap(context):
    """Trigger: a prepared statement has moved to a branch where its parameter's domain has another OID. There the
    domain is renamed, another gets its name, and the server is swapped. Control: no swap.
    """
    shop = Shop(context)
    migration = "CREATE DOMAIN amount AS numeric(12, 4); CREATE TABLE rates (rate amount)"
    shop.cluster.require_command("branch", "create", "shop/earlier")
    shop.run_writes(CREATE_ORDERS, migration)
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "PREPARE add_rate AS INSERT INTO rates VALUES ($1)")
    run_query(shop.get_branch_uri("earlier"), migration)
    require_equal("exit_code of the move", shop.move_writes("earlier").exit_code, 0)
    shop.run_writes("ALTER DOMAIN amount RENAME TO exact_amount; CREATE DOMAIN amount AS numeric(12, 2)")
    run_statement(connection, "EXECUTE add_rate(1.2345)")
    if context.should_inject_fault:
        shop.cluster.require_command("swap", "shop/earlier")
    result = try_statement(connection, "EXECUTE add_rate(1.2345)")
    rows = shop.run_writes("SELECT DISTINCT rate::text FROM rates")
    assert_equal(f"saved rates after {result=}", rows, [("1.2345",)])


NOTIFY = "SELECT count(pg_notify('jobs', id || repeat('x', 7900))) FROM generate_series(1, {}) id"


def fill_notification_queue(context):
    """Return the URIs of production and of a test branch, the branch's listener, and the number of notifications."""
    enter_mount_namespace()
    cluster = context.start_cluster("--object-latency", "none", "--compute-agents", 1)
    mount_small_disk(context, cluster, "compute-agent-1", 300)
    production_uri = cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    listener = context.open_connection(uri)
    run_statement(listener, "LISTEN jobs")
    run_statement(listener, "BEGIN")
    results = [try_query(uri, NOTIFY.format(500)) for _ in range(80 if context.should_inject_fault else 3)]
    require_condition(isinstance(results[-1], list) != context.should_inject_fault, f"last result={results[-1]}")
    return production_uri, uri, listener, 500 * sum(isinstance(result, list) for result in results)


@define_case(timeout_seconds=180)
def check_notification_queue_recovers_from_disk_reserve(context):
    """Trigger: a test branch's queue grows up to the disk's reserve behind a listener, which then disconnects.

    Control: the queue stays below the reserve. The case mounts a tmpfs, so it requires root.
    """
    production_uri, uri, listener, _ = fill_notification_queue(context)
    listener.close()

    def run_statements():
        # On a stock server, this function truncates the queue.
        try_query(uri, "SELECT pg_notification_queue_usage()")
        return [try_query(uri, NOTIFY.format(2)), try_query(production_uri, "CREATE TEMP TABLE items AS SELECT 1")]

    expected = [[(2,)], "SELECT 1"]
    wait_until(lambda: run_statements() == expected, 30, 1)
    assert_equal("NOTIFY, and production's temporary table, 30 s after the listener left", run_statements(), expected)


@define_case(timeout_seconds=180)
def check_listener_receives_notification_queue_at_disk_reserve(context):
    """Trigger: a test branch's queue grows up to the disk's reserve behind a listener, which then commits.

    Control: the queue stays below the reserve. The case mounts a tmpfs, so it requires root.
    """
    production_uri, _, listener, sent_count = fill_notification_queue(context)
    notifications = []
    listener.add_notify_handler(lambda notification: notifications.append(notification.channel))
    assert_equal("the listener's COMMIT", try_statement(listener, "COMMIT"), "COMMIT")
    assert_equal("number of notifications", len(notifications), sent_count)
    create_table = "CREATE TEMP TABLE items AS SELECT 1"
    wait_until(lambda: try_query(production_uri, create_table) == "SELECT 1", 60, 1)
    assert_equal("production's temporary table", try_query(production_uri, create_table), "SELECT 1")


@define_case(timeout_seconds=150)
def check_swap_refused_for_lowered_limit_ends_no_connection(context):
    """Trigger: a swap lowers max_replication_slots, a transaction that it waits for creates too many slots, and another
    connection has a temporary table. Control: that connection has none.
    """
    cluster = context.start_cluster("--object-latency", "none")
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int)", "ALTER SYSTEM SET max_replication_slots = 1")
    writer, bystander = context.open_connection(uri), context.open_connection(uri)
    run_statement(bystander, f"CREATE {'TEMP' if context.should_inject_fault else ''} TABLE items AS SELECT 1")
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1)")
    directories = [cluster.get_data_directory(name) for name in cluster.list_nodes("compute-agent")]
    swap = start_thread(cluster.run_command, "swap", "shop/main", "--timeout", "40s")
    has_standby = wait_until(lambda: any(any(path.glob("*/*/data/standby.signal")) for path in directories), 30)
    require_condition(has_standby, "the replacement did not start")
    time.sleep(4)
    run_statement(writer, "SELECT pg_create_physical_replication_slot('slot_' || id) FROM generate_series(1, 2) id")
    run_statement(writer, "COMMIT")
    result = swap.result()
    require_equal(f"exit_code of the swap with {result}", result.exit_code, REFUSED_EXIT_CODE)
    assert_equal(f"rows after a swap with {result}", try_statement(bystander, "TABLE items"), [(1,)])
