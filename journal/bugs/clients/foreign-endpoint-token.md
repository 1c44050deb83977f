# With tokens, an endpoint of another cluster failed every request

An independent test of the clients, by a model, found it. Both libraries ended with `UNAUTHENTICATED`, although their whole cluster was
listed and healthy.

**Cause.** The node checked the token before the cluster ID, and a refused token is final.

**Fix.** The node compares the cluster ID first, and names its own only to an authenticated caller. A caller without a token can thus
confirm a guessed ID, which grants nothing. A foreign node of an earlier release still refuses the token.

**Test.** `node_checks_the_cluster_id_before_the_token`.

## Record

- Class: B
- State: Fixed
- Test: `node_checks_the_cluster_id_before_the_token`
- Cost of the fix: See the entry
