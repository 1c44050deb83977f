# Sessions of watches retransmit

The manual promises every version while the watcher keeps up and no replica fails or moves. The first design ended a session at any gap, suspicion or silence, and subscribed again.
That is safe for last states, but each new subscription skips versions, and [ordinary stalls caused one](bugs/watches/session-ends-without-replica-failure.md).

| Option | Verdict |
|---|---|
| Hand messages to the link although the peer is suspected | Not built. It covers a pause, but no reset of a link and no failed relay. |
| Retransmit after a timeout | Not built. Behind a snapshot, messages are late and not lost, so each timeout would add a copy to the congested channel. |
| Send the changes on the control channel | Not built. They would delay votes. |
| Keep a log of changes at every replica, so that any subscription can resume exactly | Not built. It would also cover failures and moves, but costs memory and time for ranges that nobody watches. |
| Receipts on the control channel, and a retransmission only for a reported gap | Chosen. |

A receipt has the count of accepted messages and the highest sequence number seen. The sender retransmits all unacknowledged messages if the receipt shows a gap before a message that it sent after its last
retransmission. That limits it to one per round trip of the channel, without a timer. Keepalives are numbered, so they reveal the loss of the last message within 0.5 s.

The first message of a session is never retransmitted: a source that has timed out would open the session again, and the gateway would take the new items for duplicates.

A replica that a switch leaves out still counts as failed, however short its stall was. It continues from a copy, which has no intermediate versions, so it [ends the call](bugs/watches/one-way-cut-skips-versions.md).

## The end of a session ends the call

Retransmission covers only faults that are shorter than a session's timeouts. After a longer one the gateway subscribed again, which [skipped versions](bugs/watches/gateway-fault-skips-versions.md).

| Option | Verdict |
|---|---|
| Longer timeouts | Not built. A longer fault has the same effect, and events would resume later after a real failure. |
| Subscribe again only if the source has really failed | Not built. The gateway cannot tell that from a cut link without asking other nodes, which needs a new message. |
| End the call as unavailable | Chosen. The client knows of each resume. The death of a source now costs its watchers one resume too. |

## The simulator's check

It accepted a skipped version after any new subscription on the watcher's node, so it could not see these bugs. It now also requires an overflow, or a cause that it observes itself:
a stopped member or a change of voters of the key's range, or injected faults that last a second, on any node. These count only if a replica has ended a subscription, never for the end of a session.
From cluster version 6 on, the only such cause is that a member has left the key's range.
Overflows are counted per node, and not per watch. A skip after a deletion needs such a cause too, or a purge. Drawn runs have faults nearly all the time, so the scripted schedules count every event.
