# Transactions in the simulator

The node had no transactions when this started. The checker had only seen generated histories, and its search suited about ten concurrent bookings.
A range that stalls in the simulator leaves hundreds concurrent.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How to make the search cheap | At the end, retry every transaction with `returns_values`, and resolve each hold through each key. The stored versions fix the order. | Fewer clients, which would not fill queues. Reading the stores, which trusts the code under test. |
| A search above 3 million steps | Count it, and rely on the constraints, which always run. | A failure, or 100 times the steps: the share is too high for either. |
| Deadlines of keys | Each adds a delete without an answer, which needs the key to have that deadline still. | An unconditional delete accepts the expiry of a key that was made permanent. |
| Existing families | No draw is added to them. 200 default seeds kept their fingerprint. | |
| Strict serializability | A family without switches, and a flag of the search | |

Undecided searches were 6.5% in `transaction-recovery` and 14% in `holds`. Comparing the exact results of aborted transactions gave 3.5% and 11%.
In the CI seeds the share is 184 of 3800.

A seed takes about 0.3 CPU s. The profile is flat. One lookup per epoch in the check of votes took 60 default seeds from 14.7 to 13.1 s (three pairs, the worst 14.9 and 13.3).

## What the seeds found

| Failure | Cause | Fix |
|---|---|---|
| A range refused all permanent IDs forever (2% of `transactions`) | The purge of a void part's tombstone raised no version floor, which was the sign of a removal of cluster version 2. | The timestamp floor counts too. |
| The retry of an applied write got `Full` or `Invalid` | The lookup found no expired ID on a key with a queue. | Only an entry with that ID hides it. |
| An answer lacked the results of one key | The lookup of a refused part preceded a concurrent retry, whose record another key reported. | One more attempt. The cause follows from the trace and the code; the seed had changed by then, so only a unit test shows the fix. |
| A part had two votes | The origin announced a void vote that was not certain. | By the origin's author |
| No transaction passed a small backlog | Every attempt lost one part. | By the origin's author |
| A node that had missed the rise to version 5 refused the retry of an applied transaction as `Invalid` | It trusted its own version. | By another engineer, who confirms the version first |
| A key never settled | Each epoch restarted a delay of 1 s, and epochs lasted 1 s. | By the views' author |
| A hold of 2 s lasted 100 s | After a restart, one fast clock was the upper bound of a bare majority. | By the timer's author |
| Expiries were late during a snapshot, and early after a freeze | The timer did not see queued deadlines, and trusted old readings. | By the timer's author |

No seed violated atomicity or serializability. ID removals on one key, which the design's model could not explain, gave no failure.

Errors of the test itself:

- The search rejected a correct history. A read counted as dominant although it excluded a transaction whose ID had expired.
- The checker's version conditions saw the raised version, its extensions could shorten a hold, and it had no status for a write to a hold.
- With 20% drift a key expired 60 ms early. Nodes extrapolate clock readings, so the check now deducts the drift of 5 s.
- A restore's target stayed at cluster version 4, and the operator did not confirm disks while a move's lost target still ran.
- I first raised the rate of compactions to get purges. A compaction keeps tombstones for ten minutes, so that purged nothing. A disk that is almost full does.
- The final retries shared one timeout of 60 s. In seed 853 of `transactions`, about 400 of them with values of 8 KB met a `max_pending_bytes` of 32 KB, and passed at 4 a second. They now go in groups of 64.

Open:

- In that seed most admitted parts were void, because another part of their attempt was refused. Overload wastes more than it does for plain writes.

## The design's mutants

"Seed" is the first that fails, in `transaction-recovery` unless another family is named. Seeds change with the code.

