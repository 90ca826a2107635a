"""Slow hosts keep their servers, and lost ones do not. The load of each case is confined to one or two cores."""

import contextlib
import os
import signal
import threading

import psutil

from reproductions.harness import (
    FIRST_SERVER_PORT,
    assert_equal,
    assert_true,
    define_case,
    run_query,
    send_signal,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS, OrderWriters, retry_query
from reproductions.support.disasters import kill_nodes_together
from reproductions.support.network import ISOLATED_GROUP_ID, drop_packets, enter_network_namespace, restart_in_group
from reproductions.support.nodes import count_degraded_epochs, pause_processes, start_extra_node, wait_until_unreachable
from reproductions.support.sessions import get_process_title
from reproductions.support.wire import WireClient

BUSY_QUERY = "SELECT count(*) FROM (SELECT generate_series(1, 10000000000)) AS numbers"
MAX_NICE_VALUE = 19


def confine_processes(processes, core):
    """Threads and children that start later inherit the core."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            for thread in process.threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, [core])


class Tenants:
    """Databases that each have a writer."""

    def __init__(self, context, cluster, count):
        self.cluster = cluster
        names = [f"tenant-{index}" for index in range(count)]
        self.uris = {name: cluster.create_database(name, "--shards", 1, cache_size="16MB") for name in names}
        self.writers = {name: OrderWriters(context, uri, 1, think_seconds=0.1) for name, uri in self.uris.items()}
        self.initial_pids = self.list_server_pids()

    def list_server_pids(self):
        return [self.cluster.wait_for_compute(f"{name}/main")["pid"] for name in self.uris]

    def assert_commits_continue(self, names, commit_count):
        expected_counts = {name: len(self.writers[name].acknowledged_ids) + commit_count for name in names}

        def have_committed():
            return all(len(self.writers[name].acknowledged_ids) >= count for name, count in expected_counts.items())

        assert_true(wait_until(have_committed, 90), f"not all of {names} made {commit_count} commits in 90 s")

    def assert_no_disruption(self):
        for name, writer in self.writers.items():
            writer.clients.stop_threads()
            assert_equal(f"missing IDs of {name}", writer.find_missing_ids(self.uris[name]), [])
            assert_equal(f"client errors of {name}", writer.clients.failures, [])
        assert_equal("process IDs of the servers", self.list_server_pids(), self.initial_pids)


@define_case(timeout_seconds=180)
def check_busy_tenant_replaces_no_server(context):
    """Trigger: 150 backends of one database compete for the only core of both compute hosts. Control: they are idle."""
    cores = os.sched_getaffinity(0)
    # An agent derives a server's share from the cores that it had at its start.
    os.sched_setaffinity(0, sorted(cores)[-4:])
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
    os.sched_setaffinity(0, cores)
    tenants = Tenants(context, cluster, 4)
    busy_name, *neighbor_names = tenants.uris
    connections = [context.open_connection(tenants.uris[busy_name]) for _ in range(150)]
    backends = [psutil.Process(connection.info.backend_pid) for connection in connections]
    confine_processes(cluster.list_processes(*cluster.list_nodes("compute-agent")), max(cores))
    busy_connections = connections if context.should_inject_fault else []
    queries = [start_thread(try_statement, connection, BUSY_QUERY) for connection in busy_connections]
    try:
        tenants.assert_commits_continue(neighbor_names, 60)
        nice_values = {backend.nice() for backend in backends if backend.is_running()}
    finally:
        send_signal(backends, signal.SIGINT)
    sqlstates = {query.result(60).sqlstate for query in queries}
    tenants.assert_no_disruption()
    if context.should_inject_fault:
        assert_equal("outcomes and nice values of the queries", (sqlstates, nice_values), ({"57014"}, {MAX_NICE_VALUE}))


@define_case(timeout_seconds=180)
def check_busy_readers_do_not_lower_the_priority_of_replay(context):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-4:])
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
    os.sched_setaffinity(0, cores)
    cluster.create_database("shop")
    cluster.require_command("endpoint", "create", "shop", "reports", "--replicas=1")
    (replica,) = [server for server in cluster.require_command("server", "list", "shop") if server["role"] == "replica"]
    postmaster, uri = psutil.Process(replica["pid"]), cluster.get_uri("shop", endpoint="reports")
    list_pids = "SELECT pid FROM pg_stat_activity WHERE backend_type IN ('startup', 'walreceiver')"
    assert_true(wait_until(lambda: run_query(uri, list_pids), 60), "no session reached the replica")
    replay_processes = [psutil.Process(pid) for (pid,) in run_query(uri, list_pids)]
    connections = [context.open_connection(uri) for _ in range(20)]
    confine_processes(postmaster.children(), max(cores))
    for connection in connections:
        start_thread(try_statement, connection, BUSY_QUERY)
    (checkpointer,) = [child for child in postmaster.children() if "checkpointer" in get_process_title(child)]

    def is_only_replay_preferred():
        is_lowered = checkpointer.nice() > postmaster.nice() + 1
        return is_lowered and [process.nice() for process in replay_processes] == [postmaster.nice()] * 2

    try:
        assert_true(wait_until(is_only_replay_preferred, 60), "replay has no higher priority than the checkpointer")
    finally:
        cluster.require_command("endpoint", "delete", "shop", "reports")


@define_case(timeout_seconds=180)
def check_login_storm_replaces_no_server(context):
    """Trigger: 600 clients log in to one database at once, on a compute host with one core. Control: 6 do."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
    tenants = Tenants(context, cluster, 4)
    busy_name, *neighbor_names = tenants.uris
    agent_name = cluster.get_compute(f"{busy_name}/main")["node"]
    agent, cores = cluster.list_processes(agent_name)[0], os.sched_getaffinity(0)
    confine_processes(cluster.list_processes(*cluster.list_nodes("compute-agent")), min(cores))
    barrier = threading.Barrier(600 if context.should_inject_fault else 6)

    def log_in():
        os.sched_setaffinity(0, [sorted(cores)[len(cores) // 2]])
        barrier.wait()
        WireClient(tenants.uris[busy_name], timeout_seconds=90).close()

    logins, connection_counts = [start_thread(log_in) for _ in range(barrier.parties)], []

    def have_logins_ended():
        ports = [connection.laddr.port for connection in agent.net_connections("tcp4")]
        connection_counts.append(ports.count(cluster.nodes[agent_name]["control_port"]))
        return all(login.done() for login in logins)

    assert_true(wait_until(have_logins_ended, 100), "the logins did not end in 100 s")
    assert_equal("errors of the logins", {str(login.exception()) for login in logins if login.exception()}, set())
    assert_true(max(connection_counts) < 64, f"the agent had {max(connection_counts)} control connections")
    tenants.assert_commits_continue(neighbor_names, 3)
    tenants.assert_no_disruption()
    return f"max_control_connection_count={max(connection_counts)}"


@contextlib.contextmanager
def isolate_host(context, *roles):
    """Cut the nodes of roles off from the agent of one tenant, which still reaches the log servers."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
    for name in cluster.list_nodes(*roles):
        restart_in_group(cluster, name)
    tenants = Tenants(context, cluster, 1)
    agent_name = cluster.get_compute("tenant-0/main")["node"]
    with drop_packets(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {cluster.nodes[agent_name]['control_port']}"):
        wait_until_unreachable(cluster, agent_name)
        yield tenants


@define_case(timeout_seconds=150)
def check_server_that_only_controllers_cannot_reach_moves_only_by_a_forced_swap(context):
    """Trigger: `swap --force` follows 50 commits in the partition. Control: no swap does."""
    with isolate_host(context, "controller") as tenants:
        tenants.assert_commits_continue(["tenant-0"], 50)
        tenants.assert_no_disruption()
        if context.should_inject_fault:
            swap = tenants.cluster.run_command("swap", "tenant-0/main", "--force")
            assert_true(swap.exit_code == 0 and tenants.list_server_pids() != tenants.initial_pids, f"swap: {swap}")


@define_case(timeout_seconds=150)
def check_server_that_no_gateway_reaches_moves_despite_its_lease(context):
    """Trigger: the gateways lose the host together with the controllers. Control: only the controllers do."""
    with isolate_host(context, "controller", *(["gateway"] if context.should_inject_fault else [])) as tenants:
        uri, writer = tenants.uris["tenant-0"], tenants.writers["tenant-0"]
        assert_equal("missing IDs", writer.find_missing_ids(uri), [])
        assert_equal("has_moved", tenants.list_server_pids() != tenants.initial_pids, context.should_inject_fault)


@define_case(timeout_seconds=150)
def check_servers_leave_frozen_hosts_for_a_stable_one(context):
    """Trigger: two of three hosts freeze, which must not pause healing for 30 s. Control: one does."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 3)
    tenants = Tenants(context, cluster, 2)
    hosts = [cluster.get_compute(f"{name}/main")["node"] for name in tenants.uris]
    with pause_processes(cluster.list_processes(*hosts[: 2 if context.should_inject_fault else 1])):
        for name, writer in tenants.writers.items():
            result = retry_query(tenants.uris[name], "INSERT INTO orders VALUES (-random(1, 999999999))", 28)
            assert_equal(f"a write to {name}", result, "INSERT 0 1")
            assert_equal(f"missing IDs of {name}", writer.find_missing_ids(tenants.uris[name]), [])


@define_case(timeout_seconds=150)
def check_route_change_waits_for_a_slow_agent(context):
    """Trigger: the agent answers nobody while its server makes 50 commits, 0.1 s apart. Control: it answers."""
    context.enter_context(enter_network_namespace())
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 2)
    tenants = Tenants(context, cluster, 1)
    cluster.require_command("branch", "create", "tenant-0/copy")
    run_query(cluster.get_uri("tenant-0/copy"), "SELECT")
    port = cluster.nodes[cluster.get_compute("tenant-0/main")["node"]]["control_port"]
    with drop_packets(*([f"tcp dport {port} tcp flags & psh == psh"] if context.should_inject_fault else [])):
        move = start_thread(
            cluster.run_command, "endpoint", "set", "tenant-0", "reads", "--branch", "copy", "--restore-logins"
        )
        tenants.assert_commits_continue(["tenant-0"], 50)
    assert_true(move.result(60).exit_code == 0, f"endpoint set: {move.result()}")
    tenants.assert_no_disruption()


@define_case(timeout_seconds=150)
def check_nodes_that_start_together_all_join(context):
    """Trigger: 20 nodes wait for a paused etcd, and then all compete for it. Control: it is not paused."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 1, "--page-servers", 1)
    ports = {f"added-{index}": FIRST_SERVER_PORT + 2 * index for index in range(20)}
    with pause_processes(cluster.list_processes("etcd-1") if context.should_inject_fault else []):
        processes = [start_extra_node(context, cluster, "gateway", name, port, name) for name, port in ports.items()]
        for process in processes:
            assert_true(wait_until(process.net_connections, 60), "a node did not connect to etcd")
    assert_true(wait_until(lambda: set(ports) <= set(cluster.get_registered_nodes()), 90), "a node did not register")
    assert_equal("exit codes", {process.poll() for process in processes}, {None})


@define_case(timeout_seconds=240)
def check_each_failure_domain_is_lost_in_turn_without_a_lost_commit(context):
    """Trigger: each domain is killed, and so is etcd's leader at least once. Control: only its compute host is."""
    counts = [f"--{nodes}=3" for nodes in ("failure-domains", "etcd-nodes", "controllers", "compute-agents")]
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, *counts)
    tenants = Tenants(context, cluster, 3)
    roles = ("etcd", "controller", "log-server", "page-server") if context.should_inject_fault else ()
    for number in (1, 2, 3):
        kill_nodes_together(cluster, [f"{role}-{number}" for role in ("compute-agent", *roles)])
        tenants.assert_commits_continue(list(tenants.uris), 3)
        cluster.require_command("cluster", "up")
        assert_true(wait_until(lambda: count_degraded_epochs(cluster) == 0, 60), "epochs stay degraded for 60 s")
    for name, writer in tenants.writers.items():
        assert_equal(f"missing IDs of {name}", writer.find_missing_ids(tenants.uris[name]), [])
