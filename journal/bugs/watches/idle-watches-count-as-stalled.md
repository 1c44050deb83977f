# A node refused watches from 9,800, and then disconnected the running ones

An independent test of the guards, by a model, found it.

**Symptom.** With 14,000 idle watches from one address, those above 9,800 were refused, although the limit is 65,536. The node then closed most of the connections.

**Cause.** Each call's overhead of 20 KiB counted in the client buffers as an unread response. An idle watch thus looked stalled, and each refusal evicted connections.

**Fix.** A watch that has started counts in a budget of its own, five times the buffer budget, at which only new watches are refused. A health watch counts as waiting for the node.

**Cost.** The memory bound gains 20 KiB per watch. With a buffer budget below 256 MiB, the limit is proportionally lower than 65,536.

## Record

- Class: C
- State: Fixed
- Test: `idle_watches_take_no_client_buffers`
