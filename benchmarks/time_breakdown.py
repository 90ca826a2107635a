"""Sample a local cluster until standard input ends, and report what its nodes did while a new server loaded its hot set.

time-breakdown.sh starts the cluster, and touches the file `event` just before the command that starts that server.
"""

import collections
import contextlib
import dataclasses
import json
import os
import re
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from urllib.request import urlopen

import psutil

DIRECTORY = Path(os.environ["BRANCHLINE_CLUSTER_DIR"])
SAMPLE_INTERVAL_SECONDS = 0.05
CONTROL_SECONDS = 4
WARMED = "warmed the page cache"
STEP_PATTERN = re.compile(rf"(resolved a target|started a primary|{WARMED}|promoted the standby|swapped a server).*")


@dataclasses.dataclass
class Sample:
    time: float
    page_counts: dict[str, int]
    # Seconds, by group, kind, and thread or process.
    durations: dict[tuple[str, str, Path], float]


def read_durations(nodes: list[dict]) -> dict[tuple[str, str, Path], float]:
    """Return the time that each process has run in user mode and in the kernel, and that each thread has waited for a core."""
    pressure_path = Path("/proc/pressure/io")
    durations = {("machine", "disk", pressure_path): int(pressure_path.read_text().split()[4].partition("=")[2]) / 1e6}
    for node in nodes:
        children = Path(f"/proc/{node['pid']}/task").glob("*/children") if node["role"] == "compute-agent" else []
        groups = {node["pid"]: node["name"]}
        with contextlib.suppress(OSError):
            for pid in [int(pid) for path in children for pid in path.read_text().split()]:
                backends = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
                groups |= dict.fromkeys([pid, *map(int, backends)], f"{node['name']} PostgreSQL")
        for pid, group in groups.items():
            with contextlib.suppress(psutil.NoSuchProcess, OSError):
                times, path = psutil.Process(pid).cpu_times(), Path(f"/proc/{pid}")
                durations |= {(group, "user", path): times.user, (group, "kernel", path): times.system}
                for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
                    durations[group, "queued", path] = int(path.read_text().split()[1]) / 1e9
    return durations


def collect_samples() -> list[Sample]:
    nodes = json.loads(subprocess.check_output([os.environ["BRANCHLINE"], "--json", "cluster", "status"]))["nodes"]
    context, samples = ssl.create_default_context(cafile=DIRECTORY / "tls/ca.crt"), []

    def read_page_count(node: dict) -> int:
        with urlopen(f"{node['url']}/metrics", context=context) as response:
            return int(re.findall(r"pages_read_total (\d+)", response.read().decode())[0])

    with ThreadPoolExecutor() as pool:
        report = pool.submit(sys.stdin.read)
        while not report.done():
            counts = {
                node["name"]: pool.submit(read_page_count, node) for node in nodes if node["role"] == "page-server"
            }
            page_counts = {name: count.result() for name, count in counts.items()}
            samples.append(Sample(time.time(), page_counts, read_durations(nodes)))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
    print(report.result())
    return samples


def list_steps(start_time: float) -> list[tuple[float, str]]:
    lines = [line for path in DIRECTORY.glob("logs/co*.log") for line in path.read_text(errors="replace").splitlines()]
    matches = [(line, match) for line in lines if (match := STEP_PATTERN.search(line))]
    steps = [(datetime.fromisoformat(line.split()[0]).timestamp(), match[0]) for line, match in matches]
    return sorted(step for step in steps if step[0] >= start_time)


def print_durations(first: Sample, last: Sample) -> None:
    """The waits of a thread that ends in between are omitted."""
    seconds, totals = last.time - first.time, collections.defaultdict[str, dict[str, float]](dict)
    for (group, kind, path), duration in last.durations.items():
        totals[group][kind] = totals[group].get(kind, 0) + duration - first.durations.get((group, kind, path), 0)
    print(f"threads in each state, averaged over {seconds:.2f} s:")
    for group, kinds in totals.items():
        print(f"  {group}:", ", ".join(f"{kind} {total / seconds:.2f}" for kind, total in kinds.items()))


def print_report(samples: list[Sample]) -> None:
    start_time = (DIRECTORY / "event").stat().st_mtime
    steps = list_steps(start_time)
    for step_time, text in steps:
        print(f"{step_time - start_time:.2f} s: {text}")
    end_time = next(step_time for step_time, text in steps if text.startswith(WARMED))
    first = next(sample for sample in reversed(samples) if sample.time <= start_time)
    last = next(sample for sample in samples if sample.time >= end_time)
    control_start = next(sample for sample in samples if sample.time >= start_time - CONTROL_SECONDS)
    samples, completions = samples[samples.index(first) : samples.index(last) + 1], []
    for name, first_count in first.page_counts.items():
        # Demand reads continue afterwards.
        threshold = first_count + 0.99 * (last.page_counts[name] - first_count)
        completions.append(next(sample for sample in samples if sample.page_counts[name] >= threshold))
        print(
            f"{name}: 99% of {last.page_counts[name] - first_count} pages at {completions[-1].time - start_time:.2f} s"
        )
    print(f"the samples are {(last.time - first.time) / (len(samples) - 1):.2f} s apart\nbefore the command:")
    print_durations(control_start, first)
    print("until all page servers but the last have finished:")
    print_durations(first, sorted(completions, key=lambda sample: sample.time)[-2])


if __name__ == "__main__":
    print_report(collect_samples())
