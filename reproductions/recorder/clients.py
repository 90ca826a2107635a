"""Client processes that record each request and its response, as the input of checker.py.

Each write inserts one `ledger` row with a unique ID. The table has no unique key, so a repeated request is visible.
An operation has the Unix times `start`, `commit_sent` and `end`, and the `outcome` "ok", "failed" or "unknown".
"""

import itertools
import multiprocessing
import pickle
import random
import threading
import time

import psycopg

HOT_KEY_COUNT = 3
SMALL_ACCOUNT_COUNT = 50
IDS_PER_CLIENT = 10**8
BRANCH = "current_setting('branchline.branch_id')"
XID = "pg_current_xact_id()::text::bigint"
ROLLBACK_SQLSTATES = ("40001", "25006", "40P01", "57014", "23503", "55P03")
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL, padding char(300)) WITH (fillfactor = 90);
INSERT INTO accounts SELECT id, 0, md5(id::text) FROM generate_series(0, {{account_count}} - 1) id;
CREATE TABLE small_accounts (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE INDEX ON small_accounts (balance);
INSERT INTO small_accounts SELECT id, 0 FROM generate_series(0, {SMALL_ACCOUNT_COUNT} - 1) id;
CREATE TABLE hot (key int PRIMARY KEY, value bigint NOT NULL, last_id bigint NOT NULL);
INSERT INTO hot SELECT key, 0, 0 FROM generate_series(0, {HOT_KEY_COUNT + 7}) key;
CREATE SEQUENCE numbers;
CREATE TABLE ledger (
    id bigint NOT NULL, origin text NOT NULL DEFAULT {BRANCH}, number bigint NOT NULL DEFAULT nextval('numbers'),
    hot_key int, hot_value bigint, debit int REFERENCES accounts, credit int REFERENCES accounts DEFERRABLE
    INITIALLY DEFERRED, amount int, small_debit int REFERENCES small_accounts, small_credit int);
CREATE INDEX ON ledger (id);
CREATE TABLE serial_rows (group_id int, position int, id bigint);
CREATE INDEX ON serial_rows (group_id, position);
CREATE TABLE discarded (id bigint);
CREATE TABLE background (id int PRIMARY KEY, value bigint, padding char(100));
INSERT INTO background SELECT id, 0, '' FROM generate_series(1, 50000) id;
CREATE TABLE batches (id bigint, value int, padding char(200));
CREATE INDEX ON batches (id, value);
CREATE TABLE batch_total AS SELECT 0::bigint AS total;
CREATE EXTENSION pg_visibility;
CREATE EXTENSION amcheck"""
BATCH_DIFFERENCE = "SELECT (SELECT coalesce(sum(value), 0) FROM batches WHERE id >= 0) - total FROM batch_total"
INCREMENT = f"""
WITH updated AS (UPDATE hot SET value = value + 1, last_id = %(id)s WHERE key = %(key)s
                 RETURNING new.value, old.last_id AS previous_id),
inserted AS (INSERT INTO ledger (id, hot_key, hot_value) SELECT %(id)s, %(key)s, value FROM updated RETURNING number)
SELECT {BRANCH}, {XID}, number, value, previous_id FROM updated, inserted"""
READ_HOT = f"SELECT {BRANCH}, array_agg(value ORDER BY key), array_agg(last_id ORDER BY key) FROM hot"


class Client:
    def __init__(self, number, kind, uri, endpoint, think_seconds, account_count):
        self.number, self.kind, self.uri, self.endpoint = number, kind, uri, endpoint
        self.think_seconds, self.account_count = think_seconds, account_count
        self.generator, self.operations, self.connection = random.Random(number), [], None
        self.session_value, self.last_number = None, None

    def execute(self, *arguments, **options):
        return self.connection.execute(*arguments, **options)

    def require_value(self, operation, name, actual, expected):
        if actual != expected:
            operation.setdefault("anomalies", []).append(f"{name}: actual={actual!r} expected={expected!r}")

    def commit_transaction(self, operation, statement="COMMIT"):
        operation.update(commit_sent=time.time(), outcome="unknown")
        self.require_value(operation, "command tag", self.execute(statement).statusmessage, "COMMIT")

    def store_increment(self, operation, key, row):
        operation["branch"], operation["xid"], operation["number"], value, previous_id = row
        operation["increment"] = key, value
        operation["observations"] = [(key, value - 1, previous_id)]

    def read_hot_rows(self, operation, is_fresh=True):
        start_time = time.time()
        operation["branch"], values, last_ids = self.execute(READ_HOT).fetchone()
        operation.setdefault("admitted", time.time())
        operation.setdefault("reads", []).append((start_time if is_fresh else 0, time.time(), values, last_ids))
        return values

    def select_account(self):
        return int(self.account_count * self.generator.random() ** 4) * 7919 % self.account_count

    def run_hot_autocommit(self, operation):
        key = self.generator.randrange(HOT_KEY_COUNT)
        operation.update(is_write=True, commit_sent=time.time(), outcome="unknown")
        self.store_increment(operation, key, self.execute(INCREMENT, {"id": operation["id"], "key": key}).fetchone())

    def run_hot_pipeline(self, operation):
        key = self.generator.randrange(HOT_KEY_COUNT)
        operation.update(is_write=True, commit_sent=time.time(), outcome="unknown")
        connection, parameters = self.connection.pgconn, [b"%d" % operation["id"], b"%d" % key]
        statement = INCREMENT.replace("%(id)s", "$1::bigint").replace("%(key)s", "$2::int").encode()
        connection.enter_pipeline_mode()
        for text, values in (b"BEGIN", None), (statement, parameters), (b"COMMIT", None):
            connection.send_query_params(text, values)
            connection.pipeline_sync()
        sync_count, errors, tag = 0, [], None
        while sync_count < 3:
            results = self.connection.wait(psycopg.generators.fetch_many(connection))
            for result in results:
                if result.status == psycopg.pq.ExecStatus.PIPELINE_SYNC:
                    sync_count += 1
                elif result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
                    errors.append(psycopg.errors.error_from_result(result))
                    if errors[-1].sqlstate not in ROLLBACK_SQLSTATES:
                        raise errors[-1]
                elif result.status == psycopg.pq.ExecStatus.TUPLES_OK:
                    row = [result.get_value(0, index).decode() for index in range(5)]
                    self.store_increment(operation, key, (row[0], *map(int, row[1:])))
                else:
                    tag = result.command_status
        connection.exit_pipeline_mode()
        if errors:
            raise errors[0]
        self.require_value(operation, "command tag", tag, b"COMMIT")

    def run_hot_rollback(self, operation):
        key = self.generator.randrange(HOT_KEY_COUNT)
        operation.update(is_write=True, is_rolled_back=True)
        self.execute("BEGIN")
        self.store_increment(operation, key, self.execute(INCREMENT, {"id": operation["id"], "key": key}).fetchone())
        self.execute("ROLLBACK")

    def write_transfer(self, operation):
        """Read first, so that a swap can move the transaction before it writes."""
        operation["is_write"] = True
        debit, credit = sorted((self.select_account(), self.select_account()))
        amount = self.generator.randrange(1, 1000)
        self.execute("BEGIN")
        operation["admitted"] = time.time()
        if self.generator.random() < 0.3:
            self.read_hot_rows(operation)
            self.execute("SAVEPOINT before_write")
        self.execute("UPDATE accounts SET balance = balance - %s WHERE id = %s", (amount, debit))
        if self.generator.random() < 0.4:
            self.execute("SAVEPOINT discarded")
            self.execute("UPDATE accounts SET balance = balance + 7 WHERE id = %s", (credit,))
            self.execute("INSERT INTO discarded VALUES (%s)", (operation["id"],))
            self.execute("ROLLBACK TO discarded")
        self.execute("UPDATE accounts SET balance = balance + %s WHERE id = %s", (amount, credit))
        operation["branch"], operation["xid"], operation["number"] = self.execute(
            f"INSERT INTO ledger (id, debit, credit, amount) VALUES (%s, %s, %s, %s) RETURNING origin, {XID}, number",
            (operation["id"], debit, credit, amount),
        ).fetchone()

    def run_transfer(self, operation):
        self.write_transfer(operation)
        self.commit_transaction(operation)

    def run_small_transfer(self, operation):
        """The foreign key's share locks on updated rows create multixacts."""
        debit, credit = sorted(self.generator.sample(range(SMALL_ACCOUNT_COUNT), 2))
        operation.update(is_write=True, commit_sent=time.time(), outcome="unknown")
        cursor = self.execute(
            f"UPDATE small_accounts SET balance = balance - 5 WHERE id = {debit};"
            f"UPDATE small_accounts SET balance = balance + 5 WHERE id = {credit};"
            "INSERT INTO ledger (id, small_debit, small_credit, amount) "
            f"VALUES ({operation['id']}, {debit}, {credit}, 5);"
            f"SELECT count(*) FROM (SELECT FROM small_accounts WHERE id % 10 = {debit % 10} FOR KEY SHARE) locked;"
            f"SELECT {BRANCH}, {XID}, currval('numbers')",
            prepare=False,
        )
        while cursor.nextset():
            pass
        operation["branch"], operation["xid"], operation["number"] = cursor.fetchone()

    def run_two_phase(self, operation):
        self.resolve_prepared_transactions()
        self.write_transfer(operation)
        name = f"{self.number}-{operation['id']}"
        operation["is_two_phase"] = True
        self.execute(f"PREPARE TRANSACTION '{name}'")
        operation["prepared"] = time.time()
        time.sleep(self.generator.random() * 0.02)
        if self.generator.random() < 0.2:
            operation["is_rolled_back"] = True
            self.execute(f"ROLLBACK PREPARED '{name}'")
            return
        operation.update(commit_sent=time.time(), outcome="unknown")
        self.execute(f"COMMIT PREPARED '{name}'")

    def resolve_prepared_transactions(self):
        """Commit a transaction whose COMMIT PREPARED was sent on this branch, and roll back each other one."""
        names = f"SELECT gid, {BRANCH} FROM pg_prepared_xacts WHERE gid LIKE '{self.number}-%'"
        for name, branch in self.execute(names).fetchall():
            operation = next(entry for entry in reversed(self.operations) if entry["id"] == int(name.split("-")[1]))
            if operation.get("branch") == branch and operation["outcome"] == "ok":
                self.require_value(operation, "finished transaction is prepared", name, None)
            if operation.get("branch") == branch and "commit_sent" in operation:
                self.execute(f"COMMIT PREPARED '{name}'")
                operation.update(outcome="ok", end=time.time())
            else:
                self.execute(f"ROLLBACK PREPARED '{name}'")

    def run_serializable(self, operation):
        operation["is_write"], group = True, self.generator.randrange(4)
        self.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        operation["admitted"] = time.time()
        query = "SELECT coalesce(max(position), 0) FROM serial_rows WHERE group_id = %s"
        (position,) = self.execute(query, (group,)).fetchone()
        self.execute("INSERT INTO serial_rows VALUES (%s, %s, %s)", (group, position + 1, operation["id"]))
        key = HOT_KEY_COUNT + self.number % 8
        self.store_increment(operation, key, self.execute(INCREMENT, {"id": operation["id"], "key": key}).fetchone())
        self.commit_transaction(operation)

    def run_sequence(self, operation):
        operation["is_sequence"] = True
        if self.last_number and self.generator.random() < 0.3:
            try:
                current_value = self.execute("SELECT currval('numbers')").fetchone()[0]
                self.require_value(operation, "currval", current_value, self.last_number)
            except psycopg.errors.ObjectNotInPrerequisiteState:
                operation["has_lost_currval"] = True
        self.last_number = None
        operation["branch"], operation["number"] = self.execute(f"SELECT {BRANCH}, nextval('numbers')").fetchone()
        self.last_number = operation["number"]

    def run_read(self, operation):
        self.read_hot_rows(operation)
        if self.generator.random() < 0.1:
            if self.session_value:
                actual = self.execute("SELECT current_setting('app.value'), current_setting('work_mem')").fetchone()
                self.require_value(operation, "settings", actual, self.session_value)
            value, self.session_value = self.generator.randrange(65, 1000), None
            self.execute(f"SET app.value = {value}; SET work_mem = {value}", prepare=False)
            self.session_value = str(value), f"{value}kB"

    def run_snapshot_read(self, operation):
        isolation = self.generator.choice(["REPEATABLE READ", "REPEATABLE READ", "SERIALIZABLE"])
        self.execute(f"BEGIN ISOLATION LEVEL {isolation} READ ONLY")
        values = self.read_hot_rows(operation)
        for _ in range(self.generator.randrange(1, 6)):
            time.sleep(self.generator.random() * 0.3)
            self.require_value(operation, "repeated read", self.read_hot_rows(operation, is_fresh=False), values)
            query = "SELECT sum(balance)::bigint, count(*) FROM small_accounts WHERE balance > -1e15::bigint"
            self.require_value(operation, "small sum", self.execute(query).fetchone(), (0, SMALL_ACCOUNT_COUNT))
        if self.generator.random() < 0.3:
            total = self.execute("SELECT sum(balance)::bigint, count(*) FROM accounts").fetchone()
            self.require_value(operation, "sum", total, (0, self.account_count))
        self.execute("COMMIT")

    def run_committed_read(self, operation):
        self.execute("BEGIN")
        operation["admitted"] = time.time()
        self.execute(f"SET LOCAL app.local = {operation['id']}")
        query = f"SELECT now()::text, current_setting('app.local'), {BRANCH}"
        expected = self.execute(query).fetchone()
        self.execute("SAVEPOINT first")
        for _ in range(self.generator.randrange(1, 6)):
            self.read_hot_rows(operation)
            time.sleep(self.generator.random() * 0.2)
            self.require_value(operation, "transaction state", self.execute(query).fetchone(), expected)
            if self.generator.random() < 0.3:
                self.execute("ROLLBACK TO first", prepare=False)
        self.execute("COMMIT")
        self.require_value(operation, "local setting", self.execute("SHOW app.local").fetchone(), ("",))

    def run_cursor_read(self, operation):
        self.execute("BEGIN")
        operation["admitted"] = time.time()
        self.execute("DECLARE rows CURSOR FOR SELECT id, balance FROM accounts ORDER BY id", prepare=False)
        total, row_count, batch_size = 0, 0, self.account_count // 8
        while rows := self.execute(f"MOVE 0 rows; FETCH {batch_size} rows", prepare=False).set_result(1).fetchall():
            self.require_value(operation, "cursor position", rows[0][0], row_count)
            total, row_count = total + sum(row[1] for row in rows), row_count + len(rows)
            self.read_hot_rows(operation)
            time.sleep(0.15)
        self.require_value(operation, "cursor sum", (total, row_count), (0, self.account_count))
        self.execute("COMMIT")

    def run_statement_read(self, operation):
        query = f"SELECT {BRANCH}, sum(balance)::bigint, count(*) FROM accounts, pg_sleep(0.2)"
        operation["branch"], *total = self.execute(query).fetchone()
        self.require_value(operation, "statement sum", total, [0, self.account_count])

    def run_batch_change(self, operation):
        """Each request keeps batch_total equal to the sum of batches."""
        row_count, divisor = self.generator.choice([50, 2000, 15000]), self.generator.choice([1, 1, 2, 50])
        insert = f"""WITH changed AS (INSERT INTO batches SELECT id, id % 97, '' FROM generate_series(1, {row_count}) id
            RETURNING value) UPDATE batch_total SET total = total + (SELECT sum(value) FROM changed)"""
        delete = f"""WITH changed AS (DELETE FROM batches WHERE id % {divisor} = 0 RETURNING value)
            UPDATE batch_total SET total = total - (SELECT coalesce(sum(value), 0) FROM changed)"""
        requests = [
            *[insert] * 4,
            *[delete] * 3,
            *["VACUUM batches"] * 4,
            "VACUUM FREEZE batches, batch_total, small_accounts",
            "VACUUM FULL batches",
            "REINDEX TABLE batches",
            f"TRUNCATE batches; UPDATE batch_total SET total = 0; {insert}",
            f"BEGIN; TRUNCATE batches; {insert}; ROLLBACK",
            f"BEGIN; {insert}; SAVEPOINT a; {delete}; ROLLBACK TO a; {delete}; {insert}; COMMIT",
        ]
        self.execute(self.generator.choice(requests), prepare=False)

    def run_batch_read(self, operation):
        self.execute("BEGIN")
        self.execute(f"SET LOCAL {self.generator.choice(['enable_seqscan', 'enable_indexonlyscan'])} = off")
        self.execute("SET LOCAL enable_bitmapscan = off")
        file_numbers = set()
        for _ in range(3):
            query = f"SELECT ({BATCH_DIFFERENCE}), pg_relation_filenode('batches'), pg_sleep(random() / 20)"
            difference, file_number, _ = self.execute(query, prepare=False).fetchone()
            self.require_value(operation, "batch difference", difference, 0)
            file_numbers.add(file_number)
            time.sleep(self.generator.random() / 20)
        self.require_value(operation, "files of a locked table", len(file_numbers), 1)
        self.execute("COMMIT")

    def run_operations(self, stop_event):
        operation_ids = itertools.count(self.number * IDS_PER_CLIENT + 1)
        while not stop_event.is_set():
            time.sleep(self.think_seconds)
            operation = {"kind": self.kind, "endpoint": self.endpoint, "outcome": "failed", "start": time.time()}
            operation["id"] = next(operation_ids)
            self.operations.append(operation)
            try:
                if self.connection is None:
                    operation["is_login"] = True
                    self.connection = psycopg.connect(self.uri, autocommit=True)
                    self.session_value, self.last_number, operation["is_login"] = None, None, False
                    operation["start"] = time.time()
                getattr(self, f"run_{self.kind}")(operation)
                operation.update(end=time.time(), outcome="ok")
            except psycopg.Error as error:
                operation.update(end=time.time(), error=(error.sqlstate, " ".join(str(error).split())[:260]))
                if error.sqlstate in (*ROLLBACK_SQLSTATES, "57P01") and "prepared" not in operation:
                    operation["outcome"] = "failed"
                self.recover_connection(operation)
        if self.connection:
            self.connection.close()

    def recover_connection(self, operation):
        try:
            if self.connection and self.connection.pgconn.pipeline_status:
                raise psycopg.OperationalError("the pipeline is unfinished")
            if self.connection and self.connection.pgconn.transaction_status != psycopg.pq.TransactionStatus.IDLE:
                self.execute("ROLLBACK")
        except psycopg.Error:
            operation["has_ended_connection"] = True
            self.connection.close()
            self.connection = None
        time.sleep(0.005 if self.connection else 0.1)


def run_client_process(clients, process_stop_event, progress, output_path):
    stop_event = threading.Event()
    threads = [threading.Thread(target=client.run_operations, args=(stop_event,), daemon=True) for client in clients]
    for thread in threads:
        thread.start()
    while not process_stop_event.wait(0.1):
        for client in clients:
            for operation in client.operations[-2:]:
                if operation["outcome"] == "ok" and "commit_sent" in operation:
                    progress.value = max(progress.value, operation["commit_sent"])
    stop_event.set()
    deadline = time.monotonic() + 30
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    output_path.write_bytes(pickle.dumps([dict(operation) for client in clients for operation in client.operations]))


class ClientProcesses:
    """progress.value is the latest `commit_sent` of an acknowledged commit."""

    def __init__(self, clients, process_count, output_directory):
        self.stop_event, self.progress = multiprocessing.Event(), multiprocessing.RawValue("d", 0)
        self.paths = [output_directory / f"operations-{id(self)}-{index}" for index in range(process_count)]
        self.processes = [
            multiprocessing.Process(
                target=run_client_process, args=(clients[index::process_count], self.stop_event, self.progress, path)
            )
            for index, path in enumerate(self.paths)
        ]
        for process in self.processes:
            process.start()

    def kill_processes(self):
        for process in self.processes:
            process.kill()

    def collect_operations(self):
        self.stop_event.set()
        for process in self.processes:
            process.join(60)
        return [operation for path in self.paths for operation in pickle.loads(path.read_bytes())]
