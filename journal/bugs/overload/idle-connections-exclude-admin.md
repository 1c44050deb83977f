# Idle readers at the connection limit excluded the operator

A part of FB25, and K21. Found by a review, by a model.

**Symptom.** With `max_connections` idle connections of the read role, a client with the admin token was refused.

**Cause.** The refusal preceded the first request, so it could not depend on the role.

**Fix.** On a node with tokens, a gRPC or Redis connection above the limit is served until its first request. With the admin role it takes one of up to 32 slots,
out of the descriptors for refusals. Any other request is refused, and the connection closes. Closing idle connections was rejected, because pools rely on them.

**Later.** A reader could still exclude other readers and writers. Each IP address and role now has [a share of the connections](../../client-shares.md).

**Test.** `idle_readers_at_the_limit_do_not_exclude_an_admin` in `runtime`.

**Cost.** On a node with tokens, the refusal follows the first request instead of the connect.

## Record

- Class: B
- State: Fixed
- Test: `idle_readers_at_the_limit_do_not_exclude_an_admin`, `idle_connections_of_one_host_do_not_exclude_another`
- Cost of the fix: On a node with tokens, the refusal follows the first request instead of the connect
- ID in the customer's list: FB25
