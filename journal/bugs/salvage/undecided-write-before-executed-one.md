# An incomplete salvage merged two orders of one key's writes

Seed 40000039 of `watches` found it.

**Symptom.** A salvage of two of five directories, which reported the range as incomplete, had two applied deletes with the same version of one key.

**Cause.** In dependency order, an isolated node had proposed a write that reached nobody. Neither that write nor one that the others had executed depended on the other.
The closing of the salvage kept the initial dependencies, so one directory executed the undecided write first. The merge needs prefixes of one history.

**Fix.** In `Closing::from_all_instances`, an undecided instance also depends on the instances of its key that any log has executed.
A dependency on all instances was rejected: it would join the undecided ones in one component, and discard the order that their initial dependencies show.

The seed fails without the fix and passes with it. 44 scripts of a whole cluster did not reproduce it, so the test calls the closing directly, and the rule has no mutant.

## Record

- Class: A
- State: Fixed
- Test: `undecided_instance_follows_one_that_another_log_has_executed`
