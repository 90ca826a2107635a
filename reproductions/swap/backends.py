"""The backends that gateways prepare on a replacement before the switch."""

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    assert_equal,
    assert_true,
    define_case,
    run_query,
    run_statement,
    start_thread,
    try_statement,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS

# Four at a time, they take longer than one PrepareSwap call waits.
CONNECTION_COUNT = 60
# Only a primary has a WAL writer.
COUNT_EARLY_BACKENDS = """SELECT count(*) FROM pg_stat_activity WHERE pid = ANY (ARRAY{pids})
    AND backend_start < (SELECT backend_start FROM pg_stat_activity WHERE backend_type = 'walwriter')"""


def create_login_trigger(uri, body):
    run_query(
        uri,
        f"CREATE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN {body}; END $$",
        "CREATE EVENT TRIGGER check_login ON login EXECUTE FUNCTION check_login()",
    )


@define_case(timeout_seconds=180)
def check_swap_prepares_every_backend_before_switch(context):
    """Trigger: each login takes 1 s, and further connections keep arriving. Control: logins are fast."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    create_login_trigger(uri, f"PERFORM pg_sleep({int(context.should_inject_fault)})")
    logins = [start_thread(context.open_connection, uri) for _ in range(CONNECTION_COUNT)]
    connections = [login.result() for login in logins]
    requests = [
        lambda _, index=index: run_query(uri, *["SELECT pg_sleep(0.02)"] * index) for index in range(30, 90, 10)
    ]
    clients = context.start_clients(uri, requests)
    swap = cluster.run_command("swap", "shop", "--timeout", "100s")
    assert_equal(f"exit code of {swap}", swap.exit_code, 0)
    pids = [run_statement(connection, "SELECT pg_backend_pid()")[0][0] for connection in connections]
    clients.stop_threads()
    assert_equal("errors of the arriving connections", clients.failures, [])
    rows = run_query(uri, COUNT_EARLY_BACKENDS.format(pids=pids))
    assert_equal("backends that started before the promotion", rows, [(CONNECTION_COUNT,)])


@define_case(timeout_seconds=180)
def check_swap_names_connection_that_it_cannot_prepare(context):
    """Trigger: the replacement fails every login with a transient error until its promotion. Control: it accepts them."""
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    condition = f"pg_is_in_recovery() AND {context.should_inject_fault}"
    create_login_trigger(uri, f"IF {condition} THEN RAISE lock_not_available USING MESSAGE = 'login is locked'; END IF")
    connection = context.open_connection(uri, application_name="billing")
    swap = cluster.run_command("swap", "shop", "--timeout", "10s" if context.should_inject_fault else "100s")
    assert_equal(f"exit code of {swap}", swap.exit_code, REFUSED_EXIT_CODE if context.should_inject_fault else 0)
    if context.should_inject_fault:
        message = swap.error["message"]
        assert_true("billing" in message and "login is locked" in message, f"{message=}")
        cluster.require_command("swap", "shop", "--force")
    assert_equal("result after the swap", try_statement(connection, "SELECT 1"), [(1,)])


@define_case(timeout_seconds=120)
def check_max_pause_includes_wait_for_login_after_switch(context):
    """Trigger: a login trigger writes, so the client logs in only after the promotion, which takes 3 s.

    Control: the swap has no client, and reports no wait.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE logins ()")
    create_login_trigger(uri, "INSERT INTO logins DEFAULT VALUES; PERFORM pg_sleep(3)")
    if not context.should_inject_fault:
        return assert_equal("longest wait", cluster.require_command("swap", "shop")["swap"]["longest_wait_micros"], 0)
    clients = context.start_clients(uri, [lambda connection: run_statement(connection, "SELECT 1")], think_seconds=0.01)
    swap = cluster.run_command("swap", "--all", "--max-pause", "2s")
    clients.stop_threads()
    assert_equal("errors of the client", clients.failures, [])
    assert_true("exceeds --max-pause" in swap.error.get("message", ""), f"swap: {swap}")


@define_case(timeout_seconds=180)
def check_forced_swap_waits_for_replacement_after_its_timeout(context):
    """Trigger: `--timeout` expires before the replacement is ready, because each of its logins takes 2 s.

    Control: logins are fast.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    cluster.create_database("shop", "--set", f"pre_auth_delay={2 * context.should_inject_fault}")
    swap = cluster.run_command("swap", "shop", "--force", "--timeout", "1ms")
    assert_equal(f"exit code of {swap}", swap.exit_code, 0)
    assert_equal("restart_reason", swap.value["swap"]["restart_reason"], None)
