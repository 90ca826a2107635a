"""A server that renews its lease, but cannot serve its clients, leaves its host."""

import os
import subprocess
import time

from psycopg.conninfo import conninfo_to_dict

from reproductions.compute.overload import confine_processes
from reproductions.harness import assert_equal, define_case, run_query, start_thread, try_query, wait_until
from reproductions.support.databases import FAST_STORAGE_FLAGS, OrderWriters, retry_query
from reproductions.support.network import drop_packets, enter_network_namespace, start_node_in_group


class PartitionedCluster:
    """One database with a writer, in a network namespace. Each agent, controller and gateway has its own group ID."""

    def __init__(self, context):
        context.enter_context(enter_network_namespace())
        self.cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--page-servers", 2, "--tls")
        cluster = self.cluster
        self.group_ids = {
            name: 61000 + index
            for index, name in enumerate(cluster.list_nodes("compute-agent", "controller", "gateway"))
        }
        for name, group_id in self.group_ids.items():
            cluster.require_command("cluster", "stop-node", name)
            start_node_in_group(cluster, name, group_id)
        self.uri = cluster.create_database("shop", "--shards", 2, cache_size="16MB")
        run_query(self.uri, "CREATE TABLE cold AS SELECT repeat('x', 1000) FROM generate_series(1, 60000)")
        self.writers = OrderWriters(context, self.uri, 1, think_seconds=0.05)
        wait_until(lambda: len(self.writers.acknowledged_ids) > 20, 30)
        self.compute = cluster.get_compute("shop/main")
        self.host = self.compute["node"]
        self.other_hosts = [name for name in cluster.list_nodes("compute-agent") if name != self.host]
        self.other_agents = [cluster.list_processes(name)[0] for name in self.other_hosts]
        self.server_group_id = cluster.list_server_processes(self.compute)[0].gids().real
        context.enter_context(drop_packets())

    def format_ports(self, names):
        ports = [self.cluster.nodes[name][key] for name in names for key in ("control_port", "data_port")]
        if self.host in names:
            ports.append(conninfo_to_dict(self.compute["direct_uri"])["port"])
        return "{" + ",".join(map(str, filter(None, ports))) + "}"

    def add_rule(self, condition):
        subprocess.run(
            ["nft", "-f", "-"], input=f"add rule inet faults output {condition} drop\n", text=True, check=True
        )

    def cut_connections(self, sources, targets, condition=""):
        """Drop the packets of the connections that sources open to targets."""
        for source in sources:
            self.add_rule(f"meta skgid {self.group_ids[source]} tcp dport {self.format_ports(targets)} {condition}")

    def cut_page_servers(self, condition=""):
        """All hosts' backends share a group ID, so their rule lasts only until another host starts a server."""
        names = self.cluster.list_nodes("page-server")
        self.cut_connections([self.host], names, condition)
        rule = f"meta skgid {self.server_group_id} tcp dport {self.format_ports(names)} {condition} drop"
        table = f"table inet backends {{ chain output {{ type filter hook output priority 0;\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

        def remove_rule():
            if wait_until(self.has_other_server, 60, 0.05):
                subprocess.run(["nft", "delete", "table", "inet", "backends"], check=True)

        start_thread(remove_rule)

    def has_other_server(self):
        return any(agent.children() for agent in self.other_agents)

    def assert_available(self, timeout_seconds=50):
        start_time = time.monotonic()
        statement = "WITH i AS (INSERT INTO orders VALUES (-random(1, 999999999))) SELECT count(*) FROM cold"
        move = start_thread(
            lambda: wait_until(self.has_other_server, timeout_seconds) and round(time.monotonic() - start_time, 1)
        )
        result = retry_query(self.uri, statement, timeout_seconds)
        detail = f"elapsed_seconds={time.monotonic() - start_time:.1f} move_seconds={move.done() and move.result()}"
        assert_equal(f"a write and a cold read, {detail}", result, [(60000,)])
        assert_equal("missing IDs", self.writers.find_missing_ids(self.uri), [])
        return detail


@define_case(timeout_seconds=170)
def check_host_without_page_servers_and_controllers_loses_its_server(context):
    """Trigger: the host loses the page servers and the controllers. Control: it loses only the page servers."""
    setup = PartitionedCluster(context)
    if context.should_inject_fault:
        setup.cut_connections(setup.cluster.list_nodes("controller"), [setup.host])
    setup.cut_page_servers()
    return setup.assert_available()


@define_case(timeout_seconds=170)
def check_host_that_only_accepts_connections_loses_its_server(context):
    """Trigger: a job inside the server commits once a second. Control: no job runs."""
    setup = PartitionedCluster(context)
    if context.should_inject_fault:
        job = "DO $$ BEGIN LOOP INSERT INTO orders VALUES (-random(1, 999999999)); COMMIT; PERFORM pg_sleep(1); END LOOP; END $$"
        start_thread(try_query, setup.uri, job, timeout_seconds=100)
        wait_until(lambda: run_query(setup.uri, "SELECT id FROM orders WHERE id < 0"), 10)
    setup.cut_connections(setup.cluster.list_nodes("controller", "gateway"), [setup.host], "tcp flags & psh == psh")
    return setup.assert_available(70)


@define_case(timeout_seconds=170)
def check_host_whose_page_requests_are_dropped_loses_its_server(context):
    """Trigger: only handshakes reach the page servers, and the host is busy. Control: nothing runs or commits."""
    setup = PartitionedCluster(context)
    if context.should_inject_fault:
        statement = "DO $$ BEGIN FOR i IN 1..2000000 LOOP END LOOP; END $$"
        clients = context.start_clients(setup.uri, [lambda connection: connection.execute(statement)] * 60)
        wait_until(lambda: len(clients.completion_times) > 200, 20)
        confine_processes(setup.cluster.list_processes(setup.host), max(os.sched_getaffinity(0)))
    else:
        setup.writers.clients.stop_threads()
    setup.cut_page_servers("tcp flags & psh == psh")
    return setup.assert_available()
