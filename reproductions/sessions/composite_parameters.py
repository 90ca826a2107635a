"""Prepared statements with a composite parameter, on an endpoint with replicas that moves."""

import contextlib
import os
import subprocess
import threading
import time

from reproductions.harness import FIRST_PROXY_PORT, assert_equal, define_case, start_thread
from reproductions.replicas.answers import start_database
from reproductions.support.access import create_token, get_local_uri
from reproductions.support.wire import SYNC, encode_bind, encode_execute, encode_parse, list_errors, open_wire_client

CREATE_TYPE = "CREATE TYPE order_key AS (id int, day date)"


@contextlib.contextmanager
def run_clients(context, uri, type_name, intervals_seconds):
    """Each client executes its statement at one of intervals_seconds, and once more at the end. None may get an error."""
    stop_event = threading.Event()

    def run_client(client, interval_seconds):
        while True:
            is_last = stop_event.wait(interval_seconds)
            errors = list_errors(client.exchange_messages(encode_bind("s", "", [b"{}"]) + encode_execute() + SYNC))
            if errors or is_last:
                return errors and f"{errors} {client.last_error}"

    threads = []
    for interval_seconds in intervals_seconds:
        client = open_wire_client(context, uri, timeout_seconds=60)
        client.exchange_messages(encode_parse(f"SELECT count(*) FROM unnest($1::{type_name}[])", "s") + SYNC)
        threads.append(start_thread(run_client, client, interval_seconds))
    try:
        yield
    finally:
        stop_event.set()
    assert_equal("errors", [error for thread in threads if (error := thread.result(90))], [])


@define_case(timeout_seconds=200)
def check_composite_parameter_survives_move_and_deletion(context):
    """Trigger: the previous branch is deleted right after each move. Control: 3 s later."""
    database, uri = start_database(context, 1, CREATE_TYPE)
    cluster = database.cluster
    for index in range(4):
        cluster.require_command("branch", "create", f"shop/copy-{index}")
        with run_clients(context, uri, "order_key", [0.001] * 4 + [0.05] * 8 + [3] * 4):
            cluster.require_command("endpoint", "set", "shop", "reports", "--branch", f"copy-{index}")
            time.sleep(0 if context.should_inject_fault else 3)
            if index > 0:
                cluster.require_command("branch", "delete", f"shop/copy-{index - 1}")
            time.sleep(4)


@define_case(timeout_seconds=200)
def check_composite_parameter_survives_return_through_local_gateway(context):
    """An endpoint moves and returns at once. Trigger: a parameter has a composite type. Control: integers."""
    database, uri = start_database(context, 1, CREATE_TYPE)
    cluster = database.cluster
    command = [os.environ["BRANCHLINE_BINARY"], "serve", "local-gateway", "--port", str(FIRST_PROXY_PORT)]
    command += ["--gateways", f"127.0.0.1:{cluster.nodes['gateway-1']['data_port']}"]
    process = subprocess.Popen([*command, *create_token(cluster, "web", "gateway")], stderr=subprocess.DEVNULL)
    context.callback(process.wait)
    context.callback(process.kill)
    cluster.require_command("branch", "create", "shop/other")
    type_name = "order_key" if context.should_inject_fault else "int"
    with run_clients(context, get_local_uri(uri), type_name, [0.01] * 8 + [0.5] * 24):
        for branch in ("other", "main") * 3:
            cluster.require_command("endpoint", "set", "shop", "reports", "--branch", branch)
            time.sleep(0.5)
        time.sleep(3)
