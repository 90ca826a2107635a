"""Moves of an endpoint that wait, are refused, or overlap with transactions and other commands."""

import os
import signal
import subprocess
import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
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
from reproductions.support.access import (
    CREATE_APPLICATION_ROLE,
    create_token,
    get_local_uri,
    list_accepted_passwords,
    replace_login,
    start_local_gateway,
)
from reproductions.support.databases import CREATE_PLAIN_ORDERS, CREATE_TABLES, FAST_STORAGE_FLAGS, TWO_CONTROLLER_FLAGS
from reproductions.support.moves import has_writes_move_begun, move_writes, start_blocked_move
from reproductions.support.network import ISOLATED_GROUP_ID, drop_packets, enter_network_namespace, restart_in_group
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import WAIT_FUNCTION, Database, wait_for_lock_waiters, wait_for_sleeping_query
from reproductions.support.shop import (
    CREATE_ORDERS,
    Shop,
    move_without_warning,
    restore_before_bad_update,
    wait_for_writes_branch,
)
from reproductions.support.wire import SYNC, encode_query, encode_statement, list_errors, list_rows, open_wire_client

MOVE_WRITES_TO_OTHER = ("endpoint", "set", "shop", "writes", "--branch", "other")
CREATE_SERIAL_ORDERS = "CREATE TABLE orders (id serial)"
INSERT_SERIAL_ORDERS = "INSERT INTO orders SELECT FROM generate_series(1, 100)"
CREATE_CLIENT_ORDERS = "CREATE TABLE orders (id serial PRIMARY KEY, client text)"
PREPARE_ORDER = "BEGIN; INSERT INTO orders VALUES (1); PREPARE TRANSACTION 'order'"
INSERT_ORDERS_RETURNING_IDS = "INSERT INTO orders SELECT FROM generate_series(1, 50) RETURNING id"
LOCK_QUERY = "SELECT FROM pg_locks WHERE classid = 'pg_database'::regclass AND mode = 'AccessExclusiveLock' AND granted"


@define_case(timeout_seconds=150)
def check_database_without_utf8_conversion_does_not_block_writes_move(context):
    """Trigger: a CREATEDB role has an empty MULE_INTERNAL database. Control: its encoding is LATIN1."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, "ALTER ROLE app CREATEDB")
    encoding = "MULE_INTERNAL" if context.should_inject_fault else "LATIN1"
    statement = f"CREATE DATABASE scratch ENCODING '{encoding}' TEMPLATE template0 LOCALE 'C' LOCALE_PROVIDER libc"
    run_query(replace_login(uri, "app"), statement)
    token_flags = create_token(cluster, "ci", "branches")
    cluster.require_command(*token_flags, "branch", "create", "shop/test")
    token_uri = cluster.run_command(*token_flags, "uri", "shop/test")
    restore = cluster.run_command("restore", "shop", "--at", "now", "--route", "writes", timeout_seconds=90)
    assert_true(restore.exit_code == 0 and token_uri.exit_code == 0, f"restore: {restore}; token's uri: {token_uri}")
    return f"restore: {restore}"


@define_case(timeout_seconds=150)
def check_advisory_lock_of_reader_does_not_block_writes_move(context):
    """Trigger: a role with only LOGIN holds the agent's advisory lock key through `reads`, on the restored branch.

    Control: it holds another key.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, "CREATE SEQUENCE order_ids")
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "reads")
    run_query(uri, "SELECT nextval('order_ids')")
    reader = context.open_connection(replace_login(cluster.get_uri("shop", "reads"), "app"))
    key = "branchline sequences" if context.should_inject_fault else "other"
    run_statement(reader, f"SELECT pg_advisory_lock(hashtextextended('{key}', 0))")
    result = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "restored", timeout_seconds=100)
    assert_true(result.exit_code == 0, f"endpoint set shop writes: {result}")
    return f"endpoint set: {result}"


def assert_next_id_is_new(uri):
    [(next_id,)] = run_query(uri, "SELECT nextval('orders_id_seq')")
    assert_true(next_id > 100, f"{next_id=} after 100")


