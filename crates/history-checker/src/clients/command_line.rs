//! Runs the `branchline` program.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use serde_json::Value;
use tokio::process::Command;

use crate::history::{ClientError, Outcome};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub struct CommandLine {
    pub program: PathBuf,
    /// Flags that name the cluster, such as `--cluster-dir DIRECTORY`. Without any, the program's environment does.
    pub cluster_arguments: Vec<OsString>,
}

impl CommandLine {
    pub(crate) async fn run_json(&self, arguments: &[&str]) -> Result<Value, ClientError> {
        let mut command = Command::new(&self.program);
        command.arg("--json").args(&self.cluster_arguments).args(arguments).stdin(Stdio::null()).kill_on_drop(true);
        let output = tokio::time::timeout(COMMAND_TIMEOUT, command.output()).await;
        let output = output.map_err(|error| ClientError::new("timeout", error))?;
        let output = output.map_err(|error| ClientError::new("spawn", error))?;
        let value: Value = serde_json::from_slice(&output.stdout)
            .map_err(|_| ClientError::new("output", String::from_utf8_lossy(&output.stderr)))?;
        if output.status.success() {
            return Ok(value);
        }
        Err(ClientError::new(get_text(&value["error"]["code"]), get_text(&value["error"]["message"])))
    }

    /// `arguments` are those of `uri`.
    pub(crate) async fn fetch_uri(&self, arguments: &[&str]) -> Result<String, ClientError> {
        Ok(get_text(&self.run_json(&[&["uri"], arguments].concat()).await?["uri"]).to_owned())
    }
}

pub(crate) fn get_text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

pub(crate) fn classify_result<T>(result: &Result<T, ClientError>) -> Outcome {
    match result {
        Ok(_) => Outcome::Succeeded,
        Err(error) if error.code == "refused" => Outcome::Refused,
        Err(_) => Outcome::Unknown,
    }
}
