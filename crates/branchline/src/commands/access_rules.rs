//! `branchline database access-rules`.

use std::path::{Path, PathBuf};

use branchline_controller::api::AccessRulesText;
use branchline_types::{Error, Result, ResultExt};
use reqwest::Method;

use super::Session;
use crate::values::parse_name;

#[derive(clap::Args)]
pub struct AccessRulesArguments {
    #[arg(value_parser = parse_name)]
    name: String,
    /// Replace the rules with this file, in the format of pg_hba.conf
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// Remove the rules, which admits every role with its password from every address
    #[arg(long, conflicts_with = "file")]
    reset: bool,
}

pub fn read_rules_file(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).map_err(Error::invalid_input).add_context(|| path.display())
}

impl AccessRulesArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        let path = ["databases", &self.name, "access-rules"];
        let rules = self.file.as_deref().map(read_rules_file).transpose()?;
        let current: AccessRulesText = match rules.is_some() || self.reset {
            true => client.send_body(Method::PUT, &path, &AccessRulesText { rules }).await?,
            false => client.get_resource(&path).await?,
        };
        let default_rules = "host all,replication all all scram-sha-256";
        session.output.print_result(&current, |_| current.rules.as_deref().unwrap_or(default_rules).trim_end().into())
    }
}
