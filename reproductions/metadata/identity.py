"""Nodes refuse an old etcd, another cluster's bucket, and the name of a running node."""

import collections
import itertools
import json
import re
import shutil
import signal
import socket
import subprocess
import time
from urllib.request import urlopen

import psutil

from reproductions.harness import (
    FIRST_PROXY_PORT,
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    find_paths,
    is_running,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.databases import (
    COUNT_ORDERS,
    FAST_ARCHIVING,
    FAST_STORAGE_FLAGS,
    INSERT_ORDERS,
    create_orders,
    insert_orders,
    retry_query,
    start_database,
    wait_for_query,
)
from reproductions.support.disasters import (
    FAILING_BACKUPS,
    assert_rows_or_error,
    commit_in_new_epoch,
    copy_node_directories,
    erase_nodes_together,
    kill_nodes_together,
    lose_and_restore_etcd,
    lose_etcd,
    restore_metadata,
    run_metadata_restore,
    start_database_with_proxy,
)
from reproductions.support.nodes import (
    crash_nodes,
    pause_processes,
    replace_configuration,
    restart_nodes,
    start_extra_node,
    start_replacement_node,
    start_second_cluster,
    stop_extra_node,
    try_restart_node,
)
from reproductions.support.s3_proxy import S3Proxy, build_s3_error, start_s3_proxy

COPY_PORT = FIRST_PROXY_PORT + 1
COPY_KEY_ID = "copy-key"
ROLLBACK_TEXT = "gone back in time"
# Only a full segment of a journal is recycled.
FILL_JOURNAL_SEGMENTS = (
    "SELECT count(pg_logical_emit_message(true, 'test', repeat('x', 1 << 20))) FROM generate_series(1, 14)"
)
JOURNAL_SEGMENT_BYTES = 8 << 20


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


def read_node_log(cluster, name):
    return (cluster.directory / "logs" / f"{name}.log").read_text()


def get_journal_bytes(node):
    with urlopen(f"http://127.0.0.1:{node['control_port']}/metrics", timeout=20) as response:
        return float(re.search(r"(?m)^branchline_log_journal_bytes (\S+)", response.read().decode())[1])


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


def stop_cluster_and_copy_bucket(cluster):
    """Return the directory of the buckets, and a configuration that names the copy."""
    cluster.require_command("cluster", "down")
    buckets = cluster.get_data_directory("object-store-1") / "objects"
    shutil.copytree(buckets / "branchline", buckets / "staging")
    return buckets, replace_configuration(cluster, 'bucket = "branchline"', 'bucket = "staging"')


def list_objects(bucket):
    return set(find_paths(bucket, "databases/**/*")) | set(bucket.glob("metadata/*"))


@define_case(timeout_seconds=200)
def check_controller_and_page_server_store_nothing_in_copy_of_the_bucket(context):
    """Trigger: a controller and a page server restart with the name of an earlier copy. Control: with their own."""
    cluster, uri = start_database(context, settings=FAST_ARCHIVING)
    buckets, configuration = stop_cluster_and_copy_bucket(cluster)
    copied_objects = list_objects(buckets / "staging")
    cluster.require_command("cluster", "up")
    cluster.create_database("other")
    names = ["controller-1", "page-server-1"]
    for name in names:
        try_restart_node(
            cluster, name, configuration if context.should_inject_fault else cluster.configuration_path.read_text()
        )
    if context.should_inject_fault:
        has_fault = wait_until(lambda: cluster.get_registered_nodes()["page-server-1"]["faults"], 60)
        assert_true(has_fault, "node list shows no fault of page-server-1")
    assert_equal("objects in the copy", list_objects(buckets / "staging"), copied_objects)
    for name in names:
        try_restart_node(cluster, name, cluster.configuration_path.read_text())
    cluster.create_database("third")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=200)
def check_stopped_cluster_moves_to_copy_of_its_bucket(context):
    """Trigger: all nodes start with the name of the copy, and the original is deleted. Control: they keep the original."""
    cluster, uri = start_database(context, settings=FAST_ARCHIVING)
    buckets, configuration = stop_cluster_and_copy_bucket(cluster)
    if context.should_inject_fault:
        cluster.configuration_path.write_text(configuration)
        shutil.rmtree(buckets / "branchline")
    # `cluster up` would rewrite the configuration.
    for name in cluster.list_nodes("etcd", "object-store") + cluster.list_nodes(*SERVICE_ROLES):
        cluster.start_node(name)
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
    run_query(uri, INSERT_ORDERS)
    assert_equal("rows of a new database", run_query(cluster.create_database("other"), "SELECT 1"), [(1,)])


