//! Copies of the directory, refreshed by deltas.

use epochkv_consensus::{KeyInterval, NodeId};
use epochkv_control::*;

use super::cluster::*;

fn refresh_copy(copy: &mut Directory, source: &Directory) {
    copy.apply_delta(source.get_delta(copy.get_version()));
}

#[test]
fn copies_of_copies_follow_partial_splits_and_moves() {
    let mut cluster = Cluster::new(&[2; 5], 5, 1);
    let (mut direct, mut indirect) = (Directory::default(), Directory::default());
    cluster.execute_entry(&[make_split(1..8), ConfigCommand::AddNode(make_node(20, 1))]);
    while cluster.get_summary().unfinished_change_count > 0 {
        let records = cluster.carry_out_changes();
        for record in records.iter().skip(1).step_by(2).chain(records.iter().step_by(2)) {
            cluster.record_epochs(std::slice::from_ref(record));
            refresh_copy(&mut direct, cluster.state.get_directory());
            assert_eq!(&direct, cluster.state.get_directory());
            let routes: Vec<&Route> = direct.iter_routes().collect();
            assert!(
                routes
                    .windows(2)
                    .all(|pair| pair[0].interval.end.as_ref() == Some(&pair[1].interval.start))
            );
            if direct.get_version() % 3 == 0 {
                refresh_copy(&mut indirect, &direct);
                assert_eq!(indirect, direct);
            }
        }
    }
    let interval = KeyInterval { start: "key/000002x".into(), end: Some(make_key(5)) };
    let starts: Vec<_> = direct
        .iter_overlapping_routes(&interval)
        .map(|route| route.interval.start.clone())
        .collect();
    assert_eq!(starts, [2, 3, 4].map(make_key));
}

#[test]
fn stale_and_non_contiguous_deltas_are_ignored() {
    let mut cluster = Cluster::new(&[1; 5], 5, 1);
    let old = cluster.state.get_directory().clone();
    cluster.execute_and_settle(make_split(1..4));
    let current = cluster.state.get_directory();
    assert!(current.get_delta(current.get_version()).is_empty());
    let mut copy = old.clone();
    copy.apply_delta(current.get_delta(old.get_version() + 1));
    assert_eq!(copy, old);
    refresh_copy(&mut copy, current);
    copy.apply_delta(old.get_delta(0));
    assert_eq!(&copy, current);
}

#[test]
fn persisted_copy_serves_the_node_list_and_catches_up() {
    let mut cluster = Cluster::new(&[1; 5], 5, 3);
    let persisted = cluster.state.get_directory().without_key_routes();
    let mut copy = Directory::default();
    refresh_copy(&mut copy, &persisted);
    assert_eq!((copy.iter_nodes().count(), copy.find_route(b"key")), (5, None));
    assert_eq!(
        copy.get_configuration_route(),
        cluster.state.get_directory().get_configuration_route()
    );
    let info = NodeInfo { peer_address: "changed".into(), ..make_node(1, 0) };
    cluster.execute_command(ConfigCommand::ReportStarted(info.clone())).unwrap();
    refresh_copy(&mut copy, cluster.state.get_directory());
    assert_eq!(&copy, cluster.state.get_directory());
    assert_eq!(copy.get_node(NodeId(1)).unwrap().info, info);
}

/// Returns a cluster in the middle of splits and moves, whose parents still have parts of their routes.
fn create_half_recorded_cluster() -> Cluster {
    let mut cluster = Cluster::new(&[2; 5], 5, 1);
    cluster.execute_and_settle(make_split((1..8).map(|index| 10 * index)));
    // From here on the indexes are updated, not built.
    cluster.state.get_directory().get_delta(0);
    cluster.get_summary();
    cluster.execute_entry(&[make_split(1..80), ConfigCommand::AddNode(make_node(20, 1))]);
    let records: Vec<_> = cluster.carry_out_changes().into_iter().step_by(3).collect();
    cluster.record_epochs(&records);
    cluster
}

#[test]
fn pages_of_any_size_rebuild_the_directory_and_show_the_missing_keys() {
    let cluster = create_half_recorded_cluster();
    let (source, all_keys) = (cluster.state.get_directory(), KeyInterval::default());
    for max_bytes in [1, 200, 1_000] {
        let (mut copy, mut page_count) = (Directory::default(), 0);
        while copy.get_version() < source.get_version() {
            if copy.get_route_count() < source.get_route_count() && page_count <= 1 {
                assert!(copy.find_unrouted_key(&all_keys).is_some());
            }
            copy.apply_delta(source.get_delta_page(copy.get_version(), max_bytes));
            page_count += 1;
        }
        assert!(page_count > 1, "max_bytes {max_bytes} gave one page");
        assert_eq!((&copy, copy.find_unrouted_key(&all_keys)), (source, None));
    }
}

#[test]
fn updated_indexes_give_the_answers_of_rebuilt_ones() {
    let state = create_half_recorded_cluster().state;
    let rebuilt = ConfigState::decode(&state.encode()).unwrap();
    assert_eq!(state.query(&ConfigQuery::Summary), rebuilt.query(&ConfigQuery::Summary));
    for version in 0..=state.get_directory().get_version() {
        let [actual, expected] =
            [&state, &rebuilt].map(|state| state.get_directory().get_delta(version));
        assert_eq!(actual, expected);
    }
}

#[test]
fn long_history_is_encoded_in_small_parts() {
    let mut cluster = Cluster::new(&[1; 5], 5, 100);
    for _ in 0..100 {
        let records: Vec<_> = cluster.get_ranges().iter().map(make_recovery).collect();
        cluster.record_epochs(&records);
    }
    let sizes: Vec<_> = cluster.state.clone().into_encoded_parts().map(|part| part.len()).collect();
    assert!(sizes.iter().sum::<usize>() > 500_000);
    assert!(sizes.iter().all(|&size| size < 100_000), "{sizes:?}");
}

#[test]
fn state_is_encoded_in_parts_and_decoded_from_chunks_of_any_size() {
    let mut cluster = create_half_recorded_cluster();
    for command in [ConfigCommand::Verify, make_split(100..3_000)] {
        cluster.execute_entry(std::slice::from_ref(&command));
        let parts: Vec<_> = cluster.state.clone().into_encoded_parts().collect();
        let expected = cluster.state.encode();
        assert!(parts.concat() == expected);
        for chunk_size in [1, 7, 1_000] {
            let mut decoder = ConfigDecoder::default();
            expected.chunks(chunk_size).for_each(|chunk| decoder.add_chunk(chunk).unwrap());
            assert!(decoder.finish().unwrap().encode() == expected, "chunk_size {chunk_size}");
        }
        assert!(ConfigState::decode(&expected[..expected.len() / 2]).is_err());
    }
}
