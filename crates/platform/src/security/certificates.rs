//! Creates a cluster's certificate authority and node certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder};
use std::net::IpAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use x509_parser::extensions::GeneralName;
use x509_parser::pem::Pem;

use super::{CredentialError, PEER_SERVER_NAME, TlsFiles};

/// The name of the authority's certificate in its directory.
pub const CA_FILE_NAME: &str = "ca.pem";

const CA_KEY_FILE_NAME: &str = "ca-key.pem";

const DAY: Duration = Duration::from_secs(86_400);
const AUTHORITY_VALIDITY_DAYS: u32 = 3_650;
const NODE_VALIDITY_DAYS: u32 = 825;

pub(super) const PUBLIC_MODE: u32 = 0o644;
pub(super) const SECRET_MODE: u32 = 0o600;

/// The authority whose `ca.pem` and `ca-key.pem` are in one directory.
pub struct CertificateAuthority {
    directory: PathBuf,
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Opens the authority in `directory`, or creates one if it has none.
    pub fn open_or_create(directory: &Path) -> Result<Self, CredentialError> {
        if !directory.join(CA_FILE_NAME).exists() {
            return Self::create(directory, "");
        }
        let key_file = directory.join(CA_KEY_FILE_NAME);
        let convert_error = |reason| CredentialError::new("authority key", &key_file, reason);
        let pem =
            fs::read_to_string(&key_file).map_err(|error| convert_error(error.to_string()))?;
        let key = KeyPair::from_pem(&pem)
            .map_err(|_| convert_error("not a PEM private key".to_owned()))?;
        Ok(Self {
            directory: directory.to_owned(),
            issuer: Issuer::new(create_authority_params(), key),
        })
    }

    /// Creates an authority. Its `ca.pem` starts with `older_certificates`.
    pub(super) fn create(
        directory: &Path,
        older_certificates: &str,
    ) -> Result<Self, CredentialError> {
        let convert_error =
            |error: &dyn ToString| CredentialError::new("directory", directory, error.to_string());
        let mut builder = DirBuilder::new();
        builder
            .recursive(true)
            .mode(0o700)
            .create(directory)
            .map_err(|error| convert_error(&error))?;
        let params = create_authority_params();
        let key = generate_key().map_err(|error| convert_error(&error))?;
        let certificate = params.self_signed(&key).map_err(|error| convert_error(&error))?;
        let certificates = format!("{}\n{}", older_certificates.trim_end(), certificate.pem());
        write_file(&directory.join(CA_KEY_FILE_NAME), &key.serialize_pem(), SECRET_MODE)?;
        write_file(&directory.join(CA_FILE_NAME), certificates.trim_start(), PUBLIC_MODE)?;
        Ok(Self { directory: directory.to_owned(), issuer: Issuer::new(params, key) })
    }

    /// Returns the names under which certificates have been issued.
    pub fn list_certificate_names(&self) -> Result<Vec<String>, CredentialError> {
        Ok(list_issued_certificates(&self.directory)?.into_iter().map(|(name, _)| name).collect())
    }

    /// Writes `NAME.pem` and `NAME-key.pem`, replacing earlier ones. Clients can verify the
    /// certificate under each of `hosts`, which are DNS names or IP addresses, and under
    /// the names of the certificate that it replaces.
    pub fn issue_certificate(
        &self,
        name: &str,
        hosts: &[String],
    ) -> Result<TlsFiles, CredentialError> {
        let files = TlsFiles::from_directory(&self.directory, name);
        let convert_error =
            |reason: String| CredentialError::new("certificate", &files.certificate_file, reason);
        let is_valid_character =
            |character: char| character.is_ascii_alphanumeric() || ".-_:".contains(character);
        if ["", "ca", "ca-key"].contains(&name) || !name.chars().all(is_valid_character) {
            return Err(convert_error(format!("name {name:?} is reserved or is not a host name")));
        }
        let mut hosts = BTreeSet::from_iter(hosts.iter().cloned());
        hosts.extend(read_pem(&files.certificate_file).iter().flat_map(list_hosts));
        hosts.insert(PEER_SERVER_NAME.to_owned());
        let (certificate, key) = self
            .sign_certificate(name, hosts.into_iter().collect())
            .map_err(|error| convert_error(error.to_string()))?;
        write_file(&files.key_file, &key, SECRET_MODE)?;
        write_file(&files.certificate_file, &certificate, PUBLIC_MODE)?;
        Ok(files)
    }

    /// Returns the certificate and its key, as PEM.
    pub(super) fn sign_certificate(
        &self,
        name: &str,
        hosts: Vec<String>,
    ) -> Result<(String, String), rcgen::Error> {
        let mut params = CertificateParams::new(hosts)?;
        set_subject(&mut params, name, NODE_VALIDITY_DAYS);
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = generate_key()?;
        Ok((params.signed_by(&key, &self.issuer)?.pem(), key.serialize_pem()))
    }
}

impl TlsFiles {
    /// Returns the paths of the certificate that the authority in `directory` issues as `name`.
    pub fn from_directory(directory: &Path, name: &str) -> Self {
        Self {
            ca_file: directory.join(CA_FILE_NAME),
            certificate_file: directory.join(format!("{name}.pem")),
            key_file: directory.join(format!("{name}-key.pem")),
        }
    }
}

/// Returns the name and the content of each node certificate in `directory`: a `NAME.pem` for the peers' server name.
pub(super) fn list_issued_certificates(
    directory: &Path,
) -> Result<Vec<(String, Pem)>, CredentialError> {
    let convert_error = |error| CredentialError::new("directory", directory, error);
    let mut certificates = BTreeMap::new();
    for entry in fs::read_dir(directory).map_err(convert_error)? {
        let path = entry.map_err(convert_error)?.path();
        let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".pem"));
        if let Some((name, pem)) = name.zip(read_pem(&path))
            && list_hosts(&pem).iter().any(|host| host == PEER_SERVER_NAME)
        {
            certificates.insert(name.to_owned(), pem);
        }
    }
    Ok(certificates.into_iter().collect())
}

fn read_pem(path: &Path) -> Option<Pem> {
    Pem::iter_from_buffer(&fs::read(path).ok()?).next()?.ok()
}

/// Returns the DNS names and IP addresses of a certificate.
fn list_hosts(pem: &Pem) -> Vec<String> {
    let Ok(certificate) = pem.parse_x509() else { return Vec::new() };
    let Ok(Some(extension)) = certificate.subject_alternative_name() else { return Vec::new() };
    let format_name = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(octets) => <[u8; 4]>::try_from(octets)
            .map(IpAddr::from)
            .or_else(|_| <[u8; 16]>::try_from(octets).map(IpAddr::from))
            .ok()
            .map(|address| address.to_string()),
        _ => None,
    };
    extension.value.general_names.iter().filter_map(format_name).collect()
}

fn create_authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    set_subject(&mut params, "epochkv certificate authority", AUTHORITY_VALIDITY_DAYS);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

fn set_subject(params: &mut CertificateParams, common_name: &str, validity_days: u32) {
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    // Valid from yesterday, for machines whose clock is behind.
    params.not_before = (SystemTime::now() - DAY).into();
    params.not_after = (SystemTime::now() + DAY * validity_days).into();
}

pub(super) fn write_file(path: &Path, content: &str, mode: u32) -> Result<(), CredentialError> {
    epochkv_storage::replace_file_with_mode(path, content.as_bytes(), mode)
        .map_err(|error| CredentialError::new("file", path, error))
}

/// Generates a P-256 key. A node's core thread makes its peer handshakes, and `ring` has no assembly
/// for rcgen's default curve, P-384.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}
