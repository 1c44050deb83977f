//! What counts as a problem of a node. `docs/operate/runbook.md` states the same thresholds.

use std::time::Duration;

use epochkv_api::{
    NodeId, NodeStatus, PeerStatus, Problem, ProblemKind, StalledKey, format_count, format_nodes,
};
use epochkv_platform::security::Expiry;

use super::CORE_TIMEOUT;
use super::history::History;

const SLOW_SYNC_US: u64 = 100_000;
/// A single long sync is no slow disk.
const MIN_SYNC_COUNT: u64 = 3;
/// One sync of this duration explains why a node is slow.
const STALLING_SYNC_US: u64 = 1_000_000;
const MIN_OVERLOADED_PERCENT: f64 = 1.0;
/// No route between two regions is this long.
const SLOW_ROUND_TRIP_US: u64 = 600_000;
const MIN_LOSS_PERCENT: f64 = 0.5;
/// Fewer lost packets or refused requests than this say little about their share.
const MIN_EVENT_COUNT: u64 = 5;
/// A peer's reading of its clock may arrive seconds late.
const MAX_CLOCK_OFFSET_MS: u64 = 5_000;
const DAY_S: i64 = 86_400;
const EXPIRY_WARNING_S: i64 = 30 * DAY_S;
const DAMAGE_WARNING_DURATION: Duration = Duration::from_secs(3_600);

/// The certificates and tokens at the Unix time `now_s`.
pub struct CredentialState {
    pub expiry: Option<Expiry>,
    pub has_reload_failed: bool,
    pub now_s: i64,
}

/// Returns every problem that one check finds.
pub fn list_problems(
    status: &NodeStatus,
    history: &History,
    credentials: &CredentialState,
) -> Vec<Problem> {
    let own_symptoms = [
        (ProblemKind::UnverifiedDisks, describe_unverified_disk(status)),
        (ProblemKind::DiskFull, describe_full_disk(status)),
        (ProblemKind::DataLimit, describe_data_limit(status)),
        (ProblemKind::UnfinishedRestore, describe_paused_expiry(status)),
        (ProblemKind::Overloaded, describe_overload(history)),
        (ProblemKind::SlowNode, describe_slow_node(status)),
        (
            ProblemKind::SlowDisk,
            describe_slow_disk(history).or(describe_stalling_disk(status.is_slow, history)),
        ),
        (ProblemKind::WrongClock, describe_wrong_clock(&status.peers)),
        (ProblemKind::CertificateExpiry, describe_expiry(credentials)),
        (ProblemKind::ReloadFailed, describe_failed_reload(credentials)),
        (ProblemKind::DamagedFiles, describe_damage(history)),
        (ProblemKind::ConnectionLimit, describe_connection_limit(history)),
        (ProblemKind::FencedKeys, describe_fenced_keys(status)),
        (ProblemKind::NoHost, describe_missing_host(status)),
        (ProblemKind::NoLocalReads, describe_read_fallback(status)),
    ];
    let id = status.info.id;
    let own_problems = own_symptoms.into_iter().filter_map(|(kind, symptom)| {
        Some(Problem::new(kind, [id], format!("node {id} {}", symptom?)))
    });
    (own_problems.chain(find_lost_majority(status)))
        .chain(
            status
                .oldest_stalled_key
                .as_ref()
                .map(|stalled| describe_stalled_key(id, status.stalled_key_count, stalled)),
        )
        .chain(iter_partitions(status))
        .chain(iter_slow_links(status))
        .chain(iter_lossy_links(id, history))
        .chain(iter_duplicate_processes(status))
        .collect()
}

/// Returns the problem of a node whose check has got no status.
pub fn describe_stalled_core(id: NodeId) -> Problem {
    let message =
        format!("the disk or the core thread of node {id} has stalled for {CORE_TIMEOUT:?}");
    Problem::new(ProblemKind::SlowDisk, [id], message)
}

/// Returns the problem of a node that has stalled replicas. It names the peers that do not answer.
pub fn find_lost_majority(status: &NodeStatus) -> Option<Problem> {
    let (id, stalled_count) = (status.info.id, status.stalled_replica_count);
    let peers = status.peers.iter().filter(|peer| !peer.is_reachable);
    let peers: Vec<_> = peers.map(|peer| peer.node).collect();
    let cause = match peers.is_empty() {
        true => "its peers answer, but too few of them have usable replicas".to_owned(),
        false => format!("it cannot reach {}", format_nodes(&peers)),
    };
    let ranges = format_count(status.replica_count, "range");
    let message =
        format!("node {id} has lost the majority in {stalled_count} of {ranges}: {cause}");
    (stalled_count > 0).then(|| Problem::new(ProblemKind::NoMajority, peers, message))
}

