"""A promotion resets each unlogged relation, so its duration grows with their number."""

from .harness import assert_equal, define_case, run_query, start_thread, try_query

TABLE_COUNT = 20_000
CREATOR_COUNT = 8


@define_case(timeout_seconds=900)
def check_swap_keeps_rows_with_many_unlogged_tables(context):
    """Trigger: the server has TABLE_COUNT further unlogged tables. Control: they are logged."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop", cache_size="512MB")
    persistence = "UNLOGGED" if context.should_inject_fault else ""

    def create_tables(first_index):
        run_query(
            uri,
            f"""DO $$BEGIN FOR i IN {first_index}..{TABLE_COUNT - 1} BY {CREATOR_COUNT} LOOP
                EXECUTE format('CREATE {persistence} TABLE t%s (id int PRIMARY KEY, value text)', i); COMMIT;
            END LOOP; END$$""",
        )

    for future in [start_thread(create_tables, index) for index in range(CREATOR_COUNT)]:
        future.result()
    run_query(uri, "CREATE UNLOGGED TABLE staging AS SELECT generate_series(1, 1000) AS id", "CHECKPOINT")
    result = cluster.run_command("swap", "shop/main", "--timeout", "60s", timeout_seconds=300)
    rows = try_query(uri, "SELECT count(*) FROM staging", timeout_seconds=60)
    assert_equal(f"unlogged rows after a swap with {result}", rows, [(1000,)])
    return f"swap: {result}"