| In the model | In the code | Caught by |
|---|---|---|
| `no_admission` | `no-admission` | Seed 0 |
| `purge_drops_timestamp` | `purge-drops-timestamp` | A script |
| `purge_ignores_queue` | `purge-ignores-queue` | A script |
| `id_checked_at_drain` | `request-id-is-checked-at-the-drain` | Seed 3 |
| `drain_leaves_duplicates_fresh` | `drain-leaves-duplicates-fresh` | Seed 1 |
| `vote_ignores_earlier_duplicate` | `vote-ignores-undecided-duplicate` | Seed 0 |
| `early_vote_ignores_plain_writes` | `early-vote-ignores-plain-writes` | Seed 36 |
| `first_no_aborts` | `first-no-aborts` | Seed 0 |
| `reads_bypass_queue` | `get-ignores-queue` | Seed 0 of `transaction-order` |
| `writes_bypass_queue` | `writes-bypass-queue` | Seed 0 |
| `resolve_bypasses_queue` | `resolve-bypasses-queue` | Seed 0 |
| `part_sent_twice` | `part-is-proposed-twice` | Seed 0 |
| `missing_is_void` | `missing-is-void` | Seed 1 |
| `unclear_enters_view` | `unclear-is-a-void-vote` | Seed 0 |
| `last_outcome_wins` | `last-outcome-wins` | **Only the store's tests.** 300 seeds pass, probably because only the coordinator logs outcomes. |
| `forget_at_drain` | `forget-at-drain` | Seed 1 |
| `forget_on_vote` | `vote-counts-as-a-logged-outcome` | Seed 0 |
| `settle_unordered` | `settle-is-not-ordered-with-its-key` | Seed 1 |
| `no_fence` | `missing-part-is-never-fenced` | Seed 33, a stall |
| `unclear_is_ignored` | `unclear-attempt-is-never-settled` | Seed 0, a stall |
| `rejection_leaves_clock` | `origin-does-not-follow-a-key-timestamp` | Seed 11, a stall |
| `read_part_leaves_timestamp` | `read-part-leaves-timestamp` | Seed 1 |
| `expiry_is_unconditional` | `units-return-although-the-hold-has-ended` | Seed 0 of `holds` |
| `snapshot_ignores_drains` | `snapshot-ignores-drains` | Seed 16 |
| `snapshot_ignores_missing` | `snapshot-takes-missing-part-for-drained` | **Only the store's tests.** 300 seeds pass. |
| `snapshot_voids_missing` | `snapshot-voids-missing-part` | Seed 135 |
| `snapshot_voids_unclear` | `snapshot-omits-forgotten-attempt` | **Only the store's tests.** 300 seeds pass. |
| `snapshot_cut_from_clock` | `snapshot-omits-acknowledged-write`, the nearest, since the code has no cut | Seed 7 |
| `late_part_proposed` | `late-part-is-proposed` | A script |
| `large_clock_skew` | None: it breaks an assumption, not a rule. | |

Most of those seeds fail at the node's own assertions on votes and drains, before the history is checked.

Amendment 1, that an inquiry's answer waits for the sync, has no mutant. 126 scripted schedules, which stall the coordinator's disk around its `Settle` and then kill its range, all passed with one.
A node that is not pipelined takes no input during a sync, so the window exists only under overload.

That explanation was wrong: nearly every node is pipelined. Those schedules passed because a view, which also waits for the sync, answers with the vote until then.
The window is a *fence*, which has no view. In 3 of 81 schedules around one, the mutant `inquiry-is-answered-before-the-sync` made a replica count an attempt as void that was then logged as applied.
`inquiry_answer_waits_for_the_sync_of_a_fence` has them.

## Fresh seeds

The goal was 100,000. The machine's load was 50 to 260, and 18,000 ran, from 500,010,000 upwards, at changing commits. The failures among them are in the lists above.

## After the freeze

A review found that reads of several keys timed out while the origin's neighbor was dead: with equal delays, every member took two others for the nearest. One member now always reports.
That changed the schedules, and seed 92 of `holds` then stalled. All clocks had jumped by 70 days, and a leader that had not restarted postponed its part of a retry, while another key answered *expired*.
By reading, the origin retried at once and never took that answer; it now waits for the other keys. The seed passes, and a unit test has the rule.

The final retries have one timeout again, since groups had loosened the check. Seed 853, which had led to the groups, now takes another schedule, so its slow progress is not fixed, and is a known issue.
Nobody else has checked these changes.
