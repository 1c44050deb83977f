# What the simulator found

The node was written before it ever ran in a cluster. The first 12,000 seeds failed about 0.2% of the time. One seed in a later run of
700,000 found a closing that dropped an executed command. Most bugs were stalls without end, in states that need several faults at once.

The tests are in `crates/simulator/tests/regressions/` unless a path is given. Each scripted one failed with the fixes of its
round reverted.

| Bug | Effect | Fix | Test |
|---|---|---|---|
| A node polled only its seeds and its stale configuration route for the directory | It never found a configuration log that had moved to added nodes | Poll every known node in turn | `nodes_find_a_configuration_log_that_has_left_all_their_seeds` |
| Two emptied disks and three reboots left two commands unordered, and the sealer waited for more reports | The range never closed | With a whole minority unusable no rollback remains in the fault model, so the reports count as trusted | `dependency_epoch_closes_after_two_emptied_disks_and_three_reboots` |
| The horizon was the median of the named members' clocks | With two members down, two fast clocks expired request IDs early | A majority of all members must have passed it | `two_fast_clocks_expire_no_request_id_while_two_members_are_down` |
| A voter that opened late had dropped its peers' `Opened` messages, so it knew too few holders to pass the pre-vote | It served nothing, and its peers saw no problem | It asks the other members what they hold | `voter_recovers_after_dropping_the_messages_that_preceded_its_opening` |
| An unnamed member that restarted after accepting a closing never counted as a holder | With two members lost, the range never closed | An acceptance makes it one | `unnamed_member_that_restarts_after_accepting_a_closing_still_helps_to_close` |
| An unnamed member that had accepted one closing and lacked the base of a later one was taken for rolled back | An intact disk became unusable | It takes a new copy and keeps its acceptance | `crates/consensus/tests/acceptor_copy.rs` |
| Log positions start again in an emptied directory, so an older backup could be ahead of the marker (found by reading, confirmed by script) | A rolled-back disk was trusted | The marker names the log's identity | `backup_from_before_an_emptied_disk_is_not_trusted` |
| A replica that missed its own move got no more gossip | It was never deleted | A superseded replica polls the directory | `replica_that_moved_away_during_a_partition_is_deleted` |
| An added node starts empty, and kept that label until it opened an epoch that named its running boot | If the new members of a move restarted first, the range never closed | An epoch's label comes from the boots after the one that it names | `added_nodes_that_restart_before_opening_their_first_epoch_help_to_close_it` |
| An image counted against `max_link_buffer_bytes` | With a low limit it reset its own link, for ever | The image window is exempt | `image_above_max_link_buffer_bytes_does_not_reset_the_link` |
| Installing an image ends the receiver's own streams, and followers could follow each other | With no voter left they copied in a cycle, and never started a switch | A following donor sends no image to a replica that has executed as much | `followers_of_each_other_stop_copying` |
| The same label reached every split part or moved range that a once-empty node received while unnamed | One real loss then stalled the range | A replica remembers each member's last named boot | `once_emptied_members_that_miss_a_split_help_to_close_its_parts` |
| The reports and the closing of one switch could exceed `max_link_buffer_bytes` | The links were reset and the switch repeated, for ever | A link above the limit is reset only if it is not draining | `switch_above_max_link_buffer_bytes_completes` |
| An unnamed member that opened an epoch before the voters announced itself too early | It was never named | The coordinator asks unnamed members what they hold | `unnamed_member_that_opens_an_epoch_first_is_named_in_the_next` |
| A replica that had heard of a later epoch never sealed its own | If the only holder of that epoch was then lost, the range stalled | It seals after 3 s, and Paxos chooses the same closing | `epoch_closes_again_when_the_only_holder_of_its_successor_is_lost` |
| A redirect to a configuration leader outside the known route was ignored | Epochs were never recorded | It refreshes the directory | `redirect_to_an_unknown_configuration_leader_refreshes_the_directory` |
| A voter that missed the split of its range heard nothing about it, and only replicas without a majority checked the directory | It was never deleted | So does a voter without a connected majority | `voter_that_missed_the_split_of_its_range_is_deleted` |
| Nodes that share no range with the configuration log gossip only among themselves, and a non-voting replica did not poll | A replica of a split range was never deleted | Every replica without a voting majority polls | `replica_of_a_split_range_is_deleted_without_gossip_from_the_configuration_log`. It needs two nodes that miss the split together: a node without a reachable peer polls anyway. |
| An idle range stopped its ticks within the opening's grace period | A named member that never opened stayed named for a minute | It is idle only with every named member connected | `idle_range_replaces_a_named_member_that_never_opens_its_epoch` |
| A peer that had been cut off reported a rollback that was already repaired | A trusted replica became unusable, and one more loss stalled a range of three | A peer's report lowers only unverified labels | `late_report_of_a_repaired_rollback_leaves_a_trusted_replica_usable` |
| After a rollback with a reboot, log positions repeat. A second backup that ended exactly at the marker passed for current | **Safety:** its report dropped an executed command, and an assertion stopped the node. Once in over 700,000 seeds | Every boot that is not trusted gives the log a new identity | `backup_at_the_marked_position_of_another_history_is_not_trusted` in `crates/node/tests/durability/main.rs` |
| A member that had heard of an epoch asked donors only for that one | If its only holder was then lost, the member never got the state to help close the predecessor again. 11 of a million seeds stalled. | Every second pass over the donors accepts an earlier epoch | `unnamed_member_copies_the_closed_epoch_when_the_only_holder_of_its_successor_is_lost` |
| The records that wait for the end of an image were limited to `max_link_buffer_bytes` | With a low limit and steady requests the transfer started again, for ever | The limit grows by the image bytes sent | `image_completes_while_its_backlog_exceeds_max_link_buffer_bytes` |
| Log positions started again after an emptied disk and a reboot. After another reboot, a peer that had been cut off reported a position of the old log | Intact replicas became unusable, and the range stalled after a further loss (2 of 1,000,000 seeds) | The log continues above every position that a peer reports. A position that only the cut-off peer saw can still do this | `late_report_of_an_emptied_disk_does_not_reject_the_rebuilt_log` |
| A member whose fetch of a closing's commands was lost repeated it only as a sealer | It never accepted, and a range that needed its answer never closed | It fetches again at each new ballot | `crates/consensus/tests/closing_fetch.rs` |
| A coordinator without gossip from the configuration log did not know an added learner's address | It abandoned the move, for ever | An unknown learner makes it poll the directory | `coordinator_without_gossip_from_the_configuration_log_finds_an_added_learner` |
| An emptied node copied its peers' stale directory, which assigned it a range that had been split | It served, but never reported ready | A missing assigned range makes it poll the directory | `emptied_node_whose_peers_route_to_a_split_range_becomes_ready` |
| Every verification queued one digest job per replica, without a bound | Verifications in quick succession left up to 377 jobs at one worker, each with a copy of a replica, and the latest digest came over a minute late (seeds 2545324, 4137096 and 4619677 at `a830016`). The simulator's slow jobs were suspected first, but they only exposed it. | One job per range is at the worker, and only the latest waits behind it | `repeated_verifications_do_not_accumulate_digest_jobs` |
| Steady frames in flight above `max_link_buffer_bytes` never shrink, so they counted as not draining | An emptied node forwarded large writes to its donor, and each reset restarted its 12 s image. The closing needed its answer (seed 3165871). | A link also drains if the peer acknowledges as many bytes in 1.5 s as were buffered | `image_completes_while_forwarded_writes_exceed_max_link_buffer_bytes` |
| A sealer completed a move although it knew that the learner had failed since the seal | A lost node replaced an intact replica, and two emptied disks then left no majority (seed 4031148) | Such a switch keeps the members | `move_is_dropped_when_its_learner_is_lost_during_the_seal` |
| The configuration log rejected the loss of a node whose addition was still in flight, and then added it | The nodes had fenced it, so every move to it was abandoned and planned again, for ever (seed 4265677) | A coordinator that abandons such a move reports the loss | `node_that_is_added_after_its_loss_is_recorded_as_lost` |
| Only members were reported unreachable (found by reading, confirmed by script) | Moves to an added node that failed before its first replica were abandoned and planned again, for ever | A coordinator also reports a learner without replicas. Such a node repeats its start report, or it would get no replica after a partition | `moves_to_an_unreachable_node_without_replicas_stop_until_it_returns` |

