"""The shards and test branches of one database must not exhaust the log servers, which all databases share."""

from reproductions.harness import assert_equal, assert_true, define_case, run_query
from reproductions.support.databases import (
    COUNT_ORDERS,
    CREATE_PLAIN_ORDERS,
    FAST_STORAGE_FLAGS,
    INSERT_100_ORDERS,
    OrderWriters,
    crash_server,
    start_test_branch,
)

SHARD_COUNT = 32
TEST_BRANCH_COUNT = 4
MAX_LOG_SERVER_THREADS = 64
MAX_CONNECTIONS_PER_NODE = 5


@define_case(timeout_seconds=180)
def check_sharded_test_branches_do_not_exhaust_log_servers(context):
    """Trigger: a log server is down while the branches start and another database fails over. Control: none is."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    neighbor_uri = cluster.create_database("neighbor", "--shards", 1, cache_size="16MB")
    writers = OrderWriters(context, neighbor_uri, 1, think_seconds=0.1)
    run_query(cluster.create_database("shop", "--shards", SHARD_COUNT, cache_size="16MB"), CREATE_PLAIN_ORDERS)
    first_server, *other_servers = cluster.list_nodes("log-server")
    if context.should_inject_fault:
        cluster.kill_node(first_server)
    for index in range(TEST_BRANCH_COUNT):
        start_test_branch(cluster, f"test-{index}")
    test_uri = cluster.get_uri("shop/test-0")
    run_query(test_uri, INSERT_100_ORDERS)
    crash_server(cluster, "neighbor/main")
    crash_server(cluster, "shop/test-0")
    assert_equal("missing IDs", writers.find_missing_ids(neighbor_uri), [])
    assert_equal("orders of the test branch", run_query(test_uri, COUNT_ORDERS), [(100,)])
    for name in other_servers:
        (process,) = cluster.list_processes(name)
        thread_count, port = process.num_threads(), cluster.nodes[name]["data_port"]
        connection_count = sum(connection.laddr.port == port for connection in process.net_connections("tcp"))
        assert_true(
            thread_count <= MAX_LOG_SERVER_THREADS
            and connection_count <= MAX_CONNECTIONS_PER_NODE * len(cluster.nodes),
            f"{name} has thread_count={thread_count} and connection_count={connection_count}",
        )
