# Balancing gave up an intact member of a degraded range

FA10, known as K2. The simulator had found it, and an independent test of the moves, by a model, reproduced it on real processes.

## Symptom

Two of five members had lost their disks. A balancing move replaced a third, and its target lost its disk just before the switch. The
successor had two intact members and stalled permanently, although three old members ran.

## Cause

A move needed only a bare majority of the successor, and that could depend on a learner. A learner's loss is noticed only after the
failure timeout, so no check of the learner closes this window.

## Fix

A move that removes a named member of an active node must leave one more named member than a majority (`keeps_majority`). The
coordinator checks that before it offers the replica, and the sealer again with the members that it names. A range with a bare majority
abandons the move after 3 s, so that its repair can be planned. The loss of one target then never costs a range its majority.

A drain is exempt, because an operator may have to empty a failing machine while another is down. For a drain, and for several losses within
one failure timeout, the fault model still applies to the old and the new members.

Rejected: no balancing while any member is unnamed. One distant member, or a region's outage, would then keep added nodes empty.

## The drain

A drain of a range with a bare majority still stalls it if the target fails just before the switch (`tests/known_issues/moves/drain_target_loss_stalls_range.py`).
No protocol can both finish such a drain and avoid that. Let R and S be the running members, D the one that is down, and T the target that replaces S.

| Execution | T | R and S must |
|---|---|---|
| 1 | Keeps running | Finish the drain. R then serves with T alone, so it stops relying on S at some step. |
| 2 | Loses its disk after it has sent the last message that R receives before that step | Keep serving |

R receives the same messages in both until that step, so it takes it in execution 2 as well. The members are then R, T and D. R cannot return to S by itself, because T and D
may have closed the new epoch and acknowledged writes. A vote of T on the closing, or a second switch, would only shorten the window to one message delay.

The other choice is a drain that waits for D's return or replacement. The range then depends on S, which the operator wants to give up, exactly as it would depend on T.
It would also end a documented behavior of the previous release, on which the scripts of `closed_epochs.rs` rely. It was not applied.

An independent check, by a model that read the code, found the argument sound only for a drain that must finish, so the drain that waits is a fix left to try: let `keeps_majority`
treat a draining member like an active one, after which the loss of a target never stalls a range and the drain resumes once D has returned or is replaced.

That fix was tried, and not applied, because some drains then waited forever:

| Case | Result |
|---|---|
| A member runs, but is unnamed because it is slow or distant | No repair replaces it. The trial let such a member provide the margin, and a script of both cases passed. |
| Two of five members are declared lost, and the only spare node is assigned to the replica of a draining member | The drain waits for a repair that is never planned. Seed 1430 of `default` stalled that way. |
| Not diagnosed | Seed 358 of `oldest-upgrade` also ended with unfinished changes. |

The trial passed the other 1,999 of 2,000 `default` seeds and 499 of `oldest-upgrade`, and the other families were not run. A complete fix must also make the placement give
a spare node to a lost member before a draining one, which changes a replicated command.

## Tests

`abandoned_moves::balancing_waits_while_a_range_has_a_bare_majority` in the simulator's regressions fails without the fix.

The reproduction on real processes waits for the target's copy, which no longer starts, so it ends with a timeout of its own step.
`range_with_a_bare_majority_survives_the_loss_of_a_target` replaces it: it empties the target at every 50 ms of that move, and stalls with the mutant
`balancing-leaves-a-bare-majority`.

The simulator's fault model had been narrowed instead, in `428460a`. It now empties a target in addition to a full minority, once the ranges have left
that minority out, in runs without a drain. The opposite order still counts the target: two members that are lost before anybody notices the target's loss are
a majority of the successor together with it, and no rule can foresee that.

## Cost

`cluster add` does not finish while a range that should move has only 3 of 5, or 2 of 3, members.
