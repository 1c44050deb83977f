# Scans and large values never finished on a slow link

An independent test of the clients, by a model, found it (FB27). A scan of 16 ranges failed at 20 Mbit/s in both libraries, and the Rust
client could neither write nor read 1 MiB at 2 Mbit/s.

**Cause.** A transfer counted as silence. The Rust client hedged it, the copies shared the link, and the keep-alive saw only complete frames
of 1 MiB. Python retried 16 pages together, so that they timed out together again.

**Fix.** The Rust client receives frames of 64 KiB, neither suspects nor hedges while a batch is arriving, hedges a scan only past a silent
node, and delays a write's first hedge by its size. Python gives a page that it reads ahead one attempt, and retries it alone.

**Cost.** A write of 1 MiB fails over from a silent node after 5 s instead of 1 s. A Python scan can take one `attempt_timeout_s` longer to
fail, and loses that time for every 16 ranges on a slow link.

**Tests.** `read_is_not_hedged_while_its_answer_arrives`, `scan_is_hedged_only_past_a_silent_node`,
`first_hedge_of_a_write_waits_for_its_upload` and `test_pages_that_time_out_together_are_retried_one_at_a_time`.

## Uploads of over 7 s

**Cause.** The keep-alive's ping waits behind the upload, and hyper accepts only the answer to that ping as a sign of life. The node also sends nothing while a message is incomplete.

**Fix.** A client that sets `epochkv-upload-progress` gets empty batches while one of its messages has been arriving for over 500 ms. The connection of an `Execute` stream ends after 7 s without any input.
With a link of 100 kB/s, a `put` of 1 MB failed after its timeout of 25 s, and now succeeds on one node. A connection that carries nothing was closed after 6.1 and 6.9 s, and now after 6.2 and 6.8 s. An idle one stays open.

Three options were rejected without building them:

- A keep-alive timeout that grows with the upload leaves a dead connection later.
- Empty batches alone do not help if the ping has left before the first of them.
- Counting an empty batch against hedges would save the copies. But reads would then wait behind the upload, and a write would stay on one node's slow link.

**Cost.** One more header, and a clock reading per read of the socket. The node sees only complete frames of 64 KiB, and two must arrive within 5 to 7 s, so a connection needs about 0.25 Mbit/s. A node of 0.4.0 ignores the header.

## Rust scans below 16 Mbit/s

**Cause.** The timeouts of 16 pages started together, although the pages wait for each other on the link.

**Fix.** Each page that arrives restarts the timeouts of the other pages of its scan. At 4 Mbit/s, a scan of 16 ranges failed after three of them, and now completes on one node.
Retrying a page alone, as Python does, does not work on a stream: the abandoned pages stay ahead of the retry.

**Cost.** A scan of an unavailable range fails one timeout after its latest page, which is later than one timeout after the request.

## Left open

The last two fixes were tested on one node. On several nodes, [the upload](slow-upload-hedges-exceed-timeout.md) and [the scan](slow-scan-of-several-nodes-times-out.md) still fail.

## Record

- Class: B
- State: Partly fixed
- Test: `read_is_not_hedged_while_its_answer_arrives`, `upload_that_outlasts_the_keepalive_succeeds`, `scan_whose_pages_outlast_the_timeout_together_succeeds`
- Cost of the fix: A write of 1 MiB fails over from a silent node after 5 s instead of 1 s
- ID in the customer's list: FB27
