"""What a removed gateway and a deleted database still affect."""

import time

from .harness import assert_equal, assert_true, define_case, run_query, run_statement, try_statement
from .operators_support import CLUSTER_FLAGS


@define_case(timeout_seconds=120)
def check_stop_of_removed_gateway_ends_no_transaction(context):
    """Trigger: a client connects between `node remove` of its URI's first gateway and the stop of that process.

    Control: `node drain` replaces `node remove`.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--gateways", 2)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    uri = cluster.get_uri("shop", "writes", first_gateway="gateway-2")
    cluster.require_command("node", "remove" if context.should_inject_fault else "drain", "gateway-2")
    # The gateway learns of its removal from a watch of etcd.
    time.sleep(2)
    connection = context.open_connection(uri)
    run_statement(connection, "BEGIN; INSERT INTO orders VALUES (1)")
    cluster.require_command("cluster", "stop-node", "gateway-2")
    assert_equal("result of COMMIT", try_statement(connection, "COMMIT"), "COMMIT")


@define_case(timeout_seconds=120)
def check_branches_of_deleted_database_do_not_count_for_token(context):
    """Trigger: the database with a token's only allowed branch is deleted. Control: the branch is deleted first."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    for name in ("staging", "shop"):
        cluster.create_database(name)
    token_path = cluster.directory / "ci.token"
    token = cluster.require_command("token", "create", "ci", "--scope", "branches", "--max-branches", 1)
    token_path.write_text(token["token"])
    api_url = f"http://127.0.0.1:{cluster.nodes['controller-1']['control_port']}"
    flags = ("--api", api_url, "--token-file", token_path)
    cluster.require_command(*flags, "branch", "create", "staging/test")
    if not context.should_inject_fault:
        cluster.require_command(*flags, "branch", "delete", "staging/test")
    cluster.require_command("database", "delete", "staging")
    deletion = cluster.run_command(*flags, "branch", "delete", "staging/test")
    creation = cluster.run_command(*flags, "branch", "create", "shop/test")
    assert_true(creation.exit_code == 0, f"branch create: {creation}; branch delete: {deletion}")
