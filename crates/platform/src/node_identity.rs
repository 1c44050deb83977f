//! The fields of a configuration that differ between nodes, so that all nodes can share one file.

use std::net::Ipv6Addr;

use toml::{Table, Value};

use crate::config::{ConfigError, ListenAddresses};

/// Fields from the command line or the environment. The file must omit each one, or agree with it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeIdentity {
    /// `id`.
    pub id: Option<u32>,
    /// `region`.
    pub region: Option<String>,
    /// `host`.
    pub host: Option<String>,
    /// The name or IP address in `advertise.grpc` and `advertise.peer`, whose ports are the listeners'.
    pub address: Option<String>,
}

impl NodeIdentity {
    /// Returns the TOML `text` with these fields.
    pub(crate) fn add_fields(&self, text: String) -> Result<String, ConfigError> {
        // The line numbers of later errors are then the file's.
        if *self == Self::default() {
            return Ok(text);
        }
        let mut table: Table = crate::config::parse_toml(&text)?;
        let advertise = self.find_advertised_addresses(&table)?;
        let fields = [
            ("id", self.id.map(Value::from)),
            ("region", self.region.clone().map(Value::from)),
            ("host", self.host.clone().map(Value::from)),
            ("advertise", advertise.map(Value::from)),
        ];
        for (field, value) in fields {
            let Some(value) = value else { continue };
            let stored = table.entry(field).or_insert_with(|| value.clone());
            if *stored != value {
                let reason =
                    format!("the file has {stored}, and an option or variable has {value}");
                return Err(ConfigError::Invalid { field, reason });
            }
        }
        Ok(table.to_string())
    }

    fn find_advertised_addresses(&self, table: &Table) -> Result<Option<Table>, ConfigError> {
        let Some(address) = &self.address else { return Ok(None) };
        let name = match address.parse::<Ipv6Addr>() {
            Ok(address) => format!("[{address}]"),
            Err(_) if address.is_empty() || address.contains(':') => {
                let reason = format!("{address:?} is not a name or an IP address without a port");
                return Err(ConfigError::Invalid { field: "--address", reason });
            }
            Err(_) => address.clone(),
        };
        let listen = table.get("listen").cloned().unwrap_or_else(|| Table::new().into());
        let listen: ListenAddresses = listen.try_into().map_err(|error: toml::de::Error| {
            ConfigError::Invalid { field: "listen", reason: error.to_string() }
        })?;
        let entries = [("grpc", listen.grpc), ("peer", listen.peer)]
            .map(|(field, listener)| (field.into(), format!("{name}:{}", listener.port()).into()));
        Ok(Some(entries.into_iter().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::ServerConfig;

    const SHARED: &str =
        "cluster_name = 'test'\ndata_directory = 'data'\n[listen]\npeer = '0.0.0.0:9003'";

    fn parse_with_address(address: &str, text: &str) -> Result<ServerConfig, ConfigError> {
        let identity = NodeIdentity {
            id: Some(7),
            region: Some("sydney".into()),
            host: None,
            address: Some(address.into()),
        };
        ServerConfig::parse(&identity.add_fields(text.into())?)
    }

    #[test]
    fn identity_completes_a_shared_file() {
        for (address, name) in [("kv7.test", "kv7.test"), ("fd00::7", "[fd00::7]")] {
            let config = parse_with_address(address, SHARED).unwrap();
            assert_eq!((config.id.0, &config.region[..]), (7, "sydney"));
            assert_eq!(config.advertise.grpc, Some(format!("{name}:7000")));
            assert_eq!(config.advertise.peer, Some(format!("{name}:9003")));
        }
    }

    #[test]
    fn contradiction_and_port_are_refused() {
        let error = parse_with_address("kv7.test", &format!("id = 1\n{SHARED}")).unwrap_err();
        assert!(error.to_string().contains("the file has 1, and an option or variable has 7"));
        let error = parse_with_address("kv7.test:7000", SHARED).unwrap_err();
        assert!(error.to_string().contains("without a port"), "{error}");
    }
}
