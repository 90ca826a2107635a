//! `branchline certificates`.

use std::path::PathBuf;
use std::time::Duration;

use branchline_certificates::{Authority, DEFAULT_VALIDITY, HostNames};
use branchline_types::Result;

use super::Session;
use crate::values::parse_duration;

#[derive(clap::Subcommand)]
pub enum CertificatesCommand {
    /// Create a certificate for each host, and the cluster's authority if DIRECTORY has none
    Create {
        /// Directory of the authority; each host's files go to its hosts/HOST
        directory: PathBuf,
        /// A host's DNS name or IP address, and after commas any others at which it is reached; repeatable
        #[arg(long = "host", value_name = "HOST[,ALIAS...]", required = true)]
        hosts: Vec<HostNames>,
        #[command(flatten)]
        validity: Validity,
    },
    /// Issue every host's certificate again, with the same names and key
    Renew {
        /// Directory of the authority
        directory: PathBuf,
        #[command(flatten)]
        validity: Validity,
    },
}

#[derive(clap::Args)]
pub struct Validity {
    /// Time until the certificates expire [default: 730d]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    validity: Option<Duration>,
}

impl Validity {
    pub fn get_duration(&self) -> Duration {
        self.validity.unwrap_or(DEFAULT_VALIDITY)
    }
}

impl CertificatesCommand {
    pub fn run_command(self, session: &Session) -> Result<()> {
        let (files, next_step) = match self {
            Self::Create { directory, hosts, validity } => {
                let authority = Authority::open_or_create(&directory)?;
                let files = hosts.iter().map(|names| authority.create_certificate(names, validity.get_duration()));
                (files.collect::<Result<_>>()?, "Install each one's directory as /etc/branchline on its host.")
            }
            Self::Renew { directory, validity } => (
                Authority::open_directory(&directory)?.renew_certificates(validity.get_duration())?,
                "Install each one in /etc/branchline on its host. Running nodes load it within seconds.",
            ),
        };
        session.output.print_result(&files, |files| {
            files.iter().map(|files| format!("{}\n", files.certificate_file.display())).collect::<String>() + next_step
        })
    }
}