@define_case(timeout_seconds=480)
def check_move_of_bucket_omits_no_upload_from_before_the_controllers_start(context):
    """The cluster moves to a copy of its bucket. The page servers run before the controller, and restart after it.

    Trigger: at first they have the previous name, and flush layers. Control: they have the new one.
    """
    cluster, uri = start_database(context)
    # The page servers ingest the last commits again, and flush them within minutes.
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    buckets, configuration = stop_cluster_and_copy_bucket(cluster)
    previous_configuration = cluster.configuration_path.read_text()

    def start_nodes(text, *roles):
        cluster.configuration_path.write_text(text)
        for role in roles:
            for name in cluster.list_nodes(role):
                cluster.start_node(name)

    def list_omitted_objects():
        paths = [path.relative_to(buckets / "branchline") for path in find_paths(buckets, "branchline/**/layers/*")]
        return [path.name for path in paths if not (buckets / "staging" / path).exists()]

    def has_refused_flush():
        return any("not verified yet" in read_node_log(cluster, name) for name in cluster.list_nodes("page-server"))

    start_nodes(configuration, "etcd", "object-store", "log-server")
    start_nodes(previous_configuration if context.should_inject_fault else configuration, "page-server")
    if context.should_inject_fault:
        require_condition(wait_until(lambda: list_omitted_objects() or has_refused_flush(), 300), "no flush began")
    kill_nodes_together(cluster, cluster.list_nodes("log-server", "page-server"))
    assert_equal("objects that the copy lacks", list_omitted_objects(), [])
    start_nodes(configuration, "controller")
    start_nodes(configuration, "log-server", "page-server", "compute-agent", "gateway")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=300)
def check_page_servers_that_miss_move_of_bucket_lose_no_commit(context):
    """Trigger: the cluster moves to a copy of its bucket. The page servers keep the previous name, and start first.

    Control: they keep it too, and start after the controller. In both, their configuration is corrected later.
    """
    cluster, uri = start_database(context, "--retention", "2s", settings=FAST_ARCHIVING)
    _, configuration = stop_cluster_and_copy_bucket(cluster)
    previous_configuration, page_servers = cluster.configuration_path.read_text(), cluster.list_nodes("page-server")
    roles = ("page-server", "controller") if context.should_inject_fault else ("controller", "page-server")
    for role in ("etcd", "object-store", "log-server", *roles, "compute-agent", "gateway"):
        cluster.configuration_path.write_text(previous_configuration if role == "page-server" else configuration)
        for name in cluster.list_nodes(role):
            cluster.start_node(name)

    def have_faults():
        return all(cluster.get_registered_nodes()[name]["faults"] for name in page_servers)

    expected_rows = [(1000,)]
    if not wait_until(have_faults, 30):
        wait_for_query(uri, COUNT_ORDERS)
        expected_rows = run_query(uri, INSERT_ORDERS, COUNT_ORDERS)
        # Cleanup deletes the expired segments, whose changes are then only in layers.
        for _ in range(3):
            run_query(uri, "SELECT pg_logical_emit_message(true, 'test', '')", "SELECT pg_switch_wal()", "CHECKPOINT")
            time.sleep(4)
            cluster.run_command("gc", "shop", timeout_seconds=30)
    names = cluster.list_nodes("page-server", "compute-agent")
    erase_nodes_together(cluster, names)
    for name in names:
        cluster.start_node(name)
    assert_equal("rows with the corrected configuration", wait_for_query(uri, COUNT_ORDERS, 60), expected_rows)


def recover_from_rollback(cluster):
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    result = restore_metadata(cluster)
    assert_true(result.exit_code == 0, f"metadata restore: {result}")
    cluster.require_command("cluster", "up")


def assert_start_is_refused(cluster, name, expected_text):
    result = cluster.run_command("cluster", "start-node", name)
    assert_true(result.exit_code == 1, f"{name} has started: {result}")
    assert_true(expected_text in read_node_log(cluster, name), f"the log of {name} lacks {expected_text!r}: {result}")


@define_case(timeout_seconds=200)
def check_bucket_reveals_old_etcd_to_new_nodes(context):
    """Trigger: etcd gets an old disk, and every node but the log servers an empty one. Control: etcd keeps its disk."""
    cluster, uri = start_database(context)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    commit_in_new_epoch(cluster, uri)
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    cluster.require_command("cluster", "down")
    erase_nodes_together(cluster, cluster.list_nodes("controller", "page-server", "compute-agent", "gateway"))
    if context.should_inject_fault:
        roll_back_etcd()
        for name in cluster.list_nodes("etcd", "object-store"):
            cluster.start_node(name)
        assert_start_is_refused(cluster, "controller-1", ROLLBACK_TEXT)
        # A gateway does not read the bucket.
        assert_start_is_refused(cluster, "gateway-1", ROLLBACK_TEXT)
        recover_from_rollback(cluster)
    cluster.require_command("cluster", "up")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=200)
def check_log_server_reveals_etcd_that_is_newer_than_the_backup(context):
    """Trigger: uploads of the metadata backup fail, and etcd gets a disk from that time. Control: it keeps its disk."""
    cluster, uri = start_database(context)
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    proxy.set_rules({"action": "status", "status": 503, "method": "PUT", "path": "/metadata/"})
    time.sleep(1)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    commit_in_new_epoch(cluster, uri)
    kill_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    if context.should_inject_fault:
        roll_back_etcd()
        cluster.start_node("etcd-1")
        assert_start_is_refused(cluster, "log-server-1", ROLLBACK_TEXT)
        recover_from_rollback(cluster)
    cluster.require_command("cluster", "up")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=240)
