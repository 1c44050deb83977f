# A write for a copy with the original's name executed on the original

A test of import receipts gave a copied one-node cluster the original's `cluster_name`. A `put` through the copy's endpoint changed the original, because the copy still listed the original's address.

**Fix.** `GetDirectory` says whether the node list has another address for the answering node. The Rust client then keeps its reads and writes on its endpoints, until one is listed.
Replacing the addresses in the answer was rejected: `cluster status` and `confirm-disks` need the listed ones when nodes have moved.

**What remains.** A copied node with the same ID and name has the state and the configuration of a moved node, so the original's nodes may accept it. A listed node of the copy also cannot know
that a stopped peer's address is the original's. Admin commands, `backup` included, call the listed addresses. They are [refused](../../review-of-redis.md) while another process runs the endpoint's ID there.

**Test.** `write_for_a_copy_with_the_same_name_does_not_execute_on_the_original` fails with release 0.3.0.

## Record

- Class: A
- State: Partly fixed
- Test: `write_for_a_copy_with_the_same_name_does_not_execute_on_the_original`
