"""Cancel requests that arrive while a commit waits for the log."""

import signal

import psutil

from .clients_support import Database, encode_query, list_errors, list_rows, open_wire_client
from .harness import assert_equal, assert_true, define_case, require_condition, run_query, send_signal, wait_until
from .outcomes import FAST_STORAGE_FLAGS


@define_case(timeout_seconds=90)
def check_cancellation_during_commit_fails_no_saved_statement(context):
    """Trigger: cancellations while two commits wait for paused log servers, on a server that logs each duration.

    One query has a further statement, which must still be cancelled. Control: the server logs no durations.
    """
    flags = ("--set", "log_min_duration_statement=0") if context.should_inject_fault else ()
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=FAST_STORAGE_FLAGS, database_flags=flags)
    clients = [open_wire_client(context, database.writes_uri, timeout_seconds=60) for _ in range(2)]
    backends = [psutil.Process(int(list_rows(client.run_query("SELECT pg_backend_pid()"))[0])) for client in clients]
    for index, client in enumerate(clients):
        client.require_query("BEGIN", f"INSERT INTO orders VALUES ({index})")
    log_servers = database.cluster.list_processes(*database.cluster.list_nodes("log-server"))
    send_signal(log_servers, signal.SIGSTOP)
    try:
        for client, query in zip(clients, ("COMMIT", "COMMIT; SELECT pg_sleep(30)"), strict=True):
            client.send_messages(encode_query(query))
        # Without a quorum, no query can observe the wait.
        are_waiting = wait_until(lambda: all("COMMIT" in " ".join(backend.cmdline()) for backend in backends), 10, 0.01)
        require_condition(are_waiting, "a backend has not begun its commit")
        send_signal(backends, signal.SIGINT)
    finally:
        send_signal(log_servers, signal.SIGCONT)
    responses = clients[0].receive_responses()
    is_saved = (0,) in run_query(database.writes_uri, "TABLE orders")
    assert_true(not (is_saved and "E:57014" in responses), f"{responses=} for a saved transaction")
    assert_equal("errors of the longer query", list_errors(clients[1].receive_responses()), ["E:57014"])
