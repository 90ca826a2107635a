"""A listener misses no notification silently."""

import signal
import time

import psutil
from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    is_running,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.disks import assert_production_survives, enter_mount_namespace, mount_small_disk
from reproductions.support.moves import INSERT_IDENTITY_ORDERS, MOVE_WRITES, create_identity_orders, move_writes
from reproductions.support.sessions import (
    Database,
    find_spare_backend,
    is_connection_ended,
    open_chained_transaction,
    swap_unless_refused,
)
from reproductions.support.wire import SYNC, list_errors, open_wire_client

NOTIFY = "SELECT count(pg_notify('jobs', id || repeat('x', 7900))) FROM generate_series(1, {}) id"


@define_case(timeout_seconds=90)
def check_listener_in_transaction_keeps_notifications(context):
    """Trigger: a swap while a listener has an open transaction that has only read, and a notification is pending."""
    database = Database(context)
    listener, payloads = context.open_connection(database.writes_uri), []
    listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
    listener.execute("LISTEN jobs")
    with listener.transaction():
        listener.execute("SELECT 1")
        run_query(database.writes_uri, "NOTIFY jobs, 'before the swap'")
        swap_unless_refused(database)
        run_query(database.writes_uri, "NOTIFY jobs, 'after the swap'")
    wait_until(lambda: listener.execute("SELECT 1") and len(payloads) == 2, 3)
    assert_equal("payloads", payloads, ["before the swap", "after the swap"])


@define_case(timeout_seconds=90)
def check_chained_commit_keeps_listen(context):
    """Trigger: a swap in the transaction that COMMIT AND CHAIN opened, after the previous one ran LISTEN."""
    database = Database(context)
    connection = context.open_connection(database.writes_uri)
    for statement in ("BEGIN", "LISTEN jobs", "COMMIT AND CHAIN"):
        connection.execute(statement)
    swap_unless_refused(database)
    connection.execute("COMMIT")
    assert_equal("channels", try_statement(connection, "SELECT pg_listening_channels()"), [("jobs",)])


@define_case(timeout_seconds=90)
def check_swap_lists_listener_that_it_ends(context):
    """Trigger: a swap while a listener has not yet read 21 MB of notifications. It must get all, or be listed."""
    database, notification_count = Database(context), 3000
    listener = open_wire_client(context, database.writes_uri)
    listener.require_query("LISTEN jobs")
    notify = (
        f"SELECT count(pg_notify('jobs', id || repeat('p', 7000))) FROM generate_series(1, {notification_count}) AS id"
    )
    run_query(database.writes_uri, notify)
    result = database.require_swap()
    errors = list_errors(listener.receive_responses(b"A", notification_count) + listener.run_query("SELECT 1"))
    is_listed = result is not None and result.value["swap"]["ended_connections"]
    assert_true(not errors or is_listed, f"ended_connections is empty, but errors={errors}: {listener.last_error}")


@define_case(timeout_seconds=90)
def check_listener_misses_no_notification_silently_when_writes_moves(context):
    """Trigger: writes moves four times while a client of it notifies. The listener may end with 57P01.

    Control: the endpoint does not move.
    """
    database = Database(context)
    database.cluster.require_command("branch", "create", "shop/other")
    listener, notifier = (open_wire_client(context, database.writes_uri, timeout_seconds=60) for _ in range(2))
    listener.require_query("LISTEN jobs")
    receiving, sent_count = start_thread(listener.receive_responses), 0

    def move_endpoint():
        for branch in ["other", "main"] * 2:
            time.sleep(0.3)
            if context.should_inject_fault:
                database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch)

    moving = start_thread(move_endpoint)
    while not moving.done():
        notifier.require_query(f"NOTIFY jobs, '{sent_count}'")
        sent_count += 1
    moving.result()
    time.sleep(1)
    listener.send_messages(SYNC)
    responses = set(receiving.result())
    missing_payloads = [index for index in range(sent_count) if f"A:jobs:{index}" not in responses]
    assert_true(
        not missing_payloads or "FATAL:57P01" in responses, f"no error, and missing_payloads={missing_payloads}"
    )


