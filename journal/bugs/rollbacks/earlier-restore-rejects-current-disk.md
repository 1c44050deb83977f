# A true answer to `confirm-disks` rejected a current disk for good

An independent test of the membership changes, by a model, found it. A node was restored and rebuilt. After a later power loss that one of
three machines did not survive, the operator named it with `--restored`, and every range stayed stalled.

**Cause.** The question had no limit in time, and the command sent its irreversible rejection without a look at what would remain.

**Fix.** The question excludes a restore after which the node has voted in all its ranges. The command refuses a rejection that leaves a
range without a usable majority among its answering members, unless it has `--accept-lost-majority`. A node cannot decide this itself: a
copy from after its rebuild can have been restored again. A wrong rejection that leaves a majority costs only a rebuild.
The refusal [does not apply](refusal-keeps-restored-node-trusted.md) to nodes that could count without a confirmation.

**Test.** `rejection_that_leaves_no_usable_majority_is_refused_without_an_effect`.

## Record

- Class: B
- State: Fixed
- Test: `rejection_that_leaves_no_usable_majority_is_refused_without_an_effect`
- Cost of the fix: A true rejection without a remaining majority needs a further option
