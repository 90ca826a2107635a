"""Relations, sequences and databases stay whole across DDL, base backups and crashes."""

import contextlib
import os
import random
import signal
import subprocess
import tempfile
import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    format_text,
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
from reproductions.support.databases import (
    SERIAL_TABLE,
    cancel_drop_database,
    crash_server,
    create_pg_database,
    format_insert,
    kill_server_processes,
)
from reproductions.support.stock import StockServer, get_program_path

QUERY_CANCELED = "57014"
XIDS_PER_STATUS_SEGMENT = 1 << 20
INVALID_CONNECTION_LIMIT = -2
MOVE_DATABASE_SQL = "ALTER DATABASE tenant SET TABLESPACE archive"
READER_COUNT = 8
ROUND_COUNT = 25
STAGING_PAGE_COUNT = 1000
# The irregular command IDs make the server keep each written page in the table's spill file.
FILL_STAGING_SQL = f"""DO $$ BEGIN
    CREATE TABLE staging (id int, padding text) WITH (autovacuum_enabled = off);
    FOR id IN 1..{STAGING_PAGE_COUNT * 24} LOOP
        INSERT INTO staging VALUES (id, repeat('x', 300));
        IF id % 2 = 0 THEN INSERT INTO load_log VALUES (id); END IF;
    END LOOP;
    PERFORM pg_buffercache_evict_all();
END $$"""
SERVER_STATE_QUERY = "SELECT pg_postmaster_start_time()::text, (SELECT count(*) FROM staging)"
BACKUP_FLAGS = ("--pgdata=-", "--format=tar", "--wal-method=none", "--checkpoint=fast", "--no-manifest")
MOVE_SQL = "ALTER DATABASE tenant SET TABLESPACE {}"


