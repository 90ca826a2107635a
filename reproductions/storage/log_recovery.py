"""Lost and old log disks, and `branch recover`."""

import operator
import os
import signal
import subprocess
import time

from psycopg import sql

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    SERVICE_ROLES,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    format_time,
    kill_processes,
    require_condition,
    require_equal,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.databases import (
    CLUSTER_FLAGS,
    COUNT_ORDERS,
    CREATE_TABLES,
    FAST_STORAGE_FLAGS,
    INSERT_ORDERS,
    create_orders,
    insert_orders,
    retry_query,
    start_database,
    wait_for_query,
)
from reproductions.support.disasters import (
    assert_rows_or_error,
    copy_node_directories,
    erase_nodes_together,
    kill_nodes_together,
    restore_from_bucket,
)
from reproductions.support.moves import assert_change_is_reported
from reproductions.support.nodes import count_degraded_epochs, crash_nodes
from reproductions.support.replication import build_archive_flags, wait_for_archive
from reproductions.support.s3_proxy import build_s3_error, start_s3_proxy
from reproductions.support.stock import StockServer, create_shared_directory

CREATE_TABLE = "CREATE TABLE orders (id serial PRIMARY KEY, label text)"
CREATE_PRICES = "CREATE TABLE prices (id int PRIMARY KEY)"
SELECT_LABELS = "SELECT DISTINCT label FROM orders ORDER BY 1"
CREATE_ORDERS = "CREATE TABLE orders (id serial PRIMARY KEY, phase text, padding text)"
INSERT_ORDER = "INSERT INTO orders DEFAULT VALUES"
COUNT_BY_PHASE = "SELECT phase, count(*) FROM orders GROUP BY 1 ORDER BY 1"
BALANCE_QUERY = "SELECT count(*), sum(balance) FROM accounts"


def build_insert(label, row_count=100):
    return f"INSERT INTO orders (label) SELECT '{label}' FROM generate_series(1, {row_count})"


def start_cluster_with_lagging_replica(context):
    """Return the cluster and the URI. log-server-3 is down, and lacks the rows labeled 'unarchived'."""
    cluster = context.start_cluster(settings={"log_server.archive_interval_millis": 300000})
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLE, build_insert("early"))
    time.sleep(1)
    cluster.kill_node("log-server-3")
    run_query(uri, build_insert("unarchived"))
    return cluster, uri


def replace_two_log_disks(cluster):
    for name in "log-server-1", "log-server-2":
        cluster.erase_node(name)
    for name in cluster.list_nodes("log-server"):
        cluster.start_node(name)


@define_case(timeout_seconds=180)
def check_subscription_is_disabled_after_recovery_with_loss(context):
    """Trigger: `branch recover` discards rows that a subscription has confirmed. Control: it finds a healthy log."""
    publisher = StockServer(context).create_data_directory().start_server(wal_level="logical")
    run_query(publisher.uri, CREATE_PRICES, "CREATE PUBLICATION prices FOR TABLE prices")
    cluster = context.start_cluster(settings={"log_server.archive_interval_millis": 300000})
    uri = cluster.create_database("shop")
    subscribe = sql.SQL("CREATE SUBSCRIPTION feed CONNECTION {} PUBLICATION prices WITH (copy_data = false)")
    run_query(uri, CREATE_PRICES, subscribe.format(publisher.uri))
    # With one log server down, a commit proves that both others have the subscription.
    cluster.kill_node("log-server-1")
    run_query(uri, CREATE_TABLE)
    cluster.start_node("log-server-1")
    if context.should_inject_fault:
        cluster.kill_node("log-server-3")
    run_query(publisher.uri, "INSERT INTO prices VALUES (1)")
    require_condition(wait_until(lambda: try_query(uri, "TABLE prices") == [(1,)], 60), "the row did not arrive")
    if context.should_inject_fault:
        for name in cluster.list_nodes("compute-agent"):
            cluster.kill_node(name)
        replace_two_log_disks(cluster)
        for name in cluster.list_nodes("compute-agent"):
            cluster.start_node(name)
    branch = cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    is_enabled = not context.should_inject_fault
    assert_equal("subenabled", retry_query(uri, "SELECT subenabled FROM pg_subscription", 30), [(is_enabled,)])
    assert_equal("named subscriptions", branch.get("disabled_subscriptions"), None if is_enabled else ["postgres.feed"])
    run_query(uri, "ALTER SUBSCRIPTION feed ENABLE")
    run_query(publisher.uri, "INSERT INTO prices VALUES (2)")
    has_resumed = wait_until(lambda: try_query(uri, "SELECT max(id) FROM prices") == [(2,)], 60)
    assert_true(has_resumed, "the enabled subscription receives no row")


@define_case(timeout_seconds=180)
def check_commits_after_loss_of_two_log_disks_are_readable(context):
    """After two log disks are lost, a branch stops until `branch recover`, or keeps the commits that it acknowledges.

    Trigger: the server keeps running while the disks are replaced. Control: its host restarts with them.
    """
    cluster, uri = start_cluster_with_lagging_replica(context)
    if not context.should_inject_fault:
        for name in cluster.list_nodes("compute-agent"):
            cluster.kill_node(name)
    replace_two_log_disks(cluster)
    if not context.should_inject_fault:
        for name in cluster.list_nodes("compute-agent"):
            cluster.start_node(name)
    time.sleep(5)
    if isinstance(try_query(uri, "SELECT 1", timeout_seconds=10), QueryFailure):
        cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    run_query(uri, build_insert("later"))
    for name in cluster.list_nodes("page-server"):
        cluster.kill_node(name)
    for name in cluster.list_nodes("page-server"):
        cluster.start_node(name)
    cluster.kill_node(cluster.get_compute("shop/main")["node"])
    count_rows, recovery = "SELECT count(*) FROM orders WHERE label = 'later'", None
    if isinstance(result := try_query(uri, count_rows, timeout_seconds=15), QueryFailure):
        recovery = cluster.run_command("branch", "recover", "shop/main", "--accept-data-loss", timeout_seconds=45)
        result = try_query(uri, count_rows, timeout_seconds=70)
    assert_equal(f"last recover: {recovery}; rows committed on the new disks", result, [(100,)])
    return f"last recover: {recovery}"


