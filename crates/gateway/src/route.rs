//! How a client names the branch or the endpoint that it connects to.

use std::fmt::{self, Display};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use crate::protocol::{SqlError, SqlResult, sqlstate};

/// The name of every database's read-write endpoint.
pub const WRITES_ENDPOINT: &str = "writes";
const BRANCH_SETTING: &str = "branchline.branch";
pub const ENDPOINT_SETTING: &str = "branchline.endpoint";
const RESERVED_PREFIX: &[u8] = b"branchline.";
const URI_ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');

/// Name and value pairs of a startup packet.
pub type StartupParameters = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RouteName {
    Branch { database: String, branch: String },
    Endpoint { database: String, endpoint: String },
}

impl RouteName {
    pub(crate) fn get_database(&self) -> &String {
        let (Self::Branch { database, .. } | Self::Endpoint { database, .. }) = self;
        database
    }

    /// Returns the query string that selects this route in a libpq URI, without the `?`.
    pub fn format_uri_query(&self) -> String {
        let option = match self {
            Self::Branch { database, branch } => format!("-c {BRANCH_SETTING}={database}/{branch}"),
            Self::Endpoint { database, endpoint } => format!("-c {ENDPOINT_SETTING}={database}/{endpoint}"),
        };
        format!("options={}", utf8_percent_encode(&option, URI_ESCAPED))
    }

    /// Returns the suffix that selects this route in a user name.
    pub fn format_user_suffix(&self) -> String {
        match self {
            Self::Branch { database, branch } => format!("@{database}/{branch}"),
            Self::Endpoint { database, endpoint } => format!("@{database}+{endpoint}"),
        }
    }

    /// Returns `None` for a name outside `domain`. A route is one DNS label, so one wildcard certificate covers all.
    pub(crate) fn parse_server_name(server_name: &str, domain: &str) -> Option<Self> {
        let server_name = server_name.trim_end_matches('.').to_ascii_lowercase();
        let label = server_name.strip_suffix(&domain.trim_matches('.').to_ascii_lowercase())?.strip_suffix('.')?;
        let (database, name) = label.split_once("--").unwrap_or((label, WRITES_ENDPOINT));
        let database = database.to_owned();
        Some(match name.strip_prefix("branch--") {
            Some(branch) => Self::Branch { database, branch: branch.to_owned() },
            None => Self::Endpoint { database, endpoint: name.to_owned() },
        })
    }

    /// A database alone means its endpoint `writes`, so the connection follows that endpoint.
    fn parse_branch(text: &str) -> Self {
        match text.split_once('/') {
            Some((database, branch)) => Self::Branch { database: database.to_owned(), branch: branch.to_owned() },
            None => Self::Endpoint { database: text.to_owned(), endpoint: WRITES_ENDPOINT.to_owned() },
        }
    }

    fn parse_endpoint(text: &str, separator: char) -> Option<Self> {
        let (database, endpoint) = text.split_once(separator)?;
        Some(Self::Endpoint { database: database.to_owned(), endpoint: endpoint.to_owned() })
    }

    fn parse_setting(name: &[u8], value: &[u8]) -> SqlResult<Self> {
        let name = String::from_utf8_lossy(name).to_lowercase();
        let value = String::from_utf8_lossy(value);
        match name.as_str() {
            BRANCH_SETTING => Ok(Self::parse_branch(&value)),
            ENDPOINT_SETTING => Self::parse_endpoint(&value, '/')
                .ok_or_else(|| build_refusal(format!("{ENDPOINT_SETTING}={value:?} is not DATABASE/ENDPOINT"))),
            _ => Err(build_refusal(format!("a client cannot set {name:?}"))),
        }
    }

    /// Removes the route from `parameters`, where it is a parameter, part of `options`, or a suffix of `user`.
    /// `host_route` is that of the TLS server name. With one, an `@` in `user` is part of the role's name.
    pub(crate) fn extract_from(parameters: &mut StartupParameters, host_route: Option<Self>) -> SqlResult<Self> {
        let mut settings: StartupParameters = parameters.extract_if(.., |(name, _)| is_reserved(name)).collect();
        for (_, options) in parameters.iter_mut().filter(|(name, _)| name == b"options") {
            *options = extract_reserved_options(options, &mut settings);
        }
        let routes = settings.iter().map(|(name, value)| Self::parse_setting(name, value));
        let mut routes: Vec<_> = routes.chain(host_route.map(Ok)).collect::<SqlResult<_>>()?;
        routes.dedup();
        let mut routes = routes.into_iter();
        match (routes.next(), routes.next()) {
            (Some(first), Some(second)) => Err(build_refusal(format!("the connection names {first} and {second}"))),
            (Some(route), None) => Ok(route),
            (None, _) => Self::extract_user_suffix(parameters).ok_or_else(|| {
                build_refusal(format!(
                    "the connection names no route: add options='-c {BRANCH_SETTING}=DATABASE/BRANCH', or log in as \
                     ROLE@DATABASE/BRANCH; `branchline uri` prints a complete URI"
                ))
            }),
        }
    }

