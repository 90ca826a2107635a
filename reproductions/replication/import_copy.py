"""The parallel copy of `database import` survives interruptions, or fails. Older sources use logical replication."""

import math
import random
import re
import struct
import subprocess
import time
from pathlib import Path

from psycopg.conninfo import make_conninfo

from reproductions.harness import (
    assert_equal,
    assert_true,
    define_case,
    require_condition,
    run_query,
    start_thread,
    try_query,
    wait_until,
)
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.replication import start_source
from reproductions.support.source_proxy import SourceProxy
from reproductions.support.stock import get_program_path

CHECKPOINT_MILLIS = 200
# Two connections queue 8 reads, which can reach the proxy out of order.
MAX_READ_AHEAD = 20
TABLE_COUNT = 100
CREATE_TABLES = f"""DO $$ BEGIN FOR number IN 0..{TABLE_COUNT - 1} LOOP
    EXECUTE format('CREATE TABLE items_%1$s (id int PRIMARY KEY, value int, padding text);
        INSERT INTO items_%1$s SELECT id, 0, repeat(''x'', 200) FROM generate_series(1, %2$s) id',
        number, CASE WHEN number % 25 = 0 THEN 12000 ELSE 200 END);
END LOOP; END $$"""
CHANGES = (
    "UPDATE {table} SET value = value + 1 WHERE id % 7 = {digit}",
    "DELETE FROM {table} WHERE id % 11 = {digit}",
    "INSERT INTO {table} SELECT generate_series(1, {digit} * 200), 0 ON CONFLICT DO NOTHING",
    "DELETE FROM {table} WHERE id > {digit} * 10;VACUUM {table}",
    "VACUUM (FREEZE) {table}",
    "VACUUM FULL {table}",
    "TRUNCATE {table};INSERT INTO {table} VALUES ({digit}, 0)",
    "BEGIN;SELECT FROM {table} FOR SHARE;SAVEPOINT s;UPDATE {table} SET value = {digit} WHERE id < 50;COMMIT",
    "BEGIN;DELETE FROM {table} WHERE id < 100;ROLLBACK",
)
CONTENTS_QUERY = " UNION ALL ".join(
    f"SELECT {number}, count(*), sum(hashtext(t::text)) FROM items_{number} t" for number in range(TABLE_COUNT)
)
STRUCTURE_QUERY = """SELECT relname FROM pg_class, bt_index_parent_check((relname || '_pkey')::regclass, true)
    WHERE relname ~ '^items_[0-9]+$' AND EXISTS (SELECT FROM verify_heapam(oid) UNION ALL SELECT FROM pg_check_visible(oid))"""
COUNT_IMPORT_RESOURCES = """SELECT (SELECT count(*) FROM pg_replication_slots), count(*) FROM pg_stat_activity
    WHERE application_name = 'branchline import'"""


class PausedImport:
    """An import whose copy has begun, and advances only as its proxy allows."""

    def __init__(self, context, source):
        settings = {"compute_agent.import_checkpoint_millis": CHECKPOINT_MILLIS}
        self.cluster = context.start_cluster(*FAST_STORAGE_FLAGS, settings=settings)
        self.source, self.proxy = source, SourceProxy(context, source, 0)
        self.arguments = ("database", "import", "shop", "--from", self.proxy.uri, "--cache-size=32MB", "--jobs=2")
        self.start_command()
        self.proxy.advance_copy(50)

    def start_command(self):
        start_thread(self.cluster.run_command, *self.arguments)

    def get_description(self):
        return self.cluster.require_command("database", "list-imports")[0]

    def has_copy_ended(self):
        """An import is also listed as failed until the controller has noticed its restarted agent."""
        description = self.get_description()
        return description["state"] in ("following", "failed") and "unreachable" not in description.get("message", "")

    def finish_copy(self):
        self.proxy.set_read_limit(math.inf)
        wait_until(self.has_copy_ended, 90)
        return self.get_description()

    def restart_node(self, name):
        self.cluster.kill_node(name)
        self.cluster.start_node(name)

    def restart_agent(self):
        self.restart_node(self.get_description()["node"])

    def restart_page_server(self):
        self.restart_node("page-server-1")

    def replace_agent(self):
        node = self.get_description()["node"]
        self.cluster.kill_node(node)
        require_condition(wait_until(lambda: self.get_description()["state"] == "failed", 60), f"{node} is reachable")
        self.start_command()
        require_condition(wait_until(lambda: self.get_description()["node"] != node, 60), f"the import is on {node}")
        self.cluster.start_node(node)

    def crash_source(self):
        self.source.stop_server("immediate")
        self.source.start_server()

    def assert_source_is_released(self):
        wait_until(lambda: run_query(self.source.uri, COUNT_IMPORT_RESOURCES) == [(0, 0)], 60)
        assert_equal("slots and sessions on the source", run_query(self.source.uri, COUNT_IMPORT_RESOURCES), [(0, 0)])


