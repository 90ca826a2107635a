"""No sequence value is issued twice when `writes` moves."""

import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.disasters import start_from_fixture
from reproductions.support.moves import (
    INSERT_IDENTITY_ORDERS,
    MOVE_WRITES,
    create_identity_orders,
    has_writes_move_begun,
)
from reproductions.support.sessions import Database
from reproductions.support.shop import (
    CREATE_ORDERS,
    Shop,
    get_target_time,
    move_without_warning,
    wait_for_writes_branch,
)
from reproductions.support.wire import open_wire_client

LAST_ISSUED_ID = 1000
SET_WRITES_BRANCH = ("endpoint", "set", "shop", "writes", "--branch")


@define_case(timeout_seconds=120)
def check_session_on_target_discards_cached_sequence_values(context):
    """Trigger: a session on the target has cached values of a CACHE 20 sequence before the move. Control: CACHE 1."""
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, f"ALTER SEQUENCE orders_id_seq CACHE {20 if context.should_inject_fault else 1}")
    shop.cluster.require_command("branch", "create", "shop/earlier")
    last_issued_id = shop.insert_orders(100)
    connection = context.open_connection(shop.get_branch_uri_with_database_password("earlier"))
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
    connection = context.open_connection(shop.get_branch_uri_with_database_password("earlier"))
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
def check_move_does_not_wait_for_locked_sequence(context):
    """Trigger: a swap while a prepared transaction has locked the sequence of the connection's last nextval."""
    flags = ("--set=max_prepared_transactions=5",)
    database = Database(context, "CREATE TABLE staging (id serial)", database_flags=flags)
    client = open_wire_client(context, database.writes_uri, timeout_seconds=30)
    client.require_query("INSERT INTO staging DEFAULT VALUES", "BEGIN", "TRUNCATE staging RESTART IDENTITY")
    client.require_query("PREPARE TRANSACTION 'reload'")
    database.require_swap("--timeout", "30s")
    assert_equal("responses", client.run_query("COMMIT PREPARED 'reload'"), ["C:COMMIT PREPARED", "Z:I"])


def take_values(name, value_count):
    return f"SELECT max(nextval('{name}')) FROM generate_series(1, {value_count})"


def start_shop(context, *statements):
    """Return a shop whose branch `before` starts after statements."""
    shop = Shop(context)
    shop.run_writes(*statements)
    shop.cluster.require_command("branch", "create", "shop/before")
    return shop


def get_next_values(shop, names):
    return {name: shop.run_writes(f"SELECT nextval('{name}')")[0][0] for name in names}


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
def check_sequence_continues_after_drop_of_replacement_database(context):
    """Trigger: a copy takes the name of a database, issues IDs and is dropped. Control: the copy is not dropped."""
    shop = start_shop(context, CREATE_ORDERS)
    run_query(shop.admin_uri, "ALTER DATABASE sales RENAME TO sales_old", "CREATE DATABASE sales TEMPLATE sales_old")
    last_issued_id = shop.insert_orders(1000)
    if context.should_inject_fault:
        run_query(shop.admin_uri, "DROP DATABASE sales WITH (FORCE)")
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)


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


def assert_no_repeated_id(uri, last_committed_id):
    first_id = run_query(uri, INSERT_IDENTITY_ORDERS)[0][0]
    detail = f"{first_id=} on the new branch, {last_committed_id=} on the previous branch"
    assert_true(first_id > last_committed_id, f"the sequence repeats committed values: {detail}")
    return detail


@define_case(timeout_seconds=90)
def check_nextval_without_xid_after_writes_move(context):
    """A transaction without an XID outlasts the move, calls nextval and commits. Control: it commits first."""
    cluster, uri = create_identity_orders(context)
    connection = context.open_connection(uri)
    run_statement(connection, "SELECT nextval('orders_id_seq') FROM generate_series(1, 40)")
    run_statement(connection, "BEGIN")
    run_statement(connection, "SELECT 1")

    def commit_values():
        rows = try_statement(connection, "SELECT nextval('orders_id_seq') FROM generate_series(1, 5)")
        return {row[0] for row in rows} if try_statement(connection, "COMMIT") == "COMMIT" else set()

    committed_values = set() if context.should_inject_fault else commit_values()
    cluster.require_command(*MOVE_WRITES)
    if context.should_inject_fault:
        committed_values = commit_values()
    new_values = {row[0] for row in run_query(uri, "SELECT nextval('orders_id_seq') FROM generate_series(1, 5)")}
    assert_equal("values that two committed transactions got", sorted(committed_values & new_values), [])
    return f"{committed_values=} {new_values=}"


