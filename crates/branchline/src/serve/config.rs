//! The configuration file of `serve`, and the flags that override it. One file can serve all nodes of a cluster.

use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use branchline_metadata::EtcdConfig;
use branchline_objects::ObjectStoreConfig;
use branchline_types::{Error, Result, ResultExt, Secret};
use branchline_wire::NodeTls;
use clap::parser::ValueSource;
use clap::{ArgMatches, Args, FromArgMatches};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::security::{DEPLOYMENT_HINT, check_services};

const MIN_CLUSTER_SECRET_LENGTH: usize = 32;

#[derive(Clone, Default, Deserialize, Args)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// Unique and permanent name of the node [required here or in the file]
    #[arg(long)]
    pub name: Option<String>,
    /// Directory of the node's local data [default: /var/lib/branchline/NAME]
    #[arg(long, value_name = "DIRECTORY")]
    pub data_directory: Option<PathBuf>,
    /// Address to listen on [default: 127.0.0.1]
    #[arg(long, value_name = "IP")]
    pub listen_address: Option<std::net::IpAddr>,
    /// Host name or address at which other nodes and clients reach this node [default: the listen address]
    #[arg(long, value_name = "HOST")]
    pub advertise_host: Option<String>,
    /// Port for control calls, health, metrics and a controller's API [default: 7400 to 7440, by role]
    #[arg(long, value_name = "PORT")]
    pub control_port: Option<u16>,
    /// Port for WAL, pages or a gateway's clients [default: 6432 on a gateway, otherwise 7401 to 7431, by role]
    #[arg(long, value_name = "PORT")]
    pub data_port: Option<u16>,
    /// Rack or zone; a log's replicas are spread over different ones [default: the node's name]
    #[arg(long, value_name = "NAME")]
    pub failure_domain: Option<String>,
    /// Write log lines as JSON objects
    #[arg(long)]
    pub json_logs: bool,
}

/// The sections that have defaults.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OptionalSections {
    pub node: NodeConfig,
    pub log_server: branchline_log::Config,
    pub gateway: branchline_gateway::Config,
    pub controller: branchline_controller::Config,
    pub page_server: branchline_page_server::Config,
    pub compute_agent: branchline_compute_agent::Config,
}

pub struct ConfigFile {
    pub cluster_secret: Secret,
    pub etcd: EtcdConfig,
    pub object_store: ObjectStoreConfig,
    pub tls: Option<NodeTls>,
    pub sections: OptionalSections,
}

impl ConfigFile {
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).map_err(Error::invalid_input);
        text.and_then(|text| Self::parse_text(&text)).add_context(|| format!("configuration file {}", path.display()))
    }

    fn parse_text(text: &str) -> Result<Self> {
        // The error's own text would quote the line, which may hold a secret.
        let mut table: toml::Table = text.parse().map_err(|error: toml::de::Error| {
            let line_number = text[..error.span().map_or(0, |span| span.start)].matches('\n').count() + 1;
            Error::invalid_input(format!("line {line_number}: {}", error.message()))
        })?;
        let cluster_secret: Secret = take_entry(&mut table, "cluster_secret")?;
        if cluster_secret.expose_value().len() < MIN_CLUSTER_SECRET_LENGTH {
            return Err(Error::invalid_input(format!(
                "cluster_secret needs at least {MIN_CLUSTER_SECRET_LENGTH} characters"
            )));
        }
        let etcd = take_entry(&mut table, "etcd")?;
        let object_store = take_entry(&mut table, "object_store")?;
        let tls = table.remove("tls").map(|files| NodeTls::load_files(&parse_value(files)?)).transpose();
        let tls = tls.add_context(|| "tls")?;
        let config = Self { cluster_secret, etcd, object_store, tls, sections: parse_value(table.into())? };
        check_services(&config).map(|()| config)
    }
}

fn take_entry<T: DeserializeOwned>(table: &mut toml::Table, key: &str) -> Result<T> {
    let value =
        table.remove(key).ok_or_else(|| Error::invalid_input(format!("{key} is missing; {DEPLOYMENT_HINT}")))?;
    parse_value(value).add_context(|| key)
}

pub fn parse_value<T: DeserializeOwned>(value: toml::Value) -> Result<T> {
    value.try_into().map_err(|error| Error::invalid_input(error.to_string().trim().replace('\n', " ")))
}

/// The flags of `T` that the user typed. Flags' defaults must not replace values from the file.
pub struct Overrides<T> {
    matches: ArgMatches,
    config_type: PhantomData<T>,
}

impl<T: FromArgMatches> Overrides<T> {
    pub fn apply_to(&self, mut config: T) -> Result<T> {
        config.update_from_arg_matches(&self.matches).map_err(Error::invalid_input)?;
        Ok(config)
    }
}

impl<T> FromArgMatches for Overrides<T> {
    fn from_arg_matches(all_matches: &ArgMatches) -> Result<Self, clap::Error> {
        let mut matches = all_matches.clone();
        for id in all_matches.ids().map(clap::Id::as_str) {
            if all_matches.value_source(id) == Some(ValueSource::DefaultValue) {
                matches.try_clear_id(id).expect("the ID comes from the same matches");
            }
        }
        Ok(Self { matches, config_type: PhantomData })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|overrides| *self = overrides)
    }
}

impl<T: Args> Args for Overrides<T> {
    fn augment_args(command: clap::Command) -> clap::Command {
        Self::augment_args_for_update(command)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        T::augment_args_for_update(command)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_typed_flags_override_the_file() {
        let command = Overrides::<NodeConfig>::augment_args(clap::Command::new("serve"));
        let overrides = Overrides::from_arg_matches(&command.get_matches_from(["serve", "--name", "flag"])).unwrap();
        let file = NodeConfig { name: Some("file".into()), data_port: Some(1), json_logs: true, ..Default::default() };
        let config: NodeConfig = overrides.apply_to(file).unwrap();
        assert_eq!((config.name.as_deref(), config.data_port, config.json_logs), (Some("flag"), Some(1), true));
    }

    #[test]
    fn syntax_error_names_the_line_but_not_the_secret() {
        let message = ConfigFile::parse_text("\ncluster_secret = \"hunter2").err().unwrap().message;
        assert!(message.starts_with("line 2") && !message.contains("hunter2"), "{message}");
    }
}
