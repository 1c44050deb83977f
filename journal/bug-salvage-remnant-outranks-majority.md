# In a salvage, one damaged directory overrode an intact majority

Found by an independent test of `salvage`, by a model.

**Symptom.** Five nodes were killed when only one had opened the next epoch, and that node's snapshot was damaged. `salvage` took the range from it, with status 1 and without its request records. The other four alone gave status 0.

**Cause.** Sources were ranked by epoch number first, although the majority proved that the next epoch had committed nothing.

**Fix.** A complete epoch outranks every incomplete state of its successors. So that this hides no older copy, the commits in every replica's snapshot now count as evidence against the majority.

**Limit.** A `.salvaged` file does not say which commands were committed. If it has commands of the successor that the log no longer shows, it is still selected, with status 1, since the majority may include an older copy.

**Test.** `intact_majority_outranks_a_remnant_of_an_epoch_without_commits` fails without the fix.

**Cost.** None.
