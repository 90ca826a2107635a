"""Settings and collation versions that differ between a server and its successor."""

import os
import shutil
import subprocess
import time
from pathlib import Path

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_equal,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.databases import CREATE_TABLES, FAST_STORAGE_FLAGS, retry_query
from reproductions.support.nodes import replace_configuration, restart_nodes
from reproductions.support.replication import start_source
from reproductions.support.stock import create_shared_directory
from reproductions.swap.unlogged_rows import assert_swap_restarted_nothing, start_blocked_swap

# The library of another ICU release: another version, and another order of some strings.
OTHER_ICU_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
void ucol_getVersion_78(void *collator, char *version) { __builtin_memset(version, 9, 4); }
void *ucol_open_78(const char *locale, int *status) {
    void *(*open_collator)(const char *, int *) = dlsym(RTLD_NEXT, "ucol_open_78");
    return open_collator("en@colNumeric=yes", status);
}
"""


def create_installation_with_other_icu(context):
    """Return a copy of the pinned installation, as crates/branchline/tests/cluster/dependencies.rs builds it."""
    prefix, directory = Path(os.environ["POSTGRES_BIN_DIR"]).parent, create_shared_directory(context)
    subprocess.run(["cp", "-rs", prefix / "lib", prefix / "share", directory], check=True)
    (directory / "bin").mkdir()
    for name in "postgres", "initdb", "pg_config":
        contents, offset = bytearray((prefix / "bin" / name).read_bytes()), 0
        for text in bytes(contents).split(b"\0"):
            if text.startswith(bytes(prefix)):
                path = bytes(directory) + text.removeprefix(bytes(prefix)) + b"\0"
                contents[offset : offset + len(path)] = path
            offset += len(text) + 1
        (directory / "bin" / name).write_bytes(contents)
        shutil.copymode(prefix / "bin" / name, directory / "bin" / name)
    (directory / "lib/libicui18n.so.78").unlink()
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-Llib", "-Wl,--no-as-needed,-rpath,$ORIGIN", "-o"]
    for arguments in ["lib/liboriginal.so"], ["lib/libicui18n.so.78", "-loriginal"]:
        subprocess.run(compiler + arguments, input=OTHER_ICU_SOURCE, text=True, cwd=directory, check=True)
    (directory / "lib/liboriginal.so").unlink()
    (directory / "lib/liboriginal.so").symlink_to(prefix / "lib/libicui18n.so.78")
    return directory


@define_case(timeout_seconds=150)
def check_failover_to_other_collation_version_accepts_no_duplicate_key(context):
    """After the loss of a host, a primary key still finds its rows and refuses duplicates, or the branch waits.

    Trigger: the only other host has another ICU version. Control: it has the same.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    cluster.require_command("node", "drain", "compute-agent-1")
    uri = cluster.create_database("shop")
    if context.should_inject_fault:
        setting = f'[compute_agent]\npostgres_directory = "{create_installation_with_other_icu(context)}"\n'
        restart_nodes(cluster, ["compute-agent-1"], replace_configuration(cluster, "[compute_agent]\n", setting))
    cluster.require_command("node", "undrain", "compute-agent-1")
    insert_labels = "INSERT INTO labels SELECT 'parcel-' || generate_series(1, 3000) ON CONFLICT DO NOTHING"
    run_query(uri, 'CREATE TABLE labels (name text COLLATE "en-x-icu" PRIMARY KEY)', insert_labels)
    # The records of the branch's requirements and of the hosts' versions follow within seconds.
    time.sleep(15)
    require_equal("the primary's host", cluster.get_compute("shop/main")["node"], "compute-agent-2")
    cluster.kill_node("compute-agent-2")
    result = retry_query(uri, insert_labels, 40)
    if not isinstance(result, QueryFailure):
        counts = run_query(uri, 'SELECT count(*), count(DISTINCT name COLLATE "C") FROM labels')
        assert_equal(f"rows and distinct primary keys after {result=}", counts, [(3000, 3000)])


