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
        goldenscript::run(&mut cluster::Cluster::default(), path.unwrap().path()).unwrap();
    }
}
