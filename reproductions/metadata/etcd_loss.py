"""Metadata backups, and recovery from the loss of etcd."""

import signal
import time

from reproductions.harness import (
    FIRST_PROXY_PORT,
    SERVICE_ROLES,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    find_paths,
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
    CREATE_PLAIN_ORDERS,
    FAST_ARCHIVING,
    INSERT_100_ORDERS,
    INSERT_ORDERS,
    start_database,
    wait_for_query,
)
from reproductions.support.disasters import (
    FAILING_BACKUPS,
    assert_rows_or_error,
    commit_in_new_epoch,
    erase_nodes_together,
    kill_nodes_together,
    lose_and_restore_etcd,
    restore_metadata,
    start_database_with_proxy,
)
from reproductions.support.moves import has_writes_move_begun
from reproductions.support.nodes import count_degraded_epochs, start_extra_node
from reproductions.support.replication import start_import, start_source

INSERTED = "INSERT 0 1000"
NEW_LOG_SERVERS = {f"log-server-{4 + index}": FIRST_PROXY_PORT + 2 + 2 * index for index in range(3)}


def try_commits(uris, timeout_seconds):
    """Return the number of the URIs through which a commit was acknowledged."""
    futures = [start_thread(try_query, uri, INSERT_ORDERS, timeout_seconds=timeout_seconds) for uri in uris]
    return sum(not isinstance(future.result(), QueryFailure) for future in futures)


@define_case(timeout_seconds=200)
def check_commit_on_branch_without_backup_is_not_acknowledged(context):
    """Trigger: backups fail while `restore --route reads` runs, and clients write to its branch. Then etcd is lost.

    Control: the backups work.
    """
    cluster, _, proxy = start_database_with_proxy(context)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    branch = cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "reads")
    assert_equal("rows on reads", try_query(cluster.get_uri("shop", "reads"), COUNT_ORDERS), [(1000,)])
    uri = cluster.get_uri("shop/restored")
    commit_count = try_commits([uri, branch["compute"]["direct_uri"]], 8 if context.should_inject_fault else 60)
    require_condition(context.should_inject_fault or commit_count == 2, f"commit_count={commit_count}")
    lose_and_restore_etcd(cluster)
    if commit_count > 0:
        assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 30), [(1000 + 1000 * commit_count,)])
    return f"commit_count={commit_count}"


@define_case(timeout_seconds=150)
def check_held_login_continues_when_backups_resume(context):
    """Trigger: backups fail from before a branch's creation until 3 s after a login to it. Control: they work."""
    cluster, uri, proxy = start_database_with_proxy(context)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    cluster.require_command("branch", "create", "shop/child")
    login = start_thread(try_query, cluster.get_uri("shop/child"), INSERT_ORDERS, COUNT_ORDERS, timeout_seconds=90)
    assert_equal("rows on main", try_query(uri, INSERT_ORDERS, COUNT_ORDERS), [(2000,)])
    time.sleep(3)
    proxy.set_rules()
    assert_equal("rows on child", login.result(), [(2000,)])


@define_case(timeout_seconds=240)
def check_writes_keeps_its_commits_when_backups_fail_during_its_move(context):
    """Trigger: backups begin to fail during a move of `writes`, which a prepared transaction then reverts. A client
    finishes that transaction and commits, and etcd is lost.

    Control: the backups work.
    """
    cluster, _, proxy = start_database_with_proxy(context, "--set=max_prepared_transactions=5")
    uri = cluster.get_uri("shop", "writes")
    cluster.require_command("branch", "create", "shop/child")
    connection = context.open_connection(uri)
    run_statement(connection, "BEGIN; CREATE TABLE notes ()")
    move = start_thread(cluster.run_command, "endpoint", "set", "shop", "writes", "--branch", "child", "--timeout=60s")
    require_condition(wait_until(lambda: has_writes_move_begun(cluster, "child"), 60), "the route has not changed")
    time.sleep(2)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    run_statement(connection, "PREPARE TRANSACTION 'pending'")
    timeout_seconds = 8 if context.should_inject_fault else 60
    result = try_query(uri, "ROLLBACK PREPARED 'pending'", INSERT_ORDERS, timeout_seconds=timeout_seconds)
    is_acknowledged = not isinstance(result, QueryFailure)
    require_condition(context.should_inject_fault or is_acknowledged, f"result={result}")
    lose_and_restore_etcd(cluster)
    move.result()
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000 if is_acknowledged else 1000,)])
    return f"result={result}"


