"""Sessions on read replicas beside slow clients, renamed databases, failovers, lag and idle stops."""

import random
import time

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from reproductions.endpoints.replicas import IS_REPLICA, get_endpoints, list_replica_pids, list_replicas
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
from reproductions.replicas.answers import CREATE_ORDERS, start_database
from reproductions.support.access import replace_login
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import BEGIN_REPORT, get_process_title

ENDPOINT_NAMES = ("reports", "exports")
CREATE_COUNTERS = """
CREATE TABLE counters AS SELECT id, 0 AS value, repeat('x', 200) AS padding FROM generate_series(1, 20000) AS id;
CREATE INDEX ON counters (id)"""


def connect_to_replica(context, uri):
    connection = context.open_connection(uri)
    is_replica = wait_until(lambda: run_statement(connection, f"SELECT {IS_REPLICA}")[0][0], 30)
    require_condition(is_replica, "the session did not reach a replica in 30 s")
    return connection


@define_case(timeout_seconds=120)
def check_slow_client_with_pinned_page_does_not_stop_replay(context):
    """An export has pinned a page, and its client has stopped reading. Trigger: VACUUM prunes that page."""
    create_parcels = "CREATE TABLE parcels WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 10) AS id"
    database, uri = start_database(context, 1, CREATE_ORDERS, create_parcels, "DELETE FROM parcels WHERE id = 10")
    report, export = connect_to_replica(context, uri), connect_to_replica(context, uri)
    query = "SELECT count(*) FROM customers"
    run_statement(report, BEGIN_REPORT)
    expected = run_statement(report, query)
    export.pgconn.send_query(b"COPY (SELECT id, repeat('x', 20000000) FROM parcels) TO STDOUT")
    time.sleep(2)
    if context.should_inject_fault:
        run_query(database.writes_uri, "VACUUM (TRUNCATE off) parcels")
    # VACUUM does not flush its WAL, but any later commit does.
    run_query(database.writes_uri, "CREATE TABLE other ()")
    assert_equal("report on another table", try_statement(report, query), expected)


@define_case(timeout_seconds=120)
def check_slow_client_does_not_stop_replay(context):
    """ALTER TABLE conflicts with an export. Trigger: the export's client has stopped reading."""
    database, uri = start_database(context, 1, CREATE_ORDERS)
    report, export = connect_to_replica(context, uri), connect_to_replica(context, uri)
    replica_pids, query = list_replica_pids(database.cluster), "SELECT count(*) FROM customers"
    run_statement(report, BEGIN_REPORT)
    run_statement(report, query)
    # Each row exceeds the sockets' buffers. With smaller rows, the outcome depends on the buffers' remaining space.
    export.pgconn.send_query(b"COPY (SELECT id, repeat('x', 20000000) FROM orders) TO STDOUT")

    def read_export():
        with export.lock:
            export.pgconn.get_result()
            while export.pgconn.get_copy_data(0)[0] > 0:
                pass

    if not context.should_inject_fault:
        start_thread(read_export)
    time.sleep(2)
    run_query(database.writes_uri, "ALTER TABLE orders ADD note text")
    start_time = time.monotonic()
    result = try_statement(report, query)
    name = f"report on another table after {time.monotonic() - start_time:.1f} s, and whether the replica still runs"
    time.sleep(2)
    assert_equal(name, (result, list_replica_pids(database.cluster) == replica_pids), ([(1000,)], True))


