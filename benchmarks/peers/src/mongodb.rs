//! OP_MSG commands, one at a time per connection, as the official drivers send them.
use crate::*;
use bson::{Binary, Bson, Document, doc, spec::BinarySubtype};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

type Connection = BufReader<TcpStream>;

pub struct Store {
    /// The first pool is for commands that end locally, and the second for those that wait for a majority.
    pools: [Pool<Connection>; 2],
    sessions: Mutex<Vec<(Document, i64)>>,
    barrier: Option<Barrier>,
    locks: KeyLocks,
}

async fn connect_member(index: usize) -> Result<Connection> {
    let stream = TcpStream::connect(("127.0.0.1", MEMBER_PORT + index as u16)).await?;
    stream.set_nodelay(true)?;
    Ok(BufReader::new(stream))
}

async fn exchange_message(connection: &mut Connection, command: &Document) -> Result<Document> {
    let mut message = vec![0; 21];
    command.to_writer(&mut message)?;
    let length = message.len() as u32;
    message[..4].copy_from_slice(&length.to_le_bytes());
    message[12..16].copy_from_slice(&2013u32.to_le_bytes());
    connection.write_all(&message).await?;
    let mut reply = vec![0; connection.read_u32_le().await? as usize - 4];
    connection.read_exact(&mut reply).await?;
    Ok(Document::from_reader(&reply[17..])?)
}

fn build_update(booking: &Booking) -> Document {
    let updates: Vec<_> = booking.legs.iter().rev().map(|leg| doc! {"q": {"_id": leg, "available": {"$gte": booking.amount}}, "u": {"$inc": {"available": -booking.amount}}}).collect();
    doc! {"update": "capacity", "updates": updates, "$db": "freight"}
}

fn merge_documents(mut first: Document, second: Document) -> Document {
    first.extend(second);
    first
}

