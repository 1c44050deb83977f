# An intact log of an earlier release counted as torn

**The stall remains.** Found by an independent test of the fixes, by a model. It is the cost of [detecting a truncated segment](truncation-before-upgrade-record.md).

**Symptom.** Nodes of release 0.2.0 took large writes, rebooted, and a bare majority returned with this release. They reported an invalid frame, and `confirm-disks` left them unverified.
It also printed a line end as the two characters `\n`.

**Cause.** After large frames, an earlier release's segment ends at its last frame. A longer file that was cut at that frame's end has the same bytes, and the reboot has removed the marker.

**No fix is possible** without trusting the truncated file too, which lost an acknowledged write. Only the operator knows whether the file was copied, and states it with `--accept-dropped-frames`.

**Change.** The node's warning and `confirm-disks` name this case, and the latter prints one line per node to standard error. The manual says not to reboot between the two releases.

**Test.** `confirmation_does_not_trust_a_segment_of_an_earlier_release_that_may_be_truncated` requires the refusal. No test checks the text.

The expected failure for the stall is `confirmation_trusts_an_intact_log_of_an_earlier_release_that_ends_at_its_last_frame`.
That for values with many zero bytes is `only_replica_of_an_earlier_release_serves_with_stale_zeros_after_its_last_frame`.

## Record

- Class: C
- State: Open at 0.3.0
- Test: `confirmation_trusts_an_intact_log_of_an_earlier_release_that_ends_at_its_last_frame`
