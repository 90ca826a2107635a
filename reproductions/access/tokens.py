"""API tokens, their branches, and logins with unusual names or settings."""

import contextlib
import http.client
import json
import os
import socket
import threading
import time

import psycopg
from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    FIRST_PROXY_PORT,
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    open_connection,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.access import (
    APPLICATION_PASSWORD,
    CREATE_APPLICATION_ROLE,
    CREATE_LATIN1_DATABASE,
    create_token,
    create_token_branch,
    list_panics,
    list_stopped_nodes,
    replace_login,
    run_psql,
    start_local_gateway,
)
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.shop import Shop
from reproductions.support.stock import STOCK_PORT, start_stock_server
from reproductions.support.wire import encode_message

CREATE_ORDERS = "CREATE TABLE orders AS SELECT 1 AS id"
SOURCE_PASSWORD = "source-password"
RESTORE_QUERY = b"/* branchline session state */ UNLISTEN *\0"
TRANSFERRED_LOCKS_VARIANT = 10
SET_APPLICATION_PASSWORD = ("SET ROLE app", f"ALTER ROLE app PASSWORD '{APPLICATION_PASSWORD}'")
ARCHIVE_KEY = "production-archive-key"


def assert_nodes_running(cluster, description):
    stopped_nodes = list_stopped_nodes(cluster)
    assert_true(not stopped_nodes, f"{description}: stopped_nodes={stopped_nodes} panics={list_panics(cluster)}")


@define_case(timeout_seconds=150)
def check_latin1_database_name_on_token_branch_keeps_agents_running(context):
    """Trigger: branch_owner creates the database "café" from a LATIN1 database, and the token gets a child's URI.

    Control: the name is "cafe".
    """
    cluster = context.start_cluster("--tls")
    production_uri = cluster.create_database("shop")
    cluster.create_database("sandbox")
    run_query(production_uri, CREATE_ORDERS)
    token_flags = create_token(cluster, "ci", "branches", "--database", "sandbox")
    owner_uri = create_token_branch(cluster, token_flags, "sandbox/first")
    run_query(owner_uri, CREATE_LATIN1_DATABASE)
    name = "café" if context.should_inject_fault else "cafe"
    run_query(make_conninfo(owner_uri, dbname="legacy"), f'CREATE DATABASE "{name}"')
    cluster.require_command(*token_flags, "branch", "create", "sandbox/second", "--from", "first")
    result = cluster.run_command(*token_flags, "uri", "sandbox/second")
    rows = try_query(production_uri, "TABLE orders", timeout_seconds=10)
    assert_nodes_running(cluster, f"uri sandbox/second: {result}; production read: {rows}")
    assert_equal("production read", rows, [(1,)])
    return f"uri: {result}"


