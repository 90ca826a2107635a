"""Load generators. Each runs for the duration of a context, then fills a timeline, and fails if a transaction has failed."""

import csv
import json
import os
import signal
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from time import sleep
from typing import Any

from benchmarks.swaps.cluster import DATABASE, Cluster, run_program
from benchmarks.swaps.timeline import Timeline

SCRIPT_DIRECTORY = Path(__file__).parent.parent
MAX_RUN_SECONDS = 36_000
CAPACITY_SECONDS = 5


@contextmanager
def run_in_background(arguments: Sequence[object], stop_signal: int = 0, **options: Any) -> Iterator[subprocess.Popen]:
    """The program must outlast the context, and exit with 0 after stop_signal."""
    options.setdefault("stdout", subprocess.DEVNULL)
    process = subprocess.Popen(list(map(str, arguments)), process_group=0, **options)
    try:
        yield process
        if process.poll() is not None:
            raise RuntimeError(f"{arguments[0]} exited early with {process.returncode}")
        os.killpg(process.pid, stop_signal)
        if process.wait():
            raise RuntimeError(f"{arguments[0]} exited with {process.returncode}")
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)


def fill_pool(cluster: Cluster, uri: str, pool_size: int) -> None:
    """PgBouncer opens one server connection at a time. An open loop would build up a backlog of seconds meanwhile."""
    script = f"""DO $$ BEGIN
        WHILE (SELECT count(client_addr) FROM pg_stat_activity) < {pool_size} LOOP
            PERFORM pg_sleep(1), pg_stat_clear_snapshot();
        END LOOP;
    END $$"""
    options = ["--no-vacuum", f"--client={pool_size}", "--transactions=1", "--file=-"]
    run_program(cluster.find_pgbench(), *options, uri, input=script)


@contextmanager
def start_pgbouncer(cluster: Cluster, pool_size: int, directory: Path) -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()
    path = directory / "pgbouncer.ini"
    path.write_text(
        f"[databases]\n{DATABASE} = {cluster.get_uri('writes', '--format=pgbouncer')}\n"
        f"[pgbouncer]\nlisten_addr = {address[0]}\nlisten_port = {address[1]}\nunix_socket_dir =\nauth_type = any\n"
        f"pool_mode = transaction\ndefault_pool_size = {pool_size}\nmin_pool_size = {pool_size}\n"
        "max_client_conn = 10000\nlisten_backlog = 4096\nserver_tls_sslmode = require\n"
    )
    # PgBouncer refuses to run as root.
    with run_in_background(["pgbouncer", "--quiet", *["--user=nobody"] * (os.getuid() == 0), path], signal.SIGINT):
        for _ in range(100):
            with suppress(ConnectionRefusedError), socket.create_connection(address):
                break
            sleep(0.05)
        uri = f"postgresql://postgres@{address[0]}:{address[1]}/{DATABASE}?sslmode=disable"
        fill_pool(cluster, uri, pool_size)
        yield uri


@dataclass(frozen=True)
class ClientGroup:
    """Clients of pgbench."""

    client_count: int
    # The name of a built-in script, or the lines of a script.
    script: str | Sequence[str] = "tpcb-like"
    is_measured: bool = True
    # It is zero in a closed loop.
    rate: int = 0
    # The server connections of a PgBouncer between these clients and the gateway.
    pool_size: int = 0

    @contextmanager
    def run_clients(self, cluster: Cluster, path_prefix: Path) -> Iterator[None]:
        protocol = "extended" if self.pool_size else "prepared"
        arguments: list[object] = [cluster.find_pgbench(), "--no-vacuum", f"--protocol={protocol}", "--jobs=4"]
        arguments += [f"--rate={self.rate}"] * (self.rate > 0)
        arguments += [f"--time={MAX_RUN_SECONDS}", f"--client={self.client_count}"]
        arguments += ["--log", f"--log-prefix={path_prefix}.log"] * self.is_measured
        if isinstance(self.script, str):
            arguments.append(f"--builtin={self.script}")
        else:
            path_prefix.write_text("\n".join(self.script))
            arguments.append(f"--file={path_prefix}")
        pooler = start_pgbouncer(cluster, self.pool_size, path_prefix.parent) if self.pool_size else None
        # pgbench takes this signal for the end of its time, and completes its log.
        with pooler or nullcontext(cluster.get_uri()) as uri, run_in_background([*arguments, uri], signal.SIGALRM):
            yield


