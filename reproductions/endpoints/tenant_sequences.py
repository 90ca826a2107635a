"""Moves of `writes` with one schema for each tenant, whose shared trigger function finds its sequence by `search_path`."""

import itertools
import time

from reproductions.harness import assert_true, define_case, run_query
from reproductions.repairs.tables import start_shop

TENANT_COUNT = 1000


def format_function(context):
    """The control computes the sequence's name, so the catalogs do not relate the function to any sequence."""
    name = "'order_ids'" if context.should_inject_fault else "TG_TABLE_SCHEMA || '.order_ids'"
    return f"""CREATE FUNCTION assign_id() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN NEW.id = nextval({name}); RETURN NEW; END $$"""


def format_tenant(index):
    return f"""CREATE SCHEMA t{index}; CREATE SEQUENCE t{index}.order_ids; CREATE TABLE t{index}.orders (id bigint);
        CREATE TRIGGER assignment BEFORE INSERT ON t{index}.orders FOR EACH ROW EXECUTE FUNCTION public.assign_id()"""


@define_case(timeout_seconds=400)
def check_move_completes_with_shared_trigger_function_of_many_tenants(context):
    """Trigger: nextval has a constant, unqualified name."""
    shop = start_shop(context, format_function(context), "CREATE TABLE events (id int)")
    for start in range(0, TENANT_COUNT, 100):
        shop.run_writes(";".join(map(format_tenant, range(start, start + 100))))
    shop.run_writes("ANALYZE pg_class, pg_attribute, pg_depend, pg_trigger, pg_proc, pg_sequence, pg_namespace")
    shop.cluster.require_command("branch", "create", "shop/before")
    run_query(shop.get_branch_uri("before"), "SELECT 1")
    insert_row = lambda connection: connection.execute("INSERT INTO events DEFAULT VALUES")
    clients = context.start_clients(shop.writes_uri, [insert_row], 0.02)
    time.sleep(0.5)
    result = shop.move_writes("before")
    time.sleep(1)
    clients.stop_threads()
    pause_seconds = max(later - earlier for earlier, later in itertools.pairwise(clients.completion_times))
    description = f"endpoint set: {result}; {pause_seconds=:.1f}"
    assert_true(result.exit_code == 0 and pause_seconds < 5, description)
    return description


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_switch_to_sequence_that_shadows_public(context):
    """The function has `SET search_path = sales`. Trigger: `public` also has a sequence old_ids. Control: it has none."""
    assign_id = """CREATE OR REPLACE FUNCTION assign_id() RETURNS trigger LANGUAGE plpgsql SET search_path = sales
        AS $$ BEGIN NEW.id = nextval('{}'); RETURN NEW; END $$"""
    shop = start_shop(
        context,
        "CREATE SCHEMA sales; CREATE SEQUENCE sales.old_ids; CREATE SEQUENCE sales.new_ids START 101",
        "CREATE SEQUENCE public.old_ids START 1000000" if context.should_inject_fault else "SELECT 1",
        "CREATE TABLE orders (id bigint PRIMARY KEY, total int)",
        assign_id.format("old_ids"),
        "CREATE TRIGGER assignment BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION assign_id()",
    )
    shop.insert_orders(100)
    shop.cluster.require_command("branch", "create", "shop/before")
    shop.run_writes(assign_id.format("new_ids"))
    last_issued_id = shop.insert_orders(100)
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)


@define_case(timeout_seconds=120)
def check_move_repeats_no_id_after_tenant_switches_sequence_by_computed_name(context):
    """Trigger: after the fork, the function takes its IDs from another sequence. Control: it keeps its sequence."""
    assign_id = """CREATE OR REPLACE FUNCTION assign_id() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN NEW.id = nextval(TG_TABLE_SCHEMA || '.{}'); RETURN NEW; END $$"""
    shop = start_shop(
        context,
        "CREATE SEQUENCE old_ids; CREATE SEQUENCE new_ids START 101; CREATE TABLE orders (id bigint, total int)",
        assign_id.format("old_ids"),
        "CREATE TRIGGER assignment BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION assign_id()",
    )
    shop.insert_orders(100)
    shop.cluster.require_command("branch", "create", "shop/before")
    shop.run_writes(assign_id.format("new_ids" if context.should_inject_fault else "old_ids"))
    last_issued_id = shop.insert_orders(100)
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)
