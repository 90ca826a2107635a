"""Seeded reports on replicas, beside concurrent DDL, page splits and vacuum. The oracle is a sequential scan in the same snapshot."""

import collections
import os
import random
import re
import time

import psycopg

from reproductions.endpoints.replicas import IS_REPLICA
from reproductions.harness import assert_equal, define_case, require_condition, run_statement, wait_until
from reproductions.replicas.answers import start_database
from reproductions.support.sessions import BEGIN_REPORT

SEED = int(os.environ.get("BRANCHLINE_REPORT_SEED", "1"))
STEP_COUNT, READER_COUNT, MIN_REPORT_COUNT, MAX_KEY = 80, 4, 40, 100_000
CREATE_TABLES = (
    "CREATE TABLE items (id bigserial PRIMARY KEY, key int, tags int[], note text) WITH (autovacuum_enabled = off)",
    f"INSERT INTO items (key, tags) SELECT id * 50, ARRAY[id % 7] FROM generate_series(1, {MAX_KEY // 50}) id",
    "CREATE INDEX items_key ON items (key)",
    "CREATE TABLE events (period int) PARTITION BY LIST (period)",
    "CREATE TABLE events_0 PARTITION OF events FOR VALUES IN (0)",
    "INSERT INTO events VALUES (0)",
    "VACUUM ANALYZE",
)
INDEX_DEFINITIONS = "btree (key, id)", "btree (tags)", "gin (tags)", "hash (key)", "brin (key)"
SCAN_KINDS = "seqscan", "indexscan", "indexonlyscan", "bitmapscan"
# Replay can cancel a report, or end its connection. A reset of that connection can overtake the error.
CONFLICT_STATES = "40001", "40P01", "57P01"


def build_writer(generator):
    def write_rows(connection):
        start = generator.randrange(MAX_KEY)
        condition = f"key BETWEEN {start} AND {start + 2000}"
        statements = (
            f"INSERT INTO items (key, tags) SELECT {start} + id, ARRAY[id % 7] FROM generate_series(1, 60) id",
            f"UPDATE items SET key = (key + 30011) % {MAX_KEY}, tags = ARRAY[key % 7] WHERE {condition}",
            f"UPDATE items SET note = repeat('x', key % 200) WHERE {condition}",
            f"DELETE FROM items WHERE {condition}",
        )
        connection.execute(generator.choice(statements))

    return write_rows


def generate_maintenance(generator):
    """Yield the statements of STEP_COUNT steps."""
    index_numbers, periods = set(), []
    for step in range(1, STEP_COUNT + 1):
        number = generator.randrange(len(INDEX_DEFINITIONS))
        match generator.choice(("index", "index", "reindex", "vacuum", "vacuum", "partition", "cluster")):
            case "index":
                index_numbers ^= {number}
                creation = f"CREATE INDEX CONCURRENTLY items_{number} ON items USING {INDEX_DEFINITIONS[number]}"
                yield creation if number in index_numbers else f"DROP INDEX CONCURRENTLY items_{number}"
            case "reindex":
                yield "REINDEX INDEX CONCURRENTLY items_key"
            case "vacuum":
                yield "VACUUM (ANALYZE, TRUNCATE off) items"
            case "cluster":
                yield f"ALTER TABLE items CLUSTER ON {generator.choice(('items_key', 'items_pkey'))}"
            case "partition" if periods:
                yield f"ALTER TABLE events DETACH PARTITION events_{periods.pop()} CONCURRENTLY"
            case "partition":
                periods.append(step)
                yield f"CREATE TABLE events_{step} (period int)"
                yield f"ALTER TABLE events ATTACH PARTITION events_{step} FOR VALUES IN ({step})"
                yield f"INSERT INTO events VALUES ({step})"


