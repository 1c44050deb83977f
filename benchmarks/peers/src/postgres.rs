//! One prepared statement per booking. With the barrier, row locks are released before replication.
use crate::*;
use std::collections::{BTreeMap, HashSet};
use tokio::sync::oneshot;
use tokio_postgres::{Client, NoTls, Row, Statement, types::ToSql};

const STATEMENTS: [&str; 9] = [
    "update capacity set available = available - $2 where id = $1 and available >= $2 returning true",
    "select book_legs($1, $2, $3, $4)",
    "select available from capacity where id = $1",
    "select pg_logical_emit_message(true, 'barrier', '')::text",
    "select available from capacity order by id",
    "select count(*) from booking",
    "select id, available from capacity where id = any($1) order by id for update",
    "with updated as (update capacity set available = changed.available from unnest($1::int[], $2::bigint[]) changed(id, available) \
     where capacity.id = changed.id) insert into booking select unnest($3::bigint[]), unnest($4::text[])",
    "select id from booking where id = any($1)",
];

#[derive(Clone, Copy)]
enum Query {
    BookOne,
    BookMany,
    ReadOne,
    WriteMarker,
    ReadAll,
    CountRecords,
    LockCounters,
    WriteBatch,
    FindRecords,
}

type Connection = (Client, Vec<Statement>);

pub struct Store {
    /// The first pool commits locally, and the second on a majority.
    pools: [Pool<Connection>; 2],
    barrier: Option<Barrier>,
    pub uses_batches: bool,
    queue: Mutex<Vec<(Booking, oneshot::Sender<bool>)>>,
}

async fn connect_member(index: usize) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(
        &format!("host=127.0.0.1 user=postgres port={}", MEMBER_PORT as usize + index),
        NoTls,
    )
    .await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn open_connection(index: usize, is_synchronous: bool) -> Result<Connection> {
    let client = connect_member(index).await?;
    client.batch_execute(&format!("set synchronous_commit = {is_synchronous}")).await?;
    let mut statements = Vec::new();
    for text in STATEMENTS {
        statements.push(client.prepare(text).await?);
    }
    Ok((client, statements))
}

