"""Replication slots and subscriptions skip no change silently."""

import itertools
import os
import random
import re
import struct
import time

import psutil
from psycopg import sql

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    try_query,
    wait_until,
)
from reproductions.support.databases import (
    CLUSTER_FLAGS,
    INSERT_ORDERS,
    start_database,
    start_test_branch,
    wait_for_standby,
)
from reproductions.support.replication import start_archiving_database, start_replica, wait_for_archive
from reproductions.support.sessions import Database
from reproductions.support.shop import CREATE_ORDERS, Shop
from reproductions.support.stock import (
    StockServer,
    create_shared_directory,
    run_program,
    start_program,
    start_stock_server,
)
from reproductions.support.wire import encode_message, encode_query, open_wire_client

CREATE_SLOT = "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')"
COUNT_CHANGES = "SELECT count(*) FROM pg_logical_slot_peek_changes('changes', NULL, NULL) WHERE data LIKE 'table%'"
TABLE_COUNT = 40
CREATE_TABLE = "CREATE TABLE orders (id int)"
SWAP_COUNT = 12
COUNT_STORED_ROWS = "SELECT count(*) FROM heap_page_items(get_raw_page('orders', 0)) WHERE lp_len > 0"
LIST_IDS = "SELECT id FROM payments ORDER BY id"
EVENTS = ("swap", "swap", "failover", "test branch", "restore", "return to main")
CATCH_UP_SECONDS = 90
CREATE_PRICES = "CREATE TABLE prices (id int PRIMARY KEY); CREATE TABLE stock (id int PRIMARY KEY)"
STATE_QUERY = "SELECT bool_and(srsubstate = 'r'), (SELECT count(*) FROM pg_replication_origin) FROM pg_subscription_rel"
INSERT_BULK_ORDERS = "INSERT INTO orders SELECT generate_series(1, 100000)"


@define_case(timeout_seconds=120)
def check_slot_from_replication_command_keeps_its_wal_with_a_short_retention(context):
    """Trigger: with a retention of 2 s, CREATE_REPLICATION_SLOT reserves WAL from a checkpoint outside the retention.

    Control: the retention is one hour.
    """
    shop = Shop(context, database_flags=("--retention", "2s" if context.should_inject_fault else "1h"))
    shop.run_writes(CREATE_ORDERS)
    for _ in range(4):
        shop.insert_orders(50000)
        time.sleep(2.5)
        shop.cluster.require_command("gc", "shop")
    uri = shop.cluster.get_uri("shop/main")
    command = "CREATE_REPLICATION_SLOT receiver PHYSICAL RESERVE_WAL"
    result = run_program("psql", "-X", f"{uri}{'&' if '?' in uri else '?'}replication=true", "-c", command)
    require_equal(f"exit code of psql with stderr={result.stderr!r}", result.returncode, 0)
    [(end_lsn,)] = run_query(uri, "SELECT pg_current_wal_lsn()::text")
    shop.cluster.require_command("swap", "shop")
    shop.insert_orders(1)
    flags = ("--slot=receiver", "--no-loop", "--no-sync", f"--endpos={end_lsn}")
    result = run_program("pg_receivewal", "-d", uri, "-D", create_shared_directory(context), *flags)
    assert_true(result.returncode == 0, f"pg_receivewal: {result.stderr}")


@define_case(timeout_seconds=180)
def check_first_move_of_writes_keeps_slot_that_was_created_on_its_target(context):
    """Trigger: before `writes` first moves to a branch, a slot is created there with the name of one on main.

    Control: it has another name.
    """
    cluster, _ = start_database(context, "--set", "wal_level=logical")
    uri, name = cluster.get_uri("shop", "writes"), "reports" if context.should_inject_fault else "other"
    run_query(uri, "SELECT pg_create_logical_replication_slot('reports', 'test_decoding')")
    cluster.require_command("branch", "create", "shop/restored")
    run_query(cluster.get_uri("shop/restored"), f"SELECT pg_create_logical_replication_slot('{name}', 'test_decoding')")
    endpoint = cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    run_query(uri, INSERT_ORDERS)
    query = f"SELECT count(*) FROM pg_logical_slot_get_changes('{name}', NULL, NULL) WHERE data LIKE '%orders%'"
    assert_equal(f"decoded rows after the move with result={endpoint}", try_query(uri, query), [(1000,)])


