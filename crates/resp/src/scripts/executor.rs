//! Runs scripts on threads of their own, which start with the first script.
//!
//! Every script starts with a small budget. One that exceeds it leaves its round, and starts again on a separate thread with
//! the full budget. So a script that loops costs the other scripts only the small budget.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::job::Job;
use super::keyspace::Keyspace;
use super::sandbox::{Budget, ExceededLimit, Sandbox};
use super::thread_pool::ThreadPool;
use super::values::ScriptReply;

const SHORT_BUDGET: Budget =
    Budget { cpu_time: Duration::from_millis(2), memory_size: 1 << 20, source_size: 16 << 10 };
const LONG_BUDGET: Budget =
    Budget { cpu_time: Duration::from_millis(250), memory_size: 32 << 20, source_size: usize::MAX };
/// The time after which a round starts no further script.
const MAX_ROUND_TIME: Duration = Duration::from_millis(10);
/// The memory of the replies above which a round starts no further script.
const MAX_ROUND_REPLY_SIZE: usize = 1 << 20;

static SHORT_POOL: LazyLock<Arc<ThreadPool>> = LazyLock::new(|| ThreadPool::start("script", 2));
static LONG_POOL: LazyLock<Arc<ThreadPool>> = LazyLock::new(|| ThreadPool::start("long-script", 1));

/// Which budget and threads a round has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Short,
    /// A round has only the first call of one job.
    Long,
}

/// What the scripts of a round have done.
#[derive(Debug)]
pub struct Execution {
    pub keyspace: Keyspace,
    /// For each of the leading jobs, the replies of its leading calls. They are empty if the first needs [`Lane::Long`].
    pub replies: Vec<Vec<ScriptReply>>,
    pub reply_size: usize,
}

/// Runs `jobs` in their order on `keyspace`, in a turn of the connection `client_id`. Returns `None` if all are withdrawn, or after a panic.
pub async fn execute_jobs(
    jobs: Vec<Arc<Job>>,
    keyspace: Keyspace,
    lane: Lane,
    client_id: u32,
) -> Option<Execution> {
    let pool = if lane == Lane::Short { &SHORT_POOL } else { &LONG_POOL };
    let (sender, receiver) = oneshot::channel();
    pool.push_work(jobs[0].calls[0].reader_id, client_id, move || {
        if !jobs.iter().all(|job| job.is_withdrawn()) {
            _ = sender.send(run_jobs(&jobs, keyspace, lane));
        }
    });
    receiver.await.ok()
}

fn run_jobs(jobs: &[Arc<Job>], keyspace: Keyspace, lane: Lane) -> Execution {
    let (budget, max_call_count) = match lane {
        Lane::Short => (SHORT_BUDGET, usize::MAX),
        Lane::Long => (LONG_BUDGET, 1),
    };
    let start_time = Instant::now();
    let mut execution = Execution { keyspace, replies: Vec::new(), reply_size: 0 };
    let mut is_full = false;
    for (index, job) in jobs.iter().enumerate() {
        // A long pipeline leaves time for the jobs behind it.
        let end_time = start_time + MAX_ROUND_TIME * (index as u32 + 1) / jobs.len() as u32;
        let mut replies = Vec::new();
        for call in job.calls.iter().take(max_call_count) {
            let mut result = Sandbox::run_call(call, &mut execution.keyspace, budget);
            // Page faults and interrupts count as CPU time too, and must not put a short script behind the loops.
            if lane == Lane::Short && matches!(result, Err(ExceededLimit::Time(_))) {
                result = Sandbox::run_call(call, &mut execution.keyspace, budget);
            }
            let (reply, size) = match result {
                Ok(reply) => reply,
                // The earlier scripts' values have counted too, so this one runs again in the next round.
                Err(ExceededLimit::WrittenSize(_)) if execution.keyspace.has_writes() => {
                    execution.replies.extend((!replies.is_empty()).then_some(replies));
                    return execution;
                }
                Err(ExceededLimit::Time(_) | ExceededLimit::Memory(_)) if lane == Lane::Short => {
                    break;
                }
                Err(limit) => (ScriptReply::Error(limit.to_string()), 0),
            };
            replies.push(reply);
            execution.reply_size += size;
            is_full = execution.reply_size > MAX_ROUND_REPLY_SIZE;
            if is_full || Instant::now() > end_time {
                break;
            }
        }
        execution.replies.push(replies);
        if is_full || start_time.elapsed() > MAX_ROUND_TIME {
            break;
        }
    }
    execution
}
