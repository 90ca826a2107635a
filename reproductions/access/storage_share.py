"""The storage limit of a token whose branch was rewound."""

import time

from reproductions.harness import assert_true, define_case, require_condition, run_query, run_statement, try_query
from reproductions.support.access import create_token, create_token_branch
from reproductions.support.databases import FAST_ARCHIVING, FAST_STORAGE_FLAGS, create_pg_database
from reproductions.support.nodes import pause_processes
from reproductions.support.shop import get_target_time

LIMIT_BYTES = 20_000_000
INSERT_RANDOM_ROWS = """INSERT INTO files SELECT (SELECT string_agg(sha256((random() + key + part)::text::bytea), '')
    FROM generate_series(1, 50) part) FROM generate_series(1, 2500) key"""


@define_case(timeout_seconds=280)
def check_rewinds_do_not_hide_live_data_from_storage_limit(context):
    """Each round keeps 4 MB of random rows. Trigger: its rewind discards 100 MB of zeros. Control: it discards 1 byte."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, settings=FAST_ARCHIVING)
    cluster.create_database("shop")
    token_flags = create_token(cluster, "ci", "branches", "--max-storage", "20MB")
    uri = create_token_branch(cluster, token_flags, "shop/test")
    run_query(uri, "CREATE TABLE files (data bytea)")
    byte_count = 10_000_000 if context.should_inject_fault else 1
    for _ in range(10):
        if try_query(uri, INSERT_RANDOM_ROWS) != "INSERT 0 2500":
            break
        target_time = get_target_time()
        message = f"pg_logical_emit_message(true, 'p', repeat('0', {byte_count}))"
        try_query(uri, f"SELECT {message} FROM generate_series(1, 10)")
        cluster.require_command(
            *token_flags, "branch", "create", "shop/test", "--replace", "--from", "test", "--at", target_time
        )
        cluster.require_command("gc", "shop")
        time.sleep(2)
    cluster.require_command("gc", "shop")
    time.sleep(35)
    live_bytes = run_query(uri, "SELECT sum(length(data)) FROM files")[0][0]
    insertion = try_query(uri, "INSERT INTO files VALUES ('')")
    usage = cluster.require_command("usage", "shop", "--by", "branch")
    description = f"{live_bytes=} with a limit of 20 MB, and the next insertion gave {insertion}; {usage=}"
    assert_true(live_bytes <= LIMIT_BYTES or insertion != "INSERT 0 1", description)
    return description


def assert_file_copies_count(context, drops_inherited_data):
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, settings=FAST_ARCHIVING)
    main_uri = cluster.create_database("shop")
    run_query(create_pg_database(main_uri, "seed"), "CREATE TABLE files (data bytea)", *[INSERT_RANDOM_ROWS] * 2)
    # The copies are smaller than these databases together.
    dropped_names = [f"inherited_{index}" for index in range(5)] if drops_inherited_data else []
    for name in dropped_names:
        run_query(main_uri, f"CREATE DATABASE {name} TEMPLATE seed STRATEGY file_copy")
    token_flags = create_token(cluster, "ci", "branches", "--max-storage", "20MB")
    create_token_branch(cluster, token_flags, "shop/test")
    connection = context.open_connection(cluster.get_uri("shop/test"))
    # Otherwise the limit can take effect before the last write.
    with pause_processes(cluster.list_processes(*cluster.list_nodes("controller"))):
        for name in dropped_names:
            run_statement(connection, f"DROP DATABASE {name}")
        for index in range(4):
            run_statement(connection, f"CREATE DATABASE copy_{index} TEMPLATE seed STRATEGY file_copy")
        target_time = get_target_time()
        message = "pg_logical_emit_message(true, 'p', repeat('0', 10000000))"
        run_statement(connection, f"SELECT {message} FROM generate_series(1, 5)")
    cluster.require_command("gc", "shop")

    def create_other_branch():
        return cluster.run_command(*token_flags, "branch", "create", "shop/other")

    require_condition("bytes of storage" in str(create_other_branch()), "the copies do not exceed the limit")
    if context.should_inject_fault:
        rewind = ("create", "shop/test", "--replace", "--from", "test", "--at", target_time)
        cluster.require_command(*token_flags, "branch", *rewind)
        cluster.require_command("gc", "shop")
    result = create_other_branch()
    assert_true("bytes of storage" in str(result), f"branch create gave {result}, although the copies are live")


@define_case(timeout_seconds=180)
def check_rewind_does_not_hide_file_copies_from_storage_limit(context):
    """The token makes file copies of an inherited database with 8 MB of random rows, and has a limit of 20 MB.

    Trigger: a rewind to after the copies discards 50 MB of zeros. Control: no rewind.
    """
    assert_file_copies_count(context, drops_inherited_data=False)


@define_case(timeout_seconds=180)
def check_dropped_inherited_data_does_not_offset_file_copies_after_rewind(context):
    """The same, but the branch drops inherited databases before it makes the copies."""
    assert_file_copies_count(context, drops_inherited_data=True)