@define_case(timeout_seconds=200)
def check_writes_move_names_prepared_rename_of_database(context):
    """A move that cannot read a database of its target says why, and works once the cause is gone.

    Trigger: the target has a prepared `ALTER DATABASE ... RENAME`. Control: it has committed that.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE DATABASE sales")
    run_query(make_conninfo(uri, dbname="sales"), CREATE_SERIAL_ORDERS)
    cluster.require_command("branch", "create", "shop/other")
    run_query(make_conninfo(uri, dbname="sales"), INSERT_SERIAL_ORDERS)
    ending = "PREPARE TRANSACTION 'renaming'" if context.should_inject_fault else "COMMIT"
    run_query(cluster.get_uri("shop/other"), "BEGIN", "ALTER DATABASE sales RENAME TO renamed", ending)
    move = cluster.run_command(*MOVE_WRITES_TO_OTHER)
    if context.should_inject_fault:
        assert_true(move.exit_code == 1 and "'renaming' in database postgres" in str(move.error), f"first move: {move}")
        run_query(cluster.get_uri("shop/other"), "COMMIT PREPARED 'renaming'")
        move = cluster.run_command(*MOVE_WRITES_TO_OTHER)
    assert_true(move.exit_code == 0, f"endpoint set: {move}")
    assert_next_id_is_new(make_conninfo(cluster.get_uri("shop", "writes"), dbname="renamed"))


@define_case(timeout_seconds=200)
def check_isolated_follower_does_not_revert_writes_move(context):
    """The leader completes a move whose controller cannot reach the old branch's agent, also if that takes a while.

    Trigger: that follower is cut off from the agent. Control: it keeps its link.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--controllers", 2, "--compute-agents", 3)
    # Commands go to controller-1 first, and its restart makes controller-2 the leader.
    cluster.require_command("cluster", "stop-node", "controller-1")
    run_query(cluster.create_database("shop"), CREATE_SERIAL_ORDERS)
    restart_in_group(cluster, "controller-1")
    cluster.require_command("branch", "create", "shop/other")
    uri = cluster.get_uri("shop", "writes")
    locker = context.open_connection(cluster.get_uri_with_database_password("shop/other"))
    run_query(uri, INSERT_SERIAL_ORDERS)
    port = cluster.nodes[cluster.get_compute("shop/main")["node"]]["control_port"]
    with drop_packets(*([f"meta skgid {ISOLATED_GROUP_ID} tcp dport {port}"] if context.should_inject_fault else [])):
        move = start_thread(cluster.run_command, *MOVE_WRITES_TO_OTHER)
        has_moved = wait_until(lambda: has_writes_move_begun(cluster, "other"), 90)
        require_condition(has_moved, "the route did not change")
        # The leader joins the move after 5 s, and then needs the lock. The follower gives up after about 10 s.
        run_statement(locker, "BEGIN; LOCK pg_sequence")
        wait_until(move.done, 13)
        run_statement(locker, "COMMIT")
        assert_true(move.result().exit_code == 0, f"endpoint set: {move.result()}")
    assert_equal("branch of writes", cluster.require_command("branch", "show", "shop")["name"], "other")
    assert_next_id_is_new(uri)


@define_case(timeout_seconds=120)
def check_refused_endpoint_move_keeps_connections(context):
    """Trigger: a move of writes exits with 3, because an open transaction is prepared during the move.

    Control: the transaction is prepared before the command.
    """
    database = Database(context, "CREATE TABLE orders (id int)", database_flags=("--set=max_prepared_transactions=5",))
    database.cluster.require_command("branch", "create", "shop/other")
    statements = ("LISTEN jobs", "CREATE TEMP TABLE staging (id int)", "SELECT pg_advisory_lock(1)")
    clients = {statement: open_wire_client(context, database.writes_uri) for statement in statements}
    for statement, client in clients.items():
        client.require_query(statement)
    writer = open_wire_client(context, database.writes_uri)
    writer.require_query("BEGIN", "INSERT INTO orders VALUES (1)")
    delay_seconds = 3 if context.should_inject_fault else 0
    writer.send_messages(encode_query(f"SELECT pg_sleep({delay_seconds}); PREPARE TRANSACTION 'order'"))
    time.sleep(0.3)
    result = database.cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "other")
    require_equal(f"exit code of {result}", result.exit_code, REFUSED_EXIT_CODE)
    errors = {statement: list_errors(client.run_query("SELECT 1")) for statement, client in clients.items()}
    assert_equal("errors after the refused command", errors, {statement: [] for statement in statements})


