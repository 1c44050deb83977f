//! Regions and the round-trip times between them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};

const DELMORA: &str = include_str!("../../../topologies/delmora.toml");

const MAX_RTT_MS: f64 = 60_000.0;

/// Regions and the round-trip times between them. The one-way delay is half the round trip.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    regions: Vec<String>,
    #[serde(default)]
    intra_region_rtt_ms: f64,
    /// Each pair of regions appears in one of its two orders.
    #[serde(default)]
    rtt_ms: BTreeMap<String, BTreeMap<String, f64>>,
}

impl Topology {
    /// Returns the five regions of `topologies/delmora.toml`.
    pub fn create_delmora() -> Self {
        Self::parse(DELMORA).expect("the embedded topology is valid")
    }

    /// Returns the same five regions without any delay.
    pub fn create_without_delay() -> Self {
        Self::create_delmora().scale_delays(0.0)
    }

    /// Returns the topology with every round-trip time multiplied by `factor`.
    pub fn scale_delays(mut self, factor: f64) -> Self {
        self.intra_region_rtt_ms *= factor;
        self.rtt_ms.values_mut().flat_map(BTreeMap::values_mut).for_each(|rtt| *rtt *= factor);
        self
    }

    /// Returns the topology that `name` selects: `delmora`, `none` or the path of a TOML file.
    pub fn load(name: &str) -> Result<Self> {
        match name {
            "delmora" => Ok(Self::create_delmora()),
            "none" => Ok(Self::create_without_delay()),
            _ => Self::parse(&fs_err::read_to_string(name)?),
        }
    }

    /// Parses and checks a topology in TOML.
    pub fn parse(text: &str) -> Result<Self> {
        let topology: Self =
            toml::from_str(text).map_err(|error| Error::Invalid(error.to_string()))?;
        if topology.regions.is_empty() {
            return Err(Error::Invalid("regions is empty".to_owned()));
        }
        check_rtt("intra_region_rtt_ms", topology.intra_region_rtt_ms)?;
        for (first, row) in &topology.rtt_ms {
            for (second, &rtt_ms) in row {
                topology.check_link(first, second, rtt_ms)?;
                if topology.get_rtt_ms(second, first) != Some(rtt_ms) {
                    let reason =
                        format!("rtt_ms.{first}.{second} and rtt_ms.{second}.{first} differ");
                    return Err(Error::Invalid(reason));
                }
            }
        }
        for (index, first) in topology.regions.iter().enumerate() {
            for second in &topology.regions[index + 1..] {
                if first == second {
                    return Err(Error::Invalid(format!("regions has {first:?} twice")));
                } else if topology.get_rtt_ms(first, second).is_none() {
                    return Err(Error::Invalid(format!("rtt_ms.{first}.{second} is missing")));
                }
            }
        }
        Ok(topology)
    }

    /// Returns the names of the regions.
    pub fn get_regions(&self) -> &[String] {
        &self.regions
    }

    /// Returns the round-trip time between two regions, or inside one. `None` for an unknown region.
    pub fn get_rtt_ms(&self, first: &str, second: &str) -> Option<f64> {
        let find = |from: &str, to: &str| self.rtt_ms.get(from)?.get(to).copied();
        let is_one_region = first == second && self.has_region(first);
        let default = is_one_region.then_some(self.intra_region_rtt_ms);
        find(first, second).or_else(|| find(second, first)).or(default)
    }

    /// Sets the round-trip time between two regions, or inside one.
    pub fn set_rtt_ms(&mut self, first: &str, second: &str, rtt_ms: f64) -> Result<()> {
        self.check_link(first, second, rtt_ms)?;
        if let Some(row) = self.rtt_ms.get_mut(second) {
            row.remove(first);
        }
        self.rtt_ms.entry(first.to_owned()).or_default().insert(second.to_owned(), rtt_ms);
        Ok(())
    }

    /// Returns the one-way delay from each region to `receiver`.
    pub(crate) fn get_delays_us(&self, receiver: &str) -> BTreeMap<String, u64> {
        let get_delay_us = |sender: &String| {
            Some((sender.clone(), (self.get_rtt_ms(sender, receiver)? * 500.0).round() as u64))
        };
        self.regions.iter().filter_map(get_delay_us).collect()
    }

    fn has_region(&self, name: &str) -> bool {
        self.regions.iter().any(|region| region == name)
    }

    pub(crate) fn check_regions(&self, names: [&str; 2]) -> Result<()> {
        if let Some(unknown) = names.into_iter().find(|name| !self.has_region(name)) {
            let regions = self.regions.join(", ");
            return Err(Error::Invalid(format!("region {unknown:?} is not one of {regions}")));
        }
        Ok(())
    }

    fn check_link(&self, first: &str, second: &str, rtt_ms: f64) -> Result<()> {
        self.check_regions([first, second])?;
        check_rtt(&format!("rtt_ms.{first}.{second}"), rtt_ms)
    }
}

fn check_rtt(field: &str, rtt_ms: f64) -> Result<()> {
    if (0.0..=MAX_RTT_MS).contains(&rtt_ms) {
        return Ok(());
    }
    Err(Error::Invalid(format!("{field} {rtt_ms} must be from 0 to {MAX_RTT_MS}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_half_of_the_round_trip_in_both_directions() {
        let mut topology = Topology::create_delmora();
        assert_eq!(topology.get_delays_us("sydney")["virginia"], 99_000);
        assert_eq!(topology.get_delays_us("virginia")["sydney"], 99_000);
        assert_eq!(topology.get_delays_us("sydney")["sydney"], 250);
        topology.set_rtt_ms("sydney", "virginia", 10.0).unwrap();
        assert_eq!(topology.get_delays_us("sydney")["virginia"], 5_000);
        assert_eq!(topology.get_delays_us("virginia")["sydney"], 5_000);
    }

    #[test]
    fn errors_name_the_field() {
        for (text, expected) in [
            ("regions = []", "regions is empty"),
            ("regions = ['a', 'a']", "twice"),
            ("regions = ['a', 'b']", "rtt_ms.a.b is missing"),
            ("regions = ['a', 'b']\nrtt_ms.a.c = 1", "region \"c\""),
            ("regions = ['a', 'b']\nrtt_ms.a.b = -1", "rtt_ms.a.b -1"),
            ("regions = ['a', 'b']\nrtt_ms.a.b = 1\nrtt_ms.b.a = 2", "differ"),
        ] {
            let error = Topology::parse(text).unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
