//! Finds the values that are integers to a spreadsheet, and are no counters. An import stores them as text.

use epochkv_kv::parse_counter;

/// The size of the longest 64-bit integer with separators of three bytes, a fraction and padding.
const MAX_NUMBER_SIZE: usize = 48;
const THOUSANDS_SEPARATORS: [char; 6] = [',', '.', '\'', ' ', '\u{a0}', '\u{202f}'];

/// Returns whether `value` is an integer in any other notation than a counter's.
pub(super) fn is_near_counter(value: &[u8]) -> bool {
    if value.len() > MAX_NUMBER_SIZE || parse_counter(value).is_some() {
        return false;
    }
    let Ok(text) = str::from_utf8(value).map(str::trim) else { return false };
    let without_fraction = text.trim_end_matches('0').strip_suffix(['.', ',']).unwrap_or(text);
    let is_integer = |number: f64| number.fract() == 0.0 && number.abs() <= i64::MAX as f64;
    without_fraction.parse().is_ok_and(is_integer) || has_digit_groups(without_fraction)
}

fn has_digit_groups(text: &str) -> bool {
    let mut groups = text.trim_start_matches('-').split(THOUSANDS_SEPARATORS).enumerate();
    groups.all(|(index, group)| {
        let min_size = if index == 0 { 1 } else { 3 };
        (min_size..=3).contains(&group.len()) && group.bytes().all(|byte| byte.is_ascii_digit())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_integer_in_another_notation_is_near_a_counter() {
        for value in [
            "1,250",
            "-1.250.000",
            "1 250,00",
            "500.0",
            "500,0",
            " 500",
            "500 ",
            "+5",
            "007",
            "1.2E+03",
        ] {
            assert!(is_near_counter(value.as_bytes()), "{value:?}");
        }
        for value in [
            "500",
            "-5",
            "0",
            "",
            " ",
            "1.5",
            "2027-01-09",
            "10.0.0.1",
            "12e45",
            "inf",
            "Santos, BR",
        ] {
            assert!(!is_near_counter(value.as_bytes()), "{value:?}");
        }
    }
}
