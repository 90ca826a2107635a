"""What a cutover takes from its source, and what remains of it after a forced recovery."""

import socket
import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    try_query,
    wait_until,
)
from reproductions.support.databases import (
    CLUSTER_FLAGS,
    COUNT_ORDERS,
    CREATE_PLAIN_ORDERS,
    INSERT_100_ORDERS,
    create_pg_database,
    wait_for_query,
)
from reproductions.support.disasters import restore_from_bucket
from reproductions.support.replication import start_import, start_source

# An open epoch is archived every 30 s by default. A longer interval makes the cases independent of the machine's load.
SLOW_ARCHIVING = {"log_server.archive_interval_millis": 120_000}
INSERT_EVENTS = "INSERT INTO events SELECT id, id, repeat('x', 500) FROM generate_series({}, {}) id"


def cut_over_and_recover_from_bucket(context, cluster):
    """Return the URI of `writes` after "Only the bucket is left". In a control run, `gc` first archives the WAL."""
    cluster.require_command("database", "cutover", "shop")
    if not context.should_inject_fault:
        cluster.require_command("gc", "shop")
    time.sleep(5)  # Log servers archive the import's closed epoch, and the metadata backup follows.
    restore_from_bucket(cluster)
    cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    return cluster.get_uri("shop", "writes")


@define_case(timeout_seconds=200)
def check_repairs_of_cutover_survive_recovery_from_bucket(context):
    """During an import, the source copies a database with a BRIN index and a sequence.

    Trigger: only the bucket is left 5 s after the cutover. Control: the cutover's WAL is archived before that.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings=SLOW_ARCHIVING)
    source = start_source(context)
    run_query(
        create_pg_database(source.uri, "blueprint"),
        "CREATE TABLE events (id int, amount int, padding text) WITH (fillfactor = 10, autovacuum_enabled = off)",
        INSERT_EVENTS.format(1, 1000),
        "CREATE INDEX ON events USING brin (amount) WITH (pages_per_range = 1)",
        "CREATE TABLE invoices (id serial)",
        "INSERT INTO invoices DEFAULT VALUES",
    )
    start_import(cluster, source.uri)
    tenant_uri = create_pg_database(source.uri, "tenant", "TEMPLATE blueprint")
    run_query(tenant_uri, "INSERT INTO invoices SELECT FROM generate_series(1, 10)")
    uri = make_conninfo(cut_over_and_recover_from_bucket(context, cluster), dbname="tenant")
    require_equal("imported invoices", wait_for_query(uri, "SELECT count(*) FROM invoices"), [(11,)])
    repeated_ids = try_query(
        uri, "INSERT INTO invoices DEFAULT VALUES", "SELECT id FROM invoices GROUP BY id HAVING count(*) > 1"
    )
    updated_rows = try_query(
        uri,
        "UPDATE events SET amount = amount + 1000000 WHERE id <= 100",
        INSERT_EVENTS.format(1001, 1500),
        "VACUUM events",
        "SET enable_seqscan = off",
        "SELECT count(*) FROM events WHERE amount > 1000000",
    )
    assert_equal("repeated IDs, and rows of an index scan", (repeated_ids, updated_rows), ([], [(100,)]))


@define_case(timeout_seconds=200)
def check_imported_database_can_be_restored_after_recovery_from_bucket(context):
    """Trigger: only the bucket is left 5 s after the cutover. Control: the cutover's WAL is archived before that."""
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings=SLOW_ARCHIVING)
    start_import(cluster, start_source(context).uri)
    uri = cut_over_and_recover_from_bucket(context, cluster)
    require_equal("imported rows", wait_for_query(uri, COUNT_ORDERS), [(100,)])
    [(xid,)] = run_query(uri, "WITH deleted AS (DELETE FROM orders WHERE id = 1) SELECT pg_current_xact_id()::text")
    result = cluster.run_command("restore", "shop", "--before-xid", xid, "--name", "before")
    assert_true(result.exit_code == 0, f"restore: {result}")
    assert_equal("restored rows", try_query(cluster.get_uri("shop/before"), COUNT_ORDERS), [(100,)])


