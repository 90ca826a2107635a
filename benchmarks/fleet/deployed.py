"""Runs the fleet's traffic on a deployed cluster, whose operator causes the faults. docs/capacity.md has the command.

It prints one line each second. After SIGTERM it verifies every commit.
"""

import itertools
import multiprocessing
import os
import signal
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from benchmarks.fleet.scenarios import DATABASE_COUNT, print_measures
from benchmarks.fleet.traffic import CORE_COUNT, Fleet, compute_think_seconds, map_concurrently
from reproductions.harness import CaseContext, Cluster, format_time


class Sample(NamedTuple):
    """One database's activity since the previous sample."""

    gap_seconds: float
    name: str
    commit_count: int
    error_count: int
    is_waiting: bool


def create_sampler(fleet: Fleet, name: str) -> Callable[[], Sample]:
    clients, think_seconds = fleet.writers[name].clients, fleet.think_seconds[name]
    commit_count, error_count = len(clients.completion_times), 0

    def take_sample() -> Sample:
        nonlocal commit_count, error_count
        times, new_error_count = clients.completion_times[commit_count - 1 :], len(clients.failures) - error_count
        gaps = [later - earlier - think_seconds for earlier, later in itertools.pairwise([*times, time.monotonic()])]
        commit_count, error_count = commit_count + len(times) - 1, error_count + new_error_count
        return Sample(max(gaps), name, len(times) - 1, new_error_count, is_waiting=gaps[-1] > 1)

    return take_sample


def run_writers(cluster: Cluster, uris: dict[str, str], think_seconds: dict[str, float], pipe: Connection) -> None:
    """Answer each True from pipe with samples, and a False with the count of verified commits."""
    with CaseContext("fleet", should_inject_fault=True, log_directory=None) as context:
        fleet = Fleet(context, cluster)
        fleet.uris, fleet.think_seconds = uris, think_seconds
        map_concurrently(fleet.start_writer, uris)
        fleet.wait_for_commits()
        samplers = [create_sampler(fleet, name) for name in uris]
        while pipe.recv():
            pipe.send([take_sample() for take_sample in samplers])
        fleet.verify_commits()
        pipe.send(fleet.count_commits())


def print_samples(samples: list[Sample]) -> None:
    measures: dict[str, object] = {
        "commits": sum(sample.commit_count for sample in samples),
        "errors": sum(sample.error_count for sample in samples),
        "waiting": sum(sample.is_waiting for sample in samples),
        "gap_seconds": round(max(samples).gap_seconds, 2),
        "slowest": max(samples).name,
    }
    print_measures(format_time(time.time()), measures)


def run_traffic() -> None:
    cluster = Cluster(Path())
    cluster.environment = dict(os.environ)
    start_time, names = time.monotonic(), [f"db{index}" for index in range(DATABASE_COUNT)]
    uris = map_concurrently(lambda name: cluster.create_database(name, cache_size="16MB"), names)
    print_measures("create", {"databases": DATABASE_COUNT, "seconds": round(time.monotonic() - start_time)})
    named_uris = [(name, f"{uri}&load_balance_hosts=random") for name, uri in zip(names, uris, strict=True)]
    # One interpreter would serialize the logins after a fault, and add their time to the gaps.
    pipes = []
    for index in range(CORE_COUNT):
        pipe, child_pipe = multiprocessing.Pipe()
        arguments = (cluster, dict(named_uris[index::CORE_COUNT]), compute_think_seconds(names), child_pipe)
        multiprocessing.Process(target=run_writers, args=arguments, daemon=True).start()
        child_pipe.close()
        pipes.append(pipe)
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
    while not signal.sigtimedwait({signal.SIGTERM}, 1):
        for pipe in pipes:
            pipe.send(True)
        print_samples([sample for pipe in pipes for sample in pipe.recv()])
    for pipe in pipes:
        pipe.send(False)
    print_measures("verified", {"commits": sum(pipe.recv() for pipe in pipes)})


if __name__ == "__main__":
    run_traffic()
