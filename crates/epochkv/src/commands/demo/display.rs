//! The demo's output. It only appends lines, so it reads the same in a terminal and in a log.

use std::collections::{BTreeMap, VecDeque};
use std::io::{Result, Stdout, Write};
use std::time::{Duration, Instant};

use console::{Style, style};
use epochkv_bench::{Progress, ReadWrite, Report, SecondProgress, Stage, Workload, format_count};
use epochkv_local_cluster::Topology;

const COLUMN_WIDTH: usize = 11;
const LABEL_WIDTH: usize = 9;
/// One in this many seconds gets a row, and so does each second in which the protocols changed.
const ROW_INTERVAL_S: usize = 2;
/// A row is printed a second after its requests, so it shows the protocols from about that long ago.
const PROTOCOL_DELAY: Duration = Duration::from_millis(800);
/// The title and the explanation of each phase of the demo workload.
const PHASE_HEADINGS: [(&str, &str); 3] = [
    (
        "Night",
        "95% of the traffic comes from Singapore. With reads=lease, a leader there is fastest.",
    ),
    ("Day", "All regions write, so no leader is fastest."),
    (
        "Ship opening",
        "All regions book up to 3 of the same 20 legs, atomically and in one round trip.",
    ),
];

/// The state of the output.
pub struct Display {
    output: Stdout,
    topology: Topology,
    key_count: u64,
    /// The samples that are not yet [`PROTOCOL_DELAY`] old.
    recent_protocols: VecDeque<(Instant, BTreeMap<String, u64>)>,
    protocols: BTreeMap<String, u64>,
    printed_protocols: BTreeMap<String, u64>,
}

impl Display {
    pub fn new(output: Stdout, workload: &Workload, topology: Topology) -> Self {
        let (recent_protocols, protocols, printed_protocols) = Default::default();
        Self {
            output,
            topology,
            key_count: workload.get_key_count(),
            recent_protocols,
            protocols,
            printed_protocols,
        }
    }

    pub fn add_protocol_sample(&mut self, protocols: BTreeMap<String, u64>) {
        self.recent_protocols.push_back((Instant::now(), protocols));
        while let Some((_, protocols)) =
            self.recent_protocols.pop_front_if(|sample| sample.0.elapsed() >= PROTOCOL_DELAY)
        {
            self.protocols = protocols;
        }
    }

    pub fn print_introduction(&mut self, node_count: u32) -> Result<()> {
        writeln!(
            self.output,
            "{}: booking cargo space from five regions\n",
            style("epochkv demo").bold()
        )?;
        writeln!(
            self.output,
            "Each range of keys picks its own consensus protocol, and switches while it serves."
        )?;
        writeln!(
            self.output,
            "The nodes are real processes with real disks, and delays measured between AWS regions.\n"
        )?;
        self.print_step(&format!("Starting {node_count} nodes, one per region"))
    }

    pub fn print_progress(&mut self, progress: &Progress) -> Result<()> {
        match progress {
            Progress::Started(Stage::Running) | Progress::Advanced { .. } => Ok(()),
            Progress::Started(Stage::Loading) => {
                self.print_step(&format!("Loading {} keys", format_count(self.key_count)))
            }
            Progress::Started(stage) => {
                if *stage == Stage::Reading {
                    writeln!(self.output)?;
                }
                self.print_step(&stage.to_string())
            }
            Progress::Second(progress) => self.print_second(progress),
        }
    }

    fn print_step(&mut self, text: &str) -> Result<()> {
        writeln!(self.output, "{} {text}", style("›").cyan())
    }

