"""Moves of `writes` that must succeed, because no column has switched its sequence."""

from reproductions.harness import assert_true, define_case, require_equal
from reproductions.repairs.tables import start_shop
from reproductions.support.reversals import commit_mistake

CREATE_SCHEMA = "CREATE TABLE orders (id serial, total int); CREATE SEQUENCE invoice_numbers START 1000"
ISSUE_INVOICE = "SELECT nextval('invoice_numbers')"


@define_case(timeout_seconds=120)
def check_writes_returns_to_former_branch_after_first_use_of_sequence(context):
    """Trigger: invoice_numbers issues its first value while `writes` is away from main. Control: before that."""
    shop = start_shop(context, "CREATE SEQUENCE ticket_ids; CREATE SEQUENCE invoice_numbers START 1000")
    shop.run_writes("SELECT nextval('ticket_ids')", "SELECT" if context.should_inject_fault else ISSUE_INVOICE)
    shop.cluster.require_command("branch", "create", "shop/before")
    require_equal("exit code of the first move", shop.move_writes("before").exit_code, 0)
    shop.run_writes(ISSUE_INVOICE)
    result = shop.move_writes("main")
    assert_true(result.exit_code == 0, f"endpoint set: {result}")


@define_case(timeout_seconds=120)
def check_move_after_dropped_table_ignores_first_use_of_unrelated_sequence(context):
    """Trigger: invoice_numbers issues its first value after the drop. Control: before it."""
    shop = start_shop(context, CREATE_SCHEMA, "SELECT" if context.should_inject_fault else ISSUE_INVOICE)
    shop.insert_orders(100)
    xid = commit_mistake(context, shop, "DROP TABLE orders")
    shop.run_writes(ISSUE_INVOICE)
    shop.restore_reads("before", f"--before-xid={xid}")
    result = shop.move_writes("before")
    assert_true(result.exit_code == 0, f"endpoint set: {result}")


@define_case(timeout_seconds=180)
def check_move_accepts_application_sequences_that_were_set_by_restart(context):
    """Trigger: as after a data migration, each sequence was set with RESTART WITH. Control: with setval."""
    table_count = 6
    statement = (
        "ALTER SEQUENCE ids_{} RESTART WITH {}" if context.should_inject_fault else "SELECT setval('ids_{}', {})"
    )
    shop = start_shop(context, "CREATE SEQUENCE ticket_ids INCREMENT 50", "SELECT nextval('ticket_ids')")
    for index in range(table_count):
        shop.run_writes(f"CREATE SEQUENCE ids_{index} INCREMENT 50", statement.format(index, 10000 * (index + 1)))
    shop.cluster.require_command("branch", "create", "shop/before")
    shop.run_writes("SELECT nextval('ticket_ids')", *(f"SELECT nextval('ids_{index}')" for index in range(table_count)))
    result = shop.move_writes("before")
    assert_true(result.exit_code == 0, f"endpoint set: {result}")


@define_case(timeout_seconds=120)
def check_move_accepts_generated_column_with_cast_to_regclass(context):
    """Trigger: a branch of CASE that the planner removes has a cast from text to regclass. Control: no such cast."""
    value = "name::regclass::oid::int" if context.should_inject_fault else "0"
    expression = f"CASE WHEN false THEN {value} ELSE length(name) END"
    shop = start_shop(
        context, CREATE_SCHEMA, f"CREATE TABLE labels (name text, size int GENERATED ALWAYS AS ({expression}) STORED)"
    )
    shop.cluster.require_command("branch", "create", "shop/before")
    result = shop.move_writes("before")
    assert_true(result.exit_code == 0, f"endpoint set: {result}")
