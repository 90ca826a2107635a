"""Reversals that depend on a setting of the database, on the text format of a value, or on a function of its owner."""

from reproductions.harness import REFUSED_EXIT_CODE, assert_equal, define_case, require_equal
from reproductions.restore.reversals import create_shop
from reproductions.support.reversals import commit_mistake, run_reversal


@define_case(timeout_seconds=120)
def check_reversal_evaluates_constraint_in_database_time_zone(context):
    """A valid row with `CHECK (day = created_at::date)` is deleted. Trigger: the database's time zone is not UTC."""
    time_zone = "America/New_York" if context.should_inject_fault else "UTC"
    shop = create_shop(
        context,
        1,
        f"ALTER DATABASE sales SET timezone = '{time_zone}'",
        "CREATE TABLE deliveries (id int PRIMARY KEY, created_at timestamptz, day date, CHECK (day = created_at::date))",
    )
    shop.run_writes(
        "INSERT INTO deliveries SELECT 1, time, time::date FROM (SELECT '2027-01-02 01:00+00'::timestamptz) t (time)"
    )
    result, conflicts = run_reversal(shop, [commit_mistake(context, shop, "DELETE FROM deliveries")], "--apply")
    assert_equal(f"rows after {result} with {conflicts=}", shop.run_writes("SELECT id FROM deliveries"), [(1,)])


@define_case(timeout_seconds=120)
def check_reversal_restores_text_of_xml_array_element(context):
    """Trigger: an element of the deleted row's `xml[]` value starts with an XML declaration. Control: it has none."""
    declaration = '<?xml version="1.0" encoding="UTF-8"?>' * context.should_inject_fault
    shop = create_shop(
        context,
        1,
        "ALTER TABLE orders ADD invoices xml[]",
        f"UPDATE orders SET invoices = ARRAY['{declaration}<a/>'::xml]",
    )
    query = "SELECT xmlserialize(DOCUMENT invoices[1] AS text) FROM orders"
    expected_rows = shop.run_writes(query)
    result, _ = run_reversal(shop, [commit_mistake(context, shop, "DELETE FROM orders")], "--apply")
    if result.exit_code != REFUSED_EXIT_CODE:
        assert_equal(f"documents after {result}", shop.run_writes(query), expected_rows)


@define_case(timeout_seconds=120)
def check_merge_runs_no_index_function_as_superuser_on_production(context):
    """The owner's function records each call by another role. A damaged row is written again, and then merged.

    Trigger: an index calls the function with a constant. Control: it calls the function with a column.
    """
    argument = 2 if context.should_inject_fault else "id"
    shop = create_shop(
        context,
        1,
        "CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk",
        "CREATE TABLE callers (role_name name); CREATE TABLE parcels (id int PRIMARY KEY, weight int, note text)",
        """CREATE FUNCTION record_caller() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            IF current_user <> 'clerk' THEN INSERT INTO public.callers VALUES (current_user); END IF; END $$""",
        """CREATE FUNCTION get_factor(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN PERFORM public.record_caller(); RETURN $1; END $$""",
        f"INSERT INTO parcels VALUES (1, 10); CREATE INDEX ON parcels ((weight * get_factor({argument})))",
    )
    xid = commit_mistake(context, shop, "SET LOCAL ROLE clerk; UPDATE parcels SET weight = 0")
    shop.run_writes("SET ROLE clerk", "UPDATE parcels SET note = 'fragile'")
    require_equal("callers before the reversal", shop.run_writes("TABLE callers"), [])
    result, _ = run_reversal(shop, [xid], "--merge", "--apply")
    assert_equal(f"callers on production after {result}", shop.run_writes("SELECT DISTINCT * FROM callers"), [])
