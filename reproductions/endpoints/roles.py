"""Logins, passwords and privileges follow an endpoint to another branch."""

import random
import signal
import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.access import (
    APPLICATION_PASSWORD,
    CREATE_APPLICATION_ROLE,
    CREATE_LATIN1_DATABASE,
    list_accepted_passwords,
    replace_login,
)
from reproductions.support.databases import (
    CLUSTER_FLAGS,
    COUNT_ORDERS,
    CREATE_TABLES,
    FAST_STORAGE_FLAGS,
    TWO_CONTROLLER_FLAGS,
)
from reproductions.support.moves import assert_writes_moves, has_writes_move_begun, start_blocked_move
from reproductions.support.nodes import pause_processes
from reproductions.support.replication import import_database
from reproductions.support.sessions import Database
from reproductions.support.shop import Shop, get_target_time, restore_before_bad_update, wait_for_writes_branch
from reproductions.support.stock import StockServer, require_program

ROLES_QUERY = """SELECT namesend(rolname), rolcanlogin, rolpassword,
    ARRAY(SELECT textsend(unnest(setconfig)) FROM pg_db_role_setting WHERE setrole = pg_authid.oid),
    ARRAY(SELECT namesend(pg_get_userbyid(roleid)) || namesend(pg_get_userbyid(grantor)) FROM pg_auth_members
        WHERE member = pg_authid.oid ORDER BY 1)
    FROM pg_authid ORDER BY 1"""
SELECT_ROLES = "SELECT rolname, rolcanlogin, left(md5(rolpassword), 6) FROM pg_authid WHERE oid >= 16384 ORDER BY 1"
ADVANCE_OID_COUNTER = "SELECT max(pg_nextoid('pg_class', 'oid', 'pg_class_oid_index')) FROM generate_series(1, 40000)"
CREATE_ORDERS = "CREATE TABLE orders AS SELECT generate_series(1, 100) AS id"


@define_case(timeout_seconds=120)
def check_restore_keeps_privileges_of_renamed_role_whose_name_is_reused(context):
    """Trigger: production renames alice to alice_admin and creates a new, unprivileged alice, before a restore.

    Control: the new role is named bob.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    login = f"LOGIN PASSWORD '{APPLICATION_PASSWORD}'"
    run_query(
        uri, "CREATE TABLE salaries AS SELECT 1 AS id", f"CREATE ROLE alice {login}", "GRANT ALL ON salaries TO alice"
    )
    cluster.require_command("branch", "create", "shop/earlier")
    new_role = "alice" if context.should_inject_fault else "bob"
    run_query(uri, "ALTER ROLE alice RENAME TO alice_admin", f"CREATE ROLE {new_role} {login}")
    writes_uri = cluster.get_uri("shop", "writes")

    def list_allowed_roles():
        roles = ("alice_admin", new_role)
        return [role for role in roles if try_query(replace_login(writes_uri, role), "TABLE salaries") == [(1,)]]

    require_equal("roles that read salaries before the move", list_allowed_roles(), ["alice_admin"])
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "earlier")
    assert_equal("roles that read salaries after the move", list_allowed_roles(), ["alice_admin"])
    return "only alice_admin reads salaries"


@define_case(timeout_seconds=90)
def check_grantor_can_revoke_membership_after_writes_move(context):
    """Trigger: a role with ADMIN grants a membership after the fork, `writes` moves, and the role revokes it.

    Control: the grant precedes the fork.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, "CREATE ROLE payroll ADMIN app", "CREATE ROLE contractor")
    grantor_uri = replace_login(cluster.get_uri("shop", "writes"), "app")
    if not context.should_inject_fault:
        run_query(grantor_uri, "GRANT payroll TO contractor")
    cluster.require_command("branch", "create", "shop/earlier")
    run_query(grantor_uri, "GRANT payroll TO contractor")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "earlier")
    result = run_query(grantor_uri, "REVOKE payroll FROM contractor")
    rows = run_query(grantor_uri, "SELECT pg_has_role('contractor', 'payroll', 'MEMBER')")
    assert_equal(f"the grantor's statement returned {result!r}; contractor is a member", rows, [(False,)])
    return "the membership is revoked"


