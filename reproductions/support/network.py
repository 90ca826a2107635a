"""Partitions in a network namespace, and a proxy in front of a compute host."""

import contextlib
import ctypes
import os
import socket
import subprocess
import threading

import psutil

from reproductions.harness import BASE_PORT, kill_processes, require_condition, start_thread, wait_until

CLONE_NEWNET = 0x40000000
ISOLATED_GROUP_ID = 61234
LISTEN_ADDRESS, ADVERTISED_ADDRESS = "127.0.0.2", "127.0.0.3"
AGENT_PORTS = range(BASE_PORT + 44, BASE_PORT + 50)
AGENT_NAME = "proxied-agent"


@contextlib.contextmanager
def enter_network_namespace():
    """Move the calling thread, and the threads and processes that it starts, to a new namespace with only loopback."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original_namespace:
        require_condition(libc.unshare(CLONE_NEWNET) == 0, f"unshare failed: errno={ctypes.get_errno()}")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            libc.setns(original_namespace.fileno(), CLONE_NEWNET)


def start_node_in_group(cluster, name, group_id=ISOLATED_GROUP_ID):
    """Start a node with group_id, by which a firewall rule selects its sockets."""
    command = [os.environ["BRANCHLINE_BINARY"], "cluster", "start-node", name]
    subprocess.run(command, env=cluster.environment, group=group_id, check=True, capture_output=True)


@contextlib.contextmanager
def drop_packets(*conditions):
    rules = "\n".join(f"{condition} drop" for condition in conditions)
    table = f"table inet faults {{ chain output {{ type filter hook output priority 0;\n{rules}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)


class HostProxy:
    """Forwards AGENT_PORTS from ADVERTISED_ADDRESS to LISTEN_ADDRESS, and can cut off the connections of one role."""

    def __init__(self, context, role):
        self.role, self.role_sockets, self.muted_sockets = role.encode(), [], set()
        for port in AGENT_PORTS:
            listener = context.enter_context(socket.create_server((ADVERTISED_ADDRESS, port)))
            start_thread(self.accept_connections, listener, port)

    def accept_connections(self, listener, port):
        while True:
            downstream = listener.accept()[0]
            try:
                upstream = socket.create_connection((LISTEN_ADDRESS, port))
            except OSError:
                downstream.close()
                continue
            for endpoint in (downstream, upstream):
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.copy_bytes, args=(downstream, upstream), daemon=True).start()
            threading.Thread(target=self.copy_bytes, args=(upstream, downstream), daemon=True).start()

    def copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b"user\0" + self.role + b"\0" in data[:100]:
                    self.role_sockets.append(source)
                if destination not in self.muted_sockets:
                    destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def drop_replies(self):
        self.muted_sockets = set(self.role_sockets)

    def close_muted_connections(self):
        for muted_socket in self.muted_sockets:
            with contextlib.suppress(OSError):
                muted_socket.shutdown(socket.SHUT_RDWR)


def start_proxied_agent(context, cluster):
    options = {
        "config": cluster.configuration_path,
        "name": AGENT_NAME,
        "data-directory": cluster.directory / "nodes" / AGENT_NAME,
        "listen-address": LISTEN_ADDRESS,
        "advertise-host": ADVERTISED_ADDRESS,
        "control-port": AGENT_PORTS[0],
        "data-port": AGENT_PORTS[1],
        "server-ports": f"{AGENT_PORTS[2]}-{AGENT_PORTS[-1]}",
    }
    flags = [f"--{name}={value}" for name, value in options.items()]
    log_file = context.enter_context((cluster.directory / "logs" / f"{AGENT_NAME}.log").open("w"))
    command = [os.environ["BRANCHLINE_BINARY"], "serve", "compute-agent", *flags]
    process = subprocess.Popen(command, env=cluster.environment, stdout=log_file, stderr=log_file)

    def stop_agent():
        processes = [psutil.Process(process.pid), *psutil.Process(process.pid).children(recursive=True)]
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(10)
        kill_processes(processes)

    context.callback(stop_agent)
    is_reachable = wait_until(lambda: cluster.get_registered_nodes().get(AGENT_NAME, {}).get("reachable"), 30)
    require_condition(is_reachable, f"node={AGENT_NAME} is unreachable after 30 s")


def restart_in_group(cluster, name):
    cluster.require_command("cluster", "stop-node", name)
    start_node_in_group(cluster, name)
