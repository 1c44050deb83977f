//! The report as text for a terminal.

use std::fmt::{self, Display, Formatter};

use crate::{CheckStatus, Latency, PhaseReport, ReadWrite, Report};

const LABEL_WIDTH: usize = 22;

/// Formats `count` with a comma between groups of three digits.
pub fn format_count(count: u64) -> String {
    match count {
        ..1000 => count.to_string(),
        _ => format!("{},{:03}", format_count(count / 1000), count % 1000),
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (workload, key_count) = (self.workload.escape_debug(), format_count(self.key_count));
        write!(
            formatter,
            "{workload} on {}: {} nodes, {key_count} keys",
            self.target, self.node_count
        )?;
        if let Some(load_s) = self.load_s {
            write!(formatter, " loaded in {load_s:.1} s")?;
        }
        self.phases.iter().try_for_each(|phase| write!(formatter, "\n\n{phase}"))?;
        write!(formatter, "\n\ncheck: {}", self.check)?;
        self.check_details.iter().try_for_each(|detail| write!(formatter, "\n  {detail}"))
    }
}

impl Display for CheckStatus {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Ok => "ok",
            Self::Failed => "FAILED",
            Self::Deferred => "deferred",
            Self::Skipped => "skipped",
        })
    }
}

impl Display for PhaseReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.write_heading(formatter)?;
        write!(formatter, "\n  {:LABEL_WIDTH$}", "latency in ms")?;
        for kind in ["writes", "reads"] {
            write!(
                formatter,
                " {kind:>11} {:>7} {:>7} {:>7} {:>7} {:>7}",
                "failed", "p50", "p99", "p99.9", "worst s"
            )?;
        }
        write_row(formatter, "all", &self.latency)?;
        for (region, latency) in &self.regions {
            write_row(formatter, region, latency)?;
        }
        for (index, stream) in self.streams.iter().enumerate() {
            write_row(formatter, &format!("stream {index} ({})", stream.keyset), &stream.latency)?;
            if let Some(expiry) = stream.expiry.filter(|expiry| expiry.count > 0) {
                writeln!(
                    formatter,
                    "    expired holds were absent after: p50 {:.0} ms, maximum {:.0} ms",
                    expiry.p50_ms, expiry.max_ms
                )?;
            }
        }
        Ok(())
    }
}

impl PhaseReport {
    fn write_heading(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let format_optional = |count: Option<u64>| count.map_or("unknown".into(), format_count);
        let operations_per_s = self.latency.get_count() as f64 / self.duration_s;
        writeln!(
            formatter,
            "{}: {:.1} s, {} operations/s, {} writes rejected, longest write stall {:.0} ms",
            self.name.escape_debug(),
            self.duration_s,
            format_count(operations_per_s as u64),
            format_count(self.rejected),
            self.longest_write_stall_ms,
        )?;
        writeln!(
            formatter,
            "  servers: {:.2} cores ({:.1} us per operation), at most {:.0} MiB per node; generator lag: p50 {:.2} ms, p99 {:.2} ms",
            self.server_cpu_cores,
            self.server_cpu_cores * 1e6 / operations_per_s.max(1.0),
            self.max_node_rss_mib,
            self.generator.lag_p50_ms,
            self.generator.lag_p99_ms,
        )?;
        if let Some(size) = self.inter_region_bytes_per_write {
            writeln!(
                formatter,
                "  between regions: {} bytes per write",
                format_count(size as u64)
            )?;
        }
        let protocols: Vec<_> = self
            .protocols
            .iter()
            .map(|(protocol, count)| format!("{count} {}", protocol.escape_debug()))
            .collect();
        write!(
            formatter,
            "  switches: {}; configuration log entries: {}; ranges at the end: {}",
            format_optional(self.switches),
            format_optional(self.config_log_entries),
            if protocols.is_empty() { "unknown".into() } else { protocols.join(", ") },
        )
    }
}

fn write_row(formatter: &mut Formatter<'_>, label: &str, latency: &ReadWrite) -> fmt::Result {
    let mut row = format!("  {:LABEL_WIDTH$}", label.escape_debug().to_string());
    for Latency { count, failed, p50_ms, p99_ms, p999_ms, worst_second_p99_ms, .. } in
        [latency.write, latency.read]
    {
        let (count_text, failed_text) = (format_count(count), format_count(failed));
        let columns = format!(
            " {count_text:>11} {failed_text:>7} {p50_ms:>7.1} {p99_ms:>7.1} {p999_ms:>7.1} {worst_second_p99_ms:>7.1}"
        );
        row += &if count > 0 { columns } else { " ".repeat(columns.len()) };
    }
    write!(formatter, "\n{}", row.trim_end())
}