@contextlib.contextmanager
def pause_checkpointer(cluster, uri):
    """Make each checkpoint slow, as it is on a large server."""
    [(process_id,)] = run_query(uri, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
    processes = cluster.list_server_processes(cluster.get_compute("shop/main"))
    checkpointers = [process for process in processes if process.pid == process_id]
    require_condition(checkpointers, f"the server has no process with pid={process_id}")
    send_signal(checkpointers, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(checkpointers, signal.SIGCONT)


def require_cancellation(result):
    is_cancelled = isinstance(result, QueryFailure) and result.sqlstate == QUERY_CANCELED
    require_condition(is_cancelled, f"expected sqlstate={QUERY_CANCELED}, got {result}")


def assert_sequence_value_survives_crash(context, trigger_statement):
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    run_query(uri, "CREATE SEQUENCE invoice_numbers")
    open_transaction, client = context.open_connection(uri), context.open_connection(uri)
    compute = cluster.get_compute("shop/main")
    processes = cluster.list_server_processes(compute)
    run_statement(open_transaction, "BEGIN")
    run_statement(open_transaction, "SELECT nextval('invoice_numbers')")
    run_statement(client, "BEGIN")
    [(committed_value,)] = run_statement(client, "SELECT nextval('invoice_numbers')")
    if context.should_inject_fault:
        run_statement(client, trigger_statement)
    run_statement(client, "COMMIT")
    kill_processes(processes)
    cluster.wait_for_compute("shop/main", previous_pid=compute["pid"])
    [(next_value,)] = run_query(uri, "SELECT nextval('invoice_numbers')")
    assert_true(next_value > committed_value, f"next_value={next_value} after committed_value={committed_value}")
    return f"committed_value={committed_value} next_value={next_value}"


@define_case(timeout_seconds=60)
def check_sequence_value_of_transaction_set_read_only_survives_crash(context):
    """Trigger: a transaction calls nextval, runs SET TRANSACTION READ ONLY and commits; the server then crashes.

    Another session's open transaction wrote the WAL record that covers the value. Control: no SET TRANSACTION.
    """
    return assert_sequence_value_survives_crash(context, "SET TRANSACTION READ ONLY")


@define_case(timeout_seconds=60)
def check_sequence_value_survives_crash_after_discard_sequences(context):
    """Like check_sequence_value_of_transaction_set_read_only_survives_crash, with DISCARD SEQUENCES as the trigger."""
    return assert_sequence_value_survives_crash(context, "DISCARD SEQUENCES")


def create_old_database(uri):
    """Return the URI of the database tenant, whose rows are in an older pg_xact segment than the next XID."""
    tenant_uri = create_pg_database(uri, "tenant")
    run_query(tenant_uri, "CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")
    run_query(
        uri,
        "CREATE TEMPORARY TABLE scratch ()",
        f"""DO $$ BEGIN FOR pass IN 1..{XIDS_PER_STATUS_SEGMENT + 40000} LOOP
            BEGIN INSERT INTO scratch DEFAULT VALUES; EXCEPTION WHEN division_by_zero THEN NULL; END;
            IF pass % 5000 = 0 THEN COMMIT; END IF;
        END LOOP; END $$""",
        "DROP TABLE scratch",
        "ALTER DATABASE template0 ALLOW_CONNECTIONS true",
        "CHECKPOINT",
    )
    return tenant_uri


def vacuum_other_databases(uri):
    """Return the remaining segments of pg_xact."""
    for name in ("template0", "template1", "postgres"):
        run_query(make_conninfo(uri, dbname=name), "VACUUM FREEZE")
    return [name for (name,) in run_query(uri, "SELECT pg_ls_dir('pg_xact')")]


@define_case(timeout_seconds=150)
def check_restore_before_drop_database_is_readable_after_concurrent_vacuum(context):
    """Trigger: VACUUM of other databases ends while DROP DATABASE waits for its checkpoint; restore --before-xid.

    Control: the same VACUUM before the DROP DATABASE.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    create_old_database(uri)
    if not context.should_inject_fault:
        segments = vacuum_other_databases(uri)
    with pause_checkpointer(cluster, uri):
        drop = start_thread(try_query, uri, "DROP DATABASE tenant", timeout_seconds=90)
        xid_query = "SELECT backend_xid::text FROM pg_stat_activity WHERE wait_event = 'CheckpointStart'"
        xids = wait_until(lambda: run_query(uri, xid_query), 30)
        require_condition(xids, "DROP DATABASE did not wait for a checkpoint")
        if context.should_inject_fault:
            segments = vacuum_other_databases(uri)
        run_query(uri, "CREATE TABLE unrelated_commit ()")
    require_equal("the result of DROP DATABASE", drop.result(90), "DROP DATABASE")
    cluster.require_command("restore", "shop", "--before-xid", xids[0][0], "--name", "recovered")
    result = try_query(make_conninfo(cluster.get_uri("shop/recovered"), dbname="tenant"), "SELECT count(*) FROM orders")
    assert_equal(f"the row count of the restored database, with pg_xact segments={segments}", result, [(1000,)])
    return f"segments={segments}"


@define_case(timeout_seconds=150)
def check_database_is_readable_or_invalid_after_cancelled_drop_and_vacuum(context):
    """Trigger: DROP DATABASE times out in its checkpoint; VACUUM later truncates pg_xact; the server then crashes.

    The database may stay invalid, as on stock PostgreSQL, or be valid with all rows. Control: no DROP DATABASE.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    tenant_uri = create_old_database(uri)
    if context.should_inject_fault:
        with pause_checkpointer(cluster, uri):
            require_cancellation(try_query(uri, "SET statement_timeout = '1s'", "DROP DATABASE tenant"))
    segments = vacuum_other_databases(uri)
    run_query(uri, "CHECKPOINT")
    crash_server(cluster, "shop/main")
    [(connection_limit,)] = run_query(uri, "SELECT datconnlimit FROM pg_database WHERE datname = 'tenant'")
    if connection_limit != INVALID_CONNECTION_LIMIT:
        result = try_query(tenant_uri, "SELECT count(*) FROM orders")
        assert_equal(f"the row count of the valid database, with pg_xact segments={segments}", result, [(1000,)])
    return f"datconnlimit={connection_limit} segments={segments}"


@define_case(timeout_seconds=240)
def check_database_stays_whole_after_crash_inside_drop_with_standby(context):
    """Trigger: the whole server, and then only the command's backend, crashes inside DROP DATABASE, while a standby is
    ready to take over. A branch starts there too. Control: no standby.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--standbys", int(context.should_inject_fault))
    tenant_uri = create_pg_database(uri, "tenant")
    run_query(tenant_uri, "CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")
    waiter_query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'CheckpointStart'"

    def has_ready_standby():
        return any(standby["ready"] for standby in cluster.require_command("database", "show", "shop")["standbys"])

    for victim in ("server", "backend"):
        require_condition(not context.should_inject_fault or wait_until(has_ready_standby, 60), "no standby is ready")
        compute = cluster.get_compute("shop/main")
        with pause_checkpointer(cluster, uri):
            drop = start_thread(try_query, cluster.get_uri("shop/main"), "DROP DATABASE tenant", timeout_seconds=90)
            waiters = wait_until(lambda: run_query(uri, waiter_query), 30)
            require_condition(waiters, "DROP DATABASE did not wait for a checkpoint")
            run_query(uri, f"CREATE TABLE before_{victim}_crash ()")
            cluster.require_command("branch", "create", f"shop/{victim}")
            processes = cluster.list_server_processes(compute)
            kill_processes([process for process in processes if victim == "server" or (process.pid,) in waiters])
            cluster.wait_for_compute("shop/main", previous_pid=compute["pid"])
        assert_true(isinstance(drop.result(90), QueryFailure), f"DROP DATABASE gave {drop.result()}")
        for branch in ("main", victim):
            branch_uri = make_conninfo(cluster.get_uri(f"shop/{branch}"), dbname="tenant")
            row_count = try_query(branch_uri, "SELECT count(*) FROM orders")
            assert_equal(f"the row count on {branch=} after the crash of the {victim}", row_count, [(1000,)])


def cancel_database_move(context, uri):
    blocker, mover = context.open_connection(uri), context.open_connection(uri)
    # The move updates this row after it has logged its copy, so the lock gives the cancel a defined position.
    run_statement(blocker, "BEGIN")
    run_statement(blocker, "SELECT FROM pg_database WHERE datname = 'tenant' FOR UPDATE")
    move = start_thread(try_statement, mover, MOVE_DATABASE_SQL)
    waiter_query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid'"
    waiters = wait_until(lambda: run_query(uri, waiter_query), 30)
    require_condition(waiters, "the move did not reach the update of pg_database")
    run_query(uri, f"SELECT pg_cancel_backend({waiters[0][0]})")
    require_cancellation(move.result(30))
    run_statement(blocker, "ROLLBACK")


def run_database_move_case(context, statements_before_swap, statement_after_swap, expected_tag):
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "SET allow_in_place_tablespaces = on", "CREATE TABLESPACE archive LOCATION ''")
    run_query(create_pg_database(uri, "tenant"), "CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")
    if context.should_inject_fault:
        cancel_database_move(context, uri)
    size_query = "SELECT pg_tablespace_size('archive')"
    [(size_before,)] = run_query(uri, *statements_before_swap, "CHECKPOINT", size_query)
    cluster.require_command("swap", "shop/main")
    [(size_after,)] = run_query(uri, size_query)
    sizes = f"size_before={size_before} size_after={size_after}"
    assert_equal(f"{statement_after_swap} after the swap ({sizes})", try_query(uri, statement_after_swap), expected_tag)
    return sizes


@define_case(timeout_seconds=90)
def check_cancelled_database_move_can_be_repeated_after_swap(context):
    """Trigger: ALTER DATABASE SET TABLESPACE is cancelled after its copy, and the server is swapped later.

    Control: no first attempt.
    """
    return run_database_move_case(context, [], MOVE_DATABASE_SQL, "ALTER DATABASE")


@define_case(timeout_seconds=90)
def check_tablespace_can_be_dropped_after_cancelled_database_move(context):
    """Like check_cancelled_database_move_can_be_repeated_after_swap, but the database is dropped before the swap."""
    return run_database_move_case(context, ["DROP DATABASE tenant"], "DROP TABLESPACE archive", "DROP TABLESPACE")


def evict_local_pages(uri):
    run_query(uri, "SELECT pg_buffercache_evict_all()", "SET branchline.run_task = evict_pages")


def read_uncached_page(connection, block, delay_seconds=0):
    time.sleep(delay_seconds)
    return try_statement(connection, f"SELECT pg_prewarm('orders', 'read', 'main', {block}, {block})")


@define_case(timeout_seconds=150)
def check_server_survives_cancelled_read_after_drop_of_prefetched_table(context):
    """Trigger: a table is dropped while other sessions receive the readahead of their earlier LIMIT queries on it.

    Later, one read of each session reaches its statement_timeout, because the page server is paused for a second.
    Control: the sessions receive those replies before the DROP TABLE.
    """
    cluster = context.start_cluster("--page-servers", "1")
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    run_query(
        uri,
        "CREATE EXTENSION pg_prewarm",
        "CREATE EXTENSION pg_buffercache",
        "CREATE UNLOGGED TABLE load_log (id int)",
        "CREATE TABLE orders AS SELECT id, repeat('x', 1000) AS padding FROM generate_series(1, 2000) id",
    )
    readers = [context.open_connection(uri) for _ in range(READER_COUNT)]
    owner = context.open_connection(uri)
    for _ in range(ROUND_COUNT):
        run_statement(owner, FILL_STAGING_SQL)
        evict_local_pages(uri)
        run_query(uri, "SELECT count(*) FROM pg_class, pg_prewarm(oid) WHERE relkind IN ('r', 'i') AND oid < 4000")
        for reader in readers:
            run_statement(reader, "SELECT count(*) FROM (SELECT FROM staging LIMIT 300) AS first_rows")
        reads = [
            start_thread(read_uncached_page, reader, index * 20, random.uniform(0, 0.03))
            for index, reader in enumerate(readers)
        ]
        if not context.should_inject_fault:
            [read.result(30) for read in reads]
        run_statement(owner, "DROP TABLE staging")
        results = [read.result(30) for read in reads]
        require_condition(results == [[(1,)]] * READER_COUNT, f"a read failed: results={results}")
    for reader in readers:
        run_statement(reader, "SET statement_timeout = '200ms'")
    [(row_count,)] = run_statement(owner, "SELECT count(*) FROM load_log")
    run_statement(owner, "SET branchline.run_task = evict_pages")
    page_servers = cluster.list_processes(*cluster.list_nodes("page-server"))
    send_signal(page_servers, signal.SIGSTOP)
    reads = [start_thread(read_uncached_page, reader, index * 20) for index, reader in enumerate(readers)]
    time.sleep(1.2)
    send_signal(page_servers, signal.SIGCONT)
    results = [read.result(30) for read in reads]
    require_condition(any(isinstance(result, QueryFailure) for result in results), f"no read timed out: {results}")
    time.sleep(1)
    result = try_statement(owner, "SELECT count(*) FROM load_log")
    assert_equal("the unlogged row count, on a connection that was idle during the pause", result, [(row_count,)])
    return f"sqlstates={[getattr(result, 'sqlstate', None) for result in results]}"


def start_slotless_replica(context, uri):
    """Return the URI of a stock server that streams from uri."""
    return StockServer(context).copy_base_backup(uri, "--write-recovery-conf").start_server().uri


@define_case(timeout_seconds=120)
def check_replica_of_copied_database_has_no_stale_frozen_bits(context):
    """Trigger: CREATE DATABASE TEMPLATE, with the default strategy, copies a frozen table; a base backup follows.

    The primary's pages then leave its caches, and a foreign-key check locks a row. Control: STRATEGY file_copy.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "autovacuum=off", cache_size="256MB")
    run_query(uri, "CREATE EXTENSION pg_buffercache", "CREATE DATABASE seed")
    run_query(
        make_conninfo(uri, dbname="seed"),
        "CREATE EXTENSION pg_visibility",
        "CREATE TABLE customers (id int PRIMARY KEY)",
        "CREATE TABLE orders (customer_id int REFERENCES customers)",
        "INSERT INTO customers SELECT generate_series(1, 50000)",
        "VACUUM FREEZE customers",
    )
    run_query(
        uri, f"CREATE DATABASE tenant TEMPLATE seed {'' if context.should_inject_fault else 'STRATEGY file_copy'}"
    )
    replica_uri = make_conninfo(start_slotless_replica(context, uri), dbname="tenant")
    run_query(uri, "SELECT pg_buffercache_evict_all()", "SET branchline.run_task = evict_pages")
    run_query(make_conninfo(uri, dbname="tenant"), "INSERT INTO orders VALUES (25000)")
    has_replayed = wait_until(lambda: run_query(replica_uri, "SELECT FROM orders"), 30)
    require_condition(has_replayed, "the replica did not replay the insertion within 30 s")
    unfrozen_rows = run_query(replica_uri, "SELECT t_ctid::text FROM pg_check_frozen('customers')")
    run_query(replica_uri, "SELECT pg_promote()", "SELECT pg_current_xact_id()", "VACUUM FREEZE customers")
    vacuum_result = try_query(replica_uri, "VACUUM (DISABLE_PAGE_SKIPPING) customers")
    assert_equal(
        "the replica's unfrozen rows on all-frozen pages, and a VACUUM of all pages after its promotion",
        (unfrozen_rows, vacuum_result),
        ([], "VACUUM"),
    )
    return "pg_check_frozen and VACUUM report nothing"


def assert_copied_sequences_continue(context, replace_server):
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    uris = {name: create_pg_database(uri, name) for name in ("set_logged", "start_with", "seed")}
    persistence = "UNLOGGED" if context.should_inject_fault else ""
    run_query(uris["set_logged"], f"CREATE {persistence} TABLE {SERIAL_TABLE}", format_insert(5))
    run_query(uris["set_logged"], "ALTER TABLE orders SET LOGGED")
    run_query(uris["start_with"], f"CREATE TABLE {SERIAL_TABLE}", format_insert(5))
    if context.should_inject_fault:
        run_query(uris["start_with"], "ALTER SEQUENCE orders_id_seq START WITH 1")
    run_query(uris.pop("seed"), f"CREATE TABLE {SERIAL_TABLE}", format_insert(5))
    strategy = "" if context.should_inject_fault else "STRATEGY file_copy"
    uris["from_template"] = create_pg_database(uri, "from_template", f"TEMPLATE seed {strategy}")
    # A checkpoint between the rewrite and the next nextval would make PostgreSQL log the sequence again.
    for name in ("from_template", "set_logged", "start_with"):
        run_query(uris[name], format_insert(10))
    run_query(uri, "CHECKPOINT")
    replace_server(cluster)
    results = {name: run_query(uris[name], "SELECT max(id), nextval('orders_id_seq') FROM orders")[0] for name in uris}
    repeated = {name: f"max(id)={last} nextval={value}" for name, (last, value) in results.items() if value <= last}
    assert_true(not repeated, f"nextval returned the value of a committed row: {repeated}")
    return f"(max(id), nextval)={results}"


@define_case(timeout_seconds=90)
def check_rewritten_sequence_continues_after_swap(context):
    """Trigger: ALTER TABLE SET LOGGED, ALTER SEQUENCE START WITH or CREATE DATABASE TEMPLATE copies a used sequence.

    Ten rows are then committed, and the server is swapped after a checkpoint. Control: the same rows and swap, without
    the two ALTER rewrites and with STRATEGY file_copy.
    """
    return assert_copied_sequences_continue(context, lambda cluster: cluster.require_command("swap", "shop/main"))


@define_case(timeout_seconds=90)
def check_rewritten_sequence_continues_after_crash(context):
    """Like check_rewritten_sequence_continues_after_swap, but the server is killed after the checkpoint."""
    return assert_copied_sequences_continue(context, lambda cluster: crash_server(cluster, "shop/main"))


@define_case(timeout_seconds=60)
def check_commit_timestamp_with_origin_survives_swap(context):
    """Trigger: a session commits after pg_replication_origin_session_setup, without an origin timestamp.

    Control: the session has no origin.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "track_commit_timestamp=on")
    run_query(uri, f"CREATE TABLE {SERIAL_TABLE}", "SELECT pg_replication_origin_create('loader')")
    setup = ["SELECT pg_replication_origin_session_setup('loader')"] if context.should_inject_fault else []
    run_query(uri, *setup, format_insert(1))
    query = "SELECT pg_xact_commit_timestamp(xmin)::text FROM orders"
    expected = run_query(uri, "CHECKPOINT", query)
    require_condition(expected[0][0], "the commit has no timestamp before the swap")
    cluster.require_command("swap", "shop/main")
    assert_equal("the commit timestamp after the swap", run_query(uri, query), expected)
    return f"timestamp={expected[0][0]}"


@define_case(timeout_seconds=90)
def check_brin_index_of_copied_database_finds_updated_rows(context):
    """Trigger: CREATE DATABASE TEMPLATE, with the default strategy, copies a BRIN index, and the server is swapped.

    Rows are then updated, and the table grows until the index needs its second range-map page. Control: STRATEGY
    file_copy.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    insert = "INSERT INTO events SELECT id, id, repeat('x', 500) FROM generate_series({}, {}) id"
    run_query(
        create_pg_database(uri, "seed"),
        "CREATE TABLE events (id int, amount int, padding text) WITH (fillfactor = 10, autovacuum_enabled = off)",
        insert.format(1, 1000),
        "CREATE INDEX ON events USING brin (amount) WITH (pages_per_range = 1)",
    )
    strategy = "" if context.should_inject_fault else "STRATEGY file_copy"
    copy_uri = create_pg_database(uri, "copy", f"TEMPLATE seed {strategy}")
    run_query(uri, "CHECKPOINT")
    cluster.require_command("swap", "shop/main")
    run_query(
        copy_uri,
        "UPDATE events SET amount = amount + 1000000 WHERE id <= 100",
        insert.format(1001, 1500),
        "VACUUM events",
    )
    query = "SELECT count(*) FROM events WHERE amount > 1000000"
    require_equal(
        "the sequential scan's row count", run_query(copy_uri, "SET enable_bitmapscan = off", query), [(100,)]
    )
    assert_equal("the BRIN scan's row count", run_query(copy_uri, "SET enable_seqscan = off", query), [(100,)])
    return "the BRIN scan found 100 of 100 rows"


class BaseBackup:
    """A pg_basebackup process whose tar stream is discarded."""

    def __init__(self, context, uri, *flags):
        self.error_file = context.enter_context(tempfile.TemporaryFile("w+"))  # noqa: SIM115
        command = [get_program_path("pg_basebackup"), "--dbname", uri, *BACKUP_FLAGS, *flags]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=self.error_file)
        context.callback(self.process.wait)
        context.callback(self.process.kill)

    def wait_for_error(self, timeout_seconds=90):
        """Return None after a success, and otherwise the error output."""
        exit_code = self.process.wait(timeout_seconds)
        self.error_file.seek(0)
        return format_text(self.error_file.read()) if exit_code else None


def list_open_paths(process_id):
    paths = []
    for entry in os.scandir(f"/proc/{process_id}/fd"):
        try:
            paths.append(os.readlink(entry.path))
        except FileNotFoundError:
            continue  # The process has closed the descriptor.
    return paths


def wait_for_open_file(connection, path_suffix, timeout_seconds=60):
    """Return once the base backup's WAL sender has a file open whose path ends with path_suffix."""
    rows = wait_until(lambda: run_statement(connection, "SELECT pid FROM pg_stat_progress_basebackup"), 30, 0.01)
    require_condition(rows, "no base backup has started after 30 s")
    is_open = wait_until(
        lambda: any(path.endswith(path_suffix) for path in list_open_paths(rows[0][0])), timeout_seconds, 0.001
    )
    require_condition(is_open, f"the base backup has not opened path_suffix={path_suffix}")


def assert_server_survived(uri, expected_state, backup_error):
    time.sleep(1)
    state = wait_until(lambda: isinstance(result := try_query(uri, SERVER_STATE_QUERY), list) and result, 30)
    assert_true(
        state == expected_state,
        f"the server restarted: (start time, unlogged row count) changed from {expected_state} to {state}; "
        f"pg_basebackup reported {backup_error}",
    )
    assert_equal("the error of pg_basebackup", backup_error, None)


@define_case(timeout_seconds=150)
def check_server_survives_drop_table_during_base_backup(context):
    """Trigger: DROP TABLE while pg_basebackup reads that table, which was loaded in the transaction that created it.

    The window is short, so the case makes up to five attempts. Control: the table is dropped after each backup.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    expected_state = run_query(uri, "CREATE UNLOGGED TABLE staging AS SELECT 1 AS id", SERVER_STATE_QUERY)
    connection = context.open_connection(uri)
    for _ in range(5):
        run_statement(
            connection,
            "BEGIN; CREATE TABLE report (id int, padding text) WITH (fillfactor = 10); "
            "INSERT INTO report SELECT id, repeat('x', 500) FROM generate_series(1, 30000) id; COMMIT",
        )
        ((path,),) = run_statement(connection, "SELECT pg_relation_filepath('report')")
        backup = BaseBackup(context, uri)
        wait_for_open_file(connection, path)
        if not context.should_inject_fault:
            backup.process.wait(90)
        time.sleep(0.03)
        try_query(uri, "DROP TABLE report")
        assert_server_survived(uri, expected_state, backup.wait_for_error())
    return "five backups succeeded on one server"


@define_case(timeout_seconds=150)
def check_server_survives_status_truncation_during_base_backup(context):
    """Trigger: VACUUM FREEZE removes a segment of pg_commit_ts that a throttled pg_basebackup is reading.

    Control: the VACUUM runs after the backup.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "track_commit_timestamp=on", "--set", "autovacuum=off")
    expected_state = run_query(uri, "CREATE UNLOGGED TABLE staging AS SELECT 1 AS id", SERVER_STATE_QUERY)
    # Each subtransaction takes an XID, and a segment holds the timestamps of 26,208 XIDs.
    run_query(
        uri,
        "CREATE TABLE orders (id int)",
        "DO $$ BEGIN FOR id IN 1..60000 LOOP BEGIN INSERT INTO orders VALUES (id); "
        "EXCEPTION WHEN division_by_zero THEN NULL; END; END LOOP; END $$",
        "ALTER DATABASE template0 ALLOW_CONNECTIONS on",
    )
    for name in ("template0", "template1"):
        run_query(uri, "VACUUM FREEZE", dbname=name)
    # Only pg_class keeps the oldest XID of the cluster back, so the last VACUUM is short.
    connection = context.open_connection(uri)
    names_query = (
        "SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE relkind = 'r' AND relname != 'pg_class'"
    )
    run_statement(connection, f"VACUUM FREEZE {run_statement(connection, names_query)[0][0]}")
    backup = BaseBackup(context, uri, "--max-rate=1M")
    wait_for_open_file(connection, "pg_commit_ts/0000", timeout_seconds=90)
    if not context.should_inject_fault:
        backup.process.wait(90)
    try_query(uri, "VACUUM FREEZE pg_class")
    assert_server_survived(uri, expected_state, backup.wait_for_error())
    return "the backup succeeded on one server"


