# A slow worker could not finish the verification of many ranges

Part of FD3. Found by a model's audit of the commits that had eased a check.

## How it showed

With jobs of up to 1.5 s and dozens of ranges, a node's digests were superseded by the next verification, and the simulator's final comparison missed its
deadline. Commit `cc6c75a` had hidden that by limiting jobs to 100 ms after the faults.

## Cause

Each range had its own digest job, and the jobs run one at a time.

## Fix

Small ranges share a job, as they share a snapshot job: up to 256 of them, until they reach 1 MiB. The simulator's limit is removed.

## Test

`slow_worker_hashes_many_ranges_between_two_verifications`, a simulator script. It fails without the fix.

## Cost

None is known.

## Record

- Class: D
- State: Fixed
- Test: `slow_worker_hashes_many_ranges_between_two_verifications`
- Cost of the fix: None is known
- ID in the customer's list: FD3
