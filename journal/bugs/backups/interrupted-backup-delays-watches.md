# An interrupted backup delayed watch events by 17 s

**Found by** an independent test of the backups, by a model.

**Symptom.** After Ctrl-C in a backup's second round, the events of transactions were up to 17.3 s late. The manual promises 8 s.

**Cause.** The pause ran until its timeout of 8 s, and its drains resumed over twice that duration, so the last ones were deferred by 16 s.

**Fix.** The drains of a pause of over 4 s resume within 8 s, so none is deferred for longer. The original case then had 9.6 s, which includes the usual delay of over a second. That still exceeds the promise: `pause_of_a_killed_backup_delays_no_watch_event_by_over_8_s` is expected to fail. A timeout of 6 s would close the gap, but would also shorten every round of an export without the role `admin`, and was not tried.
A signal handler that releases the pause would not cover `SIGKILL`, a lost machine, or a round that takes 8 s by itself.

**Cost.** After a pause of 8 s, the rate of drains doubles for 8 s, where it rose by half for 16 s.

**Changed test.** `pause_for_another_role_follows_the_deferred_drains_of_the_previous_one` had the old resumption times, and has the new ones.

## Record

- Class: C
- State: Partly fixed after 0.4.0
- Test: `no_drain_is_deferred_for_longer_than_the_timeout_of_a_pause`
