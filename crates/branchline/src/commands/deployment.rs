//! `branchline deployment`. See docs/deployment.md.

use std::net::Ipv6Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use branchline_certificates::{Authority, HostNames, create_private_directory, get_host_directory, locate_files};
use branchline_metadata::EtcdConfig;
use branchline_metadata::store::etcd::EtcdStore;
use branchline_objects::{ObjectStoreConfig, create_bucket, open_object_store};
use branchline_runtime::{generate_secret, write_private_file};
use branchline_types::{Error, Result, ResultExt, Secret};
use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout_at};

use super::Session;
use super::certificates::Validity;
use crate::serve::{ConfigFile, DEFAULT_CONFIG_PATH, check_services};

const ETCD_CLIENT_PORT: u16 = 2379;
const ETCD_PEER_PORT: u16 = 2380;
const ETCD_START_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const CONFIG_DIRECTORY: &str = "/etc/branchline";

#[derive(clap::Subcommand)]
pub enum DeploymentCommand {
    /// Write the configuration, secrets and certificates of a cluster on several machines
    ///
    /// The object store's key comes from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
    Create(CreateArguments),
    /// Enable etcd's authentication and create the bucket; run it once, on any host
    Initialize {
        /// The nodes' configuration file
        #[arg(long, value_name = "FILE", default_value = DEFAULT_CONFIG_PATH)]
        config: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// Directory for the files, which must not hold a deployment
    directory: PathBuf,
    /// A host's DNS name or IP address, and after commas any others at which it is reached; repeatable
    #[arg(long = "host", value_name = "HOST[,ALIAS...]")]
    hosts: Vec<HostNames>,
    /// Like --host, for a host that also runs an etcd member; give three
    #[arg(long = "etcd-host", value_name = "HOST[,ALIAS...]", required = true)]
    etcd_hosts: Vec<HostNames>,
    /// URL of the S3 service, or of several that share the objects, separated by commas
    #[arg(long, value_name = "URL", required = true, value_delimiter = ',')]
    object_store: Vec<String>,
    /// Bucket in the object store
    #[arg(long, value_name = "NAME", default_value = "branchline")]
    bucket: String,
    /// Region of the bucket
    #[arg(long, value_name = "NAME", default_value = "us-east-1")]
    region: String,
    /// The host name in --object-store includes the bucket, as in https://BUCKET.s3.REGION.amazonaws.com
    #[arg(long)]
    virtual_hosted_style: bool,
    /// The KMS key with which the object store encrypts new objects [default: the bucket's default encryption]
    #[arg(long, value_name = "KEY", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    kms_key_id: Option<String>,
    /// Store no key: each node uses its environment, web identity, container credentials or instance role
    #[arg(long)]
    use_credential_chain: bool,
    /// Accept an http URL of the object store, on a network that is already encrypted
    #[arg(long)]
    allow_plaintext_object_store: bool,
    #[command(flatten)]
    validity: Validity,
}

#[derive(Serialize)]
struct CreatedDeployment {
    /// Every host gets these files.
    shared_directory: PathBuf,
    host_directories: Vec<PathBuf>,
    ca_file: PathBuf,
    token_file: PathBuf,
}

fn read_required_variable(name: &str) -> Result<String> {
    std::env::var(name).map_err(|_| {
        Error::invalid_input(format!("set {name} to the object store's credential, or pass --use-credential-chain"))
    })
}

fn format_url(host: &HostNames, port: u16) -> String {
    match host.get_first().parse::<Ipv6Addr>() {
        Ok(address) => format!("https://[{address}]:{port}"),
        Err(_) => format!("https://{}:{port}", host.get_first()),
    }
}

/// Returns etcd's configuration file. JSON is a subset of YAML.
fn format_etcd_config(member: &HostNames, members: &[HostNames]) -> String {
    let files = locate_files(CONFIG_DIRECTORY.as_ref());
    let security = json!({
        "trusted-ca-file": files.ca_file,
        "cert-file": files.certificate_file,
        "key-file": files.key_file,
        "client-cert-auth": true,
    });
    let peers = members.iter().map(|peer| format!("{}={}", peer.get_first(), format_url(peer, ETCD_PEER_PORT)));
    let config = json!({
        "name": member.get_first(),
        "data-dir": "/var/lib/branchline/etcd",
        "listen-client-urls": format!("https://0.0.0.0:{ETCD_CLIENT_PORT}"),
        "advertise-client-urls": format_url(member, ETCD_CLIENT_PORT),
        "listen-peer-urls": format!("https://0.0.0.0:{ETCD_PEER_PORT}"),
        "initial-advertise-peer-urls": format_url(member, ETCD_PEER_PORT),
        "initial-cluster": peers.collect::<Vec<_>>().join(","),
        "client-transport-security": security,
        "peer-transport-security": security,
        "pre-vote": true,
        // Without compaction, etcd fills its quota.
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "5m",
        // The password is 192 random bits, so a slow hash adds nothing.
        "bcrypt-cost": 4,
        "logger": "zap",
    });
    format!("{config:#}\n")
}

impl CreateArguments {
    fn format_config(&self) -> Result<String> {
        let files = locate_files(Path::new(CONFIG_DIRECTORY));
        let endpoints = self.etcd_hosts.iter().map(|host| format_url(host, ETCD_CLIENT_PORT)).collect();
        let read_key_part = |name| (!self.use_credential_chain).then(|| read_required_variable(name)).transpose();
        let config = ConfigFile {
            cluster_secret: generate_secret(),
            etcd: EtcdConfig { endpoints, user: "root".to_owned(), password: generate_secret() },
            object_store: ObjectStoreConfig {
                endpoints: self.object_store.clone(),
                bucket: self.bucket.clone(),
                region: self.region.clone(),
                virtual_hosted_style: self.virtual_hosted_style,
                kms_key_id: self.kms_key_id.clone(),
                access_key_id: read_key_part("AWS_ACCESS_KEY_ID")?,
                secret_access_key: read_key_part("AWS_SECRET_ACCESS_KEY")?.map(Secret::new),
                // An S3 server on one of the hosts can then use that host's certificate.
                ca_file: Some(files.ca_file.clone()),
                allow_plaintext: self.allow_plaintext_object_store,
                added_latency: Default::default(),
            },
            tls: None,
            sections: Default::default(),
        };
        check_services(&config)?;
        let entries = json!({
            "cluster_secret": config.cluster_secret,
            "etcd": config.etcd,
            "object_store": config.object_store,
            "tls": files,
            "node": { "listen_address": "0.0.0.0" },
        });
        toml::to_string(&entries).map_err(Error::internal)
    }

