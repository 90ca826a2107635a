"""Sequences across moves of `writes`, copied databases, and a slot that reserves WAL through the replication protocol."""

import time

from .harness import assert_equal, assert_true, define_case, require_equal, run_query, run_statement, try_query
from .incidents_support import CREATE_ORDERS, Shop
from .operators_support import create_shared_directory, run_program


@define_case(timeout_seconds=120)
def check_session_on_target_discards_cached_sequence_values(context):
    """Trigger: a session on the target has cached values of a CACHE 20 sequence before the move. Control: CACHE 1."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, f"ALTER SEQUENCE orders_id_seq CACHE {20 if context.should_inject_fault else 1}")
    shop.cluster.require_command("branch", "create", "shop/earlier")
    last_issued_id = shop.insert_orders(100)
    connection = context.open_connection(shop.get_branch_uri("earlier"))
    run_statement(connection, "BEGIN; INSERT INTO orders DEFAULT VALUES; ROLLBACK")
    require_equal("exit_code of the move", shop.move_writes("earlier").exit_code, 0)
    [(next_id,)] = run_statement(connection, "INSERT INTO orders DEFAULT VALUES RETURNING id")
    assert_true(next_id > last_issued_id, f"after the move, next_id={next_id} but last_issued_id={last_issued_id}")


@define_case(timeout_seconds=120)
def check_session_on_target_discards_cache_of_sequence_that_is_not_behind(context):
    """Trigger: both branches have reserved the same 20 values, so the move advances nothing. Control: CACHE 1."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, f"ALTER SEQUENCE orders_id_seq CACHE {20 if context.should_inject_fault else 1}")
    shop.cluster.require_command("branch", "create", "shop/earlier")
    last_issued_id = shop.insert_orders(10)
    connection = context.open_connection(shop.get_branch_uri("earlier"))
    run_statement(connection, "BEGIN; INSERT INTO orders DEFAULT VALUES; ROLLBACK")
    require_equal("exit_code of the move", shop.move_writes("earlier").exit_code, 0)
    assert_equal("currval", run_statement(connection, "SELECT currval('orders_id_seq')"), [(1,)])
    [(next_id,)] = run_statement(connection, "INSERT INTO orders DEFAULT VALUES RETURNING id")
    assert_true(next_id > last_issued_id, f"after the move, next_id={next_id} but last_issued_id={last_issued_id}")


@define_case(timeout_seconds=180)
def check_recreated_sequences_continue_after_any_change_of_name(context):
    """Trigger: production creates sequences again after the fork, and each loses its name in another way. Control: they
    keep their names.
    """
    shop = Shop(context)
    renames = {
        ("sales", "own_name"): ["ALTER SEQUENCE own_name.ids RENAME TO old_ids"],
        ("sales", "schema_name"): ["ALTER SCHEMA schema_name RENAME TO old_schema"],
        ("sales", "dropped"): ["ALTER SEQUENCE dropped.ids RENAME TO old_ids; DROP SCHEMA dropped CASCADE"],
        ("renamed", "items"): ["ALTER DATABASE renamed RENAME TO old_renamed"],
        ("removed", "items"): ["ALTER DATABASE removed RENAME TO old_removed", "DROP DATABASE old_removed"],
    }

    def create_sequences():
        for database, schema in renames:
            if database != "sales":
                shop.run_writes(f"DROP DATABASE IF EXISTS {database}", f"CREATE DATABASE {database}")
            statements = f"DROP SCHEMA IF EXISTS {schema} CASCADE; CREATE SCHEMA {schema}; CREATE SEQUENCE {schema}.ids"
            run_query(shop.get_branch_uri("main", database), statements)

    def take_values(branch, count):
        query = "SELECT max(nextval('{}.ids')) FROM generate_series(1, {})"
        return {
            (database, schema): run_query(shop.get_branch_uri(branch, database), query.format(schema, count))[0][0]
            for database, schema in renames
        }

    create_sequences()
    # The next server's OIDs are all newer than the fork.
    shop.cluster.require_command("branch", "create", "shop/earlier")
    shop.cluster.require_command("swap", "shop")
    create_sequences()
    take_values("main", 1000)
    if context.should_inject_fault:
        for statements in renames.values():
            shop.run_writes(*statements)
    require_equal("exit_code of the move", shop.move_writes("earlier").exit_code, 0)
    next_values = take_values("earlier", 1)
    assert_equal(
        "values that were issued again", {key: value for key, value in next_values.items() if value <= 1000}, {}
    )


@define_case(timeout_seconds=120)
def check_recreated_sequence_continues_after_drop_database(context):
    """Trigger: production drops the database, and the target has created the table again. Control: it has not."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.cluster.require_command("branch", "create", "shop/earlier")
    last_issued_id = shop.insert_orders(1000)
    run_query(shop.admin_uri, "DROP DATABASE sales WITH (FORCE)")
    if context.should_inject_fault:
        run_query(shop.get_branch_uri("earlier"), "DROP TABLE orders", CREATE_ORDERS)
    return shop.assert_next_id_is_new(shop.move_writes("earlier"), last_issued_id)


@define_case(timeout_seconds=120)
def check_recreated_sequence_continues_after_change_of_schema(context):
    """Trigger: production creates a table again after the fork, and later moves it to another schema. Control: drops it."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE SCHEMA archive")
    shop.cluster.require_command("branch", "create", "shop/earlier")
    shop.run_writes("DROP TABLE orders", CREATE_ORDERS)
    last_issued_id = shop.insert_orders(1000)
    shop.run_writes("ALTER TABLE orders SET SCHEMA archive" if context.should_inject_fault else "DROP TABLE orders")
    return shop.assert_next_id_is_new(shop.move_writes("earlier"), last_issued_id)


