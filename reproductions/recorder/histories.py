"""Records a history under random faults and commands. Usage: python -m reproductions.recorder.histories --help

The `partition` fault needs a private network namespace, as with `unshare --net`. The exit code is 1 after a violation,
or if a command never completed. A swap that restarts the server does not count as completed.
"""

import argparse
import collections
import contextlib
import functools
import itertools
import os
import pickle
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import psycopg
from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    BASE_PORT,
    SERVICE_ROLES,
    CaseContext,
    SetupError,
    format_text,
    format_time,
    kill_processes,
    open_connection,
    run_query,
    send_signal,
    start_thread,
    wait_until,
)
from reproductions.recorder.checker import count_errors, detect_mutations, find_violations, is_acknowledged
from reproductions.recorder.clients import BATCH_DIFFERENCE, BRANCH, SCHEMA, XID, Client, ClientProcesses
from reproductions.support.stock import get_program_path

FIRST_GROUP_ID = 61000
LOCAL_GATEWAY_PORT = BASE_PORT + 48
LOG_PATTERN = re.compile(
    r"panicked|PANIC(?!:  this server was stopped)|by signal (?!9:|3:)|assert|TRAP|corrupt|XX00\d|invalid page",
    re.IGNORECASE,
)
CLIENT_MIX = [
    ("hot_autocommit", "writes", 0.001, 6),
    ("hot_pipeline", "writes", 0.001, 4),
    ("hot_rollback", "writes", 0.05, 1),
    ("transfer", "writes", 0.002, 4),
    ("small_transfer", "writes", 0.003, 3),
    ("two_phase", "writes", 0.2, 2),
    ("serializable", "writes", 0.005, 3),
    ("sequence", "writes", 0.003, 2),
    ("read", "writes", 0.003, 2),
    ("read", "reads", 0.003, 2),
    ("snapshot_read", "reads", 0.01, 2),
    ("snapshot_read", "writes", 0.01, 1),
    ("committed_read", "reads", 0.01, 1),
    ("committed_read", "writes", 0.01, 1),
    ("cursor_read", "reads", 0.2, 1),
    ("statement_read", "reads", 0.2, 1),
    ("batch_change", "writes", 0.03, 1),
    ("batch_read", "reads", 0.03, 2),
    ("batch_read", "writes", 0.03, 1),
]
INVARIANTS = {
    "duplicate_id": "SELECT count(*) - count(DISTINCT id) FROM ledger",
    "duplicate_number": "SELECT count(*) - count(DISTINCT number) FROM ledger",
    "hot_chain": """SELECT count(*) FROM hot LEFT JOIN (SELECT hot_key, count(*) row_count, max(hot_value) maximum,
        count(DISTINCT hot_value) value_count FROM ledger GROUP BY 1) totals ON key = hot_key
        WHERE (value, value, value) <> (coalesce(row_count, 0), coalesce(maximum, 0), coalesce(value_count, 0))""",
    "balance": """SELECT count(*) FROM accounts LEFT JOIN (SELECT id, sum(amount) FROM (SELECT debit id, -amount amount
        FROM ledger UNION ALL SELECT credit, amount FROM ledger) entries GROUP BY 1) totals USING (id)
        WHERE balance <> coalesce(sum, 0)""",
    "small_balance": """SELECT count(*) FROM small_accounts LEFT JOIN (SELECT id, sum(amount) FROM (
        SELECT small_debit id, -amount amount FROM ledger UNION ALL SELECT small_credit, amount FROM ledger
        ) entries GROUP BY 1) totals USING (id) WHERE balance <> coalesce(sum, 0)""",
    "small_row_count": "SELECT count(*) - 50 FROM small_accounts",
    "serializability": "SELECT count(*) - count(DISTINCT (group_id, position)) FROM serial_rows",
    "serializable_atomicity": "SELECT (SELECT count(*) FROM serial_rows) - count(*) FROM ledger WHERE hot_key >= 3",
    "batch_total": BATCH_DIFFERENCE,
    "visibility_map": """SELECT count(*) FROM unnest('{accounts,small_accounts,hot,ledger,batches}'::regclass[]) name,
        pg_check_frozen(name)""",
    "savepoint": "SELECT count(*) FROM discarded",
    "sequence_position": "SELECT count(*) FROM ledger WHERE number > (SELECT last_value FROM numbers)",
    "heap": """SELECT count(*) FROM unnest('{accounts,small_accounts,hot,ledger}'::regclass[]) name,
        verify_heapam(name)""",
    "index": """SELECT count(*) - count(bt_index_check(indexrelid, true)::text) FROM pg_index
        WHERE indrelid = ANY ('{accounts,small_accounts,hot,ledger,background,batches}'::regclass[])""",
}
BACKGROUND_SCRIPT = "\\set id random_zipfian(1, 50000, 1.05)\nUPDATE background SET value = value + 1 WHERE id = :id;\n"


