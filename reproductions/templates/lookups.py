"""Expressions that read other tables."""

from reproductions.harness import REFUSED_EXIT_CODE, assert_equal, define_case, run_query
from reproductions.templates.masking import create_masked_branch, create_template, format_expression, start_shop


@define_case(timeout_seconds=120)
def check_expression_reads_every_row_of_kept_inheritance_parent(context):
    """Trigger: the lookup table's child once had a further column, so it is rewritten. Control: it never had one."""
    alteration = "ALTER TABLE new_aliases ADD note text; ALTER TABLE new_aliases DROP note"
    cluster, _ = start_shop(
        context,
        f"""CREATE TABLE aliases (id int, alias text); CREATE TABLE new_aliases (PRIMARY KEY (id)) INHERITS (aliases);
        INSERT INTO new_aliases SELECT id, 'alias' FROM generate_series(1, 200000) id;
        CREATE TABLE customers AS SELECT id * 2000 AS id, 'raw' AS name FROM generate_series(1, 100) id;
        {alteration if context.should_inject_fault else ""}""",
    )
    lookup = "coalesce((SELECT alias FROM aliases WHERE aliases.id = customers.id), name)"
    result = create_template(cluster, name=format_expression(lookup))
    if result.exit_code == REFUSED_EXIT_CODE and context.should_inject_fault:
        return str(result)
    names = run_query(create_masked_branch(cluster, result), "SELECT name, count(*) FROM customers GROUP BY name")
    assert_equal("names", names, [("alias", 100)])
    return None


@define_case(timeout_seconds=120)
def check_expression_whose_function_reads_rewritten_table_is_refused(context):
    """Trigger: the table that the function reads once had a further column, so it is rewritten. Control: it never had one."""
    alteration = "ALTER TABLE aliases ADD note text; ALTER TABLE aliases DROP note"
    cluster, _ = start_shop(
        context,
        f"""CREATE TABLE aliases AS SELECT 1 AS id, 'alias' AS alias; CREATE TABLE customers AS SELECT 1 AS id, 'raw' AS name;
        CREATE FUNCTION find_alias(int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT alias FROM aliases WHERE id = $1); END';
        {alteration if context.should_inject_fault else ""}""",
    )
    result = create_template(cluster, name=format_expression("coalesce(find_alias(id), name)"))
    actual = (result.exit_code, "aliases, which is incomplete" in str(result.error))
    assert_equal(
        f"exit code and cause of {result}",
        actual,
        (REFUSED_EXIT_CODE, True) if context.should_inject_fault else (0, False),
    )


@define_case(timeout_seconds=120)
def check_function_with_exception_handler_keeps_no_raw_value(context):
    """Trigger: the table that the function reads once had a further column, so it is rewritten. Control: it never had one."""
    alteration = "ALTER TABLE aliases ADD note text; ALTER TABLE aliases DROP note"
    cluster, _ = start_shop(
        context,
        f"""CREATE TABLE aliases (id int PRIMARY KEY, alias text);
        INSERT INTO aliases SELECT id, 'alias' FROM generate_series(1, 200000) id;
        CREATE TABLE customers AS SELECT id * 2000 AS id, 'raw' AS name FROM generate_series(1, 100) id;
        CREATE FUNCTION find_alias(int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN
            SELECT alias INTO STRICT result FROM public.aliases WHERE id = $1; RETURN result;
            EXCEPTION WHEN no_data_found THEN RETURN NULL; END $$;
        {alteration if context.should_inject_fault else ""}""",
    )
    result = create_template(cluster, name=format_expression("coalesce(find_alias(id), name)"))
    if result.exit_code == REFUSED_EXIT_CODE and context.should_inject_fault:
        return str(result)
    names = run_query(create_masked_branch(cluster, result), "SELECT name, count(*) FROM customers GROUP BY name")
    assert_equal("names", names, [("alias", 100)])
    return None


@define_case(timeout_seconds=120)
def check_expression_reads_every_row_of_materialized_view(context):
    """Trigger: the lookup is a materialized view of a kept table. Control: a plain view."""
    kind = "MATERIALIZED VIEW" if context.should_inject_fault else "VIEW"
    cluster, _ = start_shop(
        context,
        f"""CREATE TABLE words AS SELECT id, 'alias' AS alias FROM generate_series(1, 100) id;
        CREATE {kind} aliases AS TABLE words;
        CREATE TABLE customers AS SELECT id, 'raw' AS name FROM generate_series(1, 100) id""",
    )
    lookup = "coalesce((SELECT alias FROM aliases WHERE aliases.id = customers.id), name)"
    result = create_template(cluster, name=format_expression(lookup))
    if result.exit_code == REFUSED_EXIT_CODE and context.should_inject_fault:
        return str(result)
    names = run_query(create_masked_branch(cluster, result), "SELECT name, count(*) FROM customers GROUP BY name")
    assert_equal("names", names, [("alias", 100)])
    return None
