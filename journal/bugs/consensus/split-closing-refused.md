# A split could not be chosen again after one part had a later route

A model's reading of [the check of later epochs](closed-epoch-closed-again.md) gave the lead, and a simulator script confirmed it. It was a regression of that
check, and was not reproduced on real processes.

**Symptom.** Only one node executed a split, and then stopped. The others copied its small part and split that again. The large part then stayed unavailable,
although three of five members ran: they refused the split's closing 23 times, until the executor returned.

**Cause.** Every later route, and the later epoch of a holder, had to be exactly a part of the closing. A move or a split of any part ended that.

**Fix.** The directory permits a split while one of its parts is unrecorded or still has its first route. Such a part is still on the members of the closed epoch,
so a wrong second choice needs the loss of a majority of its replicas. A holder's later epoch permits a split if it lies within one part.

**Test.** `split_is_chosen_again_after_one_part_has_a_later_route` gets no answer to its read without the fix.

**Cost.** A holder's epoch is weaker evidence against a split than before: only its keys are compared, unless it is a direct successor.

## Record

- Class: B
- State: Fixed
- Test: `split_is_chosen_again_after_one_part_has_a_later_route`
- Cost of the fix: A holder's epoch is weaker evidence against a split than before: only its keys are compared, unless it is a direct successor
