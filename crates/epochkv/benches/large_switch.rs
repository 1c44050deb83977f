//! Measures how soon a range serves again when replicas are killed during a large switch, with the
//! default timeouts and Delmora's delays. The target is 3 s.
//!
//!     cargo bench -p epochkv --bench large_switch

use epochkv_test_support::large_switch::{Plan, run_large_switch};
use epochkv_test_support::scenario::Protocol;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    for source in Protocol::ALL {
        for target in Protocol::ALL.into_iter().filter(|&target| target != source) {
            for kills_sealer in [false, true] {
                let plan = Plan { source, target, kills_sealer, failure_timeout_ms: None };
                let outcome = run_large_switch(plan).await;
                let (source, target) = (source.get_name(), target.get_name());
                println!("{source} to {target}, {} killed: {outcome}", 1 + u8::from(kills_sealer));
            }
        }
    }
}
