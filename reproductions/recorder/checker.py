"""Checks a record of histories.py: `operations`, `events`, `routes`, `branches` and `snapshots`."""

import bisect
import collections
import copy
import itertools
import math
import re

FAULT_GRACE_SECONDS = 15
COMMAND_GRACE_SECONDS = 2.5


def is_acknowledged(operation):
    return operation.get("is_write") and operation["outcome"] == "ok" and not operation.get("is_rolled_back")


class RunningMaximum:
    """Maps a time to the greatest value among the (time, value) pairs before it."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self.times = [pair[0] for pair in pairs]
        self.values = list(itertools.accumulate((pair[1] for pair in pairs), max))

    def get_value(self, time):
        index = bisect.bisect_left(self.times, time)
        return self.values[index - 1] if index else 0


def check_contents(record, report):
    writes = {operation["id"]: operation for operation in record["operations"] if operation.get("is_write")}
    origins = {}
    for name, snapshot in record["snapshots"].items():
        if "error" in snapshot:
            report("unreadable_branch", (name, snapshot["error"]))
            continue
        for invariant, count in snapshot["mismatches"].items():
            if count:
                report(f"invariant_{invariant}", (name, count))
        for write_id, origin, *_ in snapshot.get("own_rows", ()):
            if origins.setdefault(write_id, origin) != origin:
                report("saved_on_two_branches", write_id)
            write = writes.get(write_id)
            if write is None or write["outcome"] == "failed" or write.get("is_rolled_back"):
                report("saved_without_commit", (name, write_id, write))
    complete = {snapshot["branch"] for snapshot in record["snapshots"].values() if "own_rows" in snapshot}
    for write in writes.values():
        if is_acknowledged(write) and write["branch"] in complete and origins.get(write["id"]) != write["branch"]:
            report("lost_commit", write)
        if (
            "prepared" in write
            and "commit_sent" in write
            and write["outcome"] == "unknown"
            and write["id"] not in origins
        ):
            snapshots = record["snapshots"].values()
            if not any(write["id"] in snapshot.get("prepared_ids", ()) for snapshot in snapshots):
                report("lost_prepared_transaction", write)
    return writes, origins


def check_reads(record, report):
    versions, lower_bounds = {}, collections.defaultdict(list)
    for snapshot in record["snapshots"].values():
        for write_id, origin, _, key, value in snapshot.get("own_rows", ()):
            versions[origin, key, value] = write_id
    inherited = {snapshot["branch"]: snapshot for snapshot in record["snapshots"].values() if "own_rows" in snapshot}
    for operation in record["operations"]:
        branch, observations = operation.get("branch"), list(operation.get("observations", ()))
        if is_acknowledged(operation) and "increment" in operation:
            key, value = operation["increment"]
            lower_bounds[branch, key].append((operation["end"], value))
            observations.append((key, value, operation["id"]))
        for _, end_time, values, last_ids in operation.get("reads", ()):
            for key, value in enumerate(values):
                lower_bounds[branch, key].append((end_time, value))
                observations.append((key, value, last_ids[key]))
        for key, value, write_id in observations if branch in inherited else ():
            if (
                value
                and versions.get((branch, key, value), write_id) != write_id
                or value
                and write_id not in inherited[branch]["ids"]
            ):
                report("revealed_lost_commit", (key, value, write_id, operation))
        for anomaly in operation.get("anomalies", ()):
            report("client_anomaly", (anomaly, operation["kind"], operation["endpoint"], operation["start"]))
    maxima = {key: RunningMaximum(pairs) for key, pairs in lower_bounds.items()}
    for operation in record["operations"]:
        for start_time, _, values, _ in operation.get("reads", ()):
            for key, value in enumerate(values):
                if value < (expected := maxima[operation["branch"], key].get_value(start_time)):
                    report("stale_read", (key, value, expected, operation))


def check_sequences(record, report):
    operations = [
        operation
        for operation in record["operations"]
        if is_acknowledged(operation) or (operation.get("is_sequence") and operation["outcome"] == "ok")
    ]
    maximum, owners = RunningMaximum((operation["end"], operation["number"]) for operation in operations), {}
    for operation in operations:
        if owners.setdefault(operation["number"], operation) is not operation:
            report("repeated_sequence_value", (operation, owners[operation["number"]]))
        elif operation["number"] <= maximum.get_value(operation["start"]):
            report("sequence_moved_backwards", operation)
        if operation.get("has_lost_currval") and not any(
            route["start"] - 1 < operation["end"] and operation["start"] < route["end"] + 20
            for route in record["routes"]
        ):
            report("lost_currval", operation)


def check_branches(record, writes, report):
    """A branch has the parent's commits acknowledged before `lower_time`, and none sent after `upper_time`."""
    by_parent = collections.defaultdict(list)
    for name, branch in record["branches"].items():
        snapshot, parent = record["snapshots"].get(name, {}), record["snapshots"].get(branch["source"], {})
        if "ids" not in snapshot or "ids" not in parent:
            continue
        inherited_ids = snapshot["ids"] - {row[0] for row in snapshot.get("own_rows", ())}
        if unknown_ids := inherited_ids - parent["ids"]:
            report("branch_has_foreign_commit", (name, sorted(unknown_ids)[:3]))
        for write_id in parent["ids"] - inherited_ids:
            write = writes.get(write_id)
            if write and is_acknowledged(write) and write["end"] < branch["lower_time"]:
                report("branch_lacks_commit", (name, branch, write))
        for write_id in inherited_ids:
            if (write := writes.get(write_id)) and write.get("commit_sent", 0) > branch["upper_time"]:
                report("branch_has_later_commit", (name, branch, write))
        if branch.get("excluded_id") in inherited_ids:
            report("branch_has_target_xid", (name, branch))
        by_parent[branch["source"]].append((branch["upper_time"], branch["lower_time"], name, inherited_ids))
    for branches in by_parent.values():
        for first, second in itertools.pairwise(sorted(branches)):
            if first[0] <= second[1] and not first[3] <= second[3]:
                report("later_branch_is_no_superset", (first[2], second[2]))
            if first[:2] == second[:2] and first[0] == first[1] and first[3] != second[3]:
                report("equal_targets_differ", (first[2], second[2]))


