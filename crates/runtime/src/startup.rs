//! Recovers the node from its disk and starts its threads.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::Thread;
use std::time::Duration;

use epochkv_consensus::BootId;
use epochkv_node::{Node, PositionRecorder, RecoveryStep, SnapshotWorker, Storage};
use epochkv_platform::config::ServerConfig;
use epochkv_platform::security::Tls;
use epochkv_platform::{FaultInjector, clock, machine};
use epochkv_storage::OsFileSystem;
use epochkv_transport::{Endpoint, Transport, WAKE_TOKEN, check_kernel_limits};
use futures::FutureExt;
use mio::net::TcpListener;
use mio::{Poll, Registry, Waker};
use tokio::sync::oneshot;

use super::NodeHandle;
use super::cluster_record::ClusterRecord;
use super::core_driver::CoreDriver;
use super::core_loop::CoreLoop;
use super::disk_monitor::DiskMonitor;
use super::executors::Executors;
use super::log_writer::{LogWriter, SharedStorage};
use super::machine_files::{load_configured_machine_id, record_machine};
use super::memory_monitor::MemoryMonitor;
use super::memory_prefaulter::MemoryPrefaulter;
use super::memory_purger::MemoryPurger;
use super::peer_sockets::PeerSockets;
use super::recovery_progress::report_progress;
use super::schedule::Schedule;
use super::state_directories::{create_state_directories, open_position_files};
use super::thread_policy::ThreadPolicy;
use crate::{ServerError, StartupMonitor};

/// The interval between two checks that `data_directory` still names the locked directory.
const DIRECTORY_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The interval between two updates of the position files. A rollback to a copy from within it is not exposed by them.
const POSITION_UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// The longest wait for the last update of the marker and the position files, so that a stalled disk does not prevent an exit.
const FINAL_UPDATE_TIMEOUT: Duration = Duration::from_secs(2);

/// Updates the marker and the position files a last time when the server stops.
struct FinalPositionUpdate {
    recorder: Arc<PositionRecorder<OsFileSystem>>,
    /// Present with `durable_marker`.
    storage: Option<SharedStorage>,
    handle: NodeHandle,
}

impl Drop for FinalPositionUpdate {
    fn drop(&mut self) {
        let recorder = self.recorder.clone();
        // A release below cluster version 5, which batches need too, would not erase the stop record.
        let storage = self.storage.take().filter(|_| self.handle.supports_batches());
        run_final_update(move || {
            storage.inspect(SharedStorage::write_stop_record);
            recorder.update_files();
        });
    }
}

/// Runs `update` on a new thread, and waits for it for at most [`FINAL_UPDATE_TIMEOUT`].
fn run_final_update(update: impl FnOnce() + Send + 'static) {
    let (sender, receiver) = mpsc::channel();
    _ = std::thread::Builder::new().spawn(move || {
        update();
        _ = sender.send(());
    });
    if receiver.recv_timeout(FINAL_UPDATE_TIMEOUT).is_err() {
        tracing::warn!(
            "the marker or the position files were not updated within {FINAL_UPDATE_TIMEOUT:?}"
        );
    }
}

type OpenedNode = (Node, Storage<OsFileSystem>, SnapshotWorker<OsFileSystem>, ClusterRecord);

