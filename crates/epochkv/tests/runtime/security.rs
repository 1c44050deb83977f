//! TLS, tokens, their reload, and the rejection of other clusters.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use epochkv_client::{ClientOptions, NodeClient, RefusalReason, TlsOptions};
use epochkv_local_cluster::{ClusterOptions, PortBlock};

use super::node::create_node_command;
use super::*;

async fn get_status(options: &ClientOptions) -> Result<(), epochkv_client::Error> {
    NodeClient::new(&options.endpoints[0], options.clone())?.get_status().await.map(drop)
}

#[tokio::test]
async fn tls_cluster_serves_only_clients_with_a_token_and_logs_no_secret() {
    let overrides = vec!["log.level=debug".to_owned()];
    let options = ClusterOptions { has_tls: true, overrides, ..common::create_options(3) };
    let cluster = common::start_cluster_with(options).await;
    write_value(&cluster, "encrypted").await;
    check_value(&cluster, Some("singapore"), "encrypted").await;

    let options = cluster.get_client_options(None).unwrap();
    let error = get_status(&ClientOptions { token: None, ..options.clone() }).await.unwrap_err();
    assert_eq!(error.get_refusal_reason(), Some(RefusalReason::Unauthenticated));
    assert!(get_status(&ClientOptions { tls: None, ..options }).await.is_err());

    let file = cluster.load_cluster_file().unwrap();
    let token = fs::read_to_string(file.token_file.unwrap()).unwrap();
    for node in file.nodes {
        let command_line = fs::read_to_string(format!("/proc/{}/cmdline", node.pid.unwrap()));
        assert!(!(read_log(&cluster, node.id.0) + &command_line.unwrap()).contains(token.trim()));
    }
}

#[tokio::test]
async fn plaintext_clients_are_told_to_use_tls() {
    let options = ClusterOptions { has_tls: true, ..common::create_options(1) };
    let cluster = common::start_cluster_with(options).await;
    let file = cluster.load_cluster_file().unwrap();
    let node = &file.nodes[0];
    for line in ["put key plaintext", "range list", "cluster status", "cluster init"] {
        let mut command = common::create_command();
        command.args(line.split(' ')).args(["--endpoints", &node.grpc, "--token-file"]);
        check_failure(command.arg(file.token_file.as_ref().unwrap()), 3, "with --ca-file");
    }
    for (address, request, expected) in [
        (&node.resp, "SET key plaintext\r\n", "pass --tls --cacert FILE"),
        (&node.http, "GET /healthz HTTP/1.1\r\n\r\n", "use https://"),
    ] {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(request.as_bytes()).unwrap();
        let reply = std::io::read_to_string(socket).unwrap();
        assert!(reply.contains(expected), "{request:?}: {reply:?}");
    }
    let result = common::connect_client(&cluster, None).await.get("key").await.unwrap();
    assert_eq!(result.value, None);
}

#[tokio::test]
async fn sighup_replaces_the_certificate_and_the_tokens() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let create_credentials = |name: &str| {
        let path = directory.path().join(name);
        let mut command = common::create_command();
        let output =
            command.args(["certs", "localhost,127.0.0.1", "--output-dir"]).arg(&path).output();
        assert!(output.unwrap().status.success());
        ClientOptions {
            tls: Some(TlsOptions { ca_file: path.join("ca.pem"), server_name: None }),
            token: Some(fs::read_to_string(path.join("read.token")).unwrap().trim().into()),
            ..ClientOptions::new([format!("127.0.0.1:{}", ports.get_base_port())])
        }
    };
    let install_credentials = |name: &str| {
        for file in ["ca.pem", "localhost.pem", "localhost-key.pem", "tokens"] {
            fs::copy(directory.path().join(name).join(file), directory.path().join(file)).unwrap();
        }
    };
    let (old_options, new_options) = (create_credentials("old"), create_credentials("new"));
    install_credentials("old");
    let lines = "token_file = 'tokens'\n\
        tls = { ca_file = 'ca.pem', certificate_file = 'localhost.pem', key_file = 'localhost-key.pem' }";
    let log_path = directory.path().join("node.log");
    let mut command = create_node_command(directory.path(), ports.get_base_port(), lines);
    let node = Process::spawn(command.stderr(fs::File::create(&log_path).unwrap()));
    common::wait_until("the node answers", async || get_status(&old_options).await.is_ok()).await;
    assert!(get_status(&new_options).await.is_err());

    fs::write(directory.path().join("localhost-key.pem"), "damaged").unwrap();
    kill_process(Pid::from_child(&node.0), Signal::HUP).unwrap();
    let has_logged = async || fs::read_to_string(&log_path).unwrap().contains("tls.key_file");
    common::wait_until("the node reports the damaged key", has_logged).await;
    get_status(&old_options).await.unwrap();

    install_credentials("new");
    kill_process(Pid::from_child(&node.0), Signal::HUP).unwrap();
    common::wait_until("the node reloads", async || get_status(&new_options).await.is_ok()).await;
    let error = get_status(&ClientOptions { token: old_options.token, ..new_options }).await;
    assert_eq!(error.unwrap_err().get_refusal_reason(), Some(RefusalReason::Unauthenticated));
}

