# Writes to a contended key time out under a strict `leaderless` pin

Row FB15, found by an independent stress test, by a model. Five regions wrote one key at 200 writes/s without a fault, and about 920 of 1,600 writes timed out.

## Cause

A slow path commits the union of a majority's conflicts, which has later commands. The key's component therefore never closed; see
[the earlier entry](../../contended-dependencies.md).

## Fix

An origin holds its writes to a key while the first unexecuted command of every lane is committed and its dependencies have arrived. Those commands
wait only for later ones, so a pause closes the component. A key that has been held continues in rounds: an origin proposes its next batch when its previous
one has executed. A held write is in no log, so no safety rule and no format changes.

The first hold, which `1856e39` removed, also paused behind the command of a cut-off origin, where a pause gains nothing. That kept the large-switch tests from filling their logs.
The narrower hold does not apply to them.

## Tests

In `crates/simulator/tests/regressions/contention.rs`. Both fail without the hold.

| Test | Result |
|---|---|
| `writes_to_one_key_execute_while_a_majority_has_slow_disks`, restored unchanged | No write fails. |
| `writes_to_one_key_from_five_regions_execute_in_rounds` | The median is 0.84 s and the maximum 1.17 s. Without the rounds they are 1.04 s and 1.65 s. |

The reproduction on real processes passes.

## Cost and limit

A write to a contended key waits for the open round and for its own, so it takes up to two slow-path commits. If one commit takes over half of
`request_timeout_ms`, writes can still time out although the key makes progress. An earlier run of this design, with two nodes killed and two disks of 300 ms per sync,
failed 124 of about 1,500 writes, against 1,319 without a hold. That run was not repeated.

`contended_key_with_slow_disks.py` is the expected failure. With two nodes killed, 400 ms per sync on the other three and round trips of 160 ms, all 300 writes to one key failed in two runs, and none with a key per write. It [now uses 200 ms](../tests/known-issue-scripts-cannot-fail.md), with the same result.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `writes_to_one_key_execute_while_a_majority_has_slow_disks`
- Cost of the fix: A write to a contended key waits for the open round and for its own, so it takes up to two slow-path commits
- ID in the customer's list: FB15
