"""The benchmark's rows, and their targets for the worst second."""

from dataclasses import dataclass

from benchmarks.swaps.workloads import ClientGroup, OpenLoop, Orders, Pgbench, Workload

INSERT = "INSERT INTO pgbench_history DEFAULT VALUES;"


@dataclass(frozen=True)
class Row:
    workload: Workload
    target_percent: int = 95
    # The part of all CPUs that each compute agent gets.
    agent_cpu_fraction: float = 1 / 4
    # During a swap, the link emulator has 18 sockets for each server connection.
    min_file_limit: int = 20_000


def build_timed_group(client_count: int, milliseconds: str, is_measured: bool = False) -> ClientGroup:
    """The transactions begin alike, and stay open after their write for the value of the expression milliseconds."""
    script = [rf"\set duration {milliseconds}", f"BEGIN; {INSERT}", r"\sleep :duration ms", "COMMIT;"]
    return ClientGroup(client_count, script, is_measured)


def build_rows(large_size_mb: int) -> dict[str, Row]:
    short_group = build_timed_group(32, "10", is_measured=True)
    long_groups = [build_timed_group(10, "random(1000, 10000)"), build_timed_group(100, "random(1000, 2000)")]
    pool_group = build_timed_group(50, "CASE WHEN random(1, 100) = 1 THEN random(1000, 10000) ELSE 5 END")
    mixed_scripts = [[INSERT], *(["BEGIN;", *[INSERT] * count, "COMMIT;"] for count in (8, 38))]
    prefix_script = ["BEGIN;", *["TABLE pgbench_branches;"] * 14, *[INSERT] * 4, "COMMIT;"]
    return {
        "orders": Row(Orders(200, 12_000, 500), 97),
        "connections-1000": Row(Orders(1000, 2000, 50)),
        "connections-2000": Row(Orders(2000, 4000, 50), min_file_limit=40_000),
        "pgbouncer": Row(Pgbench(10, [ClientGroup(5000, "simple-update", rate=2000, pool_size=200)])),
        **{
            f"{name}-{percent}": Row(OpenLoop(name, percent))
            for name in ("procedures", "statements", "pgbench", "sysbench")
            for percent in (70, 90)
        },
        "large": Row(Orders(128, 3000, large_size_mb, cache_mb=large_size_mb // 4)),
        "saturated": Row(Pgbench(10, [ClientGroup(200, "simple-update")]), 93, agent_cpu_fraction=1 / 8),
        "hot1": Row(Pgbench(1, [ClientGroup(64)]), 92),
        "hot10": Row(Pgbench(10, [ClientGroup(200)]), 92),
        "sparse": Row(Orders(128, 3000, 50, has_sparse_table=True)),
        "bulk": Row(Orders(128, 3000, 50, has_bulk_update=True)),
        "mixed": Row(Pgbench(1, [ClientGroup(16, script) for script in mixed_scripts]), 90),
        "prefix": Row(Pgbench(1, [ClientGroup(32, prefix_script)]), 90),
        "long": Row(Pgbench(1, [short_group, *long_groups])),
        "pool": Row(Pgbench(1, [short_group, pool_group])),
    }
