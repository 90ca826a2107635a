"""Databases with sample tables, their writers and their servers."""

import itertools
import os
import signal
import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    send_signal,
    try_query,
    wait_until,
)

UNLOGGED_ROW_COUNT = 1000
CREATE_TABLES = f"""
CREATE TABLE orders (id serial PRIMARY KEY);
CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, {UNLOGGED_ROW_COUNT}) id"""
COUNT_UNLOGGED_ROWS = "SELECT count(*) FROM carts"
FAST_STORAGE_FLAGS = ("--object-latency", "none")
FAST_ARCHIVING = {"log_server.archive_interval_millis": 1000, "log_server.trim_delay_millis": 500}
COUNT_ORDERS = "SELECT count(*) FROM orders"
CREATE_PLAIN_ORDERS = "CREATE TABLE orders (id int)"
INSERT_100_ORDERS = "INSERT INTO orders SELECT generate_series(1, 100)"
INSERT_ORDERS = "INSERT INTO orders SELECT generate_series(1, 1000)"
CLUSTER_FLAGS = ("--object-latency", "none", "--page-servers", "2")
TWO_CONTROLLER_FLAGS = ("--controllers", 2, *FAST_STORAGE_FLAGS)
SERIAL_TABLE = "orders (id serial PRIMARY KEY)"
PREPARE_STATEMENTS = ("BEGIN", "INSERT INTO orders VALUES (1)", "PREPARE TRANSACTION 'order_1'")


def create_orders(uri, row_count):
    run_query(
        uri,
        "CREATE TABLE orders (id bigint PRIMARY KEY, padding text)",
        f"INSERT INTO orders SELECT id, md5(id::text) FROM generate_series(1, {row_count}) id",
    )


def insert_orders(uri, ids, interval_seconds=0):
    for order_id in ids:
        run_query(uri, f"INSERT INTO orders VALUES ({order_id}, md5('{order_id}'))")
        time.sleep(interval_seconds)


def retry_query(uri, statement, timeout_seconds):
    """Return the first successful result, or the last QueryFailure after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = try_query(uri, statement, timeout_seconds=max(3, deadline - time.monotonic()))
        if isinstance(result, list | str) or time.monotonic() >= deadline:
            return result
        time.sleep(1)


class OrderWriters:
    """Clients that insert consecutive IDs into the table `orders`, and record the acknowledged ones."""

    def __init__(self, context, uri, client_count=2, think_seconds=0.01, padding_bytes=200):
        run_query(uri, "CREATE TABLE IF NOT EXISTS orders (id bigint PRIMARY KEY, padding text)")
        self.acknowledged_ids, ids = [], itertools.count(1)

        def insert_order(connection):
            order_id = next(ids)
            connection.execute("INSERT INTO orders VALUES (%s, %s)", (order_id, os.urandom(padding_bytes // 2).hex()))
            self.acknowledged_ids.append(order_id)

        self.clients = context.start_clients(uri, [insert_order] * client_count, think_seconds)

    def count_commits(self, duration_seconds):
        previous_count = len(self.acknowledged_ids)
        time.sleep(duration_seconds)
        return len(self.acknowledged_ids) - previous_count

    def find_missing_ids(self, uri, timeout_seconds=40):
        """Stop the clients. Return the acknowledged IDs that the table lacks, or a QueryFailure."""
        self.clients.stop_threads(5)
        acknowledged_ids = set(self.acknowledged_ids)
        rows = retry_query(uri, "SELECT id FROM orders", timeout_seconds)
        return sorted(acknowledged_ids - {row[0] for row in rows}) if isinstance(rows, list) else rows


def insert_wal_objects(cluster, uri, object_count):
    """Each gc makes the log servers upload an object with the WAL so far."""
    for _ in range(object_count):
        run_query(uri, INSERT_100_ORDERS)
        cluster.require_command("gc", "shop")


def start_test_branch(cluster, name):
    cluster.require_command("branch", "create", f"shop/{name}")
    run_query(cluster.get_uri(f"shop/{name}"), COUNT_ORDERS)


def wait_for_standby(cluster, previous_pid=None):
    def get_new_pid():
        standbys = cluster.require_command("database", "show", "shop")["standbys"]
        return standbys and standbys[0]["pid"] != previous_pid and standbys[0]["pid"]

    standby_pid = wait_until(get_new_pid, 40, 0.3)
    require_condition(standby_pid, f"no standby after previous_pid={previous_pid}")
    return standby_pid


def start_database(context, *flags, cluster_flags=(), settings=None):
    cluster = context.start_cluster(*CLUSTER_FLAGS, *cluster_flags, settings=settings)
    uri = cluster.create_database("shop", *flags)
    run_query(uri, "CREATE TABLE orders (id int)", INSERT_ORDERS)
    return cluster, uri


def wait_for_query(uri, statement, timeout_seconds=30):
    """Return the first result that is not an error, or the last error."""
    results = []

    def has_succeeded():
        results.append(try_query(uri, statement, timeout_seconds=timeout_seconds))
        return isinstance(results[-1], list | str)

    wait_until(has_succeeded, timeout_seconds, 0.3)
    return results[-1]


def create_pg_database(uri, name, options=""):
    """Return the URI of the new PostgreSQL database."""
    run_query(uri, f"CREATE DATABASE {name} {options}")
    return make_conninfo(uri, dbname=name)


def crash_server(cluster, branch):
    compute = cluster.get_compute(branch)
    kill_processes(cluster.list_server_processes(compute))
    cluster.wait_for_compute(branch, previous_pid=compute["pid"])


def format_insert(row_count):
    return f"INSERT INTO orders SELECT FROM generate_series(1, {row_count})"


def cancel_drop_database(cluster, branch, database):
    """DROP DATABASE waits for a checkpoint, which is slow on a busy server. SIGSTOP makes that wait deterministic."""
    uri = cluster.get_uri(branch)
    [(checkpointer_pid,)] = run_query(uri, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
    processes = cluster.list_server_processes(cluster.get_compute(branch))
    checkpointer = [process for process in processes if process.pid == checkpointer_pid]
    send_signal(checkpointer, signal.SIGSTOP)
    try_query(uri, "SET statement_timeout = '500ms'", f"DROP DATABASE {database}")
    send_signal(checkpointer, signal.SIGCONT)
    limits = run_query(uri, f"SELECT datconnlimit FROM pg_database WHERE datname = '{database}'")
    require_equal("datconnlimit after the cancelled DROP DATABASE", limits, [(-2,)])


def kill_server_processes(cluster, branch):
    kill_processes(cluster.list_server_processes(cluster.get_compute(branch)))
    time.sleep(1)
