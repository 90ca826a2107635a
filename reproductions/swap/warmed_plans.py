"""The first use of a prepared statement that a spare backend has planned."""

import psutil
from psycopg import pq

from reproductions.harness import assert_equal, define_case, require_condition, run_query, run_statement, wait_until
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.sessions import get_process_title

CREATE_OBJECTS = """
    CREATE ROLE {0}; CREATE ROLE {0}_other; CREATE ROLE {0}_group; GRANT {0}_group TO {0};
    CREATE SCHEMA {0}; CREATE SCHEMA {0}_first; CREATE SCHEMA {0}_other;
    CREATE TABLE {0}.notes AS SELECT 1 << n AS id FROM generate_series(0, 5) n;
    CREATE TABLE {0}_other.notes AS SELECT 1000 AS id;
    CREATE DOMAIN {0}.zone AS text CHECK (set_config('timezone', VALUE, true) IS NOT NULL);
    ALTER TABLE {0}.notes ENABLE ROW LEVEL SECURITY;
    CREATE POLICY by_role ON {0}.notes TO {0} USING (id = 1);
    CREATE POLICY by_group ON {0}.notes TO {0}_group USING (id = 2);
    CREATE POLICY by_tenant ON {0}.notes USING (id = current_setting('app.tenant')::int);
    GRANT USAGE ON SCHEMA {0}, {0}_first, {0}_other TO PUBLIC;
    GRANT SELECT ON {0}.notes, {0}_other.notes TO PUBLIC"""
SET_SESSION = "SET search_path = {0}_first, {0}; SET app.tenant = 4; SET ROLE {0}"
QUERY = b"SELECT concat(sum(id), ' ', extract(epoch FROM timestamptz '2027-01-01'), ' ', 1 = NULL) FROM notes"
CATALOG_CHANGES = [
    "REVOKE SELECT ON {0}.notes FROM PUBLIC",
    "REVOKE USAGE ON SCHEMA {0} FROM PUBLIC",
    "REVOKE {0}_group FROM {0}",
    "ALTER ROLE {0} BYPASSRLS",
    "ALTER POLICY by_role ON {0}.notes USING (id = 16)",
    "CREATE POLICY limited ON {0}.notes AS RESTRICTIVE USING (id > 1)",
    "ALTER TABLE {0}.notes DISABLE ROW LEVEL SECURITY",
    "ALTER TABLE {0}.notes OWNER TO {0}",
    "ALTER TABLE {0}.notes RENAME id TO key",
    "CREATE TABLE {0}.later_notes () INHERITS ({0}.notes); INSERT INTO {0}.later_notes VALUES (1)",
    "DROP TABLE {0}.notes; ALTER TABLE {0}_other.notes SET SCHEMA {0}",
    "TRUNCATE {0}.notes",
]
SESSION_CHANGES = [
    "SET ROLE {0}_other",
    "SET SESSION AUTHORIZATION {0}_other",
    "SET row_security = off",
    "SET app.tenant = 8",
    "SET search_path = {0}_other",
    "SELECT set_config('timezone', 'Asia/Tokyo', false)",
    "DO 'BEGIN SET transform_null_equals = on; END'",
]
TRANSACTION_CHANGES = [
    *SESSION_CHANGES,
    "SELECT set_config('role', '{0}_other', true)",
    "SELECT '{{Asia/Tokyo}}'::zone[]",
    "CREATE TEMPORARY TABLE notes AS SELECT 2000 AS id",
]


def convert_result(result):
    return result.error_field(pq.DiagnosticField.SQLSTATE) or result.get_value(0, 0)


def execute_after_statement(connection, statement):
    """Send the statement and the Bind of the prepared query without a Sync between them."""
    protocol = connection.pgconn
    protocol.enter_pipeline_mode()
    protocol.send_query_params(statement.encode(), None)
    protocol.send_query_prepared(b"query", None)
    protocol.pipeline_sync()
    # None follows each statement's result, and the result of Sync is last.
    results = [protocol.get_result() for _ in range(5)]
    protocol.exit_pipeline_mode()
    return convert_result(results[2])


def count_spare_backends(cluster, primary_pid):
    processes = cluster.list_processes(*cluster.list_nodes("compute-agent"))
    primary_backends = set(psutil.Process(primary_pid).children())
    return sum(get_process_title(process).rstrip().endswith(" idle") for process in set(processes) - primary_backends)


@define_case(timeout_seconds=200)
def check_warmed_plans_follow_catalog_and_session_changes(context):
    """Trigger: a swap spans the changes. Control: no swap. The oracle is a new analysis after the same change."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    changes = {"catalog": CATALOG_CHANGES, "session": SESSION_CHANGES, "transaction": TRANSACTION_CHANGES}
    blocker, sessions = context.open_connection(uri), []
    for scope, templates in changes.items():
        for index, template in enumerate(templates):
            name, connection = f"{scope}_{index}", context.open_connection(uri)
            run_statement(blocker, CREATE_OBJECTS.format(name))
            run_statement(connection, SET_SESSION.format(name))
            connection.pgconn.prepare(b"query", QUERY)
            (initial_result,) = {convert_result(connection.pgconn.exec_prepared(b"query", None)) for _ in range(20)}
            sessions.append((scope, template.format(name), connection, initial_result))

    run_statement(blocker, "BEGIN; SELECT pg_current_xact_id()")
    if context.should_inject_fault:
        primary_pid = cluster.get_compute("shop/main")["pid"]
        swap = cluster.start_command("swap", "shop")
        is_prepared = wait_until(lambda: count_spare_backends(cluster, primary_pid) > len(sessions), 60, 0.5)
        require_condition(is_prepared, f"the replacement has fewer than {len(sessions)} spare backends")
    for scope, change, connection, _ in sessions:
        if scope == "catalog":
            run_query(uri, change)
        elif scope == "session":
            run_statement(connection, change)
    run_statement(blocker, "COMMIT")
    if context.should_inject_fault:
        assert_equal("exit code of the swap", swap.wait(90), 0)

    for scope, change, connection, initial_result in sessions:
        if scope == "transaction":
            run_statement(connection, "BEGIN")
            actual = execute_after_statement(connection, change)
            if connection.info.transaction_status == pq.TransactionStatus.INERROR:
                run_statement(connection, f"ROLLBACK; BEGIN; {change}")
        else:
            actual = convert_result(connection.pgconn.exec_prepared(b"query", None))
        expected = convert_result(connection.pgconn.exec_(QUERY))
        require_condition(expected != initial_result, f"{change} leaves the result at {expected}")
        assert_equal(f"first result after {change}", actual, expected)
