"""Listeners that outlast a move of the endpoint writes and its return."""

import signal

from .clients_support import Database, list_errors, open_wire_client
from .harness import assert_equal, define_case, require_condition, run_query, send_signal


def move_writes(database, branch):
    database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch, "--timeout", "1s")


def assert_no_silent_loss(database, listener):
    responses = listener.run_query("COMMIT")
    run_query(database.writes_uri, "NOTIFY jobs, 'second'")
    responses += listener.run_query("SELECT pg_sleep(1)")
    if not list_errors(responses):
        notifications = [response for response in responses if response.startswith("A:")]
        assert_equal("notifications of a listener that got no error", notifications, ["A:jobs:first", "A:jobs:second"])
    return list_errors(responses)


@define_case(timeout_seconds=120)
def check_listener_in_transaction_misses_no_notification_silently_when_writes_returns(context):
    """Trigger: a listener is in a transaction while writes moves to another branch and back. Control: it is idle."""
    database = Database(context)
    database.cluster.require_command("branch", "create", "shop/restored")
    listener = open_wire_client(context, database.writes_uri)
    listener.require_query("LISTEN jobs", "BEGIN" if context.should_inject_fault else "SELECT 1")
    move_writes(database, "restored")
    run_query(database.writes_uri, "NOTIFY jobs, 'first'")
    move_writes(database, "main")
    return assert_no_silent_loss(database, listener)


@define_case(timeout_seconds=120)
def check_listener_on_paused_gateway_misses_no_notification_silently_when_writes_returns(context):
    """Trigger: an idle listener's gateway is paused while writes moves to another branch and back."""
    database = Database(context, cluster_flags=("--gateways", 2))
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/restored")
    listener = open_wire_client(context, cluster.get_uri("shop", "writes", "gateway-1"))
    database.writes_uri = cluster.get_uri("shop", "writes", "gateway-2")
    listener.require_query("LISTEN jobs")
    processes = cluster.list_processes("gateway-1")
    require_condition(processes, "gateway-1 has no process")
    if context.should_inject_fault:
        send_signal(processes, signal.SIGSTOP)
    move_writes(database, "restored")
    run_query(database.writes_uri, "NOTIFY jobs, 'first'")
    move_writes(database, "main")
    send_signal(processes, signal.SIGCONT)
    return assert_no_silent_loss(database, listener)
