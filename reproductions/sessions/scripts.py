"""Generates the messages of random sessions. Each block of a script starts and ends between transactions."""

import dataclasses
import itertools

from reproductions.support.wire import (
    COPY_DONE,
    SYNC,
    encode_bind,
    encode_close,
    encode_describe,
    encode_execute,
    encode_message,
    encode_parse,
    encode_query,
)

SCHEMA = """
    CREATE ROLE dispatch LOGIN SUPERUSER PASSWORD 'dispatch';
    CREATE ROLE tenant;
    CREATE ROLE auditor;
    CREATE SCHEMA other;
    CREATE TABLE epoch AS SELECT 0 AS value;
    CREATE TABLE other.epoch AS SELECT -1 AS value;
    CREATE TABLE ledger (id int, owner text DEFAULT current_setting('application_name'));
    CREATE SEQUENCE ids;
    CREATE FUNCTION raise_error() RETURNS int STABLE LANGUAGE plpgsql AS $$
        BEGIN RAISE USING ERRCODE = 'BL001'; END $$;
    CREATE FUNCTION wait_for_file(path text) RETURNS int STABLE SECURITY DEFINER LANGUAGE plpgsql AS $$
        BEGIN WHILE pg_stat_file(path, true) IS NULL LOOP PERFORM pg_sleep(0.1); END LOOP; RETURN 1; END $$;
    CREATE PROCEDURE insert_rows(first_id int, second_id int) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO public.ledger VALUES (first_id); COMMIT; INSERT INTO public.ledger VALUES (second_id); END $$;
    CREATE TABLE prices AS SELECT 'old' AS version;
    GRANT SELECT ON prices TO PUBLIC;
    GRANT USAGE ON SCHEMA other TO PUBLIC;
    GRANT ALL ON epoch, other.epoch, ledger, ids TO PUBLIC"""
OBSERVATION = """
    SELECT current_user, current_setting('TimeZone'), current_setting('app.tenant', true), (TABLE epoch),
        current_setting('transaction_isolation'), ARRAY(SELECT pg_listening_channels()),
        ARRAY(SELECT name FROM pg_prepared_statements ORDER BY 1), (SELECT count(*) FROM pg_cursors WHERE name > ''),
        ARRAY(SELECT id FROM public.ledger WHERE owner = current_setting('application_name') ORDER BY 1)"""
READS = [OBSERVATION, "TABLE epoch", "SELECT '2027-01-01'::timestamptz < '2027-01-01 00:00+00', (TABLE epoch)"]
SETTINGS = ["ROLE tenant", "TimeZone = 'Asia/Tokyo'", "search_path = other, public", "app.tenant = 'north'"]
ROWS_QUERY = "SELECT number, (TABLE epoch) FROM generate_series(1, 3) number"
# Other connections replace a table and rename the role that sessions have set.
MIGRATION = """
    ALTER TABLE prices RENAME TO prices_{index};
    CREATE TABLE prices AS SELECT 'new {index}' AS version;
    GRANT SELECT ON prices TO PUBLIC;
    ALTER ROLE auditor RENAME TO auditor_{index};
    CREATE ROLE auditor"""
RUNNING_QUERY = "SELECT public.wait_for_file('{}'), (TABLE epoch)"


@dataclasses.dataclass(frozen=True)
class Step:
    message: bytes
    # The tags of the response that completes it. An error does too, unless `ReadyForQuery` follows.
    final_tags: bytes
    block_index: int
    # A swap after it may wait for the session, or roll it back.
    may_block: bool
    # The session then has state that a swap may end it for.
    may_end: bool
    # A query that is running during the swap can follow it.
    allows_running_query: bool

    @property
    def is_batch_end(self):
        return b"Z" in self.final_tags


