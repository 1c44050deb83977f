//! The donors and the memory of a node that starts with an empty directory.

use epochkv_control::ConfigCommand;
use epochkv_node::{Request, Settings};

use crate::last_copies::Cluster;

/// Enough to fill the queue of every donor.
const RANGE_COUNT: usize = 16;
const RANGE_KEY_COUNT: usize = 4;
const VALUE_SIZE: usize = 130_000;
const MAX_RANGE_BYTES: u64 = 600_000;
const REBUILT_INDEX: usize = 4;

/// Returns five nodes with ranges of 0.5 MB, after emptying one of them and starting it with `max_data_bytes`.
fn start_rebuild(max_data_bytes: u64) -> Cluster {
    let mut cluster = Cluster::start(5, 5, 32 << 20);
    let keys = (1..RANGE_COUNT).map(|index| format!("{index:02}").into()).collect();
    cluster.run_request(Request::Configure(ConfigCommand::Split { keys, reason: "test".into() }));
    cluster.run_for(5);
    for index in 0..RANGE_COUNT * RANGE_KEY_COUNT {
        let key = format!("{:02}-{index}", index % RANGE_COUNT);
        cluster.put_value(key.leak(), &[7; VALUE_SIZE]);
    }
    // At this rate an image takes several ticks.
    cluster.settings.transfer_bytes_per_s = 500_000;
    cluster.settings.max_range_bytes = MAX_RANGE_BYTES;
    (0..5).for_each(|index| _ = cluster.start_node(index));
    cluster.run_for(10);
    cluster.machines[REBUILT_INDEX] = Default::default();
    cluster.settings.max_data_bytes = max_data_bytes;
    cluster.start_node(REBUILT_INDEX);
    cluster
}

#[test]
fn rebuild_divides_its_images_among_the_members() {
    let mut cluster = start_rebuild(Settings::default().max_data_bytes);
    cluster.run_for(15);
    assert!(
        cluster.get_node(REBUILT_INDEX).get_status().data_bytes
            > (RANGE_COUNT * RANGE_KEY_COUNT * VALUE_SIZE) as u64
    );
    for index in 0..REBUILT_INDEX {
        let image_count = cluster.get_counter(index, "transfer_full");
        assert!(
            (1..=7).contains(&image_count),
            "node index {index} has sent {image_count} of 17 images"
        );
    }
}

#[test]
fn images_of_several_donors_exceed_the_data_limit_by_at_most_two_ranges() {
    let mut cluster = start_rebuild(100_000);
    cluster.run_for(15);
    let data_bytes = cluster.get_node(REBUILT_INDEX).get_status().data_bytes;
    assert!((100_000..100_000 + 2 * MAX_RANGE_BYTES).contains(&data_bytes), "{data_bytes} bytes");
}
