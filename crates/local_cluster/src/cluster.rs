//! Creates or resumes a local cluster, and owns its processes.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use epochkv_api::NodeId;
use epochkv_platform::config::ListenAddresses;
use epochkv_platform::machine;
use epochkv_platform::security::{CertificateAuthority, create_token_files};
use fs_err::{self as fs, File};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::controller::{ClusterController, START_TIMEOUT};
use crate::error::{Error, Result};
use crate::initialize::{initialize_cluster, wait_for_unconfirmed_disk, wait_until_ready};
use crate::network::Network;
use crate::node_config::{CERTIFICATE_NAME, render_config};
use crate::ports::{PortBlock, find_used_port};
use crate::process::ProcessState;
use crate::state::{ClusterState, POLL_INTERVAL, acquire_lock, remove_path};
use crate::{Layout, Topology};

const DEFAULT_NODE_COUNT: u32 = 10;
const MAX_NODE_COUNT: u32 = 2_000;

/// The time that the nodes of a killed owner have to notice it and exit.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(2);

/// The time for killed processes to end.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);

/// The time that the nodes have to become ready once all of them answer.
const READY_TIMEOUT: Duration = Duration::from_secs(60);

/// What to start. For an existing cluster, an option that is `None` or empty keeps its last value.
#[derive(Clone, Debug, Default)]
pub struct ClusterOptions {
    /// The `epochkv` executable.
    pub binary: PathBuf,
    /// Holds the cluster. `None` for a temporary directory that is deleted with the cluster.
    pub directory: Option<PathBuf>,
    /// The default is 10.
    pub node_count: Option<u32>,
    /// The default is [`Topology::create_delmora`].
    pub topology: Option<Topology>,
    /// The first of four ports per node. 0 selects free ports. The default is 7000, or 0 for a
    /// temporary cluster.
    pub base_port: Option<u16>,
    /// `KEY=VALUE` changes to every node's configuration. A key is relative to `[settings]` unless it
    /// starts with another section, as in `runtime.flush_interval_us=1000`.
    pub overrides: Vec<String>,
    /// Turns on TLS and tokens, with generated credentials.
    pub has_tls: bool,
}

/// A running local cluster. It dereferences to its [`ClusterController`].
///
/// Dropping it kills every node, also those that another process has started.
#[derive(Debug)]
pub struct LocalCluster {
    controller: ClusterController,
    is_resumed: bool,
    readiness_error: Option<Error>,
    _supervisor_lock: File,
    port_block: Option<PortBlock>,
    temporary_directory: Option<TempDir>,
}

impl LocalCluster {
    /// Starts the nodes, and returns once the cluster serves and `cluster.json` is written.
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        machine::raise_open_file_limit();
        let mut cluster = Self::lock_directory(options.directory.as_deref()).await?;
        let mut state = cluster.prepare_state(options)?;
        let nodes = state.list_nodes();
        cluster.spawn_processes(&mut state, &nodes)?;
        state.save(&cluster.layout)?;
        cluster.wait_for_answers(&state, &nodes).await?;

