"""Pauses, restarts and additional processes of nodes."""

import contextlib
import glob
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from urllib.request import urlopen

import psutil

from reproductions.harness import (
    BASE_PORT,
    DEFAULT_SETTINGS,
    FIRST_PROXY_PORT,
    Cluster,
    assert_true,
    kill_processes,
    require_condition,
    send_signal,
    wait_until,
)


@contextlib.contextmanager
def pause_processes(processes):
    send_signal(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(processes, signal.SIGCONT)


def wait_for_new_postmaster(agent_process, known_pids):
    """Read /proc directly, because psutil's scan of all processes can take longer than a server's start."""

    def find_postmaster():
        for path in Path(f"/proc/{agent_process.pid}/task").glob("*/children"):
            with contextlib.suppress(OSError, psutil.NoSuchProcess):
                for pid in set(map(int, path.read_text().split())) - known_pids:
                    if Path(f"/proc/{pid}/exe").readlink().name == "postgres":
                        return psutil.Process(pid)
        return None

    postmaster = wait_until(find_postmaster, 10, 0.001)
    require_condition(postmaster, "no postmaster started within 10 s")
    return postmaster


def start_replacement_node(context, cluster, name):
    """Start a node under the same name with an empty disk and other ports, as on a new machine."""
    command = [os.environ["BRANCHLINE_BINARY"], "serve", cluster.nodes[name]["role"], "--name", name]
    command += ["--config", cluster.configuration_path, "--data-directory", cluster.directory / "nodes" / "replacement"]
    command += ["--control-port", str(FIRST_PROXY_PORT), "--data-port", str(FIRST_PROXY_PORT + 1)]
    with open(cluster.directory / "logs" / "replacement.log", "w") as log_file:
        process = subprocess.Popen(command, stderr=log_file)
    context.callback(process.wait)
    context.callback(process.kill)

    def is_registered():
        node = cluster.get_registered_nodes()[name]
        return node["reachable"] and node["address"].endswith(f":{FIRST_PROXY_PORT}")

    require_condition(wait_until(is_registered, 20), f"the replacement of {name} did not register within 20 s")
    return psutil.Process(process.pid)


def crash_nodes(cluster, *roles):
    names = cluster.list_nodes(*roles)
    for name in names:
        cluster.kill_node(name)
    for name in names:
        cluster.start_node(name)


def try_restart_node(cluster, name, configuration):
    """Restart one node with configuration. It may refuse to start."""
    original_configuration = cluster.configuration_path.read_text()
    cluster.require_command("cluster", "stop-node", name)
    cluster.configuration_path.write_text(configuration)
    cluster.run_command("cluster", "start-node", name, timeout_seconds=15)
    cluster.configuration_path.write_text(original_configuration)


def sum_metric(cluster, role, metric_name):
    ports = [cluster.nodes[name]["control_port"] for name in cluster.list_nodes(role)]
    texts = [urlopen(f"http://127.0.0.1:{port}/metrics", timeout=5).read().decode() for port in ports]
    return sum(int(re.search(rf"(?m)^{metric_name} (\d+)", text)[1]) for text in texts)


def count_degraded_epochs(cluster):
    return sum_metric(cluster, "log-server", "branchline_log_degraded_epochs")


def wait_for_connection_moves(cluster, expected_count):
    """expected_count is the number of moves since the gateways have started."""

    def count_moves():
        return sum_metric(cluster, "gateway", "branchline_gateway_move_seconds_count")

    has_moved = wait_until(lambda: count_moves() >= expected_count, 30, 0.02)
    assert_true(has_moved, f"gateways have moved {count_moves()} connections after 30 s, {expected_count=}")


def count_etcd_requests(cluster):
    ports = [cluster.nodes[name]["control_port"] for name in cluster.list_nodes("etcd")]
    text = "".join(urlopen(f"http://127.0.0.1:{port}/metrics", timeout=5).read().decode() for port in ports)
    return sum(map(float, re.findall(r'(?m)^grpc_server_started_total{grpc_method="Txn".* (.+)', text)))


def restart_nodes(cluster, names, configuration=None):
    """Restart the nodes one at a time. With configuration, they read that text instead of the cluster's file."""
    original_configuration = cluster.configuration_path.read_text()
    for name in names:
        cluster.require_command("cluster", "stop-node", name)
        cluster.configuration_path.write_text(configuration or original_configuration)
        try:
            cluster.start_node(name)
        finally:
            cluster.configuration_path.write_text(original_configuration)


def replace_configuration(cluster, old_text, new_text):
    configuration = cluster.configuration_path.read_text()
    require_condition(old_text in configuration, f"branchline.toml lacks old_text={old_text}")
    return configuration.replace(old_text, new_text)


def stop_extra_node(process):
    if process.poll() is None:
        processes = [process, *process.children(recursive=True)]
        process.terminate()
        wait_until(lambda: process.poll() is not None, 8)
        kill_processes(processes)


def start_extra_node(context, cluster, role, name, port, directory_name, configuration_path=None, flags=()):
    """Start `branchline serve` with the control port `port` and the data port `port + 1`, and return its process."""
    command = [os.environ["BRANCHLINE_BINARY"], "serve", role, "--name", name]
    command += ["--config", configuration_path or cluster.configuration_path]
    command += ["--data-directory", cluster.directory / "nodes" / directory_name]
    command += ["--control-port", port, "--data-port", port + 1, *flags]
    log_file = context.enter_context((cluster.directory / "logs" / f"{directory_name}-extra.log").open("a"))
    process = psutil.Popen(list(map(str, command)), env=cluster.environment, stdout=log_file, stderr=log_file)
    context.callback(stop_extra_node, process)
    return process


def start_second_cluster(context):
    """Start an empty cluster on the ports from BASE_PORT + 80. It runs no PostgreSQL server."""
    directory = Path(tempfile.mkdtemp(prefix="faults-")).resolve()
    context.callback(shutil.rmtree, directory, ignore_errors=True)
    directory.chmod(0o755)
    cluster = Cluster(directory)
    context.callback(cluster.destroy_nodes)
    flags = ["--base-port", BASE_PORT + 80, "--page-servers", 1, "--compute-agents", 1, "--object-latency", "none"]
    cluster.require_command(
        "cluster", "up", *flags, *(f"--set={key}={value}" for key, value in DEFAULT_SETTINGS.items())
    )
    return cluster


def pause_processes_temporarily(processes, duration_seconds):
    send_signal(processes, signal.SIGSTOP)
    try:
        time.sleep(duration_seconds)
    finally:
        send_signal(processes, signal.SIGCONT)


def wait_until_unreachable(cluster, name):
    is_unreachable = wait_until(lambda: not cluster.get_registered_nodes()[name]["reachable"], 60)
    require_condition(is_unreachable, f"{name} is reachable")


def set_clock_offset(cluster, offset_seconds):
    """Step the wall clock of the node that restart_with_fake_clock started."""
    temporary_path = cluster.directory / "clock-offset.new"
    temporary_path.write_text(f"{offset_seconds:+}\n")
    temporary_path.replace(cluster.directory / "clock-offset")


def restart_with_fake_clock(cluster, name, offset_seconds):
    """Restart one node under libfaketime. Its monotonic clocks stay correct."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    require_condition(libraries, "libfaketime is not installed")
    set_clock_offset(cluster, offset_seconds)
    cluster.require_command("cluster", "stop-node", name)
    original_environment = cluster.environment
    cluster.environment = original_environment | {
        "LD_PRELOAD": libraries[0],
        "FAKETIME_TIMESTAMP_FILE": str(cluster.directory / "clock-offset"),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    try:
        cluster.start_node(name)
    finally:
        cluster.environment = original_environment
