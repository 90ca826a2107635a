"""Measure masking beside stock PostgreSQL, and test branches of a template. templates.sh starts the servers."""

import argparse
import contextlib
import json
import os
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

JOB_COUNT = 4
MASKED_TABLES = ["customers", "contacts", "employees", "recipients"]
RULES = {"email": '"hash"', "phone": '"null"', "name": "{ expression = \"'person ' || id\" }"}
# Stock PostgreSQL has no format-preserving hash, so it computes its cheapest keyed one, of the same length.
STOCK_REWRITE = """SET maintenance_work_mem = '256MB'; ALTER TABLE {0} ALTER phone TYPE text USING NULL,
    ALTER email TYPE text USING left(encode(sha256('key' || email::bytea), 'hex'), length(email)),
    ALTER name TYPE text USING 'person ' || id; ANALYZE {0}"""
MIGRATION = """ALTER TABLE customers ADD tier text NOT NULL DEFAULT 'basic';
    CREATE TABLE coupons (code text PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, percent int);
    INSERT INTO coupons SELECT 'WELCOME' || id, id, 10 FROM customers WHERE id <= 1000;
    UPDATE customers SET tier = 'gold' WHERE id <= 100;
    CREATE INDEX ON coupons (customer_id)"""
TESTS = [
    ("SELECT count(*) FROM customers WHERE id <= 1000 AND tier = 'gold'", 100),
    ("SELECT sum(percent) FROM coupons JOIN customers ON id = customer_id WHERE id <= 1000", 10_000),
    ("SELECT count(*) FROM customers c JOIN contacts USING (email) WHERE c.id <= 20 AND contacts.id = c.id", 20),
    ("SELECT count(*) FROM customers WHERE id <= 1000 AND customers::text LIKE '%marker%'", 0),
    ("INSERT INTO orders (customer_id, total) VALUES (7, 120) RETURNING total", 120),
    ("DELETE FROM coupons WHERE code = 'WELCOME7' RETURNING customer_id", 7),
]


def run_branchline(*arguments: str) -> str:
    return subprocess.run(
        [os.environ["BRANCHLINE"], *arguments], check=True, text=True, stdout=subprocess.PIPE
    ).stdout.strip()


def run_sql(uri: str, statements: str) -> object:
    with psycopg.connect(uri, autocommit=True) as connection:
        cursor = connection.execute(statements.encode())
        return cursor.fetchall()[0][0] if cursor.description else None


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def run_for_each_table(uri: str, statements: str) -> None:
    with ThreadPoolExecutor(JOB_COUNT) as pool:
        list(pool.map(lambda table: run_sql(uri, statements.format(table)), MASKED_TABLES))


def load_tables(uri: str, row_count: int) -> None:
    run_sql(uri, "CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application")
    statements = f"""SET ROLE application; CREATE TABLE {{0}} AS SELECT id, 'marker' || id || '@example.com' AS email,
        'marker ' || md5(id::text) AS name, 'marker' || id * 7 AS phone, repeat(md5(id::text), 4) AS preferences
        FROM generate_series(1, {row_count}) id; ALTER TABLE {{0}} ADD PRIMARY KEY (id), ADD UNIQUE (email)"""
    run_for_each_table(uri, statements)
    run_sql(uri, "SET ROLE application; CREATE TABLE orders (id serial PRIMARY KEY, customer_id int, total int)")
    run_sql(uri, "VACUUM ANALYZE")


def add_sparse_table(uri: str, gigabytes: int) -> None:
    """Add a kept table of which only the first and the last page hold a row, as add_sparse_tables in common.sh does."""
    run_sql(uri, "CREATE TABLE archive (id int) WITH (autovacuum_enabled = off); INSERT INTO archive VALUES (0)")
    path = run_sql(uri, "SELECT pg_relation_filepath('archive')")
    program = f"umask 577; truncate -s 1G {path} $(seq -f {path}.%g {gigabytes - 1}); truncate -s 8K {path}.{gigabytes}"
    run_sql(uri, f"COPY (SELECT WHERE false) TO PROGRAM '{program}'")
    run_sql(uri, "INSERT INTO archive VALUES (1)")


def write_rules() -> str:
    tables = run_branchline("template", "rules", "shop").partition("\n\n")[2]
    lines = [line.removeprefix("# ") for line in tables.splitlines()]
    edited_lines = [line.replace('"keep"', RULES.get(line.split(" ")[0], '"keep"')) for line in lines]
    Path("rules.toml").write_text("\n".join(edited_lines))
    return "--rules=rules.toml"


def pin_process_tree(pid: int, cores: set[int]) -> None:
    """Processes that it starts later inherit the cores."""
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.sched_setaffinity(int(task.name), cores)
            for child_pid in (task / "children").read_text().split():
                pin_process_tree(int(child_pid), cores)


def assign_cores(production_cores: set[int], masking_cores: set[int], other_cores: set[int]) -> None:
    """Give production's host, the other compute hosts with the stock server, and all else their own cores."""
    production_node = json.loads(run_branchline("--json", "branch", "show", "shop"))["compute"]["node"]
    for node in json.loads(run_branchline("--json", "cluster", "status"))["nodes"]:
        agent_cores = production_cores if node["name"] == production_node else masking_cores
        pin_process_tree(node["pid"], agent_cores if node["role"] == "compute-agent" else other_cores)
    pin_process_tree(int(Path("data/postmaster.pid").read_text().split()[0]), masking_cores)
    os.sched_setaffinity(0, other_cores)