@define_case(timeout_seconds=200)
def check_first_commits_after_a_restore_survive_the_loss_of_etcd(context):
    """Trigger: backups fail from the end of `restore --route writes`, a client commits, and etcd is lost at once.

    Control: the backups work.
    """
    cluster, _, proxy = start_database_with_proxy(context)
    uri = cluster.get_uri("shop", "writes")
    cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "writes")
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    require_condition(try_commits([uri], 60) == 1, "the commit failed")
    lose_and_restore_etcd(cluster)
    rows = [wait_for_query(route_uri, COUNT_ORDERS, 60) for route_uri in (uri, cluster.get_uri("shop/restored"))]
    assert_equal("rows on writes and on the new branch", rows, [[(2000,)], [(2000,)]])


def count_archived_branches(cluster):
    return len(list(find_paths(cluster.get_data_directory("object-store-1"), "**/wal")))


def start_backup_proxy(cluster):
    clients = cluster.list_nodes("controller", "log-server")
    return cluster.start_proxy("http", "object-store-1", clients, is_permanent=True)


@define_case(timeout_seconds=200)
def check_restore_finds_archived_wal_that_its_backup_lacks(context):
    """Trigger: backups fail while a stopped branch starts, commits and stops, and its WAL is archived. Then every disk
    but the bucket is lost.

    Control: the backups work. A restore that fails, or a branch that waits for an operator, is correct too.
    """
    cluster, _ = start_database(context, settings={"controller.idle_timeout_seconds": 2, **FAST_ARCHIVING})
    proxy = start_backup_proxy(cluster)
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    run_query(uri, INSERT_ORDERS)
    require_condition(wait_until(lambda: not cluster.get_compute("shop/child"), 40), "the child has not stopped")
    require_condition(wait_until(lambda: count_archived_branches(cluster) == 2, 40), "the child has no archived WAL")
    time.sleep(5)
    erase_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    proxy.set_rules()
    restore = restore_metadata(cluster)
    if restore.exit_code != 0:
        require_condition(context.should_inject_fault, f"metadata restore: {restore}")
        return f"metadata restore: {restore}"
    cluster.require_command("cluster", "up")
    return assert_rows_or_error(uri, 2000)


@define_case(timeout_seconds=200)
def check_direct_read_write_transaction_survives_the_loss_of_etcd(context):
    """Trigger: backups fail while `restore --route reads` runs, and a client of its `direct_uri` sends BEGIN READ WRITE,
    as drivers do when their read-only option is false. Then etcd is lost.

    Control: the backups work. A refused commit is correct too.
    """
    cluster, _, proxy = start_database_with_proxy(context)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    branch = cluster.require_command("restore", "shop", "--at", "now", "--name", "restored", "--route", "reads")
    uri = cluster.get_uri("shop/restored")
    result = try_query(branch["compute"]["direct_uri"], "BEGIN READ WRITE", INSERT_ORDERS, "COMMIT", timeout_seconds=10)
    if result != "COMMIT":
        require_condition(context.should_inject_fault, f"result={result}")
        return f"result={result}"
    lose_and_restore_etcd(cluster)
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 15), [(2000,)])


