//! `branchline template`.

use std::path::PathBuf;

use branchline_controller::api::{
    CreateTemplate, Deleted, Template, TemplateRules, TemplateRulesQuery, TemplateSettings,
};
use branchline_types::{Error, Result};
use reqwest::Method;

use super::Session;
use super::branch::parse_qualified_branch;
use super::job::show_job_progress;
use super::revert::escape_text;
use crate::output::{format_optional, format_table};
use crate::values::{BranchName, parse_branch_of, parse_name, parse_seconds};

#[derive(clap::Subcommand)]
pub enum TemplateCommand {
    /// Print a rules file that lists every column, to edit and to pass to --rules
    Rules {
        /// A database, or a template to get its current rules with the new columns marked
        #[arg(value_name = "DATABASE[/TEMPLATE]")]
        name: BranchName,
        /// Branch whose columns are listed [default: the template's source, or the branch that has writes]
        #[arg(long, value_name = "BRANCH")]
        from: Option<String>,
    },
    /// Mask a copy of a branch, and freeze it as a source of test branches
    #[command(mut_arg("rules", |argument| argument.required(true)))]
    Create(MaskingArguments),
    /// List a database's templates
    List {
        #[arg(value_parser = parse_name)]
        database: String,
    },
    /// Mask the source's current data, and then replace the template; its branches keep their data
    Refresh(MaskingArguments),
    /// Delete a template; its branches keep their data
    Delete {
        #[arg(value_name = "DATABASE/NAME", value_parser = parse_qualified_branch)]
        name: BranchName,
    },
}

#[derive(clap::Args)]
pub struct MaskingArguments {
    #[arg(value_name = "DATABASE/NAME", value_parser = parse_qualified_branch)]
    name: BranchName,
    /// File with a rule for every column; see `branchline template rules`
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,
    /// Branch to copy [default: the branch that has writes at each refresh]
    #[arg(long, value_name = "BRANCH")]
    from: Option<String>,
    /// Refresh it this long after each refresh, or `never` [default: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    refresh_every: Option<u64>,
    /// Sessions that rewrite tables and build indexes [default: 4]
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,
    /// Share the tables whose columns are all kept without a scan; a branch's superuser can then read their deleted rows
    #[arg(long, value_name = "true|false", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    keep_deleted_rows: Option<bool>,
}

fn parse_interval(text: &str) -> Result<u64> {
    if text == "never" { Ok(0) } else { parse_seconds(text) }
}

impl MaskingArguments {
    fn build_settings(&self) -> Result<TemplateSettings> {
        let read_rules = |path: &PathBuf| {
            std::fs::read_to_string(path)
                .map_err(|error| Error::invalid_input(format!("--rules {}: {error}", path.display())))
        };
        Ok(TemplateSettings {
            rules_file: self.rules.as_ref().map(read_rules).transpose()?,
            source: self.from.as_ref().map(|from| parse_branch_of(&self.name.database, from)).transpose()?,
            refresh_interval_seconds: self.refresh_every,
            job_count: self.jobs,
            keep_deleted_rows: self.keep_deleted_rows,
        })
    }
}

impl TemplateCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let (client, output) = (session.location.create_api_client()?, session.output);
        match self {
            Self::Rules { name, from } => {
                let query = TemplateRulesQuery {
                    source: from.map(|from| parse_branch_of(&name.database, &from)).transpose()?,
                    template: (!name.is_database_alone()).then(|| name.branch.clone()),
                };
                let path = ["databases", &name.database, "template-rules"];
                let rules: TemplateRules =
                    client.send_request(Method::GET, &path, |request| request.query(&query)).await?;
                output.print_result(&rules, |rules| rules.rules_file.trim_end().to_owned())
            }
            Self::Create(arguments) => {
                let BranchName { database, branch } = &arguments.name;
                let body = CreateTemplate { name: branch.clone(), settings: arguments.build_settings()? };
                let path = ["databases", database, "templates"];
                let template =
                    show_job_progress(&client, database, client.send_body(Method::POST, &path, &body)).await?;
                output.print_result(&template, format_result)
            }
            Self::Refresh(arguments) => {
                let (BranchName { database, branch }, body) = (&arguments.name, arguments.build_settings()?);
                let path = ["databases", database, "templates", branch, "refresh"];
                let template =
                    show_job_progress(&client, database, client.send_body(Method::POST, &path, &body)).await?;
                output.print_result(&template, format_result)
            }
            Self::List { database } => {
                let templates: Vec<Template> = client.get_resource(&["databases", &database, "templates"]).await?;
                let header = ["NAME", "SOURCE", "DATA AS OF", "REFRESH EVERY", "REFRESH ERROR"];
                output.print_result(&templates, |templates| format_table(header, templates.iter().map(format_row)))
            }
            Self::Delete { name } => {
                let deleted: Deleted =
                    client.delete_resource(&["databases", &name.database, "templates", &name.branch]).await?;
                output.print_result(&deleted, |_| format!("Deleted template {name}. Its branches keep their data."))
            }
        }
    }
}

fn format_row(template: &Template) -> [String; 5] {
    [
        template.name.clone(),
        template.source.clone().unwrap_or("(writes)".into()),
        template.source_time.to_string(),
        format_optional(template.refresh_interval_seconds.map(|seconds| format!("{seconds}s"))),
        format_optional(template.refresh_error.as_deref().map(escape_text)),
    ]
}

fn format_result(Template { database, name, source_time, report, .. }: &Template) -> String {
    let report = report.clone().unwrap_or_default();
    let mut lines = vec![
        format!("Template {database}/{name} is ready, with the data of {source_time}."),
        format!(
            "Masked columns: {}. Rewritten tables: {}, with {} rows. Shared tables: {}.",
            report.masked_column_count,
            report.rewritten_table_count,
            report.rewritten_row_count,
            report.shared_table_count
        ),
    ];
    lines.extend(report.warnings.iter().map(|warning| format!("Warning: {}", escape_text(warning))));
    lines.join("\n")
}
