# A client that had pinned no cluster executed a copy's commands on the original

An independent test of the fix, by a model, found it. The endpoints were an empty node and a copied node that answered 1.5 s late. `del` removed
the original's key, and `declare-lost --force` fenced the original's node.

**Cause.** The vote ended 1 s after the empty node's answer, with no cluster. The call then returned the copied node's directory, which lists the
original's addresses. Admin commands called those without an ID or a name, and the data client let them vote.

**Fix.** While no cluster is pinned, `AdminClient` asks an endpoint for its cluster before and after each call to it. If it has one, the endpoints
vote again, and if that pins nothing, this endpoint decides. The second check covers a node that is initialized during the call.

**Cost.** None once a cluster is pinned. Before that, two more round trips per call, and up to 1 s for the second vote.

**Tests.** `client_pins_an_endpoint_that_missed_the_vote` and `client_pins_an_endpoint_that_is_initialized_after_the_vote` in
`crates/client/tests/cluster_identity.rs`.

## Record

- Class: A
- State: Fixed
- Test: `client_pins_an_endpoint_that_missed_the_vote`
- Cost of the fix: Two more round trips per admin call until a cluster is pinned
