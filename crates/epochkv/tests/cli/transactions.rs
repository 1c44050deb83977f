//! `txn`, `reserve` and `get` with several keys, `hold`, and the commands of expiry.

use serde_json::json;

use super::runner::Runner;
use crate::common::wait_until;

/// Starts a cluster whose counters `leg/1` and `leg/2` have 5 units, and are in different ranges.
async fn start_with_legs() -> Runner {
    let runner = Runner::start(3).await;
    for line in ["range split leg/1 leg/2", "put leg/1 5", "put leg/2 5"] {
        runner.run_line(line, 0);
    }
    runner
}

#[track_caller]
fn assert_units(runner: &Runner, first: u32, second: u32) {
    let expected = format!("leg/1\t{first}\nleg/2\t{second}");
    assert_eq!(runner.run_line("get leg/1 leg/2", 0).get_text(), expected);
}

#[tokio::test]
async fn reserve_takes_all_legs_or_none_and_once() {
    let runner = start_with_legs().await;
    for _ in 0..2 {
        assert_eq!(
            runner.run_line("reserve leg/1 2 leg/2 2 --request-id first", 0).get_text(),
            "OK"
        );
    }
    let line = "reserve leg/1 1 leg/2 4 --request-id second";
    runner.run_line(line, 1).assert_error_contains("operation 1: sold out: leg/2");
    let results = [
        json!({"key": "leg/1", "status": "applied"}),
        json!({"key": "leg/2", "status": "out_of_bounds"}),
    ];
    let expected =
        json!({"status": "aborted", "failed_index": 1, "request_id": "second", "results": results});
    assert_eq!(runner.run_json(line, 1), expected);
    assert_eq!(runner.run_json("resolve leg/1 second", 1)["status"], "aborted");
    let stderr = runner.run_line("resolve leg/1 second", 1).stderr;
    assert_eq!(stderr.trim_end(), "transaction aborted: no operation took effect");
    runner.run_line("resolve leg/2 second", 1).assert_error_contains("took effect\nout of bounds");
    let resolved = runner.run_json("resolve leg/2 first", 0);
    assert_eq!(
        [&resolved["counter"], &resolved["results"][0]["counter"]],
        [&json!(null), &json!(3)]
    );
    runner
        .run_line("reserve leg/1 1 leg/2 1 --request-id first", 2)
        .assert_error_contains("mismatch");
    runner.run_line("resolve leg/2 third", 1);
    runner
        .run_line("reserve leg/1 1 leg/2 1 --request-id third", 1)
        .assert_error_contains("cancelled");
    runner.run_line("reserve leg/1 1 leg/2 1 --request-id 01700000-0000-7000-8000-000000000000", 5);
    assert_units(&runner, 3, 3);
    assert_eq!(
        runner.run_line("reserve leg/1 1 leg/2 2 --values", 0).get_text(),
        "leg/1\t2\nleg/2\t1"
    );
    let expected = [runner.run_json("get leg/1", 0), runner.run_json("get absent", 1)];
    assert_eq!(runner.run_json("get leg/1 absent", 1)["results"], json!(expected));
}

#[tokio::test]
async fn transaction_file_gives_the_results_of_the_single_key_commands() {
    let runner = start_with_legs().await;
    let operations = json!([
        {"op": "reserve", "key": "leg/1", "amount": 2},
        {"op": "put", "key": "booking/7", "value": "/w==", "value_encoding": "base64", "if_absent": true},
        {"op": "delete", "key": "absent", "optional": true},
        {"op": "get", "key": "leg/2"},
    ]);
    runner.write_file("booking.json", format!("\u{feff}{operations:#}\r\n"));
    let output = runner.run_json("txn booking.json --request-id id", 0);
    let expected = json!({"key": "leg/1", "status": "applied", "version": 2, "was_present": true, "counter": 3, "request_id": "id"});
    assert_eq!([&output["status"], &output["results"][0]], [&json!("applied"), &expected]);
    assert_eq!(output["results"][2]["status"], "not_found");
    assert_eq!(output["results"][3], runner.run_json("get leg/2", 0));
    assert_eq!(runner.run_line("get booking/7 --raw", 0).stdout, [0xff]);
    assert_eq!(runner.run_json("txn booking.json", 1)["failed_index"], 1);
    assert_units(&runner, 3, 5);
}

