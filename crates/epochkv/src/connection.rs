//! The options that every client command shares.

use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs, io};

use anyhow::Result;
use clap::parser::ValueSource;
use epochkv_client::{
    AdminClient, Client, ClientOptions, ClusterFile, Error, Refusal, RefusalReason, TlsOptions,
    Token, parse_endpoint,
};
use tokio::net::TcpStream;

use crate::exit_status::ExitStatus;

/// The time between two checks whether any endpoint listens. A node that is restarting gets this long.
const LISTENER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Which cluster to use, and how to print its answers.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Client options")]
pub struct ConnectionOptions {
    /// The cluster.json to read the nodes from [default: ./.epochkv/cluster.json]
    #[arg(long, global = true, env = "EPOCHKV_CLUSTER", value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// The gRPC addresses of some nodes, separated by commas; overrides --cluster, unless it comes from the variable and
    /// --cluster from the command line
    #[arg(long, global = true, env = "EPOCHKV_ENDPOINTS", value_delimiter = ',')]
    #[arg(value_name = "HOST:PORT", value_parser = |text: &str| parse_endpoint(text.trim()))]
    pub endpoints: Vec<String>,
    /// Use only the nodes of this cluster [default: that of a majority of the endpoints]
    #[arg(long, global = true, env = "EPOCHKV_CLUSTER_ID", value_name = "ID")]
    pub cluster_id: Option<u64>,
    /// Send requests to this region's nodes; `cluster` and `fault` do not check the name [default: that of the first endpoint]
    #[arg(long, global = true, env = "EPOCHKV_REGION", value_name = "NAME")]
    pub region: Option<String>,
    /// Connect with TLS, and trust the certificate authority in this PEM file
    #[arg(long, global = true, env = "EPOCHKV_CA_FILE", value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
    /// Authenticate with the token in this file [default: the value of EPOCHKV_TOKEN]
    #[arg(long, global = true, env = "EPOCHKV_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// Stop retrying a request after this time
    #[arg(long, global = true, default_value = "10s", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    pub timeout: Duration,
    /// Print JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl ConnectionOptions {
    /// Ignores `EPOCHKV_ENDPOINTS` if the command line has `--cluster`.
    pub fn prefer_explicit_cluster(&mut self, matches: &clap::ArgMatches) {
        if matches.value_source("cluster") == Some(ValueSource::CommandLine)
            && matches.value_source("endpoints") == Some(ValueSource::EnvVariable)
        {
            self.endpoints.clear();
        }
    }

    /// Returns the options, quoted for a shell and each after a space, with which a printed command reaches the same cluster.
    pub fn format_arguments(&self) -> String {
        let format_path = |path: &Option<PathBuf>| Some(path.as_ref()?.display().to_string());
        let endpoints = (!self.endpoints.is_empty()).then(|| self.endpoints.join(","));
        let options = [
            ("cluster", format_path(&self.cluster).filter(|_| endpoints.is_none())),
            ("endpoints", endpoints),
            ("cluster-id", self.cluster_id.map(|id| id.to_string())),
            ("ca-file", format_path(&self.ca_file)),
            ("token-file", format_path(&self.token_file)),
        ];
        let format_option = |(name, value): (&str, Option<String>)| {
            Some(format!(
                " --{name} {}",
                shlex::try_quote(&value?).expect("an argument has no NUL")
            ))
        };
        options.into_iter().filter_map(format_option).collect()
    }

    /// Returns the location of the local cluster's `cluster.json`.
    pub fn get_cluster_path(&self) -> PathBuf {
        self.cluster.clone().unwrap_or_else(ClusterFile::get_default_path)
    }

    /// Reads the local cluster's `cluster.json`.
    pub fn load_cluster_file(&self) -> Result<ClusterFile> {
        let path = self.get_cluster_path();
        ClusterFile::load(&path).map_err(|error| {
            let is_default_absent =
                self.cluster.is_none() && error.kind() == io::ErrorKind::NotFound;
            ExitStatus::Usage.into_error(if is_default_absent {
                format!(
                    "{} does not exist: run `epochkv dev` in this directory, or pass --cluster or \
                     --endpoints",
                    path.display()
                )
            } else {
                error.to_string()
            })
        })
    }