def start_waiting_move(context, database):
    """Return the Future of a move of writes, and the connection whose open transaction it waits for."""
    connection = context.open_connection(database.writes_uri)
    connection.execute("BEGIN; INSERT INTO orders (client) VALUES ('application')")
    arguments = ("endpoint", "set", "shop", "writes", "--branch", "restored")
    future = start_thread(database.cluster.run_command, *arguments)
    is_fenced = wait_until(lambda: run_query(database.branch_uri, "SHOW transaction_read_only") == [("on",)], 60)
    require_condition(is_fenced and not future.done(), "the move did not wait for the open transaction")
    connection.execute("INSERT INTO orders (client) SELECT 'application' FROM generate_series(1, 100)")
    return future, connection


def insert_with_psql(context, database, move_future, connection):
    """Return the ID that `branchline psql shop` inserts, after the move in the control or if it is first refused."""
    commit_future = start_thread(lambda: (time.sleep(1.5), connection.execute("COMMIT")))
    if not context.should_inject_fault:
        move_future.result()
    statement = "INSERT INTO orders (client) VALUES ('psql') RETURNING id"
    command = [os.environ["BRANCHLINE_BINARY"], "psql", "shop", "--", "-qAtc", statement]
    options = {"env": database.cluster.environment, "capture_output": True, "text": True}
    result = subprocess.run(command, check=False, **options)
    if context.should_inject_fault and "read-only transaction" in result.stderr:
        move_future.result()
        result = subprocess.run(command, check=False, **options)
    require_condition(result.returncode == 0, f"branchline psql: {result.stderr}")
    commit_future.result()
    return int(result.stdout)


def create_branches(context):
    database = Database(context, CREATE_CLIENT_ORDERS, cluster_flags=FAST_STORAGE_FLAGS)
    database.cluster.require_command("branch", "create", "shop/restored")
    run_query(database.writes_uri, "INSERT INTO orders (client) SELECT 'application' FROM generate_series(1, 100)")
    return database, context.open_connection(database.cluster.get_uri_with_database_password("shop/restored"))


@define_case(timeout_seconds=180)
def check_psql_during_move_of_writes_repeats_no_id(context):
    """Trigger: `branchline psql shop` inserts while the move waits for an open transaction. Control: afterwards."""
    database, _ = create_branches(context)
    future, connection = start_waiting_move(context, database)
    order_id = insert_with_psql(context, database, future, connection)
    require_equal("the move's exit code", future.result().exit_code, 0)
    rows = run_query(database.branch_uri, f"SELECT * FROM orders WHERE id = {order_id} AND client <> 'psql'")
    assert_equal(f"other orders of main with {order_id=}", rows, [])


@define_case(timeout_seconds=180)
def check_psql_during_refused_move_of_writes_loses_no_commit(context):
    """Trigger: the same, and a locked sequence on the target then fails the move. Control: it inserts afterwards."""
    database, target_connection = create_branches(context)
    target_connection.execute("CREATE SEQUENCE invoices")
    run_query(database.writes_uri, "CREATE SEQUENCE invoices; SELECT nextval('invoices')")
    future, connection = start_waiting_move(context, database)
    target_connection.execute("BEGIN; ALTER SEQUENCE invoices RESTART")
    insert_with_psql(context, database, future, connection)
    require_condition(future.result().exit_code in (1, 3), f"the move was not refused: {future.result()}")
    rows = run_query(database.writes_uri, "SELECT count(*) FROM orders WHERE client = 'psql'")
    assert_equal(f"acknowledged rows on writes after {future.result()}", rows, [(1,)])