@define_case(timeout_seconds=170)
def check_slow_password_verifier_does_not_block_restore(context):
    """Trigger: after the fork, a role with only LOGIN changes its own password with a large scram_iterations.

    Control: scram_iterations has its default.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE)
    cluster.require_command("branch", "create", "shop/earlier")
    iteration_count = 20_000_000 if context.should_inject_fault else 4096
    start_time = time.monotonic()
    run_query(replace_login(uri, "app"), f"SET scram_iterations = {iteration_count}", "ALTER ROLE app PASSWORD 'new'")
    change_seconds = time.monotonic() - start_time
    result = cluster.run_command("endpoint", "set", "shop", "writes", "--branch", "earlier", timeout_seconds=90)
    assert_true(
        result.exit_code == 0 and result.elapsed_seconds < 5,
        f"change_seconds={change_seconds:.0f}; endpoint set: {result}",
    )
    return f"endpoint set: {result}"


@define_case(timeout_seconds=90)
def check_role_comment_does_not_remove_production_passwords(context):
    """Trigger: on main, a CREATEROLE role creates branch_owner with the comment "Branchline login x".

    A login as branch_owner with a wrong password follows. Control: the comment is "x".
    """
    cluster = context.start_cluster("--tls")
    uri = cluster.create_database("shop")
    login = f"LOGIN PASSWORD '{APPLICATION_PASSWORD}'"
    run_query(
        uri, CREATE_APPLICATION_ROLE, f"CREATE ROLE team_lead CREATEROLE {login}", f"CREATE ROLE dba SUPERUSER {login}"
    )
    connection = context.open_connection(replace_login(uri, "app"))
    run_query(replace_login(uri, "dba"), "BEGIN", "CREATE ROLE new_role", "PREPARE TRANSACTION 'pending'")
    comment = "Branchline login x" if context.should_inject_fault else "x"
    try_query(
        replace_login(uri, "team_lead"), "CREATE ROLE branch_owner", f"COMMENT ON ROLE branch_owner IS '{comment}'"
    )
    try_query(replace_login(uri, "branch_owner", "wrong"), "SELECT 1")
    state = {
        "open connection of app": try_statement(connection, "SELECT 1"),
        "login of app": try_query(replace_login(uri, "app"), "SELECT 1"),
        "login of dba": try_query(replace_login(uri, "dba"), "SELECT 1"),
        "prepared transaction count": try_query(uri, "SELECT count(*) FROM pg_prepared_xacts"),
    }
    failures = {name: getattr(result, "sqlstate", result) for name, result in state.items() if result != [(1,)]}
    assert_equal("failures on main", failures, {})
    return "main keeps its passwords, sessions and prepared transactions"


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
        assert_writes_moves(cluster, branch)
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
    assert_writes_moves(cluster, "earlier")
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
        assert_writes_moves(cluster, branch)
        assert_equal(f"roles that read salaries on {branch}", list_table_readers(writes_uri, roles), expected_readers)
    assert_equal("a role from after the fork keeps its privilege", list_table_readers(writes_uri, ["later"]), ["later"])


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
    move = start_thread(assert_writes_moves, cluster, "earlier")
    wait_until(lambda: move.done() or try_statement(blocker, "SELECT bool_and(granted) FROM pg_locks") != [(True,)], 60)
    cluster.require_command("database", "rotate-password", "shop")
    try_statement(blocker, "ROLLBACK")
    move.result()
    logins = [try_query(uri, "SELECT 1") == [(1,)] for uri in (previous_uri, cluster.get_uri("shop", "writes"))]
    assert_equal("logins with the previous and the current password", logins, [False, True])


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
    run_query(uri, "CREATE ROLE renamed; CREATE ROLE dropped; CREATE ROLE kept")
    run_query(uri, "GRANT SELECT ON salaries TO renamed, dropped, kept")
    cluster.require_command("branch", "create", "shop/sibling")
    assert_writes_moves(cluster, "earlier")
    writes_uri, roles = cluster.get_uri("shop", "writes"), ["shared", "renamed", "dropped", "kept", "admin"]
    expected_readers = roles[:-1]
    if context.should_inject_fault:
        run_query(
            writes_uri,
            "ALTER ROLE renamed RENAME TO admin; CREATE ROLE renamed",
            "DROP OWNED BY shared; DROP ROLE shared, dropped; CREATE ROLE shared; CREATE ROLE dropped",
        )
        expected_readers = ["kept", "admin"]
        move_despite_ambiguous_roles(cluster, "writes", "sibling", "dropped")
    for branch in ("sibling", "earlier", "main", "sibling", "main"):
        assert_writes_moves(cluster, branch)
        if branch != "earlier":
            assert_equal(
                f"roles that read salaries on {branch}", list_table_readers(writes_uri, roles), expected_readers
            )


def create_roles(uri, suffix):
    run_query(
        uri,
        f"CREATE ROLE app_{suffix} LOGIN PASSWORD 'old'",
        f"CREATE ROLE former_admin_{suffix} LOGIN SUPERUSER PASSWORD 'old'",
    )


def change_roles(connection, suffix):
    """Change roles in one transaction, and return all roles as that transaction left them."""
    cursor = connection.execute(
        f"""ALTER ROLE app_{suffix} PASSWORD 'new'; DROP ROLE former_admin_{suffix};
        CREATE ROLE billing_{suffix} LOGIN PASSWORD 'new'; {SELECT_ROLES}"""
    )
    while cursor.nextset():
        pass
    return cursor.fetchall()


def assert_roles(name, uri, expected_roles):
    roles = set(run_query(uri, SELECT_ROLES))
    unexpected_roles, missing_roles = roles - set(expected_roles), set(expected_roles) - roles
    assert_true(roles == set(expected_roles), f"{name}: {unexpected_roles=} {missing_roles=}")


@define_case(timeout_seconds=350)
def check_slow_move_keeps_later_role_changes(context):
    """Role changes that commit right after a move of `writes` stay. There is no fault, and links take 10 ms.

    Trigger: an open transaction makes `endpoint set` wait for its default `--timeout` of 5 s. Control: `--timeout 2s`.
    """
    cluster = context.start_cluster("--link-delay", "10ms")
    run_query(cluster.create_database("shop"), CREATE_TABLES)
    writes_uri = cluster.get_uri("shop", "writes")
    for round_number in range(1, 13):
        create_roles(writes_uri, round_number)
        administrator = context.open_connection(writes_uri)
        flags = [] if context.should_inject_fault else ["--timeout", "2s"]
        move = start_blocked_move(context, cluster, f"restored-{round_number}", *flags)
        # The gateway holds this transaction, and runs it on the new branch.
        expected_roles = change_roles(administrator, round_number)
        require_equal("exit code of endpoint set", move.result().exit_code, 0)
        time.sleep(1.5)
        assert_roles(f"{round_number=}", writes_uri, expected_roles)
    return f"round_count={round_number}"


@define_case(timeout_seconds=120)
def check_paused_controller_keeps_later_role_changes(context):
    """Role changes that commit 3 s after a move of `writes` stay.

    Trigger: controller-1 is paused while its `endpoint set` waits for an open transaction. The command completes on
    controller-2, roles change on the new production branch, and controller-1 resumes. Control: no pause.
    """
    cluster = context.start_cluster("--controllers", 2)
    run_query(cluster.create_database("shop"), CREATE_TABLES)
    writes_uri, controller_processes = cluster.get_uri("shop", "writes"), cluster.list_processes("controller-1")
    create_roles(writes_uri, 1)
    move = start_blocked_move(context, cluster, "restored")
    with pause_processes(controller_processes if context.should_inject_fault else []):
        require_equal("exit code of endpoint set", move.result().exit_code, 0)
        time.sleep(3)
        expected_roles = change_roles(context.open_connection(writes_uri), 1)
        time.sleep(3)
        require_equal("roles before the resumption", run_query(writes_uri, SELECT_ROLES), expected_roles)
    time.sleep(6)
    assert_roles("after the resumption", writes_uri, expected_roles)
    return f"endpoint set: {move.result()}"


def assert_role_changes_persist(shop, run_after_changes):
    shop.run_writes("ALTER ROLE app PASSWORD 'current'", "CREATE ROLE courier LOGIN PASSWORD 'current'")
    run_after_changes()
    time.sleep(6)
    logins = [("app", "current"), ("app", "leaked"), ("courier", "current")]
    results = [
        try_query(make_conninfo(shop.writes_uri, user=user, password=password), "SELECT 1") for user, password in logins
    ]
    accepted_logins = [
        login for login, result in zip(logins, results, strict=True) if not isinstance(result, QueryFailure)
    ]
    assert_equal("accepted logins 6 s after the commits", accepted_logins, [logins[0], logins[2]])


@define_case(timeout_seconds=90)
def check_role_change_survives_slow_move(context):
    """Trigger: an open `DROP TABLE` outlasts the move's 5 s, so the reconciler repeats the transfer beside the request.

    As soon as `endpoint set writes` has returned, a password is changed and a role is created on production.
    Control: the transaction is rolled back before the move.
    """
    shop = Shop(context)
    shop.run_writes("CREATE ROLE app LOGIN PASSWORD 'leaked'")
    restore_before_bad_update(shop)
    mistake = context.open_connection(shop.writes_uri)
    run_statement(mistake, "BEGIN; DROP TABLE orders")
    if not context.should_inject_fault:
        run_statement(mistake, "ROLLBACK")
    move_result = shop.move_writes("before")
    require_equal("exit code of endpoint set", move_result.exit_code, 0)
    return assert_role_changes_persist(shop, lambda: None)


@define_case(timeout_seconds=120)
def check_role_change_survives_resumed_controller(context):
    """Trigger: the controller that moves `writes` is paused, the other one completes the move, and the first resumes.

    Roles are changed on production in between. Control: no pause.
    """
    shop = Shop(context, "--controllers", 2)
    shop.run_writes("CREATE ROLE app LOGIN PASSWORD 'leaked'")
    restore_before_bad_update(shop)
    processes = shop.cluster.list_processes("controller-1") if context.should_inject_fault else []
    transaction = context.open_connection(shop.writes_uri)
    run_statement(transaction, "BEGIN; INSERT INTO orders DEFAULT VALUES")
    move = start_thread(shop.move_writes, "before")
    wait_for_writes_branch(shop, "before")
    time.sleep(0.3)
    send_signal(processes, signal.SIGSTOP)
    run_statement(transaction, "COMMIT")
    require_equal("exit code of endpoint set", move.result(60).exit_code, 0)
    return assert_role_changes_persist(shop, lambda: send_signal(processes, signal.SIGCONT))


@define_case(timeout_seconds=60)
def check_renamed_role_keeps_privileges_when_name_is_reused(context):
    """Trigger: after the target, role `analyst` is renamed to `finance`, and a new `analyst` is created.

    Control: the new role has another name.
    """
    shop = Shop(context)
    shop.run_writes(
        "CREATE TABLE salaries AS SELECT 1 AS amount",
        "CREATE ROLE analyst LOGIN PASSWORD 'secret'",
        "GRANT SELECT ON salaries TO analyst",
    )
    target_time = get_target_time()
    new_role = "analyst" if context.should_inject_fault else "intern"
    shop.run_writes("ALTER ROLE analyst RENAME TO finance", f"CREATE ROLE {new_role} LOGIN PASSWORD 'secret'")
    shop.restore_reads("before", "--at", target_time)
    uris = {role: make_conninfo(shop.reads_uri, user=role, password="secret") for role in ("finance", new_role)}
    readers = [role for role, uri in uris.items() if try_query(uri, "TABLE salaries") == [(1,)]]
    assert_equal("roles that can read salaries through reads", readers, ["finance"])


@define_case(timeout_seconds=60)
def check_refused_move_keeps_logins_of_reads(context):
    """Trigger: `endpoint set writes --restore-logins` is refused with exit code 3 because of a prepared transaction.

    Control: the refused command has no `--restore-logins`.
    """
    shop = Shop(context)
    shop.run_writes("CREATE ROLE app LOGIN PASSWORD 'leaked'")
    target_time = get_target_time()
    shop.run_writes("ALTER ROLE app PASSWORD 'current'", "BEGIN; CREATE TABLE events (); PREPARE TRANSACTION 'pending'")
    shop.restore_reads("before", "--at", target_time)
    result = shop.move_writes("before", *(["--restore-logins"] if context.should_inject_fault else []))
    require_equal("exit code of endpoint set", result.exit_code, REFUSED_EXIT_CODE)
    time.sleep(3)
    uris = {
        password: make_conninfo(shop.reads_uri, user="app", password=password) for password in ("current", "leaked")
    }
    accepted_passwords = [password for password, uri in uris.items() if try_query(uri, "SELECT 1") == [(1,)]]
    assert_equal("passwords that reads accepts after exit code 3", accepted_passwords, ["current"])


@define_case(timeout_seconds=60)
def check_role_created_during_incident_keeps_settings(context):
    """Trigger: between step 2 and ending B, a role is created, and gets its settings 3 s later. Control: at once."""
    shop = Shop(context)
    restore_before_bad_update(shop)
    creation = "CREATE ROLE reporter LOGIN PASSWORD 'secret';"
    if context.should_inject_fault:
        shop.run_writes(creation)
        time.sleep(3)
    shop.run_writes(f"{'' if context.should_inject_fault else creation} ALTER ROLE reporter SET search_path = reports")
    time.sleep(3)
    require_equal("exit code of endpoint set", shop.move_writes("before").exit_code, 0)
    search_path = run_query(make_conninfo(shop.writes_uri, user="reporter", password="secret"), "SHOW search_path")
    assert_equal("search_path of the role that was created after the target", search_path, [("reports",)])


@define_case(timeout_seconds=170)
def check_password_rotation_survives_concurrent_move(context):
    """Trigger: `database rotate-password` starts during `endpoint set writes`, up to 60 times. Control: after it."""
    shop = Shop(context)
    restore_before_bad_update(shop)
    move_seconds = 0
    for attempt in range(60):
        previous_uri = shop.cluster.get_uri("shop", "writes")
        move = start_thread(shop.move_writes, ("before", "main")[attempt % 2])
        if context.should_inject_fault:
            time.sleep(move_seconds * random.uniform(0.2, 0.8))
        else:
            move.result(60)
        shop.cluster.require_command("database", "rotate-password", "shop")
        require_equal("exit code of endpoint set", move.result(60).exit_code, 0)
        move_seconds = move.result().elapsed_seconds
        current_uri = shop.cluster.get_uri("shop", "writes")
        if try_query(current_uri, "SELECT 1") != [(1,)]:
            time.sleep(5)
            results = [try_query(uri, "SELECT 1") for uri in (current_uri, previous_uri)]
            assert_true(
                results[0] == [(1,)],
                f"attempt={attempt}, after both exited with 0: current URI: {results[0]}; previous URI: {results[1]}",
            )


@define_case(timeout_seconds=60)
def check_grantor_can_revoke_copied_membership(context):
    """Trigger: a role with ADMIN OPTION grants a membership after the target, and revokes it after ending B.

    Control: it grants the membership before the target.
    """
    shop = Shop(context)
    shop.run_writes("CREATE ROLE finance; CREATE ROLE intern; CREATE ROLE manager")
    shop.run_writes("GRANT finance TO manager WITH ADMIN OPTION")
    early_time = get_target_time()
    shop.run_writes("SET ROLE manager", "GRANT finance TO intern")
    target_time = early_time if context.should_inject_fault else get_target_time()
    shop.restore_reads("before", "--at", target_time, "--route", "writes")
    shop.run_writes("SET ROLE manager", "REVOKE finance FROM intern")
    assert_equal(
        "membership after REVOKE", shop.run_writes("SELECT pg_has_role('intern', 'finance', 'USAGE')"), [(False,)]
    )


def import_source_with_old_role(context, high_oid=3_000_000_000):
    """The role `reporter` may read `orders`. With the trigger, the OID counter has wrapped around since its creation."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), StockServer(context).create_data_directory()
    oids = (high_oid, 100_000) if context.should_inject_fault else (100_000, high_oid)
    require_program("pg_resetwal", "--next-oid", oids[0], source.data_directory)
    source.start_server()
    run_query(
        source.uri, CREATE_ORDERS, "CREATE ROLE reporter LOGIN PASSWORD 'old'", "GRANT SELECT ON orders TO reporter"
    )
    source.stop_server()
    require_program("pg_resetwal", "--next-oid", oids[1], source.data_directory)
    return cluster, import_database(cluster, "shop", source.start_server().uri)


