"""Changes of unlogged relations that need no XID, during a swap."""

import collections
import itertools
import signal
import time

import psutil

from reproductions.harness import assert_equal, define_case, require_condition, run_query, send_signal, wait_until
from reproductions.support.databases import wait_for_query
from reproductions.support.network import drop_packets, enter_network_namespace

LIST_DAMAGE = "SELECT min(msg), count(*) FROM verify_heapam('events') HAVING count(*) > 0"


def iterate_swaps(cluster, max_count):
    """Yield each successful swap. It starts none after a minute, unless all have failed."""
    deadline, results = time.time() + 60, []
    while len(results) < max_count and (time.time() < deadline or all(result.exit_code for result in results)):
        results.append(cluster.run_command("swap", "shop", "--timeout", "30s"))
        if results[-1].exit_code == 0:
            yield results[-1].value["swap"]
    require_condition(any(result.exit_code == 0 for result in results), f"no swap succeeded: {results[-1]}")


def has_crashed(cluster):
    return any(event["kind"] in ("restart", "failover") for event in cluster.require_command("events"))


def disconnect_gateway(context, cluster):
    """No node reaches the control port of gateway-1, so no swap holds its clients. The control omits this."""
    if context.should_inject_fault:
        context.enter_context(drop_packets(f"tcp dport {cluster.nodes['gateway-1']['control_port']}"))
        is_unreachable = wait_until(lambda: not cluster.get_registered_nodes()["gateway-1"]["reachable"], 60)
        require_condition(is_unreachable, "gateway-1 is reachable")


@define_case(timeout_seconds=300)
def check_vacuum_during_swap_does_not_damage_unlogged_table(context):
    """Trigger: like autovacuum, a client of an unreachable gateway vacuums in the pause. Control: it is reachable."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--compute-agents", 2, "--gateways", 2, "--link-delay", "10ms")
    cluster.create_database("shop")
    uri, reachable_uri = (cluster.get_uri("shop", "writes", name) for name in ("gateway-1", "gateway-2"))
    run_query(uri, "CREATE EXTENSION amcheck; CREATE UNLOGGED TABLE events (id int)")
    delays = itertools.cycle([0.02, 0.04, 0.06])

    def insert_and_freeze(connection):
        connection.execute("INSERT INTO events VALUES (1)")
        time.sleep(next(delays))
        connection.execute("VACUUM (FREEZE) events")

    context.start_clients(uri, [insert_and_freeze], 0)
    disconnect_gateway(context, cluster)
    swap_count = 0
    for swap_count, _ in enumerate(iterate_swaps(cluster, 6), 1):
        assert_equal(f"damage after {swap_count=}", wait_for_query(reachable_uri, LIST_DAMAGE, 60), [])
    return f"{swap_count=}"


@define_case(timeout_seconds=300)
def check_unlogged_sequence_repeats_no_value_after_swap_with_unreachable_gateway(context):
    """Trigger: no node reaches the control port of a gateway whose clients call nextval. Control: it is reachable."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster("--compute-agents", 2, "--gateways", 2)
    cluster.create_database("shop")
    uri, values = cluster.get_uri("shop", "writes", "gateway-1"), []
    run_query(uri, "CREATE UNLOGGED SEQUENCE numbers")

    def take_value(connection):
        values.append(connection.execute("SELECT nextval('numbers')").fetchone()[0])

    context.start_clients(uri, [take_value] * 2, 0.004)
    disconnect_gateway(context, cluster)
    swap_count = 0
    for swap_count, swap in enumerate(iterate_swaps(cluster, 4), 1):
        time.sleep(1)
        counts = collections.Counter(list(values))
        if counts[1] > 1 and (swap["restart_reason"] or has_crashed(cluster)):
            # As after any crash, the unlogged sequence has started again.
            break
        assert_equal(f"repeated values after {swap_count=}", [value for value in counts if counts[value] > 1], [])
    return f"{swap_count=} value_count={len(values)}"


@define_case(timeout_seconds=240)
def check_forced_swap_finishes_beside_stopped_vacuum(context):
    """An autovacuum worker gets SIGSTOP while it sleeps. Trigger: its table is unlogged. Control: another one is."""
    cluster = context.start_cluster("--object-latency", "none", "--compute-agents", 2)
    uri = cluster.create_database("shop", "--set", "autovacuum_naptime=1", cache_size="64MB")
    run_query(
        uri,
        "CREATE UNLOGGED TABLE carts AS SELECT 1 AS id",
        f"""CREATE {"UNLOGGED" if context.should_inject_fault else ""} TABLE events
        WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1) AS SELECT generate_series(1, 200000) id""",
    )
    query = """SELECT pid FROM pg_stat_progress_vacuum JOIN pg_stat_activity USING (pid)
        WHERE relid = 'events'::regclass AND wait_event = 'VacuumDelay'"""

    def stop_sleeping_worker():
        for (pid,) in run_query(uri, query):
            worker = psutil.Process(pid)
            context.callback(send_signal, [worker], signal.SIGCONT)
            worker.suspend()
            if wait_until(lambda worker=worker: worker.status() == psutil.STATUS_STOPPED, 10) and run_query(uri, query):
                return True
            worker.resume()
        return False

    require_condition(wait_until(stop_sleeping_worker, 90), "autovacuum has not begun")
    result = cluster.run_command("swap", "shop", "--force", "--timeout", "60s")
    assert_equal(f"exit_code of {result}", result.exit_code, 0)
    assert_equal("row counts", run_query(uri, "SELECT count(*), (TABLE carts) FROM events"), [(200_000, 1)])
