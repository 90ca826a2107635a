"""Created endpoints, the life cycle of their replicas, and the routing of connections to them."""

import collections
import itertools
import re
import signal
import time

import psutil

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    format_time,
    kill_processes,
    run_query,
    run_statement,
    send_signal,
    start_thread,
    try_query,
    try_statement,
    wait_until,
)
from reproductions.support.access import (
    create_token,
    get_local_uri,
    list_accepted_passwords,
    replace_login,
    start_local_gateway,
)
from reproductions.support.databases import CLUSTER_FLAGS
from reproductions.support.disasters import lose_and_restore_etcd
from reproductions.support.nodes import pause_processes
from reproductions.support.sessions import Database, get_process_title
from reproductions.support.stock import require_program

CREATE_COUNTER = "CREATE TABLE counter AS SELECT 0 AS value"
# pg_is_in_recovery() is true on every read-only endpoint.
IS_REPLICA = "(pg_stat_file('standby.signal', true)).size IS NOT NULL"
IDENTIFY_SERVER = f"SELECT {IS_REPLICA}, current_setting('port')"


class CounterTraffic:
    """One writer, and readers that compare each answer with the last acknowledged value."""

    def __init__(self, database, read_uris, reader_count):
        self.acknowledged_value, self.stale_reads, self.reader_servers = 0, [], {}
        self.restored_value, self.last_undone_value = None, 0
        self.writers = database.context.start_clients(database.writes_uri, [self.increment_counter], 0.005)
        self.reader_count = reader_count * len(read_uris)
        indexes = itertools.count()
        self.readers = [
            database.context.start_clients(uri, [self.build_reader(next(indexes)) for _ in range(reader_count)], 0.01)
            for uri in read_uris
        ]

    def increment_counter(self, connection):
        # The value also increases across a restore.
        value = self.acknowledged_value + 1
        connection.execute("UPDATE counter SET value = %s", [value])
        self.acknowledged_value = value

    def build_reader(self, index):
        def read_counter(connection):
            expected_value = self.acknowledged_value
            *server, value = connection.execute(f"{IDENTIFY_SERVER}, value FROM counter", prepare=True).fetchone()
            self.reader_servers[index] = tuple(server)
            if value < expected_value:
                self.stale_reads.append((value, expected_value))

        return read_counter

    def assert_spread(self, situation, replica_count):
        """Wait until every reader has read again, and the readers are spread evenly over replica_count replicas."""

        def is_spread():
            counts = collections.Counter(server for server in list(self.reader_servers.values()) if server[0])
            return list(counts.values()) == [self.reader_count // replica_count] * replica_count

        self.reader_servers.clear()
        assert_true(wait_until(is_spread, 60), f"{situation}: reader_servers={self.reader_servers}")
        self.assert_correct_reads(situation)

    def assert_all_on_primary(self, situation):
        def has_everyone_read():
            return [server[0] for server in list(self.reader_servers.values())] == [False] * self.reader_count

        self.reader_servers.clear()
        assert_true(wait_until(has_everyone_read, 60), f"{situation}: reader_servers={self.reader_servers}")
        self.assert_correct_reads(situation)

    def assert_correct_reads(self, situation):
        # The restored value is correct until the new branch's first commit.
        stale_reads = [
            (value, expected_value)
            for value, expected_value in self.stale_reads
            if value != self.restored_value or expected_value > self.last_undone_value
        ]
        assert_equal(f"stale reads {situation}", stale_reads, [])
        assert_equal(f"errors {situation}", [failure for group in self.readers for failure in group.failures], [])


def start_database(context, replica_count, *cluster_flags):
    """Return the database, and the URI of its endpoint reports."""
    database = Database(context, CREATE_COUNTER, cluster_flags=(*CLUSTER_FLAGS, *cluster_flags))
    database.cluster.require_command("endpoint", "create", "shop", "reports", "--replicas", replica_count)
    return database, database.cluster.get_uri("shop", endpoint="reports")


def list_replicas(cluster):
    return [server for server in cluster.require_command("server", "list", "shop") if server["role"] == "replica"]


def list_replica_pids(cluster):
    return {replica["pid"] for replica in list_replicas(cluster)}


def get_endpoints(cluster):
    return {endpoint["name"]: endpoint for endpoint in cluster.require_command("endpoint", "list", "shop")}


def wait_for_replica_count(cluster, expected_count):
    wait_until(lambda: len(list_replicas(cluster)) == expected_count, 60)
    assert_equal("replica count", len(list_replicas(cluster)), expected_count)


@define_case(timeout_seconds=400)
def check_replicas_change_without_a_client_error(context):
    database, uri = start_database(context, 2, "--tls", "--compute-agents=4", "--failure-domains=3")
    cluster = database.cluster
    domains = {name: node["failure_domain"] for name, node in cluster.get_registered_nodes().items()}
    servers = cluster.require_command("server", "list", "shop")
    assert_equal("domains of three servers", len({domains[server["node"]] for server in servers}), 3)
    start_local_gateway(context, cluster)
    traffic = CounterTraffic(database, [uri, get_local_uri(uri)], 6)
    traffic.assert_spread("after the creation", 2)
    for replica in get_endpoints(cluster)["reports"]["replicas"]:
        assert_true(replica["state"] == "serving" and None not in replica.values(), f"replica={replica}")

    cluster.require_command("endpoint", "update", "shop", "reports", "--replicas=3")
    traffic.assert_spread("after adding a replica", 3)
    cluster.require_command("endpoint", "update", "shop", "reports", "--replicas=2", "--cache-size=64MB")
    traffic.assert_spread("after removing a replica", 2)
    assert_equal("shared_buffers", run_query(uri, "SHOW shared_buffers"), [("16MB",)])
    wait_for_replica_count(cluster, 2)

    pids = list_replica_pids(cluster)
    cluster.require_command("swap", "shop")
    traffic.assert_spread("after a swap", 2)
    assert_equal("replicas after a swap", list_replica_pids(cluster), pids)

    report = context.open_connection(uri)
    run_statement(report, "BEGIN ISOLATION LEVEL REPEATABLE READ")
    first_read = run_statement(report, "TABLE counter")
    cluster.require_command("swap", "--all")
    wait_for_replica_count(cluster, 3)
    assert_equal("a report's read on a retiring replica", try_statement(report, "TABLE counter"), first_read)
    run_statement(report, "COMMIT")
    wait_for_replica_count(cluster, 2)
    report.close()
    traffic.assert_spread("after swap --all", 2)
    assert_equal("replicas that swap --all kept", list_replica_pids(cluster) & pids, set())

    drained_node = list_replicas(cluster)[0]["node"]
    cluster.require_command("node", "drain", drained_node)
    assert_true(all(replica["node"] != drained_node for replica in list_replicas(cluster)), "a replica stayed")
    traffic.assert_spread("after a drain", 2)

    target_time = format_time(time.time() - 1)
    cluster.require_command("branch", "create", "shop/target", "--at", target_time)
    cluster.require_command("restore", "shop", "--at", target_time, "--name=fix", "--route=writes")
    values = [run_query(cluster.get_uri(f"shop/{name}"), "TABLE counter")[0][0] for name in ("target", "main")]
    traffic.restored_value, traffic.last_undone_value = values
    traffic.assert_spread("after a restore", 2)
    assert_equal("branch after a move of writes", get_endpoints(cluster)["reports"]["branch"], "fix")

    cluster.require_command("endpoint", "update", "shop", "reports", "--replicas=0")
    traffic.assert_all_on_primary("without replicas")
    wait_for_replica_count(cluster, 0)
    causes = " ".join(event["cause"] for event in cluster.require_command("events") if event["kind"] == "replica")
    assert_true(all(word in causes for word in ("more", "drained", "swap", "cache size", "left")), f"causes={causes}")


@define_case(timeout_seconds=400)
def check_lost_and_lagging_replicas_cost_no_answer(context):
    database, uri = start_database(context, 2, "--compute-agents=4")
    cluster = database.cluster
    traffic = CounterTraffic(database, [uri], 20)
    traffic.assert_spread("after the creation", 2)

    processes = [process for replica in list_replicas(cluster) for process in cluster.list_server_processes(replica)]
    with pause_processes([process for process in processes if "startup" in get_process_title(process)]):
        fallback = start_thread(traffic.assert_all_on_primary, "while no replica replays")
        observer, backend_counts = context.open_connection(database.writes_uri), []
        while not fallback.done():
            statement = "SELECT count(*) FROM pg_stat_activity WHERE starts_with(query, 'SELECT (pg_stat_file')"
            backend_counts.append(run_statement(observer, statement)[0][0])
            time.sleep(0.01)
        fallback.result()
    # A closed backend stays in pg_stat_activity until it has exited, so single samples can exceed the limit.
    assert_true(sorted(backend_counts)[len(backend_counts) // 2] <= 8, f"backend_counts={backend_counts}")
    traffic.assert_spread("after replay has resumed", 2)

    # An immediate shutdown flushes the responses that precede the rows.
    connection = context.open_connection(uri)
    backend = psutil.Process(run_statement(connection, "SELECT pg_backend_pid()")[0][0])
    request = start_thread(connection.execute, "SELECT pg_sleep(60) WHERE pg_backend_pid() = %s", [backend.pid])
    assert_true(wait_until(lambda: "SELECT" in get_process_title(backend), 30), "the request did not start")
    send_signal([backend.parent()], signal.SIGQUIT)
    assert_equal("rows of a repeated request", request.result(60).fetchall(), [])
    connection.close()
    traffic.assert_spread("after a replica's shutdown", 2)

    kill_processes(cluster.list_server_processes(list_replicas(cluster)[0]))
    traffic.assert_spread("after a replica's crash", 2)
    with pause_processes(cluster.list_processes(list_replicas(cluster)[0]["node"])):
        traffic.assert_spread("while a replica's host hangs", 2)
    wait_for_replica_count(cluster, 2)
    cluster.kill_node(list_replicas(cluster)[0]["node"])
    traffic.assert_spread("after the loss of a replica's host", 2)

    pids, primary = list_replica_pids(cluster), cluster.get_compute("shop")
    cluster.kill_node(primary["node"])
    assert_true(cluster.wait_for_compute("shop", primary["pid"])["pid"] in pids, "no replica was promoted")
    traffic.assert_spread("after a failover", 2)


@define_case(timeout_seconds=300)
def check_replica_changes_do_not_starve_a_swap(context):
    """Trigger: an endpoint with a replica keeps moving while the swap waits 8 s for the catalogs of a locked database."""
    database, _ = start_database(context, 1)
    cluster = database.cluster
    cluster.require_command("branch", "create", "shop/other")
    locker = context.open_connection(database.writes_uri)
    for statement in ("CREATE DATABASE locked", "BEGIN", "ALTER DATABASE locked RENAME TO renamed"):
        run_statement(locker, statement)
    swap = start_thread(cluster.run_command, "swap", "shop")
    branch_names = itertools.cycle(["other", "main"])

    def move_endpoint_and_find_replacement():
        cluster.require_command("endpoint", "set", "shop", "reports", "--branch", next(branch_names))

        def has_replacement():
            return any(server["role"] == "replacement" for server in cluster.require_command("server", "list", "shop"))

        return wait_until(has_replacement, 1)

    assert_true(wait_until(move_endpoint_and_find_replacement, 45), "the swap assigned no replacement")
    run_statement(locker, "ROLLBACK")
    assert_equal(f"exit code of {swap.result(120)}", swap.result().exit_code, 0)


@define_case(timeout_seconds=400)
def check_failover_to_a_replica_allows_commits_and_swaps(context):
    """The first failover promotes a replica. The second finds only replicas whose replay hangs."""
    database, uri = start_database(context, 2, "--compute-agents=4")
    cluster = database.cluster

    def are_replicas_serving():
        return [replica["state"] for replica in get_endpoints(cluster)["reports"]["replicas"]] == ["serving"] * 2

    for value, is_replay_paused in enumerate([False, True], 1):
        replicas, primary = list_replicas(cluster), cluster.get_compute("shop")
        processes = [process for replica in replicas for process in cluster.list_server_processes(replica)]
        startup_processes = [process for process in processes if "startup" in get_process_title(process)]
        with pause_processes(startup_processes if is_replay_paused else []):
            run_query(database.writes_uri, f"UPDATE counter SET value = {-value}")
            cluster.kill_node(primary["node"])
            successor = cluster.wait_for_compute("shop", primary["pid"])
            is_promoted = successor["pid"] in {replica["pid"] for replica in replicas}
            assert_equal(f"promotion with {is_replay_paused=}", is_promoted, not is_replay_paused)
            run_query(database.writes_uri, "UPDATE counter SET value = -value")
        cluster.require_command("swap", "shop")
        assert_true(wait_until(are_replicas_serving, 60), f"replicas do not serve with {is_replay_paused=}")
        assert_equal(f"counter with {is_replay_paused=}", run_query(uri, "TABLE counter"), [(value,)])


@define_case(timeout_seconds=200)
def check_replica_refuses_writes_like_the_primary_and_allows_dumps(context):
    """The oracle is the endpoint reads, which has no replica."""
    database, uri = start_database(context, 1)
    run_query(
        database.writes_uri,
        "CREATE TABLE items (id serial); CREATE UNLOGGED TABLE scratch (id serial)",
        "INSERT INTO items SELECT FROM generate_series(1, 40)",
    )
    connections = [context.open_connection(item) for item in (uri, database.cluster.get_uri("shop", "reads"))]
    write = "UPDATE counter SET value = 1"
    for statements, expected_sqlstate in [
        ([write], "25006"),
        (["BEGIN READ WRITE", "TABLE counter", write], "25006"),
        ([f"BEGIN READ WRITE; {write}; COMMIT"], "25006"),
        (["START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ WRITE", "SELECT nextval('items_id_seq')"], "25006"),
        (["BEGIN", "SET TRANSACTION READ WRITE", "CREATE TEMPORARY TABLE other ()"], "25006"),
        (["BEGIN", "SET transaction_read_only = off", "COMMIT AND CHAIN", "TABLE counter FOR UPDATE"], "25006"),
        ([f"DO $$ BEGIN COMMIT; SET TRANSACTION READ WRITE; {write}; END $$"], "25006"),
        (["BEGIN", "TABLE counter", "SET TRANSACTION READ WRITE"], "25001"),
        (["BEGIN", "SAVEPOINT first", "SET TRANSACTION READ WRITE"], "25001"),
        (["SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE", write], "25006"),
    ]:
        for connection, is_replica in zip(connections, [True, False], strict=True):
            assert_equal("role", run_statement(connection, IDENTIFY_SERVER)[0][0], is_replica)
            sqlstates = [getattr(try_statement(connection, statement), "sqlstate", None) for statement in statements]
            expected = [None] * (len(statements) - 1) + [expected_sqlstate]
            assert_equal(f"SQLSTATEs of {statements} with {is_replica=}", sqlstates, expected)
            run_statement(connection, "ROLLBACK")

    position = re.search(r"setval\('public.items_id_seq', (\d+), true\)", require_program("pg_dump", uri))
    assert_true(position and 40 <= int(position[1]) <= 40 + 32, f"position={position}")


@define_case(timeout_seconds=200)
def check_replica_refuses_sizes_that_include_unlogged_relations(context):
    create_table = "CREATE {} TABLE {} (id int PRIMARY KEY, note text); INSERT INTO {} SELECT generate_series(1, 1000)"
    database, uri = start_database(context, 0)
    run_query(database.writes_uri, "CREATE DATABASE other", create_table.format("UNLOGGED", "earlier", "earlier"))
    database.cluster.require_command("endpoint", "update", "shop", "reports", "--replicas=1")
    assert_true(wait_until(lambda: run_query(uri, IDENTIFY_SERVER)[0][0], 60), "no session reached the replica")
    reader, writer = context.open_connection(uri), context.open_connection(database.writes_uri)

    def assert_refused(expression):
        result = try_statement(reader, f"SELECT {expression}")
        is_refused = isinstance(result, QueryFailure) and result.sqlstate == "0A000" and "read replica" in str(result)
        assert_true(is_refused, f"{expression}: result={result}")

    assert_refused("pg_database_size('postgres')")
    assert_refused("pg_database_size(oid) FROM pg_database")
    assert_refused("pg_tablespace_size('pg_default')")
    assert_refused("pg_tablespace_size(oid) FROM pg_tablespace")
    assert_true(run_statement(reader, "SELECT pg_database_size('other')")[0][0] > 0, "other has no size")
    run_query(database.writes_uri, create_table.format("UNLOGGED", "later", "later"), dbname="other")
    assert_refused("pg_database_size('other')")
    result = try_query(uri, "SELECT pg_relation_size('later')", dbname="other")
    assert_equal("SQLSTATE for later", result.sqlstate, "0A000")

    for persistence, name in [("", "logged"), ("TEMPORARY", "private")]:
        run_statement(writer, create_table.format(persistence, name, name))
    for function in ("pg_relation_size", "pg_table_size", "pg_indexes_size", "pg_total_relation_size"):
        for name in ("earlier", "earlier_pkey", "private"):
            assert_refused(f"{function}(oid) FROM pg_class WHERE relname = '{name}'")
        assert_equal(f"{function} of no relation", run_statement(reader, f"SELECT {function}(1)"), [(None,)])
    query = "SELECT pg_relation_size('logged'), pg_indexes_size('logged')"
    assert_equal("sizes of logged", run_statement(reader, query), run_statement(writer, query))


@define_case(timeout_seconds=300)
def check_reader_that_blocks_replay_gets_no_io_error(context):
    """Replay waits for a reader's lock. Trigger: the reader then evicts a dirty page and reads it. Control: it sleeps."""
    database, uri = start_database(context, 1)
    run_query(database.writes_uri, "CREATE EXTENSION pg_buffercache", "CREATE TABLE items ()")
    evict_page = "PERFORM pg_buffercache_evict_relation('counter'); SET LOCAL branchline.run_task = evict_pages;"

    def connect_to_replica():
        connection = context.open_connection(uri)
        return connection if run_statement(connection, IDENTIFY_SERVER)[0][0] else connection.close()

    def run_conflicting_request(is_in_transaction):
        run_query(database.writes_uri, "UPDATE counter SET value = value + 1")
        reader = wait_until(connect_to_replica, 60)
        assert_true(reader, "no session reached the replica")
        if is_in_transaction:
            run_statement(reader, "BEGIN")
        ((pid,),) = run_statement(reader, "SELECT pg_backend_pid()")
        statement = f"""DO $$ BEGIN
            IF pg_backend_pid() <> {pid} THEN RETURN; END IF;
            PERFORM FROM items;
            WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.001); END LOOP;
            {evict_page if context.should_inject_fault else ""}
            PERFORM FROM counter;
            PERFORM pg_sleep(60);
        END $$"""
        request = start_thread(try_statement, reader, statement)
        find_lock = f"SELECT 1 FROM pg_locks WHERE pid = {pid} AND relation = 'items'::regclass"
        assert_true(wait_until(lambda: request.done() or run_query(uri, find_lock), 60), "the reader has no lock")
        run_query(database.writes_uri, "TRUNCATE items")
        result = request.result(90)
        reader.close()
        return getattr(result, "sqlstate", result)

    # On a busy host, replay can cancel the reader before its read, with the same outcome.
    for _ in range(3):
        assert_equal("SQLSTATE in a transaction block", run_conflicting_request(True), "40001")
        assert_equal("result of a repeatable request", run_conflicting_request(False), "DO")


@define_case(timeout_seconds=200)
def check_request_that_crashes_replicas_does_not_reach_the_primary(context):
    database, uri = start_database(context, 1)
    cluster, crash_count = database.cluster, 0
    request = start_thread(try_query, uri, f"SELECT pg_sleep(60) WHERE {IS_REPLICA}", timeout_seconds=120)
    while not request.done():
        agents = cluster.list_processes(*cluster.list_nodes("compute-agent"))
        rows = try_query(uri, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
        backends = [process for process in agents if isinstance(rows, list) and (process.pid,) in rows]
        kill_processes(backends)
        crash_count += len(backends)
    assert_true(isinstance(request.result(), QueryFailure), f"result={request.result()}")
    assert_equal("crashes and SQLSTATE", (crash_count, request.result().sqlstate), (2, "57P01"))


@define_case(timeout_seconds=300)
def check_isolated_gateway_gets_no_stale_read_from_a_following_endpoint(context):
    database, _ = start_database(context, 1, "--gateways=2")
    cluster = database.cluster
    for name in ("plain", "recreated"):
        cluster.require_command("endpoint", "create", "shop", name)
    proxy = cluster.start_proxy("tcp", "etcd-1", ["gateway-2"])
    uris = [cluster.get_uri("shop", name, "gateway-2") for name in ("reports", "plain", "recreated")]
    connections = [context.open_connection(uri) for uri in uris]
    assert_equal("roles", [run_statement(item, IDENTIFY_SERVER)[0][0] for item in connections], [True, False, False])
    with pause_processes([psutil.Process(proxy.process.pid)]):
        cluster.require_command("endpoint", "delete", "shop", "recreated")
        cluster.require_command("branch", "create", "shop/next")
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch=next")
        cluster.require_command("endpoint", "create", "shop", "recreated")
        run_query(cluster.get_uri("shop", "writes", "gateway-1"), "UPDATE counter SET value = 1")
        reads = [start_thread(try_statement, connection, "TABLE counter") for connection in connections]
        # A read can also wait for the end of the partition.
        wait_until(lambda: all(read.done() for read in reads), 2)
    results = [read.result(60) for read in reads]
    assert_true([(0,)] not in results, f"results={results}")
    assert_equal("later reads", [run_query(uri, "TABLE counter") for uri in uris[:2]], [[(1,)]] * 2)


@define_case(timeout_seconds=300)
def check_created_endpoints_work_with_other_commands(context):
    database, uri = start_database(context, 1)
    cluster = database.cluster
    token_flags = create_token(cluster, "oncall", "restore")
    for expected_code, arguments in [
        (REFUSED_EXIT_CODE, ("create", "shop", "reports")),
        (REFUSED_EXIT_CODE, ("create", "shop", "other", "--replicas=15")),
        (REFUSED_EXIT_CODE, ("create", "shop", "other", *token_flags)),
        (REFUSED_EXIT_CODE, ("delete", "shop", "reports", *token_flags)),
        (REFUSED_EXIT_CODE, ("update", "shop", "writes", "--replicas=1")),
        (REFUSED_EXIT_CODE, ("delete", "shop", "writes")),
        (REFUSED_EXIT_CODE, ("delete", "shop", "reads")),
        (2, ("create", "shop", "other", "--replicas=16")),
        (2, ("update", "shop", "reports", "--cache-size=1kB")),
        (2, ("update", "shop", "reports")),
    ]:
        assert_equal(f"exit code of {arguments}", cluster.run_command("endpoint", *arguments).exit_code, expected_code)
    assert_equal("endpoints", sorted(get_endpoints(cluster)), ["reads", "reports", "writes"])

    cluster.require_command("branch", "create", "shop/old")
    run_query(
        database.writes_uri, "UPDATE counter SET value = 1", "CREATE ROLE dispatch SUPERUSER LOGIN PASSWORD 'first'"
    )
    connection = context.open_connection(uri)
    cluster.require_command("endpoint", "delete", "shop", "reports")
    assert_true(isinstance(try_statement(connection, "SELECT 1"), QueryFailure), "a deleted endpoint answered")
    wait_for_replica_count(cluster, 0)
    cluster.require_command("endpoint", "create", "shop", "reports", "--branch=old", "--replicas=1")
    read_state = f"SELECT {IS_REPLICA}, value FROM counter"
    assert_equal("read on old", run_query(replace_login(uri, "dispatch", "first"), read_state), [(True, 0)])
    assert_equal("deletion of old", cluster.run_command("branch", "delete", "shop/old").exit_code, REFUSED_EXIT_CODE)

    cluster.require_command("restore", "shop", "--at", format_time(time.time()), "--name=fix", "--route=writes")
    branches = {name: endpoint["branch"] for name, endpoint in get_endpoints(cluster).items()}
    assert_equal("branches", branches, {"reads": "main", "reports": "old", "writes": "fix"})
    cluster.require_command(*token_flags, "endpoint", "set", "shop", "reports", "--branch=shop")
    assert_true(get_endpoints(cluster)["reports"]["follows_writes"], "reports does not follow writes again")

    rules_path = cluster.directory / "rules.conf"
    rules_path.write_text("host all dispatch all reject\nhost all all all scram-sha-256\n")
    cluster.require_command("database", "access-rules", "shop", "--file", rules_path)
    lose_and_restore_etcd(cluster)
    assert_true(wait_until(lambda: try_query(uri, read_state) == [(True, 1)], 60), "no replica after the loss of etcd")
    assert_equal("passwords of a rejected role", list_accepted_passwords(uri, "first"), [])


@define_case(timeout_seconds=200)
def check_balancing_keeps_a_session_whose_password_has_changed(context):
    database, uri = start_database(context, 0)
    run_query(database.writes_uri, "CREATE ROLE dispatch SUPERUSER LOGIN PASSWORD 'first'")
    connection = context.open_connection(replace_login(uri, "dispatch", "first"))
    movable_connection = context.open_connection(uri)
    expected_server = run_statement(connection, IDENTIFY_SERVER)
    run_query(database.writes_uri, "ALTER ROLE dispatch PASSWORD 'second'")
    for replica_count in (1, 2):
        database.cluster.require_command("endpoint", "update", "shop", "reports", "--replicas", replica_count)
        has_moved = wait_until(lambda: run_statement(movable_connection, IDENTIFY_SERVER)[0][0], 60)
        assert_true(has_moved, "movable_connection stayed on the primary")
        assert_equal(f"server with {replica_count=}", try_statement(connection, IDENTIFY_SERVER), expected_server)
    assert_equal("accepted passwords", list_accepted_passwords(uri, "first", "second"), ["second"])
    database.cluster.require_command("swap", "shop", "--force")
    assert_true(isinstance(try_statement(connection, "TABLE counter"), QueryFailure), "a replaced server answered")
