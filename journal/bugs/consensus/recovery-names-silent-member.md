# A recovery named a member that had failed during it

Found by an independent test of watches and backups, by a model. With delayed links, the next recovery opened up to 4.2 s later, and holds expired up to 7 s late.

**Cause.** The successor named every member that was not yet suspected, and delayed links lengthen the timeout to 2.4 s. In timestamp order each named member proposes, so the successor stalled.

**Fix.** While the others are a majority, the successor omits a named member that has been silent for 450 ms and has not reported. [The design](../../stall-after-a-failure.md#silent-members) has the options.

**Left open.** A member whose silence is shorter at the closing is still named, as is any while a node is overloaded. No sealer can know of a failure that has not reached it. The second recovery then takes its round trips on the delayed links. The seeds that showed the bug belong to earlier code, and were not repeated. `member_that_fails_just_before_a_closing_costs_no_second_recovery` is expected to fail: it has two switches.

## Record

- Class: B
- State: Partly fixed
- Test: `recovery_names_no_member_that_has_fallen_silent_meanwhile`
- Cost of the fix: A live member that is silent during a recovery catches up and returns by another switch.