@define_case(timeout_seconds=170)
def check_base_backup_succeeds_under_pgbench(context):
    """Trigger: pgbench's default script runs on a database larger than the cache, during up to 12 base backups.

    Control: pgbench runs its select-only script.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    pgbench = get_program_path("pgbench")
    subprocess.run([pgbench, "--initialize", "--scale=10", uri], check=True, capture_output=True)
    script = "tpcb-like" if context.should_inject_fault else "select-only"
    command = [pgbench, "--no-vacuum", "--client=8", "--time=160", f"--builtin={script}", uri]
    load = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    context.callback(load.wait)
    context.callback(load.kill)
    time.sleep(2)
    for index in range(12):
        error = BaseBackup(context, uri).wait_for_error()
        assert_true(error is None, f"backup {index + 1} failed: {error}")
    require_condition(load.poll() is None, f"pgbench exited with code={load.returncode}")
    return "12 backups succeeded"


@define_case(timeout_seconds=60)
def check_emptied_tablespace_can_be_dropped_after_restart(context):
    """Trigger: a dirty page of a table's free-space map is evicted while the table's DROP waits for the log servers.

    Two log servers pause for under a second to widen that window. Control: the eviction precedes the DROP.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    run_query(
        uri,
        "CREATE EXTENSION pg_buffercache",
        "CREATE TABLESPACE archive LOCATION ''",
        "CREATE TABLE orders (id int) TABLESPACE archive",
        "INSERT INTO orders SELECT generate_series(1, 10000)",
        "DELETE FROM orders WHERE id % 2 = 0",
        "VACUUM orders",
    )
    dropper, observer, evictor = (context.open_connection(uri) for _ in range(3))
    evict = (
        "SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache "
        "WHERE relforknumber = 1 AND reltablespace NOT IN (1663, 1664) AND relblocknumber = {}"
    )
    waiter_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    run_statement(evictor, evict.format(-1))
    run_statement(observer, waiter_query)
    # This loads the catalogs that the DROP needs, so that it reaches its commit within the pause.
    run_statement(dropper, "BEGIN; DROP TABLE orders; ROLLBACK")
    if not context.should_inject_fault:
        run_statement(evictor, evict.format("relblocknumber"))
    log_servers = cluster.list_processes(*cluster.list_nodes("log-server")[:2])
    send_signal(log_servers, signal.SIGSTOP)
    try:
        drop = start_thread(run_statement, dropper, "DROP TABLE orders")
        require_condition(wait_until(lambda: run_statement(observer, waiter_query), 1, 0.01), "the DROP did not wait")
        eviction = start_thread(run_statement, evictor, evict.format("relblocknumber"))
        time.sleep(0.2)
    finally:
        send_signal(log_servers, signal.SIGCONT)
    drop.result(20)
    eviction.result(20)
    run_query(uri, "CHECKPOINT")
    crash_server(cluster, "shop/main")
    result = try_query(uri, "DROP TABLESPACE archive")
    assert_true(result == "DROP TABLESPACE", f"the tablespace has no relation, but its DROP returned {result}")
    return result


