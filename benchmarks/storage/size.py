"""Restores, a swap, a split, a fold and node losses on a database of compressible pages, with verified reads."""

import os
import random
import shutil
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import psycopg

from benchmarks.storage.support import (
    MEGABYTE,
    print_measures,
    start_cluster,
    subtract_metrics,
    sum_metrics,
    time_command,
)
from reproductions.harness import (
    CaseContext,
    Cluster,
    assert_equal,
    find_paths,
    kill_processes,
    open_connection,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.disasters import erase_nodes_together
from reproductions.support.extensions import compile_library

SIZE_GB = int(os.environ.get("SIZE_GB", "4096"))
PAGES_PER_GB = 1 << 17
TABLE_COUNT = 4
TRANSACTION_PAGE_COUNT = PAGES_PER_GB // TABLE_COUNT


def create_tables(context: CaseContext, cluster: Cluster, name: str) -> None:
    library = compile_library(context, Path(__file__).with_name("page_inserts.c").read_text())
    run_query(
        cluster.create_database(name, "--retention", "1m", "--shards", 8),
        f"CREATE FUNCTION log_page_inserts(regclass, int, int) RETURNS void LANGUAGE c AS '{library}'",
        *(f"CREATE TABLE pages_{index} (id int) WITH (autovacuum_enabled = off)" for index in range(TABLE_COUNT)),
    )


def load_pages(cluster: Cluster, name: str, gigabytes: range) -> None:
    start_metrics, start_time = sum_metrics(cluster), time.monotonic()
    statements = [
        f"SELECT log_page_inserts('pages_{index}', {gigabyte * TRANSACTION_PAGE_COUNT}, {TRANSACTION_PAGE_COUNT})"
        for gigabyte in gigabytes
        for index in range(TABLE_COUNT)
    ]
    run_query(cluster.get_uri(f"{name}/main"), *statements)
    metrics = subtract_metrics(cluster, start_metrics)
    print_measures(
        f"load to {gigabytes.stop} GB",
        gb_per_second=len(gigabytes) / (time.monotonic() - start_time),
        page_server_seconds_per_gb=metrics["page-server"] / len(gigabytes),
        log_server_seconds_per_gb=metrics["log-server"] / len(gigabytes),
        written_mb_per_gb=metrics["object_written_bytes"] / MEGABYTE / len(gigabytes),
        page_server_mb=[
            process.memory_info().rss >> 20 for process in cluster.list_processes(*cluster.list_nodes("page-server"))
        ],
    )


def restart_server(cluster: Cluster, name: str) -> None:
    compute = cluster.get_compute(f"{name}/main")
    kill_processes(cluster.list_server_processes(compute))
    cluster.wait_for_compute(f"{name}/main", compute["pid"])


def time_verified_read(uri: str, size_gb: int) -> float:
    """Return the milliseconds in which a new connection reads a random page. Restores change only the first table."""
    table, block = f"pages_{random.randrange(1, TABLE_COUNT)}", random.randrange(size_gb * TRANSACTION_PAGE_COUNT)
    start_time = time.monotonic()
    rows = run_query(uri, f"SELECT id FROM {table} WHERE ctid = '({block},1)'")
    assert_equal(f"block {block} of {table}", rows, [(block,)])
    return (time.monotonic() - start_time) * 1000


def time_restore(cluster: Cluster, name: str, size_gb: int, has_empty_caches: bool) -> float:
    """Return the seconds from `restore` to a row that the parent has changed since the target."""
    uri, block = cluster.get_uri(f"{name}/main"), random.randrange(size_gb * TRANSACTION_PAGE_COUNT)
    condition = f"ctid = '({block},1)'"
    [(xid,)] = run_query(uri, f"DELETE FROM pages_0 WHERE {condition} RETURNING pg_current_xact_id()::text")
    if has_empty_caches:
        replace_nodes(cluster, cluster.list_nodes("page-server"))
    start_time = time.monotonic()
    time_command(cluster, "restore", f"{name}/main", "--before-xid", xid, "--name", f"before-{xid}")
    rows = run_query(cluster.get_uri(f"{name}/before-{xid}"), f"SELECT id FROM pages_0 WHERE {condition}")
    elapsed_seconds = time.monotonic() - start_time
    assert_equal("the restored row", rows, [(block,)])
    cluster.require_command("branch", "delete", f"{name}/before-{xid}")
    return elapsed_seconds


def replace_nodes(cluster: Cluster, names: list[str]) -> None:
    erase_nodes_together(cluster, names)
    for future in [start_thread(cluster.start_node, name) for name in names]:
        future.result()


def split_shards(cluster: Cluster) -> None:
    time_command(cluster, "database", "update", "large", "--shards", 16)
    is_split = wait_until(lambda: cluster.require_command("database", "show", "large")["shard_count"] >= 16, 3600)
    require_condition(is_split, "the database has under 16 shards")


def read_cold_rows(connection: psycopg.Connection) -> object:
    run_statement(connection, "SELECT pg_buffercache_evict_relation('undamaged')")
    run_statement(connection, "SET branchline.run_task = evict_pages")
    return try_statement(connection, "SELECT count(*) FROM undamaged")


def measure_lost_layer(cluster: Cluster) -> None:
    """Delete the largest layer, whose WAL has expired, and read a table that it does not hold."""
    paths = find_paths(cluster.get_data_directory("object-store-1"), "objects/*/databases/**/*.layer/*/part.1")
    layer_directory, uri = max(paths, key=os.path.getsize).parents[1], cluster.get_uri("large/main")
    with open_connection(uri) as connection:
        run_statement(connection, "CREATE EXTENSION pg_buffercache")
        run_statement(connection, "CREATE TABLE undamaged AS SELECT generate_series(1, 10000)")
        # The layer can hold catalog pages, so the session first loads those that its statements need.
        require_equal("rows before the loss", read_cold_rows(connection), [(10000,)])
        shutil.rmtree(layer_directory)
        replace_nodes(cluster, cluster.list_nodes("page-server"))
        repair = start_thread(cluster.run_command, "verify", "large", "--repair", timeout_seconds=3600)
        results = []
        while not wait_until(repair.done, 0.5):
            results.append(read_cold_rows(connection))
    failure_count = len(results) - results.count([(10000,)])
    print_measures("lost layer", reads=len(results), failed_reads=failure_count, verify=str(repair.result()))


def fold_with_kill(cluster: Cluster) -> None:
    start_bytes = sum_metrics(cluster)["object_written_bytes"]
    cleanup = start_thread(cluster.run_command, "gc", "large", timeout_seconds=3600)
    wait_until(
        lambda: cleanup.done() or sum_metrics(cluster)["object_written_bytes"] > start_bytes + 256 * MEGABYTE, 600
    )
    replace_nodes(cluster, ["page-server-1"])
    cleanup.result()
    time_command(cluster, "gc", "large")


def measure_operations(cluster: Cluster, size_gb: int) -> None:
    sizes = {"small": 1, "large": size_gb}
    for name in sizes:
        restart_server(cluster, name)
    for has_empty_caches in (False, True):
        rounds = [[time_restore(cluster, *item, has_empty_caches) for item in sizes.items()] for _ in range(3)]
        print_measures("restore", has_empty_caches=has_empty_caches, small_and_large_seconds=rounds)
    uri = cluster.get_uri("large/main")
    operations: dict[str, Callable[[], object]] = {
        "swap": lambda: time_command(cluster, "swap", "large/main"),
        "page-server loss": lambda: cluster.erase_node("page-server-2"),
        "page-server start": lambda: cluster.start_node("page-server-2"),
        "log-server loss": lambda: replace_nodes(cluster, ["log-server-1"]),
        "split": lambda: split_shards(cluster),
        "fold with a kill": lambda: fold_with_kill(cluster),
        "verify": lambda: time_command(cluster, "verify", "large"),
    }
    for label, run_operation in operations.items():
        start_time, operation = time.monotonic(), start_thread(run_operation)
        read_millis = [time_verified_read(uri, size_gb)]
        while not operation.done():
            read_millis.append(time_verified_read(uri, size_gb))
        operation.result()
        elapsed_seconds = time.monotonic() - start_time
        read_millis += [time_verified_read(uri, size_gb) for _ in range(20)]
        print_measures(
            f"{label} at {size_gb} GB",
            seconds=elapsed_seconds,
            verified_reads=len(read_millis),
            median_read_ms=statistics.median(read_millis),
            max_read_ms=max(read_millis),
        )


def measure_size(context: CaseContext) -> None:
    cluster = start_cluster(context, memory_cache_mb=48, disk_cache_mb=32)
    for name, size_gb in (("small", 1), ("large", SIZE_GB)):
        create_tables(context, cluster, name)
        for first_gb in range(0, size_gb, 128):
            load_pages(cluster, name, range(first_gb, min(first_gb + 128, size_gb)))
    measure_operations(cluster, SIZE_GB)
    measure_lost_layer(cluster)