class Database:
    """The clients, commands and record of one database."""

    def __init__(self, run, name):
        self.cluster, self.name, self.options, self.generator = run.cluster, name, run.options, run.generator
        self.record = {"events": run.events, "routes": [], "branches": {}, "snapshots": {}}
        self.write_branches, self.branch_numbers, self.futures = ["main"], itertools.count(1), []
        self.write_branch, self.write_branch_time = "main", time.time()
        flags = ["--set", "max_wal_size=64MB", "--set", "autovacuum_naptime=2", "--set", "deadlock_timeout=200"]
        flags += ["--standbys", self.options.standbys, *self.options.create_flags.split()]
        uri = self.cluster.create_database(name, *flags, cache_size=self.options.cache_size)
        run_query(uri, SCHEMA.format(account_count=self.options.accounts))
        self.uri, self.write_branch_time = self.cluster.get_uri(name, "writes"), time.time()

    def start_clients(self):
        uris, clients = collections.defaultdict(list), []
        for endpoint, gateway in itertools.product(("reads", "writes"), self.cluster.list_nodes("gateway")):
            uris[endpoint].append(self.cluster.get_uri(self.name, endpoint, first_gateway=gateway))
        for values in uris.values() if self.options.local_gateway else ():
            values.append(make_conninfo(values[0], host="127.0.0.1", port=LOCAL_GATEWAY_PORT, sslmode="disable"))
        for kind, endpoint, think_seconds, count in CLIENT_MIX:
            for _ in range(0 if kind in self.options.without else count):
                uri = uris[endpoint][len(clients) % len(uris[endpoint])]
                think_time = think_seconds * self.options.think_factor
                clients.append(Client(len(clients) + 1, kind, uri, endpoint, think_time, self.options.accounts))
        self.clients = ClientProcesses(clients, self.options.processes, self.cluster.directory)

    def read_snapshot(self, name, has_writes):
        with contextlib.closing(open_connection(self.cluster.get_uri(f"{self.name}/{name}"))) as connection:
            connection.execute("SET work_mem = '64MB'; SET max_parallel_workers_per_gather = 0; SET jit = off")
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            snapshot = {"branch": connection.execute(f"SELECT {BRANCH}").fetchone()[0]}
            text = connection.execute("SELECT string_agg(id::text, ' ') FROM ledger").fetchone()[0]
            snapshot["ids"] = set(map(int, (text or "").split()))
            names = connection.execute("SELECT gid FROM pg_prepared_xacts").fetchall()
            snapshot["prepared_ids"] = [int(row[0].split("-")[1]) for row in names]
            if has_writes:
                query = f"SELECT id, origin, number, hot_key, hot_value FROM ledger WHERE origin = {BRANCH} AND id > 0"
                snapshot["own_rows"] = connection.execute(query).fetchall()
                snapshot["own_rows"] += [
                    (*row, None, None, None)
                    for row in connection.execute(f"SELECT id, origin FROM ledger WHERE origin = {BRANCH} AND id < 0")
                ]
            snapshot["mismatches"] = {key: connection.execute(query).fetchone()[0] for key, query in INVARIANTS.items()}
            return snapshot

    def capture_snapshot(self, name):
        has_writes = name in self.write_branches
        try:
            self.record["snapshots"][name] = start_thread(self.read_snapshot, name, has_writes).result(120)
        except (psycopg.Error, TimeoutError, SetupError) as error:
            self.record["snapshots"][name] = {"error": format_text(repr(error))}
        if not has_writes:
            self.cluster.run_command("branch", "delete", f"{self.name}/{name}")

    def select_target(self, kind):
        """Return the command's flags and the branch's record."""
        if kind == "head":
            return [], {"lower_time": time.time(), "upper_time": None}
        if kind == "time":
            age_seconds = self.generator.choice([0.002, 0.05, 1, 3, 8]) * self.generator.random()
            target_time = round(max(self.write_branch_time, time.time() - age_seconds), 6)
            return ["--at", format_time(target_time)], {"lower_time": target_time, "upper_time": target_time}
        with contextlib.closing(open_connection(self.uri)) as connection:
            lower_time, write_id = time.time(), -next(self.branch_numbers)
            if kind == "lsn":
                lsn = connection.execute("SELECT pg_current_wal_flush_lsn()::text").fetchone()[0]
                return ["--at-lsn", lsn], {"lower_time": lower_time, "upper_time": time.time()}
            marker = {"id": write_id, "kind": "marker", "endpoint": "writes", "is_write": True, "outcome": "unknown"}
            marker.update(start=lower_time, commit_sent=lower_time, end=lower_time)
            self.record.setdefault("markers", []).append(marker)
            statement = f"INSERT INTO ledger (id) VALUES ({write_id}) RETURNING origin, {XID}, number"
            marker["branch"], xid, marker["number"] = connection.execute(statement).fetchone()
            marker.update(outcome="ok", end=time.time())
            return ["--before-xid", xid], {"lower_time": lower_time, "upper_time": time.time(), "excluded_id": write_id}

    def create_branch(self, endpoints):
        kind = self.generator.choice(["time", "time", "xid", "lsn"] + ([] if endpoints else ["head"]))
        name, source = f"{kind}-{next(self.branch_numbers)}", self.write_branch
        try:
            flags, branch = start_thread(self.select_target, kind).result(40)
        except (psycopg.Error, TimeoutError):
            return None
        if endpoints:
            routes = [f"--route={endpoint}" for endpoint in endpoints]
            result = self.cluster.run_command("restore", f"{self.name}/{source}", "--name", name, *routes, *flags)
            self.record_routes(endpoints, name, result)
        else:
            result = self.cluster.run_command("branch", "create", f"{self.name}/{name}", "--from", source, *flags)
        if result.exit_code == 0 or self.cluster.run_command("branch", "show", f"{self.name}/{name}").exit_code == 0:
            self.record["branches"][name] = branch | {"source": source}
            self.record["branches"][name]["upper_time"] = branch["upper_time"] or result.end_time
            self.write_branches += [name] if "writes" in endpoints else []
        return result

    def record_routes(self, endpoints, name, result):
        route = {"branch": name, "start": result.start_time, "end": result.end_time, "exit_code": result.exit_code}
        self.record["routes"] += [route | {"endpoint": endpoint} for endpoint in endpoints]

    def run_command(self, command):
        if command in ("swap", "force"):
            flags = ["--timeout", "20s"] if command == "swap" else ["--force", "--timeout", "1ms"]
            return self.cluster.run_command("swap", f"{self.name}/{self.write_branch}", *flags)
        if command in ("branch", "restore", "restore_reads"):
            endpoints = {"branch": [], "restore": ["reads", "writes"], "restore_reads": ["reads"]}[command]
            return self.create_branch(endpoints)
        if command in ("reads", "writes"):
            name = self.write_branch if command == "reads" else self.generator.choice(self.write_branches[-3:])
            result = self.cluster.run_command("endpoint", "set", self.name, command, "--branch", name)
            self.record_routes([command], name, result)
            return result
        if command == "split":
            self.shard_count = getattr(self, "shard_count", 3) * 2
            return self.cluster.run_command("database", "update", self.name, "--shards", min(self.shard_count, 12))
        if command == "drain":
            name = self.generator.choice(self.cluster.list_nodes("compute-agent", "log-server", "page-server"))
            result = self.cluster.run_command("node", "drain", name, timeout_seconds=60)
            self.cluster.run_command("node", "undrain", name)
            return result
        return self.cluster.run_command("gc", self.name)

    def refresh_write_branch(self):
        result = self.cluster.run_command("endpoint", "list", self.name)
        if result.exit_code == 0:
            name = next(endpoint["branch"] for endpoint in result.value if endpoint["name"] == "writes")
            if name != self.write_branch:
                self.write_branch, self.write_branch_time = name, time.time()

    def finish_record(self):
        self.record["operations"] = self.clients.collect_operations() + self.record.pop("markers", [])
        names = ["main", *self.record["branches"]]
        for index in range(0, len(names), 5):
            for future in [start_thread(self.capture_snapshot, name) for name in names[index : index + 5]]:
                future.result()
        return self.record