@define_case(timeout_seconds=90)
def check_sequence_restart_commits_during_writes_move(context):
    """TRUNCATE ... RESTART IDENTITY is open when the move starts, and commits within its 5 s.

    Control: it commits before the move starts.
    """
    cluster, uri = create_identity_orders(context)
    last_committed_id = run_query(uri, INSERT_IDENTITY_ORDERS)[0][1]
    connection = context.open_connection(uri)
    run_statement(connection, "BEGIN")
    run_statement(connection, "TRUNCATE orders RESTART IDENTITY")
    if not context.should_inject_fault:
        run_statement(connection, "COMMIT")
    move = start_thread(cluster.run_command, *MOVE_WRITES)
    wait_until(lambda: move.done() or has_writes_move_begun(cluster, "restored"), 30, 0.05)
    try_statement(connection, "COMMIT")
    require_equal("exit code of the move", move.result().exit_code, 0)
    return assert_no_repeated_id(uri, last_committed_id)


@define_case(timeout_seconds=90)
def check_sequence_rewritten_and_then_dropped(context):
    """After the fork, ALTER COLUMN TYPE gives the sequence a new file, and later the table is dropped.

    Control: no ALTER.
    """
    cluster, uri = create_identity_orders(context)
    if context.should_inject_fault:
        run_query(uri, "ALTER TABLE orders ALTER id TYPE bigint")
    last_committed_id = run_query(uri, INSERT_IDENTITY_ORDERS)[0][1]
    run_query(uri, "DROP TABLE orders")
    cluster.require_command(*MOVE_WRITES)
    return assert_no_repeated_id(uri, last_committed_id)


@define_case(timeout_seconds=120)
def check_sequence_after_second_restore(context):
    """The first restore's target precedes the table's creation, and a second restore corrects the target.

    Control: only the second restore.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    uri = cluster.get_uri("shop", "writes")
    cluster.require_command("branch", "create", "shop/early")
    run_query(
        uri,
        "CREATE TABLE orders (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, note text)",
        INSERT_IDENTITY_ORDERS,
    )
    cluster.require_command("branch", "create", "shop/restored")
    last_committed_id = run_query(uri, INSERT_IDENTITY_ORDERS)[0][1]
    if context.should_inject_fault:
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "early")
    cluster.require_command(*MOVE_WRITES)
    return assert_no_repeated_id(uri, last_committed_id)


@define_case(timeout_seconds=170)
def check_writes_move_after_two_phase_drop(context):
    """The mistaken DROP TABLE was committed with COMMIT PREPARED. Control: an ordinary COMMIT."""
    cluster, uri = create_identity_orders(context)
    last_committed_id = run_query(uri, INSERT_IDENTITY_ORDERS)[0][1]
    endings = ["PREPARE TRANSACTION 'drop'", "COMMIT PREPARED 'drop'"] if context.should_inject_fault else ["COMMIT"]
    run_query(uri, "BEGIN", "DROP TABLE orders", *endings)
    result = cluster.run_command(*MOVE_WRITES)
    assert_true(result.exit_code == 0, f"`writes` did not move: {result}")
    return assert_no_repeated_id(uri, last_committed_id)


@define_case(timeout_seconds=90)
def check_sequence_continues_after_restore_before_setval(context):
    """Trigger: another transaction commits between a backward `setval` and its commit, as under any live traffic.

    The runbook's `restore --before-xid` of the listed SETVAL entry is followed by ending B. Control: no other commit.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS, "CREATE TABLE events (id int)")
    last_issued_id = shop.insert_orders(1000)
    shop.run_writes("DELETE FROM orders WHERE id <= 10")
    mistake = context.open_connection(shop.writes_uri)
    run_statement(mistake, "BEGIN")
    run_statement(mistake, "DELETE FROM orders")
    run_statement(mistake, "SELECT setval('orders_id_seq', 1, false)")
    if context.should_inject_fault:
        shop.run_writes("INSERT INTO events VALUES (1)")
    run_statement(mistake, "COMMIT")
    xid = shop.find_oldest_xid("orders_id_seq", "SETVAL")
    require_condition(xid, "history lists no SETVAL")
    shop.restore_reads("before", "--before-xid", xid)
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)


