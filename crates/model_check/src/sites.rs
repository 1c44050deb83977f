//! The local state space. A *site* is one member's state with its undelivered inputs.
//!
//! A step that sends nothing is *silent*. No other member can observe it and no later input disables it, so the search
//! postpones it until a step that sends something needs it. The invariants cover the postponed steps through
//! [`Expansion::observations`]. Whether a step is silent, and whether two steps commute, is found by running the code.

use std::sync::Arc;

use epochkv_consensus::MemberIndex;
use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::host::Observation;
use crate::interner::{Id, Interner};
use crate::member::{Input, Member};
use crate::scenario::Route;

/// One input for one member. The sender of a scripted input is the member itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Envelope {
    pub sender: MemberIndex,
    pub receiver: MemberIndex,
    pub route: Route,
    pub input: Input,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Site {
    pub member: Id,
    inbox: Id,
}

/// The delivery of the envelope `trigger`, after any silent steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Step {
    pub trigger: Id,
    pub site: Site,
    /// The list of sent envelopes.
    pub outputs: Id,
}

/// Everything that a site can do without a further input.
pub struct Expansion {
    /// The steps that send something, without those that another one and a silent step reproduce.
    pub steps: Vec<Step>,
    /// The set of observations that silent steps reach.
    pub observations: Id,
}

/// The empty list of envelopes.
pub const EMPTY_LIST: Id = 0;

pub struct Sites {
    select_route: fn(MemberIndex, &Input) -> Route,
    pub members: IndexMap<u128, Member, FxBuildHasher>,
    pub envelopes: Interner<Envelope>,
    pub lists: Interner<Vec<Id>>,
    pub observations: Interner<Observation>,
    pub observation_sets: Interner<Vec<Id>>,
    member_observations: Vec<Id>,
    /// From a member and an envelope to the next member and its outputs.
    transitions: FxHashMap<(Id, Id), (Id, Id)>,
    insertions: FxHashMap<(Id, Id), Id>,
    /// For each inbox, the deliverable envelopes with the inbox that remains.
    removals: FxHashMap<Id, Arc<[(Id, Id)]>>,
    expansions: FxHashMap<Site, Arc<Expansion>>,
}

impl Sites {
    pub fn new(select_route: fn(MemberIndex, &Input) -> Route) -> Self {
        let (members, envelopes, observations, observation_sets) = Default::default();
        let (member_observations, transitions, insertions, removals, expansions) =
            Default::default();
        let mut lists = Interner::default();
        assert_eq!(lists.intern_value(Vec::new()), EMPTY_LIST);
        Self {
            select_route,
            members,
            envelopes,
            lists,
            observations,
            observation_sets,
            member_observations,
            transitions,
            insertions,
            removals,
            expansions,
        }
    }

    pub fn get_member(&self, id: Id) -> &Member {
        &self.members[id as usize]
    }

    pub fn intern_member(&mut self, member: Member) -> Id {
        let entry = self.members.entry(member.compute_fingerprint());
        let id = entry.index();
        if id == self.member_observations.len() {
            let observation = member.host.get_visible_observation();
            self.member_observations.push(self.observations.intern_value(observation));
            entry.or_insert(member);
        }
        id as Id
    }

    /// Returns the site of `member` with the inbox `envelopes`.
    pub fn build_site(&mut self, member: Id, envelopes: impl IntoIterator<Item = Id>) -> Site {
        let insert = |inbox, envelope| self.insert_envelope(inbox, envelope);
        Site { member, inbox: envelopes.into_iter().fold(EMPTY_LIST, insert) }
    }

    /// Returns `site` after `envelope` was sent to it.
    pub fn receive_envelope(&mut self, site: Site, envelope: Id) -> Site {
        if self.envelopes[envelope].route != Route::Immediate {
            return Site { inbox: self.insert_envelope(site.inbox, envelope), ..site };
        }
        let (member, outputs) = self.run_transition(site.member, envelope);
        assert_eq!(outputs, EMPTY_LIST, "{:?} has a response", self.envelopes[envelope]);
        Site { member, ..site }
    }

