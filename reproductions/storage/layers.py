"""Page servers with damaged layers, partitions and a failing object store."""

import contextlib
import hashlib
import hmac
import http.client
import re
import signal
import time
import tomllib
import urllib.parse
import urllib.request
from datetime import UTC, datetime

from reproductions.harness import (
    SERVICE_ROLES,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    find_paths,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.storage.outages import WRITE_WAL
from reproductions.support.databases import (
    COUNT_ORDERS,
    CREATE_PLAIN_ORDERS,
    FAST_ARCHIVING,
    FAST_STORAGE_FLAGS,
    INSERT_ORDERS,
    create_orders,
    insert_orders,
    retry_query,
)
from reproductions.support.disasters import lose_etcd, run_metadata_restore
from reproductions.support.network import ISOLATED_GROUP_ID, drop_packets, enter_network_namespace, start_node_in_group
from reproductions.support.nodes import (
    crash_nodes,
    pause_processes,
    replace_configuration,
    start_extra_node,
    start_replacement_node,
    stop_extra_node,
    try_restart_node,
)
from reproductions.support.s3_proxy import build_s3_error, start_s3_proxy
from reproductions.support.sessions import Database

ANCESTOR_COUNT = 950  # The controller accepts 1,000.
PAYLOAD = "SELECT string_agg(md5(id::text || part), '') FROM generate_series(1, 30) AS part"
CREATE_TABLE = f"CREATE TABLE orders AS SELECT id, ({PAYLOAD}) AS payload FROM generate_series(1, {{}}) AS id"
CHECKSUM_QUERY = "SELECT count(*), sum(hashtext(source::text)) FROM {} AS source"


@define_case(timeout_seconds=400)
def check_flush_completes_on_slow_link(context):
    """Trigger: after a load, links carry 1,365 kB/s, which is 270 MB in the 200 s of the check. Control: 8 MB/s."""
    settings = {"page_server.memory_layer_limit_mb": 512}
    cluster = context.start_cluster("--link-delay", "0s", "--page-servers", "1", settings=settings)
    uri, directory = cluster.create_database("shop", "--shards", "8"), cluster.get_data_directory("object-store-1")
    payload = "SELECT string_agg(md5(id::text || part), '') FROM generate_series(1, 30) AS part"
    load = f"INSERT INTO orders SELECT id, ({payload}) FROM generate_series(1, 300000) AS id"
    run_query(uri, "CREATE TABLE orders (id int, payload text)", load, "SELECT count(*) FROM orders")
    # About half of the table is flushed at once, and the rest after 60 s.
    time.sleep(5)
    cluster.require_command("cluster", "up", "--link-bandwidth", "1365kB" if context.should_inject_fault else "8MB")

    def count_layer_bytes():
        return sum(path.stat().st_size for path in find_paths(directory, "objects/branchline/**/*.layer/*/part.*"))

    initial_bytes = count_layer_bytes()
    require_condition(initial_bytes < 220e6, f"initial_bytes={initial_bytes} were flushed before the link was slowed")
    has_flushed = wait_until(lambda: count_layer_bytes() > initial_bytes + 40e6, 200, 2)
    assert_true(has_flushed, f"{count_layer_bytes() - initial_bytes} bytes of layers were uploaded in 200 s")


@define_case(timeout_seconds=180)
def check_database_show_returns_while_object_store_is_paused(context):
    """Trigger: the object store is paused. The command may fail, but it must return. Control: no pause."""
    cluster = Database(context).cluster
    if context.should_inject_fault:
        send_signal(cluster.list_processes("object-store-1"), signal.SIGSTOP)
    result = cluster.run_command("database", "show", "shop", timeout_seconds=90)
    assert_true(result.exit_code is not None, f"branchline database show: {result}")


@define_case(timeout_seconds=175)
def check_replaced_page_server_process_stays_fenced(context):
    """A page server does no harm after a new machine has taken its name.

    A page server is paused, and a new one starts under its name with an empty disk. Trigger: the old one resumes.
    Control: it stays paused. In both, the new one is paused for 1 s of a bulk insert, so it flushes second.
    """
    settings = {"page_server.memory_layer_limit_mb": 16}
    cluster = context.start_cluster("--page-servers", 1, "--object-latency", "none", settings=settings)
    uri, row_count = cluster.create_database("shop", cache_size="8MB"), 40000
    run_query(uri, "CREATE TABLE counters (id int PRIMARY KEY, value int, padding char(400))")
    with contextlib.ExitStack() as pause:
        pause.enter_context(pause_processes(cluster.list_processes("page-server-1")))
        replacement = start_replacement_node(context, cluster, "page-server-1")
        if context.should_inject_fault:
            pause.close()
        time.sleep(2)
        load = start_thread(run_query, uri, f"INSERT INTO counters SELECT generate_series(1, {row_count}), 0, 'x'")
        with pause_processes([replacement]):
            time.sleep(1)
        load.result(60)
        for round_number in range(1, 9):
            select_summary = "SELECT count(*), min(value), max(value) FROM counters"
            result = try_query(uri, "UPDATE counters SET value = value + 1", select_summary, timeout_seconds=70)
            assert_equal(f"{round_number=} result", result, [(row_count, round_number, round_number)])
    return f"round_count={round_number}"


@define_case(timeout_seconds=1200)
def check_page_servers_survive_deep_ancestry(context):
    """Page servers keep running, and serve other databases, when they open a branch with many ancestors.

    Trigger: each new branch forks from the previous one, and the page servers then restart.
    Control: each forks from main.
    """
    cluster = context.start_cluster("--page-servers", 2, "--object-latency", "none")
    run_query(cluster.create_database("shop"), "CREATE TABLE orders AS SELECT 1 AS id")
    run_query(cluster.create_database("tests", cache_size="8MB"), "CREATE TABLE runs (number int)")
    deletions = []
    for number in range(1, ANCESTOR_COUNT + 1):
        parent = f"run-{number - 1}" if context.should_inject_fault and number > 1 else "main"
        cluster.require_command("branch", "create", f"tests/run-{number}", "--from", parent)
        result = try_query(cluster.get_uri(f"tests/run-{number}"), f"INSERT INTO runs VALUES ({number})")
        require_equal(f"insert on run-{number}", result, "INSERT 0 1")
        if number > 1:
            # A deletion waits for a metadata backup, which it shares with the next branch's start.
            deletions.append(start_thread(cluster.require_command, "branch", "delete", f"tests/run-{number - 1}"))
    for deletion in deletions:
        deletion.result()
    page_servers, exited_servers = cluster.list_nodes("page-server"), []
    for _ in range(2):
        for name in page_servers:
            cluster.run_command("cluster", "stop-node", name)
            cluster.run_command("cluster", "start-node", name)
        time.sleep(10)
        statuses = cluster.get_node_statuses()
        exited_servers.append([name for name in page_servers if not statuses[name]["pid"]])
    cluster.require_command("branch", "create", "shop/copy")
    rows = try_query(cluster.get_uri("shop/copy"), "SELECT id FROM orders")
    assert_true(
        not any(exited_servers) and rows == [(1,)],
        f"after each of two restarts: {exited_servers=}; new branch of another database: {rows}",
    )
    return f"branch_count={ANCESTOR_COUNT}"


@define_case(timeout_seconds=240)
def check_page_server_without_log_servers_gives_up_its_shards(context):
    """A server keeps working while one of three page servers cannot reach the log servers.

    Trigger: packets from page-server-1 to the log servers are dropped. Control: all of its packets are.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--page-servers", 3)
    cluster.require_command("cluster", "stop-node", "page-server-1")
    start_node_in_group(cluster, "page-server-1")
    require_condition(wait_until(lambda: cluster.get_registered_nodes()["page-server-1"]["reachable"], 30), "no start")
    uri = cluster.create_database("shop", cache_size="8MB")
    run_query(uri, "CREATE TABLE orders AS SELECT 0 AS version, repeat('x', 200) FROM generate_series(1, 100000)")
    condition = f"meta skgid {ISOLATED_GROUP_ID}"
    if context.should_inject_fault:
        ports = ", ".join(str(cluster.nodes[name]["data_port"]) for name in cluster.list_nodes("log-server"))
        condition += f" tcp dport {{ {ports} }}"
    with drop_packets(condition):
        time.sleep(15)
        statements = ["UPDATE orders SET version = version + 1"] * 4 + ["SELECT min(version) FROM orders"]
        rows = try_query(uri, *statements, timeout_seconds=90)
        node = cluster.get_registered_nodes()["page-server-1"]
    assert_true(rows == [(4,)], f"four updates of a table larger than the cache: {rows}; {node=}")
    return f"{rows=}"


def list_run_directories(bucket):
    listing = bucket.send_request("GET", parameters={"list-type": "2", "prefix": "databases/"}).decode()
    return set(re.findall(r"<Key>([^<]*\.run)</Key>", listing))


class Bucket:
    def __init__(self, cluster):
        self.settings = tomllib.loads(cluster.configuration_path.read_text())["object_store"]
        self.port = cluster.nodes["object-store-1"]["control_port"]

    def build_headers(self, method, path, query, body):
        """Return the headers of a request with signature version 4."""
        timestamp, body_hash = datetime.now(UTC).strftime("%Y%m%dT%H%M%SZ"), hashlib.sha256(body).hexdigest()
        headers = {"host": f"127.0.0.1:{self.port}", "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
        header_lines, header_names = [f"{name}:{value}" for name, value in headers.items()], ";".join(headers)
        request_hash = hashlib.sha256(
            "\n".join([method, path, query, *header_lines, "", header_names, body_hash]).encode()
        )
        scope = f"{timestamp[:8]}/{self.settings['region']}/s3/aws4_request"
        signature = f"AWS4{self.settings['secret_access_key']}".encode()
        for message in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash.hexdigest()}"]:
            signature = hmac.digest(signature, message.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.settings['access_key_id']}/{scope}, "
            f"SignedHeaders={header_names}, Signature={signature.hex()}"
        )
        return headers

    def send_request(self, method, key="", parameters=None, body=b""):
        path = f"/{self.settings['bucket']}/{key}"
        query = urllib.parse.urlencode(sorted((parameters or {}).items()), quote_via=urllib.parse.quote, safe="")
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        try:
            headers = self.build_headers(method, path, query, body)
            connection.request(method, f"{path}?{query}" if query else path, body, headers)
            response = connection.getresponse()
            require_condition(response.status < 300, f"{method} {path}: status={response.status}")
            return response.read()
        finally:
            connection.close()

    def list_objects(self):
        """Return the size of each database's object by its key. The bucket must hold fewer than 1,000 objects."""
        listing = self.send_request("GET", parameters={"list-type": "2", "prefix": "databases/"}).decode()
        entries = re.findall(r"<Key>([^<]*)</Key>.*?<Size>(\d+)</Size>", listing)
        return {key: int(size) for key, size in entries}

    def list_layers(self):
        return {key: size for key, size in self.list_objects().items() if key.endswith(".layer")}

    def enable_versioning(self):
        configuration = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        self.send_request("PUT", parameters={"versioning": ""}, body=configuration)

    def corrupt_object(self, key):
        """Invert the byte in the middle of the object."""
        contents = bytearray(self.send_request("GET", key))
        contents[len(contents) // 2] ^= 0xFF
        self.send_request("PUT", key, body=bytes(contents))


@define_case(timeout_seconds=400)
def check_run_directory_that_fails_orphan_scan_is_rebuilt(context):
    """Damage on which gc fails is repaired, so that a later gc succeeds.

    Trigger: the shards split before the corrupted run directories are written. Control: they do not split.
    """
    cluster = context.start_cluster("--page-servers", 3)
    uri, bucket = cluster.create_database("shop"), Bucket(cluster)
    run_query(uri, "CREATE TABLE orders AS SELECT id, repeat('x', 200) FROM generate_series(1, 100000) id")
    cluster.require_command("gc", "shop")
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--shards", 6)
    time.sleep(3)
    earlier_keys = list_run_directories(bucket)
    run_query(uri, "UPDATE orders SET id = id + 1")
    require_condition(wait_until(lambda: list_run_directories(bucket) - earlier_keys, 120, 1), "no shard flushed")
    time.sleep(8)
    for key in list_run_directories(bucket) - earlier_keys:
        bucket.corrupt_object(key)
    cluster.run_command("gc", "shop")
    time.sleep(20)
    result = cluster.run_command("gc", "shop")
    assert_true(result.exit_code == 0, f"the second gc: {result}")
    return f"the second gc: {result}"


@define_case(timeout_seconds=150)
def check_page_server_with_absent_bucket_gives_up_its_shards(context):
    """Trigger: one of three page servers restarts with a misspelled bucket, so every request gets NoSuchBucket.

    Control: it restarts with the right bucket. A node that refuses to start is correct too.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", "--shards", 3)
    create_orders(uri, 500000)
    cluster.require_command("gc", "shop")
    bucket = "branchlnie" if context.should_inject_fault else "branchline"
    configuration = replace_configuration(cluster, 'bucket = "branchline"', f'bucket = "{bucket}"')
    try_restart_node(cluster, "page-server-1", configuration)
    time.sleep(25)
    result = retry_query(uri, "SELECT count(padding) FROM orders", 40)
    node = cluster.get_registered_nodes()["page-server-1"]
    assert_equal(f"rows 65 s after the restart of node={node}", result, [(500000,)])
    return f"node={node}"


@define_case(timeout_seconds=150)
def check_upload_that_is_corrupted_in_transit_loses_no_commit(context):
    """Trigger: one bit changes in the body of one upload of archived WAL, between a log server and the S3 service.

    Control: the proxy changes nothing. S3 refuses such a request if it has a checksum or a signed payload.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, settings=FAST_ARCHIVING)
    proxy = start_s3_proxy(context, cluster, cluster.list_nodes("log-server"))
    uri = cluster.create_database("shop")
    create_orders(uri, 100)
    time.sleep(3)
    selected_paths = []

    def invert_bit(method, path, body):
        if method != "PUT" or "/wal/" not in path or len(body) < 20000 or selected_paths:
            return body
        selected_paths.append(path)
        return body[:5000] + bytes([body[5000] ^ context.should_inject_fault]) + body[5001:]

    proxy.modify_request_body = invert_bit
    run_query(uri, "INSERT INTO orders SELECT id, md5(id::text) FROM generate_series(101, 10000) id")
    require_condition(wait_until(lambda: selected_paths, 15), "no log server uploaded WAL within 15 s")
    insert_orders(uri, range(10001, 10021), 0.25)
    crash_nodes(cluster, "page-server", "compute-agent")
    assert_equal("rows after a restart of the caches", retry_query(uri, COUNT_ORDERS, 45), [(10020,)])
    return "row_count=10020"


@define_case(timeout_seconds=150)
def check_listing_with_error_in_200_response_is_not_empty(context):
    """Trigger: etcd is lost, the nodes restart, and one listing gets status 200 with an InternalError document.

    Control: that listing gets the same document with status 500.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    proxy = start_s3_proxy(context, cluster, [])
    uri = cluster.create_database("shop")
    create_orders(uri, 100)
    cluster.require_command("gc", "shop")
    insert_orders(uri, range(101, 151))
    time.sleep(1)
    lose_etcd(cluster)
    errors = [build_s3_error(200 if context.should_inject_fault else 500, "InternalError")]
    proxy.replace_response = lambda _method, path: errors.pop() if errors and "prefix=metadata" in path else None
    proxy_path = cluster.directory / "proxy.toml"
    proxy_path.write_text(proxy.configuration)
    processes = [
        start_extra_node(context, cluster, node["role"], name, node["control_port"], name, proxy_path)
        for name, node in cluster.nodes.items()
        if node["role"] in ("controller", "log-server")
    ]
    time.sleep(6)
    require_equal("unsent errors", errors, [])
    for process in processes:
        stop_extra_node(process)
    lose_etcd(cluster)
    require_equal("exit code of metadata restore", run_metadata_restore(cluster).exit_code, 0)
    cluster.require_command("cluster", "up")
    assert_equal("rows after metadata restore", retry_query(uri, COUNT_ORDERS, 45), [(150,)])
    return "row_count=150"


@define_case(timeout_seconds=200)
def check_page_server_that_cannot_upload_gives_up_its_shards(context):
    """Trigger: every PUT of one of three page servers gets 403 AccessDenied, while its reads succeed.

    Control: all of its requests get 403, which the controller detects.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, settings={"page_server.memory_layer_limit_mb": 64})
    proxy = start_s3_proxy(context, cluster, ["page-server-1"])
    uri = cluster.create_database("shop", "--shards", 3)
    error = build_s3_error(403, "AccessDenied")
    proxy.replace_response = lambda method, _path: error if method == "PUT" or not context.should_inject_fault else None
    run_query(uri, "CREATE TABLE orders (id bigint, padding text)")
    for _ in range(40):
        statement = "INSERT INTO orders SELECT id, repeat(md5(id::text), 30) FROM generate_series(1, 10000) id"
        result = try_query(uri, statement, timeout_seconds=40)
        if result != "INSERT 0 10000":
            break
    row_count = retry_query(uri, COUNT_ORDERS, 40)
    node = cluster.get_registered_nodes()["page-server-1"]
    assert_equal(f"rows after the last insert returned {result}; node={node}", row_count, [(400000,)])
    return f"node={node}"


