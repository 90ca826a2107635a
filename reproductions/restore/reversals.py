"""`diff` and `revert`: their results, refusals and permissions, and jobs that are interrupted."""

import re

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.reversals import commit_mistake, read_json_lines, run_reversal, sum_rows
from reproductions.support.shop import CREATE_ORDERS, Shop
from reproductions.support.stock import STOCK_PORT, start_stock_server

COUNT_TOTALS = "SELECT total, count(*) FROM orders GROUP BY 1 ORDER BY 1"
ADD_FLAGS = ("--merge", "--add=public.orders.total")
# The reversal of order 1 waits on this server, and on no other, until the row of `gate` is deleted.
CREATE_GATE = """
    CREATE TABLE gate AS SELECT pg_postmaster_start_time() AS start_time;
    CREATE FUNCTION wait_for_gate() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        WHILE current_setting('session_replication_role') = 'replica'
            AND EXISTS (SELECT FROM public.gate WHERE start_time = pg_postmaster_start_time())
        LOOP PERFORM pg_sleep(0.05); END LOOP;
        RETURN true;
    END $$;
    ALTER TABLE orders ADD CHECK (id <> 1 OR wait_for_gate())"""
SHIFT_KEYS = "UPDATE orders SET id = 0 WHERE id = 1; UPDATE orders SET id = 1 WHERE id = 2"
CREATE_TABLES_WITHOUT_WAL = f"""
    CREATE UNLOGGED TABLE visits (id int);
    CREATE TABLE events (id int) PARTITION BY LIST (id); CREATE UNLOGGED TABLE new_events PARTITION OF events DEFAULT;
    CREATE EXTENSION postgres_fdw;
    CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{STOCK_PORT}');
    CREATE USER MAPPING FOR postgres SERVER remote OPTIONS (user 'postgres');
    CREATE FOREIGN TABLE remote_notes (id int) SERVER remote"""


def create_shop(context, row_count, *statements):
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(row_count)
    shop.run_writes("SELECT", *statements)
    return shop


def wait_for_blocked_reversal(shop):
    query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    require_condition(wait_until(lambda: shop.run_writes(query), 90), "no reversal has reached the gate")


def list_branches(shop):
    return [branch["name"] for branch in shop.cluster.require_command("branch", "list", "shop")]


def assert_refusal(shop, xid, text):
    result, _ = run_reversal(shop, [xid], "--apply", "--skip-conflicts")
    assert_true(result.exit_code == REFUSED_EXIT_CODE and text in result.error["message"], f"{text=}: {result}")


