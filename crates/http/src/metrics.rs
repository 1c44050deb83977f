//! `/metrics`. Only one series names a key or a range, so the series count does not grow with the data.

use std::collections::BTreeSet;
use std::fmt;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use epochkv_api::Problem;
use epochkv_consensus::{DiskTrust, MemberSet, NodeId, ProtocolKind, RangeId};
use epochkv_frontend::FrontendContext;
use epochkv_frontend::listing_budget::ListingBudget;
use epochkv_node::{NodeStatus, ReplicaState, ReplicaStatus};
use epochkv_platform::machine;
use epochkv_runtime::MemoryBudget;
use epochkv_runtime::request_metrics::{FAILURE_NAMES, OPERATION_NAMES, RequestTotals};
use hdrhistogram::Histogram;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use super::credential_metrics::CredentialMetrics;
use super::transport_metrics::TransportMetrics;
use super::{HttpError, read_node};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The buckets' upper bounds. They are dense between 100 and 400 ms, where round trips between regions lie.
const BUCKET_BOUNDS_MS: [u64; 21] = [
    1, 2, 5, 10, 25, 50, 75, 100, 125, 150, 175, 200, 225, 250, 300, 350, 400, 500, 1000, 2000,
    4000,
];
const REPLICA_STATES: [(&str, ReplicaState); 4] = [
    ("voting", ReplicaState::Voting),
    ("sealed", ReplicaState::Sealed),
    ("catching-up", ReplicaState::CatchingUp),
    ("retiring", ReplicaState::Retiring),
];
const PROTOCOLS: [ProtocolKind; 3] = [
    ProtocolKind::MultiPaxos { leader: 0 },
    ProtocolKind::Dependency,
    ProtocolKind::Timestamp { proposers: MemberSet(0) },
];

/// The state that one scrape reports.
#[derive(Debug)]
struct Snapshot {
    node: NodeStatus,
    replicas: Vec<ReplicaStatus>,
    requests: RequestTotals,
    max_data_bytes: u64,
    client_memory: MemoryBudget,
    processing_delay_ms: u16,
}

/// Answers a scrape.
pub async fn get_metrics(
    State((context, budget)): State<(FrontendContext, ListingBudget)>,
) -> Result<impl IntoResponse, HttpError> {
    // Each call waits for a batch of the log, so calls in sequence would exceed a scrape's timeout on a slow disk.
    let read_status =
        read_node(&context, |node| (node.get_status(), node.get_max_processing_delay_ms()));
    let read_replicas = async {
        let permit = budget.reserve_listing(&context.node).await;
        Ok((permit, context.node.list_replica_statuses().await))
    };
    let ((mut node, processing_delay_ms), (_permit, replicas)) =
        tokio::try_join!(read_status, read_replicas)?;
    node.health = context.health.get_health();
    let requests = context.node.get_request_metrics().get_totals();
    let mut registry = Registry::with_prefix("epochkv");
    let snapshot = Snapshot {
        node,
        replicas,
        requests,
        max_data_bytes: context.max_data_bytes,
        client_memory: context.node.get_memory_budget().clone(),
        processing_delay_ms,
    };
    registry.register_collector(Box::new(snapshot));
    registry.register_collector(Box::new(CredentialMetrics::new(&context)));
    let transport_counters = context.node.get_transport_counters().clone();
    registry.register_collector(Box::new(TransportMetrics(transport_counters)));
    let mut body = String::new();
    text::encode(&mut body, &registry)
        .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], body))
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_node(&mut encoder)?;
        self.encode_problems(&mut encoder)?;
        self.encode_local_reads(&mut encoder)?;
        self.encode_process(&mut encoder)?;
        self.encode_peers(&mut encoder)?;
        self.encode_replicas(&mut encoder)?;
        self.encode_requests(&mut encoder)
    }
}

