"""Log servers keep their WAL if they are started in a running cluster that was restored from a copy of the bucket."""

import re
import shutil

from reproductions.harness import (
    FIRST_PROXY_PORT,
    REFUSED_EXIT_CODE,
    SERVICE_ROLES,
    assert_equal,
    define_case,
    require_condition,
    run_query,
    wait_until,
)
from reproductions.metadata.identity import FILL_JOURNAL_SEGMENTS, JOURNAL_SEGMENT_BYTES, get_journal_bytes
from reproductions.support.databases import COUNT_ORDERS, INSERT_ORDERS, start_database, wait_for_query
from reproductions.support.disasters import erase_nodes_together, kill_nodes_together
from reproductions.support.nodes import start_extra_node, start_second_cluster, stop_extra_node
from reproductions.support.s3_proxy import S3Proxy

SLOW_ARCHIVING = {"log_server.archive_object_bytes": 1 << 30, "log_server.archive_interval_millis": 3_600_000}
SECRET_PATTERN = re.compile(r"(?m)^cluster_secret.*")
BUCKET_PORT = FIRST_PROXY_PORT + 8


def copy_bucket(context, cluster):
    """Return a second cluster with the same secret, whose etcd is restored from a copy of the bucket."""
    copy = start_second_cluster(context)
    copy.load_nodes()
    erase_nodes_together(copy, list(copy.nodes))
    shutil.copytree(cluster.get_data_directory("object-store-1"), copy.get_data_directory("object-store-1"))
    secret_line = SECRET_PATTERN.search(cluster.configuration_path.read_text())[0]
    copy.configuration_path.write_text(SECRET_PATTERN.sub(secret_line, copy.configuration_path.read_text()))
    for name in ("etcd-1", "object-store-1"):
        copy.start_node(name)
    copy.require_command("metadata", "restore", "--config", copy.configuration_path)
    return copy


def commit_unarchived_rows(cluster, uri):
    run_query(uri, INSERT_ORDERS, FILL_JOURNAL_SEGMENTS)
    kill_nodes_together(cluster, cluster.list_nodes("object-store", *SERVICE_ROLES))


def assert_copy_leaves_wal(context, cluster, copy, uri):
    if context.should_inject_fault:
        copy.start_node("controller-1")
        ports = {name: FIRST_PROXY_PORT + 2 * index for index, name in enumerate(cluster.list_nodes("log-server"))}
        processes = {
            port: start_extra_node(context, cluster, "log-server", name, port, name, copy.configuration_path)
            for name, port in ports.items()
        }

        def has_exited_or_recycled(port):
            try:
                return processes[port].poll() or 0 < get_journal_bytes({"control_port": port}) <= JOURNAL_SEGMENT_BYTES
            except OSError:
                return False

        wait_until(lambda: all(map(has_exited_or_recycled, processes)), 30)
        exit_codes = {process.poll() for process in processes.values()}
        for process in processes.values():
            stop_extra_node(process)
        # It lifts a refusal to return to the original cluster, as docs/operations.md describes.
        for name in ports:
            (cluster.get_data_directory(name) / "etcd-position").unlink()
    cluster.require_command("cluster", "up")
    assert_equal("rows with the correct configuration", wait_for_query(uri, COUNT_ORDERS, 30), [(2000,)])
    if context.should_inject_fault:
        assert_equal("exit codes of the log servers in the copy", exit_codes, {REFUSED_EXIT_CODE})


def redirect_bucket_address(cluster):
    address = f"127.0.0.1:{cluster.nodes['object-store-1']['control_port']}"
    configuration = cluster.configuration_path.read_text()
    require_condition(address in configuration, f"branchline.toml lacks address={address}")
    cluster.configuration_path.write_text(configuration.replace(address, f"127.0.0.1:{BUCKET_PORT}"))


@define_case(timeout_seconds=240)
def check_log_servers_keep_branch_that_running_copy_lacks(context):
    """A branch is created after the copy. Only the backups tell the clusters apart, because both use one address.

    Trigger: the log servers start with the copy's file. Control: they start with their own.
    """
    cluster, _ = start_database(context, settings=SLOW_ARCHIVING)
    cluster.require_command("gc", "shop")
    cluster.require_command("cluster", "down")
    copy = copy_bucket(context, cluster)
    proxy = S3Proxy(BUCKET_PORT, cluster.nodes["object-store-1"]["control_port"])
    proxy.start_serving(context)
    redirect_bucket_address(cluster)
    for name in cluster.list_nodes("etcd", "object-store") + cluster.list_nodes(*SERVICE_ROLES):
        cluster.start_node(name)
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    commit_unarchived_rows(cluster, uri)
    proxy.target_port = copy.nodes["object-store-1"]["control_port"]
    redirect_bucket_address(copy)
    assert_copy_leaves_wal(context, cluster, copy, uri)


@define_case(timeout_seconds=240)
def check_log_servers_keep_wal_that_running_copy_has_abandoned(context):
    """The copy has the latest metadata backup, and `branch recover` has ended its log before the unarchived commits.

    Trigger: the log servers start with the copy's file. Control: they start with their own.
    """
    cluster, uri = start_database(context, settings=SLOW_ARCHIVING)
    cluster.require_command("gc", "shop")
    commit_unarchived_rows(cluster, uri)
    copy = copy_bucket(context, cluster)
    for name in copy.list_nodes(*SERVICE_ROLES):
        copy.start_node(name)
    copy.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    kill_nodes_together(copy, copy.list_nodes(*SERVICE_ROLES))
    assert_copy_leaves_wal(context, cluster, copy, uri)