def change_tables(source, generator):
    scripts = [
        generator.choice(CHANGES).format(table=f"items_{number}", digit=generator.randrange(7))
        for number in generator.sample(range(TABLE_COUNT), 30)
    ]
    run_query(source.uri, *";".join(scripts).split(";"), "CHECKPOINT")


@define_case(timeout_seconds=300)
def check_import_equals_its_source_after_random_kills(context):
    """Trigger: agents, a page server and the source are killed while the copy reads tables that change. Control: none is."""
    generator, source = random.Random(1), start_source(context, wal_keep_size="1GB", autovacuum="off")
    run_query(source.uri, CREATE_TABLES, "CREATE EXTENSION amcheck", "CREATE EXTENSION pg_visibility")
    [(first_path,)] = run_query(source.uri, "SELECT pg_relation_filepath('items_0')")
    copy = PausedImport(context, source)
    while not any(f"'{first_path}'" in read for read in list(copy.proxy.indexes_by_read)):
        copy.proxy.advance_copy(20)
    faults = [copy.restart_agent, copy.restart_page_server, copy.replace_agent, copy.crash_source]
    for inject_fault in generator.sample(faults, len(faults)):
        change_tables(source, generator)
        # The next chunk then ends a part.
        time.sleep(CHECKPOINT_MILLIS / 1000)
        min_index = copy.proxy.read_limit - MAX_READ_AHEAD
        copy.proxy.advance_copy(MAX_READ_AHEAD + generator.randrange(20))
        change_tables(source, generator)
        copy.proxy.forwarded_indexes.clear()
        if context.should_inject_fault:
            inject_fault()
        change_tables(source, generator)
        copy.proxy.advance_copy(2 * MAX_READ_AHEAD)
        first_index = min(copy.proxy.forwarded_indexes)
        assert_true(first_index >= min_index, f"after {inject_fault.__name__}: {first_index=} {min_index=}")
    description = copy.finish_copy()
    assert_equal(f"state of {description}", description["state"], "following")
    copy.cluster.require_command("database", "cutover", "shop")
    uri = copy.cluster.get_uri("shop")
    assert_equal("contents", sorted(run_query(uri, CONTENTS_QUERY)), sorted(run_query(source.uri, CONTENTS_QUERY)))
    assert_equal("damaged tables", try_query(uri, STRUCTURE_QUERY), [])
    copy.assert_source_is_released()


@define_case(timeout_seconds=180)
def check_interrupted_import_fails_after_period_without_full_page_writes(context):
    """Trigger: the source turns full_page_writes off and on again after the agent's restart. Control: without a restart."""
    source = start_source(context, wal_keep_size="1GB")
    copy = PausedImport(context, source)
    if context.should_inject_fault:
        copy.restart_agent()
        copy.proxy.advance_copy(50)
    for value in ("off", "on"):
        run_query(source.uri, f"ALTER SYSTEM SET full_page_writes = {value}", "SELECT pg_reload_conf()")
        statements = ("CHECKPOINT", f"SELECT full_page_writes = '{value}' FROM pg_control_checkpoint()")
        is_applied = wait_until(lambda statements=statements: run_query(source.uri, *statements) == [(True,)], 30)
        require_condition(is_applied, f"full_page_writes is not {value}")
    description = copy.finish_copy()
    is_refused = "full_page_writes=off" in description.get("message", "")
    assert_true(is_refused if context.should_inject_fault else description["state"] == "following", str(description))