def query_restored_orders(cluster, target_time, role, password):
    cluster.require_command("restore", "shop", "--at", target_time, "--route", "reads")
    return try_query(make_conninfo(cluster.get_uri("shop", "reads"), user=role, password=password), COUNT_ORDERS)


@define_case(timeout_seconds=150)
def check_renamed_role_keeps_privileges_after_oid_wraparound(context):
    """Trigger: a role from before a wraparound of the OID counter is renamed after a restore's target.

    Control: the counter has only grown.
    """
    cluster, uri = import_source_with_old_role(context)
    target_time = get_target_time()
    run_query(uri, "ALTER ROLE reporter RENAME TO analyst")
    assert_equal("orders on reads", query_restored_orders(cluster, target_time, "analyst", "old"), [(100,)])


@define_case(timeout_seconds=150)
def check_reused_role_name_gets_no_privileges_after_oid_wraparound(context):
    """Trigger: a role from before a wraparound of the OID counter is dropped after a restore's target, and its name reused.

    Control: the counter has only grown.
    """
    cluster, uri = import_source_with_old_role(context)
    target_time = get_target_time()
    run_query(uri, "DROP OWNED BY reporter", "DROP ROLE reporter", "CREATE ROLE reporter LOGIN PASSWORD 'new'")
    result = query_restored_orders(cluster, target_time, "reporter", "new")
    assert_true(getattr(result, "sqlstate", None) == "42501", f"the new role has no grant, and its query gave {result}")