@define_case(timeout_seconds=120)
def check_recover_of_healthy_branch_ends(context):
    """`branch recover` of a branch that needs none succeeds or is refused, and restarts its server at most once.

    Trigger: the branch's server is running. Control: it is stopped.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/test")
    if context.should_inject_fault:
        run_query(cluster.get_uri("shop/test"), CREATE_TABLE)
    recovery = start_thread(cluster.run_command, "branch", "recover", "shop/test", "--accept-data-loss")
    server_pids = set()
    while not recovery.done():
        server_pids.add((cluster.get_compute("shop/test") or {}).get("pid"))
        time.sleep(0.2)
    server_count = len(server_pids - {None})
    detail = f"recover: {recovery.result()}; {server_count=}"
    assert_true(recovery.result().exit_code in (0, REFUSED_EXIT_CODE) and server_count <= 2, detail)
    return detail


@define_case(timeout_seconds=175)
def check_undelete_refuses_branch_of_discarded_wal(context):
    """A branch that was deleted for `branch recover` cannot return with commits that its parent made afterwards.

    Trigger: the branch forks from the lost WAL. Control: it forks from before that WAL.
    """
    cluster, uri = start_cluster_with_lagging_replica(context)
    (early_xid,) = run_query(uri, "SELECT min(xmin::text::bigint) FROM orders WHERE label = 'early'")[0]
    run_query(uri, build_insert("unarchived", 5000))
    target_flags = [] if context.should_inject_fault else ["--before-xid", early_xid]
    cluster.require_command("branch", "create", "shop/child", *target_flags)
    for name in cluster.list_nodes("compute-agent"):
        cluster.kill_node(name)
    replace_two_log_disks(cluster)
    for name in cluster.list_nodes("compute-agent"):
        cluster.start_node(name)
    cluster.require_command("branch", "delete", "shop/child")
    cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    for _ in range(20):
        run_query(uri, build_insert("after the fork", 1000))
    undelete = cluster.run_command("branch", "undelete", "shop/child")
    if undelete.exit_code == REFUSED_EXIT_CODE:
        return f"undelete: {undelete}"
    require_condition(undelete.exit_code == 0, f"undelete: {undelete}")
    labels = try_query(cluster.get_uri("shop/child"), SELECT_LABELS, timeout_seconds=70)
    assert_true(not isinstance(labels, QueryFailure) and ("after the fork",) not in labels, f"{labels=}")
    return f"{labels=}"


def inject_system_call_fault(context, process, system_calls, injection):
    """Attach strace to all threads of process until the case ends."""
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-p", str(process.pid), "-e", f"trace={system_calls}"]
    tracer = subprocess.Popen([*command, "-e", f"inject={system_calls}:{injection}"])
    context.callback(tracer.wait)
    context.callback(tracer.terminate)


def insert_order(connection):
    connection.execute("INSERT INTO orders DEFAULT VALUES")


@define_case(timeout_seconds=170)
def check_takeover_avoids_log_server_with_failed_disk(context):
    """A failover succeeds while two log servers are intact.

    log-server-2 answers 60 ms later than the others, as from a distant zone. Trigger: every `fdatasync` of
    log-server-3 fails with EIO, and then the server's host is lost. Control: only the host is lost.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_TABLES)
    distant_server, faulty_server = (cluster.list_processes(f"log-server-{number}")[0] for number in (2, 3))
    inject_system_call_fault(context, distant_server, "sendto,sendmsg,writev", "delay_enter=60000")
    if context.should_inject_fault:
        inject_system_call_fault(context, faulty_server, "fdatasync", "error=EIO")
    clients = context.start_clients(uri, [insert_order], think_seconds=0.01)
    time.sleep(4)
    require_condition(clients.completion_times and not clients.failures, f"failures={clients.failures}")
    cluster.kill_node(cluster.get_compute("shop/main")["node"])
    time.sleep(1)
    start_time = time.monotonic()
    result = try_query(uri, "INSERT INTO orders DEFAULT VALUES", timeout_seconds=70)
    elapsed_seconds = time.monotonic() - start_time
    assert_true(result == "INSERT 0 1" and elapsed_seconds < 15, f"{result=} {elapsed_seconds=:.1f}")
    return f"{elapsed_seconds=:.1f}"


@define_case(timeout_seconds=150)
def check_documented_replacement_of_log_servers_loses_no_commit(context):
    """Trigger: S3 throttles uploads for up to 30 s, while the log servers get empty disks as docs/deployment.md says.

    That is one at a time, each after branchline_log_degraded_epochs is 0. Control: 8 s more after each, no throttling.
    """
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    proxy = start_s3_proxy(context, cluster, cluster.list_nodes("log-server"))
    uri = cluster.create_database("shop")
    create_orders(uri, 100)
    end_time = time.monotonic() + (30 if context.should_inject_fault else 0)
    error = build_s3_error(503, "SlowDown")
    proxy.replace_response = lambda method, _path: error if method == "PUT" and time.monotonic() < end_time else None
    insert_orders(uri, range(101, 151))
    original_configuration = cluster.configuration_path.read_text()
    cluster.configuration_path.write_text(proxy.configuration)
    for name in cluster.list_nodes("log-server"):
        cluster.erase_node(name)
        cluster.start_node(name)
        time.sleep(2 if context.should_inject_fault else 8)
        require_condition(wait_until(lambda: count_degraded_epochs(cluster) == 0, 45), "epochs stay degraded for 45 s")
    end_time = 0
    cluster.configuration_path.write_text(original_configuration)
    time.sleep(2)
    crash_nodes(cluster, "page-server", "compute-agent")
    assert_equal("rows after a restart of the caches", retry_query(uri, COUNT_ORDERS, 20), [(150,)])
    return "row_count=150"


