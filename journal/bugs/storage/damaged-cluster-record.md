# A damaged cluster record kept an intact node from starting

Found by an independent test of the fixes, by a model.

## How it showed

A node whose files in `marker_directory` were truncated exited with a parse error. The fault came with the record, and no release has it.

## Cause

The record was read before the data directory, although only an empty node uses it.

## Fix

A node whose data has a cluster writes the record again.

## Test

`damaged_record_stops_only_an_empty_node`.

## Cost

None.

## Record

- Class: B
- State: Fixed
- Test: `damaged_record_stops_only_an_empty_node`
- Cost of the fix: None
