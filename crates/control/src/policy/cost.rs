//! Predicts a protocol's latency. A pure function of the delays, the demand and the conflict share.

use epochkv_consensus::{MemberIndex, MemberSet, ProtocolKind};
use smallvec::SmallVec;

use super::demand::Demand;
use super::network::Network;

/// The share of the slowest requests whose mean latency is part of the cost.
const TAIL_SHARE: f32 = 0.1;

/// The mean time until a proposer sends its next promise.
const PROMISE_DELAY_MS: f32 = 2.0;

/// A gain of this share of the cost is too large for the noise of the demand estimate.
const DECISIVE_GAIN_SHARE: f32 = 0.3;

/// What the promise delay of local reads adds to the longest one-way delay, for the time between frames and a cycle.
const PROMISE_MARGIN_US: u64 = 15_000;
const MAX_PROMISE_DELAY_US: u64 = 250_000;

/// Returns how long a node with local reads delays its promises, if `max_round_trip_us` is the longest between members.
pub fn compute_promise_delay_us(max_round_trip_us: u64) -> u64 {
    (max_round_trip_us / 2 + PROMISE_MARGIN_US).min(MAX_PROMISE_DELAY_US)
}

/// The inputs of a prediction.
#[derive(Clone)]
pub(super) struct CostModel {
    /// The delays, each with its share of the time.
    pub networks: Vec<(Network, f32)>,
    pub named: MemberSet,
    pub demand: Demand,
    /// The weight of the slowest tenth in the cost. The mean has the rest.
    pub tail_weight: f32,
    pub has_lease_reads: bool,
    pub has_local_reads: bool,
    pub timestamp_surcharge_percent: f32,
    /// It applies only if every named member proposes: otherwise some member is slow, and the risk of a stall is real.
    pub timestamp_credit_percent: f32,
}

/// The latency of one request, without and with a concurrent write to its key.
#[derive(Clone, Copy, Debug)]
struct Latency {
    alone_ms: f32,
    conflicting_ms: f32,
}

/// The latencies at one origin.
#[derive(Clone, Copy, Debug)]
struct Prediction {
    write: Latency,
    read: Latency,
}

/// Latencies in milliseconds, each with its probability.
type Distribution = SmallVec<[(f32, f32); 32]>;

impl CostModel {
    /// Returns the cost of `protocol` in milliseconds: the weighted mean latency and the mean latency of the
    /// slowest tenth, for writes and for reads.
    pub fn compute_cost_ms(&self, protocol: ProtocolKind) -> f32 {
        let (mut writes, mut reads) = (Distribution::new(), Distribution::new());
        for (network, time_share) in &self.networks {
            for origin in self.named.iter() {
                let Prediction { write, read } = self.predict_latencies(protocol, network, origin);
                let index = usize::from(origin);
                self.add_latency(&mut writes, write, time_share * self.demand.write_shares[index]);
                self.add_latency(&mut reads, read, time_share * self.demand.read_shares[index]);
            }
        }
        let write_weight = self.demand.write_weight;
        let cost_ms = write_weight * summarize_distribution(writes, self.tail_weight)
            + (1.0 - write_weight) * summarize_distribution(reads, self.tail_weight);
        match protocol {
            ProtocolKind::Timestamp { proposers } => {
                let credit_percent =
                    if proposers == self.named { self.timestamp_credit_percent } else { 0.0 };
                cost_ms * (1.0 + (self.timestamp_surcharge_percent - credit_percent) / 100.0)
            }
            _ => cost_ms,
        }
    }

    /// Returns the first of `candidates` with the lowest cost, and that cost.
    pub fn find_cheapest(
        &self,
        candidates: impl IntoIterator<Item = ProtocolKind>,
    ) -> Option<(ProtocolKind, f32)> {
        let costs =
            candidates.into_iter().map(|protocol| (protocol, self.compute_cost_ms(protocol)));
        costs.min_by(|a, b| a.1.total_cmp(&b.1))
    }

    /// Returns whether the change from `previous_demand` alone makes `candidate` decisively cheaper than `current`.
    ///
    /// The last tenth of a move of the traffic empties the slowest tenth, so a small change can halve a leader's cost.
    pub fn is_gain_caused_by_demand(
        &self,
        current: ProtocolKind,
        candidate: ProtocolKind,
        previous_demand: &Demand,
    ) -> bool {
        let compute_gain_share =
            |model: &Self| 1.0 - model.compute_cost_ms(candidate) / model.compute_cost_ms(current);
        let previous_model = Self { demand: *previous_demand, ..self.clone() };
        compute_gain_share(self) - compute_gain_share(&previous_model).max(0.0)
            > DECISIVE_GAIN_SHARE
    }

    /// Returns the majority round trip, averaged over the named members and over time.
    pub fn get_mean_majority_ms(&self) -> f32 {
        self.networks
            .iter()
            .map(|(network, time_share)| network.get_mean_majority_ms(self.named) * time_share)
            .sum()
    }

    fn add_latency(&self, distribution: &mut Distribution, latency: Latency, probability: f32) {
        let conflict_share = self.demand.conflict_share;
        distribution.push((latency.alone_ms, probability * (1.0 - conflict_share)));
        distribution.push((latency.conflicting_ms, probability * conflict_share));
    }

