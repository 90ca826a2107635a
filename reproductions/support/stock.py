"""Stock PostgreSQL servers and programs."""

import os
import pwd
import shutil
import subprocess
import tempfile
from pathlib import Path

from reproductions.harness import BASE_PORT, format_text, require_condition, try_query, wait_until

STOCK_PORT = BASE_PORT + 39
FIRST_STOCK_PORT = BASE_PORT + 34
STOCK_PASSWORD = "stock-password"


def get_program_path(name):
    return Path(os.environ["POSTGRES_BIN_DIR"], name)


def start_stock_server(context, port=STOCK_PORT, settings=""):
    """Return the URI of a new stock PostgreSQL server."""
    directory = Path(tempfile.mkdtemp(prefix="stock-"))
    context.callback(shutil.rmtree, directory, ignore_errors=True)
    user = "nobody" if os.geteuid() == 0 else None
    if user:
        shutil.chown(directory, user)

    def run_program(name, *arguments):
        command = [get_program_path(name), "-D", str(directory / "data"), *arguments]
        subprocess.run(command, user=user, cwd=directory, check=True, stdout=subprocess.DEVNULL, timeout=60)

    run_program("initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync")
    options = f"-p {port} -k {directory} -c timezone=UTC -c max_prepared_transactions=10 {settings}"
    run_program("pg_ctl", "-o", options, "-l", str(directory / "server.log"), "start")
    context.callback(run_program, "pg_ctl", "-m", "fast", "stop")
    return f"postgresql://postgres@127.0.0.1:{port}/postgres"


def run_postgres_program(name, *arguments, **options):
    command = [get_program_path(name), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False, **options)
    require_condition(result.returncode == 0, f"{name}: exit_code={result.returncode} stderr={result.stderr}")
    return result.stdout


def get_user_options():
    """Return the options of subprocess that drop root privileges, which PostgreSQL refuses."""
    if os.geteuid() != 0:
        return {}
    user = pwd.getpwnam("nobody")
    return {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []}


def run_program(name, *arguments, timeout_seconds=90):
    command = [get_program_path(name), *map(str, arguments)]
    options = {"capture_output": True, "text": True, "timeout": timeout_seconds, "cwd": "/"}
    return subprocess.run(command, check=False, **options, **get_user_options())


def require_program(name, *arguments):
    result = run_program(name, *arguments)
    require_condition(result.returncode == 0, f"{name}: exit_code={result.returncode} {format_text(result.stderr)}")
    return result.stdout


def start_program(context, name, *arguments, **options):
    command = [get_program_path(name), *map(str, arguments)]
    process = subprocess.Popen(command, cwd="/", **options, **get_user_options())
    context.callback(process.wait)
    context.callback(process.kill)
    return process


def create_shared_directory(context):
    """Return a temporary directory that every user can write."""
    directory = Path(tempfile.mkdtemp(prefix="stock-")).resolve()
    context.callback(shutil.rmtree, directory, ignore_errors=True)
    directory.chmod(0o777)
    return directory


class StockServer:
    """A stock PostgreSQL server on the port FIRST_STOCK_PORT + port_index."""

    def __init__(self, context, port_index=0):
        self.directory, self.port = create_shared_directory(context), FIRST_STOCK_PORT + port_index
        self.data_directory, self.log_path = self.directory / "data", self.directory / "server.log"
        self.uri = f"postgresql://postgres:{STOCK_PASSWORD}@127.0.0.1:{self.port}/postgres"
        context.callback(self.stop_server, "immediate")

    def create_data_directory(self, *initdb_flags):
        password_path = self.directory / "password"
        password_path.write_text(STOCK_PASSWORD)
        flags = ("--no-sync", "--username=postgres", "--auth=scram-sha-256", f"--pwfile={password_path}")
        require_program("initdb", *flags, "--encoding=UTF8", "--locale=C", *initdb_flags, self.data_directory)
        return self

    def copy_base_backup(self, uri, *flags):
        require_program(
            "pg_basebackup", "--dbname", uri, "--pgdata", self.data_directory, "--checkpoint=fast", "--no-sync", *flags
        )
        (self.data_directory / "pg_hba.conf").write_text("host all all 127.0.0.1/32 trust\n")
        return self

    def add_settings(self, **settings):
        with (self.data_directory / "postgresql.auto.conf").open("a") as file:
            for name, value in settings.items():
                escaped_value = str(value).replace("'", "''")
                file.write(f"{name} = '{escaped_value}'\n")
        return self

    def try_start(self, **settings):
        defaults = {"port": self.port, "listen_addresses": "127.0.0.1", "unix_socket_directories": "", "fsync": "off"}
        self.add_settings(**defaults | {"shared_buffers": "16MB"} | settings)
        return run_program("pg_ctl", "start", "-t", 40, "-D", self.data_directory, "-l", self.log_path).returncode == 0

    def start_server(self, **settings):
        require_condition(self.try_start(**settings), f"the stock server did not start: {self.read_log()}")
        return self

    def stop_server(self, mode="fast"):
        run_program("pg_ctl", "stop", "-D", self.data_directory, "-m", mode)

    def read_log(self, line_count=4):
        lines = self.log_path.read_text().splitlines() if self.log_path.exists() else []
        return " | ".join(line.split("] ", 1)[-1] for line in lines[-line_count:])

    def read_errors(self):
        lines = self.log_path.read_text().splitlines()
        return " | ".join(line.split("] ", 1)[-1] for line in lines if "FATAL:" in line or "PANIC:" in line)[-300:]

    def recover_from_archive(self, archive_directory, **settings):
        """Run archive recovery as docs/replication.md describes. Return whether the server left recovery."""
        (self.data_directory / "recovery.signal").touch()
        settings = {"restore_command": f"cp {archive_directory}/%f %p", "archive_mode": "off"} | settings
        has_started = self.try_start(**settings)
        return has_started and wait_until(lambda: try_query(self.uri, "SELECT pg_is_in_recovery()") == [(False,)], 30)
