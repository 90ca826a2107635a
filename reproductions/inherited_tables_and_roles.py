"""Runs of batches on inheritance children (HIS4), and the identity of roles across several moves (EP7)."""

from .agent_catalogs import list_table_readers
from .harness import assert_equal, define_case, run_query, run_statement
from .incidents_support import Shop
from .readers_and_history import commit_statement


def move_endpoints(cluster, branch):
    for endpoint in ("reads", "writes"):
        cluster.require_command("endpoint", "set", "shop", endpoint, "--branch", branch)


@define_case(timeout_seconds=90)
def check_history_separates_runs_on_sibling_tables(context):
    """Trigger: `events` and `orders` inherit their columns from one table. A job purges `events` in batches, and then a
    mistake deletes all orders in batches. Control: the tables have no parent.
    """
    shop = Shop(context)
    definition = "() INHERITS (audited)" if context.should_inject_fault else "(LIKE audited)"
    shop.run_writes("CREATE TABLE audited (id int)")
    for table in ("events", "orders"):
        shop.run_writes(f"CREATE TABLE {table} {definition}; INSERT INTO {table} SELECT generate_series(0, 1999)")
    connection = context.open_connection(shop.writes_uri)
    for index in range(30):
        run_statement(connection, f"DELETE FROM events WHERE id / 50 = {index}")
    xids = [commit_statement(connection, f"DELETE FROM orders WHERE id / 80 = {index}") for index in range(25)]
    first_xid = shop.find_oldest_xid("orders", "DELETE")
    actual = (first_xid, len(shop.list_history("--run", first_xid)))
    assert_equal("(oldest XID that deleted orders, length of its run)", actual, (xids[0], len(xids)))


@define_case(timeout_seconds=90)
def check_history_adds_up_batches_on_many_inheritance_children(context):
    """Trigger: three batches delete 1,800 rows of `orders`, from 300 children. Control: from 50 children."""
    shop = Shop(context)
    child_count = 300 if context.should_inject_fault else 50
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "CREATE TABLE orders (id int)")
    for index in range(child_count):
        run_statement(
            connection,
            f"CREATE TABLE orders_{index} () INHERITS (orders);"
            f"INSERT INTO orders_{index} SELECT generate_series({index}, 29999, {child_count})",
        )
    run_statement(connection, "SELECT pg_stat_force_next_flush(); ANALYZE")
    xids = [commit_statement(connection, f"DELETE FROM orders WHERE id / 600 = {index}") for index in range(3)]
    assert_equal("oldest XID that deleted orders", shop.find_oldest_xid("orders", "DELETE"), xids[0])


@define_case(timeout_seconds=150)
def check_reused_role_name_gets_no_privileges_after_return_to_main(context):
    """Trigger: a restored branch drops a role from after its fork, and a new role takes the name. The endpoints move to a
    second restore, which never had the old role, and return to main. Control: they return directly.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE salaries AS SELECT 1 AS amount")
    for branch in ("first", "second"):
        cluster.require_command("branch", "create", f"shop/{branch}")
    run_query(uri, "CREATE ROLE alex; GRANT SELECT ON salaries TO alex")
    move_endpoints(cluster, "first")
    writes_uri = cluster.get_uri("shop", "writes")
    run_query(writes_uri, "DROP ROLE alex", "CREATE ROLE alex LOGIN PASSWORD 'other person'")
    if context.should_inject_fault:
        move_endpoints(cluster, "second")
    move_endpoints(cluster, "main")
    assert_equal("roles that read salaries", list_table_readers(writes_uri, ["alex"]), [])


@define_case(timeout_seconds=150)
def check_reused_role_name_gets_no_privileges_after_second_restore(context):
    """Trigger: main drops a role, and a new role takes the name. The endpoints move to a branch from before the old role,
    and then to a later one that has it. Control: they move to the later one directly.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE salaries AS SELECT 1 AS amount")
    cluster.require_command("branch", "create", "shop/earlier")
    run_query(uri, "CREATE ROLE alex; GRANT SELECT ON salaries TO alex")
    cluster.require_command("branch", "create", "shop/later")
    run_query(uri, "DROP OWNED BY alex; DROP ROLE alex", "CREATE ROLE alex LOGIN PASSWORD 'other person'")
    if context.should_inject_fault:
        move_endpoints(cluster, "earlier")
    move_endpoints(cluster, "later")
    assert_equal("roles that read salaries", list_table_readers(cluster.get_uri("shop", "writes"), ["alex"]), [])
