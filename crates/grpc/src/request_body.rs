//! Reads the messages of a call, and charges each as soon as its prefix announces the size.
//!
//! tonic would buffer a message before anything could refuse it, and keep that buffer for the rest of a stream.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use epochkv_client::Refusal;
use epochkv_runtime::{Awaited, Charge, ClientMemory};
use hyper::body::{Body, Frame};
use tonic::Status;

use super::budget::{CallMemory, create_memory_refusal};
use super::call_input::CallInput;

/// A compression flag and a 32-bit size precede each message.
pub const PREFIX_SIZE: usize = 5;

/// A whole message with its prefix.
pub struct Message {
    pub bytes: Vec<u8>,
    pub charge: Charge,
}

/// Why the next message was not read.
#[derive(Debug)]
pub enum ReadError {
    /// The connection has no room for a message of this size. A later read may succeed.
    NoRoom(usize),
    /// The call must end.
    Failed(Status),
}

impl From<ReadError> for Status {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::NoRoom(size) => create_memory_refusal(size).into(),
            ReadError::Failed(status) => status,
        }
    }
}

fn create_invalid_error(message: String) -> ReadError {
    ReadError::Failed(Refusal::invalid(message).into())
}

/// Divides a request body into messages.
pub struct MessageReader<B = CallInput> {
    body: B,
    memory: ClientMemory,
    max_message_size: usize,
    /// The rest of the last frame.
    input: Bytes,
    /// The received part of the next message.
    buffer: Vec<u8>,
    /// Present once the prefix has been accepted. Its size is the message's.
    charge: Option<Charge>,
}

impl<B: Body<Data = Bytes, Error: Into<tonic::codegen::StdError>> + Unpin> MessageReader<B> {
    pub fn new(body: B, memory: ClientMemory, max_message_size: usize) -> Self {
        Self {
            body,
            memory,
            max_message_size,
            input: Bytes::new(),
            buffer: Vec::new(),
            charge: None,
        }
    }

