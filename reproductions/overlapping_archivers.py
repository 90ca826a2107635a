"""Faults while an archive_command that encrypts to a temporary name is running (REP7, REP8, WR5)."""

import signal
import time

from .harness import (
    assert_equal,
    define_case,
    is_running,
    kill_processes,
    require_condition,
    send_signal,
    try_query,
    wait_until,
)
from .operators_support import StockServer, create_shared_directory, wait_for_archive
from .replaced_archivers import CIPHER, COUNT_ORDERS, build_slow_reader, create_database, stall_command


def recover_after_fault(context, inject_fault):
    """Call inject_fault(cluster, compute) while the command is stalled, and assert that the archive has every row."""
    directory = create_shared_directory(context)
    target = f"{directory}/%f"
    cluster, uri = create_database(
        context,
        f"if test -f {target}; then {CIPHER} -d -in {target} | cmp - %p; "
        f"else {build_slow_reader(directory)} | {CIPHER} > {target}.tmp && mv {target}.tmp {target}; fi",
    )
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    name, compute = stall_command(uri, directory), cluster.get_compute("shop")
    processes = cluster.list_server_processes(compute)
    context.callback(kill_processes, processes)
    inject_fault(cluster, compute)
    # The file appears here only if the new server runs the command beside the first one.
    wait_until((directory / name).exists, 12)
    (directory / "resume").touch()
    require_condition(wait_for_archive(uri, directory, 60), "archiving has stopped")
    commands = [process for process in processes if is_running(process) and process.name() == "openssl"]
    require_condition(wait_until(lambda: not any(map(is_running, commands)), 30), "the first command has not ended")
    failed_count = try_query(uri, "SELECT failed_count FROM pg_stat_archiver")
    backup.recover_from_archive(directory, restore_command=f"test -f {target} && {CIPHER} -d -in {target} -out %p")
    assert_equal(f"recovered rows ({failed_count=})", try_query(backup.uri, COUNT_ORDERS), [(50000,)])


def pause_processes(processes, duration_seconds):
    send_signal(processes, signal.SIGSTOP)
    try:
        time.sleep(duration_seconds)
    finally:
        send_signal(processes, signal.SIGCONT)


@define_case(timeout_seconds=200)
def check_crash_of_postmaster_during_archive_command_keeps_archive_valid(context):
    """Trigger: SIGKILL of the postmaster alone. Control: its descendants are killed with it."""

    def kill_postmaster(cluster, compute):
        processes = cluster.list_server_processes(compute)
        kill_processes(processes[:1] if context.should_inject_fault else processes)
        cluster.wait_for_compute("shop", compute["pid"])

    recover_after_fault(context, kill_postmaster)


@define_case(timeout_seconds=200)
def check_pause_of_replaced_host_keeps_archive_valid(context):
    """Trigger: the replaced server's host pauses for 10 s after a swap, while its command runs. Control: no pause."""

    def pause_host(cluster, compute):
        cluster.require_command("swap", "shop")
        require_condition(cluster.get_compute("shop")["node"] != compute["node"], "the swap kept the host")
        if context.should_inject_fault:
            pause_processes(cluster.list_processes(compute["node"]), 10)

    recover_after_fault(context, pause_host)