@define_case(timeout_seconds=240)
def check_reversal_acts_once_and_can_be_reverted(context):
    """Trigger: the mistake deletes duplicates without a key. Control: their values differ."""
    shop = create_shop(context, 3, f"CREATE TABLE notes AS VALUES (1), ({2 - context.should_inject_fault})")
    query = "SELECT orders::text FROM orders UNION ALL SELECT notes::text FROM notes ORDER BY 1"
    correct_rows = shop.run_writes(query)
    mistake = "UPDATE orders SET id = id - 1; DELETE FROM notes; COPY notes FROM PROGRAM 'seq 5 1004'"
    xid = commit_mistake(context, shop, mistake)
    damaged_rows, path = shop.run_writes(query), shop.cluster.directory / "diff.jsonl"
    result = shop.cluster.run_command("diff", "shop", "--xid", xid, "--limit=1")
    assert_equal("diff", sum_rows(result, "inserted", "updated", "deleted"), [1000, 3, 2])
    shop.cluster.require_command("diff", "shop", "--xid", xid, "--table=public.orders", "--output", path)
    failure = shop.cluster.run_command("diff", "shop", "--xid", xid, "--table=public.absent", "--output", path)
    assert_equal(f"exit code of {failure}", failure.exit_code, 2)
    ids = [(row["before"]["id"], row["after"]["id"]) for row in result.value["rows"] + read_json_lines(path)]
    assert_equal("changed IDs", ids, [("1", "0"), ("1", "0"), ("2", "1"), ("3", "2")])
    assert_equal("dry run", sum_rows(run_reversal(shop, [xid])[0], "clean", "conflict"), [1005, 0])
    assert_equal("rows after the dry run", shop.run_writes(query), damaged_rows)
    reversal_xids = []
    for expected_counts in [1005, 0], [0, 1005]:
        result, _ = run_reversal(shop, [xid], "--apply")
        assert_equal("counts", sum_rows(result, "clean", "already_reverted"), expected_counts)
        assert_equal("rows after the reversal", shop.run_writes(query), correct_rows)
        reversal_xids.append(result.value["xid"])
    [entry] = [entry for entry in shop.list_history() if entry["xid"] > xid]
    tables = {change["table"] for change in entry["changes"] if change["action"] == "REVERT"}
    assert_equal("history", ([entry["xid"], None], tables), (reversal_xids, {"public.orders", "public.notes"}))
    assert_equal("second reversal", sum_rows(run_reversal(shop, reversal_xids[:1], "--apply")[0], "clean"), [1005])
    assert_equal("rows after the second reversal", shop.run_writes(query), damaged_rows)
    assert_equal("first reversal again", sum_rows(run_reversal(shop, [xid])[0], "conflict"), [1005])
    assert_equal("branches", list_branches(shop), ["main"])


@define_case(timeout_seconds=400)
def check_inexact_reversals_are_refused(context):
    """Trigger: the mistake or a later statement does what no reversal can follow. Control: neither does."""
    shop = create_shop(context, 100, "CREATE TYPE mood AS ENUM ('a', 'b')")
    for text, setup, mistake, later_statement in [
        ("rewritten", "", "", "VACUUM FULL items"),
        ("columns have changed", "", "", "ALTER TABLE items ADD extra int DEFAULT 5"),
        ("type has changed", "", "", "ALTER TYPE mood RENAME VALUE 'b' TO 'c'"),
        ("logs no rows", "", "TRUNCATE items", ""),
        ("pg_largeobject", "", "SELECT lo_from_bytea(0, 'a')", ""),
        ("unlogged table", "ALTER TABLE items SET UNLOGGED", "", ""),
        ("GENERATED ALWAYS", "", "UPDATE items SET id = DEFAULT", ""),
    ]:
        shop.run_writes(
            "DROP TABLE IF EXISTS items; UPDATE orders SET total = 10",
            "CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY, mood mood DEFAULT 'a')",
            f"INSERT INTO items SELECT FROM generate_series(1, 100); {setup * context.should_inject_fault}",
        )
        statements = (
            f"UPDATE items SET mood = NULL; {mistake * context.should_inject_fault}; UPDATE orders SET total = 0"
        )
        xid = commit_mistake(context, shop, statements)
        if context.should_inject_fault:
            shop.run_writes(later_statement or "SELECT")
            assert_refusal(shop, xid, text)
            assert_equal(f"totals with {text=}", shop.run_writes(COUNT_TOTALS), [(0, 100)])
    result, _ = run_reversal(shop, [xid], "--apply", "--skip-table=public.items")
    assert_equal(f"totals after {result}", shop.run_writes(COUNT_TOTALS), [(10, 100)])
    assert_equal("moods in the skipped table", shop.run_writes("SELECT count(mood) FROM items"), [(0,)])


