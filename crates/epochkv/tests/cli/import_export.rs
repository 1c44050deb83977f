//! `import` and `export`. The `epochkv-bulk-data` crate tests the formats themselves.

use std::fs::{self, File};

use serde_json::json;

use crate::common;
use crate::runner::{Runner, create_counter_csv, run_command};

#[tokio::test]
async fn rerun_keeps_live_counters_unless_told_to_overwrite() {
    let runner = Runner::start(3).await;
    let content = create_counter_csv(30_000);
    runner.write_file("capacity.csv", &content);
    assert_eq!(
        runner.run_json("import capacity.csv --dry-run", 0),
        json!({"record_count": 30_000})
    );
    runner.run_line("get cap/000007", 1);
    assert_eq!(runner.run_json("import capacity.csv", 0)["written_count"], 30_000);
    assert!(runner.run_json("range list", 0).as_array().unwrap().len() >= 3);
    assert!(runner.run_line("export", 0).stdout == content.as_bytes());

    runner.run_line("reserve cap/000007 2", 0);
    assert_eq!(runner.run_json("import capacity.csv", 0)["existing_count"], 30_000);
    assert_eq!(runner.run_line("get cap/000007", 0).get_text(), "498");
    runner.run_line("import capacity.csv --overwrite", 0);
    assert_eq!(runner.run_line("get cap/000007", 0).get_text(), "500");
    assert_eq!(runner.run_line("export --prefix cap/00001", 0).get_text().lines().count(), 11);
}

#[tokio::test]
async fn interrupted_import_resumes_without_overwriting_again() {
    let runner = Runner::start(1).await;
    runner.write_file("a.csv", create_counter_csv(60_000));
    let checkpoint = runner.get_path("a.csv.progress");
    let mut import =
        runner.create_command("import a.csv --overwrite --max-rate 8000").spawn().unwrap();
    let is_saved = async || fs::metadata(&checkpoint).is_ok_and(|metadata| metadata.len() > 0);
    common::wait_until("the checkpoint exists", is_saved).await;
    import.kill().unwrap();
    import.wait().unwrap();

    runner.run_line("reserve cap/000007 2", 0);
    let summary = runner.run_json("import a.csv --overwrite", 0);
    assert!(summary["resumed_count"].as_u64() > Some(7), "{summary}");
    assert_eq!(runner.run_line("get cap/000007", 0).get_text(), "498");
    assert_eq!(runner.run_line("scan", 0).get_text().lines().count(), 60_000);
    assert!(!checkpoint.exists());
}

#[tokio::test]
async fn refused_import_has_status_3_only_if_it_wrote_no_record() {
    let runner = Runner::start_with_data_limit(1_000).await;
    runner.write_file("a.csv", create_counter_csv(100_000));
    let output = runner.run_line("import a.csv --max-rate 5000", 4);
    output.assert_error_contains("some records may have been written");
    output.assert_error_contains("max_data_bytes");
    // The batches of an import arrive in any order, so the one that fills the node need not be the first.
    assert_ne!(runner.run_json("scan --prefix cap/", 0), json!([]));

    runner.write_file("b.csv", create_counter_csv(5_000).replace("cap/", "other/"));
    runner.run_line("import b.csv", 3).assert_error_contains("max_data_bytes");
    assert_eq!(runner.run_json("scan --prefix other/", 0), json!([]));
}

#[tokio::test]
async fn binary_data_survives_both_formats() {
    let source = Runner::start(1).await;
    let largest_value: Vec<u8> = (0..=255).cycle().take(1 << 20).collect();
    source.write_file("value", &largest_value);
    source.run_line("put large --value-file value", 0);
    source.run_line("put %00%FF%0D%0A =1+1 --encoding percent", 0);
    source.run_line("put São %22a,b%22%0A --encoding percent", 0);
    for format in ["csv", "jsonl"] {
        source.run_line(format!("export --output all.{format}"), 0);
        let target = Runner::start(1).await;
        let mut import = target.create_command(format!("import - --format {format}"));
        run_command(import.stdin(File::open(source.get_path(format!("all.{format}"))).unwrap()), 0);
        assert!(target.run_json("scan", 0) == source.run_json("scan", 0), "format {format}");
    }
}

#[tokio::test]
async fn invalid_file_writes_nothing() {
    let runner = Runner::start(1).await;
    runner.write_file("a.csv", create_counter_csv(20_000) + "late,1,,extra\n");
    runner.run_line("import a.csv", 2).assert_error_contains("a.csv: line 20002: field_count 4");
    runner.write_file("b.csv", "key,value\na,1\nb,2\na,3\n");
    runner.run_line("import b.csv", 2).assert_error_contains("line 4: key \"a\" is also on line 2");
    runner.run_line("import absent.csv", 2).assert_error_contains("absent.csv");
    assert_eq!(runner.run_json("scan", 0), json!([]));
}