def check_running_nodes_refuse_old_etcd(context):
    """Trigger: while the nodes run, etcd restarts on a disk from before a new branch and a new epoch.

    Control: it restarts on its own disk.
    """
    cluster, uri = start_database(context)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    cluster.require_command("branch", "create", "shop/child")
    child_uri = cluster.get_uri("shop/child")
    run_query(child_uri, INSERT_ORDERS)
    commit_in_new_epoch(cluster, uri)
    cluster.kill_node("etcd-1")
    if context.should_inject_fault:
        roll_back_etcd()
    cluster.start_node("etcd-1")
    if context.should_inject_fault:
        has_reported = wait_until(lambda: ROLLBACK_TEXT in read_node_log(cluster, "controller-1"), 30)
        assert_true(has_reported, "the controller does not report the rollback")
    for branch_uri in (uri, child_uri):
        run_query(branch_uri, INSERT_ORDERS)
    result = cluster.run_command("branch", "create", "shop/later")
    if context.should_inject_fault:
        assert_true(result.exit_code == 1 and ROLLBACK_TEXT in str(result), f"branch create: {result}")
        recover_from_rollback(cluster)
    else:
        require_condition(result.exit_code == 0, f"branch create: {result}")
    rows = [wait_for_query(branch_uri, COUNT_ORDERS, 60) for branch_uri in (uri, child_uri)]
    assert_equal("rows of main and child", rows, [[(3000,)], [(3000,)]])


@define_case(timeout_seconds=200)
def check_second_restore_of_one_backup_is_no_rollback(context):
    """Trigger: a restored etcd is lost again before any backup of it. Control: it is restored once."""
    cluster, uri = start_database(context)
    cluster.require_command("gc", "shop")
    if context.should_inject_fault:
        kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
        erase_nodes_together(cluster, cluster.list_nodes("etcd"))
        require_condition(restore_metadata(cluster).exit_code == 0, "the first restore failed")
        # These nodes upload no backup.
        for name in cluster.list_nodes("page-server", "gateway"):
            cluster.start_node(name)
    recover_from_rollback(cluster)
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=150)
def check_node_refuses_changed_list_of_object_stores(context):
    """Trigger: a page server has a second entry in object_store.endpoints. Control: it has the cluster's list."""
    cluster, uri = start_database(context)
    entry = f'"http://127.0.0.1:{cluster.nodes["object-store-1"]["control_port"]}"'
    cluster.require_command("cluster", "stop-node", "page-server-1")
    if context.should_inject_fault:
        cluster.configuration_path.write_text(replace_configuration(cluster, entry, f"{entry}, {entry}"))
        assert_start_is_refused(cluster, "page-server-1", "object_store.endpoints")
    cluster.require_command("cluster", "up")
    assert_equal("rows", run_query(uri, COUNT_ORDERS), [(1000,)])


@define_case(timeout_seconds=200)
def check_log_server_refuses_cluster_that_was_restored_from_a_copy(context):
    """Trigger: a second cluster is restored from a copy of the bucket, and a log server gets that cluster's file.

    Control: it gets its own file, and starts.
    """
    cluster, uri = start_database(context)
    cluster.require_command("gc", "shop")
    cluster.require_command("cluster", "down")
    copy = start_second_cluster(context)
    copy.require_command("cluster", "down")
    for name in copy.get_node_statuses():
        shutil.rmtree(copy.get_data_directory(name))
    shutil.copytree(cluster.get_data_directory("object-store-1"), copy.get_data_directory("object-store-1"))
    for name in ("etcd-1", "object-store-1"):
        cluster.start_node(name)
        copy.start_node(name)
    copy.require_command("metadata", "restore", "--config", copy.configuration_path)
    path = (copy if context.should_inject_fault else cluster).configuration_path
    process = start_extra_node(context, cluster, "log-server", "log-server-1", FIRST_PROXY_PORT, "log-server-1", path)
    wait_until(lambda: process.poll() is not None, 20 if context.should_inject_fault else 3)
    assert_equal("exit code of the log server", process.poll(), 3 if context.should_inject_fault else None)
    kill_processes([process])
    cluster.require_command("cluster", "up")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=200)
def check_upgrade_accepts_journal_of_purged_branches(context):
    """Trigger: an added log server has held only test branches, which are purged before the upgrade. The case removes
    the two files that an earlier release's data directory lacks.

    Control: the branches still exist.
    """
    cluster, uri = start_database(context)
    cluster.require_command("cluster", "up", "--log-servers", 4)
    require_condition(wait_until(lambda: cluster.get_registered_nodes()["log-server-4"]["reachable"], 30), "no probe")
    cluster.require_command("database", "update", "shop", "--retention", "1s", "--discard-history")
    for branch in ("shop/first", "shop/second", "shop/third"):
        cluster.require_command("branch", "create", branch)
        run_query(cluster.get_uri(branch), INSERT_ORDERS)
        if context.should_inject_fault:
            cluster.require_command("branch", "delete", branch)
    time.sleep(5)  # The retention also limits the time for `branch undelete`.
    cluster.require_command("gc", "shop")
    directory = cluster.get_data_directory("log-server-4")
    cluster.require_command("cluster", "down")
    for name in ("cluster-id", "etcd-position"):
        (directory / name).unlink()
    result = cluster.run_command("cluster", "up")
    assert_true(result.exit_code == 0, f"cluster up: {result}")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=200)