@define_case(timeout_seconds=170)
def check_restore_succeeds_with_latin1_role_setting(context):
    """Trigger: an unprivileged role in a LATIN1 database sets its own search_path to "comptabilité", before a restore.

    Control: the schema name is "comptabilite".
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_ORDERS, CREATE_APPLICATION_ROLE, CREATE_LATIN1_DATABASE)
    schema = "comptabilité" if context.should_inject_fault else "comptabilite"
    run_query(replace_login(uri, "app", dbname="legacy"), f'ALTER ROLE app SET search_path = "{schema}"')
    result = cluster.run_command("restore", "shop", "--at", "now", "--route", "reads", timeout_seconds=100)
    assert_nodes_running(cluster, f"restore --route reads: {result}")
    assert_true(result.exit_code == 0, f"restore --route reads: {result}")
    return f"restore: {result}"


@define_case(timeout_seconds=120)
def check_token_deletion_ends_session_that_locks_a_catalog(context):
    """Trigger: branch_owner holds LOCK pg_shdescription in an open transaction while its token is deleted.

    Control: the open transaction holds no such lock.
    """
    cluster = context.start_cluster("--tls")
    run_query(cluster.create_database("shop"), CREATE_ORDERS)
    token_flags = create_token(cluster, "ci", "branches")
    connection = context.open_connection(create_token_branch(cluster, token_flags, "shop/test"))
    run_statement(connection, "BEGIN")
    if context.should_inject_fault:
        result = try_statement(connection, "LOCK pg_shdescription")
        if isinstance(result, QueryFailure):
            return f"the lock was refused: {result}"
    cluster.require_command("token", "delete", "ci")
    start_time = time.monotonic()
    has_ended = wait_until(lambda: isinstance(try_statement(connection, "TABLE orders"), QueryFailure), 45, 0.5)
    assert_true(has_ended, "the session of branch_owner still reads orders 45 s after `token delete` returned 0")
    return f"the session ended after {time.monotonic() - start_time:.1f} s"


@define_case(timeout_seconds=120)
def check_unprivileged_role_setting_with_invalid_utf8_keeps_agents_running(context):
    """Trigger: while `reads` and `writes` differ, a role with only LOGIN stores the byte 0xE9 in its own search_path.

    All databases are UTF-8; the byte comes from the startup packet. Control: the byte is "e".
    """
    cluster = context.start_cluster("--tls")
    uri = cluster.create_database("shop")
    other_uri = cluster.create_database("other")
    run_query(uri, CREATE_APPLICATION_ROLE)
    run_query(other_uri, CREATE_ORDERS)
    cluster.require_command("restore", "shop", "--at", "now", "--route", "reads")
    options = b"-c branchline.branch=shop/main -c search_path=caf" + (b"\xe9" if context.should_inject_fault else b"e")
    connection_text = replace_login(uri, "app").encode() + b" options='" + options + b"'"
    run_psql(connection_text, "ALTER ROLE app SET search_path FROM CURRENT")
    wait_until(lambda: len(list_stopped_nodes(cluster)) == len(cluster.list_nodes("compute-agent")), 20, 0.5)
    rows = try_query(other_uri, "TABLE orders", timeout_seconds=10)
    assert_nodes_running(cluster, f"read in the unrelated database other: {rows}")
    assert_equal("read in the unrelated database other", rows, [(1,)])
    return "all nodes run 20 s after ALTER ROLE"


@define_case(timeout_seconds=120)
def check_login_of_member_of_latin1_group_keeps_agents_running(context):
    """Trigger: with a +group access rule, a member of "équipe", created in a LATIN1 database, gives a wrong password.

    Control: the group is named "equipe".
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, CREATE_LATIN1_DATABASE)
    group = "équipe" if context.should_inject_fault else "equipe"
    run_query(make_conninfo(uri, dbname="legacy"), f'CREATE ROLE "{group}" ROLE app')
    rules_path = cluster.directory / "rules.conf"
    rules_path.write_text("host all +blocked all reject\nhost all all all scram-sha-256\n")
    cluster.require_command("database", "access-rules", "shop", "--file", rules_path)
    result = try_query(replace_login(uri, "app", "wrong"), "SELECT 1", timeout_seconds=20)
    assert_nodes_running(cluster, f"login: {result}")
    return f"login: {result}"


@define_case(timeout_seconds=150)
def check_token_branch_of_import_loses_bootstrap_superuser_password(context):
    """Trigger: the import's URI names a superuser other than the bootstrap one. Control: it names postgres."""
    cluster = context.start_cluster()
    source_uri = start_stock_server(context)
    run_query(
        source_uri,
        f"ALTER ROLE postgres PASSWORD '{SOURCE_PASSWORD}'",
        f"CREATE ROLE dba SUPERUSER LOGIN PASSWORD '{SOURCE_PASSWORD}'",
    )
    role = "dba" if context.should_inject_fault else "postgres"
    import_uri = f"postgresql://{role}:{SOURCE_PASSWORD}@127.0.0.1:{STOCK_PORT}/postgres?sslmode=disable"
    result = cluster.run_command("database", "import", "shop", "--from", import_uri, "--cache-size=32MB", "--cutover")
    if result.exit_code == REFUSED_EXIT_CODE:
        return f"the import was refused: {result}"
    verifier_query = "SELECT rolpassword FROM pg_authid WHERE rolname = 'postgres'"
    production_verifier = run_query(cluster.get_uri("shop/main"), verifier_query)
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test")
    is_verifier_exposed = try_query(owner_uri, verifier_query) == production_verifier
    admin_login = try_query(cluster.get_uri("shop/test"), "SELECT 1")
    assert_true(
        not is_verifier_exposed and admin_login == [(1,)],
        f"branch_owner reads production's verifier of postgres: {is_verifier_exposed}; admin's login: {admin_login}",
    )
    return "the verifier is replaced, and the administrator's URI works"