@define_case(timeout_seconds=90)
def check_sequence_continues_after_rewrite_and_drop(context):
    """Trigger: a migration widens the ID column (which gives its sequence a new file) before the table is dropped.

    The restore goes to before the migration. Control: the migration adds a column instead.
    """
    shop = Shop(context)
    shop.run_writes("CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, total int)")
    shop.insert_orders(100)
    migration = "ALTER COLUMN id TYPE bigint" if context.should_inject_fault else "ADD COLUMN note text"
    shop.run_writes(f"ALTER TABLE orders {migration}")
    last_issued_id = shop.insert_orders(1000)
    shop.run_writes("DROP TABLE orders")
    shop.restore_reads("before", "--before-xid", shop.find_oldest_xid("orders", "ALTER TABLE", "DROP TABLE"))
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)


@define_case(timeout_seconds=90)
def check_sequence_continues_when_database_refuses_connections(context):
    """Trigger: `ALTER DATABASE ... ALLOW_CONNECTIONS false` after a bad update, to keep clients off the damaged data.

    Control: the database keeps accepting connections.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(2000)
    shop.run_writes("UPDATE orders SET total = 0")
    last_issued_id = shop.insert_orders(1000)
    if context.should_inject_fault:
        run_query(shop.admin_uri, "ALTER DATABASE sales ALLOW_CONNECTIONS false")
    shop.restore_reads("before", "--before-xid", shop.find_oldest_xid("orders", "UPDATE"))
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)


@define_case(timeout_seconds=90)
def check_sequence_continues_when_truncate_commits_during_move(context):
    """Trigger: an open `TRUNCATE ... RESTART IDENTITY` commits within the 5 s that a move gives open transactions.

    Control: it commits before the command.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(2000)
    shop.run_writes("UPDATE orders SET total = 0")
    last_issued_id = shop.insert_orders(1000)
    shop.restore_reads("before", "--before-xid", shop.find_oldest_xid("orders", "UPDATE"))
    mistake = context.open_connection(shop.writes_uri)
    run_statement(mistake, "BEGIN; TRUNCATE orders RESTART IDENTITY")
    if not context.should_inject_fault:
        run_statement(mistake, "COMMIT")
    move = start_thread(shop.move_writes, "before")
    if context.should_inject_fault:
        wait_for_writes_branch(shop, "before")
        time.sleep(0.5)
        require_equal("COMMIT", run_statement(mistake, "COMMIT"), "COMMIT")
    return shop.assert_next_id_is_new(move.result(60), last_issued_id)


@define_case(timeout_seconds=90)
def check_sequence_continues_after_two_moves(context):
    """Trigger: `writes` first moves to a restore that is older than the table, and then to a later restore of `main`.

    Control: it moves to the later restore directly.
    """
    shop = Shop(context)
    early_time = get_target_time()
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(2000)
    shop.run_writes("UPDATE orders SET total = 0")
    last_issued_id = shop.insert_orders(1000)
    xid = shop.find_oldest_xid("orders", "UPDATE")
    if context.should_inject_fault:
        shop.restore_reads("too-early", "--at", early_time, "--route", "writes")
    shop.restore_reads("before", "--before-xid", xid, source="shop/main")
    return shop.assert_next_id_is_new(shop.move_writes("before"), last_issued_id)


