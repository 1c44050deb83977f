//! Lua scripts: `EVAL`, `EVALSHA` and `SCRIPT`.
//!
//! No replica runs a script. The node that takes it reads the declared keys, runs it on that copy, and commits the changes
//! as one transaction that checks each key's version. After a conflict it runs the script again.
//!
//! | Module | Job |
//! |---|---|
//! | [`command`], [`cache`] | Parse the commands, and keep the sources |
//! | [`scheduler`] | Lets the scripts on the same keys share a round: a read, their runs and a commit |
//! | [`commit`], [`receipt`], [`chain`] | Build the transactions, also under `ONCE` |
//! | [`executor`], [`thread_pool`] | Run a round's scripts on threads of their own |
//! | [`sandbox`], [`hook_timer`], [`lua_patterns`] | The interpreter and its limits |
//! | [`values`], [`numbers`] | Convert values, and draw random numbers, as Redis does |
//! | [`keyspace`] | Executes `redis.call` on the copy |

mod cache;
mod chain;
mod command;
mod commit;
mod executor;
mod hook_timer;
mod job;
mod keyspace;
mod lua_patterns;
mod numbers;
mod receipt;
mod sandbox;
mod scheduler;
mod thread_pool;
mod values;

pub use cache::ScriptCache;
#[cfg(test)]
pub use chain::derive_next_id;
pub use chain::{is_conflict, resolve_chain};
pub use command::{ScriptCall, ScriptCommand, is_flush};
pub use job::{Job, Outcome};
pub use scheduler::Scheduler;