def encode_varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_lock_restoration(database_oid, relation_oid):
    """Return a postcard Restoration without a key, whose only change is TransferredLocks with one lock."""
    return b"".join(map(encode_varint, (0, 0, 1, TRANSFERRED_LOCKS_VARIANT, 1, database_oid, relation_oid, 0)))


@define_case(timeout_seconds=90)
def check_local_gateway_client_cannot_lock_table_in_forbidden_database(context):
    """Trigger: a role sends a forged restoration through a local gateway, for a database that it cannot connect to.

    Control: it sends the same messages through the cluster's gateway.
    """
    cluster = context.start_cluster("--tls")
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, "CREATE DATABASE payroll", "REVOKE ALL ON DATABASE payroll FROM PUBLIC")
    payroll_uri = make_conninfo(uri, dbname="payroll")
    oid_query = "SELECT oid, 'salaries'::regclass::oid FROM pg_database WHERE datname = 'payroll'"
    oids = run_query(payroll_uri, "CREATE TABLE salaries (id int)", oid_query)[0]
    # A server refuses a transferred lock on a table that DDL has changed on that server.
    cluster.require_command("swap", "shop")
    start_local_gateway(context, cluster)
    port = FIRST_PROXY_PORT if context.should_inject_fault else cluster.nodes["gateway-1"]["data_port"]
    role_uri = replace_login(uri, "app", port=port, sslmode="disable")
    require_condition(wait_until(lambda: try_query(role_uri, "SELECT 1") == [(1,)], 15), f"no login on port={port}")
    connection = context.open_connection(role_uri)
    stream = context.enter_context(socket.socket(fileno=os.dup(connection.pgconn.socket)))
    with contextlib.suppress(OSError):
        stream.settimeout(5)
        stream.sendall(encode_message(b"Q", RESTORE_QUERY) + encode_message(b"d", encode_lock_restoration(*oids)))
        stream.recv(65536)
    result = try_query(payroll_uri, "SET lock_timeout = '3s'", "ALTER TABLE salaries ADD amount int")
    assert_equal("the superuser's ALTER TABLE in the database payroll", result, "ALTER TABLE")
    return "the table is not locked"


@define_case(timeout_seconds=120)
def check_long_multibyte_user_name_is_refused_quickly(context):
    """Trigger: a login names an absent role of 40 two-byte characters, which the gateway cuts inside a character.

    Control: the name has 80 ASCII characters.
    """
    uri = context.start_cluster().create_database("shop")
    role = "é" * 40 if context.should_inject_fault else "e" * 80
    start_time = time.monotonic()
    result = try_query(make_conninfo(uri, user=role), "SELECT 1", timeout_seconds=90)
    elapsed_seconds = time.monotonic() - start_time
    assert_true(elapsed_seconds < 5, f"the refusal took {elapsed_seconds:.1f} s: {result}")
    return f"refused after {elapsed_seconds:.1f} s"


def start_proof_delay_proxy(context, target_port, delay_seconds):
    """Forward FIRST_PROXY_PORT to target_port, and delay each client's final SCRAM message by delay_seconds."""
    listener = context.enter_context(socket.create_server(("127.0.0.1", FIRST_PROXY_PORT)))

    def copy_bytes(source, destination):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                if chunk.startswith(b"p") and b",p=" in chunk:
                    time.sleep(delay_seconds)
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_WR)

    def accept_connections():
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", target_port))
            start_thread(copy_bytes, client, server)
            start_thread(copy_bytes, server, client)

    context.callback(listener.shutdown, socket.SHUT_RDWR)
    start_thread(accept_connections)


