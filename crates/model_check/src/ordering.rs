//! Checks commits, reads and the closing rule of any protocol, in every order of messages.
//!
//! No step seals a reporter. A sealed member differs from one that takes no further step only in a notice at the end of
//! its links, so the logs of each majority in each state are all the reports that a sealer can ever hold.

use epochkv_consensus::{Closing, DiskTrust, Effects, Epoch, MemberIndex, Report};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::closings::Closings;
use crate::host::ModelHost;
use crate::interner::Id;
use crate::scenario::Scenario;
use crate::search::{State, visit_states};
use crate::sites::Sites;
use crate::{MEMBER_COUNT, QUORUM_SIZE, Statistics, Violation, ensure};

/// Reporters, each with an observation or with a set of them.
type Reporters = Vec<(MemberIndex, Id)>;

struct Checker {
    epoch: Epoch,
    closings: Closings,
    checked: FxHashSet<([Id; MEMBER_COUNT], u8)>,
    closings_by_sets: FxHashMap<Reporters, Vec<Id>>,
    closing_by_observations: FxHashMap<Reporters, Id>,
}

/// Exhausts `scenario`.
pub fn check_ordering(scenario: &Scenario) -> Result<Statistics, Violation> {
    let mut sites = Sites::new(scenario.select_route);
    let (closings, checked, closings_by_sets, closing_by_observations) = Default::default();
    let epoch = scenario.build_epoch();
    let mut checker =
        Checker { epoch, closings, checked, closings_by_sets, closing_by_observations };
    let initial = State::from_scenario(scenario, &mut sites);
    let state_count =
        visit_states(initial, &mut sites, |state, sites| checker.check_state(state, sites))?;
    let closing_count = checker.closing_by_observations.len();
    Ok(Statistics { state_count, replica_state_count: sites.members.len(), closing_count })
}

impl Checker {
    fn check_state(&mut self, state: &State, sites: &mut Sites) -> Result<(), Violation> {
        let (sets, required) = (state.get_observation_sets(sites), state.read_requirement);
        if !self.checked.insert((sets, required)) {
            return Ok(());
        }
        let observations = sets.iter().flat_map(|&set| &sites.observation_sets[set]);
        for result in observations.filter_map(|&id| sites.observations[id].read_result) {
            ensure!(
                required & !result == 0,
                "a read is stale: it observes tickets {result:#b}, expected {required:#b}"
            );
        }
        for reporters in (0..).zip(sets).powerset().filter(|set| set.len() >= QUORUM_SIZE) {
            if !self.closings_by_sets.contains_key(&reporters) {
                let closings = self.compute_closings(&reporters, sites);
                self.closings_by_sets.insert(reporters.clone(), closings);
            }
            for &closing in &self.closings_by_sets[&reporters] {
                self.closings.check_executions(closing, &sets, sites)?;
            }
        }
        Ok(())
    }

    /// Returns the closings from every choice of one observation per reporter.
    fn compute_closings(&mut self, reporters: &Reporters, sites: &Sites) -> Vec<Id> {
        let list_choices = |&(member, set): &(MemberIndex, Id)| {
            let get_report = |id: &&Id| {
                Report::from_log(sites.observations[**id].get_synced_log(), DiskTrust::Trusted)
            };
            let observations = sites.observation_sets[set].iter().unique_by(get_report);
            observations.map(|&id| (member, id)).collect_vec()
        };
        let choices = reporters.iter().map(list_choices).multi_cartesian_product();
        choices.map(|choice| self.compute_closing(choice, sites)).unique().collect()
    }

    fn compute_closing(&mut self, reporters: Reporters, sites: &Sites) -> Id {
        *self.closing_by_observations.entry(reporters).or_insert_with_key(|reporters| {
            let logs = reporters
                .iter()
                .map(|&(member, id)| (member, sites.observations[id].get_synced_log()));
            let build_report = |(member, log)| (member, Report::from_log(log, DiskTrust::Trusted));
            let reports = logs.clone().map(build_report).collect_vec();
            let host = &mut ModelHost::new(self.epoch.clone(), 0);
            let closing =
                Closing::from_reports(&self.epoch, &reports, &mut |name| host.count_event(name))
                    .expect("trusted reports give a closing");
            self.closings.intern_closing(closing, logs.map(|(_, log)| log))
        })
    }
}
