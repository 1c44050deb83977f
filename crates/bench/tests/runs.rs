//! Whole runs against a store in this process.

mod support;

use std::sync::{Arc, Mutex};

use epochkv_bench::{
    CheckStatus, FaultState, GeneratorShare, Progress, Run, RunOptions, Workload, run_workload,
};
use epochkv_history_checker::{CheckOptions, Operation, check_history};
use support::{Defect, MemoryTarget};

const WORKLOAD: &str = r#"
name = "test"
seed = 1
keyset = [
    { name = "capacity", prefix = "capacity/", count = 50, kind = "counter", initial = 20 },
    { name = "bookings", prefix = "booking/", count = 300, kind = "record", value_bytes = [0, 40] },
]

[[phase]]
name = "only"
duration_s = 0.5
fault = [{ at_s = 0.1, duration_s = 0.1, action = "isolate", region = "east" }]

[[phase.stream]]
keyset = "capacity"
rate = 4000
regions = { west = 3, east = 1 }
zipf = 1.2
mix = { get = 0.3, reserve = 0.6, release = 0.1 }
amount = [1, 4]
retry_fraction = 0.1

[[phase.stream]]
keyset = "bookings"
rate = 4000
mix = { get = 0.3, put = 0.2, cas = 0.3, create = 0.1, delete = 0.1 }
"#;

async fn run_on(target: &MemoryTarget, options: RunOptions) -> Run {
    run_workload(Workload::parse(WORKLOAD).unwrap(), Arc::new(target.clone()), options, &|_| {})
        .await
        .unwrap()
}

#[tokio::test]
async fn a_correct_store_passes_also_with_the_keys_of_an_earlier_run() {
    let target = MemoryTarget::new(Defect::Absent);
    for skips_load in [false, false, true] {
        let report =
            run_on(&target, RunOptions { skips_load, ..RunOptions::default() }).await.report;
        assert!(report.is_ok(), "{report}");
        assert_eq!(report.load_s.is_none(), skips_load);
    }
}

#[tokio::test]
async fn the_report_has_the_documented_fields_and_the_scheduled_traffic() {
    let target = MemoryTarget::new(Defect::Absent);
    let report = run_on(&target, RunOptions::default()).await.report;
    let bookings = &report.phases[0].streams[0];
    assert!((1800..2200).contains(&bookings.latency.get_count()), "{report}");
    assert!((400..600).contains(&bookings.regions["east"].get_count()), "{report}");
    assert!(bookings.rejected > 0 && (100..200).contains(&bookings.duplicated), "{bookings:?}");
    let isolated = FaultState { isolated_groups: vec![vec![1]], ..FaultState::default() };
    assert_eq!(*target.fault_states.lock().unwrap(), [isolated, FaultState::default()]);

    let json = serde_json::to_value(&report).unwrap();
    let phase = &json["phases"][0];
    assert_eq!(
        (&json["check"], &phase["name"], &phase["max_node_rss_mib"]),
        (&"ok".into(), &"only".into(), &3.0.into())
    );
    for field in ["duration_s", "switches", "config_log_entries", "server_cpu_cores"] {
        assert!(phase[field].is_number(), "{field}");
    }
    for group in [phase, &phase["regions"]["west"], &phase["streams"][1]] {
        for field in ["count", "failed", "p50_ms", "p99_ms", "p999_ms", "worst_second_p99_ms"] {
            assert!(
                group["write"][field].is_number() && group["read"][field].is_number(),
                "{field}"
            );
        }
    }
}

#[tokio::test]
async fn unknown_outcomes_fail_and_are_resolved() {
    for defect in [Defect::LostReply, Defect::LostRequest] {
        let Run { report, history } =
            run_on(&MemoryTarget::new(defect), RunOptions::default()).await;
        assert!(report.is_ok() && report.get_failed_count() > 0, "{report}");
        assert!(history.iter_events().any(|(_, event)| event.operation == Operation::Resolve));
        assert_eq!(check_history(&history, &CheckOptions::default()).unknown_write_count, 0);
    }
}

#[tokio::test]
async fn wrong_answers_and_diverged_replicas_fail_the_check() {
    for defect in [Defect::LostWrite, Defect::DoubleApply, Defect::DivergedReplica] {
        let report = run_on(&MemoryTarget::new(defect), RunOptions::default()).await.report;
        assert_eq!(report.check, CheckStatus::Failed, "{defect:?}: {report}");
    }
}

#[tokio::test]
async fn the_histories_of_several_generators_pass_only_together() {
    let target = MemoryTarget::new(Defect::Absent);
    let run_share = |regions: &[&str], index, count| {
        let regions = regions.iter().map(|&region| region.into()).collect();
        run_on(
            &target,
            RunOptions { share: GeneratorShare { regions, index, count }, ..RunOptions::default() },
        )
    };
    let (mut first, second, third) = tokio::join!(
        run_share(&["west"], 0, 2),
        run_share(&["west"], 1, 2),
        run_share(&["east"], 0, 1)
    );
    assert_eq!(first.report.check, CheckStatus::Deferred);
    let options = CheckOptions { clock_uncertainty_us: 50_000, ..CheckOptions::default() };
    assert!(!check_history(&first.history, &options).is_ok());
    first.history.merge(second.history);
    first.history.merge(third.history);
    let report = check_history(&first.history, &options);
    assert!(report.is_ok() && report.key_count == 350, "{report}");
}

#[tokio::test]
async fn a_region_outside_the_cluster_is_an_error() {
    let workload = Workload::parse(&WORKLOAD.replace("west = 3", "north = 3")).unwrap();
    let target = Arc::new(MemoryTarget::new(Defect::Absent));
    let error = run_workload(workload, target, RunOptions::default(), &|_| {}).await.unwrap_err();
    assert!(error.to_string().contains("region \"north\" is not one of"), "{error}");
}

#[tokio::test]
async fn a_keyset_of_large_values_does_not_limit_the_load_of_the_others() {
    let large_keyset = r#"{ name = "large", prefix = "large/", count = 2, kind = "record", value_bytes = [0, 1048576] },"#;
    let text = WORKLOAD.replace("keyset = [", &format!("keyset = [{large_keyset}"));
    let workload = Workload::parse(&text.replace("count = 300", "count = 20000")).unwrap();
    let target = MemoryTarget::new(Defect::Absent);
    let run =
        run_workload(workload, Arc::new(target.clone()), RunOptions::default(), &|_| {}).await;
    assert!(run.unwrap().report.is_ok());
    let first_request_count = target.batch_lengths.lock().unwrap()[0];
    assert!(first_request_count >= 256, "the load starts with {first_request_count} requests");
}

#[tokio::test]
async fn progress_counts_the_requests_that_time_out() {
    let counts = Mutex::new(Vec::new());
    let record_progress = |progress| {
        if let Progress::Second(second) = progress {
            counts
                .lock()
                .unwrap()
                .push((second.total.get_count(), second.total.get_failed_count()));
        }
    };
    let (workload, target) =
        (Workload::parse(WORKLOAD).unwrap(), MemoryTarget::new(Defect::Timeout));
    let run = run_workload(workload, Arc::new(target), RunOptions::default(), &record_progress);
    let total = run.await.unwrap().report.phases[0].latency;
    assert!(total.get_failed_count() > 0);
    assert_eq!(*counts.lock().unwrap(), [(total.get_count(), total.get_failed_count())]);
}