@define_case(timeout_seconds=240)
def check_rewritten_rows_are_not_deleted(context):
    """The reversal skips each table that a refusal names. Trigger: the mistake rewrites a table. Control: it only alters it."""
    shop = create_shop(context, 3, "CREATE TABLE notes AS SELECT generate_series(1, 100) AS id")
    default = "random()" if context.should_inject_fault else "0"
    mistake = f"UPDATE orders SET total = 0; SAVEPOINT step; ALTER TABLE notes ADD weight float8 DEFAULT {default}"
    xid, flags = commit_mistake(context, shop, mistake), []
    for _ in range(2 + context.should_inject_fault):
        result, _ = run_reversal(shop, [xid], "--apply", *flags)
        flags += [f"--skip-table={name}" for name in re.findall(r"--skip-table (\S+)", result.error.get("message", ""))]
    assert_equal("row count of notes", shop.run_writes("SELECT count(*) FROM notes"), [(100,)])
    assert_equal(f"totals after {result}", shop.run_writes(COUNT_TOTALS), [(10, 3)])


@define_case(timeout_seconds=180)
def check_reversal_reads_row_of_transaction_that_began_before_the_mistake(context):
    """Trigger: a row's insertion precedes the first mistake by far, and commits just before the second. Control: it commits at once."""
    shop = create_shop(context, 1)
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "BEGIN; " * context.should_inject_fault + "INSERT INTO orders VALUES (2, 20)")
    shop.run_writes("CREATE TABLE filler AS SELECT generate_series(1, 20000)")
    xids = [commit_mistake(context, shop, "UPDATE orders SET total = 0")]
    run_statement(connection, "COMMIT")
    xids.append(commit_mistake(context, shop, "UPDATE orders SET total = 1"))
    result, _ = run_reversal(shop, xids, "--apply")
    assert_equal(f"totals after {result}", shop.run_writes(COUNT_TOTALS), [(10, 1), (20, 1)])


@define_case(timeout_seconds=180)
def check_reversal_needs_restore_scope_and_runs_checks_as_owner(context):
    """Trigger: the owner's CHECK function tries to become a superuser. Control: it only records its role."""
    escape = "BEGIN RESET ROLE; EXCEPTION WHEN OTHERS THEN END;" * context.should_inject_fault
    shop = create_shop(
        context,
        1,
        "CREATE ROLE application; CREATE TABLE roles (name text); GRANT INSERT ON roles TO application",
        f"""CREATE FUNCTION record_role() RETURNS bool LANGUAGE plpgsql
            AS 'BEGIN {escape} INSERT INTO public.roles VALUES (current_user); RETURN true; END'""",
        "ALTER TABLE orders OWNER TO application, ADD CHECK (total = 0 OR record_role()) NOT VALID",
    )
    xid, path = commit_mistake(context, shop, "UPDATE orders SET total = 0"), shop.cluster.directory / "user.token"
    for scope, exit_code in ("read", REFUSED_EXIT_CODE), ("branches", REFUSED_EXIT_CODE), ("restore", 0):
        path.write_text(shop.cluster.require_command("token", "create", scope, "--scope", scope)["token"])
        for command in ["diff"], ["revert", "--apply"]:
            result = shop.cluster.run_command("--token-file", path, *command, "shop", "--xid", xid)
            assert_equal(f"exit code of {command} with {scope=}: {result}", result.exit_code, exit_code)
    assert_equal("roles of the check", shop.run_writes("TABLE roles"), [("application",)])
    forgery = "SELECT pg_logical_emit_message(true, 'branchline.revert.v1', '')"
    failure = try_query(shop.writes_uri, "SET ROLE application", forgery)
    assert_true("only a superuser" in str(failure), f"an ordinary role's marker gave {failure}")

    def has_audit_entry():
        entries = shop.cluster.require_command("audit", "--since=1h ago")
        return any(entry["path"].endswith("/revert") and entry["parameters"].get("xids") == [xid] for entry in entries)

    assert_true(wait_until(has_audit_entry, 30), "the audit log lacks the reversal")


