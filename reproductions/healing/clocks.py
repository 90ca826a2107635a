"""Compute hosts with wrong clocks."""

import os
import struct
import subprocess
import time

from reproductions.harness import (
    SERVICE_ROLES,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.healing.links import assign_group_ids, format_ports, match_connections
from reproductions.support.databases import (
    CLUSTER_FLAGS,
    COUNT_UNLOGGED_ROWS,
    CREATE_TABLES,
    UNLOGGED_ROW_COUNT,
    retry_query,
)
from reproductions.support.network import drop_packets, enter_network_namespace

INSERT_ORDER = "INSERT INTO orders DEFAULT VALUES"

CLOCK_LIBRARY = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset_nanos;
__attribute__((constructor)) static void map_offset(void) {
    int descriptor = open(OFFSET_PATH, O_RDONLY | O_CLOEXEC);
    offset_nanos = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}
int clock_gettime(clockid_t clock, struct timespec *value) {
    int result = syscall(SYS_clock_gettime, clock, value);
    if (result == 0 && offset_nanos && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        long nanos = value->tv_sec * 1000000000 + value->tv_nsec + *offset_nanos;
        *value = (struct timespec){nanos / 1000000000, nanos % 1000000000};
    }
    return result;
}
int gettimeofday(struct timeval *value, void *zone) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    *value = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    return 0;
}
time_t time(time_t *value) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return value ? (*value = now.tv_sec) : now.tv_sec;
}
"""


class HostClock:
    """The wall clock of one node and of its PostgreSQL servers, which do not inherit the node's LD_PRELOAD.

    The node restarts in a mount namespace of its own, whose /etc/ld.so.preload names CLOCK_LIBRARY.
    """

    def __init__(self, cluster, name, offset_seconds, group_id=None):
        directory = cluster.directory / f"clock-{name}"
        (directory / "etc").mkdir(parents=True)
        self.offset_path, library_path = directory / "offset", directory / "clock.so"
        self.offset_path.touch()
        self.set_offset(offset_seconds)
        command = ["cc", "-shared", "-fPIC", f'-DOFFSET_PATH="{self.offset_path}"', "-o", library_path, "-xc", "-"]
        subprocess.run(command, input=CLOCK_LIBRARY, text=True, check=True)
        (directory / "etc" / "ld.so.preload").write_text(f"{library_path}\n")
        cluster.require_command("cluster", "stop-node", name)
        script = 'mount -t overlay overlay -o "lowerdir=$0:/etc" /etc && exec "$@"'
        command = ["unshare", "--mount", "--propagation=private", "sh", "-c", script, directory / "etc"]
        command += [os.environ["BRANCHLINE_BINARY"], "cluster", "start-node", name]
        result = subprocess.run(command, env=cluster.environment, group=group_id, capture_output=True, check=False)
        require_condition(result.returncode == 0, f"node={name} did not start: {result.stderr}")

    def set_offset(self, offset_seconds):
        with self.offset_path.open("r+b") as file:
            file.write(struct.pack("q", round(offset_seconds * 1e9)))


def list_events(cluster, name):
    return [(event["kind"], event["description"], event["cause"]) for event in cluster.require_command("events", name)]


@define_case(timeout_seconds=150)
def check_server_whose_clock_is_three_seconds_ahead_is_replaced(context):
    """Trigger: the clock of the primary's host steps 3 s ahead. Control: it steps 6 s ahead."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    clock = HostClock(cluster, "compute-agent-1", 0)
    uri = cluster.create_database("shop")
    cluster.require_command("swap", "shop", "--to", "compute-agent-1")
    run_query(uri, CREATE_TABLES)
    clock.set_offset(3 if context.should_inject_fault else 6)
    [(server_time,)] = run_query(uri, "SELECT extract(epoch FROM clock_timestamp())::float")
    require_condition(server_time > time.time() + 2, f"PostgreSQL's clock is not ahead: {server_time=}")
    commit_seconds = []

    def commits_promptly():
        start_time = time.monotonic()
        is_acknowledged = try_query(uri, INSERT_ORDER) == "INSERT 0 1"
        commit_seconds.append(round(time.monotonic() - start_time, 1) if is_acknowledged else None)
        return is_acknowledged and commit_seconds[-1] < 1

    has_healed = wait_until(commits_promptly, 45)
    node = cluster.get_registered_nodes()["compute-agent-1"]
    detail = f"{commit_seconds=} host={cluster.get_compute('shop/main')['node']} {node=}"
    assert_true(has_healed, f"no commit took under 1 s for 45 s: {detail}")
    return detail


