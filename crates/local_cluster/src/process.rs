//! Starts, inspects and signals node processes.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use epochkv_api::NodeId;
use epochkv_platform::machine::{CORE_COUNT_VARIABLE, get_core_count};
use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::{Layout, ProcessStat};

/// The count of log lines in [`Error::NodeExited`].
const LOG_TAIL_LINE_COUNT: usize = 10;
/// In a larger cluster the allocator uses no huge pages, which cost each small node 11 to 16 MiB.
const MAX_HUGE_PAGE_NODE_COUNT: u32 = 100;

/// What a node's process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    /// It runs, or is starting.
    Running,
    /// It is stopped by SIGSTOP.
    Paused,
    /// It has ended and has released its ports and files.
    Exited,
}

/// One process. The start time tells it from a later one with the same ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    start_time: u64,
}

impl Process {
    /// Starts `node` from its configuration file, with its output appended to its log.
    pub fn spawn(binary: &Path, layout: &Layout, node: NodeId, node_count: u32) -> Result<Self> {
        let log =
            fs_err::OpenOptions::new().create(true).append(true).open(layout.get_log_path(node))?;
        let convert_error =
            |error| Error::Precondition(format!("cannot run {}: {error}", binary.display()));
        let mut child = Command::new(binary)
            .args(["node", "--config"])
            .arg(layout.get_config_path(node))
            .arg("--supervisor-lock")
            .arg(layout.get_supervisor_lock_path())
            .envs((node_count > MAX_HUGE_PAGE_NODE_COUNT).then_some(("MIMALLOC_ALLOW_THP", "0")))
            .env(CORE_COUNT_VARIABLE, get_core_count().div_ceil(node_count as usize).to_string())
            .env_remove(epochkv_platform::machine::STATE_HOME_VARIABLE)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log.into_file())
            // The terminal's Ctrl-C must not reach the node.
            .process_group(0)
            .spawn()
            .map_err(convert_error)?;
        let pid = child.id();
        let start_time = ProcessStat::from_pid(pid).ok().map_or(0, |status| status.start_time);
        // Reaps the child whoever kills it, so that its ID disappears as scripts expect.
        let reaper = std::thread::Builder::new().name("reaper".to_owned()).stack_size(64 << 10);
        reaper.spawn(move || child.wait()).map_err(convert_error)?;
        Ok(Self { pid, start_time })
    }

    pub fn get_state(self) -> ProcessState {
        match ProcessStat::from_pid(self.pid)
            .ok()
            .filter(|status| status.start_time == self.start_time)
        {
            // The first thread of a dying process can be a zombie while others still hold its files.
            None | Some(ProcessStat { state: 'Z' | 'X', thread_count: 0 | 1, .. }) => {
                ProcessState::Exited
            }
            Some(ProcessStat { state: 'T', .. }) => ProcessState::Paused,
            Some(_) => ProcessState::Running,
        }
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(self, signal: Signal) -> Result<()> {
        let pid =
            Pid::from_raw(self.pid as i32).filter(|_| self.get_state() != ProcessState::Exited);
        match pid.map(|pid| rustix::process::kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(rustix::io::Errno::SRCH)) => Ok(()),
            Some(Err(error)) => {
                Err(Error::Precondition(format!("cannot signal process {}: {error}", self.pid)))
            }
        }
    }
}

/// Returns the error for a node that ended while it was starting.
pub fn create_exit_error(layout: &Layout, node: NodeId) -> Error {
    let log_path = layout.get_log_path(node);
    let log = fs::read_to_string(&log_path).unwrap_or_default();
    let lines: Vec<&str> = log.lines().collect();
    let log_tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
    Error::NodeExited { node, log_path, log_tail }
}

/// For a node's process: blocks until the owner of its local cluster releases `lock_path`, which
/// the kernel also does when the owner is killed.
pub fn wait_for_supervisor_exit(lock_path: &Path) -> io::Result<()> {
    File::open(lock_path)?.lock_shared()
}