@define_case(timeout_seconds=90)
def check_subscription_is_disabled_after_skipped_changes(context):
    """Trigger: the mistake deletes a subscribed table's rows, so production skips the publisher's updates of them.

    Ending B follows. Control: the mistake updates the rows instead, so production applies those updates.
    """
    shop = Shop(context)
    publisher_uri = shop.cluster.create_database("catalog", "--set", "wal_level=logical")
    create_prices = "CREATE TABLE prices (id int PRIMARY KEY, price int)"
    run_query(publisher_uri, create_prices, "CREATE PUBLICATION prices FOR TABLE prices")
    run_query(publisher_uri, "INSERT INTO prices SELECT generate_series(1, 2000), 10")
    shop.run_writes(
        create_prices,
        sql.SQL("CREATE SUBSCRIPTION feed CONNECTION {} PUBLICATION prices").format(publisher_uri),
    )
    is_copied = wait_until(lambda: shop.run_writes("SELECT srsubstate FROM pg_subscription_rel") == [("r",)], 30)
    require_condition(is_copied, "the initial copy of prices did not finish in 30 s")
    shop.run_writes("DELETE FROM prices" if context.should_inject_fault else "UPDATE prices SET price = 0")
    shop.restore_reads("before", "--before-xid", shop.find_oldest_xid("prices", "DELETE", "UPDATE"))
    run_query(publisher_uri, "UPDATE prices SET price = 99 WHERE id <= 50")
    end_lsn = run_query(publisher_uri, "SELECT pg_current_wal_lsn()::text")[0][0]
    slot_query = f"SELECT confirmed_flush_lsn >= '{end_lsn}' FROM pg_replication_slots WHERE slot_name = 'feed'"
    require_condition(wait_until(lambda: run_query(publisher_uri, slot_query)[0][0], 30), "the slot did not advance")
    assert_move_disables_subscriptions(shop)


def assert_move_disables_subscriptions(shop, *other_names):
    result = shop.move_writes("before")
    require_condition(result.exit_code == 0, str(result))
    names = result.value["left_behind"].get("disabled_subscriptions")
    assert_equal("disabled subscriptions", names, [*other_names, "sales.feed"])
    assert_equal("enabled subscriptions", shop.run_writes("SELECT subname FROM pg_subscription WHERE subenabled"), [])


def swap_server(context, cluster, uri, connection):
    """Return connection, which the swap has moved. A control run closes it before the swap, and returns a new one."""
    if not context.should_inject_fault:
        connection.close()
    cluster.require_command("swap", "shop")
    return context.open_connection(uri) if connection.closed else connection


@define_case(timeout_seconds=150)
def check_logical_slot_keeps_its_catalog_rows_across_a_swap(context):
    """Trigger: a logical slot has unread changes from before an ALTER TABLE. A connection stays open across a swap, and
    then inserts into the tables.

    Control: the connection is closed before the swap, and a new one inserts.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", "--set", "wal_level=logical")
    connection = context.open_connection(uri)

    def run_for_each_table(statement):
        for index in range(TABLE_COUNT):
            connection.execute(statement.format(table=f"orders{index}"))

    run_for_each_table("CREATE TABLE {table} (id int PRIMARY KEY)")
    connection.execute(CREATE_SLOT)
    run_for_each_table("INSERT INTO {table} VALUES (1)")
    run_for_each_table("ALTER TABLE {table} ADD COLUMN note text")
    run_for_each_table("INSERT INTO {table} VALUES (2)")
    require_equal("decoded changes before the swap", try_query(uri, COUNT_CHANGES), [(2 * TABLE_COUNT,)])
    connection = swap_server(context, cluster, uri, connection)
    run_for_each_table("INSERT INTO {table} VALUES (3)")
    assert_equal("decoded changes", try_query(uri, COUNT_CHANGES), [(3 * TABLE_COUNT,)])
    return f"{3 * TABLE_COUNT} changes"


@define_case(timeout_seconds=150)
def check_logical_decoding_does_not_crash_after_a_swap_and_a_catalog_rewrite(context):
    """Trigger: a logical slot has unread changes from before `VACUUM FULL pg_class`. A connection stays open across a
    swap, and then reads pg_class.

    Control: the connection is closed before the swap, and a new one reads.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", "--set", "wal_level=logical")
    connection = context.open_connection(uri)
    for statement in (
        "CREATE TABLE orders (id int PRIMARY KEY)",
        CREATE_SLOT,
        "INSERT INTO orders VALUES (1)",
        "VACUUM FULL pg_class",
        "ALTER TABLE orders ADD COLUMN note int",
        "SELECT count(*) FROM pg_class",
        "INSERT INTO orders VALUES (2)",
        "SELECT relname FROM pg_class WHERE oid = 1259",
    ):
        connection.execute(statement)
    swap_server(context, cluster, uri, connection).execute("SELECT count(*) FROM pg_class")
    result = try_query(uri, COUNT_CHANGES)
    crashes = re.findall(r"terminated by signal \d+", str(cluster.run_command("logs", "shop").value))
    assert_equal(f"decoded changes, with crashes={crashes[:1]}", result, [(2,)])
    return "2 changes"