    /// Returns `list` with `envelope` at the end of its channel.
    pub fn insert_envelope(&mut self, list: Id, envelope: Id) -> Id {
        if let Some(&result) = self.insertions.get(&(list, envelope)) {
            return result;
        }
        let mut envelopes = self.lists[list].clone();
        envelopes.push(envelope);
        envelopes.sort_by_key(|&envelope| self.get_channel(envelope));
        let result = self.lists.intern_value(envelopes);
        self.insertions.insert((list, envelope), result);
        result
    }

    pub fn expand_site(&mut self, site: Site) -> Arc<Expansion> {
        if let Some(expansion) = self.expansions.get(&site) {
            return expansion.clone();
        }
        let mut observations = vec![self.member_observations[site.member as usize]];
        let mut steps = Vec::new();
        for step in self.list_steps(site) {
            if step.outputs == EMPTY_LIST {
                let successor = self.expand_site(step.site);
                observations.extend(&self.observation_sets[successor.observations]);
                steps.extend(&successor.steps);
            } else {
                steps.push(step);
            }
        }
        let steps = self.remove_redundant_steps(steps);
        let observations = self.observation_sets.intern_set(observations);
        let expansion = Arc::new(Expansion { steps, observations });
        self.expansions.insert(site, expansion.clone());
        expansion
    }

    fn remove_redundant_steps(&mut self, mut steps: Vec<Step>) -> Vec<Step> {
        let mut seen = FxHashSet::default();
        steps.retain(|step| seen.insert((step.site, step.outputs)));
        for step in &steps {
            for next in self.list_steps(step.site) {
                if next.outputs == EMPTY_LIST {
                    seen.remove(&(next.site, step.outputs));
                }
            }
        }
        steps.retain(|step| seen.contains(&(step.site, step.outputs)));
        steps.shrink_to_fit();
        steps
    }

    /// Returns the single deliveries that are possible at `site`.
    fn list_steps(&mut self, site: Site) -> Vec<Step> {
        let mut steps = Vec::new();
        for &(trigger, inbox) in self.list_removals(site.inbox).iter() {
            let Envelope { sender, input, .. } = &self.envelopes[trigger];
            if self.get_member(site.member).can_handle(*sender, input) {
                let (member, outputs) = self.run_transition(site.member, trigger);
                steps.push(Step { trigger, site: Site { member, inbox }, outputs });
            }
        }
        steps
    }

    fn list_removals(&mut self, inbox: Id) -> Arc<[(Id, Id)]> {
        if let Some(removals) = self.removals.get(&inbox) {
            return removals.clone();
        }
        let (envelopes, mut removals) = (self.lists[inbox].clone(), Vec::new());
        for (index, &envelope) in envelopes.iter().enumerate() {
            if index == 0 || self.get_channel(envelopes[index - 1]) != self.get_channel(envelope) {
                let remaining = [&envelopes[..index], &envelopes[index + 1..]].concat();
                removals.push((envelope, self.lists.intern_value(remaining)));
            }
        }
        self.removals.entry(inbox).or_insert(removals.into()).clone()
    }

    /// Returns a key that is equal for the envelopes that keep their order.
    fn get_channel(&self, id: Id) -> (MemberIndex, MemberIndex, Option<Id>) {
        let Envelope { sender, receiver, route, .. } = self.envelopes[id];
        let is_unordered = matches!(route, Route::Unordered | Route::UnorderedAndWithheld);
        (receiver, sender, is_unordered.then_some(id))
    }

    fn run_transition(&mut self, member_id: Id, envelope: Id) -> (Id, Id) {
        if let Some(&result) = self.transitions.get(&(member_id, envelope)) {
            return result;
        }
        let mut member = self.get_member(member_id).clone();
        let Envelope { sender, receiver: own_index, input, .. } = self.envelopes[envelope].clone();
        let mut outputs = Vec::new();
        for (receivers, input) in member.handle_input(sender, input) {
            for receiver in receivers.iter() {
                let route = (self.select_route)(receiver, &input);
                if route != Route::Dropped {
                    let input = input.clone();
                    let envelope = Envelope { sender: own_index, receiver, route, input };
                    outputs.push(self.envelopes.intern_value(envelope));
                }
            }
        }
        let result = (self.intern_member(member), self.lists.intern_value(outputs));
        self.transitions.insert((member_id, envelope), result);
        result
    }
}
