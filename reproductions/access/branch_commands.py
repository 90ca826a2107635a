"""Resets, replacements, TTLs, logins, extensions and storage limits of test branches."""

import itertools
import random
import signal
import time

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.access import (
    CREATE_APPLICATION_ROLE,
    commit_random_keys,
    create_token,
    create_token_branch,
    replace_login,
)
from reproductions.support.databases import CLUSTER_FLAGS

CREATE_ORDERS = "CREATE TABLE orders (id int); ALTER TABLE orders OWNER TO app"


def start_shop(context, *token_options, cluster_flags=()):
    cluster = context.start_cluster(*CLUSTER_FLAGS, *cluster_flags)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, CREATE_ORDERS)
    return cluster, uri, create_token(cluster, "ci", "branches", *token_options)


def read_ids(uri):
    return {row[0] for row in run_query(uri, "TABLE orders")}


def assert_refused(cluster, expected_text, *arguments):
    result = cluster.run_command(*arguments)
    is_refused = result.exit_code == REFUSED_EXIT_CODE and expected_text in result.error["message"]
    assert_true(is_refused, f"{arguments}: {result}; expected a refusal with {expected_text!r}")


def assert_failure(result, expected_text):
    is_expected = isinstance(result, QueryFailure) and expected_text in result.message
    assert_true(is_expected, f"result={result}; expected an error with {expected_text!r}")


@define_case(timeout_seconds=240)
def check_random_resets_keep_uris_and_match_model(context):
    """Seeded writes, resets and replacements of a branch and its child, against a model of their rows.

    Trigger: the controller is killed during some resets. Control: it is not.
    """
    cluster, main_uri, token = start_shop(context, "--max-branches", "2")
    parents, uris = {"a": "main", "b": "a"}, {"main": [main_uri]}
    for name, parent in parents.items():
        owner_uri = create_token_branch(cluster, token, f"shop/{name}", "--from", parent)
        role_uri = cluster.require_command(*token, "uri", f"shop/{name}", "--role", "app")["uri"]
        uris[name] = [owner_uri, role_uri, cluster.get_uri(f"shop/{name}")]
    expected, generator = {name: set() for name in uris}, random.Random(1)
    for step in range(24):
        for name, branch_uris in uris.items():
            row_id = generator.getrandbits(30)
            run_query(generator.choice(branch_uris), f"INSERT INTO orders VALUES ({row_id})")
            expected[name].add(row_id)
        name = generator.choice(list(parents))
        replacement = (*token, "branch", "create", f"shop/{name}", "--replace", "--from", parents[name])
        reset = ("branch", "reset", f"shop/{name}")
        commands = generator.sample([replacement, reset, (*token, *reset)], generator.choice([1, 3]))
        controllers = cluster.list_processes("controller-1")
        results = [start_thread(cluster.run_command, *command) for command in commands]
        if step % 6 == 5 and context.should_inject_fault:
            time.sleep(generator.uniform(0.01, 0.1))
            send_signal(controllers, signal.SIGKILL)
            cluster.kill_node("controller-1")
            cluster.start_node("controller-1")
        results = [result.result() for result in results]
        # A command that starts while no controller runs sends no request.
        results = [result for result in results if "no controller" not in result.error.get("message", "")]
        assert_equal(f"failures at step={step}", [str(result) for result in results if result.exit_code != 0], [])
        if results:
            expected[name] = set(expected[parents[name]])
        for checked in (name, *uris):
            for uri in uris[checked]:
                assert_equal(f"rows of {checked} at step={step}", read_ids(uri), expected[checked])


