# A retry of a removed permanent ID executes again

Found by an independent test of the manual's admitted limits, by a model. Open: no rule both frees all memory of an ID and recognizes it. The same script showed that an ID which was answered as expired executed after a second
removal; [that is fixed](bug-final-answers-that-did-not-last.md).

**Symptom.** `add seats 1 --request-id booking-1`, `request-id remove --all --older-than 0s` and the same `add` leave the counter at 2.

**Why.** A removal exists to free the memory of IDs. Take two executions: the first write has the ID `booking-1` in one, and `booking-2` in the other. A permanent ID has no time or order, so
a store that keeps nothing per ID is equal in both after the removal. `booking-1` then arrives. It is a retry in the first and a new write in the second, and gets the same answer.

| Option | Verdict |
|---|---|
| Refuse every permanent ID without a record under a removed prefix | Safe, but the prefix then takes no permanent ID ever again. `resolve` answers that way. |
| Keep a hash of each ID, or a Bloom filter | The memory still grows with each ID, or the filter fills and refuses new IDs. A range at its data limit could not recover. |
| Keep a compact filter, and accept its growth | Possible, and not built. It needs at least log2(1/p) bits per removed ID for a share p of new IDs that are wrongly answered as expired: 3.75 bytes at one in a billion. Stores, splits, deltas and backups would all have to carry it, and nothing could ever free it. It would not cover earlier removals. |
| Refuse the command without a further confirmation | It prevents no execution after the confirmation, and breaks existing scripts. |
| Never remove | That is the default: only an operator's command, with the admin role, removes a permanent ID. |

The command is the operator's statement that no client will send those IDs again. An ID with a lifetime needs no such statement: it has a time, so after its removal it is answered as expired.
