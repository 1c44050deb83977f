# One wrong bit at the opening of the log made the node overwrite its last frame

FA2. An independent test that failed each file system call once, by a model, found it.

**Symptom.** The node replayed the last frame and matched its marker, but then wrote its first batch over that frame. After another restart it
was trusted without an acknowledged write, returned the old value, and the intact holders panicked.

**Cause.** `Log::open` searched the end of the log a third time, took the frame for a torn tail, and nothing compared that end with the replay's. The
next start accepted the resulting gap in the positions.

**Fix.** `Log::open_after_reading` compares the segments and the end with the [first reading](replay-read-error.md), and fails before it writes. A gap in
the positions is now damage, which also exposes a directory that an earlier release has left in this state. The exception is the gap that a start
makes on purpose after it has found damage: that start's first batch has a checkpoint record.

**Tests.** `one_faulty_read_stops_the_start_or_has_no_effect` and `gap_in_the_positions_of_the_log_is_damage`
(`crates/node/tests/durability/read_faults.rs`). Each fails without its part of the fix.

**Cost.** A start exits after such a read.

## Record

- Class: A
- State: Fixed
- Test: `one_faulty_read_stops_the_start_or_has_no_effect`
- Cost of the fix: A start exits after such a read
- ID in the customer's list: FA2
