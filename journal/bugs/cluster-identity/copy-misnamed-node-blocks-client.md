# The error for a node with a wrong `cluster_name` named a remedy that does not work

An independent test of the fix, by a model, found it. One of five nodes restarted with a mistyped `cluster_name`. With that node and a healthy one
as endpoints, commands failed with "correct them, or set the cluster ID", although `--cluster-id` was set.

**Cause.** The endpoints vote on the name even if the ID is set, and the message assumed that the IDs differ.

**Fix.** Only the message. The refusal stays: like a copy, the node has the cluster's ID and directory and another name, so choosing either name
could execute a copy's command on the original. If two names share an ID, the error says to list only the endpoints with the intended name, or
to correct the node's name and restart it.

**Cost.** Unlike in release 0.2.0, commands fail if such a node is an endpoint and the healthy ones are no majority of the endpoints. If it is the
only endpoint, they are refused after the timeout, with both names in the error.

**Test.** `refusal_of_a_misnamed_endpoint_names_a_remedy_that_works` in `crates/client/tests/cluster_identity.rs`.

## Record

- Class: C
- State: Fixed
- Test: `refusal_of_a_misnamed_endpoint_names_a_remedy_that_works`; `client_connects_beside_an_endpoint_with_a_mistyped_name` is the expected failure for the refusal
- Cost of the fix: Commands fail unless most endpoints have the right name