        let mut options = cluster.get_client_options(None)?;
        options.timeout = START_TIMEOUT;
        let admin = epochkv_client::AdminClient::new(options)?;
        if !state.is_initialized {
            state.cluster_id = Some(initialize_cluster(&admin, None).await?.cluster_id);
            state.is_initialized = true;
            state.save(&cluster.layout)?;
        }
        let readiness = tokio::select! {
            readiness = wait_until_ready(&admin, READY_TIMEOUT) => readiness,
            error = wait_for_unconfirmed_disk(&admin), if cluster.is_resumed => Err(error),
        };
        // A resumed cluster can have a node that stays behind. It must start, to be repaired.
        match readiness {
            Err(error) if !cluster.is_resumed => return Err(error),
            result => cluster.readiness_error = result.err(),
        }
        cluster.save_processes(&state)?;
        Ok(cluster)
    }

    /// Returns whether the directory already held the cluster.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Returns why a node of a resumed cluster was not ready when [`Self::start`] stopped waiting.
    pub fn get_readiness_error(&self) -> Option<&Error> {
        self.readiness_error.as_ref()
    }

    async fn lock_directory(directory: Option<&Path>) -> Result<Self> {
        let mut temporary_directory = None;
        let directory = match directory {
            Some(directory) => directory,
            None => temporary_directory.insert(TempDir::with_prefix("epochkv-")?).path(),
        };
        fs::create_dir_all(directory)?;
        let layout = Layout::new(directory)?;
        let lock = acquire_lock(&layout.get_supervisor_lock_path(), TAKEOVER_TIMEOUT).await?;
        let lock = lock.ok_or_else(|| {
            Error::Precondition(format!("a cluster is already running in {}", directory.display()))
        })?;
        Ok(Self {
            controller: ClusterController { layout },
            is_resumed: false,
            readiness_error: None,
            _supervisor_lock: lock,
            port_block: None,
            temporary_directory,
        })
    }

    /// Returns the checked state of the new or resumed cluster, which has no process.
    fn prepare_state(&mut self, options: ClusterOptions) -> Result<ClusterState> {
        let previous = self.load_previous_state()?;
        self.is_resumed = previous.is_some();
        let mut state = match previous {
            Some(previous) => resume_state(previous, options)?,
            None => self.create_state(options)?,
        };
        state.clear_faults();
        render_config(&state, &self.layout, NodeId(1))?;
        if let Some(port) = find_used_port(state.base_port, get_port_count(state.node_count)) {
            let reason = format!(
                "port {port} is in use; free it, or give a new cluster another --base-port"
            );
            return Err(Error::Precondition(reason));
        }
        if state.has_tls {
            let directory = self.layout.get_credentials_directory();
            let hosts = ["127.0.0.1".to_owned(), "localhost".to_owned()];
            CertificateAuthority::open_or_create(&directory)?
                .issue_certificate(CERTIFICATE_NAME, &hosts)?;
            create_token_files(&directory)?;
        }
        state.save(&self.layout)?;
        Ok(state)
    }

    /// Ends what a killed owner left behind, and returns its state if it had initialized the cluster.
    fn load_previous_state(&self) -> Result<Option<ClusterState>> {
        let state_path = self.layout.get_state_path();
        if !state_path.exists() {
            if self.layout.get_node_directory(NodeId(1)).exists() {
                let reason = format!("{} is missing, but node data exists", state_path.display());
                return Err(Error::Precondition(reason));
            }
            return Ok(None);
        }
        let state = self.stop_cluster()?;
        if state.is_initialized {
            return Ok(Some(state));
        }
        for node in state.list_nodes() {
            remove_path(&self.layout.get_node_directory(node))?;
        }
        remove_path(&state.marker_directory).map(|()| None)
    }

    fn create_state(&mut self, options: ClusterOptions) -> Result<ClusterState> {
        let node_count = options.node_count.unwrap_or(DEFAULT_NODE_COUNT);
        if !(1..=MAX_NODE_COUNT).contains(&node_count) {
            let reason = format!("node count {node_count} must be from 1 to {MAX_NODE_COUNT}");
            return Err(Error::Invalid(reason));
        }
        let port_count = get_port_count(node_count);
        let default_port = options.directory.map_or(0, |_| ListenAddresses::DEFAULT_BASE_PORT);
        let base_port = match options.base_port.unwrap_or(default_port) {
            0 => self.port_block.insert(PortBlock::reserve(port_count)?).get_base_port(),
            port if port.checked_add(port_count - 1).is_some() => port,
            port => {
                let reason = format!("base port {port} leaves fewer than {port_count} ports");
                return Err(Error::Invalid(reason));
            }
        };
        let cluster_name = format!("dev-{:016x}", rand::random::<u64>());
        let markers = machine::create_default_marker_directory().map_err(|error| {
            Error::Precondition(format!("cannot create a marker directory in /dev/shm: {error}"))
        })?;
        let topology = options.topology.unwrap_or_else(Topology::create_delmora);
        Ok(ClusterState {
            marker_directory: markers.join(&cluster_name),
            cluster_name,
            binary: options.binary,
            node_count,
            base_port,
            has_tls: options.has_tls,
            overrides: options.overrides,
            network: Network::new(topology.clone()),
            slow_syncs_us: Default::default(),
            topology,
            is_initialized: false,
            cluster_id: None,
            processes: Default::default(),
        })
    }

    /// Kills every node. A node needs no orderly shutdown: what it has acknowledged is synced.
    fn stop_cluster(&self) -> Result<ClusterState> {
        let mut state = ClusterState::load(&self.layout)?;
        remove_path(&self.layout.get_cluster_path())?;
        state.processes.values().try_for_each(|process| process.send_signal(Signal::KILL))?;
        let deadline = Instant::now() + EXIT_TIMEOUT;
        for process in std::mem::take(&mut state.processes).into_values() {
            while process.get_state() != ProcessState::Exited && Instant::now() < deadline {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(state)
    }
}

impl Deref for LocalCluster {
    type Target = ClusterController;

    fn deref(&self) -> &ClusterController {
        &self.controller
    }
}

impl Drop for LocalCluster {
    /// Errors are ignored, because releasing the supervisor lock also makes every node exit.
    fn drop(&mut self) {
        if let Ok(state) = self.stop_cluster()
            && self.temporary_directory.is_some()
        {
            let _ = remove_path(&state.marker_directory);
        }
    }
}

fn get_port_count(node_count: u32) -> u16 {
    node_count as u16 * ListenAddresses::PORT_COUNT
}

/// Applies `options` to an existing cluster, whose nodes, regions and ports are fixed.
fn resume_state(mut state: ClusterState, options: ClusterOptions) -> Result<ClusterState> {
    let regions = state.topology.get_regions();
    let conflict = if options.node_count.is_some_and(|count| count != state.node_count) {
        format!("{} nodes", state.node_count)
    } else if options.base_port.is_some_and(|port| port != 0 && port != state.base_port) {
        format!("base port {}", state.base_port)
    } else if options.topology.as_ref().is_some_and(|topology| topology.get_regions() != regions) {
        format!("the regions {}", regions.join(", "))
    } else {
        state.binary = options.binary;
        state.has_tls |= options.has_tls;
        state.topology = options.topology.unwrap_or(state.topology);
        if !options.overrides.is_empty() {
            state.overrides = options.overrides;
        }
        return Ok(state);
    };
    Err(Error::Invalid(format!(
        "the existing cluster has {conflict}; omit the option, or use another --data-dir"
    )))
}
