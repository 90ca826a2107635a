"""Records clients' requests and operators' commands under random faults, and checks the record against the promises.

Usage: unshare --net sh -c 'ip link set lo up; python -m reproductions.recorder.promises --help'

All operators run concurrently. The `partition` fault needs a private network namespace. `--check FILE` checks a saved
record, and `--mutations` shows that each check can fail. The exit code is 1 after a violation.
"""

import argparse
import array
import bisect
import collections
import contextlib
import copy
import itertools
import json
import multiprocessing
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
import traceback
from datetime import datetime
from pathlib import Path
from urllib.request import urlopen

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

INFINITY = float("inf")
ID_FACTOR = 10**8  # A transaction's ID is client_id * ID_FACTOR + its index.
FIRST_GROUP_ID = 61100
MARKER_CLIENT_ID = 99
CHURN_ROW_COUNT = 2000
REBUILT_ROW_COUNT = 300
ITEM_COUNT = 6000
SETTING_OFFSET = 10**7  # `log_min_duration_statement` is this offset plus the index of the last ALTER SYSTEM.
LOCAL_GATEWAY_PORT = BASE_PORT + 48
BRANCH = "coalesce(nullif(current_setting('branchline.branch_id'), ''), current_setting('branchline.direct_branch_id', true))"
# Stock PostgreSQL 18.6 raises this XX000 too, if an update meets another that is rolling back beside a key-share lock.
STOCK_RACE_MESSAGE = "new multixact has more than one updating member"
LOG_PATTERN = re.compile(
    r"panicked|PANIC(?!:  this server was stopped)|by signal (?!9:|3:)|assert|TRAP|corrupt|XX00\d|invalid page",
    re.IGNORECASE,
)
SCHEMA = f"""
CREATE EXTENSION amcheck; CREATE EXTENSION pg_visibility;
CREATE SEQUENCE numbers;
CREATE TABLE ledger (id bigint, origin text DEFAULT {BRANCH}, number bigint DEFAULT nextval('numbers'),
    hot_key int, hot_value bigint, debit int, credit int, amount int) WITH (autovacuum_vacuum_insert_threshold = 2000,
    autovacuum_vacuum_insert_scale_factor = 0);
CREATE INDEX ON ledger (debit) INCLUDE (amount); CREATE INDEX ON ledger (credit) INCLUDE (amount);
CREATE TABLE progress AS SELECT client, 0::bigint last_id, 0::bigint commit_count, 0::bigint hot_count
    FROM generate_series(1, 99) client;
ALTER TABLE progress ADD PRIMARY KEY (client);
CREATE TABLE hot AS SELECT key, 0::bigint AS value, 0::bigint last_id FROM generate_series(0, 3) key;
ALTER TABLE hot ADD PRIMARY KEY (key);
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, padding text) WITH (autovacuum_vacuum_scale_factor = 0.02);
INSERT INTO accounts SELECT id, 0, repeat(md5(id::text), 10) FROM generate_series(1, {{account_count}}) id;
CREATE TABLE mistakes (id bigint PRIMARY KEY, first_account int, last_account int, amount bigint);
CREATE TABLE discarded (id bigint);
CREATE TABLE churn (slot int PRIMARY KEY, position bigint, tags int[], location point, bucket int, body text, digest text)
    WITH (autovacuum_vacuum_scale_factor = 0.1);
CREATE INDEX churn_position ON churn (position); CREATE INDEX churn_tags ON churn USING gin (tags);
CREATE INDEX churn_location ON churn USING gist (location); CREATE INDEX churn_bucket ON churn USING hash (bucket);
INSERT INTO churn SELECT slot, slot, ARRAY[0, slot], point(random(), random()), slot % 4, '', md5('')
    FROM generate_series(1, {CHURN_ROW_COUNT}) slot;
CREATE TABLE rebuilt (slot int PRIMARY KEY, version bigint);
INSERT INTO rebuilt SELECT generate_series(1, {REBUILT_ROW_COUNT}), 0;
CREATE TABLE items (id int PRIMARY KEY, value bigint, label text UNIQUE, body text, digest text)
    WITH (autovacuum_vacuum_scale_factor = 0.02);
INSERT INTO items SELECT id, 0, 'item ' || id, body, md5(body) FROM generate_series(1, {ITEM_COUNT}) id, LATERAL
    (SELECT string_agg(md5(id || ' ' || part), '') body FROM generate_series(1, 1 + 150 * (id % 20 = 0)::int) part) bodies;
CREATE TABLE item_updates (item_id int);
CREATE TABLE bulk (id int, padding text);
CREATE SEQUENCE session_numbers CACHE 5; CREATE ROLE operator SUPERUSER;
CREATE UNLOGGED TABLE unlogged_counter (key int PRIMARY KEY, value bigint);
CREATE FUNCTION get_ddl_version() RETURNS bigint LANGUAGE sql STABLE RETURN 0::bigint;
SET scram_iterations = 16; CREATE ROLE app LOGIN PASSWORD 'password-0';
CREATE FUNCTION apply_write(write_id bigint, selected_key int, debit_id int, credit_id int, value_moved int,
    OUT branch text, OUT issued_number bigint, OUT new_value bigint, OUT previous_id bigint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE progress SET last_id = greatest(last_id, write_id), commit_count = commit_count + 1,
        hot_count = hot_count + (selected_key IS NOT NULL)::int WHERE client = write_id / {ID_FACTOR};
    IF debit_id IS NOT NULL THEN
        UPDATE accounts SET balance = balance - value_moved WHERE id = debit_id;
        UPDATE accounts SET balance = balance + value_moved WHERE id = credit_id;
    END IF;
    IF selected_key IS NOT NULL THEN
        UPDATE hot SET value = value + 1, last_id = write_id WHERE key = selected_key
            RETURNING new.value, old.last_id INTO new_value, previous_id;
    END IF;
    INSERT INTO ledger (id, hot_key, hot_value, debit, credit, amount)
        VALUES (write_id, selected_key, new_value, debit_id, credit_id, value_moved)
        RETURNING origin, number INTO branch, issued_number;
END $$;
CREATE FUNCTION use_subtransactions(subtransaction_count int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    FOR index IN 1..subtransaction_count LOOP
        BEGIN
            INSERT INTO discarded VALUES (index);
            IF index % 8 = 0 THEN RAISE division_by_zero; END IF;
            DELETE FROM discarded WHERE ctid = (SELECT ctid FROM discarded WHERE id = index LIMIT 1);
        EXCEPTION WHEN division_by_zero THEN NULL;
        END;
    END LOOP;
END $$;
"""
APPLY_WRITE = "SELECT *, pg_current_xact_id()::text::bigint FROM apply_write(%s, %s::int, %s::int, %s::int, %s::int)"
READ_STATE = f"""SELECT {BRANCH}, current_setting('app.token', true),
    (SELECT string_agg(last_id || ':' || commit_count, ' ' ORDER BY client) FROM progress WHERE last_id > 0),
    (SELECT sum(hot_count) FROM progress) - (SELECT sum(value) FROM hot) + 1000000 * (SELECT count(*) FROM discarded),
    get_ddl_version(), inet_server_port(), pg_snapshot_xmin(pg_current_snapshot())::text::bigint"""
ACCOUNT_MISMATCH = """balance <> coalesce((SELECT sum(amount) FROM ledger WHERE credit = accounts.id), 0)
    - coalesce((SELECT sum(amount) FROM ledger WHERE debit = accounts.id), 0)
    + coalesce((SELECT sum(amount) FROM mistakes WHERE accounts.id BETWEEN first_account AND last_account), 0)"""
ITEM_MISMATCHES = f"""FROM items LEFT JOIN (SELECT item_id id, count(*) FROM item_updates GROUP BY 1) totals USING (id)
    WHERE id <= {ITEM_COUNT} AND ((value % 1000000) <> coalesce(count, 0) OR md5(body) <> digest)"""
REPAIR_ITEMS = f"""BEGIN; LOCK items, item_updates; DELETE FROM items; DELETE FROM item_updates;
    INSERT INTO items SELECT id, 0, 'item ' || id, body, md5(body) FROM generate_series(1, {ITEM_COUNT}) id, LATERAL (SELECT
    string_agg(md5(id || ' ' || part), '') body FROM generate_series(1, 1 + 150 * (id % 20 = 0)::int) part) bodies; COMMIT"""
READ_SETTING = "SELECT coalesce(substring(pg_read_file('postgresql.auto.conf') FROM '\\d{8}')::int, 0)"
CHURN_CONDITIONS = (
    "(SELECT position FROM churn ORDER BY position) ordered",
    "(SELECT position FROM churn ORDER BY position DESC) ordered",
    "churn WHERE tags @> '{0}'",
    "churn WHERE location <@ box '(0,0),(1,1)'",
    "churn WHERE bucket IN (0, 1, 2, 3)",
    "churn WHERE slot > 0 AND md5(body) = digest",
)
INVARIANTS = {
    "duplicate_id": "SELECT count(*) - count(DISTINCT id) FROM ledger",
    "duplicate_number": "SELECT count(*) - count(DISTINCT number) FROM ledger",
    "hot_chain": """SELECT count(*) FROM hot LEFT JOIN (SELECT hot_key, count(*) row_count, max(hot_value) maximum,
        count(DISTINCT hot_value) value_count FROM ledger GROUP BY 1) totals ON key = hot_key
        WHERE (value, value, value) <> (coalesce(row_count, 0), coalesce(maximum, 0), coalesce(value_count, 0))""",
    "progress": f"""SELECT count(*) FROM progress LEFT JOIN (SELECT id / {ID_FACTOR} client, max(id), count(*) row_count
        FROM ledger GROUP BY 1) totals USING (client)
        WHERE (last_id, commit_count) <> (coalesce(max, 0), coalesce(row_count, 0))""",
    "balance": """SELECT count(*) FROM accounts LEFT JOIN (SELECT id, sum(amount) FROM (SELECT debit id, -amount amount
        FROM ledger UNION ALL SELECT credit, amount FROM ledger UNION ALL
        SELECT generate_series(first_account, last_account), amount FROM mistakes) entries GROUP BY 1) totals USING (id)
        WHERE balance <> coalesce(sum, 0)""",
    "account_count": "SELECT count(*) - max(id) FROM accounts",
    "savepoint": "SELECT count(*) FROM discarded",
    "items": f"SELECT count(*) {ITEM_MISMATCHES}",
    "bulk": "SELECT count(*) % 20000 FROM bulk",
    "churn": f"SELECT count(*) - {CHURN_ROW_COUNT} FROM churn WHERE md5(body) = digest",
    "sequence_position": "SELECT count(*) FROM ledger WHERE number > (SELECT last_value FROM numbers)",
    "visibility_map": """SELECT count(*) FROM unnest('{accounts,hot,ledger,churn,progress}'::regclass[]) name,
        LATERAL (SELECT pg_check_frozen(name) UNION ALL SELECT pg_check_visible(name)) tuples""",
    "heap": "SELECT count(*) FROM unnest('{hot,churn,progress,pg_class}'::regclass[]) name, verify_heapam(name)",
    "index": """SELECT count(*) - count(bt_index_check(indexrelid, true)::text) FROM pg_index JOIN pg_class
        ON oid = indexrelid WHERE relam = 403 AND indisvalid AND indrelid = ANY ('{hot,churn,progress}'::regclass[])""",
}
# Each entry is (kind, route, think_seconds, client_count).
CLIENT_MIX = [
    ("hot_write", "writes", 0.002, 5),
    ("transfer", "writes", 0.002, 4),
    ("pipeline", "writes", 0.005, 2),
    ("savepoints", "writes", 0.03, 2),
    ("two_phase", "writes", 0.25, 2),
    ("prepared_cleanup", "writes", 0.2, 1),
    ("churn_write", "writes", 0.01, 2),
    ("ddl", "writes", 0.4, 1),
    ("maintenance", "writes", 2, 1),
    ("notify", "writes", 0.02, 1),
    ("listen", "writes", 0, 1),
    ("unlogged", "writes", 0.05, 1),
    ("password", "writes", 0.5, 1),
    ("hot_rollback", "writes", 0.03, 1),
    ("item_write", "writes", 0.005, 2),
    ("key_share", "writes", 0.005, 3),
    ("short_timeout", "writes", 0.01, 1),
    ("interrupt", "writes", 0.3, 1),
    ("bulk_write", "writes", 5, 1),
    ("database_ddl", "writes", 6, 1),
    ("alter_system", "writes", 0.5, 1),
    ("procedure", "writes", 0.05, 1),
    ("session", "writes", 0.05, 1),
    ("unmovable_session", "reports", 0.05, 1),
    ("cursor_read", "reports", 0.2, 1),
    ("consume", "main", 0.3, 1),
    ("hot_write", "main", 0.02, 1),
    ("hot_write", "direct", 0.02, 1),
    ("refused_write", "reads", 0.2, 1),
    ("refused_write", "reports", 0.2, 1),
    ("read", "writes", 0.02, 1),
    ("read", "direct", 0.02, 1),
    ("read", "reads", 0.01, 2),
    ("read", "reports", 0.01, 3),
    ("snapshot_read", "reads", 0.02, 1),
    ("snapshot_read", "reports", 0.02, 2),
    ("committed_read", "writes", 0.02, 1),
    ("committed_read", "reads", 0.02, 1),
    ("committed_read", "reports", 0.02, 1),
    ("scan", "reads", 0.05, 1),
    ("scan", "reports", 0.03, 2),
]


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


