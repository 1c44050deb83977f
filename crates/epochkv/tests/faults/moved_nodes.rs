//! Commands reach nodes whose new addresses a stalled configuration log cannot list.

use std::process::{Child, Stdio};

use epochkv_consensus::NodeId;

use crate::common;
use crate::scenario::{NODES, TestCluster};

/// A node that the cluster's controller did not start.
struct MovedNode(Child);

impl MovedNode {
    fn start(cluster: &TestCluster, node: NodeId, grpc_address: &str) -> Self {
        let path = cluster.get_layout().get_config_path(node);
        let config = std::fs::read_to_string(&path).unwrap();
        let listed_address = cluster.get_node(node).get_address().to_owned();
        std::fs::write(&path, config.replace(&listed_address, grpc_address)).unwrap();
        let mut command = common::create_command();
        command.args(["node", "--config"]).arg(path).stderr(Stdio::null());
        Self(command.env_remove(epochkv_platform::machine::STATE_HOME_VARIABLE).spawn().unwrap())
    }
}

impl Drop for MovedNode {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[tokio::test]
async fn disks_of_rebooted_nodes_with_new_addresses_are_confirmed() {
    let cluster = TestCluster::start(common::create_options(5)).await;
    common::connect_client(&cluster, None).await.put("key", "acknowledged").await.unwrap();
    common::wait_until_ready(&cluster).await;
    cluster.kill_nodes(&NODES).await.unwrap();
    cluster.remove_markers().await.unwrap();
    let get_address = |index: usize| cluster.get_node(NODES[index]).get_address().to_owned();
    // Node 1 gets an unlisted address, and node 2 that of the dead node 5.
    let addresses =
        [get_address(0).replace("127.0.0.1", "127.0.0.2"), get_address(4), get_address(2)];
    let _nodes = [0, 1].map(|index| MovedNode::start(&cluster, NODES[index], &addresses[index]));
    cluster.start_nodes(&NODES[2..3]).await.unwrap();
    let run_command = |arguments: &[&str]| {
        let mut command = common::create_command();
        let output =
            command.args(["--endpoints", &addresses.join(",")]).args(arguments).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let mut output = String::new();
    common::wait_until("confirm-disks lists the three nodes", async || {
        output = run_command(&["cluster", "confirm-disks"]);
        output.contains("node 1, 2, 3 are unverified")
    })
    .await;
    let listing = output.split_whitespace().skip_while(|&word| word != "--listing").nth(1).unwrap();
    run_command(&["cluster", "confirm-disks", "--listing", listing, "--none-restored"]);
    common::wait_until("the range serves", async || {
        run_command(&["get", "key"]) == "acknowledged\n"
    })
    .await;
}

/// Clients find a node only at its listed address, so `status --wait` must not end a rolling restart's step before.
#[tokio::test]
async fn cluster_is_healthy_only_once_a_new_address_is_listed() {
    let cluster = TestCluster::start(common::create_options(3)).await;
    let address = cluster.get_node(NODES[0]).get_address().replace("127.0.0.1", "127.0.0.2");
    cluster.kill_nodes(&NODES[..3]).await.unwrap();
    let _node = MovedNode::start(&cluster, NODES[0], &address);
    let get_status = || {
        let mut command = common::create_command();
        let output = command.args(["--endpoints", &address, "cluster", "status"]).output().unwrap();
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    };
    let problem = format!("node 1 has the address {address}, which the node list lacks");
    common::wait_until("the status names the address", async || get_status().1.contains(&problem))
        .await;
    cluster.start_nodes(&NODES[1..3]).await.unwrap();
    common::wait_until("the cluster is healthy", async || get_status().0).await;
}
