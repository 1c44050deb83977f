//! Transports that exchange frames over loopback sockets.

use std::path::Path;
use std::time::{Duration, Instant};

use epochkv_node::Channel;
use epochkv_platform::security::CertificateAuthority;
use mio::Poll;

use super::*;

struct TestNode {
    poll: Poll,
    transport: Transport,
    address: std::net::SocketAddr,
    faults: FaultInjector,
    payloads: Vec<Vec<u8>>,
}

impl TestNode {
    fn start(id: u32, cluster_name: &str, tls: Option<Tls>) -> Self {
        Self::start_at(id, cluster_name, tls, [127, 0, 0, 1])
    }

    fn start_at(id: u32, cluster_name: &str, tls: Option<Tls>, ip: [u8; 4]) -> Self {
        let settings = RuntimeSettings { max_send_buffer_bytes: 32 << 20, ..Default::default() };
        let listener = bind_peer_listener((ip, 0).into(), &settings).unwrap();
        let address = listener.local_addr().unwrap();
        let poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), WAKE_TOKEN).unwrap());
        let info = NodeInfo {
            id: NodeId(id),
            region: format!("region-{id}"),
            host: "host".to_owned(),
            peer_address: address.to_string(),
            grpc_address: String::new(),
        };
        let registry = poll.registry().try_clone().unwrap();
        let endpoint = Endpoint {
            cluster_name: cluster_name.into(),
            info,
            settings,
            tls,
            registry,
            counters: Arc::default(),
        };
        let faults = FaultInjector::default();
        let transport = Transport::new(endpoint, listener, waker, Some(faults.clone())).unwrap();
        Self { poll, transport, address, faults, payloads: Vec::new() }
    }

    fn send_payload(&mut self, receiver: u32, channel: Channel, payload: &[u8]) {
        let (header, body) = payload.split_at(1);
        let (header, body) = (header.to_vec(), body.to_vec().into());
        let frame =
            OutgoingFrame { node: NodeId(receiver), channel, is_range_peer: true, header, body };
        self.transport.send_frames(&[frame], get_monotonic_us());
    }

    fn get_event_count(&self, event: DatagramEvent) -> u64 {
        self.transport.endpoint.counters.get_event_count(event)
    }

    fn poll_once(&mut self) {
        let mut events = Events::with_capacity(64);
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        self.transport.handle_events(&events, get_monotonic_us());
        while let Some((_, payload)) = self.transport.take_frame(get_monotonic_us()) {
            self.payloads.push(payload);
        }
    }
}