@define_case(timeout_seconds=150)
def check_recovery_without_capacity_for_its_server_reports_the_recovery(context):
    """Trigger: the only compute agent is full when `branch recover` assigns the server. Control: it has capacity."""
    limit = f"controller.max_computes_per_agent={1 if context.should_inject_fault else 10}"
    cluster = context.start_cluster(*CLUSTER_FLAGS, "--compute-agents", 1, "--set", limit)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders ()")
    cluster.require_command("branch", "create", "shop/test")
    result = cluster.run_command("branch", "recover", "shop/test", "--accept-data-loss")
    assert_change_is_reported(context, result, "recovered the log")


def stop_nodes_after_commit_on_two_disks(context):
    """With the trigger, those two log disks return to their state before the commit."""
    cluster, uri = start_database(context)
    *holders, third_node = cluster.list_nodes("log-server")
    cluster.kill_node(third_node)
    roll_back_logs = copy_node_directories(context, cluster, holders)
    run_query(uri, INSERT_ORDERS)
    agent = cluster.get_compute("shop/main")["node"]
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    if context.should_inject_fault:
        roll_back_logs()
    return cluster, uri, agent


@define_case(timeout_seconds=180)
def check_two_old_log_disks_are_reported_when_the_writers_agent_starts_last(context):
    """Trigger: two log disks are rolled back while all nodes are down. Control: they are not."""
    cluster, uri, agent = stop_nodes_after_commit_on_two_disks(context)
    other_roles = [role for role in SERVICE_ROLES if role != "log-server"]
    for name in cluster.list_nodes(*other_roles):
        if name != agent:
            cluster.start_node(name)
    for name in [*cluster.list_nodes("log-server"), agent]:
        cluster.start_node(name)
    if not context.should_inject_fault:
        return assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])

    def find_report():
        result = cluster.run_command("branch", "create", "shop/copy")
        assert_true(result.exit_code != 0, "a branch was created from a log that lacks a commit")
        return "have lost commits" in result.error.get("message", "")

    assert_true(wait_until(find_report, 60), "branch create does not report the loss")
    cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    return assert_equal("rows after branch recover", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])


@define_case(timeout_seconds=150)
def check_two_old_log_disks_and_an_empty_compute_disk_lose_no_commit_silently(context):
    """Trigger: two log disks are rolled back while all nodes are down. Control: they are not.

    In both, the disk of the writer's host is erased.
    """
    cluster, uri, agent = stop_nodes_after_commit_on_two_disks(context)
    cluster.erase_node(agent)
    cluster.require_command("cluster", "up")
    return assert_rows_or_error(uri, 2000)


@define_case(timeout_seconds=180)
def check_no_commit_follows_the_loss_of_an_earlier_epochs_disks(context):
    """The object store is paused, and the writer has left two of its three log servers.

    Trigger: all three lose their disks, directly before a commit. Control: they are only killed.
    """
    cluster, uri = start_database(context, cluster_flags=("--log-servers", "5"))
    connection = context.open_connection(uri)
    send_signal(cluster.list_processes("object-store-1"), signal.SIGSTOP)
    connection.execute(INSERT_ORDERS)
    nodes = cluster.get_registered_nodes()
    holders = [name for name in cluster.list_nodes("log-server") if nodes[name]["assignment_count"]]
    require_condition(len(holders) == 3, f"holders={holders}")
    kill_nodes_together(cluster, holders[:2])
    connection.execute(INSERT_ORDERS)
    if context.should_inject_fault:
        erase_nodes_together(cluster, holders)
    else:
        kill_nodes_together(cluster, holders)
    insertion = try_query(uri, "INSERT INTO orders VALUES (-1)", timeout_seconds=5)
    send_signal(cluster.list_processes("object-store-1"), signal.SIGCONT)
    kill_nodes_together(cluster, cluster.list_nodes("page-server", "compute-agent"))
    cluster.require_command("cluster", "up")
    if insertion == "INSERT 0 1":
        assert_equal("acknowledged rows", wait_for_query(uri, "SELECT id FROM orders WHERE id = -1", 30), [(-1,)])
    return f"insertion={insertion!r}"


def restart_log_server(cluster, name):
    """Start the node, and wait until the writer has moved to an epoch that includes it."""

    def count_epoch_changes():
        paths = (cluster.directory / "logs").glob("compute-agent-*.log")
        return sum(path.read_text().count("moved to other log servers") for path in paths)

    previous_count = count_epoch_changes()
    cluster.start_node(name)
    has_moved = wait_until(lambda: count_epoch_changes() > previous_count, 30)
    require_condition(has_moved, f"the writer has not returned to node={name} after 30 s")


def lose_log_servers_in_turn(context, should_wait_for_copies):
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    connection = context.open_connection(uri)
    connection.execute("CREATE TABLE orders AS SELECT 1 AS id")
    [(start_time,)] = run_query(uri, "INSERT INTO orders VALUES (2)", "SELECT pg_postmaster_start_time()")
    send_signal(cluster.list_processes("object-store-1"), signal.SIGSTOP)
    cluster.kill_node("log-server-3")
    connection.execute("INSERT INTO orders VALUES (3)")
    restart_log_server(cluster, "log-server-3")
    if should_wait_for_copies:
        # The metric is updated every 200 ms. The next fault follows also if it stays above 0.
        time.sleep(1)
        wait_until(lambda: count_degraded_epochs(cluster) == 0, 20)
    (cluster.erase_node if context.should_inject_fault else cluster.kill_node)("log-server-1")
    restart_log_server(cluster, "log-server-1")
    cluster.kill_node("log-server-2")
    statements = ("SELECT pg_sleep(8)", "INSERT INTO orders VALUES (4)", "SELECT pg_postmaster_start_time()")
    result = try_query(uri, *statements, timeout_seconds=40)
    rows = try_query(uri, "SELECT count(*) FROM orders", timeout_seconds=20)
    assert_equal("the server's start time after a commit, and the row count", (result, rows), ([(start_time,)], [(4,)]))
    return f"rows={rows}"


@define_case(timeout_seconds=150)
def check_commits_continue_with_two_log_servers_during_object_store_outage(context):
    """Trigger: the object store is paused. log-server-3 misses a commit and returns, log-server-1 returns with an empty
    disk, and then log-server-2 is killed. At most one log server is down at a time, and only one disk is lost.

    Control: log-server-1 keeps its disk.
    """
    return lose_log_servers_in_turn(context, should_wait_for_copies=False)


