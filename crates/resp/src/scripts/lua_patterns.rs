//! The patterns of Lua 5.1 (reference manual, section 5.4.1).
//!
//! The interpreter's own matcher can take exponential time without running a hook, and can overflow the stack. This one polls
//! a time limit, and bounds its recursion.

use std::ops::Range;

/// The most captures, as in Lua.
const MAX_CAPTURE_COUNT: usize = 32;
/// The deepest recursion, as in Lua 5.2.
const MAX_DEPTH: usize = 200;
/// The count of steps between two polls of the time limit.
const POLL_INTERVAL: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Capture {
    /// An unclosed capture, with its start.
    Open(usize),
    /// `()`, with its index in the subject.
    Position(usize),
    Text(Range<usize>),
}

/// The matched part of the subject, and the captures.
pub type Match = (Range<usize>, Vec<Capture>);

struct Matcher<'a> {
    subject: &'a [u8],
    captures: Vec<Capture>,
    step_count: usize,
    check_time: &'a dyn Fn() -> mlua::Result<()>,
}

fn create_error<T>(cause: &str) -> mlua::Result<T> {
    Err(mlua::Error::runtime(format!("malformed pattern ({cause})")))
}

/// Returns the first match of `pattern` in `subject` from the index `start`, or only at `start` if `is_anchored`.
pub fn find_match(
    subject: &[u8],
    pattern: &[u8],
    start: usize,
    is_anchored: bool,
    check_time: &dyn Fn() -> mlua::Result<()>,
) -> mlua::Result<Option<Match>> {
    let mut matcher = Matcher { subject, captures: Vec::new(), step_count: 0, check_time };
    for index in (start..=subject.len()).take(if is_anchored { 1 } else { usize::MAX }) {
        if let Some(end) = matcher.match_at(index, pattern, 0)? {
            return match matcher.captures.iter().any(|item| matches!(item, Capture::Open(_))) {
                true => create_error("unfinished capture"),
                false => Ok(Some((index..end, matcher.captures))),
            };
        }
    }
    Ok(None)
}

/// Splits the non-empty `pattern` after its first character class.
fn split_class(pattern: &[u8]) -> mlua::Result<(&[u8], &[u8])> {
    let size = match pattern {
        [b'%'] => return create_error("ends with '%'"),
        [b'%', ..] => 2,
        [b'[', rest @ ..] => {
            let mut index = 1 + usize::from(rest.first() == Some(&b'^'));
            loop {
                index += if pattern.get(index) == Some(&b'%') { 2 } else { 1 };
                match pattern.get(index) {
                    None => return create_error("missing ']'"),
                    Some(b']') => break index + 1,
                    Some(_) => {}
                }
            }
        }
        _ => 1,
    };
    Ok(pattern.split_at(size))
}

/// Returns whether `byte` matches `%` followed by `letter`.
fn matches_escape(byte: u8, letter: u8) -> bool {
    let is_member = match letter.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return byte == letter,
    };
    is_member == letter.is_ascii_lowercase()
}

/// Returns whether `byte` is in `set`, which ends with its `]`. A `%` behind a range escapes that, as in Lua.
fn matches_set(byte: u8, mut set: &[u8]) -> bool {
    loop {
        let is_member;
        (is_member, set) = match *set {
            [] | [_] => return false,
            [b'%', letter, ref rest @ ..] => (matches_escape(byte, letter), rest),
            [first, b'-', last, _, ..] => ((first..=last).contains(&byte), &set[3..]),
            [member, ref rest @ ..] => (member == byte, rest),
        };
        if is_member {
            return true;
        }
    }
}

fn matches_class(byte: u8, class: &[u8]) -> bool {
    match *class {
        [b'.'] => true,
        [b'%', letter] => matches_escape(byte, letter),
        [b'[', b'^', ref set @ ..] => !matches_set(byte, set),
        [b'[', ref set @ ..] => matches_set(byte, set),
        _ => class[0] == byte,
    }
}