@define_case(timeout_seconds=150)
def check_import_omits_alter_system_of_branchline_source(context):
    """ALTER SYSTEM makes a Branchline source read-only for the cutover, and has set work_mem earlier.

    Trigger: that statement runs while the import follows the source. Control: it runs before the import.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    source_uri = cluster.create_database("source")
    run_query(source_uri, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS, "ALTER SYSTEM SET work_mem = '11MB'")
    stop_writes = ("ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
    rules_path = cluster.directory / "rules.conf"
    rules_path.write_text("host all all all scram-sha-256\n")
    if not context.should_inject_fault:
        run_query(source_uri, *stop_writes)
    start_import(cluster, source_uri, "--access-rules", rules_path, "--set", "work_mem=7MB")
    if context.should_inject_fault:
        run_query(source_uri, *stop_writes)
    cluster.require_command("database", "cutover", "shop")
    uri = cluster.get_uri("shop", "writes")
    results = try_query(uri, "SHOW work_mem"), try_query(uri, INSERT_100_ORDERS)
    assert_equal("work_mem, and the result of an insert", results, ([("7MB",)], "INSERT 0 100"))
    cluster.require_command("swap", "shop")
    assert_equal("work_mem after a swap", try_query(uri, "SHOW work_mem"), [("7MB",)])


@define_case(timeout_seconds=150)
def check_cutover_notices_source_that_ran_while_its_agent_was_down(context):
    """The source shuts down cleanly. Later it starts, commits and shuts down again.

    Trigger: the import's agent is down during that run. Control: it follows that run. A refused cutover is correct.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    agent = start_import(cluster, source.uri)["node"]

    def wait_for_connection_state(is_connected):
        def has_state():
            [description] = cluster.require_command("database", "list-imports")
            return description["state"] == "following" and (description["connection_error"] is None) == is_connected

        require_condition(wait_until(has_state, 30), f"the import did not reach is_connected={is_connected} in 30 s")

    source.stop_server()
    wait_for_connection_state(False)
    if context.should_inject_fault:
        cluster.require_command("cluster", "stop-node", agent)
    source.start_server()
    run_query(source.uri, INSERT_100_ORDERS)
    if not context.should_inject_fault:
        wait_for_connection_state(True)
    source.stop_server()
    if context.should_inject_fault:
        cluster.start_node(agent)
    wait_for_connection_state(False)
    result = cluster.run_command("database", "cutover", "shop")
    if result.exit_code != 0 and context.should_inject_fault:
        return f"cutover: {result}"
    require_equal("exit_code of the cutover", result.exit_code, 0)
    assert_equal("imported rows", try_query(cluster.get_uri("shop"), COUNT_ORDERS), [(200,)])
    return None


@define_case(timeout_seconds=200)
def check_cutover_after_move_of_sources_writes_has_its_commits(context):
    """The source is the endpoint `writes` of a Branchline database, which moves to a branch from before a deletion.

    Trigger: the cutover follows at once. Control: it follows 5 s later. A failed cutover is correct.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    rules_path = cluster.directory / "rules.conf"
    rules_path.write_text("host all all all scram-sha-256\n")
    for index in range(3):
        source, copy = f"source{index}", f"copy{index}"
        cluster.create_database(source)
        source_uri = cluster.get_uri(source, "writes")
        run_query(source_uri, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS)
        flags = ("--from", source_uri, "--cache-size", "32MB", "--access-rules", rules_path)
        cluster.require_command("database", "import", copy, *flags)
        cluster.require_command("restore", source, "--at", "now", "--name", "before")
        run_query(source_uri, "DELETE FROM orders", "CREATE TABLE padding AS SELECT generate_series(1, 5000)")
        time.sleep(1)
        cluster.require_command("endpoint", "set", source, "writes", "--branch", "before")
        run_query(source_uri, INSERT_100_ORDERS)
        if not context.should_inject_fault:
            time.sleep(5)
        if cluster.run_command("database", "cutover", copy).exit_code == 0:
            assert_equal("imported rows", try_query(cluster.get_uri(copy), COUNT_ORDERS), [(200,)])


@define_case(timeout_seconds=150)
def check_cutover_notices_stopped_source_that_was_unreachable(context):
    """The source shuts down cleanly. A refused cutover is correct after the trigger.

    Trigger: its address is then silent for 7 s, in which it commits for clients of another port. Control: it stays down.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context)
    start_import(cluster, source.uri)
    source.stop_server()
    has_stopped = wait_until(lambda: cluster.require_command("database", "list-imports")[0]["connection_error"], 30)
    require_condition(has_stopped, "the import has not noticed the shutdown in 30 s")
    if context.should_inject_fault:
        with socket.create_server(("127.0.0.1", source.port)):
            source.start_server(port=source.port + 1)
            run_query(make_conninfo(source.uri, port=source.port + 1), INSERT_100_ORDERS)
            source.stop_server()
            time.sleep(7)
    result = cluster.run_command("database", "cutover", "shop")
    is_refused = "may have commits" in result.error.get("message", "")
    assert_true(is_refused if context.should_inject_fault else result.exit_code == 0, f"cutover: {result}")


@define_case(timeout_seconds=150)
def check_cutover_notices_stopped_source_that_ran_on_another_port(context):
    """The source shuts down cleanly. A refused cutover is correct after the trigger.

    Trigger: it then commits for clients of another port, while its own refuses connections. Control: it stays down.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context)
    start_import(cluster, source.uri)
    source.stop_server()
    has_stopped = wait_until(lambda: cluster.require_command("database", "list-imports")[0]["connection_error"], 30)
    require_condition(has_stopped, "the import has not noticed the shutdown in 30 s")
    if context.should_inject_fault:
        source.start_server(port=source.port + 1)
        run_query(make_conninfo(source.uri, port=source.port + 1), INSERT_100_ORDERS)
        source.stop_server()
    result = cluster.run_command("database", "cutover", "shop")
    if result.exit_code == 0 or not context.should_inject_fault:
        expected_rows = [(200 if context.should_inject_fault else 100,)]
        assert_equal(f"rows after {result}", try_query(cluster.get_uri("shop"), COUNT_ORDERS), expected_rows)
