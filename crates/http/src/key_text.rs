//! How the dashboard displays a key, and which keys a displayed text can stand for.

use epochkv_api::KeyInterval;

/// The longest part of a key that is shown, in bytes.
const MAX_DISPLAYED_KEY_SIZE: usize = 96;
const ELLIPSIS: &str = "…";

/// Returns the start of `key` as text, with invalid UTF-8 and invisible characters escaped.
pub fn format_key(key: &[u8]) -> String {
    let mut text = String::new();
    for chunk in key[..key.len().min(MAX_DISPLAYED_KEY_SIZE)].utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '"' | '\'' => text.push(character),
                _ => text.extend(character.escape_debug()),
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    if key.len() > MAX_DISPLAYED_KEY_SIZE { text + ELLIPSIS } else { text }
}

/// Returns the keys that a viewer can mean by `text`, each with its description. A text that was copied from the page
/// looks like a typed key with backslashes, so it has both interpretations.
pub fn list_interpretations(text: &str) -> Vec<(KeyInterval, &'static str)> {
    let truncated = (text.strip_suffix(ELLIPSIS).and_then(unescape_key))
        .filter(|prefix| prefix.len() == MAX_DISPLAYED_KEY_SIZE)
        .map(|prefix| (KeyInterval::from_prefix(&prefix), "keys that start with this text"));
    let unescaped = unescape_key(text)
        .filter(|key| key != text.as_bytes())
        .map(|key| (KeyInterval::from_key(&key), "this key with its escapes decoded"));
    let displayed = truncated.or(unescaped);
    let description = if displayed.is_some() { "this key as literal text" } else { "this key" };
    displayed.into_iter().chain([(KeyInterval::from_key(text.as_bytes()), description)]).collect()
}

/// Reverses the escapes of [`format_key`], of the findings and of the command line. Returns `None` for any other escape.
fn unescape_key(mut text: &str) -> Option<Vec<u8>> {
    let mut key = Vec::new();
    while let Some((literal, escape)) = text.split_once('\\') {
        key.extend(literal.as_bytes());
        let (kind, mut rest) = escape.split_at_checked(1)?;
        match kind {
            "0" => key.push(0),
            "t" => key.push(b'\t'),
            "n" => key.push(b'\n'),
            "r" => key.push(b'\r'),
            "\\" | "\"" | "'" => key.extend(kind.as_bytes()),
            "x" => {
                let digits;
                (digits, rest) = rest.split_at_checked(2)?;
                key.push(u8::from_str_radix(digits, 16).ok()?);
            }
            "u" => {
                let digits;
                (digits, rest) = rest.strip_prefix('{')?.split_once('}')?;
                let character = char::from_u32(u32::from_str_radix(digits, 16).ok()?)?;
                key.extend(character.to_string().as_bytes());
            }
            _ => return None,
        }
        text = rest;
    }
    key.extend(text.as_bytes());
    Some(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_invisible_characters_and_invalid_bytes() {
        let key = ["são \"x\"\n\u{202e}".as_bytes(), b"\xff"].concat();
        assert_eq!(format_key(&key), r#"são "x"\n\u{202e}\xff"#);
        assert_eq!(format_key(&[b'k'; 4096]), "k".repeat(MAX_DISPLAYED_KEY_SIZE) + "…");
    }

    #[test]
    fn first_interpretation_of_a_displayed_key_has_that_key() {
        let short_keys = (0..=u8::MAX).map(|byte| vec![b'a', byte, b'1']);
        let texts = ["e\u{301}\u{202e}", r"C:\new", "a…", &("a".to_owned() + &"é\n".repeat(99))];
        for key in short_keys.chain(texts.map(Vec::from)) {
            assert!(list_interpretations(&format_key(&key))[0].0.contains(&key), "{key:?}");
            assert_eq!(unescape_key(&key.escape_ascii().to_string()), Some(key));
        }
    }

    #[test]
    fn typed_text_is_always_an_interpretation() {
        for (text, expected_count) in [
            ("a", 1),
            ("a…", 1),
            (r"C:\dir", 1),
            (r"a\", 1),
            (r"\é", 1),
            (r"\u{d800}", 1),
            (r"C:\new", 2),
        ] {
            let interpretations = list_interpretations(text);
            assert_eq!(interpretations.len(), expected_count, "{text}");
            assert_eq!(
                interpretations[expected_count - 1].0,
                KeyInterval::from_key(text.as_bytes())
            );
        }
    }
}