@define_case(timeout_seconds=200)
def check_protected_branch_does_not_expire_after_the_loss_of_etcd(context):
    """Trigger: backups fail while a branch with a TTL is protected and commits. Then etcd is lost.

    Control: the backups work. A `branch protect` that fails is correct too.
    """
    cluster, _, proxy = start_database_with_proxy(context)
    cluster.require_command("branch", "create", "shop/child", "--ttl", "15s")
    uri = cluster.get_uri("shop/child")
    run_query(uri, COUNT_ORDERS)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    protection = cluster.run_command("branch", "protect", "shop/child")
    if protection.exit_code != 0:
        require_condition(context.should_inject_fault, f"branch protect: {protection}")
        return f"branch protect: {protection}"
    time.sleep(16)
    run_query(uri, INSERT_ORDERS)
    lose_and_restore_etcd(cluster)
    wait_until(lambda: cluster.run_command("branch", "show", "shop/child").exit_code != 0, 10)
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 15), [(2000,)])


@define_case(timeout_seconds=200)
def check_metadata_restore_succeeds_with_large_access_rules(context):
    """Trigger: the access rules of up to 64 databases total over 1.5 MB. Control: they are a tenth as long."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    rule_count = 4000 if context.should_inject_fault else 400
    rules = [f"host all application_{n} 10.0.{n // 256}.{n % 256}/32 scram-sha-256\n" for n in range(rule_count)]
    rules_path = cluster.directory / "rules.conf"
    rules_path.write_text("".join(rules) + "host all all all scram-sha-256\n")
    for index in range(8):
        uri = cluster.create_database(f"shop{index}")
        cluster.require_command("database", "access-rules", f"shop{index}", "--file", rules_path)
    run_query(uri, CREATE_PLAIN_ORDERS, INSERT_100_ORDERS)
    cluster.require_command("gc", "shop7")  # It waits for a metadata backup.
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    for name in cluster.list_nodes(*SERVICE_ROLES):
        cluster.kill_node(name)
    result = restore_metadata(cluster)
    assert_true(result.exit_code == 0, f"metadata restore: {result}")
    cluster.require_command("cluster", "up")
    assert_equal("rows", run_query(uri, COUNT_ORDERS), [(100,)])


@define_case(timeout_seconds=240)
def check_new_branch_survives_the_loss_of_etcd_during_a_backup_outage(context):
    """Trigger: uploads of the metadata backup fail while `restore --route writes` runs, and a client commits through
    `writes`. Then all nodes are killed, and etcd is lost.

    Control: the uploads work. With the trigger, a restore that fails and leaves `writes` in place is correct too.
    """
    cluster, _ = start_database(context)
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    time.sleep(2)
    if context.should_inject_fault:
        proxy.set_rules({"action": "status", "status": 503, "method": "PUT", "path": "/metadata/"})
    restore = cluster.run_command("restore", "shop", "--at", "now", "--route", "writes")
    has_waited = context.should_inject_fault and restore.exit_code == 1 and "metadata backup" in str(restore)
    require_condition(restore.exit_code == 0 or has_waited, f"restore: {restore}")
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, INSERT_ORDERS)
    time.sleep(1)
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    result = restore_metadata(cluster)
    require_condition(result.exit_code == 0, f"metadata restore: {result}")
    cluster.require_command("cluster", "up")
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])
    return f"restore: {restore}"


def insert_and_archive(cluster, uri):
    """Insert 1,000 rows, and wait until the bucket has their WAL. Only one branch may have the greatest LSN."""
    run_query(uri, INSERT_ORDERS)
    [(lsn,)] = run_query(uri, "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint")

    def is_archived():
        paths = find_paths(cluster.get_data_directory("object-store-1"), "**/wal/" + "?" * 16 + "-" + "?" * 16)
        return any(int(path.name[:16], 16) >= lsn for path in paths)

    require_condition(wait_until(is_archived, 60), f"the WAL up to lsn={lsn} was not archived")


@define_case(timeout_seconds=300)
def check_branch_recover_keeps_archived_wal_that_the_backup_lacks(context):
    """A branch commits on two servers in turn, and its WAL is archived. Then every disk but the bucket is lost.

    Trigger: backups fail from before those commits. Control: they work.
    """
    cluster, uri = start_database(context, settings=FAST_ARCHIVING)
    proxy = start_backup_proxy(cluster)
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    commit_in_new_epoch(cluster, uri)
    [(earlier_lsn,)] = run_query(uri, "SELECT pg_current_wal_flush_lsn()::text")
    insert_and_archive(cluster, uri)
    erase_nodes_together(cluster, cluster.list_nodes("etcd", *SERVICE_ROLES))
    proxy.set_rules()
    require_equal("exit code of metadata restore", restore_metadata(cluster).exit_code, 0)
    cluster.require_command("cluster", "up")
    cluster.require_command("branch", "recover", "shop/main", "--accept-data-loss")
    assert_equal("rows after the recovery", wait_for_query(uri, COUNT_ORDERS, 60), [(3000,)])
    insert_and_archive(cluster, uri)
    cluster.require_command("branch", "create", "shop/earlier", "--at-lsn", earlier_lsn)
    assert_equal(
        "rows at the earlier LSN", wait_for_query(cluster.get_uri("shop/earlier"), COUNT_ORDERS, 60), [(2000,)]
    )
    lose_and_restore_etcd(cluster)
    assert_equal("rows after a second restore", wait_for_query(uri, COUNT_ORDERS, 60), [(4000,)])


@define_case(timeout_seconds=240)
def check_protections_and_revocations_succeed_only_with_a_backup(context):
    """Trigger: backups fail while each command runs that protects data or revokes access. Control: they work."""
    cluster, uri, proxy = start_database_with_proxy(context)
    cluster.require_command("token", "create", "client", "--scope", "read")
    for name in ("child", "deleted"):
        cluster.require_command("branch", "create", f"shop/{name}")
    cluster.require_command("branch", "delete", "shop/deleted")
    rules_path = cluster.directory / "rules"
    rules_path.write_text("host all all 127.0.0.0/8 scram-sha-256\n")
    commands = [
        ("branch", "protect", "shop/child"),
        ("branch", "undelete", "shop/deleted"),
        ("database", "update", "shop", "--retention", "60d"),
        ("database", "rotate-password", "shop"),
        ("database", "access-rules", "shop", "--file", rules_path),
        ("token", "delete", "client"),
    ]
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    futures = [start_thread(cluster.run_command, *command) for command in commands]
    for command, result in zip(commands, [future.result() for future in futures], strict=True):
        has_reported = result.exit_code == 1 and "the change is in effect" in str(result)
        assert_true(has_reported if context.should_inject_fault else result.exit_code == 0, f"{command}: {result}")
    assert_true(isinstance(wait_for_query(uri, COUNT_ORDERS, 1), QueryFailure), "the old password still works")
    assert_equal("tokens", cluster.require_command("token", "list"), [])


@define_case(timeout_seconds=240)
def check_branch_that_an_endpoint_kept_does_not_expire_after_the_loss_of_etcd(context):
    """`reads` moves to a branch with a TTL, which commits after its expiry. Then etcd is lost.

    Trigger: backups fail from before the move. Control: they work.
    """
    cluster, _, proxy = start_database_with_proxy(context)
    cluster.require_command("branch", "create", "shop/child", "--ttl", "40s")
    expiry_time = time.time() + 40
    uri = cluster.get_uri("shop/child")
    run_query(uri, COUNT_ORDERS)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "child")
    time.sleep(max(0, expiry_time - time.time()))
    run_query(uri, INSERT_ORDERS)
    lose_and_restore_etcd(cluster)
    cluster.require_command("gc", "shop")  # It deletes expired branches.
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=300)
def check_import_can_be_repeated_when_only_the_bucket_is_left(context):
    """An import follows its source, and etcd is lost.

    Trigger: the nodes' disks are lost too, so the operator repeats the import. Control: they survive, and it continues.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    start_import(cluster, source.uri)
    cluster.require_command("token", "create", "client", "--scope", "read")
    cluster.require_command("token", "delete", "client")  # It waits for a metadata backup.
    run_query(source.uri, INSERT_ORDERS)
    if context.should_inject_fault:
        erase_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    lose_and_restore_etcd(cluster)
    if context.should_inject_fault:
        cluster.require_command("database", "cancel-import", "shop")
        start_import(cluster, source.uri)
    cutover = cluster.run_command("database", "cutover", "shop")
    assert_equal(f"exit code of the cutover: {cutover}", cutover.exit_code, 0)
    assert_equal("rows", wait_for_query(cluster.get_uri("shop/main"), COUNT_ORDERS, 60), [(1100,)])