@define_case(timeout_seconds=120)
def check_session_stays_in_its_database_after_rename(context):
    """Two databases exchange their names beside a session on a replica. Trigger: the replica is then replaced."""
    database, uri = start_database(context, 1, "CREATE DATABASE live", "CREATE DATABASE staged")
    for name in ("live", "staged"):
        run_query(database.writes_uri, f"CREATE TABLE marker AS SELECT '{name}' AS name", dbname=name)
    connection = connect_to_replica(context, make_conninfo(uri, dbname="live"))
    rename = "ALTER DATABASE live RENAME TO old; ALTER DATABASE staged RENAME TO live"
    if isinstance(try_query(database.writes_uri, rename), QueryFailure):
        return
    require_equal("marker after the rename", run_statement(connection, "TABLE marker"), [("live",)])
    if context.should_inject_fault:
        database.cluster.require_command("endpoint", "update", "shop", "reports", "--cache-size=64MB")
    time.sleep(3)
    result = try_statement(connection, "TABLE marker")
    assert_true(result == [("live",)] or isinstance(result, QueryFailure), f"the same session now reads {result}")


@define_case(timeout_seconds=240)
def check_report_survives_promotion_of_another_replica(context):
    """A report is open on one replica beside updates. Trigger: the primary's agent stops. Control: a swap."""
    database, _ = start_database(context, 1, CREATE_COUNTERS, CREATE_ORDERS)
    cluster = database.cluster
    # A failover promotes no replica that has a cache size of its own.
    cluster.require_command("endpoint", "create", "shop", "exports", "--replicas=1", "--cache-size=64MB")

    def update_counter(connection):
        connection.execute("UPDATE counters SET value = value + 1 WHERE id = %s", [random.randint(1, 20000)])

    def are_replicas_serving():
        endpoints = get_endpoints(cluster)
        return all([item["state"] for item in endpoints[name]["replicas"]] == ["serving"] for name in ENDPOINT_NAMES)

    context.start_clients(database.writes_uri, [update_counter] * 4, 0.001)
    for attempt_number in range(1, 13):
        require_condition(wait_until(are_replicas_serving, 60), "the replicas do not serve after 60 s")
        primary = cluster.get_compute("shop")
        replica_nodes = {replica["node"] for replica in list_replicas(cluster)}
        if primary["node"] in replica_nodes:
            free_nodes = set(cluster.list_nodes("compute-agent")) - replica_nodes
            cluster.require_command("swap", "shop", "--to", min(free_nodes))
            primary = cluster.get_compute("shop")
        report = connect_to_replica(context, cluster.get_uri("shop", endpoint="exports"))
        run_statement(report, BEGIN_REPORT)
        query = "SELECT count(*) FROM customers"
        run_statement(report, query)
        time.sleep(1.5)
        if context.should_inject_fault:
            cluster.require_command("cluster", "stop-node", primary["node"])
            cluster.wait_for_compute("shop", primary["pid"])
            cluster.start_node(primary["node"])
        else:
            cluster.require_command("swap", "shop")
        time.sleep(1)
        assert_equal(f"report's result in attempt_number={attempt_number}", try_statement(report, query), [(1000,)])
        report.close()


@define_case(timeout_seconds=120)
def check_large_request_on_replica_waits_for_failover(context):
    """A read is sent while the primary's host hangs. Trigger: its text has 300 kB instead of 30 kB."""
    database, uri = start_database(context, 0, CREATE_ORDERS)
    cluster = database.cluster
    # A failover promotes no replica that has a cache size of its own.
    cluster.require_command("endpoint", "update", "shop", "reports", "--replicas=1", "--cache-size=64MB")
    connection = connect_to_replica(context, uri)
    id_count = 50000 if context.should_inject_fault else 5000
    query = f"SELECT count(*) FROM orders WHERE id IN ({','.join(map(str, range(1, id_count + 1)))})"
    with pause_processes(cluster.list_processes(cluster.get_compute("shop")["node"])):
        assert_equal(f"result of {len(query)} bytes of SQL", try_statement(connection, query), [(id_count,)])