#[tokio::test]
async fn malformed_operation_is_named_by_its_index_and_nothing_applies() {
    let runner = Runner::start(1).await;
    for (operation, expected) in [
        (r#"7"#, "expected an object"),
        (r#"{"op": "book", "key": "b"}"#, "\"book\""),
        (r#"{"op": "put", "key": "b"}"#, "\"value\" is missing"),
        (r#"{"op": "put", "key": "b", "value": 7}"#, "expected a string"),
        (r#"{"op": "put", "key": "b", "value": "x", "if_absnet": true}"#, "\"if_absnet\""),
        (r#"{"op": "put", "key": "b", "value": "x", "if_value": null}"#, "\"if_value\""),
        (
            r#"{"op": "put", "key": "b", "value": "x", "if_absent": true, "if_version": 1}"#,
            "several conditions",
        ),
        (r#"{"op": "put", "key": "b", "value": "x", "ttl": "0s"}"#, "above 0"),
        (r#"{"op": "get", "key": "b", "key": "c"}"#, "repeated"),
        (r#"{"op": "get", "key": ""}"#, "key_size"),
        (r#"{"op": "reserve", "key": "b", "amount": -1}"#, "not positive"),
        (r#"{"op": "add", "key": "b", "delta": 1, "min": 2, "max": 1}"#, "exceeds max"),
    ] {
        runner.write_file(
            "input.json",
            format!(r#"[{{"op": "put", "key": "a", "value": "x"}}, {operation}]"#),
        );
        let output = runner.run_line("txn input.json", 2);
        output.assert_error_contains("index 1");
        output.assert_error_contains(expected);
    }
    for line in [
        "reserve a 1 b",
        "reserve a 1 b 0",
        "hold create h a 1 b -1 --ttl 1s",
        "hold create h a 1 h 1 --ttl 1s",
    ] {
        runner.run_line(line, 2).assert_error_contains("index 1");
    }
    runner.run_line(format!("get{}", " a".repeat(129)), 2).assert_error_contains("129");
    runner.run_line("put a x --ttl 200000years", 2).assert_error_contains("max_expiry_ms");
    runner.run_line("get a", 1);
}

#[tokio::test]
async fn ttl_is_read_changed_and_enforced() {
    let runner = Runner::start(1).await;
    runner.run_line("put a 1 --ttl 15m", 0);
    runner.run_line("put a 2 --keep-ttl", 0);
    let ttl_ms = runner.run_json("ttl a", 0)["ttl_ms"].as_u64().unwrap();
    assert!((800_000..=900_000).contains(&ttl_ms), "{ttl_ms}");
    runner.run_line("persist a", 0);
    assert_eq!(runner.run_line("ttl a", 0).get_text(), "never");
    runner.run_line("expire a 50ms", 0);
    let is_absent = async || !runner.create_command("get a").output().unwrap().status.success();
    wait_until("the key expires", is_absent).await;
    runner.run_line("ttl a", 1).assert_error_contains("not found");
    runner.run_line("expire a 1s", 1).assert_error_contains("not found");
}

#[tokio::test]
async fn hold_ends_once_and_the_loser_has_status_1() {
    let runner = start_with_legs().await;
    runner
        .run_line("hold create h leg/1 2 leg/2 6 --ttl 15m", 1)
        .assert_error_contains("leg 1: sold out: leg/2");
    let output = runner.run_line("hold create h leg/1 2 leg/2 1 --ttl 15m", 0);
    let hold_id = output.get_text();
    assert_units(&runner, 3, 4);
    runner.run_line(format!("hold extend h {hold_id} --ttl 1h"), 0);
    let hold = runner.run_json("hold show h", 0);
    assert_eq!(
        [&hold["hold_id"], &hold["legs"][1]],
        [&json!(hold_id), &json!({"key": "leg/2", "amount": 1})]
    );
    assert!(hold["ttl_ms"].as_u64().unwrap() > 900_000, "{hold}");
    assert_eq!(runner.run_json("del h", 1)["status"], "key_is_hold");
    assert_eq!(runner.run_json("hold confirm h other", 1)["status"], "hold_mismatch");
    runner.run_line(format!("hold release h {hold_id}"), 0);
    assert_eq!(runner.run_json(format!("hold confirm h {hold_id}"), 1)["status"], "hold_released");
    runner.run_line("hold show h", 1);
    assert_units(&runner, 5, 5);

    assert_eq!(
        runner.run_line("hold create h leg/1 2 --ttl 15m --request-id second", 0).get_text(),
        "second"
    );
    let operations = json!([{"op": "confirm", "key": "h", "hold_id": "second"}, {"op": "put", "key": "booking", "value": "x"}]);
    runner.write_file("booking.json", operations.to_string());
    runner.run_line("txn booking.json", 0);
    runner.run_line("hold release h second", 1).assert_error_contains("was confirmed");
    assert_units(&runner, 3, 5);
}
