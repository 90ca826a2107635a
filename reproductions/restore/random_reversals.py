"""Seeded schemas, mistakes and later traffic, compared with a model that reads whole tables after each commit."""

import os
import random
from collections import Counter
from dataclasses import dataclass

from reproductions.harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_statement,
    try_statement,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.reversals import GET_XID, run_reversal, sum_rows
from reproductions.support.shop import Shop

FIRST_SEED = int(os.environ.get("BRANCHLINE_REVERSAL_SEED", "1"))
SEED_COUNT = int(os.environ.get("BRANCHLINE_REVERSAL_SEED_COUNT", "6"))
LARGE_TEXT = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n)"
VALUES_BY_TYPE = {
    "text": ["''", "'NULL'", r"E'a\t\"b\",\n\\.é'", LARGE_TEXT, f"'x' || {LARGE_TEXT}"],
    "numeric": ["1.0", "1.00", "'NaN'"],
    "float8": ["0", "'-0'", "1 / 3::float8"],
    "json": ["'null'", """'{"a":  1}'""", """'{"a": 1}'"""],
    "char(3)": ["'a'", "' b'"],
    "int[]": ["'[2:3]={1,NULL}'", "'{1,NULL}'"],
    "timestamptz": ["'2001-02-03 04:05:06.789012+08'", "'infinity'"],
    "interval": ["'1 day'", "'24 hours'"],
    "point": ["'(1,2)'", "'(1,2.0000001)'"],
    "bytea": [r"'\x00ff'", "''"],
    "mood": ["'good'", "'bad'"],
    "pair": ["'(,)'", "'(1,a)'"],
}
TABLES = ("parents", "children")


@dataclass
class Damage:
    before: dict | None
    after: dict | None
    is_written_since: bool = False
    is_interleaved: bool = False