@define_case(timeout_seconds=120)
def check_sequence_continues_after_setval_races_nextval(context):
    """Trigger: each of 20 sequences is set back while another session takes values from it.

    Control: each is set back after that session has finished.
    """
    shop = Shop(context)
    names = [f"ids_{index}" for index in range(20)]
    shop.run_writes("CREATE TABLE issued (name text, id bigint)", *(f"CREATE SEQUENCE {name}" for name in names))
    shop.restore_reads("before", "--at", get_target_time())
    mistake, writer = (context.open_connection(shop.writes_uri) for _ in range(2))
    for name in names:
        statement = f"INSERT INTO issued SELECT '{name}', max(nextval('{name}')) FROM generate_series(1, 300000)"
        insertion = start_thread(run_statement, writer, statement)
        if not context.should_inject_fault:
            insertion.result(30)
        while run_statement(mistake, f"SELECT last_value FROM {name}")[0][0] < 170000:
            require_condition(not insertion.done() or insertion.result(), "the insertion failed")
        run_statement(mistake, f"SELECT setval('{name}', 1)")
        insertion.result(30)
    last_issued_ids = dict(shop.run_writes("TABLE issued"))
    require_equal("exit code of endpoint set", shop.move_writes("before").exit_code, 0)
    next_ids = {name: shop.run_writes(f"SELECT nextval('{name}')")[0][0] for name in names}
    repeated = {
        name: (next_ids[name], last_issued_ids[name]) for name in names if next_ids[name] <= last_issued_ids[name]
    }
    assert_equal("sequences with (next ID, last issued ID) out of order", repeated, {})


@define_case(timeout_seconds=170)
def check_sequence_continues_after_two_phase_drop(context):
    """Trigger: the table is dropped by a two-phase transaction, which is committed. The restore precedes its PREPARE.

    If ending B fails, it is repeated with `--force`, which must then warn. Control: a one-phase transaction.
    """
    shop = Shop(context)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(100)
    target_time = get_target_time()
    last_issued_id = shop.insert_orders(1000)
    if context.should_inject_fault:
        shop.run_writes("BEGIN; DROP TABLE orders; PREPARE TRANSACTION 'migration'", "COMMIT PREPARED 'migration'")
    else:
        shop.run_writes("DROP TABLE orders")
    shop.restore_reads("before", "--at", target_time)
    move_result = shop.move_writes("before")
    if move_result.exit_code == 0:
        return shop.assert_next_id_is_new(move_result, last_issued_id)
    try:
        return shop.assert_next_id_is_new(shop.move_writes("before", "--force"), last_issued_id)
    except AssertionError as error:
        raise AssertionError(f"without --force: {move_result}; with --force: {error}") from None


def assert_main_issues_new_id(shop, last_issued_id):
    require_equal("exit_code of the move to main", shop.move_writes("main").exit_code, 0)
    [(next_id,)] = shop.run_writes("SELECT nextval('orders_id_seq')")
    assert_true(next_id > last_issued_id, f"main issued next_id={next_id}, and has rows up to id={last_issued_id}")


@define_case(timeout_seconds=120)
def check_cyclic_sequence_ignores_dropped_sequence_with_its_name(context):
    """Trigger: a table from after the fork is created again on the restored branch, and is dropped there. Its CYCLE
    sequence never wraps. Then writes returns to main. Control: the table is not dropped.
    """
    shop = Shop(context)
    migration = (CREATE_ORDERS, "ALTER SEQUENCE orders_id_seq CYCLE")
    shop.cluster.require_command("branch", "create", "shop/earlier")
    shop.run_writes(*migration)
    last_issued_id = shop.insert_orders(1000)
    require_equal("exit_code of the first move", shop.move_writes("earlier").exit_code, 0)
    shop.run_writes(*migration)
    shop.insert_orders(5)
    if context.should_inject_fault:
        shop.run_writes("DROP TABLE orders")
    assert_main_issues_new_id(shop, last_issued_id)


@define_case(timeout_seconds=120)
def check_cyclic_sequence_ignores_lower_limit_of_source(context):
    """Trigger: main raises a CYCLE sequence's MAXVALUE and passes the previous one. writes moves to a branch from before
    that, and returns without having taken a value. Control: NO CYCLE.
    """
    shop = Shop(context)
    cycle = "CYCLE" if context.should_inject_fault else "NO CYCLE"
    shop.run_writes(CREATE_ORDERS, f"ALTER SEQUENCE orders_id_seq MAXVALUE 500 {cycle}")
    shop.cluster.require_command("branch", "create", "shop/earlier")
    shop.run_writes("ALTER SEQUENCE orders_id_seq NO MAXVALUE")
    last_issued_id = shop.insert_orders(1000)
    require_equal("exit_code of the first move", shop.move_writes("earlier").exit_code, 0)
    assert_main_issues_new_id(shop, last_issued_id)


