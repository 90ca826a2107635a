"""Moves of `writes` to a fork from before a migration that gave a column another sequence."""

from reproductions.harness import assert_true, define_case, require_equal, run_query
from reproductions.repairs.tables import start_shop

# Only the catalogs show a switch to this new_ids, because it looks used at the fork.
CREATE_USED_SEQUENCES = "CREATE SEQUENCE old_ids; CREATE SEQUENCE new_ids; SELECT setval('new_ids', 100)"
CREATE_UNUSED_SEQUENCES = "CREATE SEQUENCE old_ids; CREATE SEQUENCE new_ids START 101"
CREATE_ORDERS = "CREATE TABLE orders (id bigint PRIMARY KEY, total int)"
CREATE_TRIGGER = "CREATE TRIGGER assignment BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION assign_id()"
CREATE_HELPER = "CREATE FUNCTION next_id() RETURNS bigint RETURN nextval('new_ids')"


def format_function(expression):
    return f"""CREATE OR REPLACE FUNCTION assign_id() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN NEW.id = {expression}; RETURN NEW; END $$"""


TRIGGER_SCHEMA = (CREATE_ORDERS, format_function("nextval('old_ids')"), CREATE_TRIGGER)


def assert_no_repeated_id(context, schema, migration, mistake="SELECT"):
    """Only the migration, which the control omits, allows a refusal. The steps that it names must then end it."""
    shop = start_shop(context, *schema)
    shop.insert_orders(100)
    shop.cluster.require_command("branch", "create", "shop/before")
    if context.should_inject_fault:
        shop.run_writes(*migration)
    require_equal("last_issued_id", shop.insert_orders(100), 200)
    shop.run_writes(mistake)
    result = shop.move_writes("before")
    if context.should_inject_fault and result.exit_code != 0:
        assert_true("public.old_ids" in result.error["message"], f"the refusal does not name old_ids: {result}")
        run_query(shop.get_branch_uri("before"), "SELECT setval('old_ids', 200), setval('new_ids', 200)")
        result = shop.move_writes("before")
    assert_true(result.exit_code == 0, f"endpoint set: {result}")
    next_id = shop.insert_orders(1)
    assert_true(next_id > 200, f"{next_id=} after IDs up to 200, and {result} with {result.value['left_behind']}")


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_default_replaces_trigger(context):
    migration = ["DROP FUNCTION assign_id CASCADE", "ALTER TABLE orders ALTER id SET DEFAULT nextval('new_ids')"]
    assert_no_repeated_id(context, [CREATE_USED_SEQUENCES, *TRIGGER_SCHEMA], migration)


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_identity_replaces_trigger(context):
    migration = [
        "DROP FUNCTION assign_id CASCADE",
        "ALTER TABLE orders ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 101)",
    ]
    assert_no_repeated_id(context, [CREATE_USED_SEQUENCES, *TRIGGER_SCHEMA], migration)


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_switch_of_domain_default(context):
    schema = [
        CREATE_USED_SEQUENCES,
        "CREATE DOMAIN order_id AS bigint DEFAULT nextval('old_ids')",
        "CREATE TABLE orders (id order_id PRIMARY KEY, total int)",
    ]
    assert_no_repeated_id(context, schema, ["ALTER DOMAIN order_id SET DEFAULT nextval('new_ids')"])


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_switch_of_late_bound_default(context):
    format_default = "ALTER TABLE orders ALTER id SET DEFAULT nextval('{}'::text)".format
    schema = [CREATE_USED_SEQUENCES, CREATE_ORDERS, format_default("old_ids")]
    assert_no_repeated_id(context, schema, [format_default("new_ids")])


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_function_switch_and_restart_of_sequence(context):
    schema, migration = [CREATE_USED_SEQUENCES, *TRIGGER_SCHEMA], [format_function("nextval('new_ids')")]
    assert_no_repeated_id(context, schema, migration, "TRUNCATE orders; ALTER SEQUENCE new_ids RESTART")


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_trigger_switches_to_helper_function(context):
    migration = [CREATE_HELPER, format_function("next_id()")]
    assert_no_repeated_id(context, [CREATE_UNUSED_SEQUENCES, *TRIGGER_SCHEMA], migration)


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_function_switch_to_sequence_that_was_set(context):
    schema, migration = [CREATE_USED_SEQUENCES, *TRIGGER_SCHEMA], [format_function("nextval('new_ids')")]
    assert_no_repeated_id(context, schema, migration, "SELECT setval('new_ids', 201, false)")


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_switch_to_helper_of_sequence_that_was_set(context):
    schema, migration = [CREATE_UNUSED_SEQUENCES, *TRIGGER_SCHEMA], [CREATE_HELPER, format_function("next_id()")]
    assert_no_repeated_id(context, schema, migration, "SELECT setval('new_ids', 201, false)")


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_replacement_by_new_sequence_that_was_set(context):
    migration = [
        "DROP SEQUENCE old_ids; CREATE SEQUENCE later_ids START 101",
        format_function("nextval(TG_TABLE_SCHEMA || '.later_ids')"),
    ]
    mistake = "SELECT setval(to_regclass('later_ids'), 201, false)"
    assert_no_repeated_id(context, [CREATE_USED_SEQUENCES, *TRIGGER_SCHEMA], migration, mistake)


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_function_switch_and_drop_of_schema(context):
    schema, migration = [CREATE_UNUSED_SEQUENCES, *TRIGGER_SCHEMA], [format_function("nextval('new_ids')")]
    assert_no_repeated_id(context, schema, migration, "DROP SCHEMA public CASCADE")


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_switch_to_used_sequence_by_computed_name(context):
    migration = [format_function("nextval(TG_TABLE_SCHEMA || '.new_ids')")]
    assert_no_repeated_id(context, [CREATE_USED_SEQUENCES, *TRIGGER_SCHEMA], migration)
