# In timestamp order, a range's backup was a state that never existed

Found by an independent test of the core, by a model.

## How it showed

With two slow links and one node down, a restored range had later writes of a client without its earlier, acknowledged ones to other keys.

## Cause

The [fix for dependency order](bug-backup-not-one-point.md) assumed that timestamp order executes one sequence. It blocks only the key of a stable command that lacks its
third vote, and that vote can be late if it comes from a member that does not propose.

## Fix

Every protocol but Multi-Paxos takes a busy range's copy at a closing.

## Test

`copy_in_timestamp_order_is_one_point_of_the_history`, which fails without the fix.

## Cost

One switch per busy range in timestamp order and backup.
