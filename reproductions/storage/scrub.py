"""`verify` and the scrub find damage in objects that nothing else reads."""

from datetime import datetime

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    start_thread,
    wait_until,
)
from reproductions.storage.layers import CHECKSUM_QUERY, CREATE_TABLE, Bucket, wait_for_checksum
from reproductions.support.databases import FAST_ARCHIVING, FAST_STORAGE_FLAGS

ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


class StoredOrders:
    """A database whose table `orders` is in layer_key, and whose first WAL is in archive_key."""

    def __init__(self, context, is_versioned, settings=None):
        settings = FAST_ARCHIVING | {"page_server.disk_cache_mb": 0} | (settings or {})
        self.cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS, settings=settings)
        self.bucket = Bucket(self.cluster)
        if is_versioned:
            self.bucket.enable_versioning()
        self.uri = self.cluster.create_database("shop", "--shards", 1, "--set=autovacuum=off")
        first_layers = self.bucket.list_layers()
        self.index_copy_key = next(key for key in self.bucket.list_objects() if key.endswith(".indexes"))
        run_query(self.uri, "CREATE EXTENSION pg_buffercache")
        require_condition(first_keys := wait_until(self.list_archive_keys, 60), "no WAL was archived")
        [(self.load_time,)] = run_query(self.uri, "SELECT clock_timestamp()")
        self.checksum = run_query(self.uri, CREATE_TABLE.format(1000), CHECKSUM_QUERY.format("orders"))
        require_condition(wait_until(lambda: self.list_archive_keys() != first_keys, 60), "the load was not archived")
        self.cluster.require_command("gc", "shop")
        layers = self.bucket.list_layers()
        self.layer_key, self.archive_key = max(layers.keys() - first_layers, key=layers.get), first_keys[0]

    def list_archive_keys(self):
        return sorted(key for key in self.bucket.list_objects() if "/wal/" in key)

    def run_verification(self, *flags):
        """Return the exit code, and the result with its damages by kind."""
        result = self.cluster.run_command("verify", "shop", *flags)
        assert_true("damages" in result.value, str(result))
        damages = {damage["kind"]: damage for damage in result.value["damages"]}
        assert_equal("reports of damage", result.value["damages"], list(damages.values()))
        return result.exit_code, result.value | {"damages": damages}


@define_case(timeout_seconds=180)
def check_verify_names_and_rebuilds_damaged_layer(context):
    """Trigger: a layer is corrupt, and after its repair an object of the archive is deleted. Control: both are intact."""
    orders = StoredOrders(context, is_versioned=False)
    if context.should_inject_fault:
        orders.bucket.corrupt_object(orders.layer_key)
        exit_code, result = orders.run_verification("--repair")
        damage = result["damages"]["layer"]
        assert_true(exit_code == 0 and damage["repaired"] and orders.layer_key in damage["message"], str(result))
        assert_true("postgres.public.orders" in damage["tables"], str(damage))
        start_time, end_time = (datetime.fromisoformat(damage[name]) for name in ("start_time", "end_time"))
        assert_true(start_time < orders.load_time < end_time, f"load_time={orders.load_time} is outside {damage}")
    exit_code, result = orders.run_verification()
    assert_equal("outcome", (exit_code, result["damages"], result["bucket_keeps_versions"]), (0, {}, False))
    assert_true(result["layer_bytes"] > 0 and result["archive_bytes"] > 0, str(result))
    orders.cluster.kill_node("page-server-1")
    orders.cluster.start_node("page-server-1")
    assert_equal("checksum", wait_for_checksum(orders.uri, "orders", 60), orders.checksum)
    if context.should_inject_fault:
        orders.bucket.send_request("DELETE", orders.archive_key)
        exit_code, result = orders.run_verification("--repair")
        assert_true(exit_code == 1 and "no intact version" in result["damages"]["archive"]["message"], str(result))


@define_case(timeout_seconds=180)
def check_verify_restores_archived_wal_only_with_repair(context):
    """The bucket keeps versions. Trigger: an object of the archive is emptied. Control: it is intact."""
    orders = StoredOrders(context, is_versioned=True)
    contents = orders.bucket.send_request("GET", orders.archive_key)
    if context.should_inject_fault:
        orders.bucket.send_request("PUT", orders.archive_key)
    outcomes = [orders.run_verification(*flags) for flags in ([], ["--repair"], [])]
    expected = [(1, ["archive"]), (0, ["archive"]), (0, [])] if context.should_inject_fault else [(0, [])] * 3
    assert_equal("outcomes", [(exit_code, list(result["damages"])) for exit_code, result in outcomes], expected)
    assert_equal("bucket_keeps_versions", outcomes[0][1]["bucket_keeps_versions"], True)
    assert_true(orders.bucket.send_request("GET", orders.archive_key) == contents, "the object has other contents")