def assert_ids_are_new(cluster, tables):
    """Each of tables is a PostgreSQL database and a table."""
    for database, table in tables:
        uri = make_conninfo(cluster.get_uri("shop", "writes"), dbname=database)
        [(next_id,)] = run_query(uri, f"INSERT INTO {table} DEFAULT VALUES RETURNING id")
        assert_true(next_id > LAST_ISSUED_ID, f"{table=} received {next_id=} after {LAST_ISSUED_ID=}")


@define_case(timeout_seconds=180)
def check_sequence_continues_after_old_release_restarted_it_twice_in_one_transaction(context):
    """A move of `writes` without --force either issues no ID again, or fails and leaves the endpoint where it was.
    With --force it then moves, and gives the reason.

    Trigger: one transaction of the old release restarted a sequence, used it, and restarted it again.
    Control: this release does that, after the target.
    """
    cluster = start_from_fixture(context)
    target, table = ("earlier", "restarted") if context.should_inject_fault else ("later", "recent")
    if not context.should_inject_fault:
        restart = "ALTER SEQUENCE recent_id_seq RESTART"
        insert = f"INSERT INTO recent SELECT FROM generate_series(1, {LAST_ISSUED_ID})"
        run_query(cluster.get_uri("shop"), "CREATE TABLE recent (id serial)")
        cluster.require_command("branch", "create", "shop/later")
        run_query(cluster.get_uri("shop"), "BEGIN", restart, insert, restart, "COMMIT")
    move = cluster.run_command(*SET_WRITES_BRANCH, target)
    if context.should_inject_fault and move.exit_code != 0:
        assert_true("before the upgrade" in str(move.error) and "--force" in str(move.error), f"endpoint set: {move}")
        assert_equal("branch of writes", cluster.require_command("branch", "show", "shop")["name"], "main")
        # A target with all of the old release's commits needs no --force.
        move = cluster.run_command("restore", "shop", "--at", "now", "--route", "writes")
        assert_true(move.exit_code == 0, f"restore: {move}")
        warning = cluster.require_command(*SET_WRITES_BRANCH, target, "--force")["left_behind"].get("warning")
        assert_true("before the upgrade" in str(warning), f"{warning=}")
        assert_equal("branch of writes", cluster.require_command("branch", "show", "shop")["name"], target)
        # The old history does not affect a move to a later commit.
        run_query(cluster.get_uri("shop"), f"INSERT INTO {table} DEFAULT VALUES")
        move = cluster.run_command("restore", "shop", "--at", "now", "--route", "writes")
        return assert_true(move.exit_code == 0, f"restore: {move}")
    assert_true(move.exit_code == 0, f"endpoint set: {move}")
    assert_ids_are_new(cluster, [("postgres", table)])


@define_case(timeout_seconds=180)
def check_sequence_continues_after_commit_of_transaction_that_old_release_prepared(context):
    """The old release prepared a transaction that restarted a sequence, used it, and restarted it again. This one commits it.

    Trigger: the target of `writes` lacks that transaction, and no other of the old release. Control: it has the commit.
    """
    cluster = start_from_fixture(context, "prepared-transaction")
    run_query(cluster.get_uri("shop"), "COMMIT PREPARED 'old'")
    if context.should_inject_fault:
        move = cluster.run_command(*SET_WRITES_BRANCH, "earlier")
        if move.exit_code == 0:
            return assert_ids_are_new(cluster, [("postgres", "restarted")])
        assert_true("before the upgrade" in str(move.error) and "--force" in str(move.error), f"endpoint set: {move}")
        assert_equal("branch of writes", cluster.require_command("branch", "show", "shop")["name"], "main")
    move = cluster.run_command("restore", "shop", "--at", "now", "--route", "writes")
    assert_true(move.exit_code == 0, f"restore: {move}")


def create_branch_with_same_next_oid(database):
    """Return the URI of shop/restored. Each new server continues at the end of the last logged range of OIDs."""
    database.cluster.require_command("branch", "create", "shop/restored")
    database.require_swap()
    return database.cluster.get_uri("shop/restored")


