"""What a swap keeps for the consumers of slots and for synchronous replicas."""

import time

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_statement,
    start_thread,
    try_statement,
    wait_until,
)
from reproductions.support.databases import CLUSTER_FLAGS, CREATE_PLAIN_ORDERS
from reproductions.support.sessions import Database, wait_for_backends

INSERT_ORDER = "INSERT INTO orders VALUES (1)"
CREATE_SLOT = "SELECT pg_create_logical_replication_slot('changes', 'test_decoding')"
CONSUME_CHANGES = "SELECT count(*) FROM pg_logical_slot_get_changes('changes', NULL, NULL) WHERE data LIKE 'table%'"
ATTEMPT_COUNT = 5


@define_case(timeout_seconds=120)
def check_slot_created_during_swap_keeps_its_position(context):
    """Trigger: the branch's first slot is created and consumed just before the switch. Control: it precedes the swap."""
    flags = {"cluster_flags": CLUSTER_FLAGS, "database_flags": ("--set", "wal_level=logical")}
    database = Database(context, CREATE_PLAIN_ORDERS, **flags)
    consumer, blocker = (context.open_connection(database.writes_uri) for _ in range(2))
    for attempt_index in range(ATTEMPT_COUNT):
        if not context.should_inject_fault:
            run_statement(consumer, CREATE_SLOT)
        # Unlike a write, this lock does not delay the creation of the slot.
        run_statement(blocker, "BEGIN; SELECT pg_advisory_xact_lock(1)")
        swap = start_thread(database.cluster.require_command, "swap", "shop")
        time.sleep(3)
        if context.should_inject_fault:
            run_statement(consumer, CREATE_SLOT)
        run_statement(consumer, INSERT_ORDER)
        require_equal("changes before the switch", run_statement(consumer, CONSUME_CHANGES), [(1,)])
        run_statement(blocker, "COMMIT")
        swap.result()
        assert_equal(f"repeated changes in {attempt_index=}", run_statement(consumer, CONSUME_CHANGES), [(0,)])
        run_statement(consumer, "SELECT pg_drop_replication_slot('changes')")


@define_case(timeout_seconds=90)
def check_forced_swap_acknowledges_no_commit_without_synchronous_replica(context):
    """Trigger: a forced swap while a commit waits for a synchronous replica that is not connected."""
    database = Database(context, CREATE_PLAIN_ORDERS, cluster_flags=CLUSTER_FLAGS)
    writer = context.open_connection(database.writes_uri)
    database.cluster.require_command("database", "update", "shop", "--set", "synchronous_standby_names=offsite")
    has_setting = wait_until(lambda: run_statement(writer, "SHOW synchronous_standby_names") == [("offsite",)], 20)
    require_condition(has_setting, "the server lacks synchronous_standby_names=offsite after 20 s")
    time.sleep(1)
    commit = start_thread(try_statement, writer, INSERT_ORDER)
    wait_for_backends(database, "wait_event = 'SyncRep'", 1)
    database.require_swap("--force", "--timeout", "1s")
    result = wait_until(commit.done, 3) and commit.result()
    if not commit.done():
        writer.cancel_safe()
        commit.result(30)
    assert_true(result != "INSERT 0 1", "the commit was acknowledged, although no synchronous replica is connected")
