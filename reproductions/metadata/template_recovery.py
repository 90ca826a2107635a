"""A template whose current version forks from commits that no log disk has."""

import re

from reproductions.harness import assert_equal, define_case, run_query
from reproductions.support.databases import FAST_STORAGE_FLAGS
from reproductions.support.disasters import restore_from_bucket


@define_case(timeout_seconds=300)
def check_recovery_steps_work_after_recent_template_refresh(context):
    """Follows "Only the bucket is left", with step 4 of "Two of three log disks are gone".

    Trigger: the template is refreshed before its source's last commit is archived. Control: `gc` archives it first.
    """
    settings = {"log_server.archive_interval_millis": 600_000}
    cluster = context.start_cluster(*FAST_STORAGE_FLAGS, "--page-servers", 1, settings=settings)
    uri = cluster.create_database("shop")
    run_query(uri, "CREATE TABLE people (id int)")
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text('[postgres."public.people"]\nid = "hash"\n')
    cluster.require_command("template", "create", "shop/masked", "--rules", rules_path)
    cluster.require_command("gc", "shop")
    run_query(uri, "INSERT INTO people VALUES (1)")
    if not context.should_inject_fault:
        cluster.require_command("gc", "shop")
    cluster.require_command("template", "refresh", "shop/masked")
    restore_from_bucket(cluster)

    result = cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    for name in re.findall(r"but branch (\S+) needs", result.error.get("message", "")):
        deletion = cluster.run_command("branch", "delete", f"shop/{name}")
        assert_equal(f"exit code of branch delete shop/{name} ({deletion})", deletion.exit_code, 0)
        result = cluster.run_command("branch", "recover", "--all", "--accept-data-loss")
    assert_equal(f"exit code of branch recover ({result})", result.exit_code, 0)
    assert_equal("template count", len(cluster.require_command("template", "list", "shop")), 1)
    cluster.require_command("template", "refresh", "shop/masked")
    cluster.require_command("branch", "create", "shop/test", "--from", "masked")
    rows = run_query(cluster.get_uri("shop/test"), "SELECT count(*) FROM people")
    assert_equal("rows after a refresh", rows, run_query(cluster.get_uri("shop"), "SELECT count(*) FROM people"))
