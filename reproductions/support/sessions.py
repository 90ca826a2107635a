"""Sessions that are open during a swap."""

import contextlib
import itertools
import signal

import psutil

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    wait_until,
)
from reproductions.support.wire import FLUSH, SYNC, encode_describe, encode_parse, list_errors

# Long enough for a swap that does not wait, and short enough for a case to accept one that does.
SWAP_TIMEOUT_FLAGS = ("--timeout", "3s")
# 05:00 on January 1 in Tokyo.
CREATE_DATED_ORDER = "CREATE TABLE orders AS SELECT timestamptz '2026-12-31 20:00+00' AS created_at"
# Returns when a file exists, so a case can end a statement on a server that no longer accepts connections.
WAIT_FUNCTION = """
    CREATE FUNCTION wait_for_file(path text) RETURNS int STABLE LANGUAGE plpgsql AS $$
    BEGIN
        WHILE pg_stat_file(path, true) IS NULL LOOP PERFORM pg_sleep(0.1); END LOOP;
        RETURN 1;
    END $$
"""
BEGIN_REPORT = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
CREATE_ITEMS = "CREATE TABLE items AS SELECT generate_series(1, 100) AS id"


def swap_unless_refused(database):
    """A swap that waits for the open transaction and then gives up is also correct."""
    result = database.swap_server(*SWAP_TIMEOUT_FLAGS)
    require_condition(result is None or result.exit_code in (0, REFUSED_EXIT_CODE), f"branchline swap: {result}")


def get_process_title(process):
    try:
        return " ".join(process.cmdline())
    except psutil.Error:
        return ""


def find_spare_backend(agents, previous_pid, role):
    """Return the idle backend of role whose postmaster is below agents and is not previous_pid, or None."""
    for process in itertools.chain.from_iterable(agent.children(recursive=True) for agent in agents):
        title = get_process_title(process)
        if f" {role} " in title and title.rstrip().endswith("idle") and process.ppid() != previous_pid:
            return process
    return None


class Database:
    """The database shop in a new cluster."""

    def __init__(self, context, *statements, cluster_flags=(), database_flags=(), settings=None):
        self.context, self.cluster = context, context.start_cluster(*cluster_flags, settings=settings)
        self.branch_uri = self.cluster.create_database("shop", *database_flags)
        self.writes_uri = self.cluster.get_uri("shop", endpoint="writes")
        self.reads_uri = self.cluster.get_uri("shop", endpoint="reads")
        if statements:
            run_query(self.writes_uri, *statements)

    def swap_server(self, *flags):
        """Return the CommandResult, or None in a control run, which swaps nothing."""
        return self.cluster.run_command("swap", "shop", *flags) if self.context.should_inject_fault else None

    def require_swap(self, *flags):
        result = self.swap_server(*flags)
        require_condition(result is None or result.exit_code == 0, f"branchline swap: {result}")
        return result


def wait_for_sleeping_query(uri):
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: run_query(uri, query) == [(1,)], 30), "no query calls pg_sleep after 30 s")


def prepare_statement(client, should_sync):
    """Prepare and describe s1. Without should_sync, the messages are those of asyncpg."""
    terminator, final_tags = (SYNC, b"Z") if should_sync else (FLUSH, b"T")
    messages = encode_parse("SELECT 7", "s1") + encode_describe("s1") + terminator
    require_equal("errors of Parse", list_errors(client.exchange_messages(messages, final_tags)), [])


def wait_for_lock_waiters(connection, expected_count):
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    is_waiting = wait_until(lambda: run_statement(connection, query) == [(expected_count,)], 30, 0.01)
    require_condition(is_waiting, f"{expected_count=} requests did not wait for a lock")


def open_chained_transaction(context, uri, statements):
    """Commit the statements, and open the next transaction in the same request. The control uses two requests."""
    connection = context.open_connection(uri)
    endings = ["COMMIT; BEGIN"] if context.should_inject_fault else ["COMMIT", "BEGIN"]
    for statement in "BEGIN", *statements, *endings:
        run_statement(connection, statement)
    return connection


def is_connection_ended(result):
    return isinstance(result, QueryFailure) and result.sqlstate in ("57P01", "40001", None)


@contextlib.contextmanager
def pause_log_servers(context, database):
    """A control run pauses nothing."""
    names = database.cluster.list_nodes("log-server")
    processes = database.cluster.list_processes(*names) if context.should_inject_fault else []
    send_signal(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(processes, signal.SIGCONT)


def wait_for_backends(database, condition, expected_count):
    query = f"SELECT count(*) FROM pg_stat_activity WHERE {condition}"
    has_count = wait_until(lambda: run_query(database.writes_uri, query) == [(expected_count,)], 30)
    require_condition(has_count, f"the number of backends with {condition} is not {expected_count}")
