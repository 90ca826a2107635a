"""A cutover beside a prepared transaction that locks a whole database (IMP1, IMP8)."""

from psycopg.conninfo import make_conninfo

from .harness import assert_equal, assert_true, define_case, run_query, try_query
from .import_repairs import CREATE_EVENTS
from .operators_import import COUNT_ORDERS, start_import, start_source
from .operators_support import CLUSTER_FLAGS


@define_case(timeout_seconds=600)
def check_cutover_finishes_with_prepared_rename_of_copied_database(context):
    """Trigger: the source copies a database with a BRIN index during the import, and a prepared transaction renames it.

    Control: the rename is committed. After a failed cutover the source commits it, and the cutover is repeated.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, max_prepared_transactions=2)
    start_import(cluster, source.uri)
    run_query(source.uri, "CREATE DATABASE seed")
    run_query(make_conninfo(source.uri, dbname="seed"), *CREATE_EVENTS)
    run_query(source.uri, "CREATE DATABASE tenant TEMPLATE seed")
    ending = "PREPARE TRANSACTION 'pending'" if context.should_inject_fault else "COMMIT"
    run_query(source.uri, "BEGIN", "ALTER DATABASE tenant RENAME TO customer", ending)
    cutover = cluster.run_command("database", "cutover", "shop", timeout_seconds=250)
    if context.should_inject_fault and cutover.exit_code != 0:
        run_query(source.uri, "COMMIT PREPARED 'pending'")
        forced_cutover = cluster.run_command("database", "cutover", "shop", "--force", timeout_seconds=250)
        assert_true(forced_cutover.exit_code == 0, f"cutover: {cutover}; cutover --force: {forced_cutover}")
    assert_equal("imported rows", try_query(cluster.get_uri("shop"), COUNT_ORDERS), [(100,)])
