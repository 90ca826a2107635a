"""Records each transaction's reported outcome under random faults, and compares it with the saved rows.

Usage: python -m reproductions.recorder.outcomes SECONDS SEED FAULT[,FAULT...] [DATABASE_FLAG...]
"""

import collections
import contextlib
import itertools
import random
import signal
import sys
import threading
import time

from reproductions.harness import (
    CaseContext,
    SetupError,
    kill_processes,
    run_query,
    send_signal,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.nodes import pause_processes_temporarily
from reproductions.support.sessions import Database
from reproductions.support.wire import (
    COPY_DONE,
    FLUSH,
    SYNC,
    WireClient,
    encode_message,
    encode_query,
    encode_statement,
    list_errors,
    list_rows,
)

CLIENT_COUNT = 20
HOT_UPDATE = "WITH updated AS (UPDATE totals SET value = value + 1 RETURNING 1)"
SHAPES = "simple extended interactive savepoint read_first one_batch pipeline flush copy notify temporary asynchronous"


def build_steps(shape, insert, payment_id):
    """Return (messages, final_tags, final_count) for each round trip. The last one commits."""

    def build_queries(*texts):
        return [(encode_query(text), b"Z", 1) for text in texts]

    def build_batches(*batches):
        return [(b"".join(b"".join(map(encode_statement, batch)) + SYNC for batch in batches), b"Z", len(batches))]

    copy_data = encode_message(b"d", f"{payment_id}\n".encode()) + COPY_DONE
    return {
        "simple": build_queries(insert),
        "extended": build_batches([insert]),
        "interactive": build_queries("BEGIN", "SELECT 1", insert, "COMMIT"),
        "savepoint": build_queries("BEGIN", "SAVEPOINT first", insert, "RELEASE first", "END"),
        "read_first": build_queries("BEGIN", "SELECT 1", f"{insert}; COMMIT"),
        "one_batch": build_batches(["BEGIN", insert, "COMMIT"]),
        "pipeline": build_batches(["BEGIN"], [insert], ["COMMIT"]),
        "flush": [(encode_statement(insert) + FLUSH, b"CE", 1), (SYNC, b"Z", 1)],
        "copy": [(encode_query("COPY payments (id) FROM STDIN"), b"GZ", 1), (copy_data, b"Z", 1)],
        "notify": build_queries(f"{insert}; NOTIFY payments"),
        "temporary": build_queries(f"CREATE TEMP TABLE staging () ON COMMIT DROP; {insert}"),
        "asynchronous": build_queries(f"SET LOCAL synchronous_commit = off; {insert}"),
    }[shape]


class Recorder:
    def __init__(self, uris):
        self.uris, self.stop_event, self.payment_ids = uris, threading.Event(), itertools.count()
        self.records, self.stale_reads, self.last_acknowledged_id = {}, [], None

    def run_transaction(self, client, generator):
        """Return whether the connection is still usable."""
        payment_id, shape = next(self.payment_ids), generator.choice(SHAPES.split())
        insert = f"INSERT INTO payments SELECT {payment_id}"
        if generator.random() < 0.4:
            insert = f"{HOT_UPDATE} {insert} FROM updated"
        responses = []
        for step in build_steps(shape, insert, payment_id):
            if responses and generator.random() < 0.1:
                time.sleep(generator.choice((0.005, 0.02, 0.05, 0.8)) if "updated" not in insert else 0.005)
            responses += client.exchange_messages(*step)
            if list_errors(responses):
                break
        errors = list_errors(responses)
        if "C:COMMIT" in responses and not errors or not errors and "C:ROLLBACK" not in responses:
            outcome, self.last_acknowledged_id = "committed", payment_id
        else:
            outcome = "unknown" if errors and errors[0] in ("FATAL:08007", "closed", "timeout") else "failed"
        self.records[payment_id] = (outcome, shape, responses, client.last_error if errors else "")
        if errors and errors[-1].startswith("E:"):
            if shape == "flush" and not responses[-1].startswith("Z"):
                client.exchange_messages(SYNC)
            return not list_errors(client.run_query("ROLLBACK"))
        return not errors

    def read_last_payment(self, client, _generator):
        if (payment_id := self.last_acknowledged_id) is None:
            return True
        responses = client.run_query(f"SELECT count(*) FROM payments WHERE id = {payment_id}")
        if list_rows(responses) == ["0"]:
            self.stale_reads.append(payment_id)
        time.sleep(0.002)
        return not list_errors(responses)

    def run_client(self, index, generator):
        endpoint, send_request = ("reads", self.read_last_payment) if index < 2 else ("writes", self.run_transaction)
        while not self.stop_event.wait(0.05):
            with contextlib.suppress(OSError, SetupError, IndexError, KeyError, ValueError):
                uri = generator.choice(self.uris[endpoint])
                with contextlib.closing(WireClient(uri, timeout_seconds=40)) as client:
                    while not self.stop_event.is_set() and send_request(client, generator):
                        pass


def inject_fault(database, fault, generator):
    cluster = database.cluster
    compute = cluster.wait_for_compute("shop")
    processes, gateway = cluster.list_server_processes(compute), generator.choice(cluster.list_nodes("gateway"))
    if fault == "swap":
        cluster.run_command("swap", "shop", "--timeout", "4s")
    elif fault == "force":
        cluster.run_command("swap", "shop", "--force", "--timeout", f"{generator.randint(600, 1500)}ms")
    elif fault == "postmaster":
        kill_processes(processes[:1])
    elif fault == "backend":
        kill_processes(processes[-1:])
    elif fault == "shutdown":
        send_signal(processes[:1], generator.choice((signal.SIGINT, signal.SIGQUIT)))
    elif fault == "agent":
        cluster.run_command("cluster", "stop-node", compute["node"])
        cluster.start_node(compute["node"])
    elif fault == "pause_host":
        pause_processes_temporarily(cluster.list_processes(compute["node"]), 4)
    elif fault == "pause_agent":
        pause_processes_temporarily(cluster.list_processes(compute["node"])[:1], 4)
    elif fault == "pause_log":
        pause_processes_temporarily(
            cluster.list_processes(*cluster.list_nodes("log-server")[:2]), generator.choice((1, 3, 13))
        )
    elif fault == "move":
        cluster.run_command("restore", "shop", "--at", "now", "--route", "writes", "--route", "reads")
    elif fault == "move_and_swap":
        swap = start_thread(cluster.run_command, "swap", "shop", "--force", "--timeout", "2s")
        time.sleep(generator.random() / 2)
        cluster.run_command("restore", "shop", "--at", "now", "--route", "writes", "--route", "reads")
        swap.result()
    elif fault == "drain":
        cluster.run_command("node", "drain", gateway)
        cluster.run_command("node", "undrain", gateway)
    elif fault == "swap_without_gateway":
        swap = start_thread(cluster.run_command, "swap", "shop", "--force", "--timeout", "6s")
        time.sleep(generator.random())
        pause_processes_temporarily(cluster.list_processes(gateway), 4)
        swap.result()
    else:
        raise ValueError(f"unknown {fault=}")


def run_load(context, seconds, seed, faults, database_flags):
    statements = (
        "CREATE TABLE payments (id int, execution uuid DEFAULT gen_random_uuid())",
        "CREATE INDEX ON payments (id)",
        "CREATE TABLE totals AS SELECT 0 AS value",
    )
    cluster_flags = "--gateways", 2, "--object-latency", "none", *(("--link-delay", "2ms") if seed % 2 else ())
    database = Database(context, *statements, cluster_flags=cluster_flags, database_flags=database_flags)
    cluster, generator, fault_counts = database.cluster, random.Random(seed), collections.Counter()
    gateways = cluster.list_nodes("gateway")
    recorder = Recorder(
        {name: [cluster.get_uri("shop", name, node) for node in gateways] for name in ("reads", "writes")}
    )
    context.callback(recorder.stop_event.set)
    clients = [
        start_thread(recorder.run_client, index, random.Random(seed * 100 + index)) for index in range(CLIENT_COUNT)
    ]
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        time.sleep(0.5 + generator.random())
        fault = generator.choice(faults)
        with contextlib.suppress(SetupError):
            inject_fault(database, fault, generator)
            fault_counts[fault] += 1
    recorder.stop_event.set()
    for client in clients:
        client.result(60)
    wait_until(lambda: try_query(database.writes_uri, "SELECT 1") == [(1,)], 60)
    executions = set()
    for branch in cluster.require_command("branch", "list", "shop"):
        executions.update(run_query(cluster.get_uri(f"shop/{branch['name']}"), "SELECT id, execution FROM payments"))
    row_counts = collections.Counter(payment_id for payment_id, _ in executions)
    # A restored branch lacks the commits that followed its fork.
    stale_reads = [] if any(fault.startswith("move") for fault in faults) else recorder.stale_reads
    allowed_counts = {"committed": (1,), "failed": (0,), "unknown": (0, 1)}
    violations = [
        (payment_id, row_counts.get(payment_id, 0), record)
        for payment_id, record in recorder.records.items()
        if row_counts.get(payment_id, 0) not in allowed_counts[record[0]]
    ]
    outcomes = collections.Counter((record[0], *list_errors(record[2])[:1]) for record in recorder.records.values())
    print(f"{seed=} faults={dict(fault_counts)} outcomes={dict(outcomes)}")
    print(f"violation_count={len(violations)} stale_reads={stale_reads[:10]}", *violations[:15], sep="\n")
    return not violations and not stale_reads


if __name__ == "__main__":
    with CaseContext("outcomes_load", True, None) as load_context:
        has_passed = run_load(load_context, int(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split(","), sys.argv[4:])
    sys.exit(not has_passed)
