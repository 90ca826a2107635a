//! `branchline uri` and `branchline psql`.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use branchline_controller::api::{Uri, UriFormat, UriQuery};
use branchline_types::{Error, Result};
use percent_encoding::percent_decode_str;
use reqwest::{Method, Url};

use super::Session;
use crate::output::start_spinner;
use crate::values::{BranchName, parse_name};

#[derive(clap::Args)]
pub struct Destination {
    /// DATABASE/BRANCH, or DATABASE for the branch that its endpoint writes points to now
    branch: BranchName,
    /// Connect through this endpoint, such as writes or reads, wherever it points
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    endpoint: Option<String>,
    /// PostgreSQL database to connect to [default: postgres]
    #[arg(long, value_name = "NAME")]
    database: Option<String>,
    /// Log in as this role; the URI then has no password, because Branchline does not know it
    #[arg(long, value_name = "NAME")]
    role: Option<String>,
}

impl Destination {
    async fn fetch_uri(&self, session: &Session, format: Option<UriFormat>) -> Result<Uri> {
        let path = match &self.endpoint {
            None => self.branch.build_path(&["uri"]),
            Some(endpoint) if self.branch.is_database_alone() => {
                vec!["databases", &self.branch.database, "endpoints", endpoint, "uri"]
            }
            Some(_) => {
                return Err(Error::invalid_input(format!(
                    "--endpoint takes a database, not the branch {}",
                    self.branch
                )));
            }
        };
        let query = UriQuery { format, database: self.database.clone(), role: self.role.clone() };
        session.location.create_api_client()?.send_request(Method::GET, &path, |request| request.query(&query)).await
    }
}

#[derive(clap::Args)]
pub struct UriArguments {
    #[command(flatten)]
    destination: Destination,
    /// Use the syntax of this driver [default: libpq]
    #[arg(long, value_name = "DRIVER", ignore_case = true)]
    format: Option<UriFormat>,
}

impl UriArguments {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        session.output.print_result(&self.destination.fetch_uri(session, self.format).await?, |uri| uri.uri.clone())
    }
}

#[derive(clap::Args)]
pub struct PsqlArguments {
    #[command(flatten)]
    destination: Destination,
    /// Arguments for psql, such as: -c 'SELECT 1'
    #[arg(last = true)]
    psql_arguments: Vec<OsString>,
}

impl PsqlArguments {
    /// Replaces this process with psql, as the invoking user.
    pub async fn run_command(self, session: &Session) -> Result<()> {
        let uri = self.destination.fetch_uri(session, None).await?.uri;
        let spinner = start_spinner("Installing psql if it is missing");
        let program = branchline_runtime::install_postgres()?.get_program_path("psql");
        drop(spinner);
        let mut command = Command::new(&program);
        set_connection_variables(&mut command, &uri)?;
        if let (Some(path), None) = (session.location.get_ca_file(), std::env::var_os("PGSSLROOTCERT")) {
            command.env("PGSSLROOTCERT", path);
        }
        Err(Error::from(command.args(self.psql_arguments).exec()).add_context(program.display()))
    }
}

/// Removes the route that an outer `branchline psql` has appended to `PGOPTIONS`.
fn remove_route(options: &str) -> &str {
    let is_route =
        |setting: &str| !setting.contains(' ') && ["branch=", "endpoint="].iter().any(|name| setting.starts_with(name));
    options.rsplit_once("-c branchline.").filter(|(_, setting)| is_route(setting)).map_or(options, |(others, _)| others)
}

/// Passes `uri` in libpq's environment variables. As an argument it would show the password to other users, and the
/// argument `-d NAME` would discard it.
pub fn set_connection_variables(command: &mut Command, uri: &str) -> Result<()> {
    // A URL has one host, but a connection URI lists every gateway. Each host is therefore parsed as its own URL.
    let authority = uri.split(['/', '?']).nth(2).unwrap_or_default();
    let host_list = authority.rsplit('@').next().unwrap_or_default();
    let (prefix, suffix) = uri.split_once(authority).unwrap_or_default();
    let credentials = &authority[..authority.len() - host_list.len()];
    let urls = host_list.split(',').map(|host| Url::parse(&format!("{prefix}{credentials}{host}{suffix}")));
    let urls: Vec<_> = urls
        .collect::<Result<_, _>>()
        .map_err(|error| Error::invalid_input(format!("malformed connection URI: {error}")))?;
    let join_values = |get_value: fn(&Url) -> String| urls.iter().map(get_value).collect::<Vec<_>>().join(",");
    let url = &urls[0];
    let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    // These would take precedence over the host.
    command.env_remove("PGSERVICE").env_remove("PGHOSTADDR").envs([
        ("PGHOST", join_values(|url| url.host_str().unwrap_or_default().trim_matches(['[', ']']).to_owned())),
        ("PGPORT", join_values(|url| url.port().unwrap_or(5432).to_string())),
        ("PGUSER", decode(url.username())),
        ("PGDATABASE", decode(url.path().trim_start_matches('/'))),
    ]);
    command.envs(url.password().map(|password| ("PGPASSWORD", decode(password))));
    for (name, value) in url.query_pairs() {
        let inherited_options = std::env::var("PGOPTIONS").ok().filter(|_| name == "options");
        let value = inherited_options
            .map_or_else(|| value.to_string(), |options| format!("{} {value}", remove_route(&options)));
        let variable = match &*name {
            "connect_timeout" => "PGCONNECT_TIMEOUT".to_owned(),
            _ => format!("PG{}", name.to_uppercase().replace('_', "")),
        };
        command.env(variable, value);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variables_list_every_gateway() {
        let mut command = Command::new("psql");
        let uri = "postgresql://admin:a%2Cb@gateway-1:6432,[::1]:6433/postgres?connect_timeout=10&sslmode=require";
        set_connection_variables(&mut command, uri).unwrap();
        for (name, expected) in [
            ("PGHOST", "gateway-1,::1"),
            ("PGPORT", "6432,6433"),
            ("PGPASSWORD", "a,b"),
            ("PGCONNECT_TIMEOUT", "10"),
            ("PGSSLMODE", "require"),
        ] {
            assert!(command.get_envs().any(|entry| entry == (name.as_ref(), Some(expected.as_ref()))), "{name}");
        }
    }
}