impl Store {
    pub async fn connect_members(uses_barrier: bool, uses_batches: bool) -> Result<&'static Self> {
        let sizes = if uses_barrier {
            [6, 40]
        } else if uses_batches {
            [0, 1]
        } else {
            [0, 100]
        };
        let store = leak_value(Self {
            pools: sizes.map(Pool::new),
            barrier: uses_barrier.then(Barrier::default),
            uses_batches,
            queue: Mutex::default(),
        });
        for (pool_index, size) in sizes.into_iter().enumerate() {
            for _ in 0..size.min(40) {
                store.pools[pool_index]
                    .return_connection(0, open_connection(0, pool_index == 1).await?);
            }
        }
        let successor = connect_member(1).await?;
        tokio::spawn(async move {
            while successor
                .query_one("select pg_is_in_recovery()", &[])
                .await
                .map_or(true, |row| row.get(0))
            {
                sleep(Duration::from_millis(50)).await;
            }
            PRIMARY_INDEX.store(1, Relaxed);
        });
        if let Some(barrier) = &store.barrier {
            tokio::spawn(barrier.run_writes(move || async move {
                store.run_query(true, Query::WriteMarker, &[]).await.map(drop)
            }));
        }
        if uses_batches {
            let connection = open_connection(0, true).await?;
            tokio::spawn(async move { store.run_batches(connection).await.unwrap() });
        }
        Ok(store)
    }

    pub fn queue_booking(&self, booking: &Booking) -> oneshot::Receiver<bool> {
        let (sender, receiver) = oneshot::channel();
        self.queue.lock().unwrap().push((booking.clone(), sender));
        receiver
    }

    /// Decides all queued bookings in one ordinary synchronous transaction, then starts the next.
    async fn run_batches(&self, (mut client, statements): Connection) -> Result<()> {
        let record = "x".repeat(RECORD_BYTES);
        loop {
            let batch = std::mem::take(&mut *self.queue.lock().unwrap());
            if batch.is_empty() {
                sleep(Duration::from_millis(1)).await;
                continue;
            }
            let mut counters = BTreeMap::<i32, i64>::new();
            counters.extend(batch.iter().flat_map(|entry| &entry.0.legs).map(|leg| (*leg, 0)));
            let keys: Vec<i32> = counters.keys().copied().collect();
            let transaction = client.transaction().await?;
            counters.extend(
                transaction
                    .query(&statements[Query::LockCounters as usize], &[&keys])
                    .await?
                    .iter()
                    .map(|row| (row.get::<_, i32>(0), row.get::<_, i64>(1))),
            );
            let (mut results, mut record_ids) = (Vec::new(), Vec::new());
            let ids: Vec<i64> =
                batch.iter().filter(|entry| entry.0.has_record).map(|entry| entry.0.id).collect();
            let mut booked_ids: HashSet<i64> = transaction
                .query(&statements[Query::FindRecords as usize], &[&ids])
                .await?
                .iter()
                .map(|row| row.get(0))
                .collect();
            for (booking, _) in &batch {
                if booked_ids.contains(&booking.id) {
                    results.push(true);
                    continue;
                }
                let is_booked = booking.legs.iter().all(|leg| counters[leg] >= booking.amount);
                if is_booked {
                    booking
                        .legs
                        .iter()
                        .for_each(|leg| *counters.get_mut(leg).unwrap() -= booking.amount);
                    record_ids.extend(booking.has_record.then_some(booking.id));
                    booked_ids.extend(booking.has_record.then_some(booking.id));
                }
                results.push(is_booked);
            }
            let values: Vec<i64> = counters.into_values().collect();
            transaction
                .execute(
                    &statements[Query::WriteBatch as usize],
                    &[&keys, &values, &record_ids, &vec![record.as_str(); record_ids.len()]],
                )
                .await?;
            transaction.commit().await?;
            batch
                .into_iter()
                .zip(results)
                .for_each(|((_, waiter), is_booked)| _ = waiter.send(is_booked));
        }
    }

    async fn run_query(
        &self,
        is_synchronous: bool,
        query: Query,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>> {
        let pool = &self.pools[is_synchronous as usize];
        let _permit = pool.permits.acquire().await?;
        let index = PRIMARY_INDEX.load(Relaxed);
        let connection = match pool.take_connection(index) {
            Some(connection) => connection,
            None => Box::pin(open_connection(index, is_synchronous)).await?,
        };
        let rows = connection.0.query(&connection.1[query as usize], parameters).await?;
        pool.return_connection(index, connection);
        Ok(rows)
    }

    async fn run_durable_query(
        &self,
        query: Query,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>> {
        let rows = self.run_query(self.barrier.is_none(), query, parameters).await?;
        if let Some(barrier) = &self.barrier {
            barrier.wait_for_majority().await?;
        }
        Ok(rows)
    }

    pub async fn book_legs(&self, booking: &Booking) -> Result<bool> {
        let rows = if booking.has_record {
            self.run_durable_query(
                Query::BookMany,
                &[&booking.id, &booking.legs, &booking.amount, &"x".repeat(RECORD_BYTES)],
            )
            .await?
        } else {
            self.run_durable_query(Query::BookOne, &[&booking.legs[0], &booking.amount]).await?
        };
        Ok(rows.first().is_some_and(|row| row.get(0)))
    }

    pub async fn read_counter(&self, key_index: usize) -> Result<i64> {
        Ok(self.run_durable_query(Query::ReadOne, &[&(key_index as i32)]).await?[0].get(0))
    }

    pub async fn read_state(&self) -> Result<(Vec<i64>, i64)> {
        let counters = self
            .run_durable_query(Query::ReadAll, &[])
            .await?
            .iter()
            .map(|row| row.get(0))
            .collect();
        Ok((counters, self.run_durable_query(Query::CountRecords, &[]).await?[0].get(0)))
    }
}
