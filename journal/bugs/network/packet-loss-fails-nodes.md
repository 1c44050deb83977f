# Heavy packet loss made running nodes count as failed

An independent test of the clients' records, by a model, found it (FB18). At 30% loss, recoveries named running nodes as failed. With
20% loss and two of five nodes killed, the others served nothing.

**Cause.** TCP's retransmissions exceed the failure timeout at such loss. A busy link fell back to TCP when that kept up for half a
second by chance, and a light one never left it. The first datagrams waited behind TCP's lost segment, and had too few repair datagrams
until the first sample of the loss rate.

**Fix.** A link whose TCP retransmits over 8% sends datagrams whatever its load, takes TCP for unproven, and remembers that across
connections. Its first datagrams repeat the last 4 KiB of TCP. Many gaps raise the redundancy at once.

**Cost.** A link keeps 4 KiB of small frames, and sends on both carriers while the loss lasts.

**Results.** Epochs that replaced a running node in 45 s, with five nodes on a busy machine. Each figure is one run, and the runs after the fix
are from three successive builds, of which the last is final. Real loss is a random drop by nftables on the peer ports.

| Fault | Writes/s | Before | After |
|---|---|---|---|
| 30% injected loss | 3,000 | 12 | 4; 0 and 8; 0 |
| 30% real loss | 100 | 14 | 0 in the first build |
| 30% real loss | 5 | Not measured | 37 in the second build; 5 |
| 20% real loss, two nodes killed after 10 s | 100 | No write in the last 32 s | Writes in every second after the kill. The last run, on two shared cores, had 10 such epochs before the kill and 4 after it. |

**Left open.** A link needs up to 2 s to detect the loss, and a new connection's handshake uses only TCP, so single false failures remain,
mostly in the first seconds. A busy link whose nodes lack CPU time can take the loss for congestion. So `packet_loss_fails_nodes.py` remains.

A bulk load of large values and a rush on adjacent keys (K7) caused no false failure in one run each, before or after. Their long cycles now
[lengthen the failure timeout](../overload/sustained-overload.md).

**Tests.** `link_with_a_light_load_uses_datagrams_while_both_carriers_have_heavy_loss`,
`lossy_tcp_that_keeps_up_during_a_trial_causes_no_fallback`, `start_of_heavy_loss_delays_no_frame_by_the_failure_timeout` and
`datagrams_overtake_the_heartbeats_that_lossy_tcp_has_not_delivered`.

**An independent test of the fix, by a model,** still saw ranges stall for 25 s or more in 4 of 4 rounds, once for 2.5 minutes, with 20% kernel-level loss and two of six nodes
down. One connection within a region had 2.7 MB queued. The code before the fix stalled too. One run at 10% loss had false failures.

## Persistent loss

**Cause.** Samples of `ss` showed that each TCP connection carried about 100 kB/s: its window was one or two segments, and it waited for the least retransmission timeout of 200 ms.
The load had 1 MB/s of large values, so up to 5 MB queued in the kernel, with the heartbeats behind them. Four kinds of link depended on that queue:

- those within a region, which never used datagrams;
- those whose datagrams began behind a backlog that only TCP had;
- state transfers, so that a member that the majority needed did not catch up;
- those whose nodes lacked CPU time, took the loss for congestion, and fell back to TCP.

**Fix.** The loss is persistent once TCP has delivered under heavy loss in four samples, which an outage does not. Every connection then uses datagrams too, and they repeat up to 16 MiB of
TCP's backlog. A connection with an older backlog is replaced. Loss that has lasted for 4 s without a queue of datagrams counts as congestion only from 50%.

**Cost.** Such a link keeps up to 16 MiB and sends on both carriers. If a path with independent loss becomes congested too, only the datagrams' rate falls. During an upgrade, a node of the
previous release may send datagrams within a region whose round trip exceeds 8 ms.

**Results.** The tester's rounds, with six nodes on four shared cores at load averages of 60 to 170, measure the time until all ranges answer after two nodes have failed. Before, the first check of
a round never ended within its 25 s. With the final code, the checks of two rounds took 10.0, 0.9, 1.1, 24.4 and 19.9 s, and one of each round did not end. Two rounds of an earlier build, which
counted only loss on TCP alone as independent, took at most 14.0 and 12.3 s in 17 checks, and a third had two that did not end. The checker reported only stalls.

**Left open.** So the stalls are shorter, but some still exceed 25 s. In the one such round whose logs were read, links still fell back for congestion; the final code was not traced.
`packet_loss_fails_nodes.py` remains.

The expected failure `large_values_with_jitter_do_not_wait_for_tcp_under_persistent_loss` simulates one link with 1 MB/s of large values and 100 ms of jitter. After 20 s of 20% loss, frames still wait
for TCP's whole stall, which is 1 s in that model. They do not without the jitter or without the loss. No test runs a cluster with a bare majority under that loss, or shows the stall of 25 s.

**Tests.** `link_within_a_region_uses_datagrams_only_while_tcp_has_heavy_loss`, `datagrams_repeat_a_backlog_that_lossy_tcp_took_before_a_probe_was_answered`,
`backlog_from_before_the_loss_was_detected_ends_the_connection` and `loss_with_a_queue_causes_no_further_fallback_after_it_has_persisted_on_tcp` fail if no loss counts as persistent.
`state_transfer_moves_to_datagrams_under_persistent_loss` and `queue_that_begins_during_persistent_loss_causes_no_fallback` were added later, and not run without the fix.

That script now drops 50% of the packets. At 30% it showed no false failure in two runs, at 40% four in one run, and at 50% it showed 37 in one run, with fallbacks for congestion.

## A rate policer

An independent test of that fix, by a model, found a regression: a state transfer through a policer of 1 MB/s had 115 MB dropped for 25 MB of data, against 5 MB in the previous release.

**Cause.** TCP's overshoot at a policer exceeds 8%, so the loss counted as persistent although TCP carried the full rate. A policer has no queue, so the datagrams' rate never fell.

**Fix.** While a state transfer uses only TCP, a sample with 100 or more delivered segments, about 145 kB/s, clears its loss. The reproduction then had 4 MB dropped.
`loss_of_a_state_transfer_is_persistent_only_at_a_low_rate` fails without that limit.

**Cost.** Under random loss a transfer can move to datagrams later. At 20% loss, 25 MB took 18 and 20 s, against 7 and 13 s before the fix, on a busy machine and at different times.

**Left open.** A slower policer looks like random loss. At 250 kB/s, one run of three still had 247 MB dropped for 8 MB of data, and the others 2 MB. With a limit of 140 segments, which was tried first, the one complete run flooded it.
`transfer_floods_slow_policer.py` shows the flood at 100 kB/s. Limiting the datagrams to a multiple of their acknowledged rate would remove the cause, and was not attempted.

## Record

- Class: B
- State: Partly fixed at 0.3.0
- Test: `link_with_a_light_load_uses_datagrams_while_both_carriers_have_heavy_loss`
- Cost of the fix: A link keeps 4 KiB of small frames, and sends on both carriers while the loss lasts
- ID in the customer's list: FB18