    /// Returns the endpoints and credentials.
    pub fn get_client_options(&self) -> Result<ClientOptions> {
        // The credentials that a `cluster.json` names are only for its own nodes.
        let (endpoints, cluster_id, ca_file, token_file) = if self.endpoints.is_empty() {
            let file = self.load_cluster_file()?;
            (
                file.list_endpoints(self.region.as_deref()),
                file.cluster_id,
                file.ca_file,
                file.token_file,
            )
        } else {
            (self.endpoints.clone(), None, None, None)
        };
        let ca_file = self.ca_file.clone().or(ca_file);
        Ok(ClientOptions {
            cluster_id: self.cluster_id.or(cluster_id),
            region: self.region.clone(),
            tls: ca_file.map(|ca_file| TlsOptions { ca_file, server_name: None }),
            token: self.read_token(token_file)?,
            timeout: self.timeout,
            ..ClientOptions::new(endpoints)
        })
    }

    /// Connects a data client.
    pub async fn connect_client(&self) -> Result<Client> {
        let options = self.get_client_options()?;
        let endpoints = options.endpoints.clone();
        tokio::select! {
            client = Client::connect(options) => client.map_err(convert_option_error),
            refusal = detect_missing_listeners(&endpoints) => Err(Error::from(refusal).into()),
        }
    }

    /// Creates an admin client, and checks `--region` against the node list.
    pub async fn connect_admin(&self) -> Result<AdminClient> {
        let admin = self.create_admin()?;
        check_region(&admin, self.region.as_deref()).await?;
        Ok(admin)
    }

    /// Creates an admin client, which connects on first use.
    pub fn create_admin(&self) -> Result<AdminClient> {
        AdminClient::new(self.get_client_options()?).map_err(convert_option_error)
    }

    /// The token is never an argument, because the process list would show it.
    fn read_token(&self, default_file: Option<PathBuf>) -> Result<Option<Token>> {
        let variable = env::var("EPOCHKV_TOKEN").ok().filter(|token| !token.is_empty());
        let default_file = default_file.filter(|_| variable.is_none());
        let text = match self.token_file.as_ref().or(default_file.as_ref()) {
            None => variable,
            Some(path) => Some(fs::read_to_string(path).map_err(|error| {
                // The option's value may be a token in place of a path.
                let message = match self.token_file {
                    Some(_) => format!("cannot read the file that --token-file names: {error}"),
                    None => format!("cannot read the token file {}: {error}", path.display()),
                };
                ExitStatus::Usage.into_error(message)
            })?),
        };
        Ok(text.map(|text| text.trim().into()))
    }
}

/// Reports a `region` without a node as a usage error.
pub async fn check_region(admin: &AdminClient, region: Option<&str>) -> Result<()> {
    let Some(region) = region else { return Ok(()) };
    admin.check_region(region).await.map_err(convert_option_error)
}

/// Returns once every endpoint refuses TCP connections.
async fn detect_missing_listeners(endpoints: &[String]) -> Refusal {
    'checks: loop {
        tokio::time::sleep(LISTENER_CHECK_INTERVAL).await;
        for endpoint in endpoints {
            let outcome = TcpStream::connect(endpoint).await;
            if !outcome.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused) {
                continue 'checks;
            }
        }
        let message = format!("cannot connect to {}: no node is listening", endpoints.join(", "));
        return Refusal::new(RefusalReason::Unavailable, message);
    }
}

/// Reports an invalid client option, such as an unknown region, as a usage error.
fn convert_option_error(error: Error) -> anyhow::Error {
    match error {
        Error::Refused(refusal) if refusal.reason == RefusalReason::Invalid => {
            ExitStatus::Usage.into_error(refusal)
        }
        error => error.into(),
    }
}
