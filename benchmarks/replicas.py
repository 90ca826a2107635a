"""Measure an endpoint with replicas, alternately with stock hot standbys, under the order workload and with TLS.

Usage: python -m benchmarks.replicas [OPTIONS] [speed] [report]
It starts its own clusters, in the environment of the fault cases. Each replica or standby has cores of its own.
"""

import argparse
import collections
import contextlib
import json
import os
import shlex
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from reproductions.endpoints.replicas import IS_REPLICA, list_replicas
from reproductions.harness import (
    CaseContext,
    QueryFailure,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.stock import StockServer, get_user_options

REPLICA_COUNT = 4
READERS_PER_REPLICA = 24
WARMUP_SECONDS = 2
# About the scheduler weight of 14 readers, so that replay keeps up but still works in batches.
REPLAY_NICE_VALUE = -12
SELECT_COMMIT_AGE = "SELECT 1000 * extract(epoch FROM now() - pg_last_xact_replay_timestamp())::float"
LATENCY_FLAGS = ("--readers=8", "--read-rate=2000")
SETTINGS = {
    "page_server.memory_cache_mb": 256,
    "page_server.memory_layer_limit_mb": 1024,
    "compute_agent.cache_memory_megabytes": 4096,
}
ALL_CORES = sorted(os.sched_getaffinity(0))
Figures = Iterator[tuple[str, float]]


def set_cores(processes: list[psutil.Process], cores: list[int]) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            for thread in process.threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)


