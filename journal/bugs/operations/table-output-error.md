# A table's output error was ignored

Found by an independent test of the fixes, by a model.

## How it showed

`epochkv range list > /dev/full` exited with 0.

## Cause

Flushing the table's writer did not flush the buffer inside it, whose drop discarded the error.

## Fix

That buffer is flushed.

## Test

`output_error_does_not_change_the_status_of_a_write` requires status 1 of `range list`.

## Cost

None.

## Record

- Class: C
- State: Fixed
- Test: `output_error_does_not_change_the_status_of_a_write`
- Cost of the fix: None
