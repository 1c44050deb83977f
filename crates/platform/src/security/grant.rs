//! What a token allows: its role, and the keys that its prefixes cover.
//!
//! Every frontend decides through [`Grant`], so the prefix rule is written only here: a request may name a key only if the
//! key starts with one of the token's prefixes, and an interval only if all its keys do.

use std::sync::Arc;

use epochkv_client::{Refusal, RefusalReason};
use epochkv_consensus::{KeyInterval, KeySet};

/// The most bytes of a key, and the most characters of the list of prefixes, that an error quotes.
const MAX_QUOTED_SIZE: usize = 256;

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
}

impl std::fmt::Display for Role {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.get_name())
    }
}

/// Why a client may not do what it asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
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
    /// The request covers a key that starts with none of the token's prefixes.
    #[error("{0}")]
    OutsidePrefixes(Box<str>),
}

impl From<AccessError> for Refusal {
    fn from(error: AccessError) -> Self {
        let reason = match error {
            AccessError::MissingToken | AccessError::InvalidToken => RefusalReason::Unauthenticated,
            AccessError::Forbidden { .. } | AccessError::OutsidePrefixes(_) => {
                RefusalReason::PermissionDenied
            }
        };
        Self::new(reason, error.to_string())
    }
}

/// What the holder of a token may do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    role: Role,
    /// `None` allows all keys.
    restriction: Option<Arc<Restriction>>,
}

#[derive(Debug, PartialEq, Eq)]
struct Restriction {
    keys: KeySet,
    /// The token's name and its prefixes, for errors.
    description: String,
}

impl Restriction {
    fn create_error(&self, cause: impl std::fmt::Display) -> AccessError {
        AccessError::OutsidePrefixes(format!("{cause}: {}", self.description).into())
    }
}

impl From<Role> for Grant {
    fn from(role: Role) -> Self {
        Self { role, restriction: None }
    }
}

impl Grant {
    /// Returns the grant of the token that is called `name`. Without `prefixes` it covers all keys.
    pub fn new(role: Role, name: &str, prefixes: &[Vec<u8>]) -> Self {
        let restriction = (!prefixes.is_empty()).then(|| {
            let list = Vec::from_iter(prefixes.iter().map(|prefix| quote_key(prefix))).join(", ");
            Arc::new(Restriction {
                keys: prefixes.iter().map(|prefix| KeyInterval::from_prefix(prefix)).collect(),
                description: format!(
                    "token {name} is limited to the prefixes {list:.MAX_QUOTED_SIZE$}"
                ),
            })
        });
        Self { role, restriction }
    }

    /// Returns the token's role.
    pub fn get_role(&self) -> Role {
        self.role
    }

    /// Returns the keys of a token with prefixes.
    pub fn find_allowed_keys(&self) -> Option<&KeySet> {
        self.restriction.as_ref().map(|restriction| &restriction.keys)
    }

    /// Checks that the token's role includes `required`.
    #[inline]
    pub fn require_role(&self, required: Role) -> Result<(), AccessError> {
        let role = self.role;
        if role >= required { Ok(()) } else { Err(AccessError::Forbidden { role, required }) }
    }

    /// Checks that the token covers each of `keys`. A token without prefixes does not iterate over them.
    #[inline]
    pub fn require_keys(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(), AccessError> {
        let Some(restriction) = &self.restriction else { return Ok(()) };
        match keys.into_iter().find(|key| !restriction.keys.contains(key.as_ref())) {
            Some(key) => Err(restriction
                .create_error(format_args!("key {} is not allowed", quote_key(key.as_ref())))),
            None => Ok(()),
        }
    }

    /// Checks that the token covers every key of `interval`.
    pub fn require_interval(&self, interval: &KeyInterval) -> Result<(), AccessError> {
        match &self.restriction {
            Some(restriction) if !restriction.keys.contains_interval(interval) => Err(restriction
                .create_error(
                    "the request's prefix or interval includes keys that are not allowed",
                )),
            _ => Ok(()),
        }
    }

    /// Checks that the token has no prefixes, for an operation that reveals or affects any key.
    pub fn require_all_keys(&self) -> Result<(), AccessError> {
        self.restriction.as_ref().map_or(Ok(()), |restriction| {
            Err(restriction.create_error("the operation requires a token without prefixes"))
        })
    }
}

fn quote_key(key: &[u8]) -> String {
    format!("\"{}\"", key[..key.len().min(MAX_QUOTED_SIZE)].escape_ascii())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_grant() -> Grant {
        let prefixes = [&b"b/"[..], b"d", b"e", b"\xff"].map(<[u8]>::to_vec);
        Grant::new(Role::Write, "shop", &prefixes)
    }

    #[test]
    fn keys_must_start_with_a_prefix() {
        let grant = create_grant();
        assert_eq!(grant.require_keys([&b"b/"[..], b"b/\xff", b"d", b"\xff\xff"]), Ok(()));
        for key in ["", "b", "b.", "b0", "B/1", "ab/1", "f"] {
            let error = grant.require_keys(["b/1", key]).unwrap_err().to_string();
            let prefixes = r#""b/", "d", "e", "\xff""#;
            assert_eq!(
                error,
                format!(
                    "key {key:?} is not allowed: token shop is limited to the prefixes {prefixes}"
                )
            );
        }
    }

    #[test]
    fn intervals_must_lie_within_the_prefixes() {
        let is_allowed = |start: &'static [u8], end: Option<&'static [u8]>| {
            let interval = KeyInterval { start: start.into(), end: end.map(Into::into) };
            create_grant().require_interval(&interval).is_ok()
        };
        assert!(is_allowed(b"b/", Some(b"b0")));
        assert!(is_allowed(b"d1", Some(b"f")), "adjacent prefixes");
        assert!(is_allowed(b"\xff", None));
        assert!(is_allowed(b"z", Some(b"a")), "an empty interval");
        assert!(!is_allowed(b"b", Some(b"b0")));
        assert!(!is_allowed(b"b/", Some(b"b0\0")));
        assert!(
            !is_allowed(b"b/", Some(b"d1")),
            "both bounds are allowed, but not the keys between them"
        );
        assert!(!is_allowed(b"e", None));
    }
}
