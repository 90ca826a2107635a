"""A crash and a restart of a whole fleet, behind an object store that serves a limited number of concurrent requests."""

import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from reproductions.harness import (
    BASE_PORT,
    FIRST_PROXY_PORT,
    FIRST_SERVER_PORT,
    assert_equal,
    define_case,
    require_equal,
    run_query,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.healing.object_store_load import LimitedObjectStore
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.nodes import replace_configuration

# Each database needs a port. More than the default need the ports of further jobs, and so `--jobs 1`.
DATABASE_COUNT = int(os.environ.get("BRANCHLINE_FLEET_DATABASES", "24"))
SHARD_COUNT = 8
ROW_COUNT = 2000
WRITER_COUNT = 8
RECOVERY_SECONDS = 900
CREATE_ORDERS = f"CREATE TABLE orders AS SELECT id, repeat('x', 500) padding FROM generate_series(1, {ROW_COUNT}) id"


def create_flushed_database(cluster, name):
    uri = cluster.create_database(name, "--shards", SHARD_COUNT, cache_size="4MB")
    run_query(uri, CREATE_ORDERS)
    cluster.require_command("gc", name)
    return uri


def insert_rows(acknowledged_ids, uris, stop_event):
    for row_id, uri in enumerate(itertools.cycle(uris), ROW_COUNT + 1):
        if stop_event.is_set():
            return
        if try_query(uri, f"INSERT INTO orders VALUES ({row_id}) RETURNING id", timeout_seconds=10) == [(row_id,)]:
            acknowledged_ids[uri].add(row_id)


@define_case(timeout_seconds=2400)
def check_fleet_restarts_behind_limited_object_store_with_every_commit(context):
    """Trigger: all nodes but etcd and the object store crash under writes, and the page servers lose their disks. All then
    start together. Control: no crash.
    """
    last_port = max(BASE_PORT + 99, FIRST_SERVER_PORT + 2 * DATABASE_COUNT)
    settings = {"compute_agent.server_ports": f"{FIRST_SERVER_PORT}-{last_port}"}
    settings |= {"compute_agent.cache_memory_megabytes": 4096, "page_server.memory_cache_mb": 128}
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, settings=settings)
    with ThreadPoolExecutor(4) as pool:
        uris = list(pool.map(lambda index: create_flushed_database(cluster, f"shop-{index}"), range(DATABASE_COUNT)))
    acknowledged_ids, stop_event = {uri: set(range(1, ROW_COUNT + 1)) for uri in uris}, threading.Event()
    context.callback(stop_event.set)
    writers = [
        start_thread(insert_rows, acknowledged_ids, uris[index::WRITER_COUNT], stop_event)
        for index in range(WRITER_COUNT)
    ]
    time.sleep(20)
    target_port = cluster.nodes["object-store-1"]["control_port"]
    store = LimitedObjectStore(context, target_port, should_refuse=False)
    roles = ("log-server", "page-server", "compute-agent", "controller", "gateway")
    names = cluster.list_nodes(*roles) if context.should_inject_fault else []
    for crash in [start_thread(cluster.erase_node if "page" in name else cluster.kill_node, name) for name in names]:
        crash.result()
    stop_event.set()
    for writer in writers:
        writer.result()
    configuration = replace_configuration(cluster, f"127.0.0.1:{target_port}", f"127.0.0.1:{FIRST_PROXY_PORT}")
    cluster.configuration_path.write_text(configuration)
    start_time = time.monotonic()
    starts = [start_thread(cluster.run_command, "cluster", "start-node", name) for name in names]
    require_equal("exit codes of start-node", [start.result().exit_code for start in starts], [0] * len(starts))

    def find_lost_ids(uri):
        """Return the last error if the database does not accept a write in time."""
        results, statements = [], ("INSERT INTO orders VALUES (0)", "SELECT id FROM orders")
        timeout_seconds = start_time + RECOVERY_SECONDS - time.monotonic()
        wait_until(
            lambda: results.append(try_query(uri, *statements)) or isinstance(results[-1], list), timeout_seconds, 1
        )
        return (
            acknowledged_ids[uri] - {row_id for (row_id,) in results[-1]}
            if isinstance(results[-1], list)
            else results[-1]
        )

    with ThreadPoolExecutor(DATABASE_COUNT) as pool:
        failures = {index: result for index, result in enumerate(pool.map(find_lost_ids, uris)) if result}
    commit_count = sum(len(ids) - ROW_COUNT for ids in acknowledged_ids.values())
    description = f"{DATABASE_COUNT=} {commit_count=} seconds={time.monotonic() - start_time:.0f} {dict(store.counts)}"
    assert_equal(f"lost commits or errors by database, with {description}", failures, {})
    return description
