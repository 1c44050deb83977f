# A salvage of all intact directories had status 1, and named no remedy

Found by an independent test of the simulator's failing seeds, by a model.

**Symptom.** All nodes were killed under contended `leaderless` writes. After 6 of 30 kills, a salvage of all five directories reported a range as incomplete, and the known issues advised a repetition.
With `--latest-directories`, the same directories gave status 0.

**Cause.** Two conflicting writes had two votes each. Without the option, the fifth directory may be an older copy that lacks a vote for either. The verdict is right, but neither the message nor the manual had this case.

**Fix.** The message names the option if that would decide between the writes, and the manual lists the case.

## Record

- Class: C
- State: Fixed
- Test: `salvage_of_all_directories_names_the_option_that_decides_between_conflicting_writes`
- Cost of the fix: None
