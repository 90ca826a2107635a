"""A connection of a local gateway that reaches no cluster gateway waits for server_timeout_seconds if it must move."""

import os
import subprocess
import time

from reproductions.harness import FIRST_PROXY_PORT, assert_equal, define_case, start_thread, try_statement
from reproductions.support.access import create_token, get_local_uri
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.sessions import Database

OUTAGE_SECONDS = 10


def query_after_command(context, *arguments):
    """Run the command and then a query, while the local gateway's only cluster gateway is down. In a control run it is up."""
    database = Database(context, cluster_flags=CLUSTER_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/next")
    command = [os.environ["BRANCHLINE_BINARY"], "serve", "local-gateway", "--port", str(FIRST_PROXY_PORT)]
    command += ["--gateways", f"127.0.0.1:{cluster.nodes['gateway-1']['data_port']}"]
    command += create_token(cluster, "web", "gateway")
    process = subprocess.Popen(command, env=cluster.environment, stderr=subprocess.DEVNULL)
    context.callback(process.wait)
    context.callback(process.kill)
    connection = context.open_connection(get_local_uri(database.writes_uri))
    if context.should_inject_fault:
        cluster.kill_node("gateway-1")
    cluster.require_command(*arguments)
    query = start_thread(try_statement, connection, "SELECT 1")
    if context.should_inject_fault:
        time.sleep(OUTAGE_SECONDS)
        cluster.start_node("gateway-1")
    return query.result(60)


@define_case(timeout_seconds=150)
def check_request_of_detached_local_gateway_waits_after_swap(context):
    """Trigger: the cluster gateway is down during a swap, and for 10 s after it."""
    assert_equal("result", query_after_command(context, "swap", "shop"), [(1,)])


@define_case(timeout_seconds=150)
def check_request_of_detached_local_gateway_waits_after_endpoint_move(context):
    """Trigger: the cluster gateway is down during a move of writes, and for 10 s after it."""
    result = query_after_command(context, "endpoint", "set", "shop", "writes", "--branch", "next")
    assert_equal("result", result, [(1,)])