class Reader:
    def __init__(self, generator, outcomes, differences):
        self.generator, self.outcomes, self.differences = generator, outcomes, differences

    def compare_rows(self, query, rows, expected_rows):
        actual, expected = collections.Counter(rows), collections.Counter(expected_rows)
        if actual != expected:
            self.differences.append(
                f"{query}: extra={list(actual - expected)[:3]} missing={list(expected - actual)[:3]}"
            )

    def allow_scans(self, connection, *kinds):
        connection.execute("; ".join(f"SET LOCAL enable_{kind} = {kind in kinds}" for kind in SCAN_KINDS))

    def run_report(self, connection):
        generator = self.generator
        connection.execute(BEGIN_REPORT)
        self.allow_scans(connection, "seqscan")
        [(is_replica,)] = connection.execute(f"SELECT {IS_REPLICA} FROM events WHERE period = 0")
        rows = connection.execute("SELECT key, tags FROM items", prepare=False).fetchall()
        # This reads the partitions of the snapshot without a lock on them, which would make replay cancel the report.
        list_partitions = "SELECT relname FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE NOT inhdetachpending"
        partitions = {name for (name,) in connection.execute(list_partitions)}
        for _ in range(4):
            start, tag = generator.randrange(MAX_KEY), generator.randrange(7)
            key = generator.choice(rows)[0]
            condition, matches = generator.choice(
                (
                    (f"key >= {start} ORDER BY key", lambda row, start=start: row[0] >= start),
                    (f"key = {key}", lambda row, key=key: row[0] == key),
                    (f"tags @> '{{{tag}}}'", lambda row, tag=tag: row[1] == [tag]),
                    (f"tags = '{{{tag}}}'", lambda row, tag=tag: row[1] == [tag]),
                )
            )
            query, actual_rows = f"SELECT key FROM items WHERE {condition}", []
            self.allow_scans(connection, *generator.choice((("indexscan", "indexonlyscan"), ("bitmapscan",))))
            has_cursor = generator.random() < 0.5
            if has_cursor:
                connection.execute(f"DECLARE keys CURSOR FOR {query}")
                actual_rows += connection.execute("FETCH 1 FROM keys")
            time.sleep(generator.choice((0, 0.01, 0.08)))
            actual_rows += connection.execute("FETCH ALL FROM keys" if has_cursor else query, prepare=not has_cursor)
            connection.execute("CLOSE ALL")
            self.compare_rows(query, actual_rows, [row[:1] for row in rows if matches(row)])
        names = {f"events_{period}" for (period,) in connection.execute("TABLE events")}
        for name in partitions - names:
            # A partition gets its row only after its attachment.
            self.compare_rows(f"TABLE events, without {name}", [], connection.execute(f"TABLE {name}").fetchall())
        connection.execute("COMMIT")
        self.outcomes.append("complete" if is_replica else "on the primary")

    def __call__(self, connection):
        try:
            self.run_report(connection)
        except psycopg.Error as error:
            if error.sqlstate not in CONFLICT_STATES and not (error.sqlstate is None and connection.closed):
                raise
            self.outcomes.append(error.sqlstate or "closed")
            connection.close()


@define_case(timeout_seconds=240)
def check_random_reports_on_replicas_equal_sequential_scans(context):
    """Trigger: concurrent DDL and vacuum. Control: only rows change."""
    database, uri = start_database(context, 2, *CREATE_TABLES)
    outcomes, differences = [], []
    writers = context.start_clients(database.writes_uri, [build_writer(random.Random(f"{SEED} writer"))], 0.005)
    reports = [Reader(random.Random(f"{SEED} {index}"), outcomes, differences) for index in range(READER_COUNT)]
    readers, connection = context.start_clients(uri, reports), context.open_connection(database.writes_uri)
    for statement in generate_maintenance(random.Random(SEED)) if context.should_inject_fault else []:
        run_statement(connection, statement)
        time.sleep(0.1)
    has_reports = wait_until(lambda: outcomes.count("complete") >= MIN_REPORT_COUNT or readers.failures, 90)
    readers.stop_threads()
    writers.stop_threads()
    summary = f"seed={SEED} outcomes={dict(collections.Counter(outcomes))}"
    assert_equal(f"wrong results with {summary}", differences[:5], [])
    assert_equal(f"errors other than conflicts with {summary}", readers.failures + writers.failures, [])
    logs = "".join(path.read_text(errors="replace") for path in (database.cluster.directory / "logs").glob("compute*"))
    assert_equal("crashes", re.findall("PANIC.*|was terminated by signal (?:6|7|11).*", logs), [])
    require_condition(has_reports, f"too few reports were complete: {summary}")
    return summary
