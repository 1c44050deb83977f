//! Converts and draws the numbers of scripts as Redis does.

use lexical_write_float::{BUFFER_SIZE, ToLexical};

use crate::arguments::CommandError;

/// The largest magnitude that Redis always writes as an integer.
const MAX_PLAIN_INTEGER: f64 = (1_u64 << 62) as f64;

/// The generator `lrand48` of POSIX, so that a seed gives the numbers that it gives in Redis.
pub struct RandomGenerator(u64);

impl RandomGenerator {
    pub fn new(seed: i32) -> Self {
        Self(u64::from(seed as u32) << 16 | 0x330e)
    }

    /// Returns a number from 0 to below 1.
    pub fn draw_fraction(&mut self) -> f64 {
        self.0 = (self.0.wrapping_mul(0x5_deec_e66d).wrapping_add(0xb)) % (1 << 48);
        f64::from((self.0 >> 17) as i32 % i32::MAX) / f64::from(i32::MAX)
    }
}

/// Returns `number` without its fraction. Fails where C leaves that undefined, because Redis's result depends on its processor.
pub fn truncate_number(number: f64) -> mlua::Result<i64> {
    match (i64::MIN as f64..-(i64::MIN as f64)).contains(&number) {
        true => Ok(number as i64),
        false => Err(mlua::Error::external(CommandError::Incompatible(format!(
            "the number {} is outside the range of a 64-bit integer",
            format_number(number)
        )))),
    }
}

/// Returns the significant digits of the positive, finite `number`, and the power of ten of the first.
///
/// The library's feature `compact` selects Grisu2, which Redis uses. The standard library's last digits sometimes differ.
fn compute_digits(number: f64) -> (String, i32) {
    let mut buffer = [0; BUFFER_SIZE];
    let text = str::from_utf8(number.to_lexical(&mut buffer)).expect("a number is ASCII");
    let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
    let exponent: i32 = exponent.parse().expect("an exponent is a decimal integer");
    let padded_digits = mantissa.replace('.', "");
    let digits = padded_digits.trim_start_matches('0');
    let fraction_size = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    (digits.trim_end_matches('0').into(), exponent + digits.len() as i32 - fraction_size as i32 - 1)
}

/// Returns the text that a command gets for the argument `number` of `redis.call`.
pub fn format_number(number: f64) -> String {
    if number.abs() <= MAX_PLAIN_INTEGER && number.fract() == 0.0 {
        return (number as i64).to_string();
    }
    let sign = if number.is_sign_negative() { "-" } else { "" };
    if !number.is_finite() {
        return format!("{sign}{}", if number.is_nan() { "nan" } else { "inf" });
    }
    let (digits, exponent) = compute_digits(number.abs());
    let fraction_size = digits.len() as i32 - 1 - exponent;
    let create_zeros = |count: i32| "0".repeat(count as usize);
    if (-7..=0).contains(&fraction_size) {
        format!("{sign}{digits}{}", create_zeros(-fraction_size))
    } else if fraction_size < 0 || (fraction_size >= 7 && exponent.abs() >= 4) {
        let (first_digit, rest) = digits.split_at(1);
        let point = if rest.is_empty() { "" } else { "." };
        format!("{sign}{first_digit}{point}{rest}e{exponent:+}")
    } else if exponent < 0 {
        format!("{sign}0.{}{digits}", create_zeros(-exponent - 1))
    } else {
        let (integer, fraction) = digits.split_at(exponent as usize + 1);
        format!("{sign}{integer}.{fraction}")
    }
}
