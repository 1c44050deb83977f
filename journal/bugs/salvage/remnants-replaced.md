# A stale image or a later remnant replaced the last copy of a write

FA32. An independent test of the copying of replicas, by a model, found both cases. Each needs damage to a majority.

**Symptom.** `salvage` exported an acknowledged write before the nodes were started, and the old value afterwards.

**Causes.** An image had to cover only what a quarantined replica had *executed*, but a write is acknowledged before a follower logs its execution. And a
start renamed each new remnant over `<range>.salvaged`, also if it came from a stale copy.

**Fix.** If an image of the same epoch lacks a command that an unusable replica holds, the snapshot worker first writes a remnant with the commands of both, and a later attempt
installs an image. A remnant never replaces another: the second gets a hash of its content as its ID, which earlier releases read and remove too.

Three alternatives were rejected. Refusing the image stalls a range whose unusable replica holds a proposal that no peer received. Keeping the entries in the new replica could mix two epochs
with one number, since the others may close again without a quarantined holder. Writing a remnant of every replica at the start needs a second copy of the data.

**Tests.** `unexecuted_write_of_a_quarantined_replica_outlasts_a_stale_image` and `remnant_of_a_stale_copy_does_not_replace_an_earlier_remnant`
(`crates/node/tests/last_copies.rs`). Each fails without its fix.

**Cost.** Such a replica is copied twice, and its remnant takes disk space until the node votes again. Without that space, it waits for an image that has the commands, or is of a later epoch.

## Record

- Class: A
- State: Fixed
- Test: `unexecuted_write_of_a_quarantined_replica_outlasts_a_stale_image`
- Cost of the fix: Such a replica is copied twice, and its remnant takes disk space until the node votes again
- ID in the customer's list: FA32