@define_case(timeout_seconds=150)
def check_swap_to_host_with_wrong_clock_does_not_crash_production(context):
    """Trigger: the clock of the only other host is 10 s behind. Control: it is correct."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    (other_host,) = set(cluster.list_nodes("compute-agent")) - {cluster.get_compute("shop/main")["node"]}
    HostClock(cluster, other_host, -10 if context.should_inject_fault else 0)
    time.sleep(8)
    connection = context.open_connection(uri)
    swap = cluster.run_command("swap", "shop", "--to", other_host)
    start_time = time.monotonic()
    insertion = try_statement(connection, INSERT_ORDER)
    retry_query(uri, INSERT_ORDER, 60)
    detail = (
        f"swap: {swap}; commits resumed after {time.monotonic() - start_time:.1f} s; {list_events(cluster, 'shop')}"
    )
    actual = (insertion, retry_query(uri, COUNT_UNLOGGED_ROWS, 30))
    assert_equal(f"an insertion and the unlogged rows; {detail}", actual, ("INSERT 0 1", [(UNLOGGED_ROW_COUNT,)]))
    return detail


@define_case(timeout_seconds=200)
def check_rebalancing_does_not_crash_production_on_host_with_wrong_clock(context):
    """Trigger: a host returns with a clock that is 10 s behind. Control: it returns with a correct clock."""
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings={"controller.rebalance_delay_seconds": 5})
    cluster.require_command("cluster", "stop-node", "compute-agent-2")
    uris = {name: cluster.create_database(name, cache_size="16MB") for name in ("first", "second", "third", "fourth")}
    for uri in uris.values():
        run_query(uri, CREATE_TABLES)
    clients = [context.start_clients(uri, [lambda item: item.execute(INSERT_ORDER)], 0.1) for uri in uris.values()]
    HostClock(cluster, "compute-agent-2", -10 if context.should_inject_fault else 0)
    wait_until(lambda: any(event[0] == "swap" for name in uris for event in list_events(cluster, name)), 60, 1)
    time.sleep(25)
    row_counts = {name: retry_query(uri, COUNT_UNLOGGED_ROWS, 30) for name, uri in uris.items()}
    failures = [failure for group in clients for failure in group.failures]
    events = [event for name in uris for event in list_events(cluster, name)]
    expected_counts = {name: [(UNLOGGED_ROW_COUNT,)] for name in uris}
    assert_equal(f"unlogged rows and client errors; {events=}", (row_counts, failures[:1]), (expected_counts, []))
    return f"{events=}"


@define_case(timeout_seconds=150)
def check_isolated_controller_with_wrong_clock_keeps_the_undelete_window(context):
    """Trigger: a controller starts two days behind, and reaches only etcd and the object store. Control: it reaches every node."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--controllers=2")
    group_id = assign_group_ids(cluster, ["controller-1"])["controller-1"]
    run_query(cluster.create_database("shop"), CREATE_TABLES, INSERT_ORDER)
    ports = format_ports(cluster, set(cluster.list_nodes(*SERVICE_ROLES)) - {"controller-1"})
    with drop_packets(*([match_connections(group_id, ports)] if context.should_inject_fault else [])):
        HostClock(cluster, "controller-1", -2 * 86400, group_id)
        time.sleep(5)
        deletion = cluster.run_command("database", "delete", "shop")
    require_condition(deletion.exit_code == 0, f"database delete: {deletion}")
    time.sleep(10)
    undeletion = cluster.run_command("database", "undelete", "shop")
    assert_true(undeletion.exit_code == 0, f"database undelete 10 s after the deletion: {undeletion}")
    assert_equal("orders", retry_query(cluster.get_uri("shop/main"), "TABLE orders", 30), [(1,)])


@define_case(timeout_seconds=120)
def check_restore_at_now_succeeds_with_two_clocks_within_the_bound(context):
    """Trigger: the controller's clock is 0.8 s behind, and the primary's is 0.8 s ahead. Control: the primary's is correct."""
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--compute-agents=1")
    HostClock(cluster, "controller-1", -0.8)
    HostClock(cluster, "compute-agent-1", 0.8 if context.should_inject_fault else 0)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    clients = context.start_clients(uri, [lambda connection: connection.execute(INSERT_ORDER)], 0.02)
    require_condition(wait_until(lambda: len(clients.completion_times) > 20, 30), f"failures={clients.failures}")
    results = [cluster.run_command("restore", "shop", "--at", "now") for _ in range(3)]
    assert_equal("failed restores", [str(result) for result in results if result.exit_code != 0], [])
