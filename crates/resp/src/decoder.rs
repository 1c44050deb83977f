//! Splits a client's byte stream into commands, in bounded memory.
//!
//! `redis-protocol` parses the arguments one at a time. It never gets a whole array, because it
//! recurses on nested arrays and starts again from the first element after every partial read.

use bytes::{Buf, Bytes, BytesMut};
use redis_protocol::resp2::decode::decode_range;
use redis_protocol::resp2::types::RangeFrame;

use super::arguments::parse_integer;
use super::inline::split_inline_command;

/// The largest argument count of a command, its name included.
pub const MAX_ARGUMENT_COUNT: usize = 1024;
/// The largest inline command, in bytes.
const MAX_INLINE_SIZE: usize = 64 << 10;
/// The longest `*count` or `$length` line, in bytes.
const MAX_HEADER_SIZE: usize = 32;
/// The largest count or length of a well-formed header, as in Redis.
const MAX_HEADER_VALUE: i64 = 512 << 20;

/// A violation of the framing. The stream cannot be resynchronized, so the connection ends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("invalid multibulk length")]
    InvalidArrayLength,
    #[error("invalid bulk length")]
    InvalidBulkLength,
    #[error("expected '$', got '{}'", .0.escape_ascii())]
    ExpectedBulk(u8),
    #[error("expected CRLF after a bulk string")]
    MissingTerminator,
    #[error("too big inline request")]
    InlineTooLong,
    #[error("unbalanced quotes in request")]
    UnbalancedQuotes,
}

/// One decoded command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Input {
    /// The name and the arguments; never empty.
    Command(Vec<Bytes>),
    /// A command with this many arguments, above [`MAX_ARGUMENT_COUNT`], and at least its name. The decoder discards the rest.
    TooManyArguments(usize, Vec<Bytes>),
    /// A command of at least this many bytes, above `max_command_size`, and its arguments so far. The decoder discards the rest.
    TooLarge(usize, Vec<Bytes>),
}

/// The state of a partly received command.
#[derive(Debug, Default)]
pub struct Decoder {
    arguments: Vec<Bytes>,
    /// The total size of `arguments`.
    received_size: usize,
    /// The total size of `arguments` and of the argument whose header has arrived.
    announced_size: usize,
    remaining_argument_count: usize,
    is_discarding: bool,
    /// The bytes of a discarded argument that have not arrived yet.
    remaining_discard_size: usize,
}

impl Decoder {
    /// Consumes a prefix of `input`, and returns the next command or `None` if more bytes are needed.
    ///
    /// A command above `max_command_size` is reported as soon as a header announces the excess.
    pub fn decode_input(
        &mut self,
        input: &mut BytesMut,
        max_command_size: usize,
    ) -> Result<Option<Input>, ProtocolError> {
        loop {
            let size_before = input.len();
            let decoded = match input.first() {
                None => None,
                Some(_) if self.remaining_discard_size > 0 => self.discard_bytes(input),
                Some(_) if self.remaining_argument_count > 0 => {
                    self.decode_argument(input, max_command_size)?
                }
                Some(b'*') => self.decode_array_header(input).map(|()| None)?,
                Some(_) => decode_inline_command(input)?,
            };
            if decoded.is_some() || input.len() == size_before {
                return Ok(decoded);
            }
        }
    }

    /// Returns the memory that the partly received command needs, as far as its headers tell.
    pub fn get_announced_size(&self) -> usize {
        self.announced_size
    }

    /// Returns whether a command has begun and not ended.
    pub fn has_partial_command(&self) -> bool {
        self.remaining_argument_count > 0 || self.remaining_discard_size > 0
    }

    fn discard_bytes(&mut self, input: &mut BytesMut) -> Option<Input> {
        let size = self.remaining_discard_size.min(input.len());
        input.advance(size);
        self.remaining_discard_size -= size;
        None
    }

    fn decode_array_header(&mut self, input: &mut BytesMut) -> Result<(), ProtocolError> {
        let Some((count, header_size)) = peek_header(input, ProtocolError::InvalidArrayLength)?
        else {
            return Ok(());
        };
        input.advance(header_size);
        // Redis ignores an empty or null array.
        let count = usize::try_from(count).unwrap_or(0);
        self.remaining_argument_count = count;
        self.is_discarding = false;
        self.arguments.reserve(count.min(8));
        Ok(())
    }

