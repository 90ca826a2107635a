"""A token whose grant cannot be decoded."""

import json

from reproductions.harness import assert_equal, define_case, require_equal, run_query, try_query
from reproductions.metadata.records import call_etcd, read_records
from reproductions.support.access import create_token, create_token_branch, replace_login
from reproductions.support.databases import CLUSTER_FLAGS, wait_for_query


@define_case(timeout_seconds=240)
def check_unknown_token_grant_removes_no_password(context):
    """The agents restart. Trigger: the token's grant cannot be decoded meanwhile. Control: it can."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test")
    run_query(cluster.get_uri("shop/test"), "CREATE ROLE application LOGIN PASSWORD 'secret'")
    uris = [owner_uri, replace_login(owner_uri, "application", "secret")]
    require_equal("logins before the restart", [try_query(uri, "SELECT 1") for uri in uris], [[(1,)]] * 2)
    [(key, grant)] = read_records(cluster, "token-grants").items()
    if context.should_inject_fault:
        call_etcd(cluster, "kv/put", {"key": key, "value": b"[]"})
    for name in cluster.list_nodes("compute-agent"):
        cluster.kill_node(name)
        cluster.start_node(name)
    wait_for_query(owner_uri, "SELECT 1", 10)
    call_etcd(cluster, "kv/put", {"key": key, "value": json.dumps(grant).encode()})
    assert_equal("logins after the repair", [wait_for_query(uri, "SELECT 1", 60) for uri in uris], [[(1,)]] * 2)
