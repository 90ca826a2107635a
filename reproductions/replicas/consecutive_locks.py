"""One statement on a replica whose Parse waits for the first of two commands that lock its table."""

import time

from reproductions.endpoints.replicas import CREATE_COUNTER, list_replicas
from reproductions.harness import (
    assert_equal,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    wait_until,
)
from reproductions.replicas.answers import start_database
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import get_process_title
from reproductions.support.wire import (
    SYNC,
    encode_bind,
    encode_describe,
    encode_execute,
    encode_parse,
    encode_query,
    list_errors,
    open_wire_client,
)

READ = "SELECT value FROM counter WHERE $1::text IS NOT NULL"
EXECUTION = encode_describe(kind=b"P") + encode_execute() + SYNC
REQUESTS = {
    "Query": encode_query("SELECT value FROM counter"),
    "Parse, Bind": encode_parse(READ) + encode_bind(parameters=[b"x"]) + EXECUTION,
    "Parse, Describe, Bind": encode_parse(READ) + encode_describe() + encode_bind(parameters=[b"x"]) + EXECUTION,
    "Parse, long Bind": encode_parse(READ) + encode_bind(parameters=[b"x" * 20_000]) + EXECUTION,
}


@define_case(timeout_seconds=120)
def check_statement_with_long_parameter_survives_consecutive_locks(context):
    """Replay has two commits to apply. Trigger: the second one locks the table too. Control: it is an UPDATE."""
    database, uri = start_database(context, 1, CREATE_COUNTER, "CREATE TABLE events ()")
    writer, errors = context.open_connection(database.writes_uri), []
    processes = database.cluster.list_server_processes(list_replicas(database.cluster)[0])
    startup_processes = [process for process in processes if "startup" in get_process_title(process)]
    count_waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    for name, messages in list(REQUESTS.items()) * 3:
        client = open_wire_client(context, uri)
        client.exchange_messages(messages)
        run_statement(writer, "BEGIN; ALTER TABLE counter ADD extra int")
        run_query(database.writes_uri, "INSERT INTO events DEFAULT VALUES")
        result = start_thread(client.exchange_messages, messages)
        require_condition(wait_until(lambda: run_query(uri, count_waiting) == [(1,)], 10), "no read waits for the lock")
        with pause_processes(startup_processes):
            run_statement(writer, "COMMIT")
            run_statement(
                writer,
                "ALTER TABLE counter DROP extra" if context.should_inject_fault else "UPDATE counter SET value = 1",
            )
        if list_errors(responses := result.result(30)):
            errors.append((name, list_errors(responses), client.last_error))
        client.close()
        run_statement(writer, "ALTER TABLE counter DROP IF EXISTS extra")
        time.sleep(0.2)
    assert_equal("failed reads", errors, [])
