//! `branchline certificates`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use branchline_types::{Error, Result, ResultExt};
use rcgen::{CertificateParams, DnType, KeyPair};
use serde::Serialize;

use super::Session;
use crate::values::parse_duration;

/// A client whose clock is behind by less than this accepts a new certificate.
const BACKDATING: Duration = Duration::from_secs(86_400);
const MAX_VALIDITY: Duration = Duration::from_secs(36_500 * 86_400);

#[derive(clap::Subcommand)]
pub enum CertificatesCommand {
    /// Create a self-signed certificate and its key for the gateways' TLS
    Create {
        /// Directory for gateway.crt and gateway.key, which must not exist
        directory: PathBuf,
        /// A DNS name or an IP address at which clients reach a gateway; repeatable
        #[arg(long = "host", value_name = "HOST", required = true)]
        hosts: Vec<String>,
        /// Time until it expires
        #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "730d")]
        validity: Duration,
    },
}

#[derive(Serialize)]
struct CreatedFiles {
    certificate_file: PathBuf,
    key_file: PathBuf,
}

fn write_new_file(path: &Path, mode: u32, contents: &str) -> Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(mode).open(path).add_context(|| path.display())?;
    file.write_all(contents.as_bytes()).and_then(|()| file.sync_all()).add_context(|| path.display())
}

impl CertificatesCommand {
    pub fn run_command(self, session: &Session) -> Result<()> {
        let Self::Create { directory, hosts, validity } = self;
        let files =
            CreatedFiles { certificate_file: directory.join("gateway.crt"), key_file: directory.join("gateway.key") };
        if let Some(path) = [&files.certificate_file, &files.key_file].into_iter().find(|path| path.exists()) {
            return Err(Error::refused(format!("{} already exists; choose another directory", path.display())));
        }
        if validity > MAX_VALIDITY {
            return Err(Error::invalid_input("--validity exceeds 100 years"));
        }
        let mut parameters =
            CertificateParams::new(hosts).map_err(|error| Error::invalid_input(format!("--host: {error}")))?;
        parameters.distinguished_name.push(DnType::CommonName, "Branchline gateway");
        parameters.not_before = (SystemTime::now() - BACKDATING).into();
        parameters.not_after = (SystemTime::now() + validity).into();
        let key = KeyPair::generate().map_err(Error::internal)?;
        let certificate = parameters.self_signed(&key).map_err(Error::internal)?;
        fs::create_dir_all(&directory).add_context(|| directory.display())?;
        write_new_file(&files.key_file, 0o600, &key.serialize_pem())?;
        write_new_file(&files.certificate_file, 0o644, &certificate.pem())?;
        session.output.print_result(&files, |CreatedFiles { certificate_file, key_file }| {
            format!(
                "Add this to each gateway's configuration:\n\n[gateway]\nclient_tls_certificate_file = {certificate_file:?}\n\
                 client_tls_key_file = {key_file:?}\n\nClients connect with sslmode=verify-full and a copy of gateway.crt as \
                 sslrootcert."
            )
        })
    }
}
