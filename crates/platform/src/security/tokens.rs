//! Looks up what a bearer token grants.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;

use super::CredentialError;
use super::grant::{AccessError, Grant, Role};
use super::token_lines::{EntriesByDigest, TokenEntry, hash_token, parse_tokens};

/// Maps tokens to grants. The default requires no token and grants [`Role::Admin`] to everyone.
#[derive(Clone, Default)]
pub struct Authenticator {
    entries: Arc<RwLock<Option<EntriesByDigest>>>,
    failure_counts: Arc<[AtomicU64; 2]>,
}

impl Authenticator {
    /// Creates an authenticator that accepts exactly `tokens`.
    pub fn from_tokens<'a>(tokens: impl IntoIterator<Item = (Role, &'a str)>) -> Self {
        let entries = tokens.into_iter().map(|(role, token)| {
            (
                hash_token(token.as_bytes()),
                TokenEntry { name: role.to_string(), grant: role.into() },
            )
        });
        Self { entries: Arc::new(RwLock::new(Some(entries.collect()))), ..Self::default() }
    }

    /// Replaces the tokens with those of the token file at `path`. An error changes nothing.
    pub fn load_file(&self, path: &Path) -> Result<(), CredentialError> {
        let entries = std::fs::read_to_string(path)
            .map_err(|error| error.to_string())
            .and_then(|text| parse_tokens(&text))
            .map_err(|reason| CredentialError::from_field("token_file", path, reason))?;
        *self.entries.write() = Some(entries);
        Ok(())
    }

    /// Returns whether clients must send a token.
    pub fn is_enabled(&self) -> bool {
        self.entries.read().is_some()
    }

    /// Returns the grant of the `token` that a client presents, and counts a failure.
    pub fn authenticate(&self, token: Option<&[u8]>) -> Result<Grant, AccessError> {
        self.find_grant(token).inspect_err(|error| self.record_failure(error))
    }

    /// Counts a request that was refused for its token.
    pub fn record_failure(&self, error: &AccessError) {
        let index = match error {
            AccessError::MissingToken => 0,
            AccessError::InvalidToken => 1,
            AccessError::Forbidden { .. } | AccessError::OutsidePrefixes(_) => return,
        };
        self.failure_counts[index].fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the count of failed authentications, by reason.
    pub fn get_failure_counts(&self) -> [(&'static str, u64); 2] {
        let get_count = |index: usize| self.failure_counts[index].load(Ordering::Relaxed);
        [("missing-token", get_count(0)), ("invalid-token", get_count(1))]
    }

    /// Returns the grant of `token`.
    pub fn find_grant(&self, token: Option<&[u8]>) -> Result<Grant, AccessError> {
        let Some(entries) = &*self.entries.read() else { return Ok(Role::Admin.into()) };
        let digest = hash_token(token.ok_or(AccessError::MissingToken)?);
        entries.get(&digest).map(|entry| entry.grant.clone()).ok_or(AccessError::InvalidToken)
    }

    /// Returns the name of `token`, if the node has tokens and this one is valid.
    pub fn find_name(&self, token: Option<&[u8]>) -> Option<String> {
        Some(self.entries.read().as_ref()?.get(&hash_token(token?))?.name.clone())
    }

    /// Checks that the role of `token` includes `required`, and that the token has no prefixes.
    pub fn authorize(&self, token: Option<&[u8]>, required: Role) -> Result<(), AccessError> {
        let grant = self.authenticate(token)?;
        grant.require_role(required)?;
        grant.require_all_keys()
    }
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
}
