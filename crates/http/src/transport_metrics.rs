//! The metrics of the traffic between nodes.

use std::fmt;
use std::sync::Arc;

use epochkv_transport::TransportCounters;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use super::metrics::encode_counter_family;

/// The state that one scrape reports.
#[derive(Debug)]
pub struct TransportMetrics(pub Arc<TransportCounters>);

impl Collector for TransportMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "Bytes from the nodes of other regions, with packet headers at an MTU of 1,500.";
        encoder
            .encode_descriptor("inter_region_received_bytes", help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&self.0.get_inter_region_bytes(), None)?;
        let help =
            "Links that have given up UDP, so that a lost packet delays them by a round trip.";
        encoder
            .encode_descriptor("datagram_fallback_links", help, None, MetricType::Gauge)?
            .encode_gauge(&(self.0.get_fallback_link_count() as i64))?;
        let help = "Events of the UDP traffic between regions.";
        encode_counter_family(&mut encoder, "datagrams", help, "event", self.0.iter_event_counts())
    }
}