fn poll_until(nodes: &mut [TestNode], mut is_done: impl FnMut(&mut [TestNode]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done(nodes) {
        assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
        nodes.iter_mut().for_each(TestNode::poll_once);
    }
}

/// Starts nodes 1 and 2. Only node 1 knows the other's address.
fn start_pair(tls: Option<Tls>) -> [TestNode; 2] {
    let mut nodes = [TestNode::start(1, "a", tls.clone()), TestNode::start(2, "a", tls)];
    nodes[0].transport.set_address(NodeId(2), nodes[1].address.to_string());
    nodes
}

/// Starts a pair whose round trip is long enough for datagrams.
fn start_distant_pair(tls: Option<Tls>) -> [TestNode; 2] {
    let nodes = start_pair(tls);
    let delays_us = [("region-2".to_owned(), 20_000)].into();
    nodes[0].faults.set_rules(epochkv_platform::FaultRules { delays_us, ..Default::default() });
    nodes
}

fn create_tls(directory: &Path) -> Tls {
    let authority = CertificateAuthority::open_or_create(directory).unwrap();
    Tls::load(&authority.issue_certificate("node", &[]).unwrap()).unwrap()
}

fn check_exchange(mut nodes: [TestNode; 2]) {
    let sizes = [1, 17, 70_000, 20 << 20, 3];
    let expected = sizes.map(|size| (0..size).map(|index| (index % 251) as u8).collect::<Vec<_>>());
    for payload in &expected {
        nodes[0].send_payload(2, Channel::Bulk, payload);
    }
    poll_until(&mut nodes, |nodes| nodes[1].payloads.len() == expected.len());
    assert!(nodes[1].payloads == expected);

    nodes[1].send_payload(1, Channel::Control, b"reply to the address in the handshake");
    poll_until(&mut nodes, |nodes| !nodes[0].payloads.is_empty());
}

#[test]
fn peer_has_exited_only_if_it_also_refuses_a_new_connection() {
    let mut nodes = start_pair(None);
    nodes[0].send_payload(2, Channel::Control, b"frame");
    poll_until(&mut nodes, |nodes| !nodes[1].payloads.is_empty());
    nodes[1].transport.close_source((NodeId(1), Channel::Control));
    poll_until(&mut nodes, |nodes| nodes[0].transport.outgoing.has_failed_connection());
    nodes[0].send_payload(2, Channel::Control, b"frame");
    poll_until(&mut nodes, |nodes| nodes[1].payloads.len() == 2);
    assert_eq!(nodes[0].transport.take_exited_nodes(), []);

    let [survivor, peer] = nodes;
    drop(peer);
    poll_until(&mut [survivor], |nodes| nodes[0].transport.take_exited_nodes() == [NodeId(2)]);
}

/// Checks that the receiver closes the sender's connection, and delivers none of its frames.
fn check_rejection(mut sender: TestNode, receiver_id: u32, receiver: TestNode) {
    sender.transport.set_address(NodeId(receiver_id), receiver.address.to_string());
    sender.send_payload(receiver_id, Channel::Control, b"rejected");
    let mut nodes = [sender, receiver];
    poll_until(&mut nodes, |nodes| nodes[0].transport.outgoing.has_failed_connection());
    assert!(nodes[1].payloads.is_empty());
}

/// Sends numbered frames from node 1 to node 2 until `is_done`, and checks that exactly those arrive.
fn stream_frames_until(nodes: &mut [TestNode], mut is_done: impl FnMut(&[TestNode]) -> bool) {
    let mut expected = Vec::new();
    nodes[1].payloads.clear();
    poll_until(nodes, |nodes| {
        for _ in 0..4 {
            expected.push(expected.len().to_le_bytes().repeat(1 + expected.len() % 400));
            nodes[0].send_payload(2, Channel::Control, &expected[expected.len() - 1]);
        }
        is_done(nodes)
    });
    poll_until(nodes, |nodes| nodes[1].payloads.len() >= expected.len());
    assert!(nodes[1].payloads == expected);
}

fn stream_datagrams(nodes: &mut [TestNode]) {
    let expected_count = nodes[0].get_event_count(DatagramEvent::SourceSent) + 100;
    stream_frames_until(nodes, |nodes| {
        nodes[0].get_event_count(DatagramEvent::SourceSent) > expected_count
    });
}

#[test]
fn injected_loss_of_datagrams_is_repaired_with_and_without_tls() {
    let directory = tempfile::tempdir().unwrap();
    for tls in [None, Some(create_tls(directory.path()))] {
        let mut nodes = start_distant_pair(tls);
        let losses_ppm = [("region-1".to_owned(), 20_000)].into();
        nodes[1]
            .faults
            .set_rules(epochkv_platform::FaultRules { losses_ppm, ..Default::default() });
        stream_frames_until(&mut nodes, |nodes| {
            nodes[0].get_event_count(DatagramEvent::Lost) > 0
                && nodes[1].get_event_count(DatagramEvent::Recovered) > 10
        });
        stream_frames_until(&mut nodes, |nodes| {
            let counts = nodes[0].transport.endpoint.counters.list_packet_counts();
            matches!(counts[..], [(NodeId(2), counts)] if (1..counts.sent_count).contains(&counts.lost_count))
        });
        let payload_bytes: usize = nodes[1].payloads.iter().map(Vec::len).sum();
        assert!(
            nodes[1].transport.endpoint.counters.get_inter_region_bytes() > payload_bytes as u64
        );
    }
}

#[test]
fn injected_delay_and_partition_apply_to_datagrams() {
    let mut nodes = start_distant_pair(None);
    stream_datagrams(&mut nodes);
    let delays_us = [("region-1".to_owned(), 50_000)].into();
    nodes[1].faults.set_rules(epochkv_platform::FaultRules { delays_us, ..Default::default() });
    let sent_at_us = get_monotonic_us();
    stream_frames_until(&mut nodes, |_| true);
    assert!(get_monotonic_us() >= sent_at_us + 50_000);

    let blocked_nodes = [NodeId(1)].into();
    nodes[1].faults.set_rules(epochkv_platform::FaultRules { blocked_nodes, ..Default::default() });
    nodes[1].payloads.clear();
    let fallback_count = nodes[0].get_event_count(DatagramEvent::Fallback);
    poll_until(&mut nodes, |nodes| {
        nodes[0].send_payload(2, Channel::Control, b"blocked");
        nodes[0].get_event_count(DatagramEvent::Fallback) > fallback_count
    });
    let mut poll_count = 0;
    poll_until(&mut nodes, |_| {
        poll_count += 1;
        poll_count > 100
    });
    assert!(nodes[1].payloads.is_empty());
    nodes[1].faults.set_rules(epochkv_platform::FaultRules::default());
    stream_datagrams(&mut nodes);
}

#[test]
fn frames_use_tcp_while_udp_is_blocked() {
    let directory = tempfile::tempdir().unwrap();
    let mut nodes = start_distant_pair(Some(create_tls(directory.path())));
    // A socket that nobody reads drops datagrams as a firewall does.
    let socket = nodes[1].transport.socket.take();
    stream_frames_until(&mut nodes, |nodes| nodes[1].payloads.len() > 1_000);
    assert_eq!(nodes[0].get_event_count(DatagramEvent::SourceSent), 0);

    nodes[1].transport.socket = socket;
    stream_datagrams(&mut nodes);

    let _socket = nodes[1].transport.socket.take();
    nodes[1].transport.is_socket_readable = false;
    stream_frames_until(&mut nodes, |nodes| {
        nodes[0].get_event_count(DatagramEvent::Fallback) > 0
            && nodes[0].transport.endpoint.counters.get_fallback_link_count() == 1
    });
}

#[test]
fn state_transfer_moves_to_datagrams_under_persistent_loss() {
    let mut nodes = start_pair(None);
    nodes[0].send_payload(2, Channel::Bulk, b"first");
    poll_until(&mut nodes, |nodes| !nodes[1].payloads.is_empty());
    poll_until(&mut nodes, |nodes| {
        nodes[0].transport.outgoing.record_lossy_samples(get_monotonic_us());
        nodes[0].send_payload(2, Channel::Bulk, b"next");
        nodes[0].get_event_count(DatagramEvent::SourceSent) > 0
    });
    poll_until(&mut nodes, |nodes| {
        nodes[0].send_payload(2, Channel::Bulk, b"last");
        nodes[1].payloads.last().is_some_and(|payload| payload == b"last")
    });
}

#[test]
fn tcp_segments_are_counted() {
    let mut nodes = start_pair(None);
    poll_until(&mut nodes, |nodes| {
        nodes[0].send_payload(2, Channel::Bulk, b"frame");
        let counts = nodes[0].transport.endpoint.counters.list_packet_counts();
        matches!(counts[..], [(NodeId(2), counts)] if counts.sent_count > 10)
    });
}

#[test]
fn datagrams_defend_a_node_id_against_a_second_process() {
    let [first, receiver] = start_distant_pair(None);
    let mut nodes = vec![first, receiver];
    stream_datagrams(&mut nodes);
    nodes.push(TestNode::start(1, "a", None));
    let address = nodes[1].address.to_string();
    nodes[2].transport.set_address(NodeId(2), address);
    poll_until(&mut nodes, |nodes| {
        nodes[0].send_payload(2, Channel::Control, b"first");
        nodes[1].payloads.len() > 2_000
    });
    poll_until(&mut nodes, |nodes| {
        nodes[0].send_payload(2, Channel::Control, b"first");
        nodes[2].send_payload(2, Channel::Control, b"second");
        nodes[1].transport.take_changed_duplicates().is_some()
    });
    assert!(!nodes[1].payloads.contains(&b"second".to_vec()));
}

#[test]
fn frames_arrive_intact_and_in_order() {
    check_exchange(start_pair(None));
}

#[test]
fn frames_arrive_intact_and_in_order_with_tls() {
    let directory = tempfile::tempdir().unwrap();
    check_exchange(start_pair(Some(create_tls(directory.path()))));
}

#[test]
fn frames_arrive_and_are_never_early_while_the_delay_changes() {
    let mut nodes = start_pair(None);
    for (index, delay_us) in [50_000, 50_000, 0, 0, 30_000, 30_000, 1_000].into_iter().enumerate() {
        let delays_us = [("region-1".to_owned(), delay_us)].into();
        nodes[1].faults.set_rules(epochkv_platform::FaultRules { delays_us, ..Default::default() });
        let sent_at_us = get_monotonic_us();
        nodes[0].send_payload(2, Channel::Control, &[index as u8]);
        poll_until(&mut nodes, |nodes| nodes[1].payloads.len() > index);
        assert_eq!(nodes[1].payloads[index], [index as u8]);
        assert!(get_monotonic_us() >= sent_at_us + delay_us, "frame {index} is early");
    }
}

#[test]
fn host_name_is_resolved() {
    let mut nodes = [TestNode::start(1, "a", None), TestNode::start(2, "a", None)];
    nodes[0].transport.set_address(NodeId(2), format!("localhost:{}", nodes[1].address.port()));
    poll_until(&mut nodes, |nodes| {
        nodes[0].send_payload(2, Channel::Control, b"frame");
        !nodes[1].payloads.is_empty()
    });
}

#[test]
fn sender_reconnects_to_a_restarted_node_at_a_new_address() {
    let mut nodes = start_pair(None);
    nodes[0].send_payload(2, Channel::Control, b"before");
    poll_until(&mut nodes, |nodes| !nodes[1].payloads.is_empty());

    nodes[1] = TestNode::start(2, "a", None);
    nodes[1].transport.set_address(NodeId(1), nodes[0].address.to_string());
    nodes[1].send_payload(1, Channel::Control, b"restarted");
    poll_until(&mut nodes, |nodes| {
        nodes[0].send_payload(2, Channel::Control, b"after");
        !nodes[1].payloads.is_empty()
    });
    assert_eq!(nodes[1].payloads[0], b"after");
}

#[test]
fn full_buffer_drops_whole_frames() {
    let mut nodes = start_pair(None);
    for index in 0..40 {
        nodes[0].send_payload(2, Channel::Control, &vec![index; 1 << 20]);
    }
    poll_until(&mut nodes, |nodes| nodes[1].payloads.len() >= 32);
    nodes[0].send_payload(2, Channel::Control, b"last");
    poll_until(&mut nodes, |nodes| nodes[1].payloads.len() >= 33);
    let expected = (0..32).map(|index| vec![index; 1 << 20]).chain([b"last".to_vec()]);
    assert!(nodes[1].payloads.iter().cloned().eq(expected));
}

#[test]
fn node_of_another_cluster_is_rejected() {
    check_rejection(TestNode::start(1, "a", None), 2, TestNode::start(2, "b", None));
}

#[test]
fn connection_for_another_node_is_rejected() {
    check_rejection(TestNode::start(1, "a", None), 3, TestNode::start(2, "a", None));
}

#[test]
fn node_without_a_certificate_of_the_authority_is_rejected() {
    let [trusted, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let tls = create_tls(trusted.path());
    check_rejection(TestNode::start(1, "a", None), 2, TestNode::start(2, "a", Some(tls.clone())));

    // The sender trusts the receiver, so only the receiver's check can end the connection.
    let authority = CertificateAuthority::open_or_create(other.path()).unwrap();
    let mut files = authority.issue_certificate("node", &[]).unwrap();
    let read_authority = |directory: &Path| std::fs::read(directory.join("ca.pem")).unwrap();
    files.ca_file = other.path().join("both.pem");
    std::fs::write(&files.ca_file, [trusted.path(), other.path()].map(read_authority).concat())
        .unwrap();
    let sender = TestNode::start(1, "a", Some(Tls::load(&files).unwrap()));
    check_rejection(sender, 2, TestNode::start(2, "a", Some(tls)));
}

#[test]
fn connection_whose_frame_has_a_wrong_size_is_closed() {
    use std::io::{Read, Write};

    use super::framing::{FrameKind, Hello, WIRE_REVISION, encode_frame};

    // Revision 0 has no header checksum, so only the timeout can end its connection.
    for revision in [0, WIRE_REVISION] {
        let mut nodes = [TestNode::start(2, "a", None)];
        let hello = Hello {
            cluster_name: "a".to_owned(),
            sender: NodeId(1),
            region: "region-1".to_owned(),
            address: "127.0.0.1:0".to_owned(),
            receiver: NodeId(2),
            channel: Channel::Control,
            session: None,
            revision,
        };
        let mut bytes = bytes::BytesMut::new();
        encode_frame(&mut bytes, FrameKind::Payload, 0, &[&hello.encode()]);
        encode_frame(&mut bytes, FrameKind::Payload, 0, &[b"intact"]);
        let size_offset = bytes.len();
        encode_frame(&mut bytes, FrameKind::Payload, 0, &[b"damaged"]);
        bytes[size_offset + 3] ^= 1;
        let mut socket = std::net::TcpStream::connect(nodes[0].address).unwrap();
        socket.write_all(&bytes).unwrap();
        socket.set_nonblocking(true).unwrap();
        poll_until(&mut nodes, |_| matches!(socket.read(&mut [0]), Ok(0)));
        assert_eq!(nodes[0].payloads, [b"intact"]);
    }
}

/// Opens a connection to `address` and sends the first message of a TLS handshake.
fn send_client_hello(
    address: std::net::SocketAddr,
    tls: &Tls,
    is_range_peer: bool,
) -> std::net::TcpStream {
    let mut socket = std::net::TcpStream::connect(address).unwrap();
    tls.connect_peer(is_range_peer).unwrap().write_tls(&mut socket).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

fn has_answer(socket: &std::net::TcpStream) -> bool {
    socket.peek(&mut [0]).is_ok_and(|size| size > 0)
}

#[test]
fn burst_of_handshakes_serves_the_range_peer_first_and_skips_abandoned_ones() {
    let directory = tempfile::tempdir().unwrap();
    let tls = create_tls(directory.path());
    let mut nodes = [TestNode::start(2, "a", Some(tls.clone()))];
    let address = nodes[0].address;
    // The share is used up until all connections are accepted.
    nodes[0].transport.handshakes.record_step(u64::MAX / 2, u64::MAX / 2);
    let abandoned = send_client_hello(address, &tls, false);
    abandoned.shutdown(std::net::Shutdown::Write).unwrap();
    let sockets: Vec<_> =
        (0..200).map(|index| send_client_hello(address, &tls, index == 100)).collect();
    (0..20).for_each(|_| nodes[0].poll_once());
    nodes[0].transport.handshakes.restore_share();

    nodes[0].poll_once();
    assert!(has_answer(&sockets[100]));
    assert!(!sockets.iter().all(has_answer), "one cycle has run all handshakes");
    let is_open = |error: io::Error| error.kind() == io::ErrorKind::WouldBlock;
    poll_until(&mut nodes, |_| !abandoned.peek(&mut [0]).is_err_and(is_open));
    assert!(!has_answer(&abandoned));
}

#[test]
fn peers_agree_on_x25519_in_one_round_trip() {
    let directory = tempfile::tempdir().unwrap();
    let tls = create_tls(directory.path());
    let (mut bytes, mut server) = (Vec::new(), tls.accept_peer().unwrap());
    tls.connect_peer(true).unwrap().write_tls(&mut bytes).unwrap();
    server.read_tls(&mut &bytes[..]).unwrap();
    server.process_new_packets().unwrap();
    assert_eq!(server.negotiated_key_exchange_group().unwrap().name(), rustls::NamedGroup::X25519);
    assert_eq!(server.handshake_kind(), Some(rustls::HandshakeKind::Full));
}

#[test]
fn idle_peer_is_forgotten_and_can_be_dialed_again() {
    let mut nodes = start_pair(None);
    for payload_count in 1..=2 {
        nodes[0].send_payload(2, Channel::Control, b"frame");
        poll_until(&mut nodes, |nodes| nodes[1].payloads.len() == payload_count);
        nodes[0].transport.outgoing.close_expired(get_monotonic_us() + 31_000_000);
        assert_eq!(nodes[0].transport.outgoing.count_connections(), 0);
    }
}

#[test]
fn connection_leaves_from_the_address_of_the_listener() {
    let peer = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut node = TestNode::start_at(1, "a", None, [127, 0, 0, 5]);
    node.transport.set_address(NodeId(2), peer.local_addr().unwrap().to_string());
    node.send_payload(2, Channel::Control, b"frame");
    assert_eq!(peer.accept().unwrap().1.ip(), node.address.ip());
}