class Client:
    """One connection at a time. Each method `run_KIND` sends one transaction, and appends its operations."""

    def __init__(self, database, client_id, kind, route, think_seconds):
        self.database, self.client_id, self.kind, self.route = database, client_id, kind, route
        self.think_seconds, self.generator = think_seconds, random.Random(f"{database.options.seed}-{client_id}")
        self.ids, self.operations, self.connection = itertools.count(client_id * ID_FACTOR + 1), [], None
        self.token, self.operation, self.connection_number, self.password_index = None, None, 0, 0

    def get_uri(self, route):
        if route == "direct":
            return self.database.cluster.get_compute(self.database.name)["direct_uri"]
        return self.generator.choice(self.database.uris[route])

    def begin_operation(self, kind=None, **fields):
        self.operation = {"kind": kind or self.kind, "route": self.route, "start": time.time(), "end": INFINITY}
        self.operation.update(fields, connection=(self.client_id, self.connection_number), outcome="unknown")
        self.operations.append(self.operation)
        return self.operation

    def end_operation(self):
        self.operation.update(end=time.time(), outcome="ok")

    def run_requests(self, stop_event):
        while not stop_event.is_set():
            time.sleep(self.think_seconds * self.generator.uniform(0.5, 1.5))
            try:
                if self.connection is None or self.connection.closed:
                    self.begin_operation("connect")
                    self.connection_number += 1
                    self.connection, self.token = open_connection(self.get_uri(self.route), connect_timeout=20), None
                    self.end_operation()
                if self.token is None or self.generator.random() < 0.02:
                    self.begin_operation("set")
                    token, self.token = str(self.generator.random()), None
                    self.connection.execute(f"SET app.token = '{token}'; SET jit = off")
                    self.token = token
                    self.end_operation()
                getattr(self, f"run_{self.kind}")()
            except (psycopg.Error, SetupError, TypeError) as error:
                self.record_error(error)

    def record_error(self, error):
        is_closed = self.connection is None or self.connection.closed or self.connection.broken
        if self.operation["outcome"] == "ok":
            self.begin_operation("between")
        self.operation.update(end=time.time(), outcome="error", sqlstate=getattr(error, "sqlstate", None))
        self.operation.update(message=format_text(error, 300), is_closed=is_closed)
        if not is_closed and self.connection.info.transaction_status != psycopg.pq.TransactionStatus.IDLE:
            try:
                self.connection.execute("ROLLBACK")
            except psycopg.Error:
                self.connection.close()
        if self.route == "direct" and not is_closed and self.operation["sqlstate"] == "25006":
            self.connection.close()
        time.sleep(0.1)

    def select_account(self):
        return int(self.database.options.accounts * self.generator.random() ** 4) + 1

    def select_transfer(self):
        debit, credit = sorted((self.select_account(), self.select_account()))
        return debit, credit + (debit == credit), self.generator.randrange(1, 100)

    def apply_write(self, hot_key=None, transfer=(None, None, None)):
        row = self.connection.execute(APPLY_WRITE, (self.operation["id"], hot_key, *transfer)).fetchone()
        self.operation.update(zip(("branch", "number", "hot_value", "revealed_id", "xid"), row), hot_key=hot_key)

    def begin_write(self, is_autocommit=False):
        operation = self.begin_operation(id=next(self.ids))
        if is_autocommit:
            operation["commit_sent"] = operation["start"]
        else:
            self.connection.execute("BEGIN")
        return operation

    def commit_write(self):
        self.operation["commit_sent"] = time.time()
        tag = self.connection.execute("COMMIT").statusmessage
        self.end_operation()
        self.operation["outcome"] = "ok" if tag == "COMMIT" else "rolled_back"

    def run_hot_write(self):
        self.begin_write(is_autocommit=True)
        self.apply_write(int(4 * self.generator.random() ** 2))
        self.end_operation()
        self.database.progress.value = self.operation["start"]

    def run_refused_write(self):
        self.begin_write(is_autocommit=True)
        self.apply_write()
        self.end_operation()

    def run_transfer(self):
        self.begin_write()
        self.apply_write(None, self.select_transfer())
        self.commit_write()

    def run_pipeline(self):
        operation = self.begin_write(is_autocommit=True)
        with self.connection.pipeline():
            self.connection.execute("SELECT set_config('synchronous_commit', 'off', true)")
            arguments = (operation["id"], self.generator.randrange(4), *self.select_transfer())
            cursor = self.connection.execute(APPLY_WRITE, arguments)
        operation.update(zip(("branch", "number", "hot_value", "revealed_id", "xid"), cursor.fetchone()))
        self.end_operation()

    def run_savepoints(self):
        self.begin_write()
        self.connection.execute("SAVEPOINT first; INSERT INTO discarded VALUES (-1); ROLLBACK TO first")
        self.connection.execute("SELECT use_subtransactions(%s)", (self.generator.choice([2, 10, 90]),))
        self.connection.execute("SAVEPOINT second")
        self.apply_write(None, self.select_transfer())
        self.connection.execute("RELEASE second; SELECT FROM churn WHERE slot = 1 FOR SHARE")
        time.sleep(self.generator.choice([0, 0, 0.02]))
        self.commit_write()

    def run_two_phase(self):
        operation = self.begin_write()
        self.connection.execute("SELECT use_subtransactions(%s)", (self.generator.choice([0, 3, 90]),))
        self.connection.execute("SELECT FROM churn WHERE slot = 1 FOR SHARE; SAVEPOINT first")
        account = self.generator.randrange(self.database.options.accounts // 2, self.database.options.accounts)
        self.apply_write(None, (account, account + 1, 5))
        name = f"{operation['id']}_{operation['branch']}"
        operation["prepare_sent"] = time.time()
        if self.connection.execute(f"PREPARE TRANSACTION '{name}'").statusmessage == "PREPARE TRANSACTION":
            operation["prepare_end"] = time.time()
        time.sleep(self.generator.choice([0, 0.01, 0.1]))
        operation["commit_sent"] = time.time()
        self.connection.execute(f"COMMIT PREPARED '{name}'")
        self.end_operation()

    def run_prepared_cleanup(self):
        """Roll back inherited prepared transactions, and commit this branch's abandoned ones."""
        self.begin_operation()
        query = f"""SELECT gid, split_part(gid, '_', 2) = {BRANCH} FROM pg_prepared_xacts
            WHERE split_part(gid, '_', 2) <> {BRANCH} OR prepared < now() - interval '2 s'"""
        for name, is_own in self.connection.execute(query).fetchall():
            self.operation["committed_id" if is_own else "rolled_back_id"] = int(name.split("_")[0])
            self.connection.execute(f"{'COMMIT' if is_own else 'ROLLBACK'} PREPARED '{name}'")
            self.end_operation()
            self.begin_operation()
        self.end_operation()

    def run_churn_write(self):
        operation = self.begin_write()
        slot = self.generator.randrange(1, CHURN_ROW_COUNT // 2) * 2 + self.client_id % 2
        body = os.urandom(self.generator.choice([10, 10, 10, 3000])).hex()
        self.connection.execute("DELETE FROM churn WHERE slot = %s", (slot,))
        self.connection.execute(
            "INSERT INTO churn VALUES (%s, %s, ARRAY[0, %s::int], point(random(), random()), %s, %s, md5(%s))",
            (slot, operation["id"], self.generator.randrange(1, 500), slot % 4, body, body),
        )
        self.apply_write()
        self.commit_write()

    def run_ddl(self):
        write_id = self.begin_write()["id"]
        refill = f"INSERT INTO rebuilt SELECT generate_series(1, {REBUILT_ROW_COUNT}), {write_id}"
        statement = self.generator.choice(
            [
                f"TRUNCATE rebuilt; {refill}",
                f"DROP TABLE rebuilt; CREATE TABLE rebuilt (slot int PRIMARY KEY, version bigint); {refill}",
                f"ALTER TABLE rebuilt ALTER version TYPE bigint USING {write_id}",
                f"CREATE TABLE scratch AS SELECT generate_series(1, 5000); DROP TABLE scratch; UPDATE rebuilt SET version = {write_id}",
            ]
        )
        self.connection.execute(statement, prepare=False)
        function = f"FUNCTION get_ddl_version() RETURNS bigint LANGUAGE sql STABLE RETURN {write_id}::bigint"
        self.connection.execute(f"CREATE OR REPLACE {function}", prepare=False)
        self.apply_write()
        self.commit_write()

    def run_maintenance(self):
        statements = ["VACUUM churn", "VACUUM (FREEZE) ledger", "VACUUM progress, hot, discarded", "CHECKPOINT"]
        statements += ["VACUUM (FREEZE) churn", "ANALYZE progress, hot, mistakes", "VACUUM pg_class, pg_attribute"]
        statements += ["VACUUM FULL rebuilt", "REINDEX INDEX churn_position", "VACUUM FULL churn"]
        operation = self.begin_operation(statement=self.generator.choice(statements))
        self.connection.execute("SET lock_timeout = 300", prepare=False)
        self.connection.execute(operation["statement"], prepare=False)
        self.end_operation()

    def run_item_write(self):
        self.begin_write()
        statement = """WITH updated AS (UPDATE items SET value = value + 1 WHERE id = %s RETURNING id)
            INSERT INTO item_updates TABLE updated"""
        self.connection.execute(statement, (int(ITEM_COUNT * self.generator.random() ** 3) + 1,))
        self.apply_write()
        self.commit_write()

    def run_key_share(self):
        """Each update of a locked row creates a multixact with an updating member."""
        self.begin_operation()
        self.connection.execute(
            "BEGIN; SELECT FROM hot FOR KEY SHARE; SELECT FROM progress WHERE client < 25 FOR KEY SHARE"
        )
        self.connection.execute("SELECT FROM accounts WHERE id < 10 FOR KEY SHARE")
        time.sleep(self.generator.choice([0.002, 0.02, 0.1]))
        self.connection.execute(self.generator.choice(["COMMIT", "ROLLBACK"]))
        self.end_operation()

    def run_short_timeout(self):
        if getattr(self, "configured_connection", None) is not self.connection:
            self.begin_operation("set")
            self.connection.execute(f"SET statement_timeout = {self.generator.choice([2, 5, 20])}")
            self.configured_connection = self.connection
            self.end_operation()
        self.run_hot_write()

    def run_interrupt(self):
        """Cancel or terminate one backend that is writing a ledger row or committing."""
        self.begin_operation()
        function = self.generator.choice(["pg_cancel_backend", "pg_terminate_backend"])
        self.connection.execute(f"""SELECT {function}(pid) FROM (SELECT pid FROM pg_stat_activity WHERE state = 'active'
            AND pid <> pg_backend_pid() AND client_addr IS NOT NULL AND query ~ 'apply_write|^COMMIT'
            ORDER BY wait_event IS DISTINCT FROM 'SyncRep', random() LIMIT 1) backends""")
        self.end_operation()

    def run_bulk_write(self):
        self.begin_write()
        self.connection.execute(self.generator.choice(["TRUNCATE bulk", "DELETE FROM bulk"]), prepare=False)
        with self.connection.cursor().copy("COPY bulk FROM STDIN") as stream:
            stream.write(f"1\t{'x' * 200}\n" * 20000)
        self.apply_write()
        self.commit_write()

    def run_database_ddl(self):
        strategy = self.generator.choice(["wal_log", "file_copy"])
        for statement in "DROP DATABASE IF EXISTS extra WITH (FORCE)", f"CREATE DATABASE extra STRATEGY {strategy}":
            self.begin_operation(statement=statement)
            self.connection.execute(statement, prepare=False)
            self.end_operation()

    def run_alter_system(self):
        operation = self.begin_operation("setting_read")
        operation["branch"], operation["setting"] = self.connection.execute(
            f"SELECT {BRANCH}, ({READ_SETTING})"
        ).fetchone()
        self.end_operation()
        operation = self.begin_operation(new_setting=SETTING_OFFSET + next(self.ids) % ID_FACTOR)
        self.connection.execute(
            f"ALTER SYSTEM SET log_min_duration_statement = {operation['new_setting']}", prepare=False
        )
        self.end_operation()

    def run_procedure(self):
        """One request commits twice, so its errors must not claim that nothing was saved."""
        first, second = self.begin_write(is_autocommit=True), self.begin_write(is_autocommit=True)
        calls = [f"PERFORM apply_write({write['id']}, 1, NULL, NULL, NULL)" for write in (first, second)]
        try:
            self.connection.execute(
                f"DO $$ BEGIN {calls[0]}; COMMIT; PERFORM pg_sleep(0.01); {calls[1]}; END $$", prepare=False
            )
        except psycopg.Error as error:
            first.update(
                end=time.time(), outcome="error", sqlstate=error.sqlstate, message=format_text(error), is_closed=False
            )
            raise
        first.update(end=time.time(), outcome="ok")
        self.end_operation()

    def run_session(self):
        if getattr(self, "configured_connection", None) is not self.connection:
            self.begin_operation("set")
            self.connection.execute(
                f"SET ROLE operator; PREPARE get_branch AS SELECT {BRANCH}, current_user", prepare=False
            )
            self.configured_connection, self.sequence_value = self.connection, None
            self.end_operation()
        operation = self.begin_operation(expected_value=self.sequence_value)
        operation["branch"], operation["role"] = self.connection.execute("EXECUTE get_branch", prepare=False).fetchone()
        if self.sequence_value:
            self.sequence_value = None
            self.sequence_value = operation["current_value"] = self.connection.execute(
                "SELECT currval('session_numbers')"
            ).fetchone()[0]
        self.end_operation()
        if self.sequence_value is None or self.generator.random() < 0.02:
            operation, self.sequence_value = self.begin_operation(), None
            self.sequence_value = operation["next_value"] = self.connection.execute(
                "SELECT nextval('session_numbers')"
            ).fetchone()[0]
            self.end_operation()

    def run_unmovable_session(self):
        if getattr(self, "configured_connection", None) is not self.connection:
            self.begin_operation("set")
            self.connection.execute("DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 20000)", prepare=False)
            self.configured_connection, self.cursor_position = self.connection, 0
            self.end_operation()
        operation = self.begin_operation(expected_position=self.cursor_position + 1)
        self.cursor_position = operation["position"] = self.connection.execute("FETCH held", prepare=False).fetchone()[
            0
        ]
        self.end_operation()

    def run_cursor_read(self):
        operation = self.begin_operation("scan", expected_count=(CHURN_ROW_COUNT, CHURN_ROW_COUNT), source="cursor")
        query = (
            f"SELECT slot FROM churn WHERE md5(body) = digest ORDER BY {self.generator.choice(['position', 'slot'])}"
        )
        self.connection.execute(
            f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL enable_sort = off; DECLARE slots CURSOR FOR {query}",
            prepare=False,
        )
        rows = []
        while batch := self.connection.execute("FETCH 400 slots", prepare=False).fetchall():
            rows += batch
            time.sleep(0.1)
        self.connection.execute("COMMIT")
        operation["count"] = (len(rows), len(set(rows)))
        self.end_operation()

    def run_consume(self):
        operation = self.begin_operation()
        query = """SELECT lsn::text, substring(data FROM 'id.bigint.:(\\d+)')::bigint
            FROM pg_logical_slot_peek_changes('consumer', NULL, 100000) WHERE data LIKE 'table public.ledger: INSERT%' OR data LIKE 'COMMIT%'"""
        rows = self.connection.execute(query, prepare=False).fetchall()
        operation["consumed_ids"] = [write_id for _, write_id in rows if write_id]
        self.end_operation()
        if rows:
            self.begin_operation()
            self.connection.execute("SELECT pg_replication_slot_advance('consumer', %s)", (rows[-1][0],))
            self.end_operation()

    def run_notify(self):
        write_id = self.begin_write()["id"]
        self.connection.execute("SELECT pg_notify('events', %s)", (str(write_id),))
        self.apply_write()
        self.commit_write()

    def run_listen(self):
        operation = self.begin_operation(received_ids=[])
        self.connection.execute("LISTEN events")
        operation["listen_time"] = time.time()
        for notification in self.connection.notifies():
            operation["received_ids"].append(int(notification.payload))

    def run_unlogged(self):
        operation = self.begin_operation()
        statement = f"""INSERT INTO unlogged_counter VALUES (1, 1) ON CONFLICT (key) DO UPDATE
            SET value = unlogged_counter.value + 1 RETURNING {BRANCH}, value"""
        operation["branch"], operation["counter"] = self.connection.execute(statement).fetchone()
        self.end_operation()

    def run_password(self):
        self.password_index += 1
        self.begin_operation()
        statement = f"SET LOCAL scram_iterations = 16; ALTER ROLE app PASSWORD 'password-{self.password_index}'"
        self.connection.execute(statement, prepare=False)
        self.end_operation()
        time.sleep(self.generator.choice([0, 0, 1]))
        for route, offset in itertools.product(("reports", "writes"), (0, 1)):
            operation = self.begin_operation("login", is_current=offset == 0, login_route=route)
            uri = make_conninfo(self.get_uri(route), user="app", password=f"password-{self.password_index - offset}")
            try:
                open_connection(uri, connect_timeout=20).close()
                operation["login"] = "accepted"
            except psycopg.Error as error:
                operation["login"] = "refused" if "password authentication" in str(error) else format_text(error)
            self.end_operation()

    def run_hot_rollback(self):
        self.begin_write()
        self.apply_write(0)
        self.connection.execute("ROLLBACK")
        self.end_operation()
        self.operation["outcome"] = "rolled_back"

    def read_state(self, transaction_start=None, snapshot_start=None):
        operation = self.begin_operation(expected_token=self.token)
        operation.update(transaction_start=transaction_start or operation["start"], snapshot_start=snapshot_start)
        row = self.connection.execute(READ_STATE).fetchone()
        operation.update(zip(("branch", "token", "vector", "difference", "ddl_version", "port", "xmin"), row))
        self.end_operation()
        return operation

    def run_read(self):
        self.read_state()

    def run_snapshot_read(self):
        start_time = self.begin_operation("begin")["start"]
        self.connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        self.end_operation()
        first = self.read_state(start_time)
        time.sleep(self.generator.choice([0, 0.05, 0.3, 1.5]))
        self.read_state(start_time, first["start"])["first_read"] = (first["branch"], first["vector"])
        self.scan_tables(start_time, has_snapshot=True)
        self.connection.execute("COMMIT")

    def run_committed_read(self):
        start_time = self.begin_operation("begin")["start"]
        self.connection.execute("BEGIN")
        self.end_operation()
        first = self.read_state(start_time)
        for _ in range(3):
            time.sleep(self.generator.choice([0, 0.02, 0.2]))
            self.read_state(start_time)["first_branch"] = first["branch"]
        self.connection.execute("COMMIT")

    def scan_tables(self, transaction_start, has_snapshot):
        selection = self.generator.randrange(3 if has_snapshot else 4)
        if selection == 0:
            expected, source = CHURN_ROW_COUNT, self.generator.choice(CHURN_CONDITIONS)
        elif selection == 3:
            expected, source = REBUILT_ROW_COUNT, "rebuilt"
        else:
            first_id = min(self.select_account() + 100, self.database.options.accounts - 20)
            expected, source = (
                20,
                f"accounts WHERE id BETWEEN {first_id} AND {first_id + 19} AND NOT {ACCOUNT_MISMATCH}",
            )
        operation = self.begin_operation("scan", expected_count=expected, source=source[:60])
        operation["transaction_start"] = transaction_start or operation["start"]
        query = f"SELECT {BRANCH}, count(*), inet_server_port() FROM {source}"
        operation["branch"], operation["count"], operation["port"] = self.connection.execute(query).fetchone()
        self.end_operation()

    def run_scan(self):
        if getattr(self, "configured_connection", None) is not self.connection:
            self.begin_operation("set")
            self.connection.execute("SET enable_seqscan = off; SET enable_sort = off")
            self.configured_connection = self.connection
            self.end_operation()
        self.scan_tables(None, has_snapshot=False)


def run_client_process(clients, stop_event, output_path):
    local_stop_event = threading.Event()
    futures = {client: start_thread(client.run_requests, local_stop_event) for client in clients}
    stop_event.wait()
    local_stop_event.set()
    wait_until(lambda: all(future.done() or client.kind == "listen" for client, future in futures.items()), 25)
    for future in futures.values():
        if future.done() and future.exception():
            traceback.print_exception(future.exception())
    output_path.write_bytes(pickle.dumps([dict(entry) for client in clients for entry in list(client.operations)]))
    os._exit(0)


class Database:
    """The clients, operators and record of one database."""

    def __init__(self, run, name):
        self.run, self.cluster, self.name, self.options = run, run.cluster, name, run.options
        self.generator, self.numbers = random.Random(f"{self.options.seed}-{name}"), itertools.count(1)
        self.record = {"routes": [], "branches": {}, "snapshots": {}, "results": [], "events": run.events}
        self.write_branches, self.progress, self.shard_count = ["main"], multiprocessing.RawValue("d", 0), 2
        settings = ["max_wal_size=64MB", "autovacuum_naptime=2", "deadlock_timeout=200", "max_prepared_transactions=20"]
        flags = [
            f"--set={setting}"
            for setting in [*settings, "max_connections=150", *["wal_level=logical"] * self.options.slots]
        ]
        flags += ["--standbys", self.options.standbys, "--retention", f"{self.options.retention_seconds}s"]
        flags += ["--shards", 2, "--stripe-blocks", 16]
        uri = self.cluster.create_database(name, *flags, cache_size=self.options.cache_size)
        run_query(uri, SCHEMA.replace("{account_count}", str(self.options.accounts + 1)), "VACUUM ANALYZE")
        if self.options.slots:
            run_query(uri, "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding')")
        self.cluster.require_command("endpoint", "create", name, "reports", "--replicas", self.options.replicas)
        if self.options.reads_replicas:
            self.cluster.require_command("endpoint", "update", name, "reads", "--replicas", self.options.reads_replicas)
        gateways = self.cluster.list_nodes("gateway")
        self.uris = {
            endpoint: [self.cluster.get_uri(name, endpoint, gateway) for gateway in gateways]
            for endpoint in ("writes", "reads", "reports")
        }
        for uris in self.uris.values() if self.options.local_gateway else ():
            uris.append(make_conninfo(uris[0], host="127.0.0.1", port=LOCAL_GATEWAY_PORT, sslmode="disable"))
        self.uris["main"], self.start_time = [uri], time.time()
        self.marker_client, self.marker_lock = Client(self, MARKER_CLIENT_ID, "marker", "writes", 0), threading.Lock()

    def start_clients(self):
        omitted_kinds = self.options.without + ([] if self.options.slots else ["consume"])
        entries = [entry[:3] for entry in CLIENT_MIX if entry[0] not in omitted_kinds for _ in range(entry[3])]
        factor, count = self.options.think_factor, self.options.processes
        clients = [
            Client(self, index + 1, kind, route, seconds * factor)
            for index, (kind, route, seconds) in enumerate(entries)
        ]
        self.stop_event, self.processes = multiprocessing.Event(), []
        self.output_paths = [self.cluster.directory / f"{self.name}-{index}.pickle" for index in range(count)]
        for index, path in enumerate(self.output_paths):
            process = multiprocessing.Process(
                target=run_client_process, args=(clients[index::count], self.stop_event, path)
            )
            process.start()
            self.processes.append(process)
            self.run.context.callback(process.kill)

    def run_command(self, label, *arguments, timeout_seconds=100):
        return self.run.run_command(f"{label} {self.name}", *arguments, timeout_seconds=timeout_seconds)

    def add_result(self, promise, is_correct, *evidence):
        self.record["results"].append((promise, bool(is_correct), time.time(), evidence))

    def read_snapshot(self, name):
        with contextlib.closing(open_connection(self.cluster.get_uri(f"{self.name}/{name}"))) as connection:
            connection.execute("SET work_mem = '64MB'; SET max_parallel_workers_per_gather = 0; SET jit = off")
            connection.execute("SET lock_timeout = '20s'; BEGIN ISOLATION LEVEL REPEATABLE READ")
            branch_id = connection.execute(f"SELECT {BRANCH}").fetchone()[0]
            query = f"""SELECT string_agg(id::text, ' ') FILTER (WHERE origin <> {BRANCH}),
                string_agg(id || ' ' || number, ' ') FILTER (WHERE origin = {BRANCH}) FROM ledger"""
            inherited, own = (
                array.array("q", map(int, (text or "").split())) for text in connection.execute(query).fetchone()
            )
            names = connection.execute("SELECT gid FROM pg_prepared_xacts").fetchall()
            return {
                "branch": branch_id,
                "inherited_ids": inherited,
                "own_ids": own[::2],
                "own_numbers": own[1::2],
                "setting": connection.execute(READ_SETTING).fetchone()[0],
                "prepared_ids": [int(row[0].split("_")[0]) for row in names],
                "mismatches": {key: connection.execute(query).fetchone()[0] for key, query in INVARIANTS.items()},
            }

    def capture_snapshot(self, name):
        errors = []
        for _ in range(4):
            try:
                self.record["snapshots"][name] = start_thread(self.read_snapshot, name).result(120) | {"errors": errors}
                return
            except (psycopg.Error, TimeoutError, SetupError) as error:
                errors.append((time.time(), format_text(repr(error))))
                time.sleep(3)
        self.record["snapshots"][name] = {"errors": errors}

    def commit_marker(self):
        """Commit one recorded transaction, and return its operation, or None."""
        with self.marker_lock:
            client = self.marker_client
            try:
                client.begin_operation("connect")
                with contextlib.closing(
                    open_connection(self.uris["writes"][0], connect_timeout=20)
                ) as client.connection:
                    client.end_operation()
                    client.begin_write(is_autocommit=True)
                    client.apply_write(0)
                    client.end_operation()
                    return client.operation
            except psycopg.Error as error:
                client.record_error(error)
                return None

    def get_write_branch(self):
        return self.cluster.require_command("branch", "show", self.name)["name"]

    def select_target(self, kinds):
        """Return the source, the command's flags and the expected contents."""
        kind = self.generator.choice(kinds)
        if kind == "head":
            return self.get_write_branch(), [], {"lower_time": time.time(), "upper_time": None}
        if kind in ("time", "old_time"):
            limit_seconds = (
                self.options.retention_seconds - 6 if kind == "old_time" else self.generator.choice([0.01, 1, 4])
            )
            age_seconds = limit_seconds * (1 - self.generator.random() ** 2)
            target_time = round(max(self.start_time, time.time() - age_seconds), 6)
            expected = {"lower_time": target_time, "upper_time": target_time, "target_time": target_time}
            return None, ["--at", format_time(target_time)], expected
        source, marker = self.get_write_branch(), self.commit_marker()
        if marker is None or self.get_write_branch() != source:
            return None
        expected = {"lower_time": marker["start"], "upper_time": marker["end"], "marker_branch": marker["branch"]}
        if kind == "xid":
            return source, ["--before-xid", marker["xid"]], expected | {"excluded_id": marker["id"]}
        result = self.run_command("history", "history", f"{self.name}/{source}", "--xid", marker["xid"])
        if result.exit_code != 0 or not result.value["transactions"]:
            self.add_result("HIS4 commit time", result.exit_code not in (0, 3), str(result), source, marker)
            return None
        entry = result.value["transactions"][0]
        commit_time = parse_time(entry["commit_time"])
        self.add_result(
            "HIS4 commit time", marker["start"] - 1e-5 <= commit_time <= marker["end"] + 1e-5, entry, marker
        )
        if kind == "lsn":
            return source, ["--at-lsn", entry["lsn"]], expected | {"included_id": marker["id"]}
        if kind == "commit_time":
            return source, ["--at", entry["commit_time"]], expected | {"included_id": marker["id"]}
        return source, ["--at", format_time(commit_time - 1e-6)], expected | {"excluded_id": marker["id"]}

    def record_branch(self, name, result, expected):
        if "target_time" in expected and result.end_time - expected["target_time"] < self.options.retention_seconds:
            is_refused = result.exit_code in (2, 3) and "prepared" not in str(result)
            self.add_result("BR5 target inside retention", not is_refused, name, str(result), expected)
        shown = result if result.exit_code == 0 else self.cluster.run_command("branch", "show", f"{self.name}/{name}")
        if shown.exit_code == 0:
            fields = {key: shown.value.get(key) for key in ("parent", "parent_lsn", "parent_time")}
            self.record["branches"][name] = (
                expected | fields | {"upper_time": expected["upper_time"] or result.end_time}
            )
        return shown.exit_code == 0

    def operate_fork(self):
        target = self.select_target(
            ["head", "time", "old_time", "old_time", "xid", "lsn", "commit_time", "before_commit"]
        )
        if target is None:
            return
        (source, flags, expected), name = target, f"fork-{next(self.numbers)}"
        flags += ["--from", source] if source else []
        result = self.run_command("fork", "branch", "create", f"{self.name}/{name}", *flags)
        if self.record_branch(name, result, expected) and self.generator.random() < 0.8:
            self.capture_snapshot(name)
            if "branch" in self.record["snapshots"][name]:
                self.cluster.run_command("branch", "delete", f"{self.name}/{name}")
        if time.time() - self.start_time > self.options.retention_seconds and self.generator.random() < 0.3:
            target_time = self.generator.choice([time.time() - self.options.retention_seconds - 1.5, time.time() + 600])
            result = self.cluster.run_command(
                "branch", "create", f"{self.name}/refused-{name}", "--at", format_time(target_time)
            )
            self.add_result("BR5 target outside retention", result.exit_code != 0, str(result))

    def record_routes(self, endpoints, name, result):
        route = {"name": name, "start": result.start_time, "end": result.end_time, "exit_code": result.exit_code}
        route.update(result=str(result), left_behind=result.value.get("left_behind") if result.exit_code == 0 else None)
        self.record["routes"] += [route | {"endpoint": endpoint} for endpoint in endpoints]

    def operate_route(self):
        action = self.generator.choice(self.options.route_actions)
        if action in ("reads", "writes"):
            name = self.get_write_branch() if action == "reads" else self.generator.choice(self.write_branches[-3:])
            self.record_routes(
                [action],
                name,
                self.run_command(f"set_{action}", "endpoint", "set", self.name, action, "--branch", name),
            )
            return
        target = self.select_target(["time", "time", "old_time", "xid", "lsn"])
        if target is None:
            return
        (source, flags, expected), name = target, f"restore-{next(self.numbers)}"
        endpoints = ["reads"] if action == "restore_reads" else self.generator.choice([["writes"], ["reads", "writes"]])
        flags += [f"--route={endpoint}" for endpoint in endpoints]
        result = self.run_command(
            action, "restore", f"{self.name}/{source}" if source else self.name, "--name", name, *flags
        )
        self.record_routes(endpoints, name, result)
        if self.record_branch(name, result, expected) and "writes" in endpoints:
            self.write_branches.append(name)

    def operate_swap(self):
        flags = self.generator.choice([["--timeout", "15s"]] * 3 + [["--force", "--timeout", "1ms"]])
        self.run_command("force" if "--force" in flags else "swap", "swap", self.name, *flags)

    def operate_revert(self):
        """Add an amount to a range of busy accounts, and revert that transaction with `--merge --add`."""
        source, mistake_id, first_id = self.get_write_branch(), next(self.numbers), self.generator.choice([1, 50, 2000])
        uri, last_id = self.cluster.get_uri(f"{self.name}/{source}"), first_id + self.generator.choice([120, 1500])
        statement = f"""SELECT FROM accounts WHERE id BETWEEN {first_id} AND {last_id} ORDER BY id FOR NO KEY UPDATE;
            UPDATE accounts SET balance = balance + 1000000 WHERE id BETWEEN {first_id} AND {last_id};
            INSERT INTO mistakes VALUES ({mistake_id}, {first_id}, {last_id}, 1000000)"""
        with contextlib.closing(open_connection(uri, connect_timeout=20)) as connection:
            connection.execute(f"BEGIN; SET LOCAL lock_timeout = '5s'; {statement}")
            xid = connection.execute("SELECT pg_current_xact_id()::text").fetchone()[0]
            connection.execute("COMMIT")
        time.sleep(self.generator.uniform(0, 2))
        target = f"{self.name}/{source}"
        if last_id - first_id > 1000:
            result = self.run_command("history", "history", target, "--xid", xid)
            if result.exit_code == 0:
                changes = [change for entry in result.value["transactions"] for change in entry["changes"]]
                counts = [change["row_count"] for change in changes if change["table"] == "public.accounts"]
                self.add_result("HIS2 row count", counts == [last_id - first_id + 1], xid, result.value["transactions"])
        for _ in range(self.generator.choice([1, 1, 2])):
            flags = ["--xid", xid, "--apply", "--merge", "--add", "public.accounts.balance"]
            result = self.run_command("revert", "revert", target, *flags)
            if result.exit_code == 0:
                keys = ("clean_rows", "merged_rows", "already_reverted_rows")
                row_count = sum(table[key] for table in result.value["tables"] for key in keys)
                remaining = run_query(uri, f"SELECT count(*) FROM mistakes WHERE id = {mistake_id}")
                self.add_result(
                    "RV2 reverted rows",
                    (row_count, remaining) == (last_id - first_id + 2, [(0,)]),
                    result.value,
                    remaining,
                )
            self.add_result("RV5 counter has no conflict", "conflict" not in str(result), str(result))

    def operate_item_revert(self):
        """Damage rows of `items` in one or several transactions, and revert those beside the table's writers."""
        source, first_id = self.get_write_branch(), self.generator.choice([1, 20, 500])
        target, last_id = f"{self.name}/{source}", first_id + self.generator.choice([100, 4500])
        statement, flags = self.generator.choice(
            [
                ("DELETE FROM items WHERE {}", []),
                ("UPDATE items SET id = id + 1000000 WHERE {}", []),
                ("UPDATE items SET value = value + 1000000 WHERE {}", ["--merge", "--add", "public.items.value"]),
                ("UPDATE items SET label = label || ' wrong' WHERE {}", ["--merge"]),
                ("TRUNCATE items", []),
            ]
        )
        uri, batch_count = self.cluster.get_uri(target), 1 if "TRUNCATE" in statement else self.generator.choice([1, 3])
        query = f"SELECT count(*) FROM items WHERE id <= {ITEM_COUNT} AND value < 1000000 AND label = 'item ' || id"
        with contextlib.closing(open_connection(uri, connect_timeout=20)) as connection:
            [(expected_count,)] = connection.execute(query).fetchall()
            if expected_count < ITEM_COUNT:  # The branch forked between a mistake and its reversal.
                connection.execute(REPAIR_ITEMS)
                [(expected_count,)] = connection.execute(query).fetchall()
            for index in range(batch_count):
                condition = f"id BETWEEN {first_id} AND {last_id} AND id % {batch_count} = {index}"
                connection.execute(
                    f"BEGIN; SET LOCAL lock_timeout = '5s'; SAVEPOINT first; {statement.format(condition)}"
                )
                flags += ["--xid", connection.execute("SELECT pg_current_xact_id()::text").fetchone()[0]]
                connection.execute("COMMIT")
        time.sleep(self.generator.uniform(0, 2))
        flags += self.generator.choice([[], ["--batched"], ["--batched", "--jobs", "3"]])
        for _ in range(self.generator.choice([1, 2])):
            result = self.run_command(f"item_revert {statement[:22]}", "revert", target, "--apply", *flags)
            self.add_result("RV4 no false conflict", "conflict" not in str(result), statement, flags, str(result))
            if result.exit_code == 0:
                counts = run_query(
                    uri, f"SELECT ({query}), (SELECT count(*) FROM items), (SELECT count(*) {ITEM_MISMATCHES})"
                )
                self.add_result(
                    "RV2 reversal keeps other commits",
                    counts == [(expected_count, expected_count, 0)],
                    counts,
                    statement,
                    flags,
                    result.value,
                )

    def operate_table_restore(self):
        """Copy `progress` as of a marker's commit, and compare the copy with the record."""
        source, marker, name = self.get_write_branch(), self.commit_marker(), f"progress_{next(self.numbers)}"
        if marker is None or self.get_write_branch() != source:
            return
        target = f"{self.name}/{source}"
        if (
            self.run_command(
                "table_restore", "table", "restore", target, "progress", "--before-xid", marker["xid"], "--as", name
            ).exit_code
            == 0
        ):
            uri = self.cluster.get_uri(target)
            [(vector,)] = run_query(
                uri, f"SELECT string_agg(last_id || ':' || commit_count, ' ') FROM {name} WHERE last_id > 0"
            )
            self.record.setdefault("copies", []).append({"marker": marker, "vector": vector})
            run_query(uri, f"DROP TABLE {name}")

    def operate_reset(self):
        name = f"{self.name}/test"
        if "test" not in self.record:
            self.cluster.require_command("branch", "create", name, "--from", "main")
            self.record["test"] = self.cluster.get_uri(name)
        uri = self.record["test"]
        with contextlib.closing(open_connection(uri, connect_timeout=20)) as connection:
            connection.execute("CREATE TABLE IF NOT EXISTS test_only ()")
            previous_id = connection.execute(f"SELECT {BRANCH}").fetchone()[0]
            result = self.run_command("reset", "branch", "reset", name)
            if result.exit_code != 0:
                return
            try:
                answer = connection.execute(f"SELECT {BRANCH}").fetchone()[0]
            except psycopg.Error:
                answer = None
        self.add_result("TB1 old server is silent", answer != previous_id, answer)
        self.add_result("TB2 reset removes own writes", run_query(uri, "SELECT to_regclass('test_only')") == [(None,)])
        [(vector,)] = run_query(
            uri, "SELECT string_agg(last_id || ':' || commit_count, ' ') FROM progress WHERE last_id > 0"
        )
        self.record.setdefault("resets", []).append(
            {"start": result.start_time, "end": result.end_time, "vector": vector}
        )

    def operate_storage(self):
        if self.generator.random() < 0.15 and self.shard_count < 8:
            self.shard_count *= 2
            self.run_command("split", "database", "update", self.name, "--shards", self.shard_count)
        else:
            self.run_command("gc", "gc", self.name)

    def operate_replicas(self):
        endpoint, count = self.generator.choice(["reports", "reports", "reads"]), self.generator.choice([0, 1, 2])
        self.run_command("replicas", "endpoint", "update", self.name, endpoint, "--replicas", count, timeout_seconds=30)

    def find_parent(self, *flags):
        """Return the result of a fork of the database's name alone, and the ID of its parent."""
        name = f"{self.name}/probe-{next(self.numbers)}"
        result = self.cluster.run_command("branch", "create", name, *flags)
        if result.exit_code != 0:
            return result, None
        self.cluster.run_command("branch", "delete", name)
        return result, self.record["snapshots"].get(result.value["parent"], {}).get("branch")

    def check_production_history(self):
        """Fork at the last and the first commit around each move of `writes`, and at XIDs of several branches."""
        commits = [entry for entry in self.record["operations"] if entry["outcome"] == "ok" and "xid" in entry]
        commits.sort(key=lambda entry: entry["end"])
        targets = []
        for previous, current in itertools.pairwise(commits):
            if previous["branch"] != current["branch"]:
                targets += [(previous["commit_sent"], previous), (current["end"], current)]
        for target_time, commit in targets:
            if time.time() - target_time < self.options.retention_seconds - 5:
                result, parent = self.find_parent("--at", format_time(target_time))
                self.add_result(
                    "BR11 time selects the branch of writes",
                    parent == commit["branch"],
                    str(result),
                    result.value,
                    commit,
                )
        branches_by_xid = collections.defaultdict(set)
        for commit in commits:
            branches_by_xid[commit["xid"]].add(commit["branch"])
        recent = [commit for commit in commits if time.time() - commit["start"] < self.options.retention_seconds - 30]
        for commit in self.generator.sample(recent, min(25, len(recent))):
            result, parent = self.find_parent("--before-xid", commit["xid"])
            is_correct = result.exit_code == 3 or {parent} == branches_by_xid[commit["xid"]]
            self.add_result(
                f"BR11 XID selects its branch, exit code {result.exit_code}",
                is_correct,
                str(result),
                result.value,
                commit,
            )

    def finish_record(self):
        for process in self.processes:
            process.join(60)
        operations = [entry for path in self.output_paths for entry in pickle.loads(path.read_bytes())]
        self.record.update(operations=operations + self.marker_client.operations, name=self.name)
        names = [
            name
            for name in ["main", *self.record["branches"]]
            if "branch" not in self.record["snapshots"].get(name, {})
        ]
        for index in range(0, len(names), 5):
            for future in [start_thread(self.capture_snapshot, name) for name in names[index : index + 5]]:
                future.result()
        self.check_production_history()
        result = self.run_command("verify", "verify", self.name)
        self.add_result("ST6 verify finds no damage", result.exit_code == 0, str(result))
        return self.record


class HistoryRun:
    def __init__(self, context, options):
        self.context, self.options, self.events = context, options, []
        self.generator, self.stop_event = random.Random(options.seed), threading.Event()
        context.callback(self.stop_event.set)
        flags = ["--gateways", 2, "--controllers", 3, "--compute-agents", 3, "--log-servers", 4]
        settings = {"controller.idle_timeout_seconds": 10, "log_server.archive_interval_millis": 3000}
        settings["compute_agent.cache_memory_megabytes"] = 1024
        self.cluster = context.start_cluster(*flags, *options.cluster_flags.split(), settings=settings)
        self.group_ids = {name: FIRST_GROUP_ID + index for index, name in enumerate(self.cluster.nodes)}
        for name in self.cluster.list_nodes(*SERVICE_ROLES) if "partition" in options.faults else ():
            self.cluster.require_command("cluster", "stop-node", name)
            self.start_node(name)
        if options.local_gateway:
            self.start_local_gateway()
        self.databases = [Database(self, f"shop{index}") for index in range(options.databases)]

    def start_local_gateway(self):
        token, token_path = (
            self.cluster.require_command("token", "create", "web", "--scope", "gateway"),
            self.cluster.directory / "web.token",
        )
        token_path.write_text(token.get("token") or token["secret"])
        gateways = [f"127.0.0.1:{self.cluster.nodes[name]['data_port']}" for name in self.cluster.list_nodes("gateway")]
        command = [os.environ["BRANCHLINE_BINARY"], "serve", "local-gateway", "--gateways", ",".join(gateways)]
        command += ["--port", str(LOCAL_GATEWAY_PORT), "--token-file", token_path]
        if (ca_path := self.cluster.directory / "tls/ca.crt").exists():
            command += ["--ca-file", ca_path]
        with (self.cluster.directory / "logs/local-gateway.log").open("a") as log_file:
            self.context.callback(subprocess.Popen(command, stderr=log_file, stdout=log_file).kill)

    def run_command(self, label, *arguments, timeout_seconds=100):
        event = {"name": label, "is_fault": False, "start": time.time(), "end": INFINITY}
        self.events.append(event)
        result = self.cluster.run_command(*arguments, timeout_seconds=timeout_seconds)
        swap = (result.value.get("swap") if isinstance(result.value, dict) else None) or {}
        notes = {key: value for key, value in swap.items() if value and re.search("reason|ended_conn", key)}
        event.update(end=time.time(), exit_code=result.exit_code, result=str(result), notes=notes)
        text = " ".join(map(str, arguments))
        print(format_time(event["start"])[11:23], text, result, format_text(notes or ""), flush=True)
        return result

    def start_node(self, name):
        """A group ID for each node lets nftables match the node's sockets."""
        command = [os.environ["BRANCHLINE_BINARY"], "cluster", "start-node", name]
        group = self.group_ids[name] if "partition" in self.options.faults else None
        options = {"env": self.cluster.environment, "group": group, "capture_output": True, "timeout": 150}
        if (result := subprocess.run(command, check=False, **options)).returncode:
            print(f"start-node {name}: {result.stderr}", flush=True)

    def partition_nodes(self, name, peers, seconds):
        nodes, rules = self.cluster.nodes, []
        for sources, targets in self.generator.choice(
            [[([name], peers), (peers, [name])]] * 2 + [[([name], peers)], [(peers, [name])]]
        ):
            ports = [
                str(nodes[target][key])
                for target in targets
                for key in ("control_port", "data_port")
                if nodes[target].get(key)
            ]
            groups = ",".join(str(self.group_ids[source]) for source in sources)
            rules.append(f"meta skgid {{{groups}}} tcp dport {{{','.join(ports)}}} drop")
        chain = "chain output { type filter hook output priority 0; " + "; ".join(rules) + "; }"
        subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{\n{chain}\n}}\n", text=True, check=True)
        time.sleep(seconds)
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)

    def find_leader(self):
        """Return the controller whose reconciliation metrics change."""

        def read_metrics(name):
            with contextlib.suppress(OSError):
                text = urlopen(f"http://127.0.0.1:{self.cluster.nodes[name]['control_port']}/metrics", timeout=1).read()
                return re.findall(rb"(?m)^\w*reconcil\w*_count .*", text)

        previous = {name: read_metrics(name) for name in self.cluster.list_nodes("controller")}
        time.sleep(0.4)
        return next((name for name in previous if read_metrics(name) != previous[name]), "controller-1")

    def inject_fault(self):
        cluster, choose = self.cluster, self.generator.choice
        fault, seconds, database = (
            choose(self.options.faults),
            float(choose(self.options.fault_seconds)),
            choose(self.databases),
        )
        write_branch = database.get_write_branch()
        servers = [server for server in cluster.require_command("server", "list", database.name) if server["pid"]]
        primaries = [server for server in servers if server["branch"] == write_branch and server["role"] == "primary"]
        server = choose(primaries * 2 + [server for server in servers if server["role"] != "primary"] or servers)
        role = choose(self.options.fault_roles)
        if (
            fault == "erase"
            and role not in ("log-server", "page-server")
            or fault == "partition"
            and role in ("etcd", "object-store")
        ):
            role = "host"
        name = {"host": lambda: server["node"], "leader": self.find_leader}.get(
            role, lambda: choose(cluster.list_nodes(role))
        )()
        processes, log_names = cluster.list_processes(name), cluster.list_nodes("log-server")
        label = f"{fault} {name if fault not in ('crash', 'freeze', 'tail') else ''} {server['role']}@{server['node']} {seconds}"
        event = {"name": label, "is_fault": True, "start": time.time(), "end": INFINITY}
        self.events.append(event)
        print(format_time(event["start"])[11:23], "FAULT", label, flush=True)
        try:
            if fault in ("kill", "erase"):
                data_directory = cluster.get_data_directory(name)
                kill_processes(processes)
                if fault == "erase":
                    shutil.rmtree(data_directory, ignore_errors=True)
                time.sleep(seconds)
                self.start_node(name)
                if fault == "erase" and role == "log-server":
                    time.sleep(10)
            elif fault in ("pause", "freeze", "crash"):
                victims = choose([processes, processes[:1]])
                if fault != "pause":
                    postmasters = [
                        process for process in cluster.list_processes(server["node"]) if process.pid == server["pid"]
                    ]
                    children = postmasters[0].children() if postmasters else []
                    victims = choose(
                        [postmasters, postmasters + children, self.generator.sample(children, min(1, len(children)))]
                    )
                send_signal(victims, signal.SIGKILL if fault == "crash" else signal.SIGSTOP)
                time.sleep(seconds if fault != "crash" else 0)
                send_signal(victims, signal.SIGCONT)
            elif fault == "tail":
                host = (primaries or servers)[0]["node"]
                log_processes, host_processes = cluster.list_processes(*log_names), cluster.list_processes(host)
                send_signal(log_processes, signal.SIGSTOP)
                time.sleep(choose([0.05, 0.5, 1]))
                kill_processes(host_processes + log_processes)
                for future in [start_thread(self.start_node, victim) for victim in [host, *log_names]]:
                    future.result()
            elif fault == "kill_group":
                roles = choose(
                    [["etcd", "controller"], ["page-server"], ["compute-agent"], ["gateway"], list(SERVICE_ROLES)]
                )
                names = cluster.list_nodes(*roles)
                event["name"] += f" {roles}"
                kill_processes(cluster.list_processes(*names))
                time.sleep(seconds)
                for future in [start_thread(self.start_node, victim) for victim in names]:
                    future.result()
            elif fault == "drain":
                name = choose(
                    cluster.list_nodes("compute-agent", "compute-agent", "log-server", "page-server", "gateway")
                )
                self.run_command("drain", "node", "drain", name, timeout_seconds=25)
                self.run_command("undrain", "node", "undrain", name)
            else:
                roles = choose(
                    [
                        ["log-server"],
                        ["etcd", "controller"],
                        [*SERVICE_ROLES, "etcd"],
                        ["compute-agent"],
                        ["page-server"],
                    ]
                )
                self.partition_nodes(name, [peer for peer in cluster.list_nodes(*roles) if peer != name], seconds + 2)
        finally:
            event["end"] = end_time = time.time()
        event["has_resumed"] = wait_until(lambda: all(entry.progress.value > end_time for entry in self.databases), 60)
        if time.time() - end_time > 5:
            print(f"commits resumed={event['has_resumed']} after {time.time() - end_time:.1f} s", flush=True)

    def repeat_action(self, action, interval_seconds):
        while not self.stop_event.wait(self.generator.uniform(0.2, 1.8) * interval_seconds):
            try:
                action()
            except (psycopg.Error, SetupError, psutil.Error) as error:
                print(
                    format_time(time.time())[11:23],
                    action.__name__,
                    "raised",
                    format_text(repr(error), 250),
                    flush=True,
                )
            except Exception:  # noqa: BLE001 - the run continues.
                traceback.print_exc()

    def record_histories(self):
        for database in self.databases:
            database.start_clients()
        intervals = {name: float(seconds) for name, seconds in (entry.split("=") for entry in self.options.operators)}
        actions = [
            (getattr(entry, f"operate_{name}"), seconds)
            for entry in self.databases
            for name, seconds in intervals.items()
        ]
        actions += [(self.inject_fault, self.options.fault_interval_seconds)] if self.options.faults else []
        futures = [start_thread(self.repeat_action, *entry) for entry in actions]
        time.sleep(self.options.seconds)
        self.stop_event.set()
        wait_until(lambda: all(future.done() for future in futures), 120)
        time.sleep(3)
        for database in self.databases:
            database.stop_event.set()
        return [database.finish_record() for database in self.databases]

    def search_logs(self):
        paths = (self.cluster.directory / "logs").iterdir()
        lines = (line for path in paths for line in path.read_text(errors="replace").splitlines())
        return [line[:400] for line in lines if LOG_PATTERN.search(line)]


