//! Charges HTTP responses to their connection until the socket has taken them.

use bytes::Bytes;
use hyper::body::Frame;

use crate::runtime::{Awaited, ClientMemory};

/// Returns what a response of `size` counts for.
///
/// A status of 200,000 ranges can be larger than the budget, and must still reach an operator. So one response counts for
/// at most a sixteenth of the budget, which is more than any response with keys and values has.
pub fn compute_response_charge(size: usize, client: &ClientMemory) -> usize {
    size.min(client.get_budget_bytes() / 16)
}

/// Returns `frame` with a charge on its data.
pub fn charge_frame(frame: Frame<Bytes>, client: &ClientMemory) -> Frame<Bytes> {
    frame.map_data(|data| {
        let size = compute_response_charge(data.len(), client);
        client.create_charge(size, Awaited::Client).attach_to(data)
    })
}
