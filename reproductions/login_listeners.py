"""Sessions whose state a login trigger has set up."""

from .clients_support import Database, list_errors, open_wire_client
from .harness import assert_true, define_case, run_query


@define_case(timeout_seconds=90)
def check_listener_from_login_trigger_keeps_its_channel_in_swap(context):
    """Trigger: a swap of a session that has changed a setting, and whose login trigger runs LISTEN."""
    database = Database(
        context,
        "CREATE FUNCTION listen_to_jobs() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN LISTEN jobs; END $$",
        "CREATE EVENT TRIGGER subscribe ON login EXECUTE FUNCTION listen_to_jobs()",
    )
    listener = open_wire_client(context, database.writes_uri)
    listener.require_query("SET work_mem = '9MB'", "LISTEN jobs")
    database.require_swap()
    run_query(database.writes_uri, "NOTIFY jobs, 'first'")
    responses = listener.run_query("SELECT pg_sleep(1)")
    assert_true(
        "A:jobs:first" in responses or list_errors(responses),
        f"the listener got neither the notification nor an error: {responses}",
    )
