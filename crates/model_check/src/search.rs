//! Depth-first search over the global states.

use std::collections::VecDeque;

use epochkv_consensus::{MemberIndex, MemberSet};
use rustc_hash::FxHashSet;

use crate::interner::Id;
use crate::member::{Input, Member};
use crate::scenario::{Route, Scenario};
use crate::sites::{EMPTY_LIST, Envelope, Site, Sites, Step};
use crate::{MEMBER_COUNT, QUORUM_SIZE, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub sites: [Site; MEMBER_COUNT],
    /// The list of envelopes with [`Route::Withheld`].
    pub withheld: Id,
    /// The request numbers that the read must observe, one bit each. All bits are set if it must not be answered.
    pub read_requirement: u8,
    started_write_count: u8,
    /// The interchangeable members that have sent nothing yet.
    pub idle_members: MemberSet,
}

impl State {
    /// Returns the state after the setup of `scenario`, with the scripts in the inboxes.
    pub fn from_scenario(scenario: &Scenario, sites: &mut Sites) -> Self {
        let members = run_setup(scenario);
        let build_site = |member: Member| {
            let receiver = member.host.own_index;
            let script = scenario.scripts.iter().filter(|(index, _)| *index == receiver);
            let intern_input = |(_, input): &(_, Input)| {
                let (route, input) = (Route::Ordered, input.clone());
                sites.envelopes.intern_value(Envelope { sender: receiver, receiver, route, input })
            };
            let envelopes: Vec<_> = script.map(intern_input).collect();
            let member = sites.intern_member(member);
            sites.build_site(member, envelopes)
        };
        Self {
            sites: members.map(build_site),
            withheld: EMPTY_LIST,
            read_requirement: 0,
            started_write_count: 0,
            idle_members: scenario.interchangeable,
        }
    }

    /// Returns the set of observations of each member.
    pub fn get_observation_sets(&self, sites: &mut Sites) -> [Id; MEMBER_COUNT] {
        self.sites.map(|site| sites.expand_site(site).observations)
    }

    /// Returns the state after `step` of `member`, or `None` if a symmetric order of steps stands for it.
    fn apply_step(&self, member: MemberIndex, step: Step, sites: &mut Sites) -> Option<Self> {
        if self.idle_members.contains(member) && self.idle_members.iter().next() != Some(member) {
            return None;
        }
        let mut next = *self;
        next.idle_members.remove(member);
        match sites.envelopes[step.trigger].input {
            Input::Write(command) | Input::WriteAt(command, _)
                if command.request_number != self.started_write_count.into() =>
            {
                return None;
            }
            Input::Write(_) | Input::WriteAt(..) => next.started_write_count += 1,
            Input::Read => next.read_requirement = self.compute_read_requirement(sites),
            _ => {}
        }
        next.sites[usize::from(member)] = step.site;
        for index in 0..sites.lists[step.outputs].len() {
            let envelope = sites.lists[step.outputs][index];
            let Envelope { receiver, route, .. } = sites.envelopes[envelope];
            if matches!(route, Route::Withheld | Route::UnorderedAndWithheld) {
                next.withheld = sites.insert_envelope(next.withheld, envelope);
            }
            if route != Route::Withheld {
                let site = &mut next.sites[usize::from(receiver)];
                *site = sites.receive_envelope(*site, envelope);
            }
        }
        Some(next)
    }

    /// A read must observe whatever any member can have executed. Once a majority has sealed, that includes the writes of
    /// a successor epoch.
    fn compute_read_requirement(&self, sites: &mut Sites) -> u8 {
        let is_sealed = |site: &&Site| sites.get_member(site.member).has_announced_seal();
        if self.sites.iter().filter(is_sealed).count() >= QUORUM_SIZE {
            return u8::MAX;
        }
        let sets = self.get_observation_sets(sites);
        // A local reader observes what it has executed itself, and need not observe what its inbox would let it execute.
        let sets = (self.sites.iter().zip(sets))
            .filter(|(site, _)| sites.get_member(site.member).host.read_proof.is_none());
        let observations = sets.flat_map(|(_, set)| &sites.observation_sets[set]);
        observations.fold(0, |request_numbers, &id| {
            request_numbers | sites.observations[id].get_executed_request_numbers()
        })
    }
}

fn run_setup(scenario: &Scenario) -> [Member; MEMBER_COUNT] {
    let epoch = scenario.build_epoch();
    let mut members = std::array::from_fn(|index| {
        let mut member = Member::open_voter(&epoch, index as MemberIndex, scenario.slow_openers);
        member.host.lost_members = scenario.lost_members;
        member
    });
    for (index, input, participants) in &scenario.setup {
        let mut queue = VecDeque::from([(*index, *index, input.clone())]);
        while let Some((sender, receiver, input)) = queue.pop_front() {
            for (receivers, output) in members[usize::from(receiver)].handle_input(sender, input) {
                let receivers = receivers.intersect(*participants).iter();
                queue.extend(receivers.map(|next| (receiver, next, output.clone())));
            }
        }
    }
    members
}

/// Calls `check_state` once for each state that `initial` reaches, and returns their count.
pub fn visit_states(
    initial: State,
    sites: &mut Sites,
    mut check_state: impl FnMut(&State, &mut Sites) -> Result<(), Violation>,
) -> Result<usize, Violation> {
    let mut visited = FxHashSet::from_iter([initial]);
    visit_state(&initial, &mut visited, sites, &mut check_state)?;
    Ok(visited.len())
}

/// The depth of the recursion is the length of one run, which is below a hundred steps.
fn visit_state(
    state: &State,
    visited: &mut FxHashSet<State>,
    sites: &mut Sites,
    check_state: &mut impl FnMut(&State, &mut Sites) -> Result<(), Violation>,
) -> Result<(), Violation> {
    check_state(state, sites)?;
    for (member, site) in (0..).zip(state.sites) {
        for &step in &sites.expand_site(site).steps {
            if let Some(next) = state.apply_step(member, step, sites)
                && visited.insert(next)
                && let Err(mut violation) = visit_state(&next, visited, sites, check_state)
            {
                let Envelope { sender, input, .. } = &sites.envelopes[step.trigger];
                violation.trace.push(format!("member {member} from {sender}: {input:?}"));
                return Err(violation);
            }
        }
    }
    Ok(())
}
