# Records of fast clocks with many or long lifetimes, or from a start, kept a cluster full

A remainder of row FB6. Found by independent tests of the fixes, by models.

**Symptom.** After a jump of 3 s, writes were still refused 166 s later if the IDs had nine lifetimes, or one of a day. The same happened if the nodes had started with the fast clocks.

**Cause.** [The earlier fix](other-future-records-filled-node.md) spent a range's seven free intervals on the shortest lifetimes, and on none above an hour. A node stored only the times
after a forward jump that it had seen.

**Fix.** A full range abandons the most frequent lifetime first, of any length. A node also stores the times since its start if a backward step ends them before they have settled.

**Tests.** `records_from_a_forward_jump_are_freed_when_their_lifetime_has_elapsed` and `rare_lifetimes_leave_an_interval_for_the_most_frequent` in `crates/node/src/range/horizon.rs`, and
`records_from_a_start_with_fast_clocks_do_not_keep_a_node_full` in `crates/epochkv/tests/request_ids/clock_jumps.rs`.

**Cost.** Each search reads up to 20,000 further records. The fix [deleted live records](backward-step-deleted-live-records.md), and now frees a record only after its lifetime.

**Open.** The records stay if they are spread over more than seven distant lifetimes, or if the fast clocks settle or are corrected while the nodes are down. Abandoning by creation time
would fix the first, and needs a new field in stores and backups. The expected failures are `records_of_many_distant_lifetimes_are_freed` in `horizon.rs` and `tests/known_issues/core/fast_clocks_at_start_fill_node.py`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `records_from_a_forward_jump_are_freed_when_their_lifetime_has_elapsed`
- Cost of the fix: Each search reads up to 20,000 further records
- ID in the customer's list: FB6