class HistoryRun:
    def __init__(self, context, options):
        self.options, self.generator, self.events = options, random.Random(options.seed), []
        self.context, self.stop_event, self.local_gateway = context, threading.Event(), None
        context.callback(self.stop_event.set)
        flags = ["--gateways", 2, "--controllers", 2, "--compute-agents", 3, "--log-servers", 4]
        settings = {"controller.idle_timeout_seconds": 15, "log_server.archive_interval_millis": 3000}
        self.cluster = context.start_cluster(*flags, *options.cluster_flags.split(), settings=settings)
        self.group_ids = {name: FIRST_GROUP_ID + index for index, name in enumerate(self.cluster.nodes)}
        for name in self.cluster.list_nodes(*SERVICE_ROLES) if "partition" in options.faults else ():
            self.cluster.require_command("cluster", "stop-node", name)
            self.start_node(name)
        if options.local_gateway:
            token = self.cluster.require_command("token", "create", "web", "--scope", "gateway")
            (self.cluster.directory / "web.token").write_text(token.get("token") or token["secret"])
            self.start_local_gateway()
            context.callback(lambda: self.local_gateway.kill())
        self.databases = [Database(self, f"shop{index}") for index in range(options.databases)]

    def start_local_gateway(self):
        gateways = [f"127.0.0.1:{self.cluster.nodes[name]['data_port']}" for name in self.cluster.list_nodes("gateway")]
        command = [os.environ["BRANCHLINE_BINARY"], "serve", "local-gateway", "--gateways", ",".join(gateways)]
        command += ["--port", str(LOCAL_GATEWAY_PORT), "--token-file", self.cluster.directory / "web.token"]
        if (ca_file := self.cluster.directory / "tls/ca.crt").exists():
            command += ["--ca-file", ca_file]
        with (self.cluster.directory / "logs/local-gateway.log").open("a") as log_file:
            self.local_gateway = subprocess.Popen(command, stderr=log_file, stdout=log_file)

    def start_node(self, name):
        """A group ID for each node lets nftables match the node's sockets."""
        command = [os.environ["BRANCHLINE_BINARY"], "cluster", "start-node", name]
        group = self.group_ids[name] if "partition" in self.options.faults else None
        if not self.stop_event.is_set():
            result = subprocess.run(
                command, env=self.cluster.environment, group=group, capture_output=True, timeout=150, check=False
            )
            if result.returncode:
                print(f"start-node {name}: {result.stderr}", flush=True)

    def partition_nodes(self, name, peers, seconds):
        nodes, table = self.cluster.nodes, f"cut_{threading.get_ident()}"
        rules = []
        for sources, targets in ([name], peers), (peers, [name]):
            ports = [str(nodes[target][key]) for target in targets for key in ("control_port", "data_port")]
            groups = ",".join(str(self.group_ids[source]) for source in sources)
            rules.append(
                f"meta skgid {{{groups}}} tcp dport {{{','.join(port for port in ports if port != 'None')}}} drop"
            )
        chain = "chain output { type filter hook output priority 0; " + "; ".join(rules) + "; }"
        subprocess.run(["nft", "-f", "-"], input=f"table inet {table} {{\n{chain}\n}}\n", text=True, check=True)
        time.sleep(seconds)
        subprocess.run(["nft", "delete", "table", "inet", table], check=True)

    def prepare_fault(self, fault, database):
        """Return the fault's description and function. Look-ups run here, before any fault of the round."""
        cluster, choose = self.cluster, self.generator.choice
        seconds = choose([0.3, 1.5, 2.5, 4, 6])
        compute = cluster.wait_for_compute(f"{database.name}/{database.write_branch}")
        role = choose(["host"] * 4 + ["compute-agent", "log-server", "page-server", "gateway", "controller", "etcd"])
        if fault == "erase":
            role = choose(["host", "compute-agent", "log-server", "page-server"])
        if fault == "partition" and role == "etcd":
            role = "host"
        name = compute["node"] if role == "host" else choose(cluster.list_nodes(role))
        names = [name]
        if fault == "kill_all":
            names = choose([cluster.list_nodes("log-server"), cluster.list_nodes("page-server"), [compute["node"]]])
            names = sorted({*names, *choose([[], [compute["node"]]])})
        processes = cluster.list_processes(*names)
        data_directory = cluster.get_data_directory(name) if fault == "erase" else None
        log_processes = cluster.list_processes(*cluster.list_nodes("log-server"))

        def restart_nodes(victims):
            time.sleep(seconds)
            for future in [start_thread(self.start_node, victim) for victim in victims]:
                future.result()

        def kill_nodes():
            kill_processes(cluster.list_processes(*names) if role != "etcd" else processes)
            if data_directory:
                shutil.rmtree(data_directory, ignore_errors=True)
            restart_nodes(names)

        def pause_processes(victims):
            send_signal(victims, signal.SIGSTOP)
            time.sleep(seconds)
            send_signal(victims, signal.SIGCONT)

        def lose_log_tail():
            host_processes = cluster.list_processes(compute["node"])
            send_signal(log_processes, signal.SIGSTOP)
            time.sleep(choose([0.05, 0.5, 1]))
            kill_processes(host_processes + log_processes)
            restart_nodes([compute["node"], *cluster.list_nodes("log-server")])

        def restart_local_gateway():
            self.local_gateway.kill()
            self.local_gateway.wait()
            self.start_local_gateway()

        if fault in ("kill", "erase", "kill_all"):
            return f"{fault} {names} {seconds}", kill_nodes
        if fault == "pause":
            victims = choose([processes, processes[:1]])
            return f"pause {name} process_count={len(victims)} {seconds}", lambda: pause_processes(victims)
        if fault == "tail":
            return f"tail {compute['node']}", lose_log_tail
        if fault == "crash":
            servers = [process for process in cluster.list_processes(compute["node"]) if process.pid == compute["pid"]]
            victims = [choose([*servers, choose(servers[0].children() or servers)])] if servers else []
            return f"crash {compute['node']}", lambda: send_signal(victims, signal.SIGKILL)
        if fault == "local":
            victims = [psutil.Process(self.local_gateway.pid)]
            return f"local {seconds}", choose([restart_local_gateway, lambda: pause_processes(victims)])
        roles = choose([["log-server"], ["etcd", "controller"], [*SERVICE_ROLES, "etcd"], ["compute-agent", "gateway"]])
        peers = [peer for peer in cluster.list_nodes(*roles) if peer != name]
        return f"partition {name} {roles} {seconds + 2}", lambda: self.partition_nodes(name, peers, seconds + 2)

    def run_step(self, name, function, is_fault, delay_seconds):
        time.sleep(delay_seconds)
        event = {"name": name, "is_fault": is_fault, "start": time.time(), "end": float("inf")}
        self.events.append(event)
        result = function()
        swap = result.value.get("swap") if result and isinstance(result.value, dict) else None
        is_complete = is_fault or bool(result and result.exit_code == 0 and not (swap or {}).get("restart_reason"))
        event.update(end=time.time(), result=str(result or ""), is_complete=is_complete)
        notes = {key: value for key, value in (swap or {}).items() if value and re.search("reason|ended|rolled", key)}
        print(format_time(event["start"])[11:23], name, event["result"], format_text(notes or ""), flush=True)
        return event

    def run_round(self):
        steps, fault_database = [], self.generator.choice(self.databases)
        if self.options.faults and self.generator.random() < self.options.fault_probability:
            faults = self.generator.sample(
                self.options.faults, min(len(self.options.faults), self.generator.choice([1, 1, 2]))
            )
            if len({"tail", "kill_all", "erase", "kill"} & set(faults)) > 1:
                faults = faults[:1]
            steps = [
                (*self.prepare_fault(fault, fault_database), True, self.generator.uniform(0, 1.5)) for fault in faults
            ]
        for database in self.databases:
            command = self.generator.choice(self.options.commands)
            for name in command.split("+"):
                function = functools.partial(database.run_command, name)
                steps.append((f"{name} {database.name}", function, False, self.generator.uniform(0, 0.7)))
        events = [future.result() for future in [start_thread(self.run_step, *step) for step in steps]]
        end_time = time.time()
        has_resumed = wait_until(lambda: all(entry.clients.progress.value > end_time for entry in self.databases), 60)
        events[0]["has_resumed"] = has_resumed
        if time.time() - end_time > 5:
            print(f"commits resumed={has_resumed} after {time.time() - end_time:.1f} s", flush=True)
        time.sleep(self.generator.uniform(0.2, 1) * self.options.rest_seconds)
        for database in self.databases:
            database.refresh_write_branch()
        return has_resumed

    def run_background_load(self, uri):
        flags = f"-n -c 16 -j 2 -R {self.options.background_rate} -T 4 -M prepared -f -".split()
        while not self.stop_event.wait(0.05):
            with contextlib.suppress(subprocess.TimeoutExpired):
                command = [get_program_path("pgbench"), *flags, uri]
                output = subprocess.run(
                    command, input=BACKGROUND_SCRIPT, text=True, capture_output=True, timeout=20, check=False
                ).stdout
                self.background_count += sum(map(int, re.findall(r"actually processed: (\d+)", output)))

    def record_histories(self):
        for database in self.databases:
            database.start_clients()
            self.context.callback(database.clients.kill_processes)
        self.background_count = 0
        if self.options.background_rate:
            start_thread(self.run_background_load, self.databases[0].uri)
        deadline = time.monotonic() + self.options.seconds
        time.sleep(3)
        while time.monotonic() < deadline and self.run_round():
            pass
        self.stop_event.set()
        for database in self.databases:
            database.clients.stop_event.set()
        return [database.finish_record() for database in self.databases]

    def search_logs(self):
        paths = (self.cluster.directory / "logs").iterdir()
        lines = (line for path in paths for line in path.read_text(errors="replace").splitlines())
        return [line[:400] for line in lines if LOG_PATTERN.search(line)]


