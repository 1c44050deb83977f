# With TLS, each Python watch opened a connection

An independent test of the clients, by a model, found it. 3,700 watches of one client used up its share of the node's connections, and other
clients of that address were refused.

**Cause.** Each watch had a channel, and relied on gRPC's global subchannel pool, in which secure channels share nothing.

**Fix.** Up to 500 watches of a client share the channel itself, and each ends by cancelling its call. A channel on which a call has failed
gets no new ones, and closes with its last watch.

**Test.** `test_tls_watches_share_a_connection_and_end_separately`.

## Record

- Class: B
- State: Fixed
- Test: `test_tls_watches_share_a_connection_and_end_separately`
- Cost of the fix: Watches of different clients no longer share plaintext connections
