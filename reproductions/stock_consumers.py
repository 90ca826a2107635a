"""Archive recovery, a streaming replica and pg_recvlogical, under DDL and through a seeded series of server changes."""

import itertools
import os
import random
import re

from .harness import (
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    run_query,
    run_statement,
    try_query,
    wait_until,
)
from .operators import CREATE_SLOT, start_archiving_database, start_replica, start_test_branch
from .operators_support import StockServer, create_shared_directory, start_program, wait_for_archive

LIST_IDS = "SELECT id FROM payments ORDER BY id"
EVENTS = ("swap", "swap", "failover", "test branch", "restore", "return to main")
CATCH_UP_SECONDS = 90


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
