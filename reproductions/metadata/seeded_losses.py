"""Seeded ages of etcd, its backup and the disks, and seeded orders of starts. Every acknowledged commit returns."""

import random
import time

from reproductions.harness import SERVICE_ROLES, assert_equal, define_case, require_equal, run_query
from reproductions.metadata.etcd_loss import start_backup_proxy
from reproductions.metadata.identity import ROLLBACK_TEXT
from reproductions.storage.outages import WRITE_WAL
from reproductions.support.databases import COUNT_ORDERS, INSERT_ORDERS, start_database, wait_for_query
from reproductions.support.disasters import (
    FAILING_BACKUPS,
    commit_in_new_epoch,
    copy_node_directories,
    erase_nodes_together,
    kill_nodes_together,
    restore_metadata,
)

STEP_COUNT = 5
SMALL_JOURNAL = {"log_server.max_journal_bytes": 64 << 20}


def start_nodes_in_random_order(cluster, generator):
    """Return whether a node has refused etcd."""
    names = cluster.list_nodes(*SERVICE_ROLES)
    commands = []
    for name in generator.sample(names, len(names)):
        commands.append(cluster.start_command("cluster", "start-node", name))
        time.sleep(generator.choice([0, 0.5]))
    outputs = [command.communicate(timeout=120)[0] for command in commands]
    return any(ROLLBACK_TEXT in output for output in outputs)


def run_seeded_loss(context, seed):
    """Backups fail from a seeded step, and etcd gets its disk from another or an empty one. At most one log disk is lost.

    Control: backups succeed, and no log disk is lost.
    """
    generator = random.Random(seed)
    cluster, uri = start_database(context, settings=SMALL_JOURNAL)
    proxy = start_backup_proxy(cluster)
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    outage_index, snapshot_index = generator.randrange(STEP_COUNT), generator.randrange(STEP_COUNT)
    steps, row_count = generator.choices(["new epoch", "full journal", "commit"], k=STEP_COUNT), 1000
    for index, step in enumerate(steps):
        if index == outage_index and context.should_inject_fault:
            proxy.set_rules(FAILING_BACKUPS)
        if index == snapshot_index:
            roll_back_etcd = copy_node_directories(context, cluster, cluster.list_nodes("etcd"))
        for _ in range(7 if step == "full journal" else 0):
            require_equal("result of a write", wait_for_query(uri, WRITE_WAL, 60), [(8,)])
        if step == "new epoch":
            commit_in_new_epoch(cluster, uri)
        else:
            run_query(uri, INSERT_ORDERS)
        row_count += 1000
    kill_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    proxy.set_rules()
    cache_nodes = cluster.list_nodes("controller", "gateway", "page-server", "compute-agent")
    erased_nodes = [name for name in cache_nodes if generator.random() < 0.5]
    lost_log_servers = generator.sample(cluster.list_nodes("log-server"), generator.randrange(2))
    erased_nodes += lost_log_servers if context.should_inject_fault else []
    erase_nodes_together(cluster, erased_nodes)
    has_old_etcd = generator.random() < 0.5
    if has_old_etcd:
        roll_back_etcd()
        cluster.start_node("etcd-1")
    if not has_old_etcd or start_nodes_in_random_order(cluster, generator):
        kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
        erase_nodes_together(cluster, cluster.list_nodes("etcd"))
        require_equal("exit_code of metadata restore", restore_metadata(cluster).exit_code, 0)
        assert_equal("a node refuses the restored etcd", start_nodes_in_random_order(cluster, generator), False)
    rows, recovery = wait_for_query(uri, COUNT_ORDERS, 30), None
    if not isinstance(rows, list):
        recovery = cluster.run_command("branch", "recover", "shop/main", "--accept-data-loss")
        rows = wait_for_query(uri, COUNT_ORDERS, 60)
    detail = f"{steps=} {outage_index=} {snapshot_index=} {has_old_etcd=} {erased_nodes=} recovery=({recovery})"
    assert_equal(f"acknowledged rows, with {detail}", rows, [(row_count,)])
    return detail


@define_case(timeout_seconds=420)
def check_seeded_loss_of_etcd_keeps_commits_1(context):
    """Trigger and control: see run_seeded_loss."""
    return run_seeded_loss(context, seed=1)


@define_case(timeout_seconds=420)
def check_seeded_loss_of_etcd_keeps_commits_2(context):
    """Trigger and control: see run_seeded_loss."""
    return run_seeded_loss(context, seed=2)


@define_case(timeout_seconds=420)
def check_seeded_loss_of_etcd_keeps_commits_3(context):
    """Trigger and control: see run_seeded_loss."""
    return run_seeded_loss(context, seed=3)


@define_case(timeout_seconds=420)
def check_seeded_loss_of_etcd_keeps_commits_4(context):
    """Trigger and control: see run_seeded_loss."""
    return run_seeded_loss(context, seed=4)


@define_case(timeout_seconds=420)
def check_seeded_loss_of_etcd_keeps_commits_5(context):
    """Trigger and control: see run_seeded_loss."""
    return run_seeded_loss(context, seed=5)


@define_case(timeout_seconds=420)
def check_seeded_loss_of_etcd_keeps_commits_6(context):
    """Trigger and control: see run_seeded_loss."""
    return run_seeded_loss(context, seed=6)
