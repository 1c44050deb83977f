//! Reads the lists that have an entry per range in pages, so that no cycle of the core thread copies a whole one.
//!
//! A list of several pages is no snapshot: each page shows a later time than the one before.

use epochkv_control::{ConfigAnswer, ConfigQuery, DirectoryDelta};
use epochkv_node::{ReplicaStatus, Request, Response};

use super::NodeHandle;

const REPLICAS_PER_PAGE: usize = 2_048;

impl NodeHandle {
    /// Returns the state of every replica, by range ID.
    pub async fn list_replica_statuses(&self) -> Vec<ReplicaStatus> {
        let first_page = self.read_status(|node| {
            let mut ids = node.list_range_ids();
            let rest = ids.split_off(ids.len().min(REPLICAS_PER_PAGE));
            (node.describe_replicas(&ids), rest)
        });
        let (mut statuses, rest) = first_page.await;
        for ids in rest.chunks(REPLICAS_PER_PAGE).map(<[_]>::to_vec) {
            statuses.extend(self.read_status(move |node| node.describe_replicas(&ids)).await);
        }
        statuses.sort_by_cached_key(|status| status.epoch.range);
        statuses
    }

    /// Returns the future Unix seconds at which no new request ID may expire.
    pub async fn list_future_expired_times(&self) -> Vec<std::ops::Range<u32>> {
        self.call(|node| node.list_future_expired_times()).await
    }

    /// Returns the changes to the node's directory after `since_version`.
    pub async fn get_directory_delta(&self, since_version: u64) -> DirectoryDelta {
        let get_page = |since_version| {
            self.read_status(move |node| {
                let directory = node.get_directory();
                let page = directory.get_delta_page(since_version, DirectoryDelta::PAGE_BYTES);
                (page, directory.get_version())
            })
        };
        let (mut delta, mut version) = get_page(since_version).await;
        while delta.get_version() < version {
            let page;
            (page, version) = get_page(delta.get_version()).await;
            delta.append_page(page);
        }
        delta
    }

    /// Answers `query`. [`ConfigQuery::Ranges`] is read in pages, each of which is linearizable.
    pub async fn query_configuration(&self, query: ConfigQuery) -> Response {
        match query {
            ConfigQuery::Ranges => self.list_ranges().await,
            _ => self.execute(Request::Query(query)).await,
        }
    }

    async fn list_ranges(&self) -> Response {
        let (mut ranges, mut next_start) = (Vec::new(), Some(Default::default()));
        while let Some(start) = next_start {
            let page = match self.execute(Request::Query(ConfigQuery::RangePage(start))).await {
                Response::Query(answer) => match *answer {
                    ConfigAnswer::Ranges(page) => page,
                    _ => return Response::Unknown,
                },
                failure => return failure,
            };
            next_start = page.last().and_then(|epoch| epoch.interval.end.clone());
            ranges.extend(page);
        }
        Response::Query(Box::new(ConfigAnswer::Ranges(ranges)))
    }
}
