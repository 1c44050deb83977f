# A salvage of two moments exits with 0, and applies an aborted transaction

**Found by** an independent test of salvage, by a model. Commit 700165aa does the same; 0.4.0 was not run.

**Symptom.** Key A was 1, and B's node was copied. A transfer from A to B was applied, and one from A to C was answered as aborted. The other nodes were copied before their next `Settle`, within 0.5 s.
The salvage had status 0, lacked the first transfer and applied the second.

**Cause.** `resolve_queues` voids an attempt that lacks both a part and a logged outcome, and evaluates the later entries without it. That is right only for one moment. No transaction is partial, so the checksum stays 0.
The optional rollback [voids such attempts too](salvage-rollback-discards-behind-void-attempt.md), with status 1.

**Options.** None was built. A cluster that stops before B admits its part leaves the same directories, so the salvage cannot tell the two cases apart.

| Option | Objection |
|---|---|
| Also void the later entries whose results depend on that attempt | In one moment they may be acknowledged, if B had rejected its part and no `Settle` followed. |
| Without `--latest-directories`, exit with 1 and list the keys of those entries | It looks correct, and is the next step. It also gives status 1 to some complete salvages with all members' directories, and there was no time to test that change. |

## Record

- Class: A
- State: Open
- Test: `salvage_of_different_moments_applies_no_aborted_transaction`, an expected failure
