//! A store in this process with selectable defects, as a target for the load generator.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use bytes::Bytes;
use epochkv_api::Pin;
use epochkv_bench::{ClusterSample, Driver, FaultAction, FaultState, Target};
use epochkv_client::{Completion, CompletionSink, Error, ProcessUsage, Reply, Request, Submission};
use epochkv_kv::{Command, Operation, Store, encode_command};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};

/// Longer than the second by which a progress report follows its requests at least.
const DEFECT_TIMEOUT: Duration = Duration::from_secs(2);

/// What happens to every 50th add.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// Nothing.
    Absent,
    /// It executes, and its outcome is unknown.
    LostReply,
    /// It does not execute, and its outcome is unknown.
    LostRequest,
    /// It is answered, and not stored.
    LostWrite,
    /// It does not execute, and its outcome is unknown after [`DEFECT_TIMEOUT`].
    Timeout,
    /// It executes a second time.
    DoubleApply,
    /// Nothing, but the replicas differ in the end.
    DivergedReplica,
}

/// The target. Clones share the store.
#[derive(Clone)]
pub struct MemoryTarget {
    defect: Defect,
    node_regions: Vec<String>,
    /// The store, and its count of adds.
    state: Arc<Mutex<(Store, u64)>>,
    /// Each state that the run has injected.
    pub fault_states: Arc<Mutex<Vec<FaultState>>>,
    /// The count of requests in each submission.
    pub batch_lengths: Arc<Mutex<Vec<usize>>>,
}

impl MemoryTarget {
    /// Returns an empty store with one node in each of two regions.
    pub fn new(defect: Defect) -> Self {
        let (node_regions, state) =
            (vec!["west".into(), "east".into()], Arc::new(Mutex::new((Store::new(0), 0))));
        Self {
            defect,
            node_regions,
            state,
            fault_states: Arc::default(),
            batch_lengths: Arc::default(),
        }
    }

    fn execute(&self, request: Request) -> Result<Reply, Error> {
        let (store, add_count) = &mut *self.state.lock().unwrap();
        let command = match request {
            Request::Get(key) => return Ok(Reply::Get(store.get(&key))),
            Request::Write(command) => command,
            Request::Scan(_) | Request::Transaction(_) | Request::Hold(_) => {
                unreachable!("workloads have only single keys")
            }
        };
        let is_add = matches!(command.operation, Operation::Add { .. });
        *add_count += u64::from(is_add);
        let unknown = Err(Error::Unknown {
            request_id: command.request_id.clone(),
            message: "injected".into(),
        });
        match if is_add && *add_count % 50 == 0 { self.defect } else { Defect::Absent } {
            Defect::Absent | Defect::DivergedReplica => apply_command(store, &command),
            Defect::LostReply => apply_command(store, &command).and(unknown),
            Defect::LostRequest | Defect::Timeout => unknown,
            Defect::LostWrite => apply_command(&mut store.clone(), &command),
            Defect::DoubleApply => {
                apply_command(
                    store,
                    &Command {
                        request_id: format!("second-{add_count}").into(),
                        ..command.clone()
                    },
                )?;
                apply_command(store, &command)
            }
        }
    }
}

fn apply_command(store: &mut Store, command: &Command) -> Result<Reply, Error> {
    let mut payload = Vec::new();
    encode_command(command, &mut payload);
    let time = epochkv_kv::CommandTime::new(
        SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32,
        None,
    );
    let outcome = store.apply_command(&payload, time, &mut epochkv_kv::DiscardingSink).unwrap();
    Ok(Reply::Write(outcome.into_write_result().unwrap()))
}

impl Driver for MemoryTarget {
    fn submit(&self, submissions: Vec<Submission>, sink: &CompletionSink) {
        self.batch_lengths.lock().unwrap().push(submissions.len());
        for Submission { tag, request, .. } in submissions {
            let outcome = self.execute(request);
            let is_delayed = self.defect == Defect::Timeout && outcome.is_err();
            let sink = sink.clone();
            let complete_request = move || {
                let completed_at = Instant::now();
                sink.send(Completion { tag, outcome, attempt_count: 1, completed_at }).unwrap();
            };
            if is_delayed {
                tokio::spawn(tokio::time::sleep(DEFECT_TIMEOUT).map(|()| complete_request()));
            } else {
                complete_request();
            }
        }
    }
}

impl Target for MemoryTarget {
    fn get_name(&self) -> String {
        "memory".into()
    }

    fn get_node_regions(&self) -> &[String] {
        &self.node_regions
    }

    fn is_checkable(&self) -> bool {
        true
    }

    fn check_fault_support(&self, _action: FaultAction) -> Result<()> {
        Ok(())
    }

    fn connect<'a>(&'a self, _region: &'a str) -> BoxFuture<'a, Result<Arc<dyn Driver>>> {
        ready(Ok(Arc::new(self.clone()) as _)).boxed()
    }

    fn split_ranges(&self, _keys: Vec<Bytes>) -> BoxFuture<'_, Result<()>> {
        ready(Ok(())).boxed()
    }

    fn set_pin(&self, _pin: Option<Pin>) -> BoxFuture<'_, Result<()>> {
        ready(Ok(())).boxed()
    }

    fn get_process_usage(&self, _node: usize) -> BoxFuture<'_, Result<ProcessUsage>> {
        ready(Ok(ProcessUsage { resident_bytes: 3 << 20, ..ProcessUsage::default() })).boxed()
    }

    fn sample_cluster(&self) -> BoxFuture<'_, Result<ClusterSample>> {
        ready(Ok(ClusterSample::default())).boxed()
    }

    fn change_faults<'a>(
        &'a self,
        _current: &'a FaultState,
        next: &'a FaultState,
    ) -> BoxFuture<'a, Result<()>> {
        self.fault_states.lock().unwrap().push(next.clone());
        ready(Ok(())).boxed()
    }

    fn verify_replicas(&self) -> BoxFuture<'_, Result<()>> {
        async move {
            ensure!(self.defect != Defect::DivergedReplica, "range 1 has two digests");
            Ok(())
        }
        .boxed()
    }
}
