//! Notices the restart of an endpoint. A cluster cannot return to older copies without one.

use epochkv_api::BootId;
use epochkv_client::{AdminClient, NodeClient};
use futures::future::select_ok;

pub(super) struct RestartDetector<'a> {
    endpoints: &'a [NodeClient],
    /// The endpoint that has answered last, with its boot at that time.
    observed: Option<(&'a NodeClient, BootId)>,
}

impl<'a> RestartDetector<'a> {
    pub async fn start(admin: &'a AdminClient) -> Self {
        let mut detector = Self { endpoints: admin.get_endpoints(), observed: None };
        detector.detect_restart().await;
        detector
    }

    /// Returns whether the observed endpoint may have restarted since the last call, and then observes another boot.
    pub async fn detect_restart(&mut self) -> bool {
        if let Some((endpoint, boot)) = self.observed
            && endpoint.get_status().await.is_ok_and(|status| status.boot == boot)
        {
            return false;
        }
        let calls = self.endpoints.iter().map(|endpoint| {
            Box::pin(
                async move { endpoint.get_status().await.map(|status| (endpoint, status.boot)) },
            )
        });
        let observed = select_ok(calls).await.ok().map(|(observed, _)| observed);
        std::mem::replace(&mut self.observed, observed).is_some()
    }
}
