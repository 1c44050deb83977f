# Watchers that stopped reading got the reading ones disconnected

An independent test of expiry and watches, by a model, found it.

**Symptom.** 600 watchers stopped reading values of 500 kB. A further watcher then got no key in 30 s and 148 calls.

**Cause.** A response was charged to the client buffers without a check for room. The connection whose charge crossed the limit was evicted, which was the active one. Nothing counted as a refusal, so the stalled ones stayed.

**Fix.** A poll has a size limit. It takes 2 KiB of changes without a reservation, and otherwise learns the size that waits. The call reserves that before it polls again, and waits while there is no room,
which evicts stalled connections. A reservation before every poll was rejected, because each idle watch would hold over 1 MiB.

The gateway had a related fault, found by reading: it discarded the longest queues, so a reader's burst could go before many short queues that nobody read. It now weighs each size by the queue's age.

**Cost.** One more exchange with the core thread for an update above 2 KiB that follows an empty queue. It was not timed.

## Record

- Class: B
- State: Fixed
- Test: `reading_watcher_keeps_its_call_while_stalled_ones_fill_the_client_buffers`
