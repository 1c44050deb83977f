# A pause inside a go-redis pipeline applied a write four times

Found by an independent test of [the guard against resends](go-redis-resends-long-pipeline.md), by a model, with a script that imitates go-redis.

**Symptom.** A pipeline had an `INCR`, a pause of 100 ms exactly between two commands, and 600 slow writes under `ONCE`. It took over 3 s, and the counter became 4.

**Cause.** The node had answered all input during the pause, took that for the end of the pipeline, and forgot the write without an ID.

**Fix.** No node can tell a pause from a new pipeline. So the write counts for everything that the connection starts in the next 6 s, after which both timeouts of its own pipeline have passed.
The start time is still reset, because a connection that sends one command after another would otherwise be cut off. The pauses therefore count as transfer time, for which 0.2 s remain if a command also reaches its timeout.

The [deadline for unread input](redis-backpressure-resend.md), which protects every library's send, forgot such a write at a pause too. It now also keeps it for 6 s.

## Record

- Class: A
- State: Fixed
- Test: `pause_in_a_pipeline_of_go_redis_keeps_its_write_without_an_id`, `stalled_read_after_a_pause_in_a_pipeline_of_go_redis_fails_within_3_s`, `input_after_a_write_without_an_id_and_a_short_pause_has_a_deadline`
- Cost of the fix: For 6 s after such a write, the connection's reads and `ONCE` writes also time out after 2.8 s, and their pipelines are cut off after 2 s. With other libraries, a pipeline that starts in those 6 s has the deadline for unread input.
