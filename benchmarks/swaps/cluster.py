"""A temporary cluster with TLS and delayed links, whose two compute agents have equal CPUs that nothing else uses."""

import json
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

DATABASE = "shop"


def run_program(*arguments: object, **options: Any) -> str:
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, check=False, **options)
    if result.returncode:
        raise RuntimeError(f"{arguments[:3]} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


@dataclass
class Cluster:
    program: Path
    directory: Path

    def run_command(self, *arguments: object) -> str:
        return run_program(self.program, f"--cluster-dir={self.directory}", *arguments).strip()

    def run_sql(self, *statements: str) -> str:
        commands = [f"--command={statement}" for statement in statements]
        return self.run_command("psql", DATABASE, "--", "-XqAt", "--set=ON_ERROR_STOP=1", *commands)

    def get_uri(self, endpoint: str = "writes", *arguments: str) -> str:
        return self.run_command("uri", DATABASE, f"--endpoint={endpoint}", *arguments)

    def find_pgbench(self) -> Path:
        lines = self.run_command("install-runtime").splitlines()
        return Path(next(line.split()[1] for line in lines if line.startswith("postgres"))) / "bin/pgbench"

    def read_last_switch_time(self) -> float:
        lines = [line for path in self.directory.glob("logs/compute*.log") for line in path.read_text().splitlines()]
        return max(datetime.fromisoformat(line.split()[0]).timestamp() for line in lines if "drained a server" in line)


@contextmanager
def start_cluster(program: Path, agent_cpus: list[list[int]]) -> Iterator[Cluster]:
    cluster = Cluster(program, Path(tempfile.mkdtemp()))
    try:
        cluster.run_command("cluster", "up", "--tls", "--link-delay=0s")
        nodes = json.loads(cluster.run_command("cluster", "status", "--json"))["nodes"]
        for node, cpus in zip((node for node in nodes if node["role"] == "compute-agent"), agent_cpus, strict=True):
            run_program("taskset", "-apc", ",".join(map(str, cpus)), node["pid"])
        yield cluster
    finally:
        cluster.run_command("cluster", "down", "--destroy")
        shutil.rmtree(cluster.directory, ignore_errors=True)