@define_case(timeout_seconds=150)
def check_reused_role_name_gets_no_privileges_on_parent_after_oid_wraparound(context):
    """Trigger: a restored branch drops a role from before a wraparound and reuses its name, and `reads` is on its parent.

    Control: the counter has only grown.
    """
    cluster, uri = import_source_with_old_role(context)
    cluster.require_command("restore", "shop", "--at", "now", "--route", "reads,writes")
    run_query(uri, "DROP OWNED BY reporter", "DROP ROLE reporter", "CREATE ROLE reporter LOGIN PASSWORD 'new'")
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "main")
    result = try_query(make_conninfo(cluster.get_uri("shop", "reads"), user="reporter", password="new"), COUNT_ORDERS)
    assert_true(getattr(result, "sqlstate", None) == "42501", f"the new role has no grant, and its query gave {result}")


@define_case(timeout_seconds=150)
def check_roles_keep_their_privileges_after_oid_counter_passes_them(context):
    """Trigger: after a wraparound, the target's OID counter passes an old role. Production renames that role twice, and
    gives each previous name to a new role. Control: the counter has only grown.
    """
    cluster, uri = import_source_with_old_role(context, high_oid=120_000)
    cluster.require_command("branch", "create", "shop/target")
    run_query(cluster.get_uri("shop/target"), ADVANCE_OID_COUNTER)
    for previous_name, name in (("reporter", "analyst"), ("analyst", "auditor")):
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "main")
        run_query(uri, f"ALTER ROLE {previous_name} RENAME TO {name}", f"CREATE USER {previous_name} PASSWORD 'old'")
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "target")
        reads_uri = make_conninfo(cluster.get_uri("shop", "reads"), password="old")
        assert_equal(f"orders of {name}", try_query(reads_uri, COUNT_ORDERS, user=name), [(100,)])
        result = try_query(reads_uri, COUNT_ORDERS, user=previous_name)
        assert_true(getattr(result, "sqlstate", None) == "42501", f"the new role has no grant, but {result=}")