impl Snapshot {
    fn encode_node(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let node = &self.node;
        // Prometheus's classic text format lacks the type `info`.
        encoder
            .encode_descriptor("node_info", "The node's identity.", None, MetricType::Gauge)?
            .encode_family(&[
                ("node", node.info.id.to_string()),
                ("region", node.info.region.clone()),
                ("version", env!("CARGO_PKG_VERSION").to_owned()),
            ])?
            .encode_gauge(&1)?;
        encode_gauges(
            encoder,
            [
                ("ready", "1 if the node votes in all its ranges.", node.is_ready.into()),
                (
                    "data_bytes",
                    "Memory of keys, values, tombstones and request records.",
                    node.data_bytes,
                ),
                ("max_data_bytes", "The limit of data_bytes.", self.max_data_bytes),
                (
                    "in_flight_bytes",
                    "Size of unanswered requests and retained commands.",
                    node.in_flight_bytes,
                ),
                (
                    "client_buffer_bytes",
                    "Shared memory that client connections hold.",
                    self.client_memory.get_used_bytes() as u64,
                ),
                (
                    "max_client_buffer_bytes",
                    "The limit of client_buffer_bytes.",
                    self.client_memory.get_limit_bytes() as u64,
                ),
                ("log_bytes", "Size of the log that a restart would replay.", node.log_bytes),
                (
                    "duplicate_processes",
                    "Rejected processes with a running node's ID.",
                    node.duplicate_processes.len() as u64,
                ),
                ("pending_requests", "Requests in flight.", node.pending_request_count),
                ("watches", "Open watches of this node's clients.", node.watches.watch_count),
                (
                    "watch_subscriptions",
                    "Subscriptions of watches to this node's replicas.",
                    node.watches.subscription_count,
                ),
                (
                    "watch_buffer_bytes",
                    "Changes that wait for a watcher or are in transit to its node.",
                    node.watches.buffered_bytes,
                ),
            ],
        )?;
        let events = node.counters.iter().map(|(name, &count)| (name.as_str(), count));
        let events =
            events.chain([("client_evicted", self.client_memory.get_eviction_count() as u64)]);
        encode_counter_family(encoder, "events", "Events since the start.", "event", events)
    }

    fn encode_problems(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let mut series = BTreeSet::new();
        for Problem { kind, nodes, .. } in &self.node.health.problems {
            let names = iter_node_labels(nodes);
            series.extend(names.map(|node| [("kind", kind.get_name().to_owned()), ("node", node)]));
        }
        let help = "1 for each problem that this node finds, and each node that causes it.";
        let mut family = encoder.encode_descriptor("problem", help, None, MetricType::Gauge)?;
        series.iter().try_for_each(|labels| family.encode_family(labels)?.encode_gauge(&1))?;
        let (help, count) =
            ("Replicas whose range has no majority.", self.node.stalled_replica_count);
        encode_gauges(encoder, [("stalled_replicas", help, count.into())])?;
        self.encode_missing_members(encoder)?;
        self.encode_stalled_keys(encoder)
    }

    /// Groups the problem `no-majority` by copyset, because only a ready member shows that a range serves without this node.
    fn encode_missing_members(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let stalled = self.replicas.iter().filter(|replica| replica.is_stalled);
        let copysets = BTreeSet::from_iter(stalled.map(|ReplicaStatus { epoch, .. }| {
            BTreeSet::from_iter(epoch.members.iter().map(|member| member.node))
        }));
        let help = "1 for each unreachable member of each copyset that has a stalled replica here.";
        let mut family =
            encoder.encode_descriptor("missing_member", help, None, MetricType::Gauge)?;
        for members in copysets {
            let copyset = Vec::from_iter(members.iter().map(ToString::to_string)).join(",");
            let unreachable = self.node.peers.iter().filter(|peer| !peer.is_reachable);
            let missing = unreachable.map(|peer| peer.node).filter(|node| members.contains(node));
            for node in iter_node_labels(&missing.collect()) {
                let labels = [("copyset", copyset.clone()), ("node", node)];
                family.encode_family(&labels)?.encode_gauge(&1)?;
            }
        }
        Ok(())
    }

