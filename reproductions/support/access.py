"""Tokens, roles and local gateways."""

import os
import subprocess

from psycopg.conninfo import make_conninfo

from reproductions.harness import FIRST_PROXY_PORT, require_condition, run_statement, try_query, wait_until
from reproductions.support.nodes import pause_processes
from reproductions.support.stock import get_program_path

APPLICATION_PASSWORD = "application-password"
CREATE_APPLICATION_ROLE = f"CREATE ROLE app LOGIN PASSWORD '{APPLICATION_PASSWORD}'"
CREATE_LATIN1_DATABASE = "CREATE DATABASE legacy ENCODING 'LATIN1' TEMPLATE template0 LOCALE 'C' LOCALE_PROVIDER libc"


def create_token(cluster, name, scope, *flags):
    """Return the command-line flags that authenticate with the new token."""
    token_path = cluster.directory / f"{name}.token"
    token_path.write_text(cluster.require_command("token", "create", name, "--scope", scope, *flags)["token"])
    return ("--token-file", token_path)


def start_local_gateway(context, cluster):
    """Start a local gateway for a cluster with TLS, on FIRST_PROXY_PORT."""
    command = [os.environ["BRANCHLINE_BINARY"], "serve", "local-gateway", "--port", str(FIRST_PROXY_PORT)]
    command += ["--gateways", f"127.0.0.1:{cluster.nodes['gateway-1']['data_port']}"]
    command += [*create_token(cluster, "web", "gateway"), "--ca-file", cluster.directory / "tls" / "ca.crt"]
    process = subprocess.Popen(command, env=cluster.environment, stderr=subprocess.DEVNULL)
    context.callback(process.wait)
    context.callback(process.kill)


def replace_login(uri, role, password=APPLICATION_PASSWORD, **options):
    return make_conninfo(uri, user=role, password=password, **options)


def run_psql(connection_text, statement):
    """Unlike psycopg, psql accepts a connection_text that is not valid UTF-8."""
    command = [get_program_path("psql"), "-XAt", connection_text, "-c", statement]
    return subprocess.run(command, capture_output=True, timeout=30, check=False)


def create_token_branch(cluster, token_flags, branch, *flags):
    """Return the URI of branch_owner."""
    cluster.require_command(*token_flags, "branch", "create", branch, *flags)
    return cluster.require_command(*token_flags, "uri", branch)["uri"]


def commit_random_keys(context, cluster, uri):
    """Commit 5 MB of random data. A running controller could measure its archived WAL first, and refuse the commit."""
    connection = context.open_connection(uri)
    with pause_processes(cluster.list_processes(*cluster.list_nodes("controller"))):
        run_statement(connection, "CREATE TABLE keys AS SELECT gen_random_uuid() FROM generate_series(1, 320000)")
    connection.close()


def list_stopped_nodes(cluster):
    return [name for name, node in cluster.get_node_statuses().items() if not node["pid"]]


def list_panics(cluster):
    paths = sorted((cluster.directory / "logs").glob("*.log"))
    lines = ((path.stem, line) for path in paths for line in path.read_text(errors="replace").splitlines())
    return [f"{name}: {line.partition('panicked at ')[2]}" for name, line in lines if "panicked at " in line]


def list_accepted_passwords(uri, *passwords):
    return [
        password
        for password in passwords
        if try_query(make_conninfo(uri, user="dispatch", password=password), "SELECT 1") == [(1,)]
    ]


def get_local_uri(uri):
    """Return uri for the local gateway, once that accepts logins."""
    local_uri = make_conninfo(uri, host="127.0.0.1", port=FIRST_PROXY_PORT, sslmode="disable")
    require_condition(
        wait_until(lambda: try_query(local_uri, "SELECT 1") == [(1,)], 30), "the local gateway has no login"
    )
    return local_uri
