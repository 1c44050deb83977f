//! `range`.

use serde_json::{Value, json};

use super::runner::Runner;
use crate::common;

fn collect_field(array: &Value, name: &str) -> Value {
    array.as_array().unwrap().iter().map(|object| object[name].clone()).collect()
}

#[tokio::test]
async fn pins_switch_the_selected_ranges_and_survive_splits() {
    let runner = Runner::start(5).await;
    runner.run_line("range split b c", 0);
    runner.run_line("range pin --all --protocol multi-paxos --leader sydney", 0);
    runner.run_line("range pin --prefix b --protocol leaderless --strict", 0);
    runner.run_line("range split bb", 0);
    let ranges = runner.run_json("range list", 0);
    assert_eq!(collect_field(&ranges, "start"), json!(["", "b", "bb", "c"]));
    assert_eq!(collect_field(&ranges, "leader_region"), json!(["sydney", null, null, "sydney"]));
    assert_eq!(ranges[1]["members"].as_array().unwrap().len(), 5);

    let history = runner.run_json("range history bb", 0);
    let [.., closed, current] = &history.as_array().unwrap()[..] else { panic!("{history}") };
    assert_eq!((&closed["carried"], &closed["dropped"]), (&json!(0), &json!(0)));
    assert_eq!((&current["protocol"], current.get("carried")), (&json!("leaderless"), None));
    assert_eq!(current["range_id"], ranges[2]["range_id"]);
    assert!(runner.run_line("cluster events", 0).get_text().contains("pinned to leaderless"));

    runner.run_line("range pin --all --protocol leaderless --leader sydney", 2);
    let output = runner.run_line("range pin --all --protocol multi-paxos --leader atlantis", 2);
    output.assert_error_contains("atlantis");
    let unpinned = runner.run_json("range unpin --all", 0);
    assert_eq!(collect_field(&unpinned, "pin"), json!([null, null, null, null]));
}

#[tokio::test]
async fn top_names_the_busiest_range_and_its_hot_key() {
    let runner = Runner::start(3).await;
    runner.run_line("range split h", 0);
    let client = common::connect_client(&runner.cluster, None).await;
    common::wait_until("range top names the hot key", async || {
        let writes = (0..500).map(|_| client.add("hot", 1).into_future());
        futures::future::try_join_all(writes).await.unwrap();
        let top = runner.run_json("range top", 0);
        top["hot_keys"][0]["key"] == "hot" && top["busiest"][0]["start"] == "h"
    })
    .await;
    assert!(runner.run_line("range top", 0).get_text().starts_with("Busiest ranges\nRANGE"));
}
