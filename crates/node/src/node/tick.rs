//! The periodic work of a node.

use epochkv_consensus::RangeId;

use crate::background_budget::{COMMAND_COST, QUERY_COST, SUCCESSOR_COST, VISIT_COST};
use crate::configuration::DueEntry;
use crate::context::NodeContext;
use crate::range::{Visit, excludes_full_members};
use crate::requests::Caller;
use crate::{Node, Request};

/// The period of the one timer that all ranges and peers share.
pub(super) const TICK_US: u64 = 100_000;
/// The shortest time to a tick that a replica's own deadline brings forward.
pub(super) const MIN_TICK_US: u64 = 5_000;
/// The interval at which idle ranges get a tick too, for their maintenance timers.
const TICKS_PER_SWEEP: u64 = 600;
/// The age from which a request makes its range urgent at every tick, and not only at its arrival.
const URGENT_REQUEST_AGE_US: u64 = 300_000;

impl Node {
    /// Makes the next tick start a round of visits to all ranges.
    pub(super) fn wake_ranges(&mut self) {
        self.ranges.request_full_round();
    }

    pub(super) fn run_tick(&mut self) {
        let now_us = self.context.get_time_us();
        self.next_tick_us = now_us + TICK_US;
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(TICKS_PER_SWEEP) {
            self.wake_ranges();
        }
        self.ranges.refresh_totals();
        self.update_range_peers();
        let NodeContext { links, backoff, .. } = &mut self.context;
        let delays_ms = links.iter_processing_delays_ms(now_us).map(|(_, delay_ms)| delay_ms);
        backoff.record_delays(
            links.get_own_processing_delay_ms(),
            delays_ms.collect(),
            TICK_US,
            now_us,
        );
        let events = links.handle_tick(now_us, TICK_US, backoff);
        events.reset.into_iter().for_each(|node| self.handle_link_reset(node));
        events
            .changed_reachability
            .into_iter()
            .for_each(|node| self.handle_reachability_change(node));
        for node in events.unresponsive {
            self.requests.restart_forwarded_requests(node, &mut self.ranges, &mut self.context);
            let (transactions, mut parts) = self.borrow_transactions();
            transactions.handle_unresponsive_peer(node, &mut parts);
        }
        let max_early_bytes = self.context.get_settings().max_link_buffer_bytes;
        if self.adjacent_epochs.remove_old(now_us, max_early_bytes, &self.ranges) {
            self.context.count_event("closed_epoch_retained");
        }

        self.context.streams.handle_tick(now_us);
        self.context.update_wall_clock(self.ranges.iter_ids().next().is_some());
        let known_leader = self.requests.find_configuration_leader();
        self.configuration.synchronize_directory(known_leader, &mut self.ranges, &mut self.context);
        self.lead_configuration();
        let urgent = self.visit_urgent_ranges();
        self.visit_background_ranges();
        let has_set_aside_files = self.set_aside_files.has_files();
        self.catch_ups.handle_tick(&urgent, has_set_aside_files, &self.ranges, &mut self.context);
        self.submit_internal_commands();
        self.requests.handle_tick(TICK_US, &mut self.ranges, &mut self.context);
        let (transactions, mut parts) = self.borrow_transactions();
        transactions.handle_tick(&mut parts);
        self.handle_expiry_responses();
        self.expiry.holds.handle_tick(TICK_US, &mut self.context);
        self.expiry.resumed_writes.handle_tick(TICK_US, &mut self.context);
        self.context.exchange_fullness();
        self.maintain_files();
        self.context.monitor_failed_neighbors();
        self.context.update_local_reads();
        self.context.select_second_clock();
        self.context.send_gossip();
    }

    pub(super) fn update_range_peers(&mut self) {
        if let Some(members) = self.ranges.take_changed_members() {
            self.context.links.set_range_peers(members, self.context.get_time_us());
        }
    }

    fn lead_configuration(&mut self) {
        let Self { configuration, requests, ranges, context, .. } = self;
        let has_waiting_commands = requests.has_waiting_configuration_commands();
        if let Some(entry) = configuration.lead_log(has_waiting_commands, ranges, context) {
            match entry {
                DueEntry::WaitingCommands => requests.propose_waiting_commands(ranges, context),
                DueEntry::OwnCommand(command) => {
                    requests.propose_own_command(&command, ranges, context)
                }
            }
        }
    }

    fn submit_internal_commands(&mut self) {
        let finished = self.requests.take_finished_commands();
        for command in
            self.configuration.take_commands(finished, &mut self.ranges, &mut self.context)
        {
            self.start_request(Request::Configure(command), Caller::Internal);
        }
    }

