//! What a cluster consists of. It is stored as JSON in `cluster.json`.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::path::PathBuf;
use std::time::Duration;

use branchline_metadata::EtcdConfig;
use branchline_objects::{LatencyProfile, ObjectStoreConfig};
use branchline_runtime::{generate_secret, reserve_ports, write_private_file};
use branchline_types::{Error, Result, ResultExt, Secret};
use branchline_wire::TlsFiles;
use serde::{Deserialize, Serialize};

use crate::layout::{LOOPBACK_HOST, Layout};
use crate::network::NetworkSpec;

pub(crate) const OBJECT_STORE_KEY_ID: &str = "branchline";

const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Etcd,
    ObjectStore,
    LogServer,
    PageServer,
    ComputeAgent,
    Gateway,
    Controller,
}

impl Role {
    /// Groups in start order. Compute agents close their epochs at a stop, so storage outlasts them. Controllers start
    /// last and stop first, so that they do not try to heal a cluster that is only partly running.
    pub(crate) const START_STAGES: [&[Role]; 4] = [
        &[Role::Etcd, Role::ObjectStore],
        &[Role::LogServer, Role::PageServer],
        &[Role::ComputeAgent, Role::Gateway],
        &[Role::Controller],
    ];

    fn get_default_count(self) -> usize {
        match self {
            Role::LogServer | Role::PageServer => 3,
            Role::ComputeAgent => 2,
            Role::Etcd | Role::ObjectStore | Role::Gateway | Role::Controller => 1,
        }
    }
}

impl Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Whatever is absent keeps an existing cluster's value, or takes the default in a new one.
#[derive(Clone, Debug, Default)]
pub struct ClusterOptions {
    pub node_counts: BTreeMap<Role, usize>,
    /// The nodes of each role are spread over this many failure domains. Only a new cluster can set it.
    pub failure_domain_count: Option<usize>,
    /// The first of consecutive ports, two for each node.
    pub base_port: Option<u16>,
    pub object_latency: Option<LatencyProfile>,
    /// Every connection between nodes uses TLS. Only a new cluster can turn it on.
    pub has_tls: bool,
    /// The round-trip time of every connection. Only a cluster that was created with a link setting can change one.
    pub link_delay: Option<Duration>,
    /// Bytes per second that each node can send, and receive.
    pub link_bandwidth: Option<u64>,
    /// Entries of the configuration file of `serve`, by section and key.
    pub settings: BTreeMap<String, toml::Table>,
}

impl ClusterOptions {
    fn has_link_settings(&self) -> bool {
        self.link_delay.is_some() || self.link_bandwidth.is_some()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeSpec {
    pub name: String,
    pub role: Role,
    /// HTTP, on every role.
    pub control_port: u16,
    /// The data path, a gateway's PostgreSQL port, or etcd's peer port.
    pub data_port: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClusterSpec {
    format_version: u32,
    pub nodes: Vec<NodeSpec>,
    base_port: Option<u16>,
    /// Without it, each node is its own failure domain.
    failure_domain_count: Option<usize>,
    pub object_latency: LatencyProfile,
    pub has_tls: bool,
    pub network: Option<NetworkSpec>,
    pub settings: BTreeMap<String, toml::Table>,
    /// Replaces `nodes/` as the parent of the compute agents' data directories.
    pub external_compute_directory: Option<PathBuf>,
    /// Set once all etcd members have started together. A member that has no data after that was erased.
    pub is_etcd_bootstrapped: bool,
    pub cluster_secret: Secret,
    pub api_token: Secret,
    etcd_password: Secret,
    pub(crate) object_store_key: Secret,
}

impl ClusterSpec {
    /// Returns a cluster without nodes.
    pub fn generate(options: &ClusterOptions, external_compute_directory: Option<PathBuf>) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            nodes: Vec::new(),
            base_port: options.base_port,
            failure_domain_count: options.failure_domain_count,
            has_tls: options.has_tls,
            network: options.has_link_settings().then(NetworkSpec::generate),
            object_latency: LatencyProfile::S3,
            settings: BTreeMap::new(),
            external_compute_directory,
            is_etcd_bootstrapped: false,
            cluster_secret: generate_secret(),
            api_token: generate_secret(),
            etcd_password: generate_secret(),
            object_store_key: generate_secret(),
        }
    }

    pub fn load(layout: &Layout) -> Result<Option<Self>> {
        let path = layout.get_spec_path();
        let text = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            result => result.add_context(|| format!("reading {}", path.display()))?,
        };
        match serde_json::from_str::<Self>(&text) {
            Ok(spec) if spec.format_version == FORMAT_VERSION => Ok(Some(spec)),
            Ok(spec) => Err(Error::refused(format!("format version {} needs a later release", spec.format_version))),
            Err(error) => Err(Error::corruption(error)),
        }
        .add_context(|| path.display())
    }

    pub fn save(&self, layout: &Layout) -> Result<()> {
        write_private_file(&layout.get_spec_path(), &serde_json::to_string_pretty(self).map_err(Error::internal)?)
    }

