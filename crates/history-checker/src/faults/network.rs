//! Network namespaces, for partitions. They need root, `ip`, `unshare` and `nsenter`.
//!
//! Each Branchline node gets a namespace with one link to the checker's namespace, which routes between them and drops
//! the packets that a partition covers. The clients, etcd and the object store stay in the checker's namespace.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use branchline_local_cluster::{Role, list_process_tree};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use super::link_delay::delay_packets;
use super::nodes::{Node, POLL_INTERVAL, run_program, signal_processes};
use super::proxy::Proxy;
use crate::clients::command_line::CommandLine;

/// The address at which the nodes reach etcd. The clients use another one, so that a partition can
/// separate a node from the cluster but not from them.
pub(super) const ETCD_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const CLIENT_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 2);
pub(super) const OBJECT_STORE_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 3);
/// Large packets reduce the cost of delaying each one.
pub(super) const MTU: usize = 65_000;
const CONTROL_PORT: u16 = 7400;
const START_TIMEOUT: Duration = Duration::from_secs(120);

struct Namespace {
    address: Ipv4Addr,
    role: Role,
    /// Keeps the namespace alive until its standard input closes.
    holder: Child,
    node_process: Mutex<Option<Child>>,
}

pub(super) struct Network {
    program: PathBuf,
    cluster_directory: PathBuf,
    namespaces: BTreeMap<String, Namespace>,
    etcd_proxy: Proxy,
    object_store_proxy: Proxy,
}

impl Network {
    pub async fn create_namespaces(program: &Path, cluster_directory: &Path, nodes: &[Node]) -> Result<Self> {
        let routes = fs::read_to_string("/proc/net/route")?;
        ensure!(
            routes.lines().count() <= 1,
            "partitions change the routing rules: run the cluster and the checker in a new namespace (`unshare --net`)"
        );
        fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        // A new namespace inherits the host's value, and the nodes resolve addresses that are on `lo`.
        fs::write("/proc/sys/net/ipv4/conf/all/arp_ignore", "0")?;
        // The rules of a partition must come before the one that delivers to local addresses.
        run_ip(None, "rule add priority 1000 table local").await?;
        run_ip(None, "rule delete priority 0").await?;
        for address in [ETCD_ADDRESS, OBJECT_STORE_ADDRESS, CLIENT_ADDRESS] {
            run_ip(None, &format!("address add {address}/32 dev lo")).await?;
        }
        let mut namespaces = BTreeMap::new();
        let services = nodes.iter().filter(|node| !matches!(node.role, Role::Etcd | Role::ObjectStore));
        for (index, node) in (10..).zip(services) {
            namespaces.insert(node.name.clone(), Namespace::create_linked(index, node.role).await?);
        }
        let certificate_directory = cluster_directory.join("tls/hosts/127.0.0.1");
        extend_certificate(program, cluster_directory, &namespaces).await?;
        let network = Self {
            program: program.to_owned(),
            cluster_directory: cluster_directory.to_owned(),
            namespaces,
            etcd_proxy: Proxy::load_certificate(&certificate_directory)?,
            object_store_proxy: Proxy::load_certificate(&certificate_directory)?,
        };
        network.forward_storage_ports()?;
        Ok(network)
    }

    /// Forwards the loopback ports that the configuration file names, and writes a copy of it with the new addresses.
    fn forward_storage_ports(&self) -> Result<()> {
        let mut config = fs::read_to_string(self.cluster_directory.join("branchline.toml"))?;
        let sections: toml::Table = config.parse()?;
        for (section, address, proxy) in
            [("etcd", ETCD_ADDRESS, &self.etcd_proxy), ("object_store", OBJECT_STORE_ADDRESS, &self.object_store_proxy)]
        {
            for url in sections[section]["endpoints"].clone().try_into::<Vec<String>>()? {
                let port: u16 = url.rsplit(':').next().unwrap_or_default().parse()?;
                config = config.replace(&url, &url.replace("127.0.0.1", &address.to_string()));
                let listener = TcpListener::bind((address, port))?;
                listener.set_nonblocking(true)?;
                tokio::spawn(proxy.clone().forward_connections(tokio::net::TcpListener::from_std(listener)?, port));
            }
        }
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(self.get_config_path())?;
        Ok(std::io::Write::write_all(&mut file, config.as_bytes())?)
    }

