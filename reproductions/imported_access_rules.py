"""Access rules that an import reads from its source's pg_hba.conf."""

from pathlib import Path

from psycopg.conninfo import make_conninfo

from .clients_support import start_stock_server
from .harness import (
    REFUSED_EXIT_CODE,
    QueryFailure,
    assert_true,
    define_case,
    require_condition,
    require_equal,
    run_query,
    try_query,
    wait_until,
)


@define_case(timeout_seconds=150)
def check_import_admits_no_role_through_quoted_keyword_in_name_file(context):
    """Trigger: the quoted role name "all" is in an @file of pg_hba.conf. Control: it is in pg_hba.conf itself."""
    cluster, source_uri = context.start_cluster(), start_stock_server(context)
    run_query(source_uri, "ALTER ROLE postgres PASSWORD 'secret'", "CREATE ROLE outsider LOGIN PASSWORD 'secret'")
    data_directory = Path(run_query(source_uri, "SHOW data_directory")[0][0])
    (data_directory / "roles").write_text('"all"\n')
    (data_directory / "roles").chmod(0o644)
    roles = "@roles" if context.should_inject_fault else '"all"'
    (data_directory / "pg_hba.conf").write_text(
        f"host all,replication postgres 127.0.0.1/32 trust\nhost all {roles} 127.0.0.1/32 scram-sha-256\n"
    )
    run_query(source_uri, "SELECT pg_reload_conf()")

    def is_outsider_rejected(uri):
        return isinstance(try_query(make_conninfo(uri, user="outsider", password="secret"), "SELECT 1"), QueryFailure)

    require_condition(wait_until(lambda: is_outsider_rejected(source_uri), 10), "the source admits the role outsider")
    result = cluster.run_command("database", "import", "shop", "--from", source_uri.replace("@", ":secret@"))
    if result.exit_code == REFUSED_EXIT_CODE:
        return str(result)
    require_equal("exit code of the import", result.exit_code, 0)
    cluster.require_command("database", "cutover", "shop")
    assert_true(is_outsider_rejected(cluster.get_uri("shop")), "the imported database admits the role outsider")
    return None
