"""Each kind of file in a running server's data directory, with each kind of damage."""

import contextlib
import os
import re
from pathlib import Path

from reproductions.harness import (
    QueryFailure,
    assert_equal,
    define_case,
    find_paths,
    kill_processes,
    require_condition,
    run_query,
    run_statement,
    try_query,
    try_statement,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS, retry_query

# A file that matches no pattern fails the case, so a new kind needs a row here.
FILE_KINDS = {
    "configuration": r"postgresql\.conf",
    "automatic_configuration": r"postgresql\.auto\.conf",
    "login_rules": r"pg_(hba|ident)\.conf",
    "control": r"global/pg_control|postmaster\.(pid|opts)|(.*/)?PG_VERSION",
    "relation_caches": r".*/pg_filenode\.map|.*/pg_internal\.init.*",
    "temporary_relations": r"base/\d+/t\d+_\d+.*",
    "relations": r"(global|base/\d+)/\d+.*",
    "transaction_status": r"pg_(xact|commit_ts|subtrans)/.*",
    "multixacts": r"pg_multixact/.*",
    "prepared_transactions": r"pg_twophase/.*",
    "replication": r"pg_(logical|replslot)/.*",
    "wal": r"pg_wal/.*",
    "statistics": r"pg_(stat|stat_tmp)/.*",
}
DATABASE_FLAGS = (
    *("--set", "timezone=Asia/Tokyo", "--set", "autovacuum=off"),
    *("--set", "max_prepared_transactions=2", "--set", "track_commit_timestamp=on"),
)
SETUP_STATEMENTS = (
    "ALTER SYSTEM SET lock_timeout = '7s'",
    "SELECT pg_reload_conf()",
    "CREATE TEMP TABLE drafts AS SELECT generate_series(1, 1000) id",
    "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) id",
    "INSERT INTO orders SELECT generate_series(1001, 2000)",
    "BEGIN; INSERT INTO orders SELECT generate_series(5001, 6000); ROLLBACK",
    "BEGIN; SELECT FROM orders WHERE id <= 9 FOR SHARE; SAVEPOINT first; DELETE FROM orders WHERE id <= 9; COMMIT",
    "BEGIN; INSERT INTO orders VALUES (3000); PREPARE TRANSACTION 'pending'",
    "SELECT pg_create_physical_replication_slot('standby', true)",
    "SET branchline.run_task = write_statistics",
    "CHECKPOINT",
    "SELECT pg_buffercache_evict_all()",
    "SET branchline.run_task = evict_pages",
)
COUNT_ORDERS = "SELECT count(*) FROM orders WHERE id NOT BETWEEN 3000 AND 4000"
READ_SETTINGS = "SELECT current_setting('timezone'), current_setting('lock_timeout')"
# They hold on the damaged server, and on the next one.
DURABLE_RESULTS = {
    COUNT_ORDERS: [(1991,)],
    "SELECT id FROM orders WHERE id IN (9, 10, 2000, 5001) ORDER BY id": [(10,), (2000,)],
    "SELECT count(*) FROM pg_replication_slots": [(1,)],
    READ_SETTINGS: [("Asia/Tokyo", "7s")],
}
WRITES = {
    "INSERT INTO orders VALUES (4000)": "SELECT count(*) FROM orders WHERE id = 4000",
    "COMMIT PREPARED 'pending'": "SELECT count(*) FROM orders WHERE id = 3000",
    "ALTER SYSTEM SET work_mem = '9MB'": "SELECT count(*) FROM pg_settings WHERE name = 'work_mem' AND setting = '9216'",
}


def flip_bits(path):
    with path.open("r+b") as file:
        contents = bytearray(file.read(1 << 20))
        for offset in range(0, len(contents), 7):
            contents[offset] ^= 1
        os.pwrite(file.fileno(), contents, 0)


def fill_with_zeros(path):
    with path.open("r+b") as file:
        file.write(bytes(min(path.stat().st_size, 1 << 20)))


DAMAGES = {
    "flip": flip_bits,
    "zero": fill_with_zeros,
    "truncate": lambda path: os.truncate(path, 0),
    "delete": Path.unlink,
}


def list_files(compute, kind):
    directory, paths = Path(f"/proc/{compute['pid']}/cwd").resolve(), []
    for path in filter(Path.is_file, find_paths(directory, "**")):
        name = str(path.relative_to(directory)).removesuffix(".tmp")
        path_kind = next((kind for kind, pattern in FILE_KINDS.items() if re.fullmatch(pattern, name)), None)
        require_condition(path_kind, f"FILE_KINDS has no pattern for {name}")
        paths += [path] * (path_kind == kind)
    return paths


def list_wrong_results(context, cluster, kind, damage):
    """Return the results that are neither an error nor the expected one, and the losses on the branch's next server."""
    branch = f"shop/{kind}-{damage}".replace("_", "-")
    cluster.require_command("branch", "create", branch)
    uri = cluster.get_uri(branch)
    connection = context.open_connection(uri)
    for statement in SETUP_STATEMENTS:
        run_statement(connection, statement)
    compute = cluster.get_compute(branch)
    processes = cluster.list_server_processes(compute)
    paths = list_files(compute, kind)
    require_condition(paths, f"the server has no file of {kind=}")
    for path in paths if context.should_inject_fault else []:
        # The server renames and removes files meanwhile.
        with contextlib.suppress(FileNotFoundError):
            DAMAGES[damage](path)
    try_statement(connection, "SELECT pg_reload_conf(), pg_sleep(0.2)")
    expected = DURABLE_RESULTS | {"SELECT sum(id) FROM carts": [(500_500,)]}
    results = [
        (query, try_statement(connection, query), rows)
        for query, rows in (expected | {"SELECT sum(id) FROM drafts": [(500_500,)]}).items()
    ]
    results += [(query, try_query(uri, query, timeout_seconds=5), rows) for query, rows in DURABLE_RESULTS.items()]
    wrong_results = [result for result in results if result[1] != result[2] and not isinstance(result[1], QueryFailure)]
    expected = DURABLE_RESULTS | {
        query: [(1,)]
        for write, query in WRITES.items()
        if not isinstance(try_statement(connection, write), QueryFailure)
    }
    try_statement(connection, "CHECKPOINT")
    connection.close()
    kill_processes(processes)
    cluster.wait_for_compute(branch, previous_pid=compute["pid"])
    results = [(query, retry_query(uri, query, 30), rows) for query, rows in expected.items()]
    cluster.require_command("branch", "delete", branch)
    return wrong_results + [("next server", *result) for result in results if result[1] != result[2]]


def assert_damage_is_harmless(context, damage):
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop", *DATABASE_FLAGS)
    run_query(uri, "CREATE EXTENSION pg_buffercache", "CREATE TABLE orders (id int PRIMARY KEY)")
    run_query(uri, "INSERT INTO orders SELECT generate_series(1, 1000)")
    wrong_results = {kind: list_wrong_results(context, cluster, kind, damage) for kind in FILE_KINDS}
    assert_equal(
        "query, result and expectation", {kind: results for kind, results in wrong_results.items() if results}, {}
    )


@define_case(timeout_seconds=400)
def check_flipped_bits_in_any_local_file_give_no_wrong_result(context):
    assert_damage_is_harmless(context, "flip")


@define_case(timeout_seconds=400)
def check_zeros_in_any_local_file_give_no_wrong_result(context):
    assert_damage_is_harmless(context, "zero")


@define_case(timeout_seconds=400)
def check_truncation_of_any_local_file_gives_no_wrong_result(context):
    assert_damage_is_harmless(context, "truncate")


@define_case(timeout_seconds=400)
def check_deletion_of_any_local_file_gives_no_wrong_result(context):
    assert_damage_is_harmless(context, "delete")
