# `salvage` trusted four directories of which two were truncated

Found by an independent test of the fixes, by a model.

## How it showed

Of five replicas of cluster version 3, `salvage` got four directories, and two had a segment that was cut at a frame boundary. It exited with 0 without an acknowledged write.

## Cause

A possible cut counted only against a bare majority, and an invalid last frame against any.

## Fix

Both count alike.

## Test

`salvage_doubts_four_directories_of_which_two_may_be_truncated`. No tester has tried this fix.

## Cost

Intact directories of an earlier release can need one more member after large writes.

## Record

- Class: A
- State: Fixed
- Test: `salvage_doubts_four_directories_of_which_two_may_be_truncated`
- Cost of the fix: Intact directories of an earlier release can need one more member after large writes
