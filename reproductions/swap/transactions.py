"""Transactions that span a swap keep their locks, savepoints and timeouts."""

import signal
import subprocess
import time

import psutil

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    open_connection,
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
from reproductions.support.access import get_local_uri, start_local_gateway
from reproductions.support.databases import CREATE_PLAIN_ORDERS, FAST_STORAGE_FLAGS
from reproductions.support.sessions import (
    BEGIN_REPORT,
    CREATE_DATED_ORDER,
    CREATE_ITEMS,
    WAIT_FUNCTION,
    Database,
    swap_unless_refused,
    wait_for_backends,
    wait_for_sleeping_query,
)
from reproductions.support.stock import get_program_path
from reproductions.support.wire import (
    SYNC,
    encode_describe,
    encode_parse,
    encode_query,
    list_errors,
    list_rows,
    open_wire_client,
)


@define_case(timeout_seconds=90)
def check_swap_waits_for_exported_snapshot_on_reads(context):
    """Trigger: a swap while a transaction of reads has exported its snapshot, as the leader of pg_dump --jobs does."""
    database = Database(context, CREATE_DATED_ORDER)
    leader = context.open_connection(database.reads_uri)
    leader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    snapshot = run_statement(leader, "SELECT pg_export_snapshot()")[0][0]
    swap_unless_refused(database)
    command = [get_program_path("pg_dump"), f"--snapshot={snapshot}", database.reads_uri]
    dump = subprocess.run(command, capture_output=True, text=True, timeout=30, check=False)
    assert_equal(f"exit code of pg_dump with stderr={dump.stderr!r}", dump.returncode, 0)


@define_case(timeout_seconds=90)
def check_rollback_to_savepoint_releases_moved_locks(context):
    """Trigger: a swap moves a transaction that read a table after a savepoint, to which it then rolls back."""
    database = Database(context, CREATE_DATED_ORDER)
    reader, writer = (context.open_connection(database.writes_uri) for _ in range(2))
    for statement in ("BEGIN", "SAVEPOINT before_read", "SELECT * FROM orders"):
        reader.execute(statement)
    swap_unless_refused(database)
    reader.execute("ROLLBACK TO before_read")
    writer.execute("SET lock_timeout = '7s'")
    assert_equal("result of the DDL", try_statement(writer, "ALTER TABLE orders ADD note text"), "ALTER TABLE")


@define_case(timeout_seconds=90)
def check_moved_transaction_keeps_its_timeout(context):
    """Trigger: a swap 4 s into a transaction of reads that has transaction_timeout = 6 s."""
    database = Database(context)
    reader = open_wire_client(context, database.reads_uri)
    reader.require_query("SET transaction_timeout = '6s'", "BEGIN", "SELECT 1")
    deadline = time.monotonic() + 8
    time.sleep(4)
    swap_unless_refused(database)
    time.sleep(max(0, deadline - time.monotonic()))
    assert_equal("responses after 8 s", reader.run_query("SELECT 1"), ["FATAL:25P04", "closed"])


@define_case(timeout_seconds=120)
def check_gateway_survives_refusal_in_twice_moved_transaction(context):
    """Trigger: a transaction of reads idles through one swap, and its next query is still arriving during a second.

    Control: the transaction runs one query between the two swaps.
    """
    database = Database(context)
    bystander = context.open_connection(database.writes_uri)
    reader = open_wire_client(context, database.reads_uri)
    reader.require_query("SELECT repeat('x', 100000)", "BEGIN", "SELECT 1")
    database.cluster.require_command("swap", "shop")
    time.sleep(0.5)
    if not context.should_inject_fault:
        reader.require_query("SELECT 1")
    query = encode_query(f"SELECT length('{'x' * 70_000}')")
    reader.send_messages(query[:-100])
    time.sleep(1.2)
    result = database.cluster.run_command("swap", "shop", "--timeout", "3s")
    require_condition(result.exit_code in (0, REFUSED_EXIT_CODE), f"branchline swap: {result}")
    responses = reader.exchange_messages(query[-100:])
    time.sleep(2)
    assert_equal(f"another connection after responses={responses}", try_statement(bystander, "SELECT 1"), [(1,)])
    assert_equal("responses", responses, ["D:70000", "C:SELECT 1", "Z:T"])


