//! What a node's process gets from its operator and its machine: configuration, credentials, clocks and resource limits.

pub mod clock;
pub mod config;
mod control_group;
pub mod descriptor_budget;
mod faults;
mod interface;
pub mod machine;
mod node_identity;
pub mod security;
mod time_service;

pub use faults::{FaultInjector, FaultRules};
pub use interface::{Interface, Limits};
pub use security::{AccessError, Authenticator, Grant, Role};
pub use time_service::TimeService;
