//! Splits an inline command into arguments, with the quoting rules of `redis-cli`.

use bytes::Bytes;

/// Returns the arguments of `line`, or `None` if a quote is unbalanced or followed by a non-space.
pub fn split_inline_command(line: &[u8]) -> Option<Vec<Bytes>> {
    let mut arguments = Vec::new();
    let mut rest = line.trim_ascii_start();
    while !rest.is_empty() {
        let is_delimiter = |byte: &u8| byte.is_ascii_whitespace() || b"\"'".contains(byte);
        let (unquoted, tail) =
            rest.split_at(rest.iter().position(is_delimiter).unwrap_or(rest.len()));
        let mut argument = unquoted.to_vec();
        rest = match tail {
            [quote @ (b'"' | b'\''), quoted @ ..] => read_quoted(quoted, *quote, &mut argument)?,
            _ => tail,
        }
        .trim_ascii_start();
        arguments.push(argument.into());
    }
    Some(arguments)
}

/// Appends the unescaped text before the closing `quote` to `argument`, and returns what follows it.
fn read_quoted<'a>(mut input: &'a [u8], quote: u8, argument: &mut Vec<u8>) -> Option<&'a [u8]> {
    loop {
        let (byte, rest) = match (quote, input) {
            (b'"', [b'\\', b'x', high, low, rest @ ..])
                if let Some(byte) = parse_hex_byte(*high, *low) =>
            {
                (byte, rest)
            }
            (b'"', [b'\\', escaped, rest @ ..]) => (unescape_byte(*escaped), rest),
            (b'\'', [b'\\', b'\'', rest @ ..]) => (b'\'', rest),
            (_, [byte, rest @ ..]) if *byte == quote => {
                return rest.first().is_none_or(u8::is_ascii_whitespace).then_some(rest);
            }
            (_, [byte, rest @ ..]) => (*byte, rest),
            (_, []) => return None,
        };
        argument.push(byte);
        input = rest;
    }
}

fn parse_hex_byte(high: u8, low: u8) -> Option<u8> {
    Some((char::from(high).to_digit(16)? * 16 + char::from(low).to_digit(16)?) as u8)
}

fn unescape_byte(escaped: u8) -> u8 {
    match escaped {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'a' => 0x07,
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_quoted_arguments() {
        let arguments =
            split_inline_command(br#"  SET "a b\x41\n\xzz" 'it\'s\n' k"" "" "#).unwrap();
        assert_eq!(arguments, ["SET", "a bA\nxzz", "it's\\n", "k", ""]);
    }

    #[test]
    fn rejects_unbalanced_quotes() {
        for line in [r#"GET "a"#, r#"GET "a"b"#, "GET 'a", r#"GET "a\"#] {
            assert_eq!(split_inline_command(line.as_bytes()), None, "{line}");
        }
    }
}