def check_log_servers_restart_with_damaged_bucket_marker(context):
    """Trigger: the object `cluster-id` is served with a damaged byte, and the log servers restart.

    Control: it is served as absent. Commits need no object store in either case.
    """
    cluster, uri = start_database(context)
    names = cluster.list_nodes("log-server")
    proxy = start_s3_proxy(context, cluster, names)
    headers = [("ETag", '"0"'), ("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")]
    cluster_id = (cluster.get_data_directory(names[0]) / "cluster-id").read_text().strip()
    marker = f'{{"cluster_id":"{cluster_id}","endpoint_index":0,"endpoint_count":1|'.encode()
    response = (200, headers, marker) if context.should_inject_fault else (404, [], b"")
    proxy.replace_response = lambda method, path: response if (method, path[-11:]) == ("GET", "/cluster-id") else None
    cluster.configuration_path.write_text(proxy.configuration)
    for name in names:
        cluster.kill_node(name)
    results = [cluster.run_command("cluster", "start-node", name) for name in names]
    assert_true(all(result.exit_code == 0 for result in results), f"start-node: {results[0]}")
    assert_equal("insert", wait_for_query(uri, INSERT_ORDERS, 60), "INSERT 0 1000")


@define_case(timeout_seconds=200)
def check_running_nodes_report_etcd_that_predates_their_logins(context):
    """Trigger: under running nodes, etcd gets a disk from before its last restart, at which they logged in again.

    Control: the disk is from after that restart.
    """
    cluster, uri = start_database(context)
    if context.should_inject_fault:
        roll_back_etcd = copy_node_directories(context, cluster, ["etcd-1"])
    for index in range(20):
        cluster.require_command("branch", "create", f"shop/child-{index}")
    cluster.kill_node("etcd-1")
    cluster.start_node("etcd-1")
    time.sleep(3)
    cluster.require_command("gc", "shop")
    if not context.should_inject_fault:
        roll_back_etcd = copy_node_directories(context, cluster, ["etcd-1"])
    commit_in_new_epoch(cluster, uri)
    cluster.kill_node("etcd-1")
    roll_back_etcd()
    cluster.start_node("etcd-1")
    has_reported = wait_until(lambda: ROLLBACK_TEXT in read_node_log(cluster, "controller-1"), 30)
    result = cluster.run_command("branch", "create", "shop/later")
    assert_true(has_reported and ROLLBACK_TEXT in str(result), f"has_reported={has_reported}; branch create: {result}")


@define_case(timeout_seconds=150)
def check_log_server_with_other_bucket_loses_no_commit(context):
    """Trigger: one of three log servers is configured with another existing bucket, while ten branches begin.

    Control: it restarts with the cluster's bucket. A node that refuses to start is correct too.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, settings=FAST_ARCHIVING)
    create_orders(cluster.create_database("shop"), 100)
    other_configuration = replace_configuration(cluster, 'bucket = "branchline"', 'bucket = "staging"')
    other_path = cluster.directory / "staging.toml"
    other_path.write_text(other_configuration)
    cluster.require_command("deployment", "initialize", "--config", other_path)
    configuration_path = other_path if context.should_inject_fault else cluster.configuration_path
    try_restart_node(cluster, "log-server-1", configuration_path.read_text())
    # The last replica of an epoch archives it, which is log-server-1 for a third of the branches.
    uris = []
    for index in range(10):
        cluster.require_command("branch", "create", f"shop/branch-{index}")
        uris.append(cluster.get_uri(f"shop/branch-{index}"))
        insert_orders(uris[-1], range(101, 121))
    time.sleep(8)
    restart_nodes(cluster, ["log-server-1"])
    crash_nodes(cluster, "page-server", "compute-agent")
    futures = [start_thread(retry_query, uri, COUNT_ORDERS, 45) for uri in uris]
    failures = {index: future.result() for index, future in enumerate(futures) if future.result() != [(120,)]}
    assert_equal("branches without their 120 rows, after the configuration was corrected", failures, {})
    return "branch_count=10"


@define_case(timeout_seconds=150)
def check_log_servers_in_other_cluster_keep_their_journals(context):
    """Trigger: the nodes stop, and the log servers run for 6 s with the configuration file of another cluster.

    Control: they run with their own file. A log server that refuses to start is correct too.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, settings={"log_server.archive_interval_millis": 30000})
    other_cluster = start_second_cluster(context)
    uri = cluster.create_database("shop")
    create_orders(uri, 100)
    cluster.require_command("gc", "shop")
    insert_orders(uri, range(101, 151))
    for name in cluster.list_nodes(*SERVICE_ROLES):
        cluster.kill_node(name)
    configuration_path = (other_cluster if context.should_inject_fault else cluster).configuration_path
    processes = [
        start_extra_node(context, cluster, "log-server", name, FIRST_PROXY_PORT + 2 * index, name, configuration_path)
        for index, name in enumerate(cluster.list_nodes("log-server"))
    ]
    time.sleep(6)
    for process in processes:
        stop_extra_node(process)
    cluster.require_command("cluster", "up")
    assert_equal("rows after the nodes have their own file again", retry_query(uri, COUNT_ORDERS, 45), [(150,)])
    return "row_count=150"


