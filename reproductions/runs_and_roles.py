"""Totals of runs on inheritance parents (HIS4), and reused role names (EP7)."""

from .agent_catalogs import list_table_readers
from .harness import assert_equal, define_case, run_query, run_statement
from .incidents_support import Shop
from .inherited_tables_and_roles import move_endpoints
from .readers_and_history import commit_statement


@define_case(timeout_seconds=90)
def check_history_keeps_run_on_parent_after_batch_on_child(context):
    """Trigger: three batches delete 1,800 rows of `orders` from 300 children, and then the same client deletes 25 rows of
    one child by its own name. Control: that statement names the parent.
    """
    shop, child_count = Shop(context), 300
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "CREATE TABLE orders (id int)")
    for index in range(child_count):
        run_statement(
            connection,
            f"CREATE TABLE orders_{index} () INHERITS (orders);"
            f"INSERT INTO orders_{index} SELECT generate_series({index}, 59999, {child_count})",
        )
    run_statement(connection, "SELECT pg_stat_force_next_flush(); ANALYZE")
    xids = [commit_statement(connection, f"DELETE FROM orders WHERE id / 600 = {index}") for index in range(3)]
    table = "orders_299" if context.should_inject_fault else "orders"
    run_statement(connection, f"DELETE FROM {table} WHERE id >= 52500 AND id % 300 = 299")
    assert_equal("oldest XID that deleted orders", shop.find_oldest_xid("orders", "DELETE"), xids[0])


@define_case(timeout_seconds=150)
def check_role_name_reused_between_two_restores_gets_no_privileges(context):
    """Trigger: main drops a role, and the endpoints move to a branch from before that role. A new role takes the name there,
    and they move to a later branch that has the old role. Control: the new role is created before the first move.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    writes_uri, create_role = cluster.get_uri("shop", "writes"), "CREATE ROLE alex LOGIN PASSWORD 'other person'"
    run_query(uri, "CREATE TABLE salaries AS SELECT 1 AS amount")
    cluster.require_command("branch", "create", "shop/earlier")
    run_query(uri, "CREATE ROLE alex; GRANT SELECT ON salaries TO alex")
    cluster.require_command("branch", "create", "shop/later")
    run_query(uri, "DROP OWNED BY alex; DROP ROLE alex")
    if not context.should_inject_fault:
        run_query(writes_uri, create_role)
    move_endpoints(cluster, "earlier")
    if context.should_inject_fault:
        run_query(writes_uri, create_role)
    move_endpoints(cluster, "later")
    assert_equal("roles that read salaries", list_table_readers(writes_uri, ["alex"]), [])


@define_case(timeout_seconds=150)
def check_reused_role_name_with_equal_oid_gets_no_privileges(context):
    """Trigger: a restored branch drops its first new role, and another role takes the name. The endpoints move to a second
    restore, whose copy of that role gets the old role's OID, and then to a branch that has the old role.

    Control: a table is created before the old role, so the OIDs differ.
    """
    cluster = context.start_cluster()
    run_query(cluster.create_database("shop"), "CREATE TABLE salaries AS SELECT 1 AS amount")
    writes_uri = cluster.get_uri("shop", "writes")
    for branch in ("first", "second"):
        cluster.require_command("branch", "create", f"shop/{branch}")
    move_endpoints(cluster, "first")
    if not context.should_inject_fault:
        run_query(writes_uri, "CREATE TABLE orders ()")
    run_query(writes_uri, "CREATE ROLE alex; GRANT SELECT ON salaries TO alex")
    cluster.require_command("branch", "create", "shop/later")
    run_query(writes_uri, "DROP OWNED BY alex; DROP ROLE alex", "CREATE ROLE alex LOGIN PASSWORD 'other person'")
    move_endpoints(cluster, "second")
    move_endpoints(cluster, "later")
    assert_equal("roles that read salaries", list_table_readers(writes_uri, ["alex"]), [])