#[tokio::test]
async fn node_with_another_cluster_name_is_rejected() {
    let cluster = common::start_cluster(3).await;
    inject_fault(&cluster, "kill 3");
    let path = cluster.get_layout().get_config_path(NodeId(3));
    let config = fs::read_to_string(&path).unwrap();
    fs::write(&path, config.replace("cluster_name = \"", "cluster_name = \"other-")).unwrap();
    let mut command = common::create_command();
    let _node = Process::spawn(command.args(["node", "--config"]).arg(path).stderr(Stdio::null()));

    let has_logged = async || read_log(&cluster, 1).contains("of node 3 differs from cluster_name");
    common::wait_until("node 1 rejects node 3", has_logged).await;
    let admin = cluster.create_admin_client().unwrap();
    let peers = admin.get_endpoints()[2].get_status().await.unwrap().peers;
    assert!(peers.iter().all(|peer| peer.round_trip_us == 0), "{peers:?}");
}

/// `--check` binds nothing, so the test opens no port outside loopback.
#[test]
fn listener_outside_loopback_needs_credentials_or_the_insecure_flag() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_node_command(directory.path(), 7000, "");
    let path = directory.path().join("node.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(path, config.replace("127.0.0.1:7001", "0.0.0.0:7001")).unwrap();
    check_failure(command.arg("--check"), 2, "listen.resp 0.0.0.0:7001 is not a loopback address");
    assert!(command.arg("--insecure").status().unwrap().success());
}

#[test]
fn token_in_place_of_a_path_or_of_a_configuration_is_not_printed() {
    const TOKEN: &str = "secret0123456789abcdef";
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("tokens"), format!("# A comment\nread {TOKEN}\n")).unwrap();
    let tls_lines = "[tls]\nca_file = 'ca.pem'\ncertificate_file = 'node.pem'\nkey_file = 'TOKEN'";
    let mut command = common::create_command();
    let status =
        command.args(["certs", "node", "--output-dir", "."]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    for (name, lines) in [
        ("path", "token_file = 'TOKEN'"),
        ("field", "token = 'TOKEN'"),
        ("key", tls_lines),
        ("type", "tls = 'TOKEN'"),
    ] {
        create_node_command(directory.path(), 7000, &lines.replace("TOKEN", TOKEN));
        fs::rename(directory.path().join("node.toml"), directory.path().join(name)).unwrap();
    }
    for (line, expected) in [
        ("node --config path --check", "token_file"),
        ("node --config field --check", "unknown field `token`"),
        ("node --config type --check", "invalid type: string, expected"),
        ("node --config key --check", "tls.key_file"),
        ("node --config tokens --check", "line 2"),
        ("node --config tokens --id 1", "line 2"),
        (&format!("get key --endpoints 127.0.0.1:1 --token-file {TOKEN}"), "--token-file"),
    ] {
        let mut command = common::create_command();
        let output = command.args(line.split(' ')).current_dir(&directory).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(2), "{line}: {message}");
        assert!(message.contains(expected) && !message.contains(TOKEN), "{line}: {message}");
    }
}