@define_case(timeout_seconds=180)
def check_verify_restores_archived_wal_truncated_between_frames(context):
    """The bucket keeps versions. Trigger: an object of the archive keeps only its first block. Control: it is intact."""
    orders = StoredOrders(context, is_versioned=True)

    def archive_several_blocks():
        run_query(
            orders.uri, "SELECT pg_logical_emit_message(true, '', repeat('x', 1000)) FROM generate_series(1, 5000)"
        )
        objects = ((key, orders.bucket.send_request("GET", key)) for key in orders.list_archive_keys())
        return next(((key, contents) for key, contents in objects if contents.count(ZSTD_MAGIC) > 3), None)

    require_condition(archive_object := wait_until(archive_several_blocks, 60, 2), "no object has several blocks")
    key, contents = archive_object
    # The last object also has the archive's root.
    run_query(orders.uri, "DELETE FROM orders")
    require_condition(wait_until(lambda: orders.list_archive_keys()[-1] != key, 60), f"{key=} is the last object")
    if context.should_inject_fault:
        orders.bucket.send_request("PUT", key, body=contents[: contents.index(ZSTD_MAGIC, 1)])
    exit_code, result = orders.run_verification("--repair")
    assert_equal(
        "outcome", (exit_code, list(result["damages"])), (0, ["archive"] if context.should_inject_fault else [])
    )
    assert_true(orders.bucket.send_request("GET", key) == contents, f"{key=} has other contents")


@define_case(timeout_seconds=180)
def check_verify_reports_and_restores_redundant_copies(context):
    """Trigger: the index copies, or one copy of each manifest, are emptied, and finally both. Control: all are intact."""
    orders = StoredOrders(context, is_versioned=False)

    def get_outcome(*flags):
        result = orders.cluster.run_command("verify", "shop", *flags)
        assert_true("damages" in result.value, str(result))
        return result.exit_code, {damage["kind"] for damage in result.value["damages"]}

    def list_keys(suffix):
        return {key for key in orders.bucket.list_objects() if key.endswith(suffix)}

    def collect_outcomes(suffix):
        """Return None if a flush may have replaced the damaged objects meanwhile."""
        keys = list_keys(suffix)
        for key in keys if context.should_inject_fault else ():
            orders.bucket.send_request("PUT", key)
        outcomes = [get_outcome(), get_outcome("--repair"), get_outcome()]
        return outcomes if list_keys(suffix) <= keys else None

    def assert_outcomes(suffix, expected):
        outcomes = wait_until(lambda: collect_outcomes(suffix), 120)
        assert_equal(f"outcomes for {suffix=}", outcomes, expected if context.should_inject_fault else [(0, set())] * 3)

    for suffix in (".indexes", ".manifest", ".manifest-copy"):
        assert_outcomes(suffix, [(1, {"copy"}), (0, {"copy"}), (0, set())])
    assert_outcomes((".manifest", ".manifest-copy"), [(1, {"layer"})] * 3)


@define_case(timeout_seconds=180)
def check_verify_continues_after_a_split_and_a_restart(context):
    """Trigger: while a step waits for a corrupt layer, its shard splits and its page server restarts. Control: only the restart."""
    orders = StoredOrders(context, is_versioned=False)
    cluster = orders.cluster
    proxy = cluster.start_proxy("http", "object-store-1", ["page-server-1"])
    orders.bucket.corrupt_object(orders.layer_key)
    proxy.set_rules({"action": "stall", "method": "GET", "path": orders.layer_key})
    verification = start_thread(cluster.run_command, "verify", "shop", "--repair")
    require_condition(wait_until(lambda: proxy.get_request_counts()["stall GET"], 60), "no step read the layer")
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--shards", 2)
        is_split = wait_until(lambda: cluster.require_command("database", "show", "shop")["shard_count"] == 2, 60)
        require_condition(is_split, "the shard has not split")
    cluster.kill_node("page-server-1")
    cluster.start_node("page-server-1")  # It no longer uses the proxy.
    result = verification.result()
    assert_true(result.exit_code == 0, f"verify: {result}")
    exit_code, result = orders.run_verification()
    assert_equal("outcome of the next verify", (exit_code, result["damages"]), (0, {}))


@define_case(timeout_seconds=240)
def check_scrub_restores_objects_that_nothing_reads(context):
    """The bucket keeps versions. Trigger: a layer, an index copy and archived WAL are overwritten. Control: none is."""
    orders = StoredOrders(context, is_versioned=True, settings={"page_server.scrub_period_seconds": 5})
    keys = (orders.layer_key, orders.index_copy_key, orders.archive_key)
    originals = {key: orders.bucket.send_request("GET", key) for key in keys}
    for key, contents in originals.items() if context.should_inject_fault else ():
        orders.bucket.send_request("PUT", key, body=contents[::-1])

    def list_damaged_keys():
        return [key for key, contents in originals.items() if orders.bucket.send_request("GET", key) != contents]

    wait_until(lambda: not list_damaged_keys(), 120, 0.5)
    assert_equal("damaged objects", list_damaged_keys(), [])
