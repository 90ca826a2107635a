"""Commits while the object store, or only the metadata backup, is unavailable."""

from reproductions.harness import assert_equal, assert_true, define_case, find_paths, run_query, try_query, wait_until
from reproductions.support.databases import COUNT_ORDERS, FAST_ARCHIVING, INSERT_ORDERS, start_database, wait_for_query
from reproductions.support.disasters import (
    FAILING_BACKUPS,
    assert_rows_or_error,
    erase_nodes_together,
    lose_and_restore_etcd,
)

WRITE_WAL = "SELECT count(pg_logical_emit_message(true, 'test', repeat('x', 1 << 20))) FROM generate_series(1, 8)"


@define_case(timeout_seconds=300)
def check_failing_backups_do_not_fill_the_journals(context):
    """A client writes twice the size of the journals. Then etcd is lost.

    Trigger: no metadata backup succeeds meanwhile, so the restored branch may need `branch recover`. Control: they do.
    """
    cluster, uri = start_database(context, settings=FAST_ARCHIVING | {"log_server.max_journal_bytes": 64 << 20})
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    wait_for_query(uri, COUNT_ORDERS)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    run_query(uri, INSERT_ORDERS)
    for index in range(16):
        assert_equal(f"result of write {index}", try_query(uri, WRITE_WAL, timeout_seconds=60), [(8,)])
    lose_and_restore_etcd(cluster)
    proxy.set_rules()
    assert_rows_or_error(uri, 2000)
    cluster.require_command("branch", "recover", "shop", "--accept-data-loss")
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=300)
def check_ingest_continues_without_the_object_store(context):
    """A client loads and reads a table that exceeds both its cache and the page server's memory layers.

    Trigger: the object store is down meanwhile. Control: it is not.
    """
    cluster = context.start_cluster("--page-servers", 1, settings={"page_server.memory_layer_limit_mb": 8})
    uri = cluster.create_database("shop", cache_size="16MB")
    insert_rows = "INSERT INTO orders SELECT id, repeat(md5(id::text), 30) FROM generate_series(1, {}) AS id"
    run_query(uri, "CREATE TABLE orders (id int, payload text)", insert_rows.format(1), COUNT_ORDERS)
    if context.should_inject_fault:
        cluster.kill_node("object-store-1")
    rows = try_query(uri, insert_rows.format(59999), COUNT_ORDERS, timeout_seconds=90)
    assert_equal("rows during the outage", rows, [(60000,)])
    cluster.require_command("cluster", "up")
    directory = cluster.get_data_directory("page-server-1")
    assert_true(wait_until(lambda: not find_paths(directory, "**/spool/*"), 90), "the spool is not uploaded")
    cluster.require_command("gc", "shop")
    erase_nodes_together(cluster, cluster.list_nodes("page-server", "compute-agent"))
    cluster.require_command("cluster", "up")
    assert_equal("rows from the object store", wait_for_query(uri, COUNT_ORDERS, 60), [(60000,)])
