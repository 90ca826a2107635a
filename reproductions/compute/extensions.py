"""The known gaps in the pause of scheduled jobs, and the check of the libraries that a branch uses."""

import os
import shutil
import socket
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from reproductions.harness import (
    assert_equal,
    define_case,
    open_connection,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.databases import (
    CLUSTER_FLAGS,
    create_pg_database,
    wait_for_query,
)
from reproductions.support.extensions import compile_job_worker
from reproductions.support.stock import create_shared_directory

CREATE_EMAILS = "CREATE EXTENSION citext; CREATE TABLE emails AS SELECT 'a'::citext address"
COUNT_EMAILS = "SELECT count(*) FROM emails WHERE address = 'A'"
INSERT_RUN = "INSERT INTO runs DEFAULT VALUES"


def get_pinned_directory():
    return Path(os.environ["POSTGRES_BIN_DIR"]).parent


def copy_installation(context, omitted_library):
    """Return a copy of the pinned installation without lib/omitted_library.so."""
    directory, pinned = create_shared_directory(context), get_pinned_directory()
    subprocess.run(["cp", "-rs", pinned / "lib", pinned / "share", directory], check=True)
    (directory / "bin").mkdir()
    for name in ("postgres", "initdb", "pg_config"):
        program = Path(shutil.copy(pinned / "bin" / name, directory / "bin"))
        content, offset = bytearray(program.read_bytes()), 0
        while offset := content.find(b"\0" + bytes(pinned), offset) + 1:
            path = bytes(directory) + content[offset + len(bytes(pinned)) : content.index(0, offset) + 1]
            content[offset : offset + len(path)] = path
        program.write_bytes(content)
    (directory / "lib" / f"{omitted_library}.so").unlink()
    return directory


def start_shop(context, *flags):
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    return cluster, cluster.create_database("shop", *flags)


@define_case(timeout_seconds=200)
def check_swap_checks_library_of_prepared_transaction(context):
    """Trigger: COMMIT PREPARED follows the swap. Control: it precedes the swap."""
    cluster, uri = start_shop(context, "--set=max_prepared_transactions=2")
    run_query(uri, "BEGIN", CREATE_EMAILS, "PREPARE TRANSACTION 'migration'")
    if not context.should_inject_fault:
        run_query(uri, "COMMIT PREPARED 'migration'")
    result = cluster.run_command("swap", "shop", "--postgres", copy_installation(context, "citext"), "--timeout=30s")
    if context.should_inject_fault:
        run_query(uri, "COMMIT PREPARED 'migration'")
    assert_equal(f"row count after the swap gave {result}", try_query(uri, COUNT_EMAILS), [(1,)])
    return str(result)


@define_case(timeout_seconds=200)
def check_swap_checks_stopped_branch_after_parent_dropped_library(context):
    """Trigger: the parent drops the extension after the fork. Control: it keeps it."""
    cluster, uri = start_shop(context)
    run_query(uri, CREATE_EMAILS)
    cluster.require_command("branch", "create", "shop/before-migration")
    if context.should_inject_fault:
        run_query(uri, "DROP EXTENSION citext CASCADE")
    arguments = ("swap", "--all", "--postgres", copy_installation(context, "citext"))
    result = cluster.run_command(*arguments)
    if context.should_inject_fault and result.exit_code:
        # The parent's record follows its DDL with a delay.
        wait_until(lambda: cluster.run_command(*arguments).exit_code == 0, 60, 1)
    rows = try_query(cluster.get_uri("shop/before-migration"), COUNT_EMAILS)
    assert_equal(f"row count after swap --all gave {result}", rows, [(1,)])
    return str(result)


def start_with_job_worker(context, *flags):
    library = compile_job_worker(context)
    cluster, uri = start_shop(context, f"--set=shared_preload_libraries={library}", *flags)
    run_query(
        uri,
        "CREATE TABLE runs (id serial)",
        f"CREATE FUNCTION run_in_worker(text) RETURNS void LANGUAGE c AS '{library}'",
    )
    return cluster, uri


def configure_job(uri, **settings):
    statements = [f"ALTER SYSTEM SET job_worker.{name} = $value${value}$value$" for name, value in settings.items()]
    run_query(uri, *statements, "SELECT pg_reload_conf()")


def set_jobs(cluster, state):
    cluster.require_command("branch", "update", "shop/main", "--scheduled-jobs", state)


def count_runs(uri):
    return wait_for_query(uri, "SELECT count(*) FROM runs", 60)[0][0]


def wait_for_lock_waiter(uri):
    has_waiter = wait_until(lambda: run_query(uri, "SELECT 1 FROM pg_locks WHERE NOT granted"), 20)
    require_condition(has_waiter, "no process waits for a lock")


def run_job_across_pause(context, cluster, uri, mode, statement, is_paused=True):
    """statement waits for the advisory lock 1, which is released after `off` has returned."""
    locker = context.open_connection(uri)
    run_statement(locker, "SELECT pg_advisory_lock(1)")
    configure_job(uri, mode=mode, statement=statement)
    if is_paused:
        set_jobs(cluster, "on")
        wait_for_lock_waiter(uri)
        set_jobs(cluster, "off")
        assert_equal("lock waiters after off", run_query(uri, "SELECT pid FROM pg_locks WHERE NOT granted"), [])
    run_statement(locker, "SELECT pg_advisory_unlock(1)")
    time.sleep(2)


@define_case(timeout_seconds=200)
def check_worker_launched_during_pause_does_not_run_after_correction(context):
    """Trigger: the open transaction of a job's connection deletes through a worker. Control: it deletes directly."""
    cluster, uri = start_with_job_worker(context)
    run_query(uri, INSERT_RUN)
    deletion = "SELECT run_in_worker('DELETE FROM runs')" if context.should_inject_fault else "DELETE FROM runs"
    run_job_across_pause(context, cluster, uri, "libpq", f"SELECT pg_advisory_xact_lock(1); {deletion}")
    configure_job(uri, statement="")
    set_jobs(cluster, "on")
    time.sleep(3)
    assert_equal("row count", count_runs(uri), 1)


@define_case(timeout_seconds=200)
def check_paused_job_commits_nothing_through_gateway(context):
    """Trigger: the job's dblink uses the branch's URI. Control: it uses direct_uri."""
    cluster, uri = start_with_job_worker(context)
    run_query(uri, INSERT_RUN, "CREATE EXTENSION dblink")
    job_uri = uri if context.should_inject_fault else cluster.get_compute("shop")["direct_uri"]
    statement = f"SELECT pg_advisory_xact_lock(1); SELECT dblink_exec('{job_uri}', 'DELETE FROM runs')"
    run_job_across_pause(context, cluster, uri, "spi", statement)
    assert_equal("row count", count_runs(uri), 1)


def start_load_balancer(context, uri, observe_data=lambda _: None):
    """Return uri with the port of a TCP proxy, which hides its clients' addresses from the gateway.

    It calls observe_data before it forwards any bytes.
    """
    listener, gateway = context.enter_context(socket.create_server(("127.0.0.1", 0))), urlsplit(uri)

    def copy_bytes(source, destination):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                observe_data(data)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection((gateway.hostname, gateway.port))
            start_thread(copy_bytes, client, server)
            start_thread(copy_bytes, server, client)

    start_thread(accept_connections)
    return uri.replace(f":{gateway.port}/", f":{listener.getsockname()[1]}/")


@define_case(timeout_seconds=200)
def check_statement_sent_to_gateway_does_not_commit_after_pause(context):
    """Trigger: `off` returns while the statement of a job's connection waits. Control: jobs stay on, and it commits."""
    cluster, uri = start_with_job_worker(context)
    run_query(uri, "CREATE EXTENSION dblink")
    locker = context.open_connection(uri)
    list_waiters = "SELECT pid FROM pg_locks WHERE NOT granted"
    for job_uri in (uri, start_load_balancer(context, uri)):
        run_query(uri, "DELETE FROM runs", INSERT_RUN)
        run_statement(locker, "BEGIN; SELECT FROM runs FOR UPDATE")
        configure_job(uri, interval="1h", statement=f"SELECT dblink_exec('{job_uri}', 'DELETE FROM runs')")
        set_jobs(cluster, "on")
        wait_for_lock_waiter(uri)
        find_backend = f"SELECT FROM pg_stat_activity WHERE pid = {run_query(uri, list_waiters)[0][0]}"
        if context.should_inject_fault:
            set_jobs(cluster, "off")
            if job_uri == uri:
                assert_equal("lock waiters after off", run_query(uri, list_waiters), [])
        configure_job(uri, statement="")
        run_statement(locker, "COMMIT")
        has_exited = wait_until(lambda query=f"SELECT EXISTS ({find_backend})": not run_query(uri, query)[0][0], 20)
        require_condition(has_exited, "the backend of the job's connection is still running")
        assert_equal(f"row count with port {urlsplit(job_uri).port}", count_runs(uri), int(context.should_inject_fault))


@define_case(timeout_seconds=200)
def check_statement_of_disconnected_job_does_not_commit_after_pause(context):
    """A job sends a statement and Terminate through a proxy. Trigger: `off` returns while it waits. Control: no pause."""
    cluster, uri = start_with_job_worker(context)
    run_query(uri, "CREATE EXTENSION dblink", INSERT_RUN)
    locker = context.open_connection(uri)
    run_statement(locker, "BEGIN; SELECT FROM runs FOR UPDATE")
    statement = (
        f"SELECT dblink_connect('job', '{start_load_balancer(context, uri)}'); "
        "SELECT dblink_send_query('job', 'DELETE FROM runs'); SELECT dblink_disconnect('job')"
    )
    configure_job(uri, interval="1h", statement=statement)
    set_jobs(cluster, "on")
    wait_for_lock_waiter(uri)
    if context.should_inject_fault:
        set_jobs(cluster, "off")
    run_statement(locker, "COMMIT")
    list_backends = "SELECT pid FROM pg_stat_activity WHERE query = 'DELETE FROM runs'"
    require_condition(wait_until(lambda: not run_query(uri, list_backends), 20), "the job's backend is still running")
    assert_equal("row count", count_runs(uri), int(context.should_inject_fault))


@define_case(timeout_seconds=200)
def check_request_that_proxy_delivers_after_pause_does_not_commit(context):
    """A proxy delays a job's statement, and its disconnection by a further 2 s.

    Trigger: the statement arrives after `off` has returned. Control: it arrives before, and waits for a lock.
    """
    cluster, uri = start_with_job_worker(context)
    run_query(uri, "CREATE EXTENSION dblink", INSERT_RUN)
    is_received, is_released = threading.Event(), threading.Event()

    def delay_deletion(data):
        if b"DELETE" in data and context.should_inject_fault:
            is_received.set()
            is_released.wait(60)
        elif is_released.is_set():
            time.sleep(2)

    locker = context.open_connection(uri)
    run_statement(locker, "BEGIN; SELECT FROM runs FOR UPDATE")
    job_uri = start_load_balancer(context, uri, delay_deletion)
    configure_job(uri, interval="1h", statement=f"SELECT dblink_exec('{job_uri}', 'DELETE FROM runs')")
    set_jobs(cluster, "on")
    if context.should_inject_fault:
        require_condition(is_received.wait(30), "the job sent no statement")
    else:
        wait_for_lock_waiter(uri)
    set_jobs(cluster, "off")
    run_statement(locker, "COMMIT")
    is_released.set()
    wait_until(lambda: count_runs(uri) == 0, 5)
    assert_equal("row count", count_runs(uri), 1)


@define_case(timeout_seconds=200)
def check_nested_statement_behind_proxy_does_not_commit_after_pause(context):
    """A job's connection deletes through a second one, and `off` returns meanwhile.

    Trigger: the first connection passes a proxy. Control: it does not.
    """
    cluster, uri = start_with_job_worker(context)
    run_query(uri, "CREATE EXTENSION dblink", INSERT_RUN)
    locker = context.open_connection(uri)
    run_statement(locker, "BEGIN; SELECT FROM runs FOR UPDATE")
    job_uri = start_load_balancer(context, uri) if context.should_inject_fault else uri
    nested_statement = f"DO $do$BEGIN PERFORM dblink_exec('{uri}', 'DELETE FROM runs'); END$do$"
    configure_job(uri, interval="1h", statement=f"SELECT dblink_exec('{job_uri}', $sql${nested_statement}$sql$)")
    set_jobs(cluster, "on")
    wait_for_lock_waiter(uri)
    set_jobs(cluster, "off")
    run_statement(locker, "COMMIT")
    list_backends = "SELECT pid FROM pg_stat_activity WHERE query = 'DELETE FROM runs'"
    require_condition(wait_until(lambda: not run_query(uri, list_backends), 20), "the job's backend is still running")
    assert_equal("row count", count_runs(uri), 1)


@define_case(timeout_seconds=200)
def check_forced_swap_checks_databases_beside_unreadable_one(context):
    """Trigger: a prepared transaction locks a catalog of another database. Control: no lock."""
    cluster, uri = start_shop(context, "--set=max_prepared_transactions=2")
    other_uri = create_pg_database(uri, "other")
    if context.should_inject_fault:
        run_query(other_uri, "BEGIN; LOCK pg_depend", "PREPARE TRANSACTION 'maintenance'")
    run_query(uri, CREATE_EMAILS)
    result = cluster.run_command("swap", "shop", "--postgres", copy_installation(context, "citext"), "--force")
    assert_equal(f"row count after the swap gave {result}: {result.value}", try_query(uri, COUNT_EMAILS), [(1,)])
    return str(result)


@define_case(timeout_seconds=200)
def check_swap_keeps_statement_statistics(context):
    """Trigger: a swap follows each round of statements. Control: one server runs them all."""
    cluster, uri = start_shop(context, "--set=shared_preload_libraries=pg_stat_statements")
    run_query(uri, "CREATE EXTENSION pg_stat_statements", "CREATE TABLE runs (id serial)")
    # Its text fills more than one chunk of the copy.
    long_statement = f"DELETE /* {'x' * 1_500_000} */ FROM runs"
    list_counts = (
        "SELECT length(query), calls FROM pg_stat_statements WHERE query ~ '^(INSERT|DELETE).* runs' ORDER BY 1"
    )
    for count in (1, 2):
        run_query(uri, INSERT_RUN, long_statement)
        if context.should_inject_fault:
            with open_connection(uri) as blocker:
                run_statement(blocker, "BEGIN; SELECT pg_current_xact_id()")
                assert_equal("exit code", cluster.run_command("swap", "shop", "--timeout=2s").exit_code, 3)
            cluster.require_command("swap", "shop")
        expected = [(len(INSERT_RUN), count), (len(long_statement), count)]
        assert_equal("text lengths and call counts", run_query(uri, list_counts), expected)
    cluster.require_command("branch", "create", "shop/test")
    assert_equal("statements of a child branch", run_query(cluster.get_uri("shop/test"), list_counts), [])