    /// `role` is that of etcd or of the object store.
    pub fn get_proxy(&self, role: Role) -> &Proxy {
        if role == Role::Etcd { &self.etcd_proxy } else { &self.object_store_proxy }
    }

    /// Clients, etcd and the object store send without a delay, so their round trips take half of `round_trip_time`.
    pub async fn delay_links(&self, round_trip_time: Duration) -> Result<()> {
        let interfaces = self.namespaces.values().map(|namespace| format!("node-{}", namespace.address.octets()[3]));
        delay_packets(&interfaces.collect::<Vec<_>>(), round_trip_time / 2).await
    }

    fn get_config_path(&self) -> PathBuf {
        self.cluster_directory.join("run/namespaces.toml")
    }

    pub fn get_command_line(&self) -> CommandLine {
        let controllers = self.namespaces.values().filter(|namespace| namespace.role == Role::Controller);
        let urls: Vec<String> =
            controllers.map(|namespace| format!("https://{}:{CONTROL_PORT}", namespace.address)).collect();
        let token_path = self.cluster_directory.join("api-token");
        let mut cluster_arguments =
            vec!["--api".into(), urls.join(",").into(), "--token-file".into(), token_path.into()];
        cluster_arguments.extend(["--ca-file".into(), self.cluster_directory.join("tls/ca.crt").into()]);
        CommandLine { program: self.program.clone(), cluster_arguments }
    }

    pub fn has_node(&self, name: &str) -> bool {
        self.namespaces.contains_key(name)
    }

    pub fn get_address(&self, name: &str) -> Ipv4Addr {
        let is_object_store = name.starts_with(&Role::ObjectStore.to_string());
        let service_address = if is_object_store { OBJECT_STORE_ADDRESS } else { ETCD_ADDRESS };
        self.namespaces.get(name).map_or(service_address, |namespace| namespace.address)
    }

    pub fn get_pid(&self, name: &str) -> Option<i32> {
        self.namespaces[name].node_process.lock().as_ref()?.id().map(|pid| pid as i32)
    }

    pub fn start_node(&self, node: &Node) -> Result<()> {
        let namespace = &self.namespaces[&node.name];
        let log = File::options().append(true).open(&node.log_file)?;
        let mut command = std::process::Command::new("nsenter");
        // As after `cluster up`, each node has its own session, which is also the scheduler's unit of fairness.
        command.args(["--net", "--target", &namespace.get_holder_pid(), "setsid"]).arg(&self.program);
        command.args([
            "serve",
            &node.role.to_string(),
            "--name",
            &node.name,
            &format!("--control-port={CONTROL_PORT}"),
        ]);
        command.arg(format!("--listen-address={}", namespace.address)).arg("--config").arg(self.get_config_path());
        command.arg("--data-directory").arg(&node.data_directory);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        *namespace.node_process.lock() = Some(Command::from(command).spawn().context("running nsenter")?);
        Ok(())
    }

