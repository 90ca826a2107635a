"""The OpenAPI document, a client that is generated from it, and the examples of docs/tasks/ci.md."""

import importlib
import json
import os
import re
import subprocess
import sys
from pathlib import Path

from reproductions.harness import assert_equal, assert_true, define_case, run_query
from reproductions.support.access import CREATE_APPLICATION_ROLE
from reproductions.support.databases import CLUSTER_FLAGS

CI_PAGE_PATH = Path(__file__).parents[2] / "docs/tasks/ci.md"


def create_shop(cluster):
    uri = cluster.create_database("shop")
    run_query(uri, CREATE_APPLICATION_ROLE, "CREATE TABLE orders (id int PRIMARY KEY); ALTER TABLE orders OWNER TO app")
    run_query(uri, "INSERT INTO orders VALUES (1)")
    return uri


def run_script(cluster, script, variables=None):
    """Run script with `branchline` and this Python environment's programs in PATH, and return its output."""
    directories = [Path(os.environ["BRANCHLINE_BINARY"]).parent, Path(sys.executable).parent, os.environ["PATH"]]
    environment = cluster.environment | {"PATH": ":".join(map(str, directories))} | (variables or {})
    options = {"cwd": cluster.directory / "checkout", "env": environment, "text": True, "capture_output": True}
    result = subprocess.run(["bash", "-ec", script], check=False, **options)
    assert_true(result.returncode == 0, f"{script} failed: {result.stdout} {result.stderr}")
    return result.stdout


@define_case(timeout_seconds=240)
def check_generated_client_runs_test_branch_commands(context):
    """The document is valid, its client is generated without a warning, and that client runs each command of a CI job."""
    # These imports would slow the start of every other case.
    import httpx
    import openapi_spec_validator

    cluster = context.start_cluster(*CLUSTER_FLAGS)
    create_shop(cluster)
    base_url = f"http://127.0.0.1:{cluster.nodes['controller-1']['control_port']}"
    assert_equal("status of GET /", httpx.get(base_url, trust_env=False).status_code, 404)
    document = httpx.get(f"{base_url}/v1/openapi.json", trust_env=False).json()
    openapi_spec_validator.validate(document)
    output_directory = cluster.directory / "checkout"
    output_directory.mkdir()
    (output_directory / "openapi.json").write_text(json.dumps(document))
    run_script(cluster, "openapi-python-client generate --path openapi.json --meta none --fail-on-warning")
    sys.path.insert(0, str(output_directory))
    package, models = importlib.import_module("branchline_client"), importlib.import_module("branchline_client.models")
    names = [operation["operationId"] for path in document["paths"].values() for operation in path.values()]
    operations = {name: importlib.import_module(f"branchline_client.api.default.{name}") for name in names}

    def create_caller(token):
        client = package.AuthenticatedClient(base_url, token=token, httpx_args={"trust_env": False})

        def call_api(operation, *arguments, expected_status=200, **options):
            response = operations[operation].sync_detailed(*arguments, client=client, **options)
            assert_equal(f"status of {operation} with {response.content}", response.status_code, expected_status)
            return response.parsed

        return call_api

    call_as_admin = create_caller((cluster.directory / "api-token").read_text().strip())
    limits = {"max_branch_ttl_seconds": 3600, "max_storage_bytes": 1 << 30}
    token = call_as_admin("create_token", body=models.CreateToken("ci", models.TokenScope.BRANCHES, **limits))
    call_api = create_caller(token.token)
    creation = models.CreateBranch("job", replace=True, ttl_seconds=600)
    first, retried = (call_api("create_branch", "shop", body=creation, idempotency_key="1") for _ in range(2))
    assert_equal("created_at after a retry", retried.created_at, first.created_at)
    uri = call_api("get_branch_uri", "shop", "job", role="app").uri
    run_query(uri, "ALTER TABLE orders ADD note text", "DELETE FROM orders")
    changes = call_api("diff_schemas", "shop", "job", body=models.DiffSchemas()).changes
    assert_equal("changes", [(change.name, change.after) for change in changes], [("public.orders.note", "text")])
    assert_true(call_api("read_server_log", "shop", "job").lines, "the log has no lines")
    call_api("reset_branch", "shop", "job")
    assert_equal("rows after the reset", run_query(uri, "TABLE orders"), [(1,)])
    extended = call_api("update_branch", "shop", "job", body=models.UpdateBranch(ttl_seconds=3600))
    assert_true(extended.expires_at > first.expires_at, f"expires_at={extended.expires_at} has not increased")
    refusal = call_api("update_branch", "shop", "job", body=models.UpdateBranch(ttl_seconds=3601), expected_status=409)
    assert_equal("error code", refusal.error.code, "refused")
    call_api("delete_branch", "shop", "job")
    call_api("undelete_branch", "shop", "job")
    [usage] = call_api("list_usage", by=models.ListUsageBy.TOKEN)
    assert_equal("usage", (usage.name, usage.branch_count, usage.max_storage_bytes), ("ci", 1, 1 << 30))
    # Every other GET route that needs only these parameters must return what its schema declares.
    path_values = {"database": "shop", "branch": "main", "endpoint": "reads", "node": "gateway-1"}
    for operation in filter(None, (path.get("get") for path in document["paths"].values())):
        required = [parameter["name"] for parameter in operation["parameters"] if parameter.get("required")]
        if path_values.keys() >= set(required):
            call_as_admin(operation["operationId"], *map(path_values.get, required))
    return f"{len(operations)} operations"


@define_case(timeout_seconds=180)
def check_ci_examples_run_twice(context):
    """The first job ends before its last step, so the second must replace its branch."""
    import yaml

    cluster = context.start_cluster("--tls", *CLUSTER_FLAGS)
    production_uri = create_shop(cluster)
    (_, setup), (_, workflow), *files = re.findall(r"```(\w+)\n(.*?)```", CI_PAGE_PATH.read_text(), re.DOTALL)
    (cluster.directory / "checkout").mkdir()
    for _, text in files:
        (cluster.directory / "checkout" / text.split()[1]).write_text(text)
    values = {
        "github.event.number": "7",
        "secrets.BRANCHLINE_TOKEN": run_script(cluster, setup).splitlines()[-1],
        "vars.BRANCHLINE_API": f"https://127.0.0.1:{cluster.nodes['controller-1']['control_port']}",
        "vars.BRANCHLINE_CA_FILE": str(cluster.directory / "tls/ca.crt"),
    }
    job = yaml.safe_load(re.sub(r"\$\{\{ (\S+) }}", lambda match: values[match[1]], workflow))["jobs"]["test"]
    scripts = [step["run"] for step in job["steps"] if "run" in step]
    for steps in (scripts[:-1], scripts):
        output = "".join(run_script(cluster, script, job["env"]) for script in steps)
        for expected in ("2 passed", "+ extension vector", "+ table column public.orders.embedding"):
            assert_true(expected in output, f"output={output!r} lacks {expected!r}")
    branches = cluster.require_command("branch", "list", "shop")
    assert_equal("branches", [branch["name"] for branch in branches], ["main"])
    assert_equal("production's rows", run_query(production_uri, "TABLE orders"), [(1,)])