@define_case(timeout_seconds=90)
def check_sequence_used_by_rewriting_transaction_continues_after_crash(context):
    """Trigger: a transaction rewrites a used sequence and takes values from it, with and without two-phase commit.

    Control: no rewrite.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    endings = {"plain": ["COMMIT"], "two_phase": ["PREPARE TRANSACTION 'rewrite'", "COMMIT PREPARED 'rewrite'"]}
    for name, ending in endings.items():
        rewrite = [f"ALTER SEQUENCE {name} START WITH 1"] if context.should_inject_fault else []
        take_five = f"SELECT nextval('{name}') FROM generate_series(1, 5)"
        run_query(uri, f"CREATE SEQUENCE {name}", take_five, "BEGIN", *rewrite, take_five, *ending, take_five)
    crash_server(cluster, "shop/main")
    next_values = {name: run_query(uri, f"SELECT nextval('{name}')")[0][0] for name in endings}
    assert_equal("next values up to 15", {name: value for name, value in next_values.items() if value <= 15}, {})


def assert_orders_survive(cluster, uri, expected_rows):
    """Assert that a restore of shop/main to now, and shop/main after a crash of its server, return expected_rows."""
    query = "SELECT id FROM orders ORDER BY id"
    restore = cluster.run_command("restore", "shop/main", "--at", "now", "--name", "restored", timeout_seconds=20)
    restored_rows = try_query(cluster.get_uri("shop/restored"), query) if restore.exit_code == 0 else str(restore)
    kill_processes(cluster.list_server_processes(cluster.get_compute("shop/main")))
    time.sleep(1)
    main_rows = try_query(uri, query, timeout_seconds=70)
    assert_equal("rows of main after a crash", main_rows, expected_rows)
    assert_equal("rows of the restored branch", restored_rows, expected_rows)


@define_case(timeout_seconds=240)
def check_server_starts_after_vacuum_full_with_inactive_slot(context):
    """Trigger: VACUUM FULL of a catalog while an inactive logical slot retains dead rows of dropped temporary tables.

    The rewrite mappings exceed 64 MB, and are part of the start state. Control: the same statements without the slot.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "wal_level=logical", cache_size="256MB")
    connection = context.open_connection(uri)
    run_statement(connection, "CREATE TABLE orders AS SELECT 1 AS id")
    if context.should_inject_fault:
        run_statement(connection, "SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')")
    columns = ", ".join(f"column_{index} int" for index in range(500))
    for _ in range(500):
        run_statement(connection, f"CREATE TEMPORARY TABLE report ({columns})")
        run_statement(connection, "DROP TABLE report")
    for _ in range(4):
        try_statement(connection, "VACUUM FULL pg_attribute")
    run_statement(connection, "INSERT INTO orders VALUES (2)")
    [(mapping_bytes,)] = run_statement(connection, "SELECT coalesce(sum(size), 0) FROM pg_ls_logicalmapdir()")
    assert_orders_survive(cluster, uri, [(1,), (2,)])
    return f"mapping_bytes={mapping_bytes}"