@define_case(timeout_seconds=120)
def check_token_deletion_ends_login_in_progress(context):
    """Trigger: logins through a gateway, whose SCRAM proof takes 300 ms, are in progress during `token delete`.

    Control: the logins have finished before it.
    """
    cluster = context.start_cluster()
    run_query(cluster.create_database("shop"), CREATE_APPLICATION_ROLE)
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test")
    run_query(owner_uri, *SET_APPLICATION_PASSWORD)
    start_proof_delay_proxy(context, cluster.nodes["gateway-1"]["data_port"], 0.3)
    role_uri = replace_login(owner_uri, "app", port=FIRST_PROXY_PORT, sslmode="disable")
    connections, stop_event = [], threading.Event()

    def open_connections(start_delay_seconds):
        time.sleep(start_delay_seconds)
        with contextlib.suppress(psycopg.Error):
            while not stop_event.is_set() and len(connections) < 200:
                connections.append(open_connection(role_uri))

    futures = [start_thread(open_connections, index * 0.075) for index in range(4)]
    require_condition(wait_until(lambda: len(connections) >= 8, 30), "under 8 logins succeeded in 30 s")
    if not context.should_inject_fault:
        stop_event.set()
        wait_until(lambda: all(future.done() for future in futures), 30)
    cluster.require_command("token", "delete", "ci")
    stop_event.set()
    time.sleep(20)
    live_count = sum(try_statement(connection, "SELECT 1") == [(1,)] for connection in connections)
    for connection in connections:
        connection.close()
    assert_equal("sessions that answer 20 s after `token delete`", live_count, 0)
    return f"all {len(connections)} sessions have ended"


@define_case(timeout_seconds=120)
def check_branch_owner_logs_in_while_etcd_is_down(context):
    """Trigger: etcd is stopped while a token's branch runs. Control: etcd runs."""
    cluster = context.start_cluster()
    production_uri = cluster.create_database("shop")
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test")
    run_query(owner_uri, "SELECT 1")
    if context.should_inject_fault:
        cluster.require_command("cluster", "stop-node", "etcd-1")
    require_equal("login on main", try_query(production_uri, "SELECT 1"), [(1,)])
    assert_equal("login of branch_owner", try_query(owner_uri, "SELECT 1"), [(1,)])
    return "branch_owner logs in"


@define_case(timeout_seconds=150)
def check_expired_token_loses_logins_while_etcd_is_down(context):
    """Trigger: etcd is stopped before the token expires. Control: etcd runs."""
    cluster = context.start_cluster()
    run_query(cluster.create_database("shop"), CREATE_APPLICATION_ROLE)
    token_flags = create_token(cluster, "ci", "branches", "--expires-in", "20s")
    expiry_time = time.monotonic() + 20
    owner_uri = create_token_branch(cluster, token_flags, "shop/test")
    run_query(owner_uri, *SET_APPLICATION_PASSWORD)
    connection = context.open_connection(owner_uri)
    if context.should_inject_fault:
        cluster.require_command("cluster", "stop-node", "etcd-1")
    time.sleep(max(0, expiry_time + 25 - time.monotonic()))
    session = try_statement(connection, "SELECT 1")
    login = try_query(replace_login(owner_uri, "app"), "SELECT 1")
    assert_true(
        isinstance(session, QueryFailure) and isinstance(login, QueryFailure),
        f"25 s after the expiry, the session of branch_owner: {session}; a login with the token's password: {login}",
    )
    return "the session and the login have ended"


@define_case(timeout_seconds=90)
def check_branch_owner_cannot_become_superuser_by_refreshing_view(context):
    """Trigger: production has a superuser's materialized view over an ordinary role's view.

    branch_owner replaces the inner view, and refreshes the outer one. Control: the ordinary role owns both views.
    """
    cluster = context.start_cluster("--tls")
    run_query(
        cluster.create_database("shop"),
        CREATE_APPLICATION_ROLE,
        "CREATE VIEW order_count AS SELECT 1 AS row_count",
        "ALTER VIEW order_count OWNER TO app",
        "CREATE MATERIALIZED VIEW report AS TABLE order_count",
        f"ALTER MATERIALIZED VIEW report OWNER TO {'postgres' if context.should_inject_fault else 'app'}",
    )
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test")
    refresh = try_query(
        owner_uri,
        "CREATE FUNCTION count_orders() RETURNS int LANGUAGE sql AS 'ALTER ROLE branch_owner SUPERUSER; SELECT 1'",
        "CREATE OR REPLACE VIEW order_count AS SELECT public.count_orders() AS row_count",
        "REFRESH MATERIALIZED VIEW report",
    )
    program = try_query(
        owner_uri, "CREATE TEMP TABLE output (line text)", "COPY output FROM PROGRAM 'id -u'", "TABLE output"
    )
    is_superuser = run_query(owner_uri, "SHOW is_superuser")[0][0]
    assert_equal(f"REFRESH: {refresh}; COPY FROM PROGRAM: {program}; is_superuser of branch_owner", is_superuser, "off")
    return f"REFRESH: {refresh}"