impl Matcher<'_> {
    fn add_steps(&mut self, count: usize) -> mlua::Result<()> {
        self.step_count += count;
        if self.step_count >= POLL_INTERVAL {
            self.step_count = 0;
            (self.check_time)()?;
        }
        Ok(())
    }

    fn has_class_at(&mut self, index: usize, class: &[u8]) -> mlua::Result<bool> {
        self.add_steps(class.len())?;
        Ok(self.subject.get(index).is_some_and(|&byte| matches_class(byte, class)))
    }

    /// Returns the end of the match of `pattern` that starts at `index`. Without a match, the captures are unchanged.
    fn match_at(
        &mut self,
        mut index: usize,
        mut pattern: &[u8],
        depth: usize,
    ) -> mlua::Result<Option<usize>> {
        if depth >= MAX_DEPTH {
            return create_error("too complex");
        }
        loop {
            self.add_steps(1)?;
            let next_index;
            (next_index, pattern) = match *pattern {
                [] => return Ok(Some(index)),
                [b'$'] => return Ok((index == self.subject.len()).then_some(index)),
                [b'(' | b')', ..] => return self.match_capture(index, pattern, depth),
                [b'%', b'b', open, close, ref rest @ ..] => {
                    (self.match_balanced(index, open, close)?, rest)
                }
                [b'%', b'b', ..] => return create_error("missing arguments to '%b'"),
                [b'%', b'f', b'[', ..] => {
                    let (set, rest) = split_class(&pattern[2..])?;
                    self.add_steps(set.len())?;
                    let [before, after] = [index.wrapping_sub(1), index]
                        .map(|index| matches_class(*self.subject.get(index).unwrap_or(&0), set));
                    ((!before && after).then_some(index), rest)
                }
                [b'%', b'f', ..] => return create_error("missing '[' after '%f'"),
                [b'%', digit @ b'0'..=b'9', ref rest @ ..] => {
                    (self.match_reference(index, usize::from(digit - b'0'))?, rest)
                }
                _ => match split_class(pattern)? {
                    (class, &[quantifier @ (b'?' | b'*' | b'+' | b'-'), ref rest @ ..]) => {
                        return self.match_repetition(index, class, quantifier, rest, depth);
                    }
                    (class, rest) => (self.has_class_at(index, class)?.then_some(index + 1), rest),
                },
            };
            let Some(next_index) = next_index else { return Ok(None) };
            index = next_index;
        }
    }

    /// Like [`Self::match_at`], for a `pattern` that starts with a parenthesis.
    fn match_capture(
        &mut self,
        index: usize,
        pattern: &[u8],
        depth: usize,
    ) -> mlua::Result<Option<usize>> {
        let earlier_captures = self.captures.clone();
        let rest = match pattern {
            [b'(', ..] if self.captures.len() == MAX_CAPTURE_COUNT => {
                return create_error("too many captures");
            }
            [b'(', b')', rest @ ..] => {
                self.captures.push(Capture::Position(index));
                rest
            }
            [b'(', rest @ ..] => {
                self.captures.push(Capture::Open(index));
                rest
            }
            _ => {
                let open = self.captures.iter_mut().rev().find_map(|capture| match *capture {
                    Capture::Open(start) => Some((capture, start)),
                    _ => None,
                });
                let Some((capture, start)) = open else { return create_error("unmatched ')'") };
                *capture = Capture::Text(start..index);
                &pattern[1..]
            }
        };
        let end = self.match_at(index, rest, depth + 1)?;
        if end.is_none() {
            self.captures = earlier_captures;
        }
        Ok(end)
    }

    fn match_repetition(
        &mut self,
        index: usize,
        class: &[u8],
        quantifier: u8,
        rest: &[u8],
        depth: usize,
    ) -> mlua::Result<Option<usize>> {
        let mut count = 0;
        if quantifier == b'-' {
            loop {
                let end = self.match_at(index + count, rest, depth + 1)?;
                if end.is_some() || !self.has_class_at(index + count, class)? {
                    return Ok(end);
                }
                count += 1;
            }
        }
        while self.has_class_at(index + count, class)? && (quantifier != b'?' || count == 0) {
            count += 1;
        }
        for count in (usize::from(quantifier == b'+')..=count).rev() {
            if let Some(end) = self.match_at(index + count, rest, depth + 1)? {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    fn match_balanced(&mut self, index: usize, open: u8, close: u8) -> mlua::Result<Option<usize>> {
        if self.subject.get(index) != Some(&open) {
            return Ok(None);
        }
        let mut open_count = 1_usize;
        let offset = self.subject[index + 1..].iter().position(|&byte| {
            match byte == close {
                true => open_count -= 1,
                false => open_count += usize::from(byte == open),
            }
            open_count == 0
        });
        self.add_steps(offset.unwrap_or(self.subject.len() - index))?;
        Ok(offset.map(|offset| index + offset + 2))
    }

    /// Matches the text of the capture with `number`, which counts from 1.
    fn match_reference(&mut self, index: usize, number: usize) -> mlua::Result<Option<usize>> {
        let text = match self.captures.get(number.wrapping_sub(1)) {
            Some(Capture::Text(range)) => &self.subject[range.clone()],
            Some(Capture::Position(_)) => return Ok(None),
            _ => return create_error("invalid capture index"),
        };
        self.add_steps(text.len())?;
        Ok(self.subject[index..].starts_with(text).then_some(index + text.len()))
    }
}
