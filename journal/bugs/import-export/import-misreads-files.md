# An import dropped, cut or mixed records, and exited with 0

FA26, the import half of FC10, and two later finds, all by independent tests of the tools, by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A sorted CSV file lost the rows above its header. | All of them counted as titles. | One with a key and a value is an error that names both lines. | `record_above_the_header_is_an_error` |
| A file that was rewritten during the import stored a value of neither version. | The two readings were compared only by their counts. | Each record is compared with its hash from the check before it is sent. | `second_reading_fails_at_the_first_record_that_was_not_checked` |
| An export that ended inside a row imported 50 for 5000. | A short row was accepted. | A last row without a line end is an error if it lacks columns, or has `%` and an empty encoding. | `truncated_export_gives_only_whole_records_or_an_error` |
| `--charset` garbled a file with a UTF-8 byte order mark. | The decoder got the option, not the mark's character set. | It gets the mark's. | `utf8_byte_order_mark_overrides_the_charset` |
| `--max-rate 10` sent 512 records at once. | The delay was between batches of a fixed size. | A batch has at most 20 ms of the rate. | `max_rate_limits_a_small_import` |

**Cost.** The check takes 24 bytes per record instead of 16. A title that fills both the key and the value column must be removed.

**No exact fix is possible** for three cases. In each, one sequence of bytes is both a faulty file and one that must import, and the import has no other input.

| Bytes | The faulty file | The valid file |
|---|---|---|
| `key,value⏎seats,50` | `seats,5000⏎`, cut in its value | The value 50 without a final line end, which RFC 4180 permits and editors save |
| `key,value⏎a,1⏎` | Two records, cut at the line end | One record |
| `booking,⏎key,value⏎seats,5⏎` | The record `booking` with an empty value, sorted above the header | The title "booking" in a spreadsheet's first cell, padded to two columns |

Refusing the first would refuse valid files that common programs save, the second every file, and the third every spreadsheet with a title. For the first and the third, the check
now prints a note that names the line and both readings (`check_names_each_row_that_a_faulty_file_could_have`). The status stays 0, so the expected failures
`import_cut_in_last_column.py` and `import_empty_value_above_header.py` remain. That of the second is `import_cut_at_line_end.py`.

An export could end with a row that counts its records, but other programs and earlier releases would read that row as a record, and its absence proves nothing about a file from elsewhere.
Rejecting a title if the rows are sorted would reject `Capacity` above keys that start with `port/`.

## Possible, and rejected

A review of these arguments, by a model, named two guards that could be built. Neither was tried.

| Guard | Why it is rejected |
|---|---|
| Refuse a CSV file without a final line end, or a sorted one with a title, unless an option accepts it | It would reject valid files that spreadsheets save and that the previous release imports, and the note already names the ambiguity. The rule for titles would also miss every other sort order. |
| Give the export a column that marks its last record, and refuse a file that has the column and no mark | It changes the export's format, and an edited export would need an option. It does nothing for files from elsewhere, and `--output` already replaces its file only with a complete export. |

## Record

- Class: A
- State: Fixed; the rest is in the fault model
- State at 0.3.0: Partly fixed. [Row 29](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `record_above_the_header_is_an_error`
- Cost of the fix: The check takes 24 bytes per record instead of 16
- ID in the customer's list: FA26, FC10