/// Returns the problem of a node whose keys wait for another range. It names the members of that range.
fn describe_stalled_key(id: NodeId, key_count: u64, stalled: &StalledKey) -> Problem {
    let message = format!(
        "key \"{}\" has waited {} s for range {}, which has key \"{}\" of its transaction; node {} refuses requests on {}",
        stalled.key.escape_ascii(),
        stalled.duration_ms / 1000,
        stalled.format_awaited_range(),
        stalled.awaited_key.escape_ascii(),
        id,
        format_count(key_count, "key"),
    );
    Problem::new(ProblemKind::StalledKey, stalled.awaited_nodes.iter().copied(), message)
}

fn iter_partitions(status: &NodeStatus) -> impl Iterator<Item = Problem> {
    let id = status.info.id;
    status.peers.iter().filter(|peer| !peer.is_reachable).map(move |peer| {
        let node = peer.node;
        if peer.is_one_way {
            let message = format!("node {id} cannot send to node {node}, but still receives");
            Problem::new(ProblemKind::OneWayPartition, [id, node], message)
        } else {
            Problem::new(
                ProblemKind::Partition,
                [node],
                format!("node {id} cannot reach node {node}"),
            )
        }
    })
}

fn iter_slow_links(status: &NodeStatus) -> impl Iterator<Item = Problem> {
    let peers = status.peers.iter();
    peers.filter(|peer| peer.is_reachable && peer.round_trip_us >= SLOW_ROUND_TRIP_US).map(|peer| {
        let symptom = format!("has a round trip of {} ms", peer.round_trip_us / 1000);
        describe_link(ProblemKind::SlowLink, [status.info.id, peer.node], &symptom)
    })
}

fn describe_link(kind: ProblemKind, mut nodes: [NodeId; 2], symptom: &str) -> Problem {
    nodes.sort_unstable();
    let [first, second] = nodes;
    Problem::new(kind, nodes, format!("the link between nodes {first} and {second} {symptom}"))
}

fn iter_lossy_links(id: NodeId, history: &History) -> impl Iterator<Item = Problem> {
    let losses = history.iter_losses().filter(|(_, loss)| {
        loss.count >= MIN_EVENT_COUNT && loss.get_percent() >= MIN_LOSS_PERCENT
    });
    losses.map(move |(peer, loss)| {
        let symptom = format!("loses {:.1}% of its packets", loss.get_percent());
        describe_link(ProblemKind::LossyLink, [id, peer], &symptom)
    })
}

fn iter_duplicate_processes(status: &NodeStatus) -> impl Iterator<Item = Problem> {
    status.duplicate_processes.iter().map(|process| {
        let (id, node, address) = (status.info.id, process.node, &process.peer_address);
        let message = format!("node {id} rejects a second process with ID {node}, at {address}");
        Problem::new(ProblemKind::DuplicateProcess, [node], message)
    })
}

fn describe_unverified_disk(status: &NodeStatus) -> Option<String> {
    let ranges = format_count(status.unverified_replica_count, "range");
    (status.unverified_replica_count > 0)
        .then(|| format!("has a disk that is unverified after a reboot, which stalls {ranges}"))
}

fn describe_fenced_keys(status: &NodeStatus) -> Option<String> {
    let ranges = format_count(status.fenced_replica_count, "range");
    (status.fenced_replica_count > 0)
        .then(|| format!("has keys in {ranges} that refuse new permanent request IDs"))
}

fn describe_paused_expiry(status: &NodeStatus) -> Option<String> {
    let ranges = format_count(status.paused_expiry_replica_count, "range");
    (status.paused_expiry_replica_count > 0).then(|| {
        format!("may lack keys and expires none in {ranges}, because a restore has not finished")
    })
}

fn describe_full_disk(status: &NodeStatus) -> Option<String> {
    let symptom = "has less than min_free_disk_bytes on its disk, so it accepts no new data";
    status.is_disk_full.then(|| symptom.to_owned())
}

fn describe_data_limit(status: &NodeStatus) -> Option<String> {
    let NodeStatus { data_bytes, max_data_bytes, .. } = status;
    if status.is_memory_short && data_bytes <= max_data_bytes {
        return Some(format!(
            "is near the memory limit of its control group or machine with data_bytes {data_bytes}, so it accepts no new data"
        ));
    }
    (data_bytes > max_data_bytes).then(|| {
        format!(
            "holds {data_bytes} bytes, above max_data_bytes {max_data_bytes}, so it accepts no new data"
        )
    })
}

fn describe_overload(history: &History) -> Option<String> {
    let share = history.get_overloaded_share();
    (share.count >= MIN_EVENT_COUNT && share.get_percent() >= MIN_OVERLOADED_PERCENT)
        .then(|| format!("refuses {:.0}% of its requests as overloaded", share.get_percent()))
}

