//! Masked templates: their life cycle, their refusals and the tokens that are limited to them.

mod markers;
mod oracle;
mod random_schema;
mod refresh_races;
mod rule_checks;

use branchline_local_cluster::Role;
use branchline_metadata::records::{BranchRecord, ComputeRecord};
use serde_json::{Value, json};

use self::oracle::Markers;
use crate::harness::{TestCluster, connect_to_uri, get_text, wait_until};

const SCHEMA: &str =
    "CREATE TABLE customers (id int PRIMARY KEY, secret_email text UNIQUE NOT NULL, replaced_name text);
    INSERT INTO customers SELECT id, 'RAWMARK_email_' || id, 'RAWMARK_name_' FROM generate_series(1, 100) id;
    CREATE TABLE orders (secret_customer text REFERENCES customers (secret_email), is_paid bool);
    INSERT INTO orders SELECT secret_email, true FROM customers";
const CONTENTS_QUERY: &str =
    "SELECT count(*), min(secret_email) FILTER (WHERE id = 1), min(replaced_name) FROM customers";

fn write_file(cluster: &TestCluster, name: &str, contents: &str) -> String {
    let path = cluster.get_directory().join(name);
    std::fs::write(&path, contents).unwrap();
    path.to_str().unwrap().to_owned()
}

/// Edits the printed rules, so that the prefix of a column's name selects its rule. Returns the file's path.
async fn write_rules(cluster: &TestCluster, database: &str) -> String {
    let printed_rules = cluster.run_command(&["template", "rules", database]).await;
    assert_eq!(printed_rules.exit_code, Some(0), "{}", printed_rules.stderr);
    let edit_line = |line: &str| match line.split(['_', ' ']).next() {
        Some("secret") => line.replace("keep", "hash"),
        Some("erased" | "data") => line.replace("keep", "null"),
        Some("replaced") => line.replace("\"keep\"", "{ expression = \"'row ' || id\" }"),
        _ => line.to_owned(),
    };
    let lines = printed_rules.stdout.lines().skip_while(|line| line.starts_with('#'));
    let rules: String = lines.map(|line| edit_line(line.trim_start_matches("# ")) + "\n").collect();
    write_file(cluster, "rules.toml", &rules)
}

/// Returns the path of a copy of the rules at `path`, in which `assignment` replaces its column's line.
fn replace_rule(cluster: &TestCluster, path: &str, assignment: &str) -> String {
    let prefix = format!("{} =", assignment.trim_start_matches('#').split(' ').next().unwrap());
    let rules = std::fs::read_to_string(path).unwrap();
    let lines: Vec<_> = rules.lines().map(|line| if line.starts_with(&prefix) { assignment } else { line }).collect();
    write_file(cluster, "changed-rules.toml", &lines.join("\n"))
}

async fn get_template(cluster: &TestCluster) -> Value {
    cluster.run_json(&["template", "list", "shop"]).await[0].take()
}

async fn read_new_branch(cluster: &TestCluster, branch: &str) -> String {
    assert_eq!(cluster.run_json(&["branch", "create", branch, "--from", "shop/masked"]).await["parent"], "masked");
    cluster.run_sql(branch, CONTENTS_QUERY).await
}