@define_case(timeout_seconds=90)
def check_advisory_lock_protects_running_statement_on_reads(context):
    """Trigger: a swap while a connection of reads holds a session advisory lock, and runs a statement under it."""
    database = Database(context)
    holder = open_wire_client(context, database.reads_uri)
    holder.require_query("SELECT pg_advisory_lock(1)")
    holder.send_messages(encode_query("SELECT 'done' FROM pg_sleep(10)"))
    time.sleep(3.5)
    swap_unless_refused(database)
    was_acquired = run_query(database.writes_uri, "SELECT pg_try_advisory_lock(1)")[0][0]
    responses = holder.receive_responses()
    has_succeeded = list_rows(responses) == ["done"] and not list_errors(responses)
    assert_true(not (was_acquired and has_succeeded), f"another session took the lock before responses={responses}")


@define_case(timeout_seconds=120)
def check_transaction_with_many_savepoints_moves(context):
    """Trigger: a swap of a transaction with 7,000 savepoints, as JDBC's autosave leaves, and a described statement."""
    database = Database(context)
    client = open_wire_client(context, database.writes_uri, timeout_seconds=60)
    client.require_query("BEGIN", "SAVEPOINT before_statement;" * 7000)
    client.exchange_messages(encode_parse("SELECT 1") + encode_describe() + SYNC)
    swap_unless_refused(database)
    responses = client.run_query("SELECT 1")
    assert_equal(f"responses with last_error={client.last_error!r}", responses, ["D:1", "C:SELECT 1", "Z:T"])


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


@define_case(timeout_seconds=150)
def check_reader_ends_if_its_lock_holder_is_terminated_between_swaps(context):
    """Trigger: between two swaps, the backend with a running reader's locks is terminated, and its table is truncated.

    Control: neither happens.
    """
    database = Database(context, "CREATE TABLE orders AS SELECT 1 AS id", cluster_flags=FAST_STORAGE_FLAGS)
    reader = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    reader_pid = int(list_rows(reader.run_query("BEGIN; SELECT pg_backend_pid() FROM orders"))[0])
    reader.send_messages(encode_query("SELECT pg_sleep(5)"))
    is_sleeping = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: run_query(database.writes_uri, is_sleeping), 30, 0.01), "no statement sleeps")
    backend = [psutil.Process(reader_pid)]
    send_signal(backend, signal.SIGSTOP)
    context.callback(send_signal, backend, signal.SIGCONT)
    database.cluster.require_command("swap", "shop")
    holders = "FROM pg_locks WHERE relation = 'orders'::regclass"
    require_condition(
        wait_until(lambda: run_query(database.writes_uri, f"SELECT 1 {holders}"), 30), "no lock has moved"
    )
    if context.should_inject_fault:
        run_query(database.writes_uri, f"SELECT pg_terminate_backend(pid, 30000) {holders}")
        run_query(database.writes_uri, "SET lock_timeout = '20s'", "TRUNCATE orders")
    database.cluster.require_command("swap", "shop")
    send_signal(backend, signal.SIGCONT)
    responses = reader.receive_responses() + reader.run_query("SELECT count(*) FROM orders")
    expected = "FATAL:57P01" if context.should_inject_fault else "D:1"
    assert_true(expected in responses, f"{responses=} lack {expected=}")


def run_reader_beside_prepared_transaction(context, writer_statements, reader_statements):
    cluster = context.start_cluster()
    cluster.create_database("shop")
    writes_uri, reads_uri = cluster.get_uri("shop", "writes"), cluster.get_uri("shop", "reads")
    run_query(writes_uri, "CREATE TABLE orders (id int)", "INSERT INTO orders VALUES (1)")
    run_query(writes_uri, *writer_statements, "PREPARE TRANSACTION 'pending'")
    reader = start_thread(try_query, reads_uri, *reader_statements, timeout_seconds=45)
    time.sleep(2)
    require_condition(not reader.done(), "the reader did not wait for the prepared transaction")
    swap = cluster.run_command("swap", "shop", "--timeout", "10s") if context.should_inject_fault else None
    run_query(writes_uri, "COMMIT PREPARED 'pending'")
    result = reader.result()
    assert_true("no response" not in repr(result), f"the reader hangs after COMMIT PREPARED: {result} swap: {swap}")
    return f"{result=} swap: {swap}"


