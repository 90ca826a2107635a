"""Records of a later release, and an etcd that is full or slow."""

import base64
import contextlib
import http.client
import json
import re
import time
import tomllib
from urllib.request import urlopen

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    is_running,
    require_condition,
    run_query,
    try_query,
    wait_until,
)
from reproductions.support.databases import (
    COUNT_ORDERS,
    INSERT_ORDERS,
    kill_server_processes,
    start_database,
    wait_for_query,
)
from reproductions.support.nodes import (
    crash_nodes,
    pause_processes_temporarily,
    start_extra_node,
    wait_until_unreachable,
)


def call_etcd(cluster, path, request):
    """Send `request` to the JSON API of the cluster's own etcd. Values of type bytes are sent as base64."""

    def send_request(path, request, headers):
        body = json.dumps(request, default=lambda value: base64.b64encode(value).decode())
        port = cluster.nodes["etcd-1"]["control_port"]
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=10)) as connection:
            connection.request("POST", f"/v3/{path}", body, headers)
            response = json.load(connection.getresponse())
        require_condition("error" not in response, f"etcd path={path}: {response}")
        return response

    login = tomllib.loads(cluster.configuration_path.read_text())["etcd"]
    token = send_request("auth/authenticate", {"name": login["user"], "password": login["password"]}, {})["token"]
    return send_request(path, request, {"Authorization": token})


def read_records(cluster, table):
    prefix = f"branchline/v1/{table}".encode()
    entries = call_etcd(cluster, "kv/range", {"key": prefix + b"/", "range_end": prefix + b"0"})["kvs"]
    return {base64.b64decode(entry["key"]): json.loads(base64.b64decode(entry["value"])) for entry in entries}


def write_record(cluster, key, record):
    call_etcd(cluster, "kv/put", {"key": key, "value": json.dumps(record).encode()})


def wait_for_gauge(cluster, name, expected):
    def has_value():
        with urlopen(f"http://127.0.0.1:{cluster.nodes['controller-1']['control_port']}/metrics") as response:
            return f"branchline_{name} {int(expected)}" in response.read().decode().splitlines()

    assert_true(wait_until(has_value, 30), f"the controller's gauge {name} is not {int(expected)}")


@define_case(timeout_seconds=240)
def check_unknown_record_stops_no_other_database(context):
    """Trigger: a compute status of another database has a state that only a later release defines.

    A client then connects to a new branch of `shop`. Control: the record has a known state.
    """
    cluster, _ = start_database(context)
    [(key, status)] = read_records(cluster, "compute-statuses").items()
    # The key sorts before those of `shop`.
    key = re.sub(rb"(?<=/)[0-9a-f]+(?=/)", lambda match: b"0" * len(match[0]), key)
    write_record(cluster, key, status | {"state": "serving_reads" if context.should_inject_fault else "starting"})
    cluster.require_command("branch", "create", "shop/child")
    assert_equal("rows", try_query(cluster.get_uri("shop/child"), COUNT_ORDERS, timeout_seconds=70), [(1000,)])
    wait_for_gauge(cluster, "unknown_records", context.should_inject_fault)
    log_text = (cluster.directory / "logs" / "controller-1.log").read_text()
    assert_equal("log messages", log_text.count("serving_reads"), int(context.should_inject_fault))


