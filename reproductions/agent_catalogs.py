"""The agent's own SQL, with unusual names, settings and locks in the catalogs."""

import shutil
from pathlib import Path

from psycopg.conninfo import make_conninfo

from .access_support import (
    APPLICATION_PASSWORD,
    CREATE_APPLICATION_ROLE,
    CREATE_LATIN1_DATABASE,
    create_token,
    create_token_branch,
    replace_login,
)
from .harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    run_query,
    run_statement,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from .incidents_support import run_postgres_program

ROLES_QUERY = """SELECT namesend(rolname), rolcanlogin, rolpassword,
    ARRAY(SELECT textsend(unnest(setconfig)) FROM pg_db_role_setting WHERE setrole = pg_authid.oid),
    ARRAY(SELECT namesend(pg_get_userbyid(roleid)) || namesend(pg_get_userbyid(grantor)) FROM pg_auth_members
        WHERE member = pg_authid.oid ORDER BY 1)
    FROM pg_authid ORDER BY 1"""


def move_writes(cluster, branch):
    result = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", branch, timeout_seconds=90)
    assert_true(result.exit_code == 0, f"endpoint set writes --branch {branch}: {result}")


def list_table_readers(uri, roles):
    return [role for role in roles if try_query(uri, f"SET ROLE {role}", "TABLE salaries") == [(1,)]]


@define_case(timeout_seconds=150)
def check_move_copies_names_of_any_encoding(context):
    """Trigger: roles, a grantor, a setting, a comment, a database and a subscription have LATIN1 names. Control: ASCII."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_LATIN1_DATABASE, "CREATE ROLE renamed")
    cluster.require_command("branch", "create", "shop/earlier")
    letter = "é" if context.should_inject_fault else "e"
    run_query(
        make_conninfo(uri, dbname="legacy"),
        f'ALTER ROLE renamed RENAME TO "{letter}"',
        f'CREATE ROLE "ren{letter} \'\\" LOGIN PASSWORD \'secret\' ADMIN "{letter}"',
        f'ALTER ROLE "ren{letter} \'\\" SET search_path = "b{letter} ", public',
        f'CREATE ROLE member; GRANT "ren{letter} \'\\" TO member GRANTED BY "{letter}"',
        f"COMMENT ON ROLE postgres IS 'caf{letter}'",
        f'CREATE DATABASE "caf{letter}"',
        f"CREATE SUBSCRIPTION \"{letter}\" CONNECTION '' PUBLICATION feed WITH (connect = false)",
    )
    cluster.require_command("database", "rotate-password", "shop")
    writes_uri = make_conninfo(cluster.get_uri("shop", "writes"), client_encoding="UTF8")
    expected_roles = run_query(writes_uri, ROLES_QUERY)
    for branch in ("earlier", "main"):
        move_writes(cluster, branch)
        assert_equal(f"roles of {branch}", run_query(writes_uri, ROLES_QUERY), expected_roles)


@define_case(timeout_seconds=120)
def check_restore_succeeds_with_renamed_superuser_and_closed_databases(context):
    """Trigger: the superuser is renamed, and postgres and template1 allow no connections. Control: neither."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, "ALTER ROLE app SUPERUSER", "CREATE DATABASE sales")
    role_uri = replace_login(cluster.get_uri("shop", "writes"), "app", dbname="sales")
    if context.should_inject_fault:
        run_query(
            role_uri,
            "ALTER ROLE postgres RENAME TO root",
            "CREATE ROLE postgres LOGIN",
            "ALTER DATABASE postgres ALLOW_CONNECTIONS false",
            "ALTER DATABASE template1 ALLOW_CONNECTIONS false",
        )
    for command in (("restore", "shop", "--at", "now", "--route", "writes"), ("swap", "shop")):
        result = cluster.run_command(*command, timeout_seconds=45)
        assert_true(result.exit_code == 0, f"{command[0]}: {result}")
    assert_equal("login after the restore", try_query(role_uri, "SELECT 1"), [(1,)])


