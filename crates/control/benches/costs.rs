//! Prints the CPU time of the calls that run on a node's core thread: `cargo bench -p epochkv-control`.

#[path = "../tests/state/cluster.rs"]
#[expect(dead_code, reason = "the tests use the other helpers")]
mod cluster;

use std::hint::black_box;
use std::time::{Duration, Instant};

use cluster::{Cluster, make_node, make_split};
use epochkv_consensus::{NodeId, ProtocolKind, RangeId};
use epochkv_control::*;

fn print_mean_time(label: &str, call_count: u32, mut call: impl FnMut(u64)) {
    let start = Instant::now();
    (0..call_count).for_each(|index| call(index.into()));
    println!("{label:60}{:>12.1?}", start.elapsed() / call_count);
}

/// Prints the longest entry, from the one with `commands` until all changes are recorded.
fn print_longest_entry(label: &str, cluster: &mut Cluster, mut commands: Vec<ConfigCommand>) {
    let mut longest = Duration::ZERO;
    loop {
        let start = Instant::now();
        cluster.execute_entry(&commands);
        longest = longest.max(start.elapsed());
        let records = cluster.carry_out_changes();
        if records.is_empty() && !cluster.state.has_plannable_work() {
            return println!("{:60}{longest:>12.1?}", format!("longest entry: {label}"));
        }
        commands = vec![ConfigCommand::RecordEpochs(records)];
    }
}

fn measure_state() -> Cluster {
    let mut cluster = Cluster::new(&[200; 5], 5, 1);
    print_longest_entry(
        "split into 20,000 ranges on 1,000 nodes",
        &mut cluster,
        vec![make_split(1..20_000)],
    );
    print_longest_entry("every range switches", &mut cluster, vec![ConfigCommand::Verify]);
    print_longest_entry(
        "a node joins",
        &mut cluster,
        vec![ConfigCommand::AddNode(make_node(2_000, 0))],
    );
    let drain = ConfigCommand::SetNodeState { node: NodeId(300), state: NodeState::Draining };
    print_longest_entry("a node drains", &mut cluster, vec![drain]);
    let report_unreachable =
        |id| ConfigCommand::ReportUnreachable { range: RangeId(1), node: NodeId(id) };
    print_longest_entry(
        "a region is unreachable",
        &mut cluster,
        (401..=600).map(report_unreachable).collect(),
    );
    print_mean_time("empty entry", 1_000, |_| drop(cluster.execute_entry(&[])));
    print_mean_time("clone of the state", 10, |_| drop(black_box(cluster.state.clone())));
    print_mean_time("summary", 10, |_| drop(black_box(cluster.get_summary())));
    let directory = cluster.state.get_directory();
    print_mean_time("delta of one version", 100, |_| {
        drop(black_box(directory.get_delta(directory.get_version() - 1)))
    });
    cluster
}

fn main() {
    let mut epoch = measure_state().get_ranges().remove(0);
    epoch.protocol = ProtocolKind::Dependency;
    let (mut policy, mut sampler) = (RangePolicy::new(0), LoadSampler::default());
    let settings = PolicySettings::default();
    print_mean_time("RangePolicy::record_write", 10_000_000, |index| {
        policy.record_write(index, (index % 5) as u8, black_box(index))
    });
    print_mean_time("LoadSampler::record at 100 writes/s", 10_000_000, |index| {
        sampler.record(index * 10_000, || black_box(b"capacity/0000000001"))
    });
    print_mean_time("RangePolicy::evaluate every 100 ms", 100_000, |index| {
        let observation = Observation {
            now_us: 10_000_000 + index * 100_000,
            wall_ms: 0,
            epoch: &epoch,
            regions: &["a", "b", "c", "d", "e"],
            round_trips: &[[150_000; 5]; 5],
            has_lease_reads: true,
            backlog_count: 0,
            backlog_age_us: 0,
        };
        black_box(policy.evaluate(&settings, &observation));
    });
}