@define_case(timeout_seconds=300)
def check_branch_with_unknown_records_keeps_its_data(context):
    """Trigger: a branch's records cannot be decoded during a restart, cleanup and a drain. Control: they can."""
    cluster, uri = start_database(context, cluster_flags=("--log-servers", "4"))
    other_uri = cluster.create_database("other")
    cluster.require_command("branch", "create", "shop/child")
    child_uri = cluster.get_uri("shop/child")
    run_query(child_uri, INSERT_ORDERS)
    run_query(uri, "DELETE FROM orders")
    cluster.require_command("cluster", "down")
    cluster.start_node("etcd-1")
    records = read_records(cluster, "branches") | read_records(cluster, "logs")
    [key] = [key for key, record in records.items() if record.get("name") == "child"]
    keys = [key, key.replace(b"/branches/", b"/logs/")] if context.should_inject_fault else []
    for key in keys:
        write_record(cluster, key, {"later_format": records[key]})
    cluster.require_command("cluster", "up")
    assert_equal("rows of main", wait_for_query(uri, COUNT_ORDERS, 60), [(0,)])
    assert_equal("rows of another database", wait_for_query(other_uri, "SELECT 1", 60), [(1,)])
    cluster.require_command("gc", "other")
    cluster.require_command("database", "list")
    wait_for_gauge(cluster, "unknown_records", len(keys))
    for command in [("gc", "shop"), ("node", "drain", "log-server-1")]:
        result = cluster.run_command(*command)
        is_expected = "cannot be decoded" in str(result.value) if keys else result.exit_code == 0
        assert_true(is_expected, f"{command}: {result}")
    for key in keys:
        write_record(cluster, key, records[key])
    assert_equal("rows of the branch", wait_for_query(child_uri, COUNT_ORDERS, 60), [(2000,)])
    wait_for_gauge(cluster, "unknown_records", 0)


@define_case(timeout_seconds=120)
def check_command_drops_no_unknown_field(context):
    """Trigger: a database's record has a field of a later release. Control: it has none."""
    cluster, uri = start_database(context)
    [(key, database)] = read_records(cluster, "databases").items()
    fields = {"regions": ["north"]} if context.should_inject_fault else {}
    write_record(cluster, key, database | fields)
    result = cluster.run_command("database", "update", "shop", "--retention", "3d")
    assert_equal(f"exit_code of {result}", result.exit_code, 3 if fields else 0)
    assert_equal("regions", read_records(cluster, "databases")[key].get("regions"), fields.get("regions"))
    assert_equal("rows", run_query(uri, COUNT_ORDERS), [(1000,)])


@define_case(timeout_seconds=120)
def check_nodes_refuse_format_of_a_later_release(context):
    """Trigger: a later release has migrated the metadata. Control: none has."""
    cluster = context.start_cluster()
    cluster.require_command("cluster", "down")
    cluster.start_node("etcd-1")
    [(key, record)] = read_records(cluster, "format").items()
    if context.should_inject_fault:
        write_record(cluster, key, record | {"number": record["number"] + 1, "minimum_release": "99.0.0"})
    result = cluster.run_command("cluster", "up")
    assert_equal(f"failure of {result}", result.exit_code != 0, context.should_inject_fault)
    assert_equal(f"reason of {result}", "Branchline 99.0.0 or later" in str(result.value), context.should_inject_fault)