    /// Runs at each tick.
    fn maintain_files(&mut self) {
        self.checkpointer.handle_tick(
            self.ranges.get_totals().get_memory_use(),
            &mut self.ranges,
            &mut self.context,
        );
        if let Some(target) = self.checkpointer.find_blocked_target(&self.context) {
            self.catch_ups.restart_snapshots_before(target, &mut self.context);
        }
        let is_finishing_rebuild = self.set_aside_files.has_files()
            && excludes_full_members(&self.context)
            && self.catch_ups.has_recent_rebuild(self.context.get_time_us())
            && self.configuration.holds_assigned_ranges(&self.ranges, &self.context);
        self.context.set_finishing_rebuild(is_finishing_rebuild);
        if self.set_aside_files.is_check_due(self.context.get_time_us()) {
            let is_replaced = self.votes_in_assigned_ranges();
            self.set_aside_files.handle_check(is_replaced, &self.ranges, &mut self.context);
        }
    }

    /// Returns whether the node votes in every range that the latest directory of its peers assigns to it. A removed
    /// replica does not count: its parts may be lost, and their split not yet recorded.
    fn votes_in_assigned_ranges(&self) -> bool {
        let (context, version) = (&self.context, self.context.get_directory().get_version());
        let is_voting = |id| self.ranges.find(id).is_some_and(|range| range.is_serving());
        self.get_status().is_ready
            && context
                .links
                .iter_peers()
                .all(|(_, peer)| peer.get_condition().directory_version <= version)
            && context
                .iter_assigned_routes(context.get_own_id())
                .all(|route| is_voting(route.range))
    }

    /// Visits the ranges that requests wait for, and returns them. They cost no budget, but while too many switches are
    /// unfinished they wait for a later tick, in their order.
    fn visit_urgent_ranges(&mut self) -> Vec<RangeId> {
        let now_us = self.context.get_time_us();
        let arrived_before_us = now_us.saturating_sub(URGENT_REQUEST_AGE_US);
        for id in self.requests.iter_waiting_ranges(arrived_before_us) {
            self.ranges.request_urgent_visit(id);
        }
        self.background_budget.remove_ended_switches(&self.ranges, &self.context.backoff, now_us);
        let mut urgent = self.ranges.advance_visits(now_us);
        let mut postponed = Vec::new();
        urgent.retain(|&id| {
            let is_admitted = id == RangeId::CONFIGURATION
                || self.background_budget.admits_urgent_visit(&self.context.backoff);
            match is_admitted {
                true => self.visit_range(id, true),
                false => postponed.push(id),
            }
            is_admitted
        });
        if !postponed.is_empty() {
            self.context.count_event("urgent_visits_postponed");
            self.ranges.postpone_urgent_visits(postponed);
        }
        urgent
    }

    /// Continues the round of visits for one slice.
    pub(super) fn visit_background_ranges(&mut self) {
        let delay_ms = self.get_max_processing_delay_ms();
        let now_us = self.context.get_time_us();
        self.background_budget.begin_slice(delay_ms, now_us);
        self.background_budget.remove_ended_switches(&self.ranges, &self.context.backoff, now_us);
        while self.background_budget.has_capacity(&self.context.backoff)
            && let Some(id) = self.ranges.draw_from_round(self.context.get_own_id())
        {
            self.visit_range(id, false);
        }
    }

    fn visit_range(&mut self, id: RangeId, is_urgent: bool) {
        let (now_us, context) = (self.context.get_time_us(), &mut self.context);
        let Some(Visit { range, due_at_us, is_ahead_of_round, mut returned_nodes }) =
            self.ranges.begin_visit(id, is_urgent, now_us)
        else {
            return;
        };
        returned_nodes.retain(|&node| !context.links.is_suspected(node));
        for &node in &returned_nodes {
            context.links.send_message(node, &range.describe_holding(context));
        }
        self.catch_ups.report_catch_up_if_due(range, context);
        range.remove_expired_requests();
        range.report_expired_times(context);
        let previous_count = range.replica.get_log().get_unexecuted_count();
        let is_settled = range.supervise_epoch(due_at_us, is_ahead_of_round, context);
        let unexecuted_count = range.replica.get_log().get_unexecuted_count();
        self.configuration.offer_range(range);

        let query_count = range.data.supervision.take_query_count() + returned_nodes.len();
        let budget = &mut self.background_budget;
        let successor_count = range.data.supervision.find_started_successor_count(now_us);
        if successor_count.is_some() {
            budget.record_switch(id, range.data.epoch_number, now_us);
        }
        if !is_urgent {
            let command_count = unexecuted_count.saturating_sub(previous_count);
            budget.charge_cost(
                VISIT_COST
                    + QUERY_COST * query_count as i64
                    + COMMAND_COST * command_count as i64
                    + SUCCESSOR_COST * successor_count.unwrap_or(0) as i64,
            );
        }
        if range.may_be_obsolete() {
            // Only the record shows that a majority of the successor holds the state. Before it, the one member that has
            // opened the successor may fail, and the others must close this epoch again with this replica's report.
            if !self.catch_ups.contains(id) && context.is_recorded_elsewhere(range.get_epoch()) {
                return self.remove_range(id);
            }
            range.remind_members_if_due(context);
            self.catch_ups.follow_if_needed(id, &mut self.ranges, context);
        }
        if !is_settled || unexecuted_count > 0 {
            self.ranges.request_visit(id);
        }
    }
}
