"""Resource limits of a compute agent's process."""

import os
import subprocess

from reproductions.harness import BASE_PORT, assert_true, define_case, wait_until


@define_case(timeout_seconds=150)
def check_agent_refuses_file_size_limit(context):
    """Trigger: a second agent starts under a hard limit of 16 TiB. Control: only its soft limit is that."""
    cluster = context.start_cluster("--object-latency", "none")
    command = ["prlimit", f"--fsize={1 << 44}:{1 << 44 if context.should_inject_fault else 'unlimited'}"]
    command += [os.environ["BRANCHLINE_BINARY"], "serve", "compute-agent", "--name", "limited"]
    command += ["--config", cluster.configuration_path, "--data-directory", cluster.directory / "nodes" / "limited"]
    command += ["--control-port", BASE_PORT + 40, "--data-port", BASE_PORT + 41]
    log_path = cluster.directory / "logs" / "limited.log"
    log_file = context.enter_context(log_path.open("w"))
    process = subprocess.Popen(list(map(str, command)), env=cluster.environment, stdout=log_file, stderr=log_file)
    context.callback(process.wait)
    context.callback(process.kill)
    wait_until(lambda: process.poll() is not None or "limited" in cluster.get_registered_nodes(), 60)
    if context.should_inject_fault:
        assert_true(process.poll() and "file size limit" in log_path.read_text(), log_path.read_text())
    else:
        assert_true("limited" in cluster.get_registered_nodes(), log_path.read_text())