def build_parser():
    parser = argparse.ArgumentParser()
    for name, default in {
        "seed": 1, "seconds": 120, "standbys": 0, "databases": 1, "processes": 4, "accounts": 100000,
        "background-rate": 0, "think-factor": 1.0, "fault-probability": 1.0, "rest-seconds": 2.0,
        "cache-size": "32MB", "cluster-flags": "", "create-flags": "", "output-directory": "",
    }.items():  # fmt: skip
        parser.add_argument(f"--{name}", type=type(default), default=default)
    for name, default in {"faults": [], "commands": ["swap", "branch"], "without": []}.items():
        parser.add_argument(f"--{name}", type=lambda text: text.split(","), default=default)
    parser.add_argument("--local-gateway", action="store_true")
    parser.add_argument("--mutations", action="store_true")
    return parser


def print_report():
    options = build_parser().parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with CaseContext(f"seed-{options.seed}", True, options.output_directory or None) as context:
        run = HistoryRun(context, options)
        records = run.record_histories()
        log_lines = run.search_logs()
    print(f"background_count={run.background_count} log_line_count={len(log_lines)}", *log_lines[:8], sep="\n")
    event_counts = collections.Counter(event["name"].split()[0] for event in run.events)
    complete_counts = collections.Counter(event["name"].split()[0] for event in run.events if event["is_complete"])
    print("completed:", *(f"{name}={complete_counts[name]}/{count}" for name, count in event_counts.items()))
    has_failed = event_counts.keys() != complete_counts.keys()
    for index, record in enumerate(records):
        violations = find_violations(record)
        commits = collections.Counter(entry["kind"] for entry in record["operations"] if is_acknowledged(entry))
        print(f"operations={len(record['operations'])} commits={commits.total()} {dict(commits)}")
        rates = collections.Counter(int(entry["end"]) for entry in record["operations"] if is_acknowledged(entry))
        print(f"branches={len(record['branches'])} peak_commits_per_second={max(rates.values(), default=0)}")
        has_failed |= bool(violations)
        for key, count in sorted(count_errors(record).items(), key=str):
            print("  error", count, *key)
        for name, evidence in violations.items():
            print("VIOLATION", name, len(evidence), *(format_text(entry, 900) for entry in evidence[:3]), sep="\n   ")
        if options.mutations:
            print("mutations", detect_mutations(record))
        if options.output_directory:
            record["operations"] = [entry for entry in record["operations"] if violations or "error" in entry]
            record["snapshots"] = record["snapshots"] if violations else {}
            Path(options.output_directory, f"record-{options.seed}-{index}.pickle").write_bytes(pickle.dumps(record))
    sys.exit("FAILED" if has_failed else 0)


if __name__ == "__main__":
    print_report()
