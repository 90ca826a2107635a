"""A request runs at most once, and its client learns the true outcome."""

import contextlib
import itertools
import signal
import socket
import subprocess
import time

import psutil
from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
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
from reproductions.support.network import AGENT_NAME, HostProxy, enter_network_namespace, start_proxied_agent
from reproductions.support.nodes import wait_until_unreachable
from reproductions.support.sessions import (
    Database,
    find_spare_backend,
    get_process_title,
    pause_log_servers,
    wait_for_lock_waiters,
)
from reproductions.support.stock import STOCK_PORT, get_program_path, start_stock_server
from reproductions.support.wire import (
    SYNC,
    WireClient,
    encode_bind,
    encode_execute,
    encode_message,
    encode_parse,
    encode_query,
    encode_statement,
    list_errors,
    list_rows,
    open_wire_client,
)

PARTITION_COUNT = 1000
CREATE_REMOTE_PAYMENTS = """
    CREATE TABLE payments (id int);
    CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON payments INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION wait_for_lock()"""
CREATE_FOREIGN_PAYMENTS = f"""
    CREATE EXTENSION postgres_fdw;
    CREATE SERVER ledger FOREIGN DATA WRAPPER postgres_fdw
        OPTIONS (host '127.0.0.1', port '{STOCK_PORT}', dbname 'postgres');
    CREATE USER MAPPING FOR postgres SERVER ledger OPTIONS (user 'postgres');
    CREATE FOREIGN TABLE payments (id int) SERVER ledger"""
RESEND_ATTEMPT_COUNT = 8
HOT_ROW_SCRIPT = "UPDATE totals SET value = value + 1;\n"
PAYMENT_SCRIPT = """\\set number :number + 1
\\set think_time random(20, 60)
BEGIN;
\\sleep :think_time ms
INSERT INTO payments VALUES (:attempt, :client_id, :number) \\; COMMIT;
"""
SELECT_REPEATED_PAYMENTS = "SELECT attempt, client, number FROM payments GROUP BY 1, 2, 3 HAVING count(*) > 1"
PAYMENT_STATEMENTS = "UPDATE totals SET value = value + 1; INSERT INTO payments VALUES ({})"
PIPELINE_ATTEMPT_COUNT = 10
REPLY_TIMEOUT_SECONDS = 3
WAITING_STATEMENTS = {
    "advisory lock": "SELECT pg_advisory_xact_lock(1)",
    "polling with pg_sleep": "SELECT wait_for_approval(0.01)",
    "polling without a sleep": "SELECT wait_for_approval(0)",
}
CREATE_FUNCTION = """
    CREATE FUNCTION wait_for_approval(sleep_seconds float) RETURNS void LANGUAGE plpgsql AS
    'BEGIN WHILE NOT EXISTS (SELECT FROM approvals) LOOP PERFORM pg_sleep(sleep_seconds); END LOOP; END'"""
# An advisory lock that the case holds keeps the second transaction open.
TWO_TRANSACTIONS = """DO $$ BEGIN
    INSERT INTO orders VALUES (1); {commit}
    INSERT INTO orders VALUES (2); PERFORM pg_advisory_xact_lock(1); PERFORM count(*) FROM orders;
END $$"""