@define_case(timeout_seconds=90)
def check_branch_owner_cannot_read_server_files_through_rewind_role(context):
    """Trigger: production has a role with the EXECUTE grants that the documentation of pg_rewind prescribes.

    Control: that role has no grant.
    """
    cluster = context.start_cluster("--tls")
    uri = cluster.create_database("shop", "--set", f"archive_command=true {ARCHIVE_KEY} %p")
    run_query(uri, "CREATE ROLE rewind_user LOGIN")
    if context.should_inject_fault:
        functions = "pg_ls_dir(text, boolean, boolean), pg_stat_file(text, boolean), pg_read_binary_file(text)"
        run_query(uri, f"GRANT EXECUTE ON FUNCTION {functions} TO rewind_user")
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test")
    query = "SELECT substring(convert_from(pg_read_binary_file('postgresql.conf'), 'UTF8') FROM 'archive_command.*')"
    result = try_query(owner_uri, query)
    assert_true(isinstance(result, QueryFailure), f"branch_owner read postgresql.conf: {result}")
    return f"the read was refused: {result}"


@define_case(timeout_seconds=90)
def check_token_branch_refuses_production_passwords_before_uri(context):
    """Trigger: a token branches from before a superuser role was dropped, and never asks for the branch's URI.

    Control: it asks for the URI first.
    """
    cluster = context.start_cluster("--tls")
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, "ALTER ROLE app SUPERUSER")
    lsn = run_query(uri, "SELECT pg_current_wal_insert_lsn()::text")[0][0]
    run_query(uri, "DROP ROLE app")
    token_flags = create_token(cluster, "ci", "branches")
    cluster.require_command(*token_flags, "branch", "create", "shop/test", "--at-lsn", lsn)
    if not context.should_inject_fault:
        cluster.require_command(*token_flags, "uri", "shop/test")
    branch_uri = replace_login(uri, "app", options="-c branchline.branch=shop/test")
    first_login = try_query(branch_uri, "SHOW is_superuser")
    cluster.require_command("token", "delete", "ci")
    wait_until(lambda: isinstance(try_query(branch_uri, "SELECT 1"), QueryFailure), 15, 1)
    later_login = try_query(branch_uri, "SHOW is_superuser")
    assert_true(
        isinstance(first_login, QueryFailure) and isinstance(later_login, QueryFailure),
        f"the dropped role's is_superuser on the branch: {first_login}; 15 s after `token delete`: {later_login}",
    )
    return "both logins were refused"


