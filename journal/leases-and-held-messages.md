# Leases, held messages and the host label

## Problems

A scripted schedule gave a stale lease read that 1.3 million random seeds had missed. A member opened an epoch during a slow sync and sealed
it before that sync ended. Its opening and seal notices both waited, while its echoes left. The leader received the first notice, the link
failed, and the leader counted echoes from after the seal. The member had fixed the end of its grants at the seal.

Separately, `host` defaulted to the host name. Two virtual machines of one frozen hypervisor differ in name and kernel, and confirmed each other.

## The held seal notice

| Option | Result |
|---|---|
| Send the seal notice at once, and let the receiver ignore a later opening notice | Not built. A receiver of the previous release would count the member for ever. |
| Hold the echoes with the notice | Not built. A slow disk would look like a failed node. |
| Postpone the seal until the opening is synced | Not built. It queues every message of a switch, and can cost one more slow sync. |
| **Count the grants until the notice has joined the link** | Chosen. It changes no message, and delays only a member that sealed during that sync. |

All other pairs of a held and an overtaking message are in `docs/protocol.md`. None needed a change. A snapshot that replaces a replica forgets its
grants, which looked like a second bug. But only a replica that never voted, or one that can accept nothing, is replaced within its epoch.

## The host label

An empty label means that none is set. A leader without one takes no readings, and a node without one gives none. A node of the previous release
cannot say whether it guessed its label, and has the bug above. So leases need cluster version 3, which needs no new message: only a node that
supports it can decode the probe. Reads take a majority round trip during a rolling upgrade.

The first version let `scripts/start-node` set the label to the machine's address. A review showed that this is the same guess.

## Why the tools had missed it

The model check started with an epoch that every member had opened. The simulator lost frames at random, but almost never between two frames of one flush.

| Check, with the fix removed | Result |
|---|---|
| `.ci/suites/model-check lease-slow-opening` | A closing is chosen under a lease. With the fix, the bound's 60,275 states take 1 s. |
| `--family slow-opening --seeds 0..1500` | 2 seeds fail, the first is 85. |
| `--family frozen-host --seeds 0..500`, with an empty label taken as a label | 5 seeds fail, the first is 29. |

The first version of `opening-timestamp-2` had 18 states and checked nothing: its first write was a silent step, and the second write waits for the
first. Only the count of states showed that. The two test hosts still repeat six short methods of `Environment`; delegating them would be as long.
