//! Charges HTTP responses to their connection until the socket has taken them.

use bytes::Bytes;
use hyper::body::Frame;

use crate::runtime::{Awaited, ClientMemory};

/// Returns `frame` with a charge on its data.
///
/// A status of 200,000 ranges can be larger than the budget, and must still reach an operator. So one frame counts for
/// at most a sixteenth of the budget, which is more than any response with keys and values has.
pub fn charge_frame(frame: Frame<Bytes>, client: &ClientMemory) -> Frame<Bytes> {
    frame.map_data(|data| {
        let size = data.len().min(client.get_budget_bytes() / 16);
        client.create_charge(size, Awaited::Client).attach_to(data)
    })
}
