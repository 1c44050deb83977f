//! What a replica needs from the node that runs it.

use crate::{Epoch, Instance, LogPosition, MemberIndex, MemberSet, Message, Record, Timestamp};

/// What the link to a member says about every range that the two nodes share.
///
/// The host advances these values only after it has delivered every message that the member sent before them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LinkState {
    /// The latest local time whose frame the member has answered.
    pub echo_us: u64,
    /// The member stamps no further command at or below this timestamp, and permits the execution of those commands.
    pub promise: Timestamp,
    /// The member stamps no further command at or below this timestamp either. Above `promise` its date has not passed, and
    /// the member's local reads rely on nothing there being executed.
    pub dated_promise: Timestamp,
    /// The local time until which the member may rely on the lease that this node granted it.
    pub grant_expiry_us: u64,
    /// The same for the member's local reads in timestamp order.
    pub read_grant_expiry_us: u64,
    /// Whether the member's echoes are grants for this node's local reads.
    pub grants_local_reads: bool,
}

impl LinkState {
    /// Returns whether a connected member had accepted no closing when a read with `proof` arrived at `arrived_at_us`.
    pub fn confirms_local_read(&self, arrived_at_us: u64, proof: &ReadProof) -> bool {
        self.echo_us >= arrived_at_us
            || (self.grants_local_reads && self.echo_us > proof.granted_after_us)
    }
}

/// What two bounded clocks, both read after the arrival of a read, show about the time of that arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReadProof {
    /// No other member had been permitted to use a higher promise of this node.
    pub timestamp: Timestamp,
    /// The grants for the frames that this node sent after this local time were unexpired.
    pub granted_after_us: u64,
}

/// The proof, from two clocks, that recent grants were unexpired when some reads arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    /// The proof holds for reads that arrived at or before this local time.
    pub arrived_by_us: u64,
    /// It holds for members whose [`LinkState::echo_us`] is above this.
    pub granted_after_us: u64,
}

/// When the answer that follows from an execution may leave the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// It depends only on records that are already synced.
    Immediately,
    /// It depends on records that may be unsynced.
    AfterSync,
}

/// The node's clocks, and what it knows about the other members.
pub trait Environment {
    /// Returns the local monotonic time. It is strictly higher after each poll.
    fn get_time_us(&self) -> u64;
    /// Returns a timestamp that is at least every promise given so far, and below every later stamp.
    fn get_clock(&self) -> Timestamp;
    /// Returns a stamp for a new command.
    fn take_timestamp(&mut self) -> Timestamp;
    /// Returns the state of the link to `member`.
    fn get_link(&self, member: MemberIndex) -> LinkState;
    /// Returns the latest lease proof, if lease reads are enabled.
    fn get_lease(&self) -> Option<Lease>;
    /// Returns the proof for a local read that arrived at `arrived_at_us`, once there is one.
    fn find_read_proof(&self, _arrived_at_us: u64) -> Option<ReadProof> {
        None
    }
    /// Returns whether members may rely on grants of this boot, or of the previous one, for their local reads.
    fn grants_local_reads(&self) -> bool {
        false
    }
    /// Returns the members that an operator has declared lost.
    fn get_lost_members(&self) -> MemberSet;
}

/// The node's disk, links and counters.
///
/// The replica keeps running while its records are synced. Log positions tell it how far that has come.
pub trait Effects {
    /// Appends `record` to the write-ahead log.
    fn append_record(&mut self, record: &Record);
    /// Returns the log position whose sync makes every record appended so far durable.
    fn get_log_position(&self) -> LogPosition;
    /// Returns the log position up to which the records are durable.
    fn get_synced_position(&self) -> LogPosition;
    /// Sends `message` to `receivers`, which never include this replica, once every record appended before the end of
    /// the current call to the replica is synced. Later promises and echoes may overtake it.
    fn send_message(&mut self, receivers: MemberSet, message: &Message);
    /// Sends `message` once `position` is synced, behind the messages that waited for that. If it is synced already, the
    /// message precedes every later promise and echo.
    fn send_message_after(
        &mut self,
        position: LogPosition,
        receivers: MemberSet,
        message: &Message,
    );
    /// Returns whether [`Message::ProposeEarly`] may be sent. While it may not, no promise overtakes a message in timestamp order.
    fn may_propose_early(&self) -> bool;
    /// Sends the own [`Message::ProposeEarly`], whose record is appended, to the other named members in a stream, and returns
    /// true. The host then collects every vote on it, this replica's too, for [`crate::Replica::record_stream_votes`].
    ///
    /// It is called only if [`crate::may_use_streams`], and after the sync of the opening.
    fn send_in_stream(&mut self, _message: &Message) -> bool {
        false
    }
    /// Counts one occurrence of a rare branch.
    fn count_event(&mut self, _name: &'static str) {}
}

/// What the replica replicates: the state machine, and the choice of its next epochs.
pub trait Application {
    /// Returns the state machine's expiry horizon.
    fn get_horizon_s(&self) -> u32;
    /// Applies a command to the state machine.
    fn execute_instance(&mut self, instance: &Instance, release: Release);
    /// Answers the read `request_number` from the current state.
    fn finish_read(&mut self, request_number: u64, release: Release);
    /// Returns the successors for a new closing of `epoch`. `reporters` have shown that they hold it.
    fn plan_successors(&mut self, epoch: &Epoch, reporters: MemberSet) -> Vec<Epoch>;
    /// Returns false if the epoch is known to have other `successors`. The replica then neither proposes nor answers a
    /// closing with them, which to the other members is a lost message.
    fn permits_successors(&self, _successors: &[Epoch]) -> bool {
        true
    }
    /// Returns whether evidence from outside the reports permits a closing by a quorum without a trusted majority.
    /// While it is false the sealer proposes nothing, and the host polls the replica when that changes.
    fn check_unverified_quorum(&mut self) -> bool {
        true
    }
    /// Observes reads that `member` has started.
    fn observe_reads(&mut self, _member: MemberIndex, _read_count: u32) {}
}

/// The node, as one replica sees it.
pub trait Host: Environment + Effects + Application {}

impl<T: Environment + Effects + Application> Host for T {}