@define_case(timeout_seconds=90)
def check_writes_move_keeps_unrelated_sequence(context):
    """Trigger: production is swapped after the fork, so two unrelated new sequences get one OID. Then writes moves.

    Control: no swap, so the OIDs differ.
    """
    database = Database(context, "CREATE TABLE orders (id int)", cluster_flags=FAST_STORAGE_FLAGS)
    restored_uri = create_branch_with_same_next_oid(database)
    run_query(database.writes_uri, "CREATE SEQUENCE event_id START 5000000000", "SELECT nextval('event_id')")
    run_query(restored_uri, "CREATE SEQUENCE refund_id AS integer")
    database.cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "restored")
    assert_equal("first value of refund_id", try_query(database.writes_uri, "SELECT nextval('refund_id')"), [(1,)])


@define_case(timeout_seconds=90)
def check_every_removed_sequence_file_keeps_its_position(context):
    """Trigger: each sequence loses its file in another way, after it has issued 100 values. Control: none does."""
    removals = {
        "twice": [
            "BEGIN; ALTER SEQUENCE twice RESTART",
            take_values("twice", 300),
            "ALTER SEQUENCE twice RESTART; COMMIT",
        ],
        "not_logged": ["DROP SEQUENCE not_logged"],
        "descending": ["ALTER SEQUENCE descending RESTART"],
        "reversed": ["ALTER SEQUENCE reversed INCREMENT -1", take_values("reversed", 50)],
        "recreated": [
            "DROP SEQUENCE recreated; CREATE SEQUENCE recreated",
            take_values("recreated", 300),
            "DROP SEQUENCE recreated",
        ],
        "old.replaced": [
            "DROP SCHEMA old CASCADE; CREATE SCHEMA old; CREATE SEQUENCE old.replaced START 300",
            take_values("old.replaced", 1),
            "DROP SCHEMA old CASCADE",
        ],
    }
    shop = start_shop(
        context,
        "CREATE SEQUENCE twice; CREATE UNLOGGED SEQUENCE not_logged; CREATE SEQUENCE descending INCREMENT -1",
        "CREATE SEQUENCE reversed; CREATE SEQUENCE recreated; CREATE SCHEMA old; CREATE SEQUENCE old.replaced",
    )
    expected = dict.fromkeys(removals, 101) | {"descending": -101}
    for name, statements in removals.items():
        shop.run_writes(take_values(name, 100), *(statements if context.should_inject_fault else []))
    if context.should_inject_fault:
        expected |= {"twice": 301, "recreated": 301, "old.replaced": 301}
    move_without_warning(shop)
    assert_equal("next values", get_next_values(shop, removals), expected)


@define_case(timeout_seconds=90)
def check_sequence_continues_after_restart_and_drop_database(context):
    """Trigger: a sequence is restarted and used, and its database is dropped. Control: the database stays."""
    shop = start_shop(context, "CREATE SEQUENCE ids")
    shop.run_writes(take_values("ids", 100), "ALTER SEQUENCE ids RESTART", take_values("ids", 300))
    if context.should_inject_fault:
        run_query(shop.admin_uri, "DROP DATABASE sales (FORCE)")
    move_without_warning(shop)
    next_value = get_next_values(shop, ["ids"])["ids"]
    assert_true(300 < next_value <= 333, f"{next_value=} after 300 values")


@define_case(timeout_seconds=90)
def check_sequence_ignores_restart_before_the_fork(context):
    """Trigger: a sequence is deliberately set back before the fork. Control: it is not."""
    resets = [
        "SELECT setval('ids', 1000000)",
        "ALTER SEQUENCE ids RESTART",
        "SELECT setval('ids', 900), setval('ids', 1, false)",
    ]
    shop = start_shop(context, "CREATE SEQUENCE ids", *(resets if context.should_inject_fault else []))
    shop.run_writes(take_values("ids", 100))
    move_without_warning(shop)
    assert_equal("next values", get_next_values(shop, ["ids"]), {"ids": 101})


@define_case(timeout_seconds=90)
def check_cyclic_sequence_continues_after_it_has_cycled(context):
    """Trigger: CYCLE sequences pass their limits after the fork, and again before `writes` returns. Control: none does."""
    definitions = {"short_lap": "START 950", "long_lap": "START 400", "descending": "START 50 INCREMENT -1"}
    shop = start_shop(
        context,
        *(f"CREATE SEQUENCE {name} MINVALUE 1 MAXVALUE 1000 CYCLE {options}" for name, options in definitions.items()),
    )
    for branch in ("before", "main"):
        expected = {}
        for name, value_count in zip(definitions, (100, 800, 100), strict=True):
            values = shop.run_writes(
                f"SELECT nextval('{name}') FROM generate_series(1, {value_count if context.should_inject_fault else 10})"
            )
            expected[name] = (values[-1][0] + (-2 if name == "descending" else 0)) % 1000 + 1
        move_without_warning(shop, branch)
        assert_equal(f"next values on {branch}", get_next_values(shop, definitions), expected)


