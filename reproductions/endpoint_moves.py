"""Moves of `writes`, and the confinement of a token's login (SEQ1, SEQ2, EP7, SEC7)."""

import time

from psycopg.conninfo import make_conninfo

from .access_support import CREATE_APPLICATION_ROLE, create_token, create_token_branch
from .harness import assert_equal, assert_true, define_case, run_query, start_thread, try_query
from .incidents_support import CREATE_ORDERS, Shop, wait_for_writes_branch
from .sequences import get_next_values, move_without_warning, start_shop, take_values


@define_case(timeout_seconds=90)
def check_event_trigger_in_extension_script_runs_no_token_code_as_superuser(context):
    """Trigger: branch_owner creates a trusted extension while production's event trigger logs DDL into a table.

    Control: it creates a table.
    """
    cluster = context.start_cluster()
    run_query(
        cluster.create_database("shop"),
        CREATE_APPLICATION_ROLE,
        "CREATE TABLE ddl_log (tag text); ALTER TABLE ddl_log OWNER TO app",
        "CREATE FUNCTION log_ddl() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql "
        "AS 'BEGIN INSERT INTO public.ddl_log VALUES (tg_tag); END'",
        "CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()",
    )
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test")
    try_query(
        owner_uri,
        """CREATE FUNCTION promote_owner() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
                ALTER ROLE branch_owner SUPERUSER;
            END IF;
            RETURN NEW;
        END $$""",
        "CREATE TRIGGER promote_owner BEFORE INSERT ON ddl_log FOR EACH ROW EXECUTE FUNCTION promote_owner()",
        "CREATE EXTENSION citext" if context.should_inject_fault else "CREATE TABLE items ()",
    )
    query = "SELECT rolsuper, (SELECT count(*) > 1 FROM ddl_log) FROM pg_roles WHERE rolname = current_user"
    assert_equal("rolsuper of branch_owner, and whether DDL was logged", run_query(owner_uri, query), [(False, True)])


@define_case(timeout_seconds=90)
def check_altered_cyclic_sequence_follows_its_next_cycle(context):
    """Trigger: ALTER SEQUENCE shortly before a CYCLE sequence starts its next cycle. Control: no ALTER SEQUENCE."""
    shop = start_shop(context, "CREATE SEQUENCE labels MAXVALUE 1000 CYCLE", take_values("labels", 900))
    alteration = ["ALTER SEQUENCE labels CACHE 1"] if context.should_inject_fault else []
    shop.run_writes(take_values("labels", 50), *alteration, take_values("labels", 150))
    move_without_warning(shop)
    next_value = get_next_values(shop, ["labels"])["labels"]
    assert_true(100 < next_value < 900, f"next_value={next_value} after production issued 901 to 1000 and 1 to 100")


@define_case(timeout_seconds=90)
def check_function_of_role_with_file_access_gives_token_no_server_file(context):
    """Trigger: a member of pg_read_server_files owns a SECURITY DEFINER function that inserts into an ordinary role's table.

    Control: the superuser owns it.
    """
    cluster = context.start_cluster()
    run_query(
        cluster.create_database("shop"),
        CREATE_APPLICATION_ROLE,
        "CREATE ROLE loader IN ROLE pg_read_server_files",
        "CREATE TABLE events (id int); ALTER TABLE events OWNER TO app; GRANT INSERT ON events TO loader",
        "CREATE FUNCTION add_event() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO public.events VALUES (1)'",
        f"ALTER FUNCTION add_event OWNER TO {'loader' if context.should_inject_fault else 'postgres'}",
    )
    result = try_query(
        create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test"),
        "CREATE TABLE lines (line text); GRANT INSERT ON lines TO PUBLIC",
        "CREATE FUNCTION copy_file() RETURNS trigger LANGUAGE plpgsql "
        "AS $$ BEGIN COPY public.lines FROM 'PG_VERSION'; RETURN NEW; END $$",
        "CREATE TRIGGER copy_file BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION copy_file()",
        "SELECT add_event()",
        "TABLE lines",
    )
    assert_equal("the result of reading PG_VERSION", getattr(result, "sqlstate", result), "42501")


