"""Work that cannot move to another server: a swap waits for it, or lists it as ended."""

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.extensions import compile_job_worker
from reproductions.support.sessions import find_spare_backend

INSERT_STEP = "INSERT INTO steps DEFAULT VALUES"


def start_shop(context, *settings):
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
    uri = cluster.create_database("shop", *[f"--set={setting}" for setting in settings])
    run_query(uri, "CREATE TABLE steps ()", "CREATE TABLE barrier ()")
    return cluster, uri


def start_job(context, mode, statement):
    library = compile_job_worker(context)
    cluster, uri = start_shop(
        context, f"shared_preload_libraries={library}", f"job_worker.mode={mode}", "job_worker.interval=1ms"
    )
    cluster.require_command("database", "update", "shop", "--set", f"job_worker.statement={statement}")
    require_condition(wait_until(lambda: run_query(uri, "SELECT 1 FROM steps"), 60), "the job has not run")
    return cluster, uri


def assert_swap_names(cluster, expected_text):
    swap = cluster.run_command("swap", "shop", "--timeout", "15s")
    assert_equal(f"exit code of {swap}", swap.exit_code, REFUSED_EXIT_CODE)
    assert_true(expected_text in swap.error["message"], f"{swap.error} lacks {expected_text!r}")


def assert_listed(summary, field, *expected_names):
    names = sorted(item.split('application "')[1].split('"')[0] for item in summary[field])
    assert_equal(f"applications in {field} of {summary}", names, sorted(expected_names))


def run_swaps_beside_blocked_job(context, mode):
    """Trigger: the job has written, and waits for a lock of a direct connection. Control: it does not wait."""
    cluster, uri = start_job(context, mode, f"{INSERT_STEP}; LOCK barrier IN SHARE MODE")
    if not context.should_inject_fault:
        return assert_listed(cluster.require_command("swap", "shop")["swap"], "ended_connections")
    locker = context.open_connection(cluster.get_compute("shop")["direct_uri"])
    run_statement(locker, "BEGIN; LOCK barrier IN EXCLUSIVE MODE")
    query = "SELECT pid, backend_xid::text FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    [(pid, xid)] = wait_until(lambda: run_query(uri, query), 30)
    assert_swap_names(cluster, f"pid {pid} ")
    assert_equal(
        "status of the job's transaction", run_query(uri, f"SELECT pg_xact_status('{xid}')"), [("in progress",)]
    )
    ended = cluster.require_command("swap", "shop", "--force")["swap"]["ended_connections"]
    assert_true(len(ended) == 1 and f"pid {pid} " in ended[0] and "job_worker" in ended[0], f"{ended=}")


@define_case(timeout_seconds=180)
def check_swap_waits_for_transaction_of_background_worker(context):
    run_swaps_beside_blocked_job(context, "spi")


@define_case(timeout_seconds=180)
def check_swap_waits_for_local_connection_of_background_worker(context):
    run_swaps_beside_blocked_job(context, "libpq")


@define_case(timeout_seconds=180)
def check_swap_switches_between_consecutive_jobs(context):
    """Each job takes a value of an unlogged sequence, so one that is aborted leaves a gap.

    Trigger: the worker's transactions take 0.7 s, and are 1 ms apart. Control: they do not sleep.
    """
    cluster, uri = start_job(context, "spi", f"{INSERT_STEP}; SELECT pg_sleep({0.7 * context.should_inject_fault})")
    run_query(uri, "CREATE UNLOGGED SEQUENCE ids", "ALTER TABLE steps ADD id int DEFAULT nextval('ids')")
    for _ in range(3):
        swap = cluster.run_command("swap", "shop", "--timeout", "40s")
        assert_equal(f"exit code of {swap}", swap.exit_code, 0)
        assert_listed(swap.value["swap"], "ended_connections")
        [(last_id,)] = run_query(uri, "SELECT last_value FROM ids")
        query = f"SELECT id FROM steps WHERE id > {last_id}"
        assert_true(wait_until(lambda query=query: run_query(uri, query), 30), "the job does not run on the new server")
    assert_equal("aborted jobs", run_query(uri, "SELECT max(id) - count(*) FROM steps"), [(0,)])


def start_migration(context, uri):
    """Return Clients with one connection that writes every 0.5 s under a session advisory lock."""
    connection = context.open_connection(uri, application_name="migration")
    run_statement(connection, "SELECT pg_advisory_lock(1)" if context.should_inject_fault else "SELECT 1")
    return connection, context.start_clients(uri, [lambda _: run_statement(connection, INSERT_STEP)], think_seconds=0.5)


@define_case(timeout_seconds=180)
def check_swap_waits_for_migration_with_advisory_lock(context):
    """Trigger: a connection keeps writing under an advisory lock, and later only reads. Control: it has no lock."""
    cluster, uri = start_shop(context)
    connection, writer = start_migration(context, uri)
    if context.should_inject_fault:
        assert_swap_names(cluster, '"migration"')
    writer.stop_threads()
    assert_equal("errors of the migration", writer.failures, [])
    context.start_clients(uri, [lambda _: try_statement(connection, "SELECT 1")], think_seconds=0.2)
    swap = cluster.run_command("swap", "shop", "--timeout", "100s")
    assert_equal(f"exit code of {swap}", swap.exit_code, 0)
    assert_listed(swap.value["swap"], "ended_connections", *["migration"] * context.should_inject_fault)


