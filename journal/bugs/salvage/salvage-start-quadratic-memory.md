# A damaged snapshot made a start need memory quadratic in a split's parts

Found by an independent test of the fix, by a model. A regression of [the copying from a committed prefix](salvage-uncommitted-attempt.md).

## How it showed

A range was split into 10,000, the parts switched twice before the next checkpoint, and one bit of the request chunk of the parent's snapshot was
inverted. The node's start peaked at 1,824 MiB of resident memory, above the documented bound of 1,348 MiB.

## Cause

Each remnant had its own vector of references to the closed logs of all ranges.

## Fix

The remnants of a replay share one map of the logs. Each stores the count of logs that preceded it, so its lookups return the same logs as before.
That start now peaks at 259 MiB.

## Test

`remnants_share_one_reference_to_each_closed_log`. Without the fix it counts 10,000 references instead of 100.

## Cost

One map entry per closed log.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: C
- State: Fixed
- Test: `remnants_share_one_reference_to_each_closed_log`
- Cost of the fix: One map entry per closed log