@define_case(timeout_seconds=150)
def check_failover_raises_wal_level_for_a_slot_newer_than_the_standby(context):
    """Trigger: wal_level=replica is pending on a database with a standby. A logical slot is then created, the server
    crashes, rows are inserted, and the server is swapped.

    Control: the slot is created before the setting changes.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", "--set", "wal_level=logical", "--standbys", "1")
    run_query(uri, "CREATE TABLE orders (id int)")
    standby_pid = wait_for_standby(cluster)
    if not context.should_inject_fault:
        run_query(uri, CREATE_SLOT)
    cluster.require_command("database", "update", "shop", "--set", "wal_level=replica")
    wait_for_standby(cluster, standby_pid)
    if context.should_inject_fault:
        run_query(uri, CREATE_SLOT)
    run_query(uri, INSERT_ORDERS)
    compute = cluster.get_compute("shop/main")
    kill_processes(cluster.list_server_processes(compute))
    cluster.wait_for_compute("shop/main", compute["pid"])
    wal_level = run_query(uri, INSERT_ORDERS, "SHOW wal_level")
    cluster.require_command("swap", "shop")
    run_query(uri, INSERT_ORDERS)
    assert_equal(
        f"decoded changes after a failover with wal_level={wal_level}", try_query(uri, COUNT_CHANGES), [(3000,)]
    )
    return "3000 changes"


@define_case(timeout_seconds=150)
def check_new_physical_slot_keeps_its_wal_with_a_short_retention(context):
    """Trigger: with a retention of 2 s, a physical slot reserves WAL from a checkpoint that is outside the retention.
    The server is swapped before pg_receivewal reads the slot.

    Control: the retention is one hour.
    """
    cluster, uri = start_database(context, "--retention", "2s" if context.should_inject_fault else "1h")
    for _ in range(3):
        run_query(uri, "INSERT INTO orders SELECT generate_series(1, 50000)")
        cluster.require_command("gc", "shop")
        time.sleep(2)
    time.sleep(3)
    cluster.require_command("gc", "shop")
    run_query(uri, "SELECT pg_create_physical_replication_slot('receiver', true)")
    [(end_lsn,)] = run_query(uri, "SELECT pg_current_wal_lsn()::text")
    cluster.require_command("swap", "shop")
    run_query(uri, INSERT_ORDERS)
    flags = ("--slot=receiver", "--no-loop", "--no-sync", f"--endpos={end_lsn}")
    result = run_program("pg_receivewal", "-d", uri, "-D", create_shared_directory(context), *flags)
    assert_true(result.returncode == 0, f"pg_receivewal: {result.stderr}")
    return "pg_receivewal read the slot's WAL"


@define_case(timeout_seconds=150)
def check_slot_is_readable_with_a_corrupt_local_wal_segment(context):
    """Trigger: bytes of a finished segment in the server's pg_wal change, before a logical slot has read them.

    Control: they stay intact.
    """
    cluster, uri = start_database(context, "--set", "wal_level=logical")
    run_query(uri, "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')", "SELECT pg_switch_wal()")
    [(name,)] = run_query(uri, INSERT_ORDERS, "SELECT pg_walfile_name(pg_switch_wal() - 1)")
    run_query(uri, "INSERT INTO orders SELECT generate_series(1, 100000)")
    if context.should_inject_fault:
        data_directory = psutil.Process(cluster.get_compute("shop/main")["pid"]).cwd()
        with open(f"{data_directory}/pg_wal/{name}", "r+b") as file:
            file.seek(20000)
            file.write(b"\xff" * 64)
    statement = "SELECT count(*) FROM pg_logical_slot_peek_changes('changes', NULL, NULL) WHERE data LIKE 'table%'"
    wait_until(lambda: try_query(uri, statement) == [(101000,)], 15, 1)
    assert_equal("decoded changes", try_query(uri, statement), [(101000,)])
    return "101000 changes"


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


def run_swaps_during_vacuum(context, timeout, expected_exit_codes):
    database = Database(
        context,
        "CREATE TABLE orders (id int)",
        "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')",
        *(f"ALTER TABLE orders ADD column_{index} int" for index in range(30)),
        database_flags=("--set", "wal_level=logical"),
    )
    vacuum = "VACUUM FULL pg_class" if context.should_inject_fault else "VACUUM pg_class"
    context.start_clients(database.writes_uri, [lambda connection: run_statement(connection, vacuum)], 0.2)
    for index in range(SWAP_COUNT):
        result = database.cluster.run_command("swap", "shop", "--timeout", timeout)
        assert_true(result.exit_code in expected_exit_codes, f"swap {index + 1} of {SWAP_COUNT}: {result}")


@define_case(timeout_seconds=240)
def check_replacement_survives_catalog_rewrites_with_logical_slot(context):
    """Trigger: swaps while a database with a logical slot runs VACUUM FULL of a catalog. Control: plain VACUUM.

    A swap may time out, which the next case covers.
    """
    run_swaps_during_vacuum(context, "4s", (0, 3))


@define_case(timeout_seconds=240)
def check_swap_succeeds_during_catalog_rewrites_with_logical_slot(context):
    """As the previous case, but every swap must succeed."""
    run_swaps_during_vacuum(context, "30s", (0,))


@define_case(timeout_seconds=120)
def check_physical_slot_keeps_its_rows_across_a_swap(context):
    """Trigger: a swap, after which a moved connection reads deleted rows that a replica's feedback has reserved.

    Once the slot is dropped, VACUUM must remove them.
    """
    database = Database(
        context,
        "CREATE EXTENSION pageinspect",
        "CREATE TABLE orders WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 1000) AS id",
        "SELECT pg_create_physical_replication_slot('replica', true)",
    )
    uri = database.writes_uri
    [(xid, lsn)] = run_query(uri, "SELECT pg_current_xact_id()::text::int, pg_current_wal_flush_lsn()::text")
    replica = open_wire_client(context, uri, replication="true")
    replica.exchange_messages(encode_query(f"START_REPLICATION SLOT replica {lsn}"), final_tags=b"W")
    replica.send_messages(encode_message(b"d", b"h" + struct.pack("!qIIII", 0, xid, 0, 0, 0)))
    has_xmin = wait_until(lambda: run_query(uri, "SELECT xmin IS NOT NULL FROM pg_replication_slots")[0][0], 30)
    require_condition(has_xmin, "the slot has no xmin")
    replica.close()

    connection = context.open_connection(uri)
    expected_count = run_query(uri, COUNT_STORED_ROWS)
    connection.execute("DELETE FROM orders")
    # The new backend computes its horizon when it meets the old versions of these catalog rows.
    connection.execute("ALTER TABLE orders ADD COLUMN note text")
    for _ in range(20):
        connection.execute("TABLE orders")
    database.require_swap()
    connection.execute("TABLE orders")
    assert_equal("stored rows with the slot", run_query(uri, COUNT_STORED_ROWS), expected_count)

    def vacuum_table():
        connection.execute("VACUUM (TRUNCATE false) orders")
        return run_query(uri, COUNT_STORED_ROWS) == [(0,)]

    connection.execute("SELECT pg_drop_replication_slot('replica')")
    assert_true(wait_until(vacuum_table, 30), "VACUUM keeps the rows without the slot")


@define_case(timeout_seconds=90)
def check_vacuum_removes_rows_after_a_swap_without_slots(context):
    """Trigger: a swap, whose replacement reserves all row versions until its promotion."""
    database = Database(context, "CREATE EXTENSION pageinspect", "CREATE TABLE orders AS SELECT 1 AS id")
    database.require_swap()

    def vacuum_table():
        statements = ("DELETE FROM orders", "VACUUM (TRUNCATE false) orders", COUNT_STORED_ROWS)
        return run_query(database.writes_uri, *statements) == [(0,)]

    assert_true(wait_until(vacuum_table, 30), "VACUUM keeps the deleted row")


class Workload:
    """Long-lived connections to `writes`. Three insert payments, and one changes and vacuums the catalogs."""

    def __init__(self, context, uri):
        self.counter, self.acknowledged_ids = itertools.count(), []
        self.clients = context.start_clients(uri, [self.insert_payment] * 3 + [self.change_catalogs], 0.02)

    def insert_payment(self, connection):
        payment_id = next(self.counter)
        connection.execute("INSERT INTO payments (id, padding) VALUES (%s, repeat('x', 1000))", [payment_id])
        self.acknowledged_ids.append(payment_id)

    def change_catalogs(self, connection):
        name = f"extra_{next(self.counter)}"
        for statement in (
            f"CREATE TABLE {name} AS SELECT 1 AS value",
            f"ALTER TABLE {name} ALTER value TYPE bigint",
            f"INSERT INTO {name} VALUES (2)",
            f"DROP TABLE {name}",
            "VACUUM pg_class, pg_attribute",
        ):
            run_statement(connection, statement)

    def wait_for_commits(self):
        expected_count = len(self.acknowledged_ids) + 50
        has_commits = wait_until(lambda: len(self.acknowledged_ids) >= expected_count, CATCH_UP_SECONDS)
        assert_true(has_commits, f"commits have stopped: {self.clients.failures[-3:]}")


def apply_event(cluster, event, index, target):
    """Return the branch that `writes` points to afterwards."""
    branch = f"shop/{target}"
    if event == "swap":
        cluster.require_command("swap", branch)
    elif event == "failover":
        compute = cluster.wait_for_compute(branch)
        kill_processes(cluster.list_server_processes(compute))
        cluster.wait_for_compute(branch, compute["pid"])
    elif event == "test branch":
        start_test_branch(cluster, f"test{index}")
    elif event == "restore":
        target = f"restored{index}"
        cluster.require_command("restore", branch, "--at", "now", "--name", target, "--route", "writes")
    else:
        target = "main"
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", target)
    return target


def assert_has_ids(description, read_ids, expected_ids):
    wait_until(lambda: read_ids() == expected_ids, CATCH_UP_SECONDS, 0.5)
    assert_equal(f"missing and extra payments of {description}", sorted(read_ids() ^ expected_ids)[:10], [])


def query_ids(uri):
    rows = try_query(uri, LIST_IDS)
    return {payment_id for (payment_id,) in rows} if isinstance(rows, list) else set()


@define_case(timeout_seconds=600)
def check_stock_consumers_follow_random_server_changes(context):
    """Trigger: twelve swaps, failovers, test branches and moves of `writes`, in the order that FAULT_SEED gives.

    Control: none of them.
    """
    cluster, archive_directory, uri = start_archiving_database(context, "--standbys", 1, "--set", "wal_level=logical")
    main_uri, changes_path = cluster.get_uri("shop/main"), create_shared_directory(context) / "changes"
    run_query(uri, "CREATE TABLE payments (id int PRIMARY KEY, padding text)", CREATE_SLOT)
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    replica = start_replica(context, main_uri)
    flags = ("--slot=changes", "--start", "--fsync-interval=1", "--status-interval=1", f"--file={changes_path}")
    with (changes_path.parent / "log").open("w") as log:
        start_program(context, "pg_recvlogical", "--dbname", main_uri, *flags, stderr=log)
    workload, target, events = Workload(context, uri), "main", list(EVENTS * 2)
    random.Random(int(os.environ.get("FAULT_SEED", "1"))).shuffle(events)
    for index, event in enumerate(events if context.should_inject_fault else []):
        workload.wait_for_commits()
        target = apply_event(cluster, event, index, target)
    workload.wait_for_commits()
    workload.clients.stop_threads()

    def read_decoded_ids():
        pattern = r"^table public\.payments: INSERT: id\[integer\]:(\d+) "
        return set(map(int, re.findall(pattern, changes_path.read_text(), re.MULTILINE)))

    main_ids = query_ids(main_uri)
    require_condition(main_ids, "main has no payments")
    assert_has_ids(f"the replica after {events}", lambda: query_ids(replica.uri), main_ids)
    assert_has_ids(f"pg_recvlogical after {events}", read_decoded_ids, main_ids)
    assert_true(wait_for_archive(uri, archive_directory, CATCH_UP_SECONDS), f"archiving has stopped after {events}")
    assert_true(not (archive_directory / "conflicts").exists(), f"a file name had two contents after {events}")
    assert_true(backup.recover_from_archive(archive_directory), f"recovery after {events}: {backup.read_errors()}")
    assert_has_ids(f"the recovered backup after {events}", lambda: query_ids(backup.uri), query_ids(uri))
    return f"{len(workload.acknowledged_ids)} payments, {len(main_ids)} on main"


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


@define_case(timeout_seconds=180)
def check_subscription_resumes_without_gap_after_move(context):
    """Trigger: the publisher commits while a move has disabled the subscription. Control: after it is enabled again."""
    shop, publisher_uri = start_subscriber(context)
    shop.cluster.require_command("branch", "create", "shop/before")
    assert_move_disables_subscriptions(shop)
    steps = [(publisher_uri, "INSERT INTO prices SELECT generate_series(1, 50)")]
    steps.insert(context.should_inject_fault, (shop.writes_uri, "ALTER SUBSCRIPTION feed ENABLE"))
    for uri, statement in steps:
        run_query(uri, statement)
    wait_for_confirmation(publisher_uri)
    assert_equal("row count", shop.run_writes("SELECT count(*) FROM prices"), [(50,)])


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
    assert_move_disables_subscriptions(shop)


@define_case(timeout_seconds=170)
def check_subscriptions_are_named_despite_catalog_lock(context):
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
        target_uri = shop.get_branch_uri_with_database_password("before", "archive")
        context.open_connection(target_uri).execute("BEGIN; LOCK pg_subscription_rel")
    assert_move_disables_subscriptions(shop, "archive.first", "archive.second")


@define_case(timeout_seconds=180)
def check_slot_without_reservation_keeps_its_wal_after_first_use(context):
    """Trigger: with a retention of 2 s, no checkpoint follows the first use of a physical slot that reserved no WAL.

    Control: a checkpoint follows. Both runs swap while the consumer is stopped.
    """
    database = Database(
        context,
        "CREATE TABLE orders (id int)",
        "SELECT pg_create_physical_replication_slot('receiver')",
        database_flags=("--retention", "2s"),
    )
    cluster, uri = database.cluster, database.writes_uri
    flags = ("-d", uri, "-D", create_shared_directory(context), "--slot=receiver", "--no-loop", "--synchronous")
    receiver = start_program(context, "pg_receivewal", *flags)
    count_used_slots = "SELECT count(restart_lsn) FROM pg_replication_slots"
    require_condition(wait_until(lambda: run_query(uri, count_used_slots) == [(1,)], 30), "the slot has no position")
    receiver.terminate()
    receiver.wait()
    if not context.should_inject_fault:
        run_query(uri, "CHECKPOINT")
    for _ in range(5):
        run_query(uri, INSERT_BULK_ORDERS)
        time.sleep(2.5)
        cluster.require_command("gc", "shop")
    [(end_lsn,)] = run_query(uri, "SELECT pg_current_wal_lsn()::text")
    cluster.require_command("swap", "shop")
    run_query(uri, INSERT_BULK_ORDERS)
    result = run_program("pg_receivewal", *flags, f"--endpos={end_lsn}")
    assert_true(result.returncode == 0, f"pg_receivewal: {result.stderr}")
