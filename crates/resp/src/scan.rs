//! `SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]`.

use bytes::Bytes;
use epochkv_consensus::{KeyInterval, KeySet};
use epochkv_kv::{MAX_KEY_SIZE, Scan, ScanPage};

use super::arguments::{CommandError, Keyword, parse_integer_argument};
use super::cursors::CursorTable;
use super::pattern::Pattern;
use super::reply::Reply;

/// The keys that one call reads by default. Redis reads 10, but here each call costs a round trip.
const DEFAULT_COUNT: i64 = 1000;
/// The most keys that one call reads.
const MAX_COUNT: i64 = 10_000;
/// The matching steps after which a page ends, because they block the other connections. Each takes up to 10 ns.
const MAX_STEP_COUNT: usize = 2_000_000;

/// Selects the keys of a page that a `SCAN` returns.
#[derive(Clone, Debug, Default)]
pub struct ScanFilter {
    pattern: Pattern,
    /// Every value is a string, so a `TYPE` option that names another type matches nothing.
    excludes_strings: bool,
}

/// Parses the arguments after `SCAN`. The request covers only the pattern's literal prefix.
pub fn parse_scan(
    arguments: &[Bytes],
    cursors: &CursorTable,
    allowed_keys: Option<&KeySet>,
) -> Result<(Scan, ScanFilter), CommandError> {
    let position = find_position(&arguments[0], cursors, allowed_keys)?;
    let (mut filter, mut count) = (ScanFilter::default(), DEFAULT_COUNT);
    for option in arguments[1..].chunks(2) {
        let [name, value] = option else { return Err(CommandError::Syntax) };
        match Keyword::new(name).as_str() {
            "match" => filter.pattern = Pattern::parse(value)?,
            "type" => filter.excludes_strings = !value.eq_ignore_ascii_case(b"string"),
            "count" => count = parse_integer_argument(value, "value")?,
            _ => return Err(CommandError::Syntax),
        }
        if count < 1 {
            return Err(CommandError::Syntax);
        }
    }
    let prefix = filter.pattern.get_prefix();
    let KeyInterval { start, end } =
        KeyInterval::from_prefix(&prefix[..prefix.len().min(MAX_KEY_SIZE)]);
    let limit = count.min(MAX_COUNT) as u32;
    Ok((Scan { start: start.max(position), end, limit, omits_values: true }, filter))
}

fn find_position(
    cursor: &[u8],
    cursors: &CursorTable,
    allowed_keys: Option<&KeySet>,
) -> Result<Bytes, CommandError> {
    match str::from_utf8(cursor).ok().and_then(|text| text.parse().ok()) {
        None => Err(CommandError::Invalid("invalid cursor".into())),
        Some(0) => Ok(Bytes::new()),
        Some(cursor) => cursors.find_key(cursor, allowed_keys).ok_or_else(|| {
            CommandError::Invalid(format!(
                "invalid cursor {cursor}: it was evicted, or is from another node or before a restart"
            ))
        }),
    }
}

impl ScanFilter {
    /// Returns the next cursor and the matching keys of `page`.
    pub fn format_reply(&self, mut page: ScanPage, cursors: &CursorTable) -> Reply {
        let mut step_count = 0;
        let excess_index = page.entries.iter().position(|entry| {
            let is_excess = step_count >= MAX_STEP_COUNT;
            step_count += self.pattern.get_step_count(&entry.key);
            is_excess
        });
        if let Some(index) = excess_index {
            page.next_start = page.entries.drain(index..).next().map(|entry| entry.key);
        }
        let next_start = page.next_start.filter(|_| !self.excludes_strings);
        let cursor = next_start.map_or(0, |key| cursors.create_cursor(&key));
        let keys = page.entries.into_iter().map(|entry| entry.key);
        let keys = keys.filter(|key| !self.excludes_strings && self.pattern.is_match(key));
        Reply::Array(vec![Reply::from_text(cursor), Reply::Array(keys.map(Reply::Bulk).collect())])
    }
}
