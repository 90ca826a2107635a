"""A run's commits by the millisecond, and the worst second of a window."""

from collections import Counter
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from statistics import median

SECOND = 1000


def convert_to_milliseconds(seconds: float) -> int:
    return int(seconds * SECOND)


@dataclass
class Timeline:
    commit_counts: Counter[int] = field(default_factory=Counter)
    # The longest latency of each millisecond's commits.
    latencies: dict[int, float] = field(default_factory=dict)
    # With random arrivals, the transactions that were due: one median latency after their scheduled time.
    due_counts: Counter[int] = field(default_factory=Counter)
    # It is zero in a closed loop.
    offered_rate: int = 0

    def add_transactions(self, transactions: list[tuple[float, float]], are_scheduled: bool) -> None:
        """Each transaction is its commit time and its latency, in seconds."""
        usual_latency = median(latency for _, latency in transactions)
        for commit_time, latency in transactions:
            time = convert_to_milliseconds(commit_time)
            self.commit_counts[time] += 1
            self.latencies[time] = max(self.latencies.get(time, 0), latency * SECOND)
            if are_scheduled:
                self.due_counts[convert_to_milliseconds(commit_time - latency + usual_latency)] += 1

    def compute_rate(self, window: range) -> float:
        return sum(self.commit_counts[time] for time in window) / len(window) * SECOND

    def list_expected_counts(self, window: range, control: range) -> list[float]:
        """A closed loop is compared with its rate in control, which must be a window of the same server."""
        if self.due_counts:
            return [self.due_counts[time] for time in window]
        return [(self.offered_rate or self.compute_rate(control)) / SECOND] * len(window)

    def find_worst_second(self, window: range, expected_counts: list[float]) -> tuple[float, int]:
        """Return the lowest percentage of expected_counts in any sliding second, and that second's start."""
        actual = [0, *accumulate(self.commit_counts[time] for time in window)]
        expected = [0, *accumulate(expected_counts)]
        return min(
            (100 * (actual[index + SECOND] - actual[index]) / max(expected[index + SECOND] - expected[index], 1), time)
            for index, time in enumerate(window[: 1 - SECOND])
        )

    def find_longest_gap(self, window: range) -> int:
        times = [window.start, *(time for time in window if self.commit_counts[time]), window.stop]
        return max(end - start for start, end in pairwise(times))

    def find_longest_latency(self, window: range) -> float:
        return max(self.latencies.get(time, 0) for time in window)