@define_case(timeout_seconds=150)
def check_worker_writes_nothing_before_collation_check(context):
    """A subscription's worker starts with its server. `pre_auth_delay` delays only the agent's check of that server.

    Trigger: a package upgrade changes the ICU version, and the server restarts. Control: it only restarts.
    """
    cluster, publisher = context.start_cluster(*FAST_STORAGE_FLAGS), start_source(context, wal_level="logical")
    installation = create_installation_with_other_icu(context)
    library, other_library = installation / "lib/libicui18n.so.78", installation / "lib/other.so"
    library.rename(other_library)
    library.symlink_to("liboriginal.so")
    uri = cluster.create_database("shop")
    cluster.require_command("swap", "shop", "--postgres", installation)
    creation = 'CREATE TABLE labels (name text COLLATE "en-x-icu" PRIMARY KEY)'
    insertion = "INSERT INTO labels SELECT 'parcel-' || generate_series({}, 3000, 2)"
    run_query(publisher.uri, creation, insertion.format(1), "CREATE PUBLICATION labels FOR TABLE labels")
    subscription = f"CREATE SUBSCRIPTION labels CONNECTION '{publisher.uri}' PUBLICATION labels"
    run_query(uri, creation, "CREATE EXTENSION amcheck", subscription)
    is_copied = wait_until(lambda: run_query(uri, "SELECT srsubstate FROM pg_subscription_rel") == [("r",)], 30)
    require_condition(is_copied, "the subscription has not copied the table")
    cluster.require_command("database", "update", "shop", "--set", "pre_auth_delay=1")
    # The record of the branch's requirements follows within seconds.
    time.sleep(5)
    processes = cluster.list_server_processes(cluster.get_compute("shop"))
    if context.should_inject_fault:
        library.unlink()
        library.symlink_to(other_library)
    kill_processes(processes)
    run_query(publisher.uri, insertion.format(2))
    time.sleep(6)
    library.unlink()
    library.symlink_to("liboriginal.so")
    wait_until(lambda: try_query(uri, "SELECT count(*) FROM labels") == [(3000,)], 60)
    result = try_query(uri, "SELECT count(*), bt_index_check('labels_pkey', true)::text FROM labels")
    assert_equal("row count and the errors of the index", result, [(3000, "")])


@define_case(timeout_seconds=150)
def check_import_refuses_other_collation_version(context):
    """Trigger: the hosts have another ICU version than the source. Control: they have the same."""
    cluster, source = context.start_cluster(*FAST_STORAGE_FLAGS), start_source(context)
    run_query(source.uri, 'CREATE TABLE labels (name text COLLATE "en-x-icu" PRIMARY KEY)')
    arguments = ("database", "import", "shop", "--cache-size", "32MB", "--cutover", "--from", source.uri)
    if context.should_inject_fault:
        cluster.require_command("swap", "--all", "--postgres", create_installation_with_other_icu(context))
        result = cluster.run_command(*arguments)
        actual = result.exit_code, "labels_pkey" in str(result)
        assert_equal(f"exit code of {result}, and whether it names the index", actual, (REFUSED_EXIT_CODE, True))
        arguments += ("--accept-collation-change",)
    cluster.require_command(*arguments)
    assert_equal("result of the rebuild", try_query(cluster.get_uri("shop"), "REINDEX TABLE labels"), "REINDEX")


