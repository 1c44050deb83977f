# Request IDs under wrong clocks

## Problem

One number, the horizon, was the stamp for deltas, the age of tombstones, and the Unix time before which request IDs had expired. It
could not fall. It followed the wall clocks without limit after a restart or a split, and by twice the idle time otherwise. So
clocks that were a year ahead for a few seconds expired every new ID for a year. The same number was too slow in the other
direction: only a write advances it, so in an idle range an ID with a lifetime of 5 s executed 40 s later.

A node that starts cannot tell a year of downtime from a clock that is a year ahead. Any design must be right in both cases.

## Options

These were compared by counterexample. Only the last was built.

| Option | Outcome |
|---|---|
| Limit the horizon to elapsed monotonic time | After a month of downtime it is a month behind, and no new record is freed for a month. A wrong genesis stays wrong. |
| Expire up to the highest expiry that was deleted | The jump deletes IDs with a lifetime of an hour, so IDs with 60 s fail for an hour. |
| The same, by the time of creation | Clients on the wrong clocks put that mark a year ahead too. |
| A set of deleted intervals that any command can change | A leaderless replica can execute a write before the change that its proposer had seen. The verdict must then travel in the payload, and reopening races with deletion. |
| **Intervals whose ends move with an elapsed-time horizon, changed at closings** | Chosen. Within an epoch, expiry is still a function of a command's stamp, so consensus is unchanged. It costs one switch per written range after a jump or a downtime of over 30 s. |

Lifetimes are enforced separately, by 4 bytes of the origin's time in each command. That time deletes nothing, so it may be wrong.

`cargo bench -p epochkv-kv`, three runs of each version at the same time on a loaded 32-core machine, shows no difference above
its noise of 30% and more. It cannot exclude a few percent.

| ns | Before | After |
|---|---|---|
| add | 1,206; 1,552; 1,600 | 1,313; 1,404; 1,434 |
| add on 2,000 keys | 949; 1,112; 1,500 | 957; 1,164; 1,659 |
| put | 2,854; 2,958; 3,100 | 2,697; 2,786; 2,992 |

## Wrong guesses

- We first let the origin's time follow a majority at once. Then clients with right clocks fail during a forward jump, which they
  had survived before. It now follows a forward jump only after the settling time, or at a start, where there is no reference.
- A catch-up rate of slightly more than 1 looked harmless. After a month of idle time, 3% is a day. There is no rate now.
- Reopening a version 1 range from the present on looked safe. But the jump had deleted IDs that were created before it and expire
  later. The range keeps every ID expired that was created before the reopening.
- A reopening cannot be a standing rule, because a backward jump looks the same. Each upgraded range decides once.
- The horizon cannot give the age of a permanent ID: the first write after an idle month would be a month old. Those records are
  stamped with the origin's time if that is later, which only puts them into more deltas.
- The first test of a retry from the future still got a refusal. The gRPC frontend checked the ID's time too, before the node could
  look for its result.
- `restore` waited until a probe was answered as expired. The origin's time now says that without any lasting state, so `restore`
  sets an explicit floor. It uses the end of the backup, because its own clock could be ahead.

## The other outcomes

A write that is refused as full becomes a linearizable read of its request record. Sending it through the log would have needed
disk space, which may be what is lacking.

A lower-case UUID takes one lookup unless the range holds an upper-case record of version 1, and then two. Rewriting those
records at a closing would have had to choose between two results of an ID that executed twice.

Removing permanent IDs concerns many keys, so a command requests it and closings do it, 200,000 records at a time. A range's size
does not bound that work, because one key can have any number of IDs.

## Left alone

- Clocks that stay ahead until they have settled leave an expired interval in the future. An ID of that time cannot be told from a
  deleted one without keeping the records. A library could pass the interval by choosing a longer lifetime.
- Version 1 did not record what it deleted. If all clocks are over an hour behind exactly when an upgraded range first compares
  them, it reopens old IDs that its keys' stamps do not cover. Only the origin's time then keeps them from executing.
- The opposite case has no repair but a backup and a restore: a version 1 range that is upgraded while its clocks are still ahead.
  The simulator's first runs with a wrong genesis at version 1 (seeds 450, 1269, 1427 and 2079 of 2,500) failed, because the check
  demanded new IDs at once. Such runs now correct the clocks before the upgrade, and wait for the repair.
- Pins expire by the coordinator's wall clock, and the switch rate limit takes a bounded step per entry. Neither affects an answer.
  The epoch history drops a late record whose opening time is before that of a discarded one, which only shortens `range history`.
- A key's expiry can build on this: the horizon is a lower bound of elapsed time, but a write's stamp can be older than the write.
  A deadline must therefore start at a later horizon command, and the trusted wall time must have passed it too.
