//! Presents the health of a survey's ranges, and the cluster's problems.

use std::io;

use epochkv_api::{Health, NodeId, Problem};
use epochkv_client::{NodeReport, RangeHealth, RangeReport, Survey};
use serde_json::{Value, json};

use crate::output::{format_count, print_line};

/// The largest count of problems of one kind that the text output lists. JSON lists all.
const MAX_LISTED_COUNT: usize = 8;

/// A survey with its diagnosis.
pub struct Assessment {
    pub survey: Survey,
    /// The health of each of the survey's ranges.
    pub ranges: Vec<RangeHealth>,
    /// Worst first.
    pub problems: Vec<Problem>,
}

impl Assessment {
    /// `own_problem` is one that the survey does not show.
    pub fn new(survey: Survey, own_problem: Option<Problem>) -> Self {
        let (diagnosis, ranges) = survey.assess_ranges();
        let ids = survey.ranges.iter().map(|range| range.route.range);
        let problems = diagnosis.list_problems(ids.zip(&ranges), own_problem);
        Self { survey, ranges, problems }
    }

    pub fn get_health(&self) -> Health {
        Health::from_problems(&self.problems)
    }

    pub fn find_node(&self, id: NodeId) -> Option<&NodeReport> {
        self.survey.nodes.iter().find(|node| node.entry.info.id == id)
    }

    /// Returns whether the node `id` is ready, and no range waits for it.
    pub fn is_voting_everywhere(&self, id: NodeId) -> bool {
        self.find_node(id).is_some_and(|node| node.status.as_ref().is_ok_and(|s| s.is_ready))
            && self.ranges.iter().all(|range| !range.awaited_nodes.contains(&id))
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = (&RangeReport, &RangeHealth)> {
        self.survey.ranges.iter().zip(&self.ranges)
    }

    /// Returns what follows "the cluster is".
    pub fn describe_health(&self) -> String {
        let mut text = self.get_health().get_name().to_owned();
        let is_blocked = |route| Problem::block_writes(&self.problems, route);
        if self.survey.iter_key_routes().any(is_blocked) {
            text += ", and refuses writes";
        }
        match self.problems.iter().filter(|problem| problem.is_warning()).count() {
            0 => text,
            count => format!("{text}, with {}", format_count(count, "warning")),
        }
    }

    /// Prints the problems by kind, each kind with its advice.
    pub fn print_problems(&self) -> io::Result<()> {
        for problems in self.problems.chunk_by(|first, second| first.kind == second.kind) {
            let kind = problems[0].kind;
            for problem in problems.iter().take(MAX_LISTED_COUNT) {
                print_line(format!("  {}: {}", kind.get_name(), problem.message))?;
            }
            if let count @ 1.. = problems.len().saturating_sub(MAX_LISTED_COUNT) {
                print_line(format!("  {}: and {count} more; --json lists all", kind.get_name()))?;
            }
            print_line(format!("    {}", kind.get_advice()))?;
        }
        Ok(())
    }
}

pub fn convert_range((range, health): (&RangeReport, &RangeHealth)) -> Value {
    json!({
        "range_id": range.route.range,
        "health": health.health,
        "members": range.route.nodes,
        "voters": range.list_voters(),
        "awaited_nodes": health.awaited_nodes,
    })
}