@define_case(timeout_seconds=300)
def check_checks_run_with_search_path_of_their_owner(context):
    """Trigger: the owner's own setting names the schema of a check's helper. Control: the helper is in `public`."""
    schema = "rules" if context.should_inject_fault else "public"
    shop = create_shop(
        context,
        2,
        "CREATE ROLE application; CREATE SCHEMA rules AUTHORIZATION application",
        "ALTER ROLE application IN DATABASE sales SET search_path = rules" if schema == "rules" else "SELECT",
        f"CREATE FUNCTION {schema}.get_minimum() RETURNS int RETURN 0; SET search_path = {schema}, public",
        "CREATE FUNCTION public.is_valid(int8) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 >= get_minimum(); END'",
        "ALTER TABLE orders OWNER TO application, ADD CHECK (is_valid(total::int8))",
        # These match the reversal's own calls better than the built-in functions do.
        f"CREATE FUNCTION {schema}.unnest(text[]) RETURNS text RETURN '7'",
        f"CREATE FUNCTION {schema}.concat(orders.total%TYPE) RETURNS text RETURN '7'",
    )
    for statement in "UPDATE orders SET total = 0", "DROP TABLE orders", "TRUNCATE orders":
        xid = commit_mistake(context, shop, f"SET search_path = {schema}, public; {statement}")
        assert_equal(f"rows of {statement}", sum_rows(run_reversal(shop, [xid], "--apply")[0], "clean"), [2])
        assert_equal(f"totals after {statement}", shop.run_writes(COUNT_TOTALS), [(10, 2)])


@define_case(timeout_seconds=200)
def check_constraint_function_cannot_announce_pages(context):
    """An ordinary role's check announces an unrelated table and its index. Trigger: both are locked. Control: neither is."""
    shop = create_shop(
        context,
        2,
        "CREATE ROLE application; CREATE TABLE other (id int PRIMARY KEY)",
        """CREATE FUNCTION announce_pages() RETURNS bool
        RETURN set_config('branchline.prefetch_blocks', 'other'::regclass::oid || ' 0', false)
            || set_config('branchline.prefetch_keys', 'other_pkey'::regclass::oid || ' ', false) <> ''""",
        "ALTER TABLE orders OWNER TO application, ADD CHECK (announce_pages())",
    )
    xid = commit_mistake(context, shop, "UPDATE orders SET total = 0")
    if context.should_inject_fault:
        locker = context.open_connection(shop.writes_uri)
        run_statement(locker, "BEGIN; LOCK other; REINDEX INDEX other_pkey")
    reversal = start_thread(run_reversal, shop, [xid], "--apply")
    assert_true(wait_until(reversal.done, 90), "the reversal waits for an unrelated lock")
    assert_equal(f"totals after {reversal.result()}", shop.run_writes(COUNT_TOTALS), [(10, 2)])


@define_case(timeout_seconds=400)
def check_reversal_does_not_change_generated_values(context):
    """Trigger: a generated column's function resolves a name with the session's `search_path`. Control: it has its own."""
    set_path = "SET search_path = tenant, public"
    shop = create_shop(
        context,
        2,
        "CREATE SCHEMA tenant; CREATE FUNCTION tenant.get_rate() RETURNS int RETURN 2",
        "CREATE FUNCTION public.get_rate() RETURNS int RETURN 100",
        "CREATE FUNCTION scale_total(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 * get_rate(); END'",
        f"{set_path}; ALTER TABLE orders ADD scaled int GENERATED ALWAYS AS (scale_total(total)) STORED",
    )
    merge_flags = "--merge", "--keep=public.orders.id"
    for statement, flags, row_count in [
        ("UPDATE orders SET total = 0", (), 2),
        ("UPDATE orders SET total = 0", merge_flags, 2),
        ("TRUNCATE orders", (), 3),
        ("DROP TABLE orders", (), 3),
    ]:
        shop.run_writes("ALTER FUNCTION scale_total RESET ALL")
        xid = commit_mistake(context, shop, f"{set_path}; {statement}")
        if statement == "TRUNCATE orders":
            shop.run_writes(set_path, "INSERT INTO orders DEFAULT VALUES")
        if context.should_inject_fault:
            result, _ = run_reversal(shop, [xid], "--apply", *flags)
            is_refused = result.exit_code == REFUSED_EXIT_CODE and "generated column" in result.error["message"]
            assert_true(is_refused, f"{statement=} {flags=}: {result}")
        shop.run_writes(f"ALTER FUNCTION scale_total {set_path}")
        result, _ = run_reversal(shop, [xid], "--apply", *flags)
        assert_equal(
            f"rows after {result}", shop.run_writes("SELECT total, scaled FROM orders"), [(10, 20)] * row_count
        )