async fn check_refusals(cluster: &TestCluster, rules: &str) {
    for (exit_code, assignment, expected_message) in [
        (3, "#is_paid =", "no rule for postgres.public.orders.is_paid"),
        (2, "is_paid = 'shuffle'", "unknown variant"),
        (3, "is_paid = 'hash'", "has no hash"),
        (3, "secret_customer = 'keep'", "both or neither"),
        (3, "secret_customer = { expression = \"'nobody'\" }", "orders_secret_customer_fkey"),
        (3, "id = 'null'", "NOT NULL"),
        (3, "id = { expression = '1' }", "not unique"),
        (3, "id = { expression = 'secret_email::int' }", "SQLSTATE 22P02"),
        (3, "id = { expression = 'absent_column' }", "does not exist"),
    ] {
        let rules = replace_rule(cluster, rules, assignment);
        let message =
            cluster.expect_failure(exit_code, &["template", "create", "shop/masked", "--rules", &rules]).await;
        assert!(message.contains(expected_message) && !message.contains("RAWMARK"), "{assignment}: {message}");
    }
    cluster.expect_failure(3, &["template", "create", "shop/main", "--rules", rules]).await;
    assert_eq!(cluster.run_json(&["template", "list", "shop"]).await, json!([]));
    cluster.expect_failure(1, &["branch", "create", "shop/early", "--from", "masked"]).await;
    cluster.expect_failure(2, &["branch", "undelete", "shop/+masked"]).await;
}

/// `first_token` owns `shop/own`. Another token of the same template reaches only its own branches.
async fn check_second_token(cluster: &TestCluster, first_token: &str) {
    let token = cluster.run_json(&["token", "create", "bot", "--scope", "branches", "--from", "shop/masked"]).await;
    let token = format!("--token-file={}", write_file(cluster, "bot.token", &get_text(&token["token"])));
    cluster.run_json(&[&token, "branch", "create", "shop/bot"]).await;
    for arguments in [
        &["uri", "shop/own"][..],
        &["history", "shop/own"],
        &["logs", "shop/own"],
        &["branch", "create", "shop/copy", "--from", "own"],
        &["branch", "create", "shop/own", "--replace"],
        &["branch", "diff", "shop/bot", "own"],
        &["branch", "reset", "shop/own"],
        &["branch", "update", "shop/own", "--ttl", "1h"],
        &["branch", "delete", "shop/own"],
    ] {
        cluster.expect_failure(3, &[&[&*token], arguments].concat()).await;
    }
    let uri = get_text(&cluster.run_json(&[&token, "uri", "shop/bot"]).await["uri"]);
    connect_to_uri(&uri).await.unwrap();
    let own_uri = get_text(&cluster.run_json(&[first_token, "uri", "shop/own"]).await["uri"]);
    let (credentials, own_address) = (uri.split_once('@').unwrap().0, own_uri.split_once('@').unwrap().1);
    assert!(connect_to_uri(&format!("{credentials}@{own_address}")).await.is_err());

    let replacement = [first_token, "branch", "create", "shop/own", "--replace", "--from", "nested"];
    let message = cluster.expect_failure(3, &replacement).await;
    assert!(message.contains("from its descendant nested"), "{message}");
    let message = cluster.expect_failure(3, &[&token, "branch", "diff", "shop/masked"]).await;
    assert!(message.contains("template shop/masked has no parent"), "{message}");
}

async fn check_limited_token(cluster: &TestCluster) {
    let create_token = async |options: &[&str]| {
        let token = cluster.run_json(&[&["token", "create", "ci", "--scope", "branches"], options].concat()).await;
        format!("--token-file={}", write_file(cluster, "ci.token", &get_text(&token["token"])))
    };
    cluster.run_json(&[&create_token(&[]).await, "branch", "create", "shop/earlier"]).await;
    cluster.run_json(&["token", "delete", "ci"]).await;
    cluster.expect_failure(2, &["token", "create", "ci", "--scope", "restore", "--from", "shop/masked"]).await;
    cluster.expect_failure(1, &["token", "create", "ci", "--scope", "branches", "--from", "shop/main"]).await;
    let token = create_token(&["--from", "shop/masked"]).await;

    assert_eq!(cluster.run_json(&[&token, "branch", "create", "shop/own"]).await["parent"], "masked");
    cluster.run_json(&[&token, "branch", "create", "shop/nested", "--from", "own"]).await;
    let client =
        connect_to_uri(&get_text(&cluster.run_json(&[&token, "uri", "shop/nested"]).await["uri"])).await.unwrap();
    let query = "SELECT FROM customers JOIN orders ON secret_email = secret_customer WHERE secret_email !~ 'RAWMARK'";
    assert_eq!(client.execute(query, &[]).await.unwrap(), 100);
    // A hash keeps capitals, so one of 100 has these three by chance in 3% of the runs, and five in under 1e-9.
    let row_count = client.execute("SELECT FROM customers WHERE secret_email ~ 'RAW'", &[]).await.unwrap();
    assert!(row_count < 5, "row_count={row_count} hashes have kept a part of the marker");
    for source in ["shop", "shop/main", "shop/first", "shop/earlier"] {
        cluster.expect_failure(3, &[&token, "branch", "create", "shop/other", "--from", source]).await;
        cluster.expect_failure(3, &[&token, "uri", source]).await;
        cluster.expect_failure(3, &[&token, "history", source]).await;
    }
    check_second_token(cluster, &token).await;
    for command in ["rules", "refresh", "delete"] {
        cluster.expect_failure(3, &[&token, "template", command, "shop/masked"]).await;
    }
}