@define_case(timeout_seconds=120)
def check_reset_fences_server_of_paused_agent(context):
    """Trigger: the agent is paused during a reset, so it cannot stop the previous server. Control: it runs."""
    cluster, _, _ = start_shop(context)
    cluster.require_command("branch", "create", "shop/a")
    uri = cluster.get_uri("shop/a")
    run_query(uri, "INSERT INTO orders VALUES (1)")
    compute = cluster.get_compute("shop/a")
    direct_connection = context.open_connection(compute["direct_uri"])
    run_statement(direct_connection, "SET statement_timeout = '3s'")
    agent = cluster.list_processes(compute["node"])[:1] if context.should_inject_fault else []
    send_signal(agent, signal.SIGSTOP)
    cluster.require_command("branch", "reset", "shop/a")
    assert_failure(try_statement(direct_connection, "TABLE orders"), "")
    send_signal(agent, signal.SIGCONT)
    assert_equal("rows after the reset", read_ids(uri), set())
    cluster.require_command("branch", "undelete", "shop/a", "--as", "earlier")
    assert_equal("rows from before the reset", read_ids(cluster.get_uri("shop/earlier")), {1})


@define_case(timeout_seconds=150)
def check_branch_commands_respect_production_and_token_limits(context):
    """Each refusal of reset, --replace, --ttl, undelete and logs, and the messages of ended sessions."""
    cluster, _, token = start_shop(context, "--max-ttl", "1h", "--max-branches", "1")
    on_call = create_token(cluster, "on-call", "restore")
    for name in ("protected", "former", "routed", "other"):
        cluster.require_command("branch", "create", f"shop/{name}")
    cluster.require_command(*on_call, "branch", "protect", "shop/protected")
    assert_refused(cluster, "the scope admin", *on_call, "branch", "unprotect", "shop/protected")
    for flags in ((), ("--role", "postgres")):
        assert_refused(cluster, "superuser's password", *on_call, "uri", "shop", "--endpoint", "reads", *flags)
    role_uri = cluster.require_command(*on_call, "uri", "shop", "--endpoint", "reads", "--role", "app")["uri"]
    assert_true("password" not in conninfo_to_dict(role_uri), "a restore token got a password of an endpoint")
    for endpoint, name in (("writes", "former"), ("writes", "main"), ("reads", "routed")):
        cluster.require_command("endpoint", "set", "shop", endpoint, "--branch", name)
    reasons = {"main": "points to it", "routed": "points to it", "former": "has had", "protected": "is protected"}
    for command, *flags in (("reset",), ("create", "--replace"), ("update", "--ttl", "1m")):
        for name, reason in reasons.items():
            assert_refused(cluster, reason, "branch", command, f"shop/{name}", *flags)
        assert_refused(cluster, "only its own", *token, "branch", command, "shop/other", *flags)
    assert_refused(cluster, "only its own", *token, "logs", "shop/main")
    cluster.require_command("branch", "delete", "shop/other")
    assert_refused(cluster, "only its own", *token, "branch", "undelete", "shop/other")

    uri = create_token_branch(cluster, token, "shop/mine", "--replace", "--ttl", "10m")
    expires_at = cluster.require_command(*token, "branch", "update", "shop/mine", "--ttl", "1h")["expires_at"]
    for flags in (("--ttl", "61m"), ("--no-ttl",)):
        assert_refused(cluster, "at most 3600 s", *token, "branch", "update", "shop/mine", *flags)
    connection = context.open_connection(uri)
    assert_equal("expiry", cluster.require_command(*token, "branch", "reset", "shop/mine")["expires_at"], expires_at)
    assert_failure(try_statement(connection, "TABLE orders"), "a reset or --replace")
    connection = context.open_connection(uri)
    run_statement(connection, "INSERT INTO orders VALUES (1)")
    cluster.require_command(*token, "branch", "update", "shop/mine", "--ttl", "2s")
    is_stopped = lambda: all(server["branch"] != "mine" for server in cluster.require_command("server", "list"))
    assert_true(wait_until(is_stopped, 30), "the branch has not expired")
    result = wait_until(lambda: (result := try_statement(connection, "TABLE orders")) != [(1,)] and result, 30)
    assert_failure(result, "branch shop/mine was deleted, because it expired")
    cluster.require_command(*token, "branch", "create", "shop/second")
    assert_refused(cluster, "limit of 1 branches", *token, "branch", "undelete", "shop/mine")
    cluster.require_command(*token, "branch", "delete", "shop/second")
    restored = cluster.require_command(*token, "branch", "undelete", "shop/mine")
    assert_true(restored["expires_at"] > expires_at, f"restored={restored} has no new TTL")
    assert_equal("rows after undelete", read_ids(uri), {1})


