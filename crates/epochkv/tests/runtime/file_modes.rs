//! The permission bits of credentials and data. The umask is 0, so it cannot hide a mode that is too wide.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use epochkv_client::{AdminClient, Client};
use epochkv_local_cluster::{PortBlock, initialize_cluster};

use super::node::{create_client_options, create_node_command};
use super::*;

fn create_command_without_umask() -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", "umask 0; exec \"$@\"", "sh", common::get_binary_path()]);
    command
}

fn check_mode(path: &Path, expected: u32) {
    let mode = fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(mode, expected, "{path:?} has mode {mode:o}, expected {expected:o}");
}

#[test]
fn only_the_owner_can_read_keys_and_tokens() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("credentials");
    let mut command = create_command_without_umask();
    let output = command.args(["certs", "localhost", "--output-dir"]).arg(&path).output().unwrap();
    assert!(output.status.success(), "{output:?}");

    check_mode(&path, 0o700);
    for name in
        ["ca-key.pem", "localhost-key.pem", "tokens", "read.token", "write.token", "admin.token"]
    {
        check_mode(&path.join(name), 0o600);
    }
    for name in ["ca.pem", "localhost.pem"] {
        check_mode(&path.join(name), 0o644);
    }
}

#[tokio::test]
async fn only_the_owner_can_read_data_and_markers() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let node_command = create_node_command(directory.path(), ports.get_base_port(), "");
    let mut command = create_command_without_umask();
    let mut node = Process::spawn(command.args(node_command.get_args()).stderr(Stdio::null()));
    let options = create_client_options(ports.get_base_port());
    initialize_cluster(&AdminClient::new(options.clone()).unwrap(), None).await.unwrap();
    Client::connect(options).await.unwrap().put("key", "value").await.unwrap();
    // A running node could rename a file between the listing and the check.
    node.stop(Signal::KILL).await;

    for name in ["data", "markers"] {
        let path = directory.path().join(name);
        check_mode(&path, 0o700);
        let files: Vec<_> = fs::read_dir(&path).unwrap().map(|file| file.unwrap().path()).collect();
        assert!(!files.is_empty(), "{path:?} is empty");
        files.iter().for_each(|file| check_mode(file, 0o600));
    }
}

#[test]
fn check_as_root_names_a_file_that_the_owner_of_the_data_cannot_read() {
    let directory = tempfile::tempdir().unwrap();
    let (data_path, token_path) = (directory.path().join("data"), directory.path().join("tokens"));
    fs::create_dir(&data_path).unwrap();
    // Only root can give a directory away, and any other user's check reads the files with that user's rights.
    if std::os::unix::fs::chown(&data_path, Some(7000), None).is_err() {
        return;
    }
    fs::write(&token_path, "admin 0123456789abcdef").unwrap();
    let mut command = create_node_command(directory.path(), 7000, "token_file = 'tokens'");
    command.arg("--check");
    fs::set_permissions(&token_path, fs::Permissions::from_mode(0o600)).unwrap();
    check_failure(&mut command, 2, "user 7000 owns data_directory");
    std::os::unix::fs::chown(&token_path, Some(7000), None).unwrap();
    assert!(command.status().unwrap().success());
}
