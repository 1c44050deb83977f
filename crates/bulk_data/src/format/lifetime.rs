//! The field in which an export shows a key's deadline. An import refuses it, because it would store a permanent plain key.

use epochkv_kv::Lifetime;

/// The name of the CSV column and of the JSON field.
pub(super) const FIELD_NAME: &str = "epochkv_lifetime";

/// Returns the field of a present key, with the deadline in Unix milliseconds.
pub(super) fn format_lifetime(lifetime: Lifetime) -> Option<String> {
    let kind = if lifetime.is_hold() { "hold" } else { "expires" };
    Some(format!("{kind}:{}", lifetime.find_deadline()?.unix_ms))
}

pub(super) fn create_import_error() -> String {
    format!(
        "the record has {FIELD_NAME}, and an import cannot create a deadline or a hold; use `backup` and `restore`, \
         remove the record, or clear that field to store a permanent plain key"
    )
}
