"""The loss and the return of whole failure domains."""

import time

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    wait_until,
)
from reproductions.support.databases import wait_for_query
from reproductions.support.disasters import erase_nodes_together, kill_nodes_together
from reproductions.support.nodes import count_degraded_epochs


@define_case(timeout_seconds=240)
def check_logs_regain_their_spread_after_a_domain_returns(context):
    """Domain 1 has two of the four log servers, and loses their disks.

    Trigger: domain 2 was down before, so the logs had moved to both of those servers. Control: it was not.
    """
    cluster = context.start_cluster("--failure-domains", 3, "--log-servers", 4, "--page-servers", 1)
    statuses = cluster.get_node_statuses()
    domains = [statuses[name]["failure_domain"] for name in cluster.list_nodes("log-server")]
    require_equal("failure domains", domains, ["domain-1", "domain-2", "domain-3", "domain-1"])
    uris = [cluster.create_database(name, "--shards", 1) for name in ("shop", "other")]
    for uri in uris:
        run_query(uri, "CREATE TABLE orders (id int)")
    if context.should_inject_fault:
        kill_nodes_together(cluster, ["log-server-2"])
    for uri in uris:
        run_query(uri, "INSERT INTO orders VALUES (1)")
    if context.should_inject_fault:
        cluster.start_node("log-server-2")
    assert_true(wait_until(lambda: count_degraded_epochs(cluster) == 0, 30), "epochs stay degraded for 30 s")
    run_query(uris[0], "INSERT INTO orders VALUES (2)")
    erase_nodes_together(cluster, ["log-server-1", "log-server-4"])
    for uri, expected_count in zip(uris, (2, 1), strict=True):
        result = wait_for_query(uri, "UPDATE orders SET id = id", 30)
        assert_equal("result without domain 1", result, f"UPDATE {expected_count}")


@define_case(timeout_seconds=200)
def check_shards_do_not_collect_on_one_page_server_during_a_widespread_fault(context):
    """Trigger: five of six page servers in different domains crash together. Control: none does."""
    cluster = context.start_cluster("--page-servers", 6, "--object-latency", "none")
    uri = cluster.create_database("shop", "--shards", 6)
    run_query(uri, "CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")
    survivor, *lost_names = cluster.list_nodes("page-server")
    if context.should_inject_fault:
        start_time = time.monotonic()
        kill_nodes_together(cluster, lost_names)
        has_all_shards = wait_until(lambda: cluster.get_registered_nodes()[survivor]["assignment_count"] == 6, 90, 1)
        elapsed_seconds = time.monotonic() - start_time
        assert_true(has_all_shards, "the shards have not left the lost page servers")
        # A controller dates the silence up to one failure timeout early. Load can only lengthen this time.
        assert_true(elapsed_seconds > 28, f"all shards moved within elapsed_seconds={elapsed_seconds:.1f}")
    cluster.require_command("branch", "create", "shop/copy")
    assert_equal("rows", wait_for_query(cluster.get_uri("shop/copy"), "SELECT count(*) FROM orders", 60), [(1000,)])


@define_case(timeout_seconds=240)
def check_shards_leave_page_servers_after_a_lasting_widespread_storage_fault(context):
    """Trigger: four of six page servers in different domains lose the object store, but answer probes. Control: none does."""
    cluster = context.start_cluster("--page-servers", 6, "--compute-agents", 1, "--object-latency", "none")
    faulty_names = cluster.list_nodes("page-server")[:4]
    proxy = cluster.start_proxy("http", "object-store-1", faulty_names)
    uri = cluster.create_database("shop", "--shards", 6)
    run_query(uri, "CREATE TABLE orders AS SELECT generate_series(1, 1000) AS id")

    def list_shard_counts():
        nodes = cluster.get_registered_nodes()
        return [nodes[name]["assignment_count"] for name in faulty_names]

    require_condition(any(list_shard_counts()), f"{faulty_names=} own no shard")
    if context.should_inject_fault:
        proxy.set_rules({"action": "status", "status": 503})
        wait_until(lambda: not any(list_shard_counts()), 120, 1)
        assert_equal(f"shard counts of {faulty_names=}", list_shard_counts(), [0] * 4)
    cluster.require_command("branch", "create", "shop/copy")
    assert_equal("rows", wait_for_query(cluster.get_uri("shop/copy"), "SELECT count(*) FROM orders", 60), [(1000,)])
