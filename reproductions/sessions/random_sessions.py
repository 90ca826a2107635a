"""Compares random sessions with stock PostgreSQL, with a fault at each of their message boundaries.

Each script runs once for each of its boundaries, on a connection of its own. All connections stop at their boundaries,
one fault hits them all, a commit follows, and they continue. BRANCHLINE_SESSION_SEEDS lists the seeds.
"""

import contextlib
import os
import random
import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    start_thread,
    wait_until,
)
from reproductions.sessions.scripts import (
    DEFAULT_BLOCKS,
    MIGRATION,
    MIGRATION_BLOCKS,
    RUNNING_QUERY,
    SCHEMA,
    generate_scripts,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.network import AGENT_NAME, HostProxy, start_proxied_agent
from reproductions.support.sessions import Database
from reproductions.support.stock import start_stock_server
from reproductions.support.wire import FLUSH, SYNC, WireClient, encode_query

SEEDS = [int(seed) for seed in os.environ.get("BRANCHLINE_SESSION_SEEDS", "1").split(",")]
# A swap needs two backends for each connection, and a stock server accepts 100.
MAX_CONNECTION_COUNT = 90


class Session:
    """One run of a script. The fault follows its first step_count steps."""

    def __init__(self, name, script, step_count, has_running_query):
        self.name, self.script, self.step_count, self.has_running_query = name, script, step_count, has_running_query
        self.last_step, self.remaining_steps = script.steps[step_count - 1], list(script.steps[step_count:])
        self.client, self.responses, self.later_responses = None, [], []
        self.is_skipping = self.is_rolled_back = False

    def copy_session(self):
        return Session(self.name, self.script, self.step_count, self.has_running_query)

    def __str__(self):
        messages = [step.message[:1] + b" ".join(step.message[5:].split())[:40] for step in self.script.steps]
        around = messages[max(0, self.step_count - 4) : self.step_count + 2]
        return f"session {self.name}, with the fault before the last two of {around}"

    def run_to_boundary(self, server):
        uri = server.reads_uri if self.script.is_read_only else server.writes_uri
        self.client = WireClient(uri, timeout_seconds=90, uses_tls=server.uses_tls, application_name=self.name)
        for step in self.script.steps[: self.step_count]:
            self.client.send_messages(step.message + (b"" if step.is_batch_end or not step.final_tags else FLUSH))
            self.is_skipping &= not step.is_batch_end
            if step.final_tags and not self.is_skipping:
                self.responses += self.client.receive_responses(step.final_tags + (b"" if step.is_batch_end else b"E"))
                self.is_skipping = self.responses[-1].startswith("E:")
        if self.has_running_query:
            self.client.send_messages(encode_query(RUNNING_QUERY.format(server.file_path)))

    def send_batch(self):
        """Return its last step."""
        length = next(index for index, step in enumerate(self.remaining_steps, 1) if step.is_batch_end)
        steps, self.remaining_steps = self.remaining_steps[:length], self.remaining_steps[length:]
        self.client.send_messages(b"".join(step.message for step in steps))
        return steps[-1]

    def roll_back_block(self):
        self.is_rolled_back = True
        self.client.run_query("ROLLBACK")
        next_index = self.remaining_steps[0].block_index if self.remaining_steps else None
        if next_index == self.last_step.block_index:
            self.remaining_steps = [step for step in self.remaining_steps if step.block_index != next_index]

    def run_to_end(self, accepts_rollback=False):
        if self.has_running_query:
            self.later_responses += self.client.receive_responses()
        while self.remaining_steps and not {"closed", "timeout"} & set(self.later_responses):
            self.later_responses += self.client.receive_responses(self.send_batch().final_tags)
            has_executed = any(response.startswith("C:") for response in self.later_responses)
            # A batch without a statement shows the rollback only in its status, and `ROLLBACK` gets no error.
            next_messages = [step.message for step in self.remaining_steps[:1]]
            is_ending = self.later_responses[-1] == "Z:E" and next_messages == [encode_query("ROLLBACK")]
            if accepts_rollback and not has_executed and ("E:40001" in self.later_responses or is_ending):
                accepts_rollback, self.later_responses = False, []
                self.roll_back_block()

    def imitate_rollback(self):
        """Do on a stock server what a forced swap and the client's reaction have done."""
        if self.last_step.is_batch_end and self.responses[-1] != "G":
            return self.roll_back_block()
        # `CopyFail` ends a copy, and an invalid `Execute` any other batch.
        self.client.send_messages(b"f\0\0\0\5\0" + b"E\0\0\0\x0a?\0\0\0\0\0" + SYNC + encode_query("SELECT 'end'"))
        while not {"D:end", "E:25P02", "closed", "timeout"} & set(self.client.receive_responses()):
            pass
        return self.roll_back_block()


def run_concurrently(function, sessions):
    for future in [start_thread(function, session) for session in sessions]:
        future.result()


class Server:
    def __init__(self, admin_uri, writes_uri, reads_uri, file_path, uses_tls=False):
        self.admin_uri, self.file_path, self.uses_tls = admin_uri, file_path, uses_tls
        login = {"user": "dispatch", "password": "dispatch"}
        self.writes_uri, self.reads_uri = (make_conninfo(uri, **login) for uri in (writes_uri, reads_uri))
        run_query(admin_uri, SCHEMA)

    @contextlib.contextmanager
    def open_sessions(self, sessions):
        self.file_path.unlink(missing_ok=True)
        try:
            run_concurrently(lambda session: session.run_to_boundary(self), sessions)
            names = ",".join(session.name for session in sessions if session.has_running_query)
            query = f"""SELECT count(*) FROM unnest('{{{names}}}'::text[]) name WHERE name NOT IN
                (SELECT application_name FROM pg_stat_activity WHERE wait_event = 'PgSleep')"""
            require_condition(
                wait_until(lambda: run_query(self.admin_uri, query) == [(0,)], 60), "a query is not running"
            )
            yield
        finally:
            self.file_path.touch()
            for session in sessions:
                if session.client:
                    session.client.close()
        query = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'dispatch'"
        require_condition(wait_until(lambda: run_query(self.admin_uri, query) == [(0,)], 60), "a backend remains")

    def commit_change(self):
        """Later snapshots must see it. It also lets the running queries finish."""
        run_query(self.admin_uri, "UPDATE epoch SET value = value + 1")
        self.file_path.touch()

    def read_ledger(self):
        return dict(run_query(self.admin_uri, "SELECT owner, array_agg(id ORDER BY id) FROM ledger GROUP BY owner"))


def start_servers(context, settings=None, uses_tls=False):
    flags = (*FAST_STORAGE_FLAGS, "--tls") if uses_tls else FAST_STORAGE_FLAGS
    database = Database(context, cluster_flags=flags, database_flags=("--set=max_connections=300",), settings=settings)
    stock_uri, file_path = start_stock_server(context), database.cluster.directory / "continue"
    server = Server(database.writes_uri, database.writes_uri, database.reads_uri, file_path, uses_tls)
    return database, server, Server(stock_uri, stock_uri, stock_uri, file_path)


def iterate_groups(prefix, is_included=lambda _session: True, endpoint_blocks=DEFAULT_BLOCKS):
    """Yield lists of sessions. Together they cover each boundary of each script."""
    for seed in SEEDS:
        sessions = [
            Session(f"{prefix}-{seed}-{index}-{step_count}-{is_running:d}", script, step_count, is_running)
            for index, script in enumerate(generate_scripts(random.Random(seed), endpoint_blocks))
            for step_count, step in enumerate(script.steps[:-1], 1)
            for is_running in {False, step.allows_running_query}
        ]
        sessions = list(filter(is_included, sessions))
        for start in range(0, len(sessions), MAX_CONNECTION_COUNT):
            yield sessions[start : start + MAX_CONNECTION_COUNT]


def assert_same_results(sessions, stock_sessions, ledger, stock_ledger):
    differences = []
    for session, stock_session in zip(sessions, stock_sessions, strict=True):
        actual, expected = (found.responses + found.later_responses for found in (session, stock_session))
        rows, expected_rows = ledger.get(session.name, []), stock_ledger.get(session.name, [])
        may_end = any(step.may_end for step in session.script.steps[session.step_count - 1 :])
        if actual[-2:] == ["FATAL:57P01", "closed"] and may_end:
            actual = actual[:-2]
            expected, expected_rows = expected[: len(actual)], sorted(set(rows) & set(expected_rows))
        if (actual, rows) != (expected, expected_rows):
            index = len(os.path.commonprefix([actual, expected]))
            difference = (
                f"{actual[index : index + 3]} is not {expected[index : index + 3]}, or {rows=} not {expected_rows}"
            )
            differences.append(f"{session}: {difference} ({session.client.last_error})")
    assert_true(not differences, f"{len(differences)} sessions differ from stock: {differences[:1]}")


@define_case(timeout_seconds=300 * len(SEEDS))
def check_random_sessions_equal_stock_across_swap(context):
    """Trigger: a swap at each boundary. A session for which it may wait continues meanwhile. Control: no swap."""
    database, server, stock_server = start_servers(context)

    def run_sessions(target, sessions, run_swap):
        with target.open_sessions(sessions):
            blockers = [session for session in sessions if session.last_step.may_block]
            swap = start_thread(run_swap)
            wait_until(swap.done, 3)
            run_concurrently(Session.run_to_end, blockers)
            result = swap.result()
            assert_true(result is None or result.exit_code == 0, f"branchline swap: {result}")
            target.commit_change()
            run_concurrently(Session.run_to_end, [session for session in sessions if session not in blockers])
        return target.read_ledger()

    session_count = 0
    for sessions in iterate_groups("swap"):
        stock_sessions = [session.copy_session() for session in sessions]
        stock_ledger = run_sessions(stock_server, stock_sessions, lambda: None)
        ledger = run_sessions(server, sessions, lambda: database.swap_server("--timeout", "60s"))
        assert_same_results(sessions, stock_sessions, ledger, stock_ledger)
        session_count += len(sessions)
    return f"{session_count=}"


@define_case(timeout_seconds=300 * len(SEEDS))
def check_random_sessions_equal_stock_across_migration_and_swap(context):
    """Trigger: at each boundary, a table is replaced and a role renamed while a swap waits. Control: no swap.

    The sessions use TLS, and the gateway spreads them over four threads.
    """
    settings = {"gateway.forwarding_threads": 4, "gateway.max_thread_utilization_percent": 0}
    database, server, stock_server = start_servers(context, settings, uses_tls=True)

    def run_sessions(target, sessions, index, should_swap):
        blockers = [session for session in sessions if session.last_step.may_block]
        with target.open_sessions(sessions):
            with contextlib.closing(WireClient(target.admin_uri)) as writer:
                writer.require_query("BEGIN", "SELECT pg_current_xact_id()")
                swap = start_thread(lambda: should_swap and database.require_swap("--timeout", "90s"))
                wait_until(swap.done, 4)
                run_concurrently(Session.run_to_end, blockers)
                writer.require_query(MIGRATION.format(index=index), "COMMIT")
            swap.result()
            target.commit_change()
            run_concurrently(Session.run_to_end, [session for session in sessions if session not in blockers])
        return target.read_ledger()

    session_count = 0
    for index, sessions in enumerate(iterate_groups("migration", endpoint_blocks=MIGRATION_BLOCKS)):
        stock_sessions = [session.copy_session() for session in sessions]
        stock_ledger = run_sessions(stock_server, stock_sessions, index, False)
        assert_same_results(sessions, stock_sessions, run_sessions(server, sessions, index, True), stock_ledger)
        session_count += len(sessions)
    return f"{session_count=}"


@define_case(timeout_seconds=300 * len(SEEDS))
def check_random_sessions_equal_stock_across_forced_swap(context):
    """Trigger: a forced swap at each boundary. A session that gets 40001 rolls back, as does its copy. Control: no swap."""
    database, server, stock_server = start_servers(context)
    rollback_count = 0
    for sessions in iterate_groups("forced"):
        with server.open_sessions(sessions):
            database.require_swap("--force", "--timeout", "2s")
            server.commit_change()
            run_concurrently(lambda session: session.run_to_end(session.last_step.may_block), sessions)
        stock_sessions = [session.copy_session() for session in sessions]
        pairs = zip(stock_sessions, sessions, strict=True)
        rolled_back = [stock_session for stock_session, session in pairs if session.is_rolled_back]
        with stock_server.open_sessions(stock_sessions):
            run_concurrently(Session.imitate_rollback, rolled_back)
            stock_server.commit_change()
            run_concurrently(Session.run_to_end, stock_sessions)
        assert_same_results(sessions, stock_sessions, server.read_ledger(), stock_server.read_ledger())
        rollback_count += len(rolled_back)
    return f"{rollback_count=}"


def compare_lost_batches(server, stock_server, sessions, begin_loss, end_loss):
    """Each session sends one more batch. It runs at most once, and has no effect if a definite error says so."""
    stock_sessions = [session.copy_session() for session in sessions]
    with stock_server.open_sessions(stock_sessions):
        earlier_ledger = stock_server.read_ledger()
        for session in stock_sessions:
            session.later_responses = session.client.receive_responses(session.send_batch().final_tags)
    later_ledger = stock_server.read_ledger()
    with server.open_sessions(sessions):
        begin_loss()
        last_steps = [session.send_batch() for session in sessions]
        end_loss()
        for session, step in zip(sessions, last_steps, strict=True):
            session.later_responses = session.client.receive_responses(step.final_tags)
    ledger = server.read_ledger()
    for session, stock_session in zip(sessions, stock_sessions, strict=True):
        earlier_rows, later_rows, rows = (found.get(session.name) for found in (earlier_ledger, later_ledger, ledger))
        allowed_rows = {
            ("FATAL:08007", "closed"): [earlier_rows, later_rows],
            ("FATAL:57P01", "closed"): [earlier_rows],
            tuple(stock_session.later_responses): [later_rows],
        }.get(tuple(session.later_responses), [])
        assert_equal(f"earlier responses of {session}", session.responses, stock_session.responses)
        assert_true(rows in allowed_rows, f"{session}: {rows=} after {session.later_responses}, not {allowed_rows}")
    return sum("FATAL:08007" in session.later_responses for session in sessions)


@define_case(timeout_seconds=400 * len(SEEDS))
def check_random_sessions_have_one_outcome_when_replies_are_lost(context):
    """Trigger: a proxy before the server drops the replies after each boundary, and then closes the connections.

    It does so once from the switch of a swap on, and once without a swap. Control: it drops nothing.
    """
    database, server, stock_server = start_servers(context)
    cluster, proxy = database.cluster, HostProxy(context, "dispatch")
    first_agent = cluster.wait_for_compute("shop/main")["node"]
    start_proxied_agent(context, cluster)

    def drop_replies():
        if context.should_inject_fault:
            proxy.drop_replies()

    def swap_and_drop_replies():
        proxy.role_sockets.clear()
        # The open write delays the switch until the sessions have their spare backends.
        with contextlib.closing(WireClient(database.writes_uri)) as blocker:
            blocker.require_query("BEGIN", "INSERT INTO ledger VALUES (NULL)")
            swap = start_thread(cluster.run_command, "swap", "shop", "--to", AGENT_NAME, "--timeout", "90s")
            require_condition(wait_until(lambda: proxy.role_sockets, 60), "no session has a spare backend after 60 s")
            time.sleep(4)
            drop_replies()
        require_condition(swap.result().exit_code == 0, f"branchline swap: {swap.result()}")

    def close_connections():
        time.sleep(1)
        proxy.close_muted_connections()

    def is_movable(session):
        return not (session.has_running_query or session.last_step.may_block or session.last_step.may_end)

    unknown_count = 0
    for index, sessions in enumerate(iterate_groups("moved", is_movable)):
        if index > 0:
            cluster.require_command("swap", "shop", "--to", first_agent)
        unknown_count += compare_lost_batches(server, stock_server, sessions, swap_and_drop_replies, close_connections)
    for sessions in iterate_groups("lost", lambda session: not session.has_running_query):
        unknown_count += compare_lost_batches(server, stock_server, sessions, drop_replies, close_connections)
    return f"{unknown_count=}"
