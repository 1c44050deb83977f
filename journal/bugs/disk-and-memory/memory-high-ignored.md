# The default `max_data_bytes` ignored `memory.high`

Row FC11. Found by a trial of the manual, by a model.

## How it showed

Under a control group with `memory.high` of 1 GiB, the default was 63 GiB, so the kernel would throttle the node long before it refused a write.

## Cause

Only `memory.max` was read.

## Fix

The lower of the two counts.

## Test

`version_2_limit_of_an_ancestor_applies`.

## Cost

None.

## Record

- Class: C
- State: Fixed
- Test: `version_2_limit_of_an_ancestor_applies`
- Cost of the fix: None
- ID in the customer's list: FC11