/// Returns the running node's handle, and a future that ends when one of its threads fails. Dropping that future
/// records a clean stop.
pub fn start_runtime(
    config: &ServerConfig,
    listener: TcpListener,
    tls: Option<Tls>,
    monitor: &StartupMonitor,
) -> Result<(NodeHandle, impl Future<Output = ServerError> + use<>), ServerError> {
    let faults = config.fault_injection.clone().map(FaultInjector::new);
    let sync_delay = faults.as_ref().map(FaultInjector::get_sync_delay).unwrap_or_default();
    let data = OsFileSystem::open(&config.data_directory)?.with_sync_delay(sync_delay.clone());
    let (node, storage, mut worker, cluster_record) =
        report_progress(&data, || recover_node(config, data.clone(), monitor))?;
    let (sockets, handle, peer_poll) = create_transport(config, listener, tls, faults)
        .map_err(|cause| ServerError::System { action: "set up the peer transport", cause })?;
    // A stop before the first cycle needs the version too.
    handle.set_cluster_version(node.get_cluster_version());
    let (jobs, job_receiver) = mpsc::channel();
    let settings = &config.runtime;
    let position_recorder = storage.get_position_recorder();
    let storage = SharedStorage::new(storage);
    let (log_writer, sync_batches) = LogWriter::new(storage.clone(), handle.clone());
    let core = CoreLoop {
        node,
        cluster_record,
        log_writer,
        sync_delay,
        sockets,
        executors: Executors::default(),
        thread_policy: ThreadPolicy::new(machine::get_core_count(), settings.thread_toggle_ms),
        handle: handle.clone(),
        jobs,
        schedule: Schedule::new(settings.flush_interval_us),
        cycle: Default::default(),
        request_timeout: std::time::Duration::from_millis(config.settings.request_timeout_ms),
        memory_monitor: MemoryMonitor::default(),
        disk_monitor: DiskMonitor::new(config.data_directory.clone(), settings.min_free_disk_bytes),
        memory_prefaulter: MemoryPrefaulter::new(config.settings.get_buffer_budget_bytes() / 2),
        memory_purger: MemoryPurger::new(tokio::runtime::Handle::current()),
        time_service: epochkv_platform::TimeService::start(config)
            .map_err(|cause| ServerError::System { action: "start to poll chronyd", cause })?,
    };
    let worker_handle = handle.clone();
    let (_, worker_failure) = spawn_thread("snapshots", move || {
        job_receiver
            .into_iter()
            .for_each(|job| worker_handle.submit_job_result(worker.run(job, std::thread::sleep)));
        Ok(())
    })?;
    let driver = Arc::new(CoreDriver::new(core));
    let thread_driver = driver.clone();
    let (core_thread, core_failure) =
        spawn_thread("core", move || thread_driver.run_core_thread())?;
    let task =
        tokio::spawn(async move { driver.run_main_task(Arc::new(peer_poll), core_thread).await });
    let task_failure = task.map(|result| match result {
        Ok(Err(error)) => error,
        Err(_) => ServerError::ThreadPanicked("core"),
    });
    let (_, log_failure) = spawn_thread("log", sync_batches)?;
    // The next start would use the other directory, which lacks whatever this process still writes.
    let (_, directory_failure) = spawn_thread("directory", move || {
        loop {
            data.check_path()?;
            std::thread::sleep(DIRECTORY_CHECK_INTERVAL);
        }
    })?;
    let mut final_update = FinalPositionUpdate {
        recorder: position_recorder.clone(),
        storage: config.durable_marker.then_some(storage),
        handle: handle.clone(),
    };
    let (_, position_failure) = spawn_thread("position", move || {
        loop {
            std::thread::sleep(POSITION_UPDATE_INTERVAL);
            position_recorder.update_files();
        }
    })?;
    let failures = [
        core_failure.boxed(),
        task_failure.boxed(),
        worker_failure.boxed(),
        log_failure.boxed(),
        directory_failure.boxed(),
        position_failure.boxed(),
    ];
    let failure = futures::future::select_all(failures).map(move |(error, ..)| {
        // The failure may show that this process was resumed from an older memory image, whose marker a reboot must end.
        final_update.storage = None;
        drop(final_update);
        error
    });
    Ok((handle, failure))
}