@define_case(timeout_seconds=300)
def check_password_rotation_can_be_repeated_after_the_loss_of_etcd(context):
    """Trigger: backups fail during a rotation, etcd is lost, and the operator rotates again. Control: they work."""
    cluster, first_uri, proxy = start_database_with_proxy(context)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    with cluster.start_command("database", "rotate-password", "shop") as rotation:
        is_rotated = wait_until(lambda: isinstance(try_query(first_uri, COUNT_ORDERS), QueryFailure), 60)
        rotation.kill()
    require_condition(is_rotated, "the first password still works")
    second_uri = cluster.get_uri("shop/main")
    lose_and_restore_etcd(cluster)
    require_condition(wait_until(lambda: cluster.get_compute("shop/main"), 60), "the server has not started")
    cluster.require_command("database", "rotate-password", "shop")
    assert_equal(
        "rows with the last password", wait_for_query(cluster.get_uri("shop/main"), COUNT_ORDERS, 60), [(1000,)]
    )
    for uri in (first_uri, second_uri):
        result = try_query(uri, COUNT_ORDERS)
        assert_true("password authentication failed" in str(result), f"result with an earlier password: {result}")


@define_case(timeout_seconds=300)
def check_confirmed_deletions_survive_the_loss_of_etcd(context):
    """Trigger: backups fail while a branch, a database and an import are deleted. Then etcd is lost.

    Control: the backups work. With the trigger, a command that reports the missing backup is correct too.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    for name in ("tests", "other"):
        cluster.create_database(name)
    cluster.require_command("branch", "create", "tests/child")
    start_import(cluster, source.uri)
    cluster.require_command("gc", "tests")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    commands = {
        "child": ("branch", "delete", "tests/child"),
        "other": ("database", "delete", "other"),
        "shop": ("database", "cancel-import", "shop"),
    }
    futures = {name: start_thread(cluster.run_command, *command) for name, command in commands.items()}
    results = {name: future.result() for name, future in futures.items()}
    lose_and_restore_etcd(cluster)
    listings = [("branch", "list", "tests"), ("database", "list"), ("database", "list-imports")]
    names = {entry["name"] for listing in listings for entry in cluster.require_command(*listing)}
    for name, result in results.items():
        has_reported = context.should_inject_fault and result.exit_code == 1 and "backup lacks it" in str(result)
        assert_true(has_reported or (result.exit_code == 0 and name not in names), f"{name}: {result}; {names=}")


@define_case(timeout_seconds=300)
def check_branch_deletion_reports_its_effect_after_database_deletion(context):
    """`database delete` follows a branch's deletion. Trigger: backups fail for 23 s. Control: they work."""
    cluster = context.start_cluster("--object-latency", "none")
    proxy = cluster.start_proxy("http", "object-store-1", cluster.list_nodes("controller", "log-server"))
    cluster.create_database("shop")
    cluster.require_command("branch", "create", "shop/child")
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    branch_deletion = start_thread(cluster.run_command, "branch", "delete", "shop/child")
    is_deleted = wait_until(lambda: len(cluster.require_command("branch", "list", "shop")) == 1, 60)
    require_condition(is_deleted, "the branch is still listed")
    database_deletion = start_thread(cluster.run_command, "database", "delete", "shop")
    wait_until(branch_deletion.done, 23)
    proxy.set_rules()
    database_deletion.result()
    result = branch_deletion.result()
    assert_true(result.exit_code == 0 or "backup lacks" in str(result), f"branch delete: {result}")


