//! Single-decree Paxos on the closing: the sealer, the acceptor and the learner.
//!
//! Different quorums of reports give different valid closings, so nobody acts on one before it is chosen. A member
//! accepts a closing only when it holds everything in it; otherwise the one replica that knew a command could die with it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::answers::Answers;
use super::{Closing, Report};
use crate::{
    BootId, DiskTrust, Entry, Epoch, EpochLog, Frontier, Host, MAX_MEMBERS, MemberIndex, MemberSet,
    Message, Record, Status, SwitchMessage,
};

/// A Paxos ballot. The boot makes it unique even if a sealer has forgotten its earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// Increases with every attempt.
    pub round: u32,
    /// The sealer.
    pub member: MemberIndex,
    /// The sealer's boot.
    pub boot: BootId,
}

impl Ballot {
    /// Returns whether this is the ballot of a cutover, which is below all others.
    pub fn is_cutover(self) -> bool {
        self.round == 0
    }

    /// Returns the ballot of the first attempt of the boot that `epoch` names for `member`, unless it has seen another.
    pub(crate) fn find_first(epoch: &Epoch, member: MemberIndex) -> Option<Self> {
        Some(Self { round: 1, member, boot: epoch.get_member(member).boot? })
    }
}

/// What the switch reads and changes besides its own state.
pub(crate) struct SwitchContext<'a> {
    pub own_index: MemberIndex,
    pub trust: DiskTrust,
    pub log: &'a mut EpochLog,
    pub host: &'a mut dyn Host,
}

impl SwitchContext<'_> {
    fn is_quorum(&self, answers: &Answers) -> bool {
        answers.is_quorum(self.log.get_epoch())
    }

    fn permits_closing(&mut self, closing: &Closing) -> bool {
        let is_permitted = self.host.permits_successors(&closing.successors);
        if !is_permitted {
            self.host.count_event("closing_of_closed_epoch_refused");
        }
        is_permitted
    }
}

/// This member's attempt to close the epoch.
#[derive(Clone, Debug)]
struct Sealer {
    ballot: Ballot,
    answers: Answers,
    reports: Vec<(MemberIndex, Report)>,
    /// The answers from which a closing was last computed.
    examined: Answers,
    closing: Option<Arc<Closing>>,
    has_proposed: bool,
    /// Whether this ballot has counted `closing_awaits_confirmation`.
    awaits_confirmation: bool,
}

/// The volatile state of a sealed member.
#[derive(Clone, Debug, Default)]
pub(crate) struct Switch {
    sealer: Option<Sealer>,
    highest_round: u32,
    /// The reports that arrived before this member's first attempt, from members that anticipated it.
    early_reports: Vec<(MemberIndex, Ballot, Option<Box<Report>>)>,
    /// A promised ballot whose report the next poll sends.
    unanswered_seal: Option<Ballot>,
    /// The highest proposal seen, accepted or not.
    proposal: Option<(Ballot, Arc<Closing>)>,
    acceptances: BTreeMap<Ballot, Answers>,
    chosen_ballot: Option<Ballot>,
    chosen: Option<Arc<Closing>>,
    /// What has been fetched from each member.
    fetched: [Frontier; MAX_MEMBERS],
    /// Messages to this member itself.
    loopback: Vec<SwitchMessage>,
    /// The base of a closing, or a supplier's collected prefix, that this member lacks the executions for.
    missing_base: Option<Frontier>,
}

impl Switch {
    pub fn get_chosen(&self) -> Option<&Arc<Closing>> {
        self.chosen.as_ref()
    }

    /// Returns whether a quorum has accepted the closing of the cutover at its own ballot.
    pub fn is_cutover_chosen(&self) -> bool {
        self.chosen_ballot.is_some_and(Ballot::is_cutover)
    }

    pub fn find_proposal(&self) -> Option<&(Ballot, Arc<Closing>)> {
        self.proposal.as_ref()
    }