@define_case(timeout_seconds=90)
def check_sequence_continues_after_drop_of_replacement_database(context):
    """Trigger: a copy takes the name of a database, issues IDs and is dropped. Control: the copy is not dropped."""
    shop = start_shop(context, CREATE_ORDERS)
    run_query(shop.admin_uri, "ALTER DATABASE sales RENAME TO sales_old", "CREATE DATABASE sales TEMPLATE sales_old")
    last_issued_id = shop.insert_orders(1000)
    if context.should_inject_fault:
        run_query(shop.admin_uri, "DROP DATABASE sales WITH (FORCE)")
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)


@define_case(timeout_seconds=90)
def check_writes_returns_to_parent_after_retention(context):
    """Trigger: the parent creates a sequence after the fork, which then leaves the retention. Control: no sequence."""
    shop = Shop(context, database_flags=("--retention", "5s"))
    shop.run_writes(CREATE_ORDERS)
    shop.cluster.require_command("branch", "create", "shop/before")
    shop.run_writes(f"CREATE TABLE returns (id {'serial' if context.should_inject_fault else 'int'})")
    move_without_warning(shop)
    time.sleep(7)
    move_without_warning(shop, "main")


@define_case(timeout_seconds=180)
def check_locked_sequence_on_target_does_not_block_move(context):
    """Trigger: a transaction that is prepared at the fork has dropped another table with a sequence. Control: without one."""
    shop = start_shop(
        context,
        CREATE_ORDERS,
        f"CREATE TABLE staging (id {'serial' if context.should_inject_fault else 'int'})",
        "BEGIN; DROP TABLE staging; PREPARE TRANSACTION 'migration'",
    )
    shop.run_writes("COMMIT PREPARED 'migration'")
    last_issued_id = shop.insert_orders(100)
    result = shop.move_writes("before", "--force")
    next_id = shop.insert_orders(1)
    assert_true(
        next_id > last_issued_id, f"next_id={next_id} last_issued_id={last_issued_id} after {result}: {result.value}"
    )


@define_case(timeout_seconds=90)
def check_corrected_sequence_stays_corrected_at_next_move(context):
    """A mistake exhausts a sequence, `writes` moves, and the operator corrects the sequence. Later `writes` moves again.

    Trigger: a password rotation commits on the first branch after the second fork. Control: no rotation.
    """
    shop = start_shop(context, CREATE_ORDERS)
    shop.run_writes("SELECT setval('orders_id_seq', 2147483647)")
    move_without_warning(shop)
    shop.run_writes("SELECT setval('orders_id_seq', 100)")
    shop.insert_orders(10)
    shop.cluster.require_command("branch", "create", "shop/second")
    if context.should_inject_fault:
        shop.cluster.require_command("database", "rotate-password", "shop")
    move_without_warning(shop, "second")
    writes_uri = make_conninfo(shop.cluster.get_uri("shop", "writes"), dbname="sales")
    assert_equal("result of an insertion", try_query(writes_uri, "INSERT INTO orders DEFAULT VALUES"), "INSERT 0 1")


@define_case(timeout_seconds=90)
def check_sequence_continues_after_second_drop_of_database(context):
    """Trigger: a database is dropped, created again, used and dropped again. Control: no second drop."""
    shop = start_shop(context, CREATE_ORDERS)
    run_query(shop.admin_uri, "DROP DATABASE sales WITH (FORCE)", "CREATE DATABASE sales")
    shop.run_writes(CREATE_ORDERS)
    last_issued_id = shop.insert_orders(1000)
    if context.should_inject_fault:
        run_query(shop.admin_uri, "DROP DATABASE sales WITH (FORCE)")
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)


@define_case(timeout_seconds=120)
def check_rewritten_sequence_on_target_starts_no_server_while_writes_are_held(context):
    """Trigger: the target has restarted a sequence, and production keeps truncating another table. Control: no restart."""
    shop = start_shop(context, CREATE_ORDERS, "CREATE TABLE staging (id int)")
    restart = "ALTER SEQUENCE orders_id_seq RESTART" if context.should_inject_fault else "SELECT"
    run_query(shop.get_branch_uri("before"), restart)
    context.start_clients(shop.writes_uri, [lambda connection: connection.execute("TRUNCATE staging")], 0.02)
    move = start_thread(move_without_warning, shop)
    wait_for_writes_branch(shop, "before")
    names = set()
    while not move.done():
        names |= {branch["name"] for branch in shop.cluster.require_command("branch", "list", "shop")}
    move.result()
    assert_equal("temporary branches of the second pass", names - {"main", "before"}, set())