def refresh_template() -> None:
    run_branchline("template", "refresh", "shop/masked")


def measure_masking(stock_uri: str, round_count: int) -> None:
    for _ in range(round_count):
        stock_seconds = measure_seconds(lambda: run_for_each_table(stock_uri, STOCK_REWRITE))
        seconds = measure_seconds(refresh_template)
        print(
            f"masking: stock {stock_seconds:.1f} s, refresh {seconds:.1f} s, speed ratio {stock_seconds / seconds:.2f}"
        )


def measure_production(uri: str, row_count: int, round_count: int) -> None:
    def measure_order_rate(action: Callable[[], object]) -> float:
        first_id = run_sql(uri, "SELECT coalesce(max(id), 0) FROM orders")
        seconds = measure_seconds(action)
        return float(str(run_sql(uri, f"SELECT max(id) - {first_id} FROM orders"))) / seconds

    Path("order.sql").write_text(
        f"\\set id random_zipfian(1, {row_count}, 1.1)\n"
        "INSERT INTO orders (customer_id, total) SELECT id, length(name) FROM customers WHERE id = :id;\n"
    )
    traffic = subprocess.Popen(["pgbench", "-n", "-Mprepared", "-c16", "-j2", "-T86400", "-forder.sql", uri])
    try:
        time.sleep(3)
        for _ in range(round_count):
            idle_rate, rate = measure_order_rate(lambda: time.sleep(4)), measure_order_rate(refresh_template)
            print(f"production: {idle_rate:.0f} TPS alone, {rate:.0f} TPS during a refresh, {rate / idle_rate:.0%}")
    finally:
        traffic.terminate()
        traffic.wait()


def run_test_branch(index: int) -> tuple[float, float, float]:
    """Return the seconds from `branch create` to the first row, of `branch reset`, and from that to the first row."""
    branch, uri = f"shop/test-{index}", ""

    def run_as_token(*arguments: str) -> str:
        return run_branchline("--token-file=ci.token", *arguments, branch)

    def read_first_row() -> None:
        assert run_sql(uri, "SELECT name FROM customers WHERE id = 7") == "person 7"

    start_time = time.monotonic()
    run_as_token("branch", "create")
    uri = run_as_token("uri")
    read_first_row()
    first_row_seconds = time.monotonic() - start_time
    with psycopg.connect(uri) as connection:
        connection.execute(MIGRATION)
        connection.commit()
        for query, expected in TESTS:
            assert connection.execute(query.encode()).fetchall() == [(expected,)], query
    reset_seconds = measure_seconds(lambda: run_as_token("branch", "reset"))
    reset_row_seconds = reset_seconds + measure_seconds(read_first_row)
    assert run_sql(uri, "SELECT to_regclass('coupons')") is None
    run_as_token("branch", "delete")
    return first_row_seconds, reset_seconds, reset_row_seconds


def measure_test_branches(branch_count: int, concurrency: int) -> None:
    Path("ci.token").write_text(run_branchline("token", "create", "ci", "--scope=branches", "--from=shop/masked"))
    with ThreadPoolExecutor(concurrency) as pool:
        results = list(pool.map(run_test_branch, range(branch_count)))
    logical_bytes = json.loads(run_branchline("--json", "database", "show", "shop"))["logical_bytes"]
    print(f"{branch_count} branches of {logical_bytes / 2**30:.0f} GB passed their tests, {concurrency} at a time")
    for label, samples in zip(
        ["create to first row", "reset", "reset to first row"], zip(*results, strict=True), strict=True
    ):
        median, tail = (1000 * sorted(samples)[int(fraction * branch_count)] for fraction in (0.5, 0.99))
        print(f"{label}: p50 {median:.0f} ms, p99 {tail:.0f} ms")


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stock-uri", required=True)
    parser.add_argument("--row-count", type=int, default=1_000_000, help="of each of the four masked tables")
    parser.add_argument("--sparse-gigabytes", type=int, default=50)
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--branch-count", type=int, default=400)
    parser.add_argument("--concurrency", type=int, default=2)
    options = parser.parse_args()
    uri = run_branchline("uri", "shop")
    for server_uri in (uri, options.stock_uri):
        load_tables(server_uri, options.row_count)
    cores = sorted(os.sched_getaffinity(0))
    host_core_count = len(cores) // 4
    assign_cores(
        set(cores[:host_core_count]), set(cores[-host_core_count:]), set(cores[host_core_count:-host_core_count])
    )
    run_branchline("template", "create", "shop/masked", write_rules(), f"--jobs={JOB_COUNT}")
    measure_masking(options.stock_uri, options.round_count)
    measure_production(uri, options.row_count, options.round_count)
    assign_cores(set(cores), set(cores), set(cores))
    add_sparse_table(uri, options.sparse_gigabytes)
    # The scan of kept tables would read all of the sparse table's empty pages.
    run_branchline("template", "refresh", "shop/masked", write_rules(), "--keep-deleted-rows")
    measure_test_branches(options.branch_count, options.concurrency)


if __name__ == "__main__":
    run_benchmark()
