"""Two `table restore` commands at once, for tables that refer to each other."""

from reproductions.harness import assert_equal, define_case, require_equal, start_thread
from reproductions.repairs.tables import start_shop
from reproductions.restore.tables import restore_table
from reproductions.support.reversals import commit_mistake

TABLES = ("customers", "orders")
POLICY_COUNT = 500


@define_case(timeout_seconds=240)
def check_concurrent_table_restores_keep_their_foreign_key(context):
    """Trigger: both commands run at once. Control: in turn."""
    shop = start_shop(
        context,
        "CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int REFERENCES customers)",
        "INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (1)",
        # Policies follow the foreign keys, so they keep each publishing transaction open after its attempt.
        *(
            ";".join(f"CREATE POLICY p{index} ON {table} USING (id > {index})" for index in range(POLICY_COUNT))
            for table in TABLES
        ),
    )
    xid = commit_mistake(context, shop, "DROP TABLE customers, orders")
    commands = []
    for table in TABLES:
        commands.append(start_thread(restore_table, shop, xid, table=table))
        if not context.should_inject_fault:
            commands[-1].result()
    results = [command.result() for command in commands]
    require_equal(f"exit codes of {list(map(str, results))}", [result.exit_code for result in results], [0, 0])
    assert_equal(
        f"valid foreign keys after warnings={[result.value['warnings'] for result in results]}",
        shop.run_writes("SELECT conname FROM pg_constraint WHERE contype = 'f' AND convalidated"),
        [("orders_id_fkey",)],
    )
