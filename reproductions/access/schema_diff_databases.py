"""Differences of whole PostgreSQL databases."""

from reproductions.harness import assert_equal, define_case, run_query
from reproductions.support.databases import FAST_STORAGE_FLAGS


@define_case(timeout_seconds=90)
def check_schema_diff_lists_no_unchanged_privileges_of_new_database(context):
    """Trigger: the branch creates an empty database. Control: an empty schema."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    run_query(cluster.get_uri("shop/test"), f"CREATE {'DATABASE' if context.should_inject_fault else 'SCHEMA'} extra")
    changes = cluster.require_command("branch", "diff", "shop/test")["changes"]
    assert_equal(
        "objects with changed privileges", sum("CHANGED PRIVILEGES" in change["after"] for change in changes), 0
    )
