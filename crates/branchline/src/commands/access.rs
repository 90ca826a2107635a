//! `branchline token` and `branchline audit`.

use branchline_controller::api::{AuditEntry, AuditQuery, CreateToken, Deleted, NewToken, Token, TokenScope};
use branchline_types::{Result, Timestamp};
use reqwest::Method;

use super::Session;
use super::branch::parse_qualified_branch;
use crate::output::{format_list, format_optional, format_table};
use crate::values::{BranchName, format_size, parse_name, parse_seconds, parse_size, parse_time};

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Create an API token and print it, which happens only once
    Create {
        #[arg(value_parser = parse_name)]
        name: String,
        /// What the token may do
        #[arg(long, value_enum)]
        scope: TokenScope,
        /// Limit it to this database; repeatable [default: all databases]
        #[arg(long = "database", value_name = "NAME", value_parser = parse_name)]
        databases: Vec<String>,
        /// Make this template its default and only source, apart from its own branches; it needs --scope branches
        #[arg(long, value_name = "DATABASE/TEMPLATE", value_parser = parse_qualified_branch)]
        from: Option<BranchName>,
        /// Make it and its branch logins stop working after this time [default: never]
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
        expires_in: Option<u64>,
        /// The most branches that it can own at a time
        #[arg(long, value_name = "COUNT")]
        max_branches: Option<u32>,
        /// The longest and the default --ttl of its branches
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
        max_ttl: Option<u64>,
        /// Above this storage, it cannot add a branch, and its branches refuse writes
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        max_storage: Option<u64>,
    },
    /// List the tokens
    List,
    /// Revoke a token. Its branches stay, and belong to any later token of that name
    Delete {
        #[arg(value_parser = parse_name)]
        name: String,
    },
}

impl TokenCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        match self {
            Self::Create { name, scope, mut databases, from, expires_in, max_branches, max_storage, max_ttl } => {
                databases
                    .extend(from.as_ref().map(|from| from.database.clone()).filter(|name| !databases.contains(name)));
                let options = CreateToken {
                    name,
                    scope,
                    databases,
                    template: from.map(|from| from.branch),
                    lifetime_seconds: expires_in,
                    max_branch_count: max_branches,
                    max_branch_ttl_seconds: max_ttl,
                    max_storage_bytes: max_storage,
                };
                let created: NewToken = client.send_body(Method::POST, &["tokens"], &options).await?;
                session.output.print_result(&created, |created| created.token.expose_value().to_owned())
            }
            Self::List => {
                let tokens: Vec<Token> = client.get_resource(&["tokens"]).await?;
                let header =
                    ["NAME", "SCOPE", "DATABASES", "CREATED", "EXPIRES", "MAX BRANCHES", "MAX TTL", "MAX STORAGE"];
                session.output.print_result(&tokens, |tokens| format_table(header, tokens.iter().map(format_token)))
            }
            Self::Delete { name } => {
                let deleted: Deleted = client.delete_resource(&["tokens", &name]).await?;
                session.output.print_result(&deleted, |_| format!("Revoked {name}."))
            }
        }
    }
}

fn format_token(token: &Token) -> [String; 8] {
    let databases = match (&token.template, &token.databases[..]) {
        (_, []) => "all".to_owned(),
        (None, databases) => format_list(databases),
        (Some(template), databases) => format!("{}/{template}", format_list(databases)),
    };
    [
        token.name.clone(),
        token.scope.to_string(),
        databases,
        token.created_at.to_string(),
        format_optional(token.expires_at),
        format_optional(token.max_branch_count),
        format_optional(token.max_branch_ttl_seconds.map(|seconds| format!("{seconds}s"))),
        format_optional(token.max_storage_bytes.map(format_size)),
    ]
}

#[derive(clap::Args)]
pub struct AuditArguments {
    /// Start at this time
    #[arg(long, value_name = "TIME", value_parser = parse_time, default_value = "24h ago")]
    since: Timestamp,
    /// The most requests to list
    #[arg(long, default_value_t = 1000)]
    limit: usize,
}

impl AuditArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let client = session.location.create_api_client()?;
        let query = AuditQuery { since: self.since, limit: self.limit };
        let entries: Vec<AuditEntry> =
            client.send_request(Method::GET, &["audit"], |request| request.query(&query)).await?;
        if entries.len() == self.limit {
            session.output.print_note("The list ends at --limit. Use a later --since for the rest.");
        }
        let header = ["TIME", "TOKEN", "STATUS", "REQUEST"];
        session.output.print_result(&entries, |entries| format_table(header, entries.iter().map(format_entry)))
    }
}

fn format_entry(entry: &AuditEntry) -> [String; 4] {
    let parameters = serde_json::Value::from(entry.parameters.clone());
    let request = entry.error.clone().unwrap_or_else(|| format!("{} {} {parameters}", entry.method, entry.path));
    [entry.time.to_string(), format_optional(entry.token.as_ref()), format_optional(entry.status), request]
}
