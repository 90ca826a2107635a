//! A database's access rules: the subset of `pg_hba.conf` that a gateway can enforce. This module performs no I/O.
//!
//! The first rule that matches a login decides, and a login that matches none is rejected. Text that PostgreSQL could
//! interpret differently is an error.

use std::net::IpAddr;
use std::str::FromStr;

use branchline_types::{Error, Result};
use ipnet::IpNet;
use regex::bytes::{Regex, RegexBuilder};

/// The rules are stored in the database's record, and are parsed at each login.
const MAX_TEXT_BYTES: usize = 256 << 10;
/// PostgreSQL truncates the names in a startup packet to this length.
const MAX_NAME_BYTES: usize = 63;

pub(crate) struct LoginAttempt<'a> {
    pub address: IpAddr,
    pub is_encrypted: bool,
    pub role: &'a [u8],
    /// `None` for physical replication.
    pub database: Option<&'a [u8]>,
    /// The roles that `role` is a member of, itself included. Needed only if `AccessRules::uses_memberships`.
    pub memberships: &'a [String],
}

enum NamePattern {
    All,
    Exact(String),
    Regex(Regex),
    MemberOf(String),
    SameUser,
    SameRole,
    Replication,
}

struct Rule {
    /// `None` matches connections with and without TLS.
    is_encrypted: Option<bool>,
    databases: Vec<NamePattern>,
    roles: Vec<NamePattern>,
    /// `None` matches every address.
    network: Option<IpNet>,
    is_allowed: bool,
}

pub struct AccessRules(Vec<Rule>);

fn truncate_name(name: &[u8]) -> &[u8] {
    &name[..name.len().min(MAX_NAME_BYTES)]
}

impl NamePattern {
    fn matches_name(&self, name: Option<&[u8]>, login: &LoginAttempt) -> bool {
        let Some(name) = name.map(truncate_name) else { return matches!(self, Self::Replication) };
        let is_member = |group: &[u8]| login.memberships.iter().any(|membership| membership.as_bytes() == group);
        match self {
            Self::All => true,
            Self::Exact(expected) => name == expected.as_bytes(),
            Self::Regex(regex) => regex.is_match(name),
            Self::MemberOf(group) => is_member(group.as_bytes()),
            Self::SameUser => name == truncate_name(login.role),
            Self::SameRole => is_member(name),
            Self::Replication => false,
        }
    }
}

impl AccessRules {
    pub(crate) fn uses_memberships(&self) -> bool {
        let mut patterns = self.0.iter().flat_map(|rule| rule.databases.iter().chain(&rule.roles));
        patterns.any(|pattern| matches!(pattern, NamePattern::MemberOf(_) | NamePattern::SameRole))
    }

    pub(crate) fn allows_login(&self, login: &LoginAttempt) -> bool {
        let matches_login = |rule: &&Rule| {
            rule.is_encrypted.is_none_or(|is_encrypted| is_encrypted == login.is_encrypted)
                && rule.network.is_none_or(|network| network.contains(&login.address.to_canonical()))
                && rule.databases.iter().any(|pattern| pattern.matches_name(login.database, login))
                && rule.roles.iter().any(|pattern| pattern.matches_name(Some(login.role), login))
        };
        self.0.iter().find(matches_login).is_some_and(|rule| rule.is_allowed)
    }
}

impl FromStr for AccessRules {
    type Err = Error;

    /// The error names every invalid line.
    fn from_str(text: &str) -> Result<Self> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(Error::invalid_input(format!("the access rules exceed {MAX_TEXT_BYTES} bytes")));
        }
        let mut rules = Vec::new();
        let mut errors = Vec::new();
        // A backslash at the end of a line continues it, even in a comment.
        for line in text.replace("\r\n", "\n").replace("\\\n", "").lines() {
            match parse_line(line) {
                Ok(rule) => rules.extend(rule),
                Err(error) => errors.push(format!("access rule `{}`: {}", line.trim(), error.message)),
            }
        }
        if errors.is_empty() && rules.is_empty() {
            errors.push("no access rule covers TCP connections, so every login would be rejected".to_owned());
        }
        if errors.is_empty() { Ok(Self(rules)) } else { Err(Error::invalid_input(errors.join("\n"))) }
    }
}

struct Token {
    text: String,
    /// A token that starts with a quote is never a keyword.
    is_quoted: bool,
}

