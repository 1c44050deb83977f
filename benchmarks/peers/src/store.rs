//! One interface to all systems.
use crate::*;

pub enum Store {
    Epochkv(epochkv::Store),
    Etcd(etcd::Store),
    Mongodb(&'static mongodb::Store),
    Postgres(&'static postgres::Store),
    Valkey(&'static valkey::Store),
}

impl Store {
    pub async fn connect_system(options: &Options) -> Result<Self> {
        let (system, variant) = options.system.split_once('-').unwrap_or((&options.system, ""));
        let uses_barrier = variant == "barrier";
        Ok(match system {
            "epochkv" => Self::Epochkv(epochkv::Store::connect_members(&options.endpoints).await?),
            "etcd" => Self::Etcd(etcd::Store::connect_members().await?),
            "mongodb" => Self::Mongodb(
                mongodb::Store::connect_members(uses_barrier, options.has_record(), options.rate)
                    .await?,
            ),
            "postgres" => Self::Postgres(
                postgres::Store::connect_members(uses_barrier, variant == "batch").await?,
            ),
            "valkey" => Self::Valkey(valkey::Store::connect_members()),
            _ => bail!("unknown system {system}"),
        })
    }

    /// Returns false if a leg is sold out.
    pub async fn book_legs(&self, booking: &Booking) -> Result<bool> {
        match self {
            Self::Epochkv(_) => unreachable!("epochkv bookings use Client::submit"),
            Self::Postgres(store) if store.uses_batches => Ok(store.queue_booking(booking).await?),
            Self::Etcd(store) => Box::pin(store.book_legs(booking)).await,
            Self::Mongodb(store) => Box::pin(store.book_legs(booking)).await,
            Self::Postgres(store) => Box::pin(store.book_legs(booking)).await,
            Self::Valkey(store) => store.book_legs(booking).await,
        }
    }

    pub async fn read_counter(&self, region: usize, key_index: usize) -> Result<i64> {
        match self {
            Self::Epochkv(store) => store.read_counter(region, key_index).await,
            Self::Etcd(store) => Box::pin(store.read_counter(region, key_index)).await,
            Self::Mongodb(store) => Box::pin(store.read_counter(key_index)).await,
            Self::Postgres(store) => Box::pin(store.read_counter(key_index)).await,
            Self::Valkey(store) => store.read_counter(key_index).await,
        }
    }

    /// Returns every counter and the count of booking records.
    pub async fn read_state(&self) -> Result<(Vec<i64>, i64)> {
        let record_count = match self {
            Self::Mongodb(store) => return store.read_state().await,
            Self::Postgres(store) => return store.read_state().await,
            Self::Etcd(store) => store.count_records().await?,
            Self::Valkey(store) => store.count_records().await?,
            Self::Epochkv(store) => store.count_records().await?,
        };
        let reads = (0..KEY_COUNT).map(|index| self.read_counter(1, index));
        Ok((futures::future::try_join_all(reads).await?, record_count))
    }

    pub async fn create_counters(&self) -> Result<()> {
        match self {
            Self::Epochkv(store) => store.create_counters().await,
            Self::Etcd(store) => store.create_counters().await,
            Self::Mongodb(store) => store.create_counters().await,
            // schema.sql creates them.
            Self::Postgres(_) => Ok(()),
            Self::Valkey(store) => store.create_counters().await,
        }
    }
}
