//! The `Admin` service.

use epochkv_api::{
    BootId, CommandTicket, ConfigAnswer, ConfigQuery, Genesis, NodeId, NodeStatus, OperatorCommand,
    RecentLatency, ReplicaStatus,
};
use epochkv_client::proto::admin_server::Admin;
use epochkv_client::proto::{self, Document, Empty};
use epochkv_client::{Refusal, RefusalReason};
use epochkv_control::ConfigCommand;
use epochkv_frontend::charged_body::compute_response_charge;
use epochkv_frontend::listing_budget::ListingBudget;
use epochkv_node::{Node, PauseAction};
use epochkv_platform::{FaultInjector, FaultRules, Grant, Role, machine};
use epochkv_runtime::NodeHandle;
use epochkv_runtime::machine_files::remove_move_record;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::OwnedSemaphorePermit;
use tonic::{Request, Response, Status};

use super::access::Gate;
use super::backup::{ChunkStream, CopyBudget, start_backup};
use super::budget::CallMemory;
use super::data::create_unknown_status;
use super::operator_log::{Operator, OperatorLog};

type CallResult<T> = Result<Response<T>, Status>;

pub struct AdminService {
    gate: Gate,
    /// For the role `admin`, so that no other role can make a backup fail.
    backup_budget: CopyBudget,
    export_budget: CopyBudget,
    directory_budget: ListingBudget,
    query_budget: ListingBudget,
    status_budget: ListingBudget,
}

impl AdminService {
    pub fn new(gate: Gate) -> Self {
        let (directory_budget, query_budget, status_budget) = Default::default();
        let backup_budget = CopyBudget::new(gate.context.max_data_bytes / 4);
        let export_budget = CopyBudget::new(gate.context.max_data_bytes / 8);
        Self { gate, backup_budget, export_budget, directory_budget, query_budget, status_budget }
    }

    /// Returns the message of `request` if the caller has the role `required`, and a token without prefixes.
    async fn admit_call<T>(&self, request: Request<T>, required: Role) -> Result<T, Refusal> {
        self.gate.admit_call(request.metadata(), required).await?;
        Ok(request.into_inner())
    }

    /// Like [`Self::admit_call`], for a call about the node itself, which an empty node answers for any cluster ID.
    async fn admit_node_call<T>(
        &self,
        mut request: Request<T>,
        required: Role,
    ) -> Result<T, Refusal> {
        self.ignore_cluster_id_if_empty(&mut request).await;
        self.admit_call(request, required).await
    }

    async fn ignore_cluster_id_if_empty<T>(&self, request: &mut Request<T>) {
        if self.get_node().get_cluster_id().await.is_none() {
            request.metadata_mut().remove(proto::CLUSTER_ID_METADATA_KEY);
        }
    }

    /// Admits the operator's `command`, and logs it if a valid token is refused.
    async fn admit_command<T>(
        &self,
        request: Request<T>,
        command: &'static str,
    ) -> Result<(T, Operator), Refusal> {
        let operator = identify_operator(&request, command);
        let grant = self.gate.admit_key_call(request.metadata()).await?;
        require_admin(&grant, &operator)?;
        Ok((request.into_inner(), operator))
    }

    /// Awaits `read`, which needs the core thread and has no effect. It is refused during a stall of the disk.
    async fn read_node<T>(&self, read: impl Future<Output = T>) -> Result<T, Refusal> {
        self.get_node().run_unless_stalled(read).await.ok_or_else(Refusal::from_stall)
    }

    fn get_node(&self) -> &NodeHandle {
        &self.gate.context.node
    }

    fn get_faults(&self) -> Result<&FaultInjector, Refusal> {
        let refuse =
            || Refusal::invalid("the node's configuration does not enable fault injection");
        self.get_node().get_faults().ok_or_else(refuse)
    }
}

