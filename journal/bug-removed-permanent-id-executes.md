# A retry of a removed permanent ID executes again

Found by an independent test of the manual's admitted limits, by a model. No fix is possible. The same script showed that an ID which was answered as expired executed after a second
removal; [that is fixed](bug-final-answers-that-did-not-last.md).

**Symptom.** `add seats 1 --request-id booking-1`, `request-id remove --all --older-than 0s` and the same `add` leave the counter at 2.

**Why.** A removal exists to free the memory of IDs. Take two executions: the first write has the ID `booking-1` in one, and `booking-2` in the other. A permanent ID has no time or order, so
a store that keeps nothing per ID is equal in both after the removal. `booking-1` then arrives. It is a retry in the first and a new write in the second, and gets the same answer.

| Option | Verdict |
|---|---|
| Refuse every permanent ID without a record under a removed prefix | Safe, but the prefix then takes no permanent ID ever again. `resolve` answers that way. |
| Keep a hash of each ID, or a Bloom filter | The memory still grows with each ID, or the filter fills and refuses new IDs. A range at its data limit could not recover. |
| Never remove | That is the default: only an operator's command, with the admin role, removes a permanent ID. |

The command is the operator's statement that no client will send those IDs again. An ID with a lifetime needs no such statement: it has a time, so after its removal it is answered as expired.
