//! Requests that reach the target of a move before its closing does.

use epochkv_consensus::PinnedProtocol;
use epochkv_simulator::{Action, Scenario, run_scenario};

use super::scripts::*;

/// Node 1 forwards its waiting reads to node 6 at once, and sends the closing after a sync.
#[test]
fn target_of_a_move_holds_forwarded_reads_until_it_opens() {
    let script = [
        create_script(START_MS, Action::AddNode),
        drain_node(3_000, 1),
        send_reads(3_000..6_000, 1),
    ];
    for seed in 0..6 {
        let scenario = Scenario {
            seed,
            machine_regions: vec![0, 1, 2, 3, 4, 0],
            delays_us: std::array::from_fn(|source| {
                std::array::from_fn(|target| if source == target { 200 } else { 100_000 })
            }),
            max_sync_us: 80_000,
            ..create_idle_scenario(PinnedProtocol::Timestamp, &script)
        };
        let report = run_scenario(scenario, false);
        assert_eq!(report.failure, None, "seed {seed}");
        // The configuration log moves too, and its old leader redirects the records of the two epochs.
        let redirect_count = report.load_counters.get_count("redirect");
        assert!(redirect_count <= 2, "seed {seed} has redirect_count {redirect_count}");
    }
}
