//! Tokens, roles and TLS.

mod authority_rotation;
mod certificates;
mod credentials;
mod grant;
mod peer_verifier;
mod tls;
mod token_files;
mod token_lines;
mod tokens;
mod validity;

use std::path::Path;

pub use authority_rotation::{revoke_old_authority, rotate_authority};
pub use certificates::{CA_FILE_NAME, CertificateAuthority};
pub use credentials::{Credentials, ReloadHistory};
pub use grant::{AccessError, Grant, Role};
pub use tls::{PEER_SERVER_NAME, RANGE_PEER_PROTOCOL, Tls, TlsFiles};
pub use token_files::{
    TOKEN_FILE_NAME, create_token_files, get_token_path, revoke_old_token, rotate_token,
};
pub use tokens::Authenticator;
pub use validity::Expiry;

/// A certificate, key or token file that cannot be used. The message never holds a secret.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CredentialError(String);

impl CredentialError {
    fn new(field: &'static str, path: &Path, reason: impl ToString) -> Self {
        Self(format!("{field} {path:?}: {}", reason.to_string()))
    }

    /// Like [`Self::new`], for a field of the configuration. A value that names no file may be the secret itself.
    fn from_field(field: &'static str, path: &Path, reason: impl ToString) -> Self {
        match path.symlink_metadata() {
            Ok(_) => Self::new(field, path, reason),
            Err(_) => Self(format!("{field}: {}", reason.to_string())),
        }
    }
}