class Script:
    """The flags follow the lists in docs/swap.md of what a swap waits for."""

    def __init__(self, generator, is_read_only, blocks):
        self.generator, self.is_read_only, self.steps, self.numbers = generator, is_read_only, [], itertools.count(1)
        self.is_in_transaction = self.is_blocking = self.is_listening = self.has_temporary_table = False
        for self.block_index, add_block in enumerate([*blocks, Script.add_observation]):
            add_block(self)

    def add_step(self, message, final_tags, is_unfinished=False):
        may_block = is_unfinished or (self.is_in_transaction and (self.is_blocking or self.is_listening))
        may_end = self.is_listening or self.has_temporary_table
        allows_query = self.is_read_only and b"Z" in final_tags and not (may_block or may_end)
        self.steps.append(Step(message, final_tags, self.block_index, may_block, may_end, allows_query))

    def add_query(self, text):
        self.add_step(encode_query(text), b"Z")

    def add_execution(self, name, portal="", max_row_count=0):
        self.add_step(encode_bind(name, portal), b"2", is_unfinished=True)
        self.add_step(encode_execute(portal, max_row_count), b"Cs", is_unfinished=True)
        self.add_step(SYNC, b"Z")

    def add_statement(self, text):
        """Add it as a simple query, or as an unnamed or a named statement."""
        name = self.generator.choice([None, None, "", f"statement_{next(self.numbers)}"])
        if name is None:
            return self.add_query(text)
        self.add_step(encode_parse(text, name), b"1", is_unfinished=self.is_in_transaction)
        if self.generator.random() < 0.5:
            self.add_step(encode_describe(name) + SYNC, b"Z")
        return self.add_execution(name)

    def add_read(self):
        self.add_statement(self.generator.choice(READS))

    def add_write(self):
        self.is_blocking = True
        self.add_statement(f"INSERT INTO public.ledger VALUES ({next(self.numbers)})")

    def add_setting(self, scope=""):
        self.add_query(f"SET {scope} {self.generator.choice(SETTINGS)}")

    def add_observation(self):
        self.add_query(OBSERVATION)

    def begin_transaction(self, text="BEGIN"):
        self.is_in_transaction, self.is_blocking = True, False
        self.add_query(text)

    def end_transaction(self, text=None):
        self.is_in_transaction = False
        self.add_query(text or self.generator.choice(["COMMIT", "COMMIT", "ROLLBACK"]))

    def add_reader(self):
        self.begin_transaction()
        self.add_setting(self.generator.choice(["", "LOCAL"]))
        self.add_read()
        self.add_query("SAVEPOINT step")
        self.add_query(self.generator.choice(["ROLLBACK TO step", "RELEASE step"]))
        self.add_observation()
        self.end_transaction()

    def add_snapshot_reader(self):
        self.begin_transaction("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        self.add_read()
        self.add_observation()
        self.end_transaction()

    def add_writer(self):
        self.begin_transaction()
        self.add_query("TABLE epoch")
        self.add_write()
        self.end_transaction(self.generator.choice(["COMMIT", "INSERT INTO public.ledger VALUES (0); COMMIT"]))

    def add_chain(self):
        self.begin_transaction(self.generator.choice(["BEGIN", "BEGIN READ ONLY"]))
        self.add_setting()
        self.begin_transaction(self.generator.choice(["COMMIT AND CHAIN", "COMMIT; BEGIN"]))
        self.add_observation()
        self.end_transaction()

    def add_failure(self):
        self.begin_transaction()
        self.add_query("SAVEPOINT step")
        self.is_blocking = True
        self.add_statement("SELECT public.raise_error()")
        self.add_query("ROLLBACK TO step")
        self.add_observation()
        self.end_transaction()

    def add_failed_batch(self):
        self.add_step(encode_parse("SELECT public.raise_error()"), b"1")
        self.add_execution("")

    def add_cursor(self):
        self.begin_transaction()
        self.is_blocking = True
        self.add_query(f"DECLARE report CURSOR FOR {ROWS_QUERY}")
        self.add_query("FETCH 1 FROM report")
        self.add_observation()
        self.add_query("FETCH 1 FROM report")
        if self.generator.random() < 0.5:
            self.is_blocking = False
            self.add_query("CLOSE report")
        self.is_blocking = True
        self.add_query(f"DECLARE report CURSOR FOR {ROWS_QUERY}")
        self.add_query("FETCH 1 FROM report")
        self.end_transaction()

    def add_portal(self):
        self.begin_transaction()
        self.is_blocking = True
        self.add_step(encode_parse(ROWS_QUERY), b"1", is_unfinished=True)
        self.add_execution("", "rows", 1)
        self.add_observation()
        self.add_step(encode_execute("rows", 1) + SYNC, b"Z")
        self.is_blocking = False
        self.add_step(encode_close("rows", b"P") + SYNC, b"Z")
        self.end_transaction()

    def add_reused_statement(self):
        name = self.generator.choice(["", f"statement_{next(self.numbers)}"])
        self.add_step(encode_parse(self.generator.choice(READS), name) + SYNC, b"Z")
        self.add_step(encode_bind(name) + encode_execute() + SYNC, b"Z")
        self.add_execution(name)

    def add_copy(self):
        is_in_block, text = self.generator.random() < 0.5, "COPY public.ledger (id) FROM STDIN"
        if is_in_block:
            self.begin_transaction()
            self.is_blocking = True
        is_simple = self.generator.random() < 0.5
        start = encode_query(text) if is_simple else encode_parse(text) + encode_bind() + encode_execute() + SYNC
        self.add_step(start, b"GZ", is_unfinished=True)
        self.add_step(encode_message(b"d", b"%d\n" % next(self.numbers)), b"", is_unfinished=True)
        self.add_step(COPY_DONE + (b"" if is_simple else SYNC), b"Z")
        if is_in_block:
            self.end_transaction()

    def add_temporary_table(self):
        self.begin_transaction()
        self.is_blocking = self.has_temporary_table = True
        self.add_query("CREATE TEMP TABLE epoch AS SELECT -2 AS value")
        self.add_query("COMMIT AND CHAIN")
        self.add_observation()
        self.end_transaction("COMMIT")
        self.add_observation()
        self.has_temporary_table = False
        self.add_query("DISCARD TEMP")

    def add_sequence(self):
        self.add_query("SELECT set_config('app.id', nextval('public.ids')::text, false) > ''")
        self.add_query("SELECT currval('public.ids')::text = current_setting('app.id'), lastval() > 0")

    def add_procedure(self):
        self.add_statement(f"CALL public.insert_rows({next(self.numbers)}, {next(self.numbers)})")

    def add_flushed_statement(self):
        """As asyncpg does, it sends no Sync between the description and the execution."""
        name = self.generator.choice(["", f"statement_{next(self.numbers)}"])
        self.add_step(encode_parse(self.generator.choice(READS), name) + encode_describe(name), b"T")
        self.add_execution(name)

    def add_migrated_statement(self):
        name = f"statement_{next(self.numbers)}"
        self.add_query("SET ROLE auditor")
        self.add_step(encode_parse("SELECT version, current_user FROM public.prices", name) + SYNC, b"Z")
        for _ in range(2):
            self.add_step(encode_bind(name) + encode_execute() + SYNC, b"Z")
        self.add_query("RESET ROLE")

    def add_unread_result(self):
        """The client pauses before it reads a result that exceeds the sockets' buffers."""
        query = "SELECT repeat(number::text, 100000) FROM generate_series(1, 100) number"
        self.add_step(encode_query(query), b"", is_unfinished=not self.is_read_only)
        self.add_step(b"", b"Z")

    def add_listener(self):
        self.is_listening = True
        self.add_query("LISTEN jobs")


COMMON_BLOCKS = [
    Script.add_reader,
    Script.add_snapshot_reader,
    Script.add_chain,
    Script.add_failure,
    Script.add_failed_batch,
    Script.add_cursor,
    Script.add_portal,
    Script.add_reused_statement,
    Script.add_setting,
]
WRITING_BLOCKS = [
    Script.add_write,
    Script.add_writer,
    Script.add_copy,
    Script.add_copy,
    Script.add_temporary_table,
    Script.add_sequence,
    Script.add_listener,
]
# The blocks for each value of is_read_only.
DEFAULT_BLOCKS = {True: COMMON_BLOCKS, False: COMMON_BLOCKS + WRITING_BLOCKS}
MIGRATION_READS = [
    Script.add_flushed_statement,
    Script.add_migrated_statement,
    Script.add_reader,
    Script.add_unread_result,
]
MIGRATION_BLOCKS = {True: MIGRATION_READS, False: [*MIGRATION_READS, Script.add_procedure, Script.add_writer]}


def generate_scripts(generator, endpoint_blocks, block_count=3):
    """Together they have every block of endpoint_blocks."""
    scripts = []
    for is_read_only, blocks in endpoint_blocks.items():
        blocks = generator.sample(blocks, len(blocks))
        for start in range(0, len(blocks), block_count):
            scripts.append(Script(generator, is_read_only, blocks[start : start + block_count]))
    return scripts
