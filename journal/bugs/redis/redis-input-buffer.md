# A Redis connection kept its largest input buffer

Row FB23. Found by an independent stress test, by a model.

## How it showed

1,250 connections that stalled behind a command of 1 MiB held 2.5 GB, and none of it was charged.

## Cause

The buffer was freed only if it was empty.

## Fix

The buffer is replaced whenever it is much larger than what it holds and expects. One read takes at most 32 KiB beyond the announced size of a command, so little
uncharged input remains in it.

## Test

`connection_that_stalls_behind_a_large_command_releases_its_input_buffer`.

## Cost

A pipeline of large commands allocates a buffer for each.

## Record

- Class: B
- State: Fixed
- Test: `connection_that_stalls_behind_a_large_command_releases_its_input_buffer`
- Cost of the fix: A pipeline of large commands allocates a buffer for each
- ID in the customer's list: FB23
