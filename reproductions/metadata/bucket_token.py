"""Among copies of the bucket at one address, a cluster uses only the one with its token, which only a quorum can replace."""

import re
import socket
import threading
from concurrent.futures import Future
from contextlib import suppress
from urllib.request import urlopen

from reproductions.harness import (
    FIRST_PROXY_PORT,
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    find_paths,
    require_condition,
    require_equal,
    run_query,
    start_thread,
    wait_until,
)
from reproductions.metadata.identity import (
    COPY_KEY_ID,
    FILL_JOURNAL_SEGMENTS,
    JOURNAL_SEGMENT_BYTES,
    RoutingProxy,
    get_journal_bytes,
    read_node_log,
    stop_cluster_and_serve_copy,
)
from reproductions.metadata.records import call_etcd, write_record
from reproductions.support.databases import COUNT_ORDERS, FAST_ARCHIVING, INSERT_ORDERS, start_database, wait_for_query
from reproductions.support.disasters import kill_nodes_together
from reproductions.support.nodes import replace_configuration, restart_nodes
from reproductions.support.s3_proxy import S3Proxy, start_s3_proxy


@define_case(timeout_seconds=300)
def check_most_controllers_on_a_copy_of_the_bucket_verify_no_log_server(context):
    """Two of three controllers run with the page servers, and they crash. Two controllers then start with the log servers.

    Trigger: those reach an earlier copy at the bucket's address. Control: they reach the bucket.
    """
    cluster, uri = start_database(context, cluster_flags=("--controllers", 3), settings=FAST_ARCHIVING)
    other_uri = cluster.create_database("other")
    stop_cluster_and_serve_copy(context, cluster)
    proxy = RoutingProxy(FIRST_PROXY_PORT, cluster.nodes["object-store-1"]["control_port"])
    proxy.start_serving(context)
    configuration = replace_configuration(cluster, f"127.0.0.1:{proxy.target_port}", f"127.0.0.1:{proxy.port}")
    log_servers = cluster.list_nodes("log-server")
    first_nodes = ["controller-1", "controller-2", *cluster.list_nodes("page-server")]
    bucket = cluster.get_data_directory("object-store-1") / "objects"
    copied_tokens = find_paths(bucket, "*/bucket-checks/*")

    def start_nodes(text, names):
        cluster.configuration_path.write_text(text)
        for name in names:
            cluster.start_node(name)

    start_nodes(configuration, cluster.list_nodes("etcd", "object-store") + first_nodes)
    require_condition(wait_until(lambda: not all(path.exists() for path in copied_tokens), 60), "the copy is current")
    kill_nodes_together(cluster, first_nodes)
    copy_configuration = re.sub(r'key_id = ".*"', f'key_id = "{COPY_KEY_ID}"', configuration)
    start_nodes(
        copy_configuration if context.should_inject_fault else configuration,
        ["controller-2", "controller-3", *log_servers],
    )
    start_nodes(configuration, cluster.list_nodes("gateway") + first_nodes + cluster.list_nodes("compute-agent"))
    require_equal("rows after the restart", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
    require_equal("result on the other database", wait_for_query(other_uri, "SELECT 1", 60), [(1,)])
    run_query(uri, INSERT_ORDERS)
    run_query(other_uri, FILL_JOURNAL_SEGMENTS)

    def has_settled(name):
        is_refused = "reaches a copy" in read_node_log(cluster, name)
        return is_refused or get_journal_bytes(cluster.nodes[name]) <= JOURNAL_SEGMENT_BYTES

    has_all_settled = wait_until(lambda: all(map(has_settled, log_servers)), 90)
    require_condition(has_all_settled, "a log server has neither recycled its journal nor refused the copy")
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    cluster.require_command("cluster", "up")
    assert_equal("rows with the correct address", wait_for_query(uri, COUNT_ORDERS, 45), [(2000,)])


@define_case(timeout_seconds=150)
def check_storage_nodes_restart_and_upload_with_one_of_two_controllers(context):
    """Trigger: a controller is down while all storage nodes restart. Control: it runs.

    The uploads must also replace the token, so that a copy from before them is refused.
    """
    cluster = context.start_cluster("--controllers", 2)
    if context.should_inject_fault:
        cluster.kill_node("controller-2")
    names = cluster.list_nodes("log-server", "page-server")
    kill_nodes_together(cluster, names)
    for name in names:
        cluster.start_node(name)
    result = cluster.run_command("database", "create", "shop", timeout_seconds=60)
    assert_true(result.exit_code == 0, f"database create: {result}")
    bucket = cluster.get_data_directory("object-store-1") / "objects"
    tokens = find_paths(bucket, "*/bucket-checks/*")
    cluster.create_database("other")
    assert_true(wait_until(lambda: not all(path.exists() for path in tokens), 60), "no upload has replaced the token")


def start_token_write_proxy(context, etcd_port):
    """Return a Future of the first token that is written to etcd. That connection receives no further reply."""
    listener, token_path = context.enter_context(socket.create_server(("127.0.0.1", FIRST_PROXY_PORT))), Future()

    def copy_bytes(source, destination, is_muted, is_request):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if is_request and not token_path.done() and (match := re.search(rb"bucket-checks/[0-9a-f]{32}", data)):
                    is_muted.set()
                    token_path.set_result(match[0].decode())
                if is_request or not is_muted.is_set():
                    destination.sendall(data)

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", etcd_port))
            is_muted = threading.Event()
            start_thread(copy_bytes, client, server, is_muted, is_request=True)
            start_thread(copy_bytes, server, client, is_muted, is_request=False)

    start_thread(accept_connections)
    return token_path


def is_bucket_verified(cluster, name):
    with urlopen(f"http://127.0.0.1:{cluster.nodes[name]['control_port']}/metrics", timeout=20) as response:
        return b"\nbranchline_bucket_unverified 0" in response.read()


def wait_for_verified_bucket(cluster, name):
    assert_true(wait_until(lambda: is_bucket_verified(cluster, name), 40), f"{name} has not verified its bucket")


@define_case(timeout_seconds=200)
def check_half_of_the_controllers_cannot_select_a_current_copy(context):
    """One of two controllers and a log server start while all other nodes are down. All nodes then start on the bucket.

    Trigger: those two first reach a current copy at the bucket's address. Control: they reach the bucket.
    """
    cluster = context.start_cluster("--controllers", 2, "--object-latency", "none")
    stop_cluster_and_serve_copy(context, cluster)
    proxy = RoutingProxy(FIRST_PROXY_PORT, cluster.nodes["object-store-1"]["control_port"])
    proxy.start_serving(context)
    configuration = replace_configuration(cluster, f"127.0.0.1:{proxy.target_port}", f"127.0.0.1:{proxy.port}")
    copy_configuration = re.sub(r'key_id = ".*"', f'key_id = "{COPY_KEY_ID}"', configuration)
    cluster.configuration_path.write_text(copy_configuration if context.should_inject_fault else configuration)
    names = ["controller-1", "log-server-1"]
    log_lengths = {name: len(read_node_log(cluster, name)) for name in names}
    for name in cluster.list_nodes("etcd", "object-store") + names:
        cluster.start_node(name)

    def has_result(name):
        is_waiting = "only 1 of 2 controllers" in read_node_log(cluster, name)[log_lengths[name] :]
        return is_waiting or is_bucket_verified(cluster, name)

    require_condition(wait_until(lambda: all(map(has_result, names)), 60), "a node has not asked the controllers")
    kill_nodes_together(cluster, names)
    cluster.configuration_path.write_text(configuration)
    for name in cluster.list_nodes(*SERVICE_ROLES):
        cluster.start_node(name)
    for name in cluster.list_nodes("controller", "log-server", "page-server"):
        wait_for_verified_bucket(cluster, name)
    cluster.create_database("shop")


@define_case(timeout_seconds=200)
def check_token_write_without_reply_does_not_stop_uploads(context):
    """etcd applies the controller's token, but its reply is lost. A page server replaces and deletes that token.

    Trigger: the deletion follows the controller's next attempt. Control: the deletion is not delayed.
    """
    cluster = context.start_cluster("--object-latency", "none", "--page-servers", 2)
    for name in cluster.list_nodes("controller", "log-server", "page-server"):
        wait_for_verified_bucket(cluster, name)
    bucket = cluster.get_data_directory("object-store-1") / "objects"
    etcd_port = cluster.nodes["etcd-1"]["control_port"]
    token_path, deletion_proxy = start_token_write_proxy(context, etcd_port), start_s3_proxy(context, cluster, [])
    retry_proxy = S3Proxy(FIRST_PROXY_PORT + 1, deletion_proxy.target_port)
    has_deletion, may_delete = threading.Event(), threading.Event()

    def delay_retry(method, path):
        if method == "PUT" and "bucket-checks" in path and token_path.done():
            has_deletion.wait(60)

    def delay_deletion(method, path, body):
        if token_path.result().encode() in body or (method == "DELETE" and token_path.result() in path):
            has_deletion.set()
            may_delete.wait(60 * context.should_inject_fault)
        return body

    retry_proxy.replace_response, deletion_proxy.modify_request_body = delay_retry, delay_deletion
    retry_proxy.start_serving(context)
    configuration = replace_configuration(cluster, f"127.0.0.1:{etcd_port}", f"127.0.0.1:{FIRST_PROXY_PORT}")
    configuration = configuration.replace(f"127.0.0.1:{retry_proxy.target_port}", f"127.0.0.1:{retry_proxy.port}")
    # Unlike other nodes, the only controller has no relay through which its write could bypass the proxy.
    restart_nodes(cluster, ["controller-1"], configuration)
    token_pattern = f"*/{token_path.result(60)}"
    restart_nodes(cluster, ["page-server-2"], deletion_proxy.configuration)
    require_condition(has_deletion.wait(30), "page-server-2 has not replaced the token")
    wait_for_verified_bucket(cluster, "controller-1")
    may_delete.set()
    require_condition(wait_until(lambda: not find_paths(bucket, token_pattern), 30), "the token was not deleted")
    restart_nodes(cluster, ["page-server-2"])
    wait_for_verified_bucket(cluster, "page-server-2")
    cluster.create_database("shop")


@define_case(timeout_seconds=200)
def check_deleted_first_upload_of_earlier_release_is_no_missing_token(context):
    """Release 204a753 used the token's key for the first object that a node stored, and the cluster restarts.

    Trigger: the record names such an object, which cleanup has deleted. Control: it names the token.
    """
    cluster, uri = start_database(context)
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    key = b"branchline/v1/first-upload/"
    require_condition("kvs" in call_etcd(cluster, "kv/range", {"key": key}), f"etcd lacks {key=}")
    if context.should_inject_fault:
        write_record(cluster, key, {"path": "databases/0/wal/0000000000c01950-0000000000000000", "restore_count": 0})
    cluster.require_command("cluster", "up")
    for name in cluster.list_nodes("controller", "log-server", "page-server"):
        wait_for_verified_bucket(cluster, name)
    run_query(uri, INSERT_ORDERS)
    cluster.require_command("gc", "shop")