@define_case(timeout_seconds=150)
def check_metadata_restore_ignores_backup_of_other_cluster(context):
    """Trigger: for 5 s, the controller of a cluster with more etcd revisions has this cluster's [object_store] section.

    Later, this cluster's etcd is lost. Control: that controller keeps its own section.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    other_cluster = start_second_cluster(context)
    uri = cluster.create_database("shop")
    create_orders(uri, 100)
    cluster.require_command("gc", "shop")
    for index in range(300):
        other_cluster.require_command("token", "create", f"bot-{index}", "--scope", "read")
    section_pattern = re.compile(r"(?s)\[object_store\].*?\n\n")
    configuration = other_cluster.configuration_path.read_text()
    if context.should_inject_fault:
        section = section_pattern.search(cluster.configuration_path.read_text())[0]
        configuration = section_pattern.sub(lambda _match: section, configuration)
    try_restart_node(other_cluster, "controller-1", configuration)
    time.sleep(5)
    other_cluster.require_command("cluster", "down")
    insert_orders(uri, range(101, 151))
    time.sleep(1)
    lose_etcd(cluster)
    result = run_metadata_restore(cluster)
    assert_true(result.exit_code == 0, f"metadata restore: {result}")
    cluster.run_command("cluster", "up", timeout_seconds=30)
    database_names = [database["name"] for database in cluster.require_command("database", "list")]
    assert_equal(f"databases after metadata restore reported {result.value}", database_names, ["shop"])
    assert_equal("rows after metadata restore", retry_query(uri, COUNT_ORDERS, 45), [(150,)])
    return "row_count=150"


@define_case(timeout_seconds=60)
def check_initialize_fails_for_bucket_of_other_account(context):
    """Trigger: the bucket belongs to another account: 403 for a listing, and 409 BucketAlreadyExists for its creation.

    Control: the creation gets 403 too.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    proxy = start_s3_proxy(context, cluster, [])

    def refuse_request(method, _path):
        is_conflict = method == "PUT" and context.should_inject_fault
        return build_s3_error(409, "BucketAlreadyExists") if is_conflict else build_s3_error(403, "AccessDenied")

    proxy.replace_response = refuse_request
    proxy_path = cluster.directory / "proxy.toml"
    proxy_path.write_text(proxy.configuration)
    result = cluster.run_command("deployment", "initialize", "--config", proxy_path)
    assert_true(result.exit_code in (1, 3), f"deployment initialize: {result} {result.value}")
    return str(result)


@define_case(timeout_seconds=200)
def check_old_etcd_is_refused_after_a_new_controller_ran_alone(context):
    """Backups fail, and etcd gets a disk from that time. A controller with an empty disk starts first.

    Trigger: it serves commands before the other nodes start. Control: the log servers start before it. Nodes that
    refuse to start are correct.
    """
    cluster, uri, proxy = start_database_with_proxy(context)
    proxy.set_rules(FAILING_BACKUPS)
    time.sleep(1)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    commit_in_new_epoch(cluster, uri)
    kill_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    erase_nodes_together(cluster, cluster.list_nodes("controller"))
    roll_back_etcd()
    cluster.start_node("etcd-1")
    if not context.should_inject_fault:
        cluster.run_command("cluster", "start-node", "log-server-1")
    elif cluster.run_command("cluster", "start-node", "controller-1").exit_code == 0:
        for index in range(20):
            cluster.run_command("token", "create", f"client-{index}", "--scope", "read")
    start = cluster.run_command("cluster", "up")
    if start.exit_code != 0:
        assert_true("gone back in time" in str(start.value), f"cluster up: {start}")
        return f"cluster up: {start}"
    return assert_rows_or_error(uri, 2000)


@define_case(timeout_seconds=180)
def check_rebooted_host_does_not_end_its_paused_replacement(context):
    """An agent's host loses power, a new host takes its name, and the old host boots.

    Trigger: the new agent is paused meanwhile. Control: it runs.
    """
    cluster, uri = start_database(context, cluster_flags=("--compute-agents", "1"))
    cluster.kill_node("compute-agent-1")
    replacement = start_replacement_node(context, cluster, "compute-agent-1")
    require_equal("insert on the replacement", wait_for_query(uri, INSERT_ORDERS, 60), "INSERT 0 1000")
    if context.should_inject_fault:
        send_signal([replacement], signal.SIGSTOP)
    cluster.run_command("cluster", "start-node", "compute-agent-1")
    send_signal([replacement], signal.SIGCONT)
    has_exited = wait_until(lambda: not is_running(replacement), 5)
    is_locked_out = (cluster.directory / "nodes" / "replacement" / "replaced").exists()
    assert_true(not has_exited, f"the new host's agent: {has_exited=} {is_locked_out=}")


def get_secret_line(cluster):
    return re.search(r"(?m)^cluster_secret.*", cluster.configuration_path.read_text())[0]


@define_case(timeout_seconds=240)
def check_log_servers_keep_their_journals_in_restored_copy_with_same_secret(context):
    """Trigger: a second cluster with the same cluster_secret is restored from a copy of the bucket, and the log servers
    run for 30 s with that cluster's file.

    Control: they run with their own file. A log server that refuses to start is correct too.
    """
    cluster, _ = start_database(context)
    cluster.require_command("gc", "shop")
    cluster.require_command("cluster", "down")
    copy = start_second_cluster(context)
    copy.require_command("cluster", "down")
    for name in copy.get_node_statuses():
        shutil.rmtree(copy.get_data_directory(name))
    shutil.copytree(cluster.get_data_directory("object-store-1"), copy.get_data_directory("object-store-1"))
    for name in ("etcd-1", "object-store-1"):
        copy.start_node(name)
    copy_path = cluster.directory / "copy.toml"
    copy_path.write_text(replace_configuration(copy, get_secret_line(copy), get_secret_line(cluster)))
    copy.require_command("metadata", "restore", "--config", copy_path)
    cluster.require_command("cluster", "up")
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    run_query(uri, FILL_JOURNAL_SEGMENTS, INSERT_ORDERS, FILL_JOURNAL_SEGMENTS.replace("14", "9"))
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    path = copy_path if context.should_inject_fault else cluster.configuration_path
    processes = [
        start_extra_node(context, cluster, "log-server", name, FIRST_PROXY_PORT + 2 * index, name, path)
        for index, name in enumerate(cluster.list_nodes("log-server"))
    ]
    time.sleep(30)
    for process in processes:
        stop_extra_node(process)
    # A refusal to return to the first cluster is lifted as docs/operations.md describes.
    for name in cluster.list_nodes("log-server"):
        (cluster.get_data_directory(name) / "etcd-position").unlink(missing_ok=True)
    cluster.require_command("cluster", "up")
    assert_equal("rows with the correct configuration", wait_for_query(uri, COUNT_ORDERS, 30), [(2000,)])


