//! The standard `grpc.health.v1.Health` service. It reads the node's status only when asked.

use std::time::Duration;

use epochkv_client::proto::{CONNECTIVITY_SERVICE_NAME, admin_server, key_value_server};
use epochkv_frontend::FrontendContext;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::Health;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

pub const WATCH_PATH: &str = "/grpc.health.v1.Health/Watch";
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct HealthService {
    pub context: FrontendContext,
}

impl HealthService {
    /// The server and `KeyValue` serve while the node's replicas vote; `Admin` serves from the start.
    async fn get_status(&self, service: &str) -> ServingStatus {
        let is_serving = match service {
            "" | key_value_server::SERVICE_NAME => {
                let is_ready =
                    self.context.node.call_with_timeout(|node| node.get_status().is_ready);
                self.context.shutdown.run_until_cancelled(is_ready).await.flatten().unwrap_or(false)
            }
            admin_server::SERVICE_NAME => true,
            // A stopping node still finishes its requests, and a busy core must not delay this answer.
            CONNECTIVITY_SERVICE_NAME if self.context.node.is_isolated() => false,
            CONNECTIVITY_SERVICE_NAME => return ServingStatus::Serving,
            _ => return ServingStatus::ServiceUnknown,
        };
        if is_serving && !self.context.shutdown.is_cancelled() {
            ServingStatus::Serving
        } else {
            ServingStatus::NotServing
        }
    }

    async fn wait_for_change(&self, service: &str, known: Option<ServingStatus>) -> ServingStatus {
        loop {
            let status = self.get_status(service).await;
            if Some(status) != known {
                return status;
            }
            // The connection closes soon after the shutdown, so that change cannot wait for the interval.
            tokio::select! {
                () = tokio::time::sleep(WATCH_INTERVAL) => {}
                () = self.context.shutdown.cancelled(), if status == ServingStatus::Serving => {}
            }
        }
    }
}

#[tonic::async_trait]
impl Health for HealthService {
    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        match self.get_status(&request.get_ref().service).await {
            ServingStatus::ServiceUnknown => Err(Status::not_found("the service is unknown")),
            status => Ok(Response::new(HealthCheckResponse { status: status.into() })),
        }
    }

    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        let state = (self.clone(), request.into_inner().service, None);
        let changes = stream::unfold(state, |(health, service, known)| async move {
            let status = health.wait_for_change(&service, known).await;
            Some((
                Ok(HealthCheckResponse { status: status.into() }),
                (health, service, Some(status)),
            ))
        });
        Ok(Response::new(changes.boxed()))
    }
}
