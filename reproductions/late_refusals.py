"""Commands that are refused after their first change, and so must exit with 1 instead of 3 (CLI1)."""

import signal

from .harness import assert_true, define_case, run_query, send_signal
from .import_cutover_limits import PREPARE, REWRITE_SEQUENCE
from .operators_import import start_import, start_source
from .operators_support import CLUSTER_FLAGS


def assert_change_is_reported(context, result, change):
    if context.should_inject_fault:
        assert_true(result.exit_code == 1 and change in str(result.error), f"{change=}: {result}")
    else:
        assert_true(result.exit_code == 0, f"{result}")


@define_case(timeout_seconds=150)
def check_refused_cutover_of_import_command_reports_the_copy(context):
    """Trigger: prepared DDL refuses the last step of `database import --cutover`. Control: the DDL is committed."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    start_import(cluster, source.uri)
    ending = PREPARE if context.should_inject_fault else "COMMIT"
    run_query(source.uri, "CREATE TABLE items (id serial)", "BEGIN", *REWRITE_SEQUENCE, ending)
    result = cluster.run_command("database", "import", "shop", "--from", source.uri, "--cutover")
    assert_change_is_reported(context, result, "copied shop")


@define_case(timeout_seconds=150)
def check_recovery_without_capacity_for_its_server_reports_the_recovery(context):
    """Trigger: the only compute agent is full when `branch recover` assigns the server. Control: it has capacity."""
    limit = f"controller.max_computes_per_agent={1 if context.should_inject_fault else 10}"
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--compute-agents", 1, "--set", limit)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders ()")
    cluster.require_command("branch", "create", "shop/test")
    result = cluster.run_command("branch", "recover", "shop/test", "--accept-data-loss")
    assert_change_is_reported(context, result, "recovered the log")


@define_case(timeout_seconds=150)
def check_cluster_up_with_paused_node_reports_the_saved_options(context):
    """Trigger: a gateway is paused during `cluster up`. Control: it runs."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    if context.should_inject_fault:
        send_signal(cluster.list_processes("gateway-1"), signal.SIGSTOP)
    assert_change_is_reported(context, cluster.run_command("cluster", "up"), "saved the cluster's options")