@define_case(timeout_seconds=200)
def check_log_servers_with_copy_of_the_bucket_lose_no_commit(context):
    """Trigger: the log servers run with the name of a copy of the bucket while a client commits, and then with their own.

    Control: they have their own throughout. A log server that refuses to start is correct too.
    """
    cluster, uri = start_database(context, settings=FAST_ARCHIVING)
    other_uri = cluster.create_database("other")
    cluster.require_command("cluster", "down")
    buckets = cluster.get_data_directory("object-store-1") / "objects"
    shutil.copytree(buckets / "branchline", buckets / "staging")
    cluster.require_command("cluster", "up")
    bucket = "staging" if context.should_inject_fault else "branchline"
    configuration = replace_configuration(cluster, 'bucket = "branchline"', f'bucket = "{bucket}"')
    for name in cluster.list_nodes("log-server"):
        try_restart_node(cluster, name, configuration)
    result = wait_for_query(uri, COUNT_ORDERS, 20)
    if result == [(1000,)]:
        result = try_query(uri, INSERT_ORDERS)
    require_condition(context.should_inject_fault or result == "INSERT 0 1000", f"result={result}")
    try_query(other_uri, FILL_JOURNAL_SEGMENTS)

    def has_settled(name):
        node = cluster.get_registered_nodes()[name]
        is_refused = not node["reachable"] or "cannot reach the object store" in node["faults"]
        return is_refused or get_journal_bytes(cluster.nodes[name]) <= JOURNAL_SEGMENT_BYTES

    has_all_settled = wait_until(lambda: all(map(has_settled, cluster.list_nodes("log-server"))), 60)
    require_condition(has_all_settled, "a log server has neither recycled its journal nor refused the bucket")
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    cluster.require_command("cluster", "up")
    expected_count = 2000 if result == "INSERT 0 1000" else 1000
    rows = wait_for_query(uri, COUNT_ORDERS, 30)
    log_text = "".join(read_node_log(cluster, name) for name in cluster.list_nodes("page-server", "compute-agent"))
    missing_objects = set(re.findall(r"/wal/\S+ is missing", log_text))
    assert_equal(f"rows with the correct configuration, with {missing_objects=}", rows, [(expected_count,)])


@define_case(timeout_seconds=150)
def check_old_etcd_snapshot_loses_no_commit_silently(context):
    """Trigger: all nodes stop, and etcd gets its disk from before a restart of the server and later commits.

    Control: etcd keeps its disk. A cluster that refuses to start or to answer is correct too.
    """
    cluster, uri = start_database(context)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    compute = cluster.get_compute("shop/main")
    kill_processes(cluster.list_server_processes(compute))
    cluster.wait_for_compute("shop/main", compute["pid"])
    run_query(uri, INSERT_ORDERS)
    cluster.require_command("cluster", "down")
    if context.should_inject_fault:
        roll_back_etcd()
    start = cluster.run_command("cluster", "up", timeout_seconds=70)
    return assert_rows_or_error(uri, 2000) if start.exit_code == 0 else f"cluster up: {start}"


@define_case(timeout_seconds=240)
def check_current_etcd_returns_after_a_new_gateway_used_an_old_one(context):
    """etcd runs on an old disk for a moment, and then gets its current one back.

    Trigger: a gateway with an empty disk starts on the old one. Control: no node does.
    """
    cluster, uri = start_database(context)
    install_old_disk = copy_node_directories(context, cluster, ["etcd-1"])
    commit_in_new_epoch(cluster, uri)
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    install_current_disk = copy_node_directories(context, cluster, ["etcd-1"])
    cluster.kill_node("etcd-1")
    cluster.erase_node("gateway-1")
    install_old_disk()
    cluster.start_node("etcd-1")
    position_path = cluster.get_data_directory("gateway-1") / "etcd-position"
    if context.should_inject_fault:
        cluster.start_node("gateway-1")
        require_condition(wait_until(lambda: position_path.exists() and position_path.read_text(), 30), "no position")
        cluster.kill_node("gateway-1")
    cluster.kill_node("etcd-1")
    install_current_disk()
    cluster.start_node("etcd-1")
    if context.should_inject_fault:
        assert_start_is_refused(cluster, "gateway-1", "delete etcd-position")
        position_path.unlink()
    cluster.require_command("cluster", "up")
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=240)
def check_paused_nodes_refuse_old_etcd_that_a_new_controller_used(context):
    """Backups fail, all nodes pause, and a controller with an empty disk serves commands before they resume.

    Trigger: etcd has a disk from before a new epoch. Control: it keeps its disk.
    """
    cluster, uri, proxy = start_database_with_proxy(context)
    proxy.set_rules(FAILING_BACKUPS)
    time.sleep(1)
    roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
    commit_in_new_epoch(cluster, uri)
    erase_nodes_together(cluster, cluster.list_nodes("controller"))
    processes = cluster.list_processes(*cluster.list_nodes("log-server", "page-server", "compute-agent", "gateway"))
    send_signal(processes, signal.SIGSTOP)
    context.callback(send_signal, processes, signal.SIGCONT)
    cluster.kill_node("etcd-1")
    if context.should_inject_fault:
        roll_back_etcd()
    cluster.start_node("etcd-1")
    cluster.start_node("controller-1")
    for index in range(60):
        cluster.require_command("token", "create", f"client-{index}", "--scope", "read")
    send_signal(processes, signal.SIGCONT)
    if context.should_inject_fault:
        has_reported = wait_until(lambda: ROLLBACK_TEXT in read_node_log(cluster, "log-server-1"), 60)
        assert_true(has_reported, "the log server accepts the old etcd")
        lose_and_restore_etcd(cluster)
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


