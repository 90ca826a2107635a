"""Times a token's commands in the cluster that branch-commands.sh has started, and checks every answer."""

import argparse
import collections
import contextlib
import json
import math
import os
import subprocess
import tempfile
import time
import uuid
from collections.abc import Iterator
from typing import Any

import psycopg

FIRST_ROW_QUERY = "SELECT * FROM orders ORDER BY id LIMIT 1"
SLOW_COMMAND_REPEAT_COUNT = 3


def run_command(*arguments: str) -> Any:
    return json.loads(subprocess.check_output([os.environ["BRANCHLINE"], "--json", *arguments]))


class Timings:
    def __init__(self) -> None:
        self.milliseconds: dict[str, list[float]] = collections.defaultdict(list)

    @contextlib.contextmanager
    def measure_time(self, name: str) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.milliseconds[name].append(1000 * (time.perf_counter() - start_time))

    def print_percentiles(self) -> None:
        for name, values in self.milliseconds.items():
            p50, p99 = (sorted(values)[math.ceil(len(values) * fraction) - 1] for fraction in (0.5, 0.99))
            print(f"  {name:26} p50 {p50:6.0f} ms, p99 {p99:6.0f} ms, count {len(values)}", flush=True)


def time_commands(database: str, token_flags: list[str], repeat_count: int) -> None:
    timings, branch = Timings(), f"{database}/timed"

    def time_command(name: str, *arguments: str) -> Any:
        with timings.measure_time(name):
            return run_command(*token_flags, *name.split(), *arguments)

    with psycopg.connect(run_command("uri", database)["uri"]) as connection:
        expected_row = connection.execute(FIRST_ROW_QUERY).fetchone()

    def read_first_row(uri: str) -> psycopg.Connection[Any]:
        connection = psycopg.connect(uri, autocommit=True)
        row = connection.execute(FIRST_ROW_QUERY).fetchone()
        assert row == expected_row, f"row={row} differs from expected_row={expected_row}"
        return connection

    for index in range(repeat_count):
        with timings.measure_time("create to first row"):
            time_command("branch create", branch)
            uri = time_command("uri", branch)["uri"]
            connection = read_first_row(uri)
        with connection:
            connection.execute(
                "CREATE TABLE added (); UPDATE orders SET id = -1 WHERE id = (SELECT min(id) FROM orders)"
            )
        with timings.measure_time("reset to first row"):
            time_command("branch reset", branch)
            connection = read_first_row(uri)
        with connection:
            connection.execute("CREATE TABLE added ()")
        time_command("branch update --ttl 1h", branch)
        time_command("logs", branch)
        if index < SLOW_COMMAND_REPEAT_COUNT:
            changes = time_command("branch diff", branch)["changes"]
            assert [change["name"] for change in changes] == ["public.added"], f"changes={changes}"
            time_command("usage --by branch", database)
            time_command("branch create --replace", branch)
            run_command("branch", "delete", branch)
            time_command("branch undelete", branch)
        time_command("branch delete", branch)
    timings.print_percentiles()


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database")
    parser.add_argument("--repeat-count", type=int, required=True)
    parser.add_argument("--branch-count", type=int, default=0)
    options = parser.parse_args()
    limits = ["--max-branches", "100000", "--max-ttl", "1d", "--max-storage", "100GB"]
    with tempfile.NamedTemporaryFile("w") as token_file:
        token_file.write(run_command("token", "create", uuid.uuid4().hex, "--scope", "branches", *limits)["token"])
        token_file.flush()
        token_flags = ["--token-file", token_file.name]
        for index in range(options.branch_count):
            run_command(*token_flags, "branch", "create", f"{options.database}/idle-{index}")
        print(f"{options.database}, with {options.branch_count} other branches:")
        time_commands(options.database, token_flags, options.repeat_count)


if __name__ == "__main__":
    run_benchmark()