@define_case(timeout_seconds=120)
def check_idle_stop_spares_report_on_retiring_replica(context):
    """An endpoint leaves a branch beside a running report. Trigger: a replica serves it instead of the primary."""
    cluster = context.start_cluster(*CLUSTER_FLAGS, settings={"controller.idle_timeout_seconds": 3})
    run_query(cluster.create_database("shop"), CREATE_ORDERS)
    cluster.require_command("branch", "create", "shop/yesterday")
    replica_flag = f"--replicas={int(context.should_inject_fault)}"
    cluster.require_command("endpoint", "create", "shop", "reports", "--branch=yesterday", replica_flag)
    uri, query = cluster.get_uri("shop", endpoint="reports"), "SELECT count(*) FROM orders"
    report = connect_to_replica(context, uri) if context.should_inject_fault else context.open_connection(uri)
    run_statement(report, BEGIN_REPORT)
    run_statement(report, query)
    cluster.require_command("endpoint", "set", "shop", "reports", "--branch=main")
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < 30:
        assert_equal(f"report after {elapsed_seconds:.0f} s", try_statement(report, query), [(100000,)])
        time.sleep(0.5)


@define_case(timeout_seconds=120)
def check_cancel_request_ends_query_that_waits_for_replay(context):
    """A client cancels its query after 0.5 s. Trigger: replay is 0.7 s behind at that time."""
    database, uri = start_database(context, 1, CREATE_ORDERS)
    connection = connect_to_replica(context, uri)
    processes = database.cluster.list_server_processes(list_replicas(database.cluster)[0])
    startup_processes = [process for process in processes if "startup" in get_process_title(process)]
    with pause_processes(startup_processes if context.should_inject_fault else []):
        run_query(database.writes_uri, "INSERT INTO customers VALUES (1000)")
        request = start_thread(try_statement, connection, "SELECT pg_sleep(10)")
        time.sleep(0.5)
        connection.cancel_safe()
        time.sleep(0.2)
    result = request.result(30)
    assert_equal("SQLSTATE or rows of the cancelled query", getattr(result, "sqlstate", result), "57014")


@define_case(timeout_seconds=120)
def check_serializable_sessions_survive_the_first_replica(context):
    """An endpoint gets a replica. Trigger: its sessions have the default isolation level serializable. Control: repeatable read."""
    level = "serializable" if context.should_inject_fault else "repeatable read"
    assignment = f"SET default_transaction_isolation = '{level}'"
    statements = (
        CREATE_ORDERS,
        "CREATE ROLE auditor SUPERUSER LOGIN PASSWORD 'secret'",
        f"ALTER ROLE auditor {assignment}",
    )
    database, uri = start_database(context, 0, *statements)
    options = conninfo_to_dict(uri)["options"] + " -c default_transaction_isolation=" + level.replace(" ", "\\ ")
    uris = (uri, make_conninfo(uri, options=options), replace_login(uri, "auditor", "secret"), uri)
    *connections, movable_connection = map(context.open_connection, uris)
    run_statement(connections[0], assignment)
    database.cluster.require_command("endpoint", "update", "shop", "reports", "--replicas=1")
    has_moved = wait_until(lambda: run_statement(movable_connection, f"SELECT {IS_REPLICA}")[0][0], 60)
    require_condition(has_moved, "movable_connection stayed on the primary")
    query = "SELECT count(*), current_setting('transaction_isolation') FROM customers"
    for _ in range(10):
        results = [try_statement(connection, query) for connection in connections]
        assert_equal("results with SET, startup options and ALTER ROLE", results, [[(1000, level)]] * 3)
        time.sleep(0.2)


@define_case(timeout_seconds=120)
def check_client_cannot_end_or_pause_replay(context):
    """A superuser calls two functions beside a report. Trigger: a replica serves them. Control: the primary does."""
    database, uri = start_database(context, int(context.should_inject_fault), CREATE_ORDERS)
    report = context.open_connection(uri)
    run_statement(report, "BEGIN")
    for call in "pg_wal_replay_pause()", "pg_promote(wait => false)":
        result = try_query(uri, f"SELECT {call}")
        assert_true(isinstance(result, QueryFailure), f"{call} has returned {result}")
    run_query(database.writes_uri, "INSERT INTO customers VALUES (1000)")
    assert_equal("rows of the report", try_statement(report, "SELECT count(*) FROM customers"), [(1001,)])
