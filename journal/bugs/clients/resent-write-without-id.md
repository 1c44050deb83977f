# A resent write without a request ID applies again

FA31. Found by a review of the manual's admitted limits, by a model.

**Symptom.** A Redis client that resent `INCR` after a lost reply incremented twice. `epochkv node` refused such a command by default, but `epochkv dev` accepted it, so a
program that was developed against it looked right.

**Fix.** `dev` no longer sets `allow_counters_without_id`. `--set allow_counters_without_id=true` restores that, and the tests of plain counter commands pass it.

**No fix exists for a write without an ID that a node accepts.** Take two executions in which a client sends `SET k a`, the node applies it and writes the reply, the connection
breaks, another client sets `k` to `b`, and a new connection sends `SET k a`.

1. The reply was lost, and the last command is the library's resend.
2. The reply arrived and its TCP acknowledgement was lost. The last command is a new write of the program.

Every node receives the same bytes at the same times. In the second, linearizability requires `k` to be `a` after the reply `OK`. So a node that replies `OK` applies the command in the first too.
The same holds for gRPC with an empty `request_id`. The only other answer is to refuse every write without an ID, which ends the use of unmodified Redis clients. That is done for
counters, where a repeat changes the value even without a second client. The Rust and Python libraries and the command line put an ID on every write.

**Test.** `dev_refuses_a_counter_update_without_a_request_id` in `crates/epochkv/tests/runtime/dev.rs`. `tests/known_issues/tools/resent_write_without_id.py` shows the rest, with the setting on.

**Cost.** `INCR` outside `ONCE` on `dev` needs the setting.

## Record

- Class: A
- State: In the fault model
- State at 0.3.0: Partly fixed. [Row 8](../../wrong-answers-of-0.3.0.md) has the later change and its test.
- Test: `dev_refuses_a_counter_update_without_a_request_id`
- Cost of the fix: `INCR` outside `ONCE` on `dev` needs the setting
- ID in the customer's list: FA31
