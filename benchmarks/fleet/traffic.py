"""Databases with one writer each, and the loads that compete with those writers."""

import bisect
import contextlib
import itertools
import multiprocessing
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import TypeVar

from reproductions.harness import (
    CaseContext,
    Clients,
    Cluster,
    assert_equal,
    require_condition,
    start_thread,
    wait_until,
)
from reproductions.support.databases import OrderWriters
from reproductions.support.wire import WireClient

ZIPF_TPS = 100
MIN_TPS = 1
CORE_COUNT = len(os.sched_getaffinity(0))
# It uses a core for 50 ms, so that a swap finds the connection between transactions.
SPIN_STATEMENT = "DO $$ BEGIN WHILE clock_timestamp() < now() + '50 ms' LOOP END LOOP; END $$"
LOGINS_PER_PROCESS = 500

Item = TypeVar("Item")
Output = TypeVar("Output")


def map_concurrently(function: Callable[[Item], Output], items: Iterable[Item]) -> list[Output]:
    with ThreadPoolExecutor(2 * CORE_COUNT) as pool:
        return list(pool.map(function, items))


def compute_think_seconds(names: list[str]) -> dict[str, float]:
    weight_sum = sum(1 / rank for rank in range(1, len(names) + 1))
    return {name: 1 / (MIN_TPS + ZIPF_TPS / rank / weight_sum) for rank, name in enumerate(names, 1)}


def count_failed_logins(uris: list[str]) -> int:
    barrier = threading.Barrier(len(uris))

    def log_in(uri: str) -> None:
        barrier.wait()
        WireClient(uri, timeout_seconds=120).close()

    logins = [start_thread(log_in, uri) for uri in uris]
    return sum(login.exception() is not None for login in logins)


def run_login_storm(uris: list[str]) -> int:
    """Return the number of failed logins. They run in other processes, so that the writers keep the interpreter."""
    batches = [uris[index : index + LOGINS_PER_PROCESS] for index in range(0, len(uris), LOGINS_PER_PROCESS)]
    with ProcessPoolExecutor(len(batches), multiprocessing.get_context("spawn")) as pool:
        return sum(pool.map(count_failed_logins, batches))


class Fleet:
    def __init__(self, context: CaseContext, cluster: Cluster) -> None:
        self.context, self.cluster = context, cluster
        self.uris: dict[str, str] = {}
        self.writers: dict[str, OrderWriters] = {}
        self.think_seconds: dict[str, float] = {}
        self.spinning_clients: list[Clients] = []

    def create_databases(self, database_count: int) -> None:
        """Add databases until there are database_count."""
        names = [f"db{index}" for index in range(len(self.uris), database_count)]
        uris = map_concurrently(lambda name: self.cluster.create_database(name, cache_size="16MB"), names)
        self.uris |= zip(names, uris, strict=True)

    def start_writer(self, name: str) -> None:
        self.writers[name] = OrderWriters(self.context, self.uris[name], 1, self.think_seconds[name])

    def start_writers(self) -> None:
        self.think_seconds |= compute_think_seconds(list(self.uris))
        map_concurrently(self.start_writer, self.uris)

    @contextlib.contextmanager
    def occupy_cores(self, utilization: float) -> Iterator[None]:
        """Run utilization * CORE_COUNT CPU-bound clients, on as many databases as possible."""
        uris = itertools.islice(itertools.cycle(reversed(self.uris.values())), round(utilization * CORE_COUNT))
        functions = [lambda connection: connection.execute(SPIN_STATEMENT)]
        groups = map_concurrently(lambda uri: self.context.start_clients(uri, functions), uris)
        self.spinning_clients += groups
        yield
        map_concurrently(Clients.stop_threads, groups)

    def wait_for_commits(self) -> None:
        counts = {writer: len(writer.acknowledged_ids) for writer in self.writers.values()}

        def have_committed() -> bool:
            return all(len(writer.acknowledged_ids) > count + 1 for writer, count in counts.items())

        require_condition(wait_until(have_committed, 120), "a database has not committed for 120 s")

    def count_commits(self) -> int:
        return sum(len(writer.acknowledged_ids) for writer in self.writers.values())

    def count_errors(self) -> int:
        groups = [writer.clients for writer in self.writers.values()] + self.spinning_clients
        return sum(len(clients.failures) for clients in groups)

    def get_longest_gap(self, name: str, start_time: float) -> float:
        """Return the longest time after start_time for which the writer waited for a commit, including its retries."""
        times = list(self.writers[name].clients.completion_times)
        pairs = itertools.pairwise(times[bisect.bisect(times, start_time) - 1 :])
        return max(later - max(start_time, earlier + self.think_seconds[name]) for earlier, later in pairs)

    def count_log_lines(self, role: str, text: bytes) -> int:
        return sum(path.read_bytes().count(text) for path in (self.cluster.directory / "logs").glob(f"{role}-*.log"))

    def verify_commits(self) -> None:
        def verify_database(name: str) -> None:
            assert_equal(f"missing IDs of {name}", self.writers[name].find_missing_ids(self.uris[name]), [])

        map_concurrently(verify_database, self.writers)