    pub fn get_missing_base(&self) -> Option<Frontier> {
        self.missing_base
    }

    /// Returns whether the end of a lease may release an acceptance.
    pub fn is_withholding_answer(&self) -> bool {
        self.proposal.is_some() && self.chosen.is_none()
    }

    /// Returns whether a member has anticipated this member's first ballot, and would reject the `promised` one.
    pub fn has_early_report_above(&self, promised: Option<Ballot>) -> bool {
        self.early_reports.iter().any(|&(_, ballot, _)| Some(ballot) > promised)
    }

    /// Returns the members that have answered the current phase of this member's latest attempt.
    pub fn get_answered(&self) -> Option<MemberSet> {
        let sealer = self.sealer.as_ref()?;
        Some(self.acceptances.get(&sealer.ballot).unwrap_or(&sealer.answers).answered)
    }

    /// Starts phase 1 at a ballot above every known one.
    pub fn start_ballot(&mut self, boot: BootId, context: &mut SwitchContext) {
        let promised_round = context.log.get_header().promised.map_or(0, |ballot| ballot.round);
        self.highest_round = self.highest_round.max(promised_round) + 1;
        let ballot = Ballot { round: self.highest_round, member: context.own_index, boot };
        let (answers, reports, examined) = Default::default();
        self.sealer = Some(Sealer {
            ballot,
            answers,
            reports,
            examined,
            closing: None,
            has_proposed: false,
            awaits_confirmation: false,
        });
        self.fetched = Default::default();
        for (sender, ballot, report) in std::mem::take(&mut self.early_reports) {
            self.handle_report(sender, ballot, report);
        }
        self.send_message(
            context.log.get_epoch().get_all_members(),
            SwitchMessage::Seal(ballot),
            context,
        );
    }

    pub fn handle_message(
        &mut self,
        sender: MemberIndex,
        message: SwitchMessage,
        context: &mut SwitchContext,
    ) {
        let reply_to = MemberSet::from_member(sender);
        if let Some(answer) =
            message.answer_as_unusable().filter(|_| context.trust == DiskTrust::Unusable)
            && message
                .find_proposed_closing()
                .is_none_or(|closing| context.permits_closing(closing))
        {
            context.host.count_event("answered_as_unusable");
            self.send_message(reply_to, answer, context);
        }
        match message {
            SwitchMessage::Seal(ballot) => self.handle_seal(ballot, context),
            SwitchMessage::Report { ballot, report } => self.handle_report(sender, ballot, report),
            SwitchMessage::Reject(ballot) => {
                self.highest_round = self.highest_round.max(ballot.round)
            }
            SwitchMessage::Close { ballot, closing } => {
                if self.proposal.as_ref().is_none_or(|(previous, _)| *previous < ballot) {
                    // The fetch for an earlier ballot may have been lost.
                    self.fetched[usize::from(sender)] = Frontier::default();
                    self.proposal = Some((ballot, closing.clone()));
                }
                self.fetch_missing(sender, closing.base, closing.end, context);
            }
            SwitchMessage::Accepted { ballot, trust } => {
                self.acceptances.entry(ballot).or_default().record_answer(sender, trust);
            }
            SwitchMessage::Chosen(ballot) => self.chosen_ballot = Some(ballot),
            SwitchMessage::Closed(closing) => {
                self.fetch_missing(sender, closing.base, closing.end, context);
                self.chosen = Some(closing);
            }
            SwitchMessage::Fetch { start, end } => {
                for answer in context.log.iter_fetch_answers(start, end) {
                    context.host.send_message(reply_to, &Message::Switch(answer));
                }
            }
            // The members can collect beyond the base of a cutover's closing. Like a base, that prefix was executed and
            // synced by every named member.
            SwitchMessage::Collected(prefix) => {
                if !context.log.get_end().covers_all(&prefix) {
                    context.host.count_event("fetch_below_collected");
                    self.missing_base = Some(prefix);
                }
            }
            SwitchMessage::Supply(id, instance) => {
                if context.log.is_next(id) {
                    context.log.write(
                        Record::Append(id, Entry::new(instance, Status::Copied)),
                        context.host,
                    );
                }
            }
        }
    }

