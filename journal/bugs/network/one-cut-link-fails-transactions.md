# One cut link to a leader failed all transactions of a node

Found by an independent test of the promises, by a model.

**Symptom.** With the link between a leader and a node without a replica cut, 16 of 16 multi-key commands through that node failed, and no single-key command did.

**Cause.** The origin ignored a proposer that it suspected, and each node dropped the messages to a suspected target.

**Fix.** The origin accepts a proposer that a serving member names, and a message to a suspected target takes a relay. See [Detours](../../transaction-routing.md).

**Cost.** A message to a dead node can cross up to six links before it is dropped.

**Test.** `transactions_pass_a_cut_link_between_the_origin_and_any_node`.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `transactions_pass_a_cut_link_between_the_origin_and_any_node`