/// Whitespace separates fields, and commas separate the tokens of a field.
fn split_fields(line: &str) -> Result<Vec<Vec<Token>>> {
    let mut fields: Vec<Vec<Token>> = Vec::new();
    let mut characters = line.chars().peekable();
    let mut continues_field = false;
    let is_separator = |character: &char| matches!(character, ' ' | '\t' | '\r' | ',');
    loop {
        while characters.next_if(is_separator).is_some() {}
        let Some(&first) = characters.peek().filter(|&&first| first != '#') else { return Ok(fields) };
        let mut token = Token { text: String::new(), is_quoted: first == '"' };
        let mut is_in_quotes = false;
        while let Some(character) = characters.next_if(|next| is_in_quotes || !(is_separator(next) || *next == '#')) {
            if character != '"' || is_in_quotes && characters.next_if_eq(&'"').is_some() {
                token.text.push(character);
            } else {
                is_in_quotes = !is_in_quotes;
            }
        }
        if is_in_quotes {
            return Err(Error::invalid_input("a quote is not closed"));
        }
        match fields.last_mut().filter(|_| continues_field) {
            Some(field) => field.push(token),
            None => fields.push(vec![token]),
        }
        continues_field = characters.peek() == Some(&',');
    }
}

/// Returns `None` for a line without a rule, and for a `local` rule: gateways have no Unix socket.
fn parse_line(line: &str) -> Result<Option<Rule>> {
    let fields = split_fields(line)?;
    let join_tokens = |field: &Vec<Token>| field.iter().map(|token| &*token.text).collect::<Vec<_>>().join(",");
    let texts: Vec<String> = fields.iter().map(join_tokens).collect();
    let texts: Vec<&str> = texts.iter().map(String::as_str).collect();
    let (kind, network, method) = match texts[..] {
        [] | ["local", ..] => return Ok(None),
        [kind, _, _, "all", ref method @ ..] => (kind, None, method),
        [kind, _, _, address, ref rest @ ..] => {
            let (network, method) = parse_network(address, rest).ok_or_else(|| {
                Error::invalid_input(format!("address {address:?} is not `all` or a network such as 10.0.0.0/8"))
            })?;
            (kind, Some(network), method)
        }
        _ => return Err(Error::invalid_input("expected the fields TYPE DATABASE ROLE ADDRESS METHOD")),
    };
    let is_encrypted = match kind {
        "host" | "hostnogssenc" => None,
        "hostssl" => Some(true),
        "hostnossl" => Some(false),
        _ => return Err(Error::invalid_input(format!("type {kind:?} is not host, hostssl or hostnossl"))),
    };
    let is_allowed = match method {
        ["scram-sha-256" | "md5" | "password"] => true,
        ["reject"] => false,
        _ => {
            let method = method.join(" ");
            return Err(Error::invalid_input(format!("method {method:?} is not scram-sha-256 or reject")));
        }
    };
    let databases = fields[1].iter().map(parse_database_pattern).collect::<Result<_>>()?;
    let roles = fields[2].iter().map(parse_role_pattern).collect::<Result<_>>()?;
    Ok(Some(Rule { is_encrypted, databases, roles, network, is_allowed }))
}

