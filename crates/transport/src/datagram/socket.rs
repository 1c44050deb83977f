//! The node's one UDP socket, which has the address of the peer listener.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::sync::Arc;

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::SockRef;

use super::packet::Outbox;
use crate::counters::{DatagramEvent, TransportCounters};
use crate::sockets::set_socket_option;

/// The buffer size that is requested if `runtime.socket_buffer_bytes` is 0: UDP has no autotuning.
const DEFAULT_BUFFER_BYTES: usize = 8 << 20;
/// The largest run of datagrams that the kernel takes or returns as one message.
const MAX_RUN_BYTES: usize = 64 << 10;
/// The room in such a message for the IP and UDP headers.
const RUN_HEADER_BYTES: usize = 128;
/// The messages that one call reads.
const BATCH_LENGTH: usize = 16;
/// The calls in one cycle, which bound the cycle's duration.
const MAX_BATCH_COUNT: usize = 64;

/// Sends and receives runs of datagrams with one system call, where the kernel offers that (GSO, GRO and `recvmmsg`).
pub struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    buffer_bytes: u32,
    counters: Arc<TransportCounters>,
    /// Allocated by the first read.
    read_buffer: Vec<u8>,
}

impl DatagramSocket {
    pub fn bind(
        address: SocketAddr,
        buffer_bytes: usize,
        registry: &Registry,
        token: Token,
        counters: Arc<TransportCounters>,
    ) -> io::Result<Self> {
        let mut socket = UdpSocket::bind(address)?;
        let buffer_bytes = if buffer_bytes == 0 { DEFAULT_BUFFER_BYTES } else { buffer_bytes };
        let options = SockRef::from(&socket);
        options.set_recv_buffer_size(buffer_bytes)?;
        options.set_send_buffer_size(buffer_bytes)?;
        // The kernel reports twice the size that it granted, to account for its own overhead.
        let buffer_bytes = (options.recv_buffer_size()? / 2) as u32;
        let state = UdpSocketState::new((&socket).into())?;
        // `quinn_udp` asks for these with each datagram, and nothing reads them. A failure only leaves their cost.
        for (level, name) in [
            (libc::SOL_SOCKET, libc::SO_TIMESTAMPNS),
            (libc::IPPROTO_IP, libc::IP_PKTINFO),
            (libc::IPPROTO_IP, libc::IP_RECVTOS),
        ] {
            let _ = set_socket_option(&socket, level, name, 0);
        }
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self { socket, state, buffer_bytes, counters, read_buffer: Vec::new() })
    }

    /// Returns the size of the kernel's receive buffer.
    pub fn get_buffer_bytes(&self) -> u32 {
        self.buffer_bytes
    }

    /// Empties `outbox`. A datagram that the kernel refuses is lost like any other.
    pub fn send_datagrams(&self, destination: SocketAddr, outbox: &mut Outbox) {
        let (mut bytes, mut sizes) = (&outbox.bytes[..], &outbox.sizes[..]);
        while let Some(&segment_size) = sizes.first() {
            // All datagrams of a run have the same size, but the last may be shorter.
            let equal_count = sizes.iter().take_while(|&&size| size == segment_size).count();
            let has_shorter = sizes.get(equal_count).is_some_and(|&size| size < segment_size);
            let max_length = self
                .state
                .max_gso_segments()
                .min((MAX_RUN_BYTES - RUN_HEADER_BYTES) / segment_size);
            let (run_sizes, contents);
            (run_sizes, sizes) =
                sizes.split_at(max_length.min(equal_count + usize::from(has_shorter)));
            (contents, bytes) = bytes.split_at(run_sizes.iter().sum());
            let segment_size = Some(segment_size);
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            if self.state.try_send((&self.socket).into(), &transmit).is_err() {
                self.counters.add_events(DatagramEvent::SendFailed, run_sizes.len() as u64);
            }
        }
        outbox.bytes.clear();
        outbox.sizes.clear();
    }

    /// Passes each received datagram and its source address to `consume`. Returns whether the socket may have more.
    pub fn read_datagrams(&mut self, mut consume: impl FnMut(&mut [u8], SocketAddr)) -> bool {
        if self.read_buffer.is_empty() {
            self.read_buffer = vec![0; BATCH_LENGTH * MAX_RUN_BYTES];
        }
        let mut chunks = self.read_buffer.chunks_mut(MAX_RUN_BYTES);
        let mut buffers =
            [(); BATCH_LENGTH].map(|()| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut messages = [RecvMeta::default(); BATCH_LENGTH];
        for _ in 0..MAX_BATCH_COUNT {
            let count = match self.state.recv((&self.socket).into(), &mut buffers, &mut messages) {
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(_) => continue,
            };
            for (message, buffer) in messages[..count].iter().zip(&mut buffers) {
                for bytes in buffer[..message.len].chunks_mut(message.stride.max(1)) {
                    consume(bytes, message.addr);
                }
            }
            if count < BATCH_LENGTH {
                return false;
            }
        }
        true
    }
}