@define_case(timeout_seconds=120)
def check_unlogged_sequence_continues_while_another_is_locked(context):
    """Trigger: an open transaction locks a sequence, so that a temporary branch answers first. Control: no lock."""
    shop = start_shop(context, "CREATE UNLOGGED SEQUENCE ids; CREATE SEQUENCE locked")
    shop.run_writes(take_values("ids", 100))
    if context.should_inject_fault:
        run_statement(context.open_connection(shop.writes_uri), "BEGIN; DROP SEQUENCE locked")
    move_without_warning(shop)
    assert_equal("next values", get_next_values(shop, ["ids"]), {"ids": 101})


@define_case(timeout_seconds=120)
def check_unknown_sequence_position_needs_force(context):
    """Trigger: a dropped database had an unlogged sequence, whose position no log has. Control: a logged sequence."""
    persistence = "UNLOGGED" if context.should_inject_fault else ""
    shop = start_shop(context, f"CREATE {persistence} SEQUENCE lost; CREATE SEQUENCE ids")
    shop.run_writes(take_values("lost", 100), take_values("ids", 100))
    run_query(shop.admin_uri, "DROP DATABASE sales (FORCE)")
    result = shop.move_writes("before")
    if context.should_inject_fault:
        assert_true(result.exit_code == 1 and "unlogged" in str(result), f"without --force: {result}")
        result = shop.move_writes("before", "--force")
        assert_true("unlogged" in (result.value["left_behind"].get("warning") or ""), f"with --force: {result}")
    assert_equal("exit code", result.exit_code, 0)
    assert_true(get_next_values(shop, ["ids"])["ids"] > 100, "the logged sequence repeats a value")


@define_case(timeout_seconds=90)
def check_setval_keeps_its_session_semantics(context):
    """Trigger: `setval` on a sequence that is not temporary. Control: PostgreSQL's own function, on a temporary one."""
    connection = context.open_connection(context.start_cluster().create_database("shop"))
    run_statement(
        connection, f"CREATE {'' if context.should_inject_fault else 'TEMP'} SEQUENCE ids CACHE 10 MAXVALUE 1000"
    )
    for query, expected in (
        ("setval('ids', 20, false)", 20),
        ("currval('ids')", "55000"),
        ("setval('ids', 30)", 30),
        ("currval('ids')", 30),
        ("lastval()", "55000"),
        ("nextval('ids')", 31),
        ("setval('ids', 5, false)", 5),
        ("currval('ids')", 31),
        ("nextval('ids')", 5),
        ("setval('ids', 100)", 100),
        ("lastval()", 100),
        ("setval('ids', 1001)", "22003"),
        ("nextval('ids')", 101),
        ("setval('pg_class', 1)", "42809"),
    ):
        result = try_statement(connection, f"SELECT {query}")
        assert_equal(query, result.sqlstate if isinstance(result, QueryFailure) else result[0][0], expected)


@define_case(timeout_seconds=150)
def check_ids_continue_after_restore_of_deleted_production_branch(context):
    """A migration is undone and repeated, and then the first attempt is restored.

    Trigger: the branch of the first attempt was deleted, and its name reused. Control: it exists.
    """
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    cluster = shop.cluster
    cluster.require_command("restore", "shop", "--at=now", "--name=first", "--route=reads,writes")
    early_time = get_target_time()
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(100)
    target_time = get_target_time()
    last_id = shop.insert_orders(1000)
    cluster.require_command("restore", "shop", "--at", early_time, "--name=second", "--route=reads,writes")
    shop.run_writes(CREATE_ORDERS)
    if context.should_inject_fault:
        cluster.require_command("branch", "delete", "shop/first")
        cluster.require_command("branch", "create", "shop/first")
    cluster.require_command("restore", "shop", "--at", target_time, "--route=reads,writes")
    next_id = shop.insert_orders(1)
    assert_true(next_id > last_id, f"{next_id=} {last_id=}")