def resume_controller_alone(context, sleep_seconds):
    """Backups fail, and controller-2 pauses without a connection to etcd. It resumes alone, and writes."""
    cluster, uri = start_database(context, cluster_flags=("--controllers", "2"))
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    proxy.set_rules(FAILING_BACKUPS)
    processes = cluster.list_processes("controller-2")
    send_signal(processes, signal.SIGSTOP)
    pause_time = time.monotonic()
    context.callback(send_signal, processes, signal.SIGCONT)
    # The restart closes controller-2's connections, so its socket buffers get no revision that the copy lacks.
    cluster.kill_node("etcd-1")
    cluster.start_node("etcd-1")
    roll_back_etcd = copy_node_directories(context, cluster, ["etcd-1"])
    time.sleep(sleep_seconds)
    commit_in_new_epoch(cluster, uri)
    kill_nodes_together(cluster, set(cluster.list_nodes("etcd", *SERVICE_ROLES)) - {"controller-2"})
    if context.should_inject_fault:
        roll_back_etcd()
    cluster.start_node("etcd-1")

    def read_revision(name):
        return json.loads((cluster.get_data_directory(name) / "etcd-position").read_text())["revision"]

    known_revision, indexes = max(map(read_revision, cluster.list_nodes(*SERVICE_ROLES))), itertools.count()
    require_condition(read_revision("controller-2") < known_revision, f"controller-2 has seen {known_revision=}")
    send_signal(processes, signal.SIGCONT)
    pause_seconds = round(time.monotonic() - pause_time, 1)
    require_condition(sleep_seconds > 0 or pause_seconds < 9, f"{pause_seconds=} is not below 9")
    while read_revision("controller-2") <= known_revision:
        cluster.require_command("token", "create", f"client-{next(indexes)}", "--scope", "read")
    start = cluster.run_command("cluster", "up")
    if start.exit_code != 0:
        assert_true(ROLLBACK_TEXT in str(start.value), f"cluster up: {start}")
        lose_and_restore_etcd(cluster)
    rows = wait_for_query(uri, COUNT_ORDERS, 60)
    assert_equal(f"acknowledged rows, with {pause_seconds=} and cluster up: {start}", rows, [(2000,)])
    assert_equal("cluster up was refused", start.exit_code != 0, context.should_inject_fault)
    return f"token_count={next(indexes)} {pause_seconds=}"


@define_case(timeout_seconds=300)
def check_old_etcd_is_refused_after_long_controller_pause(context):
    """Trigger: etcd has a disk from the beginning of a pause of over 10 s. Control: it keeps its disk."""
    return resume_controller_alone(context, sleep_seconds=11)


@define_case(timeout_seconds=300)
def check_old_etcd_is_refused_after_short_controller_pause(context):
    """Trigger: etcd has a disk from the beginning of a pause of under 9 s. Control: it keeps its disk."""
    return resume_controller_alone(context, sleep_seconds=0)


def replace_running_node(context, role):
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id")
    name = cluster.get_compute("shop/main")["node"] if role == "compute-agent" else cluster.list_nodes(role)[0]
    old_processes = cluster.list_processes(name)
    if not context.should_inject_fault:
        cluster.kill_node(name)
    replacement = start_replacement_node(context, cluster, name)
    assert_true(wait_until(lambda: not any(map(is_running, old_processes)), 60), f"the old {name} still runs")
    if context.should_inject_fault:
        # A service manager restarts the old process.
        restart = cluster.run_command("cluster", "start-node", name)
        assert_true(restart.exit_code != 0 and is_running(replacement), f"the old {name} took its name back: {restart}")
    assert_equal("rows", wait_for_query(uri, "UPDATE orders SET id = 2 RETURNING id", 60), [(2,)])


@define_case(timeout_seconds=240)
def check_replaced_agent_exits_and_stays_down(context):
    """Trigger: a new process starts under the name of a running agent. Control: that agent is killed first."""
    replace_running_node(context, "compute-agent")


@define_case(timeout_seconds=240)
def check_replaced_log_server_exits_and_stays_down(context):
    """As the previous case, with a log server."""
    replace_running_node(context, "log-server")


