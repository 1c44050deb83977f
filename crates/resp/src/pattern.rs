//! Redis glob patterns over bytes: `*`, `?`, `[a-z]`, `[^a-z]` and `\`.

use std::fmt::Write;

use regex::bytes::{Regex, RegexBuilder};

use super::arguments::CommandError;

/// The longest part of a pattern after its literal prefix, in bytes.
const MAX_WILDCARD_SIZE: usize = 256;

/// A compiled pattern.
#[derive(Clone, Debug, Default)]
pub struct Pattern {
    /// The literal bytes that every match starts with.
    prefix: Vec<u8>,
    /// What must follow the prefix; `None` for anything. A regular expression needs no backtracking.
    suffix: Option<Regex>,
    /// The size of the part of the pattern that `suffix` stands for.
    wildcard_size: usize,
}

impl Pattern {
    /// Compiles `pattern`.
    pub fn parse(mut pattern: &[u8]) -> Result<Self, CommandError> {
        let mut prefix = Vec::new();
        while let Some((byte, rest)) = split_literal(pattern) {
            prefix.push(byte);
            pattern = rest;
        }
        if pattern == b"*" {
            return Ok(Self { prefix, suffix: None, wildcard_size: 0 });
        }
        if pattern.len() > MAX_WILDCARD_SIZE {
            return Err(CommandError::Invalid(format!(
                "the pattern has {} bytes after its first wildcard; the limit is {MAX_WILDCARD_SIZE}",
                pattern.len()
            )));
        }
        let suffix = RegexBuilder::new(&translate_to_regex(pattern))
            .unicode(false)
            .dot_matches_new_line(true)
            .build()
            .map_err(|error| CommandError::Invalid(format!("invalid pattern: {error}")))?;
        Ok(Self { prefix, suffix: Some(suffix), wildcard_size: pattern.len() })
    }

    /// Returns the literal bytes that every match starts with.
    pub fn get_prefix(&self) -> &[u8] {
        &self.prefix
    }

    /// Returns an upper bound of the steps that [`Self::is_match`] takes for `text`.
    pub fn get_step_count(&self, text: &[u8]) -> usize {
        self.wildcard_size * text.len()
    }

    /// Returns whether the whole of `text` matches.
    pub fn is_match(&self, text: &[u8]) -> bool {
        text.strip_prefix(self.prefix.as_slice())
            .is_some_and(|rest| self.suffix.as_ref().is_none_or(|suffix| suffix.is_match(rest)))
    }
}

/// Returns the literal byte at the start of `pattern` and the rest, unless a wildcard comes first.
fn split_literal(pattern: &[u8]) -> Option<(u8, &[u8])> {
    match pattern {
        [] | [b'*' | b'?' | b'[', ..] => None,
        [b'\\', byte, rest @ ..] | [byte, rest @ ..] => Some((*byte, rest)),
    }
}

fn translate_to_regex(mut pattern: &[u8]) -> String {
    let mut regex = String::from("^");
    while let [first, tail @ ..] = pattern {
        pattern = match split_literal(pattern) {
            Some((byte, rest)) => {
                append_byte_range(&mut regex, byte, byte);
                rest
            }
            None if *first == b'[' => translate_class(tail, &mut regex),
            None => {
                regex.push_str(if *first == b'*' { ".*" } else { "." });
                tail
            }
        };
    }
    regex + "$"
}

/// Translates the class that follows a `[`, and returns the rest. As in Redis, `]` may be missing.
fn translate_class<'a>(class: &'a [u8], regex: &mut String) -> &'a [u8] {
    let negated_class = class.strip_prefix(b"^");
    regex.push_str(if negated_class.is_some() { "[^" } else { "[" });
    // An empty set, because the regex syntax does not allow a class without items.
    regex.push_str(r"[^\x00-\xff]");
    let mut class = negated_class.unwrap_or(class);
    loop {
        let (first, last, rest) = match class {
            [b'\\', byte, rest @ ..] => (byte, byte, rest),
            [] | [b']', ..] => break,
            [first, b'-', last, rest @ ..] => (first, last, rest),
            [byte, rest @ ..] => (byte, byte, rest),
        };
        append_byte_range(regex, *first.min(last), *first.max(last));
        class = rest;
    }
    regex.push(']');
    class.get(1..).unwrap_or_default()
}

fn append_byte_range(regex: &mut String, low: u8, high: u8) {
    write!(regex, r"[\x{low:02x}-\x{high:02x}]").expect("a String grows on demand");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_redis_globs() {
        let cases: [(&[u8], &[u8], bool); 14] = [
            (b"a*", b"a", true),
            (b"a*", b"ba", false),
            (b"a", b"a\n", false),
            (b"a?c", b"a\xffc", true),
            (b"a?c", b"ac", false),
            (b"*.x", b"a\n.x", true),
            (b"*.x", b"aax", false),
            (b"[c-a]", b"b", true),
            (b"[^a-c]", b"b", false),
            (b"[]", b"]", false),
            (b"[^]", b"]", true),
            (b"[a\\]", b"]", true),
            (b"a\\*", b"ab", false),
            (b"a\\", b"a\\", true),
        ];
        for (pattern, text, expected) in cases {
            let is_match = Pattern::parse(pattern).unwrap().is_match(text);
            assert_eq!(is_match, expected, "{} on {}", pattern.escape_ascii(), text.escape_ascii());
        }
    }

    #[test]
    fn prefix_ends_at_first_wildcard() {
        assert_eq!(Pattern::parse(br"ship\*/[ab]*").unwrap().get_prefix(), b"ship*/");
    }
}
