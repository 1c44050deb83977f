# A salvage needed CPU time quadratic in a split's parts

Found by an independent test of the fix, by a model. A regression of [the copying from a committed prefix](salvage-uncommitted-attempt.md).

## How it showed

A range was split into 5,000, and the request chunk of the parent's snapshot was damaged before the next checkpoint. A salvage of that directory
and an intact one of an earlier epoch needed 124.7 s of user CPU time, against 3.5 s before the regression.

## Cause

`merge_fallbacks` paired every remnant with every fallback. Each pair scanned all closed logs, cloned the fallback's state and executed its closing.

## Fix

A remnant is merged only with the fallbacks that overlap its intervals, since no other key of it reaches the backup. The closed logs are indexed
by range and epoch number. That salvage now needs 2.1 s.

## Test

`remnant_is_merged_only_with_overlapping_fallbacks`. It fails without the fix.

## Cost

None is known. A fallback from before the split still executes its closing once for each part.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: C
- State: Fixed
- Test: `remnant_is_merged_only_with_overlapping_fallbacks`
