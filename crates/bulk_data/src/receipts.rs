//! Proves that a cluster has the writes that an import's checkpoint lists as finished, or that a backup holds.
//!
//! A receipt is a random request ID that is cancelled in a range after the writes to that range were acknowledged.
//! Every state of the range that has the cancellation therefore has those writes, whatever clients did to the keys since.
//! A copy of the cluster from before the receipt lacks it, and so does a range that was rolled back.

use std::time::Duration;

use bytes::Bytes;
use epochkv_api::KeyInterval;
use epochkv_client::{AdminClient, Client, Condition, Error as ClientError, WriteStatus};
use epochkv_kv::{BackupItem, RestoredRecord};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// How long an interrupted import can be resumed, and a backup can be a base. Each receipt takes the memory of one request record for that long.
pub(crate) const RECEIPT_LIFETIME_DAYS: u32 = 7;
/// An import also works while the configuration log is down, during which no range starts a split.
const RANGE_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_REQUEST_COUNT: usize = 1 << 14;

/// The key on which a backup cancels its receipt.
pub(crate) const BACKUP_RECEIPT_KEY: Bytes = Bytes::from_static(b"\0backup");

/// Returns whether `item` is the receipt of a backup. It has no meaning in another cluster, so backups and restores skip it.
pub(crate) fn is_backup_receipt(item: &BackupItem) -> bool {
    item.key == BACKUP_RECEIPT_KEY
        && matches!(&item.record, RestoredRecord::Request { result, .. } if result.status == WriteStatus::Cancelled)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Receipt {
    key: Bytes,
    request_id: String,
}

/// What a cluster answers for a receipt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReceiptStatus {
    Present,
    /// Its lifetime has ended, or an operator has removed it.
    Expired,
    /// This status is final: the check itself has used the request ID.
    Missing,
}

/// The latest receipt of each range in which an import has finished a record, or the one receipt of a backup.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Receipts(Vec<Receipt>);

impl Receipts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Stores a new receipt at each of `keys`.
    pub async fn store_at_keys(
        client: &Client,
        keys: impl Iterator<Item = &Bytes>,
    ) -> Result<Self> {
        let request_id = client.create_request_id(RECEIPT_LIFETIME_DAYS * 86_400);
        let resolves = stream::iter(keys).map(async |key| {
            client.resolve(key.clone(), request_id.clone()).await?;
            Ok(Receipt {
                key: key.clone(),
                request_id: String::from_utf8_lossy(&request_id).into(),
            })
        });
        let receipts = resolves.buffered(MAX_CONCURRENT_REQUEST_COUNT).try_collect();
        Ok(Self(receipts.await.map_err(|error| create_error("store", &error))?))
    }

    /// Stores a receipt in each range of `keys`, which replaces that range's earlier one. Fails if that one is missing.
    pub async fn renew_in_ranges(
        &mut self,
        admin: &AdminClient,
        client: &Client,
        keys: impl Iterator<Item = &Bytes>,
    ) -> Result<()> {
        // The client's directory can lack the splits of the last seconds.
        let starts = match tokio::time::timeout(RANGE_QUERY_TIMEOUT, admin.list_ranges()).await {
            Ok(Ok(epochs)) => epochs.into_iter().map(|epoch| epoch.interval.start).collect(),
            _ => client.list_range_starts(KeyInterval::from_prefix(b""), usize::MAX).await,
        };
        let find_range_index = |key: &Bytes| starts.partition_point(|start| start <= key);
        let mut last_keys = vec![None; starts.len() + 1];
        keys.for_each(|key| last_keys[find_range_index(key)] = Some(key));
        let Self(receipts) =
            Self::store_at_keys(client, last_keys.iter().flatten().copied()).await?;
        let is_replaced =
            |receipt: &mut Receipt| last_keys[find_range_index(&receipt.key)].is_some();
        let replaced = Self(self.0.extract_if(.., is_replaced).collect());
        self.0.extend(receipts);
        // A new receipt stands for the earlier blocks only if its range had them when it was stored.
        replaced.detect_rollback(client).await
    }

    /// Fails if the cluster has lost a receipt.
    pub async fn detect_rollback(&self, client: &Client) -> Result<()> {
        match self.fetch_status(client).await? {
            ReceiptStatus::Missing => Err(Error::Precondition(
                "a receipt is missing, so the cluster has lost writes during the import".into(),
            )),
            ReceiptStatus::Present | ReceiptStatus::Expired => Ok(()),
        }
    }

    /// Returns the highest status of any receipt. It changes no key.
    pub async fn fetch_status(&self, client: &Client) -> Result<ReceiptStatus> {
        let checks = stream::iter(self.0.iter().cloned()).map(async |receipt| {
            // A resolve would store a missing receipt.
            let delete = client.delete_if(receipt.key, Condition::VersionEquals(u64::MAX));
            match delete.with_request_id(receipt.request_id).await {
                Ok(result) if result.status == WriteStatus::Cancelled => Ok(ReceiptStatus::Present),
                Ok(_) => Ok(ReceiptStatus::Missing),
                Err(ClientError::IdExpired { .. }) => Ok(ReceiptStatus::Expired),
                Err(error) => Err(create_error("check", &error)),
            }
        });
        let statuses = checks.buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
        statuses.try_fold(ReceiptStatus::Present, async |left, right| Ok(left.max(right))).await
    }
}

/// A receipt changes no key, so its unknown outcome is a refusal.
fn create_error(action: &str, cause: &ClientError) -> Error {
    Error::Precondition(format!("cannot {action} a receipt in the cluster: {cause}"))
}
