"""An object store that never answers the uploads of one database."""

import time

from .harness import assert_equal, define_case, require_condition, run_query, try_query, wait_until

PAYLOAD = "SELECT string_agg(md5(id::text || part), '') FROM generate_series(1, 30) AS part"
CREATE_TABLE = f"CREATE TABLE orders AS SELECT id, ({PAYLOAD}) AS payload FROM generate_series(1, {{}}) AS id"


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