    fn decode_argument(
        &mut self,
        input: &mut BytesMut,
        max_command_size: usize,
    ) -> Result<Option<Input>, ProtocolError> {
        if input[0] != b'$' {
            return Err(ProtocolError::ExpectedBulk(input[0]));
        }
        let Some((length, header_size)) = peek_header(input, ProtocolError::InvalidBulkLength)?
        else {
            return Ok(None);
        };
        let length = usize::try_from(length).map_err(|_| ProtocolError::InvalidBulkLength)?;
        let command_size = self.received_size + length;
        // An argument that was admitted stays admitted when the limit falls while it arrives.
        if self.is_discarding || command_size > max_command_size.max(self.announced_size) {
            let arguments = std::mem::take(&mut self.arguments);
            let rejection =
                (!self.is_discarding).then_some(Input::TooLarge(command_size, arguments));
            input.advance(header_size);
            *self = Self {
                remaining_argument_count: self.remaining_argument_count - 1,
                is_discarding: true,
                remaining_discard_size: length + 2,
                ..Self::default()
            };
            return Ok(rejection);
        }
        self.announced_size = command_size;
        let Some(argument) = take_bulk_string(input)? else { return Ok(None) };
        self.arguments.push(argument);
        self.received_size = command_size;
        self.remaining_argument_count -= 1;
        if self.remaining_argument_count >= MAX_ARGUMENT_COUNT {
            let Self { arguments, remaining_argument_count, .. } = std::mem::take(self);
            *self = Self { remaining_argument_count, is_discarding: true, ..Self::default() };
            return Ok(Some(Input::TooManyArguments(remaining_argument_count + 1, arguments)));
        }
        let is_complete = self.remaining_argument_count == 0;
        Ok(is_complete.then(|| Input::Command(std::mem::take(self).arguments)))
    }
}

/// Returns the value and the size of the header line at the start of `input`.
fn peek_header(input: &[u8], error: ProtocolError) -> Result<Option<(i64, usize)>, ProtocolError> {
    let Some(newline_index) = find_newline(input, MAX_HEADER_SIZE) else {
        return if input.len() < MAX_HEADER_SIZE { Ok(None) } else { Err(error) };
    };
    let value = input[1..newline_index].strip_suffix(b"\r").and_then(parse_integer);
    let value = value.filter(|&value| value <= MAX_HEADER_VALUE).ok_or(error)?;
    Ok(Some((value, newline_index + 1)))
}

/// Takes the bulk string at the start of `input`. It is copied, so that it does not pin the buffer.
fn take_bulk_string(input: &mut BytesMut) -> Result<Option<Bytes>, ProtocolError> {
    match decode_range(input) {
        Ok(None) => Ok(None),
        Ok(Some((RangeFrame::BulkString((start, end)), size))) if input[end..size] == *b"\r\n" => {
            let argument = Bytes::copy_from_slice(&input[start..end]);
            input.advance(size);
            Ok(Some(argument))
        }
        Ok(Some(_)) => Err(ProtocolError::MissingTerminator),
        Err(_) => Err(ProtocolError::InvalidBulkLength),
    }
}

fn decode_inline_command(input: &mut BytesMut) -> Result<Option<Input>, ProtocolError> {
    let Some(newline_index) = find_newline(input, MAX_INLINE_SIZE) else {
        let is_within_limit = input.len() < MAX_INLINE_SIZE;
        return if is_within_limit { Ok(None) } else { Err(ProtocolError::InlineTooLong) };
    };
    let arguments =
        split_inline_command(&input[..newline_index]).ok_or(ProtocolError::UnbalancedQuotes)?;
    input.advance(newline_index + 1);
    Ok(match arguments.len() {
        0 => None,
        1..=MAX_ARGUMENT_COUNT => Some(Input::Command(arguments)),
        count => Some(Input::TooManyArguments(count, arguments)),
    })
}

