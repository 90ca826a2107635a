//! `branchline database import`, and the commands that follow it.

use std::path::PathBuf;
use std::time::Duration;

use branchline_controller::api::{CutOver, Deleted, Import, ImportStage, ImportedDatabase, StartImport};
use branchline_types::{Error, Result, Secret};
use reqwest::{Method, Url};

use super::Session;
use super::access_rules::read_rules_file;
use super::database::CreateArguments;
use crate::api_client::ApiClient;
use crate::commands::revert::escape_text;
use crate::output::{Output, format_table, show_spinner, start_progress_bar};
use crate::values::{format_size, parse_name, parse_setting};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum ImportCommand {
    /// Copy a running PostgreSQL 18 server, then follow its WAL until `database cutover`
    Import {
        #[command(flatten)]
        database: CreateArguments,
        /// URI of a superuser on the source, as the compute agents reach it; the password may be in PGPASSWORD
        #[arg(long, value_name = "URI")]
        from: String,
        /// Use this file instead of the source's pg_hba.conf
        #[arg(long, value_name = "FILE")]
        access_rules: Option<PathBuf>,
        /// Connections that read the source's files in parallel [default: 4]
        #[arg(long, value_name = "N")]
        jobs: Option<u32>,
        /// Allow another ICU or libc collation version than the source's; the affected indexes can give wrong results until you REINDEX them
        #[arg(long)]
        accept_collation_change: bool,
        /// Cut over as soon as the copy is complete
        #[arg(long)]
        cutover: bool,
    },
    /// Finish an import, with every commit that its source has acknowledged; stop the source's writers first
    Cutover {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Proceed with the WAL received so far if the source is unreachable or an earlier cutover failed
        #[arg(long)]
        force: bool,
        /// PostgreSQL setting to add; repeat the flag for several
        #[arg(long = "set", value_name = "SETTING=VALUE", value_parser = parse_setting)]
        settings: Vec<(String, String)>,
    },
    /// List the imports that have not been cut over
    ListImports,
    /// Stop an import and delete what it copied
    CancelImport {
        #[arg(value_parser = parse_name)]
        name: String,
    },
}

impl ImportCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        let output = session.output;
        match self {
            Self::Import { database, from, access_rules, jobs, accept_collation_change, cutover } => {
                let access_rules = access_rules.as_deref().map(read_rules_file).transpose()?;
                let request = StartImport {
                    database: database.build_request(),
                    source_uri: add_password(from),
                    access_rules,
                    job_count: jobs,
                    accept_collation_change,
                };
                let name = &request.database.name;
                let start = client.send_body(Method::POST, &["imports"], &request);
                let import =
                    wait_for_copy(&client, show_spinner("Inspecting the source".to_owned(), start).await?).await?;
                if import.unlogged_relation_count > 0 {
                    let count = import.unlogged_relation_count;
                    eprintln!(
                        "warning: {count} unlogged tables and indexes are imported empty; copy their rows with pg_dump"
                    );
                }
                if cutover {
                    let result = cut_over(&client, output, name, CutOver::default()).await;
                    return result.map_err(|error| error.report_change(format!("copied {name}")));
                }
                output.print_result(&import, |_| {
                    format!("Copied {name}, which now follows its source. Stop the source's writers, then run `branchline database cutover {name}`.")
                })
            }
            Self::Cutover { name, force, settings } => {
                cut_over(&client, output, &name, CutOver { force, settings: settings.into_iter().collect() }).await
            }
            Self::ListImports => {
                let imports: Vec<Import> = client.get_resource(&["imports"]).await?;
                let format_row =
                    |import: &Import| [import.name.clone(), import.node.clone(), format_stage(&import.state)];
                output.print_result(&imports, |imports| {
                    format_table(["NAME", "NODE", "STATE"], imports.iter().map(format_row))
                })
            }
            Self::CancelImport { name } => {
                let deleted: Deleted = client.delete_resource(&["imports", &name]).await?;
                output.print_result(&deleted, |_| format!("Canceled the import of {name}."))
            }
        }
    }
}

/// Takes a missing password from `PGPASSWORD`, which other users cannot read, unlike an argument.
fn add_password(uri: String) -> Secret {
    let (Ok(password), Ok(url)) = (std::env::var("PGPASSWORD"), Url::parse(&uri)) else { return Secret::new(uri) };
    if url.password().is_some() || url.query_pairs().any(|(name, _)| name == "password") {
        return Secret::new(uri);
    }
    let password = percent_encoding::utf8_percent_encode(&password, percent_encoding::NON_ALPHANUMERIC);
    Secret::new(format!("{uri}{}password={password}", if url.query().is_some() { '&' } else { '?' }))
}

/// The import continues if this command is interrupted, and the same command attaches to it again.
async fn wait_for_copy(client: &ApiClient, mut import: Import) -> Result<Import> {
    let progress = start_progress_bar("", 1);
    loop {
        match import.state {
            ImportStage::Copying { copied_bytes, total_bytes, .. } => {
                progress.set_length(total_bytes.max(1));
                progress.set_position(copied_bytes);
            }
            ImportStage::CatchingUp { .. } => progress.set_position(progress.length().unwrap_or(1)),
            ImportStage::Following { .. } | ImportStage::CuttingOver => return Ok(import),
            ImportStage::Failed { message } => {
                let name = import.name;
                return Err(Error::internal(format!(
                    "the import failed: {message}. Repeat it, or discard it with `branchline database cancel-import {name}`"
                )));
            }
        }
        progress.set_message(format_stage(&import.state));
        tokio::time::sleep(POLL_INTERVAL).await;
        import = client.get_resource(&["imports", &import.name]).await?;
    }
}

async fn cut_over(client: &ApiClient, output: Output, name: &str, request: CutOver) -> Result<()> {
    let path = ["imports", name, "cutover"];
    let database: ImportedDatabase =
        show_spinner(format!("Cutting over {name}"), client.send_body(Method::POST, &path, &request)).await?;
    output.print_result(&database, |database| {
        let warnings: String =
            database.warnings.iter().map(|text| format!("\nWarning: {}", escape_text(text))).collect();
        format!("Imported {name}. It no longer follows its source. Connect with `branchline psql {name}`.{warnings}")
    })
}

fn format_stage(stage: &ImportStage) -> String {
    match stage {
        ImportStage::Copying { copied_bytes, total_bytes, connection_error: None } => {
            format!("copying, {} of {}", format_size(*copied_bytes), format_size(*total_bytes))
        }
        ImportStage::Copying { connection_error: Some(error), .. }
        | ImportStage::CatchingUp { connection_error: Some(error), .. }
        | ImportStage::Following { connection_error: Some(error), .. } => {
            format!("reconnecting: {error}")
        }
        ImportStage::CatchingUp { lag_bytes, .. } => format!("catching up, {} behind", format_size(*lag_bytes)),
        ImportStage::Following { lag_bytes, .. } => format!("following, {} behind", format_size(*lag_bytes)),
        ImportStage::CuttingOver => "stopped by an incomplete cutover".to_owned(),
        ImportStage::Failed { message } => format!("failed: {message}"),
    }
}
