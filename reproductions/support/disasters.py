"""Lost and old disks, and the restore of metadata."""

import shutil
import signal
from pathlib import Path

from reproductions.harness import (
    SERVICE_ROLES,
    assert_equal,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    send_signal,
)
from reproductions.support.databases import COUNT_ORDERS, INSERT_ORDERS, start_database, wait_for_query
from reproductions.support.stock import create_shared_directory

FAILING_BACKUPS = {"action": "status", "status": 503, "method": "PUT", "path": "/metadata/"}
FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"


def start_database_with_proxy(context, *flags):
    cluster, uri = start_database(context, *flags)
    return cluster, uri, cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))


def kill_nodes_together(cluster, names):
    """No node observes the loss of another, so none uploads anything in response."""
    processes = cluster.list_processes(*names)
    send_signal(processes, signal.SIGSTOP)
    kill_processes(processes)


def erase_nodes_together(cluster, names):
    directories = [cluster.get_data_directory(name) for name in names]
    kill_nodes_together(cluster, names)
    for directory in directories:
        shutil.rmtree(directory, ignore_errors=True)


def restore_metadata(cluster, *flags):
    """Start the empty etcd, and run `metadata restore`."""
    for name in cluster.list_nodes("etcd"):
        cluster.start_node(name)
    return cluster.run_command("metadata", "restore", "--config", cluster.configuration_path, *flags)


def lose_and_restore_etcd(cluster):
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    result = restore_metadata(cluster)
    require_condition(result.exit_code == 0, f"metadata restore: {result}")
    cluster.require_command("cluster", "up")


def commit_in_new_epoch(cluster, uri):
    compute = cluster.get_compute("shop/main")
    kill_processes(cluster.list_server_processes(compute))
    cluster.wait_for_compute("shop/main", compute["pid"])
    run_query(uri, INSERT_ORDERS)


def lose_etcd(cluster):
    """Kill all nodes, and start an empty etcd."""
    for name in cluster.list_nodes(*SERVICE_ROLES):
        cluster.kill_node(name)
    cluster.erase_node("etcd-1")
    cluster.start_node("etcd-1")


def run_metadata_restore(cluster):
    return cluster.run_command("metadata", "restore", "--config", cluster.configuration_path)


def start_from_fixture(context, name="sequence-history"):
    cluster = context.start_cluster()
    erase_nodes_together(cluster, list(cluster.nodes))
    shutil.unpack_archive(FIXTURE_DIRECTORY / f"old-{name}.tar.xz", cluster.directory)
    cluster.start_node("object-store-1")
    require_equal("exit_code of metadata restore", restore_metadata(cluster).exit_code, 0)
    cluster.require_command("cluster", "up")
    return cluster


def copy_node_directories(context, cluster, names):
    """Copy the disks of running nodes at one instant. Return a function that puts the copies back."""
    copy_directory, processes = create_shared_directory(context), cluster.list_processes(*names)
    directories = {name: cluster.get_data_directory(name) for name in names}
    send_signal(processes, signal.SIGSTOP)
    for name, directory in directories.items():
        shutil.copytree(directory, copy_directory / name)
    send_signal(processes, signal.SIGCONT)

    def roll_back_directories():
        for name, directory in directories.items():
            shutil.rmtree(directory)
            shutil.move(copy_directory / name, directory)

    return roll_back_directories


def assert_rows_or_error(uri, expected_count):
    rows = wait_for_query(uri, COUNT_ORDERS, 20)
    if isinstance(rows, list):
        assert_equal("acknowledged rows", rows, [(expected_count,)])
    return f"result={rows}"


def restore_from_bucket(cluster):
    """Erase every node but the object store, and follow steps 1 to 3 of "Only the bucket is left"."""
    erase_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    result = restore_metadata(cluster)
    require_condition(result.exit_code == 0, f"metadata restore: {result}")
    cluster.require_command("cluster", "up")
