//! Scripted interleavings of one epoch's replicas. Each file in `scripts` lists commands and their expected output.
//!
//! `UPDATE_GOLDENFILES=1 cargo test -p epochkv-consensus --test integration interactions::` rewrites the outputs. Review every difference.

mod cluster;
pub mod host;

#[test]
fn scripts_give_their_recorded_output() {
    let paths: Vec<_> = std::fs::read_dir("tests/interactions/scripts").unwrap().collect();
    assert!(!paths.is_empty());
    for path in paths {
        let path = path.unwrap().path();
        for may_use_clocks in [false, true] {
            let mut cluster = cluster::Cluster::default();
            cluster.may_use_clocks = may_use_clocks;
            goldenscript::run(&mut cluster, &path).unwrap();
        }
    }
}
