"""Pipelined requests that OpenSSL has decrypted, but that are not yet in PostgreSQL's receive buffer."""

import time

from reproductions.endpoints.replicas import CREATE_COUNTER, IS_REPLICA
from reproductions.harness import assert_equal, define_case, require_condition, run_query, start_thread, wait_until
from reproductions.replicas.later_snapshots import CREATE_FUNCTIONS, READ, WAIT, commit_during_requests
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.sessions import Database
from reproductions.support.stock import create_shared_directory
from reproductions.support.wire import SYNC, encode_statement, list_rows, open_wire_client

RECEIVE_BUFFER_BYTES = 8192


@define_case(timeout_seconds=120)
def check_pipelined_read_at_receive_buffer_boundary_is_fresh(context):
    """With TLS, a read follows a statement that ends at byte 8192. Trigger: replay is paused during a commit."""
    marker_path = create_shared_directory(context) / "marker"
    flags = (*CLUSTER_FLAGS, "--compute-agents=3", "--tls")
    database = Database(context, CREATE_COUNTER, CREATE_FUNCTIONS % marker_path, cluster_flags=flags)
    database.cluster.require_command("endpoint", "create", "shop", "reports", "--replicas", 1)
    uri = database.cluster.get_uri("shop", endpoint="reports")
    is_replica = wait_until(lambda: run_query(uri, f"SELECT {IS_REPLICA}")[0][0], 30)
    require_condition(is_replica, "no session reached a replica in 30 s")

    def encode_pipeline(first_byte_count, ending):
        padding = " " * (first_byte_count - len(encode_statement(WAIT) + ending))
        return encode_statement(WAIT + padding) + ending + encode_statement(READ) + SYNC

    # The messages, and the number of their ReadyForQuery responses.
    requests = {
        f"{byte_count=}, {name}": (encode_pipeline(byte_count, ending), 1 + bool(ending))
        for byte_count in (RECEIVE_BUFFER_BYTES - 100, RECEIVE_BUFFER_BYTES - 3, RECEIVE_BUFFER_BYTES)
        for name, ending in (("one batch", b""), ("two batches", SYNC))
    }
    clients = {name: open_wire_client(context, uri, timeout_seconds=60, uses_tls=True) for name in requests}
    # A function's first call also prepares its plans, which waits.
    marker_path.touch()
    for name, (messages, count) in requests.items():
        clients[name].exchange_messages(messages, b"Z", count)
    marker_path.unlink()
    results = {
        name: start_thread(clients[name].exchange_messages, messages, b"Z", count)
        for name, (messages, count) in requests.items()
    }
    with commit_during_requests(context, database, uri, len(requests)):
        marker_path.touch()
        time.sleep(0.5)
    stale_requests = [name for name, result in results.items() if list_rows(result.result(60))[-1:] != ["1"]]
    assert_equal("requests that missed the commit", stale_requests, [])
