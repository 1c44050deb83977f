//! Runs the rotations of `docs/operate/security.md` as they are written, and reloads bad certificates.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use epochkv_client::{ClientOptions, NodeClient, TlsOptions};
use epochkv_local_cluster::{ClusterOptions, LocalCluster};
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use super::*;

const MANUAL: &str = include_str!("../../../../docs/operate/security.md");

/// A TLS cluster, with separate copies of the credentials for the operator, the nodes and the clients.
struct Deployment {
    cluster: LocalCluster,
    directory: tempfile::TempDir,
}

impl Deployment {
    async fn start(node_count: u32) -> Self {
        let options = ClusterOptions { has_tls: true, ..common::create_options(node_count) };
        let cluster = common::start_cluster_with(options).await;
        let deployment = Self { cluster, directory: tempfile::tempdir().unwrap() };
        for name in ["credentials", "clients"] {
            copy_files(&deployment.get_node_directory(), &deployment.get_path(name));
        }
        deployment
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn get_node_directory(&self) -> PathBuf {
        self.cluster.get_layout().get_credentials_directory()
    }

    /// Sends SIGHUP to every node, and waits until each has handled it.
    async fn reload_nodes(&self) {
        for node in self.cluster.load_cluster_file().unwrap().nodes {
            let count_reloads = || read_log(&self.cluster, node.id.0).matches(" tokens").count();
            let previous_count = count_reloads();
            kill_process(Pid::from_raw(node.pid.unwrap() as i32).unwrap(), Signal::HUP).unwrap();
            common::wait_until("the node reloads", async || count_reloads() > previous_count).await;
        }
    }

    /// Returns whether each node accepts a new connection with the credentials in the directory `name`.
    async fn list_acceptances(&self, name: &str) -> Vec<bool> {
        let token = fs::read_to_string(self.get_path(name).join("write.token")).unwrap();
        let tls = TlsOptions { ca_file: self.get_path(name).join("ca.pem"), server_name: None };
        let options = ClientOptions {
            tls: Some(tls),
            token: Some(token.trim().into()),
            ..self.cluster.get_client_options(None).unwrap()
        };
        let mut acceptances = Vec::new();
        for address in &options.endpoints {
            let node = NodeClient::new(address, options.clone()).unwrap();
            acceptances.push(node.get_status().await.is_ok());
        }
        acceptances
    }

    /// Runs the steps under `heading`, and checks after each that the clients reach every node.
    async fn run_procedure(&self, heading: &str) {
        let section = MANUAL.split_once(&format!("### {heading}\n")).unwrap().1;
        let steps = section.split_once("```sh\n").unwrap().1.split_once("```").unwrap().0;
        for step in steps.lines() {
            let copy_step_files = |target: &Path| {
                let names = step.split('`').skip(1).step_by(2);
                for name in names.map(|name| name.replace("HOST", "node")) {
                    fs::copy(self.get_path("credentials").join(&name), target.join(name)).unwrap();
                }
            };
            if step.starts_with("# On every node: ") {
                copy_step_files(&self.get_node_directory());
                self.reload_nodes().await;
            } else if step.starts_with("# On every client: ") {
                copy_step_files(&self.get_path("clients"));
            } else {
                let mut command = common::create_command();
                command.args(step.strip_prefix("epochkv ").unwrap().split(' '));
                let output = command.current_dir(&self.directory).output().unwrap();
                assert!(output.status.success(), "{step}: {output:?}");
            }
            assert!(!self.list_acceptances("clients").await.contains(&false), "after {step}");
        }
        assert!(!read_log(&self.cluster, 1).contains("keeping the previous"));
    }

    fn read_metrics(&self, token: &str) -> String {
        self.read_page("/metrics", token)
    }

    fn read_page(&self, path: &str, token: &str) -> String {
        let address = &self.cluster.load_cluster_file().unwrap().nodes[0].http;
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(self.get_path("clients/ca.pem")).unwrap()).unwrap();
        // rustls deprecates the ring provider only because it has no post-quantum key exchange.
        #[allow(deprecated)]
        let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        let session =
            ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap()).unwrap();
        let mut stream = StreamOwned::new(session, std::net::TcpStream::connect(address).unwrap());
        write!(stream, "GET {path} HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    }
}

fn copy_files(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

#[tokio::test]
async fn documented_rotations_serve_throughout_and_revoke_the_old_credentials() {
    let deployment = Deployment::start(3).await;
    for (heading, is_revoking) in
        [("A token", true), ("The certificates", false), ("The authority", true)]
    {
        copy_files(&deployment.get_path("clients"), &deployment.get_path("old"));
        let read_certificate =
            || fs::read(deployment.get_node_directory().join("node.pem")).unwrap();
        let old_certificate = read_certificate();
        deployment.run_procedure(heading).await;
        assert_eq!(deployment.list_acceptances("old").await, [!is_revoking; 3], "{heading}");
        assert_eq!(read_certificate() == old_certificate, heading == "A token");
        let old_token = fs::read_to_string(deployment.get_path("old/write.token")).unwrap();
        let is_old_token_stored = fs::read_dir(deployment.get_path("credentials"))
            .unwrap()
            .any(|entry| fs::read_to_string(entry.unwrap().path()).unwrap().contains(&old_token));
        assert_eq!(is_old_token_stored, heading != "A token");
    }
    inject_fault(&deployment.cluster, "kill 3");
    inject_fault(&deployment.cluster, "start 3");
    common::wait_until_ready(&deployment.cluster).await;
}

#[tokio::test]
async fn renewal_by_name_keeps_the_other_names() {
    let deployment = Deployment::start(1).await;
    let mut command = common::create_command();
    command.args(["certs", "node", "--output-dir"]).arg(deployment.get_node_directory());
    assert!(command.output().unwrap().status.success());
    deployment.reload_nodes().await;
    assert_eq!(deployment.list_acceptances("clients").await, [true]);
}

#[tokio::test]
async fn bad_certificate_is_refused_and_counted() {
    let deployment = Deployment::start(1).await;
    let directory = deployment.get_node_directory();
    let (now, day) = (SystemTime::now(), Duration::from_secs(86_400));
    let authority_key = fs::read_to_string(directory.join("ca-key.pem")).unwrap();
    let other_key = KeyPair::generate().unwrap().serialize_pem();
    let cases = [
        (now - 2 * day, now - day, &authority_key, None, "the certificate expired on"),
        (now + day, now + 2 * day, &authority_key, None, "the certificate is not valid before"),
        (now - day, now + day, &other_key, None, "no authority in tls.ca_file has signed"),
        (now - day, now + day, &authority_key, Some(ExtendedKeyUsagePurpose::ServerAuth), "usage"),
    ];
    for (not_before, not_after, signing_key, usage, expected) in cases {
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, "epochkv certificate authority");
        let issuer = Issuer::new(authority, KeyPair::from_pem(signing_key).unwrap());
        let mut params =
            CertificateParams::new(["node.epochkv", "127.0.0.1"].map(String::from)).unwrap();
        (params.not_before, params.not_after) = (not_before.into(), not_after.into());
        params.extended_key_usages.extend(usage);
        let key = KeyPair::generate().unwrap();
        fs::write(directory.join("node.pem"), params.signed_by(&key, &issuer).unwrap().pem())
            .unwrap();
        fs::write(directory.join("node-key.pem"), key.serialize_pem()).unwrap();
        deployment.reload_nodes().await;
        let log = read_log(&deployment.cluster, 1);
        assert!(log.contains(expected) && !log.contains("reloaded the certificates"), "{log}");
        assert_eq!(deployment.list_acceptances("clients").await, [true]);
        let mut command = common::create_command();
        command.args(["node", "--check", "--config"]);
        check_failure(
            command.arg(deployment.cluster.get_layout().get_config_path(NodeId(1))),
            2,
            expected,
        );
    }

    deployment.read_metrics("wrong-0123456789abcdef");
    let metrics =
        deployment.read_metrics(fs::read_to_string(directory.join("read.token")).unwrap().trim());
    let get_value = |series: &str| -> f64 {
        let value =
            metrics.lines().find_map(|line| line.strip_prefix(&format!("epochkv_{series} ")));
        value.unwrap_or_else(|| panic!("no {series} in {metrics}")).parse().unwrap()
    };
    assert_eq!(get_value("credential_reload_failures_total"), 4.0);
    assert_eq!(get_value("credential_last_reload_failed"), 1.0);
    assert_eq!(get_value("authentication_failures_total{reason=\"invalid-token\"}"), 1.0);
    let now_s = now.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs_f64();
    for (name, expected_days) in [("node", 825.0), ("authority", 3_650.0)] {
        let expiry_s =
            get_value(&format!("certificate_expiry_timestamp_seconds{{certificate=\"{name}\"}}"));
        assert_eq!(((expiry_s - now_s) / day.as_secs_f64()).round(), expected_days);
    }
}

#[tokio::test]
async fn dashboard_reaches_its_peers_after_a_rotation_of_the_authority() {
    let deployment = Deployment::start(3).await;
    let token = fs::read_to_string(deployment.get_path("clients/read.token")).unwrap();
    let read_view = || deployment.read_page("/api/cluster", token.trim());
    assert!(read_view().contains(" 200 "));
    deployment.run_procedure("The authority").await;
    inject_fault(&deployment.cluster, "kill 3");
    let has_node_down = async || read_view().contains("node-down");
    common::wait_until("the dashboard shows the killed node", has_node_down).await;
    inject_fault(&deployment.cluster, "start 3");
    common::wait_until("the dashboard reaches it again", async || !has_node_down().await).await;
}

#[tokio::test]
async fn node_that_refuses_the_token_of_a_viewer_is_not_shown_as_down() {
    let deployment = Deployment::start(3).await;
    let (token, path) =
        ("0123456789abcdef-only-on-node-1", deployment.get_node_directory().join("tokens"));
    writeln!(fs::OpenOptions::new().append(true).open(path).unwrap(), "read {token}").unwrap();
    let pid = deployment.cluster.load_cluster_file().unwrap().nodes[0].pid.unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
    let read_view = || deployment.read_page("/api/cluster", token);
    common::wait_until("node 1 accepts the token", async || read_view().contains(" 200 ")).await;
    let view = read_view();
    assert!(view.contains("refuses this token") && !view.contains("node-down"), "{view}");
}
