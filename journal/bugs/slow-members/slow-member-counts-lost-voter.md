# A slow member postponed its copy because it counted a lost voter

Found by the simulator's fresh seeds.

## How it showed

A range had no majority for 10 s, although two of its three members ran.

## Cause

A slow node postpones a copy while the other voters are a majority. It counted a voter that it had never monitored, and so never suspected.

## Fix

It counts only usable voters with which it shares a replica.

## Test

`slow_member_catches_up_at_once_when_a_voter_is_lost`, a simulator script. Its last read gets no result without the fix.

## Cost

A slow node sometimes copies earlier than it must.

## Record

- Class: B
- State: Fixed
- Test: `slow_member_catches_up_at_once_when_a_voter_is_lost`
- Cost of the fix: A slow node sometimes copies earlier than it must
