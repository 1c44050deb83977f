//! The commands of the scripts, on three members with ordered links. All writes and reads are on one key.
//!
//! | Command | Effect |
//! |---|---|
//! | `open PROTOCOL` | Every member opens the epoch and hears that the others have. Member 0 leads Multi-Paxos. |
//! | `write MEMBER VALUE`, `read MEMBER` | Starts a request. |
//! | `write-at MEMBER VALUE TIMESTAMP` | Proposes a write at that timestamp, or prints the refusal. |
//! | `sync MEMBER` | Completes the member's sync. |
//! | `deliver SENDER RECEIVER` | Delivers the messages that have left. |
//! | `heartbeat SENDER RECEIVER` | The same, and then the sender's promise and its echo of the present time. |
//! | `drop SENDER RECEIVER` | Loses the messages that have left, and tells the receiver of the gap. |
//! | `clock MEMBER TIMESTAMP` | Advances the member's clock. |
//! | `seal MEMBER` | Starts a ballot. |
//! | `cutover DELAY` | Member 0 announces that the lanes end when the clocks have advanced by that much. |
//! | `submit-early SENDER RECEIVER BOOT VALUE` | Delivers a write that this boot of the sender sent before it opened the epoch. |
//! | `anticipate MEMBER SEALER` | Seals, and reports to the sealer before its `Seal` arrives. |
//! | `share MEMBER FAILED` | Sends the end of the failed member's lane to the third one. |
//! | `restart MEMBER` | Cuts the power, and starts from the synced records. |
//! | `reload-unusable MEMBER` | Makes the member unusable and keeps only its log, as a snapshot does. The boot stays. |
//! | `settle MEMBER...` | Syncs those members and delivers between them until nothing changes. |

use std::collections::BTreeMap;
use std::error::Error;

use epochkv_consensus::*;
use goldenscript::{Command, Context, Runner};

use super::host::ScriptHost;

const MEMBER_COUNT: MemberIndex = 3;

#[derive(Default)]
pub struct Cluster {
    /// Selects the queue of the reads. No member has a lease or a proof, so both queues must give the same output.
    pub may_use_clocks: bool,
    members: Vec<(Replica, ScriptHost)>,
    links: BTreeMap<(MemberIndex, MemberIndex), Vec<Message>>,
    output: String,
}

impl Runner for Cluster {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        let mut consumer = command.consume_args();
        let arguments: Vec<_> = std::iter::from_fn(|| consumer.next_pos()).collect();
        match (command.name.as_str(), arguments.as_slice()) {
            ("open", [protocol]) => self.open_epoch(protocol)?,
            ("write", [member, value]) => self.submit_write(member.parse()?, value),
            ("write-at", [member, value, timestamp]) => {
                let (member, timestamp) = (member.parse()?, Timestamp(timestamp.parse()?));
                self.run_step(member, |replica, host| {
                    let result =
                        replica.propose_at(create_proposal(member, value), timestamp, host);
                    host.events.extend(result.err().map(|refusal| format!("refuses: {refusal:?}")));
                });
            }
            ("read", [member]) => {
                let may_use_clocks = self.may_use_clocks;
                self.run_step(member.parse()?, |replica, host| {
                    replica.start_read(0, Some(0), host.time_us, may_use_clocks, host)
                });
            }
            ("sync", [member]) => self.run_step(member.parse()?, |_, host| host.sync_records()),
            ("deliver", [sender, receiver]) => {
                self.deliver_messages(sender.parse()?, receiver.parse()?)
            }
            ("heartbeat", [sender, receiver]) => {
                self.deliver_heartbeat(sender.parse()?, receiver.parse()?)
            }
            ("drop", [sender, receiver]) => self.drop_messages(sender.parse()?, receiver.parse()?),
            ("clock", [member, timestamp]) => {
                let timestamp = Timestamp(timestamp.parse()?);
                self.run_step(member.parse()?, |_, host| host.clock = timestamp);
            }
            ("seal", [member]) => self
                .run_step(member.parse()?, |replica, host| replica.start_switch(BootId(1), host)),
            ("cutover", [delay]) => {
                let delay_us = delay.parse()?;
                self.run_step(0, |replica, host| replica.start_cutover(delay_us, host));
            }
            ("submit-early", [sender, receiver, boot, value]) => {
                let proposal = create_proposal(0, value);
                let message = Message::SubmitEarly { boot: BootId(boot.parse()?), proposal };
                let sender = sender.parse()?;
                self.run_step(receiver.parse()?, |replica, host| {
                    replica.handle_message(sender, message, host)
                });
            }
            ("anticipate", [member, sealer]) => {
                let sealer = sealer.parse()?;
                self.run_step(member.parse()?, |replica, host| {
                    replica.anticipate_seal(sealer, host)
                });
            }
            ("share", [member, failed]) => {
                let failed = MemberSet::from_member(failed.parse()?);
                self.run_step(member.parse()?, |replica, host| {
                    replica.share_failed_lanes(failed, host)
                });
            }
            ("restart", [member]) => self.restart_member(member.parse()?),
            ("reload-unusable", [member]) => {
                let member = member.parse()?;
                self.run_step(member, |replica, _| {
                    let log = replica.get_log().clone();
                    *replica = Replica::new(log, Some(member), DiskTrust::Unusable, 0);
                });
            }
            ("settle", members) => self.settle_members(
                members
                    .iter()
                    .map(|member| member.parse::<MemberIndex>())
                    .collect::<Result<_, _>>()?,
            ),
            _ => return Err(format!("invalid command {command:?}").into()),
        }
        Ok(std::mem::take(&mut self.output))
    }
}