    fn print_second(&mut self, progress: &SecondProgress) -> Result<()> {
        if progress.second == 0 {
            let (title, explanation) = PHASE_HEADINGS[progress.phase_index];
            writeln!(self.output, "\n{} {explanation}", style(format!("{title}.")).bold())?;
            writeln!(
                self.output,
                "{}",
                style("Median write/read latency in ms, and each range's protocol:").dim()
            )?;
            self.print_header("  ranges")?;
        }
        if !progress.second.is_multiple_of(ROW_INTERVAL_S)
            && self.protocols == self.printed_protocols
        {
            return Ok(());
        }
        self.printed_protocols.clone_from(&self.protocols);
        let cells = self.format_cells(|region| {
            let latency =
                progress.regions.iter().find(|entry| entry.0 == region).map(|entry| entry.1);
            format_medians(&latency.unwrap_or_default())
        });
        let label = style(format!("{} s", progress.second)).dim();
        writeln!(self.output, "{label:>LABEL_WIDTH$}{cells}  {}", format_protocols(&self.protocols))
    }

    fn print_header(&mut self, suffix: &str) -> Result<()> {
        let header = format!("{:LABEL_WIDTH$}{}{suffix}", "", self.format_cells(str::to_owned));
        writeln!(self.output, "{}", style(header).bold())
    }

    fn format_cells(&self, format_cell: impl Fn(&str) -> String) -> String {
        self.topology
            .get_regions()
            .iter()
            .map(|region| format!("{:>COLUMN_WIDTH$}", format_cell(region)))
            .collect()
    }

    pub fn print_summary(&mut self, report: &Report) -> Result<()> {
        writeln!(
            self.output,
            "\n{} Median write/read latency in ms, switches included:",
            style("Summary.").bold()
        )?;
        self.print_header("")?;
        for phase in &report.phases {
            let cells = self.format_cells(|region| {
                format_medians(&phase.regions.get(region).copied().unwrap_or_default())
            });
            writeln!(self.output, "{:>LABEL_WIDTH$}{cells}", phase.name)?;
        }
        let cells = self.format_cells(|region| format!("{:.0}", self.get_majority_rtt_ms(region)));
        let floor = format!("{:>LABEL_WIDTH$}{cells}  one round trip to a majority", "floor");
        writeln!(self.output, "{}\n", style(floor).dim())?;

        let request_count = report.phases.iter().map(|phase| phase.latency.get_count()).sum();
        let switch_count: u64 = report.phases.iter().filter_map(|phase| phase.switches).sum();
        let (requests, failures) =
            (format_count(request_count), format_count(report.get_failed_count()));
        writeln!(
            self.output,
            "{requests} requests, {failures} failed, {switch_count} switches under load."
        )?;
        let verdict = if report.is_ok() {
            style("✓ Check passed").green()
        } else {
            style("✗ Check FAILED").red()
        };
        writeln!(self.output, "{}: {}.", verdict.bold(), report.check_details.join("; "))?;
        writeln!(
            self.output,
            "\nNext: {} starts a cluster that stays up.",
            style("epochkv dev").cyan()
        )
    }

    fn get_majority_rtt_ms(&self, region: &str) -> f64 {
        let regions = self.topology.get_regions();
        let mut rtts_ms: Vec<_> =
            regions.iter().filter_map(|peer| self.topology.get_rtt_ms(region, peer)).collect();
        rtts_ms.sort_by(f64::total_cmp);
        rtts_ms[rtts_ms.len() / 2]
    }
}

fn format_medians(latency: &ReadWrite) -> String {
    let [write, read] = [latency.write, latency.read].map(|latency| {
        if latency.count == 0 { "-".into() } else { format!("{:.0}", latency.p50_ms) }
    });
    format!("{write}/{read:<3}")
}

/// Returns a colored square for each range, and the name of each protocol.
fn format_protocols(protocols: &BTreeMap<String, u64>) -> String {
    let format_protocol = |(protocol, &range_count): (&String, &u64)| {
        let (color, name) = match protocol.split_once('@') {
            Some((_, region)) => (Style::new().yellow(), format!("leader in {region}")),
            None if protocol == "leaderless" => (Style::new().cyan(), protocol.clone()),
            None => (Style::new().magenta(), protocol.clone()),
        };
        color.apply_to(format!("{} {name}", "■".repeat(range_count as usize))).to_string()
    };
    protocols.iter().map(format_protocol).collect::<Vec<_>>().join("  ")
}