fn describe_slow_node(status: &NodeStatus) -> Option<String> {
    let symptom = "stalls on its CPU or its disk, so its ranges serve without it where they can";
    status.is_slow.then(|| symptom.to_owned())
}

fn describe_slow_disk(history: &History) -> Option<String> {
    let mean_us = history.find_mean_sync_us(MIN_SYNC_COUNT)?;
    (mean_us >= SLOW_SYNC_US).then(|| format!("takes {} ms per disk sync", mean_us / 1000))
}

/// The ranges of a slow node serve without it, so it makes too few syncs for [`describe_slow_disk`].
fn describe_stalling_disk(is_slow: bool, history: &History) -> Option<String> {
    let sync_us = history.get_latest_sync_us();
    (is_slow && sync_us >= STALLING_SYNC_US)
        .then(|| format!("took {} ms for its latest disk sync", sync_us / 1000))
}

/// The clock is wrong unless it agrees with a majority of the clocks, which includes itself.
fn describe_wrong_clock(peers: &[PeerStatus]) -> Option<String> {
    let offsets_ms: Vec<_> = peers.iter().filter_map(|peer| peer.clock_offset_ms).collect();
    let clock_count = offsets_ms.len() + 1;
    let is_far = |offset_ms: &i64| offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS;
    let mut far_offsets_ms: Vec<_> = offsets_ms.into_iter().filter(is_far).collect();
    far_offsets_ms.sort_unstable();
    let median_ms = *far_offsets_ms.get(far_offsets_ms.len() / 2)?;
    let direction = if median_ms > 0 { "behind" } else { "ahead of" };
    let offset_s = (median_ms.unsigned_abs() + 500) / 1000;
    (2 * far_offsets_ms.len() >= clock_count)
        .then(|| format!("has a clock that is {offset_s} s {direction} its peers"))
}

fn describe_expiry(credentials: &CredentialState) -> Option<String> {
    let Expiry { certificate_s, authority_s } = credentials.expiry?;
    let name = if authority_s < certificate_s { "certificate authority" } else { "certificate" };
    let expiry = match certificate_s.min(authority_s) - credentials.now_s {
        EXPIRY_WARNING_S.. => return None,
        ..0 => "has expired".to_owned(),
        0..DAY_S => "expires within a day".to_owned(),
        remaining_s => format!("expires in {}", format_count(remaining_s / DAY_S, "day")),
    };
    Some(format!("has a {name} that {expiry}"))
}

fn describe_failed_reload(credentials: &CredentialState) -> Option<String> {
    let symptom = "refused a certificate or the token file at its latest reload";
    credentials.has_reload_failed.then(|| symptom.to_owned())
}

fn describe_damage(history: &History) -> Option<String> {
    (history.find_damage_age()? < DAMAGE_WARNING_DURATION).then(|| {
        "has found damaged files, or a lost or outdated data directory, within the last hour"
            .to_owned()
    })
}

fn describe_connection_limit(history: &History) -> Option<String> {
    let count = history.get_excess_connection_count();
    (count > 0).then(|| {
        format!("has recently had {} above max_connections", format_count(count, "connection"))
    })
}

fn describe_read_fallback(status: &NodeStatus) -> Option<String> {
    let reads = status.local_reads.as_ref()?;
    let reason = reads.fallback.filter(|_| !status.peers.is_empty())?;
    let mut symptom = format!("uses quorum reads, because {}", reason.get_description());
    if !reads.conflicting_nodes.is_empty() {
        let nodes = Vec::from_iter(reads.conflicting_nodes.iter().map(ToString::to_string));
        symptom += &format!(" (conflicting nodes: {})", nodes.join(", "));
    }
    Some(symptom)
}