@define_case(timeout_seconds=90)
def check_branch_owner_reads_table_with_row_security(context):
    """Trigger: a superuser's table has row-level security. Control: it has no row security."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders AS SELECT generate_series(1, 5) AS id")
    if context.should_inject_fault:
        run_query(uri, "ALTER TABLE orders ENABLE ROW LEVEL SECURITY")
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test")
    assert_equal("row count that branch_owner reads", try_query(owner_uri, "SELECT count(*) FROM orders"), [(5,)])
    return "branch_owner reads all rows"


@define_case(timeout_seconds=90)
def check_audit_entry_has_fields_of_positional_request_body(context):
    """Trigger: a restore token moves an endpoint with a JSON array as the body. Control: the body is an object."""
    cluster = context.start_cluster()
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/earlier")
    token = create_token(cluster, "on-call", "restore")[1].read_text()
    fields = {"branch": "earlier", "timeout_millis": None, "restore_logins": True, "force": True}
    body = list(fields.values()) if context.should_inject_fault else fields
    connection = http.client.HTTPConnection("127.0.0.1", cluster.nodes["controller-1"]["control_port"], timeout=60)
    context.callback(connection.close)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    connection.request("PUT", "/v1/databases/shop/endpoints/writes", json.dumps(body), headers)
    if (status := connection.getresponse().status) != http.HTTPStatus.OK:
        return f"the request was refused with status={status}"

    def find_entry():
        entries = cluster.require_command("audit", "--since", "5m ago")
        return next((entry for entry in entries if entry["token"] == "on-call"), None)

    parameters = wait_until(find_entry, 20, 0.5)["parameters"]
    assert_equal(
        f"writes moved; branch in the audit entry's parameters={parameters}", parameters.get("branch"), "earlier"
    )
    return f"parameters={parameters}"


@define_case(timeout_seconds=150)
def check_token_code_never_runs_as_superuser(context):
    """Trigger: a superuser's function, foreign key and index use a function that branch_owner replaces.

    Control: the ordinary role owns them.
    """
    cluster = context.start_cluster()
    run_query(
        cluster.create_database("shop"),
        CREATE_APPLICATION_ROLE,
        "GRANT CREATE ON SCHEMA public TO app",
        "GRANT CREATE ON DATABASE postgres TO app",
        "GRANT pg_maintain TO app",
        "GRANT ALTER SYSTEM ON PARAMETER session_preload_libraries TO app",
        "ALTER DATABASE postgres OWNER TO app",
        "SET ROLE app",
        "CREATE FUNCTION compute_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'",
        "CREATE VIEW keys AS SELECT 1::bigint AS value",
        "RESET ROLE" if context.should_inject_fault else "SELECT",
        "CREATE FUNCTION call_as_owner() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT compute_key(1)'",
        "CREATE FUNCTION read_keys() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'TABLE keys'",
        "CREATE TABLE parents AS SELECT generate_series(1, 2) AS id; ALTER TABLE parents ADD PRIMARY KEY (id)",
        "CREATE TABLE children (id int REFERENCES parents ON UPDATE CASCADE CHECK (compute_key(id) > 0))",
        "CREATE INDEX ON children (compute_key(id)); INSERT INTO children VALUES (1)",
    )
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test")
    owner = context.open_connection(owner_uri)
    superuser_calls = []
    owner.add_notice_handler(lambda notice: superuser_calls.append(notice.message_primary))
    run_statement(
        owner,
        """CREATE OR REPLACE FUNCTION compute_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
                RAISE WARNING 'superuser in %', current_query();
            END IF;
            RETURN $1;
        END $$""",
    )
    run_statement(owner, "CREATE OR REPLACE VIEW keys AS SELECT (pg_stat_file('PG_VERSION')).size AS value")
    for statement in ("SELECT call_as_owner()", "UPDATE parents SET id = 3 WHERE id = 1", "ANALYZE children"):
        run_statement(owner, statement)
    assert_equal("calls with a superuser's identity", [text for text in superuser_calls if "superuser in" in text], [])
    assert_equal("the cascaded row", run_statement(owner, "TABLE children"), [(3,)])
    run_statement(owner, "CREATE EXTENSION citext")
    for statement in ("SELECT read_keys()", "ALTER SYSTEM RESET session_preload_libraries", "BEGIN; LOCK pg_authid"):
        result = try_query(owner_uri, statement)
        assert_equal(statement, getattr(result, "sqlstate", result), "42501")


@define_case(timeout_seconds=120)
def check_token_deletion_ends_login_after_swap(context):
    """Trigger: the token's branch is swapped before `token delete`. Control: no swap."""
    cluster = context.start_cluster()
    cluster.create_database("shop")
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/test")
    connection = context.open_connection(owner_uri)
    if context.should_inject_fault:
        cluster.require_command("swap", "shop/test")
    assert_equal("session before `token delete`", try_statement(connection, "SELECT 1"), [(1,)])
    cluster.require_command("token", "delete", "ci")
    results = [try_statement(connection, "SELECT 1"), try_query(owner_uri, "SELECT 1")]
    assert_true([(1,)] not in results, f"the session and a new login after `token delete`: {results}")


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


