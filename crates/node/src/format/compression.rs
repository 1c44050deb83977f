//! Since cluster version 5: a link's body, compressed by itself with LZ4.

use postcard::Error::DeserializeBadEncoding;

use super::PeerMessage;
use crate::encoding::encode_value;

/// The largest body that is compressed. It bounds what a receiver allocates.
const MAX_BODY_BYTES: usize = 4 << 20;

/// Returns the body with a [`PeerMessage::Compressed`] of `body`, if that is shorter.
pub(crate) fn compress_body(body: &[u8]) -> Option<Vec<u8>> {
    let bytes = (body.len() <= MAX_BODY_BYTES).then(|| lz4_flex::block::compress(body).into())?;
    let compressed = encode_value(&PeerMessage::<()>::Compressed { size: body.len(), bytes });
    (compressed.len() < body.len()).then_some(compressed)
}

/// Returns the body that the fields of a [`PeerMessage::Compressed`] hold.
pub(crate) fn decompress_body(size: usize, bytes: &[u8]) -> postcard::Result<Vec<u8>> {
    let body = (size <= MAX_BODY_BYTES).then(|| lz4_flex::block::decompress(bytes, size).ok());
    body.flatten().filter(|body| body.len() == size).ok_or(DeserializeBadEncoding)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::decode_exact;

    #[test]
    fn body_is_restored_only_with_its_exact_size() {
        let body = b"{\"status\":\"confirmed\"}".repeat(20);
        let message: PeerMessage = decode_exact(&compress_body(&body).unwrap()).unwrap();
        let PeerMessage::Compressed { size, bytes } = message else { panic!("{message:?}") };
        assert_eq!(decompress_body(size, &bytes), Ok(body));
        for wrong_size in [size - 1, size + 1, usize::MAX] {
            assert_eq!(decompress_body(wrong_size, &bytes), Err(DeserializeBadEncoding));
        }
    }

    #[test]
    fn body_without_repetitions_or_above_the_limit_stays() {
        assert_eq!(compress_body(&Vec::from_iter(0..=u8::MAX)), None);
        assert_eq!(compress_body(&vec![0; MAX_BODY_BYTES + 1]), None);
    }
}