@define_case(timeout_seconds=120)
def check_recreated_sequence_continues_after_drop_with_quoted_identifiers(context):
    """Trigger: the session that drops a table from after the fork has quote_all_identifiers=on. Control: off."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.cluster.require_command("branch", "create", "shop/earlier")
    shop.run_writes("DROP TABLE orders", CREATE_ORDERS)
    last_issued_id = shop.insert_orders(1000)
    shop.run_writes(f"SET quote_all_identifiers = {context.should_inject_fault}", "DROP TABLE orders")
    return shop.assert_next_id_is_new(shop.move_writes("earlier"), last_issued_id)


@define_case(timeout_seconds=120)
def check_cyclic_sequence_does_not_move_back_when_writes_returns(context):
    """Trigger: a table from after the fork is created again on the restored branch, with a CYCLE sequence that never
    wraps. Then writes returns to main. Control: NO CYCLE.
    """
    shop = Shop(context)
    migration = (
        CREATE_ORDERS,
        f"ALTER SEQUENCE orders_id_seq {'CYCLE' if context.should_inject_fault else 'NO CYCLE'}",
    )
    shop.cluster.require_command("branch", "create", "shop/earlier")
    shop.run_writes(*migration)
    last_issued_id = shop.insert_orders(1000)
    require_equal("exit_code of the first move", shop.move_writes("earlier").exit_code, 0)
    shop.run_writes(*migration)
    shop.insert_orders(5)
    require_equal("exit_code of the second move", shop.move_writes("main").exit_code, 0)
    [(next_id,)] = shop.run_writes("SELECT nextval('orders_id_seq')")
    assert_true(next_id > last_issued_id, f"main issued next_id={next_id}, and has rows up to id={last_issued_id}")


@define_case(timeout_seconds=120)
def check_cyclic_sequence_keeps_values_from_parent_of_target(context):
    """Trigger: the target's parent, a test branch, has taken values of a CYCLE sequence. Control: NO CYCLE."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, f"ALTER SEQUENCE orders_id_seq {'' if context.should_inject_fault else 'NO'} CYCLE")
    shop.insert_orders(100)
    shop.cluster.require_command("branch", "create", "shop/repair")
    statement = "INSERT INTO orders (total) SELECT generate_series(1, 1000) RETURNING id"
    [last_issued_id] = max(run_query(shop.get_branch_uri("repair"), statement))
    shop.cluster.require_command("branch", "create", "shop/checked", "--from", "repair")
    require_equal("exit_code of the move", shop.move_writes("checked").exit_code, 0)
    [(next_id,)] = shop.run_writes("SELECT nextval('orders_id_seq')")
    assert_true(
        next_id > last_issued_id, f"the target issued next_id={next_id}, and has rows up to id={last_issued_id}"
    )


@define_case(timeout_seconds=120)
def check_copy_of_database_with_invalid_unlogged_index_can_be_copied_after_swap(context):
    """Trigger: CREATE INDEX CONCURRENTLY has failed on an unlogged table of the first template. Control: a logged table."""
    shop = Shop(context)
    shop.run_writes(f"CREATE {'UNLOGGED' if context.should_inject_fault else ''} TABLE items AS VALUES (1), (1)")
    result = try_query(shop.writes_uri, "CREATE UNIQUE INDEX CONCURRENTLY ON items (column1)")
    require_equal("SQLSTATE of CREATE INDEX", getattr(result, "sqlstate", result), "23505")
    run_query(shop.admin_uri, "CREATE DATABASE first_copy TEMPLATE sales")
    shop.cluster.require_command("swap", "shop")
    result = try_query(shop.admin_uri, "CREATE DATABASE second_copy TEMPLATE first_copy")
    assert_equal("copy of first_copy", result, "CREATE DATABASE")


@define_case(timeout_seconds=120)
def check_slot_from_replication_command_keeps_its_wal_with_a_short_retention(context):
    """Trigger: with a retention of 2 s, CREATE_REPLICATION_SLOT reserves WAL from a checkpoint outside the retention.

    Control: the retention is one hour.
    """
    shop = Shop(context, database_flags=("--retention", "2s" if context.should_inject_fault else "1h"))
    shop.run_writes(CREATE_ORDERS)
    for _ in range(4):
        shop.insert_orders(50000)
        time.sleep(2.5)
        shop.cluster.require_command("gc", "shop")
    uri = shop.cluster.get_uri("shop/main")
    command = "CREATE_REPLICATION_SLOT receiver PHYSICAL RESERVE_WAL"
    result = run_program("psql", "-X", f"{uri}{'&' if '?' in uri else '?'}replication=true", "-c", command)
    require_equal(f"exit code of psql with stderr={result.stderr!r}", result.returncode, 0)
    [(end_lsn,)] = run_query(uri, "SELECT pg_current_wal_lsn()::text")
    shop.cluster.require_command("swap", "shop")
    shop.insert_orders(1)
    flags = ("--slot=receiver", "--no-loop", "--no-sync", f"--endpos={end_lsn}")
    result = run_program("pg_receivewal", "-d", uri, "-D", create_shared_directory(context), *flags)
    assert_true(result.returncode == 0, f"pg_receivewal: {result.stderr}")