@define_case(timeout_seconds=180)
def check_text_search_configuration_is_reverted(context):
    """Trigger: the value names a configuration in the owner's `search_path`. Control: it names a built-in one."""
    name = "shop_english" if context.should_inject_fault else "english"
    shop = create_shop(
        context,
        2,
        "CREATE TEXT SEARCH CONFIGURATION shop_english (COPY = english)",
        f"ALTER TABLE orders ADD language regconfig DEFAULT '{name}', ADD languages regconfig[] DEFAULT '{{{name}}}'",
        "UPDATE orders SET language = NULL WHERE id = 2",
    )
    xid = commit_mistake(context, shop, "DELETE FROM orders")
    assert_equal("counts", sum_rows(run_reversal(shop, [xid], "--apply")[0], "clean"), [2])
    rows = shop.run_writes("SELECT language::text, languages::text[] FROM orders ORDER BY id")
    assert_equal("rows", rows, [(name, [name]), (None, [name])])


@define_case(timeout_seconds=180)
def check_write_during_reversal_is_a_conflict(context):
    """Trigger: a row gets an update to equal values after the reversal has read the WAL. Control: it is only locked."""
    shop = create_shop(context, 3, CREATE_GATE)
    xid = commit_mistake(
        context, shop, "UPDATE orders SET total = 0 WHERE id > 1; UPDATE orders SET total = 0 WHERE id = 1"
    )
    reversal = start_thread(run_reversal, shop, [xid], "--apply")
    wait_for_blocked_reversal(shop)
    statement = (
        "UPDATE orders SET total = 0 WHERE id = 2"
        if context.should_inject_fault
        else "SELECT FROM orders WHERE id = 2 FOR UPDATE"
    )
    later_xid = commit_mistake(context, shop, f"{statement}; DELETE FROM gate")
    result, conflicts = reversal.result()
    actual = (result.exit_code, [(row["key"], row["later_xid"]) for row in conflicts], shop.run_writes(COUNT_TOTALS))
    conflict = (REFUSED_EXIT_CODE, [({"id": "2"}, later_xid)], [(0, 3)])
    assert_equal(f"outcome of {result}", actual, conflict if context.should_inject_fault else (0, [], [(10, 3)]))


@define_case(timeout_seconds=400)
def check_update_during_reversal_finds_the_restored_row(context):
    """Trigger: the mistake gives key 1 to another row. Control: it updates the totals."""
    shop = create_shop(context, 1500, CREATE_GATE)
    reload = "DELETE FROM orders; COPY orders (id) FROM PROGRAM 'seq 1500'; UPDATE orders SET total = 0"
    increment = "UPDATE orders SET total = total + 1 WHERE id = 1 RETURNING total"
    list_waiters = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE 'UPDATE orders%'"
    for total, mistake, flags in (11, reload, []), (12, reload, ["--batched"]), (13, SHIFT_KEYS, []):
        shop.run_writes("INSERT INTO gate SELECT pg_postmaster_start_time()")
        xid = commit_mistake(context, shop, mistake if context.should_inject_fault else "UPDATE orders SET total = 0")
        reversal = start_thread(run_reversal, shop, [xid], "--apply", *ADD_FLAGS, *flags)
        wait_for_blocked_reversal(shop)
        update = start_thread(shop.run_writes, increment)
        has_started = wait_until(lambda update=update: update.done() or shop.run_writes(list_waiters), 60)
        require_condition(has_started, "the update has not started")
        shop.run_writes("DELETE FROM gate")
        assert_equal(f"updated row count with {mistake=} {flags=}", len(update.result()), 1)
        assert_equal("conflicts", sum_rows(reversal.result()[0], "conflict"), [0])
        assert_equal(f"totals with {mistake=} {flags=}", shop.run_writes(COUNT_TOTALS), [(10, 1499), (total, 1)])


