"""What a connection keeps across failovers, swaps and gateway drains."""

import signal
import time

import psutil
from psycopg.conninfo import make_conninfo

from .clients_faults import find_spare_backend
from .clients_support import (
    FLUSH,
    SYNC,
    Database,
    encode_bind,
    encode_describe,
    encode_execute,
    encode_parse,
    encode_query,
    list_errors,
    list_rows,
    open_wire_client,
)
from .harness import (
    assert_equal,
    assert_true,
    define_case,
    is_running,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)

# Returns when a file exists, so a case can end a statement on a server that no longer accepts connections.
WAIT_FUNCTION = """
    CREATE FUNCTION wait_for_file(path text) RETURNS int STABLE LANGUAGE plpgsql AS $$
    BEGIN
        WHILE pg_stat_file(path, true) IS NULL LOOP PERFORM pg_sleep(0.1); END LOOP;
        RETURN 1;
    END $$
"""


def wait_for_sleeping_query(uri):
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: run_query(uri, query) == [(1,)], 30), "no query calls pg_sleep after 30 s")


def prepare_statement(client, should_sync):
    """Prepare and describe s1. Without should_sync, the messages are those of asyncpg."""
    terminator, final_tags = (SYNC, b"Z") if should_sync else (FLUSH, b"T")
    messages = encode_parse("SELECT 7", "s1") + encode_describe("s1") + terminator
    require_equal("errors of Parse", list_errors(client.exchange_messages(messages, final_tags)), [])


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


@define_case(timeout_seconds=150)
def check_statement_prepared_without_sync_survives_crash(context):
    """Trigger: the server crashes after Parse, Describe and Flush. Control: the same crash, with Sync for Flush."""
    database = Database(context)
    client = open_wire_client(context, database.writes_uri, timeout_seconds=70)
    prepare_statement(client, should_sync=not context.should_inject_fault)
    compute = database.cluster.wait_for_compute("shop/main")
    kill_processes(database.cluster.list_server_processes(compute))
    database.cluster.wait_for_compute("shop/main", compute["pid"])
    responses = client.exchange_messages(encode_bind("s1") + encode_execute() + SYNC)
    has_ended = responses[0] == "FATAL:57P01"
    assert_true(has_ended or list_rows(responses) == ["7"], f"responses={responses}: {client.last_error}")


def fetch_portal_across_swap(context, first_query, expression):
    """Swap while the first Execute of a portal on reads runs, then fetch the rest, run a query and commit."""
    function = "CREATE FUNCTION count_orders() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM orders'"
    database = Database(context, "CREATE TABLE orders AS SELECT generate_series(1, 4) AS id", WAIT_FUNCTION, function)
    client, path = open_wire_client(context, database.reads_uri), database.cluster.directory / "continue"
    client.require_query(first_query)
    statement = encode_parse(f"SELECT wait_for_file('{path}'), {expression} FROM orders")
    client.send_messages(statement + encode_bind(portal="rows") + encode_execute("rows", 2) + SYNC)
    wait_for_sleeping_query(database.writes_uri)
    result = database.swap_server("--timeout", "10s")
    require_condition(result is None or result.exit_code in (0, 3), f"branchline swap: {result}")
    path.touch()
    responses = client.receive_responses() + client.exchange_messages(encode_execute("rows") + SYNC)
    responses += client.run_query("SELECT 1") + client.run_query("COMMIT")
    assert_equal("errors", list_errors(responses), [])


@define_case(timeout_seconds=150)
def check_running_portal_with_volatile_function_spans_swap(context):
    """Trigger: a swap during the first Execute of a portal that calls a volatile function. Control: no swap."""
    fetch_portal_across_swap(context, "BEGIN", "count_orders()")


@define_case(timeout_seconds=150)
def check_running_portal_after_savepoint_spans_swap(context):
    """Trigger: a swap during the first Execute of a portal that follows a savepoint. Control: no swap."""
    fetch_portal_across_swap(context, "BEGIN; SAVEPOINT first", "id")


@define_case(timeout_seconds=180)
def check_gateway_drain_keeps_transaction_that_spans_swap(context):
    """Trigger: a statement of a transaction on reads runs during a swap, and then its gateway is drained.

    Control: the same drain without the swap.
    """
    database = Database(context, WAIT_FUNCTION, cluster_flags=("--gateways", "2"))
    cluster, path = database.cluster, database.cluster.directory / "continue"
    uri = cluster.get_uri("shop", "reads", first_gateway="gateway-1")
    client = open_wire_client(context, uri)
    client.require_query("BEGIN")
    client.send_messages(encode_query(f"SELECT wait_for_file('{path}')"))
    wait_for_sleeping_query(database.writes_uri)
    database.require_swap()
    idle_client = open_wire_client(context, uri, timeout_seconds=60)
    start_thread(cluster.run_command, "node", "drain", "gateway-1")
    require_equal("responses of an idle connection", idle_client.receive_responses(), ["FATAL:57P01", "closed"])
    time.sleep(1)
    path.touch()
    responses = client.receive_responses() + client.run_query("SELECT 1") + client.run_query("COMMIT")
    assert_true("C:COMMIT" in responses, f"responses={responses}: {client.last_error}")


