# The second sync halved the limits for a slow disk

A regression of the [fix for a damaged last frame](bug-damaged-last-frame.md), never released. Found by the dashboard's test `slow disk`.

## How it showed

A disk with syncs of 200 ms made its node slow and the cluster degraded, although the documented limit is 250 ms.

## Cause

The limits were compared with the duration of a batch, which now takes two syncs.

## Fix

The server tells the node how many syncs a batch takes, and the warning divides by that count. A stalled batch is still detected after 800 ms.

## Test

The dashboard's `slow disk`, unchanged.

## Cost

A slow disk delays its node's votes by up to 500 ms before its ranges stop waiting for it.
