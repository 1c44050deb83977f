//! Checks the choice among closings: competing sealers, lost and reordered messages, and restarts.
//!
//! Learning changes no promise and no acceptance. So the network withholds every `Accepted`, and in each state a fresh
//! production replica learns from each ballot's answers and each proposal.

use std::sync::Arc;

use epochkv_consensus::{
    Closing, DiskTrust, Epoch, MemberIndex, MemberSet, Message, SwitchMessage,
};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::closings::Closings;
use crate::interner::Id;
use crate::member::{Input, Member};
use crate::scenario::{Route, Scenario};
use crate::search::{State, visit_states};
use crate::sites::{Envelope, Sites};
use crate::{MEMBER_COUNT, QUORUM_SIZE, Statistics, Violation, ensure};

struct Checker {
    epoch: Epoch,
    lost_members: MemberSet,
    /// A majority, less the disks that the scenario empties or rolls back.
    min_holder_count: usize,
    /// The observations of the members that the setup made execute a command. It binds every closing, even if all disks lose it.
    initial_sets: Vec<Id>,
    closings: Closings,
    chosen_by_withheld: FxHashMap<Id, Option<Arc<Closing>>>,
    checked: FxHashSet<(Arc<Closing>, [Id; MEMBER_COUNT])>,
}

/// The network of a switch. It drops what only informs a learner, or raises the round of a retry.
pub fn select_switch_route(_receiver: MemberIndex, input: &Input) -> Route {
    match input {
        Input::Message(Message::Switch(message)) => match message {
            SwitchMessage::Close { ballot, .. } if ballot.is_cutover() => Route::Withheld,
            SwitchMessage::Close { .. } => Route::UnorderedAndWithheld,
            SwitchMessage::Accepted { .. } => Route::Withheld,
            SwitchMessage::Chosen(_) | SwitchMessage::Reject(_) => Route::Dropped,
            _ => Route::Unordered,
        },
        _ => Route::Dropped,
    }
}

/// Exhausts `scenario`.
pub fn check_choice(scenario: &Scenario) -> Result<Statistics, Violation> {
    let mut sites = Sites::new(scenario.select_route);
    let loses_data = |(_, input): &&(_, Input)| {
        matches!(input, Input::RestoreBackup | Input::Restart(DiskTrust::Unusable))
    };
    let min_holder_count = QUORUM_SIZE - scenario.scripts.iter().filter(loses_data).count();
    let (closings, chosen_by_withheld, checked) = Default::default();
    let (epoch, lost_members) = (scenario.build_epoch(), scenario.lost_members);
    let initial = State::from_scenario(scenario, &mut sites);
    let mut initial_sets = initial.get_observation_sets(&mut sites).to_vec();
    initial_sets.retain(|&set| {
        sites.observation_sets[set].iter().any(|&id| !sites.observations[id].executed.is_empty())
    });
    let mut checker = Checker {
        epoch,
        lost_members,
        min_holder_count,
        initial_sets,
        closings,
        chosen_by_withheld,
        checked,
    };
    let state_count =
        visit_states(initial, &mut sites, |state, sites| checker.check_state(state, sites))?;
    let closing_count = checker.checked.len();
    Ok(Statistics { state_count, replica_state_count: sites.members.len(), closing_count })
}

impl Checker {
    fn check_state(&mut self, state: &State, sites: &mut Sites) -> Result<(), Violation> {
        if !self.chosen_by_withheld.contains_key(&state.withheld) {
            let chosen = self.find_chosen_closing(state.withheld, sites)?;
            self.chosen_by_withheld.insert(state.withheld, chosen);
        }
        let Some(closing) = self.chosen_by_withheld[&state.withheld].clone() else { return Ok(()) };
        let sets = state.get_observation_sets(sites);
        if !self.checked.insert((closing.clone(), sets)) {
            return Ok(());
        }
        let iter_logs =
            |set: Id| sites.observation_sets[set].iter().map(|&id| &sites.observations[id].log);
        let mut observations = sets.iter().flat_map(|&set| &sites.observation_sets[set]);
        ensure!(
            !observations.any(|&id| sites.observations[id].holds_lease),
            "a closing is chosen under a lease: {closing:?}"
        );
        let holder_count = sets
            .iter()
            .filter(|&&set| iter_logs(set).all(|log| log.holds_closing(&closing)))
            .count();
        ensure!(
            holder_count >= self.min_holder_count,
            "a chosen closing has too few holders: {holder_count}, expected {}, of {closing:?}",
            self.min_holder_count
        );
        let suppliers = sets.into_iter().flat_map(iter_logs);
        let closing = self.closings.intern_closing(Closing::clone(&closing), suppliers);
        self.closings.check_executions(closing, &[&sets[..], &self.initial_sets].concat(), sites)
    }

    fn find_chosen_closing(
        &self,
        withheld: Id,
        sites: &Sites,
    ) -> Result<Option<Arc<Closing>>, Violation> {
        let envelopes = sites.lists[withheld].iter().map(|&id| &sites.envelopes[id]);
        let get_answered_ballot = |envelope: &&Envelope| match envelope.input {
            Input::Message(Message::Switch(SwitchMessage::Accepted { ballot, .. })) => Some(ballot),
            _ => None,
        };
        let distinct = envelopes.unique_by(|envelope| (envelope.sender, &envelope.input));
        let mut answers = distinct.into_group_map_by(get_answered_ballot);
        let proposals = answers.remove(&None).unwrap_or_default();
        let values = proposals.iter().map(|envelope| &envelope.input).unique();
        let ballots = values.filter_map(|input| match input {
            Input::Message(Message::Switch(SwitchMessage::Close { ballot, .. })) => Some(ballot),
            _ => None,
        });
        ensure!(ballots.duplicates().next().is_none(), "a ballot has two values: {proposals:?}");
        let learn_closing = |(answers, proposal): (&Vec<&Envelope>, &&Envelope)| {
            // The index of no member and this trust level keep the learner from adding an acceptance of its own.
            let mut learner =
                Member::new(&self.epoch, MEMBER_COUNT as MemberIndex, DiskTrust::Unusable);
            learner.host.lost_members = self.lost_members;
            for envelope in answers.iter().chain([proposal]) {
                learner.handle_input(envelope.sender, envelope.input.clone());
            }
            learner.replica.get_chosen_closing().cloned()
        };
        let pairs = answers.values().cartesian_product(&proposals);
        let mut chosen = pairs.filter_map(learn_closing).unique().collect_vec();
        ensure!(chosen.len() <= 1, "two closings are chosen: {chosen:?}");
        Ok(chosen.pop())
    }
}