@define_case(timeout_seconds=150)
def check_allowed_extensions_and_role_logins_stay_on_branch(context):
    """A token migrates with allowed extensions and new roles, and gets no access to `main` or the server's files."""
    cluster, main_uri, token = start_shop(context)
    run_query(main_uri, "CREATE ROLE loader LOGIN IN ROLE pg_read_server_files; CREATE ROLE readers")
    run_query(main_uri, "GRANT CREATE ON DATABASE postgres TO app; CREATE TABLE salaries ()")
    uri = create_token_branch(cluster, token, "shop/a")
    sibling_uri = create_token_branch(cluster, token, "shop/b")
    assert_failure(try_query(uri, "CREATE EXTENSION vector"), "permission denied")
    assert_failure(try_query(uri, "SET branchline.allowed_extensions = vector"), "cannot be changed")
    cluster.require_command("database", "update", "shop", "--allowed-extensions", "vector, file_fdw,dblink,pageinspect")
    is_created = wait_until(lambda: try_query(uri, "CREATE EXTENSION vector") == "CREATE EXTENSION", 30)
    assert_true(is_created, "the running server does not allow the extension")
    run_query(uri, "SELECT '[1]'::vector", "DROP EXTENSION vector")
    run_query(uri, "CREATE EXTENSION file_fdw; CREATE EXTENSION dblink; CREATE EXTENSION pageinspect")
    run_query(uri, """CREATE ROLE "new 'role" LOGIN IN ROLE readers""")
    for statement, expected_text in (
        ("CREATE EXTENSION postgres_fdw", "permission denied"),
        ("CREATE SERVER files FOREIGN DATA WRAPPER file_fdw", "permission denied"),
        ("SELECT get_raw_page('pg_authid', 0)", "must be superuser"),
        (f"SELECT dblink_connect('{main_uri}')", "could not establish connection"),
        ("CREATE ROLE root SUPERUSER", "permission denied"),
        ("CREATE ROLE copier REPLICATION", "permission denied"),
        ("GRANT loader TO app", "permission denied"),
        ("GRANT pg_read_server_files TO app", "permission denied"),
        ("ALTER ROLE loader PASSWORD 'chosen'", "permission denied"),
    ):
        assert_failure(try_query(uri, statement), expected_text)
    assert_failure(try_query(replace_login(main_uri, "app"), "CREATE EXTENSION vector"), "permission denied")

    assert_failure(try_query(replace_login(uri, "app"), "SELECT"), "none of production's passwords")
    for role, reason in (("postgres", "superuser"), ("loader", "SET ROLE"), ("readers", "LOGIN"), ("x", "not exist")):
        assert_refused(cluster, reason, *token, "uri", "shop/a", "--role", role)
    roles = ["app", "app", "new 'role"]
    requests = [start_thread(cluster.require_command, *token, "uri", "shop/a", "--role", role) for role in roles]
    role_uris = [request.result()["uri"] for request in requests]
    assert_equal("roles", [run_query(uri, "SELECT session_user")[0][0] for uri in role_uris], roles)
    assert_failure(try_query(role_uris[0], "TABLE salaries"), "permission denied")
    child_uri = create_token_branch(cluster, token, "shop/child", "--from", "a")
    password = conninfo_to_dict(role_uris[0])["password"]
    for other_uri, role in [*itertools.product((main_uri, sibling_uri, child_uri), ["app"]), (uri, "branch_owner")]:
        assert_failure(try_query(make_conninfo(other_uri, user=role, password=password), "SELECT"), "authentication")
    cluster.require_command("token", "delete", "ci")
    assert_failure(try_query(role_uris[0], "SELECT"), "authentication failed")
    cluster.require_command("branch", "reset", "shop/a")
    for revoked_uri in (uri, role_uris[0]):
        assert_failure(try_query(revoked_uri, "SELECT"), "authentication failed")


