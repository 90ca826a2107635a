"""Moves of writes in a database whose tables share a trigger function that calls nextval."""

import itertools
import time

from reproductions.harness import assert_true, define_case, run_query
from reproductions.repairs.tables import start_shop

TABLE_COUNT = 4000
COLUMN_COUNT = 60


@define_case(timeout_seconds=280)
def check_move_completes_with_row_version_trigger_on_many_tables(context):
    """Trigger: each table's trigger function calls nextval. Control: it assigns a constant."""
    value = "nextval('row_version')" if context.should_inject_fault else "1"
    shop = start_shop(
        context,
        "CREATE SEQUENCE row_version",
        f"CREATE FUNCTION set_version() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.c0 = {value}; RETURN NEW; END $$",
    )
    columns = ", ".join(f"c{index} int" for index in range(COLUMN_COUNT))
    for start in range(0, TABLE_COUNT, 100):
        creations = (
            f"""CREATE TABLE t{index} (id serial, {columns});
            CREATE TRIGGER version BEFORE INSERT ON t{index} FOR EACH ROW EXECUTE FUNCTION set_version()"""
            for index in range(start, start + 100)
        )
        shop.run_writes(";".join(creations))
    shop.run_writes("ANALYZE pg_class, pg_attribute, pg_depend, pg_trigger, pg_proc, pg_sequence, pg_attrdef")
    shop.cluster.require_command("branch", "create", "shop/before")
    run_query(shop.get_branch_uri("before"), "SELECT 1")
    insert_row = lambda connection: connection.execute("INSERT INTO t1 DEFAULT VALUES")
    clients = context.start_clients(shop.writes_uri, [insert_row], 0.02)
    time.sleep(0.5)
    result = shop.move_writes("before")
    time.sleep(1)
    clients.stop_threads()
    pause_seconds = max(later - earlier for earlier, later in itertools.pairwise(clients.completion_times))
    description = f"endpoint set: {result}; {pause_seconds=:.1f}"
    assert_true(result.exit_code == 0 and pause_seconds < 10, description)
    return description


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_switch_to_sequence_of_search_path(context):
    """Trigger: the sequences are in a schema of the function's `SET search_path`. Control: they are in `public`."""
    schema = "sales" if context.should_inject_fault else "public"
    assign_id = f"""CREATE OR REPLACE FUNCTION assign_id() RETURNS trigger LANGUAGE plpgsql SET search_path = {schema}
        AS $$ BEGIN NEW.id = nextval('{{}}'); RETURN NEW; END $$"""
    shop = start_shop(
        context,
        f"CREATE SCHEMA sales; CREATE SEQUENCE {schema}.old_ids; CREATE SEQUENCE {schema}.new_ids START 101",
        "CREATE TABLE orders (id bigint PRIMARY KEY, total int)",
        assign_id.format("old_ids"),
        "CREATE TRIGGER assignment BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION assign_id()",
    )
    shop.insert_orders(100)
    shop.cluster.require_command("branch", "create", "shop/before")
    shop.run_writes(assign_id.format("new_ids"))
    last_issued_id = shop.insert_orders(100)
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)
