# With relays, a partial partition of two nodes stalls transactions through healthy nodes

Found by [the last check of the promises](../../promise-check-0.5.0.md#a-partial-partition-with-relays), by a model, on real processes. Release 0.4.0 has it too.

**Symptom.** On 20 nodes with `overlay_width = 1`, about half of the directed links of two nodes are cut. Transactions through the other nodes wait for 6 to over 20 s, against at most 2.6 s in a full mesh. No answer is wrong.

**Cause.** Not examined. The failed requests of the two longest runs went through one node, which may keep a path with a cut link beyond its first hop.

## Record

- Class: B
- State: Open
- Test: none