@define_case(timeout_seconds=180)
def check_rebooted_host_does_not_end_its_replacement(context):
    """An agent's host loses power, and a new host takes its name and runs the server.

    Trigger: the old host boots, and its service manager starts the agent. Control: it stays off.
    """
    cluster, uri = start_database(context, cluster_flags=("--compute-agents", "1"))
    cluster.kill_node("compute-agent-1")
    replacement = start_replacement_node(context, cluster, "compute-agent-1")
    require_condition(wait_for_query(uri, INSERT_ORDERS, 60) == "INSERT 0 1000", "the replacement runs no server")
    connection = context.open_connection(uri)
    connection.execute("BEGIN")
    connection.execute(INSERT_ORDERS)
    if context.should_inject_fault:
        cluster.run_command("cluster", "start-node", "compute-agent-1")
    has_exited = wait_until(lambda: not is_running(replacement), 5)
    result = try_statement(connection, "COMMIT")
    is_locked_out = (cluster.directory / "nodes" / "replacement" / "replaced").exists()
    assert_true(
        not has_exited and result == "COMMIT", f"the new host's agent: {has_exited=} {is_locked_out=} {result=}"
    )


@define_case(timeout_seconds=240)
def check_replaced_host_that_boots_first_does_not_lock_out_its_replacement(context):
    """A new host takes the name of an agent whose host is off, and then loses power too.

    Trigger: the old host boots first. Control: it stays off. In the end, the operator gives the name back to it.
    """
    cluster, uri = start_database(context, cluster_flags=("--compute-agents", "1"))
    cluster.kill_node("compute-agent-1")
    replacement = start_replacement_node(context, cluster, "compute-agent-1")
    require_condition(wait_for_query(uri, INSERT_ORDERS, 60) == "INSERT 0 1000", "the replacement runs no server")
    kill_processes([replacement, *replacement.children(recursive=True)])
    if context.should_inject_fault:
        start = cluster.run_command("cluster", "start-node", "compute-agent-1")
        assert_true(start.exit_code != 0, f"the old host has taken the name: {start}")
    replacement = start_replacement_node(context, cluster, "compute-agent-1")
    assert_equal("rows on the new host", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])
    if context.should_inject_fault:
        kill_processes([replacement, *replacement.children(recursive=True)])
        (cluster.get_data_directory("compute-agent-1") / "replaced").unlink()
        cluster.start_node("compute-agent-1")
        assert_equal("rows on the old host", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=400)
def check_controller_on_a_copy_of_the_bucket_verifies_no_log_server(context):
    """The log servers start while controller-1 pauses for a few seconds.

    Trigger: they and controller-2 reach a copy at the bucket's address. Control: they reach the bucket.
    """
    cluster, uri = start_database(context, cluster_flags=("--controllers", 2), settings=FAST_ARCHIVING)
    # One log server suffices if it is an epoch's last replica, which archives first. That order is not fixed.
    misdirected_nodes = ["controller-2", *cluster.list_nodes("log-server")]
    other_uri = cluster.create_database("other")
    stop_cluster_and_serve_copy(context, cluster)
    proxy = RoutingProxy(FIRST_PROXY_PORT, cluster.nodes["object-store-1"]["control_port"])
    proxy.start_serving(context)
    configuration = replace_configuration(cluster, f"127.0.0.1:{proxy.target_port}", f"127.0.0.1:{proxy.port}")
    cluster.configuration_path.write_text(configuration)
    for role in ("etcd", "object-store", "controller", "log-server", "page-server", "gateway"):
        for name in sorted(set(cluster.list_nodes(role)) - set(misdirected_nodes)):
            cluster.start_node(name)
    if context.should_inject_fault:
        cluster.configuration_path.write_text(re.sub(r'key_id = ".*"', f'key_id = "{COPY_KEY_ID}"', configuration))
    cluster.start_node(misdirected_nodes[0])
    with pause_processes(cluster.list_processes("controller-1")):
        for name in misdirected_nodes[1:]:
            cluster.start_node(name)
        time.sleep(3)
    cluster.configuration_path.write_text(configuration)
    for name in cluster.list_nodes("compute-agent"):
        cluster.start_node(name)
    require_equal("rows after the restart", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
    require_equal("result on the other database", wait_for_query(other_uri, "SELECT 1", 60), [(1,)])
    run_query(uri, INSERT_ORDERS)
    run_query(other_uri, FILL_JOURNAL_SEGMENTS)
    log_servers = [cluster.nodes[name] for name in cluster.list_nodes("log-server")]
    is_recycled = wait_until(lambda: max(map(get_journal_bytes, log_servers)) <= JOURNAL_SEGMENT_BYTES, 60)
    faults = {name: node["faults"] for name, node in cluster.get_registered_nodes().items() if node["faults"]}
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    cluster.require_command("cluster", "up")
    bucket, copy = cluster.get_data_directory("object-store-1") / "objects", cluster.directory / "copy"
    paths = [path.relative_to(copy) for pattern in ("**/wal/*", "*/metadata/*") for path in find_paths(copy, pattern)]
    only_in_copy = collections.Counter(path.parent.name for path in paths if not (bucket / path).exists())
    detail = f"{is_recycled=} {faults=} {only_in_copy=}"
    assert_equal(f"rows with the correct address, after {detail}", wait_for_query(uri, COUNT_ORDERS, 45), [(2000,)])
    assert_equal(f"WAL objects that only the copy has, after {detail}", only_in_copy["wal"], 0)
    return detail
