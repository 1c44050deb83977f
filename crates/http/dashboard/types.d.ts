// The body of `GET /api/cluster`. `crates/http/src/view.rs` defines it.

interface ClusterView {
  node_id: number;
  time_ms: number;
  refresh_interval_ms: number;
  warning: string | null;
  health: Health;
  findings: Finding[];
  finding_count: number;
  refuses_writes: boolean;
  failures_per_s: number;
  range_count: number;
  stalled_range_count: number;
  degraded_range_count: number;
  switch_count: number | null;
  protocol_counts: Record<string, number>;
  regions: RegionView[];
  ranges: RangeView[];
  ranges_per_cell: number;
  hot_keys: HotKeyView[];
  switches: SwitchView[];
}

type Health = "healthy" | "degraded" | "stalled";

interface Finding {
  kind: string;
  nodes: number[];
  message: string;
  severity: "warning" | "degraded" | "stalled";
  advice: string;
}

interface RegionView {
  name: string;
  nodes: NodeView[];
  floor_ms: number | null;
  reads: LatencyView;
  writes: LatencyView;
}

interface NodeView {
  id: number;
  health: "ready" | "not-ready" | "draining" | "unreachable" | "lost" | "unknown";
  details: string;
  http_address: string | null;
}

interface LatencyView {
  per_s: number;
  p50_ms: number | null;
  p99_ms: number | null;
}

interface EpochView {
  range_id: number;
  epoch: number | null;
  start: string;
  end: string | null;
  protocol: string;
  leader_region: string | null;
  is_pinned: boolean;
}

interface RangeView extends EpochView {
  health: Health;
  awaited_nodes: number[];
  members: number[];
  reads_per_s: number;
  writes_per_s: number;
  stalled_key_count: number;
  last_switch: OpeningView | null;
  protocol_switch: OpeningView | null;
}

interface KeyMatch {
  description: string;
  range: RangeView;
}

interface HotKeyView {
  key: string;
  range_id: number;
  protocol: string;
  writes_per_s: number;
}

interface SwitchView extends EpochView, OpeningView {}

interface OpeningView {
  opened_at_ms: number;
  cause: string;
  reason: string;
}