@define_case(timeout_seconds=150)
def check_commits_continue_with_two_log_servers_after_a_missed_commit_is_copied(context):
    """As the previous case, but the second fault waits until `degraded_epochs` is 0."""
    return lose_log_servers_in_turn(context, should_wait_for_copies=True)


@define_case(timeout_seconds=150)
def check_two_old_log_disks_lose_no_commit_silently(context):
    """Trigger: while one log server is down, the other two acknowledge a commit. All nodes are killed, and those two
    get their disks from before the commit.

    Control: they keep their disks. A branch that stops is correct too.
    """
    cluster, uri = start_database(context)
    *holders, third_node = cluster.list_nodes("log-server")
    cluster.kill_node(third_node)
    roll_back_logs = copy_node_directories(context, cluster, holders)
    run_query(uri, INSERT_ORDERS)
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    if context.should_inject_fault:
        roll_back_logs()
    cluster.require_command("cluster", "up")
    return assert_rows_or_error(uri, 2000)


def insert_phase_orders(uri, phase, transaction_count, rows_per_transaction=100):
    statement = (
        f"INSERT INTO orders (phase, padding) SELECT '{phase}', repeat('x', 200) "
        f"FROM generate_series(1, {rows_per_transaction})"
    )
    run_query(uri, *[statement] * transaction_count)


def upload_all_data(cluster, database="shop"):
    """`gc` returns once the bucket has the WAL and a metadata backup that refers to it."""
    cluster.require_command("gc", database)
    time.sleep(1)


def recover_branch(cluster, branch):
    return cluster.run_command("branch", "recover", branch, "--accept-data-loss", timeout_seconds=70)


@define_case(timeout_seconds=170)
def check_undeleted_branch_has_no_commit_from_after_its_fork(context):
    """Trigger: only the bucket is left, and a branch that forks from the lost WAL is deleted as the manual says. After
    `branch recover` and more commits on the parent, `branch undelete` brings it back.

    Control: the fork is in WAL that the bucket has. A refusal of the undeletion is correct too.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_ORDERS)
    insert_phase_orders(uri, "archived", 1)
    upload_all_data(cluster)
    insert_phase_orders(uri, "before_fork", 10)
    cluster.require_command("branch", "create", "shop/report")
    expected_rows = run_query(uri, COUNT_BY_PHASE)
    if not context.should_inject_fault:
        upload_all_data(cluster)
    time.sleep(1)
    restore_from_bucket(cluster)
    cluster.require_command("branch", "delete", "shop/report")
    require_equal("exit code of branch recover", recover_branch(cluster, "shop/main").exit_code, 0)
    insert_phase_orders(uri, "after_recovery", 30)
    result = cluster.run_command("branch", "undelete", "shop/report")
    if result.exit_code == REFUSED_EXIT_CODE:
        return f"branch undelete: {result}"
    rows = try_query(cluster.get_uri("shop/report"), COUNT_BY_PHASE, timeout_seconds=40)
    assert_equal("rows of the undeleted branch", rows, expected_rows)
    return f"rows={rows}"


@define_case(timeout_seconds=170)
def check_subscriber_receives_commits_after_branch_recover(context):
    """Trigger: a stock subscriber has received WAL that is then lost with everything but the bucket. After
    `branch recover`, the publisher commits new rows.

    Control: the bucket has all WAL. A subscription that fails on a dropped or invalidated slot is correct too.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", "--set", "wal_level=logical")
    subscriber = StockServer(context).create_data_directory().start_server(wal_retrieve_retry_interval="500ms")
    create_table = "CREATE TABLE orders (id bigint DEFAULT random(1, 1e18::bigint), phase text, padding text)"
    run_query(uri, create_table, "CREATE PUBLICATION orders FOR TABLE orders")
    run_query(subscriber.uri, create_table, f"CREATE SUBSCRIPTION orders CONNECTION '{uri}' PUBLICATION orders")

    def wait_for_phase(phase):
        statement = f"SELECT count(*) FROM orders WHERE phase = '{phase}'"
        return wait_until(lambda: run_query(subscriber.uri, statement) == run_query(uri, statement), 15)

    insert_phase_orders(uri, "1_archived", 1)
    require_condition(wait_for_phase("1_archived"), "the subscription did not start")
    upload_all_data(cluster)
    insert_phase_orders(uri, "2_recent", 20)
    require_condition(wait_for_phase("2_recent"), "the subscription does not follow")
    if not context.should_inject_fault:
        upload_all_data(cluster)
    restore_from_bucket(cluster)
    require_equal("exit code of branch recover", recover_branch(cluster, "shop/main").exit_code, 0)
    insert_phase_orders(uri, "3_after_recovery", 30)
    insert_phase_orders(uri, "4_last", 1)
    if not wait_for_phase("4_last"):
        usable_slots = run_query(uri, "SELECT slot_name FROM pg_replication_slots WHERE invalidation_reason IS NULL")
        assert_equal("valid slots of a subscription that does not follow", usable_slots, [])
        return f"the subscription fails: {subscriber.read_log()}"
    counts = [dict(run_query(server_uri, COUNT_BY_PHASE)) for server_uri in (subscriber.uri, uri)]
    assert_equal("subscriber's rows from after the recovery", *(count.get("3_after_recovery") for count in counts))
    return f"rows={counts[0]}"