@define_case(timeout_seconds=240)
def check_listener_gets_notification_of_moved_transaction(context):
    """Trigger: a transaction spans a swap after its BEGIN, and its NOTIFY reaches the gateway during the move.

    Both spare backends are paused at the switch, the listener's for 0.5 s of the 2 s that a swap waits for it.
    Control: the same swap and pauses, and a NOTIFY without the earlier BEGIN.
    """
    roles = ("listener", "notifier")
    statements = [f"CREATE ROLE {role} LOGIN PASSWORD '{role}'" for role in roles]
    database = Database(context, "CREATE TABLE orders (id int)", *statements)
    cluster = database.cluster
    agents = [cluster.list_processes(name)[0] for name in cluster.list_nodes("compute-agent")]
    previous_pid = cluster.wait_for_compute("shop/main")["pid"]
    uris = [make_conninfo(database.writes_uri, user=role, password=role) for role in roles]
    listener, notifier, blocker = (open_wire_client(context, uri) for uri in [*uris, database.writes_uri])
    listener.require_query("LISTEN jobs")
    notifier.require_query("BEGIN" if context.should_inject_fault else "SELECT 1")
    # The open write delays the switch until the spare backends are paused.
    blocker.require_query("BEGIN", "INSERT INTO orders VALUES (1)")
    swap = start_thread(cluster.run_command, "swap", "shop", "--timeout", "90s")
    spares = [wait_until(lambda role=role: find_spare_backend(agents, previous_pid, role), 60) for role in roles]
    require_condition(all(spares), f"the replacement has spares={spares} after 60 s")
    time.sleep(2)
    send_signal(spares, signal.SIGSTOP)
    context.callback(send_signal, spares, signal.SIGCONT)
    blocker.require_query("COMMIT")
    cluster.wait_for_compute("shop/main", previous_pid)
    notification = start_thread(notifier.require_query, "NOTIFY jobs, '1'; COMMIT")
    for spare in reversed(spares):
        wait_until(notification.done, 0.25, 0.01)
        send_signal([spare], signal.SIGCONT)
    notification.result()
    require_equal("exit code of the swap", swap.result().exit_code, 0)
    notifier.require_query("NOTIFY jobs, '2'")
    responses = listener.run_query("SELECT pg_sleep(1)") + listener.run_query("SELECT 1")
    require_equal("errors of the listener", list_errors(responses), [])
    assert_equal("notifications", [item for item in responses if item.startswith("A:")], ["A:jobs:1", "A:jobs:2"])


def notify_beside_paused_gateway(context, database, paused_processes):
    """Swap, pause paused_processes while the listener moves, and notify. Return the listener's responses.

    Return None if the agent restarted the new server, as it does when a backend is stopped for 2 s without a commit.
    """
    cluster = database.cluster
    agents = [cluster.list_processes(name)[0] for name in cluster.list_nodes("compute-agent")]
    previous_pid = cluster.wait_for_compute("shop/main")["pid"]
    uri, listener_uri = (cluster.get_uri("shop", "writes", name) for name in ("gateway-1", "gateway-2"))
    listener = open_wire_client(context, make_conninfo(listener_uri, user="listener", password="listener"))
    notifier, reader = (open_wire_client(context, uri) for _ in range(2))
    listener.require_query("LISTEN jobs")
    # The report keeps the old server running.
    reader.require_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT 1")
    notifier.require_query("BEGIN", "INSERT INTO orders VALUES (1)")
    swap = start_thread(cluster.run_command, "swap", "shop", "--timeout", "90s")
    spare = wait_until(lambda: find_spare_backend(agents, previous_pid, "listener"), 60)
    require_condition(spare, "the replacement has no spare backend after 60 s")
    time.sleep(2)
    context.callback(send_signal, [spare, *paused_processes], signal.SIGCONT)
    send_signal([spare], signal.SIGSTOP)
    notifier.require_query("COMMIT")
    server = psutil.Process(cluster.wait_for_compute("shop/main", previous_pid)["pid"])
    send_signal(paused_processes, signal.SIGSTOP)
    notifier_errors = list_errors(notifier.run_query("NOTIFY jobs, '1'"))
    send_signal([spare], signal.SIGCONT)
    time.sleep(0.3)
    send_signal(paused_processes, signal.SIGCONT)
    swap_exit_code = swap.result().exit_code
    responses = listener.run_query("SELECT pg_sleep(1)")
    for client in (listener, notifier, reader):
        client.close()
    wait_until(lambda: not psutil.pid_exists(previous_pid), 30)
    logs = [(cluster.directory / f"logs/{name}.log").read_text() for name in cluster.list_nodes("compute-agent")]
    was_restarted = not is_running(server) and any(f"process {spare.pid} is stopped" in log for log in logs)
    if was_restarted and "FATAL:08007" in notifier_errors + responses:
        assert_true(any(item.startswith("FATAL:") for item in responses), f"the listener continued: {responses}")
        return None
    require_equal("errors of the notifier", notifier_errors, [])
    require_equal("exit code of the swap", swap_exit_code, 0)
    return responses