@define_case(timeout_seconds=120)
def check_setting_from_during_swap_applies_despite_slow_etcd_link(context):
    """No commit is acknowledged without the replica once `synchronous_standby_names` is in effect.

    Trigger: it is set while a swap waits for a transaction, and etcd's messages reach the replacement's agent 0.15 s late.
    The named replica does not exist.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    cluster.require_command("node", "drain", "compute-agent-2")
    cluster.create_database("shop")
    cluster.require_command("node", "undrain", "compute-agent-2")
    proxy = cluster.start_proxy("tcp", "etcd-1", ["compute-agent-2"])
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE TABLE orders (id int)")
    [(start_time,)] = run_query(uri, "SELECT pg_postmaster_start_time()::text")
    blocker, client = context.open_connection(uri), context.open_connection(uri)
    run_statement(blocker, "BEGIN; INSERT INTO orders VALUES (0)")
    start_blocked_swap(cluster)
    if context.should_inject_fault:
        proxy.set_rules({"action": "delay", "seconds": 0.15})
    start_thread(cluster.require_command, "database", "update", "shop", "--set", "synchronous_standby_names=absent")
    show_setting = "SHOW synchronous_standby_names"
    is_in_effect = wait_until(lambda: try_statement(blocker, show_setting) == [("absent",)], 20, 0.005)
    require_condition(is_in_effect, "synchronous_standby_names is not in effect on the old server")
    run_statement(blocker, "ROLLBACK")

    def insert_on_new_server():
        statement = f"INSERT INTO orders SELECT 1 WHERE pg_postmaster_start_time() <> '{start_time}'"
        while (result := try_statement(client, statement)) == "INSERT 0 0":
            time.sleep(0.02)
        return result

    commit = start_thread(insert_on_new_server)
    wait_until(commit.done, 15)
    results = [commit.result()] if commit.done() else []
    proxy.set_rules()
    cluster.require_command("database", "update", "shop", "--set", "synchronous_standby_names=")
    wait_until(commit.done, 30)
    assert_equal("commits that did not wait for the replica", [text for text in results if text == "INSERT 0 1"], [])


@define_case(timeout_seconds=200)
def check_swap_survives_slot_of_direct_connection_above_lowered_limit(context):
    """A swap that lowers a limit is abandoned if the state outgrows it, and restarts nothing.

    Trigger: swaps apply max_replication_slots = 0 while a direct connection creates and drops a slot.
    Control: the limit is 1. A round can miss the race.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--link-delay", "10ms")
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    drop_slots = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"

    def create_and_drop_slot(connection):
        for statement in drop_slots, "SELECT pg_create_physical_replication_slot('backup')":
            connection.execute(statement)
            time.sleep(0.03)

    for _ in range(12 if context.should_inject_fault else 4):
        run_query(uri, drop_slots, "ALTER SYSTEM RESET max_replication_slots")
        if run_query(uri, "SHOW max_replication_slots") != [("10",)]:
            cluster.require_command("swap", "shop/main")
        run_query(uri, f"ALTER SYSTEM SET max_replication_slots = {0 if context.should_inject_fault else 1}")
        blocker = context.open_connection(uri)
        run_statement(blocker, "BEGIN; INSERT INTO orders DEFAULT VALUES")
        swap = start_blocked_swap(cluster)
        clients = context.start_clients(cluster.get_compute("shop/main")["direct_uri"], [create_and_drop_slot])
        run_statement(blocker, "COMMIT")
        result = swap.result()
        clients.stop_threads()
        assert_swap_restarted_nothing(uri, result)


@define_case(timeout_seconds=150)
def check_update_of_one_setting_never_resets_another(context):
    """Every statement has the database's time zone while `database update --set` changes another setting.

    Trigger: sessions reload the configuration meanwhile. Control: they do so without the updates.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", "--set", "timezone=Asia/Tokyo")
    run_query(uri, "CREATE TABLE deliveries (due_at timestamptz)")

    # Only a wrong conversion inserts a row.
    insert_delivery = """INSERT INTO deliveries SELECT due_at FROM CAST(timestamp '2027-01-01 09:00' AS timestamptz) due_at
    WHERE due_at <> '2027-01-01 09:00+09'"""

    def reload_and_insert(connection):
        connection.execute("SELECT pg_reload_conf()")
        connection.execute(insert_delivery)

    context.start_clients(uri, [reload_and_insert] * 8)
    deadline, update_count = time.monotonic() + (90 if context.should_inject_fault else 20), 0
    while time.monotonic() < deadline:
        update_count += 1
        if context.should_inject_fault:
            cluster.require_command("database", "update", "shop", "--set", f"lock_timeout={update_count}s")
        time.sleep(0.1)
        rows = run_query(uri, "SELECT DISTINCT (due_at AT TIME ZONE 'Asia/Tokyo')::text FROM deliveries")
        assert_equal(f"committed values of 09:00 in Tokyo that differ from it, after {update_count=}", rows, [])
