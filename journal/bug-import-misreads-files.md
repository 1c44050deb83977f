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

**Limits.** A record with an empty value above the header looks like a title. A file that is cut at a line end, or inside the last column of
a header without `encoding`, looks complete.