@define_case(timeout_seconds=180)
def check_interrupted_import_fails_after_source_run_without_checkpoint(context):
    """While the agent is down, the source restarts, commits and crashes.

    Trigger: that run has full_page_writes=off, which no record shows. Control: it has the value on, and a checkpoint.
    """
    source = start_source(context, wal_keep_size="1GB")
    copy = PausedImport(context, source)
    node = copy.get_description()["node"]
    copy.cluster.kill_node(node)
    source.stop_server()
    source.start_server(full_page_writes="off" if context.should_inject_fault else "on")
    run_query(source.uri, "DELETE FROM orders", *([] if context.should_inject_fault else ["CHECKPOINT"]))
    source.stop_server("immediate")
    source.start_server(full_page_writes="on")
    copy.cluster.start_node(node)
    description = copy.finish_copy()
    is_refused = "restarted twice" in description.get("message", "")
    assert_true(is_refused if context.should_inject_fault else description["state"] == "following", str(description))


@define_case(timeout_seconds=180)
def check_import_without_full_page_writes_survives_page_server_restart(context):
    """Trigger: a page server restarts during the copy of a source with full_page_writes=off. Control: none does."""
    copy = PausedImport(context, start_source(context, full_page_writes="off"))
    if context.should_inject_fault:
        copy.restart_page_server()
    description = copy.finish_copy()
    assert_equal(f"state of {description}", description["state"], "following")


@define_case(timeout_seconds=180)
def check_source_keeps_no_wal_for_paused_or_canceled_copy(context):
    """The slot advances during the copy. Trigger: the import is then canceled. Control: its agent is lost instead."""
    source = start_source(context)
    copy = PausedImport(context, source)
    [(lsn,)] = run_query(source.uri, "DELETE FROM orders", "SELECT pg_current_wal_flush_lsn()::text")
    query = f"SELECT restart_lsn >= '{lsn}' FROM pg_replication_slots"
    assert_true(wait_until(lambda: run_query(source.uri, query) == [(True,)], 60), f"the slot stays before {lsn=}")
    assert_equal("state", copy.get_description()["state"], "copying")
    if context.should_inject_fault:
        copy.cluster.require_command("database", "cancel-import", "shop")
    else:
        copy.cluster.kill_node(copy.get_description()["node"])
    copy.proxy.set_read_limit(math.inf)
    copy.assert_source_is_released()


@define_case(timeout_seconds=180)
def check_import_leaves_last_free_connections_to_its_source(context):
    """Trigger: all but one of the source's connections are reserved, and --jobs is 2. Control: many are free."""
    settings = {"max_connections": 20, "superuser_reserved_connections": 19} if context.should_inject_fault else {}
    copy = PausedImport(context, start_source(context, **settings))
    query = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%'"
    assert_equal("reading sessions", run_query(copy.source.uri, query), [(1 if context.should_inject_fault else 2,)])


@define_case(timeout_seconds=180)
def check_import_accepts_source_with_temporary_file_limit(context):
    """Its queries exceed the source's work_mem. Trigger: the source has temp_file_limit=0. Control: it has no limit."""
    source = start_source(context, work_mem="64kB", temp_file_limit=0 if context.should_inject_fault else -1)
    run_query(source.uri, "SET temp_file_limit = -1", CREATE_TABLES)
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS)
    result = cluster.run_command("database", "import", "shop", "--from", source.uri)
    assert_true(result.exit_code == 0, str(result))


