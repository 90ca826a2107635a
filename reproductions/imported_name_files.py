"""Files of names in the pg_hba.conf of an import's source, which the import splits into words (IMP3, IMP5)."""

from psycopg.conninfo import make_conninfo

from .harness import REFUSED_EXIT_CODE, assert_equal, assert_true, define_case, require_equal, run_query, try_query
from .operators_support import CLUSTER_FLAGS, StockServer


def can_log_in(uri):
    return try_query(make_conninfo(uri, user="guest", password="secret"), "SELECT 1") == [(1,)]


def import_name_file(context, contents):
    """Return the cluster and the import's result. The source admits only postgres and the roles in `contents`."""
    cluster, source = context.start_cluster(*CLUSTER_FLAGS), StockServer(context).create_data_directory()
    (source.data_directory / "roles").write_bytes(contents)
    rules = [f"host all {roles} 127.0.0.1/32 scram-sha-256\n" for roles in ("postgres", "@roles")]
    (source.data_directory / "pg_hba.conf").write_text("".join(rules))
    run_query(source.start_server().uri, "CREATE ROLE guest LOGIN PASSWORD 'secret'")
    require_equal("login on the source", can_log_in(source.uri), False)
    return cluster, cluster.run_command("database", "import", "shop", "--from", source.uri, "--cutover")


@define_case(timeout_seconds=150)
def check_import_admits_no_role_through_keyword_with_unclosed_quote(context):
    """Trigger: the file has `"all`, whose quote PostgreSQL closes at the end of the line. Control: it has `"all"`."""
    cluster, result = import_name_file(context, b'"all\n' if context.should_inject_fault else b'"all"\n')
    if result.exit_code != REFUSED_EXIT_CODE:
        require_equal("exit code of the import", result.exit_code, 0)
        assert_equal("login on the imported database", can_log_in(cluster.get_uri("shop")), False)


@define_case(timeout_seconds=150)
def check_import_accepts_latin1_comment_in_name_file(context):
    """Trigger: a comment in the file is Latin-1. Control: it is UTF-8."""
    encoding = "latin1" if context.should_inject_fault else "utf8"
    _, result = import_name_file(context, "staff # M\u00fcller\n".encode(encoding))
    assert_true(result.exit_code == 0, f"import: {result}")