@define_case(timeout_seconds=180)
def check_branch_during_refused_move_of_writes_has_earlier_commits(context):
    """Trigger: `branch create` with the default parent, during a move that then fails. Control: after that move."""
    database, target_connection = create_branches(context)
    target_connection.execute("CREATE SEQUENCE invoices")
    run_query(database.writes_uri, "CREATE SEQUENCE invoices; SELECT nextval('invoices')")
    future, connection = start_waiting_move(context, database)
    target_connection.execute("BEGIN; ALTER SEQUENCE invoices RESTART")
    start_thread(lambda: (time.sleep(1.5), connection.execute("ROLLBACK")))
    if not context.should_inject_fault:
        future.result()
    database.cluster.require_command("branch", "create", "shop/snapshot")
    require_condition(future.result().exit_code in (1, 3), f"the move was not refused: {future.result()}")
    rows = run_query(database.cluster.get_uri("shop/snapshot"), "SELECT count(*) FROM orders")
    assert_equal("row count of the new branch", rows, [(100,)])


@define_case(timeout_seconds=100)
def check_restore_by_database_name_does_not_undo_pending_move(context):
    """Trigger: `restore shop --at now --route writes` runs while a move waits. Control: after that move."""
    database, target_connection = create_branches(context)
    target_connection.execute("CREATE TABLE repaired ()")
    future, connection = start_waiting_move(context, database)
    commit = start_thread(lambda: (time.sleep(1.5), connection.execute("COMMIT")))
    if not context.should_inject_fault:
        future.result()
    result = database.cluster.run_command("restore", "shop", "--at", "now", "--name", "second", "--route", "writes")
    commit.result()
    rows = run_query(database.writes_uri, "SELECT to_regclass('repaired') IS NOT NULL, count(*) FROM orders")
    assert_true(rows[0][0], f"{rows=} move: {future.result()} restore: {result} {result.value.get('left_behind')}")