fn recover_node(
    config: &ServerConfig,
    data: OsFileSystem,
    monitor: &StartupMonitor,
) -> Result<OpenedNode, ServerError> {
    let convert_error = |cause| ServerError::System { action: "prepare the marker", cause };
    let marker_directory = match &config.marker_directory {
        Some(directory) => directory.clone(),
        None => machine::create_default_marker_directory().map_err(convert_error)?,
    };
    let markers = OsFileSystem::open_unlocked(&marker_directory)?;
    let data_directory = config.data_directory.canonicalize().map_err(convert_error)?;
    let canonical_markers = marker_directory.canonicalize().map_err(convert_error)?;
    if canonical_markers.starts_with(&data_directory) {
        return Err(ServerError::MarkerInsideData(marker_directory));
    }
    let get_device =
        |path: &Path| path.metadata().map(|metadata| metadata.dev()).map_err(convert_error);
    if config.durable_marker && get_device(&canonical_markers)? == get_device(&data_directory)? {
        return Err(ServerError::DurableMarkerOnDataVolume(marker_directory));
    }
    let name = machine::get_previous_marker_name(&config.cluster_name, &data_directory);
    let kernel_boot_id = machine::get_kernel_boot_id().map_err(convert_error)?;
    let boot = BootId(rand::random_range(1..=u64::MAX));
    let marker = (markers, name.as_str(), kernel_boot_id.as_str());
    let state_directories =
        monitor.run_access(|| create_state_directories(config, &data_directory));
    let position_files =
        monitor.run_access(|| open_position_files(config, &canonical_markers, &state_directories));
    let machine_id = monitor
        .run_access(|| load_configured_machine_id(config, &canonical_markers, &state_directories));
    let observe_step = |step| {
        monitor.set_access(step == RecoveryStep::ReadPositionFiles);
        if step == RecoveryStep::UpdateMarker && config.durable_marker {
            monitor.prevent_cancellation();
        }
    };
    let (mut node, storage, worker) = epochkv_node::open_node_with_position_files(
        config.get_node_config(),
        boot,
        data,
        marker,
        position_files,
        clock::get_time(),
        observe_step,
    )?;
    if let Some((actual, expected)) = node.get_cluster_id().zip(config.cluster_id)
        && actual != expected
    {
        return Err(ServerError::ForeignDataDirectory { actual, expected });
    }
    node.set_configured_cluster_id(config.cluster_id);
    node.set_kernel_boot_id(&kernel_boot_id);
    if record_machine(&data_directory, machine_id.as_deref())
        .map_err(|cause| ServerError::System { action: "list the data directory", cause })?
    {
        tracing::warn!("the data directory has run on another machine; empty the original there");
        node.report_moved_directory();
    }
    let has_cluster = node.get_status().cluster_id.is_some();
    let read_record = |directory: &Path| {
        ClusterRecord::read(directory, config.id, &name, has_cluster).map_err(convert_error)
    };
    let mut record = read_record(&marker_directory)?;
    for directory in &state_directories {
        record.add_durable_copy(monitor.run_access(|| read_record(directory))?);
    }
    node.set_previous_cluster_id(record.get_cluster_id());
    Ok((node, storage, worker, record))
}

fn create_transport(
    config: &ServerConfig,
    listener: TcpListener,
    tls: Option<Tls>,
    faults: Option<FaultInjector>,
) -> io::Result<(PeerSockets, NodeHandle, Registry)> {
    // Loopback has no round-trip time for the kernel's limits to matter.
    if !config.listen.peer.ip().is_loopback() {
        for message in check_kernel_limits(&config.runtime)? {
            tracing::warn!("{message}");
        }
    }
    let poll = Poll::new()?;
    let waker = Arc::new(Waker::new(poll.registry(), WAKE_TOKEN)?);
    let handle = NodeHandle::new(waker.clone(), faults.clone(), config.get_client_buffer_bytes());
    let endpoint = Endpoint {
        cluster_name: config.cluster_name.clone(),
        info: config.get_node_config().info,
        settings: config.runtime.clone(),
        tls,
        registry: poll.registry().try_clone()?,
        counters: handle.get_transport_counters().clone(),
    };
    let mut transport = Transport::new(endpoint, listener, waker.clone(), faults)?;
    for seed in &config.seeds {
        transport.set_seed_address(seed.id, seed.address.clone());
    }
    let registry = poll.registry().try_clone()?;
    Ok((PeerSockets::new(transport, poll, waker, handle.clone())?, handle, registry))
}

/// Returns the thread, and a future that ends if `run` fails or panics.
fn spawn_thread(
    name: &'static str,
    run: impl FnOnce() -> Result<(), ServerError> + Send + 'static,
) -> Result<(Thread, impl Future<Output = ServerError>), ServerError> {
    let (sender, receiver) = oneshot::channel();
    let handle = std::thread::Builder::new()
        .name(name.to_owned())
        .stack_size(8 << 20)
        .spawn(move || sender.send(run()))
        .map_err(|cause| ServerError::System { action: "start a thread", cause })?;
    let failure = async move {
        match receiver.await {
            Ok(Ok(())) => std::future::pending().await,
            Ok(Err(error)) => error,
            Err(_) => ServerError::ThreadPanicked(name),
        }
    };
    Ok((handle.thread().clone(), failure))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stop_does_not_wait_for_a_stalled_update_of_the_position_files() {
        let (sender, receiver) = mpsc::channel();
        run_final_update(move || _ = receiver.recv_timeout(30 * FINAL_UPDATE_TIMEOUT));
        sender.send(()).expect("the update is still blocked");
    }
}
