"""A short series of 503 answers late in the download of a saved unlogged table."""

import contextlib
import re
import socket
import time

from reproductions.harness import (
    FIRST_PROXY_PORT,
    assert_equal,
    define_case,
    require_condition,
    run_query,
    start_thread,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS, retry_query

MAIN_FORK_READ = re.compile(rb"^GET \S*/unlogged/\S*/\d+ HTTP")
SLOW_DOWN = b"HTTP/1.1 503 Slow Down\r\ncontent-length: 0\r\n\r\n"
ROW_COUNT, READ_DELAY_SECONDS, FAILURE_SECONDS = 200_000, 7, 15


def start_slow_proxy(context, target_port, failure_offset_seconds):
    """Delay reads of a saved main fork, answer them with 503 for FAILURE_SECONDS, and then forward them at once."""
    listener = context.enter_context(socket.create_server(("127.0.0.1", FIRST_PROXY_PORT)))
    read_times, failure_times = [], []

    def forward_bytes(source, target):
        with contextlib.suppress(OSError), source, target:
            while chunk := source.recv(1 << 20):
                if MAIN_FORK_READ.match(chunk):
                    read_times.append(time.monotonic())
                    elapsed_seconds = read_times[-1] - read_times[0]
                    if elapsed_seconds < failure_offset_seconds:
                        time.sleep(READ_DELAY_SECONDS)
                    elif elapsed_seconds < failure_offset_seconds + FAILURE_SECONDS:
                        failure_times.append(elapsed_seconds)
                        source.sendall(SLOW_DOWN)
                        continue
                target.sendall(chunk)
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            start_thread(forward_bytes, client, server)
            start_thread(forward_bytes, server, client)

    start_thread(accept_connections)
    return failure_times


@define_case(timeout_seconds=560)
def check_unlogged_rows_survive_short_throttling_after_slow_download(context):
    """The store answers 503 for one object for 15 s. Trigger: 302 s into its download. Control: 15 s into it."""
    cluster = context.start_cluster("--compute-agents", 1, "--page-servers", 1, *FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(
        uri, f"CREATE UNLOGGED TABLE carts AS SELECT id, repeat('x', 1000) FROM generate_series(1, {ROW_COUNT}) id"
    )
    store_port = cluster.nodes["object-store-1"]["control_port"]
    failure_times = start_slow_proxy(context, store_port, 302 if context.should_inject_fault else 15)
    cluster.require_command("cluster", "stop-node", "compute-agent-1")
    configuration = cluster.configuration_path.read_text()
    cluster.configuration_path.write_text(configuration.replace(f":{store_port}", f":{FIRST_PROXY_PORT}"))
    cluster.start_node("compute-agent-1")
    cluster.configuration_path.write_text(configuration)
    rows = retry_query(uri, "SELECT count(*) FROM carts", 420)
    require_condition(failure_times, f"no read has failed; {rows=}")
    assert_equal(f"rows after 503 from {failure_times[0]:.0f} s to {failure_times[-1]:.0f} s", rows, [(ROW_COUNT,)])
