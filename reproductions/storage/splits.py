"""Each half of a split ingests WAL from before the split again, with its narrower filter."""

import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import assert_equal, define_case, require_condition, require_equal, run_query
from reproductions.storage.layers import CREATE_TABLE, Bucket
from reproductions.storage.repairs import REWRITE_PAYLOADS
from reproductions.support.databases import FAST_STORAGE_FLAGS, crash_server, create_pg_database
from reproductions.support.nodes import crash_nodes

TABLES = [f"orders_{number}" for number in range(8)]
EXPECTED_COUNTS = [900] * len(TABLES)
UPDATE_ORDERS = [REWRITE_PAYLOADS, "VACUUM (TRUNCATE false) orders"]
SELECT_ROWS = "SELECT id, repeat('x', 900) AS payload FROM generate_series({}, {}) AS id"


def load_tables(uri):
    """`CREATE TABLE AS` leaves unused blocks at a table's end, and the next `INSERT` writes the last of them."""
    for table in TABLES:
        run_query(uri, f"CREATE TABLE {table} AS {SELECT_ROWS.format(1, 530)}")
        run_query(uri, f"INSERT INTO {table} {SELECT_ROWS.format(531, 531)}")


def fill_unused_blocks(uri):
    for table in TABLES:
        run_query(uri, f"VACUUM {table}", f"INSERT INTO {table} {SELECT_ROWS.format(532, 900)}")


def count_rows(uri):
    return [run_query(uri, f"SELECT count(*) FROM {table}")[0][0] for table in TABLES]


def count_rows_of_copy(cluster, branch):
    uri = cluster.get_uri(branch)
    run_query(uri, "CREATE DATABASE clone TEMPLATE application STRATEGY file_copy")
    # The server that made the copy has its pages in the local cache.
    crash_server(cluster, branch)
    return count_rows(make_conninfo(uri, dbname="clone"))


def repair_layer_from_before_split(context):
    """Return a cluster whose PostgreSQL database `application` has unused blocks that were filled after a split."""
    cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS, settings={"page_server.disk_cache_mb": 0})
    # With few shared buffers, PostgreSQL extends a table by one block at a time.
    uri = cluster.create_database("shop", "--shards", 1, "--set=autovacuum=off", cache_size="1GB")
    bucket = Bucket(cluster)
    template_uri = create_pg_database(uri, "application")
    cluster.require_command("gc", "shop")
    earlier_layers = bucket.list_layers()
    load_tables(template_uri)
    cluster.require_command("gc", "shop")
    load_keys = bucket.list_layers().keys() - earlier_layers.keys()
    require_equal("number of layers with the load", len(load_keys), 1)
    cluster.require_command("database", "update", "shop", "--shards", 2)
    fill_unused_blocks(template_uri)
    cluster.require_command("gc", "shop")
    if context.should_inject_fault:
        bucket.corrupt_object(*load_keys)
    damages = cluster.require_command("verify", "shop", "--repair")["damages"]
    require_condition(bool(damages) == context.should_inject_fault, f"verify reported {damages=}")
    crash_nodes(cluster, "page-server")
    require_equal("rows of the template", count_rows(template_uri), EXPECTED_COUNTS)
    return cluster


@define_case(timeout_seconds=180)
def check_file_copy_has_all_rows_after_repair_of_layer_from_before_split(context):
    """A database copy has every row of its template.

    Tables have unused blocks, which inserts fill after a shard split. Trigger: the layer with their load is corrupt,
    and is rebuilt from the WAL. Control: it is intact. In both, the page server restarts before the copy.
    """
    cluster = repair_layer_from_before_split(context)
    assert_equal("rows of the copy", count_rows_of_copy(cluster, "shop/main"), EXPECTED_COUNTS)


@define_case(timeout_seconds=180)
def check_moved_database_has_all_rows_after_repair_of_layer_from_before_split(context):
    """`ALTER DATABASE SET TABLESPACE` keeps every row.

    Trigger: a layer from before a shard split is corrupt, and is rebuilt from the WAL. Control: it is intact.
    """
    cluster = repair_layer_from_before_split(context)
    uri = cluster.get_uri("shop/main")
    run_query(uri, "SET allow_in_place_tablespaces = on", "CREATE TABLESPACE archive LOCATION ''")
    run_query(uri, "ALTER DATABASE application SET TABLESPACE archive")
    crash_server(cluster, "shop/main")
    assert_equal("rows after the move", count_rows(make_conninfo(uri, dbname="application")), EXPECTED_COUNTS)


@define_case(timeout_seconds=180)
def check_file_copy_on_branch_has_all_rows_after_split_while_page_server_is_down(context):
    """A database copy has every row of its template, with no damage to any object.

    The parent has the tables with unused blocks, and its branch fills those. Only the branch writes enough for a flush.
    Trigger: the page server crashes before the split, so nothing flushes the parent, and both halves ingest its WAL.
    Control: it crashes after the split. The split may be refused.
    """
    settings = {"page_server.memory_layer_limit_mb": 24}
    cluster = context.start_cluster("--page-servers", 1, *FAST_STORAGE_FLAGS, settings=settings)
    uri = cluster.create_database("shop", "--shards", 1, "--set=autovacuum=off", cache_size="1GB")
    template_uri, bucket = create_pg_database(uri, "application"), Bucket(cluster)
    run_query(uri, CREATE_TABLE.format(50), *UPDATE_ORDERS * 3)
    cluster.require_command("gc", "shop")
    earlier_layers = bucket.list_layers()
    load_tables(template_uri)
    cluster.require_command("branch", "create", "shop/restored")
    branch_uri = cluster.get_uri("shop/restored")
    fill_unused_blocks(make_conninfo(branch_uri, dbname="application"))
    run_query(branch_uri, *UPDATE_ORDERS * 150)
    time.sleep(5)
    flushed_branches = {key.split("/")[3] for key in bucket.list_layers().keys() - earlier_layers.keys()}
    is_only_branch_flushed = flushed_branches and min(earlier_layers).split("/")[3] not in flushed_branches
    require_condition(is_only_branch_flushed, f"{flushed_branches=}, expected only shop/restored")
    if context.should_inject_fault:
        cluster.kill_node("page-server-1")
    cluster.run_command("database", "update", "shop", "--shards", 2)
    crash_nodes(cluster, "page-server")
    require_equal("rows of the template", count_rows(make_conninfo(branch_uri, dbname="application")), EXPECTED_COUNTS)
    assert_equal("rows of the copy", count_rows_of_copy(cluster, "shop/restored"), EXPECTED_COUNTS)