impl Cluster {
    fn open_epoch(&mut self, name: &str) -> Result<(), String> {
        let members = MemberSet((1 << MEMBER_COUNT) - 1);
        let protocols = [
            ProtocolKind::MultiPaxos { leader: 0 },
            ProtocolKind::Dependency,
            ProtocolKind::Timestamp { proposers: members },
        ];
        let protocol = protocols.into_iter().find(|protocol| protocol.get_name() == name);
        let nodes = members
            .iter()
            .map(|index| Member { node: NodeId(index.into()), boot: Some(BootId(1)) });
        let epoch =
            Epoch::create_initial(RangeId(1), nodes.collect(), protocol.ok_or("unknown protocol")?);
        for member in members.iter() {
            let replica =
                Replica::new(EpochLog::new(epoch.clone(), 0), Some(member), DiskTrust::Trusted, 0);
            self.members.push((replica, ScriptHost::default()));
            self.run_step(member, |replica, host| replica.start_voting(host));
        }
        self.settle_members(members);
        self.output.clear();
        Ok(())
    }

    fn submit_write(&mut self, origin: MemberIndex, value: &str) {
        self.run_step(origin, |replica, host| {
            let proposer = match replica.get_log().get_epoch().protocol {
                ProtocolKind::MultiPaxos { leader } => leader,
                ProtocolKind::Dependency | ProtocolKind::Timestamp { .. } => origin,
            };
            replica.submit_command(create_proposal(origin, value), proposer, host);
        });
    }

    fn deliver_messages(&mut self, sender: MemberIndex, receiver: MemberIndex) {
        let Some(messages) = self.links.remove(&(sender, receiver)) else { return };
        self.run_step(receiver, |replica, host| {
            messages.into_iter().for_each(|message| replica.handle_message(sender, message, host));
        });
    }

    fn deliver_heartbeat(&mut self, sender: MemberIndex, receiver: MemberIndex) {
        self.deliver_messages(sender, receiver);
        let promise = self.members[usize::from(sender)].1.clock;
        self.run_step(receiver, |_, host| {
            host.links[usize::from(sender)] = LinkState {
                echo_us: host.time_us,
                promise,
                dated_promise: promise,
                ..LinkState::default()
            };
        });
    }

    fn drop_messages(&mut self, sender: MemberIndex, receiver: MemberIndex) {
        self.links.remove(&(sender, receiver));
        self.run_step(receiver, |replica, _| replica.disconnect_member(sender));
    }