def spawn_new_log_servers(context, cluster):
    """Return their processes. `cluster up` would rewrite the configuration file, and so bypass the proxy."""
    return [
        start_extra_node(context, cluster, "log-server", name, port, name) for name, port in NEW_LOG_SERVERS.items()
    ]


def wait_for_log_servers(cluster, timeout_seconds):
    def are_reachable():
        nodes = cluster.get_registered_nodes()
        return all(name in nodes and nodes[name]["reachable"] for name in NEW_LOG_SERVERS)

    return wait_until(are_reachable, timeout_seconds)


def start_new_log_servers(context, cluster):
    processes = spawn_new_log_servers(context, cluster)
    require_condition(wait_for_log_servers(cluster, 60), "a new log server is unreachable after 60 s")
    return processes


@define_case(timeout_seconds=300)
def check_restored_etcd_waits_for_log_servers_that_its_backup_lacks(context):
    """Three log servers are added, and the old ones drain. A stopped branch starts and commits while backups fail. Then
    etcd is lost, and after the restore the new servers start last.

    Trigger: backups also fail when the servers are added, and resume only if those wait. Control: they always work.
    """
    cluster, _ = start_database(context)
    proxy = start_backup_proxy(cluster)
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    new_processes = spawn_new_log_servers(context, cluster)
    if context.should_inject_fault and not wait_for_log_servers(cluster, 15):
        assert_equal("insert while the new servers wait", try_query(cluster.get_uri("shop"), INSERT_ORDERS), INSERTED)
        drain = cluster.run_command("node", "drain", "log-server-1")
        assert_equal(f"exit code of a drain onto the waiting servers: {drain}", drain.exit_code, 3)
        proxy.set_rules()
        assert_true(wait_for_log_servers(cluster, 60), "a new log server is unreachable after the outage")
        proxy.set_rules(FAILING_BACKUPS)
    require_condition(wait_for_log_servers(cluster, 60), "a new log server is unreachable")
    for name in cluster.list_nodes("log-server"):
        # It only selects the new servers, so it need not finish.
        with cluster.start_command("node", "drain", name) as drain:
            is_draining = wait_until(lambda name=name: cluster.get_registered_nodes()[name]["draining"], 30)
            drain.kill()
        require_condition(is_draining, f"{name} is not draining")
    assert_equal("insert on the new servers", try_query(uri, INSERT_ORDERS, timeout_seconds=60), INSERTED)
    send_signal(new_processes, signal.SIGSTOP)
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    kill_processes(new_processes)
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    proxy.set_rules()
    require_equal("exit code of metadata restore", restore_metadata(cluster).exit_code, 0)
    for name in cluster.list_nodes(*SERVICE_ROLES):
        cluster.start_node(name)
    early_rows = wait_for_query(uri, COUNT_ORDERS, 10)
    start_new_log_servers(context, cluster)
    assert_true(isinstance(early_rows, QueryFailure), f"rows without the new log servers: {early_rows}")
    assert_equal("rows with all log servers", wait_for_query(uri, COUNT_ORDERS, 60), [(2000,)])


