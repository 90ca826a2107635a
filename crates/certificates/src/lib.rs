//! A cluster's certificate authority, and its hosts' certificates, in one directory.
//!
//! |Path|Content|
//! |---|---|
//! |`ca.key`|The authority's key, which no host needs|
//! |`ca.crt`|The authority's certificate, which clients trust|
//! |`hosts/HOST/`|`ca.crt`, `host.crt` and `host.key`, for all nodes and the etcd member of that host|
//!
//! A key is never replaced, so a renewal changes one file on each host.
//!
//! ```no_run
//! use branchline_certificates::{Authority, DEFAULT_VALIDITY};
//!
//! let authority = Authority::open_or_create("certificates".as_ref())?;
//! let files = authority.create_certificate(&"gateway-1,db.example.com".parse()?, DEFAULT_VALIDITY)?;
//! # Ok::<(), branchline_types::Error>(())
//! ```

use std::fs::{self, DirBuilder};
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use branchline_runtime::write_private_file;
use branchline_types::{Error, Result, ResultExt};
use branchline_wire::{TlsFiles, read_certificates};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::ServerName;
use x509_parser::extensions::GeneralName;

const DAY: Duration = Duration::from_secs(86_400);
pub const DEFAULT_VALIDITY: Duration = DAY.saturating_mul(730);
/// Also the longest validity of a host's certificate.
const AUTHORITY_VALIDITY: Duration = DAY.saturating_mul(20 * 365);
/// A peer whose clock is behind by less than this accepts a new certificate.
const BACKDATING: Duration = DAY;

/// The DNS names and IP addresses of one host. The first names its directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostNames(Vec<String>);

impl HostNames {
    pub fn get_first(&self) -> &str {
        &self.0[0]
    }
}

impl FromStr for HostNames {
    type Err = Error;

    /// The names are separated by commas.
    fn from_str(text: &str) -> Result<Self> {
        let parse_name = |name: &str| match ServerName::try_from(name) {
            Ok(_) => Ok(name.to_owned()),
            Err(_) => Err(Error::invalid_input(format!("{name:?} is neither a DNS name nor an IP address"))),
        };
        text.split(',').map(parse_name).collect::<Result<_>>().map(Self)
    }
}

/// Returns the paths of a host's files in `directory`.
pub fn locate_files(directory: &Path) -> TlsFiles {
    let [ca_file, certificate_file, key_file] = ["ca.crt", "host.crt", "host.key"].map(|name| directory.join(name));
    TlsFiles { ca_file, certificate_file, key_file }
}

pub fn get_host_directory(authority_directory: &Path, host: &str) -> PathBuf {
    authority_directory.join("hosts").join(host)
}

pub fn create_private_directory(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).add_context(|| format!("creating {}", path.display()))
}

fn read_key(path: &Path) -> Result<KeyPair> {
    let text = fs::read_to_string(path).map_err(Error::invalid_input).add_context(|| path.display())?;
    KeyPair::from_pem(&text).map_err(|_| Error::invalid_input(format!("{} holds no PEM private key", path.display())))
}

fn read_or_create_key(path: &Path) -> Result<KeyPair> {
    if !path.exists() {
        // The default is P-384, which costs a client about 1 ms more for each connection (journal/node-tls.md).
        write_private_file(
            path,
            &KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(Error::internal)?.serialize_pem(),
        )?;
    }
    read_key(path)
}

fn build_parameters(common_name: &str, names: &[String], validity: Duration) -> Result<CertificateParams> {
    if validity > AUTHORITY_VALIDITY {
        return Err(Error::invalid_input("the validity exceeds the authority's 20 years"));
    }
    let mut parameters = CertificateParams::new(names).map_err(Error::invalid_input)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = (SystemTime::now() - BACKDATING).into();
    parameters.not_after = (SystemTime::now() + validity).into();
    Ok(parameters)
}

fn read_host_names(certificate_file: &Path) -> Result<Vec<String>> {
    let certificates = read_certificates(certificate_file)?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&certificates[0]).map_err(Error::invalid_input)?;
    let extension = certificate.subject_alternative_name().map_err(Error::invalid_input)?;
    let format_name = |name: &GeneralName<'_>| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let address = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(address.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    };
    Ok(extension.iter().flat_map(|extension| &extension.value.general_names).filter_map(format_name).collect())
}

pub struct Authority {
    directory: PathBuf,
    /// PEM.
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn open_directory(directory: &Path) -> Result<Self> {
        let path = locate_files(directory).ca_file;
        let certificate = fs::read_to_string(&path).map_err(|error| {
            Error::not_found(format!("{}: {error}; `branchline certificates create` makes it", path.display()))
        })?;
        let issuer = Issuer::from_ca_cert_pem(&certificate, read_key(&directory.join("ca.key"))?);
        let issuer = issuer.map_err(Error::invalid_input).add_context(|| path.display())?;
        Ok(Self { directory: directory.to_owned(), certificate, issuer })
    }

    pub fn open_or_create(directory: &Path) -> Result<Self> {
        let path = locate_files(directory).ca_file;
        if !path.exists() {
            create_private_directory(directory)?;
            let mut parameters = build_parameters("Branchline authority", &[], AUTHORITY_VALIDITY)?;
            parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
            let certificate = parameters.self_signed(&read_or_create_key(&directory.join("ca.key"))?);
            write_private_file(&path, &certificate.map_err(Error::internal)?.pem())?;
        }
        Self::open_directory(directory)
    }

    /// Issues a certificate for exactly `names`. A host that has one keeps its key.
    pub fn create_certificate(&self, names: &HostNames, validity: Duration) -> Result<TlsFiles> {
        self.write_certificate(&get_host_directory(&self.directory, names.get_first()), &names.0, validity)
    }

    /// Issues every host's certificate again, with the same names and key.
    pub fn renew_certificates(&self, validity: Duration) -> Result<Vec<TlsFiles>> {
        let parent = get_host_directory(&self.directory, "");
        let entries = fs::read_dir(&parent).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
        let mut directories: Vec<PathBuf> = entries.add_context(|| parent.display())?;
        directories.sort();
        let renew_certificate = |directory: &PathBuf| {
            let path = locate_files(directory).certificate_file;
            self.write_certificate(directory, &read_host_names(&path).add_context(|| path.display())?, validity)
        };
        directories.iter().map(renew_certificate).collect()
    }

    fn write_certificate(&self, directory: &Path, names: &[String], validity: Duration) -> Result<TlsFiles> {
        // etcd takes the common name for a user's, so it must not be one that an operator chooses.
        let mut parameters = build_parameters("Branchline host", names, validity)?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        create_private_directory(directory)?;
        let files = locate_files(directory);
        let certificate = parameters.signed_by(&read_or_create_key(&files.key_file)?, &self.issuer);
        write_private_file(&files.ca_file, &self.certificate)?;
        write_private_file(&files.certificate_file, &certificate.map_err(Error::internal)?.pem())?;
        Ok(files)
    }
}