    /// Adds the nodes that `options` asks for. It never removes or renumbers one, which could lose data.
    pub fn apply_options(&mut self, options: &ClusterOptions, layout: &Layout) -> Result<()> {
        if options.base_port.is_some() && options.base_port != self.base_port {
            return Err(Error::refused(
                "the ports of an existing cluster cannot change, because its URIs contain them",
            ));
        }
        if options.failure_domain_count.is_some() && options.failure_domain_count != self.failure_domain_count {
            return Err(Error::refused("the failure domains of an existing cluster cannot change"));
        }
        if options.has_tls && !self.has_tls {
            return Err(Error::refused(
                "an existing cluster cannot turn on TLS, because etcd's members keep their URLs",
            ));
        }
        match &mut self.network {
            Some(network) => {
                network.round_trip_time = options.link_delay.unwrap_or(network.round_trip_time);
                network.bytes_per_second = options.link_bandwidth.or(network.bytes_per_second);
            }
            None if options.has_link_settings() => {
                return Err(Error::refused(
                    "only a cluster that was created with --link-delay or --link-bandwidth can change them",
                ));
            }
            None => {}
        }
        for &role in Role::START_STAGES.concat().iter() {
            let current_count = self.list_nodes(role).count();
            let default_count = if current_count == 0 { role.get_default_count() } else { current_count };
            let count = options.node_counts.get(&role).copied().unwrap_or(default_count);
            let is_fixed = matches!(role, Role::Etcd | Role::ObjectStore) && current_count > 0;
            if count < current_count || (is_fixed && count != current_count) {
                return Err(Error::refused(format!(
                    "the cluster in {} has {current_count} {role} nodes, and cannot change to {count}",
                    layout.root.display()
                )));
            }
            for number in current_count + 1..=count {
                let [control_port, data_port] = self.allocate_ports(layout)?;
                self.nodes.push(NodeSpec { name: format!("{role}-{number}"), role, control_port, data_port });
            }
        }
        self.object_latency = options.object_latency.unwrap_or(self.object_latency);
        for (section, entries) in &options.settings {
            self.settings.entry(section.clone()).or_default().extend(entries.clone());
        }
        Ok(())
    }

    fn allocate_ports(&self, layout: &Layout) -> Result<[u16; 2]> {
        let Some(base_port) = self.base_port else {
            return Ok(reserve_ports(&layout.root, 2)?.try_into().expect("two ports were requested"));
        };
        let data_port = u16::try_from(usize::from(base_port) + 2 * self.nodes.len() + 1).map_err(|_| {
            Error::invalid_input(format!("base port {base_port} leaves too few ports: each node needs two"))
        })?;
        Ok([data_port - 1, data_port])
    }

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn get_failure_domain(&self, node: &NodeSpec) -> String {
        let index = self.list_nodes(node.role).take_while(|other| other.name != node.name).count();
        self.failure_domain_count.map_or_else(|| node.name.clone(), |count| format!("domain-{}", index % count + 1))
    }

    fn format_url(&self, port: u16) -> String {
        format!("{}://{LOOPBACK_HOST}:{port}", if self.has_tls { "https" } else { "http" })
    }

    pub fn get_control_url(&self, node: &NodeSpec) -> String {
        self.format_url(node.control_port)
    }

    pub fn get_peer_url(&self, node: &NodeSpec) -> String {
        self.format_url(node.data_port)
    }

    /// Returns the addresses that `node` listens on and advertises, if its connections pass through the relay.
    pub fn get_relayed_addresses(&self, node: &NodeSpec) -> Option<(String, String)> {
        let network = self.network?;
        let index = self.nodes.iter().position(|other| other.name == node.name)?;
        Some((network.get_listen_address(index).to_string(), network.get_advertised_address(index).to_string()))
    }

    pub fn get_tls_files(&self, layout: &Layout) -> Option<TlsFiles> {
        self.has_tls.then(|| layout.get_tls_files())
    }

    pub fn list_control_urls(&self, role: Role) -> Vec<String> {
        self.list_nodes(role).map(|node| self.get_control_url(node)).collect()
    }

    pub fn find_node(&self, name: &str) -> Result<&NodeSpec> {
        self.nodes.iter().find(|node| node.name == name).ok_or_else(|| {
            let names: Vec<&str> = self.nodes.iter().map(|node| node.name.as_str()).collect();
            Error::not_found(format!("the cluster has no node {name:?}; its nodes are {}", names.join(", ")))
        })
    }

    pub fn get_data_directory(&self, layout: &Layout, node: &NodeSpec) -> PathBuf {
        let external_directory = self.external_compute_directory.clone().filter(|_| node.role == Role::ComputeAgent);
        external_directory.unwrap_or_else(|| layout.get_nodes_directory()).join(&node.name)
    }

    pub fn build_etcd_config(&self) -> EtcdConfig {
        let endpoints = self.list_control_urls(Role::Etcd);
        EtcdConfig { endpoints, user: "root".to_owned(), password: self.etcd_password.clone() }
    }

    pub fn build_object_store_config(&self, layout: &Layout) -> ObjectStoreConfig {
        ObjectStoreConfig {
            endpoints: self.list_control_urls(Role::ObjectStore),
            bucket: "branchline".to_owned(),
            region: "us-east-1".to_owned(),
            virtual_hosted_style: false,
            kms_key_id: None,
            access_key_id: Some(OBJECT_STORE_KEY_ID.to_owned()),
            secret_access_key: Some(self.object_store_key.clone()),
            ca_file: self.get_tls_files(layout).map(|files| files.ca_file),
            allow_plaintext: false,
            added_latency: self.object_latency,
        }
    }
}