@define_case(timeout_seconds=120)
def check_application_sqlstate_bl001_runs_procedure_once(context):
    """Trigger: a procedure commits a row and then raises its own SQLSTATE BL001. The server is then killed.

    Control: the SQLSTATE is BL002.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    sqlstate = "BL001" if context.should_inject_fault else "BL002"
    run_query(
        uri,
        "CREATE TABLE charges (id int)",
        f"""CREATE PROCEDURE charge_customer() LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO charges VALUES (1);
            COMMIT;
            RAISE EXCEPTION 'credit limit reached' USING ERRCODE = '{sqlstate}';
        END $$""",
    )
    call = start_thread(try_query, cluster.get_uri("shop", "writes"), "CALL charge_customer()")
    require_condition(
        wait_until(lambda: run_query(uri, "TABLE charges"), 10), "the procedure has not committed in 10 s"
    )
    kill_processes(cluster.list_server_processes(cluster.get_compute("shop/main")))
    result = call.result()
    row_count = run_query(uri, "SELECT count(*) FROM charges")[0][0]
    assert_equal(
        f"one CALL returned {result}; (row_count, sqlstate)",
        (row_count, getattr(result, "sqlstate", None)),
        (1, sqlstate),
    )
    return f"one row, and the client got {result}"


@define_case(timeout_seconds=90)
def check_cancellation_during_commit_fails_no_saved_statement(context):
    """Trigger: cancellations while two commits wait for paused log servers, on a server that logs each duration.

    One query has a further statement, which must still be cancelled. Control: the server logs no durations.
    """
    flags = ("--set", "log_min_duration_statement=0") if context.should_inject_fault else ()
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=FAST_STORAGE_FLAGS, database_flags=flags)
    clients = [open_wire_client(context, database.writes_uri, timeout_seconds=60) for _ in range(2)]
    backends = [psutil.Process(int(list_rows(client.run_query("SELECT pg_backend_pid()"))[0])) for client in clients]
    for index, client in enumerate(clients):
        client.require_query("BEGIN", f"INSERT INTO orders VALUES ({index})")
    log_servers = database.cluster.list_processes(*database.cluster.list_nodes("log-server"))
    send_signal(log_servers, signal.SIGSTOP)
    try:
        for client, query in zip(clients, ("COMMIT", "COMMIT; SELECT pg_sleep(30)"), strict=True):
            client.send_messages(encode_query(query))
        # Without a quorum, no query can observe the wait.
        are_waiting = wait_until(lambda: all("COMMIT" in " ".join(backend.cmdline()) for backend in backends), 10, 0.01)
        require_condition(are_waiting, "a backend has not begun its commit")
        send_signal(backends, signal.SIGINT)
    finally:
        send_signal(log_servers, signal.SIGCONT)
    responses = clients[0].receive_responses()
    is_saved = (0,) in run_query(database.writes_uri, "TABLE orders")
    assert_true(not (is_saved and "E:57014" in responses), f"{responses=} for a saved transaction")
    assert_equal("errors of the longer query", list_errors(clients[1].receive_responses()), ["E:57014"])


@define_case(timeout_seconds=150)
def check_application_sqlstate_reaches_client(context):
    """Trigger: a function raises SQLSTATE BL001, without any swap. Control: it raises BL002."""
    sqlstate = "BL001" if context.should_inject_fault else "BL002"
    statement = f"DO $$ BEGIN RAISE 'credit limit exceeded' USING ERRCODE = '{sqlstate}'; END $$"
    database = Database(context)
    results = {}
    for name, uri, prefix in [
        ("transaction", database.writes_uri, "BEGIN"),
        ("branch", database.branch_uri, "SELECT 1"),
        ("endpoint", database.writes_uri, "SELECT 1"),
    ]:
        connection = context.open_connection(uri)
        connection.execute(prefix)
        results[name] = try_statement(connection, statement).sqlstate
    assert_equal("SQLSTATE by route", results, dict.fromkeys(results, sqlstate))


@define_case(timeout_seconds=90)
def check_half_closed_client_gets_responses(context):
    """Trigger: a client shuts down its sending direction after a query, without any swap. Control: it does not."""
    client = open_wire_client(context, Database(context).writes_uri)
    client.send_messages(encode_query("SELECT 1 FROM pg_sleep(0.1)"))
    if context.should_inject_fault:
        client.socket.shutdown(socket.SHUT_WR)
    assert_equal("responses", client.receive_responses(), ["D:1", "C:SELECT 1", "Z:I"])


@define_case(timeout_seconds=240)
def check_statement_before_terminate_commits_during_swaps(context):
    """Clients send a statement, Terminate and the end of input together. The jobs were paused and resumed earlier.

    Trigger: swaps run meanwhile. Control: none does.
    """
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    for state in ("off", "on"):
        database.cluster.require_command("branch", "update", "shop", "--scheduled-jobs", state)
    swaps = start_thread(lambda: [database.require_swap() for _ in range(5)])

    def insert_order():
        with contextlib.closing(WireClient(database.writes_uri, timeout_seconds=60)) as client:
            client.send_messages(encode_query("INSERT INTO orders SELECT 1 FROM pg_sleep(0.05)") + encode_message(b"X"))
            client.socket.shutdown(socket.SHUT_WR)
            responses = client.receive_responses()
            assert_equal(f"responses with last_error={client.last_error!r}", responses, ["C:INSERT 0 1", "Z:I"])

    def insert_orders():
        for order_count in itertools.count(1):
            insert_order()
            if swaps.done():
                return order_count

    order_count = sum(future.result() for future in [start_thread(insert_orders) for _ in range(4)])
    swaps.result()
    assert_equal("row count", run_query(database.writes_uri, "SELECT count(*) FROM orders"), [(order_count,)])


def insert_order_across_crash(context, database, agents, order_id):
    """Swap inside a transaction, send 'INSERT; COMMIT' once, and kill the new server during that commit."""
    cluster, uri = database.cluster, make_conninfo(database.writes_uri, user="dispatch", password="dispatch")
    previous_pid = cluster.wait_for_compute("shop/main")["pid"]
    with contextlib.closing(WireClient(uri)) as client, contextlib.closing(WireClient(database.writes_uri)) as blocker:
        client.require_query(*["INSERT INTO orders VALUES (NULL)"] * 10, "BEGIN")
        # The open write delays the switch until the spare backend is paused.
        blocker.require_query("BEGIN", "INSERT INTO orders VALUES (NULL)")
        swap = start_thread(cluster.run_command, "swap", "shop", "--timeout", "60s")
        spare = wait_until(lambda: find_spare_backend(agents, previous_pid, "dispatch"), 40)
        require_condition(spare, "the replacement has no spare backend after 40 s")
        time.sleep(1.5)
        send_signal([spare], signal.SIGSTOP)
        context.callback(send_signal, [spare], signal.SIGCONT)
        blocker.require_query("COMMIT")
        require_equal("exit code of the swap", swap.result().exit_code, 0)
        processes = [spare, spare.parent(), *spare.parent().children()]
        client.send_messages(encode_query(f"INSERT INTO orders VALUES ({order_id}); COMMIT"))
        time.sleep(0.5)
        send_signal([spare], signal.SIGCONT)
        wait_until(lambda: "COMMIT" in get_process_title(spare), 3, 0.001)
        time.sleep(0.005)
        send_signal(processes, signal.SIGKILL)
        return client.receive_responses()


@define_case(timeout_seconds=280)
def check_request_behind_restoration_runs_at_most_once(context):
    """Trigger: a moved transaction commits beside a contended row, and its new server is killed during that commit.

    The links have a delay of 40 ms, and the spare backend is paused until the client has sent its request.
    Control: the same swaps, pauses and kills without the contended row.
    """
    database = Database(
        context,
        "CREATE TABLE orders (id bigint)",
        "CREATE TABLE counter AS SELECT 0 AS value",
        "CREATE ROLE dispatch LOGIN SUPERUSER PASSWORD 'dispatch'",
        cluster_flags=("--link-delay", "0s"),
    )
    cluster, outcomes = database.cluster, []
    cluster.require_command("cluster", "up", "--link-delay", "40ms")
    agents = [cluster.list_processes(name)[0] for name in cluster.list_nodes("compute-agent")]

    def update_counter(connection):
        connection.execute("UPDATE counter SET value = value + 1 RETURNING pg_sleep(0.005)")

    if context.should_inject_fault:
        context.start_clients(database.writes_uri, [update_counter] * 24)
    for order_id in range(4):
        responses = insert_order_across_crash(context, database, agents, order_id)
        wait_until(lambda: try_query(database.writes_uri, "SELECT 1") == [(1,)], 60)
        row_count = run_query(database.writes_uri, f"SELECT count(*) FROM orders WHERE id = {order_id}")[0][0]
        assert_true(row_count <= 1, f"one INSERT saved row_count={row_count} rows, with responses={responses}")
        outcomes.append((responses, row_count))
    return f"(responses, row_count)={outcomes}"


def measure_statement(connection, statement):
    """Return the elapsed seconds."""
    start_time = time.monotonic()
    connection.execute(statement)
    return time.monotonic() - start_time


@define_case(timeout_seconds=180)
def check_commit_without_xid_is_faster_than_taking_its_locks(context):
    """Trigger: a DELETE on a partitioned table matches no row, so it has no XID. Control: its transaction has one."""
    indexes = [f"CREATE INDEX ON events ({column})" for column in ("id", "kind", "day")]
    database = Database(context, "CREATE TABLE events (id int, kind int, day int) PARTITION BY LIST (id)", *indexes)
    connection = context.open_connection(database.writes_uri)
    for first_index in range(0, PARTITION_COUNT, 100):
        template = "CREATE TABLE events_{0} PARTITION OF events FOR VALUES IN ({0})"
        connection.execute(";".join(map(template.format, range(first_index, first_index + 100))))
    samples = []
    for _ in range(5):
        connection.execute("BEGIN" if context.should_inject_fault else "BEGIN; SELECT pg_current_xact_id()")
        samples.append([measure_statement(connection, text) for text in ("DELETE FROM events WHERE day = 1", "COMMIT")])
    delete_seconds, commit_seconds = map(min, zip(*samples, strict=True))
    detail = f"{delete_seconds=:.4f} {commit_seconds=:.4f}"
    assert_true(commit_seconds < delete_seconds / 2, detail)
    return detail


def cancel_foreign_commit(context, statement):
    remote_uri = start_stock_server(context)
    remote = context.open_connection(remote_uri)
    remote.execute(CREATE_REMOTE_PAYMENTS)
    remote.execute("SELECT pg_advisory_lock(1)")
    database = Database(context, CREATE_FOREIGN_PAYMENTS)
    request = start_thread(try_statement, context.open_connection(database.writes_uri), statement)
    is_committing = wait_until(lambda: run_query(remote_uri, "SELECT 1 FROM pg_locks WHERE NOT granted"), 30)
    require_condition(is_committing, "the foreign server did not start its COMMIT")
    database.require_swap("--force", "--timeout", "1s")
    remote.execute("SELECT pg_advisory_unlock(1)")
    result = request.result(30)
    rows = run_query(remote_uri, "SELECT pg_advisory_lock(1)", "TABLE payments")
    is_rolled_back = isinstance(result, QueryFailure) and result.sqlstate != "08007"
    assert_true(not (is_rolled_back and rows), f"{result=} {rows=}")
    return f"{result=} {rows=}"


@define_case(timeout_seconds=90)
def check_forced_swap_reports_no_foreign_commit_as_rolled_back(context):
    """Trigger: a forced swap cancels a request while its foreign server runs COMMIT. Control: there is no swap."""
    return cancel_foreign_commit(context, "INSERT INTO payments VALUES (1)")


@define_case(timeout_seconds=90)
def check_forced_swap_reports_no_foreign_commit_of_read_only_transaction_as_rolled_back(context):
    """Trigger: the same, for a transaction that has become read-only after its write. Control: there is no swap."""
    return cancel_foreign_commit(context, "INSERT INTO payments VALUES (1); SET TRANSACTION READ ONLY")


@define_case(timeout_seconds=120)
def check_swap_keeps_connection_with_exit_on_error(context):
    """Trigger: sessions have exit_on_error=on, and cause no error. Control: it is off."""
    database = Database(
        context,
        "CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE items (order_id int REFERENCES orders)",
        "INSERT INTO orders DEFAULT VALUES",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    statements = ["SELECT 1", "INSERT INTO orders DEFAULT VALUES", "INSERT INTO items VALUES (1)"]
    connections = [context.open_connection(database.writes_uri) for _ in statements]
    for statement, connection in zip(statements, connections, strict=True):
        run_statement(connection, f"SET exit_on_error = {context.should_inject_fault}")
        for _ in range(20):
            run_statement(connection, statement)
    database.cluster.require_command("swap", "shop")
    results = [try_statement(connection, "SHOW exit_on_error") for connection in connections]
    assert_equal("results after the swap", results, [[("on" if context.should_inject_fault else "off",)]] * 3)


def assert_cancelled_read_has_sqlstate(context, prefix):
    database = Database(
        context,
        "CREATE TABLE large AS SELECT id, repeat('x', 500) FROM generate_series(1, 300000) id",
        "CREATE TABLE events ()",
        database_flags=("--set", "autovacuum=off"),
    )
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/cold")
    connection = context.open_connection(cluster.get_uri("shop/cold"))
    run_statement(connection, "SET max_parallel_workers_per_gather = 0; EXPLAIN SELECT count(*) FROM large")
    run_statement(connection, f"SET log_min_messages = {'log' if context.should_inject_fault else 'warning'}")
    run_statement(connection, "INSERT INTO events DEFAULT VALUES; SET statement_timeout = '5s'")
    processes = cluster.list_processes(*cluster.list_nodes("page-server"))
    send_signal(processes, signal.SIGSTOP)
    try:
        result = try_statement(connection, f"{prefix}SELECT count(*) FROM large")
    finally:
        send_signal(processes, signal.SIGCONT)
    assert_equal(f"SQLSTATE of {result=}", getattr(result, "sqlstate", None), "57014")


@define_case(timeout_seconds=120)
def check_cancelled_read_has_sqlstate_without_error_logging(context):
    """Trigger: log_min_messages=log while a read waits for paused page servers. Control: the default."""
    assert_cancelled_read_has_sqlstate(context, "")


@define_case(timeout_seconds=120)
def check_timeout_after_commit_has_sqlstate_without_error_logging(context):
    """Trigger: log_min_messages=log while a read behind a commit waits for paused page servers. Control: the default."""
    assert_cancelled_read_has_sqlstate(context, "BEGIN; INSERT INTO events DEFAULT VALUES; COMMIT; ")


@define_case(timeout_seconds=120)
def check_refused_requests_are_resent_only_if_unexecuted(context):
    """Trigger: writes moves while a pipeline waits, and while a query waits between its COMMIT and its last statement.

    Control: the endpoint does not move.
    """
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    database.cluster.require_command("branch", "create", "shop/other")
    run_query(database.cluster.get_uri("shop/other"), "INSERT INTO orders VALUES (7)")
    holder = context.open_connection(database.branch_uri)
    run_statement(holder, "SELECT pg_advisory_lock(1)")
    pipelining, partial = (open_wire_client(context, database.writes_uri, timeout_seconds=60) for _ in range(2))
    wait, selection = "SELECT pg_advisory_xact_lock_shared(1)", "SELECT count(*) FROM orders WHERE id = 7"
    pipelining.exchange_messages(encode_parse(selection, "selection") + SYNC)
    batches = [
        encode_query(wait),
        encode_bind("selection") + encode_execute() + SYNC,
        encode_statement(selection) + SYNC,
    ]
    pipelining.send_messages(b"".join(batches))
    partial.send_messages(encode_query(f"BEGIN; INSERT INTO orders VALUES (1); COMMIT; BEGIN; {wait}; END; SELECT 1"))
    wait_for_lock_waiters(holder, 2)
    if context.should_inject_fault:
        database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "other")
    run_statement(holder, "SELECT pg_advisory_unlock(1)")
    expected_count, expected_errors = ("1", ["FATAL:08007", "closed"]) if context.should_inject_fault else ("0", [])
    assert_equal("counts", list_rows(pipelining.receive_responses(final_count=3))[1:], [expected_count] * 2)
    assert_equal("errors of the query that has committed", list_errors(partial.receive_responses()), expected_errors)
    assert_equal("saved rows", run_query(database.branch_uri, "SELECT id FROM orders"), [(1,)])
    assert_equal("rows of the new branch", run_query(database.cluster.get_uri("shop/other"), "TABLE orders"), [(7,)])


def start_pgbench(context, uri, script, client_count, attempt):
    """pgbench retries no request, and a client stops at its first error."""
    flags = f"-n -c {client_count} -j 8 -T 60 -D number=0 -D attempt={attempt} -f -".split()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    process = subprocess.Popen([get_program_path("pgbench"), *flags, uri], text=True, **pipes)
    context.callback(process.wait)
    context.callback(process.kill)
    process.stdin.write(script)
    process.stdin.close()
    return process


def wait_for_log_message(log_file, message, timeout_seconds):
    deadline, text = time.monotonic() + timeout_seconds, ""
    while time.monotonic() < deadline and message not in text:
        text = text[-100:] + log_file.read()
        time.sleep(0.0005)


@define_case(timeout_seconds=240)
def check_request_behind_moved_transaction_runs_once(context):
    """The new server's host is killed just after a swap, beside a hot row. Clients send BEGIN, then `INSERT; COMMIT`.

    Control: the same faults, but INSERT and COMMIT are two requests.
    """
    cluster = context.start_cluster("--link-delay", "4ms", "--object-latency", "none")
    cluster.create_database("shop", cache_size="64MB")
    payment_script = PAYMENT_SCRIPT if context.should_inject_fault else PAYMENT_SCRIPT.replace(" \\; ", ";\n")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE TABLE payments (attempt int, client int, number int)")
    run_query(uri, "CREATE TABLE totals AS SELECT 0::bigint AS value")
    for attempt in range(RESEND_ATTEMPT_COUNT):
        loads = [(HOT_ROW_SCRIPT, 40), (payment_script, 260)]
        processes = [start_pgbench(context, uri, script, client_count, attempt) for script, client_count in loads]

        def count_payments(attempt=attempt):
            return run_query(uri, f"SELECT count(*) FROM payments WHERE attempt = {attempt}")[0][0]

        require_condition(wait_until(lambda: count_payments() > 1000, 30), "pgbench made no 1000 payments in 30 s")
        source = cluster.wait_for_compute("shop/main")["node"]
        target = next(name for name in cluster.list_nodes("compute-agent") if name != source)
        agent_process = cluster.list_processes(target)[:1]
        with (cluster.directory / f"logs/{target}.log").open() as log_file:
            log_file.seek(0, 2)
            swap = start_thread(cluster.run_command, "swap", "shop", "--to", target, "--timeout", "20s")
            wait_for_log_message(log_file, "promoted the standby", 25)
        time.sleep((0.04, 0.06, 0.03, 0.05)[attempt % 4])
        kill_processes(agent_process)
        swap.result()
        cluster.start_node(target)
        count_payments()
        time.sleep(3)
        for process in processes:
            process.kill()
        assert_equal("payments that were sent once and saved twice", run_query(uri, SELECT_REPEATED_PAYMENTS), [])
    return f"payment_count={run_query(uri, 'SELECT count(*) FROM payments')[0][0]}"


@define_case(timeout_seconds=150)
def check_forced_swap_reports_no_commit_as_rolled_back(context):
    """Autocommit statements wait for an idle transaction's row lock when `swap --force` rolls it back.

    The server logs slow statements. Control: log_min_duration_statement is off.
    """
    cluster = context.start_cluster("--link-delay", "4ms", "--object-latency", "none")
    flags = ["--set", "log_min_duration_statement=500"] if context.should_inject_fault else []
    cluster.create_database("shop", *flags)
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE TABLE payments (id int)", "CREATE TABLE totals AS SELECT 0 AS value")
    blocker, *connections = [context.open_connection(uri) for _ in range(21)]
    statement = (
        "WITH updated AS (UPDATE totals SET value = value + 1 RETURNING 1) INSERT INTO payments SELECT {} FROM updated"
    )
    rollback_count = 0
    for attempt in range(5):
        run_statement(blocker, "BEGIN; UPDATE totals SET value = value")
        futures = {
            attempt * 100 + index: start_thread(try_statement, connection, statement.format(attempt * 100 + index))
            for index, connection in enumerate(connections)
        }
        time.sleep(0.5)
        cluster.require_command("swap", "shop", "--force", "--timeout", "1s")
        run_statement(blocker, "ROLLBACK")
        results = {payment_id: future.result(30) for payment_id, future in futures.items()}
        rollbacks = {
            key: value
            for key, value in results.items()
            if isinstance(value, QueryFailure) and value.sqlstate == "40001"
        }
        saved_ids = {row[0] for row in run_query(uri, "SELECT id FROM payments")}
        assert_equal("saved payments that got 40001", {key: rollbacks[key] for key in saved_ids & rollbacks.keys()}, {})
        rollback_count += len(rollbacks)
    return f"{rollback_count=}"


@define_case(timeout_seconds=90)
def check_cancellation_during_commit_stops_later_lock_wait(context):
    """Trigger: a query is cancelled during its commit, and its next statement needs a locked table.

    Control: it is cancelled during the wait for that lock.
    """
    database = Database(context, "CREATE TABLE orders (id int)", "CREATE TABLE items (id int)")
    context.open_connection(database.writes_uri).execute("BEGIN; LOCK items")
    client = open_wire_client(context, database.writes_uri, timeout_seconds=60)
    backend = psutil.Process(int(list_rows(client.run_query("SELECT pg_backend_pid()"))[0]))
    client.require_query("SET lock_timeout = '15s'", "BEGIN", "INSERT INTO orders VALUES (1)")
    with pause_log_servers(context, database):
        client.send_messages(encode_query("COMMIT; TABLE items"))
        title = "COMMIT" if context.should_inject_fault else "SELECT waiting"
        has_title = wait_until(lambda: title in " ".join(backend.cmdline()), 10, 0.01)
        require_condition(has_title, f"the backend's title lacks {title!r}")
        send_signal([backend], signal.SIGINT)
    assert_equal("the responses", client.receive_responses(), ["C:COMMIT", "E:57014", "Z:I"])


def list_saved_rollbacks(context, statement):
    """Run statement on 20 connections behind a row lock during forced swaps. Return the saved IDs that got 40001."""
    database = Database(
        context,
        "CREATE TABLE payments (id int)",
        "CREATE TABLE totals AS SELECT 0 AS value",
        f"CREATE PROCEDURE pay(id int) LANGUAGE plpgsql AS 'BEGIN {PAYMENT_STATEMENTS.format('id')}; COMMIT; END'",
        f"CREATE PROCEDURE pay_atomically(id int) LANGUAGE plpgsql AS 'BEGIN {PAYMENT_STATEMENTS.format('id')}; END'",
        cluster_flags=("--link-delay", "4ms", *FAST_STORAGE_FLAGS),
    )
    blocker, *connections = [context.open_connection(database.writes_uri) for _ in range(21)]
    for attempt in range(5):
        run_statement(blocker, "BEGIN; UPDATE totals SET value = value")
        futures = {
            payment_id: start_thread(try_statement, connection, statement.format(payment_id))
            for payment_id, connection in enumerate(connections, attempt * 100)
        }
        time.sleep(0.5)
        database.cluster.require_command("swap", "shop", "--force", "--timeout", "1s")
        results = {payment_id: future.result(30) for payment_id, future in futures.items()}
        for connection in [blocker, *connections]:
            run_statement(connection, "ROLLBACK")
        saved_rollback_ids = [
            payment_id
            for (payment_id,) in run_query(database.writes_uri, "SELECT id FROM payments")
            if isinstance(results.get(payment_id), QueryFailure) and results[payment_id].sqlstate == "40001"
        ]
        if saved_rollback_ids:
            return saved_rollback_ids
    return []


@define_case(timeout_seconds=150)
def check_forced_swap_reports_no_committed_procedure_as_rolled_back(context):
    """Trigger: a procedure whose last statement is COMMIT is committing when `swap --force` cancels it.

    Control: the procedure has no COMMIT.
    """
    statement = "CALL pay({})" if context.should_inject_fault else "CALL pay_atomically({})"
    assert_equal("saved payments that got 40001", list_saved_rollbacks(context, statement), [])


@define_case(timeout_seconds=150)
def check_forced_swap_reports_no_chained_commit_as_rolled_back(context):
    """Trigger: a query that ends with `COMMIT; BEGIN` is committing when `swap --force` cancels it.

    Control: the query ends with COMMIT.
    """
    statement = f"BEGIN; {PAYMENT_STATEMENTS}; COMMIT" + ("; BEGIN" if context.should_inject_fault else "")
    assert_equal("saved payments that got 40001", list_saved_rollbacks(context, statement), [])


@define_case(timeout_seconds=90)
def check_oversized_message_does_not_fail_earlier_commit(context):
    """Trigger: a message over max_message_bytes is pipelined behind an INSERT that is still running.

    Control: the client sends that message after the response to the INSERT.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, settings={"gateway.max_message_bytes": 100_000})
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE payments (id int)")
    client = open_wire_client(context, uri)
    client.send_messages(encode_statement("INSERT INTO payments SELECT 1 FROM pg_sleep(1)") + SYNC)
    time.sleep(0.3 if context.should_inject_fault else 2)
    responses = client.exchange_messages(encode_statement(f"SELECT '{'x' * 200_000}'") + SYNC)
    time.sleep(2)
    rows = run_query(uri, "SELECT id FROM payments")
    is_reported = "C:INSERT 0 1" in responses or "FATAL:08007" in responses
    assert_true(is_reported or not rows, f"the INSERT got responses={responses}, and saved rows={rows}")