@define_case(timeout_seconds=180)
def check_documented_logical_import_keeps_rows_roles_and_sequences(context):
    """Trigger: the source commits between the two scripts of docs/import.md. Control: it does not."""
    text = (Path(__file__).parents[2] / "docs/import.md").read_text().split("## Other major versions")[1]
    start_script, cutover_script = re.findall(r"```sh\n(.*?)```", text, re.DOTALL)
    cluster, source = context.start_cluster(*FAST_STORAGE_FLAGS), start_source(context, wal_level="logical")
    insert_rows = 'INSERT INTO "Odd ""items" SELECT FROM generate_series(1, 100) RETURNING id, number'
    run_query(
        source.uri,
        "CREATE ROLE app LOGIN PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO app; SET ROLE app",
        'CREATE TABLE "Odd ""items" (id serial PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY (INCREMENT -1))',
        "CREATE SEQUENCE restarted; ALTER SEQUENCE restarted RESTART WITH 70",
        insert_rows,
    )
    uri = cluster.create_database("shop")

    def run_script(script):
        environment = {"SOURCE": source.uri, "TARGET": uri, "PATH": f"{get_program_path('')}:/usr/bin:/bin"}
        options = {"env": environment, "capture_output": True, "text": True, "timeout": 120}
        result = subprocess.run(["bash", "-euo", "pipefail", "-c", script], check=False, **options)
        assert_equal(f"exit code with stderr={result.stderr!r}", result.returncode, 0)

    run_script(start_script)
    if context.should_inject_fault:
        run_query(source.uri, insert_rows, 'DELETE FROM "Odd ""items" WHERE id % 2 = 0')
    run_script(cutover_script)
    for query in ('TABLE "Odd ""items" ORDER BY id', insert_rows, "SELECT nextval('restarted')"):
        rows = try_query(make_conninfo(uri, user="app", password="secret"), query)
        assert_equal(query, rows, run_query(source.uri, query))
    assert_equal("subscriptions", try_query(uri, "SELECT subname FROM pg_subscription"), [])
    assert_equal("slots on the source", run_query(source.uri, "SELECT slot_name FROM pg_replication_slots"), [])


WRITE_16_MB_OF_WAL = "SELECT pg_logical_emit_message(false, 'load', repeat('x', 16 << 20), true)"


def pause_import_of_wrong_lsns(context, statements, path_expression, **settings):
    """Run statements in a new database of a source without checksums, and return the import, its URI and the file's path.

    The trigger gives the file's pages an LSN 8 MB beyond the WAL, as after pg_resetwal.
    """
    settings |= {"autovacuum": "off", "bgwriter_lru_maxpages": 0, "wal_keep_size": "1GB"}
    source = start_source(context, "--no-data-checksums", **settings)
    [(wal_lsn,)] = run_query(source.uri, "CREATE DATABASE sales", "SELECT pg_current_wal_lsn() - '0/0'")
    sales_uri = make_conninfo(source.uri, dbname="sales")
    [(relative_path,)] = run_query(sales_uri, *statements, f"SELECT {path_expression}")
    source.stop_server()
    path = source.data_directory / relative_path
    with path.open("r+b") as file:
        for offset in range(0, path.stat().st_size, 8192) if context.should_inject_fault else ():
            file.seek(offset)
            file.write(struct.pack("<II", *divmod(int(wal_lsn) + (8 << 20), 1 << 32)))
    return PausedImport(context, source.start_server()), sales_uri, relative_path


def import_page_with_wrong_lsn(context, index_method=None, should_restart_agent=False, **settings):
    """During the copy, a page changes in the source's buffers, and its WAL grows by 16 MB before the page is read.

    Trigger: that page has a wrong LSN. Control: it is intact. A failed import is correct.
    """
    statements = ["CREATE TABLE orders AS SELECT generate_series(1, 100) id", "VACUUM FREEZE orders"]
    if index_method:
        statements.append(f"CREATE INDEX ids ON orders USING {index_method} (id)")
    path_expression = f"pg_relation_filepath('{'ids' if index_method else 'orders'}')"
    paused_import, sales_uri, relative_path = pause_import_of_wrong_lsns(
        context, statements, path_expression, **settings
    )
    if should_restart_agent:
        paused_import.restart_agent()
    change = "UPDATE orders SET id = 0 WHERE id = 1" if index_method else "DELETE FROM orders WHERE id = 1"
    run_query(sales_uri, change, WRITE_16_MB_OF_WAL)
    description = paused_import.finish_copy()
    if context.should_inject_fault and description["state"] == "failed":
        assert_true(relative_path in description["message"], f"the error lacks {relative_path=}: {description}")
        return
    paused_import.cluster.require_command("database", "cutover", "shop")
    uri = make_conninfo(paused_import.cluster.get_uri("shop"), dbname="sales")
    assert_equal("imported rows", try_query(uri, "SELECT count(*) FROM orders"), [(100 if index_method else 99,)])
    rows = try_query(uri, "SET enable_seqscan = off", "SELECT id FROM orders WHERE id = 0")
    assert_equal("updated rows", rows, [(0,)] if index_method else [])


