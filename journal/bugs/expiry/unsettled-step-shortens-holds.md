# An extension after a forward step of the clocks shortened its hold

Found by an independent test of deadlines, by a model. After a step of +600 s, an extension by 2 s returned a hold's units 280 s early. `EXPIRE GT` ended its key, and `PTTL` was 1.

**Cause.** Only the timer knew that a deadline was of the time before the step. Commands and replies compared it with the new time.

**Fix.** Replies and scripts add the step to such a deadline. An extension, `GT` and `LT` carry the steps in the command, so that every replica does the same. Refusing them would have lasted for the whole settling time, also for new holds. Giving them the earlier time would have been wrong for those.

**Cost.** A new operation of cluster version 6. Below it, those commands are refused while a step is unsettled. An extended hold has the new time, and is late by the step if that is reverted.

## Record

- Class: A
- State: Fixed after 0.4.0
- Test: `extension_after_a_forward_step_compares_the_remaining_times`, `conditions_after_a_forward_step_compare_the_remaining_times`, `remaining_time_omits_a_step_until_it_has_settled`, `commands_compare_a_deadline_without_an_unsettled_step`
- Cost of the fix: A new operation of cluster version 6. Below it, those commands are refused while a step is unsettled. An extended hold has the new time, and is late by the step if that is reverted.
