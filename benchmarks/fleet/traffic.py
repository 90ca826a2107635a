"""Databases with one writer each."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from reproductions.harness import CaseContext, Cluster, assert_equal, require_condition, wait_until
from reproductions.support.databases import OrderWriters

ZIPF_TPS = 100
MIN_TPS = 1


class Fleet:
    def __init__(self, context: CaseContext, cluster: Cluster) -> None:
        self.context, self.cluster = context, cluster
        self.uris: dict[str, str] = {}
        self.writers: dict[str, OrderWriters] = {}

    def create_databases(self, database_count: int) -> None:
        names = [f"db{index}" for index in range(database_count)]
        with ThreadPoolExecutor(8) as pool:
            uris = pool.map(lambda name: self.cluster.create_database(name, cache_size="16MB"), names)
            self.uris = dict(zip(names, uris, strict=True))

    def start_writers(self) -> None:
        weight_sum = sum(1 / rank for rank in range(1, len(self.uris) + 1))
        for rank, (name, uri) in enumerate(self.uris.items(), 1):
            self.writers[name] = OrderWriters(self.context, uri, 1, 1 / (MIN_TPS + ZIPF_TPS / rank / weight_sum))

    def wait_for_commits(self) -> None:
        counts = {writer: len(writer.acknowledged_ids) for writer in self.writers.values()}

        def have_committed() -> bool:
            return all(len(writer.acknowledged_ids) > count + 1 for writer, count in counts.items())

        require_condition(wait_until(have_committed, 300), "a database has not committed for 300 s")

    def count_errors(self) -> int:
        return sum(len(writer.clients.failures) for writer in self.writers.values())

    def get_longest_gap(self, name: str, start_time: float) -> float:
        times = [start_time, *filter(start_time.__lt__, self.writers[name].clients.completion_times), time.monotonic()]
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    def count_log_lines(self, role: str, text: str) -> int:
        paths = (self.cluster.directory / "logs").glob(f"{role}-*.log")
        return sum(path.read_text(errors="replace").count(text) for path in paths)

    def verify_commits(self) -> int:
        """Return the number of acknowledged commits, all of which must exist."""
        for name, writer in self.writers.items():
            assert_equal(f"missing IDs of {name}", writer.find_missing_ids(self.uris[name]), [])
        return sum(len(writer.acknowledged_ids) for writer in self.writers.values())
