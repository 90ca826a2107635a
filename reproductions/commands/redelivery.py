"""Seeded requests that are delivered again later, against a model that applies only the reported outcomes."""

import collections
import contextlib
import dataclasses
import http.client
import json
import os
import random
import time

from reproductions.harness import assert_equal, define_case, require_condition, run_query
from reproductions.support.databases import TWO_CONTROLLER_FLAGS, retry_query
from reproductions.support.shop import get_target_time

SEED = int(os.environ.get("BRANCHLINE_REDELIVERY_SEED", "1"))
STEP_COUNT = 100
NAMES = ("first", "second", "third")
RETRY_TIMEOUT_SECONDS = 60


@dataclasses.dataclass
class Branch:
    created_at: str
    # The markers that its name has had, with a time for each. They include those before its resets.
    markers: list[tuple[str, int]]
    is_protected: bool = False


class Model:
    def __init__(self, cluster):
        self.cluster, self.generator = cluster, random.Random(SEED)
        self.branches, self.deleted_branches = {}, collections.defaultdict(list)
        self.reads_branch, self.requests = "main", []

    def deliver_request(self, key, method, path, body):
        """Like the command line, repeat the request on any controller while its outcome is unknown."""
        token = (self.cluster.directory / "api-token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key, "Content-Type": "application/json"}
        ports = [self.cluster.nodes[name]["control_port"] for name in self.cluster.list_nodes("controller")]
        index, deadline = self.generator.randrange(len(ports)), time.monotonic() + RETRY_TIMEOUT_SECONDS
        while True:
            index += 1
            connection = http.client.HTTPConnection("127.0.0.1", ports[index % len(ports)], timeout=60)
            with contextlib.closing(connection), contextlib.suppress(OSError):
                connection.request(method, f"/v1/databases/shop/{path}", json.dumps(body), headers)
                response = connection.getresponse()
                if response.status != 503:
                    return response.status, json.load(response)
            require_condition(time.monotonic() < deadline, f"{method} {path} has no outcome")
            time.sleep(0.2)

    def send_request(self, method, path, **body):
        """Return the reply, or None after an error."""
        request = (str(len(self.requests)), method, path, body)
        status, reply = self.deliver_request(*request)
        require_condition(status in (200, 404, 409), f"{request=} {status=} {reply=}")
        self.requests.append((request, status, reply))
        return reply if status == 200 else None

    def redeliver_request(self):
        request, status, reply = self.generator.choice(self.requests)
        outcome = self.deliver_request(*request)
        if status != 200:
            assert_equal(f"second outcome of {request=} with seed={SEED}", outcome, (status, reply))

    def verify_marker(self, name, expected_marker):
        rows = retry_query(self.cluster.get_uri(f"shop/{name}"), "TABLE marker", 30)
        assert_equal(f"marker of {name} after {self.requests[-1]} with seed={SEED}", rows, [(expected_marker,)])

    def add_branch(self, name, reply, expected_marker=None):
        if reply is None:
            return
        if expected_marker is not None:
            self.verify_marker(name, expected_marker)
        previous = self.branches.get(name)
        self.deleted_branches[name] += [previous] if previous else []
        marker = len(self.requests)
        run_query(self.cluster.get_uri(f"shop/{name}"), f"UPDATE marker SET value = {marker}")
        self.branches[name] = Branch(
            reply["created_at"], [*(previous.markers if previous else []), (get_target_time(), marker)]
        )

    def run_command(self):
        name = self.generator.choice(NAMES)
        branch, path = self.branches.get(name), f"branches/{name}"
        commands = ["create", "restore", "reset", "rewind", "rewind", "delete", "undelete", "protect", "route"]
        match self.generator.choice(commands):
            case "create":
                self.add_branch(name, self.send_request("POST", "branches", name=name, parent="main"), 0)
            case "restore":
                self.add_branch(name, self.send_request("POST", "branches/main/restore", name=name, target="now"), 0)
            case "reset":
                self.add_branch(name, self.send_request("POST", f"{path}/reset"), 0)
            case "rewind":
                target_time, marker = self.generator.choice(branch.markers) if branch else (get_target_time(), None)
                options = {"name": name, "parent": name, "target": {"time": target_time}, "replace": True}
                self.add_branch(name, self.send_request("POST", "branches", **options), marker)
            case "delete" if self.send_request("DELETE", path):
                self.deleted_branches[name].append(self.branches.pop(name))
            case "undelete" if self.send_request("POST", f"{path}/undelete"):
                self.branches[name] = self.deleted_branches[name].pop()
                self.verify_marker(name, self.branches[name].markers[-1][1])
            case "protect":
                is_protected = self.generator.random() < 0.3
                if self.send_request("POST", f"{path}/{'protect' if is_protected else 'unprotect'}"):
                    self.branches[name].is_protected = is_protected
            case "route":
                target = self.generator.choice([name, "main"])
                if self.send_request("PUT", "endpoints/reads", branch=target):
                    self.reads_branch = target

    def verify_state(self):
        rows = self.cluster.require_command("branch", "list", "shop")
        branches = {row["name"]: (row["created_at"], row["protected"]) for row in rows if row["name"] != "main"}
        endpoints = {row["name"]: row["branch"] for row in self.cluster.require_command("endpoint", "list", "shop")}
        expected_branches = {name: (branch.created_at, branch.is_protected) for name, branch in self.branches.items()}
        description = f"state after {len(self.requests)} requests with seed={SEED}"
        assert_equal(description, (branches, endpoints["reads"]), (expected_branches, self.reads_branch))


@define_case(timeout_seconds=300)
def check_redelivered_requests_change_nothing(context):
    """Trigger: earlier requests arrive again between the commands, and controllers restart. Control: neither happens."""
    cluster = context.start_cluster(*TWO_CONTROLLER_FLAGS)
    run_query(cluster.create_database("shop"), "CREATE TABLE marker AS SELECT 0 AS value")
    model = Model(cluster)
    for step_index in range(STEP_COUNT):
        model.run_command()
        if context.should_inject_fault:
            if step_index % 25 == 12:
                controller = cluster.list_nodes("controller")[step_index % 2]
                cluster.kill_node(controller)
                cluster.start_node(controller)
            for _ in range(3):
                model.redeliver_request()
        model.verify_state()
    return dict(collections.Counter(status for _, status, _ in model.requests))
