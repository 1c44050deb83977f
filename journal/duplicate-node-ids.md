# A second process with a node's ID

## Problem

A receiver kept only the latest connection of each sender. Two processes with one ID therefore replaced each other's connections
indefinitely, and each change of boot reset the node's links. No answer was wrong, because votes name a boot, but the status did not
name the cause. `cargo test -p epochkv --test runtime second_process` starts such a process.

## Options

| Option | Verdict |
|---|---|
| Put the boot into the handshake | Boots are unordered, so it tells that two processes differ and not which to keep. It also changes a released format. |
| Accept only the address in the node list | A node could no longer move, and a copied configuration has the same address. |
| Keep a connection while it delivers frames | Chosen. A process closes a connection before it opens the next, so a live one and a new one are two processes. |

Three details follow from cases that are not duplicates:

- After a power loss no close arrives. A connection yields after 1 s of silence, which is the longest delay for a restarted node.
- After the receiver's own pause, its backlog holds connections that the sender has abandoned. One is defended only once it has
  delivered frames for 100 ms.
- A close can arrive after the next handshake. A duplicate is reported only after rejections that span 2 s.

Peers could choose differently, for example after their own restart. The process with the listed address therefore always wins.

## Left alone

Two processes that advertise the same address can still be chosen differently by different peers. Both are then reported. The rejected
process logs an error and keeps running: if it exited, a supervisor would restart it, and after a wrong choice the real node would end.
