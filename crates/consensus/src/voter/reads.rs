//! Linearizable reads, without a message of their own.
//!
//! Members send their votes and their seal notice to every member, in order with the echo of the link. So once a majority
//! has echoed a time after a read's arrival, the epoch was unsealed then, and the votes known here cover every write that
//! had executed. A Multi-Paxos leader knows those writes itself, and needs only its lease.
//!
//! A *local read* in timestamp order needs no round trip. Its [`crate::ReadProof`] bounds the timestamps that can have
//! executed elsewhere, and shows that a majority's grants were unexpired. Without one, the echoes still confirm the read.
//!
//! The caller decides for each read whether a lease or a proof may confirm it.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::votes::get_quorum_value;
use crate::capacity::ReleaseCapacity;
use crate::protocol::{Context, Protocol, ReadPosition};
use crate::{Frontier, InstanceId, MemberIndex, ProtocolKind, Release, may_use_streams};

#[derive(Clone, Copy, Debug)]
struct Read {
    request_number: u64,
    key_hash: Option<u64>,
    arrived_at_us: u64,
    position: ReadPosition,
    /// Whether it also waits until no executed instance has overtaken another.
    is_point: bool,
    /// Whether it is a point that waits for a stable instance.
    needs_pause: bool,
}

/// The reads that wait for the links. A lease or a proof confirms them only if `MAY_USE_CLOCKS`.
#[derive(Clone, Debug, Default)]
struct ReadQueue<const MAY_USE_CLOCKS: bool> {
    /// In the order of their starts. The first `confirmed_count` have their final position.
    reads: VecDeque<Read>,
    confirmed_count: usize,
    /// The arrival of the first unconfirmed read. Most polls confirm none, and read no element of `reads`.
    unconfirmed_since_us: Option<u64>,
}

impl<const MAY_USE_CLOCKS: bool> ReadQueue<MAY_USE_CLOCKS> {
    fn push_read(&mut self, read: Read) {
        self.unconfirmed_since_us.get_or_insert(read.arrived_at_us);
        self.reads.push_back(read);
    }

    /// Removes the first read, if it is confirmed and the lanes hold every instance that it must observe.
    fn take_known_read(&mut self, protocol: &dyn Protocol, context: &mut Context) -> Option<Read> {
        let read = self.reads.front()?;
        let is_known = |position: &ReadPosition| {
            context.log.get_end().covers_all(&position.frontier)
                && protocol.knows_position(position, context.log)
        };
        let local_position =
            if MAY_USE_CLOCKS { find_local_position(read, context).filter(is_known) } else { None };
        let position = local_position.or_else(|| {
            Some(read.position).filter(|_| self.confirmed_count > 0).filter(is_known)
        })?;
        if local_position.is_some() {
            context.host.count_event("local_read");
        }
        let read = self.reads.pop_front()?;
        match self.confirmed_count {
            0 => self.unconfirmed_since_us = self.reads.front().map(|read| read.arrived_at_us),
            _ => self.confirmed_count -= 1,
        }
        Some(Read { position, ..read })
    }

    fn confirm_reads(&mut self, context: &Context) {
        let Some(first_arrival_us) = self.unconfirmed_since_us else { return };
        let votes = context.votes;
        let echoes = std::array::from_fn(|member| match member as MemberIndex {
            member if member == votes.own_index => u64::MAX,
            member if votes.connected.contains(member) => context.host.get_link(member).echo_us,
            _ => 0,
        });
        let echo_us = get_quorum_value(echoes, votes.quorum_size);
        let is_leader = context.log.get_epoch().protocol
            == ProtocolKind::MultiPaxos { leader: votes.own_index };
        let lease = context
            .host
            .get_lease()
            .filter(|lease| MAY_USE_CLOCKS && is_leader && echo_us > lease.granted_after_us);
        let confirmed_by_us = lease.map_or(echo_us, |lease| echo_us.max(lease.arrived_by_us));

        if confirmed_by_us < first_arrival_us {
            return;
        }

        let majority = votes.peers.iter().filter(|&member| echoes[usize::from(member)] >= echo_us);
        let frontier = majority
            .map(|member| votes.get_frontier(member))
            .reduce(|left, right| left.join(right));
        for read in self
            .reads
            .range_mut(self.confirmed_count..)
            .take_while(|read| read.arrived_at_us <= confirmed_by_us)
        {
            read.position.frontier = read.position.frontier.join(frontier.unwrap_or_default());
            self.confirmed_count += 1;
        }
        self.unconfirmed_since_us =
            self.reads.get(self.confirmed_count).map(|read| read.arrived_at_us);
    }
}