    fn write_files(&self) -> Result<CreatedDeployment> {
        let shared_directory = self.directory.join("shared");
        let config_file = shared_directory.join("branchline.toml");
        let token_file = shared_directory.join("api-token");
        if config_file.exists() {
            return Err(Error::refused(format!(
                "{} already exists; add a host with `branchline certificates create`, or choose another directory",
                config_file.display()
            )));
        }
        let config = self.format_config()?;
        let authority = Authority::open_or_create(&self.directory)?;
        let mut host_directories = Vec::new();
        for host in self.etcd_hosts.iter().chain(&self.hosts) {
            let directory = get_host_directory(&self.directory, host.get_first());
            if !host_directories.contains(&directory) {
                authority.create_certificate(host, self.validity.get_duration())?;
                host_directories.push(directory);
            }
        }
        for member in &self.etcd_hosts {
            let path = get_host_directory(&self.directory, member.get_first()).join("etcd.yml");
            write_private_file(&path, &format_etcd_config(member, &self.etcd_hosts))?;
        }
        create_private_directory(&shared_directory)?;
        write_private_file(&token_file, generate_secret().expose_value())?;
        // It is last, so that an interrupted command can be repeated.
        write_private_file(&config_file, &config)?;
        let ca_file = locate_files(&self.directory).ca_file;
        Ok(CreatedDeployment { shared_directory, host_directories, ca_file, token_file })
    }
}

async fn enable_authentication(etcd: &EtcdStore) -> Result<()> {
    let deadline = Instant::now() + ETCD_START_TIMEOUT;
    loop {
        let result = timeout_at(deadline, etcd.enable_authentication()).await.map_err(Error::unavailable).flatten();
        match result {
            Err(error) if error.is_retryable() && Instant::now() + RETRY_INTERVAL * 2 < deadline => {
                sleep(RETRY_INTERVAL).await
            }
            _ => return result.add_context(|| "etcd's first member and a majority of all members must be running"),
        }
    }
}

/// A key that may use an existing bucket often may not create one, so the listing comes first.
async fn create_missing_bucket(config: &ObjectStoreConfig) -> Result<()> {
    for endpoint in &config.endpoints {
        let config = ObjectStoreConfig { endpoints: vec![endpoint.clone()], ..config.clone() };
        let objects = open_object_store(&config, &mut Default::default())?;
        if let Err(error) = objects.list_with_delimiter(None).await {
            let advice = || format!("create the bucket with your provider's tools; listing it failed ({error})");
            create_bucket(&config).await.add_context(advice)?;
            objects.list_with_delimiter(None).await.map_err(Error::unavailable).add_context(|| {
                format!("the bucket {} exists, but cannot be listed; it may be another account's", config.bucket)
            })?;
        }
    }
    Ok(())
}

impl DeploymentCommand {
    pub async fn run_command(self, session: &Session) -> Result<()> {
        match self {
            Self::Create(arguments) => session.output.print_result(&arguments.write_files()?, |created| {
                format!(
                    "On each of the {} hosts, install the files of {} and of {} in {CONFIG_DIRECTORY}.\n\
                     Start etcd, run `branchline deployment initialize`, and start the nodes.\n\
                     Keep {}, and show it to nobody: it has the authority's key.",
                    created.host_directories.len(),
                    created.shared_directory.display(),
                    get_host_directory(&arguments.directory, "HOST").display(),
                    arguments.directory.display(),
                )
            }),
            Self::Initialize { config } => {
                let ConfigFile { etcd, object_store, tls, .. } = ConfigFile::read_file(&config)?;
                enable_authentication(&EtcdStore::new(etcd, tls.as_ref())?).await?;
                create_missing_bucket(&object_store).await?;
                let text = "etcd requires the password, and the bucket exists. Start the nodes now.";
                session.output.print_result(&json!({ "bucket": object_store.bucket }), |_| text.to_owned())
            }
        }
    }
}
