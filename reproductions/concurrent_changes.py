"""Changes that other clients make while a move of `writes` or `swap --all` runs."""

import os
import shutil
import time
from pathlib import Path

import psutil

from .harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)

NO_LATENCY = ("--object-latency", "none")


@define_case(timeout_seconds=120)
def check_refused_writes_move_rolls_nothing_back(context):
    """A move of `writes` that exits with 3 has changed nothing.

    Trigger: a transaction is prepared during the move, and others commit just after the move's timeout.
    Control: the first one is prepared before the command.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    cluster.require_command("branch", "create", "shop/other")
    run_query(cluster.get_uri("shop/other"), "SELECT 1")
    uri = cluster.get_uri("shop", "writes")
    preparer, *writers = [context.open_connection(uri) for _ in range(41)]
    for writer in writers:
        run_statement(writer, "BEGIN; INSERT INTO orders VALUES (1)")
    run_statement(preparer, "BEGIN; INSERT INTO orders VALUES (2)")
    delay_seconds = 3 if context.should_inject_fault else 0
    start_thread(run_statement, preparer, f"SELECT pg_sleep({delay_seconds}); PREPARE TRANSACTION 'order'")
    time.sleep(0.3)
    commits = [
        start_thread(try_statement, writer, f"SELECT pg_sleep({4.8 + index / 20}); COMMIT")
        for index, writer in enumerate(writers)
    ]
    move = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "other")
    failures = [commit.result() for commit in commits if isinstance(commit.result(), QueryFailure)]
    message = f"endpoint set: {move}; {len(failures)} transactions failed: {failures[:1]}"
    assert_true(move.exit_code != REFUSED_EXIT_CODE or not failures, message)
    return message


@define_case(timeout_seconds=120)
def check_patching_continues_after_test_branch_is_deleted(context):
    """`swap --all` replaces every server that still exists.

    Trigger: a running test branch is deleted before its turn. Control: it is deleted before the command.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    blocker = context.open_connection(cluster.create_database("shop"))
    cluster.require_command("branch", "create", "shop/test")
    run_query(cluster.get_uri("shop/test"), "SELECT 1")
    run_statement(blocker, "BEGIN; CREATE TABLE orders ()")
    if not context.should_inject_fault:
        cluster.require_command("branch", "delete", "shop/test")
    swap = start_thread(cluster.run_command, "swap", "--all")
    time.sleep(2)
    if context.should_inject_fault:
        cluster.require_command("branch", "delete", "shop/test")
    run_statement(blocker, "COMMIT")
    assert_equal(f"exit code of {swap.result()}", swap.result().exit_code, 0)


@define_case(timeout_seconds=240)
def check_patching_sets_no_installation_before_a_swap_has_succeeded(context):
    """`swap --all --postgres` stops at the swap of `shop`, which exceeds `--max-pause`.

    Trigger: `shop` is created, and the only other database deleted, after the command has listed the servers.
    Control: both precede the command.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    directory = cluster.directory / "patched"
    shutil.copytree(Path(os.environ["POSTGRES_BIN_DIR"]).parent, directory, symlinks=True)
    run_statement(context.open_connection(cluster.create_database("test")), "BEGIN; CREATE TABLE orders ()")

    def replace_database():
        cluster.create_database("shop")
        cluster.require_command("database", "delete", "test")

    if not context.should_inject_fault:
        replace_database()
    flags = ("--postgres", directory, "--timeout", "2m", "--max-pause", "0s")
    swap = start_thread(cluster.run_command, "swap", "--all", *flags)
    if context.should_inject_fault:
        has_begun = wait_until(lambda: cluster.require_command("branch", "show", "test").get("swap_progress"), 90)
        require_condition(has_begun, "the swap of test/main has not begun")
        replace_database()
    require_condition("exceeds --max-pause" in str(swap.result().error), f"swap: {swap.result()}")
    cluster.create_database("later")
    program = Path(psutil.Process(cluster.get_compute("later")["pid"]).exe())
    assert_true(not program.is_relative_to(directory), f"a new database runs {program} after {swap.result()}")
