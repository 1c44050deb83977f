//! `cluster confirm-disks` for a data directory that was copied to another machine.

use std::path::PathBuf;

use epochkv_local_cluster::PortBlock;

use super::*;

/// Three nodes. Each machine is a directory with its own data, marker and state directories.
struct Machines {
    directory: tempfile::TempDir,
    ports: PortBlock,
}

impl Machines {
    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    fn format_address(&self, id: u16, port_offset: u16) -> String {
        format!("127.0.0.1:{}", self.ports.get_base_port() + 4 * (id - 1) + port_offset)
    }

    fn start_node(&self, id: u16, machine: &str) -> Process {
        let listeners = ["grpc", "resp", "http", "peer"].into_iter().zip(0..);
        let mut text: String = listeners
            .map(|(name, offset)| {
                format!("listen.{name} = '{}'\n", self.format_address(id, offset))
            })
            .collect();
        let seeds = [1, 2, 3]
            .map(|seed| format!("{{ id = {seed}, address = '{}' }}", self.format_address(seed, 3)));
        text += &format!("id = {id}\nregion = 'region-{id}'\nseeds = [{}]\n", seeds.join(", "));
        text += "cluster_name = 'test'\ndata_directory = 'data'\nmarker_directory = 'markers'\n";
        let directory = self.get_path(machine);
        std::fs::create_dir_all(&directory).unwrap();
        std::fs::write(directory.join("node.toml"), text).unwrap();
        let mut command = common::create_command();
        command.args(["node", "--config"]).arg(directory.join("node.toml"));
        Process::spawn(command.env("XDG_STATE_HOME", directory.join("state")).stderr(Stdio::null()))
    }

    /// Returns the exit status and the output of the command with the space-separated `arguments`.
    fn run_command(&self, arguments: &str) -> (Option<i32>, String) {
        let endpoints = [1, 2, 3].map(|id| self.format_address(id, 0)).join(",");
        let mut command = common::create_command();
        let output =
            command.args(["--endpoints", &endpoints]).args(arguments.split(' ')).output().unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    async fn wait_for_success(&self, arguments: &str) {
        common::wait_until(arguments, async || self.run_command(arguments).0 == Some(0)).await;
    }

    /// Waits until `confirm-disks` lists nodes 1 and 2, and answers it with `options`.
    async fn confirm_disks(&self, options: &str) -> (Option<i32>, String) {
        let mut question = String::new();
        common::wait_until("confirm-disks lists nodes 1 and 2", async || {
            question = self.run_command("cluster confirm-disks").1;
            question.contains("node 1, 2 are unverified")
        })
        .await;
        let mut words = question.split_whitespace().skip_while(|&word| word != "--listing");
        let listing = words.nth(1).unwrap();
        self.run_command(&format!("cluster confirm-disks --listing {listing} {options}"))
    }

    /// Restarts `nodes` 1 and 2 without their markers, node 2 on `second_machine`.
    async fn reboot_machines(&self, nodes: &mut [Process; 2], second_machine: &str) {
        for (node, machine) in nodes.iter_mut().zip(["first", second_machine]) {
            node.stop(Signal::KILL).await;
            std::fs::remove_dir_all(self.get_path(machine).join("markers")).unwrap();
        }
        *nodes = [self.start_node(1, "first"), self.start_node(2, second_machine)];
    }
}

#[tokio::test]
async fn moved_directory_is_confirmed_only_with_the_statement_that_its_original_is_emptied() {
    let machines = Machines {
        directory: tempfile::tempdir().unwrap(),
        ports: PortBlock::reserve(12).unwrap(),
    };
    let mut nodes = [machines.start_node(1, "first"), machines.start_node(2, "old")];
    let mut third_node = machines.start_node(3, "third");
    machines.wait_for_success("cluster init --replicas 3").await;
    machines.wait_for_success("cluster status").await;
    machines.wait_for_success("put key acknowledged").await;
    third_node.stop(Signal::KILL).await;

    machines.reboot_machines(&mut nodes, "old").await;
    let (code, output) = machines.confirm_disks("--none-restored").await;
    assert_eq!(code, Some(0), "{output}");
    machines.wait_for_success("get key").await;

    nodes[1].stop(Signal::KILL).await;
    std::fs::create_dir(machines.get_path("new")).unwrap();
    let paths = ["old/data", "new/data"].map(|path| machines.get_path(path));
    assert!(Command::new("cp").arg("-r").args(paths).status().unwrap().success());
    nodes[1] = machines.start_node(2, "new");
    // The record of the move must also outlast a reboot of the new machine.
    common::wait_until("confirm-disks lists node 2", async || {
        machines.run_command("cluster confirm-disks").1.contains("unverified")
    })
    .await;
    machines.reboot_machines(&mut nodes, "new").await;
    let (code, output) = machines.confirm_disks("--none-restored").await;
    assert!(code == Some(1) && output.contains("node 2 has run on another machine"), "{output}");

    // The node itself refuses the statement of a client that does not know about moves.
    let options = super::node::create_client_options(machines.ports.get_base_port() + 4);
    let admin = epochkv_client::AdminClient::new(options).unwrap();
    let endpoint = &admin.get_endpoints()[0];
    let boot = endpoint.get_status().await.unwrap().boot;
    let error = endpoint.confirm_disk(boot, false).await.unwrap_err();
    assert!(error.to_string().contains("is_original_emptied"), "{error}");

    for options in ["--none-restored --originals-emptied", "--none-restored"] {
        machines.reboot_machines(&mut nodes, "new").await;
        let (code, output) = machines.confirm_disks(options).await;
        assert_eq!(code, Some(0), "{options}: {output}");
        machines.wait_for_success("get key").await;
        assert_eq!(machines.run_command("get key").1, "acknowledged\n");
        // A further statement for the same boot does not need the option again.
        let options = super::node::create_client_options(machines.ports.get_base_port() + 4);
        let endpoint =
            epochkv_client::AdminClient::new(options).unwrap().get_endpoints()[0].clone();
        endpoint.confirm_disk(endpoint.get_status().await.unwrap().boot, false).await.unwrap();
    }
}
