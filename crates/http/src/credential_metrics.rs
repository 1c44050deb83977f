//! The metrics of certificates, reloads and authentication.

use std::fmt;

use epochkv_frontend::FrontendContext;
use epochkv_platform::security::{Expiry, Tls};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use super::metrics::{encode_counter_family, encode_gauge_family, encode_gauges};

/// The state that one scrape reports.
#[derive(Debug)]
pub struct CredentialMetrics {
    expiry: Option<Expiry>,
    reload_failure_count: u64,
    has_last_reload_failed: bool,
    authentication_failure_counts: [(&'static str, u64); 2],
}

impl CredentialMetrics {
    pub fn new(context: &FrontendContext) -> Self {
        Self {
            expiry: context.tls.as_ref().map(Tls::get_expiry),
            reload_failure_count: context.reloads.get_failure_count(),
            has_last_reload_failed: context.reloads.has_last_failed(),
            authentication_failure_counts: context.authenticator.get_failure_counts(),
        }
    }
}

impl Collector for CredentialMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        if let Some(Expiry { certificate_s, authority_s }) = self.expiry {
            let name = "certificate_expiry_timestamp_seconds";
            let help = "The Unix time at which a certificate in effect expires.";
            let samples = [("node", certificate_s as f64), ("authority", authority_s as f64)];
            encode_gauge_family(&mut encoder, name, help, "certificate", samples)?;
        }
        let help = "Reloads that refused a certificate or the token file.";
        encoder
            .encode_descriptor("credential_reload_failures", help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&self.reload_failure_count, None)?;
        let help = "1 if the latest reload refused a file, so that a restart would fail.";
        let has_failed = self.has_last_reload_failed.into();
        encode_gauges(&mut encoder, [("credential_last_reload_failed", help, has_failed)])?;
        let help = "Requests that were refused for their token, on every interface.";
        let failures = self.authentication_failure_counts;
        encode_counter_family(&mut encoder, "authentication_failures", help, "reason", failures)
    }
}
