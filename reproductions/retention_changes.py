"""Requests during which the retention changes."""

import time

from .consensus_nodes import pause_processes
from .harness import assert_true, define_case, format_time, require_condition, run_query, start_thread, wait_until


@define_case(timeout_seconds=180)
def check_branch_creation_uses_retention_that_was_raised_meanwhile(context):
    """A creation waits for paused log servers, and must then be repeated because its parent's record has changed.

    Trigger: the retention is raised during that wait, before the target leaves the old one. Control: it is raised earlier.
    """
    retention_seconds = 15
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", "--retention", f"{retention_seconds}s")
    raise_retention = ("database", "update", "shop", "--retention", "1h")
    if not context.should_inject_fault:
        cluster.require_command(*raise_retention)
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id")
    log_processes, target_time = cluster.list_processes(*cluster.list_nodes("log-server")), time.time()
    run_query(uri, "INSERT INTO orders VALUES (2)")
    with pause_processes(log_processes):
        creation = start_thread(cluster.run_command, "branch", "create", "shop/copy", "--at", format_time(target_time))
        time.sleep(2)
        updates = [
            start_thread(cluster.run_command, *command)
            for command in (raise_retention, ("branch", "protect", "shop/main"))
        ]
        wait_until(lambda: time.time() > target_time + retention_seconds + 1, 60)
    require_condition(all(update.result(120).exit_code == 0 for update in updates), "an update failed")
    result = creation.result(120)
    assert_true(result.exit_code == 0, f"branch create: {result}")
    return f"branch create: {result}"