@define_case(timeout_seconds=300)
def check_server_starts_with_large_prepared_transaction(context):
    """Trigger: PREPARE TRANSACTION of a migration whose two-phase state exceeds 64 MB. A refusal is correct too.

    Control: the same transaction ends with COMMIT.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", cache_size="256MB")
    connection = context.open_connection(uri)
    run_statement(connection, "CREATE TABLE orders AS SELECT 1 AS id")
    columns = ", ".join(f"column_{index} int" for index in range(1500))
    run_statement(connection, "BEGIN")
    for index in range(1450):
        run_statement(connection, f"CREATE TABLE table_{index} ({columns})")
    try_statement(connection, "PREPARE TRANSACTION 'migration'" if context.should_inject_fault else "COMMIT")
    run_query(uri, "INSERT INTO orders VALUES (2)")
    assert_orders_survive(cluster, uri, [(1,), (2,)])


@define_case(timeout_seconds=180)
def check_restore_before_drop_database_after_shard_split(context):
    """Trigger: a DROP DATABASE runs beside other commits, the shards split, and a restore targets the time before it.

    Control: the shards do not split.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--shards", 2)
    run_query(uri, "CREATE DATABASE sales")
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id", dbname="sales")
    run_query(uri, "CREATE TABLE events (id int)")
    clients = context.start_clients(uri, [lambda connection: connection.execute("INSERT INTO events VALUES (1)")] * 4)
    time.sleep(0.5)
    run_query(uri, "DROP DATABASE sales")
    clients.stop_threads()
    transactions = cluster.require_command("history", "shop/main")["transactions"]
    [drop_xid] = [entry["xid"] for entry in transactions if "DROP" in str(entry["changes"]).upper()]
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--shards", 4)
    restore = cluster.run_command(
        "restore", "shop/main", "--before-xid", drop_xid, "--name", "restored", timeout_seconds=70
    )
    rows = try_query(cluster.get_uri("shop/restored"), "SELECT id FROM orders", dbname="sales", timeout_seconds=20)
    assert_true(restore.exit_code == 0 and rows == [(1,)], f"restore: {restore}; rows={rows!r} expected=[(1,)]")


