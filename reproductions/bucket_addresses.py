"""Hosts on which the address of the cluster's object store leads to a copy of it, as with another DNS server."""

import re
import shutil
import socket
import subprocess
import time

import psutil

from .cluster_identity import read_node_log
from .harness import (
    FIRST_PROXY_PORT,
    SERVICE_ROLES,
    assert_equal,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    wait_until,
)
from .infrastructure import FAST_ARCHIVING
from .infrastructure_support import S3Proxy, build_s3_error, replace_configuration
from .metadata_limits import FILL_JOURNAL_SEGMENTS, JOURNAL_SEGMENT_BYTES, get_journal_bytes
from .operators import COUNT_ORDERS, INSERT_ORDERS
from .operators_known import start_database
from .operators_support import kill_nodes_together, wait_for_query

COPY_PORT = FIRST_PROXY_PORT + 1
COPY_KEY_ID = "copy-key"


class RoutingProxy(S3Proxy):
    """The key ID of a request stands for its host. Nodes do not compare their credentials."""

    def select_target_port(self, headers):
        return COPY_PORT if COPY_KEY_ID in headers.get("Authorization", "") else self.target_port


def is_copy_listening():
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", COPY_PORT)) == 0


def stop_cluster_and_serve_copy(context, cluster):
    original = cluster.list_processes("object-store-1")[0]
    program, environment = original.exe(), original.environ() | {"MINIO_ROOT_USER": COPY_KEY_ID}
    cluster.require_command("cluster", "down")
    directory = shutil.copytree(cluster.get_data_directory("object-store-1") / "objects", cluster.directory / "copy")
    command = [program, "server", "--quiet", "--address", f"127.0.0.1:{COPY_PORT}", directory]
    process = psutil.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    context.callback(kill_processes, [process])
    require_condition(wait_until(is_copy_listening, 60), "the copy's server does not listen")


def commit_with_log_servers_on_copy(context, has_backup_outage):
    cluster, uri = start_database(context, settings=FAST_ARCHIVING)
    other_uri = cluster.create_database("other")
    stop_cluster_and_serve_copy(context, cluster)
    proxy = RoutingProxy(FIRST_PROXY_PORT, cluster.nodes["object-store-1"]["control_port"])
    proxy.start_serving(context)
    configuration = replace_configuration(cluster, f"127.0.0.1:{proxy.target_port}", f"127.0.0.1:{proxy.port}")
    cluster.configuration_path.write_text(configuration)
    log_servers = cluster.list_nodes("log-server")
    for role in ("etcd", "object-store", "controller", "page-server", "compute-agent", "gateway"):
        for name in cluster.list_nodes(role):
            cluster.start_node(name)
    if context.should_inject_fault:
        configuration, match_count = re.subn(r'key_id = ".*"', f'key_id = "{COPY_KEY_ID}"', configuration)
        require_equal("key IDs in the configuration", match_count, 1)
        cluster.configuration_path.write_text(configuration)
    archived_branches = set()

    def replace_response(method, path):
        if method == "PUT" and "/wal/" in path:
            archived_branches.add(path.partition("/wal/")[0])
        is_failing = has_backup_outage and method == "PUT" and "/metadata/" in path
        return build_s3_error(503, "SlowDown") if is_failing else None

    proxy.replace_response = replace_response
    for name in log_servers:
        cluster.start_node(name)
    require_equal("rows after the restart", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
    require_equal("result on the other database", wait_for_query(other_uri, "SELECT 1", 60), [(1,)])
    run_query(uri, INSERT_ORDERS)
    run_query(other_uri, FILL_JOURNAL_SEGMENTS)
    if has_backup_outage:
        wait_until(lambda: len(archived_branches) == 2, 30)
        time.sleep(8)
        proxy.replace_response = lambda _method, _path: None

    def has_settled():
        return any("reaches a copy" in read_node_log(cluster, name) for name in log_servers) or all(
            get_journal_bytes(cluster.nodes[name]) <= JOURNAL_SEGMENT_BYTES for name in log_servers
        )

    require_condition(wait_until(has_settled, 90), "the log servers neither recycle their journals nor refuse the copy")
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    cluster.require_command("cluster", "up")
    assert_equal("rows with the correct address", wait_for_query(uri, COUNT_ORDERS, 45), [(2000,)])


@define_case(timeout_seconds=300)
def check_log_servers_with_copy_at_the_buckets_address_lose_no_commit(context):
    """Trigger: the log servers reach a current copy while a client commits. Control: they reach the bucket."""
    commit_with_log_servers_on_copy(context, has_backup_outage=False)


@define_case(timeout_seconds=360)
def check_copy_at_the_buckets_address_loses_no_commit_while_backups_fail(context):
    """Backups fail until the log servers have archived a commit.

    Trigger: they reach a current copy meanwhile. Control: they reach the bucket.
    """
    commit_with_log_servers_on_copy(context, has_backup_outage=True)
