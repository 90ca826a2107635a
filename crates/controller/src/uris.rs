//! Connection strings, in the syntax of each driver.

use std::net::SocketAddr;

use branchline_gateway::RouteName;
use branchline_metadata::records::{DatabaseRecord, NodeRole};
use branchline_types::{BranchId, Error, Result, Secret};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};

use crate::api::{Uri, UriFormat, UriQuery};
use crate::controller::Controller;

const DEFAULT_DATABASE: &str = "postgres";
/// PostgreSQL truncates a name to 63 bytes, so a slightly longer one is valid.
const MAX_NAME_BYTES: usize = 255;
const URI_ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');

/// A role and its password.
type Login<'a> = (&'a str, Secret);

pub fn get_superuser_login(database: &DatabaseRecord) -> Login<'_> {
    (&database.superuser, database.superuser_password.clone())
}

fn encode_text(text: &str) -> PercentEncode<'_> {
    utf8_percent_encode(text, URI_ESCAPED)
}

fn format_credentials(role: &str, password: Option<&str>) -> String {
    let password = password.map(|password| format!(":{}", encode_text(password)));
    format!("{}{}", encode_text(role), password.unwrap_or_default())
}

/// The URI names `branch`, because another branch's server can get the port later, and accepts the same password.
pub fn format_direct_uri((role, password): Login<'_>, address: &str, branch: BranchId) -> String {
    let credentials = format_credentials(role, Some(password.expose_value()));
    format!(
        "postgresql://{credentials}@{address}/{DEFAULT_DATABASE}?options=-c%20branchline.direct_branch_id%3D{branch}"
    )
}

/// Returns the host, without the brackets of an IPv6 address, and the port.
fn split_address(address: &str) -> (&str, &str) {
    let (host, port) = address.rsplit_once(':').expect("a node's address is HOST:PORT");
    (host.trim_matches(['[', ']']), port)
}

struct ConnectionParameters<'a> {
    role: &'a str,
    password: Option<&'a str>,
    database: &'a str,
    route: &'a RouteName,
    /// `HOST:PORT` of each gateway.
    addresses: Vec<&'a str>,
    /// The one of `addresses` for a driver that accepts no list.
    preferred_address: &'a str,
    has_tls: bool,
}

impl ConnectionParameters<'_> {
    fn format_query(&self, format: UriFormat) -> String {
        let (timeout, keepalives) = match format {
            UriFormat::Libpq | UriFormat::Sqlalchemy | UriFormat::Django => {
                ("&connect_timeout=10", "&keepalives_idle=10&keepalives_interval=3")
            }
            UriFormat::Jdbc => ("&connectTimeout=10", "&tcpKeepAlive=true"),
            UriFormat::Asyncpg | UriFormat::NodePostgres | UriFormat::Pgbouncer => ("", ""),
        };
        let is_loopback = |address: &&str| address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback());
        let mut query = self.route.format_uri_query();
        if self.addresses.len() > 1 {
            // Without a timeout, a client waits on a silent gateway instead of trying the next.
            query += timeout;
        }
        if !self.addresses.iter().all(is_loopback) {
            // A client that awaits an answer sends nothing, so by default it notices a lost machine after two hours.
            query += keepalives;
            // Such gateways require TLS, and by default a client would not verify it.
            query += if self.has_tls { "&sslmode=verify-full" } else { "" };
        }
        query
    }

    fn format_for_driver(&self, format: UriFormat) -> String {
        let credentials = format_credentials(self.role, self.password);
        let addresses = self.addresses.join(",");
        let path = format!("{}?{}", encode_text(self.database), self.format_query(format));
        match format {
            UriFormat::Libpq | UriFormat::Asyncpg => format!("postgresql://{credentials}@{addresses}/{path}"),
            UriFormat::NodePostgres => format!("postgresql://{credentials}@{}/{path}", self.preferred_address),
            // Their URL parsers accept one host, but they pass the query's parameters on to libpq.
            UriFormat::Sqlalchemy | UriFormat::Django => {
                let (hosts, ports): (Vec<_>, Vec<_>) = self.addresses.iter().copied().map(split_address).unzip();
                format!("postgresql://{credentials}@/{path}&host={}&port={}", hosts.join(","), ports.join(","))
            }
            UriFormat::Jdbc => {
                let password = self.password.map(|password| format!("&password={}", encode_text(password)));
                let role = encode_text(self.role);
                format!("jdbc:postgresql://{addresses}/{path}&user={role}{}", password.unwrap_or_default())
            }
            UriFormat::Pgbouncer => self.format_pgbouncer_entry(),
        }
    }

    /// PgBouncer sends no `options`, so the route is in the user name. All hosts of an entry share one port.
    fn format_pgbouncer_entry(&self) -> String {
        let port = split_address(self.preferred_address).1;
        let addresses = self.addresses.iter().copied().map(split_address);
        let hosts: Vec<_> = addresses.filter(|address| address.1 == port).map(|address| address.0).collect();
        let user = format!("{}{}", self.role, self.route.format_user_suffix());
        let mut entry = format!("host={} port={port}", hosts.join(","));
        for (name, value) in [("dbname", Some(self.database)), ("user", Some(&user)), ("password", self.password)] {
            entry.extend(value.map(|value| format!(" {name}='{}'", value.replace('\'', "''"))));
        }
        entry
    }
}

pub fn validate_names(options: &UriQuery) -> Result<()> {
    for (parameter, value) in [("database", &options.database), ("role", &options.role)] {
        if let Some(name) =
            value.as_ref().filter(|name| name.is_empty() || name.contains('\0') || name.len() > MAX_NAME_BYTES)
        {
            return Err(Error::invalid_input(format!("{parameter}={name:?} is not a PostgreSQL name")));
        }
    }
    Ok(())
}

/// Lists every gateway that is not draining, so that the driver fails over between them.
pub fn build_gateway_uri(
    controller: &Controller,
    (default_role, password): Login<'_>,
    route: &RouteName,
    options: &UriQuery,
) -> Result<Uri> {
    validate_names(options)?;
    let mut gateways = controller.nodes.list_records(&());
    gateways.retain(|node| node.role == NodeRole::Gateway && !node.is_draining);
    let Some(preferred_gateway) = gateways.iter().min_by_key(|gateway| !gateway.is_reachable) else {
        return Err(Error::unavailable("the cluster has no gateway; start one with `branchline serve gateway`"));
    };
    let role = options.role.as_deref().unwrap_or(default_role);
    let parameters = ConnectionParameters {
        role,
        password: (role == default_role).then(|| password.expose_value()),
        database: options.database.as_deref().unwrap_or(DEFAULT_DATABASE),
        route,
        addresses: gateways.iter().map(|gateway| gateway.data_address.as_str()).collect(),
        preferred_address: &preferred_gateway.data_address,
        has_tls: controller.context.tls.is_some(),
    };
    Ok(Uri { uri: parameters.format_for_driver(options.format.unwrap_or_default()) })
}
