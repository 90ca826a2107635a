//! Reads the source's `pg_hba.conf`, with its included files, as access rules. The controller validates the result.

use branchline_types::{Error, Result, Secret};
use serde::Deserialize;

use crate::connection::{SourceConnection, parse_column};

/// The view omits quotes, so a name that is also a keyword is ambiguous if its file, or a file of names that it refers to
/// with `@`, quotes it anywhere. PostgreSQL nests such files at most 10 deep. Words and paths are in the
/// `escape` format of `bytea`, because the files can have any encoding.
const RULES_QUERY: &str = r##"WITH RECURSIVE words (file_name, path, word, depth) AS (
    SELECT DISTINCT file_name, '', '@"' || encode(convert_to(file_name, getdatabaseencoding()), 'escape') || '"', 0 FROM pg_hba_file_rules
    UNION SELECT file_name, included_path, matches[1], depth + 1
    FROM words, replace(substr(word, 2), '"', '') name,
        concat(CASE WHEN name NOT LIKE '/%' THEN substring(path FROM '.*/') END, name) included_path,
        regexp_matches(CASE WHEN word LIKE '@_%' THEN encode(pg_read_binary_file(
            convert_from(decode(included_path, 'escape'), getdatabaseencoding()), true), 'escape') END,
            '#[^\n]*|((?:"[^"\r\n]*(?:"|(?=[\r\n])|$)|[^\s,#"])+)', 'g') matches
    WHERE word LIKE '@_%' AND depth <= 10)
SELECT to_json(rule) FROM (
    SELECT *, EXISTS (
        SELECT FROM unnest(database || user_name) token, words
        WHERE token ~ '^(all|sameuser|samerole|samegroup|replication|[+].*)$' AND words.file_name = rules.file_name
            AND word LIKE '"%'
            AND replace(word, '"', '') = replace(encode(convert_to(token, getdatabaseencoding()), 'escape'), '"', '')
    ) AS is_ambiguous
    FROM pg_hba_file_rules rules WHERE type IS DISTINCT FROM 'local' ORDER BY rule_number) rule"##;

/// A row of `RULES_QUERY`. One with an `error` has no other optional field.
#[derive(Deserialize)]
struct SourceRule {
    file_name: String,
    line_number: u32,
    r#type: Option<String>,
    database: Option<Vec<String>>,
    user_name: Option<Vec<String>>,
    address: Option<String>,
    netmask: Option<String>,
    auth_method: Option<String>,
    options: Option<Vec<String>>,
    error: Option<String>,
    is_ambiguous: bool,
}

pub async fn read_access_rules(uri: &Secret) -> Result<String> {
    let connection = &mut SourceConnection::connect(uri).await?;
    let rows = connection.run_command(RULES_QUERY).await?;
    let parse_rule = |row| serde_json::from_str(&parse_column::<String>(Some(row), 0)?).map_err(Error::internal);
    rows.iter().map(|row| format_rule(parse_rule(row)?)).collect()
}

fn format_names(names: Vec<String>) -> String {
    let is_plain = |name: &str| !name.is_empty() && name.chars().all(|c| c.is_alphanumeric() || "_+-.".contains(c));
    let quote_name = |name: &String| match name.strip_prefix('+') {
        _ if is_plain(name) => name.clone(),
        Some(group) => format!("+\"{}\"", group.replace('"', "\"\"")),
        None => format!("\"{}\"", name.replace('"', "\"\"")),
    };
    names.iter().map(quote_name).collect::<Vec<_>>().join(",")
}

fn format_rule(rule: SourceRule) -> Result<String> {
    let location = format!("{}:{}", rule.file_name.rsplit('/').next().unwrap_or_default(), rule.line_number);
    let ambiguity = rule.is_ambiguous.then(|| "its file uses a keyword as a quoted name".to_owned());
    if let Some(reason) = rule.error.or(ambiguity) {
        return Err(Error::refused(format!(
            "the source's rule at {location} cannot be imported: {reason}; pass --access-rules FILE"
        )));
    }
    // Requiring a password admits no client that `trust` did not admit.
    let method = rule.auth_method.map(|method| if method == "trust" { "scram-sha-256".to_owned() } else { method });
    // Any option makes the rule invalid. Values are omitted, because they include LDAP and RADIUS secrets.
    let option_names =
        rule.options.into_iter().flatten().map(|option| option.split('=').next().unwrap_or_default().to_owned());
    let [databases, roles] = [rule.database, rule.user_name].map(|names| names.map(format_names));
    let fields = [rule.r#type, databases, roles, rule.address, rule.netmask, method].into_iter().flatten();
    Ok(format!("{}  # {}\n", fields.chain(option_names).collect::<Vec<_>>().join(" "), location.escape_debug()))
}