@define_case(timeout_seconds=120)
def check_refused_writes_move_rolls_nothing_back(context):
    """A move of `writes` that exits with 3 has changed nothing.

    Trigger: a transaction is prepared during the move, and others commit just after the move's timeout.
    Control: the first one is prepared before the command.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    cluster.require_command("branch", "create", "shop/other")
    run_query(cluster.get_uri("shop/other"), "SELECT 1")
    uri = cluster.get_uri("shop", "writes")
    preparer, *writers = [context.open_connection(uri) for _ in range(41)]
    for writer in writers:
        run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1)")
    run_statement(preparer, "BEGIN; INSERT INTO orders VALUES (2)")
    delay_seconds = 3 if context.should_inject_fault else 0
    start_thread(run_statement, preparer, f"SELECT pg_sleep({delay_seconds}); PREPARE TRANSACTION 'order'")
    time.sleep(0.3)
    commits = [
        start_thread(try_statement, writer, f"SELECT pg_sleep({4.8 + index / 20}); COMMIT")
        for index, writer in enumerate(writers)
    ]
    move = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "other")
    failures = [commit.result() for commit in commits if isinstance(commit.result(), QueryFailure)]
    message = f"endpoint set: {move}; {len(failures)} transactions failed: {failures[:1]}"
    assert_true(move.exit_code != REFUSED_EXIT_CODE or not failures, message)
    return message


@define_case(timeout_seconds=150)
def check_paused_controller_spares_returned_production(context):
    """A controller that resumes an outdated move of `writes` does not restart the production server.

    Trigger: controller-1 is paused during a move away from main. controller-2 completes it, `writes` returns to main,
    and controller-1 resumes. Control: no pause.
    """
    cluster = context.start_cluster("--controllers", 2)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    controller_processes = cluster.list_processes("controller-1")
    api_flags = ("--api", f"http://127.0.0.1:{cluster.nodes['controller-2']['control_port']}")
    api_flags += ("--token-file", cluster.directory / "api-token")
    for round_number in range(1, 4):
        move = start_blocked_move(context, cluster, f"restored-{round_number}")
        with pause_processes(controller_processes if context.should_inject_fault else []):
            require_equal("exit code of endpoint set", move.result().exit_code, 0)
            cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main", *api_flags)
            client = context.open_connection(uri)
            run_statement(client, "BEGIN; INSERT INTO orders DEFAULT VALUES")
            time.sleep(6)
        time.sleep(4)
        assert_equal(f"{round_number=} result of COMMIT on main", try_statement(client, "COMMIT"), "COMMIT")
    return f"round_count={round_number}"


@define_case(timeout_seconds=90)
def check_writes_returns_to_parent_after_retention(context):
    """Trigger: the parent creates a sequence after the fork, which then leaves the retention. Control: no sequence."""
    shop = Shop(context, database_flags=("--retention", "5s"))
    shop.run_writes(CREATE_ORDERS)
    shop.cluster.require_command("branch", "create", "shop/before")
    shop.run_writes(f"CREATE TABLE returns (id {'serial' if context.should_inject_fault else 'int'})")
    move_without_warning(shop)
    time.sleep(7)
    move_without_warning(shop, "main")


@define_case(timeout_seconds=150)
def check_production_server_survives_resumed_controller(context):
    """Trigger: a controller is paused for 15 s in a move of `writes`, which the other completes.

    `writes` moves back before it resumes. Control: no pause.
    """
    shop = Shop(context, "--controllers", 2)
    restore_before_bad_update(shop)
    shop.run_writes("CREATE UNLOGGED TABLE sessions AS SELECT 1 AS id")
    processes = shop.cluster.list_processes("controller-1") if context.should_inject_fault else []
    transaction = context.open_connection(shop.writes_uri)
    run_statement(transaction, "BEGIN; INSERT INTO orders DEFAULT VALUES")
    move = start_thread(shop.move_writes, "before")
    wait_for_writes_branch(shop, "before")
    time.sleep(0.3)
    send_signal(processes, signal.SIGSTOP)
    pause_end_time = time.monotonic() + 15
    run_statement(transaction, "COMMIT")
    require_equal("exit code of the move", move.result(60).exit_code, 0)
    require_equal("exit code of the move back", shop.move_writes("main").exit_code, 0)
    run_statement(transaction, "BEGIN; INSERT INTO orders DEFAULT VALUES")
    time.sleep(max(0, pause_end_time - time.monotonic()))
    send_signal(processes, signal.SIGCONT)
    time.sleep(5)
    results = (try_statement(transaction, "COMMIT"), try_query(shop.writes_uri, "TABLE sessions"))
    assert_equal("(COMMIT of an open transaction, unlogged rows) on production", results, ("COMMIT", [(1,)]))


@define_case(timeout_seconds=300)
def check_forced_writes_move_carries_over_state_beside_open_rename_of_database(context):
    """`--force` carries over the logins, and the sequences of the databases that the target has not locked.

    Trigger: an open transaction on the target has run `ALTER DATABASE ... RENAME`. Control: it is prepared.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE DATABASE sales", CREATE_SERIAL_ORDERS)
    run_query(make_conninfo(uri, dbname="sales"), CREATE_SERIAL_ORDERS)
    cluster.require_command("branch", "create", "shop/other")
    run_query(uri, INSERT_SERIAL_ORDERS)
    renamer = context.open_connection(cluster.get_uri_with_database_password("shop/other"))
    run_statement(renamer, "BEGIN; ALTER DATABASE sales RENAME TO renamed")
    if not context.should_inject_fault:
        run_statement(renamer, "PREPARE TRANSACTION 'renaming'")
    move = cluster.run_command(*MOVE_WRITES_TO_OTHER, timeout_seconds=90)
    assert_true(move.exit_code == 1 and "has locked database sales" in str(move.error), f"without --force: {move}")
    move = cluster.run_command(*MOVE_WRITES_TO_OTHER, "--force", timeout_seconds=200)
    assert_true(move.exit_code == 0, f"endpoint set: {move}")
    warning = move.value["left_behind"].get("warning")
    assert_true("not carried over" not in str(warning), f"endpoint set: {move}; {warning=}")
    assert_next_id_is_new(cluster.get_uri("shop", "writes"))


