"""A proxy in front of an import's source, which stops the copy at a chosen read."""

import contextlib
import math
import re
import socket
import threading

from reproductions.harness import require_condition, start_thread

# Each connection reads a range of PG_VERSION only to enlarge its backend's heap.
READ_PATTERN = re.compile(rb"COPY \(SELECT pg_read_binary_file\((?!'PG_VERSION', 0,)(.*?)\)")


class SourceProxy:
    """It forwards the first read_limit distinct reads of files, and their repetitions."""

    def __init__(self, context, source, read_limit):
        self.source_port, self.read_limit, self.condition = source.port, read_limit, threading.Condition()
        self.indexes_by_read, self.forwarded_indexes, self.is_blocked = {}, [], False
        self.listener = context.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.uri = source.uri.replace(f":{source.port}/", f":{self.listener.getsockname()[1]}/")
        context.callback(self.set_read_limit, math.inf)
        start_thread(self.accept_connections)

    def accept_connections(self):
        while True:
            start_thread(self.serve_connection, self.listener.accept()[0])

    def serve_connection(self, client):
        with client, socket.create_connection(("127.0.0.1", self.source_port)) as server:
            requests = start_thread(self.forward_bytes, client, server, self.admit_request)
            self.forward_bytes(server, client, lambda _: None)
            requests.result()

    def forward_bytes(self, sender, receiver, inspect_bytes):
        receiver.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            while data := sender.recv(1 << 20):
                inspect_bytes(data)
                receiver.sendall(data)
        with contextlib.suppress(OSError):
            receiver.shutdown(socket.SHUT_RDWR)

    def admit_request(self, data):
        if not (match := READ_PATTERN.search(data)):
            return
        read = match[1].decode()
        with self.condition:
            while read not in self.indexes_by_read and len(self.indexes_by_read) >= self.read_limit:
                self.is_blocked = True
                self.condition.notify_all()
                self.condition.wait_for(lambda limit=self.read_limit: self.read_limit != limit)
            self.forwarded_indexes.append(self.indexes_by_read.setdefault(read, len(self.indexes_by_read)))

    def set_read_limit(self, read_limit):
        with self.condition:
            self.read_limit, self.is_blocked = read_limit, False
            self.condition.notify_all()

    def advance_copy(self, read_count):
        """Allow read_count further reads, and wait until the import has sent them."""
        self.set_read_limit(self.read_limit + read_count)
        with self.condition:
            is_blocked = self.condition.wait_for(lambda: self.is_blocked, 90)
        require_condition(is_blocked, f"the copy sent {len(self.indexes_by_read)} of {self.read_limit} reads")
