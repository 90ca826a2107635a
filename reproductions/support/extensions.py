"""Builds C libraries for the pinned PostgreSQL."""

import os
import subprocess
from pathlib import Path

from reproductions.support.stock import create_shared_directory

JOB_WORKER_PATH = Path(__file__).parents[2] / "crates/branchline/tests/extensions/job_worker.c"


def compile_library(context, source):
    directory = create_shared_directory(context)
    include_directory, library = Path(os.environ["POSTGRES_BIN_DIR"]).parent / "include", directory / "example.so"
    (directory / "xlocale.h").write_text("#include <locale.h>\n")
    includes = [f"-I{path}" for path in (directory, include_directory / "server", include_directory)]
    command = ["cc", "-fPIC", "-shared", "-D_GNU_SOURCE", *includes, "-o", library, "-x", "c", "-"]
    subprocess.run(command, input=source, text=True, check=True)
    return library


def compile_job_worker(context):
    return compile_library(context, JOB_WORKER_PATH.read_text())
