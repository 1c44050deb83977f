# Running ahead of the log's sync

## Problem

The core thread synced the log itself, and every frame waited for that. In timestamp order a write waits for every proposer's promise,
so one slow disk delayed all writes of its ranges in all regions. Its node also stopped taking requests during each sync. On separate
machines, one disk at 50 operations/s failed 106,537 requests in 25 s and made every other region 50 to 125 ms slower.

## Options

| Option | Assessment |
|---|---|
| A log thread, with every frame still behind the sync | It changes no safety rule, but promises still arrive one or two syncs late. The slow member must then stop proposing, and its region's writes go through a neighbour: 90 + 282 ms for Singapore. Those are 2% of the writes at 45 nodes, so they set the p99. Not built. |
| Early proposals in a second frame per cycle | Tried before (`5ee537a`): a core more and no gain, because the thread still blocked. |
| **A log thread, with single messages behind the sync** | One frame per peer and cycle, as before. It carries this cycle's proposals and the votes of the last sync. |
| `io_uring` instead of a thread | The default seccomp profile of Docker blocks it, and `fdatasync` runs on a kernel worker thread anyway. Not built. |

## Decisions

- **One batch in its sync at a time.** The marker trusts a log that is at most one batch ahead of it, and a slow disk then gets few, large
  writes. So a link holds at most two groups of waiting messages.
- **A vote is encoded after its sync, not held.** Holding it would queue one redundant acknowledgement per cycle behind a slow sync.
- **Dependency order keeps its proposals behind the sync.** Its closing rule reasons from the origin's report. Nothing in it waits for a
  particular member, so a slow disk there delays only its own region's writes.
- **Cluster version 1 keeps whole frames behind the sync.** A receiver of that version counts a proposal as a vote. Changing the mode message by message
  would let an early proposal overtake a held one of the same lane, and under load no moment has none held. So the mode changes once, when a sync ends.
- **A sync of over 1 s stops the node,** as every sync did before. Otherwise a stalled disk would look alive while its peers retain every command for it.

## What went wrong

- The first design had the voter itself hold back its opening notice until the closing was synced. A later batch's vote could then leave
  before the notice, be ignored, and be missing behind an echo. The notice and what follows it now wait on the link.
- That was still wrong in timestamp order. The notice and the proposals behind it were released together, but a large group spans several frames. A peer
  polled between them, applied a promise that had overtaken both, and stopped at the assertion that guards promises. A bulk load on separate machines found it. The simulator
  had never filled a 512 KiB body. A proposer now stamps nothing before its opening is synced, and the body size follows `max_link_buffer_bytes`, which the simulator lowers.
- A node's own command to the configuration log left at once, and could report an epoch whose closing it had not synced. A reviewer found that by reading.
- A new process's frames must wait for its first batch. An epoch could otherwise name a boot that a restart does not know, which is the evidence for a rollback.
- The model check first reported a dropped command in dependency order with a slow origin. It had counted an execution whose answer still waited for the sync.
  Its observation of a slow member is now what a client can have seen.
- One scripted regression declared a node lost at a fixed millisecond, which fell inside a seal only by the luck of the random draws. It now tries twenty times,
  requires every run to pass, and still fails without its fix.

## Checks

Seven new bounds of the model check have members that sync at any moment or never. The mutants `own-vote-counts-before-sync`,
`early-proposal-counts-as-vote`, `promise-overtakes-proposal`, `echo-overtakes-seal` and `messages-leave-before-their-sync` were caught by seeds 1, 149, 1, 3,900 and 35.
