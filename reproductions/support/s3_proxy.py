"""An S3 proxy with callbacks."""

import contextlib
import http.client
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from reproductions.harness import FIRST_PROXY_PORT
from reproductions.support.nodes import replace_configuration, restart_nodes

THROTTLE_BLOCK_BYTES = 1 << 14


class S3RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_arguments):
        pass

    def forward_request(self):
        proxy = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        response = proxy.replace_response(self.command, self.path)
        if response is None:
            target_port = proxy.select_target_port(self.headers)
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", target_port)) as upstream:
                body = proxy.modify_request_body(self.command, self.path, body)
                upstream.request(self.command, self.path, body, dict(self.headers))
                result = upstream.getresponse()
                response = result.status, result.getheaders(), result.read()
        status, headers, body = response
        self.send_response_only(status)
        replaced_names = ("transfer-encoding", "connection", *(() if self.command == "HEAD" else ("content-length",)))
        for name, value in headers:
            if name.lower() not in replaced_names:
                self.send_header(name, value)
        if self.command == "HEAD":
            self.end_headers()
            return
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        bytes_per_second = proxy.get_response_rate(self.command, self.path)
        if bytes_per_second is None:
            self.wfile.write(body)
            return
        start_time = time.monotonic()
        for offset in range(0, len(body), THROTTLE_BLOCK_BYTES):
            time.sleep(max(0, start_time + offset / bytes_per_second - time.monotonic()))
            self.wfile.write(body[offset : offset + THROTTLE_BLOCK_BYTES])

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


class S3Proxy(ThreadingHTTPServer):
    """A loopback proxy of the cluster's MinIO. A case replaces its three callbacks to inject faults."""

    daemon_threads = True
    request_queue_size = 256

    def __init__(self, port, target_port):
        super().__init__(("127.0.0.1", port), S3RequestHandler)
        self.port, self.target_port = port, target_port
        self.replace_response = lambda _method, _path: None
        self.modify_request_body = lambda _method, _path, body: body
        self.get_response_rate = lambda _method, _path: None

    def start_serving(self, context):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        context.callback(self.server_close)
        context.callback(self.shutdown)

    def select_target_port(self, _headers):
        return self.target_port

    def handle_error(self, _request, _client_address):
        """A client that closes its connection after a timeout is not an error."""


def build_s3_error(status, code):
    body = f'<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code><Message>injected</Message></Error>'
    return status, [("Content-Type", "application/xml")], body.encode()


def start_s3_proxy(context, cluster, client_nodes):
    """Restart client_nodes so that they reach MinIO through a new proxy, and return the proxy."""
    proxy = S3Proxy(FIRST_PROXY_PORT + 5, cluster.nodes["object-store-1"]["control_port"])
    proxy.start_serving(context)
    proxy.configuration = replace_configuration(cluster, f"127.0.0.1:{proxy.target_port}", f"127.0.0.1:{proxy.port}")
    restart_nodes(cluster, client_nodes, proxy.configuration)
    return proxy