@define_case(timeout_seconds=150)
def check_gc_fails_while_object_store_refuses_uploads(context):
    """Trigger: every PUT gets 507 (storage full), while reads succeed. Control: all requests get 507."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    proxy = start_s3_proxy(context, cluster, cluster.list_nodes(*SERVICE_ROLES))
    create_orders(cluster.create_database("shop"), 100)
    error = build_s3_error(507, "XMinioStorageFull")
    proxy.replace_response = lambda method, _path: error if method == "PUT" or not context.should_inject_fault else None
    result = cluster.run_command("gc", "shop", timeout_seconds=90)
    faults = {name: node["faults"] for name, node in cluster.get_registered_nodes().items() if node["faults"]}
    proxy.replace_response = lambda _method, _path: None
    assert_true(result.exit_code == 1 and "object store" in str(result.error), f"gc: {result}; faults={faults}")
    return f"gc: {result}"


def get_written_bytes(node):
    with urllib.request.urlopen(f"http://127.0.0.1:{node['control_port']}/metrics") as response:
        return float(re.search(r"(?m)^branchline_log_written_bytes_total (\S+)", response.read().decode())[1])


@define_case(timeout_seconds=240)
def check_page_server_without_replicas_of_epoch_gives_up_its_shards(context):
    """A server keeps working while one of three page servers cannot reach the log servers of its epoch.

    Trigger: page-server-1 reaches only the other two of five log servers. Control: it reaches none.
    """
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--page-servers", 3, "--log-servers", 5)
    cluster.require_command("cluster", "stop-node", "page-server-1")
    start_node_in_group(cluster, "page-server-1")
    require_condition(wait_until(lambda: cluster.get_registered_nodes()["page-server-1"]["reachable"], 30), "no start")
    uri = cluster.create_database("shop", cache_size="8MB")
    run_query(uri, "CREATE TABLE orders AS SELECT 0 AS version, repeat('x', 200) FROM generate_series(1, 100000)")
    log_servers = sorted((cluster.nodes[name] for name in cluster.list_nodes("log-server")), key=get_written_bytes)
    ports = ", ".join(str(node["data_port"]) for node in log_servers[2 if context.should_inject_fault else 0 :])
    with drop_packets(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {ports} }}"):
        time.sleep(15)
        statements = ["UPDATE orders SET version = version + 1"] * 2 + ["SELECT min(version) FROM orders"]
        rows = try_query(uri, *statements, timeout_seconds=75)
        node = cluster.get_registered_nodes()["page-server-1"]
    assert_true(rows == [(2,)], f"two updates of a table larger than the cache: {rows}; {node=}")
    return f"{rows=}"


@define_case(timeout_seconds=300)
def check_stalled_uploads_of_one_database_spare_the_others(context):
    """A database loads and reads a table that is larger than the memory layers of its page server.

    Trigger: the store never answers the uploads of another database's layers. Control: it answers them with 503.
    """
    cluster = context.start_cluster("--page-servers", 1, "--object-latency", "none")
    proxy = cluster.start_proxy("http", "object-store-1", ["page-server-1"])
    other_uri = cluster.create_database("other", "--shards", 8)
    directory = cluster.get_data_directory("object-store-1") / "objects" / "branchline" / "databases"
    (other_directory,) = wait_until(lambda: list(directory.glob("*")), 30)
    uri = cluster.create_database("shop", cache_size="8MB")
    action = "stall" if context.should_inject_fault else "status"
    proxy.set_rules({"action": action, "status": 503, "method": "PUT", "path": f"/{other_directory.name}/.*layer"})
    run_query(other_uri, CREATE_TABLE.format(20000))
    require_condition(wait_until(lambda: proxy.get_request_counts()[f"{action} PUT"] > 8, 120), "no flush began")
    # The first attempts time out after about 20 s.
    time.sleep(25)
    rows = try_query(uri, CREATE_TABLE.format(300000), "SELECT count(*) FROM orders", timeout_seconds=90)
    assert_equal(f"rows with request_counts={dict(proxy.get_request_counts())}", rows, [(300000,)])


@define_case(timeout_seconds=300)
def check_stalled_uploads_of_one_database_spare_one_that_had_a_timeout(context):
    """The store never answers the uploads of one database's layers. Another database then loads and reads a table that
    is larger than the memory layers of its page server.

    Trigger: one earlier upload of that database got no answer either. Control: it got a 503.
    """
    cluster = context.start_cluster("--page-servers", 1, "--object-latency", "none")
    proxy = cluster.start_proxy("http", "object-store-1", ["page-server-1"])
    other_uri = cluster.create_database("other", "--shards", 8)
    directory = cluster.get_data_directory("object-store-1") / "objects" / "branchline" / "databases"
    (other_directory,) = wait_until(lambda: list(directory.glob("*")), 30)
    uri = cluster.create_database("shop", cache_size="8MB")
    stall_rule = {"action": "stall", "method": "PUT", "path": f"/{other_directory.name}/.*layer"}
    proxy.set_rules(stall_rule)
    run_query(other_uri, CREATE_TABLE.format(20000))
    require_condition(wait_until(lambda: proxy.get_request_counts()["stall PUT"] > 8, 120), "no flush began")
    # The first attempts time out after about 20 s.
    time.sleep(25)
    action = "stall" if context.should_inject_fault else "status"
    proxy.set_rules(stall_rule, {"action": action, "status": 503, "method": "PUT", "path": "layer", "max_count": 1})
    start_time = time.monotonic()
    rows = try_query(uri, CREATE_TABLE.format(300000), "SELECT count(*) FROM orders", timeout_seconds=120)
    assert_equal(f"rows with request_counts={dict(proxy.get_request_counts())}", rows, [(300000,)])
    return f"load_seconds={time.monotonic() - start_time:.0f}"


def restart_page_servers(cluster):
    """A page server starts with empty caches."""
    for name in cluster.list_nodes("page-server"):
        cluster.require_command("cluster", "stop-node", name)
        cluster.start_node(name)


def create_table_in_own_layer(cluster, uri, table):
    """Fill the table, and flush it with gc. Return the key of the largest new layer, and the table's checksum."""
    bucket = Bucket(cluster)
    earlier_layers = bucket.list_layers()
    run_query(
        uri,
        f"CREATE TABLE {table} WITH (autovacuum_enabled = off) AS "
        "SELECT id, md5(id::text) AS note FROM generate_series(1, 100000) AS id",
    )
    checksum = run_query(uri, CHECKSUM_QUERY.format(table))
    cluster.require_command("gc", "shop")
    new_layers = {key: size for key, size in bucket.list_layers().items() if key not in earlier_layers}
    require_condition(new_layers, f"gc flushed no layer for table={table}")
    return max(new_layers, key=new_layers.get), checksum


