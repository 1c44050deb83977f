# The audit missed a commit below a majority

Row FD4. Found by a run of the audit on the mutant `stream-commits-below-a-majority`, by a model.

**Symptom.** The audit passed on an executable whose streams commit with two of five votes.

**Cause.** A write executes only after every proposer's promise, so all members have received it. It is lost only if a majority loses it from memory and then closes the
epoch without the other two. The audit slowed down all disks alike, and restarted all nodes together.

**Fix.** Each round ends with `restart_stalled_majority`: it stalls the syncs of three regions, kills all nodes 1 s later, and restarts those three regions first.

**Failed attempt.** Syncs of 700 ms in three regions missed the mutant with two seeds. SIGKILL keeps what a node wrote before its sync, so the window was too short.

**Test.** With that fault alone, seeds 1 and 2 both fail on the mutant: a node of the other regions stops with "the closing drops ..., which has executed".

**Cost.** 11 s of a run of 435 s, on a debug build and an overloaded machine. That run had no violation in 470,740 attempts.

## Record

- Class: D
- State: Fixed
- Test: See the entry
- Cost of the fix: 11 s of a run of 435 s, on a debug build and an overloaded machine
- ID in the customer's list: FD4
