# Checking the votes per stream

## Problem

A false vote loses a write only if further faults follow, and the next switch repairs a lost vote after 10 s. The histories of the simulator
would therefore show few bugs in the stream votes. The model check runs `Replica` alone, and the offsets are in the node.

## What was built

- The model's host sends proposals in a stream whenever the replica permits it, and delivers each vote in any order with everything else. Nine bounds
  cover reads, collection, resets, slow openings, a ballot, a cutover, a restart and a rollback. All hold.
- The simulator decodes every synced batch, so it knows the votes on each disk without the node's own bookkeeping. It compares them after every step.
  After the faults it also requires connected members to execute within 3 s.

Each of the 12 mutants in `crates/simulator/mutants/streams.toml` fails within the first 76 seeds of `--family streams`. Seven fail the comparison with
the disks, four the time limit, and one the history.

## Findings

No rule was unsafe. Reading the code gave three smaller findings:

| Finding | Effect |
|---|---|
| `take_frames` cancelled the next flush although an answer waited for the next batch. | That answer waited for a tick. Fixed. |
| `take_frames` on a node that does not pipeline could send frames ahead of open records. | No caller did. It is guarded now. |
| Votes that are complete before their epoch opens reach the replica before their timestamp is stable. | The command can wait for the range's next visit. |

Not checked: the reuse of a stream's number after 20 s without a proposal, which needs a vote that is delayed for as long.