## Runs of a million fresh seeds

| Commit | Seeds | Failures |
|---|---|---|
| `a830016` | 4,000,000 to 4,999,999 | No safety failure. Five missed a 60 s recovery deadline: four bugs in the table above, and seed 4988442, a mistake in the simulator. |
| `2b705ef` | 6,000,000 to 6,999,999 | No safety failure and no missed deadline. Seed 6624491 is `Undecided`. The run took 26 core-hours. |
| `c457b0e` | 7,000,000 to 7,999,999 | None. |
| `5be930e` | 8,000,000 to 8,999,999 | None. The operator resolved 188 undecidable closings. The run took 24 core-hours. |
| `8f9086d` | 9,000,000 to 9,999,999 | No safety failure. Seed 9521034 missed a recovery deadline, through the last of the [mistakes in the simulator](#mistakes-in-the-simulator). The operator resolved 143 undecidable closings. The run took 23 core-hours. |
| `428460a` | 10,000,000 to 10,999,999 | No safety failure and no missed deadline. Seed 10187554 is `Undecided`. The operator resolved 171 undecidable closings. The run took 23 core-hours. |

The fixed seeds ran again after the last changes. Between `c457b0e` and `f951e91` no source that the simulator compiles changed.

| Commit | Seeds | Failures |
|---|---|---|
| `c457b0e` | 0 to 99,999 | None. |
| `f951e91` | 0 to 99,999 | None. The operator resolved 30 undecidable closings. The run took 2.4 core-hours. |
| `5be930e` | 0 to 99,999 | None. The operator resolved 30 undecidable closings. The run took 2.7 core-hours. |
| `8f9086d` | 0 to 99,999 | None. The operator resolved 30 undecidable closings. The run took 2.5 core-hours. |
| `428460a` | 0 to 99,999 | None. The operator resolved 30 undecidable closings. The run took 2.4 core-hours. |

Seed 6624491 at `2b705ef` has one key, and 16 writes whose IDs expired during an outage of about 19 s. The checker stopped at 20 million steps with "the
version rose from 11 to 14, and no write explains it", which reads like a double apply but describes only its longest attempt.
A one-off search in Python, with its own model and no step limit, read the seed's `--trace`. After 461,566 states it found an order that
applies all 16 writes, gives all 189 known results and respects real time. Twelve of the 16 fill versions 3 to 14, which no client
saw. So the limit of 16 uncertain expiring IDs makes an undecided history rare, not impossible. The checker's limit was not changed.

Seed 10187554 at `428460a` is the same case, and has the same trace with the limit on lost disks of `8f9086d`. It has one key and three
replicas, and power losses stall the range for about 9 s. The checker stopped with "the version rose from 16 to 22, and no write explains it".
Its 16 writes of unknown outcome, of which 14 are adds, must fill exactly the versions 7 to 22. Two diagnoses agree that the history is linearizable:

- Another one-off search in Python, with its own model, found an order after 452,306 states. It gives all 1,049 known results and
  respects real time. With the value of one read altered, it found none.
- A scratch build with a `BASE_STEP_LIMIT` of 2 billion passed the seed in 10 s. That also covers the recovery checks, whose result
  a failed history check hides.

The limit stays at 20 million, so the seed still fails.

## Fresh seeds with cluster version 2

At `4485a9e`, 26 of the seeds 200,000 to 399,999 failed (`epochkv-simulator --seeds 200000..400000 --max-failures 1000`, in ten parts).
With the fixes below applied to that commit, 24 of them pass. One or two seeds of each row were traced; the others have the same symptom.

| Seeds | Bug | Effect | Fix | Test |
|---|---|---|---|---|
| 1 (354776) | A follower's stream ended inside a strongly connected component, and the closing sorted only the unexecuted commands. Without the executed ones, the rest fell into several components. | **Safety:** the replica applied writes to one key in another order, and then voted and answered. The first release has the same code. | The closing is sorted together with the executed entries | `crates/consensus/tests/partial_component.rs` |
| 1 (217497) | A node without replicas trusted its own clock, until the first tick after it got one | **Wrong answer:** a fast clock expired a new request ID | Such a node has no trusted time | `fast_clock_of_an_added_node_expires_no_request_id_when_it_gets_its_first_replica` |
| 15 (201774) | One clock that was behind decided a node's first trusted time, and the majority's time then looked like a forward jump | After an upgrade, a horizon in the future was not repaired for `clock_settling_ms` | The trusted time follows the agreed one until a majority of the clocks agrees | `crates/node/src/wall_clock.rs` |
| 4 (303137) | A member that opened an epoch late dropped its early messages above `max_link_buffer_bytes` | It fetched the commands at the next closing, so it was late again, for ever | The limit applies only after the 2 s in which a member may open | `crates/node/src/range/adjacent_epochs.rs` |
| 2 (340651) | Holders queried the other members only if they were no majority, or if they coordinated | A majority with an emptied disk waited for ever for a coordinator that did not know the epoch | A second attempt at a switch queries too | `coordinator_that_misses_a_split_helps_holders_with_an_emptied_disk_to_close_its_parts` |
| 1 (334657; traced as 132731 at `030c872`) | A damaged snapshot hid a full image in the log. After a crash in the recovery, the next start lacked the file and replayed that image. | The first start discarded a replica that the second rebuilt with all its votes. The check reported that as lost votes. | Both starts rebuild it. The check is unchanged. | `crates/node/tests/durability/damaged_files.rs` |
| 2 (208936, 227478) | None: the checker reached its step limit on 16 writes of unknown outcome | `Undecided` | None. Both pass in a scratch build with a `BASE_STEP_LIMIT` 100 times as high. | |

The first row needs a stream that is cut inside a component whose connectivity depends on its first commands. Here the component had
over 80 commands. Only the backup check noticed it in time, by comparing a copy's request records with the acknowledged results.

The first guess for the 15 seeds was that only a node without replicas starts from a wrong clock. That fixed the one seed that had been traced,
and none of the next four: three readings of five are a quorum, and its time is the lowest of them.

At `1f587c7`, which has those fixes, 11 of the seeds 1,000,000 to 1,199,999 failed. The run took 10.4 core-hours.

| Seeds | Finding | State |
|---|---|---|
| 1008025, 1106800 | **Safety:** an unusable sealer logged no promise, and a snapshot of the same epoch replaced its volatile round. It used its ballot again for another closing, and the acceptances of both counted as one quorum. | Fixed in `eea6f0b`: it logs its own ballot, and the snapshot keeps that. The script `unusable_sealer_ballot` tests the first half, and only these seeds tested the second. |
| 1020111, 1044462, 1046868, 1052145 | A sealed range waits for a member that does not answer. In the first three, that member has no replica after damage to its files, and gets no copy. | Open. The cause is unknown. |
| 1091578, 1172632, 1187080 | A write has no result 60 s after the faults, and most attempts are refused as overloaded. `max_pending_bytes` is below 115 KB. | Open. `f8aceb0` and `341692d` changed the admission after the first run, but were not tested as the cause. |
| 1064982, 1134208 | New request IDs are still expired 60 s after the clocks are corrected. | Open, and not traced. |

The run at `eea6f0b` is in [docs/testing.md](../docs/internals/testing.md). Its failures have the symptoms of the open rows.

## A stall that remains

One emptied disk and a reboot of the other four members can leave two conflicting commands with two reported votes each. The emptied
member may have given either its third vote, and that origin's disk may be the one undetected rollback, which lost the commit record.
Then the reports are the same whichever command was acknowledged, and the same as when nothing was rolled back. Dropping both would
lose an acknowledged write inside the fault model, so the range stalls and counts `closing_undecidable`. The simulator does what
`docs/protocol.md` tells an operator to do, and then requires progress (`undecidable_closing_waits_for_the_operator`). That was needed
in 4 of 20,000 seeds at first, 161 times in the million seeds at `2b705ef`, and 186 times in the million at `c457b0e`.

A group of nodes without a path of shared ranges to the configuration log also keeps a stale directory until a request is
redirected, a move names an unknown node, or an assigned range is missing. That costs no answer, but it learns late of lost nodes.

## Mistakes in the simulator

- The monitor read a node's state after a failed sync, and reported an epoch that no one had ever seen as a fork.
- A wall clock that stayed a day behind after the faults refused every UUIDv7 as far in the future. Clocks are now corrected when the
  faults end.
- With over 60 expired writes of unknown outcome on one key, the checker's search reached its bound. Clients now use permanent IDs
  while 16 expiring ones are uncertain. With 24, two of 20,000 seeds still reached it; both were linearizable under a higher bound.
- A compaction every 500 ms is a switch per round trip, and starved reads. The lowest interval is now 2 s.
- Progress was first checked through any node, which hid a voter that served nothing. It is now checked through every node.
- A damaged or lost node that was no member stopped counting at once, although a move that was under way could still make it one.
  A further loss then destroyed a majority, in 10 of 1,000,000 seeds. It now counts while a switch of an epoch that it held is
  unfinished, and again when a new epoch includes it as lost or names a boot from before the damage.
- The operator tried only the first member that reported an undecidable closing, and counted damage over the whole cluster. In 6 of
  1,000,000 seeds it therefore never emptied a disk. It now takes any stalled member whose ranges each keep an undamaged majority.
- The final verification went to any running node, also to a lost one, and was repeated every 8 s, before slow jobs had computed the
  digests. That failed 8 of 1,000,000 seeds. It now goes to a member, at doubling intervals.
- The limit on lost disks missed the target of a move that had restarted, because it then holds no replica. In seed 4988442 at
  `a830016`, node 1 is lost, a move to node 9 is accepted, and all machines lose power. Node 9 deletes its copy, and is emptied without
  counting. Node 3 is emptied too, and Paxos must adopt the move, whose successor has lost three of five members. Such a target now
  counts in every later boot (`emptied_learner_counts_against_the_fault_model_after_its_restart`). Two suspicions of the node were wrong:
  - The deletion is harmless. The old members keep the state until a majority of the successor holds it, and the target copies it
    again (`move_survives_two_lost_members_after_its_restarted_learner_deletes_its_copy`).
  - The three intact old members must not resume the range. They would hold the same if nodes 1, 3 and 9, a majority of the
    successor, had closed it and acknowledged writes in a later epoch before they lost their disks.
- The limit also missed a target that is emptied just before the seal. In seed 9521034 at `8f9086d`, range 1 has the
  members 4, 7, 2, 3 and 6, and a move from node 3 to node 8 is under way.

  | Time | Event |
  |---|---|
  | 9.056 s | Node 2 is declared lost. |
  | 9.652 s | Node 8 is emptied, 24 ms after it has installed its copy. The epoch still has a voting majority, so `may_join_successor` is false and the damage stops counting. |
  | 9.758 s | Node 4 seals for the move. |
  | 10.017 s | Node 4 proposes the closing, and is emptied. Node 8 has been down for 365 ms, and the failure timeout is 800 ms. |
  | 10.147 s | The successor opens on nodes 4, 7, 2, 8 and 6, of which two have their data. Node 8 counts again, too late. |

  The stall is correct for the same reason as in seed 4988442. Since `428460a` an emptied target counts for twice the failure timeout
  (`emptied_learner_counts_against_the_fault_model_before_the_seal`). The seed's trace is then the same until 10.017 s, where node 4 is
  not emptied, and it passes. The change removes almost no fault:

  | Seeds 0 to 9,999 | Wipes | Rollbacks | Corruptions | Lost nodes | Moves |
  |---|---|---|---|---|---|
  | `8f9086d` | 4,784 | 4,033 | 3,057 | 2,616 | 13,549 |
  | `428460a` | 4,783 | 4,032 | 3,057 | 2,616 | 13,553 |

  Twice the timeout is no upper bound on detection: a node discounts its own pauses, and a frozen host's clock stops. Such a coordinator
  could seal later, and the simulator would again report a stall that is correct. That was read from the source; no seed has shown it.

  The node is unchanged. The move gave up the intact node 3 while the lost node 2 stayed a member, and replacing node 2 first would have
  left three intact members. Only two of the old members had lost their data, so the stall is documented only because the fault model
  also counts the new members.

## Choices

- **Swarm testing.** Each seed enables about a quarter of the fault kinds. With all at once, a run would mostly lack a quorum.
- **Scripts, not seeds, as regression tests.** Any change to a message gives a seed another run. Where the window is a few
  milliseconds, the test sweeps the fault's time over it.
- **Scripted sequences among the random faults.** A false trust in a rolled-back disk shows only if one majority commits alone and
  then only another one remains. `QuorumShift` does exactly that, and `GradualPartition` leaves a leader with unexpired grants.
- **A stall catches no mutant.** A mutant changes the timing, and so five of them were first "caught" by one unrelated liveness bug.
- **Lease bugs need a gap, not a delay.** Two lease mutants survived about 1,000 seeds each while a frozen or isolated leader's
  frames were only delayed: the second clock is usually a member, and its first frame sealed the leader. Now the frames to a paused
  node are often lost, and the second clock is cut off together with the leader. Both cases are scripted too.
- **One build for all mutants.** Each is compiled in behind a run-time switch, since a build takes longer than most mutants survive.
