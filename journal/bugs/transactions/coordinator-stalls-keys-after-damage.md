# Three keys stay stalled on one node after the loss of a majority

Found by seed 70003612 of the simulator's family `transactions`, and traced by a model. It has not been shown on real processes.

**Symptom.** Five nodes run transactions in timestamp order under overload. Four crash, and files of all four are damaged, removed or replaced by older copies. The clocks also step backward and return.
After two disk confirmations at 25.6 s, the last range has its majority again at 29.8 s. Three keys that the transactions write together, in two ranges, are then read on four nodes by 31.5 s.
Node 5 refuses every read of them as unavailable until the run ends at 69.6 s, although all replicas vote. The other nodes are not asked again, and no write is tried.

**What the trace shows.** Node 5 proposes the `Settle` commands of these keys, and its last one is at 34.0 s. From then on it sends 12 inquiries every 1.24 s. None leads to a fence, an unclear attempt or a `Settle`.
No other node sends an inquiry after 31.4 s. So the views of node 5 have undecided attempts that the other views seem to have decided.

**Cause.** Unknown. One guess: `handle_inquiry` answers with a vote or with the store's status, and never with an outcome that only the view knows. A replica that has decided an attempt without that part's vote then answers `Queued`,
and only the coordinator could log the outcome. That does not explain why node 5, which has a replica of every key, cannot compute the votes itself. Whether the damage is necessary, and whether a restart or a switch ends the stall, is not known either.

**Not tried.** It was found after the last change of the code for 0.5.0.

## Record

- Class: B
- State: Open
- Test: the expected failure `no_key_stays_stalled_after_the_damage_of_a_majority`, which replays that seed
