//! More open writes after the load than a small `max_range_backlog` admits within one timeout of the final checks.

use epochkv_consensus::PinnedProtocol;
use epochkv_simulator::Scenario;

use super::scripts::*;

#[test]
fn open_writes_finish_at_the_rate_of_the_backlog() {
    let mut scenario = Scenario {
        operation_interval_us: 300,
        ..Scenario::from_script(PinnedProtocol::Dependency, Vec::new()).with_delmora_regions(1)
    };
    scenario.settings.max_range_backlog = 2;
    assert_passes(scenario);
}