    /// Takes every step that is possible. `may_accept` is false while a lease that this member granted may be in use.
    ///
    /// The majority that chooses a closing includes a member of the lease's majority, so no successor executes a write
    /// that the leader's reads would miss. Phase 1 and the fetches run during that wait.
    pub fn advance_phases(&mut self, may_accept: bool, context: &mut SwitchContext) {
        loop {
            if let Some(ballot) = self.unanswered_seal.take() {
                let report = Some(Box::new(Report::from_log(context.log, context.trust)));
                self.send_message(
                    MemberSet::from_member(ballot.member),
                    SwitchMessage::Report { ballot, report },
                    context,
                );
            }
            self.select_closing(context);
            self.propose_closing(context);
            if may_accept {
                self.accept_proposal(context);
            }
            if self.loopback.is_empty() {
                return self.learn_closing(context);
            }
            for message in std::mem::take(&mut self.loopback) {
                self.handle_message(context.own_index, message, context);
            }
        }
    }

    fn handle_seal(&mut self, ballot: Ballot, context: &mut SwitchContext) {
        if context.trust == DiskTrust::Unusable {
            // A snapshot replaces the volatile state. Without this record the sealer would then use its ballot again for
            // another closing, and the acceptances of both would count as one quorum.
            let is_highest = context.log.get_header().promised < Some(ballot);
            if ballot.member == context.own_index && is_highest {
                context.log.write(Record::Promise(ballot), context.host);
            }
            return;
        }
        match context.log.get_header().promised {
            Some(promised) if promised > ballot => {
                context.host.count_event("seal_rejected");
                self.send_message(
                    MemberSet::from_member(ballot.member),
                    SwitchMessage::Reject(promised),
                    context,
                );
            }
            _ => {
                context.log.write(Record::Promise(ballot), context.host);
                self.unanswered_seal = Some(ballot);
            }
        }
    }

    fn handle_report(&mut self, sender: MemberIndex, ballot: Ballot, report: Option<Box<Report>>) {
        if self.sealer.is_none() {
            return self.early_reports.push((sender, ballot, report));
        }
        let is_expected = |sealer: &&mut Sealer| {
            sealer.ballot == ballot && !sealer.answers.answered.contains(sender)
        };
        let Some(sealer) = self.sealer.as_mut().filter(is_expected) else { return };
        sealer.answers.record_answer(
            sender,
            report.as_ref().map_or(DiskTrust::Unusable, |report| report.trust),
        );
        sealer.reports.extend(report.map(|report| (sender, *report)));
    }

    /// Ends phase 1: adopts the closing accepted at the highest ballot, or computes one.
    fn select_closing(&mut self, context: &mut SwitchContext) {
        let Some(sealer) = &mut self.sealer else { return };
        if sealer.closing.is_some() || sealer.examined == sealer.answers {
            return;
        }
        if !context.is_quorum(&sealer.answers) {
            let lost = context.host.get_lost_members();
            if sealer.answers.needs_confirmation(context.log.get_epoch(), lost)
                && !std::mem::replace(&mut sealer.awaits_confirmation, true)
            {
                context.host.count_event("closing_awaits_confirmation");
            }
            return;
        }
        if !sealer.answers.has_trusted_majority(context.log.get_epoch())
            && !context.host.check_unverified_quorum()
        {
            return;
        }
        sealer.examined = sealer.answers;
        let accepted = sealer.reports.iter().filter_map(|(_, report)| report.accepted.as_ref());
        let closing = match accepted.max_by_key(|(ballot, _)| ballot) {
            Some((_, closing)) => {
                context.host.count_event("closing_adopted");
                closing.clone()
            }
            None => {
                let epoch = context.log.get_epoch();
                let Some(closing) = Closing::from_reports(epoch, &sealer.reports, &mut |name| {
                    context.host.count_event(name)
                }) else {
                    return;
                };
                Arc::new(Closing {
                    successors: context.host.plan_successors(epoch, sealer.answers.usable),
                    ..closing
                })
            }
        };
        if !context.permits_closing(&closing) {
            return;
        }
        sealer.closing = Some(closing.clone());
        for (reporter, report) in std::mem::take(&mut sealer.reports) {
            self.fetch_missing(reporter, closing.base, report.end.meet(closing.end), context);
        }
    }

