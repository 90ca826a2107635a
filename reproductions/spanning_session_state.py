"""Session state of transactions that span a swap (CON1, CON2, SW2)."""

from .clients_support import (
    SYNC,
    Database,
    encode_bind,
    encode_close,
    encode_execute,
    encode_parse,
    open_wire_client,
)
from .harness import REFUSED_EXIT_CODE, assert_equal, define_case, require_condition, require_equal
from .outcomes import FAST_STORAGE_FLAGS

CREATE_ITEMS = "CREATE TABLE items AS SELECT generate_series(1, 100) AS id"


def open_portal_across_swap(context):
    database = Database(context, CREATE_ITEMS, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    client.require_query("BEGIN")
    client.exchange_messages(
        encode_parse("TABLE items") + encode_bind("", "report") + encode_execute("report", 1) + SYNC
    )
    database.require_swap()
    return client


def fetch_after_close(client, close_message):
    responses = client.exchange_messages(close_message + encode_execute("report", 1) + SYNC)
    require_equal("responses to Close and Execute", responses, ["3", "D:2", "s", "Z:T"])


@define_case(timeout_seconds=90)
def check_statement_closes_in_batch_of_remote_cursor(context):
    """Trigger: one batch closes a statement of the new server and fetches from a portal of the old one. Control: no swap."""
    client = open_portal_across_swap(context)
    client.exchange_messages(encode_parse("SELECT 'closed'", "lookup") + SYNC)
    fetch_after_close(client, encode_close("lookup"))
    client.require_query("COMMIT")
    messages = encode_parse("SELECT 'current'", "lookup") + SYNC + encode_bind("lookup") + encode_execute() + SYNC
    responses = client.exchange_messages(messages, final_count=2)
    assert_equal("responses for the reused name", responses, ["1", "Z:I", "2", "D:current", "C:SELECT 1", "Z:I"])


@define_case(timeout_seconds=90)
def check_portal_closes_in_batch_of_remote_cursor(context):
    """Trigger: one batch closes a portal of the new server and fetches from a portal of the old one. Control: no swap."""
    client = open_portal_across_swap(context)
    messages = encode_parse("TABLE items") + encode_bind("", "details") + encode_execute("details", 1) + SYNC
    expected = client.exchange_messages(messages)
    fetch_after_close(client, encode_close("details", b"P"))
    assert_equal("responses for the reused name", client.exchange_messages(messages), expected)


@define_case(timeout_seconds=90)
def check_transaction_writes_after_read_only_savepoint_in_swap(context):
    """Trigger: a swap without --force, while a read-write transaction is in a read-only savepoint. Control: no swap."""
    database = Database(context, CREATE_ITEMS, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.writes_uri)
    client.require_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ WRITE", "SAVEPOINT report")
    client.require_query("SET TRANSACTION READ ONLY", "TABLE items")
    result = database.swap_server("--timeout", "5s")
    require_condition(result is None or result.exit_code in (0, REFUSED_EXIT_CODE), f"branchline swap: {result}")
    client.require_query("RELEASE report")
    assert_equal("responses to INSERT", client.run_query("INSERT INTO items VALUES (0)"), ["C:INSERT 0 1", "Z:T"])