@define_case(timeout_seconds=90)
def check_lost_unnamed_statement_hides_no_later_commit(context):
    """Trigger: after writes moves, an INSERT is pipelined behind an unnamed statement whose table is absent there.

    Control: the client waits for the first batch's response before it sends the INSERT.
    """
    database = Database(context, "CREATE TABLE payments (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    database.cluster.require_command("branch", "create", "shop/restored")
    client = open_wire_client(context, database.writes_uri)
    client.require_query("CREATE TABLE discounts (id int)")
    client.exchange_messages(encode_parse("SELECT * FROM discounts") + SYNC)
    database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    selection = encode_bind() + encode_execute() + SYNC
    insertion = encode_statement("INSERT INTO payments VALUES (1)") + SYNC
    if context.should_inject_fault:
        responses = client.exchange_messages(selection + insertion, final_count=2)
    else:
        responses = client.exchange_messages(selection) + client.exchange_messages(insertion)
    time.sleep(1)
    rows = run_query(database.writes_uri, "SELECT id FROM payments")
    is_reported = "C:INSERT 0 1" in responses or "FATAL:08007" in responses
    assert_true(is_reported or not rows, f"the pipeline got responses={responses}, and saved rows={rows}")


@define_case(timeout_seconds=150)
def check_held_reply_does_not_deadlock_pipeline(context):
    """Trigger: beside a hot row, a pipeline's second statement waits for what its client does after the first reply.

    Control: branchline.early_lock_release is off.
    """
    database = Database(
        context,
        "CREATE TABLE totals AS SELECT 0 AS value",
        "CREATE TABLE approvals (id int)",
        CREATE_FUNCTION,
        cluster_flags=("--link-delay", "4ms", *FAST_STORAGE_FLAGS),
        database_flags=() if context.should_inject_fault else ("--set", "branchline.early_lock_release=off"),
    )

    def update_total(connection):
        connection.execute("UPDATE totals SET value = value + 1")

    context.start_clients(database.writes_uri, [update_total] * 16)
    client = open_wire_client(context, database.writes_uri, timeout_seconds=REPLY_TIMEOUT_SECONDS)
    approver = context.open_connection(database.writes_uri)
    time.sleep(1)
    blocked_kinds = set()
    for kind, statement in WAITING_STATEMENTS.items():
        for _ in range(PIPELINE_ATTEMPT_COUNT):
            run_statement(approver, "DELETE FROM approvals; SELECT pg_advisory_lock(1)")
            client.require_query("BEGIN")
            responses = client.exchange_messages(
                encode_statement("SELECT 1") + SYNC + encode_statement(statement) + SYNC
            )
            run_statement(approver, "INSERT INTO approvals VALUES (1); SELECT pg_advisory_unlock(1)")
            has_timed_out = responses[-1] == "timeout"
            client.receive_responses(final_count=1 + has_timed_out)
            client.require_query("COMMIT")
            if has_timed_out:
                blocked_kinds.add(kind)
                break
    assert_equal(f"waits that withheld the first reply for {REPLY_TIMEOUT_SECONDS} s", blocked_kinds, set())


@define_case(timeout_seconds=120)
def check_refused_commit_saves_no_foreign_row(context):
    """Trigger: a transaction with a local and a postgres_fdw write commits after writes has left its branch.

    Control: it commits before the move.
    """
    remote_uri = start_stock_server(context)
    run_query(remote_uri, "CREATE TABLE charges (id int)")
    database = Database(
        context,
        "CREATE TABLE orders (id int)",
        "CREATE EXTENSION postgres_fdw",
        f"CREATE SERVER billing FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{STOCK_PORT}')",
        "CREATE USER MAPPING FOR postgres SERVER billing OPTIONS (user 'postgres')",
        "CREATE FOREIGN TABLE charges (id int) SERVER billing",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    database.cluster.require_command("branch", "create", "shop/restored")
    client = open_wire_client(context, database.writes_uri)
    client.require_query("BEGIN", "INSERT INTO orders VALUES (1)", "INSERT INTO charges VALUES (1)")
    responses = None if context.should_inject_fault else client.run_query("COMMIT")
    database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    responses = responses or client.run_query("COMMIT")
    charges = run_query(remote_uri, "SELECT id FROM charges")
    orders = run_query(database.branch_uri, "SELECT id FROM orders")
    assert_true(charges == orders, f"COMMIT got {responses=} ({client.last_error}), and saved {charges=} {orders=}")


@define_case(timeout_seconds=120)
def check_request_runs_once_when_proxy_drops_replies(context):
    """Trigger: a TCP proxy before the new server drops one connection's replies from the switch on, and then closes it.

    Control: it begins to drop them after the swap.
    """
    database = Database(
        context,
        "CREATE TABLE payments (id int)",
        "CREATE ROLE dispatch LOGIN SUPERUSER PASSWORD 'dispatch'",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    proxy = HostProxy(context, "dispatch")
    start_proxied_agent(context, database.cluster)
    client = open_wire_client(context, make_conninfo(database.writes_uri, user="dispatch", password="dispatch"))
    blocker = open_wire_client(context, database.writes_uri)
    # The open write delays the switch until the client has its spare backend.
    blocker.require_query("BEGIN", "INSERT INTO payments VALUES (NULL)")
    swap = start_thread(database.cluster.run_command, "swap", "shop", "--to", AGENT_NAME, "--timeout", "60s")
    require_condition(wait_until(lambda: proxy.role_sockets, 40), "the client has no spare backend after 40 s")
    time.sleep(1)
    if context.should_inject_fault:
        proxy.drop_replies()
    blocker.require_query("COMMIT")
    require_equal(f"exit code of {swap.result()}", swap.result().exit_code, 0)
    time.sleep(0.5)
    proxy.drop_replies()
    client.send_messages(encode_query("INSERT INTO payments VALUES (1)"))
    time.sleep(1)
    proxy.close_muted_connections()
    responses = client.receive_responses()
    row_count = run_query(database.writes_uri, "SELECT count(*) FROM payments WHERE id = 1")[0][0]
    assert_true(row_count <= 1, f"one INSERT saved {row_count=} rows, with {responses=}")
    return f"{row_count=} {responses=}"


@define_case(timeout_seconds=120)
def check_half_executed_statement_on_reads_runs_once(context):
    """Trigger: a statement in a transaction of reads writes through dblink, spans a swap, and takes an advisory lock.

    Control: it takes no advisory lock.
    """
    database = Database(
        context, "CREATE TABLE exports (id int)", "CREATE EXTENSION dblink", cluster_flags=FAST_STORAGE_FLAGS
    )
    reader = open_wire_client(context, database.reads_uri, timeout_seconds=40)
    lock_call = ", pg_advisory_xact_lock(1)" if context.should_inject_fault else ""
    remote_write = f"dblink_exec('{database.writes_uri}', 'INSERT INTO exports VALUES (1)')"
    reader.require_query("BEGIN")
    reader.send_messages(encode_query(f"SELECT {remote_write}, pg_sleep(6){lock_call}"))
    time.sleep(1.5)
    result = database.cluster.run_command("swap", "shop", "--timeout", "3s")
    responses = reader.receive_responses()
    row_count = run_query(database.writes_uri, "SELECT count(*) FROM exports")[0][0]
    assert_true(row_count <= 1, f"one statement saved {row_count=} rows, with {responses=}")
    return f"{row_count=} {responses=}; swap: {result}"


def build_request(context):
    return TWO_TRANSACTIONS.format(commit="COMMIT;" if context.should_inject_fault else "")


def start_blocked_request(context, uri, holder_uri):
    """Return the connection that holds the lock, and the request's Future."""
    run_query(uri, "CREATE TABLE orders (id int)")
    holder, client = context.open_connection(holder_uri), context.open_connection(uri)
    holder.execute("SELECT pg_advisory_lock(1)")
    request = start_thread(try_statement, client, build_request(context))
    has_waiter = wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 30)
    require_condition(has_waiter, "the request does not wait for the advisory lock")
    return holder, request


@define_case(timeout_seconds=120)
def check_writes_move_reports_no_committed_request_as_rolled_back(context):
    """A client that repeats its request after 40001 saves each row once.

    Trigger: the request commits, and its second transaction outlasts a move of `writes`. Control: it has one transaction.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    holder, request = start_blocked_request(context, uri, cluster.get_compute("shop/main")["direct_uri"])
    cluster.require_command("branch", "create", "shop/copy", "--from", "main")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "copy", "--timeout", "500ms")
    holder.close()
    result = request.result(60)
    if getattr(result, "sqlstate", None) == "40001":
        run_query(uri, build_request(context))
    duplicates = run_query(uri, "SELECT id FROM orders GROUP BY id HAVING count(*) > 1")
    assert_equal(f"duplicate rows after {result=}", duplicates, [])
    return f"{result=}"


@define_case(timeout_seconds=120)
def check_expired_lease_reports_no_committed_direct_request_as_failed(context):
    """Trigger: a direct connection's request commits, and then the log loses its quorum. Control: it does not commit."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    direct_uri = cluster.get_compute("shop/main")["direct_uri"]
    holder, request = start_blocked_request(context, direct_uri, direct_uri)
    log_servers = cluster.list_processes(*cluster.list_nodes("log-server"))
    send_signal(log_servers, signal.SIGSTOP)
    try:
        # The holder's first request after the lease's expiry ends its connection, which releases the lock.
        has_ended = wait_until(lambda: try_statement(holder, "SELECT 1") != [(1,)], 60)
        require_condition(has_ended, "the lease has not expired")
        result = request.result(60)
    finally:
        send_signal(log_servers, signal.SIGCONT)
    rows = run_query(uri, "TABLE orders")
    assert_true(not (rows and getattr(result, "sqlstate", None) == "57P01"), f"{rows=} are saved after {result=}")
    return f"{result=} {rows=}"


@define_case(timeout_seconds=120)
def check_writes_move_gives_08007_only_to_request_that_has_committed(context):
    """Trigger: requests outlast a move of `writes`, on each kind of connection. Control: the endpoint does not move."""
    database = Database(context, "CREATE TABLE orders (id int)")
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/copy")
    direct_uri = cluster.get_compute("shop/main")["direct_uri"]
    holder = context.open_connection(direct_uri)
    holder.execute("SELECT pg_advisory_lock(1)")
    insertion = "INSERT INTO orders VALUES (1);"
    wait = "PERFORM pg_advisory_xact_lock_shared(1);"
    # Each block has its errors with the move and without it.
    blocks = [
        (f"{insertion} {wait}", ["E:40001"], []),
        (f"{insertion} {wait} COMMIT;", ["E:40001"], []),
        (f"{insertion} ROLLBACK; {insertion} {wait}", ["E:40001"], []),
        (f"{insertion} COMMIT; {insertion} {wait}", ["E:08007"], []),
        (f"{insertion} COMMIT; {wait} ROLLBACK; {insertion}", ["E:08007"], []),
        (f"{insertion} COMMIT; {wait} RAISE serialization_failure;", ["E:40001"], ["E:40001"]),
    ]
    requests = []
    for uri in (database.writes_uri, database.branch_uri, direct_uri):
        for block, move_errors, control_errors in blocks:
            client = open_wire_client(context, uri, timeout_seconds=60)
            client.require_query("SET log_min_messages = panic", insertion)
            client.send_messages(encode_query(f"DO $$ BEGIN {block} END $$"))
            requests.append((client, block, move_errors if context.should_inject_fault else control_errors))
    wait_for_lock_waiters(holder, len(requests))
    if context.should_inject_fault:
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "copy", "--timeout", "500ms")
    holder.close()
    for index, (client, block, expected_errors) in enumerate(requests):
        assert_equal(f"errors of {index=} {block=}", list_errors(client.receive_responses()), expected_errors)


@define_case(timeout_seconds=120)
def check_committed_request_gets_08007_after_writes_has_returned(context):
    """Trigger: a request's last transaction begins while `writes` is away, and writes after its return. Control: no move."""
    database = Database(context, "CREATE TABLE orders (id int)")
    database.cluster.require_command("branch", "create", "shop/copy")
    holder, client = context.open_connection(database.branch_uri), open_wire_client(context, database.branch_uri)
    holder.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
    # An assignment passes no statement hook.
    block = """DO $$ DECLARE result text; BEGIN
        INSERT INTO orders VALUES (1); COMMIT;
        result := pg_advisory_xact_lock(1)::text; ROLLBACK;
        result := pg_advisory_xact_lock(2)::text; INSERT INTO orders VALUES (2);
    END $$"""
    client.send_messages(encode_query(block))
    for key, branch in ((1, "copy"), (2, "main")):
        query = f"SELECT FROM pg_locks WHERE NOT granted AND objid = {key}"
        require_condition(wait_until(lambda query=query: holder.execute(query).rowcount, 30), f"no wait for {key=}")
        if context.should_inject_fault:
            database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch, "--timeout=200ms")
        holder.execute(f"SELECT pg_advisory_unlock({key})")
    expected_errors = ["E:08007"] if context.should_inject_fault else []
    assert_equal("errors", list_errors(client.receive_responses()), expected_errors)


