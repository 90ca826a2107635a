"""Moves of a session whose prepared statement has a long description."""

from reproductions.harness import assert_equal, define_case, kill_processes, require_equal
from reproductions.support.databases import CLUSTER_FLAGS, retry_query
from reproductions.support.sessions import Database
from reproductions.support.wire import FLUSH, SYNC, encode_describe, encode_parse, list_errors, open_wire_client


@define_case(timeout_seconds=120)
def check_wide_statement_prepared_without_sync_survives_crash(context):
    """An idle client has prepared a query as asyncpg does, and the server crashes. Trigger: 1,500 columns."""
    column_count = 1500 if context.should_inject_fault else 10
    columns = ", ".join(f"measurement_of_the_sensor_with_the_number_{index} int" for index in range(column_count))
    database = Database(context, f"CREATE TABLE readings ({columns})", cluster_flags=CLUSTER_FLAGS)
    client = open_wire_client(context, database.writes_uri)
    messages = encode_parse("TABLE readings", "s1") + encode_describe("s1") + FLUSH
    require_equal("errors of Parse", list_errors(client.exchange_messages(messages, b"T")), [])
    kill_processes(database.cluster.list_server_processes(database.cluster.get_compute("shop"))[::-1])
    require_equal("query after the crash", retry_query(database.writes_uri, "SELECT 1", 60), [(1,)])
    responses = client.exchange_messages(encode_describe("s1") + SYNC, b"Z")
    assert_equal("errors after the crash", list_errors(responses), [])