@define_case(timeout_seconds=400)
def check_small_write_without_wal_is_refused_by_name(context):
    """Trigger: the mistake writes one row of an unlogged or foreign table. Control: a subtransaction rolls that back."""
    run_query(start_stock_server(context), "CREATE TABLE remote_notes AS SELECT 1 AS id")
    shop = create_shop(context, 1, CREATE_TABLES_WITHOUT_WAL)
    for table, statement in [
        ("visits", "INSERT INTO visits VALUES (1)"),
        ("visits", "COPY visits FROM PROGRAM 'seq 1'"),
        ("new_events", "INSERT INTO events VALUES (1)"),
        ("remote_notes", "UPDATE remote_notes SET id = 2"),
    ]:
        ending = "RELEASE step" if context.should_inject_fault else "ROLLBACK TO step"
        shop.run_writes("UPDATE orders SET total = 10")
        xid = commit_mistake(context, shop, f"UPDATE orders SET total = 0; SAVEPOINT step; {statement}; {ending}")
        if context.should_inject_fault:
            assert_refusal(shop, xid, f"--skip-table public.{table}")
        else:
            assert_equal("counts", sum_rows(run_reversal(shop, [xid])[0], "clean"), [1])
        assert_equal(f"totals with {statement=}", shop.run_writes(COUNT_TOTALS), [(0, 1)])
    result, _ = run_reversal(shop, [xid], "--apply", "--skip-table=public.remote_notes")
    assert_equal(f"totals after {result}", shop.run_writes(COUNT_TOTALS), [(10, 1)])
    if context.should_inject_fault:
        xid = commit_mistake(context, shop, "TRUNCATE orders; DELETE FROM visits")
        assert_refusal(shop, xid, "also wrote rows of public.visits")


@define_case(timeout_seconds=240)
def check_subscribed_write_without_wal_is_refused_by_name(context):
    """Trigger: a subscription's transaction writes an unlogged table. Control: it writes only a logged one."""
    publisher_uri = start_stock_server(context, settings="-c wal_level=logical")
    run_query(publisher_uri, "CREATE TABLE visits (id int); CREATE TABLE notes (id int)")
    run_query(publisher_uri, "CREATE PUBLICATION changes FOR ALL TABLES")
    shop = create_shop(context, 1, "CREATE UNLOGGED TABLE visits (id int); CREATE TABLE notes (id int)")
    shop.run_writes(f"CREATE SUBSCRIPTION changes CONNECTION '{publisher_uri}' PUBLICATION changes")
    unlogged_insert = "INSERT INTO visits VALUES (1)" * context.should_inject_fault
    list_unsynchronized = "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'"
    require_condition(wait_until(lambda: not shop.run_writes(list_unsynchronized), 60), "the first copy has not ended")
    run_query(publisher_uri, f"INSERT INTO notes VALUES (1); {unlogged_insert}")
    query = "SELECT xmin::text FROM notes"
    require_condition(wait_until(lambda: shop.run_writes(query), 60), "the subscription has applied no row")
    [(xid,)] = shop.run_writes(query)
    if context.should_inject_fault:
        assert_refusal(shop, xid, "--skip-table public.visits")
    else:
        assert_equal("counts", sum_rows(run_reversal(shop, [xid])[0], "clean"), [1])