class Checker:
    """Counts each check of one database's record, and keeps the evidence of each violation."""

    def __init__(self, record):
        self.record, self.counts, self.violations = record, collections.Counter(), collections.defaultdict(list)
        self.operations = record["operations"]
        self.writes = {entry["id"]: entry for entry in self.operations if "id" in entry}
        self.snapshots = {name: value for name, value in record["snapshots"].items() if "branch" in value}
        self.names = {value["branch"]: name for name, value in self.snapshots.items()}
        self.id_sets, self.client_indexes = {}, {}
        self.origins = {write_id: name for name, value in self.snapshots.items() for write_id in value["own_ids"]}
        for entry in self.operations:
            if "committed_id" in entry:  # The cleanup client can send COMMIT PREPARED first.
                write = self.writes[entry["committed_id"]]
                write["commit_sent"] = min(write.get("commit_sent", INFINITY), entry["start"])

    def check_condition(self, promise, is_correct, *evidence):
        self.counts[promise] += 1
        if not is_correct:
            self.violations[promise].append(evidence)

    def get_ids(self, name):
        if name not in self.id_sets:
            self.id_sets[name] = {*self.snapshots[name]["inherited_ids"], *self.snapshots[name]["own_ids"]}
        return self.id_sets[name]

    def get_visibility_time(self, write_id, name):
        """Return the time from which a read on the branch must see the transaction."""
        write = self.writes[write_id]
        return 0 if self.origins.get(write_id) != name else write["end"] if write["outcome"] == "ok" else INFINITY

    def get_client_index(self, name):
        """Return each client's sorted IDs on the branch, and the suffix minimums of their visibility times."""
        if name not in self.client_indexes:
            self.client_indexes[name] = index = {}
            for client_id, group in itertools.groupby(sorted(self.get_ids(name)), lambda value: value // ID_FACTOR):
                ids = list(group)
                times = itertools.accumulate((self.get_visibility_time(value, name) for value in reversed(ids)), min)
                index[client_id] = (ids, [*times][::-1] + [INFINITY])
        return self.client_indexes[name]

    def has_event(self, start_time, end_time, predicate):
        return any(
            event["start"] <= end_time and event["end"] >= start_time and predicate(event)
            for event in self.record["events"]
        )

    def check_writes(self):
        for write_id, write in self.writes.items():
            name, origin = self.names.get(write.get("branch")), self.origins.get(write_id)
            if write["kind"] == "refused_write":
                self.check_condition(
                    "RT4 read-only endpoint saves nothing", write["outcome"] != "ok" and not origin, write
                )
            elif write["outcome"] == "ok" and "branch" not in write:
                self.check_condition("DUR1 acknowledged commit is saved", origin, write)
            elif write["outcome"] == "ok" and name:
                self.check_condition("DUR1 acknowledged commit is saved", origin == name, origin, name, write)
            elif "prepare_end" in write and name:
                is_saved = origin == name or write_id in self.snapshots[name]["prepared_ids"]
                self.check_condition("DUR11 prepared transaction survives", is_saved, write)
            elif "commit_sent" not in write and "prepare_sent" not in write:
                self.check_condition("DUR3 nothing is saved without COMMIT", not origin, write)
            elif (
                write.get("sqlstate") not in (None, "08007", "08006", "57014" if write["kind"] == "procedure" else None)
                or write["outcome"] == "rolled_back"
            ):
                self.check_condition("WR3 nothing is saved after a definite error", not origin, origin, write)
            if write.get("revealed_id") and name:
                self.check_condition("DUR2 revealed commit is saved", write["revealed_id"] in self.get_ids(name), write)
        id_counts, number_owners = collections.Counter(), {}
        for name, snapshot in self.snapshots.items():
            id_counts.update(snapshot["own_ids"])
            for write_id, number in zip(snapshot["own_ids"], snapshot["own_numbers"]):
                owner = number_owners.setdefault(number, write_id)
                self.check_condition(
                    "RT12 sequence value is unique",
                    owner == write_id,
                    number,
                    self.writes[owner],
                    self.writes[write_id],
                )
            for key, count in snapshot["mismatches"].items():
                self.check_condition(f"PG2 invariant {key}", count == 0, name, count)
        for write_id, count in id_counts.items():
            self.check_condition("WR4 request runs at most once", count == 1, self.writes[write_id])
        for name, snapshot in self.record["snapshots"].items():
            self.check_condition("BR6 branch is readable", "branch" in snapshot, name, snapshot["errors"])

    def check_vector(self, name, text, start_time, end_time, promise, evidence):
        vector = {
            int(last_id) // ID_FACTOR: (int(last_id), int(count))
            for last_id, count in (pair.split(":") for pair in (text or "").split())
        }
        index, stale_ids, wrong_ids = self.get_client_index(name), [], []
        for client_id in index.keys() | vector.keys():
            (ids, times), (last_id, count) = index.get(client_id, ([], [INFINITY])), vector.get(client_id, (0, 0))
            rank = bisect.bisect_right(ids, last_id)
            if times[rank] < start_time:
                stale_ids.append((ids[rank], start_time - times[rank]))
            if last_id and (
                not rank
                or ids[rank - 1] != last_id
                or count != rank
                or self.writes[last_id].get("commit_sent", INFINITY) > end_time
            ):
                wrong_ids.append((last_id, count, rank))
        self.check_condition(promise, not stale_ids, name, stale_ids[:3], evidence)
        self.check_condition("DUR2 read shows only saved commits", not wrong_ids, name, wrong_ids[:3], evidence)

    def check_reads(self):
        ddl_client_id = next((key // ID_FACTOR for key, write in self.writes.items() if write["kind"] == "ddl"), None)
        for entry in self.operations:
            if entry["outcome"] != "ok":
                continue
            summary = (
                {key: value for key, value in entry.items() if key not in ("vector", "first_read")}
                if "port" in entry
                else entry
            )
            if "count" in entry:
                self.check_condition(
                    "PG1 scan returns the invariant count", entry["count"] == entry["expected_count"], entry
                )
            if "login" in entry and entry["login"] in ("accepted", "refused"):
                self.check_condition(
                    "RT9 login uses the current password", (entry["login"] == "accepted") == entry["is_current"], entry
                )
            if "vector" not in entry or not (name := self.names.get(entry["branch"])):
                continue
            start_time = entry["snapshot_start"] or entry["start"]
            promise = (
                "REP1 fresh read on reports" if entry["route"] == "reports" else f"FR1 fresh read on {entry['route']}"
            )
            self.check_vector(name, entry["vector"], start_time, entry["end"], promise, summary)
            self.check_condition("DUR3 snapshot has whole transactions", entry["difference"] == 0, summary)
            self.check_condition("SES1 setting is kept", entry["token"] == entry["expected_token"], summary)
            ids, times = self.get_client_index(name).get(ddl_client_id, ([], [INFINITY]))
            # Stock PostgreSQL reads invalidation messages only at a transaction's start and for a new lock.
            is_fresh = times[bisect.bisect_right(ids, entry["ddl_version"])] >= entry["transaction_start"]
            self.check_condition("FR3 catalogs are fresh", is_fresh, summary)
            if "first_read" in entry:
                self.check_condition(
                    "FR5 snapshot is kept", entry["first_read"] == (entry["branch"], entry["vector"]), entry
                )
            if "first_branch" in entry:
                self.check_condition(
                    "SW5 transaction stays on its branch", entry["first_branch"] == entry["branch"], summary
                )
        for entry in self.record.get("copies", []):
            marker = entry["marker"]
            if name := self.names.get(marker["branch"]):
                self.check_vector(
                    name, entry["vector"], marker["start"], marker["end"], "TR2 copy is as of its target", marker
                )
                self.check_condition("TR2 copy is as of its target", f"{marker['id']}:" not in entry["vector"], marker)
        for reset in self.record.get("resets", []):
            self.check_vector(
                "main", reset["vector"], reset["start"], reset["end"], "TB2 reset has the latest commit", reset["start"]
            )

    def list_candidates(self, endpoint, start_time, end_time):
        """Return the branches to which the endpoint can have pointed between start_time and end_time."""
        candidates = {"main"}
        for route in self.record["routes"]:
            if (
                route["endpoint"] != endpoint
                or route["start"] > end_time
                or route["exit_code"] == 3
                and endpoint == "writes"
            ):
                continue
            is_complete = route["exit_code"] == 0 and route["end"] < start_time
            candidates = {route["name"]} if is_complete else candidates | {route["name"]}
        return candidates

    def check_routes(self):
        moves = [route for route in self.record["routes"] if route["endpoint"] == "writes"]
        commits = sorted(
            (write["end"], self.names.get(write["branch"]))
            for write in self.writes.values()
            if write["outcome"] == "ok" and write["route"] == "writes" and "branch" in write
        )
        for move in moves:
            left_behind = move.get("left_behind") or {}
            if (
                left_behind.get("commit_count") is not None
                and {left_behind["branch"], move["name"]} <= self.snapshots.keys()
            ):
                source_ids = self.get_ids(left_behind["branch"]) - self.get_ids(move["name"])
                minimum = sum(
                    self.writes[value]["outcome"] == "ok" and self.writes[value]["end"] < move["end"]
                    for value in source_ids
                )
                self.check_condition(
                    "HIS7 commits left behind are counted", left_behind["commit_count"] >= minimum, minimum, move
                )
        for entry in self.operations:
            name, route = self.names.get(entry.get("branch")), entry["route"]
            if entry["outcome"] != "ok" or not name or route in ("main", "direct") and "id" not in entry:
                continue
            start_time = entry.get("transaction_start", entry.get("commit_sent", entry["start"]))
            candidates = self.list_candidates("reads" if route == "reads" else "writes", start_time, entry["end"])
            promise = "RT2 commit is on the branch of writes" if "id" in entry else f"RT1 route of {route}"
            self.check_condition(promise, name in candidates, name, candidates, entry)
            if len(candidates) > 1 and route != "reads":
                index = bisect.bisect_left(commits, (start_time,))
                overlapping = [move for move in moves if move["start"] <= entry["end"] and move["end"] >= start_time]
                if index and len(overlapping) == 1 and commits[index - 1][1] == overlapping[0]["name"]:
                    self.check_condition(
                        "REP3 previous branch is left before the first write",
                        name == overlapping[0]["name"],
                        name,
                        overlapping,
                        entry,
                    )

    def check_branches(self):
        siblings = collections.defaultdict(list)
        for name, branch in self.record["branches"].items():
            parent = branch["parent"]
            if name not in self.snapshots or parent not in self.snapshots:
                continue
            if "marker_branch" in branch and self.names.get(branch["marker_branch"]) != parent:
                continue
            ids, parent_ids = set(self.snapshots[name]["inherited_ids"]), self.get_ids(parent)
            missing = [
                value for value in parent_ids - ids if self.get_visibility_time(value, parent) < branch["lower_time"]
            ]
            extra = [
                value
                for value in ids
                if value not in parent_ids or self.writes[value].get("commit_sent", INFINITY) > branch["upper_time"]
            ]
            self.check_condition(
                "BR1 branch has earlier commits",
                not missing,
                name,
                branch,
                len(missing),
                [self.writes[value] for value in missing[:2]],
            )
            self.check_condition(
                "BR1 branch lacks later commits",
                not extra,
                name,
                branch,
                len(extra),
                [self.writes[value] for value in extra[:2]],
            )
            if "included_id" in branch or "excluded_id" in branch:
                is_exact = branch["included_id"] in ids if "included_id" in branch else branch["excluded_id"] not in ids
                self.check_condition("BR3 target is exact", is_exact, name, branch)
            if "target_time" in branch:
                candidates = self.list_candidates("writes", branch["target_time"], branch["target_time"])
                self.check_condition(
                    "BR11 time selects the branch of writes", parent in candidates, name, branch, candidates
                )
            if name.startswith("fork"):
                self.check_condition("BR4 branch has no own commit", not self.snapshots[name]["own_ids"], name)
                for write_id in self.snapshots[name]["prepared_ids"]:
                    self.check_condition("BR10 prepared transaction is invisible", write_id not in ids, name, write_id)
            high, low = branch["parent_lsn"].split("/")
            siblings[parent].append(((int(high, 16), int(low, 16)), name))
        for entries in siblings.values():
            for (_, earlier), (_, later) in itertools.pairwise(sorted(entries)):
                is_subset = set(self.snapshots[earlier]["inherited_ids"]) <= set(self.snapshots[later]["inherited_ids"])
                self.check_condition("BR2 later branch is a superset", is_subset, earlier, later)

    def check_sessions(self):
        def is_disruptive(event):
            is_move = event["name"].split()[0] in ("set_writes", "restore_writes", "force")
            return event["is_fault"] or is_move or bool(event.get("notes", {}).get("restart_reason"))

        notifications = [write for write in self.writes.values() if write["kind"] == "notify"]
        counters, has_interrupts = {}, any(entry["kind"] == "interrupt" for entry in self.operations)
        for entry in self.operations:
            if received := entry.get("received_ids"):
                expected = {
                    write["id"]
                    for write in notifications
                    if write["outcome"] == "ok"
                    and write["start"] > entry["listen_time"]
                    and write["id"] <= received[-1]
                }
                self.counts["SES5 no notification is lost"] += len(received) - 1
                self.check_condition(
                    "SES5 no notification is lost",
                    expected <= set(received),
                    sorted(expected - set(received))[:5],
                    entry["start"],
                    entry["end"],
                )
                self.check_condition(
                    "SES5 notifications are unique and saved",
                    len(set(received)) == len(received) and all(value in self.origins for value in received),
                    entry["start"],
                )
            if "counter" in entry and entry["outcome"] == "ok":
                previous = counters.get(entry["branch"])
                if previous and (
                    entry["counter"] > previous["counter"]
                    or not self.has_event(
                        previous["start"] - 15,
                        entry["end"],
                        lambda event: event["is_fault"] or event.get("notes", {}).get("restart_reason"),
                    )
                ):
                    self.check_condition(
                        "DUR12 unlogged rows survive", entry["counter"] > previous["counter"], previous, entry
                    )
                counters[entry["branch"]] = entry
            if (
                entry["outcome"] == "error"
                and entry["is_closed"]
                and entry["route"] in ("writes", "main")
                and not has_interrupts
            ):
                start_time = entry["end"] if entry["kind"] == "listen" else entry["start"]
                self.check_condition(
                    "SW1 connection ends only after a fault",
                    self.has_event(start_time - 15, entry["end"], is_disruptive),
                    {**entry, "received_ids": None},
                )
            if entry["outcome"] == "error" and STOCK_RACE_MESSAGE not in entry["message"]:
                self.check_condition(
                    "DUR7 no internal error",
                    not (entry["sqlstate"] or "").startswith(("XX", "58", "23", "26", "42P", "3"))
                    or entry["kind"] == "consume",
                    {**entry, "received_ids": None},
                )
            if entry["kind"] != "listen" and entry["end"] - entry["start"] > 20:
                self.check_condition("FR4 request ends", entry["end"] - entry["start"] < 90, entry)
        commit_times = sorted(write["end"] for write in self.writes.values() if write["outcome"] == "ok")
        for event in self.record["events"]:
            match = re.match(
                r"(?:kill|pause|erase|partition) (log-server|page-server|controller|etcd|object-store)", event["name"]
            )
            # A move of `writes` holds new transactions, and needs the failed node.
            is_held = self.has_event(event["start"], event["end"], lambda other: "_writes" in other["name"])
            if event["is_fault"] and match and not is_held and event["end"] - event["start"] > 2.5:
                has_commit = bisect.bisect(commit_times, event["start"] + 1) < bisect.bisect(commit_times, event["end"])
                self.check_condition(f"DUR6 commits continue without one {match[1]}", has_commit, event)
            if "has_resumed" in event:
                self.check_condition("DUR5 commits resume", event["has_resumed"], event)
        for promise, is_correct, result_time, evidence in self.record["results"]:
            self.check_condition(promise, is_correct, format_time(result_time), *evidence)

    def check_session_state(self):
        sequence_values, last_change = set(), None
        for entry in self.operations:
            if entry["outcome"] != "ok":
                last_change = None if "new_setting" in entry else last_change
                continue
            if "role" in entry:
                self.check_condition(
                    "SES2 role and SQL prepared statement are kept", entry["role"] == "operator", entry
                )
            if "current_value" in entry:
                self.check_condition("SES6 currval is kept", entry["current_value"] == entry["expected_value"], entry)
            if "next_value" in entry:
                self.check_condition("RT12 sequence value is unique", entry["next_value"] not in sequence_values, entry)
                sequence_values.add(entry["next_value"])
            if "position" in entry:
                self.check_condition("SES7 held cursor is kept", entry["position"] == entry["expected_position"], entry)
            if "new_setting" in entry:
                last_change = entry
            if (
                "setting" in entry
                and last_change
                and len(self.list_candidates("writes", last_change["start"], entry["end"])) == 1
            ):
                self.check_condition(
                    "DUR11 ALTER SYSTEM survives", entry["setting"] == last_change["new_setting"], entry, last_change
                )
        changes = [entry for entry in self.operations if "new_setting" in entry and entry["outcome"] == "ok"]
        for name, branch in self.record["branches"].items():
            if name.startswith("fork") and "setting" in self.snapshots.get(name, {}):
                earlier = [entry for entry in changes if entry["end"] < branch["lower_time"]][-1:]
                if earlier and self.list_candidates("writes", earlier[0]["start"], earlier[0]["end"]) == {
                    branch["parent"]
                }:
                    self.check_condition(
                        "BR8 branch has ALTER SYSTEM",
                        self.snapshots[name]["setting"] >= earlier[0]["new_setting"],
                        name,
                        branch,
                        earlier,
                    )

    def check_consumer(self):
        ids = dict.fromkeys(value for entry in self.operations for value in entry.get("consumed_ids", ()))
        saved_ids, last_values = set(self.snapshots["main"]["own_ids"]), {}
        for write_id in ids:
            write = self.writes[write_id]
            self.check_condition("DUR13 consumer gets only saved changes", write_id in saved_ids, write)
            if write["kind"] == "hot_write" and write.get("hot_key") is not None and "hot_value" in write:
                self.check_condition(
                    "DUR13 consumer gets changes in order",
                    write["hot_value"] > last_values.get(write["hot_key"], 0),
                    write,
                )
                last_values[write["hot_key"]] = write["hot_value"]
        last_time = max((self.writes[write_id]["start"] for write_id in ids), default=0)
        for write_id in saved_ids:
            if self.get_visibility_time(write_id, "main") < last_time:
                self.check_condition("DUR13 consumer misses no change", write_id in ids, self.writes[write_id])

    def find_violations(self):
        for check in self.check_writes, self.check_reads, self.check_routes, self.check_branches:
            check()
        for check in self.check_sessions, self.check_session_state, self.check_consumer:
            check()
        return self.violations


def detect_mutations(record):
    """Apply one mutation at a time to a copy, and return the checks that newly fail for each."""
    operations, snapshot = record["operations"], record["snapshots"]["main"]
    baseline = Checker(record).find_violations()

    def replace_operation(predicate, **fields):
        index = max((entry["start"], index) for index, entry in enumerate(operations) if predicate(entry))[1]
        return record | {"operations": [*operations[:index], operations[index] | fields, *operations[index + 1 :]]}

    def replace_snapshot(name, **fields):
        return record | {"snapshots": record["snapshots"] | {name: record["snapshots"][name] | fields}}

    def is_read(entry):
        return entry["outcome"] == "ok" and entry.get("vector") and entry["route"] == "reports"

    first_read = min(filter(is_read, operations), key=lambda entry: entry["start"])
    fork = next(name for name in record["branches"] if record["snapshots"][name].get("inherited_ids"))
    listener = max(operations, key=lambda entry: len(entry.get("received_ids", ())))
    numbers = copy.copy(snapshot["own_numbers"])
    numbers[1] = numbers[0]
    mutations = {
        "lost commit": lambda: replace_snapshot(
            "main", own_ids=snapshot["own_ids"][1:], own_numbers=snapshot["own_numbers"][1:]
        ),
        "repeated sequence value": lambda: replace_snapshot("main", own_numbers=numbers),
        "stale read": lambda: replace_operation(is_read, vector=first_read["vector"], ddl_version=0),
        "read on another branch": lambda: replace_operation(is_read, branch=record["snapshots"][fork]["branch"]),
        "lost setting": lambda: replace_operation(is_read, token=""),
        "saved after 40001": lambda: replace_operation(
            lambda entry: entry["kind"] == "transfer" and entry["outcome"] == "ok",
            outcome="error",
            sqlstate="40001",
            message="",
            is_closed=False,
        ),
        "old password": lambda: replace_operation(lambda entry: entry.get("is_current") is False, login="accepted"),
        "lost notification": lambda: replace_operation(
            lambda entry: entry is listener, received_ids=listener["received_ids"][::2]
        ),
        "write through reads": lambda: replace_operation(lambda entry: entry["kind"] == "refused_write", outcome="ok"),
        "branch lacks a commit": lambda: replace_snapshot(
            fork, inherited_ids=record["snapshots"][fork]["inherited_ids"][1:]
        ),
    }
    results = {name: Checker(mutate()).find_violations() for name, mutate in mutations.items()}
    return {
        name: [key for key in found if len(found[key]) > len(baseline.get(key, []))] for name, found in results.items()
    }


def print_checks(record):
    checker = Checker(record)
    violations = checker.find_violations()
    rates = collections.Counter(int(write["end"]) for write in checker.writes.values() if write["outcome"] == "ok")
    print(
        f"{record['name']}: operations={len(record['operations'])} commits={rates.total()} peak_rate={max(rates.values(), default=0)} branches={len(checker.snapshots)}"
    )
    errors = collections.Counter(
        (
            entry["sqlstate"] or "",
            entry["route"],
            re.sub(r"[0-9a-f/-]*\d[0-9a-f/-]*", "N", entry["message"].split(" CONTEXT")[0])[:170],
        )
        for entry in record["operations"]
        if entry["outcome"] == "error"
        and not (entry["sqlstate"] == "25006" and (entry["kind"] == "refused_write" or entry["route"] == "main"))
    )
    for key, count in sorted(errors.items()):
        print("  error", count, *key)
    print("COUNTS", json.dumps(checker.counts, sort_keys=True))
    for promise, evidence in violations.items():
        print("VIOLATION", promise, len(evidence), *(format_text(entry, 1100) for entry in evidence[:3]), sep="\n   ")
    return bool(violations)


def build_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {
        "seed": 1, "seconds": 100, "standbys": 0, "databases": 1, "processes": 3, "accounts": 100000, "replicas": 2,
        "reads-replicas": 0, "retention-seconds": 40, "think-factor": 1.0, "fault-interval-seconds": 5.0,
        "cache-size": "16MB", "cluster-flags": "", "output-directory": "", "check": "",
    }.items():  # fmt: skip
        parser.add_argument(f"--{name}", type=type(default), default=default)
    for name, default in {
        "faults": "kill,kill_group,pause,partition,erase,crash,freeze,tail,drain",
        "fault-roles": "host,host,host,log-server,page-server,gateway,leader,etcd,object-store",
        "operators": "fork=5,route=8,swap=8,revert=12,item_revert=8,table_restore=25,reset=25,storage=12,replicas=25",
        "route-actions": "reads,writes,restore_reads,restore_writes",
        "fault-seconds": "0.3,1.5,2.5,4,6",
        "without": "",
    }.items():
        parser.add_argument(f"--{name}", type=lambda text: list(filter(None, text.split(","))), default=default)
    for name in "mutations", "slots", "local-gateway":
        parser.add_argument(f"--{name}", action="store_true")
    return parser


def run_recorder():
    options = build_parser().parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if options.check:
        records = pickle.loads(Path(options.check).read_bytes())
    else:
        with CaseContext(f"seed-{options.seed}", True, options.output_directory or None) as context:
            run = HistoryRun(context, options)
            records = run.record_histories()
            log_lines = run.search_logs()
        print(f"log_line_count={len(log_lines)}", *log_lines[:8], sep="\n")
        if options.output_directory:
            Path(options.output_directory, f"record-{options.seed}.pickle").write_bytes(pickle.dumps(records))
    events = collections.Counter(
        f"{event['name'].split()[0]}:{event.get('exit_code', '')}" for event in records[0]["events"]
    )
    print("EVENTS", json.dumps(events, sort_keys=True))
    has_failed = [print_checks(record) for record in records]
    if options.mutations:
        print("MUTATIONS", json.dumps(detect_mutations(records[0]), indent=1))
    sys.exit("FAILED" if any(has_failed) else 0)


if __name__ == "__main__":
    run_recorder()
