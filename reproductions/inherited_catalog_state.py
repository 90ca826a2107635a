"""Databases whose catalogs have a past: a password rotation of another database, or a wraparound of the OID counter."""

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from .harness import QueryFailure, assert_equal, assert_true, define_case, require_equal, run_query, try_query
from .incidents_support import get_target_time
from .operators_support import CLUSTER_FLAGS, StockServer, require_program

ADVANCE_OID_COUNTER = "SELECT max(pg_nextoid('pg_class', 'oid', 'pg_class_oid_index')) FROM generate_series(1, 40000)"
COUNT_ORDERS = "SELECT count(*) FROM orders"
CREATE_ORDERS = "CREATE TABLE orders AS SELECT generate_series(1, 100) AS id"


def import_database(cluster, name, source_uri):
    cluster.require_command("database", "import", name, "--from", source_uri, "--cache-size", "32MB", "--cutover")
    return cluster.get_uri(name, "writes")


@define_case(timeout_seconds=150)
def check_password_rotation_applies_to_imported_base_backup(context):
    """Trigger: the import's source is a base backup of a database that had one `rotate-password`. Control: it had none."""
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    cluster.create_database("original")
    if context.should_inject_fault:
        cluster.require_command("database", "rotate-password", "original")
    uri = cluster.get_uri("original")
    password = conninfo_to_dict(uri)["password"]
    source = StockServer(context).copy_base_backup(uri).start_server()
    previous_uri = import_database(
        cluster, "shop", f"postgresql://postgres:{password}@127.0.0.1:{source.port}/postgres"
    )
    require_equal("login before the rotation", try_query(previous_uri, "SELECT 1"), [(1,)])
    cluster.require_command("database", "rotate-password", "shop")
    results = [try_query(uri, "SELECT 1") for uri in (previous_uri, cluster.get_uri("shop", "writes"))]
    assert_true(
        isinstance(results[0], QueryFailure) and results[1] == [(1,)],
        f"after rotate-password exited with 0, the previous URI gives {results[0]} and the new one {results[1]}",
    )


def import_source_with_old_role(context, high_oid=3_000_000_000):
    """The role `reporter` may read `orders`. With the trigger, the OID counter has wrapped around since its creation."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), StockServer(context).create_data_directory()
    oids = (high_oid, 100_000) if context.should_inject_fault else (100_000, high_oid)
    require_program("pg_resetwal", "--next-oid", oids[0], source.data_directory)
    source.start_server()
    run_query(
        source.uri, CREATE_ORDERS, "CREATE ROLE reporter LOGIN PASSWORD 'old'", "GRANT SELECT ON orders TO reporter"
    )
    source.stop_server()
    require_program("pg_resetwal", "--next-oid", oids[1], source.data_directory)
    return cluster, import_database(cluster, "shop", source.start_server().uri)


def query_restored_orders(cluster, target_time, role, password):
    cluster.require_command("restore", "shop", "--at", target_time, "--route", "reads")
    return try_query(make_conninfo(cluster.get_uri("shop", "reads"), user=role, password=password), COUNT_ORDERS)


@define_case(timeout_seconds=150)
def check_renamed_role_keeps_privileges_after_oid_wraparound(context):
    """Trigger: a role from before a wraparound of the OID counter is renamed after a restore's target.

    Control: the counter has only grown.
    """
    cluster, uri = import_source_with_old_role(context)
    target_time = get_target_time()
    run_query(uri, "ALTER ROLE reporter RENAME TO analyst")
    assert_equal("orders on reads", query_restored_orders(cluster, target_time, "analyst", "old"), [(100,)])


@define_case(timeout_seconds=150)
def check_reused_role_name_gets_no_privileges_after_oid_wraparound(context):
    """Trigger: a role from before a wraparound of the OID counter is dropped after a restore's target, and its name reused.

    Control: the counter has only grown.
    """
    cluster, uri = import_source_with_old_role(context)
    target_time = get_target_time()
    run_query(uri, "DROP OWNED BY reporter", "DROP ROLE reporter", "CREATE ROLE reporter LOGIN PASSWORD 'new'")
    result = query_restored_orders(cluster, target_time, "reporter", "new")
    assert_true(getattr(result, "sqlstate", None) == "42501", f"the new role has no grant, and its query gave {result}")


@define_case(timeout_seconds=150)
def check_reused_role_name_gets_no_privileges_on_parent_after_oid_wraparound(context):
    """Trigger: a restored branch drops a role from before a wraparound and reuses its name, and `reads` is on its parent.

    Control: the counter has only grown.
    """
    cluster, uri = import_source_with_old_role(context)
    cluster.require_command("restore", "shop", "--at", "now", "--route", "reads,writes")
    run_query(uri, "DROP OWNED BY reporter", "DROP ROLE reporter", "CREATE ROLE reporter LOGIN PASSWORD 'new'")
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "main")
    result = try_query(make_conninfo(cluster.get_uri("shop", "reads"), user="reporter", password="new"), COUNT_ORDERS)
    assert_true(getattr(result, "sqlstate", None) == "42501", f"the new role has no grant, and its query gave {result}")


@define_case(timeout_seconds=150)
def check_roles_keep_their_privileges_after_oid_counter_passes_them(context):
    """Trigger: after a wraparound, the target's OID counter passes an old role. Production renames that role twice, and
    gives each previous name to a new role. Control: the counter has only grown.
    """
    cluster, uri = import_source_with_old_role(context, high_oid=120_000)
    cluster.require_command("branch", "create", "shop/target")
    run_query(cluster.get_uri("shop/target"), ADVANCE_OID_COUNTER)
    for previous_name, name in (("reporter", "analyst"), ("analyst", "auditor")):
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "main")
        run_query(uri, f"ALTER ROLE {previous_name} RENAME TO {name}", f"CREATE USER {previous_name} PASSWORD 'old'")
        cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "target")
        reads_uri = make_conninfo(cluster.get_uri("shop", "reads"), password="old")
        assert_equal(f"orders of {name}", try_query(reads_uri, COUNT_ORDERS, user=name), [(100,)])
        result = try_query(reads_uri, COUNT_ORDERS, user=previous_name)
        assert_true(getattr(result, "sqlstate", None) == "42501", f"the new role has no grant, but {result=}")


@define_case(timeout_seconds=150)
def check_changed_role_keeps_its_privileges_after_oid_counter_passes_it(context):
    """The target changes an old role and replaces its only grant. Production renames the role and reuses its name.

    Trigger: after a wraparound, the target's OID counter passes that role. Control: the counter has only grown.
    """
    cluster, uri = import_source_with_old_role(context, high_oid=120_000)
    cluster.require_command("branch", "create", "shop/target")
    run_query(
        cluster.get_uri("shop/target"),
        ADVANCE_OID_COUNTER,
        "ALTER ROLE reporter CONNECTION LIMIT 10",
        "REVOKE SELECT ON orders FROM reporter",
        "GRANT SELECT ON orders TO reporter",
    )
    run_query(uri, "ALTER ROLE reporter RENAME TO analyst", "CREATE USER reporter PASSWORD 'old'")
    cluster.require_command("endpoint", "set", "shop", "reads", "--branch", "target")
    query = (
        "SELECT role FROM unnest('{analyst,reporter}'::name[]) role WHERE has_table_privilege(role, 'orders', 'SELECT')"
    )
    assert_equal("roles that can read orders", run_query(cluster.get_uri("shop", "reads"), query), [("analyst",)])