@define_case(timeout_seconds=240)
def check_counters_stay_exact_beside_increments(context):
    """Trigger: four clients increment ten of the damaged counters during each reversal. Control: no client does."""
    shop = create_shop(context, 5000, "ALTER TABLE orders ADD version int DEFAULT 0")
    increment = "UPDATE orders SET total = total + 1, version = 7 WHERE id = (SELECT 500 * random(1, 10))"
    requests = [lambda connection: connection.execute(increment)] * 4 * context.should_inject_fault
    clients = context.start_clients(shop.writes_uri, requests, think_seconds=0.005)
    for flags in [], ["--batched", "--jobs=3"]:
        xid = commit_mistake(context, shop, "UPDATE orders SET total = total - 1000, version = version + 1")
        result, _ = run_reversal(shop, [xid], "--apply", *ADD_FLAGS, "--keep=public.orders.version", *flags)
        assert_equal(f"conflicts with {flags=}", sum_rows(result, "conflict"), [0])
    clients.stop_threads()
    assert_equal("failures", clients.failures, [])
    expected_rows = [(50_000 + len(clients.completion_times), 10, 2)]
    assert_equal("totals", shop.run_writes("SELECT sum(total), min(total), min(version) FROM orders"), expected_rows)


@define_case(timeout_seconds=180)
def check_counter_is_not_reverted_twice_by_overlapping_commands(context):
    """Two increments are reverted together, and then the first alone. Trigger: their sum is zero. Control: it is not."""
    shop = create_shop(context, 1)
    increments = 5, -5 if context.should_inject_fault else 5
    xids = [commit_mistake(context, shop, f"UPDATE orders SET total = total + {increment}") for increment in increments]
    assert_equal("counts", sum_rows(run_reversal(shop, xids, "--apply")[0], "clean"), [1])
    result, _ = run_reversal(shop, xids[:1], "--apply", *ADD_FLAGS)
    assert_equal("outcome", (result.exit_code, shop.run_writes(COUNT_TOTALS)), (REFUSED_EXIT_CODE, [(10, 1)]))


@define_case(timeout_seconds=180)
def check_reversal_writes_only_to_branch_that_contains_the_mistake(context):
    """Writes moves to a state between two mistakes. Trigger: the second is reverted first. Control: only the first is."""
    shop = create_shop(context, 3)
    xid = commit_mistake(context, shop, "UPDATE orders SET total = 0 WHERE id = 1")
    shop.cluster.require_command("branch", "create", "shop/next")
    shop.run_writes(*["SELECT pg_current_xact_id()"] * 200)
    abandoned_xid = commit_mistake(context, shop, "DELETE FROM orders WHERE id = 2")
    shop.cluster.require_command("endpoint", "set", "shop", "writes", "--branch=next")
    if context.should_inject_fault:
        assert_refusal(shop, abandoned_xid, "does not contain")
        assert_equal("diff", sum_rows(shop.cluster.run_command("diff", "shop", "--xid", abandoned_xid), "deleted"), [1])
        result = shop.cluster.run_command("revert", "shop/main", "--xid", abandoned_xid, "--apply")
        assert_equal(f"exit code of {result} on the read-only branch", result.exit_code, REFUSED_EXIT_CODE)
    result, _ = run_reversal(shop, [xid], "--apply")
    assert_equal(f"totals after {result}", shop.run_writes(COUNT_TOTALS), [(10, 3)])


def verify_interrupted_reversal(context, interrupt_job):
    """Two batches have committed at the interruption. A repeated batch would add to its counters twice."""
    shop = create_shop(context, 5000, CREATE_GATE)
    xid = commit_mistake(context, shop, "UPDATE orders SET total = 0")
    shop.run_writes("UPDATE orders SET total = total + 1 WHERE id % 100 = 0")
    reversal = start_thread(run_reversal, shop, [xid], "--apply", "--batched", *ADD_FLAGS)
    wait_for_blocked_reversal(shop)
    if context.should_inject_fault:
        interrupt_job(shop)
    else:
        shop.run_writes("DELETE FROM gate")
    assert_equal("counts", sum_rows(reversal.result()[0], "clean", "merged", "conflict"), [4950, 50, 0])
    assert_equal("totals", shop.run_writes(COUNT_TOTALS), [(10, 4950), (11, 50)])
    assert_equal("branches", list_branches(shop), ["main"])


