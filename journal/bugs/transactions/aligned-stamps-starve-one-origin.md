# One origin's cancellations were rejected until they timed out

Found by a model, in the simulator's runs of sold-out counters.

**Symptom.** After a split, 77 cancellations ended as unknown, and keys rejected 46,875 parts in 8 s.

**Cause.** Aligned stamps differed only by region. Two origins of one region used different proposers, equal stamps execute in the order of their lanes, and the key rejected the lower attempt. Each retry met the same tie.

**Fix.** Each origin adds an offset of its own to an aligned stamp. The run then had 3 rejections.

**Cost.** Up to 4 ms of latency for an aligned transaction. Origins of one region whose IDs differ by a multiple of 256 still share an offset.

**Test.** `aligned_stamps_of_one_region_are_not_rejected_in_different_lanes` has 6 rejections, and 426 without the offset.

## Record

- Class: B
- State: Fixed after 0.4.0
- Test: `aligned_stamps_of_one_region_are_not_rejected_in_different_lanes`