@define_case(timeout_seconds=150)
def check_changed_role_keeps_its_privileges_after_oid_counter_passes_it(context):
    """The target changes an old role and replaces its only grant. Production renames the role and reuses its name.

    Trigger: after a wraparound, the target's OID counter passes that role. Control: the counter has only grown.
    """
    cluster, uri = import_source_with_old_role(context, high_oid=120_000)
    cluster.require_command("branch", "create", "shop/target")
    run_query(
        cluster.get_uri("shop/target"),
        ADVANCE_OID_COUNTER,
        "ALTER ROLE reporter CONNECTION LIMIT 10",
        "REVOKE SELECT ON orders FROM reporter",
        "GRANT SELECT ON orders TO reporter",
    )
    run_query(uri, "ALTER ROLE reporter RENAME TO analyst", "CREATE USER reporter PASSWORD 'old'")
    move_endpoints(cluster, "target", "reporter" if context.should_inject_fault else None)
    expected_rows = [] if context.should_inject_fault else [("analyst",)]
    query = (
        "SELECT role FROM unnest('{analyst,reporter}'::name[]) role WHERE has_table_privilege(role, 'orders', 'SELECT')"
    )
    assert_equal("roles that can read orders", run_query(cluster.get_uri("shop", "reads"), query), expected_rows)


