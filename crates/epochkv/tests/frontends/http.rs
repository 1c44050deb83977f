//! Health checks, metrics, the dashboard's data, and roles.

use std::collections::BTreeSet;

use serde_json::Value;

use super::node::{ADMIN_TOKEN, READ_TOKEN, REQUIRE_TOKENS, TestNode, WRITE_TOKEN};

#[test]
fn node_is_healthy_at_once_and_ready_after_initialization() {
    let node = TestNode::start_uninitialized("");
    assert_eq!(node.get_http("/healthz", None).status, 200);
    let response = node.get_http("/readyz", None);
    assert_eq!(response.status, 503);
    assert!(response.body.contains("not part of an initialized cluster"), "{response:?}");
    assert_eq!(node.get_http("/metrics", None).status, 200);
    node.initialize();
    assert_eq!(node.get_http("/readyz", None).body, "ready\n");
}

#[test]
fn only_health_checks_and_static_files_are_served_without_a_token() {
    let node = TestNode::start(REQUIRE_TOKENS);
    for path in ["/healthz", "/readyz", "/", "/main.js"] {
        assert_eq!(node.get_http(path, None).status, 200, "{path}");
    }
    for path in ["/metrics", "/api/cluster", "/api/range?key=a"] {
        for token in [READ_TOKEN, WRITE_TOKEN, ADMIN_TOKEN] {
            assert_eq!(node.get_http(path, Some(&format!("Bearer {token}"))).status, 200, "{path}");
        }
        for authorization in [None, Some("Bearer wrong-0123456789abcdef"), Some(READ_TOKEN)] {
            let response = node.get_http(path, authorization);
            assert_eq!(response.status, 401, "{path} with {authorization:?}");
            assert!(response.head.contains("www-authenticate: Basic"));
        }
    }
    let post = format!("POST /api/cluster HTTP/1.0\r\nauthorization: Bearer {ADMIN_TOKEN}\r\n\r\n");
    assert_eq!(node.send_http(&post).status, 405);
}

#[test]
fn malformed_requests_are_refused() {
    let node = TestNode::start_uninitialized("");
    assert_eq!(node.send_http("\0\r\n\r\n").status, 400);
    assert_eq!(
        node.send_http(&format!("GET / HTTP/1.0\r\n{}\r\n", "a: b\r\n".repeat(200))).status,
        431
    );
    assert_eq!(node.get_http("/../node.toml", None).status, 404);
}

#[test]
fn metrics_count_the_requests_of_every_interface() {
    let node = TestNode::start("");
    node.run_cli(&["put", "a", "1"]);
    node.connect_resp().assert_replies(&[("SET b 1", "+OK"), ("GET a", "1"), ("GET ''", "-ERR")]);
    let body = node.get_http("/metrics", None).body;
    for expected in [
        r#"epochkv_node_info{node="1",region="a\"b""#,
        "epochkv_ready 1\n",
        "epochkv_keys 2\n",
        "\nepochkv_process_cpu_seconds_total ",
        "\nepochkv_process_resident_memory_bytes ",
        "\nepochkv_log_sync_duration_seconds_count ",
        "\nepochkv_processing_delay_seconds ",
        "epochkv_request_duration_seconds_count{operation=\"write\"} 2\n",
        "epochkv_request_duration_seconds_bucket{le=\"+Inf\",operation=\"read\"} 1\n",
        "epochkv_request_failures_total{reason=\"invalid\"} 1\n",
    ] {
        assert!(body.contains(expected), "{expected} is not in:\n{body}");
    }
}

#[test]
fn metrics_have_only_types_of_the_classic_text_format() {
    let body = TestNode::start("").get_http("/metrics", None).body;
    let lines = body.lines().filter(|line| line.starts_with("# TYPE "));
    let types = BTreeSet::from_iter(lines.filter_map(|line| line.rsplit(' ').next()));
    assert_eq!(types, ["counter", "gauge", "histogram"].into());
}

#[test]
fn cluster_view_has_nodes_ranges_and_switches() {
    let node = TestNode::start(REQUIRE_TOKENS);
    node.run_cli(&["range", "split", "<b>\n"]);
    let response = node.get_http("/api/cluster", Some(&format!("Bearer {READ_TOKEN}")));
    assert!(response.head.contains("content-security-policy: default-src 'self'"));
    let view: Value = serde_json::from_str(&response.body).unwrap();
    assert_eq!(view["warning"], Value::Null);
    assert_eq!(view["regions"][0]["nodes"][0]["health"], "ready", "{view}");
    assert_eq!(view["range_count"], 2);
    assert_eq!(view["ranges"][1]["start"], r"<b>\n");
    assert!(view["switches"].as_array().unwrap().iter().any(|entry| entry["cause"] == "split"));
}

#[test]
fn queries_of_the_dashboard_are_no_failed_requests() {
    let node = TestNode::start_uninitialized("");
    assert!(node.get_http("/api/cluster", None).body.contains("configuration-unavailable"));
    let metrics = node.get_http("/metrics", None).body;
    let counts =
        metrics.lines().filter_map(|line| line.strip_prefix("epochkv_request_failures_total"));
    let counts: Vec<_> = counts.filter_map(|line| line.rsplit(' ').next()).collect();
    assert_eq!(counts, ["0"; 6]);
}