@define_case(timeout_seconds=240)
def check_full_etcd_is_reported(context):
    """Trigger: etcd has the alarm NOSPACE, as at its quota, while a server crashes. Control: it has no alarm."""
    cluster, uri = start_database(context)
    alarm = {"memberID": call_etcd(cluster, "maintenance/status", {})["header"]["member_id"], "alarm": "NOSPACE"}
    if context.should_inject_fault:
        call_etcd(cluster, "maintenance/alarm", alarm | {"action": "ACTIVATE"})
    wait_for_gauge(cluster, "etcd_alarm", context.should_inject_fault)
    faults = cluster.get_registered_nodes()["controller-1"]["faults"]
    assert_equal(f"alarm in {faults=}", "etcd refuses writes" in faults, context.should_inject_fault)
    kill_server_processes(cluster, "shop/main")
    call_etcd(cluster, "maintenance/alarm", alarm | {"action": "DEACTIVATE"})
    assert_equal("rows", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
    wait_for_gauge(cluster, "etcd_alarm", 0)


@define_case(timeout_seconds=180)
def check_starting_node_outlasts_stalled_etcd(context):
    """Trigger: etcd pauses for 18 s, after a page server has joined the cluster. Control: it does not pause."""
    cluster = context.start_cluster()
    etcd_processes, name = cluster.list_processes("etcd-1"), "page-server-1"
    cluster.start_proxy("tcp", "etcd-1", [], is_permanent=True).set_rules({"action": "delay", "seconds": 0.05})
    cluster.kill_node(name)
    wait_until_unreachable(cluster, name)
    process = start_extra_node(context, cluster, "page-server", name, cluster.nodes[name]["control_port"], name)
    log = cluster.directory / "logs" / f"{name}-extra.log"
    require_condition(wait_until(lambda: " starting name=" in log.read_text(), 60, 0.002), f"{name} has not joined")
    if context.should_inject_fault:
        pause_processes_temporarily(etcd_processes, 18)
    assert_true(is_running(process), f"{name} has exited: {log.read_text()[-400:]}")
    assert_true(wait_until(lambda: cluster.get_registered_nodes()[name]["reachable"], 60), f"{name} does not serve")


@define_case(timeout_seconds=200)
def check_unknown_field_in_a_shard_map_stops_no_page_server(context):
    """Trigger: the shard map of shop has a field of a later release during a restart. Control: it has none."""
    cluster, uri = start_database(context)
    [key] = read_records(cluster, "shard-maps")
    other_uri = cluster.create_database("other")
    cluster.require_command("cluster", "down")
    cluster.start_node("etcd-1")
    record = read_records(cluster, "shard-maps")[key]
    if context.should_inject_fault:
        write_record(cluster, key, record | {"later": 1})
    result = cluster.run_command("cluster", "up")
    rows = wait_for_query(other_uri, "SELECT 1", 30)
    assert_equal(f"rows of another database after cluster up: {result}", rows, [(1,)])
    if context.should_inject_fault:
        write_record(cluster, key, record)
    assert_equal("rows of shop without the field", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
    shards = read_records(cluster, "shard-maps")[key]["shards"]
    assert_equal("shards with an old generation", [shard for shard in shards if shard in record["shards"]], [])


@define_case(timeout_seconds=240)
def check_undecodable_endpoint_keeps_its_servers(context):
    """The controller restarts while the database has no connection. The idle timeout is 3 s.

    Trigger: its `endpoints` records cannot be decoded. Control: they can.
    """
    cluster, _ = start_database(context, "--standbys", 1, settings={"controller.idle_timeout_seconds": 3})
    cluster.require_command("endpoint", "create", "shop", "reports", "--replicas", 1, "--cache-size", "32MB")

    def count_servers():
        return len(read_records(cluster, "compute-statuses"))

    require_condition(wait_until(lambda: count_servers() == 3, 60), "the standby or the replica is missing after 60 s")
    for key in read_records(cluster, "endpoints") if context.should_inject_fault else []:
        call_etcd(cluster, "kv/put", {"key": key, "value": b"{"})
    crash_nodes(cluster, "controller")
    time.sleep(20)
    assert_true(wait_until(lambda: count_servers() == 3, 30), "a server has stopped after the controller's restart")


@define_case(timeout_seconds=240)
def check_agent_with_unknown_field_fails_over(context):
    """A compute agent is killed. Trigger: its `nodes` record has a field of a later release. Control: it has none."""
    cluster, uri = start_database(context)
    name = cluster.get_compute("shop/main")["node"]
    key = f"branchline/v1/nodes/{name}/".encode()
    fields = {"later": 1} if context.should_inject_fault else {}
    write_record(cluster, key, read_records(cluster, "nodes")[key] | fields)
    wait_for_gauge(cluster, "unknown_records", len(fields))
    cluster.kill_node(name)
    assert_equal(f"rows after the loss of {name}", wait_for_query(uri, COUNT_ORDERS, 60), [(1000,)])
    assert_equal("the unknown field", read_records(cluster, "nodes")[key].get("later"), fields.get("later"))