/// The unanswered reads of one voter.
#[derive(Clone, Debug, Default)]
pub(super) struct Reads {
    quorum_queue: ReadQueue<false>,
    /// It is separate, so that no local read waits for the round trip of a quorum read.
    clock_queue: ReadQueue<true>,
    blocked: FxHashMap<InstanceId, Vec<Read>>,
    blocked_count: usize,
    blocked_point_count: usize,
}

impl Reads {
    pub fn get_count(&self) -> usize {
        self.quorum_queue.reads.len() + self.clock_queue.reads.len() + self.blocked_count
    }

    pub fn list_request_numbers(&self) -> Vec<u64> {
        let queued = self.quorum_queue.reads.iter().chain(&self.clock_queue.reads);
        queued.chain(self.blocked.values().flatten()).map(|read| read.request_number).collect()
    }

    pub fn prefetch_first(&self) {
        let first = self.quorum_queue.reads.front().or(self.clock_queue.reads.front());
        first.into_iter().for_each(epochkv_types::prefetch::prefetch_whole);
    }

    pub fn awaits_links(&self) -> bool {
        !self.quorum_queue.reads.is_empty() || !self.clock_queue.reads.is_empty()
    }

    pub fn start_read(
        &mut self,
        request_number: u64,
        key_hash: Option<u64>,
        arrived_at_us: u64,
        may_use_clocks: bool,
        context: &Context,
    ) {
        let position =
            ReadPosition { frontier: context.log.get_end(), clock: context.host.get_clock() };
        let read = Read {
            request_number,
            key_hash,
            arrived_at_us,
            position,
            is_point: false,
            needs_pause: false,
        };
        match may_use_clocks {
            true => self.clock_queue.push_read(read),
            false => self.quorum_queue.push_read(read),
        }
    }

    pub fn mark_last_as_point(&mut self) {
        self.quorum_queue.reads.back_mut().expect("a quorum read has just started").is_point = true;
    }

    pub fn has_blocked_point(&self) -> bool {
        self.blocked_point_count > 0
    }

    /// Answers the reads that need nothing but the instances executed so far, `executed` included.
    pub fn finish_reads(
        &mut self,
        executed: &[InstanceId],
        release: Release,
        protocol: &dyn Protocol,
        context: &mut Context,
    ) {
        if self.blocked_count > 0 {
            for id in executed {
                for read in self.blocked.remove(id).into_iter().flatten() {
                    self.blocked_count -= 1;
                    self.blocked_point_count -= usize::from(read.needs_pause);
                    self.finish_or_block(read, release, protocol, context);
                }
            }
        }
        self.quorum_queue.confirm_reads(context);
        self.clock_queue.confirm_reads(context);
        while let Some(read) = (self.quorum_queue.take_known_read(protocol, context))
            .or_else(|| self.clock_queue.take_known_read(protocol, context))
        {
            self.finish_or_block(read, release, protocol, context);
        }
        self.quorum_queue.reads.release_capacity();
        self.clock_queue.reads.release_capacity();
        self.blocked.release_capacity();
    }

    fn finish_or_block(
        &mut self,
        read: Read,
        release: Release,
        protocol: &dyn Protocol,
        context: &mut Context,
    ) {
        let blocker = protocol.find_read_blocker(&read.position, read.key_hash, context.log);
        match blocker.or_else(|| read.is_point.then(|| protocol.find_overtaken())?) {
            Some(id) => {
                let needs_pause = read.is_point && !protocol.is_unstable(id);
                self.blocked.entry(id).or_default().push(Read { needs_pause, ..read });
                self.blocked_count += 1;
                self.blocked_point_count += usize::from(needs_pause);
            }
            None => context.host.finish_read(read.request_number, release),
        }
    }
}

/// Returns the position of `read` as a local read, once it has a proof that a majority confirms.
fn find_local_position(read: &Read, context: &Context) -> Option<ReadPosition> {
    let Context { log, votes, host } = context;
    let proof = host.find_read_proof(read.arrived_at_us)?;
    let grantors = votes.peers.intersect(votes.connected).iter();
    let confirming = grantors
        .filter(|&member| host.get_link(member).confirms_local_read(read.arrived_at_us, &proof));
    let is_confirmed = 1 + confirming.count() >= votes.quorum_size;
    let clock = proof.timestamp.min(read.position.clock);
    (is_confirmed && may_use_streams(log.get_epoch()))
        .then_some(ReadPosition { frontier: Frontier::default(), clock })
}
