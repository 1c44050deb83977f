# A member that returned late needed a copy instead of a closing

Part of FB30 (K9). Found by the simulator's fresh seeds: `default` 110611390 of release 0.2.0.

## How it showed

A member returned 8 s after a closing. The range then had no majority until two copies at 148 kB/s had ended, and missed the deadline of its recovery.

## Cause

A node dropped the closing and the log of a closed epoch after 5 s, and at every restart, even if the successor could not serve without the late member.

## Fix

The closed log stays while its successor names the node and has no voting majority. A restart keeps the last closed log of up to 512 ranges whose
successors are trusted. The first change alone left the script stalled when the node that had executed the closing was the one that restarted.

The log of a split range is not kept. There, after a reboot, or once a checkpoint has passed the closing and the node
has restarted, the late member still needs a copy.

## Test

`member_that_returns_late_opens_a_stalled_epoch_from_its_closing`, a simulator script. It stalls without the fix.

## Cost

A range without a majority keeps one closed log in memory.

The expected failure for a reboot is `member_that_returns_late_needs_no_copy_after_a_reboot_of_its_peer`.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `member_that_returns_late_opens_a_stalled_epoch_from_its_closing`
- Cost of the fix: A range without a majority keeps one closed log in memory
- ID in the customer's list: FB30