@define_case(timeout_seconds=400)
def check_transaction_of_lost_gateway_ends_with_reply_in_flight(context):
    """The server ends a transaction whose gateway's machine is lost, so a swap with a timeout of 180 s succeeds.

    Trigger: the server sends a reply after the loss. Control: the transaction is idle at the loss.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--gateways", 2)
    cluster.create_database("shop")
    writer = context.open_connection(cluster.get_uri("shop", first_gateway="gateway-1"))
    blocker = context.open_connection(cluster.get_uri("shop", first_gateway="gateway-2"))
    run_statement(blocker, "CREATE TABLE orders AS SELECT 1 AS id")
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (2)")
    [(backend_pid,)] = run_statement(writer, "SELECT pg_backend_pid()")
    gateway_ports = {socket.laddr.port for socket in cluster.list_processes("gateway-1")[0].net_connections()}
    backend_ports = {socket.raddr.port for socket in psutil.Process(backend_pid).net_connections() if socket.raddr}
    require_condition(len(gateway_ports & backend_ports) == 1, f"{gateway_ports=} {backend_ports=}")
    [port] = gateway_ports & backend_ports
    if context.should_inject_fault:
        run_statement(blocker, "BEGIN; UPDATE orders SET id = 3")
        start_thread(try_statement, writer, "UPDATE orders SET id = 4")
        is_waiting = wait_until(lambda: run_statement(blocker, "SELECT FROM pg_locks WHERE NOT granted"), 30)
        require_condition(is_waiting, "the UPDATE does not wait")
    time.sleep(1)  # Delayed acknowledgments arrive.
    # In the input hook, the sender learns nothing of a drop, as with a lost machine.
    rules = f"tcp sport {port} drop\ntcp dport {port} drop"
    table = f"table inet faults {{ chain input {{ type filter hook input priority 0;\n{rules}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    kill_processes(cluster.list_processes("gateway-1"))
    run_statement(blocker, "COMMIT")
    wait_until_unreachable(cluster, "gateway-1")
    swap = cluster.run_command("swap", "shop", "--timeout", "180s", timeout_seconds=240)
    states = run_query(cluster.get_uri("shop"), "SELECT state FROM pg_stat_activity WHERE backend_xid IS NOT NULL")
    assert_true(swap.exit_code == 0, f"swap: {swap}; {states=}")
    return f"swap: {swap}"


@define_case(timeout_seconds=300)
def check_client_that_delays_reading_keeps_its_connection(context):
    """The limit on retransmissions does not apply to a peer that acknowledges a full receive window.

    Trigger: the client reads nothing of a 100 MB result for 100 s. Control: it reads at once.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    cursor = context.open_connection(cluster.create_database("shop")).cursor()
    with cursor.copy("COPY (SELECT repeat('x', 1000) FROM generate_series(1, 100000)) TO STDOUT") as copy:
        if context.should_inject_fault:
            time.sleep(100)
        assert_equal("row_count", sum(1 for _ in copy.rows()), 100000)


@define_case(timeout_seconds=120)
def check_delayed_reader_gets_result_after_backend_exit(context):
    """Trigger: a swap ends direct backends whose committed results are unread. Control: no swap."""
    database = Database(context, "CREATE TABLE orders (note text)", cluster_flags=FAST_STORAGE_FLAGS)
    direct_uri = database.cluster.get_compute("shop/main")["direct_uri"]
    clients = [open_wire_client(context, direct_uri) for _ in range(5)]
    for client in clients:
        client.send_messages(
            encode_query("INSERT INTO orders SELECT repeat('x', 1000) FROM generate_series(1, 500) RETURNING *")
        )
    has_rows = wait_until(lambda: run_query(database.writes_uri, "SELECT count(*) FROM orders") == [(2500,)], 30)
    require_condition(has_rows, "the insertions have not committed")
    database.require_swap()
    row_counts = []
    for client in clients:
        time.sleep(3)
        row_counts.append(len(list_rows(client.receive_responses())))
    assert_equal("saved rows", run_query(database.writes_uri, "SELECT count(*) FROM orders"), [(2500,)])
    assert_equal("row_counts at intervals of 3 s", row_counts, [500] * 5)