fn find_newline(input: &[u8], max_size: usize) -> Option<usize> {
    input.iter().take(max_size).position(|&byte| byte == b'\n')
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const MAX_COMMAND_SIZE: usize = 100;

    fn encode_command(arguments: &[Vec<u8>]) -> Vec<u8> {
        let mut output = format!("*{}\r\n", arguments.len()).into_bytes();
        for argument in arguments {
            output.extend(format!("${}\r\n", argument.len()).bytes());
            output.extend(argument.iter().chain(b"\r\n"));
        }
        output
    }

    /// Feeds `stream` in chunks, and returns everything that was decoded up to the first error.
    fn decode_stream(stream: &[u8], chunk_size: usize) -> Vec<Result<Input, ProtocolError>> {
        let (mut decoder, mut input, mut results) = (Decoder::default(), BytesMut::new(), vec![]);
        for chunk in stream.chunks(chunk_size) {
            input.extend_from_slice(chunk);
            while let Some(result) = decoder.decode_input(&mut input, MAX_COMMAND_SIZE).transpose()
            {
                results.push(result);
                if results.last().is_some_and(Result::is_err) {
                    return results;
                }
            }
            assert!(input.len() < MAX_INLINE_SIZE);
            assert!(decoder.get_announced_size() <= MAX_COMMAND_SIZE);
        }
        results
    }

    /// Generates streams that are close to valid, so that they reach every state of the decoder.
    fn generate_malformed_stream() -> impl Strategy<Value = Vec<u8>> {
        let token = prop_oneof![
            4 => (-2..6_i64).prop_map(|count| format!("*{count}\r\n").into_bytes()),
            8 => "[a-z]{0,60}".prop_map(|text| format!("${}\r\n{text}\r\n", text.len()).into_bytes()),
            1 => ("[*$]", any::<i64>(), 0..64_u32)
                .prop_map(|(kind, value, shift)| format!("{kind}{}\r\n", value >> shift).into_bytes()),
            1 => r#"[a "'\\x0-9\r\n]{0,12}"#.prop_map(String::into_bytes),
            1 => vec(any::<u8>(), 0..8),
        ];
        vec(token, 0..30).prop_map(|tokens| tokens.concat())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn decodes_each_command_or_discards_it_whole(
            commands in vec(vec(vec(any::<u8>(), 0..60), 1..5), 0..8),
            chunk_size in 1..200_usize,
        ) {
            let stream: Vec<u8> = commands.iter().flat_map(|command| encode_command(command)).collect();
            let results = decode_stream(&stream, chunk_size);
            prop_assert_eq!(results.len(), commands.len());
            for (result, command) in results.into_iter().zip(commands) {
                if command.concat().len() > MAX_COMMAND_SIZE {
                    prop_assert!(matches!(result, Ok(Input::TooLarge(..))));
                } else {
                    prop_assert_eq!(result, Ok(Input::Command(command.into_iter().map(Bytes::from).collect())));
                }
            }
        }

        #[test]
        fn result_is_independent_of_chunk_size(stream in generate_malformed_stream(), chunk_size in 1..40_usize) {
            prop_assert_eq!(decode_stream(&stream, chunk_size), decode_stream(&stream, usize::MAX));
        }
    }

    #[test]
    fn rejects_invalid_framing() {
        let cases: [(&[u8], ProtocolError); 7] = [
            (&b"*1\r\n".repeat(100_000), ProtocolError::ExpectedBulk(b'*')),
            (b"*x\r\n", ProtocolError::InvalidArrayLength),
            (b"*1\r\n$-1\r\n", ProtocolError::InvalidBulkLength),
            (b"*1\r\n$9999999999\r\n", ProtocolError::InvalidBulkLength),
            (b"*1\r\n$1\r\nab\r\n", ProtocolError::MissingTerminator),
            (&[b'a'; MAX_INLINE_SIZE], ProtocolError::InlineTooLong),
            (b"GET \"a\r\n", ProtocolError::UnbalancedQuotes),
        ];
        for (stream, expected) in cases {
            assert_eq!(decode_stream(stream, 4096), [Err(expected)]);
        }
    }

    #[test]
    fn continues_after_too_many_arguments() {
        let mut stream = encode_command(&vec![b"a".to_vec(); MAX_ARGUMENT_COUNT + 1]);
        stream.extend(b"PING\r\n");
        let expected = [
            Ok(Input::TooManyArguments(1025, vec!["a".into()])),
            Ok(Input::Command(vec!["PING".into()])),
        ];
        assert_eq!(decode_stream(&stream, 7), expected);
    }
}