@define_case(timeout_seconds=90)
def check_refused_writes_move_keeps_logins_of_reads(context):
    """Trigger: `endpoint set writes --restore-logins` to the branch of reads is refused for a prepared transaction.

    Control: the same refused command without --restore-logins.
    """
    database = Database(
        context,
        "CREATE TABLE orders (id int)",
        "CREATE ROLE dispatch LOGIN PASSWORD 'leaked'",
        cluster_flags=FAST_STORAGE_FLAGS,
    )
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/restored")
    run_query(database.writes_uri, "ALTER ROLE dispatch PASSWORD 'current'")
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "restored")
    require_equal("passwords", list_accepted_passwords(database.reads_uri, "leaked", "current"), ["current"])
    run_query(database.writes_uri, PREPARE_ORDER)
    flags = ["--restore-logins"] if context.should_inject_fault else []
    result = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "restored", *flags)
    require_equal(f"exit code of {result}", result.exit_code, REFUSED_EXIT_CODE)
    time.sleep(5)
    passwords = list_accepted_passwords(database.reads_uri, "leaked", "current")
    assert_equal("passwords that reads accepts after exit code 3", passwords, ["current"])


@define_case(timeout_seconds=90)
def check_reverted_writes_move_keeps_ttl(context):
    """Trigger: a move of writes exits with 3, because an open transaction is prepared during the move.

    Control: the transaction is prepared before the command, which also exits with 3.
    """
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/restored", "--ttl", "1h")
    run_query(cluster.get_uri("shop/restored"), "SELECT 1")
    expiry = cluster.require_command("branch", "show", "shop/restored")["expires_at"]
    writer = open_wire_client(context, database.writes_uri)
    writer.require_query("BEGIN", "INSERT INTO orders VALUES (1)")
    delay_seconds = 3 if context.should_inject_fault else 0
    writer.send_messages(encode_query(f"SELECT pg_sleep({delay_seconds}); PREPARE TRANSACTION 'order'"))
    time.sleep(0.3)
    result = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    require_equal(f"exit code of {result}", result.exit_code, REFUSED_EXIT_CODE)
    assert_equal("expires_at", cluster.require_command("branch", "show", "shop/restored")["expires_at"], expiry)


def build_api_flags(cluster, controller):
    port = cluster.nodes[controller]["control_port"]
    (token_file,) = cluster.directory.glob("*token*")
    return "--api", f"http://127.0.0.1:{port}", "--token-file", token_file


@define_case(timeout_seconds=120)
def check_reverted_move_is_not_reported_as_success(context):
    """Trigger: a move of writes is reverted for a prepared transaction while its controller is paused.

    Meanwhile a forced move to a third branch completes on the other controller. Control: that move comes afterwards.
    """
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=TWO_CONTROLLER_FLAGS)
    cluster = database.cluster
    for name in ("first", "second"):
        cluster.require_command("branch", "create", f"shop/{name}")
        run_query(cluster.get_uri(f"shop/{name}"), "SELECT 1")
    first_controller, second_controller = cluster.list_nodes("controller")
    controller_processes = cluster.list_processes(first_controller)
    writer = context.open_connection(database.writes_uri)
    run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1)")
    arguments = ("endpoint", "set", "shop", "writes", "--branch")
    move = start_thread(cluster.run_command, *arguments, "first", *build_api_flags(cluster, first_controller))
    time.sleep(1)
    send_signal(controller_processes, signal.SIGSTOP)
    run_statement(writer, "PREPARE TRANSACTION 'order'")
    if not context.should_inject_fault:
        send_signal(controller_processes, signal.SIGCONT)
        move.result()
    cluster.require_command(*arguments, "second", "--force", *build_api_flags(cluster, second_controller))
    send_signal(controller_processes, signal.SIGCONT)
    result = move.result()
    assert_true(result.exit_code != 0, f"the reverted move to the branch first reported {result}: {result.value}")


