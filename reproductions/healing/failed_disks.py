"""Disks that are full, or fail every request with EIO while their nodes run. The cases need root and a loop device."""

import errno
import fcntl
import itertools
import os
import shutil
import struct
import subprocess
import tempfile
import time

from reproductions.harness import assert_equal, define_case, require_condition, run_query, try_statement, wait_until
from reproductions.support.databases import (
    COUNT_ORDERS,
    CREATE_PLAIN_ORDERS,
    FAST_STORAGE_FLAGS,
    format_insert,
    retry_query,
)
from reproductions.support.disks import enter_mount_namespace

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
DISK_BYTES = 600 << 20
DISK_FAULT = "disk is full or fails writes"
# The background writer logs the running transactions up to 15 s after the last write, and sleeps for up to 10 s.
IDLE_SECONDS = 28
RECOVERY_TIMEOUT_SECONDS = 30


def mount_ext4_disk(context, cluster, name):
    """Restart the node on a copy of its data directory, in an ext4 file system of its own."""
    directory = cluster.get_data_directory(name)
    cluster.require_command("cluster", "stop-node", name)
    with tempfile.NamedTemporaryFile(prefix="disk-") as image:
        image.truncate(DISK_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-d", directory, image.name], check=True)
        subprocess.run(["mount", "-o", "loop", image.name, directory], check=True)
    context.callback(subprocess.run, ["umount", "--lazy", directory], check=False)
    cluster.start_node(name)


def fail_disk(cluster, name):
    """Shut down the file system that mount_ext4_disk has mounted, and wait until `node list` shows the fault."""
    directory = cluster.get_data_directory(name)
    require_condition(os.path.ismount(directory), f"directory={directory} is not a mount point")
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    has_fault = wait_until(lambda: DISK_FAULT in cluster.get_registered_nodes()[name]["faults"], 20)
    require_condition(has_fault, f"node={name} shows no disk fault after 20 s")


def allocate_all_blocks(directory):
    """Unlike writes, whose allocation ext4 delays, directories use up the last blocks."""
    # Blocks that were freed become available with the next commit of the journal.
    subprocess.run(["sync", "--file-system", directory], check=True)
    subprocess.run(["fallocate", "--length", str(DISK_BYTES), directory / "filler"], check=False, capture_output=True)
    for index in itertools.count():
        try:
            (directory / f"filler-{index}").mkdir()
        except OSError as error:
            require_condition(error.errno == errno.ENOSPC, f"mkdir failed with {error}")
            return


def start_cluster_on_ext4_disks(context, agent_count):
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", agent_count)
    for name in cluster.list_nodes("compute-agent"):
        mount_ext4_disk(context, cluster, name)
    return cluster


@define_case(timeout_seconds=180)
def check_idle_primary_leaves_host_whose_disk_has_failed(context):
    """In the control, an open connection writes WAL after the fault, which crashes the server."""
    cluster = start_cluster_on_ext4_disks(context, agent_count=2)
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    run_query(uri, CREATE_PLAIN_ORDERS)
    host = cluster.get_compute("shop/main")["node"]
    connection = None if context.should_inject_fault else context.open_connection(uri)
    if connection:
        # The backend can open no file after the fault, so it loads the catalog entries now.
        connection.execute("SELECT pg_current_xact_id()")
    time.sleep(IDLE_SECONDS)
    fail_disk(cluster, host)
    if connection:
        try_statement(connection, "SELECT pg_current_xact_id()")
    result = retry_query(uri, format_insert(1), RECOVERY_TIMEOUT_SECONDS)
    name = f"INSERT within {RECOVERY_TIMEOUT_SECONDS} s of the disk failure of {host}, beside a healthy host"
    assert_equal(name, result, "INSERT 0 1")


@define_case(timeout_seconds=180)
def check_reads_avoid_idle_replica_whose_disk_has_failed(context):
    """In the control, the primary writes WAL after the fault, which crashes the replica."""
    cluster = start_cluster_on_ext4_disks(context, agent_count=3)
    uri = cluster.create_database("shop", "--set", "autovacuum=off")
    run_query(uri, CREATE_PLAIN_ORDERS)
    cluster.require_command("endpoint", "create", "shop", "reports", "--replicas", 1)
    servers = cluster.require_command("server", "list", "shop")
    [host] = [server["node"] for server in servers if server["role"] == "replica"]
    require_condition(host != cluster.get_compute("shop/main")["node"], f"the primary is on the replica's {host=}")
    time.sleep(IDLE_SECONDS)
    fail_disk(cluster, host)
    if not context.should_inject_fault:
        run_query(uri, "SELECT pg_current_xact_id()")
    result = retry_query(cluster.get_uri("shop", "reports"), COUNT_ORDERS, RECOVERY_TIMEOUT_SECONDS)
    assert_equal(f"read within {RECOVERY_TIMEOUT_SECONDS} s of the disk failure of {host}", result, [(0,)])


@define_case(timeout_seconds=180)
def check_page_server_starts_on_full_disk_without_its_spool(context):
    """The spool of the only page server is deleted while it is stopped.

    Trigger: another program then takes all free blocks of its disk. Control: the disk has space.
    """
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--page-servers", 1)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_PLAIN_ORDERS, format_insert(1))
    mount_ext4_disk(context, cluster, "page-server-1")
    directory = cluster.get_data_directory("page-server-1")
    cluster.kill_node("page-server-1")
    shutil.rmtree(directory / "cache/spool")
    (directory / "cache/labels").unlink()  # Otherwise `run_command` deletes it, which frees blocks.
    if context.should_inject_fault:
        allocate_all_blocks(directory)
    result = cluster.run_command("cluster", "start-node", "page-server-1")
    assert_equal(f"exit code of start-node, with {result}", result.exit_code, 0)
    cluster.require_command("branch", "create", "shop/test")
    assert_equal("rows on a new server", retry_query(cluster.get_uri("shop/test"), COUNT_ORDERS, 60), [(1,)])