#[tokio::test]
async fn template_is_refused_created_refreshed_and_deleted() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--retention", "2s"]).await;
    cluster.run_sql("shop", SCHEMA).await;
    cluster.run_sql("shop", "ALTER DATABASE postgres SET log_min_messages = warning").await;
    let rules = write_rules(&cluster, "shop").await;
    check_refusals(&cluster, &rules).await;
    cluster.run_json(&["template", "create", "shop/masked", "--rules", &rules]).await;
    let first_contents = read_new_branch(&cluster, "shop/first").await;
    assert!(first_contents.starts_with("100|") && first_contents.ends_with("|row 1"), "{first_contents}");
    cluster.expect_failure(3, &["branch", "create", "shop/masked"]).await;
    cluster.expect_failure(1, &["uri", "shop/masked"]).await;
    cluster.expect_failure(3, &["endpoint", "set", "shop", "reads", "--branch", "first"]).await;
    check_limited_token(&cluster).await;

    // A new column stops the scheduled refreshes, and the last version stays.
    cluster.run_json(&["template", "refresh", "shop/masked", "--refresh-every", "1s"]).await;
    let insertion = "INSERT INTO customers VALUES (101, 'RAWMARK_email_101')";
    cluster.run_sql("shop", insertion).await;
    let insertion_time = branchline_types::Timestamp::now();
    let has_new_row =
        async || get_text(&get_template(&cluster).await["source_time"]).parse().ok() > Some(insertion_time);
    wait_until("a scheduled refresh has the new row", has_new_row).await;
    cluster.run_json(&["template", "refresh", "shop/masked", "--refresh-every", "never"]).await;
    let count_stale = async || cluster.read_metric(Role::Controller, "branchline_stale_templates").await;
    wait_until("no template is stale", async || count_stale().await == 0.0).await;
    cluster
        .run_sql("shop", "ALTER TABLE customers ADD erased_phone text; INSERT INTO customers VALUES (102, '')")
        .await;
    let message = cluster.expect_failure(3, &["template", "refresh", "shop/masked"]).await;
    assert!(message.contains("customers.erased_phone"), "{message}");
    assert_eq!(get_template(&cluster).await["refresh_error"], message);
    wait_until("the template is stale", async || count_stale().await == 1.0).await;
    let printed_rules = cluster.run_command(&["template", "rules", "shop/masked"]).await.stdout;
    assert!(
        printed_rules.contains("\n# erased_phone") && printed_rules.contains("\nsecret_email = \"hash\""),
        "{printed_rules}"
    );
    cluster.run_json(&["gc", "shop"]).await;
    assert_eq!(read_new_branch(&cluster, "shop/second").await, first_contents.replacen("100", "101", 1));

    cluster.run_json(&["template", "refresh", "shop/masked", "--rules", &write_rules(&cluster, "shop").await]).await;
    wait_until("no template is stale", async || count_stale().await == 0.0).await;
    cluster.run_json(&["branch", "create", "shop/third", "--from", "masked"]).await;
    cluster.run_json(&["template", "delete", "shop/masked"]).await;
    let metadata = cluster.open_metadata();
    wait_until("only the three copies that have branches are left", async || {
        metadata.list_records::<BranchRecord>(&()).await.unwrap().iter().filter(|branch| branch.is_internal()).count()
            == 3
    })
    .await;
    cluster.run_json(&["gc", "shop"]).await;
    assert_eq!(cluster.run_sql("shop/third", CONTENTS_QUERY).await, first_contents.replacen("100", "102", 1));
    assert_eq!(cluster.run_sql("shop/first", CONTENTS_QUERY).await, first_contents);
    let mut logged_markers = Markers::default();
    logged_markers.search_directory(&cluster.get_directory().join("logs"));
    assert_eq!(logged_markers, Markers::default());
}

