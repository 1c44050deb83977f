//! Parses the nodes' token file, whose lines are `ROLE TOKEN [name=NAME] [prefix=TEXT]... [prefix_base64=BASE64]...`.
//!
//! Errors name the line and never quote it, because any word of it could be a token.

use std::collections::HashMap;

use base64::prelude::{BASE64_STANDARD, Engine};

use super::grant::{Grant, Role};

/// The shortest accepted token, in bytes.
const MIN_TOKEN_SIZE: usize = 16;
/// The longest name of a token, in characters.
const MAX_NAME_LENGTH: usize = 64;
const SYNTAX_MESSAGE: &str =
    "expected `ROLE TOKEN [name=NAME] [prefix=TEXT]... [prefix_base64=BASE64]...`";

/// Tokens are compared by SHA-256 digest, so the time of a lookup reveals nothing about them.
pub(super) type EntriesByDigest = HashMap<[u8; 32], TokenEntry>;

pub(super) struct TokenEntry {
    /// What logs and errors call the token. The old and the new token of a rotation may share it.
    pub name: String,
    pub grant: Grant,
}

pub(super) fn hash_token(token: &[u8]) -> [u8; 32] {
    let mut digest = [0; 32];
    digest.copy_from_slice(ring::digest::digest(&ring::digest::SHA256, token).as_ref());
    digest
}

pub(super) fn parse_tokens(text: &str) -> Result<EntriesByDigest, String> {
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    let lines = (text.lines().map(str::trim).zip(1..))
        .filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
    let mut entries = EntriesByDigest::new();
    let mut names = Vec::new();
    for (line, line_number) in lines {
        let (token, entry) = parse_line(line, line_number)
            .map_err(|reason| format!("line {line_number}: {reason}"))?;
        names.push((hash_token(entry.name.as_bytes()), line_number));
        if entries.insert(hash_token(token.as_bytes()), entry).is_some() {
            return Err(format!("line {line_number}: the token repeats an earlier one"));
        }
    }
    if let Some((_, line_number)) = names.iter().find(|(digest, _)| entries.contains_key(digest)) {
        return Err(format!("line {line_number}: the name equals a token, and names are logged"));
    }
    if entries.is_empty() { Err("the file has no token".to_owned()) } else { Ok(entries) }
}

fn parse_line(line: &str, line_number: usize) -> Result<(&str, TokenEntry), String> {
    let [role_name, token, ref options @ ..] = Vec::from_iter(line.split_whitespace())[..] else {
        return Err(SYNTAX_MESSAGE.into());
    };
    let role = Role::ALL.into_iter().find(|role| role.get_name() == role_name);
    let role = role.ok_or("the role must be read, write or admin")?;
    // Otherwise a line without its token would make a guessable option the token, and drop that option.
    if ["name=", "prefix=", "prefix_base64="].iter().any(|option| token.starts_with(option)) {
        return Err("the token must precede name, prefix and prefix_base64".into());
    }
    if token.len() < MIN_TOKEN_SIZE {
        return Err(format!("the token is below {MIN_TOKEN_SIZE} bytes"));
    }
    let (mut name, mut prefixes) = (None, Vec::new());
    for option in options {
        match option.split_once('=') {
            Some(("name" | "prefix" | "prefix_base64", "")) => {
                return Err("name, prefix and prefix_base64 must not be empty".into());
            }
            Some(("name", _)) if name.is_some() => return Err("name is set twice".into()),
            Some(("name", text)) => name = Some(parse_name(text)?),
            Some(("prefix", text)) => prefixes.push(parse_text_prefix(text)?),
            Some(("prefix_base64", text)) => prefixes.push(
                BASE64_STANDARD
                    .decode(text)
                    .map_err(|_| "prefix_base64 must be base64 with padding")?,
            ),
            _ => return Err(SYNTAX_MESSAGE.into()),
        }
    }
    if role == Role::Admin && !prefixes.is_empty() {
        return Err("role admin takes no prefix, because it can copy or move every key".into());
    }
    let name = name.unwrap_or_else(|| format!("line-{line_number}"));
    Ok((token, TokenEntry { grant: Grant::new(role, &name, &prefixes), name }))
}

fn parse_name(text: &str) -> Result<String, String> {
    let is_allowed = |character: char| character.is_alphanumeric() || "._-@".contains(character);
    match text.chars().all(is_allowed) && text.chars().count() <= MAX_NAME_LENGTH {
        true => Ok(text.to_owned()),
        false => {
            Err(format!("name must have at most {MAX_NAME_LENGTH} letters, digits and `._-@`"))
        }
    }
}

fn parse_text_prefix(text: &str) -> Result<Vec<u8>, &'static str> {
    if text.starts_with(['"', '\'']) || text.ends_with('*') || text.contains(',') {
        return Err("prefix is one literal prefix, without quotes, commas or a final `*`; \
                    repeat it for several prefixes, or use prefix_base64 to match those characters");
    }
    Ok(text.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: &str = "0123456789abcdef";
    const OTHER_TOKEN: &str = "fedcba9876543210";

    #[test]
    fn name_and_prefixes_are_optional() {
        let text = format!(
            "\u{feff}# comment\r\nadmin {TOKEN}\r\nwrite\t{OTHER_TOKEN} prefix=é=/ name=shop prefix_base64=AP8=\r\n"
        );
        let entries = parse_tokens(&text).unwrap();
        let [admin, shop] =
            [TOKEN, OTHER_TOKEN].map(|token| &entries[&hash_token(token.as_bytes())]);
        assert_eq!((&*admin.name, &admin.grant), ("line-2", &Role::Admin.into()));
        let expected = Grant::new(Role::Write, "shop", &["é=/".into(), vec![0, 0xff]]);
        assert_eq!((&*shop.name, &shop.grant), ("shop", &expected));
    }

    #[test]
    fn parse_errors_name_the_line_and_omit_the_token() {
        let add_options = |options: &str| format!("write {OTHER_TOKEN} {options}");
        for (line, expected) in [
            (TOKEN.to_owned(), "expected `ROLE TOKEN"),
            (format!("{TOKEN} admin"), "the role must be"),
            ("read short".to_owned(), "below 16 bytes"),
            (format!("admin {TOKEN}"), "repeats"),
            (format!("admin {OTHER_TOKEN} prefix=a"), "role admin takes no prefix"),
            ("write prefix=tenants/first/".to_owned(), "must precede"),
            (add_options(TOKEN), "expected `ROLE TOKEN"),
            (add_options("prefixes=a"), "expected `ROLE TOKEN"),
            (add_options("# prefix=a"), "expected `ROLE TOKEN"),
            (add_options("prefix="), "must not be empty"),
            (add_options("prefix=a:*"), "literal"),
            (add_options("prefix='a'"), "literal"),
            (add_options("prefix=a,b"), "literal"),
            (add_options("prefix_base64=abc"), "padding"),
            (add_options("name=a name=b"), "twice"),
            (add_options("name=a\"b"), "letters"),
            (add_options(&format!("name={TOKEN}")), "equals a token"),
        ] {
            let error = parse_tokens(&format!("# comment\nread {TOKEN}\n{line}")).err().unwrap();
            assert!(error.starts_with("line 3:") && error.contains(expected), "{line}: {error}");
            assert!(!error.contains(TOKEN) && !error.contains(OTHER_TOKEN), "{error}");
        }
    }
}