@define_case(timeout_seconds=180)
def check_drain_lists_what_its_swaps_end(context):
    """Trigger: a migration and a transaction block the drain, until `swap --force` continues its swap.

    Control: nothing blocks it.
    """
    cluster, uri = start_shop(context)
    compute = cluster.get_compute("shop")
    context.open_connection(compute["direct_uri"], application_name="exporter")
    run_statement(context.open_connection(uri, application_name="pooled"), "CREATE TEMP TABLE scratch ()")
    run_statement(context.open_connection(uri), "LISTEN events")
    start_migration(context, uri)
    if context.should_inject_fault:
        run_statement(context.open_connection(uri, application_name="writer"), f"BEGIN; {INSERT_STEP}")
    drain = start_thread(cluster.run_command, "node", "drain", compute["node"])
    if context.should_inject_fault:
        has_begun = wait_until(lambda: cluster.require_command("branch", "show", "shop").get("swap_progress"), 60)
        require_condition(has_begun, "the drain has started no swap")
        summary = cluster.require_command("swap", "shop", "--force")["swap"]
        assert_listed(summary, "rolled_back_transactions", "writer")
    assert_equal(f"exit code of {drain.result()}", drain.result().exit_code, 0)
    summary = drain.result().value["swaps"]["shop/main"]
    assert_listed(summary, "ended_connections", "pooled", *["migration"] * context.should_inject_fault)
    assert_listed(summary, "ended_processes", "exporter")
    assert_listed(summary, "rolled_back_transactions", *["writer"] * context.should_inject_fault)


@define_case(timeout_seconds=120)
def check_swap_waits_for_write_in_transaction_that_takes_advisory_lock(context):
    """Trigger: the lock and the write are in one transaction. Control: they are in two."""
    cluster, uri = start_shop(context)
    connection, statements = context.open_connection(uri), ["SELECT pg_advisory_lock(1)", INSERT_STEP]
    for statement in ["BEGIN", *statements, "COMMIT"] if context.should_inject_fault else statements:
        run_statement(connection, statement)
    swap = cluster.run_command("swap", "shop", "--timeout", "6s")
    assert_equal(f"second step after {swap}", try_statement(connection, INSERT_STEP), "INSERT 0 1")


@define_case(timeout_seconds=120)
def check_swap_waits_for_two_phase_writer_with_advisory_lock(context):
    """Trigger: the writer commits with PREPARE TRANSACTION. Control: with COMMIT."""
    cluster, uri = start_shop(context, "max_prepared_transactions=10")
    endings = ["PREPARE TRANSACTION 'step'", "COMMIT PREPARED 'step'"] if context.should_inject_fault else ["COMMIT"]
    statements = ["SELECT pg_advisory_lock(1)", "BEGIN", INSERT_STEP, *endings]
    clients = context.start_clients(
        uri, [lambda connection: [run_statement(connection, text) for text in statements]], 0.1
    )
    swap = cluster.run_command("swap", "shop", "--timeout", "10s")
    assert_equal(f"exit code with summary={swap.value.get('swap')}", swap.exit_code, REFUSED_EXIT_CODE)
    assert_equal("errors of the writer", clients.failures, [])


@define_case(timeout_seconds=150)
def check_swap_lists_connection_whose_role_is_revoked_during_drain(context):
    """Trigger: SET ROLE and its REVOKE follow the preparation of the backend. Control: they precede the swap."""
    cluster, uri = start_shop(context)
    run_query(uri, "CREATE ROLE manager; CREATE ROLE clerk LOGIN PASSWORD 'secret' IN ROLE manager")
    connection, writer = context.open_connection(uri, user="clerk", password="secret"), context.open_connection(uri)
    agents = [cluster.list_processes(name)[0] for name in cluster.list_nodes("compute-agent")]
    old_pid = cluster.get_compute("shop")["pid"]

    def revoke_role():
        run_statement(connection, "SET ROLE manager")
        run_query(uri, "REVOKE manager FROM clerk")

    if not context.should_inject_fault:
        revoke_role()
    run_statement(writer, f"BEGIN; {INSERT_STEP}")
    swap = start_thread(cluster.require_command, "swap", "shop")
    if context.should_inject_fault:
        require_condition(wait_until(lambda: find_spare_backend(agents, old_pid, "clerk"), 60), "no spare backend")
        revoke_role()
    run_statement(writer, "COMMIT")
    ended, result = swap.result()["swap"]["ended_connections"], try_statement(connection, "SELECT 1")
    assert_true(result == [(1,)] or ended, f"{result=} {ended=}")


@define_case(timeout_seconds=180)
def check_longest_wait_includes_new_connections(context):
    """Trigger: each request has a new connection. Control: the connections are persistent."""
    cluster, uri = start_shop(context)

    def insert_step(connection):
        return run_query(uri, INSERT_STEP) if context.should_inject_fault else run_statement(connection, INSERT_STEP)

    context.start_clients(uri, [insert_step] * 2, 0.001)
    for _ in range(8):
        summary = cluster.require_command("swap", "shop")["swap"]
        assert_true(summary["longest_wait_micros"] > 0, f"{summary=}")
