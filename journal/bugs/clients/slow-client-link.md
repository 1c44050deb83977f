# Scans and large values never finished on a slow link

An independent test of the clients, by a model, found it (FB27). A scan of 16 ranges failed at 20 Mbit/s in both libraries, and the Rust
client could neither write nor read 1 MiB at 2 Mbit/s.

**Cause.** A transfer counted as silence. The Rust client hedged it, the copies shared the link, and the keep-alive saw only complete frames
of 1 MiB. Python retried 16 pages together, so that they timed out together again.

**Fix.** The Rust client receives frames of 64 KiB, neither suspects nor hedges while a batch is arriving, hedges a scan only past a silent
node, and delays a write's first hedge by its size. Python gives a page that it reads ahead one attempt, and retries it alone.

**Cost.** A write of 1 MiB fails over from a silent node after 5 s instead of 1 s. A Python scan can take one `attempt_timeout_s` longer to
fail, and loses that time for every 16 ranges on a slow link.

**Left open.** An upload that takes over 7 s can still lose its connection to the keep-alive, and a Rust scan needs a
timeout in which 16 MiB arrive.

**Tests.** `read_is_not_hedged_while_its_answer_arrives`, `scan_is_hedged_only_past_a_silent_node`,
`first_hedge_of_a_write_waits_for_its_upload` and `test_pages_that_time_out_together_are_retried_one_at_a_time`.

The expected failure for a slow upload is `slow_upload_times_out.py`, and that for a scan is `slow_scan_times_out.py`, in `tests/known_issues/tools/`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `read_is_not_hedged_while_its_answer_arrives`
- Cost of the fix: A write of 1 MiB fails over from a silent node after 5 s instead of 1 s
- ID in the customer's list: FB27
