# A salvage could give status 0 beside a remnant with a later write

Found by a model's reading of the [earlier fix](salvage-remnant-outranks-majority.md). It was not reproduced with processes.

**Symptom.** A majority includes a copy that was taken during a switch. A damaged directory has logged the next epoch's only write, but not its commit. The salvage took the majority as complete, without that write.

**Cause.** Only a logged commit counted as evidence against the majority, although a write is acknowledged before every replica has logged its commit.

**Fix.** Every command of a successor epoch in a remnant counts.

**Test.** `intact_majority_outranks_a_remnant_of_an_epoch_without_commands` fails without the fix. It replaces a test that expected the majority to outrank a remnant with one such command.

**Cost.** The status is also 1 if that command was never committed.

## Record

- Class: A
- State: Fixed
- Test: `intact_majority_outranks_a_remnant_of_an_epoch_without_commands`
- Cost of the fix: Status 1 also for an uncommitted command