@define_case(timeout_seconds=170)
def check_archive_has_commits_after_branch_recover(context):
    """Trigger: archive_command has received WAL that is then lost with everything but the bucket. After
    `branch recover`, the branch commits new rows, and stock PostgreSQL recovers from a new base backup and the archive.

    Control: the bucket has all WAL.
    """
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    uri = cluster.create_database("shop", *build_archive_flags(archive_directory))
    run_query(uri, CREATE_ORDERS)
    insert_phase_orders(uri, "1_archived", 1)
    backups = {"earlier": StockServer(context).copy_base_backup(uri, "--wal-method=none")}
    upload_all_data(cluster)
    insert_phase_orders(uri, "2_recent", 20, 1000)
    require_condition(wait_for_archive(uri, archive_directory), "archive_command does not run")
    time.sleep(1)
    if not context.should_inject_fault:
        upload_all_data(cluster)
    restore_from_bucket(cluster)
    require_equal("exit code of branch recover", recover_branch(cluster, "shop/main").exit_code, 0)
    insert_phase_orders(uri, "3_after_recovery", 1)
    backups["new"] = StockServer(context, 1).copy_base_backup(uri, "--wal-method=none")
    insert_phase_orders(uri, "3_after_recovery", 40, 1000)
    assert_true(wait_for_archive(uri, archive_directory, 60), "archive_command did not receive the last segment")
    expected_rows, results = run_query(uri, COUNT_BY_PHASE), {}
    for name, backup in backups.items():
        has_recovered = backup.recover_from_archive(archive_directory)
        results[name] = run_query(backup.uri, COUNT_BY_PHASE) if has_recovered else backup.read_errors()
    assert_equal("rows after stock recovery, by base backup", results, dict.fromkeys(backups, expected_rows))
    return f"rows={expected_rows}"


@define_case(timeout_seconds=240)
def check_bucket_restore_succeeds_after_a_recent_restore_of_writes(context):
    """Trigger: only the bucket is left, seconds after `restore --route writes` to a point in the unarchived WAL. The
    case follows step 4: it deletes the branch that `branch recover` names, and first moves its endpoint.

    Control: the bucket has all WAL.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_ORDERS)
    insert_phase_orders(uri, "archived", 1)
    upload_all_data(cluster)
    insert_phase_orders(uri, "recent", 1)
    cluster.require_command("restore", "shop/main", "--at", "now", "--name", "restored", "--route", "writes")
    if not context.should_inject_fault:
        upload_all_data(cluster)
    time.sleep(1)
    restore_from_bucket(cluster)
    results = {"recover main": recover_branch(cluster, "shop/main")}
    if results["recover main"].exit_code == 0:
        results["recover restored"] = recover_branch(cluster, "shop/restored")
    else:
        results["endpoint set"] = cluster.run_command(
            "endpoint", "set", "shop", "writes", "--branch", "main", "--force"
        )
        results["delete restored"] = cluster.run_command("branch", "delete", "shop/restored")
        results["recover main again"] = recover_branch(cluster, "shop/main")
    description = "; ".join(f"{name}: {result}" for name, result in results.items())
    rows = wait_for_query(cluster.get_uri("shop", "writes"), "SELECT count(*) FROM orders WHERE phase = 'archived'", 15)
    assert_true(rows == [(100,)], f"rows={rows}; {description}")
    return description


def commit_without_third_log_server(cluster, commit_transactions, should_stop_server=True):
    """Return the two log servers that hold the transactions. The third is down, unless should_stop_server is false."""
    *holders, third_node = cluster.list_nodes("log-server")
    if should_stop_server:
        cluster.kill_node(third_node)
        time.sleep(2)
    commit_transactions()
    time.sleep(1)
    return holders


@define_case(timeout_seconds=200)
def check_branch_is_recoverable_when_its_server_outlives_two_log_disks(context):
    """Trigger: one log server is down during some commits, and the other two then lose their disks. The compute keeps
    running. The case follows "Two of three log disks are gone": it starts the log servers, and runs `branch recover`.

    Control: the third log server is up during those commits.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_ORDERS)
    insert_phase_orders(uri, "1_archived", 1)
    upload_all_data(cluster)
    holders = commit_without_third_log_server(
        cluster, lambda: insert_phase_orders(uri, "2_recent", 5), context.should_inject_fault
    )
    erase_nodes_together(cluster, holders)
    time.sleep(15)
    cluster.require_command("cluster", "up")
    time.sleep(3)
    insertion = try_query(uri, "INSERT INTO orders (phase) VALUES ('3_after_loss')", timeout_seconds=10)
    # The disks and the memory of page servers are caches.
    kill_nodes_together(cluster, cluster.list_nodes("page-server", "compute-agent"))
    cluster.require_command("cluster", "up")
    rows, recovery = wait_for_query(uri, COUNT_BY_PHASE, 15), None
    if not isinstance(rows, list):
        recovery = recover_branch(cluster, "shop/main")
        rows = wait_for_query(uri, COUNT_BY_PHASE, 15)
    description = f"insertion after the loss={insertion!r}; branch recover: {recovery}; rows={rows}"
    assert_true(isinstance(rows, list) and ("1_archived", 100) in rows, description)
    assert_true(insertion != "INSERT 0 1" or ("3_after_loss", 1) in rows, description)
    return description


@define_case(timeout_seconds=170)
def check_branch_recover_leaves_a_healthy_branch_running(context):
    """Trigger: `branch recover --accept-data-loss` on a branch whose server runs, as when an operator repeats it.

    Control: the command is omitted. One restart or a refusal is correct.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_ORDERS)
    clients = context.start_clients(uri, [lambda connection: connection.execute(INSERT_ORDER)], think_seconds=0.02)
    time.sleep(1)
    result = recover_branch(cluster, "shop/main") if context.should_inject_fault else None
    time.sleep(3)
    clients.stop_threads()
    times = clients.completion_times
    outage_seconds = sum(gap for gap in map(operator.sub, times[1:], times) if gap > 0.5)
    description = f"branch recover: {result}; outage_seconds={outage_seconds:.1f}"
    assert_true((result is None or result.exit_code in (0, REFUSED_EXIT_CODE)) and outage_seconds < 10, description)
    assert_true(run_query(uri, "SELECT count(*) FROM orders")[0][0] >= len(times), "an acknowledged row is missing")
    return description


@define_case(timeout_seconds=200)
def check_bucket_restore_succeeds_with_a_closed_epoch_that_is_not_archived(context):
    """Trigger: WAL uploads fail for some seconds, in which the server restarts once. Then only the bucket is left.

    Control: the server does not restart.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("log-server"))
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_ORDERS)
    insert_phase_orders(uri, "archived", 1)
    upload_all_data(cluster)
    proxy.set_rules({"action": "status", "status": 503, "method": "PUT", "path": "/wal/"})
    insert_phase_orders(uri, "recent", 1)
    if context.should_inject_fault:
        compute = cluster.get_compute("shop/main")
        kill_processes(cluster.list_server_processes(compute))
        cluster.wait_for_compute("shop/main", compute["pid"])
    time.sleep(1)
    restore_from_bucket(cluster)
    recovery = recover_branch(cluster, "shop/main")
    rows = wait_for_query(uri, COUNT_BY_PHASE, 15)
    assert_equal(f"rows after branch recover with {recovery}", rows, [("archived", 100)])
    return f"branch recover: {recovery}"


