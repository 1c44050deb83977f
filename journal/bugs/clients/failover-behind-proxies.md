# Failover failed behind a tunnel or load balancer, and for a malformed address

An independent test of the clients, by a model, found it (FB26). After one closed connection the Rust client did not return to its tunnel.
Behind a load balancer both libraries stayed on an isolated node. `advertise.grpc = "::1:7000"` ended requests as invalid.

**Causes.** The router preferred every untried address to a suspected endpoint. Only a silent connection was replaced. The error of a
malformed address was final, and the configuration accepted the address.

**Fix.** An endpoint that has worked and that no node advertises takes every other attempt. When its node reaches no majority, the Rust
client ends its side of the stream, receives the outstanding answers, and connects again; the Python client replaces a channel whose health
is `NOT_SERVING`. A malformed address is unavailable to the dispatcher, and `advertise.grpc` must be a URI authority. It costs reconnections
during an outage. `AdminClient` opens a new connection after an attempt that is unavailable, has no answer, or reaches an empty node or another cluster, up to five times per second and endpoint.
So do the calls that pin the cluster.

**Tests.** `returns_to_a_closed_tunnel_before_addresses_that_never_opened`,
`stream_to_a_node_without_a_majority_ends_only_at_an_address_that_no_node_advertises`, `malformed_address_is_a_retryable_failure`, a case in
the configuration's tests, those of `crates/client/tests/load_balancer.rs` and `test_client_leaves_an_isolated_node_behind_a_load_balancer`.

## Record

- Class: B
- State: Fixed
- Test: `returns_to_a_closed_tunnel_before_addresses_that_never_opened`
- Cost of the fix: See the entry
- ID in the customer's list: FB26
