# The Python client failed valid requests as invalid

Two independent tests, by models, found it. Small adds got the refusal of another thread's 9 MiB put, and 512 reads of 128 keys were all
refused. A node's lower `max_batch_requests` or `max_message_bytes` did the same to ordinary batches.

**Cause.** The client did not know the node's limits, and counted a message's operations without its requests. A node ends the stream at an
excessive message, and the client guessed wrongly whose message that was.

**Fix.** The client reads the limits before it opens a stream, divides each attempt to fit, and refuses a single excessive request itself.
So no request is blamed for the end of a stream. Remembering the first unanswered message would have repaired the attribution only, and one
large request would still have ended the stream of all threads.

**Test.** `test_stream_that_refuses_a_message_fails_no_valid_request`, `test_oversized_request_does_not_end_the_stream_of_other_requests`,
`test_batch_respects_the_limits_of_its_node`, `test_batch_of_the_largest_transactions_fits_in_messages`.

## Record

- Class: A
- State: Fixed
- Test: `test_stream_that_refuses_a_message_fails_no_valid_request`
- Cost of the fix: One round trip to the endpoint for each new stream
