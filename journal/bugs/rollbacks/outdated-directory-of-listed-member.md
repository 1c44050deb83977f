# A copyset kept an outdated directory

Row FB30. Found by the simulator's fresh seeds.

## How it showed

`frozen-host` seed 110926233 at `2370959`: three members kept an outdated directory for 60 s.

## Cause

A copyset does not poll the directory if one of its nodes is listed as a member of the configuration log. That node had restarted during its move and deleted
its copy, and the log had moved on.

## Fix

A listed member without a replica polls.

## Test

`listed_member_without_a_replica_of_the_configuration_log_polls_the_directory`. Without the fix it fails only because the poll is not counted: every schedule
that we tried also moved the key range, which spread the directory.

## Cost

One fetch per 5 s from such a node.

## Record

- Class: B
- State: Fixed
- Test: `listed_member_without_a_replica_of_the_configuration_log_polls_the_directory`
- Cost of the fix: One fetch per 5 s from such a node
- ID in the customer's list: FB30
