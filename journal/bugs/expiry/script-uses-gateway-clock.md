# A script deleted its key by a wrong clock

Found by an independent test of deadlines, by a model. A script's `EXPIREAT` in 300 s deleted its key on a node with a fast clock: on a gateway in a fast region, on a node that had just started at cluster version 5, and beside a stopped node.

**Cause.** A script took any estimate of the time, or the own clock. It then committed a plain deletion, which needs no time and so was not refused.

**Fix.** A command of a script that uses the time needs the same bounds as a write with a deadline. Without them the run is discarded, and the round waits up to 1.5 s and runs again, or is refused. `TTL` and `PTTL` are refused until the node has an estimate. So is a gRPC read of a key with a deadline, which had counted `ttl_ms` from the own clock. The libraries repeat it.

**Cost.** A node's first script that uses the time runs twice, and starts the probes. Each batch of replies takes one mutex instead of an atomic load, which was not timed.

## Record

- Class: A
- State: Fixed after 0.4.0
- Test: `only_commands_that_use_the_time_need_that_of_a_majority`, `read_of_a_deadline_is_refused_until_the_node_has_read_other_clocks`
- Cost of the fix: A node's first script that uses the time runs twice, and starts the probes. Each batch of replies takes one mutex instead of an atomic load, which was not timed.