    /// Returns the next message, or `None` after the last one.
    pub fn poll_message(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<Message>, ReadError>> {
        loop {
            let size = self.charge.as_ref().map_or(PREFIX_SIZE, Charge::get_size);
            let part_size = self.input.len().min(size - self.buffer.len());
            self.buffer.extend_from_slice(&self.input[..part_size]);
            self.input.advance(part_size);
            if self.buffer.len() == size {
                if let Some(charge) = self.charge.take() {
                    let bytes = std::mem::take(&mut self.buffer);
                    return Poll::Ready(Ok(Some(Message { bytes, charge })));
                }
                self.accept_prefix()?;
                continue;
            }
            self.memory.record_progress(part_size);
            // An empty slice would keep the connection's read buffer.
            self.input = Bytes::new();
            match ready!(Pin::new(&mut self.body).poll_frame(context)) {
                Some(Ok(frame)) => self.input = frame.into_data().unwrap_or_default(),
                Some(Err(error)) => Err(ReadError::Failed(Status::from_error(error.into())))?,
                None if self.buffer.is_empty() => return Poll::Ready(Ok(None)),
                None => Err(create_invalid_error("the request ends inside a message".to_owned()))?,
            }
        }
    }

    /// Returns whether a part of the next message has arrived.
    pub fn has_partial_message(&self) -> bool {
        !self.buffer.is_empty()
    }

    fn accept_prefix(&mut self) -> Result<(), ReadError> {
        let mut prefix = &self.buffer[..];
        let (is_compressed, size) = (prefix.get_u8() != 0, prefix.get_u32() as usize);
        if is_compressed {
            return Err(create_invalid_error("the node accepts no compressed messages".to_owned()));
        }
        if size > self.max_message_size {
            let max_size = self.max_message_size;
            return Err(create_invalid_error(format!(
                "message_size {size} exceeds max_message_bytes {max_size}"
            )));
        }
        if !self.memory.request_room(PREFIX_SIZE + size) {
            return Err(ReadError::NoRoom(PREFIX_SIZE + size));
        }
        self.charge = Some(self.memory.create_charge(PREFIX_SIZE + size, Awaited::Client));
        self.buffer.reserve_exact(size);
        Ok(())
    }
}

impl MessageReader {
    /// Takes the place of [`Self::poll_message`] while the call reads no message.
    pub fn buffer_input(&mut self, context: &mut Context<'_>) {
        self.body.buffer_frames(context);
    }
}

/// The request body of a call that tonic serves. Each frame is one whole message.
pub struct MeteredBody {
    pub reader: MessageReader,
    pub call: CallMemory,
}

impl Body for MeteredBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let message = ready!(self.reader.poll_message(context))?;
        Poll::Ready(message.map(|Message { bytes, charge }| {
            drop(charge);
            self.call.record_message(bytes.len());
            Ok(Frame::data(bytes.into()))
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use epochkv_runtime::MemoryBudget;
    use futures::StreamExt;
    use http_body_util::StreamBody;
    use tonic::body::Body as BoxedBody;

    use super::*;

    const MAX_MESSAGE_SIZE: usize = 1 << 20;

    fn encode_message(size: usize) -> Vec<u8> {
        [&[0][..], &(size as u32).to_be_bytes(), &vec![0x7f; size]].concat()
    }

    fn create_reader(
        data: &[u8],
        frame_size: usize,
        memory: &ClientMemory,
    ) -> MessageReader<BoxedBody> {
        let create_frame = |chunk| Ok::<_, Status>(Frame::data(Bytes::copy_from_slice(chunk)));
        let frames =
            futures::stream::iter(Vec::from_iter(data.chunks(frame_size).map(create_frame)));
        MessageReader::new(
            BoxedBody::new(StreamBody::new(frames)),
            memory.clone(),
            MAX_MESSAGE_SIZE,
        )
    }

    async fn read_bytes(
        reader: &mut MessageReader<BoxedBody>,
    ) -> Result<Option<Vec<u8>>, ReadError> {
        Ok(poll_fn(|context| reader.poll_message(context)).await?.map(|message| message.bytes))
    }

    #[tokio::test]
    async fn messages_are_whole_however_the_data_is_divided() {
        let memory = MemoryBudget::new(4 * MAX_MESSAGE_SIZE).create_account();
        let messages = [0, 20_000, 3, 50_000, 0].map(encode_message);
        for frame_size in [1, 3, 4_096, usize::MAX] {
            let mut reader = create_reader(&messages.concat(), frame_size, &memory);
            for expected in messages.iter().map(Some).chain([None]) {
                assert_eq!(read_bytes(&mut reader).await.unwrap().as_ref(), expected);
            }
        }
    }

    #[tokio::test]
    async fn message_without_room_is_read_once_there_is_room() {
        let memory = MemoryBudget::new(4 * MAX_MESSAGE_SIZE).create_account();
        let charge = memory.create_charge(MAX_MESSAGE_SIZE, Awaited::Node);
        let message = encode_message(MAX_MESSAGE_SIZE);
        let mut reader = create_reader(&message, 4_096, &memory);
        assert!(matches!(read_bytes(&mut reader).await, Err(ReadError::NoRoom(_))));
        drop(charge);
        assert!(read_bytes(&mut reader).await.unwrap() == Some(message));
    }

    #[tokio::test(start_paused = true)]
    async fn message_that_arrives_slowly_is_no_stall() {
        let memory = MemoryBudget::new(64 * MAX_MESSAGE_SIZE).create_account();
        let message = encode_message(MAX_MESSAGE_SIZE);
        let frames = futures::stream::iter(message.chunks(100_000)).then(async |chunk| {
            memory.record_refusal();
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            Ok::<_, Status>(Frame::data(Bytes::copy_from_slice(chunk)))
        });
        let mut reader =
            MessageReader::new(StreamBody::new(Box::pin(frames)), memory.clone(), MAX_MESSAGE_SIZE);
        let result =
            memory.run_until_evicted(poll_fn(|context| reader.poll_message(context))).await;
        assert!(matches!(result, Some(Ok(Some(_)))));
    }

    #[tokio::test]
    async fn bad_framing_is_refused_with_its_cause() {
        let memory = MemoryBudget::new(4 * MAX_MESSAGE_SIZE).create_account();
        for (data, expected) in [
            (&encode_message(10)[..9], "ends inside a message"),
            (&[1, 0, 0, 0, 0], "compressed"),
            (&[0, 0, 16, 0, 1], "message_size 1048577 exceeds max_message_bytes 1048576"),
        ] {
            let error = read_bytes(&mut create_reader(data, 2, &memory)).await.unwrap_err();
            assert!(Status::from(error).message().contains(expected), "{expected}");
        }
    }
}
