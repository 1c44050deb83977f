//! Checks the quotes of a CSV row. The parser itself drops a misplaced quote silently.

/// Returns, for each field of the unparsed `row`, `None` if it is not quoted, and otherwise the
/// count of spaces after its closing quote. The parser appends those to the field.
pub(super) fn check_quotes(
    mut row: &[u8],
    delimiter: u8,
    allows_padding: bool,
) -> Result<Vec<Option<usize>>, String> {
    let mut paddings = Vec::new();
    loop {
        let is_quoted = row.starts_with(b"\"");
        while let Some(content) = row.strip_prefix(b"\"") {
            // A doubled quote closes the field and opens it again.
            let size = content.iter().position(|&byte| byte == b'"');
            row = &content[size.ok_or("a quoted field has no closing quote")? + 1..];
        }
        let size = row.iter().position(|byte| [delimiter, b'\r', b'\n'].contains(byte));
        let (text, rest) = row.split_at(size.unwrap_or(row.len()));
        if is_quoted && !(text.is_empty() || (allows_padding && text.trim_ascii().is_empty())) {
            let text: String = String::from_utf8_lossy(text).chars().take(40).collect();
            return Err(format!(
                "{text:?} follows the closing quote of field {}; enclose the whole field in \
                 quotes, and double each quote inside it",
                paddings.len() + 1
            ));
        }
        paddings.push(is_quoted.then_some(text.len()));
        match rest.strip_prefix(&[delimiter]) {
            Some(rest) => row = rest,
            None => return Ok(paddings),
        }
    }
}