    fn extract_user_suffix(parameters: &mut StartupParameters) -> Option<Self> {
        let (_, user) = parameters.iter_mut().find(|(name, _)| name == b"user")?;
        let suffix = user.split_off(user.iter().rposition(|&byte| byte == b'@')?);
        let suffix = String::from_utf8_lossy(&suffix[1..]);
        Some(Self::parse_endpoint(&suffix, '+').unwrap_or_else(|| Self::parse_branch(&suffix)))
    }
}

impl Display for RouteName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Branch { database, branch } => write!(formatter, "branch {database}/{branch}"),
            Self::Endpoint { database, endpoint } => write!(formatter, "endpoint {database}/{endpoint}"),
        }
    }
}

fn build_refusal(message: String) -> SqlError {
    SqlError::create_fatal(sqlstate::INVALID_AUTHORIZATION, message)
}

fn is_reserved(name: &[u8]) -> bool {
    name.get(..RESERVED_PREFIX.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(RESERVED_PREFIX))
}

/// Moves the reserved settings from `options` to `settings`, and returns the other arguments. Arguments are separated
/// by white space that no backslash precedes, and a setting is `-c NAME=VALUE`, `-cNAME=VALUE` or `--NAME=VALUE`.
fn extract_reserved_options(options: &[u8], settings: &mut StartupParameters) -> Vec<u8> {
    let mut is_escaped = false;
    let is_separator = |byte: &u8| {
        let is_separator = !is_escaped && byte.is_ascii_whitespace();
        is_escaped = !is_escaped && *byte == b'\\';
        is_separator
    };
    let mut kept: Vec<&[u8]> = Vec::new();
    for argument in options.split(is_separator).filter(|argument| !argument.is_empty()) {
        let follows_switch = kept.last().is_some_and(|last| last == b"-c");
        let prefixed = argument.strip_prefix(b"-c").or_else(|| argument.strip_prefix(b"--"));
        match prefixed.or(follows_switch.then_some(argument)).filter(|setting| is_reserved(setting)) {
            Some(setting) => {
                let mut parts = setting.splitn(2, |&byte| byte == b'=').map(<[u8]>::to_vec);
                settings.push((parts.next().unwrap_or_default(), parts.next().unwrap_or_default()));
                kept.truncate(kept.len() - usize::from(follows_switch));
            }
            None => kept.push(argument),
        }
    }
    kept.join(&b' ')
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the route and the remaining values, or the error message.
    fn extract_route(pairs: &[(&str, &str)]) -> String {
        let mut parameters = pairs.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        let route = RouteName::extract_from(&mut parameters, None);
        let values: Vec<_> = parameters.iter().map(|(_, value)| String::from_utf8_lossy(value)).collect();
        route.map_or_else(|error| error.to_string(), |route| format!("{route} {values:?}"))
    }

    #[test]
    fn every_spelling_of_a_route_is_removed_from_the_parameters() {
        for (pairs, expected) in [
            (&[("options", "-c branchline.branch=shop/test")][..], r#"branch shop/test [""]"#),
            (&[("options", r"-c a=b\ c --branchline.branch=shop -e")], r#"endpoint shop/writes ["-c a=b\\ c -e"]"#),
            (&[("options", "-cBranchline.Endpoint=shop/reads"), ("user", "a@b")], r#"endpoint shop/reads ["", "a@b"]"#),
            (&[("options", "-c branchline.branch=a/b -c branchline.branch=a/b")], r#"branch a/b [""]"#),
            (&[("branchline.endpoint", "shop/reads")], "endpoint shop/reads []"),
            (&[("user", "a@example.com@shop/test")], r#"branch shop/test ["a@example.com"]"#),
            (&[("user", "a@shop+reads")], r#"endpoint shop/reads ["a"]"#),
        ] {
            assert_eq!(extract_route(pairs), expected);
        }
    }

    #[test]
    fn missing_ambiguous_and_reserved_settings_are_refused() {
        for (options, expected) in [
            ("", "names no route"),
            ("-c branchline.endpoint=shop", "is not DATABASE/ENDPOINT"),
            ("-c branchline.branch=a -c branchline.branch=b", "names endpoint a/writes and endpoint b/writes"),
            ("-c branchline.endpoint=shop/reads -c branchline.read_only=off", "cannot set"),
        ] {
            let message = extract_route(&[("user", "a"), ("options", options)]);
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn uri_query_is_percent_encoded() {
        let route = RouteName::Branch { database: "shop".into(), branch: "my-test".into() };
        assert_eq!(route.format_uri_query(), "options=-c%20branchline.branch%3Dshop%2Fmy-test");
    }
}
