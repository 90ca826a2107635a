"""The pages that a replacement has at the switch."""

import re
from pathlib import Path

from reproductions.harness import assert_equal, define_case, require_condition, run_query, run_statement, wait_until
from reproductions.support.databases import CLUSTER_FLAGS

PAGE_COUNT = 4000
COUNT_ITEMS = "SELECT count(*) FROM items"


def read_agent_logs(cluster):
    return "".join(path.read_text() for path in Path(cluster.directory).glob("logs/compute-agent*.log"))


@define_case(timeout_seconds=200)
def check_replacement_has_pages_that_were_first_read_after_its_warming(context):
    """Trigger: the first read of a table follows the replacement's warming. Control: it precedes the swap."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", cache_size="256MB")
    run_query(
        uri,
        "CREATE EXTENSION pg_buffercache",
        "CREATE TABLE items WITH (fillfactor = 10, autovacuum_enabled = off) AS "
        f"SELECT repeat('x', 800) FROM generate_series(1, {PAGE_COUNT})",
        "VACUUM items",
        "SELECT pg_buffercache_evict_relation('items')",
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
        pattern = re.compile(r"a later hot set page_count=(\d+)")
        wait_until(lambda: sum(map(int, pattern.findall(read_agent_logs(cluster)))) >= PAGE_COUNT, 60)
    run_statement(connection, "COMMIT")
    assert_equal("exit code of the swap", swap.wait(60), 0)
    for name in cluster.list_nodes("page-server"):
        cluster.kill_node(name)
    assert_equal("row count without page servers", run_statement(connection, COUNT_ITEMS), [(PAGE_COUNT,)])