#[tonic::async_trait]
impl Admin for AdminService {
    async fn get_directory(
        &self,
        request: Request<proto::GetDirectoryRequest>,
    ) -> CallResult<proto::GetDirectoryResponse> {
        let call = CallMemory::from_request(&request);
        let grant = self.gate.admit_key_call(request.metadata()).await?;
        let since_version = request.into_inner().since_version;
        let cluster_id = self.get_node().get_cluster_id().await;
        // A client that is up to date, or only asks for the cluster's ID, must not wait behind whole directories.
        let info = self.gate.context.info.clone();
        let read_state = move |node: &Node| {
            (
                node.get_directory().get_version(),
                node.get_cluster_time_ms(),
                node.is_time_outdated(),
                (node.get_directory().get_node(info.id))
                    .is_some_and(|entry| entry.info.grpc_address != info.grpc_address),
            )
        };
        let (version, unix_ms, is_time_outdated, is_address_unlisted) =
            self.read_node(self.get_node().read_status(read_state)).await?;
        let permit = match since_version < version {
            true => {
                Some(self.read_node(self.directory_budget.reserve_listing(self.get_node())).await?)
            }
            false => None,
        };
        let mut delta = self.read_node(self.get_node().get_directory_delta(since_version)).await?;
        // A range starts at a key that some client has written.
        if let Some(keys) = grant.find_allowed_keys() {
            delta.redact_bounds(keys);
        }
        let delta = encode_listing(delta.iter_routes().count(), delta, permit, call).await.text;
        let expired_times = self.read_node(self.get_node().list_future_expired_times()).await?;
        let expired_times = (expired_times.into_iter())
            .map(|times| proto::ExpiredTimes { start_s: times.start, end_s: times.end })
            .collect();
        Ok(Response::new(proto::GetDirectoryResponse {
            node_id: self.gate.context.info.id.0,
            region: self.gate.context.info.region.clone(),
            cluster_id,
            cluster_name: self.gate.context.cluster_name.to_string(),
            delta,
            unix_ms,
            request_id_time_ms: self.get_node().find_request_id_time_ms(),
            expired_times,
            is_time_outdated,
            is_address_unlisted,
            max_batch_requests: self.gate.context.limits.max_batch_requests as u64,
            max_message_bytes: self.gate.context.limits.max_message_bytes as u64,
            max_requests_per_connection: self.gate.context.limits.max_requests_per_connection
                as u64,
        }))
    }

    async fn query(
        &self,
        request: Request<Document<ConfigQuery>>,
    ) -> CallResult<Document<ConfigAnswer>> {
        let call = CallMemory::from_request(&request);
        let query = self.admit_call(request, Role::Read).await?.parse_value()?;
        let permit = match query {
            ConfigQuery::Ranges => {
                Some(self.read_node(self.query_budget.reserve_listing(self.get_node())).await?)
            }
            _ => None,
        };
        match self.get_node().query_configuration(query).await {
            epochkv_node::Response::Query(answer) => {
                let entry_count = match &*answer {
                    ConfigAnswer::Ranges(ranges) | ConfigAnswer::RangesWithTargets(ranges, _) => {
                        ranges.len()
                    }
                    ConfigAnswer::RangesWithMoves(ranges) => ranges.len(),
                    ConfigAnswer::Epochs(entries) => entries.len(),
                    ConfigAnswer::Summary(summary) => summary.nodes.len(),
                };
                Ok(Response::new(encode_listing(entry_count, *answer, permit, call).await))
            }
            failure => Err(convert_failure(failure)),
        }
    }

    async fn configure(&self, request: Request<Document<OperatorCommand>>) -> CallResult<Empty> {
        let ticket = request.metadata().get(proto::TICKET_METADATA_KEY).cloned();
        let (command, operator) = self.admit_command(request, "Configure").await?;
        let command = command.parse_value()?;
        operator.record_command(&command);
        let ticket = ticket.map(|text| proto::decode_json(text.to_str().unwrap_or_default()));
        let command = match ticket.transpose()? {
            Some(ticket) => ConfigCommand::Ticketed(ticket, command),
            None => command.into(),
        };
        match self.get_node().execute(epochkv_node::Request::Configure(command)).await {
            epochkv_node::Response::Configure(result) => {
                result.map_err(|message| operator.record_refusal(convert_rejection(message)))?
            }
            failure => return Err(convert_failure(failure)),
        }
        Ok(Response::new(Empty {}))
    }

    async fn get_node_status(
        &self,
        mut request: Request<Empty>,
    ) -> CallResult<Document<NodeStatus>> {
        self.ignore_cluster_id_if_empty(&mut request).await;
        let grant = self.gate.admit_key_call(request.metadata()).await?;
        let status = self.read_node(self.get_node().read_status(|node| node.get_status())).await?;
        let context = &self.gate.context;
        let (health, http_port) = (context.health.get_health(), Some(context.http_port));
        let mut status = NodeStatus { health, http_port, ..status };
        // An import needs the node's boot, also with a token that has prefixes.
        if grant.find_allowed_keys().is_some() {
            status.redact_keys();
        }
        Ok(Response::new(Document::from_value(&status)))
    }