@define_case(timeout_seconds=120)
def check_transaction_that_outlasts_move_commits_no_used_ids_after_return(context):
    """Trigger: writes returns to main before the COMMIT of a transaction that has outlasted the move's timeout.

    Control: the COMMIT precedes the return.
    """
    database = Database(context, "CREATE TABLE orders (id bigserial PRIMARY KEY)")
    database.cluster.require_command("branch", "create", "shop/restored")
    client = open_wire_client(context, database.writes_uri)
    client.require_query("BEGIN", "TABLE orders")
    move_writes(database, "restored")
    committed_ids = {order_id for (order_id,) in run_query(database.writes_uri, INSERT_ORDERS_RETURNING_IDS)}
    responses = client.run_query(INSERT_ORDERS_RETURNING_IDS)
    if context.should_inject_fault:
        move_writes(database, "main")
    responses += client.run_query("COMMIT")
    later_ids = set() if list_errors(responses) else set(map(int, list_rows(responses)))
    assert_equal("number of IDs that two committed transactions got", len(committed_ids & later_ids), 0)
    return list_errors(responses)


@define_case(timeout_seconds=120)
def check_procedure_that_outlasts_move_commits_no_used_id_after_return(context):
    """Trigger: after a COMMIT, a procedure runs only expressions while writes leaves and returns. Control: no COMMIT."""
    database = Database(context, "CREATE TABLE orders (id bigserial PRIMARY KEY)")
    database.cluster.require_command("branch", "create", "shop/restored")
    holder = context.open_connection(database.branch_uri)
    holder.execute("SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
    client = open_wire_client(context, database.branch_uri, timeout_seconds=60)
    block = f"""DO $$ DECLARE order_id bigint; BEGIN {"COMMIT;" if context.should_inject_fault else ""}
        order_id := length(pg_advisory_xact_lock(1)::text) + nextval('orders_id_seq')
            + length(pg_advisory_xact_lock(2)::text);
        INSERT INTO orders VALUES (order_id);
    END $$"""
    client.send_messages(encode_query(block))
    wait_for_lock_waiters(holder, 1)
    move_writes(database, "restored")
    committed_ids = set(run_query(database.writes_uri, INSERT_ORDERS_RETURNING_IDS))
    holder.execute("SELECT pg_advisory_unlock(1)")
    has_id = wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE objid = 2 AND NOT granted").rowcount, 30)
    require_condition(has_id, "the procedure does not wait for the second advisory lock")
    move_writes(database, "main")
    holder.close()
    errors = list_errors(client.receive_responses())
    later_ids = set(run_query(database.writes_uri, "TABLE orders"))
    assert_equal(f"IDs that two committed transactions got, with {errors=}", committed_ids & later_ids, set())
    return errors


@define_case(timeout_seconds=120)
def check_transaction_that_outlasts_move_makes_no_nontransactional_write(context):
    """Trigger: open transactions call setval and emit a message after writes has left. Control: they begin after that."""
    database = Database(
        context,
        "CREATE SEQUENCE ticket",
        "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')",
        database_flags=("--set=wal_level=logical",),
    )
    database.cluster.require_command("branch", "create", "shop/restored")
    calls = ["setval('ticket', 500)", "pg_logical_emit_message(false, 'orders', 'late', true)"]
    clients = [open_wire_client(context, database.branch_uri) for _ in calls]
    for client in clients if context.should_inject_fault else []:
        client.require_query("BEGIN", "SELECT 1")
    move_writes(database, "restored")
    errors = [list_errors(client.run_query(f"SELECT {call}")) for client, call in zip(clients, calls, strict=True)]
    messages = "SELECT count(*) FROM pg_logical_slot_peek_changes('feed', NULL, NULL) WHERE data LIKE '%content:late'"
    rows = run_query(database.branch_uri, f"SELECT last_value, ({messages}) FROM ticket")
    assert_equal(f"sequence position and message count on the previous branch, with {errors=}", rows, [(1, 0)])
    assert_equal("errors", errors, [["E:40001" if context.should_inject_fault else "E:25006"]] * len(calls))


@define_case(timeout_seconds=150)
def check_writes_move_waits_for_drop_of_database_in_extended_protocol(context):
    """A move waits for a `DROP DATABASE` on its target, which itself waits 5 s for a session of that database.

    Trigger: the client sends the statement with the extended query protocol. Control: it sends a simple query.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE DATABASE sales", CREATE_SERIAL_ORDERS)
    cluster.require_command("branch", "create", "shop/other")
    run_query(uri, INSERT_SERIAL_ORDERS)
    target_uri = cluster.get_uri_with_database_password("shop/other")
    context.open_connection(make_conninfo(target_uri, dbname="sales")).execute("SELECT 1")
    connection = context.open_connection(target_uri)

    def drop_database():
        with connection.lock:
            if context.should_inject_fault:
                connection.pgconn.exec_params(b"DROP DATABASE sales", [])
            else:
                connection.pgconn.exec_(b"DROP DATABASE sales")

    drop = start_thread(drop_database)
    require_condition(wait_until(lambda: run_query(target_uri, LOCK_QUERY), 30), "DROP DATABASE has no lock")
    move = cluster.run_command(*MOVE_WRITES_TO_OTHER, timeout_seconds=90)
    drop.result()
    assert_true(move.exit_code == 0, f"endpoint set: {move}")
    assert_next_id_is_new(cluster.get_uri("shop", "writes"))


def use_connection_during_refused_move(context, database, uri):
    """A connection with a temporary table has pipelined a batch, which its server reaches after the refused move."""
    cluster, path = database.cluster, database.cluster.directory / "continue"
    run_query(database.writes_uri, WAIT_FUNCTION)
    cluster.require_command("branch", "create", "shop/other")
    client = open_wire_client(context, uri, timeout_seconds=60)
    client.require_query("CREATE TEMP TABLE staging (id int)")
    client.send_messages(
        encode_query(f"SELECT wait_for_file('{path}')") + encode_statement("TABLE staging", "rows") + SYNC
    )
    wait_for_sleeping_query(database.writes_uri)
    writer = context.open_connection(database.writes_uri)
    writer.execute("BEGIN; INSERT INTO orders VALUES (1)")
    delay_seconds = 3 if context.should_inject_fault else 0
    preparation = start_thread(writer.execute, f"SELECT pg_sleep({delay_seconds}); PREPARE TRANSACTION 'order'")
    wait_until(preparation.done, 0.3 if context.should_inject_fault else 60)
    result = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "other")
    # With the trigger, the waiting query outlasts the move's timeout, after which a revert is a failure.
    require_equal(f"exit code of {result}", result.exit_code, 1 if context.should_inject_fault else REFUSED_EXIT_CODE)
    assert_true("(1 in all): 'order' in database postgres" in str(result.error), f"endpoint set: {result}")
    path.touch()
    responses = client.receive_responses(final_count=2)
    assert_equal(f"errors ({client.last_error})", list_errors(responses), [])
    assert_equal(
        "a write after the refusal", client.run_query("INSERT INTO orders VALUES (2)"), ["C:INSERT 0 1", "Z:I"]
    )


@define_case(timeout_seconds=120)
def check_refused_endpoint_move_keeps_busy_connection(context):
    """Trigger: a transaction is prepared during a move of `writes`. Control: it is prepared before the command."""
    database = Database(context, CREATE_PLAIN_ORDERS, database_flags=("--set=max_prepared_transactions=5",))
    use_connection_during_refused_move(context, database, database.writes_uri)


@define_case(timeout_seconds=120)
def check_refused_endpoint_move_keeps_connection_of_local_gateway(context):
    """Trigger: a transaction is prepared during a move of `writes`. Control: it is prepared before the command."""
    flags = {"cluster_flags": ("--tls",), "database_flags": ("--set=max_prepared_transactions=5",)}
    database = Database(context, CREATE_PLAIN_ORDERS, **flags)
    start_local_gateway(context, database.cluster)
    use_connection_during_refused_move(context, database, get_local_uri(database.writes_uri))
