# One `SCAN MATCH` blocked a node for seconds

Row FB25. Found by an independent stress test, by a model.

## How it showed

A pattern with 250 wildcards on 300 keys of 4 KiB delayed other clients and `/healthz` by 3 s per scan.

## Cause

Matching takes up to one step per wildcard and key byte, and a whole page was matched on the thread that serves all connections.

## Fix

A page ends after 2,000,000 such steps, and its cursor continues at the next key.

## Test

`scan_with_an_expensive_pattern_ends_its_page_early_and_misses_no_key`.

## Cost

A scan with a long pattern and long keys takes more calls.

## Record

- Class: B
- State: Fixed
- Test: `scan_with_an_expensive_pattern_ends_its_page_early_and_misses_no_key`
- Cost of the fix: A scan with a long pattern and long keys takes more calls
- ID in the customer's list: FB25