/// Returns the network, and `next_fields` without the netmask if `address` needs one.
fn parse_network<'a>(address: &str, next_fields: &'a [&'a str]) -> Option<(IpNet, &'a [&'a str])> {
    if let Some((address, prefix_length)) = address.split_once('/') {
        return Some((IpNet::new(address.parse().ok()?, prefix_length.parse().ok()?).ok()?, next_fields));
    }
    let (netmask, rest) = next_fields.split_first()?;
    Some((IpNet::with_netmask(address.parse().ok()?, netmask.parse().ok()?).ok()?, rest))
}

fn parse_database_pattern(token: &Token) -> Result<NamePattern> {
    match (token.is_quoted, &*token.text) {
        (false, "sameuser") => Ok(NamePattern::SameUser),
        (false, "samerole" | "samegroup") => Ok(NamePattern::SameRole),
        (false, "replication") => Ok(NamePattern::Replication),
        _ => parse_name_pattern(token),
    }
}

fn parse_role_pattern(token: &Token) -> Result<NamePattern> {
    match token.text.strip_prefix('+').filter(|_| !token.is_quoted) {
        Some(group) => Ok(NamePattern::MemberOf(group.to_owned())),
        None => parse_name_pattern(token),
    }
}

fn parse_name_pattern(Token { text, is_quoted }: &Token) -> Result<NamePattern> {
    match text.strip_prefix('/') {
        Some(pattern) => compile_regex(pattern).map(NamePattern::Regex),
        None if !is_quoted && text == "all" => Ok(NamePattern::All),
        None if !is_quoted && text.starts_with('@') => {
            Err(Error::invalid_input(format!("{text} refers to a file; list its names instead")))
        }
        None => Ok(NamePattern::Exact(text.clone())),
    }
}

/// Accepts only the syntax that has the same meaning in PostgreSQL's dialect.
fn compile_regex(pattern: &str) -> Result<Regex> {
    let is_common_escape = |suffix: &str| suffix.starts_with(|first| "dsw.^$*+?()[]{}|/-".contains(first));
    if !pattern.split('\\').skip(1).all(is_common_escape)
        || ["(?", "***", "[.", "[=", "[:<", "[:>", "&&", "--", "~~"].iter().any(|syntax| pattern.contains(syntax))
    {
        return Err(Error::invalid_input(format!("regular expression {pattern:?} has an unsupported escape or class")));
    }
    RegexBuilder::new(pattern).unicode(false).dot_matches_new_line(true).build().map_err(Error::invalid_input)
}

#[cfg(test)]
mod tests {
    use super::*;

    const RULES: &str = r#"
        local all all peer
        host all "a ""b"", c", blocked all reject  # a comment
        host "replication" "all" 10.1.0.0 255.255.0.0 md5
        host replication backup 10.0.0.0/8 scram-sha-256
        hostssl sameuser,samerole all ::/0 \
            scram-sha-256
        hostnossl "/^app_\d{1,2}$" +staff 10.0.0.9/8 scram-sha-256
        host all blocked,admin all scram-sha-256"#;

    fn is_allowed(rules: &str, address: &str, is_encrypted: bool, role: &str, database: Option<&str>) -> bool {
        let memberships = [role.to_owned(), if role == "ann" { "staff" } else { "other" }.to_owned()];
        rules.parse::<AccessRules>().unwrap().allows_login(&LoginAttempt {
            address: address.parse().unwrap(),
            is_encrypted,
            role: role.as_bytes(),
            database: database.map(str::as_bytes),
            memberships: &memberships,
        })
    }

    #[test]
    fn first_matching_rule_decides() {
        for case @ (address, is_encrypted, role, database, expected) in [
            ("10.1.2.3", false, "blocked", Some("orders"), false),
            ("10.1.2.3", false, "admin", Some("orders"), true),
            ("10.1.2.3", false, "admin", None, false),
            ("10.1.2.3", false, "backup", None, true),
            ("::ffff:10.1.2.3", false, "backup", None, true),
            ("11.1.2.3", false, "backup", None, false),
            ("10.1.2.3", false, "backup", Some("replication"), false),
            ("10.1.2.3", false, "all", Some("replication"), true),
            ("10.2.2.3", false, "all", Some("replication"), false),
            ("::1", true, "a \"b\", c", Some("a \"b\", c"), false),
            ("::1", true, "bob", Some("bob"), true),
            ("::1", false, "bob", Some("bob"), false),
            ("::1", true, "ann", Some("staff"), true),
            ("::1", true, "bob", Some("staff"), false),
            ("10.1.2.3", false, "ann", Some("app_12"), true),
            ("10.1.2.3", true, "ann", Some("app_12"), false),
            ("10.1.2.3", false, "ann", Some("app_123"), false),
            ("10.1.2.3", false, "bob", Some("app_12"), false),
        ] {
            assert_eq!(is_allowed(RULES, address, is_encrypted, role, database), expected, "{case:?}");
        }
    }

    #[test]
    fn names_are_truncated_as_the_server_truncates_them() {
        let name = "x".repeat(MAX_NAME_BYTES);
        let rules = format!("host {name} all all reject\nhost all all all md5");
        assert!(!is_allowed(&rules, "::1", false, "ann", Some(&format!("{name}y"))));
    }

    #[test]
    fn rules_that_cannot_be_enforced_are_errors() {
        for text in [
            "",
            "local all all trust",
            "include other.conf",
            "host all all all",
            "host all all all trust",
            "host all all all ldap ldapserver=example",
            "hostssl all all all scram-sha-256 clientcert=verify-full",
            "hostgssenc all all all md5",
            "host all all samenet md5",
            "host all all .example.com md5",
            "host all all 10.0.0.0/33 md5",
            "host all all 010.0.0.0/8 md5",
            "host all all 10.0.0.0 255.0.255.0 md5",
            "host all @admins all md5",
            "host all \"ann all md5",
            r"host all /\bann all md5",
        ] {
            assert!(text.parse::<AccessRules>().is_err(), "{text:?} was accepted");
        }
    }
}
