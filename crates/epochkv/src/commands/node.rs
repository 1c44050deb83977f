//! `epochkv node`: one node of a cluster.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use epochkv_platform::config::{LogFormat, LogLevel, LogSettings, NodeIdentity, ServerConfig};
use epochkv_platform::security::Credentials;
use epochkv_server::Signals;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::exit_status::ExitStatus;
use crate::log_output::LogOutput;

/// The arguments of `epochkv node`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The node's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The node's ID, if the file has none
    #[arg(long, env = "EPOCHKV_NODE_ID")]
    id: Option<u32>,
    /// The node's region, if the file has none
    #[arg(long, env = "EPOCHKV_NODE_REGION")]
    region: Option<String>,
    /// The node's physical machine, if the file has none
    #[arg(long, env = "EPOCHKV_NODE_HOST")]
    host: Option<String>,
    /// The DNS name or IP address under which clients and nodes reach the listeners, in place of [advertise]
    #[arg(long, env = "EPOCHKV_NODE_ADDRESS")]
    address: Option<String>,
    /// Allow listeners outside loopback without TLS and tokens
    #[arg(long)]
    insecure: bool,
    /// Check the configuration file and the certificates, tokens and directories that it names, and exit
    #[arg(long)]
    check: bool,
    /// Exit when the owner of the local cluster releases this file's lock
    #[arg(long, hide = true, value_name = "FILE")]
    supervisor_lock: Option<PathBuf>,
}

/// Runs the node until SIGTERM, SIGINT or a failure.
pub async fn run_node(arguments: Arguments) -> Result<ExitStatus> {
    let convert_error =
        |error| ExitStatus::Usage.into_error(format!("{}: {error}", arguments.config.display()));
    let mut signals = Signals::install()?;
    let path = arguments.config.clone();
    let Arguments { id, region, host, address, .. } = &arguments;
    let identity = NodeIdentity {
        id: *id,
        region: region.clone(),
        host: host.clone(),
        address: address.clone(),
    };
    let load_config = move || ServerConfig::load_with_identity(&path, &identity);
    let Some(config) = signals.run_startup_step(load_config).await? else {
        return Ok(ExitStatus::from_check(!arguments.check));
    };
    let config = config.map_err(convert_error)?;
    let is_insecure = match config.check_security() {
        Err(error) if !arguments.insecure => return Err(convert_error(error)),
        result => result.is_err(),
    };
    if arguments.check {
        let result =
            Credentials::load(&config).and_then(|_| match rustix::process::geteuid().is_root() {
                true => Credentials::check_owner_access(&config),
                false => Ok(()),
            });
        result.map_err(|error| {
            ExitStatus::Usage.into_error(format!("{}: {error}", arguments.config.display()))
        })?;
        config.check_directories().map_err(convert_error)?;
        return Ok(ExitStatus::Success);
    }
    let log_output = LogOutput::start_thread().context("cannot start a thread")?;
    start_logging(config.log, log_output.clone());
    if is_insecure {
        tracing::warn!("--insecure: anyone who can reach this node can read and change all data");
    }
    if let Some(lock_path) = arguments.supervisor_lock {
        let thread = std::thread::Builder::new().name("supervisor".to_owned());
        let exit_with_supervisor = move || {
            let result = epochkv_local_cluster::wait_for_supervisor_exit(&lock_path);
            tracing::info!(?result, "the local cluster has ended");
            std::process::exit(0)
        };
        thread.spawn(exit_with_supervisor).context("cannot start a thread")?;
    }
    let status = match epochkv_server::run_server(config, signals).await {
        Ok(()) => ExitStatus::Success,
        Err(error) => {
            tracing::error!(%error, "the node failed");
            ExitStatus::Failure
        }
    };
    log_output.flush_lines();
    Ok(status)
}

fn start_logging(settings: LogSettings, output: Arc<LogOutput>) {
    let level = match settings.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    // The debug output of libraries can hold request headers, and therefore tokens.
    let filter = Targets::new().with_target("epochkv", level).with_default(level.min(Level::WARN));
    let layer = tracing_subscriber::fmt::layer().with_writer(output).log_internal_errors(false);
    let layer = match settings.format {
        LogFormat::Text => {
            layer.with_target(false).with_ansi(std::io::stderr().is_terminal()).boxed()
        }
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(layer).with(filter).init();
}
