# A named member never got its range while the epochs were short

Seed 9003159 of `transaction-recovery` found it, with a compaction every 1.3 s.

**Symptom.** A node was named in 50 epochs in a row of a range that it did not hold. The range served with one copy fewer than its status showed.

**Cause.** The node learned of a split from the directory before the closing arrived, and removed the parent. The members of a part describe it only to nodes that they
do not select. They select each named member for the first 2 s of an epoch, and every epoch restarted that time.

**Fix.** When a member opens an epoch, it describes it to each named member whose `Opened` of the predecessor never arrived. That node then starts a catch-up.

The alternative was to count the 2 s from the first epoch that a member missed. That changes who is named during every series of quick switches, whereas the fix only adds a message.

## Record

- Class: B
- State: Fixed
- Test: `named_member_that_missed_a_split_copies_the_parts_between_frequent_switches`
