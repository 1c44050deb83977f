# Protocol

How a range orders commands, how it changes protocol, and why that is safe. Numbers are for five replicas.

## Terms

| Term | Meaning |
|---|---|
| Range | An interval of keys with 1, 3 or 5 replicas. |
| Epoch | One configuration of a range: number, interval, members and protocol. |
| Named member | A member listed with the boot ID of one process start. Only that process proposes and votes. An *unnamed* member counts for the quorum size only. |
| Origin | The replica that takes a command, and answers after executing it. |
| Lane | The gap-free sequence of one proposer's commands. An *instance* is (lane, index). |
| Collected prefix | What every named member has reported as executed. Only that is forgotten. |
| Closing | The agreed end of an epoch: its commands, their order and its successors. |

Two rules hold everywhere. Between two nodes, messages arrive in order and without gaps; after a gap the sender no longer
counts in any current epoch. Nothing that depends on a log record leaves a node before that record is synced.

## Ordering

A proposer sends each command to all named members, and each member sends its cumulative votes to all the others.

| Protocol | Proposers | A command executes when | Write latency |
|---|---|---|---|
| `multi-paxos` | The leader | A majority holds it and all earlier slots. | To the leader, then to the origin through the acceptors. |
| `leaderless` | All named members | It and its transitive dependencies are committed. | One majority round trip; at least two after a conflict. |
| `leaderless-timestamp` | A named set | A majority holds it, every proposer's promise has passed its timestamp, and the key's earlier commands have executed. | The slowest proposer's delay, at any contention. |

**Multi-Paxos.** An epoch is one ballot, and an election is a switch. Its pre-vote is the gossip of suspicions: a member
seals only if a majority, all of which reach each other, would answer.

**Dependency order** is the commit protocol of EPaxos* (Ryabinin, Gotsman and Sutra, OPODIS 2025). Dependencies are one index
per lane, and cover every command on the same key up to it. Three votes equal to the initial dependencies commit. Otherwise the
origin has a majority accept the union of three votes. Only the origin commits. Strongly connected components execute in
dependency order, and by (index, lane) inside one. Any two committed commands on a key share a voter, so one covers the other,
and all replicas compute the same order.

A slow path can depend on later commands, so the component of a contended key could grow without end. An origin therefore holds its
further writes to a key while the first unexecuted command of every lane on it is committed and waits for later ones. The key then
continues in rounds, with one batch per origin, for as long as several origins write it. A write waits for the open round and for its own.

**Timestamp order.** Every frame promises that its sender will stamp nothing at or below a timestamp. Once all proposers'
promises have passed a command, its predecessors have all arrived. The clock is the monotonic clock plus an offset that follows
the peers, and affects latency only. A member that is no proposer submits through the nearest one.

A lane's timestamps never decrease, but may repeat: equal ones execute by lane, and then by index. `Replica::propose_at` proposes at a
timestamp that its caller chooses, and refuses one that the promise has reached or that is below the lane's last.

## Syncs

