"""Mistakes on the database `shop`, and their reversals."""

import json

from reproductions.harness import run_statement

GET_XID = "SELECT pg_current_xact_id()::text::bigint"


def commit_mistake(context, shop, statement, concurrent_statement="SELECT"):
    """Return the XID of statement. Another connection commits concurrent_statement just before its commit."""
    with context.open_connection(shop.writes_uri) as connection, connection.transaction():
        connection.execute(statement)
        shop.run_writes(concurrent_statement)
        return run_statement(connection, GET_XID)[0][0]


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def run_reversal(shop, xids, *flags):
    """Return the CommandResult and the conflicts."""
    path = shop.cluster.directory / "conflicts.jsonl"
    arguments = ("revert", "shop", *(f"--xid={xid}" for xid in xids), "--conflicts-file", path, *flags)
    return shop.cluster.run_command(*arguments), read_json_lines(path)


def sum_rows(result, *kinds):
    """Return the total of each kind of rows, such as `clean`, or the result of a failed command."""
    if result.exit_code != 0:
        return result
    return [sum(table[f"{kind}_rows"] for table in result.value["tables"]) for kind in kinds]
