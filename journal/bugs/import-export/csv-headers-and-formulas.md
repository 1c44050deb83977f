# A second CSV header became a record, and an export left a formula unescaped

Found by an independent test of the import and export, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `cat a.csv b.csv` imported the second header as a record. After `value,key`, that file's keys and values were swapped. The status was 0. | A row was compared with the header byte for byte, although a header may have any order and letter case. | A row with the names `key` and `value` is an error, unless its `encoding` field names one, or is empty while the names have the header's order. | `header_of_a_concatenated_csv_file_is_an_error` |
| The value `-1,5*SUMME(B2:B9)` was exported as a literal cell. | Each part between two separators was exempt if it was an integer. | Only a whole value is exempt. | `csv_export_escapes_a_formula_that_starts_with_an_integer` |

An independent test of the first fix, by a model, found three more cases, which the tests now have: a header with a no-break space, the header `value,key,` behind an export, and the key `-1`. Both tests fail without their fixes. No spreadsheet was run.

**Cost.** A record with the key `value` and the value `key` needs the encoding `text`, also in an earlier release's export. A value such as `a,-1` and a negative key are exported with percent-encoding.

## Record

- Class: A
- State: Fixed
- Test: `header_of_a_concatenated_csv_file_is_an_error`
- Cost of the fix: A record that looks like a header needs an `encoding` column