@define_case(timeout_seconds=300)
def check_direct_commit_after_cutover_survives_the_loss_of_etcd(context):
    """A client commits through `direct_uri` after a cutover, and etcd is lost.

    Trigger: backups fail from just before the cutover. They resume only if the server refuses the login for that reason,
    and only until the next attempt has committed. Control: they work.
    """
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), start_source(context, wal_keep_size="1GB")
    proxy = start_backup_proxy(cluster)
    start_import(cluster, source.uri)
    time.sleep(2)
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    cutover = start_thread(cluster.run_command, "database", "cutover", "shop")
    has_server = wait_until(lambda: cluster.run_command("branch", "show", "shop/main").value.get("compute"), 90)
    require_condition(has_server, "the cutover has started no server")
    direct_uri = cluster.get_compute("shop/main")["direct_uri"]
    statements = ("BEGIN READ WRITE", INSERT_ORDERS, "COMMIT")
    result = try_query(direct_uri, *statements, timeout_seconds=90)
    cutover = cutover.result()
    if context.should_inject_fault and result != "COMMIT":
        assert_true("metadata backup" in result.message, f"result={result}")
        assert_true(cutover.exit_code == 1 and "metadata backup" in str(cutover), f"cutover: {cutover}")
        attempt = start_thread(try_query, direct_uri, *statements, timeout_seconds=90)
        proxy.set_rules()
        result = attempt.result()
        proxy.set_rules(FAILING_BACKUPS)
    elif not context.should_inject_fault:
        assert_equal(f"exit code of the cutover: {cutover}", cutover.exit_code, 0)
    assert_equal("result of the direct transaction", result, "COMMIT")
    uri = cluster.get_uri("shop/main")
    lose_and_restore_etcd(cluster)
    rows = wait_for_query(uri, COUNT_ORDERS, 60)
    imports = cluster.require_command("database", "list-imports")
    assert_equal(f"acknowledged rows, with imports={imports}", rows, [(1100,)])