@define_case(timeout_seconds=400)
def check_listener_on_paused_gateway_misses_no_notification_silently(context):
    """Trigger: a listener's gateway is paused for about 2 s during the listener's move. It is a race, so it repeats.

    The listener's spare backend is paused too, to extend the move. Control: only that backend is paused.
    """
    statements = ("CREATE TABLE orders (id int)", "CREATE ROLE listener LOGIN PASSWORD 'listener'")
    database = Database(context, *statements, cluster_flags=("--gateways", "2"))
    paused_processes = database.cluster.list_processes("gateway-2") if context.should_inject_fault else []
    for attempt in range(8):
        responses = wait_until(lambda: notify_beside_paused_gateway(context, database, paused_processes), 120)
        require_condition(responses, "the server was restarted in every attempt")
        assert_true("A:jobs:1" in responses or "FATAL:57P01" in responses, f"attempt={attempt}: responses={responses}")


@define_case(timeout_seconds=90)
def check_listen_after_chained_commit_across_swap(context):
    """LISTEN commits with `COMMIT; BEGIN`, and a swap moves the next transaction. Control: two requests."""
    cluster = context.start_cluster()
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    connection = open_chained_transaction(context, uri, ["LISTEN jobs"])
    swap = cluster.run_command("swap", "shop", "--timeout", "5s")
    try_statement(connection, "COMMIT")
    result = try_statement(connection, "SELECT pg_listening_channels()")
    if not is_connection_ended(result):
        assert_equal(f"channels after the swap ({swap})", result, [("jobs",)])
    return f"{result=} swap: {swap}"


