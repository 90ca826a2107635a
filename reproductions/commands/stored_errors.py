"""The etcd space that final errors take."""

import json
import re
import urllib.error
import urllib.request

from reproductions.harness import assert_true, define_case, require_equal
from reproductions.support.databases import FAST_STORAGE_FLAGS

REQUEST_COUNT = 1000


def get_etcd_bytes(cluster):
    with urllib.request.urlopen(f"http://127.0.0.1:{cluster.nodes['etcd-1']['control_port']}/metrics") as response:
        return float(re.search(r"(?m)^etcd_mvcc_db_total_size_in_use_in_bytes (\S+)", response.read().decode())[1])


@define_case(timeout_seconds=120)
def check_invalid_requests_of_limited_token_take_little_etcd_space(context):
    """A token that may own one branch sends requests with an invalid name of 20 kB.

    Trigger: each has an Idempotency-Key, as the command line's requests do. Control: none has one.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    cluster.create_database("shop")
    token = cluster.require_command("token", "create", "ci", "--scope", "branches", "--max-branches", 1)["token"]
    url = f"http://127.0.0.1:{cluster.nodes['controller-1']['control_port']}/v1/databases/shop/branches"
    initial_bytes = get_etcd_bytes(cluster)
    for index in range(REQUEST_COUNT):
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        headers |= {"Idempotency-Key": str(index)} if context.should_inject_fault else {}
        try:
            urllib.request.urlopen(urllib.request.Request(url, json.dumps({"name": "x" * 20_000}).encode(), headers))
        except urllib.error.HTTPError as error:
            require_equal("status", error.code, 400)
    request_bytes = (get_etcd_bytes(cluster) - initial_bytes) / REQUEST_COUNT
    assert_true(request_bytes < 2048, f"each invalid request keeps {request_bytes=:.0f} in etcd for 24 hours")
    return f"{request_bytes=:.0f}"
