"""`Close` messages in a failing batch of a cursor on a replaced server."""

from .clients_support import (
    SYNC,
    Database,
    encode_bind,
    encode_close,
    encode_execute,
    encode_parse,
    list_errors,
    open_wire_client,
)
from .harness import assert_equal, define_case
from .outcomes import FAST_STORAGE_FLAGS
from .spanning_session_state import CREATE_ITEMS, open_portal_across_swap


@define_case(timeout_seconds=90)
def check_old_statement_closes_before_failing_remote_fetch(context):
    """Trigger: a swap precedes a batch that closes an earlier statement and then fails in its fetch. Control: no swap."""
    database = Database(context, CREATE_ITEMS, cluster_flags=FAST_STORAGE_FLAGS)
    client = open_wire_client(context, database.reads_uri)
    prepare = encode_parse("SELECT 1", "lookup") + SYNC
    client.exchange_messages(prepare)
    client.require_query("BEGIN")
    client.exchange_messages(
        encode_parse("SELECT 1 / (id - 2) FROM items") + encode_bind("", "report") + encode_execute("report", 1) + SYNC
    )
    database.require_swap()
    assert_equal(
        "batch",
        client.exchange_messages(encode_close("lookup") + encode_execute("report", 1) + SYNC),
        ["3", "E:22012", "Z:E"],
    )
    client.require_query("ROLLBACK")
    assert_equal("responses for the reused name", client.exchange_messages(prepare), ["1", "Z:I"])


@define_case(timeout_seconds=90)
def check_rejected_close_beside_remote_cursor_keeps_connection(context):
    """Trigger: a swap precedes a batch whose Close has a name that is invalid UTF-8. Control: no swap."""
    client = open_portal_across_swap(context)
    client.exchange_messages(encode_close(b"\xff") + encode_execute("report", 1) + SYNC)
    responses = client.exchange_messages(encode_execute("report", 1) + SYNC)
    assert_equal(f"errors of ROLLBACK after {responses=}", list_errors(client.run_query("ROLLBACK")), [])
