"""A lost layer that no WAL can rebuild holds only pages of one table."""

import time

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    try_query,
    wait_until,
)
from reproductions.storage.layers import CHECKSUM_QUERY, CREATE_TABLE, Bucket
from reproductions.storage.repairs import read_cold_checksum
from reproductions.support.databases import FAST_ARCHIVING, FAST_STORAGE_FLAGS, create_pg_database
from reproductions.support.nodes import crash_nodes


def lose_layer_of_cached_table(context):
    """Return the cluster and its URI. The server caches the table `orders` of the PostgreSQL database `application`."""
    settings = FAST_ARCHIVING | {"page_server.disk_cache_mb": 0}
    cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS, settings=settings)
    uri = cluster.create_database(
        "shop", "--shards", 1, "--retention", "2s", "--set=autovacuum=off", cache_size="256MB"
    )
    application_uri, bucket = create_pg_database(uri, "application"), Bucket(cluster)
    run_query(uri, "CREATE EXTENSION pg_buffercache", "CREATE TABLE items (id int)")
    cluster.require_command("gc", "shop")
    earlier_layers = bucket.list_layers()
    run_query(application_uri, CREATE_TABLE.format(30000))
    cluster.require_command("gc", "shop")
    load_keys = bucket.list_layers().keys() - earlier_layers.keys()
    time.sleep(4)
    cluster.require_command("gc", "shop")
    # The fold keeps the layers that have only pages of the table.
    table_keys = load_keys & bucket.list_layers().keys()
    require_condition(table_keys, "the fold kept no layer of the table")
    run_query(application_uri, *[CHECKSUM_QUERY.format("orders")] * 2)
    if context.should_inject_fault:
        bucket.send_request("DELETE", min(table_keys))
    crash_nodes(cluster, "page-server")
    tables = [damage["tables"] for damage in cluster.run_command("verify", "shop").value["damages"]]
    require_equal("damaged tables", tables, [["application.public.orders"]] if context.should_inject_fault else [])
    return cluster, uri


@define_case(timeout_seconds=180)
def check_file_copy_of_database_with_lost_layer_stops_no_ingest(context):
    """A lost layer fails only the reads that need it. The copy may fail, or reads of the copied table.

    Trigger: a layer of the template's table is lost, while the server still caches its pages. Control: no loss.
    """
    _, uri = lose_layer_of_cached_table(context)
    try_query(uri, "CREATE DATABASE clone TEMPLATE application STRATEGY file_copy")
    checksum = run_query(uri, "INSERT INTO items VALUES (1)", CHECKSUM_QUERY.format("items"))
    time.sleep(15)
    assert_equal(
        "table of another PostgreSQL database, 15 s after the copy", read_cold_checksum(uri, "items"), checksum
    )


@define_case(timeout_seconds=180)
def check_standby_starts_while_a_hot_page_is_lost(context):
    """A lost layer fails only the reads that need it, so the database still gets a standby.

    Trigger: a layer with hot pages of one table is lost. Control: no loss.
    """
    cluster, _ = lose_layer_of_cached_table(context)
    cluster.require_command("database", "update", "shop", "--standbys", 1)

    def list_standbys():
        return cluster.require_command("database", "show", "shop")["standbys"]

    has_standby = wait_until(lambda: any(standby["pid"] for standby in list_standbys()), 60, 1)
    assert_true(has_standby, f"no standby runs after 60 s: {list_standbys()}")
