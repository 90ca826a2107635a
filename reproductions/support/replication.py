"""WAL archives, stock replicas and the sources of imports."""

from reproductions.harness import assert_equal, run_query, try_query, wait_until
from reproductions.support.databases import CLUSTER_FLAGS, COUNT_ORDERS, INSERT_100_ORDERS, INSERT_ORDERS
from reproductions.support.stock import StockServer, create_shared_directory


def import_database(cluster, name, source_uri):
    cluster.require_command("database", "import", name, "--from", source_uri, "--cache-size", "32MB", "--cutover")
    return cluster.get_uri(name, "writes")


def build_archive_flags(archive_directory):
    """The command copies atomically, accepts an identical copy, and records each name that has other contents."""
    target = f"{archive_directory}/%f"
    command = (
        f"if test -f {target}; then cmp -s %p {target} || (echo %f >> {archive_directory}/conflicts; exit 1); "
        f"else cp %p {target}.tmp && chmod 644 {target}.tmp && mv {target}.tmp {target}; fi"
    )
    return "--set", "archive_mode=on", "--set", f"archive_command={command}"


def start_archiving_database(context, *flags):
    """Return the cluster, the archive's directory and the URI of the endpoint writes."""
    cluster, archive_directory = context.start_cluster(*CLUSTER_FLAGS), create_shared_directory(context)
    cluster.create_database("shop", *build_archive_flags(archive_directory), *flags)
    uri = cluster.get_uri("shop", "writes")
    run_query(uri, "CREATE TABLE orders (id int)", INSERT_ORDERS)
    return cluster, archive_directory, uri


def start_replica(context, uri, **settings):
    replica = StockServer(context, 1).copy_base_backup(uri, "--create-slot", "--slot=replica")
    (replica.data_directory / "standby.signal").touch()
    defaults = {"primary_conninfo": uri, "primary_slot_name": "replica", "wal_retrieve_retry_interval": "300ms"}
    return replica.start_server(**defaults, archive_mode="off", **settings)


def assert_replica_follows(replica, uri):
    expected_rows = run_query(uri, COUNT_ORDERS)
    wait_until(lambda: try_query(replica.uri, COUNT_ORDERS) == expected_rows, 20)
    assert_equal(f"rows of the replica ({replica.read_log(2)})", try_query(replica.uri, COUNT_ORDERS), expected_rows)


def start_source(context, *initdb_flags, **settings):
    source = StockServer(context).create_data_directory(*initdb_flags).start_server(**settings)
    run_query(source.uri, "CREATE TABLE orders (id int)", INSERT_100_ORDERS)
    return source


def start_import(cluster, source_uri, *flags):
    """Return the import's description once it follows the source."""
    cluster.require_command("database", "import", "shop", "--from", source_uri, "--cache-size", "32MB", *flags)
    return cluster.require_command("database", "list-imports")[0]


def wait_for_archive(uri, archive_directory, timeout_seconds=30):
    """End the current WAL segment, and return whether archive_directory has it within timeout_seconds."""
    statements = ("SELECT pg_logical_emit_message(false, 'test', '')", "SELECT pg_walfile_name(pg_switch_wal() - 1)")
    [(name,)] = run_query(uri, *statements)
    return wait_until((archive_directory / name).exists, timeout_seconds)