class ReversalModel:
    """Each row has a constant `row_id`, which is in no index. Rows are dictionaries of texts."""

    def __init__(self, context, shop, seed):
        self.shop, self.seed, self.random = shop, seed, random.Random(seed)
        self.connection = context.open_connection(shop.writes_uri, prepare_threshold=None)
        self.types = self.random.sample(sorted(VALUES_BY_TYPE), 4)
        self.columns = ["row_id", "id", "code", "counter", *(f"value{index}" for index in range(len(self.types)))]
        self.is_partitioned = {table: self.random.random() < 0.4 for table in TABLES}
        self.has_child_key = self.random.random() < 0.5
        self.create_tables()
        self.versions, self.damages, self.xids = self.read_versions(), {}, []

    def create_tables(self):
        """A child's `code` refers to a parent's `id`."""
        choose = self.random.choice
        actions = ["CASCADE", "CASCADE", "SET NULL", "NO ACTION"]
        constraints = {
            "parents": ", PRIMARY KEY (id)"
            + ("" if self.is_partitioned["parents"] else f", UNIQUE (code) {choose(['', 'DEFERRABLE'])}"),
            "children": f", FOREIGN KEY (code) REFERENCES parents ON DELETE {choose(actions)}"
            f" ON UPDATE {choose(actions)} {', PRIMARY KEY (id)' * self.has_child_key}",
        }
        self.connection.execute(
            "DROP SCHEMA public CASCADE; CREATE SCHEMA public;"
            "CREATE TYPE mood AS ENUM ('good', 'bad'); CREATE TYPE pair AS (a int, b text)"
        )
        values = ", ".join(f"value{index} {name}" for index, name in enumerate(self.types))
        for table in TABLES:
            self.connection.execute(f"""
                CREATE TABLE {table} (
                    row_id int GENERATED ALWAYS AS IDENTITY, id int, dropped int, code int, counter int, {values},
                    doubled int GENERATED ALWAYS AS (2 * counter) {choose(["STORED", "VIRTUAL"])} {constraints[table]})
                {"PARTITION BY HASH (id)" if self.is_partitioned[table] else ""};
                ALTER TABLE {table} DROP dropped""")
            for index in range(3 * self.is_partitioned[table]):
                bound = f"FOR VALUES WITH (MODULUS 3, REMAINDER {index})"
                self.connection.execute(f"CREATE TABLE {table}{index} PARTITION OF {table} {bound}")
            self.connection.execute(self.generate_insertion(table, range(0, 120, 2)))

    def generate_value(self, index):
        return f"({self.random.choice([*VALUES_BY_TYPE[self.types[index]], 'NULL'])})::{self.types[index]}"

    def generate_insertion(self, table, ids):
        def generate_row(key):
            code = key if table == "parents" else self.random.randrange(0, 120, 2)
            return f"({key}, {code}, 100, {', '.join(map(self.generate_value, range(len(self.types))))})"

        return f"INSERT INTO {table} ({', '.join(self.columns[1:])}) VALUES {', '.join(map(generate_row, ids))}"

    def generate_statement(self):
        table, index = self.random.choice(TABLES), self.random.randrange(len(self.types))
        start = self.random.randrange(120)
        condition = f"WHERE id BETWEEN {start} AND {start + self.random.randrange(20)}"
        insertion = self.generate_insertion(table, range(start, start + 3))
        return self.random.choice(
            [
                f"UPDATE {table} SET value{index} = {self.generate_value(index)} {condition}",
                f"UPDATE {table} SET counter = counter + {self.random.randrange(3)} {condition}",
                f"UPDATE {table} SET id = id + {self.random.choice([-2, -1, 1])} {condition}",
                f"UPDATE {table} SET code = code + {self.random.choice([-2, 1])} {condition}",
                f"DELETE FROM {table} {condition}",
                insertion + (" ON CONFLICT (id) DO UPDATE SET counter = 7" if table == "parents" else ""),
                f"SELECT FROM {table} {condition} FOR UPDATE",
            ]
        )

    def read_versions(self):
        """Return each row's physical identity and values, by table and row_id."""
        texts = ", ".join(f"CASE num_nulls({name}) WHEN 0 THEN format('%s', {name}) END" for name in self.columns)
        return {
            (table, values[0]): (version, dict(zip(self.columns, values, strict=True)))
            for table in TABLES
            for version, *values in run_statement(
                self.connection, f"SELECT (tableoid, ctid, xmin)::text, {texts} FROM {table}"
            )
        }

    def run_transaction(self, is_mistake):
        self.connection.execute("BEGIN")
        [(xid,)] = run_statement(self.connection, GET_XID)
        for _ in range(self.random.randint(2, 8)):
            self.connection.execute("SAVEPOINT step")
            result = try_statement(self.connection, self.generate_statement())
            has_failed = isinstance(result, QueryFailure)
            require_condition(not has_failed or result.sqlstate.startswith("23"), f"seed={self.seed} {result}")
            self.connection.execute("ROLLBACK TO step" if has_failed or self.random.random() < 0.2 else "RELEASE step")
        endings = [["COMMIT"], ["COMMIT"], ["PREPARE TRANSACTION 'a'", "COMMIT PREPARED 'a'"]]
        for statement in self.random.choice(endings if is_mistake else [*endings, ["ROLLBACK"]]):
            self.connection.execute(statement)
        if self.random.random() < 0.4:
            self.connection.execute("VACUUM FREEZE parents, children")
        self.xids += [xid] * is_mistake
        previous, self.versions = self.versions, self.read_versions()
        for key in previous.keys() | self.versions.keys():
            (old_version, old), (version, new) = (rows.get(key, (None, None)) for rows in (previous, self.versions))
            if version != old_version and is_mistake:
                damage = self.damages.setdefault(key, Damage(old, new))
                damage.after, damage.is_interleaved = new, damage.is_written_since
            elif version != old_version and key in self.damages:
                self.damages[key].is_written_since = True
        self.damages = {key: damage for key, damage in self.damages.items() if damage.before or damage.after}

    def satisfies_constraints(self, rows):
        parents, children = ([row for (table, _), row in rows.items() if table == name and row] for name in TABLES)
        keys = [[row["id"] for row in parents]]
        keys += [] if self.is_partitioned["parents"] else [[row["code"] for row in parents]]
        if self.has_child_key:
            keys.append([row["id"] for row in children])
        has_orphan = any(row["code"] not in (None, *keys[0]) for row in children)
        return not has_orphan and all(len(set(values)) == len(values) for values in keys)

    def verify_reversal(self, flags):
        live_rows = {key: row for key, (_, row) in self.versions.items()}
        result, conflicts = run_reversal(self.shop, self.xids, "--apply", *flags)
        if conflicts:
            assert_equal(f"seed={self.seed} exit code of {result}", result.exit_code, REFUSED_EXIT_CODE)
            assert_true(self.read_versions() == self.versions, f"seed={self.seed}: a refused reversal wrote rows")
            result, conflicts = run_reversal(self.shop, self.xids, "--apply", "--skip-conflicts", *flags)
        assert_equal(f"seed={self.seed} exit code of {result}", result.exit_code, 0)
        conflicts = {(row["table"].split(".")[1], (row["before"] or row["after"])["row_id"]): row for row in conflicts}
        rows, counts = {key: row for key, (_, row) in self.read_versions().items()}, Counter()
        assert_true(self.satisfies_constraints(rows), f"seed={self.seed}: a constraint is violated")
        [(row_count,)] = run_statement(self.connection, "SELECT count(*) FROM (TABLE parents UNION ALL TABLE children)")
        assert_equal(f"seed={self.seed} row count", row_count, len(rows))
        for key in live_rows.keys() | rows.keys() | self.damages.keys():
            live, damage = live_rows.get(key), self.damages.get(key)
            name = f"seed={self.seed} {flags=} {key=} reason={conflicts.get(key, {}).get('reason')}"
            kind, expected = predict_row(damage, live, "--merge" in flags) if damage else ("undamaged", live)
            if key in conflicts and kind in ("clean", "merged"):
                assert_true(not self.satisfies_constraints(rows | {key: expected}), f"{name} is no conflict")
                kind, expected = "conflict", live
            assert_equal(name, (rows.get(key), key in conflicts), (expected, kind == "conflict"))
            if key in conflicts:
                reported = (conflicts[key][version] for version in ("before", "after", "live"))
                reported = [row and {column: row[column] for column in self.columns} for row in reported]
                assert_equal(f"{name} reported values", reported, [damage.before, damage.after, live])
            counts[kind] += 1
        kinds = ("clean", "merged", "conflict")
        assert_equal(f"seed={self.seed} counts", sum_rows(result, *kinds), [counts[kind] for kind in kinds])
        return counts


