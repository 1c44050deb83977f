# The dashboard kept old credentials

Row FC5. Found by two independent tests, of the operator's commands and of other stores' bug reports, by models.

## How it showed

After a rotation of the authority, or while an earlier viewer's token was being revoked, the dashboard showed running nodes as down and the cluster as stalled.

## Cause

The client with which a node polls the others read the authority once, and kept the first viewer's token while that was valid on this node. A refused token counted as
a node that does not answer.

## Fix

Each reload replaces the client. A node that refuses the token counts as not polled, and the next refresh takes its own viewer's token.

## Test

`dashboard_reaches_its_peers_after_a_rotation_of_the_authority` and `node_that_refuses_the_token_of_a_viewer_is_not_shown_as_down`.

## Cost

The dashboard's connections are opened again after a reload.

## Record

- Class: C
- State: Fixed
- Test: `dashboard_reaches_its_peers_after_a_rotation_of_the_authority`
- Cost of the fix: The dashboard's connections are opened again after a reload
- ID in the customer's list: FC5