@define_case(timeout_seconds=150)
def check_restore_and_swap_work_after_branch_recover_with_a_short_retention(context):
    """Trigger: with a retention of 3 s, the horizon moves into WAL that is then lost with everything but the bucket.

    Control: the retention is one hour.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", "--retention", "3s" if context.should_inject_fault else "1h")
    run_query(uri, CREATE_ORDERS)
    upload_all_data(cluster)
    for _ in range(12):
        insert_phase_orders(uri, "recent", 1, 2000)
        time.sleep(0.8)
    restore_from_bucket(cluster)
    require_equal("exit code of branch recover", recover_branch(cluster, "shop/main").exit_code, 0)
    run_query(uri, INSERT_ORDER)
    restore, swap = cluster.run_command("restore", "shop", "--at", "now"), cluster.run_command("swap", "shop")
    description = f"restore: {restore}; swap: {swap}"
    assert_true(restore.exit_code == 0 and swap.exit_code == 0, description)
    return description


@define_case(timeout_seconds=170)
def check_stock_replica_detects_the_fork_of_branch_recover(context):
    """Trigger: a stock replica without a slot has replayed WAL that is then lost with everything but the bucket. After
    `branch recover`, it must report a fork of the timeline, and not receive other WAL at the same positions.

    Control: the bucket has all of the replica's WAL, so the replica follows the branch.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_ORDERS)
    replica = StockServer(context).copy_base_backup(uri)
    (replica.data_directory / "standby.signal").touch()
    replica.start_server(primary_conninfo=uri, wal_retrieve_retry_interval="500ms")

    def wait_for_replica():
        return wait_until(lambda: try_query(replica.uri, COUNT_BY_PHASE) == run_query(uri, COUNT_BY_PHASE), 60)

    upload_all_data(cluster)
    insert_phase_orders(uri, "1_recent", 20)
    require_condition(wait_for_replica(), f"the replica does not follow: {replica.read_log()}")
    replica.stop_server()
    if not context.should_inject_fault:
        upload_all_data(cluster)
    restore_from_bucket(cluster)
    require_equal("exit code of branch recover", recover_branch(cluster, "shop/main").exit_code, 0)
    has_lost_rows = run_query(uri, COUNT_BY_PHASE) != [("1_recent", 2000)]
    insert_phase_orders(uri, "2_after_recovery", 30)
    replica.start_server()
    if has_lost_rows:
        has_detected_fork = wait_until(lambda: "forked off current database system" in replica.log_path.read_text(), 60)
        assert_true(has_detected_fork, f"the replica reports no fork: {replica.read_log()}")
    else:
        assert_true(wait_for_replica(), f"the replica does not follow: {replica.read_log()}")
    return f"{has_lost_rows=}"


