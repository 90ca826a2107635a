"""Changes of the cluster's bucket, of a database's WAL archive, and of the branch that a logical consumer reads."""

import time

from .backup_outages import lose_and_restore_etcd
from .backups_after_metadata_restore import assert_new_backup_recovers_after_swap
from .bucket_copies import stop_cluster_and_copy_bucket
from .harness import assert_equal, define_case, require_condition, run_query, try_query, wait_until
from .infrastructure import FAST_ARCHIVING
from .operators import COUNT_ORDERS, INSERT_ORDERS, start_archiving_database
from .operators_known import start_database
from .operators_support import (
    build_archive_flags,
    create_shared_directory,
    erase_nodes_together,
    wait_for_archive,
    wait_for_query,
)


@define_case(timeout_seconds=300)
def check_page_servers_that_miss_move_of_bucket_lose_no_commit(context):
    """Trigger: the cluster moves to a copy of its bucket. The page servers keep the previous name, and start first.

    Control: they keep it too, and start after the controller. In both, their configuration is corrected later.
    """
    cluster, uri = start_database(context, "--retention", "2s", settings=FAST_ARCHIVING)
    _, configuration = stop_cluster_and_copy_bucket(cluster)
    previous_configuration, page_servers = cluster.configuration_path.read_text(), cluster.list_nodes("page-server")
    roles = ("page-server", "controller") if context.should_inject_fault else ("controller", "page-server")
    for role in ("etcd", "object-store", "log-server", *roles, "compute-agent", "gateway"):
        cluster.configuration_path.write_text(previous_configuration if role == "page-server" else configuration)
        for name in cluster.list_nodes(role):
            cluster.start_node(name)

    def have_faults():
        return all(cluster.get_registered_nodes()[name]["faults"] for name in page_servers)

    expected_rows = [(1000,)]
    if not wait_until(have_faults, 30):
        wait_for_query(uri, COUNT_ORDERS)
        expected_rows = run_query(uri, INSERT_ORDERS, COUNT_ORDERS)
        # Cleanup deletes the expired segments, whose changes are then only in layers.
        for _ in range(3):
            run_query(uri, "SELECT pg_logical_emit_message(true, 'test', '')", "SELECT pg_switch_wal()", "CHECKPOINT")
            time.sleep(4)
            cluster.run_command("gc", "shop", timeout_seconds=30)
    names = cluster.list_nodes("page-server", "compute-agent")
    erase_nodes_together(cluster, names)
    for name in names:
        cluster.start_node(name)
    assert_equal("rows with the corrected configuration", wait_for_query(uri, COUNT_ORDERS, 60), expected_rows)


def set_archive_directory(cluster, uri, directory):
    cluster.require_command("database", "update", "shop", *build_archive_flags(directory))
    has_command = wait_until(lambda: str(directory) in run_query(uri, "SHOW archive_command")[0][0], 30)
    require_condition(has_command and wait_for_archive(uri, directory), f"directory={directory} gets no segment")


def restore_and_return(cluster, uri, directory, name):
    cluster.require_command("restore", "shop", "--at", "now", "--name", name, "--route", "writes")
    require_condition(wait_for_archive(uri, directory), f"branch={name} archives no segment")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    require_condition(wait_for_archive(uri, directory), "main archives no segment")


@define_case(timeout_seconds=240)
def check_new_backup_recovers_after_return_to_earlier_archive(context):
    """Trigger: `writes` leaves and returns once with each of two archives. Then the first archive is used again.

    Control: an empty third archive is used.
    """
    cluster, first_directory, uri = start_archiving_database(context)
    restore_and_return(cluster, uri, first_directory, "first")
    second_directory = create_shared_directory(context)
    set_archive_directory(cluster, uri, second_directory)
    restore_and_return(cluster, uri, second_directory, "second")
    directory = first_directory if context.should_inject_fault else create_shared_directory(context)
    set_archive_directory(cluster, uri, directory)
    assert_new_backup_recovers_after_swap(context, cluster, uri, directory)


@define_case(timeout_seconds=240)
def check_new_backup_recovers_after_edit_of_archive_command_and_return_of_writes(context):
    """While `writes` is on a restored branch, the archive moves to a new directory and the server is swapped.

    Trigger: the command is then edited, with the same directory, before `writes` returns. Control: it is not edited.
    """
    cluster, first_directory, uri = start_archiving_database(context)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "writes")
    require_condition(wait_for_archive(uri, first_directory), "the restored branch archives no segment")
    directory = create_shared_directory(context)
    set_archive_directory(cluster, uri, directory)
    cluster.require_command("swap", "shop")
    require_condition(wait_for_archive(uri, directory), "archiving has stopped after the swap")
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--set", f"{build_archive_flags(directory)[-1]} # edited")
        has_command = wait_until(lambda: "edited" in run_query(uri, "SHOW archive_command")[0][0], 30)
        require_condition(has_command and wait_for_archive(uri, directory), "the edited command archives no segment")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    require_condition(wait_for_archive(uri, directory), "main archives no segment")
    assert_new_backup_recovers_after_swap(context, cluster, uri, directory)


@define_case(timeout_seconds=300)
def check_new_backup_recovers_behind_many_refused_history_files(context):
    """The steps of bug 3321, with `metadata restore` before the swap.

    Trigger: the command is edited, with the same directory, before `writes` returns. Control: it is not edited.
    """
    cluster, first_directory, uri = start_archiving_database(context)
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "writes")
    require_condition(wait_for_archive(uri, first_directory), "the restored branch archives no segment")
    directory = create_shared_directory(context)
    set_archive_directory(cluster, uri, directory)
    lose_and_restore_etcd(cluster)
    wait_for_query(uri, COUNT_ORDERS)
    require_condition(wait_for_archive(uri, directory, 90), "archiving has stopped after metadata restore")
    cluster.require_command("swap", "shop")
    require_condition(wait_for_archive(uri, directory), "archiving has stopped after the swap")
    if context.should_inject_fault:
        cluster.require_command("database", "update", "shop", "--set", f"{build_archive_flags(directory)[-1]} # edited")
        has_command = wait_until(lambda: "edited" in run_query(uri, "SHOW archive_command")[0][0], 30)
        require_condition(
            has_command and wait_for_archive(uri, directory, 90), "the edited command archives no segment"
        )
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    require_condition(wait_for_archive(uri, directory, 90), "main archives no segment")
    assert_new_backup_recovers_after_swap(context, cluster, uri, directory)


@define_case(timeout_seconds=180)
def check_first_move_of_writes_keeps_slot_that_was_created_on_its_target(context):
    """Trigger: before `writes` first moves to a branch, a slot is created there with the name of one on main.

    Control: it has another name.
    """
    cluster, _ = start_database(context, "--set", "wal_level=logical")
    uri, name = cluster.get_uri("shop", "writes"), "reports" if context.should_inject_fault else "other"
    run_query(uri, "SELECT pg_create_logical_replication_slot('reports', 'test_decoding')")
    cluster.require_command("branch", "create", "shop/restored")
    run_query(cluster.get_uri("shop/restored"), f"SELECT pg_create_logical_replication_slot('{name}', 'test_decoding')")
    endpoint = cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    run_query(uri, INSERT_ORDERS)
    query = f"SELECT count(*) FROM pg_logical_slot_get_changes('{name}', NULL, NULL) WHERE data LIKE '%orders%'"
    assert_equal(f"decoded rows after the move with result={endpoint}", try_query(uri, query), [(1000,)])
