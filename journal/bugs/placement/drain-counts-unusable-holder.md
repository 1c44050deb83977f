# A drain counted an unusable replica as its margin

A model found it by reading `keeps_majority`, and the simulator confirmed the move. One of three members was emptied while it was distant. It caught up,
but no epoch named it, so its replica stayed unusable. The drain of another member then moved the range, whose majority depended on the target.
By the closing rule, the loss of that target leaves one usable report and stalls the range permanently.

**Cause.** [An unnamed holder provides a drain's margin](balancing-a-degraded-range.md#the-drain), and `Holds` has no trust level.

**Fix.** From cluster version 6, such a member sends `HoldsUnusable`. A successor can name it as before, but it is no margin. The drain waits, and the status names the member.

Rejected: counting only a holder whose running boot was named, which needs no new message. Each restart of a slow or distant member would then block drains.

**Test.** `drain_waits_for_a_distant_member_with_an_unusable_replica`. The same script at version 5 is an expected failure.

## Record

- Class: B
- State: Fixed
- Test: `drain_waits_for_a_distant_member_with_an_unusable_replica`
- Cost of the fix: A new peer message. The drain of a bare majority waits until an emptied member that is slow or distant has voted again
