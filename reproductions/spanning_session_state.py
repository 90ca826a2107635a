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


@define_case(timeout_seconds=90)
def check_statement_closes_after_fetch_in_failing_batch_of_remote_cursor(context):
    """Trigger: a batch fetches on the old server, closes a statement of the new one, and fails. Control: no swap."""
    client = open_portal_across_swap(context)
    parse = encode_parse("SELECT 1", "lookup") + SYNC
    client.exchange_messages(parse)
    client.exchange_messages(encode_execute("report", 1) + encode_close("lookup") + encode_execute("absent") + SYNC)
    client.require_query("ROLLBACK")
    assert_equal("responses for the reused name", client.exchange_messages(parse), ["1", "Z:I"])


@define_case(timeout_seconds=90)
def check_close_all_applies_in_request_of_remote_cursor(context):
    """Trigger: CLOSE ALL follows a FETCH on the old server in one request. Control: no swap."""
    client = open_portal_across_swap(context)
    declaration = "DECLARE details CURSOR FOR TABLE items"
    client.require_query(declaration, "FETCH report; CLOSE ALL")
    assert_equal("responses for the reused name", client.run_query(declaration), ["C:DECLARE CURSOR", "Z:T"])


@define_case(timeout_seconds=90)
def check_remote_cursor_fetches_in_request_of_savepoint_rollback(context):
    """Trigger: a FETCH from a cursor of the old server follows ROLLBACK TO in one request. Control: no swap."""
    client = open_portal_across_swap(context)
    client.require_query("SAVEPOINT attempt")
    responses = client.run_query("ROLLBACK TO attempt; FETCH report")
    assert_equal("responses", responses, ["C:ROLLBACK", "D:2", "C:FETCH 1", "Z:T"])


@define_case(timeout_seconds=90)
def check_savepoint_is_released_in_request_of_remote_cursor(context):
    """Trigger: RELEASE follows the CLOSE of a cursor of the old server in one request. Control: no swap."""
    client = open_portal_across_swap(context)
    client.require_query("SAVEPOINT attempt")
    assert_equal("responses", client.run_query("CLOSE report; RELEASE attempt"), ["C:CLOSE CURSOR", "C:RELEASE", "Z:T"])
