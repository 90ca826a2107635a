"""Moves of `writes` to a point before the upgrade from cb91853. scripts/write-sequence-fixture has the history."""

import shutil
from pathlib import Path

from psycopg.conninfo import make_conninfo

from .harness import assert_true, define_case, require_equal, run_query
from .operators_support import erase_nodes_together, restore_metadata

FIXTURE_PATH = Path(__file__).parent / "fixtures" / "old-sequence-history.tar.xz"
LAST_ISSUED_ID = 1000


def assert_ids_are_new_after_move(context, tables):
    """Each of tables is a PostgreSQL database and a table. The control checks a table that was only dropped."""
    cluster = context.start_cluster()
    erase_nodes_together(cluster, list(cluster.nodes))
    shutil.unpack_archive(FIXTURE_PATH, cluster.directory)
    cluster.start_node("object-store-1")
    require_equal("exit_code of metadata restore", restore_metadata(cluster).exit_code, 0)
    cluster.require_command("cluster", "up")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "earlier")
    for database, table in tables if context.should_inject_fault else [("postgres", "dropped")]:
        uri = make_conninfo(cluster.get_uri("shop", "writes"), dbname=database)
        [(next_id,)] = run_query(uri, f"INSERT INTO {table} DEFAULT VALUES RETURNING id")
        assert_true(next_id > LAST_ISSUED_ID, f"{table=} received {next_id=} after {LAST_ISSUED_ID=}")


@define_case(timeout_seconds=180)
def check_sequence_continues_after_old_release_dropped_it_twice(context):
    """Trigger: the old release dropped a table and a database, created both again, and dropped them again."""
    assert_ids_are_new_after_move(context, [("postgres", "recreated"), ("sales", "orders")])


@define_case(timeout_seconds=180)
def check_sequence_continues_after_old_release_restarted_it_twice_in_one_transaction(context):
    """Trigger: one transaction of the old release restarted a sequence, used it, and restarted it again."""
    assert_ids_are_new_after_move(context, [("postgres", "restarted")])
