//! What a running node does when an epoch ends: it logs the transition, opens the successors and tells its peers.
//!
//! The part that a replay of the log repeats is in `range/lifecycle.rs`.

use std::sync::Arc;

use epochkv_consensus::{Cause, Closing, Epoch, RangeId};

use crate::Node;
use crate::durability::{LogRecord, TrustAssessor};
use crate::network::StreamItem;

impl Node {
    /// Polls the replicas that do not vote, opens their successors, and restarts the requests that waited for that.
    pub(crate) fn advance_switches(&mut self) {
        loop {
            let mut has_closed = false;
            for id in self.ranges.take_scheduled(|range| !range.replica.is_voting()) {
                let Some(range) =
                    self.ranges.find_mut(id).filter(|range| !range.replica.is_voting())
                else {
                    continue;
                };
                let wakeup = range.run(&mut self.context, |replica, host| replica.poll(host));
                if let Some(closing) = range.replica.get_executable_closing().cloned() {
                    self.log_and_apply_closing(id, closing);
                    has_closed = true;
                } else if wakeup.at_us.is_some() {
                    // The sealer waits for a report that a lease withholds.
                    self.ranges.request_urgent_visit(id);
                }
            }
            if !has_closed {
                break;
            }
        }
        if !self.ended_ranges.is_empty() {
            let ended_ranges = self.ended_ranges.drain(..).collect();
            self.restart_requests(&ended_ranges);
        }
    }

    /// Logs and executes the chosen `closing` of range `id`, and opens its successors.
    pub(crate) fn log_and_apply_closing(&mut self, id: RangeId, closing: Arc<Closing>) {
        let own_id = self.context.get_own_id();
        let own_member = closing.successors[0].members.iter().find(|member| member.node == own_id);
        let named_boot = own_member.and_then(|member| member.boot);
        let trust =
            TrustAssessor::new(&mut self.ranges, &mut self.context).derive_trust(id, named_boot);
        let (context, was_following) = (&mut self.context, self.catch_ups.contains(id));
        let range = self.ranges.find_mut(id).expect("the range to close exists");
        let (epoch_number, boot) = (range.data.epoch_number, context.boot);
        let was_caught_up = was_following && range.data.supervision.is_caught_up;
        range.data.log_record(
            &LogRecord::Close { range: id, epoch_number, closing: closing.clone(), trust },
            context,
        );
        range.data.send_to_followers(|| StreamItem::Close(epoch_number, closing.clone()), context);
        self.ended_ranges.extend(range.has_routed_requests().then_some(id));
        let successor = &closing.successors[0];
        if successor.range != id
            || !successor.members.iter().any(|member| member.boot == Some(boot))
        {
            range.data.end_streams(context);
        }
        let is_new = |epoch: &&Epoch| epoch.range == id || self.ranges.find(epoch.range).is_none();
        let opened: Vec<_> =
            closing.successors.iter().filter(is_new).map(|epoch| epoch.range).collect();
        let log = self.ranges.apply_closing(id, &closing, trust, context);
        self.adjacent_epochs.insert_closed(log, closing, context.now_us);
        context.count_event("epoch_closed");
        opened.into_iter().for_each(|id| self.open_range(id, was_caught_up));
    }

    /// Starts a replica that holds exactly the state before its epoch.
    pub(crate) fn open_range(&mut self, id: RangeId, is_caught_up: bool) {
        let (context, Some(range)) = (&mut self.context, self.ranges.find_mut(id)) else { return };
        let epoch = range.get_epoch();
        tracing::debug!(
            range = id.0,
            epoch = epoch.number.0,
            protocol = epoch.protocol.get_name(),
            reason = epoch.reason,
            "opened"
        );
        let unnamed = epoch.get_all_members().subtract(epoch.get_named_members());
        if epoch.cause == Cause::Verification {
            self.digest_jobs.request_digest(range, context);
        }
        if range.data.named_index.is_some() {
            range.run(context, |replica, host| replica.start_voting(host));
            for node in range
                .iter_other_nodes(unnamed)
                .filter(|&node| !context.links.is_suspected(node))
                .collect::<Vec<_>>()
            {
                context.links.send_message(node, &range.describe_holding());
            }
            self.recorder.offer_range(range);
            self.catch_ups.stop_stream(id, context);
        } else {
            range.data.supervision.is_caught_up = is_caught_up;
            range.broadcast_message(&range.describe_holding(), context);
        }
        self.replay_early_messages(id);
    }

    pub(crate) fn remove_range(&mut self, id: RangeId) {
        let range = self.ranges.find_mut(id).expect("the range to remove exists");
        range.data.end_streams(&mut self.context);
        self.ended_ranges.extend(range.has_routed_requests().then_some(id));
        // A member that learns of its removal from the directory was probably replaced as unreachable.
        self.recorder.must_report_start |= range.replica.get_own_index().is_some();
        let epoch_number = range.data.epoch_number;
        self.context.log.append_record(&LogRecord::Remove { range: id, epoch_number });
        self.context.count_event("replica_removed");
        self.ranges.remove_replica(id, epoch_number, self.context.log.get_next_position());
    }
}