@define_case(timeout_seconds=120)
def check_reader_waiting_for_prepared_lock_across_swap(context):
    """A query on `reads` waits for a prepared transaction's table lock during a swap. Control: no swap."""
    writer_statements = ["BEGIN", "LOCK TABLE orders", "INSERT INTO orders VALUES (2)"]
    return run_reader_beside_prepared_transaction(context, writer_statements, ["SELECT count(*) FROM orders"])


@define_case(timeout_seconds=120)
def check_deferrable_reader_beside_prepared_transaction_across_swap(context):
    """A DEFERRABLE report waits for a prepared SERIALIZABLE transaction during a swap. Control: no swap."""
    writer_statements = ["BEGIN ISOLATION LEVEL SERIALIZABLE", "INSERT INTO orders VALUES (2)"]
    reader_statements = ["BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE", "SELECT count(*) FROM orders"]
    return run_reader_beside_prepared_transaction(context, writer_statements, reader_statements)


@define_case(timeout_seconds=90)
def check_exported_snapshot_on_reads_across_swap(context):
    """A transaction on `reads` exports a snapshot, as `pg_dump --jobs` does, and a worker imports it after a swap.

    Control: the same transactions on `writes`, where the swap waits.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "reads" if context.should_inject_fault else "writes")
    leader = context.open_connection(uri)
    run_statement(leader, BEGIN_REPORT)
    snapshot = run_statement(leader, "SELECT pg_export_snapshot()")[0][0]
    time.sleep(1.5)
    swap = cluster.run_command("swap", "shop", "--timeout", "5s")
    result = try_query(uri, BEGIN_REPORT, f"SET TRANSACTION SNAPSHOT '{snapshot}'", "SELECT 1")
    assert_equal(f"the worker's result ({swap})", result, [(1,)])
    return f"swap: {swap}"


@define_case(timeout_seconds=90)
def check_commit_prepared_with_sequence_lock_after_swap(context):
    """A session has used a sequence, and prepares TRUNCATE ... RESTART IDENTITY before a swap. Control: no swap."""
    cluster = context.start_cluster()
    cluster.create_database("shop")
    connection = open_connection(cluster.get_uri("shop", "writes"))  # Closing it under a blocked thread crashes libpq.
    for statement in "CREATE TABLE orders (id serial)", "BEGIN", "TRUNCATE orders RESTART IDENTITY":
        run_statement(connection, statement)
    run_statement(connection, "INSERT INTO orders DEFAULT VALUES; PREPARE TRANSACTION 'reload'")
    swap = cluster.run_command("swap", "shop", "--timeout", "10s") if context.should_inject_fault else None
    commit = start_thread(try_statement, connection, "COMMIT PREPARED 'reload'")
    assert_true(wait_until(commit.done, 25), f"COMMIT PREPARED has no answer after 25 s; swap: {swap}")
    return f"result={commit.result()} swap: {swap}"


@define_case(timeout_seconds=90)
def check_moved_transaction_holds_no_lock_that_timed_out(context):
    """Trigger: a transaction's lock request times out in a savepoint, the table is altered, and a swap follows.

    Control: no swap.
    """
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    client, migration = (open_wire_client(context, database.writes_uri) for _ in range(2))
    migration.require_query("BEGIN", "LOCK TABLE orders")
    client.require_query("SET lock_timeout = '100ms'", "BEGIN", "SAVEPOINT attempt")
    require_equal("errors", list_errors(client.run_query("SELECT * FROM orders")), ["E:55P03"])
    client.require_query("ROLLBACK TO attempt", "RELEASE attempt", "SELECT 1")
    migration.require_query("COMMIT")
    database.require_swap("--timeout", "10s")
    client.require_query("SELECT 1")
    responses = migration.run_query("SET lock_timeout = '3s'; ALTER TABLE orders ADD note text")
    assert_equal("errors of an ALTER TABLE that no lock blocks", list_errors(responses), [])


@define_case(timeout_seconds=90)
def check_chain_of_moved_transaction_matches_unmoved_one(context):
    """Trigger: a READ ONLY transaction moves in a swap, fails, and ends with ROLLBACK AND CHAIN. Control: no swap."""
    database = Database(context, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.writes_uri)
    query = "SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only')"

    def get_chained_modes():
        require_condition(list_errors(client.run_query("SELECT 1 / 0")), "the division succeeded")
        client.require_query("ROLLBACK AND CHAIN")
        return list_rows(client.run_query(f"{query}; ROLLBACK"))

    client.require_query("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY")
    expected_modes = get_chained_modes()
    client.require_query("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY")
    database.require_swap()
    assert_equal("modes of the chained transaction", get_chained_modes(), expected_modes)


def truncate_orders_across_swaps(context, final_swap_count):
    """Swap during a reader's statement until a retrying TRUNCATE passes its lock, and then final_swap_count more times.

    Return whether TRUNCATE passed, and the reader's later responses. A control run has only the first swap.
    """
    database = Database(context, "CREATE TABLE orders AS SELECT 1 AS id", cluster_flags=FAST_STORAGE_FLAGS)
    reader = open_wire_client(context, database.reads_uri, timeout_seconds=40)
    reader.require_query("BEGIN", "LOCK TABLE orders IN ACCESS SHARE MODE")
    reader.send_messages(encode_query("SELECT pg_sleep(20)"))
    connection = context.open_connection(database.writes_uri)

    def try_truncation():
        return try_statement(connection, "DO 'BEGIN LOCK TABLE orders NOWAIT; TRUNCATE orders; END'") == "DO"

    truncation = start_thread(wait_until, try_truncation, 16, 0.001)
    database.cluster.require_command("swap", "shop", "--timeout", "5s")
    for _ in range(5):
        time.sleep(1)
        if not truncation.done():
            database.require_swap("--timeout", "5s")
    for _ in range(final_swap_count):
        database.require_swap("--timeout", "5s")
    return truncation.result(), reader.receive_responses() + reader.run_query("SELECT count(*) FROM orders")


@define_case(timeout_seconds=120)
def check_running_reader_keeps_lock_across_two_swaps(context):
    """Trigger: a statement on reads runs through a second swap while a job retries TRUNCATE. Control: one swap."""
    is_truncated, responses = truncate_orders_across_swaps(context, 0)
    assert_true(not is_truncated, f"TRUNCATE passed the reader's lock; the reader got {responses=}")
    return f"{responses=}"


@define_case(timeout_seconds=120)
def check_running_reader_loses_no_lock_silently(context):
    """Trigger: a statement on reads runs through three or more swaps beside a retried TRUNCATE. Control: one swap."""
    is_truncated, responses = truncate_orders_across_swaps(context, 1)
    assert_true(list_errors(responses) or list_rows(responses)[-1] == "1", f"the locked table is empty: {responses=}")
    return f"{is_truncated=} {responses=}"


@define_case(timeout_seconds=90)
def check_moving_transaction_holds_no_lock_while_it_waits_for_ddl(context):
    """Trigger: a statement first opens its tables after a swap. Its transaction then moves while DDL has locked one of
    them, and goes on to lock the others. Control: no swap.
    """
    names = [f"orders_{index}" for index in range(20)]
    function = f"""CREATE FUNCTION count_orders(int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$
        BEGIN RETURN (SELECT count(*) FROM {", ".join(names)}); END $$"""
    tables = [f"CREATE TABLE {name} (id int)" for name in names]
    database = Database(context, WAIT_FUNCTION, *tables, function, cluster_flags=FAST_STORAGE_FLAGS)
    path = database.cluster.directory / "continue"
    reader = open_wire_client(context, database.reads_uri, timeout_seconds=60)
    reader.require_query("BEGIN")
    reader.send_messages(encode_query(f"SELECT count_orders(wait_for_file('{path}'))"))
    wait_for_backends(database, "wait_event = 'PgSleep'", 1)
    database.require_swap()
    writer = context.open_connection(database.writes_uri)
    writer.execute(f"BEGIN; TRUNCATE {names[0]}")
    path.touch()
    wait_for_backends(database, "wait_event_type = 'Lock'", 1)
    result = try_statement(writer, f"LOCK {', '.join(names)} NOWAIT")
    writer.execute("ROLLBACK")
    assert_equal("the result of the DDL", result, "LOCK TABLE")
    assert_equal("the reader's responses", reader.receive_responses(), ["D:0", "C:SELECT 1", "Z:T"])
    assert_equal("its next responses", reader.run_query("TABLE orders_0"), ["C:SELECT 0", "Z:T"])


@define_case(timeout_seconds=90)
def check_moved_locks_belong_to_their_savepoints(context):
    """Trigger: a swap moves a transaction that has read a table at each of three levels, and one in a released savepoint."""
    database = Database(context, *(f"CREATE TABLE level_{name} ()" for name in ("0", "1", "1_released", "2")))
    connection = context.open_connection(database.writes_uri)
    connection.execute(
        "BEGIN; TABLE level_0; SAVEPOINT first; TABLE level_1; SAVEPOINT released; TABLE level_1_released; "
        "RELEASE released; SAVEPOINT second; TABLE level_0; TABLE level_2"
    )
    database.require_swap("--timeout", "30s")
    query = "SELECT relation::regclass::text FROM pg_locks WHERE relation::regclass::text LIKE 'level%' ORDER BY 1"
    expected_rows = [("level_0",), ("level_1",), ("level_1_released",), ("level_2",)]
    for statement, lock_count in (("SELECT 1", 4), ("ROLLBACK TO second", 3), ("ROLLBACK TO first", 1)):
        connection.execute(statement)
        assert_equal(f"locks after {statement}", run_query(database.writes_uri, query), expected_rows[:lock_count])


@define_case(timeout_seconds=90)
def check_transaction_writes_after_read_only_savepoint_in_swap(context):
    """Trigger: a swap without --force, while a read-write transaction is in a read-only savepoint. Control: no swap."""
    database = Database(context, CREATE_ITEMS, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.writes_uri)
    client.require_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ WRITE", "SAVEPOINT report")
    client.require_query("SET TRANSACTION READ ONLY", "TABLE items")
    result = database.swap_server("--timeout", "5s")
    require_condition(result is None or result.exit_code in (0, REFUSED_EXIT_CODE), f"branchline swap: {result}")
    client.require_query("RELEASE report")
    assert_equal("responses to INSERT", client.run_query("INSERT INTO items VALUES (0)"), ["C:INSERT 0 1", "Z:T"])


def move_endpoint_after_swap(context, database, uri):
    """The transaction must finish on its branch, keep its table lock and see new commits there, and then move."""
    cluster, path = database.cluster, database.cluster.directory / "continue"
    cluster.require_command("branch", "create", "shop/restored")
    client = open_wire_client(context, uri)
    client.require_query("BEGIN", "TABLE orders", "SAVEPOINT step")
    client.send_messages(encode_query(f"SELECT wait_for_file('{path}')"))
    wait_for_sleeping_query(database.writes_uri)
    database.require_swap()
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "restored")
    run_query(database.writes_uri, "INSERT INTO orders VALUES (1)")
    path.touch()
    responses = client.receive_responses() + client.run_query("SELECT count(*) FROM orders")
    lock_result = try_query(database.writes_uri, "BEGIN", "LOCK orders NOWAIT")
    responses += client.run_query("COMMIT") + client.run_query("SELECT count(*) FROM orders")
    assert_equal(f"rows of {responses=} ({client.last_error})", list_rows(responses), ["1", "1", "0"])
    assert_equal("a conflicting lock", getattr(lock_result, "sqlstate", lock_result), "55P03")


@define_case(timeout_seconds=120)
def check_transaction_that_spans_swap_finishes_on_its_branch(context):
    """Trigger: a statement of a transaction on `reads` runs during a swap, and then `reads` moves. Control: no swap."""
    database = Database(context, WAIT_FUNCTION, CREATE_PLAIN_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    move_endpoint_after_swap(context, database, database.reads_uri)


@define_case(timeout_seconds=120)
def check_transaction_of_local_gateway_that_spans_swap_finishes_on_its_branch(context):
    """Trigger: a statement of a transaction on `reads` runs during a swap, and then `reads` moves. Control: no swap."""
    database = Database(context, WAIT_FUNCTION, CREATE_PLAIN_ORDERS, cluster_flags=("--tls", *FAST_STORAGE_FLAGS))
    start_local_gateway(context, database.cluster)
    move_endpoint_after_swap(context, database, get_local_uri(database.reads_uri))
