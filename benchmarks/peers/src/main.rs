//! Open-loop booking load for several stores, and a TCP delay proxy. `run.py` passes the options as JSON.
mod booking;
mod epochkv;
mod etcd;
mod load;
mod mongodb;
mod pool;
mod postgres;
mod proxy;
mod store;
mod totals;
mod valkey;

use anyhow::{Context, Result, bail};
use booking::*;
use bytes::Bytes;
use pool::{Barrier, KeyLocks, Pool};
use serde::Deserialize;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::time::{Duration, Instant, sleep, sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub const REGION_COUNT: usize = 5;
pub const MEMBER_PORT: u16 = 20000;
pub static PRIMARY_INDEX: AtomicUsize = AtomicUsize::new(0);
pub static RETRY_COUNT: AtomicUsize = AtomicUsize::new(0);

/// README.md describes the modes of a load.
#[derive(Clone, Copy, Default, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    Proxy,
    /// Creates the counters.
    #[default]
    Init,
    Single,
    Record,
    Multi,
    Read,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Options {
    pub system: String,
    pub mode: Mode,
    pub rtt_ms: [[f64; REGION_COUNT]; REGION_COUNT],
    pub target_port_offset: u16,
    pub endpoints: Vec<String>,
    pub server_pids: Vec<u32>,
    pub proxy_pids: Vec<u32>,
    pub kill_pid: Option<u32>,
    pub rate: f64,
    pub warmup_s: f64,
    pub duration_s: f64,
}

impl Options {
    pub fn has_record(&self) -> bool {
        matches!(self.mode, Mode::Record | Mode::Multi)
    }
}

pub fn leak_value<T>(value: T) -> &'static T {
    Box::leak(Box::new(value))
}

fn main() -> Result<()> {
    let argument = std::env::args().nth(1).context("expected the options as a JSON argument")?;
    let options: &Options = leak_value(serde_json::from_str(&argument)?);
    if options.mode == Mode::Proxy {
        return proxy::run_proxy(options);
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let store = leak_value(store::Store::connect_system(options).await?);
        match options.mode {
            Mode::Init => store.create_counters().await,
            _ => load::run_load(options, store).await,
        }
    })
}