@define_case(timeout_seconds=200)
def check_stopped_branch_with_lost_wal_has_no_child_until_its_recovery(context):
    """Trigger: WAL uploads fail while a branch's server stops. Then only the bucket is left. A child of the lost WAL
    must be refused, and `branch recover` must make the branch usable.

    Control: the uploads succeed.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("log-server"))
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/report")
    uri = cluster.get_uri("shop/report")
    run_query(uri, CREATE_ORDERS)
    insert_phase_orders(uri, "archived", 1)
    upload_all_data(cluster)
    if context.should_inject_fault:
        proxy.set_rules({"action": "status", "status": 503, "method": "PUT", "path": "/wal/"})
    insert_phase_orders(uri, "recent", 1)
    # A deletion stops the server, and an undeletion does not start it.
    cluster.require_command("branch", "delete", "shop/report")
    cluster.require_command("branch", "undelete", "shop/report")
    if not context.should_inject_fault:
        upload_all_data(cluster)
    time.sleep(3)
    restore_from_bucket(cluster)
    proxy.set_rules()
    creation = cluster.run_command("branch", "create", "shop/copy", "--from", "report")
    assert_equal(f"refusal of branch create: {creation}", creation.exit_code != 0, context.should_inject_fault)
    recovery = recover_branch(cluster, "shop/report")
    expected_rows = [("archived", 100)] + ([] if context.should_inject_fault else [("recent", 100)])
    assert_equal(f"rows after branch recover with {recovery}", wait_for_query(uri, COUNT_BY_PHASE), expected_rows)
    return f"branch create: {creation}"


@define_case(timeout_seconds=180)
def check_two_old_log_disks_are_reported_after_a_swap(context):
    """Two log disks are rolled back while their hosts, the page servers and the writer's host are down.

    The writer's agent starts 3 s after the log servers, with its disk. Trigger: the server was swapped earlier, and its
    previous agent has kept running. Control: there was no swap. A branch that stops is correct.
    """
    cluster, uri = start_database(context)
    if context.should_inject_fault:
        previous_agent = cluster.get_compute("shop/main")["node"]
        cluster.require_command("swap", "shop/main")
        require_condition(cluster.get_compute("shop/main")["node"] != previous_agent, "the swap kept the agent")
    *holders, third_node = cluster.list_nodes("log-server")
    cluster.kill_node(third_node)
    roll_back_logs = copy_node_directories(context, cluster, holders)
    run_query(uri, INSERT_ORDERS)
    # The agent saves the committed position within 10 ms.
    time.sleep(0.2)
    agent, page_servers = cluster.get_compute("shop/main")["node"], cluster.list_nodes("page-server")
    kill_nodes_together(cluster, [*holders, *page_servers, agent])
    roll_back_logs()
    require_condition(wait_until(lambda: not cluster.get_registered_nodes()[agent]["reachable"], 30), "no detection")
    for name in [*page_servers, *holders, third_node]:
        cluster.start_node(name)
    time.sleep(3)
    cluster.start_node(agent)
    return assert_rows_or_error(uri, 2000)


@define_case(timeout_seconds=240)
def check_writer_does_not_continue_after_lost_wal(context):
    """Trigger: log-server-3 is down during a commit. The other two disks are then erased, and all three servers start.

    The PostgreSQL server stays up. The branch may stop until `branch recover`, or continue. Either way, a commit that
    is acknowledged after the loss must survive a restart of the page servers and a crash of the PostgreSQL server.
    Control: log-server-3 is up during the commit.
    """
    cluster = context.start_cluster()
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders AS SELECT 1 AS id")
    if context.should_inject_fault:
        cluster.kill_node("log-server-3")
    run_query(uri, "INSERT INTO orders VALUES (2)")
    time.sleep(1)
    for name in ("log-server-1", "log-server-2"):
        cluster.erase_node(name)
    time.sleep(15)
    for name in cluster.list_nodes("log-server"):
        cluster.start_node(name)
    time.sleep(3)
    if try_query(uri, "INSERT INTO orders VALUES (3)", timeout_seconds=15) != "INSERT 0 1":
        cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
        run_query(uri, "INSERT INTO orders VALUES (3)")
    time.sleep(5)
    for name in cluster.list_nodes("page-server"):
        cluster.kill_node(name)
    for name in cluster.list_nodes("page-server"):
        cluster.start_node(name)
    kill_processes(cluster.list_server_processes(cluster.get_compute("shop/main")))
    query = "SELECT id FROM orders WHERE id = 3"
    time.sleep(1)
    if (rows := try_query(uri, query, timeout_seconds=30)) == [(3,)]:
        return "the commit survived"
    recovery = cluster.run_command("branch", "recover", "shop/main", "--accept-data-loss", timeout_seconds=45)
    rows = try_query(uri, query, timeout_seconds=65)
    assert_true(rows == [(3,)], f"branch recover: {recovery}; then rows={rows!r} expected=[(3,)]")


@define_case(timeout_seconds=120)
def check_recover_of_running_branch_ends_after_one_restart(context):
    """Trigger: `branch recover --accept-data-loss` of a branch whose server runs, as after it has healed by itself.

    The command may succeed or refuse, and may restart the server once. Control: the branch's server has not started.
    """
    cluster = context.start_cluster()
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    if context.should_inject_fault:
        run_query(uri, "CREATE TABLE orders (id int)")
    recovery = cluster.run_command("branch", "recover", "shop/child", "--accept-data-loss", timeout_seconds=90)
    logs = [path.read_text() for path in (cluster.directory / "logs").glob("compute-agent-*.log")]
    failure_count = sum(log.count("the server failed") for log in logs)
    assert_true(
        recovery.exit_code in (0, 3) and failure_count <= 1,
        f"branch recover: {recovery}; failure_count={failure_count}",
    )


@define_case(timeout_seconds=200)
def check_page_server_discards_prefetched_wal_after_recover(context):
    """Trigger: a page server waits for the object store while `branch recover` discards WAL that it has prefetched.

    Afterwards, the branch and a new child must have the same rows, including those that follow the recovery.
    Control: the object store answers, so the page server has ingested that WAL.
    """
    cluster = context.start_cluster("--page-servers", "1")
    proxy = cluster.start_proxy("http", "object-store-1", ["page-server-1"])
    uri = cluster.create_database("shop")
    connection, query = context.open_connection(uri), "SELECT id FROM orders GROUP BY id ORDER BY id"
    run_statement(connection, "CREATE TABLE orders WITH (autovacuum_enabled = off) AS SELECT 1 AS id")
    run_statement(connection, "INSERT INTO orders VALUES (1)")
    run_statement(connection, "CREATE DATABASE first_copy STRATEGY file_copy")
    time.sleep(3)
    if context.should_inject_fault:
        proxy.set_rules({"action": "stall", "method": "PUT", "path": r"\.layer$"})
    # Ingest pauses until the copy is uploaded.
    run_statement(connection, "CREATE DATABASE second_copy STRATEGY file_copy")
    time.sleep(3)
    cluster.kill_node("log-server-3")
    run_statement(connection, "INSERT INTO orders VALUES (2)")
    time.sleep(0.5)
    primary_node = cluster.get_compute("shop/main")["node"]
    kill_processes(cluster.list_processes(primary_node, "log-server-1", "log-server-2"))
    for name in ("log-server-1", "log-server-2"):
        cluster.erase_node(name)
    for name in [*cluster.list_nodes("log-server"), primary_node]:
        cluster.start_node(name)
    recovery = start_thread(cluster.run_command, "branch", "recover", "shop/main", "--accept-data-loss")
    time.sleep(4)
    proxy.set_rules()
    assert_true(recovery.result().exit_code == 0, f"branch recover: {recovery.result()}")
    time.sleep(2)
    assert_equal("insert after the recovery", try_query(uri, "INSERT INTO orders VALUES (3)"), "INSERT 0 1")
    cluster.require_command("branch", "create", "shop/child")
    actual = {"main": try_query(uri, query), "child": try_query(cluster.get_uri("shop/child"), query)}
    # Row 2 survives if its WAL was archived before the loss.
    expected = [(1,), (2,), (3,)] if actual["main"] == [(1,), (2,), (3,)] else [(1,), (3,)]
    assert_equal("rows", actual, dict.fromkeys(actual, expected))
    return f"rows={expected}"


def wait_for_warm_standby(cluster, database, uri):
    """Return the standby once it is ready and has local pages. Only an active server publishes a hot set."""

    def get_ready_standby():
        standbys = cluster.require_command("database", "show", database)["standbys"]
        run_query(uri, BALANCE_QUERY)
        return next((standby for standby in standbys if standby["ready"] and standby["local_bytes"] > 0), None)

    standby = wait_until(get_ready_standby, 60, 0.5)
    require_condition(standby, f"database={database} has no ready standby after 60 s")
    return standby


@define_case(timeout_seconds=180)
def check_restore_ignores_local_versions_of_discarded_wal(context):
    """Trigger: `branch recover --accept-data-loss` discards WAL that a standby's local versions have ingested.

    A later restore must contain the commits that followed the recovery. Control: the database has no standby.
    """
    cluster = context.start_cluster("--compute-agents", "3")
    uri = cluster.create_database("shop", "--standbys", int(context.should_inject_fault), cache_size="128MB")
    run_query(
        uri,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int) WITH (autovacuum_enabled = off, fillfactor = 50)",
        "INSERT INTO accounts SELECT generate_series(1, 300000), 0",
        "CREATE TABLE events (id int, note text) WITH (autovacuum_enabled = off)",
    )
    if context.should_inject_fault:
        wait_for_warm_standby(cluster, "shop", uri)
    cluster.kill_node("log-server-3")
    time.sleep(3)
    cluster.require_command("gc", "shop")
    run_query(uri, "UPDATE accounts SET balance = 1000000 WHERE id % 1000 = 0")
    run_query(uri, "INSERT INTO events SELECT id, repeat('x', 100) FROM generate_series(1, 30000) AS id")
    time.sleep(1)
    primary_node = cluster.get_compute("shop/main")["node"]
    kill_processes(cluster.list_processes("log-server-1", "log-server-2"))
    time.sleep(3)
    cluster.kill_node(primary_node)
    cluster.start_node(primary_node)
    time.sleep(2)
    for name in ("log-server-1", "log-server-2"):
        cluster.erase_node(name)
    for name in cluster.list_nodes("log-server"):
        cluster.start_node(name)
    cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    is_recovered = wait_until(lambda: try_query(uri, "INSERT INTO events VALUES (0, 'probe')") == "INSERT 0 1", 60)
    require_condition(is_recovered, "main accepts no write 60 s after the recovery")
    require_equal("balances after the recovery", run_query(uri, BALANCE_QUERY), [(300000, 0)])
    time.sleep(5)
    run_query(uri, "UPDATE accounts SET balance = 7 WHERE id % 1000 = 1")
    expected = run_query(uri, BALANCE_QUERY)
    target = format_time(time.time())
    cluster.require_command("restore", "shop/main", "--at", target, "--name", "restored")
    restored_balances = try_query(cluster.get_uri("shop/restored"), BALANCE_QUERY)
    kill_processes(cluster.list_server_processes(cluster.get_compute("shop/main")))
    time.sleep(1)
    actual = {"restored branch": restored_balances, "main after a crash": try_query(uri, BALANCE_QUERY)}
    assert_equal("balances", actual, dict.fromkeys(actual, expected))


@define_case(timeout_seconds=240)
def check_forced_move_from_lost_branch_disables_subscription(context):
    """Trigger: only the bucket is left, and writes is forced from a branch that forks from lost WAL.

    Control: nothing is lost before the forced move.
    """
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri, creation = cluster.create_database("shop"), "CREATE TABLE prices (id int PRIMARY KEY)"
    publisher = StockServer(context, 1).create_data_directory().start_server(wal_level="logical")
    run_query(publisher.uri, creation, "CREATE PUBLICATION prices FOR TABLE prices")
    subscription = f"CREATE SUBSCRIPTION feed CONNECTION '{publisher.uri}' PUBLICATION prices WITH (copy_data = false)"
    run_query(uri, creation, subscription)
    upload_all_data(cluster)

    def replicate_price(price_id):
        run_query(publisher.uri, f"INSERT INTO prices VALUES ({price_id})")
        return wait_until(lambda: (price_id,) in run_query(uri, "TABLE prices"), 60)

    require_condition(replicate_price(1), "price 1 did not arrive")
    run_query(uri, "CREATE TABLE flushed ()")
    cluster.require_command("restore", "shop/main", "--at=now", "--name=restored", "--route=writes")
    if context.should_inject_fault:
        restore_from_bucket(cluster)
        require_condition(recover_branch(cluster, "shop/main").exit_code != 0, "no WAL was lost")
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch=main", "--force")
    if context.should_inject_fault:
        cluster.require_command("branch", "delete", "shop/restored")
        require_condition(recover_branch(cluster, "shop/main").exit_code == 0, "main did not recover")
    is_disabled = wait_until(lambda: try_query(uri, "SELECT subenabled FROM pg_subscription") == [(False,)], 60)
    assert_true(is_disabled, "the subscription feed is still enabled")
    enabling = "ALTER SUBSCRIPTION feed ENABLE"
    refresh = "ALTER SUBSCRIPTION feed REFRESH PUBLICATION"
    can_connect = wait_until(lambda: not isinstance(try_query(uri, enabling, refresh), QueryFailure), 60)
    assert_true(can_connect and replicate_price(2), "the subscription feed does not resume")


@define_case(timeout_seconds=240)
def check_unreadable_earlier_branch_of_writes_is_named_in_refusal(context):
    """Only the bucket is left. Trigger: an earlier branch of writes is deleted without a recovery. Control: after one."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    run_query(cluster.create_database("shop"), CREATE_ORDERS)
    uri = cluster.get_uri("shop", "writes")
    cluster.require_command("restore", "shop", "--at=now", "--name=drill", "--route=writes")
    run_query(uri, INSERT_ORDER)
    cluster.require_command("endpoint", "set", "shop", "writes", "--branch=main")
    upload_all_data(cluster)
    restore_from_bucket(cluster)
    for name in ["main"] if context.should_inject_fault else ["main", "drill"]:
        require_condition(recover_branch(cluster, f"shop/{name}").exit_code == 0, f"{name=} did not recover")
    cluster.require_command("branch", "delete", "shop/drill")
    [(xid,)] = run_query(uri, f"{INSERT_ORDER} RETURNING pg_current_xact_id()::text")
    history = start_thread(cluster.run_command, "history", "shop")
    for result in cluster.run_command("restore", "shop", "--before-xid", xid), history.result():
        has_names = all(name in str(result.error) for name in ("shop/main", "shop/drill"))
        is_refused = result.exit_code == REFUSED_EXIT_CODE and has_names
        assert_true(is_refused if context.should_inject_fault else result.exit_code == 0, f"{result}")
    cluster.require_command("restore", "shop/main", "--before-xid", xid, "--route=writes")
    assert_equal("row count", run_query(uri, COUNT_ORDERS), [(0,)])
