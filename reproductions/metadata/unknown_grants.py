"""A token whose grant cannot be decoded."""

import json
import time

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_equal,
    run_query,
    try_query,
    wait_until,
)
from reproductions.metadata.records import call_etcd, read_records
from reproductions.support.access import CREATE_APPLICATION_ROLE, create_token, create_token_branch, replace_login
from reproductions.support.databases import CLUSTER_FLAGS, FAST_ARCHIVING, wait_for_query
from reproductions.support.nodes import restart_nodes

TOKEN_LIFETIME_SECONDS = 90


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


def write_undecodable_grant(context, cluster):
    """A control run leaves the only token's grant unchanged."""
    [key] = read_records(cluster, "token-grants")
    if context.should_inject_fault:
        call_etcd(cluster, "kv/put", {"key": key, "value": b"[]"})


@define_case(timeout_seconds=240)
def check_unknown_token_grant_keeps_storage_limit(context):
    """A token writes 5 MB of random data with a limit of 2 MB. Trigger: its grant cannot be decoded. Control: it can."""
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings=FAST_ARCHIVING)
    cluster.create_database("shop")
    token_flags = create_token(cluster, "ci", "branches", "--max-storage", "2MB")
    uri = create_token_branch(cluster, token_flags, "shop/test")
    run_query(uri, "CREATE TABLE keys (key uuid)")
    write_undecodable_grant(context, cluster)
    # The limit can take effect during the statement.
    try_query(uri, "INSERT INTO keys SELECT gen_random_uuid() FROM generate_series(1, 320000)", timeout_seconds=90)

    def is_write_refused():
        return "storage limit" in str(try_query(uri, "INSERT INTO keys VALUES (NULL)"))

    assert_true(wait_until(is_write_refused, 30, 0.5), "the branch accepts writes 30 s after exceeding its limit")


@define_case(timeout_seconds=300)
def check_unknown_token_grant_expires_after_swap_to_restarted_agent(context):
    """An agent restarts, and a swap moves a token's server there. Trigger: the grant cannot be decoded. Control: it can."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    token_flags = create_token(cluster, "ci", "branches", "--expires-in", f"{TOKEN_LIFETIME_SECONDS}s")
    expiry_time = time.monotonic() + TOKEN_LIFETIME_SECONDS
    uri = replace_login(create_token_branch(cluster, token_flags, "shop/test"), "app")
    run_query(cluster.get_uri("shop/test"), CREATE_APPLICATION_ROLE)
    [other_agent] = set(cluster.list_nodes("compute-agent")) - {cluster.wait_for_compute("shop/test")["node"]}
    write_undecodable_grant(context, cluster)
    restart_nodes(cluster, [other_agent])
    wait_until(lambda: cluster.get_registered_nodes()[other_agent]["reachable"], 30)
    # A refused swap is correct too, because the previous agent has decoded the grant.
    swap = cluster.run_command("swap", "shop/test", "--to", other_agent, timeout_seconds=60)
    time.sleep(max(0, expiry_time - time.monotonic()))
    is_refused = wait_until(lambda: "password authentication failed" in str(try_query(uri, "SELECT 1")), 30, 0.5)
    assert_true(is_refused, f"a role's password is not refused 30 s after the token's expiry; swap: {swap}")
    return f"swap: {swap}"
