"""Documented limits of S3 services."""

import statistics
import threading
import time

from reproductions.harness import SERVICE_ROLES, assert_true, define_case, require_condition, wait_until
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.s3_proxy import build_s3_error, start_s3_proxy


@define_case(timeout_seconds=400)
def check_write_limit_per_object_causes_no_fault(context):
    """Trigger: a second PUT of one object within 1 s gets 429, the limit of Cloudflare R2. Control: no limit."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    nodes = cluster.list_nodes(*SERVICE_ROLES)
    proxy = start_s3_proxy(context, cluster, nodes)
    write_times, lock = {}, threading.Lock()

    def limit_writes(method, path):
        if method != "PUT" or not context.should_inject_fault:
            return None
        with lock:
            if time.monotonic() - write_times.get(path, 0) < 1:
                return build_s3_error(429, "TooManyRequests")
            write_times[path] = time.monotonic()
        return None

    cluster.create_database("shop")
    proxy.replace_response = limit_writes
    fault_counts = []
    for _ in range(30):
        time.sleep(1)
        fault_counts.append(
            len([node for node in cluster.get_registered_nodes().values() if "object store" in str(node["faults"])])
        )
    detail = f"node_count={len(nodes)} fault_counts={fault_counts}"
    assert_true(statistics.median(fault_counts) == 0, detail)
    return detail


@define_case(timeout_seconds=300)
def check_unanswered_deletion_delays_no_metadata_backup(context):
    """Trigger: one deletion request of the controller gets no response. Control: it is answered."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    proxy = start_s3_proxy(context, cluster, cluster.list_nodes("controller"))
    stall_started, case_ended = threading.Event(), threading.Event()
    context.callback(case_ended.set)
    upload_times = []

    def stall_deletion(method, path):
        if method == "PUT" and "/metadata/" in path:
            upload_times.append(time.monotonic())
        if method == "POST" and "delete" in path and not stall_started.is_set():
            stall_started.set()
            case_ended.wait(200 if context.should_inject_fault else 0)

    cluster.create_database("shop")
    proxy.replace_response = stall_deletion
    for index in range(3):
        cluster.require_command("branch", "create", f"shop/child-{index}")
        if stall_started.wait(2):
            break
    require_condition(stall_started.is_set(), "the controller sent no DeleteObjects request")
    start_time = time.monotonic()
    result = cluster.run_command("restore", "shop", "--at", "now", "--route", "writes")
    wait_until(lambda: upload_times[-1] > start_time, 150)
    gap_seconds = min((upload for upload in upload_times if upload > start_time), default=time.monotonic()) - start_time
    detail = f"restore: {result}; the controller's next backup followed after gap_seconds={gap_seconds:.1f}"
    assert_true(result.exit_code == 0 and gap_seconds < 30, detail)
    return detail
