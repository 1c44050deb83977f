# In a salvage, one damaged directory overrode an intact majority

Found by an independent test of `salvage`, by a model.

**Symptom.** Five nodes were killed when only one had opened the next epoch, and that node's snapshot was damaged. `salvage` took the range from it, with status 1 and without its request records. The other four alone gave status 0.

**Cause.** Sources were ranked by epoch number first, although the majority proved that the next epoch had committed nothing.

**Fix.** A complete epoch outranks an incomplete state of a successor without commands. So that this hides no older copy, the commits in every replica's snapshot now count as evidence against the majority.

**Limit.** A remnant with any command of the successor is still selected, with status 1, since the majority [may include an older copy](salvage-unmarked-commit.md).

**Test.** `intact_majority_outranks_a_remnant_of_an_epoch_without_commands` fails without the fix.

**Cost.** None.

**Superseded** by [a replay that stops keys, and a merge by version](../../salvage-merges-by-version.md).

## Record

- Class: A
- State: Partly fixed at 0.3.0
- Later: [the remaining cases of class A](../../wrong-answers-of-0.3.0.md)
- Test: `intact_majority_outranks_a_remnant_of_an_epoch_without_commands`
- Cost of the fix: None