    async fn get_replica_statuses(
        &self,
        request: Request<Empty>,
    ) -> CallResult<Document<Vec<ReplicaStatus>>> {
        let call = CallMemory::from_request(&request);
        self.admit_node_call(request, Role::Read).await?;
        let permit = self.read_node(self.status_budget.reserve_listing(self.get_node())).await?;
        let statuses = self.read_node(self.get_node().list_replica_statuses()).await?;
        Ok(Response::new(encode_listing(statuses.len(), statuses, Some(permit), call).await))
    }

    async fn get_recent_latency(
        &self,
        request: Request<Empty>,
    ) -> CallResult<Document<RecentLatency>> {
        self.admit_node_call(request, Role::Read).await?;
        let metrics = self.get_node().get_request_metrics();
        Ok(Response::new(Document::from_value(
            &metrics.get_recent_latency(std::time::Instant::now()),
        )))
    }

    async fn get_process_usage(&self, request: Request<Empty>) -> CallResult<proto::ProcessUsage> {
        self.admit_node_call(request, Role::Read).await?;
        Ok(Response::new(proto::ProcessUsage {
            cpu_time_us: machine::get_cpu_time_us(),
            resident_bytes: machine::read_resident_bytes().unwrap_or(0),
            inter_region_bytes: self.get_node().get_transport_counters().get_inter_region_bytes(),
        }))
    }

    async fn initialize(&self, request: Request<Document<Genesis>>) -> CallResult<Empty> {
        let (genesis, operator) = self.admit_command(request, "Initialize").await?;
        let genesis = genesis.parse_value()?;
        operator.record_command(&genesis);
        let result = self.get_node().call(move |node| node.initialize(&genesis)).await;
        result.map_err(|message| operator.record_refusal(Refusal::invalid(message)))?;
        Ok(Response::new(Empty {}))
    }

    async fn declare_lost(
        &self,
        mut request: Request<proto::DeclareLostRequest>,
    ) -> CallResult<Empty> {
        self.ignore_cluster_id_if_empty(&mut request).await;
        let (request, operator) = self.admit_command(request, "DeclareLost").await?;
        operator.record_command(&request);
        let lost_node = NodeId(request.node_id);
        self.get_node().call(move |node| node.declare_lost(lost_node)).await;
        Ok(Response::new(Empty {}))
    }

    async fn confirm_disk(&self, request: Request<proto::ConfirmDiskRequest>) -> CallResult<Empty> {
        let (request, operator) = self.admit_command(request, "ConfirmDisk").await?;
        operator.record_command(&request);
        let proto::ConfirmDiskRequest {
            boot,
            is_restored,
            accepts_dropped_frame,
            is_original_emptied,
        } = request;
        let result = self.get_node().call(move |node| {
            if node.has_moved_directory() && !is_restored && !is_original_emptied {
                return Err("the data directory has run on another machine, and is_original_emptied is not set".to_owned());
            }
            if accepts_dropped_frame {
                node.accept_dropped_frame(BootId(boot))?;
            }
            node.confirm_directory(BootId(boot), is_restored)?;
            if is_original_emptied {
                node.report_emptied_original();
            }
            Ok(())
        });
        result.await.map_err(|message| operator.record_refusal(Refusal::invalid(message)))?;
        if is_original_emptied {
            let data_directory = self.gate.context.data_directory.clone();
            _ = tokio::task::spawn_blocking(move || remove_move_record(&data_directory)).await;
        }
        Ok(Response::new(Empty {}))
    }

    async fn set_fault_rules(&self, mut request: Request<proto::FaultRules>) -> CallResult<Empty> {
        self.ignore_cluster_id_if_empty(&mut request).await;
        let (rules, operator) = self.admit_command(request, "SetFaultRules").await?;
        operator.record_command(&rules);
        self.get_faults().map_err(|refusal| operator.record_refusal(refusal))?.set_rules(
            FaultRules {
                blocked_nodes: rules.blocked_nodes.into_iter().map(NodeId).collect(),
                delays_us: rules.delays_us,
                losses_ppm: rules.losses_ppm,
                sync_us: rules.sync_us,
            },
        );
        Ok(Response::new(Empty {}))
    }

