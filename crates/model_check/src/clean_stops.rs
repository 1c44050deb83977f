//! Which evidence lets a rebooted node count as trusted. `journal/clean-stops.md` has the argument.
//!
//! The model is abstract, and runs no production code. Member C stops, reboots and is restored. The members A, B, D and E
//! are intact, and C reaches either A and B or D and E. The invariant is that C is never trusted on a directory which lacks
//! a write that it has acknowledged with D and E, because it would close the epoch with A and B.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;

/// The count of starts and writes in one execution.
const MAX_VERSION: u8 = 7;

/// The location of the record that C has stopped cleanly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// There is none.
    NoRecord,
    /// A directory that a snapshot of the machine includes: the data directory, the state directory, or a misplaced `marker_directory`.
    RestorableDirectory,
    /// The memory of A and B. A start that reaches them erases the record.
    Peers,
    /// Like `Peers`, and the stop also deletes the marker, so that no process restart bypasses A and B.
    PeersWithoutMarker,
    /// A directory that is never restored. This is `durable_marker`.
    DurableMarker,
    /// A mutant of `DurableMarker`: a start does not erase the record.
    RecordIsNotErased,
    /// A mutant of `DurableMarker`: a start erases the record, but does not sync that.
    ErasureIsNotSynced,
    /// A mutant of `DurableMarker`: a start erases the record, but not the marker of another machine.
    ForeignMarkerIsNotErased,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Directory {
    /// Unique for each content, like the pair of a log's ID and position.
    version: u8,
    is_trusted: bool,
    has_every_write: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    directory: Directory,
    last_version: u8,
    is_running: bool,
    /// Which of two machines has the volumes.
    machine: bool,
    /// The version in the marker and the machine whose running kernel wrote it, as a process reads them and as a power loss
    /// can leave them.
    marker: Option<(u8, bool)>,
    synced_marker: Option<(u8, bool)>,
    /// The version in the stop record, as a process reads it and as a power loss can leave it.
    record: Option<u8>,
    synced_record: Option<u8>,
    /// A snapshot of the machine's disks: the data directory and the stop record.
    copy: Option<(Directory, Option<u8>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Event {
    CleanStop,
    Kill,
    Reboot,
    /// The volumes are unmounted and attached to the other machine. Both kernels keep running.
    MoveVolumes,
    Copy,
    Restore,
    StartWithAB,
    StartWithDE,
    /// A true `confirm-disks --none-restored`.
    Confirm,
    WriteWithDE,
}

use Event::*;

impl State {
    /// Returns a running, trusted member.
    fn new() -> Self {
        let directory = Directory { version: 0, is_trusted: true, has_every_write: true };
        Self { directory, is_running: true, marker: Some((0, false)), ..Self::default() }
    }

    fn append_batch(&mut self) -> Option<()> {
        self.last_version = Some(self.last_version + 1).filter(|&next| next <= MAX_VERSION)?;
        (self.directory.version, self.marker) =
            (self.last_version, Some((self.last_version, self.machine)));
        Some(())
    }

    fn start_process(&mut self, rule: Rule, reaches_ab: bool) -> Option<()> {
        let has_record = reaches_ab || !matches!(rule, Rule::Peers | Rule::PeersWithoutMarker);
        let own_marker = self.marker.filter(|&(_, machine)| machine == self.machine);
        if own_marker.is_none() && rule != Rule::ForeignMarkerIsNotErased {
            self.synced_marker = None;
        }
        let evidence = [own_marker.map(|(version, _)| version), self.record.filter(|_| has_record)];
        self.directory.is_trusted &= evidence.contains(&Some(self.directory.version));
        match rule {
            Rule::RecordIsNotErased => {}
            Rule::ErasureIsNotSynced => self.record = None,
            _ if has_record => (self.record, self.synced_record) = (None, None),
            _ => {}
        }
        self.is_running = true;
        self.append_batch()
    }

    /// Returns the state after `event`, or `None` if that is not enabled.
    fn apply_event(mut self, rule: Rule, event: Event) -> Option<Self> {
        match (event, self.is_running) {
            (CleanStop, true) => {
                self.record = Some(self.directory.version).filter(|_| rule != Rule::NoRecord);
                self.synced_record = self.record;
                self.marker = self.marker.filter(|_| rule != Rule::PeersWithoutMarker);
                self.is_running = false;
            }
            (Kill, true) => self.is_running = false,
            (Reboot, _) => {
                self.synced_marker.take_if(|&mut (_, machine)| machine == self.machine);
                (self.is_running, self.marker, self.record) =
                    (false, self.synced_marker, self.synced_record)
            }
            (MoveVolumes, false) => {
                (self.synced_marker, self.synced_record) = (self.marker, self.record);
                self.machine = !self.machine;
            }
            (Copy, _) => self.copy = Some((self.directory, self.record)),
            (Restore, false) => {
                let (directory, record) = self.copy?;
                self.directory = directory;
                if rule == Rule::RestorableDirectory {
                    (self.record, self.synced_record) = (record, record);
                }
            }
            (StartWithAB | StartWithDE, false) => self.start_process(rule, event == StartWithAB)?,
            (Confirm, true) if self.directory.has_every_write => {
                self.directory.is_trusted = true;
                self.append_batch()?;
            }
            (WriteWithDE, true) if self.directory.is_trusted => {
                self.copy.iter_mut().for_each(|(copy, _)| copy.has_every_write = false);
                self.append_batch()?;
            }
            _ => return None,
        }
        Some(self)
    }
}

/// Returns the count of reachable states, or a shortest execution that violates the invariant.
fn search_states(rule: Rule) -> Result<usize, Vec<Event>> {
    let events = [
        CleanStop,
        Kill,
        Reboot,
        MoveVolumes,
        Copy,
        Restore,
        StartWithAB,
        StartWithDE,
        Confirm,
        WriteWithDE,
    ];
    let mut visited = FxHashSet::from_iter([State::new()]);
    let mut queue = VecDeque::from([(State::new(), Vec::new())]);
    while let Some((state, trace)) = queue.pop_front() {
        if state.is_running && state.directory.is_trusted && !state.directory.has_every_write {
            return Err(trace);
        }
        for event in events {
            if let Some(next) = state.apply_event(rule, event).filter(|&next| visited.insert(next))
            {
                queue.push_back((next, [&trace[..], &[event]].concat()));
            }
        }
    }
    Ok(visited.len())
}

fn is_trusted_after_clean_reboot(rule: Rule) -> bool {
    let apply_event = |state: State, event| state.apply_event(rule, event).unwrap();
    [CleanStop, Reboot, StartWithAB]
        .into_iter()
        .fold(State::new(), apply_event)
        .directory
        .is_trusted
}

#[test]
fn record_that_is_never_restored_is_safe_and_needs_no_operator() {
    for (rule, is_trusted) in [(Rule::NoRecord, false), (Rule::DurableMarker, true)] {
        let state_count = search_states(rule).unwrap_or_else(|trace| panic!("{rule:?}: {trace:?}"));
        println!("{rule:?}: {state_count} states");
        assert_eq!(is_trusted_after_clean_reboot(rule), is_trusted, "{rule:?}");
    }
}

#[test]
fn every_other_rule_and_each_mutant_loses_a_write() {
    for rule in [
        Rule::RestorableDirectory,
        Rule::Peers,
        Rule::PeersWithoutMarker,
        Rule::RecordIsNotErased,
        Rule::ErasureIsNotSynced,
        Rule::ForeignMarkerIsNotErased,
    ] {
        let trace = search_states(rule).expect_err(&format!("{rule:?} holds the invariant"));
        println!("{rule:?}: {trace:?}");
        // Only an operator lets that rule's member vote without A and B.
        assert_eq!(trace.contains(&Confirm), rule == Rule::PeersWithoutMarker, "{rule:?}");
    }
}
