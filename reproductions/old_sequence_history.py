"""Sequences and batches from before the upgrade from cb91853. scripts/write-sequence-fixture has the history."""

import shutil
from pathlib import Path

from psycopg.conninfo import make_conninfo

from .harness import assert_equal, assert_true, define_case, require_equal, run_query
from .operators_support import erase_nodes_together, restore_metadata

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
LAST_ISSUED_ID = 1000
MOVE_WRITES = ("endpoint", "set", "shop", "writes", "--branch")


def start_from_fixture(context, name="sequence-history"):
    cluster = context.start_cluster()
    erase_nodes_together(cluster, list(cluster.nodes))
    shutil.unpack_archive(FIXTURE_DIRECTORY / f"old-{name}.tar.xz", cluster.directory)
    cluster.start_node("object-store-1")
    require_equal("exit_code of metadata restore", restore_metadata(cluster).exit_code, 0)
    cluster.require_command("cluster", "up")
    return cluster


def assert_ids_are_new(cluster, tables):
    """Each of tables is a PostgreSQL database and a table."""
    for database, table in tables:
        uri = make_conninfo(cluster.get_uri("shop", "writes"), dbname=database)
        [(next_id,)] = run_query(uri, f"INSERT INTO {table} DEFAULT VALUES RETURNING id")
        assert_true(next_id > LAST_ISSUED_ID, f"{table=} received {next_id=} after {LAST_ISSUED_ID=}")


@define_case(timeout_seconds=180)
def check_sequence_continues_after_old_release_dropped_it_twice(context):
    """Trigger: the old release dropped a table and a database, created both again, and dropped them again.

    The control checks a table that was only dropped.
    """
    cluster = start_from_fixture(context)
    warning = cluster.require_command(*MOVE_WRITES, "earlier", "--force")["left_behind"].get("warning")
    assert_true("before the upgrade" in str(warning), f"{warning=}")
    tables = [("postgres", "recreated"), ("sales", "orders")]
    assert_ids_are_new(cluster, tables if context.should_inject_fault else [("postgres", "dropped")])
    # The old history does not affect later moves.
    cluster.require_command("restore", "shop", "--at", "now", "--route", "writes")


@define_case(timeout_seconds=180)
def check_sequence_continues_after_old_release_restarted_it_twice_in_one_transaction(context):
    """A move of `writes` without --force either issues no ID again, or fails and leaves the endpoint where it was.
    With --force it then moves, and gives the reason.

    Trigger: one transaction of the old release restarted a sequence, used it, and restarted it again.
    Control: this release does that, after the target.
    """
    cluster = start_from_fixture(context)
    target, table = ("earlier", "restarted") if context.should_inject_fault else ("later", "recent")
    if not context.should_inject_fault:
        restart = "ALTER SEQUENCE recent_id_seq RESTART"
        insert = f"INSERT INTO recent SELECT FROM generate_series(1, {LAST_ISSUED_ID})"
        run_query(cluster.get_uri("shop"), "CREATE TABLE recent (id serial)")
        cluster.require_command("branch", "create", "shop/later")
        run_query(cluster.get_uri("shop"), "BEGIN", restart, insert, restart, "COMMIT")
    move = cluster.run_command(*MOVE_WRITES, target)
    if context.should_inject_fault and move.exit_code != 0:
        assert_true("before the upgrade" in str(move.error) and "--force" in str(move.error), f"endpoint set: {move}")
        assert_equal("branch of writes", cluster.require_command("branch", "show", "shop")["name"], "main")
        # A target with all of the old release's commits needs no --force.
        move = cluster.run_command("restore", "shop", "--at", "now", "--route", "writes")
        assert_true(move.exit_code == 0, f"restore: {move}")
        warning = cluster.require_command(*MOVE_WRITES, target, "--force")["left_behind"].get("warning")
        assert_true("before the upgrade" in str(warning), f"{warning=}")
        return assert_equal("branch of writes", cluster.require_command("branch", "show", "shop")["name"], target)
    assert_true(move.exit_code == 0, f"endpoint set: {move}")
    assert_ids_are_new(cluster, [("postgres", table)])


@define_case(timeout_seconds=180)
def check_sequence_continues_after_commit_of_transaction_that_old_release_prepared(context):
    """The old release prepared a transaction that restarted a sequence, used it, and restarted it again. This one commits it.

    Trigger: the target of `writes` lacks that transaction, and no other of the old release. Control: it has the commit.
    """
    cluster = start_from_fixture(context, "prepared-transaction")
    run_query(cluster.get_uri("shop"), "COMMIT PREPARED 'old'")
    if context.should_inject_fault:
        move = cluster.run_command(*MOVE_WRITES, "earlier")
        if move.exit_code == 0:
            return assert_ids_are_new(cluster, [("postgres", "restarted")])
        assert_true("before the upgrade" in str(move.error) and "--force" in str(move.error), f"endpoint set: {move}")
        assert_equal("branch of writes", cluster.require_command("branch", "show", "shop")["name"], "main")
    move = cluster.run_command("restore", "shop", "--at", "now", "--route", "writes")
    assert_true(move.exit_code == 0, f"restore: {move}")


@define_case(timeout_seconds=180)
def check_history_run_lists_batches_of_old_release(context):
    """Trigger: the old release indexed a run of 12 batches, and three large transactions. Control: this release does."""
    cluster = start_from_fixture(context)
    table = "prices" if context.should_inject_fault else "new_prices"
    if not context.should_inject_fault:
        run_query(
            cluster.get_uri("shop"),
            f"CREATE TABLE {table} AS SELECT generate_series(0, 9999) AS id",
            *(f"UPDATE {table} SET id = id WHERE id / 100 = {batch}" for batch in range(12)),
            *(f"DELETE FROM {table} WHERE id / 2000 = {batch}" for batch in range(3)),
        )
    cluster.require_command("branch", "create", "shop/child")
    entries = cluster.require_command("history", "shop", "--table", table)["transactions"]
    for action, row_counts in (("UPDATE", [100] * 12), ("DELETE", [2000] * 3)):
        xid = min(entry["xid"] for entry in entries if entry["changes"][0]["action"] == action)
        for branch in ("shop", "shop/child"):
            result = cluster.run_command("history", branch, "--run", xid)
            assert_true(result.exit_code == 0, f"history {branch} --run {xid}: {result}")
            actual = [entry["changes"][0]["row_count"] for entry in result.value["transactions"]]
            assert_equal(f"row counts of {action} on {branch}", actual, row_counts)
