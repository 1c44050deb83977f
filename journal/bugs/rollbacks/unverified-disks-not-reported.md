# Nodes did not report `unverified-disks`

Row FC2. Found by a trial of the manual, by a model.

## How it showed

When a reboot stalled a range, the logs, the metrics, `/readyz` and the alerts said only `no-majority`. That section of the manual ends in `declare-lost`, which
cannot be undone.

## Cause

Only the comparison of all nodes' reports, in `cluster status` and the dashboard, looked at the trust levels.

## Fix

A node reports `unverified-disks` for itself while it has a stalled replica with an unverified disk, and a majority of that range's members answers. There is an
alert for it, and the section on `no-majority` refers to it first.

## Test

`each_rebooted_node_of_a_stalled_range_reports_its_unverified_disk`.

## Cost

None.

## Record

- Class: C
- State: Fixed
- Test: `each_rebooted_node_of_a_stalled_range_reports_its_unverified_disk`
- Cost of the fix: None
- ID in the customer's list: FC2