@define_case(timeout_seconds=180)
def check_server_restarts_after_cancelled_drop_database_and_shard_split(context):
    """Trigger: a DROP DATABASE is cancelled after it has marked its database as invalid. Later the shards split.

    The server of main must start again after a crash. Control: the shards do not split.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--shards", 2)
    run_query(uri, "CREATE DATABASE scratch", "CREATE TABLE orders AS SELECT 1 AS id")
    cancel_drop_database(cluster, "shop/main", "scratch")
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--shards", 4)
    run_query(uri, "INSERT INTO orders VALUES (2)")
    assert_orders_survive(cluster, uri, [(1,), (2,)])


def start_tenant(context):
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    run_query(uri, "CREATE TABLESPACE archive LOCATION ''", "CREATE DATABASE tenant")
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id", dbname="tenant")
    return cluster, uri


def assert_tenant_moves(uri, tablespace):
    assert_equal(f"the move to {tablespace}", try_query(uri, MOVE_SQL.format(tablespace)), "ALTER DATABASE")
    assert_equal("rows of the moved database", try_query(uri, "SELECT id FROM orders", dbname="tenant"), [(1,)])


@define_case(timeout_seconds=120)
def check_database_move_can_be_repeated_after_crash(context):
    """Trigger: the server crashes inside ALTER DATABASE SET TABLESPACE, after its copy. Control: no first attempt."""
    cluster, uri = start_tenant(context)
    if context.should_inject_fault:
        blocker = context.open_connection(uri)
        run_statement(blocker, "BEGIN")
        run_statement(blocker, "SELECT FROM pg_database WHERE datname = 'tenant' FOR UPDATE")
        start_thread(try_statement, context.open_connection(uri), MOVE_SQL.format("archive"))
        waiter_query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'transactionid'"
        require_condition(wait_until(lambda: run_query(uri, waiter_query), 60), "the move did not wait for the row")
    run_query(uri, "CREATE TABLE unrelated ()")
    kill_server_processes(cluster, "shop/main")
    assert_equal("rows after the crash", try_query(uri, "SELECT id FROM orders", dbname="tenant"), [(1,)])
    assert_tenant_moves(uri, "archive")
    cluster.require_command("swap", "shop/main")
    assert_tenant_moves(uri, "pg_default")


@define_case(timeout_seconds=120)
def check_moved_database_can_move_back_after_restore(context):
    """Trigger: a move's commit is the last one before a restore's target. Control: another commit follows it."""
    cluster, uri = start_tenant(context)
    run_query(uri, MOVE_SQL.format("archive"))
    if not context.should_inject_fault:
        run_query(uri, "CREATE TABLE unrelated ()")
    cluster.require_command("restore", "shop/main", "--at", "now", "--name", "restored")
    assert_tenant_moves(cluster.get_uri("shop/restored"), "pg_default")