def move_despite_ambiguous_roles(cluster, endpoint, branch, names):
    """Assert that the move is refused for names and changes nothing. Then force it."""

    def read_state():
        return cluster.require_command("endpoint", "list", "shop"), run_query(
            cluster.get_uri(f"shop/{branch}"), ROLES_QUERY
        )

    arguments, previous_state = ("endpoint", "set", "shop", endpoint, "--branch", branch), read_state()
    result = cluster.run_command(*arguments)
    is_refused = result.exit_code == REFUSED_EXIT_CODE and f": {names}; --force" in result.error["message"]
    assert_true(is_refused, f"the move to {branch=} was not refused for {names=}: {result}")
    assert_equal("endpoints and roles after the refusal", read_state(), previous_state)
    cluster.require_command(*arguments, "--force")


def move_endpoints(cluster, branch, ambiguous_names=None):
    if ambiguous_names:
        move_despite_ambiguous_roles(cluster, "reads", branch, ambiguous_names)
    for endpoint in ("reads", "writes"):
        cluster.require_command("endpoint", "set", "shop", endpoint, "--branch", branch)


@define_case(timeout_seconds=150)
def check_reused_role_name_gets_no_privileges_after_return_to_main(context):
    """Trigger: a restored branch drops a role from after its fork, and a new role takes the name. The endpoints move to a
    second restore, which never had the old role, and return to main. Control: they return directly.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE salaries AS SELECT 1 AS amount")
    for branch in ("first", "second"):
        cluster.require_command("branch", "create", f"shop/{branch}")
    run_query(uri, "CREATE ROLE alex; GRANT SELECT ON salaries TO alex")
    move_endpoints(cluster, "first")
    writes_uri = cluster.get_uri("shop", "writes")
    run_query(writes_uri, "DROP ROLE alex", "CREATE ROLE alex LOGIN PASSWORD 'other person'")
    if context.should_inject_fault:
        move_endpoints(cluster, "second")
    move_endpoints(cluster, "main", "alex")
    assert_equal("roles that read salaries", list_table_readers(writes_uri, ["alex"]), [])


@define_case(timeout_seconds=150)
def check_reused_role_name_gets_no_privileges_after_second_restore(context):
    """Trigger: main drops a role, and a new role takes the name. The endpoints move to a branch from before the old role,
    and then to a later one that has it. Control: they move to the later one directly.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE salaries AS SELECT 1 AS amount")
    cluster.require_command("branch", "create", "shop/earlier")
    run_query(uri, "CREATE ROLE alex; GRANT SELECT ON salaries TO alex")
    cluster.require_command("branch", "create", "shop/later")
    run_query(uri, "DROP OWNED BY alex; DROP ROLE alex", "CREATE ROLE alex LOGIN PASSWORD 'other person'")
    if context.should_inject_fault:
        move_endpoints(cluster, "earlier")
    move_endpoints(cluster, "later", "alex" if context.should_inject_fault else None)
    assert_equal("roles that read salaries", list_table_readers(cluster.get_uri("shop", "writes"), ["alex"]), [])


