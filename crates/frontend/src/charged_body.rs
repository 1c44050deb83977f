//! Charges HTTP responses to their connection until the socket has taken them.

use bytes::Bytes;
use epochkv_runtime::{Awaited, ClientMemory};
use hyper::body::Frame;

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

#[cfg(test)]
mod tests {
    use epochkv_runtime::MemoryBudget;

    use super::*;

    /// A known issue: a status or a directory is charged without a check for room.
    #[tokio::test]
    #[should_panic(expected = "the listing's connection was evicted")]
    async fn large_listings_beside_full_buffers_cause_no_eviction() {
        let budget = MemoryBudget::new(16 << 20);
        let _charge = budget.create_account().create_charge(14 << 20, Awaited::Node);
        let clients = [(); 3].map(|()| budget.create_account());
        let _frames = clients
            .each_ref()
            .map(|client| charge_frame(Frame::data(vec![0; 1 << 20].into()), client));
        let output = clients[2].run_until_evicted(async {}).await;
        assert!(output.is_some(), "the listing's connection was evicted");
    }
}
