"""A password of the superuser opens only its targets, and stays invalid once it is replaced."""

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from reproductions.harness import (
    FIRST_PROXY_PORT,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.access import create_token, start_local_gateway
from reproductions.support.databases import CLUSTER_FLAGS


def list_valid_passwords(uri, passwords):
    """passwords maps a label to a password. Return the labels of those that log in."""
    results = {label: try_query(make_conninfo(uri, password=text), "SELECT 1") for label, text in passwords.items()}
    return [label for label, result in results.items() if result == [(1,)]]


@define_case(timeout_seconds=60)
def check_comment_on_superuser_does_not_restore_replaced_password(context):
    """Trigger: COMMENT ON ROLE for the superuser, after rotate-password and a later ALTER ROLE PASSWORD."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    cluster.require_command("database", "rotate-password", "shop")
    uri = cluster.get_uri("shop", endpoint="writes")
    passwords = {"replaced": conninfo_to_dict(uri)["password"], "current": "current-password"}
    run_query(uri, f"ALTER ROLE postgres PASSWORD '{passwords['current']}'")
    require_equal("valid passwords after ALTER ROLE", list_valid_passwords(uri, passwords), ["current"])
    if context.should_inject_fault:
        run_query(
            make_conninfo(uri, password=passwords["current"]), "COMMENT ON ROLE postgres IS 'Administrators only'"
        )
    # The first login attempt of the role, with any password, makes the agent compare the comment.
    try_query(make_conninfo(uri, password="wrong-password"), "SELECT 1")
    assert_equal("valid passwords", list_valid_passwords(uri, passwords), ["current"])


def list_opened_targets(password, uris):
    """uris maps a label to a URI. Return the labels of those that accept password."""
    return [label for label, uri in uris.items() if list_valid_passwords(uri, {label: password})]


def get_password(uri):
    return conninfo_to_dict(uri)["password"]


@define_case(timeout_seconds=90)
def check_uri_of_test_branch_opens_only_that_branch(context):
    """Trigger: the password of an administrator's URI for a test branch is used with other routes."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uris = {"main": cluster.create_database("shop"), "writes": cluster.get_uri("shop", endpoint="writes")}
    cluster.require_command("branch", "create", "shop/test")
    cluster.require_command("branch", "create", "shop/child", "--from", "test")
    cluster.require_command(*create_token(cluster, "ci", "branches"), "branch", "create", "shop/owned")
    uris |= {name: cluster.get_uri(f"shop/{name}") for name in ("test", "child", "owned")}
    for name in ("main", "test"):
        run_query(uris[name], "SELECT 1")
        uris[f"direct {name}"] = cluster.get_compute(f"shop/{name}")["direct_uri"]
    production_password = get_password(uris["writes"])
    assert_equal(
        "targets of production's password",
        list_opened_targets(production_password, uris),
        ["main", "writes", "test", "child", "direct main", "direct test"],
    )
    if context.should_inject_fault:
        expected_targets = {"test": ["test", "direct test"], "direct test": ["test", "direct test"], "owned": ["owned"]}
        for label, expected in expected_targets.items():
            assert_equal(f"targets of {label}", list_opened_targets(get_password(uris[label]), uris), expected)
            assert_true(production_password not in uris[label], f"the URI of {label} has production's password")


@define_case(timeout_seconds=120)
def check_uri_of_test_branch_lasts_until_password_changes(context):
    """Trigger: a swap, a crash and a reset, then ALTER ROLE and a rotation."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    connection = context.open_connection(uri)

    def list_opened_routes(password):
        uris = {"gateway": uri, "direct": cluster.get_compute("shop/test")["direct_uri"]}
        return list_opened_targets(password, uris)

    def require_login(step):
        assert_equal(f"login after {step}", try_query(uri, "SELECT 1"), [(1,)])
        assert_equal(f"routes after {step}", list_opened_routes(get_password(uri)), ["gateway", "direct"])

    if context.should_inject_fault:
        cluster.require_command("swap", "shop/test")
        assert_equal("direct login", try_query(cluster.get_compute("shop/test")["direct_uri"], "SELECT 1"), [(1,)])
        assert_equal("open connection after swap", try_statement(connection, "SELECT 1"), [(1,)])
        compute = cluster.get_compute("shop/test")
        kill_processes(cluster.list_server_processes(compute))
        cluster.wait_for_compute("shop/test", compute["pid"])
        assert_equal("open connection after crash", try_statement(connection, "SELECT 1"), [(1,)])
        cluster.require_command("branch", "reset", "shop/test")
        require_login("reset")
    run_query(uri, "ALTER ROLE postgres PASSWORD 'other-password'")
    direct_uri = cluster.get_compute("shop/test")["direct_uri"]
    assert_equal("direct login after ALTER ROLE", list_valid_passwords(direct_uri, {"uri": get_password(uri)}), [])
    assert_equal("routes after ALTER ROLE", list_opened_routes(get_password(uri)), [])
    for _ in range(2):
        previous_password = get_password(uri)
        cluster.require_command("database", "rotate-password", "shop")
        uri = cluster.get_uri("shop/test")
        assert_equal("direct login", try_query(cluster.get_compute("shop/test")["direct_uri"], "SELECT 1"), [(1,)])
        require_login("rotation")
        assert_equal("routes of the previous password", list_opened_routes(previous_password), [])


@define_case(timeout_seconds=120)
def check_password_of_test_branch_ends_when_writes_moves_to_it(context):
    """Trigger: `writes` moves to the branch, whose server is then swapped and crashes. Control: `reads` moves."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    connection = context.open_connection(uri)
    endpoint, expected = ("writes", []) if context.should_inject_fault else ("reads", ["gateway", "direct"])

    def assert_routes(step):
        uris = {"gateway": cluster.get_uri("shop/test"), "direct": cluster.get_compute("shop/test")["direct_uri"]}
        for label, current_uri in uris.items():
            assert_equal(f"current {label} URI after {step}", try_query(current_uri, "SELECT 1"), [(1,)])
        assert_equal(f"routes of the first URI after {step}", list_opened_targets(get_password(uri), uris), expected)
        is_open = try_statement(connection, "SELECT 1") == [(1,)]
        assert_equal(f"whether the first connection is open after {step}", is_open, bool(expected))

    cluster.require_command("endpoint", "set", "shop", endpoint, "--branch", "test")
    assert_routes("the move")
    cluster.require_command("swap", "shop/test")
    assert_routes("a swap")
    cluster.require_command("endpoint", "set", "shop", endpoint, "--branch", "main")
    assert_routes("the return")
    compute = cluster.get_compute("shop/test")
    kill_processes(cluster.list_server_processes(compute))
    cluster.wait_for_compute("shop/test", compute["pid"])
    assert_routes("a crash")


@define_case(timeout_seconds=120)
def check_sessions_of_test_branch_password_end_when_writes_moves_to_it(context):
    """The sessions are idle, in a transaction or in a statement. Trigger: `writes` moves. Control: `reads` moves."""
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--tls")
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    production_connection = context.open_connection(cluster.get_uri_with_database_password("shop/test"))
    start_local_gateway(context, cluster)
    local_uri = make_conninfo(uri, host="127.0.0.1", port=FIRST_PROXY_PORT, sslmode="disable")
    require_condition(wait_until(lambda: try_query(local_uri, "SELECT 1") == [(1,)], 15), "no local gateway")
    transactions = []
    for route_uri in (uri, local_uri, cluster.get_compute("shop/test")["direct_uri"]):
        idle, transaction, running = (
            context.open_connection(make_conninfo(route_uri, application_name="tester")) for _ in range(3)
        )
        idle.execute("LISTEN orders")
        transaction.execute("BEGIN")
        transactions.append(transaction)
        running.pgconn.send_query(b"SELECT pg_sleep(600)")

    def count_sessions():
        query = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'tester'"
        return try_statement(production_connection, query)

    require_equal("session count before the move", count_sessions(), [(9,)])
    endpoint, expected_count = ("writes", 0) if context.should_inject_fault else ("reads", 9)
    cluster.require_command("endpoint", "set", "shop", endpoint, "--branch", "test")
    results = [try_statement(connection, "SELECT 1") for connection in transactions]
    assert_equal(f"number of answers in {results}", results.count([(1,)]), expected_count // 3)
    wait_until(lambda: count_sessions() == [(0,)], 30 if context.should_inject_fault else 3)
    assert_equal("session count after the move", count_sessions(), [(expected_count,)])


@define_case(timeout_seconds=90)
def check_uri_of_test_branch_works_with_channel_binding_and_local_gateway(context):
    """Trigger: the password of a test branch's URI is used with production's route, through a local gateway."""
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--tls")
    main_uri = cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    uri = cluster.get_uri("shop/test")
    assert_equal("login", try_query(uri, "SELECT 1", channel_binding="require"), [(1,)])
    start_local_gateway(context, cluster)
    options = {"host": "127.0.0.1", "port": FIRST_PROXY_PORT, "sslmode": "disable"}
    uris = {"main": make_conninfo(main_uri, **options), "test": make_conninfo(uri, **options)}
    require_condition(wait_until(lambda: try_query(uris["main"], "SELECT 1") == [(1,)], 15), "no local gateway")
    password, expected = (
        (get_password(uri), ["test"]) if context.should_inject_fault else (get_password(main_uri), [*uris])
    )
    assert_equal("opened branches", list_opened_targets(password, uris), expected)


@define_case(timeout_seconds=90)
def check_password_of_deleted_test_branch_does_not_open_production(context):
    """Trigger: a later restore with `--route writes` has the deleted branch's name. Control: another name."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders (id int)")
    cluster.require_command("branch", "create", "shop/before")
    password = conninfo_to_dict(cluster.get_uri("shop/before"))["password"]
    cluster.require_command("branch", "delete", "shop/before")
    name = "before" if context.should_inject_fault else "restored"
    cluster.require_command("restore", "shop", "--at", "now", "--name", name, "--route", "writes")
    result = try_query(
        make_conninfo(cluster.get_uri(f"shop/{name}"), password=password), "INSERT INTO orders VALUES (1)"
    )
    assert_true(isinstance(result, QueryFailure), f"the deleted branch's password gave {result!r} on production")