    /// Starts phase 2 once the sealer can supply everything in the closing.
    fn propose_closing(&mut self, context: &mut SwitchContext) {
        let Some(Sealer { ballot, closing: Some(closing), has_proposed, .. }) = &mut self.sealer
        else {
            return;
        };
        if !*has_proposed && context.log.get_end().covers_all(&closing.end) {
            *has_proposed = true;
            let message = SwitchMessage::Close { ballot: *ballot, closing: closing.clone() };
            self.send_message(context.log.get_epoch().get_all_members(), message, context);
        }
    }

    fn accept_proposal(&mut self, context: &mut SwitchContext) {
        let Some((ballot, closing)) = &self.proposal else { return };
        let (ballot, header) = (*ballot, context.log.get_header());
        let is_accepted = header.accepted.as_ref().is_some_and(|(accepted, _)| *accepted == ballot);
        let is_permitted = context.trust != DiskTrust::Unusable && header.promised <= Some(ballot);
        if !is_accepted
            && is_permitted
            && context.log.holds_closing(closing)
            && context.permits_closing(closing)
        {
            context.log.write(Record::Accept(ballot, closing.clone()), context.host);
            let accepted = SwitchMessage::Accepted { ballot, trust: context.trust };
            self.send_message(context.log.get_epoch().get_all_members(), accepted, context);
        }
    }

    fn learn_closing(&mut self, context: &mut SwitchContext) {
        if self.chosen_ballot.is_none() {
            self.chosen_ballot = self
                .acceptances
                .iter()
                .find(|(_, answers)| context.is_quorum(answers))
                .map(|(&ballot, _)| ballot);
            // Only the sealer receives the answers of unusable members, so the others may not see the quorum.
            if let Some(ballot) =
                self.chosen_ballot.filter(|ballot| ballot.member == context.own_index)
            {
                let others = context
                    .log
                    .get_epoch()
                    .get_all_members()
                    .subtract(MemberSet::from_member(ballot.member));
                self.send_message(others, SwitchMessage::Chosen(ballot), context);
            }
        }
        // Every proposal at or above a chosen ballot has the chosen value.
        if let (Some(chosen_ballot), Some((ballot, closing))) = (self.chosen_ballot, &self.proposal)
            && *ballot >= chosen_ballot
        {
            self.chosen = Some(closing.clone());
        }
    }

    fn fetch_missing(
        &mut self,
        source: MemberIndex,
        base: Frontier,
        end: Frontier,
        context: &mut SwitchContext,
    ) {
        if !context.log.get_executed().covers_all(&base) {
            self.missing_base = Some(base);
        }
        let start = context.log.get_end();
        let fetched = &mut self.fetched[usize::from(source)];
        if !start.join(*fetched).covers_all(&end) {
            *fetched = end;
            context.host.count_event("closing_fetch");
            self.send_message(
                MemberSet::from_member(source),
                SwitchMessage::Fetch { start, end },
                context,
            );
        }
    }

    fn send_message(
        &mut self,
        mut receivers: MemberSet,
        message: SwitchMessage,
        context: &mut SwitchContext,
    ) {
        if receivers.contains(context.own_index) {
            receivers.remove(context.own_index);
            self.loopback.push(message.clone());
        }
        context.host.send_message(receivers, &Message::Switch(message));
    }
}
