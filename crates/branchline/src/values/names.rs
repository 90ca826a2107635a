//! Names. The controller decides which are valid; these checks only keep a name within one segment of a URL.

use std::fmt::{self, Display};
use std::str::FromStr;

use branchline_controller::api::{NAME_RULE, WRITES_BRANCH};
use branchline_types::{Error, Result};

pub fn parse_name(text: &str) -> Result<String> {
    if matches!(text, "" | "." | "..") || text.contains('/') || text.contains(char::is_control) {
        return Err(Error::invalid_input(format!("{text:?} is not a name such as shop or fix-123")));
    }
    Ok(text.to_owned())
}

/// `DATABASE/BRANCH`, or `DATABASE` for the branch that its endpoint `writes` points to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchName {
    pub database: String,
    pub branch: String,
}

impl BranchName {
    pub fn is_database_alone(&self) -> bool {
        self.branch == WRITES_BRANCH
    }

    /// Returns the API path of the branch, followed by `suffix`.
    pub fn build_path<'a>(&'a self, suffix: &[&'a str]) -> Vec<&'a str> {
        [&["databases", &self.database, "branches", &self.branch], suffix].concat()
    }
}

impl FromStr for BranchName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (database, branch) = text.split_once('/').unwrap_or((text, WRITES_BRANCH));
        match (parse_name(database), parse_name(branch)) {
            (Ok(database), Ok(branch)) => Ok(Self { database, branch }),
            _ => Err(Error::invalid_input(format!(
                "{text:?} is not DATABASE or DATABASE/BRANCH: for each name, {NAME_RULE}"
            ))),
        }
    }
}

impl Display for BranchName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_database_alone() {
            return formatter.write_str(&self.database);
        }
        write!(formatter, "{}/{}", self.database, self.branch)
    }
}

/// Returns the name of a branch of `database`, which `text` gives with or without the `DATABASE/` prefix.
pub fn strip_database(database: &str, text: &str) -> Result<String> {
    match text.split_once('/') {
        None => parse_name(text),
        Some((prefix, name)) if prefix == database => parse_name(name),
        Some(_) => Err(Error::invalid_input(format!("{text} is not a branch of the database {database}"))),
    }
}

/// Like `strip_database` for a branch that exists, so `text` may also be the database alone.
pub fn parse_branch_of(database: &str, text: &str) -> Result<String> {
    if text == database { Ok(WRITES_BRANCH.to_owned()) } else { strip_database(database, text) }
}

pub fn parse_setting(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').ok_or_else(|| Error::invalid_input("expected NAME=VALUE"))?;
    Ok((name.trim().to_owned(), value.trim().to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn branch_names_stay_within_their_path_segments() {
        assert_eq!("shop".parse::<BranchName>().unwrap().branch, WRITES_BRANCH);
        assert_eq!("shop/fix".parse::<BranchName>().unwrap().to_string(), "shop/fix");
        for text in ["", "shop/", "/fix", "shop/..", "shop/a/b", "shop/.\t."] {
            assert!(text.parse::<BranchName>().is_err(), "{text:?}");
        }
        assert_eq!(strip_database("shop", "shop/fix").unwrap(), "fix");
        assert!(strip_database("shop", "other/fix").is_err());
    }
}