    fn predict_latencies(
        &self,
        protocol: ProtocolKind,
        network: &Network,
        origin: MemberIndex,
    ) -> Prediction {
        match protocol {
            ProtocolKind::MultiPaxos { leader } => {
                self.predict_multi_paxos(leader, network, origin)
            }
            ProtocolKind::Dependency => self.predict_dependency_order(network, origin),
            ProtocolKind::Timestamp { proposers } => {
                let prediction = predict_timestamp_order(proposers, network, origin);
                match self.has_local_reads && proposers == self.named {
                    true => self.predict_local_reads(prediction.write, network, origin),
                    false => prediction,
                }
            }
        }
    }

    /// A `write` also waits for the promise delay. A read waits only for what that delay does not cover: the farthest
    /// member's promise, and the commit of a conflicting write.
    fn predict_local_reads(
        &self,
        write: Latency,
        network: &Network,
        origin: MemberIndex,
    ) -> Prediction {
        let longest_us = (network.get_max_round_trip_ms(self.named) * 1e3) as u64;
        let delay_ms = compute_promise_delay_us(longest_us) as f32 / 1e3;
        let delays_ms = self.named.iter().map(|member| network.get_one_way_ms(member, origin));
        Prediction {
            write: Latency {
                alone_ms: write.alone_ms.max(delay_ms),
                conflicting_ms: write.conflicting_ms.max(delay_ms),
            },
            read: Latency {
                alone_ms: (delays_ms.fold(0.0, f32::max) - delay_ms).max(0.0),
                conflicting_ms: (write.conflicting_ms - delay_ms).max(0.0),
            },
        }
    }

    /// The origin learns from the acceptors. A conflicting read waits until the origin has learned the write.
    fn predict_multi_paxos(
        &self,
        leader: MemberIndex,
        network: &Network,
        origin: MemberIndex,
    ) -> Prediction {
        let write_ms =
            network.get_one_way_ms(origin, leader) + network.get_learn_ms(leader, origin);
        let read_ms = if origin == leader && self.has_lease_reads {
            0.0
        } else {
            network.get_majority_ms(origin)
        };
        Prediction {
            write: Latency { alone_ms: write_ms, conflicting_ms: write_ms },
            read: Latency { alone_ms: read_ms, conflicting_ms: read_ms.max(write_ms) },
        }
    }

    /// A conflict costs one more round, of this command or of a dependency, and up to three as chains form.
    /// A read arrives on average halfway through that wait.
    fn predict_dependency_order(&self, network: &Network, origin: MemberIndex) -> Prediction {
        let alone_ms = network.get_majority_ms(origin);
        let wait_ms =
            network.get_mean_majority_ms(self.named) * (1.0 + 2.0 * self.demand.conflict_share);
        Prediction {
            write: Latency { alone_ms, conflicting_ms: alone_ms + wait_ms },
            read: Latency { alone_ms, conflicting_ms: alone_ms + wait_ms / 2.0 },
        }
    }
}

/// A command needs a majority and every proposer's promise; with a conflict, also a majority for each proposer's
/// earlier commands. An origin that is no proposer submits its writes through the nearest one.
fn predict_timestamp_order(
    proposers: MemberSet,
    network: &Network,
    origin: MemberIndex,
) -> Prediction {
    let get_delay_ms = |proposer: MemberIndex| network.get_one_way_ms(proposer, origin);
    let nearest = proposers
        .iter()
        .min_by(|&a, &b| get_delay_ms(a).total_cmp(&get_delay_ms(b)))
        .unwrap_or(origin);
    let promises_ms = proposers.iter().map(get_delay_ms).fold(0.0, f32::max);
    let dependencies_ms =
        proposers.iter().map(|proposer| network.get_learn_ms(proposer, origin)).fold(0.0, f32::max);
    let get_latency = |submission_ms: f32, majority_ms: f32| Latency {
        alone_ms: submission_ms + majority_ms.max(promises_ms) + PROMISE_DELAY_MS,
        conflicting_ms: submission_ms
            + majority_ms.max(promises_ms).max(dependencies_ms)
            + PROMISE_DELAY_MS,
    };
    Prediction {
        write: get_latency(get_delay_ms(nearest), network.get_learn_ms(nearest, origin)),
        read: get_latency(0.0, network.get_majority_ms(origin)),
    }
}

/// Returns the weighted average of the mean and of the mean of the slowest [`TAIL_SHARE`].
fn summarize_distribution(mut distribution: Distribution, tail_weight: f32) -> f32 {
    distribution.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    let (mut mean_ms, mut tail_ms, mut remaining_share) = (0.0, 0.0, TAIL_SHARE);
    for (latency_ms, probability) in distribution {
        let tail_probability = probability.min(remaining_share);
        mean_ms += latency_ms * probability;
        tail_ms += latency_ms * tail_probability / TAIL_SHARE;
        remaining_share -= tail_probability;
    }
    (1.0 - tail_weight) * mean_ms + tail_weight * tail_ms
}
