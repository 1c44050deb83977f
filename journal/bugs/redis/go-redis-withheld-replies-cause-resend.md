# Withheld replies made go-redis apply a pipeline twice on a healthy cluster

Found by an independent test of the Redis clients, by a model, with go-redis 9.24.1 and its defaults. No release had [the change that caused it](go-redis-long-upload-resent.md).

**Symptom.** One pipeline of `SET`s went over a steady link of 2 Mbit/s to five nodes in one region, without a fault. Its transfer ended in the last 125 ms of `ReadTimeout`.

| Commands | Before the change | Keys with version 2 or more after it |
|---|---|---|
| 4,720 | 4.93 s, no resend | 1,912 |
| 4,780 | 4.98 s, no resend | 1,940 |
| 4,820 | 5.00 s, no resend | 1,938 |

**Cause.** After a cutoff, the node withheld the last replies until the input had paused for 125 ms. Within one region, the round trip that this replaced takes a few milliseconds.

**Fix.** The change is reverted whole. Its bug needs a stall, and this one needed no fault. Neither of these options was built:

| Option | Why not |
|---|---|
| Keep the cutoff until a pause, and withhold nothing | Callers who send right after their replies never pause. After one long pipeline, their connection would get refusals for 8 s instead of 1 s, on a healthy cluster. |
| Release the replies shortly before 5 s have passed | `ReadTimeout` starts when the client's write returns, and the node knows neither that time nor the configured timeout. |

In alternating runs with 4,750 commands, the client resent in 2 of 3 before the revert, and in 0 of 3 after it.

## Record

- Class: A
- State: Fixed
- Test: `each_part_of_a_cut_off_upload_of_go_redis_is_answered_without_a_delay`
- Cost of the fix: An upload of over 3 s [can be resent during a stall](go-redis-long-upload-resent.md) again, as in 0.4.0.
