"""A slow link from the log servers, while all clocks are correct."""

import contextlib
import queue
import socket
import subprocess
import time

import psutil

from reproductions.harness import (
    assert_equal,
    define_case,
    kill_processes,
    require_condition,
    run_query,
    start_thread,
    wait_until,
)
from reproductions.support.databases import (
    COUNT_UNLOGGED_ROWS,
    CREATE_TABLES,
    FAST_STORAGE_FLAGS,
    UNLOGGED_ROW_COUNT,
    retry_query,
)
from reproductions.support.network import ADVERTISED_ADDRESS, LISTEN_ADDRESS


class DelayProxy:
    """Forwards a port from ADVERTISED_ADDRESS to LISTEN_ADDRESS, and delays each reply by delay_seconds."""

    def __init__(self, context, port):
        self.port, self.delay_seconds = port, 0
        start_thread(self.accept_connections, context.enter_context(socket.create_server((ADVERTISED_ADDRESS, port))))

    def accept_connections(self, listener):
        while True:
            start_thread(self.serve_connection, listener.accept()[0])

    def serve_connection(self, client):
        with client, socket.create_connection((LISTEN_ADDRESS, self.port)) as server:
            start_thread(self.forward_bytes, client, server, False)
            self.forward_bytes(server, client, True)

    def forward_bytes(self, sender, receiver, is_delayed):
        receiver.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        messages = queue.SimpleQueue()

        def receive_bytes():
            with contextlib.suppress(OSError):
                while data := sender.recv(1 << 16):
                    messages.put((time.monotonic() + self.delay_seconds * is_delayed, data))
            messages.put(None)

        start_thread(receive_bytes)
        for send_time, data in iter(messages.get, None):
            time.sleep(max(0, send_time - time.monotonic()))
            receiver.sendall(data)
        receiver.shutdown(socket.SHUT_RDWR)


def restart_behind_proxy(context, cluster, name):
    """Return the proxy of the node's data port."""
    command = cluster.list_processes(name)[0].cmdline()
    command = [argument for argument in command if not argument.startswith(("--listen-address", "--advertise-host"))]
    command += [f"--listen-address={LISTEN_ADDRESS}", f"--advertise-host={ADVERTISED_ADDRESS}"]
    cluster.require_command("cluster", "stop-node", name)
    proxies = [DelayProxy(context, cluster.nodes[name][port]) for port in ("control_port", "data_port")]
    context.callback(kill_processes, [psutil.Popen(command, env=cluster.environment, stderr=subprocess.DEVNULL)])

    def is_registered():
        node = cluster.get_registered_nodes()[name]
        return node["reachable"] and node["address"].startswith(ADVERTISED_ADDRESS)

    require_condition(wait_until(is_registered, 60), f"node={name} is not behind its proxy after 60 s")
    return proxies[1]


@define_case(timeout_seconds=240)
def check_slow_replies_of_log_servers_do_not_restart_server(context):
    """Trigger: for 45 s, the log servers' replies take 1.2 s, which a lease outlasts. Control: they take 0.7 s."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--page-servers", 1)
    proxies = [restart_behind_proxy(context, cluster, name) for name in cluster.list_nodes("log-server")]
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    clients = context.start_clients(uri, [lambda connection: connection.execute("INSERT INTO orders DEFAULT VALUES")])
    for proxy in proxies:
        proxy.delay_seconds = 1.2 if context.should_inject_fault else 0.7
    wait_until(lambda: clients.failures, 45)
    for proxy in proxies:
        proxy.delay_seconds = 0
    clients.stop_threads()
    rows = retry_query(uri, COUNT_UNLOGGED_ROWS, 60)
    causes = [event["cause"] for event in cluster.require_command("events")]
    assert_equal(f"unlogged rows, with {causes=}", rows, [(UNLOGGED_ROW_COUNT,)])
