//! `hash` either keeps a join that has no foreign key, or the masking is refused.

use super::{replace_rule, write_file, write_rules};
use crate::harness::TestCluster;

const SCHEMA: &str = "CREATE EXTENSION citext;
    CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    CREATE DOMAIN caseless_text AS text COLLATE caseless;
    CREATE DOMAIN hundreds AS numeric(6, -2);
    CREATE DOMAIN price AS hundreds;
    CREATE TYPE address AS (city text, street text);
    CREATE TABLE others (login text COLLATE caseless, alias caseless_text, amount numeric(6, -2), cost price, city citext,
        erased_addresses address[]);
    INSERT INTO others (city) VALUES ('İzmir');
    ALTER TYPE address DROP ATTRIBUTE street;
    CREATE TABLE parents (secret_code char(4) PRIMARY KEY);
    CREATE TABLE children (secret_parent text REFERENCES parents);
    INSERT INTO parents VALUES ('ab'); INSERT INTO children VALUES ('ab');
    CREATE TABLE narrow (id int, secret_name citext, secret_text text, secret_day date, secret_second timestamp(0),
        secret_millisecond timestamptz(3));
    INSERT INTO narrow SELECT id, name, name, date '2024-01-01' + id, times.time, times.time + id * interval '1 millisecond'
        FROM generate_series(1, 400) id, concat('ÉmileЖ Ế山 ß', id) AS name,
        LATERAL (SELECT timestamp '2024-01-01' + id * interval '77777 seconds') AS times (time);
    CREATE TABLE wide (id int, secret_name citext, secret_text citext, secret_day timestamp, secret_second timestamptz,
        secret_millisecond timestamp);
    INSERT INTO wide SELECT id, lower(secret_name), secret_text, secret_day, secret_second, secret_millisecond FROM narrow";
const JOIN_QUERY: &str = "SELECT count(*), count(*) FILTER (WHERE secret_name ~ 'mile') < 2
    FROM narrow JOIN wide USING (id, secret_name, secret_text, secret_day, secret_second, secret_millisecond)";

pub async fn check_hashed_joins(cluster: &TestCluster) {
    cluster.create_database("joins", &[]).await;
    cluster.run_sql("joins", SCHEMA).await;
    assert_eq!(cluster.run_sql("joins", JOIN_QUERY).await, "400|f");
    let expect_refusal = async |rules: &str, expected_message: &str| {
        let message = cluster.expect_failure(3, &["template", "create", "joins/masked", "--rules", rules]).await;
        assert!(message.contains(expected_message) && !message.contains("zmir"), "{expected_message}: {message}");
    };
    let unedited_rules = cluster.run_command(&["template", "rules", "joins"]).await.stdout;
    expect_refusal(&write_file(cluster, "unedited.toml", &unedited_rules), "no rule for").await;
    let rules = write_rules(cluster, "joins").await;
    for (assignment, expected_message) in [
        ("login = 'hash'", "others.login has a nondeterministic collation"),
        ("alias = 'hash'", "others.alias has a nondeterministic collation"),
        ("amount = 'hash'", "negative scale"),
        ("cost = 'hash'", "negative scale"),
        ("city = 'hash'", "citext with a letter of irregular case"),
        ("erased_addresses = 'keep'", "dropped attribute"),
    ] {
        expect_refusal(&replace_rule(cluster, &rules, assignment), expected_message).await;
    }
    cluster.run_json(&["template", "create", "joins/masked", "--rules", &rules]).await;
    cluster.run_json(&["branch", "create", "joins/test", "--from", "masked"]).await;
    assert_eq!(cluster.run_sql("joins/test", JOIN_QUERY).await, "400|t");

    // Only the check of a foreign key finds this violation, which production has too.
    cluster.run_sql("joins", "SET session_replication_role = replica; INSERT INTO children VALUES ('cd')").await;
    let message = cluster.expect_failure(3, &["template", "refresh", "joins/masked"]).await;
    assert!(message.contains("children_secret_parent_fkey"), "{message}");
}
