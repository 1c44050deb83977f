# A scraper of Prometheus's classic format rejected the metrics

An independent test of the operator's reports and procedures, by a model, found it.

**Cause.** `epochkv_node_info` had the OpenMetrics type `info`, at which a parser of the classic text format stops.

**Fix.** It is a gauge with the same name, labels and value. A classic parser reads the counters as untyped, because OpenMetrics omits `_total` in their `TYPE` lines.

## Record

- Class: C
- State: Fixed
- Test: `metrics_have_only_types_of_the_classic_text_format`
- Cost of the fix: None