@define_case(timeout_seconds=150)
def check_forced_swap_keeps_idle_connection_without_sync(context):
    """Trigger: swap --force while an idle transaction's last message is Flush. Control: it is Sync."""
    database = Database(context, "CREATE TABLE orders (id int)")
    client = open_wire_client(context, database.writes_uri)
    client.require_query("BEGIN", "INSERT INTO orders VALUES (1)")
    prepare_statement(client, should_sync=not context.should_inject_fault)
    database.cluster.require_command("swap", "shop", "--force", "--timeout", "1s")
    responses = client.exchange_messages(encode_bind("s1") + encode_execute() + SYNC)
    assert_equal("responses", responses, ["E:40001", "Z:E"])


@define_case(timeout_seconds=150)
def check_endpoint_move_keeps_transaction_that_spans_swap(context):
    """Trigger: a statement of a transaction on reads runs during a swap, and then reads moves. Control: no swap."""
    database = Database(context, WAIT_FUNCTION)
    cluster, path = database.cluster, database.cluster.directory / "continue"
    cluster.require_command("branch", "create", "shop/restored")
    client = open_wire_client(context, database.reads_uri)
    client.require_query("BEGIN")
    client.send_messages(encode_query(f"SELECT wait_for_file('{path}')"))
    wait_for_sleeping_query(database.writes_uri)
    database.require_swap()
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "restored")
    path.touch()
    responses = client.receive_responses() + client.run_query("SELECT 1") + client.run_query("COMMIT")
    assert_true("C:COMMIT" in responses, f"responses={responses}: {client.last_error}")


@define_case(timeout_seconds=150)
def check_disconnected_reader_releases_locks_after_swap(context):
    """Trigger: a client disconnects while its statement on reads still runs on the replaced server.

    Control: the same swap, and the client disconnects after the statement's end.
    """
    database = Database(context, "CREATE TABLE orders AS SELECT 1 AS id", WAIT_FUNCTION)
    uri, path = database.writes_uri, database.cluster.directory / "continue"
    client = open_wire_client(context, database.reads_uri, application_name="report")
    client.send_messages(encode_query(f"SELECT wait_for_file('{path}') FROM orders"))
    wait_for_sleeping_query(uri)
    database.cluster.require_command("swap", "shop")
    lock_query = "SELECT pid, mode FROM pg_locks WHERE relation = 'orders'::regclass"
    require_condition(wait_until(lambda: run_query(uri, lock_query), 30), "the new server has no lock after 30 s")
    if context.should_inject_fault:
        client.close()
    path.touch()
    client.receive_responses()
    client.close()
    session_query = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'report'"
    require_condition(wait_until(lambda: not run_query(uri, session_query), 30), "the backend remains after 30 s")
    result = try_query(uri, "SET lock_timeout = '10s'", "ALTER TABLE orders ADD note text")
    assert_true(result == "ALTER TABLE", f"result={result}, and pg_locks has {run_query(uri, lock_query)}")


@define_case(timeout_seconds=400)
def check_flush_completes_on_slow_link(context):
    """Trigger: after a load, links carry 1,365 kB/s, which is 270 MB in the 200 s of the check. Control: 8 MB/s."""
    settings = {"page_server.memory_layer_limit_mb": 512}
    cluster = context.start_cluster("--link-delay", "0s", "--page-servers", "1", settings=settings)
    uri, directory = cluster.create_database("shop", "--shards", "8"), cluster.get_data_directory("object-store-1")
    payload = "SELECT string_agg(md5(id::text || part), '') FROM generate_series(1, 30) AS part"
    load = f"INSERT INTO orders SELECT id, ({payload}) FROM generate_series(1, 300000) AS id"
    run_query(uri, "CREATE TABLE orders (id int, payload text)", load, "SELECT count(*) FROM orders")
    # About half of the table is flushed at once, and the rest after 60 s.
    time.sleep(5)
    cluster.require_command("cluster", "up", "--link-bandwidth", "1365kB" if context.should_inject_fault else "8MB")

    def count_layer_bytes():
        return sum(path.stat().st_size for path in directory.glob("objects/branchline/**/*.layer/*/part.*"))

    initial_bytes = count_layer_bytes()
    require_condition(initial_bytes < 220e6, f"initial_bytes={initial_bytes} were flushed before the link was slowed")
    has_flushed = wait_until(lambda: count_layer_bytes() > initial_bytes + 40e6, 200, 2)
    assert_true(has_flushed, f"{count_layer_bytes() - initial_bytes} bytes of layers were uploaded in 200 s")


@define_case(timeout_seconds=180)
def check_database_show_returns_while_object_store_is_paused(context):
    """Trigger: the object store is paused. The command may fail, but it must return. Control: no pause."""
    cluster = Database(context).cluster
    if context.should_inject_fault:
        send_signal(cluster.list_processes("object-store-1"), signal.SIGSTOP)
    result = cluster.run_command("database", "show", "shop", timeout_seconds=90)
    assert_true(result.exit_code is not None, f"branchline database show: {result}")
