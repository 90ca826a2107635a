"""The steps of docs/incident-runbook.md on the database `shop`."""

import time

from psycopg.conninfo import make_conninfo

from reproductions.harness import assert_true, format_time, require_condition, run_query, wait_until
from reproductions.support.moves import has_writes_move_begun

CREATE_ORDERS = "CREATE TABLE orders (id serial PRIMARY KEY, total int NOT NULL DEFAULT 10)"


def restore_before_bad_update(shop):
    shop.run_writes(CREATE_ORDERS)
    shop.insert_orders(2000)
    shop.run_writes("UPDATE orders SET total = 0")
    shop.restore_reads("before", "--before-xid", shop.find_oldest_xid("orders", "UPDATE"))


class Shop:
    """The database `shop` with its PostgreSQL database `sales`."""

    def __init__(self, context, *cluster_flags, database_flags=(), settings=None):
        self.cluster = context.start_cluster(*cluster_flags, settings=settings)
        self.cluster.create_database("shop", *database_flags)
        self.admin_uri = self.cluster.get_uri("shop", "writes")
        run_query(self.admin_uri, "CREATE DATABASE sales")
        self.writes_uri = make_conninfo(self.admin_uri, dbname="sales")
        self.reads_uri = make_conninfo(self.cluster.get_uri("shop", "reads"), dbname="sales")

    def get_branch_uri(self, branch, database="sales"):
        return make_conninfo(self.cluster.get_uri(f"shop/{branch}"), dbname=database)

    def get_branch_uri_with_database_password(self, branch, database="sales"):
        return make_conninfo(self.cluster.get_uri_with_database_password(f"shop/{branch}"), dbname=database)

    def run_writes(self, *statements):
        return run_query(self.writes_uri, *statements)

    def insert_orders(self, row_count, table="orders"):
        """Return the highest ID that the committed transaction received."""
        rows = self.run_writes(
            f"INSERT INTO {table} (total) SELECT 10 FROM generate_series(1, {row_count}) RETURNING id"
        )
        return max(rows)[0]

    def list_history(self, *flags):
        return self.cluster.require_command("history", "shop", *flags)["transactions"]

    def find_oldest_xid(self, table, *actions):
        """Step 1 of the runbook. Return None if `history` lists no change of table with one of actions."""
        entries = self.list_history("--since", "1h ago", "--table", table)
        xids = [entry["xid"] for entry in entries if any(change["action"] in actions for change in entry["changes"])]
        return xids[-1] if xids else None

    def restore_reads(self, name, *flags, source="shop"):
        return self.cluster.require_command("restore", source, "--name", name, "--route", "reads", *flags)

    def move_writes(self, branch, *flags):
        return self.cluster.run_command("endpoint", "set", "shop", "writes", "--branch", branch, *flags)

    def assert_next_id_is_new(self, move_result, last_issued_id, table="orders"):
        """A move that fails, or that warns, is accepted too."""
        if move_result.exit_code != 0 or move_result.value["left_behind"].get("warning"):
            return f"the move reported a problem: {move_result}"
        next_id = self.insert_orders(1, table)
        assert_true(
            next_id > last_issued_id,
            f"`endpoint set writes` gave {move_result} and no warning, and then {table} received next_id={next_id}, "
            f"although committed transactions had received IDs up to last_issued_id={last_issued_id}",
        )
        return f"next_id={next_id} last_issued_id={last_issued_id}"


def get_target_time():
    """Return a time that is strictly between the previous and the next statement."""
    time.sleep(0.05)
    target_time = format_time(time.time())
    time.sleep(0.05)
    return target_time


def wait_for_writes_branch(shop, branch):
    has_begun = wait_until(lambda: has_writes_move_begun(shop.cluster, branch), 30, 0.02)
    require_condition(has_begun, f"no move of writes to branch={branch} began within 30 s")


def take_isolated_target_time():
    """Return a time that is one second away from the statements before and after the call."""
    time.sleep(1)
    target_time = format_time(time.time())
    time.sleep(1)
    return target_time


def move_without_warning(shop, branch="before"):
    result = shop.move_writes(branch)
    assert_true(result.exit_code == 0 and not result.value["left_behind"].get("warning"), f"endpoint set: {result}")
