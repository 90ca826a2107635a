"""Measure swaps under load, with TLS and delayed links, for several programs alternately.

Each swap lies between a control window of its old server and one of its new server. A row's target falls by the amount by
which its worst control is under 99%.
"""

import argparse
import os
import resource
import shutil
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from statistics import median

from benchmarks.swaps.cluster import DATABASE, Cluster, start_cluster
from benchmarks.swaps.rows import Row, build_rows
from benchmarks.swaps.timeline import Timeline, convert_to_milliseconds

# A swap's window continues for this long after the command.
RECOVERY_SECONDS = 2


@dataclass
class SwapResult:
    worst_percent: float
    # The start of the worst second, relative to the switch.
    worst_offset_ms: int
    control_percent: float
    old_rate: int
    new_rate: int
    gap_ms: int
    latency_ms: int
    duration_seconds: float


def evaluate_swap(timeline: Timeline, before: range, switch_time: int, after: range) -> SwapResult:
    window = range(before.stop, after.start)
    expected_counts = timeline.list_expected_counts(range(window.start, switch_time), before)
    expected_counts += timeline.list_expected_counts(range(switch_time, window.stop), after)
    worst_percent, worst_time = timeline.find_worst_second(window, expected_counts)
    controls = [timeline.find_worst_second(side, timeline.list_expected_counts(side, side)) for side in (before, after)]
    return SwapResult(
        worst_percent=round(worst_percent, 1),
        worst_offset_ms=worst_time - switch_time,
        control_percent=round(min(controls)[0], 1),
        old_rate=round(timeline.compute_rate(before)),
        new_rate=round(timeline.compute_rate(after)),
        gap_ms=timeline.find_longest_gap(window),
        latency_ms=round(timeline.find_longest_latency(window)),
        duration_seconds=round(len(window) / 1000 - RECOVERY_SECONDS, 1),
    )


def wait_for_window(seconds: float) -> range:
    start_time = time.time()
    time.sleep(seconds)
    return range(convert_to_milliseconds(start_time), convert_to_milliseconds(time.time()))


def run_round(cluster: Cluster, row: Row, options: argparse.Namespace) -> list[SwapResult]:
    switch_times = []
    with tempfile.TemporaryDirectory() as directory, row.workload.run_clients(cluster, Path(directory)) as timeline:
        time.sleep(options.warmup_seconds)
        controls = [wait_for_window(options.control_seconds)]
        for _ in range(options.swap_count):
            cluster.run_command("swap", DATABASE)
            switch_times.append(convert_to_milliseconds(cluster.read_last_switch_time()))
            time.sleep(RECOVERY_SECONDS)
            controls.append(wait_for_window(options.control_seconds))
    results = [evaluate_swap(timeline, *times) for times in zip(controls, switch_times, controls[1:], strict=False)]
    with open(cluster.directory / "logs/timeline.csv", "a") as file:
        file.writelines(
            f"{ms},{count},{timeline.latencies[ms]}\n" for ms, count in sorted(timeline.commit_counts.items())
        )
    with open(cluster.directory / "logs/swaps.txt", "a") as file:
        file.writelines(f"{ms} {result}\n" for ms, result in zip(switch_times, results, strict=True))
    return results


def format_results(row: Row, results: list[SwapResult]) -> str:
    def format_field(name: str, precision: int = 0) -> str:
        values = [getattr(result, name) for result in results]
        return "/".join(f"{value:.{precision}f}" for value in (min(values), median(values), max(values)))

    target_percent = row.target_percent - max(0, 99 - min(result.control_percent for result in results))
    verdict = "met" if all(result.worst_percent >= target_percent for result in results) else "MISSED"
    return (
        f"{format_field('worst_percent', 1)}%, control {format_field('control_percent', 1)}%, "
        f"target {target_percent:.1f}% {verdict}, {format_field('new_rate')} TPS, gap {format_field('gap_ms')} ms, "
        f"latency {format_field('latency_ms')} ms, swap {format_field('duration_seconds')} s"
    )


def measure_row(name: str, row: Row, cpus: list[int], options: argparse.Namespace) -> bool:
    """Return whether a round has failed."""
    has_failed = False
    # The first CPUs serve most interrupts, so the agents get the last.
    cpu_count = max(1, int(len(cpus) * row.agent_cpu_fraction))
    agent_cpus = [cpus[-2 * cpu_count : -cpu_count], cpus[-cpu_count:]]
    os.sched_setaffinity(0, cpus[: -2 * cpu_count])
    with ExitStack() as stack:
        clusters = [stack.enter_context(start_cluster(program.resolve(), agent_cpus)) for program in options.programs]
        for number, cluster in enumerate(clusters, 1):
            if options.output_directory:
                destination = options.output_directory / f"{name}-{number}"
                stack.callback(shutil.copytree, cluster.directory / "logs", destination, dirs_exist_ok=True)
            row.workload.load_database(cluster)
            # This uploads the loaded layers, which would otherwise happen during the first swaps.
            cluster.run_command("gc", DATABASE)
        for delay in options.link_delays:
            results: list[list[SwapResult]] = [[] for _ in clusters]
            for _, (index, cluster) in product(range(options.round_count), enumerate(clusters)):
                cluster.run_command("cluster", "up", f"--link-delay={delay}")
                try:
                    results[index] += run_round(cluster, row, options)
                except RuntimeError as error:
                    print(f"{name} {delay} #{index + 1} FAILED: {error}", flush=True)
                    has_failed = True
            for number, program_results in enumerate(results, 1):
                if program_results:
                    print(f"{name} {delay} #{number}: {format_results(row, program_results)}", flush=True)
    return has_failed


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "swap.sh", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    names, program = list(build_rows(0)), Path(os.environ.get("BRANCHLINE", "target/release/branchline"))
    parser.add_argument("--rows", nargs="+", choices=names, default=names, metavar="ROW", help="workloads")
    parser.add_argument("--programs", nargs="+", type=Path, default=[program], metavar="PATH", help="builds to compare")
    parser.add_argument("--link-delays", nargs="+", default=["500us", "2ms"], metavar="TIME", help="round-trip times")
    parser.add_argument("--round-count", type=int, default=3, help="alternations of the programs")
    parser.add_argument("--swap-count", type=int, default=4, help="swaps in each round")
    parser.add_argument("--warmup-seconds", type=int, default=10, help="traffic before a round's first control")
    parser.add_argument("--control-seconds", type=int, default=5, help="length of each control window")
    parser.add_argument("--large-size-mb", type=int, default=51_200, help="data size of the row `large`")
    parser.add_argument("--output-directory", type=Path, help="keeps the logs, timelines and each swap's result")
    return parser.parse_args()


def main() -> None:
    options, cpus, has_failed = parse_arguments(), sorted(os.sched_getaffinity(0)), False
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    # The clusters are then destroyed, as after SIGINT.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    rows = build_rows(options.large_size_mb)
    print("Each figure is the minimum/median/maximum of the swaps, and the first is the worst second.")
    for name in options.rows:
        if max_file_count < rows[name].min_file_limit:
            print(f"{name} FAILED: `ulimit -Hn` is {max_file_count}, expected at least {rows[name].min_file_limit}")
            has_failed = True
            continue
        has_failed |= measure_row(name, rows[name], cpus, options)
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
