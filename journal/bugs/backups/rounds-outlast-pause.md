# With 25,000 ranges, no round of a backup fitted into its pause

**Found by** an independent test at scale, by a model.

**Symptom.** On five nodes with 25,000 ranges and 55 transactions/s, a backup failed after 16 rounds and 364 s.

**Cause.** A round reads every range twice within a pause of 8 s, and took 11 to 15 s. It started all calls at once at one member. A connection carries 1,024, so the others waited until they were hedged at further members.

**Fix.** At most 4,096 calls are unanswered at a time, and a member with 1,024 is asked last. An administrator's command also extends the pause each second in which a read has finished,
up to 2 ms per range and failed round, through connections that carry no copies. The original case then succeeded after 100 s; without transactions it had taken 95 s.
With 100,000 ranges and no delays, the rounds with a pause took about 35 s and gave a snapshot; a time limit ended that run while it wrote the final files.

**Rejected.** Reading only the changed ranges: nothing but a linearizable read shows that a range has admitted no part. Batched calls would lower the cost per range, and still leave a count of ranges at which no backup succeeds.
An extension without a limit would let a stalled range or a slow link fill the queues.

**Cost.** Watch events of transactions wait for an extended pause. The first round with a pause extends it only above 4,500 ranges.

**Remaining.** That delay exceeds the promised 8 s. The role `read` cannot extend a pause, so its export still fails once a round takes longer.
Letting it extend one would let any reader delay all watches. Both need a snapshot without a pause, which was not tried.

**A distant command line.** Each round opens new connections for its pause, and waits only 1 s for the answer. A review suspected failures with TLS. Behind a proxy that charged two round trips per connection,
backups of 8 ranges under transactions succeeded at round trips of 200, 400, 600 and 900 ms, in 4 to 20 s: the request outlasts that timeout. Exports without the role `admin`, which need the answer's delay, were not tried.

## Record

- Class: B
- State: Partly fixed
- Test: `any_replica_pauses_the_coordinator_and_extends_its_pause`, `pause_is_extended_only_during_progress_and_within_its_limit`, `only_an_administrator_extends_a_pause_and_only_its_own_running_one`, and the expected failures `pause_outlasts_a_long_round` and `long_round_delays_no_watch_event_until_its_end`
