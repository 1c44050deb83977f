# What a node does when a clock is contradicted

Independent tests with wrong clocks gave stale [local reads](local-reads.md) in three ways, although a node had seen the evidence each time. The rule since: a node uses a clock
only while nothing that it knows contradicts the bound.

## Conflicts between nodes

A read is stale if an executing node's clock is ahead of the reader's. Either may be the wrong one, and a wrong clock also harms the pairs whose delay hides it.

| Option | Result |
|---|---|
| Fall back after conflicts with two peers (0.4.0) | A region that was 70 ms ahead conflicted with one peer only: 564 of 564 gets were stale. |
| Stop using the dates of that one pair | Not built. The same region is 89 ms from the next one, whose reads stay stale. |
| Clear a node whose peer conflicts with several regions | Not built. With two regions on one wrong time source, it clears both and blames the right node. |
| Both nodes fall back, and keep comparing (chosen) | No assumption about which clocks fail together, and no new message. |

The cost is latency: a host that is wrong by more than all its delays ends local reads on every node that shares a range with it, until 60 s after it is corrected or stopped.
The status lists each node's conflicting nodes, so the wrong one has the longest list.

A node whose second clock is in another region still reads locally. Forbidding that would slow every region of one host, and the guide states what it can detect.

## Steps under chrony

| Option | Result |
|---|---|
| Wait for a new reference time (0.4.0) | 201 of 300 gets were stale after a step of 30 ms. |
| Add the step to the error until chronyd's offset accounts for it | Not built. chronyd slews the monotonic clock too, and absorbs part of a step as frequency, so the sum need never match. |
| Wait for a fixed count of updates | Not built. Only 64 is safe, and chronyd usually discards the old measurements much sooner. |
| Ask chronyd for the age of its measurements (chosen) | It needs no threshold. It adds one request a second, and up to two for each source. |

A step that chronyd makes itself is treated alike, although chronyd corrects its measurements for it. The fallback then lasts until they are replaced.

A process cannot see a step from before its start. Treating each start as a step would cost up to 64 polls after every restart, so a start waits for one measurement of each
source, and a measurement that contradicts the report counts as a step. A bound from ClockBound or `max_clock_error_us` has no check for steps beyond the conflicts.