/// A node without peers is its own majority.
fn describe_missing_host(status: &NodeStatus) -> Option<String> {
    let symptom = "has no host setting, so its reads take a majority round trip even as a leader";
    (status.needs_host && !status.peers.is_empty()).then(|| symptom.to_owned())
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use epochkv_transport::PacketCounts;

    use super::super::history::Sample;
    use super::*;

    /// Returns the history of `check_count` checks, before each of which `update` changes the totals.
    fn create_history(check_count: u64, update: impl Fn(u64, &mut Sample)) -> History {
        let mut history = History::default();
        let mut sample = Sample {
            time: Instant::now(),
            result_count: 0,
            failure_count: 0,
            overloaded_count: 0,
            sync_count: 0,
            sync_sum_us: 0,
            damage_count: 0,
            excess_connection_count: 0,
            packet_counts: Default::default(),
        };
        for index in 0..check_count {
            sample.time += Duration::from_secs(1);
            update(index, &mut sample);
            history.add_sample(sample.clone());
        }
        history
    }

    #[test]
    fn slow_disk_needs_several_slow_syncs_and_ends_with_them() {
        let describe_after = |check_count, slow_checks: std::ops::Range<u64>| {
            describe_slow_disk(&create_history(check_count, |index, sample| {
                sample.sync_count += u64::from(slow_checks.contains(&index));
                sample.sync_sum_us = 400_000 * sample.sync_count;
            }))
        };
        assert_eq!(describe_after(5, 1..3), None);
        assert_eq!(describe_after(5, 1..4).as_deref(), Some("takes 400 ms per disk sync"));
        assert_eq!(describe_after(15, 1..4), None);
    }

    #[test]
    fn slow_node_names_its_disk_until_a_sync_is_fast() {
        let describe_after = |is_slow, check_count| {
            let history = create_history(check_count, |index, sample| {
                sample.sync_count += u64::from(index == 1 || index == 50);
                sample.sync_sum_us = index.min(1) * 2_000_000;
            });
            describe_stalling_disk(is_slow, &history)
        };
        assert_eq!(describe_after(true, 50).unwrap(), "took 2000 ms for its latest disk sync");
        assert_eq!([describe_after(false, 50), describe_after(true, 51)], [None, None]);
    }

    #[test]
    fn overload_and_loss_need_a_share_as_well_as_a_count() {
        let has_problems = |total_per_s: u64, events_per_s: u64| {
            let history = create_history(4, |index, sample| {
                let (total_count, count) = (total_per_s * index, events_per_s * index);
                sample.result_count = total_count - count;
                (sample.failure_count, sample.overloaded_count) = (count, count);
                sample
                    .packet_counts
                    .insert(NodeId(2), PacketCounts { sent_count: total_count, lost_count: count });
            });
            (
                describe_overload(&history).is_some(),
                iter_lossy_links(NodeId(1), &history).count() > 0,
            )
        };
        assert_eq!(has_problems(1_000, 20), (true, true));
        assert_eq!(has_problems(100_000, 20), (false, false));
        assert_eq!(has_problems(2, 1), (false, false));
    }

    #[test]
    fn retransmissions_of_an_outage_are_no_loss() {
        let history = create_history(12, |index, sample| {
            let counts = PacketCounts { sent_count: 10 * index, lost_count: 5 * index.clamp(2, 7) };
            sample.packet_counts =
                (!(3..6).contains(&index)).then_some((NodeId(2), counts)).into_iter().collect();
        });
        assert_eq!(iter_lossy_links(NodeId(1), &history).count(), 0);
    }

    #[test]
    fn damage_from_the_start_is_reported_for_an_hour() {
        let is_reported = |check_count| {
            describe_damage(&create_history(check_count, |_, sample| sample.damage_count = 1))
                .is_some()
        };
        assert_eq!([1, 3_600, 3_601].map(is_reported), [true, true, false]);
    }

    #[test]
    fn clock_is_wrong_only_if_no_majority_agrees_with_it() {
        let describe_offsets = |offsets_s: &[i64]| {
            let create_peer = |offset_s| PeerStatus {
                clock_offset_ms: Some(offset_s * 1000),
                ..PeerStatus::default()
            };
            describe_wrong_clock(&offsets_s.iter().map(create_peer).collect::<Vec<_>>())
        };
        assert_eq!(describe_offsets(&[]), None);
        assert_eq!(describe_offsets(&[0, -2, 600, 600]), None);
        let expected = "has a clock that is 600 s ahead of its peers";
        assert_eq!(describe_offsets(&[0, -600, -600, -600]).as_deref(), Some(expected));
        assert!(describe_offsets(&[60]).is_some_and(|text| text.contains("60 s behind")));
    }

    #[test]
    fn expiry_names_the_earlier_certificate() {
        let describe_days = |certificate: i64, authority: i64| {
            let expiry =
                Some(Expiry { certificate_s: certificate * DAY_S, authority_s: authority * DAY_S });
            describe_expiry(&CredentialState { expiry, has_reload_failed: false, now_s: 0 })
        };
        assert_eq!(describe_days(30, 90), None);
        assert_eq!(describe_days(-1, 90).unwrap(), "has a certificate that has expired");
        let expected = "has a certificate authority that expires in 2 days";
        assert_eq!(describe_days(90, 2).unwrap(), expected);
    }

    #[test]
    fn stalled_key_names_the_awaited_range_and_its_members() {
        let stalled = StalledKey {
            key: "leg\n1".into(),
            awaited_key: "booking".into(),
            awaited_range: Some(epochkv_api::RangeId(7)),
            awaited_nodes: vec![NodeId(4), NodeId(5)],
            duration_ms: 3_500,
        };
        let expected = r#"key "leg\n1" has waited 3 s for range 7, which has key "booking" of its transaction; node 1 refuses requests on 2 keys"#;
        assert_eq!(
            describe_stalled_key(NodeId(1), 2, &stalled),
            Problem::new(ProblemKind::StalledKey, [NodeId(4), NodeId(5)], expected)
        );
    }
}
