"""The SQLSTATE of a request on `direct_uri` whose commit is saved although its server crashes."""

import psycopg

from reproductions.harness import assert_true, convert_error, define_case, open_connection, require_condition, run_query
from reproductions.support.databases import FAST_STORAGE_FLAGS, retry_query
from reproductions.support.disks import enter_mount_namespace, fill_disk, mount_small_disk


@define_case(timeout_seconds=150)
def check_saved_commit_on_direct_connection_gets_no_disk_full_error(context):
    """The control uses a gateway."""
    enter_mount_namespace()
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--compute-agents", 1)
    directory = mount_small_disk(context, cluster, "compute-agent-1", 400)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE orders (id int, padding text)")
    order_id, outcomes = 0, []
    for _ in range(4):
        retry_query(uri, "SELECT 1", 60)
        connection = open_connection(cluster.get_compute("shop")["direct_uri"] if context.should_inject_fault else uri)
        connection.execute("INSERT INTO orders VALUES (0, '')")
        filler_path, failure = fill_disk(directory), None
        try:
            for _ in range(20000):
                order_id += 1
                connection.execute("INSERT INTO orders VALUES (%s, repeat('x', 1500))", (order_id,))
        except psycopg.Error as error:
            failure = convert_error(error)
        filler_path.unlink()
        require_condition(failure, "no request failed")
        [(is_saved,)] = retry_query(uri, f"SELECT count(*) > 0 FROM orders WHERE id = {order_id}", 60)
        outcomes.append((failure, is_saved))
        assert_true(not is_saved or failure.sqlstate in (None, "08007"), f"id={order_id} is saved after {failure}")
    return outcomes