    fn encode_local_reads(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let Some(status) = &self.node.local_reads else { return Ok(()) };
        let help = "1 if the node can answer reads locally.";
        encode_gauges(encoder, [("local_reads", help, status.fallback.is_none().into())])?;
        let help = "1 for the reason why the node uses quorum reads.";
        let mut family =
            encoder.encode_descriptor("read_fallback", help, None, MetricType::Gauge)?;
        if let Some(reason) = status.fallback {
            family.encode_family(&[("reason", reason.get_name())])?.encode_gauge(&1)?;
        }
        for (name, help, duration_us) in [
            ("clock_error_seconds", "The bound on the error of the clock.", status.clock_error_us),
            (
                "promise_delay_seconds",
                "How long writes wait for this node's local reads.",
                Some(status.promise_delay_us),
            ),
        ] {
            let Some(duration_us) = duration_us else { continue };
            (encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)
                .encode_gauge(&(duration_us as f64 / 1e6))?;
        }
        Ok(())
    }

    fn encode_stalled_keys(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let help = "Keys that refuse requests, because a transaction waits for another range.";
        encode_gauges(encoder, [("stalled_keys", help, self.node.stalled_key_count)])?;
        let help = "How long the oldest stalled key has waited for the range.";
        let mut family = encoder.encode_descriptor(
            "oldest_stalled_key_seconds",
            help,
            None,
            MetricType::Gauge,
        )?;
        self.node.oldest_stalled_key.iter().try_for_each(|stalled| {
            let key = stalled.key.escape_ascii().to_string();
            let labels = [("key", key), ("awaited_range", stalled.format_awaited_range())];
            family.encode_family(&labels)?.encode_gauge(&(stalled.duration_ms as f64 / 1e3))
        })
    }

    fn encode_process(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let help = "User and system CPU time.";
        encoder
            .encode_descriptor("process_cpu_seconds", help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&(machine::get_cpu_time_us() as f64 / 1e6), None)?;
        let resident_bytes = machine::read_resident_bytes().unwrap_or(0);
        encode_gauges(
            encoder,
            [("process_resident_memory_bytes", "Resident memory.", resident_bytes)],
        )?;
        let help = "The longest processing delay of this node and its peers.";
        encoder
            .encode_descriptor("processing_delay_seconds", help, None, MetricType::Gauge)?
            .encode_gauge(&(f64::from(self.processing_delay_ms) / 1e3))?;
        let RequestTotals { sync_durations, sync_sum_us, .. } = &self.requests;
        let help = "Time to append and sync one batch of the log.";
        encoder
            .encode_descriptor("log_sync_duration_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(
            *sync_sum_us as f64 / 1e6,
            sync_durations.len(),
            &count_buckets(sync_durations),
            None,
        )
    }

    fn encode_peers(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let peers = || self.node.peers.iter();
        let help = "1 if a round trip completed within the failure timeout.";
        let samples = peers().map(|peer| (peer.node, f64::from(peer.is_reachable)));
        encode_gauge_family(encoder, "peer_reachable", help, "peer", samples)?;
        let help = "Recent median round-trip time.";
        let samples = peers().map(|peer| (peer.node, peer.round_trip_us as f64 / 1e6));
        encode_gauge_family(encoder, "peer_round_trip_seconds", help, "peer", samples)
    }