    fn restart_member(&mut self, member: MemberIndex) {
        self.run_step(member, |replica, host| {
            *host = host.restart_host();
            let mut log = EpochLog::new(replica.get_log().get_epoch().clone(), 0);
            for record in &host.synced_records {
                log.apply(record.clone());
            }
            *replica = Replica::new(log, Some(member), DiskTrust::Trusted, 0);
        });
    }

    fn settle_members(&mut self, members: MemberSet) {
        loop {
            let is_inside = |link: &(_, _)| members.contains(link.0) && members.contains(link.1);
            let is_unsynced =
                |&member: &MemberIndex| self.members[usize::from(member)].1.has_unsynced_outputs();
            if let Some(member) = members.iter().find(is_unsynced) {
                self.run_step(member, |_, host| host.sync_records());
            } else if let Some((sender, receiver)) = self.links.keys().copied().find(is_inside) {
                self.deliver_messages(sender, receiver);
            } else {
                return;
            }
        }
    }

    /// Runs `step` on `member`, polls it, and prints what it has sent and executed.
    fn run_step(&mut self, member: MemberIndex, step: impl FnOnce(&mut Replica, &mut ScriptHost)) {
        let (replica, host) = &mut self.members[usize::from(member)];
        let was_closed = replica.get_executable_closing().is_some();
        host.time_us += 1;
        step(replica, host);
        replica.poll(host);
        if let Some(closing) = replica.get_executable_closing().filter(|_| !was_closed) {
            let mut values = Vec::new();
            replica.get_log().clone().execute_closing(closing, |instance| {
                values.push(instance.proposal.payload.clone())
            });
            host.events.push(format!("closes the epoch, and executes {values:?}"));
            let reads = replica.list_closing_reads().iter();
            host.events.extend(reads.map(|_| "reads after the closing".to_owned()));
        }
        for (receivers, message) in std::mem::take(&mut host.sent_messages) {
            let receivers: Vec<_> = receivers.iter().collect();
            if !receivers.is_empty() && !matches!(message, Message::Progress { .. }) {
                self.output +=
                    &format!("{member} -> {receivers:?} {}\n", describe_message(&message));
            }
            for receiver in receivers {
                self.links.entry((member, receiver)).or_default().push(message.clone());
            }
        }
        self.output.extend(host.events.drain(..).map(|event| format!("{member} {event}\n")));
    }
}

fn create_proposal(origin: MemberIndex, value: &str) -> Proposal {
    Proposal { key_hash: 0, origin, request_number: 0, payload: value.to_owned().into() }
}

fn describe_message(message: &Message) -> String {
    match message {
        Message::Submit(proposal) => format!("Submit {:?}", proposal.payload),
        Message::Propose { index, instance } => {
            format!("Propose {index} {:?} {:?}", instance.proposal.payload, instance.order)
        }
        Message::ProposeEarly { index, instance } => {
            format!("ProposeEarly {index} {:?} {:?}", instance.proposal.payload, instance.order)
        }
        Message::Acknowledge(id) => format!("Acknowledge {}.{}", id.lane, id.index),
        Message::Dependency(message) => format!("{message:?}"),
        Message::Cutover(CutoverMessage::Plan(plan)) => format!("Plan ends at {}", plan.ends_at),
        Message::Cutover(CutoverMessage::LaneEnd { .. }) => "LaneEnd".to_owned(),
        Message::Switch(message) => describe_switch_message(message),
        message => format!("{message:?}"),
    }
}

fn describe_switch_message(message: &SwitchMessage) -> String {
    match message {
        SwitchMessage::Seal(ballot) => format!("Seal round {}", ballot.round),
        SwitchMessage::Report { report: Some(report), .. } => {
            format!("Report end {:?}, has accepted: {}", report.end.0, report.accepted.is_some())
        }
        SwitchMessage::Close { closing, .. } => format!("Close end {:?}", closing.end.0),
        SwitchMessage::Accepted { ballot, .. } => format!("Accepted round {}", ballot.round),
        SwitchMessage::Chosen(ballot) => format!("Chosen round {}", ballot.round),
        SwitchMessage::Supply(id, _) => format!("Supply {}.{}", id.lane, id.index),
        message => format!("{message:?}"),
    }
}