def run_bench(*arguments: str) -> str:
    command = [os.environ["BRANCHLINE_BINARY"], "--json", "bench", *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    require_condition(result.returncode == 0, f"branchline bench: {result.stdout} {result.stderr}")
    return result.stdout


class System:
    """The measurements that Branchline and stock PostgreSQL share."""

    def __init__(self, context: CaseContext, options: argparse.Namespace, write_uri: str) -> None:
        self.context, self.options, self.write_uri = context, options, write_uri
        run_bench("load", "--uri", write_uri, "--size", options.size)

    def get_replica_cores(self, index: int) -> list[int]:
        count = self.options.cores_per_replica
        return ALL_CORES[index * count : (index + 1) * count] or ALL_CORES

    def run_orders(self, *flags: str, write_rate: int | None = None, seconds: int | None = None) -> dict:
        rate_flag = f"--write-rate={self.options.write_rate if write_rate is None else write_rate}"
        time_flags = (f"--warmup={WARMUP_SECONDS}s", f"--duration={seconds or self.options.seconds}s")
        return json.loads(run_bench("run", "--uri", self.write_uri, "--no-verify", rate_flag, *time_flags, *flags))[
            "runs"
        ][0]

    def measure_peak_writes(self) -> float:
        return self.run_orders(write_rate=0)["control"]["writes"]["rate"]

    def measure_latency(self, server: str, *flags: str) -> Figures:
        reads = self.run_orders(*LATENCY_FLAGS, *flags)["control"]["reads"]
        yield f"read on {server}, p50 ms", reads["p50_ms"]
        yield f"read on {server}, p99 ms", reads["p99_ms"]

    def measure_throughput(self, uris: list[str], variant: str = "") -> Figures:
        """`uris` has an element for each replica."""
        name = f"{len(uris)}{variant}"
        flags = ("--writers=0", f"--readers={READERS_PER_REPLICA}", "--read-uri")
        readers = [start_thread(self.run_orders, *flags, uri) for uri in uris]
        writers = start_thread(self.run_orders)
        time.sleep(WARMUP_SECONDS + self.options.seconds - 1)
        yield f"age of a read's newest commit on {name}, ms", run_query(uris[0], SELECT_COMMIT_AGE)[0][0]
        yield f"write TPS beside the reads of {name}", writers.result()["control"]["writes"]["rate"]
        self.read_rate = sum(reader.result()["control"]["reads"]["rate"] for reader in readers)
        yield f"reads a second of {name}", self.read_rate

    def warm_replicas(self, uris: list[str]) -> None:
        """A new server's first seconds allocate its memory and fill its cache."""
        collections.deque(self.measure_throughput(uris))

    def measure_report(self, uri: str) -> Figures:
        connection = self.context.open_connection(uri)
        traffic = start_thread(self.run_orders, seconds=self.options.report_seconds)
        run_statement(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ")
        query = f"SELECT {IS_REPLICA}, sum(shipped_quantity) FROM stock"
        result = expected_rows = run_statement(connection, query)
        require_condition(expected_rows[0][0], "the report runs on the primary")
        start_time = time.monotonic()
        while result == expected_rows and not wait_until(traffic.done, 1):
            result = try_statement(connection, query)
        require_condition(result == expected_rows or isinstance(result, QueryFailure), f"result={result}")
        yield "seconds that the report ran", time.monotonic() - start_time
        yield "conflicts of the report", int(result != expected_rows)
        traffic.result()


class Branchline(System):
    def __init__(self, context: CaseContext, options: argparse.Namespace) -> None:
        # The spare host gets the successor of a lost replica.
        flags = ["--tls", f"--compute-agents={REPLICA_COUNT + 2}"]
        flags += [f"--link-delay={options.link_delay}"] if options.link_delay else []
        self.cluster = context.start_cluster(*flags, settings=SETTINGS)
        super().__init__(context, options, self.cluster.create_database("shop", cache_size="2GB"))
        self.primary_node = self.cluster.get_compute("shop")["node"]
        self.hosts: list[str] = []

    def assign_cores(self) -> None:
        """Confines each new replica, with its agent, to cores of its own."""
        for replica in list_replicas(self.cluster):
            if replica["node"] not in self.hosts:
                set_cores(self.cluster.list_processes(replica["node"]), self.get_replica_cores(len(self.hosts)))
                self.hosts.append(replica["node"])

    def create_endpoint(self) -> str:
        self.cluster.require_command("endpoint", "create", "shop", "reports", "--replicas=1")
        return self.cluster.get_uri("shop", "reports")

    def run_report(self) -> Figures:
        uri = self.create_endpoint()
        self.assign_cores()
        return self.measure_report(uri)

    def run_speed(self) -> Figures:
        yield from self.measure_latency("the primary", "--check-freshness")
        yield "peak write TPS alone", self.measure_peak_writes()
        start_time = time.monotonic()
        uri = self.create_endpoint()
        require_condition(wait_until(lambda: run_query(uri, f"SELECT {IS_REPLICA}")[0][0], 60), "no replica")
        yield "seconds from creation to the first read", time.monotonic() - start_time
        self.assign_cores()
        self.warm_replicas([uri])
        yield from self.measure_throughput([uri])
        self.cluster.require_command("endpoint", "update", "shop", "reports", f"--replicas={REPLICA_COUNT}")
        self.assign_cores()
        self.warm_replicas([uri] * REPLICA_COUNT)
        yield from self.measure_latency("a replica", "--check-freshness", "--read-uri", uri)
        yield from self.measure_throughput([uri] * REPLICA_COUNT)
        command = [os.environ["BRANCHLINE_BINARY"], "--cluster-dir", str(self.cluster.directory), "swap", "shop"]
        yield from self.measure_event("a swap", uri, f"{shlex.join([*command, '--to', self.primary_node])} >&2")
        yield "peak write TPS with fresh replicas", self.measure_peak_writes()
        agent_pid = self.cluster.get_node_statuses()[self.hosts[0]]["pid"]
        yield from self.measure_event("a replica's loss", uri, f"kill -KILL {agent_pid}")

    def has_caught_up(self) -> bool:
        endpoints = self.cluster.require_command("endpoint", "list", "shop")
        waits = [replica["wait_micros"] for endpoint in endpoints for replica in endpoint["replicas"]]
        return all(wait is not None and wait < 10_000 for wait in waits)

    def measure_event(self, name: str, uri: str, command: str) -> Figures:
        require_condition(wait_until(self.has_caught_up, 60), "the replicas still lag after 60 s")
        flags = (f"--readers={READERS_PER_REPLICA * REPLICA_COUNT}", f"--read-rate={int(self.read_rate * 0.6)}")
        run = self.run_orders(*flags, "--check-freshness", "--read-uri", uri, "--event", command)
        if run["first_failure"]:
            print(f"first failure through {name}: {run['first_failure']}")
        yield f"worst second of reads before {name}, %", 100 * run["control"]["reads"]["worst_second_ratio"]
        yield f"worst second of reads through {name}, %", 100 * run["event"]["reads"]["worst_second_ratio"]
        yield f"errors through {name}", run["counters"]["error_count"] + run["counters"]["disconnect_count"]


class Stock(System):
    def __init__(self, context: CaseContext, options: argparse.Namespace) -> None:
        self.primary = StockServer(context).create_data_directory("--no-data-checksums")
        certificate_path, key_path = self.primary.directory / "server.crt", self.primary.directory / "server.key"
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=localhost"
        command += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        arguments = [*command.split(), "-out", certificate_path, "-keyout", key_path]
        subprocess.run(arguments, check=True, capture_output=True, **get_user_options())
        self.uri_query = f"?sslmode=verify-full&sslrootcert={certificate_path}"
        self.settings = {"ssl": "on", "ssl_cert_file": certificate_path, "ssl_key_file": key_path, "fsync": "on"}
        self.settings |= {"shared_buffers": "512MB", "full_page_writes": "off", "max_connections": 400}
        super().__init__(context, options, self.primary.start_server(**self.settings).uri + self.uri_query)

    def start_standby(self, index: int) -> str:
        """Its clients use TLS, and its replication does not."""
        source_uri = f"{self.primary.uri}?sslmode=disable"
        standby = StockServer(self.context, index + 1).copy_base_backup(source_uri, "--write-recovery-conf")
        standby.start_server(**self.settings, hot_standby_feedback="on")
        postmaster = psutil.Process(int((standby.data_directory / "postmaster.pid").read_text().split()[0]))
        set_cores([postmaster, *postmaster.children()], self.get_replica_cores(index))
        return standby.uri + self.uri_query

    def prioritize_replay(self, uris: list[str]) -> None:
        """On a saturated core, a standby's replay gets the CPU time of one reader, and falls behind without a bound."""
        lsn = run_query(self.write_uri, "SELECT pg_current_wal_flush_lsn()")[0][0]
        list_pids = "SELECT pid FROM pg_stat_activity WHERE backend_type IN ('startup', 'walreceiver')"
        for uri in uris:
            for (pid,) in run_query(uri, list_pids):
                # Each of PostgreSQL's processes has its own session, and so its own scheduler group if those are enabled.
                Path(f"/proc/{pid}/autogroup").write_text(str(REPLAY_NICE_VALUE))
                os.setpriority(os.PRIO_PROCESS, pid, REPLAY_NICE_VALUE)
        has_replayed = f"SELECT pg_last_wal_replay_lsn() >= '{lsn}'"
        require_condition(wait_until(lambda: all(run_query(uri, has_replayed)[0][0] for uri in uris), 60), "no replay")

    def run_report(self) -> Figures:
        return self.measure_report(self.start_standby(0))

    def run_speed(self) -> Figures:
        yield from self.measure_latency("the primary")
        yield "peak write TPS alone", self.measure_peak_writes()
        start_time = time.monotonic()
        uris = [self.start_standby(0)]
        run_query(uris[0], "SELECT 1")
        yield "seconds from creation to the first read", time.monotonic() - start_time
        self.warm_replicas(uris)
        yield from self.measure_throughput(uris)
        uris += [self.start_standby(index) for index in range(1, REPLICA_COUNT)]
        self.warm_replicas(uris)
        yield from self.measure_latency("a replica", "--read-uri", uris[0])
        yield from self.measure_throughput(uris)
        self.prioritize_replay(uris)
        yield from self.measure_throughput(uris, " that keep up")
        self.primary.add_settings(synchronous_commit="remote_apply", synchronous_standby_names=f"{REPLICA_COUNT} (*)")
        run_query(self.write_uri, "SELECT pg_reload_conf()")
        yield "peak write TPS with fresh replicas", self.measure_peak_writes()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=["speed", "report"])
    parser.add_argument("--systems", nargs="+", choices=["Branchline", "Stock"], default=["Branchline", "Stock"])
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--size", default="200MB")
    parser.add_argument("--write-rate", type=int, default=12_000)
    parser.add_argument("--seconds", type=int, default=10, help="length of each measurement")
    parser.add_argument("--report-seconds", type=int, default=600)
    parser.add_argument("--cores-per-replica", type=int, default=1, help="0 shares all cores")
    parser.add_argument("--link-delay", help="round trip between Branchline's nodes; stock servers get none")
    return parser.parse_args()


def run_benchmark(options: argparse.Namespace) -> None:
    os.sched_setaffinity(0, ALL_CORES[REPLICA_COUNT * options.cores_per_replica :])
    systems = [system for system in (Branchline, Stock) if system.__name__ in options.systems]
    figures = collections.defaultdict(list)
    for scenario in options.scenarios:
        for system in systems * options.round_count:
            with CaseContext("replicas", True, None) as context:
                for name, value in getattr(system(context, options), f"run_{scenario}")():
                    print(f"{system.__name__}: {name}: {value:.2f}", flush=True)
                    figures[name, system.__name__].append(f"{value:.2f}")
    for (name, system_name), values in sorted(figures.items()):
        print(f"|{name}|{system_name}|{', '.join(values)}|")


if __name__ == "__main__":
    run_benchmark(parse_options())