@define_case(timeout_seconds=240)
def check_reversal_continues_after_loss_of_its_host(context):
    """Trigger: the agent and its servers are killed between two batches. Control: they are not."""
    verify_interrupted_reversal(context, lambda shop: shop.cluster.kill_node(shop.cluster.get_compute("shop")["node"]))


@define_case(timeout_seconds=240)
def check_batched_reversal_continues_after_rename_of_schema(context):
    """Trigger: the table's schema is renamed during the first batch. Control: it is renamed afterwards."""
    shop = create_shop(context, 5000, CREATE_GATE.replace("id <> 1", "id <> 5000"))
    shop.run_writes("CREATE SCHEMA sales; ALTER TABLE orders SET SCHEMA sales")
    xid = commit_mistake(context, shop, "UPDATE sales.orders SET total = 0")
    reversal = start_thread(run_reversal, shop, [xid], "--apply", "--batched")
    wait_for_blocked_reversal(shop)
    if not context.should_inject_fault:
        shop.run_writes("DELETE FROM gate")
        reversal.result()
    shop.run_writes("ALTER SCHEMA sales RENAME TO archive", "DELETE FROM gate")
    assert_equal("counts", sum_rows(reversal.result()[0], "clean", "conflict"), [5000, 0])
    assert_equal("totals", shop.run_writes("SET search_path = archive", COUNT_TOTALS), [(10, 5000)])


@define_case(timeout_seconds=240)
def check_reversal_continues_after_swap(context):
    """Trigger: the server is swapped between two batches. Control: it is not."""
    verify_interrupted_reversal(context, lambda shop: shop.cluster.require_command("swap", "shop"))


@define_case(timeout_seconds=240)
def check_reversal_continues_after_restart_of_controller_and_session(context):
    """Trigger: the controller and the reversal's session are killed between two batches. Control: they are not."""

    def restart_controller(shop):
        shop.cluster.kill_node("controller-1")
        sessions = "pg_stat_activity WHERE application_name = 'branchline revert'"
        shop.run_writes(f"SELECT pg_terminate_backend(pid) FROM {sessions}", "DELETE FROM gate")
        shop.cluster.start_node("controller-1")

    verify_interrupted_reversal(context, restart_controller)


@define_case(timeout_seconds=240)
def check_job_outlives_its_command_until_it_is_canceled(context):
    """The command is killed. Trigger: its job is canceled before the command is repeated. Control: both jobs run."""
    shop = create_shop(context, 3, CREATE_GATE, "ALTER TABLE orders DROP CONSTRAINT orders_pkey")
    xid = commit_mistake(context, shop, "DELETE FROM orders")
    with shop.cluster.start_command("revert", "shop", "--xid", xid, "--apply") as command:
        wait_for_blocked_reversal(shop)
        command.kill()
    [job] = shop.cluster.require_command("job", "list", "shop")
    assert_equal("progress", job["progress"], "reverting, 3 rows left")
    if context.should_inject_fault:
        shop.cluster.require_command("job", "cancel", "shop", job["id"])
        assert_equal("jobs", shop.cluster.require_command("job", "list", "shop"), [])
    repetition = start_thread(run_reversal, shop, [xid], "--apply")
    shop.run_writes("DELETE FROM gate")
    counts = sum_rows(repetition.result()[0], "clean", "already_reverted")
    assert_equal("counts", counts, [3, 0] if context.should_inject_fault else [0, 3])
    assert_equal("totals", shop.run_writes(COUNT_TOTALS), [(10, 3)])
