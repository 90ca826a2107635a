"""Small file systems that a case can fill."""

import ctypes
import errno
import os
import shutil
import subprocess

from reproductions.harness import assert_equal, require_condition, run_query
from reproductions.support.databases import FAST_STORAGE_FLAGS, OrderWriters, retry_query

CLONE_NEWNS = 0x20000


def enter_mount_namespace():
    """Give this thread and its later children private mounts. It requires root."""
    result = ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS)
    require_condition(result == 0, f"unshare(CLONE_NEWNS) failed with errno={ctypes.get_errno()}")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def mount_tmpfs(context, directory, size_megabytes):
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_megabytes}m,mode=755", "tmpfs", directory], check=True)
    context.callback(subprocess.run, ["umount", "--lazy", directory], check=False)


def mount_small_disk(context, cluster, name, size_megabytes):
    """Restart the node on an empty tmpfs, and return its data directory."""
    directory = cluster.get_data_directory(name)
    cluster.require_command("cluster", "stop-node", name)
    mount_tmpfs(context, directory, size_megabytes)
    cluster.start_node(name)
    return directory


def fill_disk(directory, free_bytes=0):
    """Write the file `filler` until the tmpfs has free_bytes left, and return its path."""
    path = directory / "filler"
    require_condition(os.path.ismount(directory), f"directory={directory} is not a mount point")
    with path.open("ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        file.truncate(max(0, path.stat().st_size - free_bytes))
    return path


def assert_production_survives(context, use_disk):
    """Run use_disk(cluster, free_bytes) on the branch shop/test, whose server shares a 400 MB disk with production."""
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 1)
    directory = mount_small_disk(context, cluster, "compute-agent-1", 400)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE UNLOGGED TABLE sessions AS SELECT generate_series(1, 1000) id", "CHECKPOINT")
    writers = OrderWriters(context, uri, think_seconds=0.002, padding_bytes=1000)
    cluster.require_command("branch", "create", "shop/test")
    run_query(cluster.get_uri("shop/test"), "SELECT 1")
    server_pid = cluster.get_compute("shop/main")["pid"]
    result = use_disk(cluster, shutil.disk_usage(directory).free)
    assert_equal("missing IDs", writers.find_missing_ids(uri), [])
    unlogged_rows = retry_query(uri, "SELECT count(*) FROM sessions", 20)
    actual = {"is_same_server": cluster.get_compute("shop/main")["pid"] == server_pid, "unlogged_rows": unlogged_rows}
    expected = {"is_same_server": True, "unlogged_rows": [(1000,)]}
    assert_equal(f"production after result={result} and failures={writers.clients.failures[:1]}", actual, expected)
    return f"result={result}"