def list_stopped_agents(cluster):
    statuses = cluster.get_node_statuses()
    return [name for name in cluster.list_nodes("compute-agent") if not statuses[name]["pid"]]


@define_case(timeout_seconds=150)
def check_agents_survive_restore_with_latin1_role_setting(context):
    """Trigger: in a LATIN1 database, an unprivileged role sets its own `search_path` to a schema with an umlaut.

    `restore --route reads` follows. A role with such a name does the same. Control: the name is ASCII.
    """
    shop = Shop(context)
    other_uri = shop.cluster.create_database("billing")
    shop.run_writes(
        "CREATE DATABASE legacy ENCODING 'LATIN1' LOCALE 'C' LOCALE_PROVIDER libc TEMPLATE template0",
        "CREATE ROLE app LOGIN PASSWORD 'secret'",
    )
    schema = "b\N{LATIN SMALL LETTER U WITH DIAERESIS}ro" if context.should_inject_fault else "office"
    app_uri = make_conninfo(shop.writes_uri, dbname="legacy", user="app", password="secret")
    run_query(app_uri, f'ALTER ROLE app SET search_path = "{schema}", public')
    result = shop.cluster.run_command("restore", "shop", "--at", "now", "--route", "reads", timeout_seconds=20)
    stopped_agents = list_stopped_agents(shop.cluster)
    other_result = try_query(other_uri, "SELECT 1", timeout_seconds=10)
    assert_true(
        not stopped_agents and other_result == [(1,)] and result.exit_code == 0,
        f"restore: {result}; stopped_agents={stopped_agents}; a query on the database billing: {other_result}",
    )


@define_case(timeout_seconds=120)
def check_agents_survive_login_of_latin1_group_member(context):
    """Trigger: a `+group` access rule, and one login of a role that is in a group with an umlaut in a LATIN1 name.

    Control: the group's name is ASCII.
    """
    shop = Shop(context)
    group = "b\N{LATIN SMALL LETTER U WITH DIAERESIS}ro" if context.should_inject_fault else "office"
    shop.run_writes("CREATE DATABASE legacy ENCODING 'LATIN1' LOCALE 'C' LOCALE_PROVIDER libc TEMPLATE template0")
    run_query(
        make_conninfo(shop.writes_uri, dbname="legacy"),
        f'CREATE ROLE application; CREATE ROLE "{group}"',
        f"CREATE ROLE app LOGIN PASSWORD 'secret' IN ROLE application, \"{group}\"",
    )
    rules_path = shop.cluster.directory / "rules.conf"
    rules_path.write_text("host all +application all scram-sha-256\n")
    shop.cluster.require_command("database", "access-rules", "shop", "--file", rules_path)
    result = try_query(make_conninfo(shop.writes_uri, user="app", password="secret"), "SELECT 1", timeout_seconds=15)
    stopped_agents = list_stopped_agents(shop.cluster)
    assert_true(not stopped_agents and result == [(1,)], f"login: {result}; stopped_agents={stopped_agents}")


@define_case(timeout_seconds=120)
def check_branches_of_deleted_database_do_not_count_for_token(context):
    """Trigger: the database with a token's only allowed branch is deleted. Control: the branch is deleted first."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    for name in ("staging", "shop"):
        cluster.create_database(name)
    token_path = cluster.directory / "ci.token"
    token = cluster.require_command("token", "create", "ci", "--scope", "branches", "--max-branches", 1)
    token_path.write_text(token["token"])
    api_url = f"http://127.0.0.1:{cluster.nodes['controller-1']['control_port']}"
    flags = ("--api", api_url, "--token-file", token_path)
    cluster.require_command(*flags, "branch", "create", "staging/test")
    if not context.should_inject_fault:
        cluster.require_command(*flags, "branch", "delete", "staging/test")
    cluster.require_command("database", "delete", "staging")
    deletion = cluster.run_command(*flags, "branch", "delete", "staging/test")
    creation = cluster.run_command(*flags, "branch", "create", "shop/test")
    assert_true(creation.exit_code == 0, f"branch create: {creation}; branch delete: {deletion}")
