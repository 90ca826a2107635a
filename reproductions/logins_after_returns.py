"""Roles that two branches create independently, after `writes` has left one of them and returned (docs/endpoints.md#logins)."""

from .harness import assert_equal, define_case, run_query
from .waiting_swaps import NO_LATENCY


@define_case(timeout_seconds=120)
def check_independent_roles_correspond_after_earlier_return_of_writes(context):
    """A role keeps its privileges if a branch that never had it creates its name, and `writes` returns from there.

    Trigger: `writes` has left main and returned, before the role and that branch exist. Control: it has not.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders ()")
    uri = cluster.get_uri("shop", "writes")

    def move_writes(branch, *flags):
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch, *flags)

    if context.should_inject_fault:
        cluster.require_command("branch", "create", "shop/drill")
        move_writes("drill")
        move_writes("main")
    cluster.require_command("branch", "create", "shop/restored")
    run_query(uri, "CREATE ROLE app LOGIN", "GRANT SELECT ON orders TO app")
    move_writes("restored", "--restore-logins")
    run_query(uri, "CREATE ROLE app LOGIN", "GRANT SELECT ON orders TO app")
    move_writes("main")
    query = "SELECT rolname, has_table_privilege(oid, 'orders', 'SELECT') FROM pg_authid WHERE oid >= 16384"
    assert_equal("roles and their privilege", run_query(uri, query), [("app", True)])


@define_case(timeout_seconds=150)
def check_independent_roles_correspond_on_branch_that_succeeded_main_earlier(context):
    """A role keeps its privileges on a fork of main if an earlier production branch, which never had it, creates its name.

    Trigger: that branch succeeded main before the role existed. Control: it has never been production.
    """
    cluster = context.start_cluster(*NO_LATENCY)
    run_query(cluster.create_database("shop"), "CREATE TABLE orders ()")
    uri = cluster.get_uri("shop", "writes")

    def move_writes(branch, *flags):
        cluster.require_command("endpoint", "set", "shop", "writes", "--branch", branch, *flags)

    cluster.require_command("branch", "create", "shop/drill")
    if context.should_inject_fault:
        move_writes("drill")
        move_writes("main")
    run_query(uri, "CREATE ROLE app LOGIN", "GRANT SELECT ON orders TO app")
    cluster.require_command("branch", "create", "shop/later")
    move_writes("drill", "--restore-logins")
    run_query(uri, "CREATE ROLE app LOGIN")
    move_writes("later")
    query = "SELECT rolname, has_table_privilege(oid, 'orders', 'SELECT') FROM pg_authid WHERE oid >= 16384"
    assert_equal("roles and their privilege", run_query(uri, query), [("app", True)])
