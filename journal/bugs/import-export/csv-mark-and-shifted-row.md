# Two ordinary CSV files were imported with a wrong key or value

An independent test of the operator's tools, by a model, found it. A header that was put before a spreadsheet's file made the byte order
mark part of the first key. Under `key,value,note`, the row `b,1,500,` stored `1`.

**Cause.** Only the start of the input was checked for the mark. Blank extra fields were ignored, also when an ignored column had taken the
rest of the value.

**Fix.** A row that starts with the mark is refused, and an export encodes such a key. A row with more fields than the header row, and with
text in an ignored column after the value, is ambiguous: a right file with final delimiters looks the same.

**Test.** `byte_order_mark_after_the_header_is_part_of_a_key_only_if_quoted_or_encoded`,
`unquoted_delimiter_before_an_empty_last_column_is_ambiguous`.

## Record

- Class: C
- State: Fixed
- Test: `byte_order_mark_after_the_header_is_part_of_a_key_only_if_quoted_or_encoded`
- Cost of the fix: A file with notes and with final delimiters that its header lacks needs `--accept-ambiguous-rows`