@define_case(timeout_seconds=200)
def check_import_keeps_change_of_page_whose_wrong_lsn_the_wal_passes(context):
    import_page_with_wrong_lsn(context)


@define_case(timeout_seconds=200)
def check_import_keeps_change_of_page_with_wrong_lsn_after_agent_restart(context):
    import_page_with_wrong_lsn(context, should_restart_agent=True)


@define_case(timeout_seconds=200)
def check_import_keeps_change_of_page_with_wrong_lsn_without_full_page_writes(context):
    import_page_with_wrong_lsn(context, full_page_writes="off")


@define_case(timeout_seconds=200)
def check_import_keeps_change_of_hash_index_page_with_wrong_lsn(context):
    import_page_with_wrong_lsn(context, index_method="hash")


def assert_index_only_scan_omits_deleted_row(context, fork_suffix, statements):
    """The three statements run before the import, during its copy, and after the cutover."""
    before_import, during_copy, after_cutover = statements
    create_table = ("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 100)")
    paused_import, sales_uri, _ = pause_import_of_wrong_lsns(
        context, (*create_table, before_import), f"pg_relation_filepath('orders') || '{fork_suffix}'"
    )
    run_query(sales_uri, during_copy, WRITE_16_MB_OF_WAL)
    description = paused_import.finish_copy()
    assert_equal(f"state of {description}", description["state"], "following")
    paused_import.cluster.require_command("database", "cutover", "shop")
    uri = make_conninfo(paused_import.cluster.get_uri("shop"), dbname="sales")
    plan_settings = "SET enable_seqscan = off; SET enable_bitmapscan = off"
    rows = try_query(uri, after_cutover, plan_settings, "SELECT id FROM orders WHERE id = 1")
    assert_equal("deleted rows in an index-only scan", rows, [])


@define_case(timeout_seconds=200)
def check_import_marks_page_with_wrong_lsn_all_visible(context):
    """During the copy, VACUUM marks a heap page all-visible. Trigger: that page has a wrong LSN. Control: it is intact."""
    statements = ("SELECT 1", "VACUUM orders", "DELETE FROM orders WHERE id = 1")
    assert_index_only_scan_omits_deleted_row(context, "", statements)


@define_case(timeout_seconds=200)
def check_import_clears_bit_of_visibility_map_with_wrong_lsn(context):
    """During the copy, a row of an all-visible page is deleted. Trigger: the map has a wrong LSN. Control: it is intact."""
    statements = ("VACUUM FREEZE orders", "DELETE FROM orders WHERE id = 1", "SELECT 1")
    assert_index_only_scan_omits_deleted_row(context, "_vm", statements)


@define_case(timeout_seconds=200)
def check_import_accepts_hash_index_cleanup_without_page_images(context):
    """Trigger: during the copy, VACUUM empties a hash bucket's overflow pages, and only locks its first. Control: none runs."""
    source = start_source(context, autovacuum="off")
    fill_table = "CREATE TABLE items AS SELECT generate_series(1, 5000) id, 1 AS kind"
    run_query(source.uri, fill_table, "CREATE INDEX ON items USING hash (kind)")
    paused_import = PausedImport(context, source)
    run_query(source.uri, "DELETE FROM items WHERE id BETWEEN 1001 AND 4000 AND id % 10 > 0")
    if context.should_inject_fault:
        run_query(source.uri, "VACUUM items")
    description = paused_import.finish_copy()
    assert_equal(f"state of {description}", description["state"], "following")
    paused_import.cluster.require_command("database", "cutover", "shop")
    statements = ("SET enable_seqscan = off", "SELECT count(*) FROM items WHERE kind = 1")
    assert_equal("rows of an index scan", try_query(paused_import.cluster.get_uri("shop"), *statements), [(2300,)])
