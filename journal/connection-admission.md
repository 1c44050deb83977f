# Descriptors and silent connections

## Problem

Each client interface was limited to a quarter of the open-file limit, which was meant to leave a quarter for the node. Two kinds of
socket counted towards nothing: up to 8,192 connections to the peer port, and 64 refusals in progress per interface. With
`ulimit -n 128` and 150 silent connections on each port, a node logged `Too many open files`, and a restarted peer and new clients could
not connect. A silent gRPC or Redis connection also kept its slot permanently.

`cargo test -p epochkv --test runtime connections` reproduces it.

## Options

| Option | Verdict |
|---|---|
| Count limits alone | Outgoing peer connections and the dashboard's calls have no natural limit, so the sum proves nothing. |
| Hold spare descriptors, and close one before opening a file | Another thread's `accept` can take it first. |
| Refuse a socket whose descriptor number is among the highest | Chosen, beside the count limits. The kernel assigns the lowest free number, so the highest stay free whatever the sockets' origin. The dashboard's calls are not checked; they are one per node. |
| A short timeout for silent connections | A source that reconnects still holds every slot. On a node without tokens, it also breaks a Redis pool that connects before its first command. |
| Replace the oldest connection that has made no authenticated request | Chosen. The timeout then only frees resources, and can be 30 s. |
| Replace silent connections before those inside a handshake | Rejected by reasoning: in a table full of stalled handshakes, a new client is the only silent one, and the next arrival would replace it. |

A gRPC channel counts as speaking once it has sent the HTTP/2 preface. Counting its first call instead would have closed warm channels
every 30 s.

The peer listener used to drain its whole backlog before it read anything. With replacement, that would drop a real peer in the middle
of the backlog unread, so one cycle now accepts at most half of the limit.

## What failed

The check for a TLS client on the plaintext Redis port first ran before the refusal at the limit too. It waits for a byte, so a client
that only reads got no refusal. An existing test caught that.

## Left alone

Authenticated idle connections can fill `max_connections`. Closing them would turn a clear refusal into unknown outcomes for others.
A later change gave each client [a share of the limit](client-shares.md).
