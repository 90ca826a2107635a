"""An object store that ends an outage for all databases but one."""

import time

from .harness import assert_equal, define_case, require_condition, run_query, try_query, wait_until
from .stalled_uploads import CREATE_TABLE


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
