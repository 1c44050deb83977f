//! The `KeyValue` service.

use epochkv_client::Refusal;
use epochkv_client::proto::key_value_server::KeyValue;
use epochkv_client::proto::{self, request::Operation, response::Outcome};
use epochkv_frontend::read_ahead;
use tonic::metadata::MetadataValue;
use tonic::{Request, Response, Status, Streaming};

use super::access::Gate;
use super::budget::{CallMemory, fit_response, get_element_size};
use super::deadline::{CallDeadline, create_deadline_refusal};
use super::requests::{
    PreparedRequest, check_scan_prefixes, encode_outcome, prepare_request, scan_ranges,
};

pub struct DataService {
    pub gate: Gate,
    /// The overhead of the node's open watches.
    pub watch_bytes: super::budget::Counter,
}

impl DataService {
    /// Executes a unary call. `select_result` returns every outcome that is not its result.
    async fn execute_unary<T, R>(
        &self,
        request: Request<T>,
        into_operation: fn(T) -> Operation,
        select_result: fn(Outcome) -> Result<R, Outcome>,
    ) -> Result<Response<R>, Status> {
        let grant = self.gate.admit_key_call(request.metadata()).await?;
        self.gate.check_serving_calls()?;
        let deadline = request.extensions().get::<CallDeadline>().copied().unwrap_or_default();
        let call = CallMemory::from_request(&request);
        let operation = into_operation(request.into_inner());
        call.charge_elements(get_element_size(&operation))?;
        let PreparedRequest { request, generated_id } = prepare_request(
            Some(operation),
            &grant,
            self.gate.context.node.get_request_id_time_ms(),
            self.gate.context.requires_request_ids,
            self.gate.context.node.get_cluster_version(),
        )?;
        let node = &self.gate.context.node;
        if deadline.has_passed() {
            return Err(create_deadline_refusal());
        }
        call.record_submission();
        let has_effect = request.has_effect();
        let execution = async {
            match request {
                epochkv_node::Request::Scan(scan) => scan_ranges(node, &call.client, scan).await,
                request => node.execute_for(&call.client, request, call.clone()).await,
            }
        };
        let response = match deadline.run_future(execution).await {
            Some(response) => response,
            None if has_effect => epochkv_node::Response::Unknown,
            None => return Err(create_deadline_refusal()),
        };
        let (response, size) = fit_response(response, &call.client);
        call.record_response(size);
        let result = select_result(encode_outcome(response, generated_id, node));
        Ok(Response::new(result.map_err(convert_failure)?))
    }
}

fn convert_failure(outcome: Outcome) -> Status {
    if let Outcome::Refused(refusal) = outcome {
        return Refusal::from(refusal).into();
    }
    let mut status = create_unknown_status();
    if let Outcome::Unknown(proto::UnknownOutcome { request_id }) = outcome
        && !request_id.is_empty()
    {
        let request_id = MetadataValue::from_bytes(&request_id);
        status.metadata_mut().insert_bin(proto::REQUEST_ID_METADATA_KEY, request_id);
    }
    status
}

/// Returns the status of a call that may have had an effect.
pub fn create_unknown_status() -> Status {
    Status::deadline_exceeded("the outcome is unknown: no result within the timeout")
}

/// Expands to the `select_result` function for one variant of `Outcome`.
macro_rules! select_result {
    ($variant:ident) => {
        |outcome| match outcome {
            Outcome::$variant(result) => Ok(result),
            failure => Err(failure),
        }
    };
}

type WriteResult = Result<Response<proto::WriteResponse>, Status>;

#[tonic::async_trait]
impl KeyValue for DataService {
    async fn get(
        &self,
        request: Request<proto::GetRequest>,
    ) -> Result<Response<proto::GetResponse>, Status> {
        self.execute_unary(request, Operation::Get, select_result!(Get)).await
    }

    async fn put(&self, request: Request<proto::PutRequest>) -> WriteResult {
        self.execute_unary(request, Operation::Put, select_result!(Write)).await
    }

    async fn delete(&self, request: Request<proto::DeleteRequest>) -> WriteResult {
        self.execute_unary(request, Operation::Delete, select_result!(Write)).await
    }

    async fn add(&self, request: Request<proto::AddRequest>) -> WriteResult {
        self.execute_unary(request, Operation::Add, select_result!(Write)).await
    }

    async fn put_expiring(&self, request: Request<proto::PutExpiringRequest>) -> WriteResult {
        let into_operation = |put| Operation::PutExpiring(Box::new(put));
        self.execute_unary(request, into_operation, select_result!(Write)).await
    }

    async fn set_expiry(&self, request: Request<proto::SetExpiryRequest>) -> WriteResult {
        self.execute_unary(request, Operation::SetExpiry, select_result!(Write)).await
    }

    async fn transact(
        &self,
        request: Request<proto::TransactionRequest>,
    ) -> Result<Response<proto::TransactionResponse>, Status> {
        self.execute_unary(request, Operation::Transaction, select_result!(Transaction)).await
    }

    async fn hold(
        &self,
        request: Request<proto::HoldRequest>,
    ) -> Result<Response<proto::HoldResponse>, Status> {
        self.execute_unary(request, Operation::Hold, select_result!(Hold)).await
    }

    async fn resolve(&self, request: Request<proto::ResolveRequest>) -> WriteResult {
        self.execute_unary(request, Operation::Resolve, select_result!(Write)).await
    }

    async fn scan(
        &self,
        request: Request<proto::ScanRequest>,
    ) -> Result<Response<proto::ScanResponse>, Status> {
        self.execute_unary(request, Operation::Scan, select_result!(Scan)).await
    }

    async fn list_range_starts(
        &self,
        request: Request<proto::ScanRequest>,
    ) -> Result<Response<proto::RangeStarts>, Status> {
        let grant = self.gate.admit_key_call(request.metadata()).await?;
        let scan = epochkv_kv::Scan::from(request.into_inner());
        check_scan_prefixes(&scan, &grant).map_err(Refusal::from)?;
        let starts =
            read_ahead::list_range_starts(&self.gate.context.node, &scan, scan.limit as usize)
                .await
                .map_err(epochkv_client::Refusal::from)?;
        Ok(Response::new(proto::RangeStarts { starts }))
    }

    type WatchStream = super::watch::WatchStream;

    async fn watch(
        &self,
        request: Request<proto::WatchRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        Ok(Response::new(super::watch::start_watch(&self.gate, &self.watch_bytes, request).await?))
    }

    type ExecuteStream = futures::stream::Empty<Result<proto::ResponseBatch, Status>>;

    async fn execute(
        &self,
        _: Request<Streaming<proto::RequestBatch>>,
    ) -> Result<Response<Self::ExecuteStream>, Status> {
        unreachable!("serve_call passes this path to start_stream")
    }
}