    pub async fn wait_for_nodes(&self) -> Result<()> {
        for (name, namespace) in &self.namespaces {
            let poll_port = async {
                while TcpStream::connect((namespace.address, CONTROL_PORT)).await.is_err() {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            };
            tokio::time::timeout(START_TIMEOUT, poll_port).await.with_context(|| format!("starting {name}"))?;
        }
        Ok(())
    }

    /// Drops all packets from the first address of each pair to its second.
    pub async fn block_links(&self, links: &[(Ipv4Addr, Ipv4Addr)]) -> Result<()> {
        RuleEditor::spawn_process()?.change_rules("add", links).await
    }

    pub async fn unblock_links(&self, links: &[(Ipv4Addr, Ipv4Addr)]) -> Result<()> {
        RuleEditor::spawn_process()?.change_rules("delete", links).await
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        for pid in self.namespaces.keys().filter_map(|name| self.get_pid(name)) {
            signal_processes(&list_process_tree(pid), Signal::KILL);
        }
    }
}

impl Namespace {
    async fn create_linked(index: u8, role: Role) -> Result<Self> {
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-c", "echo; exec cat"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut holder = command.spawn().context("running unshare")?;
        holder.stdout.take().expect("piped above").read_u8().await.context("creating a network namespace")?;
        let address = Ipv4Addr::new(192, 0, 2, index);
        let namespace = Self { address, role, holder, node_process: Mutex::new(None) };
        let pid = namespace.get_holder_pid();
        run_ip(
            None,
            &format!("link add name node-{index} up mtu {MTU} type veth peer name uplink mtu {MTU} netns {pid}"),
        )
        .await?;
        run_ip(Some(&pid), "link set lo up").await?;
        run_ip(Some(&pid), "link set uplink up").await?;
        run_ip(Some(&pid), &format!("address add {address}/32 dev uplink")).await?;
        run_ip(Some(&pid), &format!("route add default via {CLIENT_ADDRESS} dev uplink onlink")).await?;
        run_ip(None, &format!("route add {address}/32 dev node-{index} src {CLIENT_ADDRESS}")).await?;
        Ok(namespace)
    }

    fn get_holder_pid(&self) -> String {
        self.holder.id().expect("the holder is never awaited").to_string()
    }
}

/// Makes the certificate that all nodes share valid for the new addresses too.
async fn extend_certificate(
    program: &Path,
    cluster_directory: &Path,
    namespaces: &BTreeMap<String, Namespace>,
) -> Result<()> {
    let directory = cluster_directory.join("tls");
    ensure!(directory.join("ca.crt").exists(), "nodes off loopback need TLS: start the cluster with --tls");
    let addresses = namespaces.values().map(|namespace| namespace.address);
    let addresses: Vec<String> = [Ipv4Addr::LOCALHOST, ETCD_ADDRESS, OBJECT_STORE_ADDRESS]
        .into_iter()
        .chain(addresses)
        .map(|address| address.to_string())
        .collect();
    let arguments = ["certificates", "create", &directory.to_string_lossy(), "--host", &addresses.join(",")];
    run_program(&program.to_string_lossy(), &arguments).await
}

/// An `ip` process that waits for its commands.
pub(super) struct RuleEditor(Child);

impl RuleEditor {
    pub fn spawn_process() -> Result<Self> {
        Ok(Self(Command::new("ip").args(["-batch", "-"]).stdin(Stdio::piped()).spawn().context("running ip")?))
    }

    pub async fn change_rules(mut self, action: &str, links: &[(Ipv4Addr, Ipv4Addr)]) -> Result<()> {
        let commands: Vec<String> = links
            .iter()
            .map(|(from, to)| format!("rule {action} priority 10 from {from} to {to} blackhole\n"))
            .collect();
        self.0.stdin.take().expect("piped above").write_all(commands.concat().as_bytes()).await?;
        ensure!(self.0.wait().await?.success(), "`ip rule {action}` failed for {links:?}");
        Ok(())
    }
}

/// Runs `ip` in the namespace of the process `target_pid`, or else in the checker's.
pub(super) async fn run_ip(target_pid: Option<&str>, command: &str) -> Result<()> {
    let arguments: Vec<&str> = command.split(' ').collect();
    match target_pid {
        Some(pid) => run_program("nsenter", &[&["--net", "--target", pid, "ip"], &arguments[..]].concat()).await,
        None => run_program("ip", &arguments).await,
    }
}
