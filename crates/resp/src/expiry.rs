//! The times in the commands on expiry.

use bytes::Bytes;
use epochkv_kv::{Deadline, DeadlineTime, Expiry, ExpiryCondition, MAX_EXPIRY_MS};

use super::arguments::{
    CommandError, Keyword, MAX_QUOTED_SIZE, parse_integer_argument, truncate_at_nul,
};

/// The unit and the origin of a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeFormat {
    Seconds,
    Milliseconds,
    UnixSeconds,
    UnixMilliseconds,
}

/// The option of `SET` or `GETEX` that decides on the deadline.
#[derive(Clone, Copy, Debug)]
pub enum ExpiryOption<'a> {
    Missing,
    /// `KEEPTTL` or `PERSIST`.
    Flag,
    Time(TimeFormat, &'a Bytes),
}

impl TimeFormat {
    fn get_unit_ms(self) -> i64 {
        if matches!(self, Self::Seconds | Self::UnixSeconds) { 1000 } else { 1 }
    }

    fn is_relative(self) -> bool {
        matches!(self, Self::Seconds | Self::Milliseconds)
    }

    /// Parses the time `text` of the command that is called `name`. A time below `min_time` is invalid, and any other that is
    /// not positive deletes the key.
    pub fn parse_expiry(
        self,
        text: &[u8],
        name: &str,
        min_time: i64,
    ) -> Result<Expiry, CommandError> {
        let time = parse_integer_argument(text, "value")?;
        let time_ms = time.checked_mul(self.get_unit_ms()).map(|time_ms| time_ms.max(0) as u64);
        match time_ms.filter(|_| time >= min_time) {
            None => Err(CommandError::Invalid(format!("invalid expire time in '{name}' command"))),
            Some(time_ms) if time_ms > MAX_EXPIRY_MS => Err(CommandError::Incompatible(format!(
                "invalid expire time in '{name}' command: time_ms {time_ms} exceeds max_expiry_ms {MAX_EXPIRY_MS}"
            ))),
            Some(time_ms @ 1..) if self.is_relative() => Ok(Expiry::from_ttl_ms(time_ms)),
            Some(time_ms) => Ok(Expiry::from_unix_ms(time_ms)),
        }
    }

    /// Returns `deadline` as it is at `time`, rounded to the nearest unit. Only a relative format needs `time`.
    pub fn format_deadline(self, deadline: Deadline, time: Option<&DeadlineTime>) -> Option<i64> {
        let time_ms =
            if self.is_relative() { time?.find_remaining_ms(deadline)? } else { deadline.unix_ms };
        Some((time_ms as i64 + self.get_unit_ms() / 2) / self.get_unit_ms())
    }
}

impl<'a> ExpiryOption<'a> {
    /// Reads `option`, and its time from `arguments`. `flag` is the name of [`Self::Flag`]. Only the same option can be repeated.
    pub fn read_option(
        &mut self,
        option: &Keyword,
        flag: &str,
        arguments: &mut impl Iterator<Item = &'a Bytes>,
    ) -> Result<(), CommandError> {
        let format = match option.as_str() {
            "ex" => Some(TimeFormat::Seconds),
            "px" => Some(TimeFormat::Milliseconds),
            "exat" => Some(TimeFormat::UnixSeconds),
            "pxat" => Some(TimeFormat::UnixMilliseconds),
            name if name == flag => None,
            _ => return Err(CommandError::Syntax),
        };
        *self = match (*self, format) {
            (Self::Missing | Self::Flag, None) => Self::Flag,
            (Self::Time(earlier, _), Some(format)) if earlier != format => {
                return Err(CommandError::Syntax);
            }
            (Self::Missing | Self::Time(..), Some(format)) => {
                Self::Time(format, arguments.next().ok_or(CommandError::Syntax)?)
            }
            _ => return Err(CommandError::Syntax),
        };
        Ok(())
    }
}

/// Parses the options of `EXPIRE`.
pub fn parse_expiry_condition(options: &[Bytes]) -> Result<ExpiryCondition, CommandError> {
    const NAMES: [&str; 4] = ["nx", "xx", "gt", "lt"];
    let mut flags = [false; 4];
    for option in options {
        let option = truncate_at_nul(option);
        let index = NAMES.iter().position(|name| option.eq_ignore_ascii_case(name.as_bytes()));
        let text = option[..option.len().min(MAX_QUOTED_SIZE)].escape_ascii();
        flags
            [index.ok_or_else(|| CommandError::Invalid(format!("Unsupported option {text}")))?] =
            true;
    }
    let create_error = |names| {
        Err(CommandError::Invalid(format!("{names} options at the same time are not compatible")))
    };
    match flags {
        [true, false, false, false] => Ok(ExpiryCondition::NoDeadline),
        [true, ..] => create_error("NX and XX, GT or LT"),
        [_, _, true, true] => create_error("GT and LT"),
        [_, _, true, false] => Ok(ExpiryCondition::Later),
        [_, true, _, true] => Ok(ExpiryCondition::HasDeadlineAndEarlier),
        [_, false, _, true] => Ok(ExpiryCondition::Earlier),
        [_, true, ..] => Ok(ExpiryCondition::HasDeadline),
        [_, false, ..] => Ok(ExpiryCondition::Always),
    }
}