impl Store {
    pub async fn connect_members(
        uses_barrier: bool,
        has_transactions: bool,
        rate: f64,
    ) -> Result<&'static Self> {
        let size = if uses_barrier { 100 } else { (rate * 0.25).clamp(200.0, 3000.0) as usize };
        let pools = [Pool::new(if has_transactions { 32 } else { 6 }), Pool::new(size)];
        let store = leak_value(Self {
            pools,
            sessions: Mutex::default(),
            barrier: uses_barrier.then(Barrier::default),
            locks: KeyLocks::new(),
        });
        for _ in 0..size {
            store.pools[1].return_connection(0, connect_member(0).await?);
        }
        for index in 1..5 {
            let mut connection = connect_member(index).await?;
            tokio::spawn(async move {
                let mut command = doc! {"hello": 1, "$db": "admin"};
                while let Ok(reply) = exchange_message(&mut connection, &command).await {
                    if reply.get_bool("isWritablePrimary") == Ok(true) {
                        PRIMARY_INDEX.store(index, Relaxed);
                    }
                    command.extend(doc! {"topologyVersion": reply.get("topologyVersion"), "maxAwaitTimeMS": 10000});
                }
            });
        }
        if let Some(barrier) = &store.barrier {
            tokio::spawn(barrier.run_writes(move || async move {
                store.run_command(true, doc! {"insert": "marker", "documents": [{}], "writeConcern": {"w": "majority", "j": true}, "$db": "freight"}).await.map(drop)
            }));
        }
        Ok(store)
    }

    async fn run_command(&self, waits_for_majority: bool, command: Document) -> Result<Document> {
        let pool = &self.pools[waits_for_majority as usize];
        let _permit = pool.permits.acquire().await?;
        let index = PRIMARY_INDEX.load(Relaxed);
        let mut connection = match pool.take_connection(index) {
            Some(connection) => connection,
            None => connect_member(index).await?,
        };
        let reply = exchange_message(&mut connection, &command).await?;
        pool.return_connection(index, connection);
        if reply.get_f64("ok") != Ok(1.0)
            || reply.contains_key("writeErrors")
            || reply.contains_key("writeConcernError")
        {
            bail!("{reply}");
        }
        Ok(reply)
    }

    async fn run_commit(&self, mut command: Document) -> Result<Document> {
        command.insert(
            "writeConcern",
            if self.barrier.is_some() {
                doc! {"w": 1, "j": false}
            } else {
                doc! {"w": "majority", "j": true}
            },
        );
        self.run_command(self.barrier.is_none(), command).await
    }

    async fn run_transaction(&self, booking: &Booking, session: &(Document, i64)) -> Result<bool> {
        let add_session = |command| {
            merge_documents(
                command,
                doc! {"lsid": &session.0, "txnNumber": session.1, "autocommit": false},
            )
        };
        self.run_command(false, add_session(doc! {"insert": "booking", "documents": [{"_id": booking.id, "record": "x".repeat(RECORD_BYTES)}], "startTransaction": true, "$db": "freight"})).await?;
        let guards = self.locks.lock_legs(&booking.legs).await;
        if self.run_command(false, add_session(build_update(booking))).await?.get_i32("n")?
            != booking.legs.len() as i32
        {
            self.run_command(
                false,
                add_session(doc! {"abortTransaction": 1, "writeConcern": {"w": 1}, "$db": "admin"}),
            )
            .await?;
            return Ok(false);
        }
        // The server releases the documents at its local commit, long before the reply of a majority commit.
        let mut commit = std::pin::pin!(
            self.run_commit(add_session(doc! {"commitTransaction": 1, "$db": "admin"}))
        );
        if self.barrier.is_none() {
            tokio::select! { biased;
                reply = &mut commit => return reply.map(|_| true),
                _ = self.run_command(false, doc! {"ping": 1, "$db": "admin"}) => drop(guards),
            }
        }
        commit.await.map(|_| true)
    }

    pub async fn book_legs(&self, booking: &Booking) -> Result<bool> {
        let create_session = || {
            (
                doc! {"id": Binary { subtype: BinarySubtype::Uuid, bytes: rand::random::<[u8; 16]>().to_vec() }},
                0,
            )
        };
        let mut session = self.sessions.lock().unwrap().pop().unwrap_or_else(create_session);
        session.1 += 1;
        let deadline =
            Instant::now() + Duration::from_secs(if booking.has_record { 5 } else { 15 });
        let is_booked = loop {
            let result = if booking.has_record {
                session.1 += 1;
                self.run_transaction(booking, &session).await
            } else {
                let command = merge_documents(
                    build_update(booking),
                    doc! {"lsid": &session.0, "txnNumber": session.1},
                );
                self.run_commit(command).await.map(|reply| reply.get_i32("n") == Ok(1))
            };
            match result {
                Ok(is_booked) => break is_booked,
                Err(error) if Instant::now() > deadline => return Err(error),
                Err(_) if !booking.has_record => sleep(Duration::from_millis(50)).await,
                Err(error) if error.to_string().contains("TransientTransactionError") => {
                    sleep(Duration::from_millis(rand::random_range(1..20))).await
                }
                Err(error) => return Err(error),
            }
            RETRY_COUNT.fetch_add(1, Relaxed);
        };
        self.sessions.lock().unwrap().push(session);
        if let Some(barrier) = &self.barrier {
            barrier.wait_for_majority().await?;
        }
        Ok(is_booked)
    }

    async fn find_counters(&self, filter: Document) -> Result<Vec<i64>> {
        let command = doc! {"find": "capacity", "filter": filter, "sort": {"_id": 1}, "batchSize": 5000, "readConcern": {"level": "linearizable"}, "$db": "freight"};
        let reply = self.run_command(true, command).await?;
        reply
            .get_document("cursor")?
            .get_array("firstBatch")?
            .iter()
            .filter_map(Bson::as_document)
            .map(|row| Ok(row.get_i64("available")?))
            .collect()
    }

    pub async fn read_counter(&self, key_index: usize) -> Result<i64> {
        Ok(self.find_counters(doc! {"_id": key_index as i32}).await?[0])
    }

    pub async fn read_state(&self) -> Result<(Vec<i64>, i64)> {
        let reply = self
            .run_command(
                true,
                doc! {"count": "booking", "query": {"_id": {"$gt": 0}}, "$db": "freight"},
            )
            .await?;
        Ok((self.find_counters(doc! {}).await?, reply.get_i32("n")? as i64))
    }

    pub async fn create_counters(&self) -> Result<()> {
        let documents: Vec<_> = (0..KEY_COUNT)
            .map(|index| doc! {"_id": index as i32, "available": get_initial_value(index)})
            .collect();
        self.run_commit(doc! {"create": "booking", "$db": "freight"}).await?;
        self.run_commit(doc! {"create": "marker", "$db": "freight"}).await?;
        self.run_commit(doc! {"insert": "capacity", "documents": documents, "$db": "freight"})
            .await
            .map(drop)
    }
}