@define_case(timeout_seconds=90)
def check_notification_for_listener_in_transaction_across_swap(context):
    """A listener is in a transaction that has only read when a notification commits and a swap follows.

    Control: it is between transactions during the swap.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    listener, payloads = context.open_connection(uri), []
    listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
    for statement in "LISTEN jobs", "BEGIN", "SELECT 1":
        run_statement(listener, statement)
    run_query(uri, "NOTIFY jobs, 'before'")
    if not context.should_inject_fault:
        run_statement(listener, "COMMIT")
    swap = cluster.run_command("swap", "shop", "--timeout", "5s")
    run_query(uri, "NOTIFY jobs, 'after'")
    results = [try_statement(listener, statement) for statement in ("COMMIT", "SELECT pg_sleep(0.5)", "SELECT 1")]
    if not is_connection_ended(results[-1]):
        assert_equal(f"notifications ({swap})", payloads, ["before", "after"])
    return f"{payloads=} swap: {swap}"


@define_case(timeout_seconds=90)
def check_notify_commit_after_writes_move(context):
    """A transaction that has only sent NOTIFY outlasts the move and commits. Control: it has also inserted a row."""
    cluster, uri = create_identity_orders(context)
    sender = context.open_connection(uri)
    run_statement(sender, "BEGIN; NOTIFY jobs, 'job'")
    if not context.should_inject_fault:
        run_statement(sender, INSERT_IDENTITY_ORDERS)
    cluster.require_command(*MOVE_WRITES)
    result = try_statement(sender, "COMMIT")
    assert_true(getattr(result, "sqlstate", None) == "40001", f"COMMIT on the previous branch returned {result=}")
    return f"{result=}"


def fill_notification_queue(context):
    """Return the URIs of production and of a test branch, the branch's listener, and the number of notifications."""
    enter_mount_namespace()
    cluster = context.start_cluster("--object-latency", "none", "--compute-agents", 1)
    mount_small_disk(context, cluster, "compute-agent-1", 300)
    production_uri = cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    listener = context.open_connection(uri)
    run_statement(listener, "LISTEN jobs")
    run_statement(listener, "BEGIN")
    results = [try_query(uri, NOTIFY.format(500)) for _ in range(80 if context.should_inject_fault else 3)]
    require_condition(isinstance(results[-1], list) != context.should_inject_fault, f"last result={results[-1]}")
    return production_uri, uri, listener, 500 * sum(isinstance(result, list) for result in results)


@define_case(timeout_seconds=180)
def check_notification_queue_recovers_from_disk_reserve(context):
    """Trigger: a test branch's queue grows up to the disk's reserve behind a listener, which then disconnects.

    Control: the queue stays below the reserve. The case mounts a tmpfs, so it requires root.
    """
    production_uri, uri, listener, _ = fill_notification_queue(context)
    listener.close()

    def run_statements():
        # On a stock server, this function truncates the queue.
        try_query(uri, "SELECT pg_notification_queue_usage()")
        return [try_query(uri, NOTIFY.format(2)), try_query(production_uri, "CREATE TEMP TABLE items AS SELECT 1")]

    expected = [[(2,)], "SELECT 1"]
    wait_until(lambda: run_statements() == expected, 30, 1)
    assert_equal("NOTIFY, and production's temporary table, 30 s after the listener left", run_statements(), expected)


@define_case(timeout_seconds=180)
def check_listener_receives_notification_queue_at_disk_reserve(context):
    """Trigger: a test branch's queue grows up to the disk's reserve behind a listener, which then commits.

    Control: the queue stays below the reserve. The case mounts a tmpfs, so it requires root.
    """
    production_uri, _, listener, sent_count = fill_notification_queue(context)
    notifications = []
    listener.add_notify_handler(lambda notification: notifications.append(notification.channel))
    assert_equal("the listener's COMMIT", try_statement(listener, "COMMIT"), "COMMIT")
    assert_equal("number of notifications", len(notifications), sent_count)
    create_table = "CREATE TEMP TABLE items AS SELECT 1"
    wait_until(lambda: try_query(production_uri, create_table) == "SELECT 1", 60, 1)
    assert_equal("production's temporary table", try_query(production_uri, create_table), "SELECT 1")


@define_case(timeout_seconds=90)
def check_listener_from_login_trigger_keeps_its_channel_in_swap(context):
    """Trigger: a swap of a session that has changed a setting, and whose login trigger runs LISTEN."""
    database = Database(
        context,
        "CREATE FUNCTION listen_to_jobs() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN LISTEN jobs; END $$",
        "CREATE EVENT TRIGGER subscribe ON login EXECUTE FUNCTION listen_to_jobs()",
    )
    listener = open_wire_client(context, database.writes_uri)
    listener.require_query("SET work_mem = '9MB'", "LISTEN jobs")
    database.require_swap()
    run_query(database.writes_uri, "NOTIFY jobs, 'first'")
    responses = listener.run_query("SELECT pg_sleep(1)")
    assert_true(
        "A:jobs:first" in responses or list_errors(responses),
        f"the listener got neither the notification nor an error: {responses}",
    )