@define_case(timeout_seconds=150)
def check_storage_limit_stops_and_resumes_token(context):
    """A token writes 5 MB of random data with a limit of 2 MB."""
    cluster, main_uri, token = start_shop(context, "--max-storage", "2MB")
    large_uri, small_uri = (create_token_branch(cluster, token, f"shop/{name}") for name in ("large", "small"))
    commit_random_keys(context, cluster, large_uri)
    cluster.require_command("gc", "shop")
    rows = {row["name"]: row for row in cluster.require_command(*token, "usage", "shop", "--by", "branch")}
    large_bytes = rows["shop/large"]["storage_bytes"]
    assert_true(large_bytes > 4 << 20 and rows["shop/small"]["storage_bytes"] < 1 << 20, f"rows={rows}")
    [database] = cluster.require_command("usage")
    assert_true(database["storage_bytes"] > large_bytes and database["branch_count"] == 3, f"database={database}")
    insert = "INSERT INTO orders VALUES (1)"
    result = wait_until(lambda: (result := try_query(small_uri, insert)) != "INSERT 0 1" and result, 30)
    assert_failure(result, "storage limit")
    assert_refused(cluster, "its limit is", *token, "branch", "create", "shop/third")
    role_uri = cluster.require_command(*token, "uri", "shop/large", "--role", "app")["uri"]
    assert_equal("rows above the limit", read_ids(role_uri), set())
    run_query(main_uri, insert)
    cluster.require_command(*token, "branch", "reset", "shop/large")
    run_query(large_uri, insert)
    cluster.require_command(*token, "branch", "create", "shop/third")
    assert_refused(cluster, "its limit is", *token, "branch", "undelete", "shop/large", "--as", "earlier")
    [usage] = cluster.require_command("usage", "--by", "token")
    assert_true(usage["deleted_bytes"] > 4 << 20 and usage["branch_count"] == 3, f"usage={usage}")


@define_case(timeout_seconds=150)
def check_reset_and_diff_follow_template_and_reveal_no_other_branch(context):
    """A token with a template resets its branch after a refresh, and compares it with branches that it cannot fork."""
    cluster, main_uri, other_token = start_shop(context)
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text('[postgres."public.orders"]\nid = { expression = "-id" }\n')
    run_query(main_uri, "INSERT INTO orders VALUES (1)")
    cluster.require_command("template", "create", "shop/masked", "--rules", rules_path)
    token = create_token(cluster, "limited", "branches", "--from", "shop/masked")
    uri = create_token_branch(cluster, token, "shop/a")
    cluster.require_command(*other_token, "branch", "create", "shop/other", "--from", "masked")
    run_query(main_uri, "INSERT INTO orders VALUES (2); CREATE SCHEMA added")
    cluster.require_command("template", "refresh", "shop/masked")
    assert_equal("rows after the refresh", read_ids(uri), {-1})
    diff = cluster.require_command(*token, "branch", "diff", "shop/a")
    assert_equal("diff", (diff["base"], [change["name"] for change in diff["changes"]]), ("masked", ["added"]))
    for name in ("shop", "shop/main", "shop/other"):
        for arguments in (("diff", "shop/a", name), ("diff", name), ("create", "shop/a", "--replace", "--from", name)):
            assert_refused(cluster, "only template masked", *token, "branch", *arguments)
    cluster.require_command(*token, "branch", "reset", "shop/a")
    assert_equal("rows after the reset", read_ids(uri), {-1, -2})
    names = {row["name"] for row in cluster.require_command("usage", "--by", "branch")}
    assert_equal("names in usage", names, {"shop/main", "shop/masked", "shop/a", "shop/other"})
    cluster.require_command("template", "delete", "shop/masked")
    assert_refused(cluster, "deleted parent", "branch", "reset", "shop/a")
