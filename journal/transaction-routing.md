# Detours for messages that nobody acknowledges

## Problem

A single-key request tries another member and another path at each attempt. The messages of transactions have no acknowledgement, and several must reach one particular node. So one cut link, dead relay or cut between
regions failed transactions and no single-key request.

## Options

| Option | Result |
|---|---|
| Send each batch on two paths | A duplicate part is rejected, and so contradicts the original's vote. |
| Let a follower propose the `Settle` | Safe, but each transaction would still wait for its timeout. |
| Detour only through the own region | Passes a dead relay, and fails a cut between regions (simulator; the mutant `detours-stay-in-the-own-region`). |
| Detour only through other regions | Fails a dead relay and a dead replica (simulator; `detours-leave-the-own-region`). |
| Alternate by the parity of the remaining hops | Chosen. It needs no new field. The own region is first, because that costs no wide-area hop. Single-key requests use the same function. |
| Bypass a suspected target through one of its range's members | Chosen. Without such a neighbor the message takes a detour. |
| Monitor every proposer permanently | Each origin would need a link to each proposer. Instead an idle origin asks once. |

A cut between regions needs up to five links: two detours, one to the target's region, and two in its grid. The limit is six, because an even count makes the first detour stay in the region.

## Measurements

A development build on four CPUs of a heavily loaded machine, one run each. The figures are failed multi-key commands.

| Fault | Before | After |
|---|---|---|
| The link to the leader is cut, ten nodes | 16 of 16 | 0 of 38 |
| A dead relay, 50 nodes | All, for 4 s of every 15.6 s | 0 |
| A dead replica, 50 nodes | 16 of about 420 | 0 of 542 |
| A cut between regions, 50 nodes | 89 of 147 | 0 of 288 |

## Costs and what remains

- A message to a dead node can cross up to six links. That load, and the latency of an idle origin's query, were not measured.
- A relay of 0.4.0 still drops a message to a target that it suspects.
- The choice of a proposer still differs from that of a single-key request: it ignores slow peers, and does not count failed attempts. Avoiding slow peers [raised the p99](slow-nodes-and-bookings.md).
- The pause of draining for a backup does not use this transport.