@define_case(timeout_seconds=120)
def check_later_copy_to_reads_omits_ambiguous_role(context):
    """Trigger: production and the branch of `reads` each create a role of one name. Control: the names differ."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri, name = cluster.create_database("shop"), "app" if context.should_inject_fault else "other"
    run_query(uri, "CREATE TABLE salaries AS SELECT 1 AS amount; CREATE ROLE former LOGIN")
    cluster.require_command("branch", "create", "shop/first")
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "first")
    branch_uri = cluster.get_uri("shop/first")
    run_query(branch_uri, "CREATE ROLE app; GRANT SELECT ON salaries TO app")
    run_query(uri, f"CREATE ROLE {name} IN ROLE former; ALTER ROLE former NOLOGIN")
    query = "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'former'"
    assert_true(wait_until(lambda: run_query(branch_uri, query) == [(False,)], 60), "the revocation was not copied")
    assert_equal("roles that read salaries", list_table_readers(branch_uri, ["app"]), ["app"])
    if context.should_inject_fault:
        move_despite_ambiguous_roles(cluster, "reads", "first", "app")
    assert_equal("production's roles that read salaries", list_table_readers(branch_uri, [name]), [])


@define_case(timeout_seconds=120)
def check_independently_created_roles_are_ambiguous(context):
    """Trigger: two siblings create a role with the same name, which also gets the same OID. Control: the names differ."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    run_query(cluster.create_database("shop", "--set=autovacuum=off"), "CREATE TABLE salaries AS SELECT 1 AS amount")
    uri, name = cluster.get_uri("shop", "writes"), "app" if context.should_inject_fault else "other"
    for branch in ("first", "second"):
        cluster.require_command("branch", "create", f"shop/{branch}")
    assert_writes_moves(cluster, "first")
    oid = run_query(uri, f"CREATE ROLE {name}", f"SELECT '{name}'::regrole::oid")
    statements = ("CREATE ROLE app; GRANT SELECT ON salaries TO app", "SELECT 'app'::regrole::oid")
    require_equal("OID of the sibling's role", run_query(cluster.get_uri("shop/second"), *statements), oid)
    if context.should_inject_fault:
        move_despite_ambiguous_roles(cluster, "writes", "second", "app")
    else:
        assert_writes_moves(cluster, "second")
    assert_equal("roles that read salaries", list_table_readers(uri, [name]), [])
    assert_writes_moves(cluster, "first")


@define_case(timeout_seconds=120)
def check_restore_logins_after_controller_crash(context):
    """Trigger: the controller dies after it has copied the logins for `endpoint set reads`, and the command retries.

    A row lock on the branch delays the copy until the controller is paused. Control: the same lock, and no crash.
    """
    database = Database(context, "CREATE ROLE dispatch LOGIN PASSWORD 'correct'", cluster_flags=TWO_CONTROLLER_FLAGS)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/restored")
    restored_uri = cluster.get_uri("shop/restored")
    run_query(database.writes_uri, "ALTER ROLE dispatch PASSWORD 'mistaken'")
    blocker, observer = context.open_connection(restored_uri), context.open_connection(restored_uri)
    controller_processes = cluster.list_processes(cluster.list_nodes("controller")[0])
    run_statement(blocker, "BEGIN; ALTER ROLE dispatch CONNECTION LIMIT 5")
    move_arguments = ("endpoint", "set", "shop", "reads", "--branch", "restored")
    move = start_thread(cluster.run_command, *move_arguments)
    query = "SELECT 1 FROM pg_locks WHERE NOT granted"
    require_condition(wait_until(lambda: run_statement(observer, query), 10, 0.01), "the copy did not wait")
    if context.should_inject_fault:
        send_signal(controller_processes, signal.SIGSTOP)
    run_statement(blocker, "ROLLBACK")
    if context.should_inject_fault:
        wait_until(lambda: list_accepted_passwords(restored_uri, "mistaken"), 5)
        kill_processes(controller_processes)
    require_equal(f"exit code of {move.result()}", move.result().exit_code, 0)
    result = cluster.run_command(*move_arguments, "--restore-logins")
    passwords = list_accepted_passwords(database.reads_uri, "correct", "mistaken")
    assert_true(result.exit_code != 0 or passwords == ["correct"], f"reads accepts {passwords=} after {result}")


@define_case(timeout_seconds=90)
def check_move_counts_no_commit_on_unused_branch(context):
    """Trigger: the database has a role, and `writes` returns from a branch that no client has used. Control: no role."""
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    if context.should_inject_fault:
        run_query(uri, "CREATE ROLE app LOGIN")
    cluster.require_command("restore", "shop", "--at", "now", "--route", "writes")
    moved = cluster.require_command("endpoint", "set", "shop", "writes", "--branch", "main")
    assert_equal("commits left behind", moved["left_behind"]["commit_count"], 0)


