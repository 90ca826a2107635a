"""An old value that a template keeps, and changes that `branch diff` omits."""

from psycopg.conninfo import make_conninfo

from reproductions.harness import assert_equal, define_case, run_query
from reproductions.templates.masking import create_masked_branch, create_template, start_shop


@define_case(timeout_seconds=120)
def check_template_lacks_overwritten_stored_default_of_kept_table(context):
    """Trigger: VACUUM has removed the old rows, so the table stays shared. Control: VACUUM FULL."""
    cluster, uri = start_shop(
        context,
        """CREATE TABLE notes (id int); INSERT INTO notes VALUES (1); ALTER TABLE notes ADD body text DEFAULT 'secret';
        ALTER TABLE notes ALTER body DROP DEFAULT; UPDATE notes SET body = 'erased'""",
    )
    run_query(uri, "VACUUM notes" if context.should_inject_fault else "VACUUM FULL notes")
    query = "SELECT attmissingval::text FROM pg_attribute WHERE attmissingval IS NOT NULL"
    assert_equal("stored defaults", run_query(create_masked_branch(cluster, create_template(cluster)), query), [])


@define_case(timeout_seconds=120)
def check_template_shares_kept_table_whose_rows_have_its_stored_defaults(context):
    cluster, uri = start_shop(
        context,
        """CREATE TABLE notes (id int); INSERT INTO notes VALUES (1);
        ALTER TABLE notes ADD "Body" text DEFAULT 'it''s', ADD is_open bool DEFAULT true, ADD tags int[] DEFAULT '{1,2}',
            ADD payload json DEFAULT '{}', ADD created_at timestamptz DEFAULT now()""",
    )
    query = "SELECT pg_relation_filenode('notes'), notes::text FROM notes"
    branch_uri = create_masked_branch(cluster, create_template(cluster))
    assert_equal("file number and rows", run_query(branch_uri, query), run_query(uri, query))


@define_case(timeout_seconds=120)
def check_schema_diff_reports_change_of_builtin_text_search_configuration(context):
    """Trigger: the branch alters the configuration english. Control: a copy of it."""
    cluster, _ = start_shop(context, "CREATE TEXT SEARCH CONFIGURATION catalog (COPY = english)")
    cluster.require_command("branch", "create", "shop/a")
    name = "english" if context.should_inject_fault else "catalog"
    run_query(
        cluster.get_uri("shop/a"), f"ALTER TEXT SEARCH CONFIGURATION {name} ALTER MAPPING FOR asciiword WITH simple"
    )
    assert_equal("change count", len(cluster.require_command("branch", "diff", "shop/a")["changes"]), 1)


@define_case(timeout_seconds=120)
def check_schema_diff_lists_exactly_the_changed_predefined_objects(context):
    cluster, _ = start_shop(
        context,
        """CREATE ROLE clerk; CREATE EXTENSION unaccent; CREATE EXTENSION hstore VERSION '1.7'; CREATE EXTENSION citext;
        CREATE SCHEMA tools; CREATE TABLE notes (id int)""",
    )
    cluster.require_command("branch", "create", "shop/a")
    run_query(
        cluster.get_uri("shop/a"),
        """ALTER TEXT SEARCH DICTIONARY english_stem (STOPWORDS); ALTER FUNCTION md5(text) OWNER TO clerk;
        ALTER FUNCTION unaccent(text) IMMUTABLE; COMMENT ON TYPE notes IS 'row'; COMMENT ON TYPE notes[] IS 'array';
        DROP TEXT SEARCH CONFIGURATION danish; CREATE EXTENSION pg_trgm; ALTER EXTENSION hstore UPDATE;
        ALTER EXTENSION citext SET SCHEMA tools""",
    )
    names = sorted(change["name"] for change in cluster.require_command("branch", "diff", "shop/a")["changes"])
    expected_names = ["citext", "hstore", "pg_catalog.danish", "pg_catalog.english_stem"]
    expected_names += ["pg_catalog.md5(pg_catalog.text)", "pg_trgm", "public.notes", "public.notes[]"]
    assert_equal("changed objects", names, [*expected_names, "public.unaccent(pg_catalog.text)"])


@define_case(timeout_seconds=120)
def check_template_accepts_stored_default_that_is_not_utf8(context):
    """Trigger: an added column's default has a Latin-1 byte. Control: only a row has that byte."""
    cluster, uri = start_shop(
        context, "CREATE DATABASE legacy ENCODING 'SQL_ASCII' LOCALE 'C' LOCALE_PROVIDER libc TEMPLATE template0"
    )
    default = r"E'K\xf6ln'" if context.should_inject_fault else "'Bonn'"
    run_query(
        make_conninfo(uri, dbname="legacy", client_encoding="UTF8"),
        "CREATE TABLE depots (id int); INSERT INTO depots VALUES (1)",
        rf"ALTER TABLE depots ADD city text DEFAULT {default}; INSERT INTO depots VALUES (2, E'K\xf6ln')",
    )
    result = create_template(cluster)
    assert_equal(f"exit_code of template create ({result})", result.exit_code, 0)