@define_case(timeout_seconds=150)
def check_role_lock_on_target_does_not_block_move(context):
    """Trigger: on the target, one role has an open change of its own password, and another a prepared one. Control: none."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, f"CREATE ROLE courier LOGIN PASSWORD '{APPLICATION_PASSWORD}'")
    cluster.require_command("branch", "create", "shop/earlier")
    target_uri = cluster.get_uri("shop/earlier")
    if context.should_inject_fault:
        connection = context.open_connection(replace_login(target_uri, "app"))
        run_statement(connection, "BEGIN; ALTER ROLE app PASSWORD 'own'")
        run_query(
            replace_login(target_uri, "courier"), "BEGIN; ALTER ROLE courier PASSWORD 'own'; PREPARE TRANSACTION 'é'"
        )
    run_query(uri, "ALTER ROLE app PASSWORD 'current'", "ALTER ROLE courier PASSWORD 'current'")
    move_writes(cluster, "earlier")
    for role in ("app", "courier"):
        assert_equal(f"login of {role}", try_query(replace_login(target_uri, role, "current"), "SELECT 1"), [(1,)])


@define_case(timeout_seconds=120)
def check_privileges_follow_roles_that_exchange_or_reuse_names(context):
    """Trigger: two roles exchange names, and a third is dropped and created again. Control: no role changes."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(
        uri,
        "CREATE TABLE salaries AS SELECT 1 AS amount",
        "CREATE ROLE blue; CREATE ROLE green; CREATE ROLE former",
        "GRANT SELECT ON salaries TO blue, former",
    )
    cluster.require_command("branch", "create", "shop/earlier")
    if context.should_inject_fault:
        run_query(
            uri,
            "ALTER ROLE blue RENAME TO previous; ALTER ROLE green RENAME TO blue; ALTER ROLE previous RENAME TO green",
            "DROP OWNED BY former; DROP ROLE former; CREATE ROLE former",
        )
    run_query(uri, "CREATE ROLE later; GRANT SELECT ON salaries TO later")
    writes_uri, roles = cluster.get_uri("shop", "writes"), ["blue", "green", "former"]
    expected_readers = list_table_readers(writes_uri, roles)
    for branch in ("earlier", "main", "earlier", "main"):
        move_writes(cluster, branch)
        assert_equal(f"roles that read salaries on {branch}", list_table_readers(writes_uri, roles), expected_readers)
    assert_equal("a role from after the fork keeps its privilege", list_table_readers(writes_uri, ["later"]), ["later"])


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
def check_branch_without_endpoint_does_not_wait_for_synchronous_replica(context):
    """Trigger: the database has synchronous_standby_names, and its test branches have no replica. Control: no setting."""
    cluster = context.start_cluster()
    flags = ("--set", "synchronous_standby_names=replica") if context.should_inject_fault else ()
    production_uri = cluster.create_database("shop", *flags)
    cluster.require_command("branch", "create", "shop/test")
    owner_uri = create_token_branch(cluster, create_token(cluster, "ci", "branches"), "shop/mine")
    statements = ("CREATE TABLE orders ()", "BEGIN; DROP TABLE orders; PREPARE TRANSACTION 'a'", "COMMIT PREPARED 'a'")
    for uri in (cluster.get_uri("shop/test"), owner_uri):
        assert_equal("commits on a test branch", try_query(uri, *statements, timeout_seconds=20), "COMMIT PREPARED")
    if context.should_inject_fault:
        move_writes(cluster, "test")
        result = try_query(cluster.get_uri("shop/test"), "CREATE TABLE orders ()", timeout_seconds=3)
        assert_true(result != "CREATE TABLE", "production committed without its synchronous replica")
    return f"production answers {try_query(production_uri, 'SELECT 1')}"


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


@define_case(timeout_seconds=120)
def check_late_copy_of_logins_keeps_password_rotation(context):
    """Trigger: a lock on the target delays a move's copy of the logins while the password is rotated. Control: no lock."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/earlier")
    run_query(uri, CREATE_APPLICATION_ROLE, "GRANT pg_monitor TO app")
    previous_uri = cluster.get_uri("shop", "writes")
    blocker = context.open_connection(cluster.get_uri("shop/earlier"))
    if context.should_inject_fault:
        run_statement(blocker, "BEGIN; LOCK pg_auth_members IN SHARE MODE")
    move = start_thread(move_writes, cluster, "earlier")
    wait_until(lambda: move.done() or try_statement(blocker, "SELECT bool_and(granted) FROM pg_locks") != [(True,)], 60)
    cluster.require_command("database", "rotate-password", "shop")
    try_statement(blocker, "ROLLBACK")
    move.result()
    logins = [try_query(uri, "SELECT 1") == [(1,)] for uri in (previous_uri, cluster.get_uri("shop", "writes"))]
    assert_equal("logins with the previous and the current password", logins, [False, True])


@define_case(timeout_seconds=120)
def check_writes_moves_to_server_without_setting_only_with_force(context):
    """Trigger: a preloaded library is missing when the target's server starts. Control: it exists."""
    cluster = context.start_cluster()
    library_path = create_database_with_library(cluster)
    if context.should_inject_fault:
        library_path.unlink()
    cluster.require_command("branch", "create", "shop/earlier")
    move = ("endpoint", "set", "shop", "writes", "--branch", "earlier")
    exit_codes = [cluster.run_command(*move, *flags).exit_code for flags in ((), ("--force",))]
    actual = (exit_codes, cluster.get_compute("shop/earlier").get("ignored_settings"))
    expected = ([REFUSED_EXIT_CODE, 0], ["shared_preload_libraries"]) if context.should_inject_fault else ([0, 0], [])
    assert_equal("(exit codes without and with --force, ignored_settings)", actual, expected)


