"""The pages that a replacement has at the switch."""

import re
from pathlib import Path

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    wait_until,
)
from reproductions.support.databases import CLUSTER_FLAGS

PAGE_COUNT = 4000
COUNT_ITEMS = "SELECT count(*) FROM items"


def read_agent_logs(cluster):
    return "".join(path.read_text() for path in Path(cluster.directory).glob("logs/compute-agent*.log"))


def count_loaded_pages(cluster):
    pattern = r"(?:warmed the page cache|a later hot set).* page_count=(\d+)"
    return sum(map(int, re.findall(pattern, read_agent_logs(cluster))))


def get_hot_page_count(cluster):
    return cluster.require_command("database", "show", "shop")["hot_set_bytes"] // 8192


@define_case(timeout_seconds=260)
def check_replacement_has_pages_that_were_first_read_after_its_warming(context):
    """Trigger: the first read of a table follows the replacement's warming. Control: it precedes the swap."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", cache_size="256MB")
    run_query(
        uri,
        "CREATE EXTENSION pg_buffercache",
        "CREATE TABLE items WITH (fillfactor = 10, autovacuum_enabled = off) AS "
        f"SELECT repeat('x', 800) FROM generate_series(1, {PAGE_COUNT})",
        "CREATE TABLE padding WITH (fillfactor = 10, autovacuum_enabled = off) AS TABLE items",
        "VACUUM items, padding",
    )
    # The primary's periodic hot set then lists the pages, and the one that it publishes for the swap does not.
    is_published = wait_until(lambda: get_hot_page_count(cluster) >= PAGE_COUNT * 1.5, 60)
    require_condition(is_published, "the primary has not published the pages of its tables")
    run_query(
        uri,
        "SELECT pg_buffercache_evict_relation('items'), pg_buffercache_evict_relation('padding')",
        "SET branchline.run_task = evict_pages",
    )
    connection = context.open_connection(uri)
    run_statement(connection, "SET statement_timeout = '20s'")
    if not context.should_inject_fault:
        run_statement(connection, COUNT_ITEMS)
    run_statement(connection, "BEGIN; SELECT pg_current_xact_id()")
    warming_count = read_agent_logs(cluster).count("warmed the page cache")
    swap = cluster.start_command("swap", "shop")
    is_warm = wait_until(lambda: read_agent_logs(cluster).count("warmed the page cache") > warming_count, 60)
    require_condition(is_warm, "the replacement has not finished its warming")
    if context.should_inject_fault:
        run_statement(connection, COUNT_ITEMS)
        # A hot set may lack the last pages of a scan, which are too few for another publication.
        run_statement(connection, "SELECT count(*) FROM padding")
        is_loaded = wait_until(lambda: count_loaded_pages(cluster) >= PAGE_COUNT * 1.5, 60)
        assert_true(is_loaded, f"the replacement loaded only page_count={count_loaded_pages(cluster)}")
    run_statement(connection, "COMMIT")
    assert_equal("exit code of the swap", swap.wait(60), 0)
    for name in cluster.list_nodes("page-server"):
        cluster.kill_node(name)
    assert_equal("row count without page servers", run_statement(connection, COUNT_ITEMS), [(PAGE_COUNT,)])
