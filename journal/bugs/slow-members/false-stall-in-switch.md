# `cluster status` called a switching cluster stalled

Rows FC1 and FD1. Found by two independent tests, of the operator's commands and of a checked record, by models.

## How it showed

While ranges moved or switched, 17 to 79% of the runs of `cluster status` reported `stalled` or `degraded` and named healthy nodes, and `can-stop` said no. No
request failed. The dashboard's test `full disk` failed now and then, for this reason and for one of its own.

## Cause

The nodes' answers are not from one instant. The survey counted only replicas that voted in the latest epoch that anyone reported, so it left out every member
that had answered before or during a switch. The retry needed one survey in which no range switched.

The test also sent its `put` as soon as node 3 reported its full disk, which can be before the gossip has reached the other nodes.

## Fix

A member counts as a voter if its node is ready and the latest epoch names its running boot. A node is not ready once it lacks a majority, or a switch has been
blocked for 3 s, so a real stall is still reported. The test waits until every node refuses a write, and then makes its old assertions.

## Rejected

Surveying again while the result is `stalled` leaves the false `degraded`, and fails when some range always switches.

## Test

`member_in_a_switch_counts_as_a_voter_only_if_it_is_ready_and_named`.

## Cost

A switch that is blocked although its members answer is reported after 3 s instead of at once.

## Record

- Class: C
- State: Fixed
- Test: `member_in_a_switch_counts_as_a_voter_only_if_it_is_ready_and_named`
- Cost of the fix: A switch that is blocked although its members answer is reported after 3 s instead of at once
- ID in the customer's list: FC1, FD1
