"""A replaced server whose archive_command is still running after the swap (REP7, REP8)."""

from .harness import assert_equal, define_case, is_running, require_condition, run_query, try_query, wait_until
from .operators_support import CLUSTER_FLAGS, StockServer, create_shared_directory, wait_for_archive

CIPHER = "openssl enc -aes-256-ctr -pbkdf2 -k secret"
COUNT_ORDERS = "SELECT count(*) FROM orders"


def build_slow_reader(directory):
    """Return a command that prints %p. The first one after `arm` exists stops halfway, until `resume` exists."""
    return (
        f"{{ head -c 500000 %p; if rm {directory}/arm 2>/dev/null; then echo %f > {directory}/stalled; "
        f"until test -f {directory}/resume; do sleep 0.1; done; fi; tail -c +500001 %p; }}"
    )


def create_database(context, command):
    cluster = context.start_cluster(*CLUSTER_FLAGS)
    uri = cluster.create_database("shop", "--set", "archive_mode=on", "--set", f"archive_command=umask 022; {command}")
    run_query(uri, "CREATE TABLE orders (id int)")
    return cluster, uri


def stall_command(uri, directory):
    """Return the name of a full segment whose command has stopped halfway."""
    require_condition(wait_for_archive(uri, directory), "archiving has not begun")
    (directory / "arm").touch()
    run_query(uri, "INSERT INTO orders SELECT generate_series(1, 50000)")
    require_condition(wait_until((directory / "stalled").exists, 30), "the command did not stall")
    return wait_until((directory / "stalled").read_text, 5).strip()


@define_case(timeout_seconds=200)
def check_swap_during_encrypting_archive_command_keeps_archive_valid(context):
    """Trigger: a swap while the command encrypts a segment to a temporary name. Control: the command finishes first.

    The command renames its output atomically, and accepts an existing file only if it has the same plaintext.
    """
    directory = create_shared_directory(context)
    target = f"{directory}/%f"
    cluster, uri = create_database(
        context,
        f"if test -f {target}; then {CIPHER} -d -in {target} | cmp - %p; "
        f"else {build_slow_reader(directory)} | {CIPHER} > {target}.tmp && mv {target}.tmp {target}; fi",
    )
    backup = StockServer(context).copy_base_backup(uri, "--wal-method=none")
    name, postmaster = stall_command(uri, directory), cluster.list_server_processes(cluster.get_compute("shop"))[0]
    if context.should_inject_fault:
        cluster.require_command("swap", "shop")
        # The file appears here only if the new server runs the command beside the replaced one.
        wait_until((directory / name).exists, 10)
    (directory / "resume").touch()
    require_condition(wait_for_archive(uri, directory, 60), "archiving has stopped")
    failed_count = run_query(uri, "SELECT failed_count FROM pg_stat_archiver")
    if context.should_inject_fault:
        require_condition(wait_until(lambda: not is_running(postmaster), 60), "the replaced server has not ended")
    backup.recover_from_archive(directory, restore_command=f"test -f {target} && {CIPHER} -d -in {target} -out %p")
    assert_equal(f"recovered rows ({failed_count=})", try_query(backup.uri, COUNT_ORDERS), [(50000,)])