    async fn get_fault_rules(&self, mut request: Request<Empty>) -> CallResult<proto::FaultRules> {
        self.ignore_cluster_id_if_empty(&mut request).await;
        self.admit_command(request, "GetFaultRules").await?;
        let rules = self.get_faults()?.get_rules();
        Ok(Response::new(proto::FaultRules {
            blocked_nodes: rules.blocked_nodes.iter().map(|node| node.0).collect(),
            delays_us: rules.delays_us.clone(),
            losses_ppm: rules.losses_ppm.clone(),
            sync_us: rules.sync_us,
        }))
    }

    type BackupStream = ChunkStream;

    async fn backup(&self, request: Request<proto::BackupRequest>) -> CallResult<ChunkStream> {
        let operator = identify_operator(&request, "Backup");
        let grant = self.gate.admit_key_call(request.metadata()).await?;
        // Even a copy of one interval has its range's bounds, and the other keys of its transactions.
        grant.require_all_keys().map_err(|error| operator.record_refusal(error.into()))?;
        let budget = match grant.get_role() {
            Role::Admin => &self.backup_budget,
            Role::Read | Role::Write => &self.export_budget,
        };
        let authorize_requests =
            || require_admin(&grant, &operator).map(|()| operator.record_first_call(&()));
        let stream =
            start_backup(self.get_node(), budget, request.into_inner(), authorize_requests);
        Ok(Response::new(stream.await?))
    }

    async fn set_drain_pause(
        &self,
        request: Request<proto::SetDrainPauseRequest>,
    ) -> CallResult<proto::SetDrainPauseResponse> {
        let grant = self.gate.admit_key_call(request.metadata()).await?;
        grant.require_all_keys().map_err(Refusal::from)?;
        let proto::SetDrainPauseRequest { snapshot_id, is_paused, is_extension } =
            request.into_inner();
        let action = match (is_paused, is_extension) {
            (true, false) => PauseAction::Request,
            (true, true) => PauseAction::Extend,
            (false, _) => PauseAction::Release,
        };
        let is_admin = grant.get_role() == Role::Admin;
        let call = self.get_node().call(move |node| {
            node.forward_drain_pause(snapshot_id, action, is_admin);
            node.set_drain_pause(snapshot_id, action, is_admin)
        });
        Ok(Response::new(proto::SetDrainPauseResponse { start_delay_us: call.await }))
    }
}

fn identify_operator<T>(request: &Request<T>, command: &'static str) -> Operator {
    OperatorLog::from_extensions(request.extensions())
        .identify_operator(request.metadata(), command)
}

/// A token with the role `admin` has no prefixes.
fn require_admin(grant: &Grant, operator: &Operator) -> Result<(), Refusal> {
    grant.require_role(Role::Admin).map_err(|error| operator.record_refusal(error.into()))
}

/// Encodes a `listing` of `entry_count` entries. A long one would delay every request of the frontends' thread.
/// The encoding holds `permit`, because it continues when the call is cancelled. The result is charged to `call`.
async fn encode_listing<T: Serialize + DeserializeOwned + Send + 'static>(
    entry_count: usize,
    listing: T,
    permit: Option<OwnedSemaphorePermit>,
    call: CallMemory,
) -> Document<T> {
    const MAX_INLINE_ENTRY_COUNT: usize = 4_096;
    let encode = move || (Document::from_value(&listing), permit);
    let (json, _permit) = match entry_count <= MAX_INLINE_ENTRY_COUNT {
        true => encode(),
        false => tokio::task::spawn_blocking(encode).await.expect("the encoding does not panic"),
    };
    call.record_response(compute_response_charge(json.text.len(), &call.client));
    json
}

/// The sender of an outdated ticket gets a new one and tries again.
fn convert_rejection(message: String) -> Refusal {
    let is_outdated = message == CommandTicket::OUTDATED_MESSAGE;
    Refusal::new(
        if is_outdated { RefusalReason::Overloaded } else { RefusalReason::Invalid },
        message,
    )
}

fn convert_failure(response: epochkv_node::Response) -> Status {
    match response {
        epochkv_node::Response::Refused(refusal) => Refusal::from(refusal).into(),
        _ => create_unknown_status(),
    }
}