def predict_row(damage, live, should_merge):
    """Return the row's kind and its values after the reversal, regardless of constraints."""
    if not damage.is_written_since:
        return "clean", damage.before
    if not should_merge or damage.is_interleaved or live is None:
        return "conflict", live
    if damage.before is None:
        return ("merged", None) if live == damage.after else ("conflict", live)
    row = dict(live)
    for name in (name for name in live if damage.before[name] != damage.after[name]):
        if name == "counter":
            row[name] = str(int(live[name]) - int(damage.after[name]) + int(damage.before[name]))
        elif live[name] == damage.after[name]:
            row[name] = damage.before[name]
        else:
            return "conflict", live
    return "merged", row


@define_case(timeout_seconds=100 * SEED_COUNT)
def check_random_reversals_match_model(context):
    """Trigger: other transactions commit between and after the mistakes. Control: they only precede them."""
    shop, counts = Shop(context, *FAST_STORAGE_FLAGS, database_flags=["--set=max_prepared_transactions=2"]), Counter()
    for seed in range(FIRST_SEED, FIRST_SEED + SEED_COUNT):
        model = ReversalModel(context, shop, seed)
        steps = model.random.sample([True] * 4 + [False] * 3, 7) + [False] * 5
        for is_mistake in steps if context.should_inject_fault else sorted(steps):
            model.run_transaction(is_mistake)
        flags = ["--merge", *(f"--add=public.{table}.counter" for table in TABLES)] if seed % 2 else []
        counts += model.verify_reversal(flags + (["--batched", "--jobs=2"] if seed % 3 == 0 else []))
        model.connection.close()
    return dict(counts)