def read_cold_checksum(uri, table):
    evictions = ["SELECT pg_buffercache_evict_all()", "SET branchline.run_task = evict_pages"]
    return try_query(uri, *evictions, CHECKSUM_QUERY.format(table))


def wait_for_checksum(uri, table, timeout_seconds):
    """Return the first checksum that is read without an error, or the last error after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while isinstance(result := read_cold_checksum(uri, table), QueryFailure) and time.monotonic() < deadline:
        time.sleep(1)
    return result


@define_case(timeout_seconds=200)
def check_layer_that_fails_compaction_is_rebuilt(context):
    """Trigger: one byte of a layer is corrupt, and compaction reads it while the WAL is retained, but no client does.

    The layer must be rebuilt before its WAL expires, and gc must return. Control: the layer is intact.
    """
    retention_seconds = 45
    cluster = context.start_cluster("--page-servers", "1", "--object-latency", "none")
    uri = cluster.create_database("shop", "--retention", f"{retention_seconds}s")
    run_query(uri, "CREATE EXTENSION pg_buffercache", "CREATE TABLE orders (id int)")
    cluster.require_command("gc", "shop")
    layer_key, expected = create_table_in_own_layer(cluster, uri, "invoices")
    flush_time = time.monotonic()
    if context.should_inject_fault:
        Bucket(cluster).corrupt_object(layer_key)
    restart_page_servers(cluster)
    # Each gc flushes one run, as the 60 s timer does. Eight runs start a merge.
    for _ in range(8):
        run_query(uri, "INSERT INTO orders SELECT generate_series(1, 5000)")
        cluster.run_command("gc", "shop", timeout_seconds=10)
    require_condition(time.monotonic() - flush_time < retention_seconds - 15, "the merge began too late")
    while time.monotonic() - flush_time < retention_seconds + 10:
        run_query(uri, "INSERT INTO orders SELECT generate_series(1, 5000)")
        time.sleep(1)
    collection = cluster.run_command("gc", "shop", timeout_seconds=30)
    actual = wait_for_checksum(uri, "invoices", 20)
    assert_true(
        actual == expected and collection.exit_code == 0,
        f"gc: {collection}; checksum: actual={actual!r} expected={expected!r}",
    )


@define_case(timeout_seconds=240)
def check_repair_that_outlasts_the_retention_rebuilds_the_layer(context):
    """A layer is corrupt. Its rebuild waits for unavailable WAL until the layer has left the retention, and the page
    server then restarts. Trigger: gc runs before the restart. Control: it does not.
    """
    retention_seconds = 30
    settings = FAST_ARCHIVING | {"page_server.disk_cache_mb": 0, "page_server.memory_cache_mb": 0}
    cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS, settings=settings)
    proxy, bucket = cluster.start_proxy("http", "object-store-1", ["page-server-1"]), Bucket(cluster)
    uri = cluster.create_database("shop", "--retention", f"{retention_seconds}s", "--set=autovacuum=off")
    connection = context.open_connection(uri)
    run_statement(connection, f"CREATE EXTENSION pg_buffercache; {CREATE_PLAIN_ORDERS}; {INSERT_ORDERS}")
    cluster.require_command("gc", "shop")
    layer_key, expected = create_table_in_own_layer(cluster, uri, "invoices")
    # Cleanup adds margins to the retention.
    expiry_time = time.monotonic() + retention_seconds + 8

    def insert_and_list_archive_keys():
        run_statement(connection, "INSERT INTO orders VALUES (1)")
        return [key for key in bucket.list_objects() if "/wal/" in key]

    # The log servers trim the layer's WAL while they archive the next objects.
    archive_keys = insert_and_list_archive_keys()
    has_archived = wait_until(lambda: len(insert_and_list_archive_keys()) >= len(archive_keys) + 4, 60, 0.3)
    require_condition(has_archived, "no further WAL was archived")
    proxy.set_rules({"action": "status", "status": 503, "method": "GET", "path": "|".join(archive_keys)})
    bucket.corrupt_object(layer_key)
    read_cold_checksum(uri, "invoices")
    require_condition(wait_until(lambda: proxy.get_request_counts()["status GET"], 30), "no rebuild read the archive")
    time.sleep(max(0, expiry_time - time.monotonic()))
    collection = cluster.run_command("gc", "shop", timeout_seconds=20) if context.should_inject_fault else None
    cluster.kill_node("page-server-1")
    cluster.start_node("page-server-1")  # It no longer uses the proxy.
    assert_equal(f"checksum after gc: {collection}", wait_for_checksum(uri, "invoices", 60), expected)


@define_case(timeout_seconds=180)
def check_layer_is_rebuilt_after_repair_of_child_branch(context):
    """Trigger: a layer of a child branch is corrupt and is rebuilt. Then a layer of main becomes corrupt.

    Main's layer must be rebuilt within 60 s. Control: only main's layer is corrupt.
    """
    cluster = context.start_cluster("--page-servers", "1", settings={"page_server.disk_cache_mb": 0})
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE EXTENSION pg_buffercache")
    cluster.require_command("branch", "create", "shop/child")
    child_uri = cluster.get_uri("shop/child")
    cluster.require_command("gc", "shop")
    main_key, main_checksum = create_table_in_own_layer(cluster, uri, "invoices")
    child_key, child_checksum = create_table_in_own_layer(cluster, child_uri, "samples")
    if context.should_inject_fault:
        Bucket(cluster).corrupt_object(child_key)
    require_equal("checksum of the child", wait_for_checksum(child_uri, "samples", 30), child_checksum)
    time.sleep(3)
    Bucket(cluster).corrupt_object(main_key)
    start_time = time.monotonic()
    assert_equal("checksum of main after 60 s", wait_for_checksum(uri, "invoices", 60), main_checksum)
    return f"rebuilt after {time.monotonic() - start_time:.1f} s"


@define_case(timeout_seconds=120)
def check_layer_that_fails_xid_target_is_rebuilt(context):
    """Trigger: the layer with a mistake's commit is missing, and only `restore --before-xid` reads it.

    The layer must be rebuilt, so that a retry of the restore succeeds within 40 s. Control: the layer is intact.
    """
    cluster = context.start_cluster("--page-servers", "1", settings={"page_server.disk_cache_mb": 0})
    uri = cluster.create_database("shop")
    connection, bucket = context.open_connection(uri), Bucket(cluster)
    run_statement(connection, "CREATE TABLE orders WITH (autovacuum_enabled = off) AS SELECT 1 AS id")
    cluster.require_command("gc", "shop")
    earlier_layers = bucket.list_layers()
    # These commits keep the target's transaction state out of the blocks that gc reads and caches.
    commits = "DO $$ BEGIN FOR id IN 1..2500 LOOP INSERT INTO orders VALUES (id); COMMIT; END LOOP; END $$"
    run_statement(connection, commits)
    [(xid,), *_] = run_statement(connection, "DELETE FROM orders RETURNING pg_current_xact_id()::text")
    run_statement(connection, commits)
    cluster.require_command("gc", "shop")
    if context.should_inject_fault:
        for key in bucket.list_layers().keys() - earlier_layers.keys():
            bucket.send_request("DELETE", key)
    deadline = time.monotonic() + 40
    arguments = ("restore", "shop/main", "--before-xid", xid, "--name", "restored")
    while (restore := cluster.run_command(*arguments)).exit_code != 0 and time.monotonic() < deadline:
        time.sleep(2)
    assert_true(restore.exit_code == 0, f"last restore after 40 s of retries: {restore}")
    assert_equal("rows", try_query(cluster.get_uri("shop/restored"), "SELECT count(*) FROM orders"), [(2501,)])


def flush_until_merge(cluster, uri):
    """Complete the first merge of a database with one shard. It takes the eight runs after the first state."""
    bucket, seen_keys = Bucket(cluster), set()
    while len(seen_keys) <= 8:
        run_query(uri, "SELECT pg_current_xact_id(), pg_logical_emit_message(true, 'test', '')")
        cluster.require_command("gc", "shop")
        seen_keys |= list_run_directories(bucket)
    require_condition(wait_until(lambda: len(list_run_directories(bucket)) < 8, 120), "no merge has ended")


def assert_unchanged_table_survives_lost_layer(context, has_catalog_change):
    settings = {"page_server.memory_layer_limit_mb": 1024}  # The load of `events` then causes few flushes.
    cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS, settings=settings)
    # A later VACUUM could log whole images of the catalog pages.
    uri, bucket = cluster.create_database("shop", *["--set=autovacuum=off"] * has_catalog_change), Bucket(cluster)
    run_query(uri, "CREATE EXTENSION pg_buffercache", CREATE_PLAIN_ORDERS)
    create_table_in_own_layer(cluster, uri, "invoices")
    # Without the VACUUM, the next session prunes a page of pg_class, and the layer has that change too.
    run_query(uri, "CREATE TABLE items (id int)", "CREATE TABLE events (note text)")
    if not has_catalog_change:
        run_query(uri, "VACUUM pg_class")
    flush_until_merge(cluster, uri)  # Otherwise that merge could replace the layer before its loss.
    earlier_layers = bucket.list_layers()
    # The rows keep the catalog pages out of the block with the ingest state, which has a second copy.
    catalog_changes = [
        "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC",
        "INSERT INTO items SELECT generate_series(1, 2000)",
    ]
    run_query(
        uri, "INSERT INTO orders VALUES (1)", "INSERT INTO items VALUES (1)", *catalog_changes * has_catalog_change
    )
    cluster.require_command("gc", "shop")
    lost_layers = {key: size for key, size in bucket.list_layers().items() if key not in earlier_layers}
    listing = bucket.send_request("GET", parameters={"list-type": "2", "prefix": "databases/"}).decode()
    connection, count_invoices = context.open_connection(uri), "SELECT count(*) FROM invoices"
    for _ in range(1400):  # It evicts `invoices` from the cache, and makes ingest copy its state.
        run_statement(connection, "INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 100)")
    run_statement(connection, f"SET max_parallel_workers_per_gather = 0; EXPLAIN {count_invoices}")
    cluster.require_command("gc", "shop")
    cluster.kill_node("page-server-1")
    is_stored = lost_layers and lost_layers.keys() <= bucket.list_layers().keys()
    require_condition(is_stored, f"a merge has replaced {lost_layers=}")
    for key in re.findall(r"<Key>([^<]*/wal/[^<]*)</Key>", listing) + list(lost_layers) * context.should_inject_fault:
        bucket.send_request("DELETE", key)
    cluster.start_node("page-server-1")
    wait_until(lambda: try_statement(connection, count_invoices) == [(100000,)], 20, 1)
    new_session = try_query(uri, "SELECT count(*) FROM events")
    assert_equal(
        f"invoices, with lost_bytes={sum(lost_layers.values())} {new_session=}",
        try_statement(connection, count_invoices),
        [(100000,)],
    )
    assert_equal("rows in a new session", new_session, [(140000,)])
    if has_catalog_change:
        cluster.require_command("branch", "create", "shop/test")
        assert_equal("invoices on a new server", try_query(cluster.get_uri("shop/test"), count_invoices), [(100000,)])


@define_case(timeout_seconds=300)
def check_lost_layer_fails_no_read_of_an_unchanged_table(context):
    """A layer has only changes of `orders` and `items`. Its WAL is gone, as after the retention.

    Trigger: that layer is lost. Control: only the WAL is gone.
    """
    assert_unchanged_table_survives_lost_layer(context, has_catalog_change=False)


@define_case(timeout_seconds=300)
def check_lost_layer_with_catalog_pages_fails_no_read_of_an_unchanged_table(context):
    """The same, but the layer also has a `GRANT`, which changes a page of `pg_class`."""
    assert_unchanged_table_survives_lost_layer(context, has_catalog_change=True)


@define_case(timeout_seconds=300)
def check_old_lost_layer_stops_no_ingest_after_few_large_transactions(context):
    """Trigger: a layer with only changes of an earlier and a later table is lost. Control: it is intact."""
    cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS)
    uri, bucket = cluster.create_database("shop"), Bucket(cluster)
    run_query(uri, "CREATE EXTENSION pg_buffercache", CREATE_PLAIN_ORDERS)
    _, expected = create_table_in_own_layer(cluster, uri, "invoices")
    run_query(uri, "CREATE TABLE items (id int)")
    cluster.require_command("gc", "shop")
    earlier_layers = bucket.list_layers()
    run_query(uri, INSERT_ORDERS, "INSERT INTO items VALUES (1)")
    cluster.require_command("gc", "shop")
    lost_keys = bucket.list_layers().keys() - earlier_layers.keys()
    for _ in range(10):  # Ingest copies its state after 64 MB of WAL.
        run_query(uri, WRITE_WAL)
    cluster.require_command("gc", "shop")
    cluster.kill_node("page-server-1")
    for key in lost_keys if context.should_inject_fault else []:
        bucket.send_request("DELETE", key)
    cluster.start_node("page-server-1")
    results = []
    wait_until(lambda: results.append(read_cold_checksum(uri, "invoices")) or results[-1] == expected, 60)
    assert_equal(f"failed reads of a table without a page in the {len(lost_keys)} lost layers", results[:-1][:1], [])


@define_case(timeout_seconds=180)
def check_lost_layer_with_the_ingest_state_stops_no_ingest(context):
    """Trigger: the first state, which has no WAL, loses its layers before ingest has copied its state. Control: no loss."""
    cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS)
    uri, bucket = cluster.create_database("shop", "--shards", 1, "--set=autovacuum=off"), Bucket(cluster)
    first_layers, connection = bucket.list_layers(), context.open_connection(uri)
    run_statement(connection, "CREATE EXTENSION pg_buffercache; CREATE TABLE items (id int)")

    def insert_and_count_cold_items():
        run_statement(connection, "INSERT INTO items SELECT generate_series(1, 1000)")
        run_statement(connection, "SELECT pg_buffercache_evict_relation('items')")
        run_statement(connection, "SET branchline.run_task = evict_pages")
        return try_statement(connection, "SELECT count(*) FROM items")

    # The session then has the catalog pages that it needs, which the lost layers hold.
    require_equal("rows before the loss", insert_and_count_cold_items(), [(1000,)])
    cluster.require_command("gc", "shop")
    cluster.kill_node("page-server-1")
    require_condition(
        first_layers and first_layers.keys() <= bucket.list_layers().keys(), f"gc replaced {first_layers=}"
    )
    for key in first_layers if context.should_inject_fault else []:
        bucket.send_request("DELETE", key)
    cluster.start_node("page-server-1")
    assert_equal("rows after the loss", insert_and_count_cold_items(), [(2000,)])


@define_case(timeout_seconds=150)
def check_first_state_is_restored_from_earlier_object_versions(context):
    """The bucket keeps versions. Trigger: the first state, which has no WAL, loses its layers and gets a corrupt run
    directory. Control: they are intact.
    """
    cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS, settings={"page_server.disk_cache_mb": 0})
    bucket = Bucket(cluster)
    bucket.enable_versioning()
    uri = cluster.create_database("shop", "--shards", 1)
    layer_keys, directory_keys = bucket.list_layers(), list_run_directories(bucket)
    require_condition(layer_keys and directory_keys, "the first state has no objects")
    expected = run_query(uri, "CREATE EXTENSION pg_buffercache", CHECKSUM_QUERY.format("pg_description"))
    cluster.kill_node("page-server-1")
    if context.should_inject_fault:
        for key in layer_keys:
            bucket.send_request("DELETE", key)
        for key in directory_keys & list_run_directories(bucket):
            bucket.corrupt_object(key)
    cluster.start_node("page-server-1")
    assert_equal("checksum of pg_description", wait_for_checksum(uri, "pg_description", 60), expected)


@define_case(timeout_seconds=200)
def check_merged_layer_of_a_copied_database_is_rebuilt(context):
    """Trigger: a layer of a database's file copy is lost after a merge, so its rebuild reads the template's pages too.

    Control: the layer is intact.
    """
    cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS, settings={"page_server.disk_cache_mb": 0})
    uri, bucket = cluster.create_database("shop", "--shards", 1), Bucket(cluster)
    run_query(uri, "CREATE EXTENSION pg_buffercache", CREATE_TABLE.format(15000), "CREATE TABLE items (id int)")
    expected = run_query(uri, CHECKSUM_QUERY.format("orders"))
    cluster.require_command("gc", "shop")
    earlier_layers = bucket.list_layers()
    run_query(uri, "CREATE DATABASE clone TEMPLATE postgres STRATEGY file_copy")
    cluster.require_command("gc", "shop")
    copied_keys = bucket.list_layers().keys() - earlier_layers.keys()
    for _ in range(8):  # Eight runs start a merge, which keeps the layers that have only pages of the copy.
        run_query(uri, "INSERT INTO items VALUES (1)")
        cluster.require_command("gc", "shop")
    require_condition(wait_until(lambda: len(list_run_directories(bucket)) < 8, 60), "no merge has ended")
    lost_keys = copied_keys & bucket.list_layers().keys()
    require_condition(lost_keys, "the merge kept no layer of the copy")
    cluster.kill_node("page-server-1")
    for key in lost_keys if context.should_inject_fault else []:
        bucket.send_request("DELETE", key)
    cluster.start_node("page-server-1")
    clone_uri = urllib.parse.urlsplit(uri)._replace(path="/clone").geturl()
    assert_equal("checksum of the copy", wait_for_checksum(clone_uri, "orders", 60), expected)
