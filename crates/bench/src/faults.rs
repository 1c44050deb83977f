//! Turns a workload's overlapping faults into a sequence of states.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Fault, FaultAction, Workload};

/// The fault of one process. Where faults overlap, the greater one holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProcessFault {
    /// Stopped by a signal.
    Paused,
    /// Not running.
    Killed,
    /// Not running, with an empty data directory.
    Wiped,
}

/// All faults that are active at one time. A node is an index into [`crate::Target::get_node_regions`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FaultState {
    /// The faulted processes.
    pub processes: BTreeMap<usize, ProcessFault>,
    /// Each group reaches only its own nodes.
    pub isolated_groups: Vec<Vec<usize>>,
    /// The round-trip times that differ from the topology's, by pair of regions in ascending order.
    pub rtts_ms: BTreeMap<(String, String), f64>,
    /// The shares of lost packets, by pair of regions in ascending order.
    pub loss_percents: BTreeMap<(String, String), f64>,
    /// The duration of each sync of the nodes with a slow disk.
    pub syncs_ms: BTreeMap<usize, f64>,
    /// The share of the time for which the nodes with a CPU quota, and no fault in `processes`, are stopped.
    pub stopped_percents: BTreeMap<usize, f64>,
}

/// A period in which a fault has one effect.
struct Episode<'a> {
    start_s: f64,
    end_s: f64,
    fault: &'a Fault,
    rtt_ms: f64,
}

/// Returns each change of the state with its time from the first phase's start. The last state has no fault.
pub(crate) fn compute_timeline(
    workload: &Workload,
    node_regions: &[String],
) -> Vec<(f64, FaultState)> {
    let episodes: Vec<_> = workload
        .iter_timed_phases()
        .flat_map(|(start_s, phase)| phase.faults.iter().map(move |fault| (start_s, fault)))
        .flat_map(|(start_s, fault)| list_episodes(fault, start_s, workload.get_duration_s()))
        .collect();
    let mut times_s: Vec<_> =
        episodes.iter().flat_map(|episode| [episode.start_s, episode.end_s]).collect();
    times_s.sort_by(f64::total_cmp);
    times_s.dedup();
    let compute_state = |time_s| {
        let mut state = FaultState::default();
        let active =
            episodes.iter().filter(|episode| (episode.start_s..episode.end_s).contains(&time_s));
        active.for_each(|episode| state.add_episode(episode, node_regions));
        state.stopped_percents.retain(|node, _| !state.processes.contains_key(node));
        (time_s, state)
    };
    times_s.into_iter().map(compute_state).collect()
}

fn list_episodes(
    fault: &Fault,
    phase_start_s: f64,
    run_end_s: f64,
) -> impl Iterator<Item = Episode<'_>> {
    let start_s = phase_start_s + fault.at_s;
    let end_s = run_end_s.min(start_s + fault.duration_s);
    let length_s = match fault.action {
        FaultAction::Delay => {
            fault.period_s.unwrap_or(fault.duration_s).min(2.0 * fault.duration_s) / 2.0
        }
        _ => fault.duration_s,
    };
    let get_time_s = move |index: usize| end_s.min(start_s + index as f64 * length_s);
    (0..)
        .map(move |index| Episode {
            start_s: get_time_s(index),
            end_s: get_time_s(index + 1),
            fault,
            rtt_ms: fault.rtt_ms.unwrap_or_default()[index % 2],
        })
        .take_while(move |episode| episode.start_s < end_s)
}

impl FaultState {
    fn add_episode(&mut self, episode: &Episode, node_regions: &[String]) {
        let fault = episode.fault;
        let region_nodes = (0..node_regions.len())
            .filter(|&node| Some(&node_regions[node]) == fault.region.as_ref());
        let nodes = region_nodes.take(fault.node_count.unwrap_or(usize::MAX));
        let links = list_links(fault, node_regions).into_iter();
        let process_fault = match fault.action {
            FaultAction::Pause => ProcessFault::Paused,
            FaultAction::Kill => ProcessFault::Killed,
            FaultAction::Wipe => ProcessFault::Wiped,
            FaultAction::Isolate => return self.isolated_groups.push(nodes.collect()),
            FaultAction::Delay => {
                return self.rtts_ms.extend(links.map(|link| (link, episode.rtt_ms)));
            }
            FaultAction::Loss => {
                return raise_values(&mut self.loss_percents, links, fault.loss_percent);
            }
            FaultAction::CpuQuota => {
                let stopped_percent = fault.cpu_percent.map(|cpu_percent| 100.0 - cpu_percent);
                return raise_values(&mut self.stopped_percents, nodes, stopped_percent);
            }
            FaultAction::SlowDisk => return raise_values(&mut self.syncs_ms, nodes, fault.sync_ms),
        };
        for node in nodes {
            let current = self.processes.entry(node).or_insert(process_fault);
            *current = process_fault.max(*current);
        }
    }
}

