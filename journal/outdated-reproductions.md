# Reproductions whose steps a fix has outdated

These scripts of the customer's list no longer reach their trigger or their result. The adapted copies ran once each on real processes at `c4f9dc9`.

| Row | Script | Why it stops | Adapted copy | Test in CI |
|---|---|---|---|---|
| FA9 | `moves-k1-quarantined-holder` | From version 4, a drain waits while the range has a bare majority, so no cutover starts. | With one node of 0.2.0 outside the range, the cutover starts and the range serves again. | [Two scripts](bugs/placement/quarantined-holder-after-move.md), which fail only on a counter without the fix |
| FA10 | `moves-k2-target-loss` | Balancing waits in the same way, so no copy arrives. | Without the assertion on that copy, all ranges serve. | `range_with_a_bare_majority_survives_the_loss_of_a_target` |
| FA16 | `tools-old-cli-backup-drops-removals` | The nodes refuse the earlier executable's backup, which is one of the script's expected results. | None needed | `backup_that_would_lack_the_removed_ids_is_refused` |
| FA37 | `versions-v2-removal-no-trace` | It waits for cluster version 3, and the upgrade ends at 4. | Waiting for 4, it gets *expired* three times. | `id_that_the_second_release_removed_is_not_cancelled_after_an_upgrade` |
| FB33 | `trust-confirmation-lost-in-catch-up` | `confirm-disks --none-restored` needs `--listing`. | With the printed listing, the range serves after one confirmation. | `confirmation_of_a_disk_outlasts_its_catch_up` |
| FB33 | `trust-fence-unknown-to-sealer` | It reports its bug, also in its control: a rebooted bare majority of the configuration log now [waits for `confirm-disks`](bugs/consensus/closed-epoch-closed-again.md). | The node that missed the declaration learns it, and the range serves 0.5 s after the confirmation. | `sealer_that_missed_a_declaration_of_lost_nodes_learns_it_from_the_others` |
