//! Bearer tokens and the roles that they grant.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use epochkv_client::{Refusal, RefusalReason};
use parking_lot::RwLock;

use super::CredentialError;

/// The shortest accepted token, in bytes.
const MIN_TOKEN_SIZE: usize = 16;

/// What a client may do. Each role includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// Reads keys, statuses and metrics.
    Read,
    /// Also writes keys.
    Write,
    /// Also changes ranges and membership, takes backups and injects faults.
    Admin,
}

impl Role {
    /// Every role, lowest first.
    pub const ALL: [Role; 3] = [Role::Read, Role::Write, Role::Admin];

    /// Returns the role's name in the token file.
    pub fn get_name(self) -> &'static str {
        match self {
            Role::Read => "read",
            Role::Write => "write",
            Role::Admin => "admin",
        }
    }

    /// Checks that this role includes `required`.
    pub fn require_role(self, required: Role) -> Result<(), AccessError> {
        if self >= required { Ok(()) } else { Err(AccessError::Forbidden { role: self, required }) }
    }
}

impl std::fmt::Display for Role {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.get_name())
    }
}

/// Why a client may not do what it asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    /// The node requires a token, and the client sent none.
    #[error("a token is required")]
    MissingToken,
    /// The token is not in the token file.
    #[error("the token is not valid")]
    InvalidToken,
    /// The token's role is too low.
    #[error("the operation requires role {required}, and the token has role {role}")]
    Forbidden {
        /// The token's role.
        role: Role,
        /// The lowest role that may do the operation.
        required: Role,
    },
}

impl From<AccessError> for Refusal {
    fn from(error: AccessError) -> Self {
        let reason = match error {
            AccessError::MissingToken | AccessError::InvalidToken => RefusalReason::Unauthenticated,
            AccessError::Forbidden { .. } => RefusalReason::PermissionDenied,
        };
        Self::new(reason, error.to_string())
    }
}

/// Tokens are compared by SHA-256 digest, so the time of a lookup reveals nothing about them.
type RolesByDigest = HashMap<[u8; 32], Role>;

/// Maps tokens to roles. The default requires no token and grants [`Role::Admin`] to everyone.
#[derive(Clone, Default)]
pub struct Authenticator {
    roles: Arc<RwLock<Option<RolesByDigest>>>,
    failure_counts: Arc<[AtomicU64; 2]>,
}

impl Authenticator {
    /// Creates an authenticator that accepts exactly `tokens`.
    pub fn from_tokens<'a>(tokens: impl IntoIterator<Item = (Role, &'a str)>) -> Self {
        let roles = tokens.into_iter().map(|(role, token)| (hash_token(token.as_bytes()), role));
        Self { roles: Arc::new(RwLock::new(Some(roles.collect()))), ..Self::default() }
    }

    /// Replaces the tokens with those of a file of `ROLE TOKEN` lines. An error changes nothing.
    pub fn load_file(&self, path: &Path) -> Result<(), CredentialError> {
        let roles = std::fs::read_to_string(path)
            .map_err(|error| error.to_string())
            .and_then(|text| parse_tokens(&text))
            .map_err(|reason| CredentialError::new("token_file", path, reason))?;
        *self.roles.write() = Some(roles);
        Ok(())
    }

    /// Returns whether clients must send a token.
    pub fn is_enabled(&self) -> bool {
        self.roles.read().is_some()
    }

    /// Returns the role of the `token` that a client presents, and counts a failure.
    pub fn authenticate(&self, token: Option<&[u8]>) -> Result<Role, AccessError> {
        self.find_role(token).inspect_err(|&error| self.record_failure(error))
    }

    /// Counts a request that was refused for its token.
    pub fn record_failure(&self, error: AccessError) {
        let index = match error {
            AccessError::MissingToken => 0,
            AccessError::InvalidToken => 1,
            AccessError::Forbidden { .. } => return,
        };
        self.failure_counts[index].fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the count of failed authentications, by reason.
    pub fn get_failure_counts(&self) -> [(&'static str, u64); 2] {
        let get_count = |index: usize| self.failure_counts[index].load(Ordering::Relaxed);
        [("missing-token", get_count(0)), ("invalid-token", get_count(1))]
    }

    /// Returns the role of `token`.
    pub fn find_role(&self, token: Option<&[u8]>) -> Result<Role, AccessError> {
        let Some(roles) = &*self.roles.read() else { return Ok(Role::Admin) };
        let digest = hash_token(token.ok_or(AccessError::MissingToken)?);
        roles.get(&digest).copied().ok_or(AccessError::InvalidToken)
    }

    /// Checks that the role of `token` includes `required`.
    pub fn authorize(&self, token: Option<&[u8]>, required: Role) -> Result<(), AccessError> {
        self.authenticate(token)?.require_role(required)
    }
}

fn hash_token(token: &[u8]) -> [u8; 32] {
    let mut digest = [0; 32];
    digest.copy_from_slice(ring::digest::digest(&ring::digest::SHA256, token).as_ref());
    digest
}

/// Errors name the line and never quote it, because any word of it could be a token.
fn parse_tokens(text: &str) -> Result<RolesByDigest, String> {
    let mut roles = RolesByDigest::new();
    for (line, line_number) in text.lines().map(str::trim).zip(1..) {
        if line.is_empty() || line.starts_with('#') {
            continue;
        }
        let [role_name, token] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            return Err(format!("line {line_number}: expected `ROLE TOKEN`"));
        };
        let Some(role) = Role::ALL.into_iter().find(|role| role.get_name() == role_name) else {
            return Err(format!("line {line_number}: the role must be read, write or admin"));
        };
        if token.len() < MIN_TOKEN_SIZE {
            return Err(format!("line {line_number}: the token is below {MIN_TOKEN_SIZE} bytes"));
        }
        if roles.insert(hash_token(token.as_bytes()), role).is_some() {
            return Err(format!("line {line_number}: the token repeats an earlier one"));
        }
    }
    if roles.is_empty() { Err("the file has no token".to_owned()) } else { Ok(roles) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: &str = "0123456789abcdef";

    #[test]
    fn role_includes_only_lower_roles() {
        let authenticator = Authenticator::from_tokens([(Role::Write, TOKEN)]);
        let token = Some(TOKEN.as_bytes());
        assert_eq!(authenticator.authorize(token, Role::Read), Ok(()));
        assert_eq!(authenticator.authorize(token, Role::Write), Ok(()));
        let expected = AccessError::Forbidden { role: Role::Write, required: Role::Admin };
        assert_eq!(authenticator.authorize(token, Role::Admin), Err(expected));
        assert_eq!(authenticator.authenticate(None), Err(AccessError::MissingToken));
        assert_eq!(authenticator.authenticate(Some(b"other")), Err(AccessError::InvalidToken));
    }

    #[test]
    fn parse_errors_name_the_line_and_omit_the_token() {
        for line in [TOKEN, &format!("{TOKEN} admin"), "read short", &format!("admin {TOKEN}")] {
            let error = parse_tokens(&format!("# comment\nread {TOKEN}\n{line}")).unwrap_err();
            assert!(error.starts_with("line 3:"), "{error}");
            assert!(!error.contains(TOKEN), "{error}");
        }
    }
}
