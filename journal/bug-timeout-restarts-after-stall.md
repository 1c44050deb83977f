# A request's timeout starts again when a stalled sync ends

Open. Found by an independent test of the fixes, by a model. `2370959` has it too.

A request that waited in the runtime's queue for a sync, and then met a range without a majority, was answered after 7.4 s instead of 4 s. The node counts the timeout
from its intake, and only the wait for a sync counts from the submission. No fix has been tried. One would pass the queueing time to the node.

The expected failure is `tests/known_issues/clients/timeout_restarts_after_stall.py`.
