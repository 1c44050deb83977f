//! An application that uses the client must not compile the node, the protocols or the storage engine.

use std::collections::BTreeSet;

/// Returns the workspace crates that the lock file lists as dependencies of `name`.
fn list_dependencies(lock_file: &toml::Table, name: &str) -> BTreeSet<String> {
    let mut packages = lock_file["package"].as_array().unwrap().iter();
    let package = packages.find(|package| package["name"].as_str() == Some(name)).unwrap();
    let names = package["dependencies"].as_array().unwrap().iter().filter_map(toml::Value::as_str);
    names.filter(|name| name.starts_with("epochkv")).map(str::to_owned).collect()
}

#[test]
fn client_depends_only_on_the_messages_and_plain_values() {
    let lock_file = include_str!("../../../Cargo.lock").parse().unwrap();
    for (name, expected) in [
        ("epochkv-client", &["epochkv-api", "epochkv-kv"][..]),
        ("epochkv-api", &["epochkv-types"]),
        ("epochkv-kv", &["epochkv-types"]),
        ("epochkv-types", &[]),
    ] {
        assert_eq!(Vec::from_iter(list_dependencies(&lock_file, name)), expected, "{name}");
    }
}