@define_case(timeout_seconds=180)
def check_privileges_follow_roles_from_after_the_fork_when_names_are_reused(context):
    """Trigger: on the restored branch, roles from before and after its fork are renamed or dropped, and new roles take
    their names. Then `writes` moves to a sibling, and returns to main. Control: no role changes.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(
        uri, "CREATE TABLE salaries AS SELECT 1 AS amount", "CREATE ROLE shared; GRANT SELECT ON salaries TO shared"
    )
    cluster.require_command("branch", "create", "shop/earlier")
    run_query(uri, "CREATE ROLE renamed; CREATE ROLE dropped; CREATE ROLE kept; CREATE ROLE twin")
    run_query(uri, "GRANT SELECT ON salaries TO renamed, dropped, kept, twin")
    cluster.require_command("branch", "create", "shop/sibling")
    # A role that both branches have created corresponds by name.
    run_query(cluster.get_uri("shop/earlier"), "CREATE ROLE twin")
    move_writes(cluster, "earlier")
    writes_uri, roles = cluster.get_uri("shop", "writes"), ["shared", "renamed", "dropped", "kept", "twin", "admin"]
    expected_readers = roles[:-1]
    if context.should_inject_fault:
        run_query(
            writes_uri,
            "ALTER ROLE renamed RENAME TO admin; CREATE ROLE renamed",
            "DROP OWNED BY shared; DROP ROLE shared, dropped; CREATE ROLE shared; CREATE ROLE dropped",
        )
        expected_readers = ["kept", "twin", "admin"]
    for branch in ("sibling", "earlier", "main", "sibling", "main"):
        move_writes(cluster, branch)
        if branch != "earlier":
            assert_equal(
                f"roles that read salaries on {branch}", list_table_readers(writes_uri, roles), expected_readers
            )


def create_database_with_library(cluster):
    """Return the path of the library that the database `shop` preloads."""
    library_path = cluster.directory / "auto_explain.so"
    shutil.copy(Path(run_postgres_program("pg_config", "--pkglibdir").strip(), library_path.name), library_path)
    cluster.create_database("shop", "--set", f"shared_preload_libraries={library_path}")
    return library_path


def has_library(cluster):
    return run_query(cluster.get_uri("shop"), "SHOW shared_preload_libraries") != [("",)]


@define_case(timeout_seconds=120)
def check_swap_loses_setting_only_with_force(context):
    """Trigger: a preloaded library is missing when the replacement starts. Control: it exists."""
    cluster = context.start_cluster()
    library_path = create_database_with_library(cluster)
    if context.should_inject_fault:
        library_path.unlink()
    results = [
        (cluster.run_command("swap", "shop", *flags).exit_code, has_library(cluster))
        for flags in ((), ("--force",), ())
    ]
    expected = [(REFUSED_EXIT_CODE, True), (0, False), (0, False)] if context.should_inject_fault else [(0, True)] * 3
    assert_equal("(exit code, has library) of a swap without, with and without --force", results, expected)


@define_case(timeout_seconds=180)
def check_crash_does_not_fail_over_to_standby_without_setting(context):
    """Trigger: a preloaded library is missing only while the standby starts. Then the primary crashes. Control: it exists."""
    cluster = context.start_cluster()
    library_path, compute = create_database_with_library(cluster), cluster.get_compute("shop")
    hidden_path = library_path.rename(library_path.with_suffix(".hidden" if context.should_inject_fault else ".so"))
    cluster.require_command("database", "update", "shop", "--standbys", 1)

    def has_standby_started():
        logs = [
            (cluster.directory / "logs" / f"{name}.log").read_text() for name in cluster.list_nodes("compute-agent")
        ]
        return any("ready to accept read-only connections" in log for log in logs)

    def is_standby_ready():
        has_library(cluster)
        return any(standby["ready"] for standby in cluster.require_command("database", "show", "shop")["standbys"])

    require_condition(wait_until(lambda: is_standby_ready() or has_standby_started(), 90), "no standby has started")
    wait_until(is_standby_ready, 10)
    hidden_path.rename(library_path)
    kill_processes(cluster.list_server_processes(compute))
    cluster.wait_for_compute("shop", previous_pid=compute["pid"])
    assert_true(has_library(cluster), "production runs without shared_preload_libraries")


@define_case(timeout_seconds=120)
def check_fatal_alter_system_value_of_database_setting_does_not_refuse_move(context):
    """Trigger: ALTER SYSTEM has a fatal value for a setting that the database has too. Control: the database has another."""
    cluster = context.start_cluster()
    uri = cluster.create_database(
        "shop", "--set", "max_connections=50" if context.should_inject_fault else "work_mem=7MB"
    )
    run_query(uri, "ALTER SYSTEM SET max_connections = 1", "CREATE TABLE orders ()")
    cluster.require_command("branch", "create", "shop/earlier")
    move_writes(cluster, "earlier")
    assert_equal("ignored_settings", cluster.get_compute("shop/earlier")["ignored_settings"], ["max_connections"])