@define_case(timeout_seconds=120)
def check_listener_misses_no_notification_silently_after_failed_transaction(context):
    """Trigger: a listener has rolled back a failed transaction. The last commit before a switch then notifies it.

    Control: the listener's transaction does not fail. Both runs swap.
    """
    notification_count = 5000
    database = Database(context)
    listener = open_wire_client(context, database.writes_uri, timeout_seconds=5)
    notifier = open_wire_client(context, database.writes_uri)
    listener.require_query("LISTEN jobs", "BEGIN")
    listener.run_query("SELECT 1 / 0" if context.should_inject_fault else "SELECT 1")
    listener.require_query("ROLLBACK")
    notifier.require_query(
        "BEGIN",
        f"SELECT count(pg_notify('jobs', id || repeat('x', 2000))) FROM generate_series(1, {notification_count}) id",
    )
    swap = start_thread(database.cluster.run_command, "swap", "shop")
    time.sleep(5)
    require_condition(not swap.done(), "the swap did not wait for the notifier's transaction")
    reception = start_thread(listener.receive_responses, b"A", notification_count)
    notifier.require_query("COMMIT")
    responses = reception.result()
    require_equal("exit code of the swap", swap.result().exit_code, 0)
    responses += listener.run_query("SELECT 1")
    if any(response.startswith("FATAL:") for response in responses):
        return f"the connection ended: {listener.last_error}"
    received_count = sum(response.startswith("A:") for response in responses)
    assert_equal("notifications of a listener that got no error", received_count, notification_count)
    return None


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


@define_case(timeout_seconds=120)
def check_listener_whose_old_backend_dies_gets_an_error(context):
    """Trigger: a listener's backend is paused with a pending notification, and is terminated during a swap's switch.

    Control: it is neither paused nor terminated.
    """
    database = Database(context, cluster_flags=("--tls", *FAST_STORAGE_FLAGS))
    cluster, listener = database.cluster, context.open_connection(database.writes_uri)
    listener.execute("LISTEN jobs")
    process_id = listener.execute("SELECT pg_backend_pid()").fetchone()[0]
    compute = cluster.wait_for_compute("shop/main")
    backends = [process for process in cluster.list_server_processes(compute) if process.pid == process_id]
    backends *= context.should_inject_fault
    context.callback(send_signal, backends, signal.SIGCONT)
    send_signal(backends, signal.SIGSTOP)
    run_query(database.writes_uri, "NOTIFY jobs")
    send_signal(backends, signal.SIGTERM)
    swap = start_thread(cluster.run_command, "swap", "shop")
    # The gateway waits for 1 s for the old backend's last output.
    log_paths = [cluster.directory / "logs" / f"{name}.log" for name in cluster.list_nodes("compute-agent")]
    wait_until(lambda: swap.done() or any("promoted the standby" in path.read_text() for path in log_paths), 60, 0.01)
    time.sleep(0.3)
    send_signal(backends, signal.SIGCONT)
    require_equal(f"exit code of {swap.result()}", swap.result().exit_code, 0)
    result = try_statement(listener, "SELECT 1")
    notification_count = 0 if listener.closed else len(list(listener.notifies(timeout=1)))
    assert_true(listener.closed or notification_count == 1, f"{notification_count=} after {result=}")


@define_case(timeout_seconds=180)
def check_notification_queue_leaves_disk_reserve(context):
    """Trigger: a test branch sends notifications while its listener is idle in a transaction. Control: it is idle."""

    def send_notifications(cluster, free_bytes):
        uri = cluster.get_uri("shop/test")
        listener, sender = context.open_connection(uri), context.open_connection(uri)
        run_statement(listener, "LISTEN jobs")
        run_statement(listener, "BEGIN")
        statement = "SELECT count(pg_notify('jobs', id || repeat('x', 7900))) FROM generate_series(1, 1000) id"
        for _ in range(free_bytes // 8000000 + 5 if context.should_inject_fault else 3):
            if not isinstance(result := try_statement(sender, statement), list):
                break
        time.sleep(2)
        listener.close()
        return result

    return assert_production_survives(context, send_notifications)