A node keeps running while its log is synced, so a slow disk delays its votes and nothing else. One batch of records is in its sync, which is [two syncs of files](storage.md#write-ahead-log) in sequence, and
the next one is open. A message joins its link's sequence only when the records that it rests on are durable, so others can overtake it.

| Output | Leaves | Why that is safe |
|---|---|---|
| A proposal in Multi-Paxos or timestamp order, a submission, a forwarded request | At once | It is no vote. If the proposer loses the record, its next boot never proposes in this epoch. |
| A promise | At once, behind the proposals that it covers | It binds only the running boot. |
| The seal notice | At once | A restart ends the voting too. No echo follows the member's report or acceptance without it, so no read is confirmed after those. |
| A vote | After its sync, in the step in which the replica counts it | Every counted vote is on a disk, and no later echo overtakes it. |
| A proposal or decision in dependency order, a node's own command to the configuration log, a report, an acceptance, progress, the log position | After its sync | Others act on it as on a durable fact. |
| An answer in Multi-Paxos or timestamp order | At once | A majority holds the command durably, and every closing carries it. |
| An answer in dependency order | After its sync | The [closing rule](#closing-rule) drops a command that its origin reports as uncommitted. |

A new epoch's opening notice waits for the sync of the closing before it, and the epoch's other messages wait behind it.
Messages that are released together can leave in several frames, and the link can fail after any of them. These are the pairs that change order:

| Held | Overtaken by | Why that is safe |
|---|---|---|
| The opening notice | An echo, as a confirmation of a read | It counts once the notice arrives. Its sender had no durable vote, report or acceptance in the epoch when it left. |
| The opening notice | An echo, as a grant | At its seal a member waits for every grant on the link, whichever epoch it was in. |
| The opening notice | A promise | A proposer stamps no command until its opening is synced. |
| The opening notice | A write for the planned leader | The leader takes it from any boot that the epoch names. It is no vote. |
| The seal notice, behind the opening notice | An echo, as a grant | The leader may receive the first notice and never the second. So the member counts its grants until the seal notice has joined the link, and accepts no closing before they end. |
| The seal notice, behind the opening notice or in a cutover | An echo as a confirmation of a read, or a promise | The member's report and acceptance wait for the same sync or a later one, behind the notice. It stamps nothing more. |
| The seal notice in a cutover | An echo, as a grant | The member has the leader's `LaneEnd`, after which the leader takes no read. |
| A proposal or decision in dependency order, a proposal to the configuration log | An echo | Nobody has counted the held message. A read waits for every command that the echoing members have voted on, decided or not. The configuration log uses no promises. |
| A disagreement in dependency order | The vote on an earlier command | The vote that covers the same command waits for the same sync, and joins the link behind it. |
| Progress | A proposal or a vote | It only lets the receiver forget commands, and a later proposal has at least its horizon. |
| A cutover's plan or `LaneEnd` | A vote, a promise, or a proposal before the lane ends | The closing depends only on the lanes, and nothing of a lane follows its end. |
| Any voting message | The seal notice | The receiver ignores the message, as after a failure of the sender. A closing recovers the commands. |
| A report, an acceptance or another message of a switch | Anything | Paxos allows any delay. |
| A reply to a forwarded request | A refusal or redirect of a later attempt | The origin counts its open attempts, and reports an unknown outcome while one remains. |
| A node's own command to the configuration log | A client's forwarded request | They are concurrent requests. |
| A part of a catch-up, which has its own channel | Any other message | The follower does not vote, and takes only items of its current stream and epoch. |
| Gossip, the node list, or a notice of a held epoch | Anything | They start work, and confirm no read or write. |

In Multi-Paxos, a leader's own write commits with the vote of the member that completes its nearest majority. The proposals to other
members, votes between followers that are at least 10 ms apart, and records of execution wait up to 40 ms for a frame or sync that is
needed anyway. This slack never changes the order on a link. It is also the most that a write loses when the member that completes the
majority fails.

Every frame waits for the sync of the first batch of a process, which makes its boot ID durable.
A node whose sync has lasted 800 ms is [slow](#slow-distant-and-full-members). At 1 s, or with 16 MiB of records behind the sync, it stops until
the sync ends. Its peers then treat it as failed,
because they can collect no command that it has not reported as executed. Its own clients get a refusal or an unknown outcome after
`request_timeout_ms`.

## Votes per stream

A node holds about a hundred ranges with the same members, and most cycles bring each of them one command. So in a timestamp epoch whose
named members all propose, members vote for all those ranges at once. A *stream* numbers one boot's proposals to one set of nodes with
consecutive *offsets*. A vote names a stream and a run of offsets, and leaves as soon as the sync of their records ends. Each receiver counts
the voters of each offset. It gives them to the range when they are a majority and every promise has passed the command's timestamp, and
the range is not polled before that. Other epochs acknowledge per range.

| Rule | Why |
|---|---|
| A vote names exactly the offsets that its sender has appended as a voter and synced. | It then says what an acknowledgement of each would say. A cumulative vote would include proposals that a sealed or unopened replica has not voted on. |
| A proposal that arrives before its epoch opens is voted on when it is appended. | All votes on one command then arrive through its stream, so they are counted together. |
| A stream's ID has the proposer's boot and a number that the boot uses once. | An offset means the same command to every voter. |
| After a gap in the offsets, the receiver forgets the earlier ones. | The gap has disconnected the proposer, so a switch recovers those commands. |
| A vote counts without its sender's opening notice, after its seal notice, and across a reset of its link. | The record preceded the sender's report, so every closing carries a command with a majority. |
| The range checks its own quorum size, connected members and promises. | The stream only schedules the poll. A lost or forgotten vote delays a command until a switch. |
| Only proposers read in such an epoch. | Their reads wait for the promises to pass their clocks and need no votes, so a vote may follow an echo or precede its proposal. |

## Reads

A read is not logged and has no message of its own. Every frame echoes the latest time that its sender has received, and a
member announces its seal on the same link.

1. The read waits until a majority has echoed a time after its arrival, with no seal before the echo. No closing was chosen
   when the read arrived, so no later epoch had executed anything.
2. An executed write is on a majority, so the votes that preceded those echoes cover it. The read waits until the commands on
   its key among them have executed locally. A proposer in timestamp order waits only for those up to its own clock, because no
   write executes before its promise has passed it.

**Leases.** Only a leader with `reads = "lease"` relies on them. An echo also grants 600 ms in which its sender accepts no closing of a Multi-Paxos epoch that the receiver leads, unless the
leader has sealed. The majority that chooses a closing includes such a member. A process accepts none for 900 ms after it starts.
The leader relies on a grant for
480 ms, and skips step 1. It checks those 480 ms on its own clock and on that of the nearest peer or neighbor with another kernel boot ID and another
`host` label, both of which come with each reading. Both nodes need a label from their operator, because a virtual machine cannot tell which
others freeze with it. It does so with one reading from before the request and one from after the read's arrival, so a frozen machine cannot answer from an
expired lease. A lease read therefore takes a round trip to that node, and is local only if the leader's region has a second host.
Without that reading the leader uses step 1. A node stops taking readings 10 s after its last read as a leader, so the reads of
the first few hundred milliseconds after a longer idle period use step 1 too. Leases assume that those two clocks do not both stop,
and that no monotonic clock runs more than 25% faster than another, which covers any slewing by NTP.
The default, `reads = "quorum"`, assumes neither.

## The switch

A protocol change, an election, a recovery, a split, a move and a verification are all one operation.

1. **Request.** A planned switch is approved by the configuration log while the epoch serves. A recovery or an escape skips this.
   A recovery also carries out a pin that is already approved.
2. **Seal.** A member sends `Seal(ballot)`. Each receiver stops voting and reports what it holds: Paxos phase 1. A planned switch
   of a healthy epoch replaces this step by a [cutover](#cutover).
3. **Close.** The sealer adopts the closing accepted at the highest ballot, or computes one, and the members choose it by Paxos
   phase 2. A member accepts only when it holds every command in it and the state before it. Any member takes over a stalled switch.
4. **Open.** Each replica executes the rest of the closing and starts the successor. Origins submit their unanswered requests
   again; request IDs make that safe.
5. **Record.** Once a majority of the successor holds it, the coordinator records it in the configuration log. Only then do
   removed members delete their data. They keep the epoch's number, so that they never report an empty log for an epoch that they voted in.

### Cutover

When every named member is voting, the coordinator's planned switches need no phase 1. It announces the successors and a timestamp that lies
one delay to the farthest proposer, plus 60 ms, ahead. The epoch serves until then.

```mermaid
sequenceDiagram
    participant C as Coordinator
    participant M as Each other member
    C->>M: Plan(timestamp, successors)
    Note over C,M: The epoch serves until the timestamp. New requests then wait.
    par Each proposer, to every member
        C->>M: LaneEnd(collected prefix)
        M->>C: LaneEnd(collected prefix)
    end
    Note over C,M: A member that has all ends computes the closing, seals, and accepts it at round 0.
    par Each member, to every member
        C->>M: Sealed, Accepted(round 0)
        M->>C: Sealed, Accepted(round 0)
    end
    Note over C,M: After a majority's acceptances, each executes the closing and opens the successor.
    break A proposer fails
        C->>M: Seal(round 1), Paxos phase 1
        M->>C: Report(lanes, accepted closing)
        C->>M: Close(round 1, closing), Paxos phase 2
    end
```

Requests wait for two one-way delays, at most 262 ms in the five-region topology. In Multi-Paxos only the leader has a lane, and ends it at once.

| Rule | Why |
|---|---|
| After its `LaneEnd` a proposer proposes and collects nothing, and chooses no dependencies. It still votes and executes. | A voter that has all ends holds the same commands and decisions as any other, so round 0 has one value. No ballot is lower, so it needs no promises, and any later ballot adopts it as usual. |
| The closing carries every command. In dependency order, an undecided one depends on all others. | Neither it nor any command that depends on it has executed. Nothing is fetched, and no proposed write is submitted again. |
| The seal notice follows the `LaneEnd` and waits for the sync, directly before the acceptance. | An earlier notice would make the peers ignore the `LaneEnd`. No echo follows the acceptance without it. |
| If round 0 is chosen, the state after the closing answers the reads that preceded the member's own `LaneEnd`. | Nobody could accept round 0 before that, so no successor had executed anything. Under another ballot those reads start again. |
| A read that starts again keeps its time of arrival. | A member's echo since then counts as soon as its opening notice arrives. |
| Waiting writes go to the planned leader at once, with the origin's boot ID. | It proposes them when it opens, if the chosen successor has it as a proposer and names that boot. The origin still submits them again. |

If a named member or the target of a move fails meanwhile, an ordinary ballot takes over at once. After a lost message it does so after 1.2 s.

### Closing rule

In Multi-Paxos and timestamp order the closing carries every reported command. An executed command is on a majority, so it is
reported, and its position never changes.

In dependency order, for each reported instance above the highest collected prefix:

| Step | Condition | Result | Why |
|---|---|---|---|
| 1 | Committed or accepted in a report | Carry, with those dependencies | A slow-path commit is accepted by a majority, and the origin decides once. |
| 2 | Its origin reported, and is [trusted](#restarts) | Drop | Only the origin commits, and it has stopped. |
| 3 | Fewer than three possible votes | Drop | It cannot have committed on the fast path. Possible votes are the origin's, each reported agreement, and each absent or unverified named member that has not disagreed, and has neither proposed a command unordered with it nor agreed to an undecided one. |
| 4 | Unordered with a command of step 1 | Drop | Had a majority agreed to it, one of them would have ordered the two. |
| 5 | Otherwise | Carry, with its initial dependencies | It may have committed, and only with those. |

So every committed command is carried with its committed dependencies. With a trusted majority, two commands of step 5 are ordered: their sets of
possible voters intersect, a reporter cannot have agreed to two unordered commands, and a common absent or unverified member is the origin of
one of them, which step 3 excludes. The code asserts this. A dependency on a dropped instance is ignored.

A replica sorts the carried commands together with those that it has executed. A follower's stream can end inside a strongly connected
component, and the rest alone could fall into several components.

## Failure detection

Safety never depends on it. One link cannot tell a failure from a retransmission, so a node suspects a peer early only with a second witness.
The times follow from `failure_timeout_ms`; these are for its default.

| Evidence | Silence | Detects |
|---|---|---|
| The peer's *monitor*, another node of its region, misses its heartbeats, and no later frame of the peer has arrived here | 150 ms | A killed, paused or isolated node |
| The link is silent, and nodes of two other regions report the same | 400 ms | A failed region, or a node that is alone in its region |
| No round trip on the link, and no progress of a burst of large frames | 800 ms | A broken link, and any failure in an idle cluster |

A node sends heartbeats to its monitor, every 25 to 50 ms, and reports on its peers only within 500 ms of a request or a command. The first two
timeouts are at least twice the peer's longest recent gap, which is remembered for 30 to 60 s if it caused a false suspicion. They also grow with
the cluster's processing delay. The third grows up to threefold on a link with retransmissions, and when most peers have long gaps. A node does not count
the time for which it did not run itself. A forwarded request leaves a node of its own region that sends no echo for 150 ms.

After an early suspicion of a proposer, every survivor seals at once. It sends the failed member's last commands to the others, and its report to the
member that reaches a majority soonest, which starts the ballot. If the suspected member is heard again before the closing is computed, it stays named,
so a false suspicion costs one switch. After a majority's return, the members wait 1.2 s for the others before they leave any unnamed.

### Slow, distant and full members

A recovery leaves these members unnamed, as long as the others are a majority. Their nodes forward their clients' requests.

| Member | Condition | Return |
|---|---|---|
| Slow | Its node gets no CPU time for 150 ms or longer, or its syncs exceed 250 ms, for well over 15% of the time; or one sync lasts 800 ms. At most a quarter of its peers do the same. | 10 s after the last such stall. The backoff doubles with each relapse within 30 s, up to 40 s. |
| Distant | Its round trip to a majority exceeds 1 s, and that of a majority is below 500 ms. Only the round trips to the members that stay named count. | After 10 s below 750 ms, or with an earlier switch. The backoff doubles with each relapse within 60 s, up to 40 s. |
| Full, since cluster version 5 | Its node has been full for 1.5 s. The configuration log keeps it. | When it has room and has caught up, with the backoff of a distant member. |

The durations that make a node slow grow in proportion to a `failure_timeout_ms` above its default. It is also slow once log batches of over
600 ms have followed each other for that timeout.
A member has 2 s to open an epoch, and up to 8 s if it or the waiting member has slow syncs, or that timeout is raised.
A takeover of a switch waits 7 s longer while the reachable members that report no stalls or slow syncs are no majority.
A slow node judges itself and tells its peers, logs a warning, and counts `node_slow`. It catches up only after its backoff, or when a majority or a [move](placement.md#moves) needs it.
If it stays slow, its replicas [move](placement.md#capacity).

If a majority needs a slow or a full member, the epoch names the slow one. A full member that is left out stops following, so it stores no further growth.
The coordinator tells it the range's size once a second, and it follows again while that is not above its own copy's size, or a sixteenth below on a full disk.
It also catches up when the members with room are no majority any more, unless it is beyond its memory bound and the others still serve.
A node with a full disk that has just rebuilt its replicas votes for up to 20 s, so that it can remove its [set-aside files](storage.md#damage).

## Restarts

A restarted process has a new boot ID, so it never resumes an epoch and cannot vote twice. It does help to close its earlier
epochs, with a trust level (`label` in the JSON status) that is persisted and never improves until an epoch names the new boot, or an operator confirms the disk.

| Trust level | Evidence |
|---|---|
| trusted | The marker, a file outside the data directory that is tied to the kernel's boot ID, shows that the log is the one that the last process wrote. With a stop record, it counts under any kernel. |
| unverified | The log has no current marker, as after a reboot, or there is a sign that the node has run on another directory. The replica proves what it holds, never what it lacks. |
| unusable | The directory is empty, or the log or the range's snapshot is [damaged](storage.md#damage). Or the log's marker, its position file, a closing, or a peer that saw one of the log's boots knows a later position. Or the replica's epoch names a boot that the log does not know. |

Each log has its own marker, and a boot that finds an empty or rolled-back directory starts a new log. That boot votes only in epochs
that name it, and in their successors. So the earlier directory is still trusted when it returns, except in those epochs. The
same rule exposes a machine that was reverted together with its marker.

A node remembers the last log position of a peer's earlier boot, and starts every link to that peer with it until the peer has durably acted
on it. The peer compares it with the position at which that boot's log ended, which it keeps for 64 boots. A start of a release before 0.3.0 recorded no such position.
A boot that the log does not know is compared with the oldest kept position, and a later report makes the directory unverified. Boot IDs are unordered, so
that includes a boot from before the directory was emptied, if its report arrives after the rebuilt node has restarted.

Both phases of a switch need **three trusted answers, or a usable answer of every member**. Any number of unverified disks may be rolled back. A trusted
majority includes a member that remembers each decision of an earlier majority, and all members include it if any disk still does. A member that is down, unusable or
declared lost may be the only one that had it, so the range waits for an operator to state which disks were restored.
That makes the members trusted or unusable. A sealer that awaits no further answer counts `closing_awaits_confirmation`. A member answers as unusable only once it holds the epoch, and only
if its disk was lost after an epoch last named it. A range with one replica also waits for the operator after a [dropped frame](storage.md#recovery).

Without a trusted majority, step 5 of the closing rule can carry two unordered commands. The sealer then drops one to which only its origin has agreed,
because a commit would mean that all three voters were rolled back. If each has two votes, and the fifth member has voted on neither, no rule can tell which
was acknowledged: either origin may have committed with that member's vote, and both may have lost the record. The range then waits for the operator too, and counts
`closing_undecidable`. That cannot happen with three replicas.

A node that knows of a later epoch, from the directory or from a holder, proposes, accepts and answers only a closing that leads to it, or a split
on which another part may still depend. A sealer without a trusted majority also reads the range's recorded epoch from the configuration log first, and
proposes nothing if that is later. It waits for that answer. A move can take effect before it is recorded, so from cluster version 5 the answer names the targets of
the range's planned and abandoned moves, and the sealer asks each of them for a later epoch too. The members of the configuration log name that log's own targets.
A member that fetches commands which its supplier has collected learns that it was rolled back.

Release 0.3.0 also took four usable answers for a quorum, or three beside unusable or lost members. During an upgrade, its nodes count no upgraded unverified
member among those four. The rule above holds in full once every member is upgraded.

## Catch-up

A member that is behind, or a new one, follows a donor. It gets a snapshot, or only the keys that changed since it fell behind,
and then the donor's log records without the votes. When it has caught up, a switch names it. Each full image comes from the nearest named member with a short queue, so a rebuild uses all links, unless a member is in the same region. If no donor holds the latest epoch that it
has heard of, it copies an earlier one and helps to close that again.
A member that has only missed a closing needs no copy: its peers keep the closed log for 5 s, or for as long as the successor has no majority.
A [quarantined](storage.md#damage) replica takes only a full image, and is no donor. It answers as unusable in the earlier epochs of its range too.
A follower takes no image of its own epoch that lacks a command which it has executed, because even an unusable replica may be the last copy of that command. Ranges with waiting requests
[catch up and switch first](architecture.md#many-ranges).

## Request IDs

A write's result is stored with the change. Replicas execute different keys in different orders, so expiry cannot use a local
clock. Each command carries two times instead, and its ID has expired if either says so.

| Time | Source | Use |
|---|---|---|
| The origin's time | A majority of the wall clocks of the node and its peers, without a forward jump that has not settled | It expires an ID that arrives after its lifetime, also in an idle range. It deletes nothing, so an error in it ends with the correction. |
| The proposer's *horizon* | It advances through the log, by no more than the time that has passed. | It ages request records and tombstones, and stamps records for deltas. |

A range has up to 16 *expired intervals* of Unix time, usually one. Their ends move with the horizon, and stay behind the clocks. A
replica deletes a record once its expiry is in an interval for every command that the replica has yet to execute, and an ID in an
interval never executes. When the clocks have settled far from every end, after a jump or a downtime, a switch adds an interval at
the new time and stops the ends that lie in the future. The skipped time stays outside until an older end moves through it.

The answers *expired* and *cancelled* are final. Each is a stored result or a lasting state of the range, which a log entry or a linearizable read has found;
no node gives it from its clock alone. A slower attempt therefore gets the same answer, whatever times it carries. The following rules only make an
execution after the lifetime rare.

A node proposes no ID that has expired by half of the clocks that it hears, if those are at most 15 s ahead of the majority's time.
A command can expire in a link during a partition or a pause. A node that would then order it treats the message as lost, and the switch that follows
drops the command. After a replica has suspected a majority, its reads wait until every proposer's link is current, or until that switch.
After its own pause of at least 2.5 s they do so for at most 2.5 s, unless it has just had another one. A partial partition in which it still reaches a majority causes no wait.

A pause with a stopped monotonic clock looks like a forward jump. A node tells the two apart by the monotonic times in its peers' heartbeats.
From the first heartbeat after such a pause, it leaves an ID that has expired meanwhile to another replica. It does not check that pause's backlog.

A node generates an ID with the time of a majority of the clocks, or with the end of an expired interval that the ID would reach. It
knows the intervals of its own replicas, and its peers tell it of those that lie in the future. Clients read that time with the directory.
Until some time has had a majority since a node's start, the node takes the later of the two times in question, if that is less than an hour ahead.
Until then, and after a step of its own clock without recent readings, it refuses an ID as being in the future only if that holds by a majority of the clocks too.
Otherwise it leaves the write to another replica.

For a permanent ID the origin's time expires nothing. It becomes the record's stamp, from which a removal counts the ID's age, so
the origin takes the time that a majority of the clocks has not passed, and ignores a backward jump until it has settled. A node
that has not yet heard a majority of the clocks forwards such a write. Clocks that were behind show only at their correction, so each node
stores the forward jumps of its time, and a removal lowers its cutoff for permanent IDs by the jumps since that cutoff. A restart counts as a
jump if the previous process gave stamps under clocks that never settled.

A removal has two steps, and each takes effect at a closing. The first raises the range's *stamp floor* to the cutoff, so that every
later record has at least that stamp. The second is sent only once the floor is in effect, and removes the records before the
cutoff. So a duplicate of either step removes nothing more, whatever the clocks say. The range then keeps a fingerprint of each permanent ID, and answers that ID as *expired*. For the other IDs, and
after an earlier release's removal without fingerprints, it keeps the removal's key interval, and answers *expired* wherever a missing record may have been a removed one.
A write with an unknown permanent ID in such an interval is not proposed. A retry whose record the next closing may remove waits for that closing, instead of travelling to the next leader.

A node's own attempts at one write with a permanent ID could execute on both sides of a removal. So each carries the write's *first use*, a time
that its record's stamp reaches. If a replica has no record, and the first use is below its stamp floor on a key whose IDs were removed without fingerprints, it rejects the
attempt. The origin then starts again with the floor as the first use, or answers *unknown* if another attempt may have executed.

## Operators' commands

Clients and nodes retry every command, so each can arrive twice or late, and the operator's clock can be wrong.

| Command | Why that is harmless |
|---|---|
| Split, pin, unpin, add, drain, remove | Each attempt has a *ticket*: the command's random ID, and the configuration log's length that the client has just read. The log ignores an ID that it has executed, and rejects a ticket from before another operator's command, which the client then renews. A caller without a ticket has only idempotence. |
| A pin's expiry | The command line and the coordinator both use the time of a majority of the clocks. |
| Verify | It changes no data and no setting. |
| Declare lost | It is final, and node IDs are never reused. An empty node forgets it when it is initialized. A sealer that has missed it learns it from the other members. |
| Confirm disks | It names the boot that the operator was shown, and cannot make an unusable replica trusted. |
| Initialize | It names each node's boot, does nothing on a node that has held a replica, and is refused if its time is ahead of the node's. |
| Remove request IDs | It has a fixed cutoff and a stamp floor, as above. |
| Backup and restore | Their times are the cluster's. Floors only rise, and a restored key never replaces a later version or falls below the version floor. |

Cluster version 1 expired everything before the horizon, and let the horizon jump. If an upgraded range finds its horizon over an
hour ahead, and the operator has set `fast_clocks_from_s`, a switch reopens the time in between for IDs that are created from then on. It keeps
closed the times from that setting on, and those that the stamps of its keys show to have been used.

Tombstones keep a deleted key's version. When they exceed `max_tombstone_percent` of a range, a switch purges those older than
ten minutes and raises the range's version floor, so an absent key's version can rise without a write. When
memory is short, a switch purges all tombstones from before the horizon.