@dataclass(frozen=True)
class Orders:
    """The order workload in an open loop, with verified answers."""

    writer_count: int
    rate: int
    size_mb: int
    cache_mb: int = 2048
    has_sparse_table: bool = False
    has_bulk_update: bool = False

    def load_database(self, cluster: Cluster) -> None:
        setting = f"--set=max_connections={self.writer_count + 100}"
        cluster.run_command("database", "create", DATABASE, f"--cache-size={self.cache_mb}MB", setting)
        cluster.run_command("bench", "load", f"--uri={cluster.get_uri()}", f"--size={self.size_mb}MB")
        if self.has_bulk_update:
            cluster.run_sql("CREATE TABLE bulk AS SELECT n, repeat(md5(n::text), 6) FROM generate_series(1, 200000) n")
        if self.has_sparse_table:
            path = cluster.run_sql(
                "CREATE TABLE sparse (id int PRIMARY KEY, note text) WITH (autovacuum_enabled = off)",
                "INSERT INTO sparse VALUES (0)",
                "SELECT pg_relation_filepath('sparse')",
            )
            program = f"umask 577; truncate -s 1G {path} $(seq -f {path}.%g 29999); truncate -s 8K {path}.30000"
            cluster.run_sql(f"COPY (SELECT WHERE false) TO PROGRAM '{program}'")
            cluster.run_sql("INSERT INTO sparse VALUES (1)")

    @contextmanager
    def run_clients(self, cluster: Cluster, directory: Path) -> Iterator[Timeline]:
        timeline, pipe_path = Timeline(offered_rate=self.rate), directory / "pipe"
        os.mkfifo(pipe_path)
        uri = cluster.get_uri()
        with ExitStack() as stack:
            arguments = [cluster.program, "bench", "run", "--json", f"--uri={uri}", f"--writers={self.writer_count}"]
            arguments += [f"--write-rate={self.rate}", "--warmup=0s", "--duration=1s"]
            arguments.append(f"--event=(rm {pipe_path}; cat) <{pipe_path}")
            arguments.append(f"--timeline-file={directory}/timeline")
            process = stack.enter_context(
                run_in_background(arguments, stdout=stack.enter_context(open(directory / "report", "w")))
            )
            # The run's event lasts while the pipe has a writer.
            stack.callback(os.close, os.open(pipe_path, os.O_RDWR))
            while pipe_path.exists() and process.poll() is None:
                sleep(0.1)
            if self.has_sparse_table:
                readers = ClientGroup(16, ["SELECT * FROM sparse WHERE id = 1;", r"\sleep 10 ms"], is_measured=False)
                stack.enter_context(readers.run_clients(cluster, directory / "sparse"))
            if self.has_bulk_update:
                writer = ClientGroup(1, ["UPDATE bulk SET n = n + 1;", r"\sleep 1 s"], is_measured=False)
                stack.enter_context(writer.run_clients(cluster, directory / "bulk"))
            yield timeline
        if failure := json.loads((directory / "report").read_text())["runs"][0]["first_failure"]:
            raise RuntimeError(f"a transaction failed: {failure}")
        for row in csv.DictReader((directory / "timeline").read_text().splitlines()):
            time = round(datetime.fromisoformat(row["time"]).timestamp() * 1000)
            timeline.commit_counts[time] += int(row["commit_count"])
            timeline.latencies[time] = int(row["max_latency_micros"]) / 1000


@dataclass(frozen=True)
class Pgbench:
    scale: int
    groups: Sequence[ClientGroup]

    def load_database(self, cluster: Cluster) -> None:
        cluster.run_command("database", "create", DATABASE, "--cache-size=1GB")
        run_program(cluster.find_pgbench(), cluster.get_uri(), "-qi", f"--scale={self.scale}")

    @contextmanager
    def run_clients(self, cluster: Cluster, directory: Path) -> Iterator[Timeline]:
        timeline = Timeline()
        with ExitStack() as stack:
            for index, group in enumerate(self.groups):
                stack.enter_context(group.run_clients(cluster, directory / str(index)))
            yield timeline
        rows = (line.split() for path in directory.glob("*.log.*") for line in path.read_text().splitlines())
        transactions = [(int(row[4]) + int(row[5]) / 1e6, int(row[2]) / 1e6) for row in rows]
        timeline.add_transactions(transactions, are_scheduled=self.groups[0].rate > 0)


@dataclass(frozen=True)
class OpenLoop:
    """A workload of workloads.sh, at load_percent of the rate that its clients reach in a closed loop."""

    name: str
    load_percent: int
    client_count: int = 64
    size_mb: int = 500

    def build_command(self, function: str, *arguments: object) -> list[object]:
        script = 'trap : ALRM; source "$0"; "$@"'
        return ["bash", "-c", script, SCRIPT_DIRECTORY / "workloads.sh", function, self.name, *arguments]

    def build_environment(self, cluster: Cluster) -> dict[str, str]:
        uris = {"WRITE_URI": cluster.get_uri(), "READ_URI": cluster.get_uri("reads")}
        return {**os.environ, **uris, "BRANCHLINE": str(cluster.program), "SIZE_MB": str(self.size_mb)}

    def load_database(self, cluster: Cluster) -> None:
        cluster.run_command("database", "create", DATABASE, "--cache-size=2GB")
        run_program(*self.build_command("load_workload"), env=self.build_environment(cluster))

    @contextmanager
    def run_clients(self, cluster: Cluster, directory: Path) -> Iterator[Timeline]:
        environment, times_path = self.build_environment(cluster), directory / "times"
        command = self.build_command("run_workload", self.client_count, 0, CAPACITY_SECONDS, directory)
        run_program(*command, env=environment)
        rate = len(times_path.read_text().splitlines()) * self.load_percent // (100 * CAPACITY_SECONDS)
        timeline = Timeline(offered_rate=rate)
        command = self.build_command("run_workload", self.client_count, rate, MAX_RUN_SECONDS, directory)
        with run_in_background(command, signal.SIGALRM, env=environment):
            yield timeline
        if "aborted" in (report := (directory / "report").read_text()):
            raise RuntimeError(f"a transaction failed: {report}")
        rows = [list(map(float, line.split())) for line in times_path.read_text().splitlines()]
        timeline.add_transactions([(row[0], row[0] - row[-1]) for row in rows], are_scheduled=len(rows[0]) > 1)


Workload = Orders | Pgbench | OpenLoop
