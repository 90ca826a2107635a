"""Faults while an archive_command that encrypts to a temporary name is running (REP7, REP8, WR5)."""

import signal
import time

from .harness import (
    assert_equal,
    assert_true,
    define_case,
    is_running,
    kill_processes,
    require_condition,
    run_query,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)
from .operators_support import StockServer, create_shared_directory, wait_for_archive
from .replaced_archivers import CIPHER, COUNT_ORDERS, build_slow_reader, create_database, stall_command


def recover_after_fault(context, inject_fault, wrapper=None):
    """Call inject_fault(cluster, compute) while the command is stalled, and assert that the archive has every row."""
    directory = create_shared_directory(context)
    target = f"{directory}/%f"
    command = (
        f"if test -f {target}; then {CIPHER} -d -in {target} | cmp - %p; "
        f"else {build_slow_reader(directory)} | {CIPHER} > {target}.tmp && mv {target}.tmp {target}; fi"
    )
    cluster, uri = create_database(context, f"{wrapper} sh -c '{command}'" if wrapper else command)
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


def recover_after_crash_with_wrapper(context, wrapper):
    def kill_postmaster(cluster, compute):
        kill_processes(cluster.list_server_processes(compute)[:1])
        cluster.wait_for_compute("shop", compute["pid"])

    recover_after_fault(context, kill_postmaster, wrapper if context.should_inject_fault else "env")


@define_case(timeout_seconds=200)
def check_crash_during_archive_command_under_timeout_keeps_archive_valid(context):
    """Trigger: the postmaster is killed while the command runs in a process group of its own. Control: in the archiver's."""
    recover_after_crash_with_wrapper(context, "timeout 600")


@define_case(timeout_seconds=200)
def check_crash_during_archive_command_under_setsid_keeps_archive_valid(context):
    """Trigger: the postmaster is killed while the command runs in a session of its own. Control: in the archiver's."""
    recover_after_crash_with_wrapper(context, "setsid --wait")


def recover_after_pause(context, pause_node):
    def pause_host(cluster, compute):
        cluster.require_command("swap", "shop")
        require_condition(cluster.get_compute("shop")["node"] != compute["node"], "the swap kept the host")
        if context.should_inject_fault:
            pause_node(cluster.list_processes(compute["node"]))

    recover_after_fault(context, pause_host)


@define_case(timeout_seconds=200)
def check_pause_of_replaced_host_keeps_archive_valid(context):
    """Trigger: the replaced server's host pauses for 10 s after a swap, while its command runs. Control: no pause."""
    recover_after_pause(context, lambda processes: pause_processes(processes, 10))


@define_case(timeout_seconds=400)
def check_long_pause_of_replaced_host_keeps_archive_valid(context):
    """Trigger: that pause lasts 200 s, so the host counts as lost. Afterwards the command runs before the agent does.

    Control: no pause.
    """

    def pause_node(processes):
        agent, *descendants = processes
        agent.suspend()
        pause_processes(descendants, 200)
        start_thread(lambda: (time.sleep(5), agent.resume()))

    recover_after_pause(context, pause_node)


@define_case(timeout_seconds=400)
def check_archiving_continues_after_host_stops_answering_during_its_command(context):
    """Trigger: the server's host is paused for good while its command runs, and is then removed. Control: it is killed."""
    directory = create_shared_directory(context)
    cluster, uri = create_database(
        context, f"{build_slow_reader(directory)} > {directory}/%f.$$ && mv {directory}/%f.$$ {directory}/%f"
    )
    name, compute = stall_command(uri, directory), cluster.get_compute("shop")
    processes = cluster.list_processes(compute["node"])
    context.callback(kill_processes, processes)
    if context.should_inject_fault:
        send_signal(processes, signal.SIGSTOP)
    else:
        kill_processes(processes)
    cluster.wait_for_compute("shop", compute["pid"])
    if context.should_inject_fault:
        cluster.run_command("node", "drain", compute["node"])
        is_removed = wait_until(lambda: cluster.run_command("node", "remove", compute["node"]).exit_code == 0, 60)
        require_condition(is_removed, "the node was not removed")
    assert_true(wait_until((directory / name).exists, 90), f"segment {name} was not archived")


@define_case(timeout_seconds=400)
def check_hung_archive_command_ends_before_next_target_of_writes_runs_it(context):
    """Trigger: `writes` moves to a child branch while the command is stalled. Control: the command finishes first."""
    directory = create_shared_directory(context)
    cluster, uri = create_database(
        context, f"{build_slow_reader(directory)} > {directory}/%f.$$ && mv {directory}/%f.$$ {directory}/%f"
    )
    name, compute = stall_command(uri, directory), cluster.get_compute("shop")
    commands = [process for process in cluster.list_server_processes(compute) if process.name() == "sh"]
    context.callback(kill_processes, commands)
    require_condition(commands, "the command has no process")
    if not context.should_inject_fault:
        (directory / "resume").touch()
    cluster.require_command("branch", "create", "shop/child")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "child")
    run_query(uri, "SELECT 1")
    assert_true(wait_until((directory / name).exists, 240), f"segment {name} was not archived")
    assert_equal("processes of the first command", list(filter(is_running, commands)), [])


@define_case(timeout_seconds=200)
def check_archiving_resumes_after_crash_of_replaced_server(context):
    """Trigger: after a swap, the replaced server is killed with its running archive_command. Control: there is no swap."""
    directory = create_shared_directory(context)
    target = f"{directory}/%f"
    cluster, uri = create_database(context, f"{build_slow_reader(directory)} > {target}.$$ && mv {target}.$$ {target}")
    stall_command(uri, directory)
    compute = cluster.get_compute("shop")
    processes = cluster.list_server_processes(compute)
    if context.should_inject_fault:
        cluster.require_command("swap", "shop")
    kill_processes(processes)
    cluster.wait_for_compute("shop", compute["pid"])
    assert_true(wait_for_archive(uri, directory, 60), "archiving has not resumed after timeout_seconds=60")