@define_case(timeout_seconds=280)
def check_removal_of_log_servers_survives_the_loss_of_etcd(context):
    """Trigger: backups fail while the first three log servers are removed, and their disks are then erased.
    Then etcd is lost.

    Control: the backups work. A removal that waits or fails, and so keeps the disk, is correct too.
    """
    cluster, uri = start_database(context)
    proxy = start_backup_proxy(cluster)
    new_processes = start_new_log_servers(context, cluster)
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    run_query(uri, INSERT_ORDERS)
    remaining_nodes = cluster.list_nodes(*SERVICE_ROLES)
    for name in cluster.list_nodes("log-server"):
        removal = cluster.run_command("node", "remove", name, timeout_seconds=40)
        if removal.exit_code != 0:
            require_condition(context.should_inject_fault, f"node remove: {removal}")
            break
        cluster.erase_node(name)
        remaining_nodes.remove(name)
    run_query(uri, INSERT_ORDERS)
    time.sleep(1)
    send_signal(new_processes, signal.SIGSTOP)
    kill_nodes_together(cluster, remaining_nodes)
    kill_processes(new_processes)
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    proxy.set_rules()
    require_equal("exit code of metadata restore", restore_metadata(cluster).exit_code, 0)
    for name in remaining_nodes:
        cluster.start_node(name)
    start_new_log_servers(context, cluster)
    rows, recovery = wait_for_query(uri, COUNT_ORDERS, 30), None
    if isinstance(rows, QueryFailure):
        recovery = cluster.run_command("branch", "recover", "shop/main", "--accept-data-loss")
        rows = wait_for_query(uri, COUNT_ORDERS, 30)
    assert_equal(f"acknowledged rows, with recovery=({recovery})", rows, [(3000,)])
    return f"recovery=({recovery})"


@define_case(timeout_seconds=280)
def check_replacement_of_log_disks_survives_the_loss_of_etcd(context):
    """Trigger: backups fail while a stopped branch starts and commits, and the log servers get empty disks as
    docs/deployment.md says. Then etcd is lost.

    Control: the backups work. A replacement that must wait for `branchline_log_degraded_epochs` is correct too.
    """
    cluster, _ = start_database(context)
    proxy = start_backup_proxy(cluster)
    cluster.require_command("branch", "create", "shop/child")
    uri = cluster.get_uri("shop/child")
    cluster.require_command("gc", "shop")  # It waits for a metadata backup.
    if context.should_inject_fault:
        proxy.set_rules(FAILING_BACKUPS)
    run_query(uri, INSERT_ORDERS)
    for name in cluster.list_nodes("log-server"):
        cluster.erase_node(name)
        cluster.start_node(name)
        time.sleep(5)
        if not wait_until(lambda: count_degraded_epochs(cluster) == 0, 45):
            require_condition(context.should_inject_fault, "epochs stay degraded for 45 s")
            break
    time.sleep(1)
    kill_nodes_together(cluster, cluster.list_nodes(*SERVICE_ROLES))
    erase_nodes_together(cluster, cluster.list_nodes("etcd"))
    require_equal("exit code of metadata restore", restore_metadata(cluster).exit_code, 0)
    proxy.set_rules()
    # `cluster up` would bypass the proxy, whose address is the only one that the new disks know.
    for name in cluster.list_nodes(*SERVICE_ROLES):
        cluster.start_node(name)
    assert_equal("acknowledged rows", wait_for_query(uri, COUNT_ORDERS, 30), [(2000,)])
