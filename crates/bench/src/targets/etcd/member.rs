//! One etcd process.

use std::fs::File;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use epochkv_client::ProcessUsage;
use epochkv_local_cluster::ProcessStat;
use rustix::process::{Pid, Signal, kill_process};

/// The settings that differ from etcd's defaults, for round trips of up to 400 ms and millions of keys.
const TUNING_ARGUMENTS: [&str; 8] = [
    "--heartbeat-interval=200",
    "--election-timeout=2000",
    "--pre-vote=true",
    "--quota-backend-bytes=8589934592",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=5m",
    "--logger=zap",
    "--log-level=warn",
];

/// The process of a member, which is killed when this is dropped.
pub(super) struct Member {
    command: Command,
    pub(super) log_path: PathBuf,
    child: Option<Child>,
}

/// Where a member listens.
pub(super) struct MemberAddresses {
    pub(super) client: SocketAddr,
    pub(super) peer: SocketAddr,
    /// Keep the ports from being used by others until the member starts.
    _reservations: [TcpListener; 2],
}

impl MemberAddresses {
    pub(super) fn reserve() -> Result<Self> {
        let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
        Ok(Self {
            client: listeners[0].local_addr()?,
            peer: listeners[1].local_addr()?,
            _reservations: listeners,
        })
    }
}

impl Member {
    /// Starts member `index` of the cluster whose members advertise `peer_urls`.
    pub(super) fn start(
        binary: &Path,
        directory: &Path,
        index: usize,
        addresses: MemberAddresses,
        peer_urls: &[String],
    ) -> Result<Self> {
        let cluster: Vec<_> = peer_urls
            .iter()
            .enumerate()
            .map(|(index, url)| format!("member-{index}={url}"))
            .collect();
        let log_path = directory.join(format!("member-{index}.log"));
        let log = File::create(&log_path)?;
        let mut command = Command::new(binary);
        command
            .arg(format!("--name=member-{index}"))
            .arg("--data-dir")
            .arg(directory.join(format!("member-{index}")))
            .arg(format!("--listen-client-urls=http://{}", addresses.client))
            .arg(format!("--advertise-client-urls=http://{}", addresses.client))
            .arg(format!("--listen-peer-urls=http://{}", addresses.peer))
            .arg(format!("--initial-advertise-peer-urls={}", peer_urls[index]))
            .arg(format!("--initial-cluster={}", cluster.join(",")))
            .args(TUNING_ARGUMENTS)
            .env("GOGC", std::env::var_os("GOGC").unwrap_or("400".into()))
            // With a thread per core in every member, idle threads spin and raise the CPU time per operation.
            .env("GOMAXPROCS", std::env::var_os("GOMAXPROCS").unwrap_or("4".into()))
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        drop(addresses);
        let mut member = Self { command, log_path, child: None };
        member.resume()?;
        Ok(member)
    }

    /// Continues the process if it is paused, and starts it if it is not running.
    pub(super) fn resume(&mut self) -> Result<()> {
        if self.child.is_none() {
            let child = self.command.spawn();
            self.child = Some(
                child.with_context(|| format!("cannot start {:?}", self.command.get_program()))?,
            );
        }
        self.send_signal(Signal::CONT)
    }

    pub(super) fn pause(&mut self) -> Result<()> {
        self.resume()?;
        self.send_signal(Signal::STOP)
    }

    pub(super) fn kill(&mut self) -> Result<()> {
        if let Some(mut child) = self.child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(self.child.iter().try_for_each(|child| kill_process(Pid::from_child(child), signal))?)
    }

    pub(super) fn get_process_usage(&self) -> Result<ProcessUsage> {
        let pid = self.child.as_ref().context("the member is not running")?.id();
        let stat = ProcessStat::from_pid(pid)?;
        Ok(ProcessUsage {
            cpu_time_us: stat.cpu_tick_count * 1_000_000 / rustix::param::clock_ticks_per_second(),
            resident_bytes: stat.resident_page_count * rustix::param::page_size() as u64,
            ..ProcessUsage::default()
        })
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}
