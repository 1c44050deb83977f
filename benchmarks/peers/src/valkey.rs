//! Pipelines each 2 ms of commands on one connection, followed by `WAITAOF 1 2` if any of them writes.
use crate::*;
use std::io::Write;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

const LIBRARY: &str = "#!lua name=freight
redis.register_function('book', function(keys, arguments)
  for _, key in ipairs(keys) do if tonumber(redis.call('GET', key)) < tonumber(arguments[1]) then return 0 end end
  for _, key in ipairs(keys) do redis.call('DECRBY', key, arguments[1]) end
  if arguments[2] then redis.call('SET', arguments[2], arguments[3]) end
  return 1
end)";

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    waiters: Vec<oneshot::Sender<i64>>,
    has_write: bool,
}

pub struct Store {
    pool: Pool<BufReader<TcpStream>>,
    batch: Mutex<Batch>,
}

/// Returns the number in the next reply line or bulk string, or 0 if it has none.
async fn read_number(connection: &mut BufReader<TcpStream>) -> Result<i64> {
    let mut line = String::new();
    if connection.read_line(&mut line).await? == 0 || line.starts_with('-') {
        bail!("unexpected reply {line:?}");
    }
    if line.starts_with('$') {
        line.truncate(1);
        connection.read_line(&mut line).await?;
    }
    Ok(line[1..].trim_end().parse().unwrap_or(0))
}

impl Store {
    pub fn connect_members() -> &'static Self {
        let store = leak_value(Self { pool: Pool::new(200), batch: Mutex::default() });
        tokio::spawn(async move {
            loop {
                sleep(Duration::from_millis(1)).await;
                let batch = std::mem::take(&mut *store.batch.lock().unwrap());
                if !batch.waiters.is_empty() {
                    tokio::spawn(async move {
                        store.send_batch(batch).await.inspect_err(|error| eprintln!("{error}"))
                    });
                }
            }
        });
        store
    }

    async fn send_batch(&self, mut batch: Batch) -> Result<()> {
        let _permit = self.pool.permits.acquire().await?;
        let mut connection = match self.pool.take_connection(0) {
            Some(connection) => connection,
            None => BufReader::new(TcpStream::connect(("127.0.0.1", MEMBER_PORT)).await?),
        };
        connection.get_ref().set_nodelay(true)?;
        if batch.has_write {
            batch.bytes.extend(b"WAITAOF 1 2 0\r\n");
        }
        connection.write_all(&batch.bytes).await?;
        let mut numbers = Vec::new();
        for _ in 0..batch.waiters.len() + 3 * batch.has_write as usize {
            numbers.push(read_number(&mut connection).await?);
        }
        anyhow::ensure!(
            !batch.has_write || numbers.last() >= Some(&2),
            "WAITAOF reported fewer than 2 replicas"
        );
        self.pool.return_connection(0, connection);
        batch.waiters.into_iter().zip(numbers).for_each(|(waiter, number)| _ = waiter.send(number));
        Ok(())
    }

    fn queue_command(&self, is_write: bool, arguments: &[&str]) -> oneshot::Receiver<i64> {
        let (sender, receiver) = oneshot::channel();
        let mut batch = self.batch.lock().unwrap();
        _ = write!(batch.bytes, "*{}\r\n", arguments.len());
        arguments
            .iter()
            .for_each(|argument| _ = write!(batch.bytes, "${}\r\n{argument}\r\n", argument.len()));
        batch.waiters.push(sender);
        batch.has_write |= is_write;
        receiver
    }

    pub async fn book_legs(&self, booking: &Booking) -> Result<bool> {
        let mut values = vec![booking.legs.len().to_string()];
        values.extend(booking.legs.iter().map(i32::to_string));
        values.push(booking.amount.to_string());
        if booking.has_record {
            values.extend([format!("booking/{}", booking.id), "x".repeat(RECORD_BYTES)]);
        }
        let arguments: Vec<&str> =
            ["FCALL", "book"].into_iter().chain(values.iter().map(String::as_str)).collect();
        Ok(self.queue_command(true, &arguments).await? == 1)
    }

    pub async fn read_counter(&self, key_index: usize) -> Result<i64> {
        Ok(self.queue_command(false, &["GET", &key_index.to_string()]).await?)
    }

    pub async fn count_records(&self) -> Result<i64> {
        Ok(self.queue_command(false, &["DBSIZE"]).await? - KEY_COUNT as i64)
    }

    pub async fn create_counters(&self) -> Result<()> {
        for index in 0..KEY_COUNT {
            drop(self.queue_command(
                true,
                &["SET", &index.to_string(), &get_initial_value(index).to_string()],
            ));
        }
        Ok(self.queue_command(true, &["FUNCTION", "LOAD", LIBRARY]).await.map(drop)?)
    }
}