#[tokio::test]
async fn interrupted_refresh_publishes_nothing_and_masks_once() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", SCHEMA).await;
    let rules = write_rules(&cluster, "shop").await;
    cluster.run_json(&["template", "create", "shop/masked", "--rules", &rules]).await;
    let first_contents = read_new_branch(&cluster, "shop/first").await;

    // The rule blocks while the file exists, after `orders` has been masked.
    let gate_file = tempfile::NamedTempFile::new().unwrap();
    let function = format!(
        "CREATE FUNCTION wait_for_gate() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        WHILE (pg_stat_file('{}', true)).size IS NOT NULL LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN 'new'; END $$",
        gate_file.path().display()
    );
    cluster.run_sql("shop", &function).await;
    let rules = replace_rule(&cluster, &rules, "replaced_name = { expression = 'wait_for_gate()' }");
    let refresh = ["template", "refresh", "shop/masked", "--rules", &rules];
    let metadata = cluster.open_metadata();
    let mut earlier_copies = Vec::new();
    let mut wait_for_partial_copy = async || {
        let mut copy = None;
        wait_until("a new copy is partly masked", async || {
            let branches = metadata.list_records::<BranchRecord>(&()).await.unwrap();
            let is_new_copy = |branch: &BranchRecord| {
                branch.is_internal() && branch.expires_at.is_some() && branch.deleted_at.is_none()
            };
            copy = branches
                .iter()
                .find(|branch| is_new_copy(branch) && !earlier_copies.contains(&branch.id))
                .map(|branch| branch.id);
            copy.is_some()
                && cluster.run_json(&["job", "list", "shop"]).await[0]["progress"] == "finished 1 of 2 tables"
        })
        .await;
        earlier_copies.extend(copy);
        metadata.get_required::<ComputeRecord>(&copy.unwrap()).await.unwrap().get_primary().node.to_string()
    };

    let cancellation = async {
        wait_for_partial_copy().await;
        let job = get_text(&cluster.run_json(&["job", "list", "shop"]).await[0]["id"]);
        cluster.run_json(&["job", "cancel", "shop", &job]).await;
    };
    tokio::join!(cluster.expect_failure(1, &refresh), cancellation);
    let faults = async {
        for index in 0..2 {
            let agent = wait_for_partial_copy().await;
            let node = ["controller-1", &agent][index];
            cluster.kill_nodes(&[node]).await;
            cluster.start_node(node).await;
        }
        wait_for_partial_copy().await;
        assert_eq!(read_new_branch(&cluster, "shop/during").await, first_contents);
        assert_eq!(cluster.run_json(&["branch", "list", "shop"]).await.as_array().unwrap().len(), 3);
        drop(gate_file);
    };
    tokio::join!(cluster.run_json(&refresh), faults);
    assert_eq!(read_new_branch(&cluster, "shop/after").await, first_contents.replace("row 1", "new"));
    let join = "SELECT count(*) FROM customers JOIN orders ON secret_email = secret_customer";
    assert_eq!(cluster.run_sql("shop/after", join).await, "100");
}