def check_routes(record, report):
    names = {snapshot["branch"]: name for name, snapshot in record["snapshots"].items() if "branch" in snapshot}
    for endpoint in "reads", "writes":
        routes = [{"branch": "main", "start": 0, "end": 0, "exit_code": 0}]
        routes += [route for route in record["routes"] if route["endpoint"] == endpoint]
        intervals = collections.defaultdict(list)
        for index, route in enumerate(routes):
            end_times = [later["end"] for later in routes[index + 1 :] if later["exit_code"] == 0]
            if route["exit_code"] != 3:
                intervals[route["branch"]].append((route["start"], min(end_times, default=math.inf)))
        for operation in record["operations"]:
            if operation["endpoint"] != endpoint or operation.get("branch") not in names:
                continue
            last_time = operation.get("admitted", operation.get("end", math.inf))
            allowed = intervals[names[operation["branch"]]]
            if not any(start <= last_time and operation["start"] <= end for start, end in allowed):
                report("wrong_route", operation)
            if is_acknowledged(operation) and not any(operation["commit_sent"] <= end for _, end in allowed):
                report("commit_on_previous_branch", operation)


def count_errors(record):
    """Count errors by the overlapping events, the client's kind, the SQLSTATE and the message."""
    counts = collections.Counter()
    for operation in record["operations"]:
        if "end" not in operation:
            counts["unanswered", operation["kind"], None, ""] += 1
        if "error" not in operation:
            continue
        sqlstate, message = operation["error"]
        if sqlstate == "40P01" or (sqlstate == "40001" and message.startswith("could not serialize")):
            continue
        causes = set()
        for event in record["events"]:
            grace_seconds = FAULT_GRACE_SECONDS if event["is_fault"] else COMMAND_GRACE_SECONDS
            if event["start"] <= operation["end"] and operation["start"] <= event["end"] + grace_seconds:
                causes.add("fault" if event["is_fault"] else event["name"].split()[0])
        cause = "fault" if "fault" in causes else "+".join(sorted(causes)) or "none"
        kind = "any" if cause == "fault" else f"{operation['kind']}/{operation['endpoint']}"
        counts[cause, kind, sqlstate, re.sub(r"[0-9a-f]{8,}|\d+", "N", message)[:170]] += 1
    return counts


def find_violations(record):
    violations = collections.defaultdict(list)

    def report(name, evidence):
        violations[name].append(evidence)

    writes, _ = check_contents(record, report)
    check_reads(record, report)
    check_sequences(record, report)
    check_branches(record, writes, report)
    check_routes(record, report)
    for event in record["events"]:
        if event.get("has_resumed") is False:
            report("commits_did_not_resume", event)
    return dict(violations)


def detect_mutations(record):
    """Return, for each violation's name, whether a matching mutation of the record produces it."""

    def select_operation(mutated, predicate):
        operations = [operation for operation in mutated["operations"] if predicate(operation)]
        return operations[len(operations) // 2]

    def select_write(mutated):
        return select_operation(mutated, lambda operation: is_acknowledged(operation) and "increment" in operation)

    def select_read(mutated):
        return select_operation(mutated, lambda operation: operation["kind"] == "read" and "reads" in operation)

    def remove_commit(mutated):
        write_id = select_write(mutated)["id"]
        for snapshot in mutated["snapshots"].values():
            if "own_rows" in snapshot:
                snapshot["own_rows"] = [row for row in snapshot["own_rows"] if row[0] != write_id]

    def shift_branch(mutated, seconds):
        for branch in mutated["branches"].values():
            branch.update(lower_time=branch["lower_time"] + seconds, upper_time=branch["upper_time"] + seconds)

    mutations = {
        "lost_commit": remove_commit,
        "saved_without_commit": lambda mutated: select_write(mutated).update(outcome="failed"),
        "stale_read": lambda mutated: select_read(mutated)["reads"][0][2].__setitem__(0, 0),
        "revealed_lost_commit": lambda mutated: select_read(mutated)["reads"][0][3].__setitem__(0, 5),
        "sequence_moved_backwards": lambda mutated: select_write(mutated).update(number=-1),
        "branch_lacks_commit": lambda mutated: shift_branch(mutated, 0.2),
        "branch_has_later_commit": lambda mutated: shift_branch(mutated, -0.2),
        "wrong_route": lambda mutated: mutated["routes"].append(
            {"endpoint": "writes", "branch": "absent", "start": 1, "end": 2, "exit_code": 0}
        ),
    }
    results = {}
    for name, mutate_record in mutations.items():
        mutate_record(mutated := copy.deepcopy(record))
        results[name] = name in find_violations(mutated)
    return results