/// Returns the pairs of regions that `fault` selects, each in ascending order. An omitted region stands for all others.
fn list_links(fault: &Fault, node_regions: &[String]) -> BTreeSet<(String, String)> {
    let list_regions = |region: &Option<String>| match region {
        Some(region) => BTreeSet::from([region.clone()]),
        None => node_regions.iter().cloned().collect(),
    };
    let mut links = BTreeSet::new();
    for first in list_regions(&fault.region) {
        let peers = list_regions(&fault.peer_region).into_iter();
        for second in peers.filter(|peer| *peer != first || fault.peer_region.is_some()) {
            links.insert((first.clone().min(second.clone()), first.clone().max(second)));
        }
    }
    links
}

/// Raises the value of each of `keys` to `value`, so that the worse of two overlapping faults holds.
fn raise_values<K: Ord>(
    values: &mut BTreeMap<K, f64>,
    keys: impl Iterator<Item = K>,
    value: Option<f64>,
) {
    for key in keys {
        let current = values.entry(key).or_default();
        *current = current.max(value.unwrap_or_default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_without_a_region_applies_to_every_link_and_the_worse_one_holds() {
        let text = r#"
            name = "faults"
            keyset = [{ name = "a", prefix = "a", count = 1, kind = "counter" }]
            [[phase]]
            name = "only"
            duration_s = 6
            stream = []
            fault = [
                { at_s = 0, duration_s = 4, action = "loss", loss_percent = 2, region = "c", peer_region = "a" },
                { at_s = 0, duration_s = 4, action = "loss", loss_percent = 0.1 },
                { at_s = 0, duration_s = 4, action = "slow_disk", sync_ms = 100, region = "b" },
                { at_s = 0, duration_s = 4, action = "cpu_quota", cpu_percent = 50, region = "c" },
                { at_s = 0, duration_s = 4, action = "cpu_quota", cpu_percent = 25, region = "c" },
            ]"#;
        let timeline =
            compute_timeline(&Workload::parse(text).unwrap(), &["a", "b", "c"].map(String::from));
        let state = &timeline[0].1;
        assert_eq!(state.loss_percents.values().collect::<Vec<_>>(), [&0.1, &2.0, &0.1]);
        assert_eq!(state.syncs_ms, [(1, 100.0)].into());
        assert_eq!(state.stopped_percents, [(2, 75.0)].into());
    }

    #[test]
    fn overlapping_faults_are_undone_separately() {
        let text = r#"
            name = "faults"
            keyset = [{ name = "a", prefix = "a", count = 1, kind = "counter" }]
            [[phase]]
            name = "only"
            duration_s = 6
            stream = []
            fault = [
                { at_s = 0, duration_s = 4, action = "pause", region = "west" },
                { at_s = 1, duration_s = 1, action = "kill", region = "west", node_count = 1 },
                { at_s = 2, duration_s = 99, action = "delay", region = "west", rtt_ms = [80, 400], period_s = 4 },
            ]"#;
        let node_regions = ["west", "east", "west"].map(String::from);
        let timeline = compute_timeline(&Workload::parse(text).unwrap(), &node_regions);
        let link = ("east".to_owned(), "west".to_owned());
        let summary: Vec<_> = timeline
            .iter()
            .map(|(time_s, state)| {
                (*time_s, state.processes.values().copied().collect(), state.rtts_ms.get(&link))
            })
            .collect();
        let (paused, killed) = (ProcessFault::Paused, ProcessFault::Killed);
        let expected = [
            (0.0, vec![paused, paused], None),
            (1.0, vec![killed, paused], None),
            (2.0, vec![paused, paused], Some(&80.0)),
            (4.0, vec![], Some(&400.0)),
            (6.0, vec![], None),
        ];
        assert_eq!(summary, expected);
    }
}
