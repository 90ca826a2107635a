"""Faults during the start of a branch whose clean stop has saved its unlogged relations."""

import time
from concurrent.futures import as_completed

from .consensus import COUNT_UNLOGGED_ROWS, CREATE_TABLES, UNLOGGED_ROW_COUNT, pause_processes
from .consensus_nodes import wait_for_new_postmaster
from .harness import assert_equal, define_case, require_condition, run_query, start_thread, wait_until
from .operators_support import wait_for_query

# Exceeds the agent's CANCELLED_START_TIMEOUT.
PAGE_SERVER_PAUSE_SECONDS = 25
# The signals can arrive after the end of the start.
MAX_ATTEMPT_COUNT = 5


def begin_clean_restart(cluster):
    """Return the processes of the agent and of the postmaster, as soon as the postmaster exists."""
    agents = [cluster.list_processes(name)[0] for name in cluster.list_nodes("compute-agent")]
    cluster.require_command("database", "delete", "shop")
    agents_by_future = {
        start_thread(wait_for_new_postmaster, agent, {child.pid for child in agent.children()}): agent
        for agent in agents
    }
    start_thread(cluster.run_command, "database", "undelete", "shop")
    future = next(as_completed(agents_by_future))
    return agents_by_future[future], future.result()


def assert_unlogged_row_count(uri):
    assert_equal("unlogged row count", wait_for_query(uri, COUNT_UNLOGGED_ROWS, 60), [(UNLOGGED_ROW_COUNT,)])


@define_case(timeout_seconds=300)
def check_agent_stop_during_stalled_start_keeps_unlogged_rows(context):
    """The page servers pause while a cleanly stopped branch starts.

    Trigger: its agent receives SIGTERM at the beginning of the pause. Control: it receives no signal.
    """
    cluster = context.start_cluster("--compute-agents", 1, "--object-latency", "none")
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    page_servers = cluster.list_processes(*cluster.list_nodes("page-server"))
    for _ in range(MAX_ATTEMPT_COUNT if context.should_inject_fault else 1):
        agent, _ = begin_clean_restart(cluster)
        with pause_processes(page_servers):
            if context.should_inject_fault:
                agent.terminate()
            time.sleep(PAGE_SERVER_PAUSE_SECONDS)
        if context.should_inject_fault:
            has_exited = wait_until(lambda: not cluster.list_processes("compute-agent-1"), 60)
            require_condition(has_exited, "the agent has not exited 60 s after the pause")
            cluster.start_node("compute-agent-1")
        assert_unlogged_row_count(uri)


@define_case(timeout_seconds=150)
def check_host_pause_during_start_keeps_unlogged_rows(context):
    """Trigger: the agent and the starting postmaster pause until another host serves the branch.

    Control: no process pauses.
    """
    cluster = context.start_cluster("--object-latency", "none")
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    processes = begin_clean_restart(cluster)
    with pause_processes(processes if context.should_inject_fault else []):
        assert_unlogged_row_count(uri)
