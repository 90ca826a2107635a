"""Sequence positions after rewrites, crashes and moves of `writes` (SEQ1, SEQ2, SEQ3)."""

from .harness import QueryFailure, assert_equal, assert_true, define_case, run_query, run_statement, try_statement
from .incidents_support import Shop
from .semantics import kill_server


@define_case(timeout_seconds=90)
def check_sequence_used_by_rewriting_transaction_continues_after_crash(context):
    """Trigger: a transaction rewrites a used sequence and takes values from it, with and without two-phase commit.

    Control: no rewrite.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    endings = {"plain": ["COMMIT"], "two_phase": ["PREPARE TRANSACTION 'rewrite'", "COMMIT PREPARED 'rewrite'"]}
    for name, ending in endings.items():
        rewrite = [f"ALTER SEQUENCE {name} START WITH 1"] if context.should_inject_fault else []
        take_five = f"SELECT nextval('{name}') FROM generate_series(1, 5)"
        run_query(uri, f"CREATE SEQUENCE {name}", take_five, "BEGIN", *rewrite, take_five, *ending, take_five)
    kill_server(cluster, "shop/main")
    next_values = {name: run_query(uri, f"SELECT nextval('{name}')")[0][0] for name in endings}
    assert_equal("next values up to 15", {name: value for name, value in next_values.items() if value <= 15}, {})


def take_values(name, value_count):
    return f"SELECT max(nextval('{name}')) FROM generate_series(1, {value_count})"


def start_shop(context, *statements):
    """Return a shop whose branch `before` starts after statements."""
    shop = Shop(context)
    shop.run_writes(*statements)
    shop.cluster.require_command("branch", "create", "shop/before")
    return shop


def move_without_warning(shop, branch="before"):
    result = shop.move_writes(branch)
    assert_true(result.exit_code == 0 and not result.value["left_behind"].get("warning"), f"endpoint set: {result}")


def get_next_values(shop, names):
    return {name: shop.run_writes(f"SELECT nextval('{name}')")[0][0] for name in names}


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