    fn encode_replicas(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let replicas = || self.replicas.iter();
        let states = REPLICA_STATES.map(|(name, state)| {
            (name, replicas().filter(|replica| replica.state == state).count() as f64)
        });
        encode_gauge_family(encoder, "replicas", "Replicas on this node.", "state", states)?;

        let coordinated = replicas().filter(|ReplicaStatus { epoch, .. }| {
            epoch.range != RangeId::CONFIGURATION
                && epoch.find_member(self.node.info.id) == Some(epoch.coordinator)
        });
        let protocols = PROTOCOLS.map(ProtocolKind::get_name).map(|name| {
            let has_protocol = |replica: &&ReplicaStatus| replica.epoch.protocol.get_name() == name;
            (name, coordinated.clone().filter(has_protocol).count() as f64)
        });
        let help = "Ranges that this node coordinates. The sum over all nodes counts each once.";
        encode_gauge_family(encoder, "ranges", help, "protocol", protocols)?;

        let sum = |get_value: fn(&ReplicaStatus) -> u64| replicas().map(get_value).sum();
        let key_count = sum(|replica| replica.key_count);
        let backlog_count = sum(|replica| replica.backlog_count);
        let untrusted_count = sum(|replica| (replica.trust != DiskTrust::Trusted).into());
        let degraded_count = sum(|ReplicaStatus { epoch, .. }| {
            (epoch.get_named_members() != epoch.get_all_members()).into()
        });
        encode_gauges(
            encoder,
            [
                ("keys", "Keys in this node's replicas.", key_count),
                ("backlog_commands", "Received commands that have not executed.", backlog_count),
                ("untrusted_replicas", "Replicas whose disk may be behind.", untrusted_count),
                ("degraded_replicas", "Replicas whose range lacks a voter.", degraded_count),
            ],
        )
    }

    fn encode_requests(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let RequestTotals { latencies, latency_sums_us, failure_counts, .. } = &self.requests;
        let failures = FAILURE_NAMES.into_iter().zip(*failure_counts);
        let help = "Requests that were refused, or whose outcome is unknown.";
        encode_counter_family(encoder, "request_failures", help, "reason", failures)?;

        let help = "Time from a request's arrival at this node to its result, on every interface.";
        let mut family = encoder.encode_descriptor(
            "request_duration_seconds",
            help,
            None,
            MetricType::Histogram,
        )?;
        for ((name, histogram), sum_us) in
            OPERATION_NAMES.iter().zip(latencies).zip(latency_sums_us)
        {
            family.encode_family(&[("operation", *name)])?.encode_histogram::<NoLabelSet>(
                *sum_us as f64 / 1e6,
                histogram.len(),
                &count_buckets(histogram),
                None,
            )?;
        }
        Ok(())
    }
}

/// Returns each bucket's upper bound in seconds and its own, not cumulative, count.
fn count_buckets(latencies_us: &Histogram<u64>) -> Vec<(f64, u64)> {
    let bounds =
        BUCKET_BOUNDS_MS.iter().map(|&bound_ms| bound_ms as f64 / 1e3).chain([f64::INFINITY]);
    let mut buckets: Vec<_> = bounds.map(|bound| (bound, 0)).collect();
    for value in latencies_us.iter_recorded() {
        let index =
            BUCKET_BOUNDS_MS.partition_point(|bound| bound * 1000 < value.value_iterated_to());
        buckets[index].1 += value.count_at_value();
    }
    buckets
}

/// Returns the values of the label `node` for `nodes`, or `unknown` if there is none.
fn iter_node_labels(nodes: &BTreeSet<NodeId>) -> impl Iterator<Item = String> {
    nodes.iter().map(ToString::to_string).chain(nodes.is_empty().then(|| "unknown".to_owned()))
}

pub(super) fn encode_gauges<const N: usize>(
    encoder: &mut DescriptorEncoder,
    gauges: [(&str, &str, u64); N],
) -> fmt::Result {
    gauges.into_iter().try_for_each(|(name, help, value)| {
        encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    })
}

pub(super) fn encode_gauge_family(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    label_name: &str,
    samples: impl IntoIterator<Item = (impl ToString, f64)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
    samples.into_iter().try_for_each(|(label, value)| {
        family.encode_family(&[(label_name, label.to_string())])?.encode_gauge(&value)
    })
}

pub(super) fn encode_counter_family<'a>(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    label_name: &str,
    samples: impl IntoIterator<Item = (&'a str, u64)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
    samples.into_iter().try_for_each(|(label, count)| {
        family
            .encode_family(&[(label_name, label)])?
            .encode_counter::<NoLabelSet, _, u64>(&count, None)
    })
}