@define_case(timeout_seconds=150)
def check_role_name_reused_between_two_restores_gets_no_privileges(context):
    """Trigger: main drops a role, and the endpoints move to a branch from before that role. A new role takes the name there,
    and they move to a later branch that has the old role. Control: the new role is created before the first move.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    writes_uri, create_role = cluster.get_uri("shop", "writes"), "CREATE ROLE alex LOGIN PASSWORD 'other person'"
    run_query(uri, "CREATE TABLE salaries AS SELECT 1 AS amount")
    cluster.require_command("branch", "create", "shop/earlier")
    run_query(uri, "CREATE ROLE alex; GRANT SELECT ON salaries TO alex")
    cluster.require_command("branch", "create", "shop/later")
    run_query(uri, "DROP OWNED BY alex; DROP ROLE alex")
    if not context.should_inject_fault:
        run_query(writes_uri, create_role)
    move_endpoints(cluster, "earlier")
    if context.should_inject_fault:
        run_query(writes_uri, create_role)
    move_endpoints(cluster, "later", "alex")
    assert_equal("roles that read salaries", list_table_readers(writes_uri, ["alex"]), [])


@define_case(timeout_seconds=150)
def check_reused_role_name_with_equal_oid_gets_no_privileges(context):
    """Trigger: a restored branch drops its first new role, and another role takes the name. The endpoints move to a second
    restore, whose copy of that role gets the old role's OID, and then to a branch that has the old role.

    Control: a table is created before the old role, so the OIDs differ.
    """
    cluster = context.start_cluster()
    run_query(cluster.create_database("shop"), "CREATE TABLE salaries AS SELECT 1 AS amount")
    writes_uri = cluster.get_uri("shop", "writes")
    for branch in ("first", "second"):
        cluster.require_command("branch", "create", f"shop/{branch}")
    move_endpoints(cluster, "first")
    if not context.should_inject_fault:
        run_query(writes_uri, "CREATE TABLE orders ()")
    run_query(writes_uri, "CREATE ROLE alex; GRANT SELECT ON salaries TO alex")
    cluster.require_command("branch", "create", "shop/later")
    run_query(writes_uri, "DROP OWNED BY alex; DROP ROLE alex", "CREATE ROLE alex LOGIN PASSWORD 'other person'")
    move_endpoints(cluster, "second")
    move_endpoints(cluster, "later", "alex")
    assert_equal("roles that read salaries", list_table_readers(writes_uri, ["alex"]), [])


@define_case(timeout_seconds=150)
def check_role_that_becomes_ambiguous_during_move_is_refused(context):
    """Trigger: production's CREATE ROLE commits while the move is pending. Control: before the move."""
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    shop.run_writes(CREATE_ORDERS)
    shop.cluster.require_command("branch", "create", "shop/other")
    creation = "CREATE ROLE app LOGIN; GRANT SELECT ON orders TO app"
    run_query(shop.get_branch_uri("other"), creation)
    connection = context.open_connection(shop.writes_uri)
    run_statement(connection, "BEGIN; " * context.should_inject_fault + creation)
    move = start_thread(shop.move_writes, "other", "--timeout=60s")
    wait_until(lambda: move.done() or has_writes_move_begun(shop.cluster, "other"), 60)
    run_statement(connection, "COMMIT")
    result = move.result()
    assert_true(result.exit_code == REFUSED_EXIT_CODE and "ambiguous" in str(result.error), f"{result}")
    query = "SELECT has_table_privilege('app', 'orders', 'SELECT')"
    assert_equal("privilege on the target", run_query(shop.get_branch_uri("other"), query), [(True,)])
    assert_equal(
        "ID inserted through writes", shop.run_writes("INSERT INTO orders VALUES (101) RETURNING id"), [(101,)]
    )


def assert_roles_are_ambiguous_after_drill(context, source, target):
    """main and source each create app, with --restore-logins between them. target is main, or the fork `later`."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    run_query(cluster.create_database("shop"), "CREATE TABLE salaries AS SELECT 1 AS amount")
    uri = cluster.get_uri("shop", "writes")
    # The branch of reads receives each change of production's roles, so it must not be the target.
    cluster.require_command("restore", "shop", "--at=now", "--route=reads")
    cluster.require_command("branch", "create", "shop/drill")
    if context.should_inject_fault:
        assert_writes_moves(cluster, "drill")
        assert_writes_moves(cluster, "main")
    cluster.require_command("branch", "create", "shop/restored")
    run_query(uri, "CREATE ROLE app LOGIN", "GRANT SELECT ON salaries TO app")
    cluster.require_command("branch", "create", "shop/later")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch", source, "--restore-logins")
    run_query(uri, "CREATE ROLE app LOGIN")
    move_despite_ambiguous_roles(cluster, "writes", target, "app")
    assert_equal("roles that read salaries", list_table_readers(uri, ["app"]), [])


@define_case(timeout_seconds=150)
def check_independent_roles_are_ambiguous_after_earlier_return_of_writes(context):
    """Trigger: writes has left main and returned, before the role and the move's source exist. Control: it has not."""
    assert_roles_are_ambiguous_after_drill(context, "restored", "main")


@define_case(timeout_seconds=150)
def check_independent_roles_are_ambiguous_on_branch_that_succeeded_main_earlier(context):
    """Trigger: the move's source succeeded main before the role existed. Control: it has never had writes."""
    assert_roles_are_ambiguous_after_drill(context, "drill", "later")
