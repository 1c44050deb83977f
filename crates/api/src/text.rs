//! Formats the lists and counts in messages.

use std::fmt::Display;

use epochkv_types::NodeId;

/// Returns `items` with `separator` between them.
pub fn join_items(items: impl IntoIterator<Item = impl Display>, separator: &str) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

/// Returns `count` with the singular or the plural of `noun`.
pub fn format_count(count: impl Display, noun: &str) -> String {
    let count = count.to_string();
    format!("{count} {noun}{}", if count == "1" { "" } else { "s" })
}

/// Returns `node 3` or `nodes 3, 4`.
pub fn format_nodes<'a>(
    nodes: impl IntoIterator<Item = &'a NodeId, IntoIter: ExactSizeIterator>,
) -> String {
    let nodes = nodes.into_iter();
    format!("node{} {}", if nodes.len() == 1 { "" } else { "s" }, join_items(nodes, ", "))
}
