//! Replaces the certificate authority in an operator's credentials directory, in steps that keep the cluster serving.
//!
//! During a rotation `ca.pem` holds the old authority and then the new one, whose key is in `ca-key.pem`.

use std::fs;
use std::path::Path;

use x509_parser::pem::Pem;

use super::certificates::{PUBLIC_MODE, list_issued_certificates, write_file};
use super::{CA_FILE_NAME, CertificateAuthority, CredentialError};

const PEM_START: &str = "-----BEGIN CERTIFICATE-----";

/// Adds a new authority to `ca.pem`, which signs all later certificates.
pub fn rotate_authority(directory: &Path) -> Result<(), CredentialError> {
    let ca_file = directory.join(CA_FILE_NAME);
    let authorities = read_authorities(&ca_file)?;
    if authorities.matches(PEM_START).count() > 1 {
        let reason = "the last rotation is unfinished; run --revoke-old-authority first";
        return Err(CredentialError::new("file", &ca_file, reason));
    }
    CertificateAuthority::create(directory, &authorities).map(drop)
}

/// Leaves only the newest authority in `ca.pem`. It fails while a certificate in `directory` needs an older one.
pub fn revoke_old_authority(directory: &Path) -> Result<(), CredentialError> {
    let ca_file = directory.join(CA_FILE_NAME);
    let create_error = |reason: String| CredentialError::new("file", &ca_file, reason);
    let authorities = read_authorities(&ca_file)?;
    let newest = authorities.rfind(PEM_START).map(|start| authorities.split_at(start));
    let Some((_, newest)) = newest.filter(|(older, _)| older.contains(PEM_START)) else {
        return Err(create_error("it has no old authority; run --rotate-authority first".into()));
    };
    let pem =
        Pem::read(std::io::Cursor::new(newest)).map_err(|error| create_error(error.to_string()))?.0;
    let authority = pem.parse_x509().map_err(|error| create_error(error.to_string()))?;
    for (name, pem) in list_issued_certificates(directory)? {
        let key = Some(authority.public_key());
        if pem.parse_x509().is_ok_and(|issued| issued.verify_signature(key).is_err()) {
            return Err(create_error(format!(
                "{name}.pem still needs the old authority; run --renew-all and install the result, \
                 or delete the file if no node uses it"
            )));
        }
    }
    write_file(&ca_file, newest, PUBLIC_MODE)
}

fn read_authorities(ca_file: &Path) -> Result<String, CredentialError> {
    fs::read_to_string(ca_file).map_err(|error| CredentialError::new("file", ca_file, error))
}
