"""The pages that a reversal reads, and the announcements with which it prefetches them."""

import re
from urllib.request import urlopen

from reproductions.harness import assert_equal, assert_true, define_case
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.reversals import commit_mistake, run_reversal, sum_rows
from reproductions.support.shop import Shop

PAGE_COUNT = 16_000
# Each row of `items` has its own page. All indexes have inner pages, and some have keys that the shim cannot parse or compare.
CREATE_ITEMS = f"""
    CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('good', 'bad'); CREATE DOMAIN code AS text CHECK (VALUE <> '');
    CREATE TABLE owners (id int8 PRIMARY KEY); INSERT INTO owners SELECT generate_series(1, 5000);
    CREATE TABLE items (
        id int PRIMARY KEY, owner_id int REFERENCES owners, total numeric, mood mood, code code, label name, alias citext,
        tags int[], note text, padding char(900) STORAGE PLAIN DEFAULT '') WITH (fillfactor = 10, autovacuum_enabled = off);
    INSERT INTO items SELECT id, 1 + id % 5000, nullif(id % 977, 0) / 7.0, (enum_range(NULL::mood))[1 + id % 2],
            'é' || chr(29 + id % 4) || id, 'label' || id, 'Alias' || id, ARRAY[id, NULL],
            CASE WHEN id % 320 = 0 THEN (SELECT string_agg(md5((id + n)::text), '') FROM generate_series(1, 300) n) END
        FROM generate_series(1, {PAGE_COUNT}) id;
    CREATE INDEX ON items (total DESC NULLS LAST, mood); CREATE INDEX ON items (mood, lower(code)) INCLUDE (id);
    CREATE UNIQUE INDEX ON items (code COLLATE "und-x-icu"); CREATE INDEX ON items (label) WHERE id > 100;
    CREATE INDEX ON items (owner_id, alias); CREATE INDEX ON items (tags);
    CREATE INDEX ON items USING gin (tags); CREATE INDEX ON items USING hash (owner_id)"""
SUM_ITEMS = "SELECT count(*), sum(hashtext(items::text)) FROM items"


def count_read_pages(cluster):
    ports = [cluster.nodes[name]["control_port"] for name in cluster.list_nodes("page-server")]
    text = "".join(urlopen(f"http://127.0.0.1:{port}/metrics", timeout=20).read().decode() for port in ports)
    return sum(map(int, re.findall(r"(?m)^branchline_page_server_pages_read_total (\d+)", text)))


@define_case(timeout_seconds=400)
def check_reversal_of_scattered_rows_does_not_read_their_whole_table(context):
    """Trigger: the mistake changes the rows of every 32nd page, which resembles a scan. Control: it changes adjacent rows."""
    shop = Shop(context, *FAST_STORAGE_FLAGS)
    shop.run_writes(CREATE_ITEMS)
    checksum, row_count = shop.run_writes(SUM_ITEMS), PAGE_COUNT // 32
    condition = "id % 32 = 0" if context.should_inject_fault else f"id <= {row_count}"
    statements = f"""DELETE FROM items WHERE {condition} AND id % 3 = 0;
        UPDATE items SET id = -id, owner_id = 1, total = NULL, code = code || 'x', note = 'x' || note WHERE {condition}"""
    xid = commit_mistake(context, shop, statements)
    earlier_count = count_read_pages(shop.cluster)
    assert_equal("rows of the dry run", sum_rows(run_reversal(shop, [xid])[0], "clean"), [row_count])
    page_count = count_read_pages(shop.cluster) - earlier_count
    assert_true(0 < page_count < PAGE_COUNT, f"three servers read {page_count} pages, and the table has {PAGE_COUNT}")
    assert_equal("reverted rows", sum_rows(run_reversal(shop, [xid], "--apply")[0], "clean"), [row_count])
    assert_equal("checksum", shop.run_writes(SUM_ITEMS), checksum)
    return page_count
