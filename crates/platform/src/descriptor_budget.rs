//! Divides the open-file limit between files, peers and clients.
//!
//! Each kind of socket that others can open has a count limit. In addition no socket may hold one of the highest
//! descriptor numbers. The kernel assigns the lowest free number, so those remain for the log and the snapshots
//! however many sockets exist.

use std::io;
use std::os::fd::AsRawFd;

use rustix::process::{Resource, getrlimit};

/// The count of client interfaces: gRPC, Redis and HTTP.
const INTERFACE_COUNT: usize = 3;
/// The largest count of connections above the limit that one interface is sending a refusal.
const MAX_REFUSAL_COUNT: usize = 64;
/// The largest count of peer connections that have not named their sender.
const MAX_ANONYMOUS_PEER_COUNT: usize = 4_096;

/// The shares of one value of the open-file limit.
#[derive(Clone, Copy, Debug)]
pub struct DescriptorBudget {
    open_file_limit: usize,
}

impl DescriptorBudget {
    /// Reads the current limit, which `prlimit` can change while the node runs.
    pub fn read_current() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self { open_file_limit: limit.min(i32::MAX as u64) as usize }
    }

    /// Returns the open-file limit.
    pub fn get_open_file_limit(self) -> usize {
        self.open_file_limit
    }

    /// Returns the largest count of served connections on one client interface.
    pub fn get_max_client_count(self) -> usize {
        self.get_interface_share().saturating_sub(self.get_max_refusal_count()).max(1)
    }

    /// Returns the largest count of connections that one client interface is refusing.
    pub fn get_max_refusal_count(self) -> usize {
        (self.get_interface_share() / 16).clamp(1, MAX_REFUSAL_COUNT)
    }

    /// Returns the largest count of incoming peer connections whose handshake is incomplete.
    pub fn get_max_anonymous_peer_count(self) -> usize {
        (self.get_node_share() / 8).clamp(2, MAX_ANONYMOUS_PEER_COUNT)
    }

    /// Fails if `socket` holds a descriptor that is reserved for files. The caller must then close it.
    pub fn check_socket(self, socket: &impl AsRawFd) -> io::Result<()> {
        let Self { open_file_limit } = self;
        let reserved_count = self.get_node_share() / 4;
        if socket.as_raw_fd() as usize + reserved_count < open_file_limit {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "the last {reserved_count} descriptors of the open-file limit {open_file_limit} are \
             reserved for the log and the snapshots; raise the limit"
        )))
    }

    /// Returns the descriptors that clients never get: a quarter, and more of a limit below 1,024.
    fn get_node_share(self) -> usize {
        let limit = self.open_file_limit;
        (limit / 4).max((limit / 2 + 16).min(256)).min(limit)
    }

    fn get_interface_share(self) -> usize {
        (self.open_file_limit - self.get_node_share()) / INTERFACE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_and_anonymous_peers_leave_a_fifth_of_any_limit() {
        for open_file_limit in (64..5_000).chain([65_536, 1 << 20]) {
            let budget = DescriptorBudget { open_file_limit };
            let interface_count = budget.get_max_client_count() + budget.get_max_refusal_count();
            let total = INTERFACE_COUNT * interface_count + budget.get_max_anonymous_peer_count();
            assert!(total <= open_file_limit * 4 / 5, "{total} of {open_file_limit}");
        }
    }

    #[test]
    fn socket_cannot_hold_a_reserved_descriptor() {
        let budget = DescriptorBudget { open_file_limit: 1_024 };
        assert!(budget.check_socket(&959).is_ok());
        assert!(budget.check_socket(&960).unwrap_err().to_string().contains("the last 64"));
    }
}
