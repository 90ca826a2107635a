"""What a database's name alone means with a time, an XID or an LSN, after the endpoint writes has moved."""

import os
import random
import time
from dataclasses import dataclass
from datetime import datetime

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    format_time,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    wait_until,
)
from reproductions.support.databases import COUNT_ORDERS, FAST_STORAGE_FLAGS
from reproductions.support.moves import has_writes_move_begun
from reproductions.support.nodes import restart_with_fake_clock
from reproductions.support.sessions import Database

CREATE_ORDERS = "CREATE TABLE orders (id serial PRIMARY KEY, total int DEFAULT 5)"
INSERT_ORDERS = "INSERT INTO orders SELECT FROM generate_series(1, 100)"
SEED = int(os.environ.get("BRANCHLINE_PRODUCTION_SEED", "1"))
STEP_COUNT = 60


def assert_candidates(result, *names):
    is_refused = result.exit_code == REFUSED_EXIT_CODE
    assert_true(is_refused and all(f"shop/{name}" in str(result.error) for name in names), f"{names=}: {result}")


@define_case(timeout_seconds=240)
def check_second_restore_has_commits_that_production_acknowledged(context):
    """Trigger: `restore shop --at T` follows a restore that moved writes to before T. Control: it moved only reads."""
    database = Database(context, CREATE_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, target_times = database.cluster, []
    for _ in range(2):
        run_query(database.writes_uri, INSERT_ORDERS)
        target_times.append(format_time(time.time()))
    run_query(database.writes_uri, "DROP TABLE orders")
    routes = ["--route=reads", "--route=writes"] if context.should_inject_fault else ["--route=reads"]
    for target_time in target_times:
        branch = cluster.require_command("restore", "shop", "--at", target_time, *routes)
    assert_equal(f"row count of {branch}", run_query(database.reads_uri, COUNT_ORDERS), [(200,)])


@define_case(timeout_seconds=240)
def check_xid_of_previous_production_branch_selects_no_other_transaction(context):
    """Trigger: `restore shop --before-xid` names an XID of main after writes has left it. Control: `shop/main`."""
    database = Database(context, CREATE_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, early_time = database.cluster, format_time(time.time())
    run_query(database.writes_uri, *[INSERT_ORDERS] * 10)
    mistake = "WITH changed AS (UPDATE orders SET total = 0) SELECT pg_current_xact_id()::text"
    [(xid,)] = run_query(database.writes_uri, mistake)
    cluster.require_command("restore", "shop", "--at", early_time, "--name=first", "--route=writes")
    run_query(database.writes_uri, *["INSERT INTO orders DEFAULT VALUES"] * 30)
    if context.should_inject_fault:
        assert_candidates(cluster.run_command("restore", "shop", "--before-xid", xid), "main", "first")
        assert_candidates(cluster.run_command("history", "shop", "--xid", xid), "main", "first")
    cluster.require_command("restore", "shop/main", "--before-xid", xid, "--name=second")
    assert_equal("row count", run_query(cluster.get_uri("shop/second"), COUNT_ORDERS), [(1000,)])


@define_case(timeout_seconds=120)
def check_restore_reports_second_of_last_included_commit(context):
    """Trigger: a rollback and a time barrier follow that commit in a later second. Control: nothing follows it."""
    database = Database(context, CREATE_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    min_second = int(time.time())
    run_query(database.writes_uri, INSERT_ORDERS)
    max_second = int(time.time())
    wait_until(lambda: time.time() > max_second + 1, 2)
    if context.should_inject_fault:
        run_query(database.writes_uri, "BEGIN", INSERT_ORDERS, "ROLLBACK")
        database.cluster.require_command("branch", "create", "shop/barrier", "--at=now")
    state = database.cluster.require_command("restore", "shop", "--at=now")["restored_state"]
    second = datetime.fromisoformat(state["last_commit_second"]).timestamp()
    assert_true(min_second <= second <= max_second, f"{min_second=} {second=} {max_second=}")


@define_case(timeout_seconds=180)
def check_deleted_production_branch_is_purged_after_retention(context):
    """Trigger: the deleted branch has had writes. Control: it has had reads."""
    database = Database(context, CREATE_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, endpoint = database.cluster, "writes" if context.should_inject_fault else "reads"
    cluster.require_command("restore", "shop", "--at=now", "--name=first", "--route", endpoint)
    run_query(cluster.get_uri("shop/first"), "CREATE TABLE ids AS SELECT uuidv4() FROM generate_series(1, 500000)")
    target_time = format_time(time.time())
    cluster.require_command("endpoint", "set", "shop", endpoint, "--branch=main")
    initial_bytes = cluster.require_command("gc", "shop")["storage_bytes"]
    cluster.require_command("branch", "delete", "shop/first")
    cluster.require_command("database", "update", "shop", "--retention=1s", "--discard-history")
    is_purged = wait_until(lambda: cluster.require_command("gc", "shop")["storage_bytes"] < initial_bytes - 8e6, 60)
    assert_true(is_purged, f"storage_bytes has not fallen from {initial_bytes=}")
    result = cluster.run_command("restore", "shop", "--at", target_time)
    assert_equal(f"exit code of {result}", result.exit_code, REFUSED_EXIT_CODE)


@define_case(timeout_seconds=180)
def check_commits_beside_move_belong_to_their_branch_despite_clock_skew(context):
    """Trigger: the controller's clock is 0.9 s behind for one move, and as far ahead for the next. Control: no skew."""
    model = ProductionModel(context)
    model.cluster.require_command("branch", "create", "shop/other")
    model.tables_by_branch["other"] = frozenset()
    for offset_seconds in -0.9, 0.9:
        restart_with_fake_clock(model.cluster, "controller-1", offset_seconds * context.should_inject_fault)
        model.move_writes()
        model.commit_transaction()
        model.record_state()
        assert_equal(f"tables now with {offset_seconds=}", model.read_target("shop", "--at=now"), model.states[-1][1])
    for target_time, tables, _ in model.states:
        assert_equal(f"tables at {target_time}", model.read_target("shop", "--at", target_time), tables)


@dataclass
class Commit:
    """A transaction that created the table `name`, through writes."""

    name: str
    branch: str
    xid: str
    inner_lsn: str
    earlier_tables: frozenset


class ProductionModel:
    """What clients of writes have seen. It reads no branch or parent from the cluster."""

    def __init__(self, context):
        self.context, self.generator = context, random.Random(SEED)
        database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
        self.cluster, self.uri = database.cluster, database.writes_uri
        self.branch, self.tables_by_branch = "main", {"main": frozenset()}
        self.commits, self.states, self.name_count = [], [], 0

    def generate_name(self, prefix):
        self.name_count += 1
        return f"{prefix}{self.name_count}"

    def record_state(self, commit_time=None):
        self.states.append(
            (commit_time or format_time(time.time()), self.tables_by_branch[self.branch], len(self.commits))
        )

    def commit_transaction(self, before_commit=lambda: None):
        name, tables = self.generate_name("table"), self.tables_by_branch[self.branch]
        with self.context.open_connection(self.uri) as connection:
            run_statement(connection, f"BEGIN; CREATE TABLE {name} ()")
            query = "SELECT pg_current_xact_id()::text, pg_current_wal_insert_lsn()::text"
            [(xid, lsn)] = run_statement(connection, query)
            result = before_commit()
            run_statement(connection, "COMMIT")
        self.commits.append(Commit(name, self.branch, xid, lsn, tables))
        self.tables_by_branch[self.branch] = tables | {name}
        return result

    def restore_writes(self):
        (target_time, tables, _), self.branch = self.generator.choice(self.states), self.generate_name("restored")
        self.cluster.require_command("restore", "shop", "--at", target_time, "--name", self.branch, "--route=writes")
        self.tables_by_branch[self.branch] = tables
        assert_equal(f"tables of writes at {target_time}", list_tables(self.uri), tables)

    def move_writes(self):
        """Move to an existing branch, while a transaction commits on the source."""
        if not (names := sorted(self.tables_by_branch.keys() - {self.branch})):
            return
        name = self.generator.choice(names)

        def start_move():
            arguments = ("endpoint", "set", "shop", "writes", "--branch", name, "--timeout=60s")
            move = start_thread(self.cluster.require_command, *arguments)
            require_condition(wait_until(lambda: has_writes_move_begun(self.cluster, name), 60), "no move began")
            return move

        self.commit_transaction(start_move).result()
        # Any later time during the move can belong to either branch.
        history = self.cluster.require_command("history", f"shop/{self.branch}", "--xid", self.commits[-1].xid)
        self.record_state(history["transactions"][0]["commit_time"])
        self.branch = name

    def delete_branch(self):
        if names := sorted(self.tables_by_branch.keys() - {self.branch, "main"}):
            name = self.generator.choice(names)
            self.cluster.require_command("branch", "delete", f"shop/{name}")
            del self.tables_by_branch[name]

    def read_target(self, source, *target):
        """Return the tables at the target, or the CommandResult of a failure."""
        path = f"shop/{self.generate_name('probe')}"
        result = self.cluster.run_command("branch", "create", path, "--from", source, *target)
        if result.exit_code != 0:
            return result
        tables = list_tables(self.cluster.get_uri(path))
        self.cluster.require_command("branch", "delete", path)
        return tables

    def verify_time(self):
        target_time, tables, _ = self.generator.choice(self.states)
        assert_equal(f"tables at {target_time}", self.read_target("shop", "--at", target_time), tables)

    def verify_commit(self):
        commit = self.generator.choice(self.commits)
        target = self.generator.choice([("--before-xid", commit.xid), ("--at-lsn", commit.inner_lsn)])
        result = self.read_target("shop", *target)
        is_reused = any(other.xid == target[1] and other is not commit for other in self.commits)
        # Servers commit and write WAL too, so the model cannot predict every refusal.
        if is_reused or not isinstance(result, frozenset):
            assert_true(not isinstance(result, frozenset), f"the reused XID of {commit} was accepted")
            assert_candidates(result, commit.branch)
            result = self.read_target(commit.branch, *target)
        assert_equal(f"tables at {target=} of {commit}", result, commit.earlier_tables)

    def verify_history(self):
        target_time, _, commit_count = self.generator.choice(self.states)
        names, until = [], target_time
        while until:
            page = self.cluster.require_command("history", "shop", "--until", until, "--limit=4")
            names += [
                (entry["branch"], change["table"]) for entry in page["transactions"] for change in entry["changes"]
            ]
            until = page["continue_until"]
        expected = [(commit.branch, f"public.{commit.name}") for commit in reversed(self.commits[:commit_count])]
        assert_equal(f"history until {target_time}", names, expected)


def list_tables(uri):
    return frozenset(name for (name,) in run_query(uri, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"))


@define_case(timeout_seconds=400)
def check_random_targets_match_model_of_production(context):
    """Trigger: seeded restores, moves of writes and deletions between commits and targets. Control: writes stays."""
    model = ProductionModel(context)
    steps = [model.commit_transaction, model.verify_time, model.verify_commit] * 2 + [model.verify_history]
    if context.should_inject_fault:
        steps += [model.restore_writes, model.move_writes] * 2 + [model.delete_branch]
    model.commit_transaction()
    model.record_state()
    for _ in range(STEP_COUNT // len(steps)):
        for step in model.generator.sample(steps, len(steps)):
            step()
            model.record_state()
    return f"seed={SEED} commit_count={len(model.commits)}"


@define_case(timeout_seconds=120)
def check_xid_that_current_branch_rolled_back_selects_no_earlier_commit(context):
    """An XID has committed on main, and writes has left it. Trigger: the next branch rolls it back. Control: commits it."""
    database = Database(context, CREATE_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, early_time = database.cluster, format_time(time.time())
    insertion = "INSERT INTO orders DEFAULT VALUES RETURNING pg_current_xact_id()::text"
    run_query(database.writes_uri, *[insertion] * 100)
    cluster.require_command("restore", "shop", "--at", early_time, "--name=first", "--route=writes")
    connection = context.open_connection(database.writes_uri)
    with connection.transaction(force_rollback=context.should_inject_fault):
        [(xid,)] = run_statement(connection, insertion)
    assert_candidates(cluster.run_command("restore", "shop", "--before-xid", xid), "main", "first")


@define_case(timeout_seconds=120)
def check_xid_that_current_branch_still_runs_selects_no_earlier_commit(context):
    """An XID has committed on main, and writes has left it.

    Trigger: an open transaction of the next branch has it, and has written no WAL. Control: that branch has not reached it.
    """
    database = Database(context, CREATE_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, early_time = database.cluster, format_time(time.time())
    insertion = "INSERT INTO orders DEFAULT VALUES RETURNING pg_current_xact_id()::text"
    [(last_xid,)] = run_query(database.writes_uri, *[insertion] * 100)
    cluster.require_command("restore", "shop", "--at", early_time, "--name=first", "--route=writes")
    connection = context.open_connection(database.writes_uri)
    run_statement(connection, "BEGIN")
    [(xid,)] = run_statement(connection, "SELECT pg_current_xact_id()::text")
    if context.should_inject_fault:
        assert_candidates(cluster.run_command("restore", "shop", "--before-xid", xid), "main", "first")
    else:
        assert_equal("parent", cluster.require_command("restore", "shop", "--before-xid", last_xid)["parent"], "main")


@define_case(timeout_seconds=120)
def check_xid_that_was_running_at_the_fork_stays_unambiguous(context):
    """Trigger: a restore moves writes to a state in which the XID was already assigned. Control: it moves reads."""
    database = Database(context, CREATE_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    cluster, connection = database.cluster, context.open_connection(database.writes_uri)
    with connection.transaction():
        [(xid,)] = run_statement(connection, "INSERT INTO orders DEFAULT VALUES RETURNING pg_current_xact_id()::text")
        run_query(database.writes_uri, INSERT_ORDERS)
    route = "--route=writes" if context.should_inject_fault else "--route=reads"
    for _ in range(2):
        assert_equal("parent", cluster.require_command("restore", "shop", "--before-xid", xid, route)["parent"], "main")
