//! A local read and a compare-and-swap at the leader, behind per-key queues.
use crate::*;
use prost::Message;
use tonic::transport::Channel;

#[derive(Clone, Message)]
struct RangeRequest {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(string, tag = 2)]
    range_end: String,
    #[prost(bool, tag = 7)]
    serializable: bool,
    #[prost(bool, tag = 9)]
    count_only: bool,
}
#[derive(Clone, Message)]
struct KeyValue {
    #[prost(int64, tag = 3)]
    mod_revision: i64,
    #[prost(string, tag = 5)]
    value: String,
}
#[derive(Clone, Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = 2)]
    entries: Vec<KeyValue>,
    #[prost(int64, tag = 4)]
    count: i64,
}
#[derive(Clone, Message)]
struct PutRequest {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(string, tag = 2)]
    value: String,
}
#[derive(Clone, Message)]
struct Operation {
    #[prost(message, optional, tag = 2)]
    put: Option<PutRequest>,
}
#[derive(Clone, Message)]
struct Comparison {
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(string, tag = 3)]
    key: String,
    #[prost(int64, tag = 6)]
    mod_revision: i64,
}
#[derive(Clone, Message)]
struct Transaction {
    #[prost(message, repeated, tag = 1)]
    comparisons: Vec<Comparison>,
    #[prost(message, repeated, tag = 2)]
    operations: Vec<Operation>,
}
#[derive(Clone, Message)]
struct TransactionResponse {
    #[prost(bool, tag = 2)]
    succeeded: bool,
}
#[derive(Clone, Message)]
struct Header {
    #[prost(uint64, tag = 2)]
    member_id: u64,
}
#[derive(Clone, Message)]
struct StatusResponse {
    #[prost(message, required, tag = 1)]
    header: Header,
    #[prost(uint64, tag = 4)]
    leader: u64,
}
#[derive(Clone, Message)]
struct MoveLeaderRequest {
    #[prost(uint64, tag = 1)]
    target_id: u64,
}

pub struct Store {
    channels: Vec<Channel>,
    locks: KeyLocks,
}

async fn call_method<R: Message + Default + 'static>(
    channel: &Channel,
    method: &str,
    request: impl Message + 'static,
) -> Result<R> {
    let mut client = tonic::client::Grpc::new(channel.clone());
    client.ready().await?;
    let path = format!("/etcdserverpb.{method}").parse()?;
    Ok(client
        .unary(tonic::Request::new(request), path, tonic_prost::ProstCodec::default())
        .await?
        .into_inner())
}

fn build_put(key: String, value: String) -> Operation {
    Operation { put: Some(PutRequest { key, value }) }
}

impl Store {
    pub async fn connect_members() -> Result<Self> {
        let mut channels = Vec::new();
        for index in 0..5 {
            let channel =
                Channel::from_shared(format!("http://127.0.0.1:{}", MEMBER_PORT as usize + index))?
                    .connect()
                    .await?;
            channels.push(channel.clone());
            tokio::spawn(async move {
                while let Ok(status) =
                    call_method::<StatusResponse>(&channel, "Maintenance/Status", ()).await
                {
                    if status.leader == status.header.member_id {
                        PRIMARY_INDEX.store(index, Relaxed);
                    }
                    sleep(Duration::from_millis(if RETRY_COUNT.load(Relaxed) > 0 {
                        25
                    } else {
                        500
                    }))
                    .await;
                }
            });
        }
        Ok(Self { channels, locks: KeyLocks::new() })
    }

    pub async fn book_legs(&self, booking: &Booking) -> Result<bool> {
        let _guards = self.locks.lock_legs(&booking.legs).await;
        loop {
            let channel = &self.channels[PRIMARY_INDEX.load(Relaxed)];
            let mut transaction = Transaction::default();
            for leg in &booking.legs {
                let key = format_key(*leg as usize);
                let request =
                    RangeRequest { key: key.clone(), serializable: true, ..Default::default() };
                let response: RangeResponse = call_method(channel, "KV/Range", request)
                    .await
                    .inspect_err(|_| _ = RETRY_COUNT.fetch_add(1, Relaxed))?;
                let remaining = response.entries[0].value.parse::<i64>()? - booking.amount;
                if remaining < 0 {
                    return Ok(false);
                }
                transaction.comparisons.push(Comparison {
                    target: 2,
                    key: key.clone(),
                    mod_revision: response.entries[0].mod_revision,
                });
                transaction.operations.push(build_put(key, remaining.to_string()));
            }
            if booking.has_record {
                transaction
                    .operations
                    .push(build_put(format_record_key(booking.id), "x".repeat(RECORD_BYTES)));
            }
            if call_method::<TransactionResponse>(channel, "KV/Txn", transaction).await?.succeeded {
                return Ok(true);
            }
            RETRY_COUNT.fetch_add(1, Relaxed);
        }
    }

    pub async fn read_counter(&self, region: usize, key_index: usize) -> Result<i64> {
        let request = RangeRequest { key: format_key(key_index), ..Default::default() };
        Ok(call_method::<RangeResponse>(&self.channels[region], "KV/Range", request).await?.entries
            [0]
        .value
        .parse()?)
    }

    pub async fn count_records(&self) -> Result<i64> {
        let request = RangeRequest {
            key: "booking/".into(),
            range_end: "booking0".into(),
            count_only: true,
            serializable: false,
        };
        Ok(call_method::<RangeResponse>(&self.channels[1], "KV/Range", request).await?.count)
    }

    /// Also moves the leader to member 0.
    pub async fn create_counters(&self) -> Result<()> {
        let operations = (0..KEY_COUNT)
            .map(|index| build_put(format_key(index), get_initial_value(index).to_string()))
            .collect();
        call_method::<TransactionResponse>(
            &self.channels[0],
            "KV/Txn",
            Transaction { comparisons: Vec::new(), operations },
        )
        .await?;
        let target_id = call_method::<StatusResponse>(&self.channels[0], "Maintenance/Status", ())
            .await?
            .header
            .member_id;
        for channel in &self.channels {
            _ = call_method::<()>(
                channel,
                "Maintenance/MoveLeader",
                MoveLeaderRequest { target_id },
            )
            .await;
        }
        Ok(())
    }
}
