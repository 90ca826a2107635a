"""A password that the superuser has replaced stays invalid."""

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from reproductions.harness import assert_equal, define_case, require_equal, run_query, try_query
from reproductions.support.databases import CLUSTER_FLAGS


def list_valid_passwords(uri, passwords):
    """passwords maps a label to a password. Return the labels of those that log in."""
    results = {label: try_query(make_conninfo(uri, password=text), "SELECT 1") for label, text in passwords.items()}
    return [label for label, result in results.items() if result == [(1,)]]


@define_case(timeout_seconds=60)
def check_comment_on_superuser_does_not_restore_replaced_password(context):
    """Trigger: COMMENT ON ROLE for the superuser, after rotate-password and a later ALTER ROLE PASSWORD."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("shop")
    cluster.require_command("database", "rotate-password", "shop")
    uri = cluster.get_uri("shop", endpoint="writes")
    passwords = {"replaced": conninfo_to_dict(uri)["password"], "current": "current-password"}
    run_query(uri, f"ALTER ROLE postgres PASSWORD '{passwords['current']}'")
    require_equal("valid passwords after ALTER ROLE", list_valid_passwords(uri, passwords), ["current"])
    if context.should_inject_fault:
        run_query(
            make_conninfo(uri, password=passwords["current"]), "COMMENT ON ROLE postgres IS 'Administrators only'"
        )
    # The first login attempt of the role, with any password, makes the agent compare the comment.
    try_query(make_conninfo(uri, password="wrong-password"), "SELECT 1")
    assert_equal("valid passwords", list_valid_passwords(uri, passwords), ["current"])
