# The second sync halved the limits for a slow disk

A regression of the [fix for a damaged last frame](../storage/damaged-last-frame.md), never released. Found by the dashboard's test `slow disk`.

## How it showed

A disk with syncs of 200 ms made its node slow and the cluster degraded, although the documented limit is 250 ms.

## Cause

The limits were compared with the duration of a batch, which now takes two syncs.

## Fix

The node measures the age of the disk's latest sync instead of the batch's, and the warning divides a batch's time by two.

A scrape of `/metrics` also waited for three batches in sequence, which now exceeded that test's scrape timeout of 1 s. It waits for one.

## Failed attempt

Doubling the limit per batch was not enough: a batch that starts a segment takes more syncs, which made the node slow about every 20 s.

## Test

The dashboard's `slow disk`, unchanged.

## Cost

A slow disk delays its node's votes by up to 500 ms before its ranges stop waiting for it. During a checkpoint, the start of a snapshot's sync also resets that age.

## Record

- Class: C
- State: Fixed
- Test: See the entry
- Cost of the fix: A slow disk delays its node's votes by up to 500 ms before its ranges stop waiting for it
