//! The monitoring requests of chronyd's command port.
//!
//! The only Rust library for that protocol has the GPL, and `chronyc` may be missing from a node's container.

use std::io;
use std::net::UdpSocket;

/// A request is padded to the size of the largest reply.
const PACKET_SIZE: usize = 104;
const PROTOCOL_VERSION: u8 = 6;
/// The reference of the `local` directive, with which chronyd claims to be synchronized without any source.
const LOCAL_REFERENCE_ID: u32 = 0x7f7f_0101;
/// The states of the selected source, and of one that is combined with it.
const USED_SOURCE_STATES: [u32; 2] = [0, 4];

/// The codes of a request and of its reply.
#[derive(Clone, Copy)]
struct Command(u8, u8);

const SOURCE_COUNT: Command = Command(14, 2);
const SOURCE_DATA: Command = Command(15, 3);
const TRACKING: Command = Command(33, 5);
const SOURCE_STATISTICS: Command = Command(34, 6);

struct Reply([u8; PACKET_SIZE]);

impl Reply {
    fn get_word(&self, offset: usize) -> u32 {
        u32::from_be_bytes(self.0.as_chunks::<4>().0[offset / 4])
    }

    /// Returns the magnitude of a duration, in which a signed exponent of 7 bits precedes a signed coefficient of 25.
    fn get_magnitude_us(&self, offset: usize) -> f64 {
        let word = self.get_word(offset) as i32;
        (f64::from(word << 7 >> 7) * 2f64.powi((word >> 25) - 25)).abs() * 1e6
    }
}

/// chronyd's estimate of the clock's error.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Tracking {
    /// The time of chronyd's last update, which is only compared.
    pub reference_time: [u32; 3],
    /// `None` without a source, and on the day of a leap second.
    pub error_us: Option<u64>,
    /// The part of `error_us` that is the error of chronyd's own time. The rest is a correction that the wall clock still lacks.
    pub estimate_error_us: u64,
}

impl Tracking {
    fn decode(reply: &Reply) -> Self {
        let (reference_id, leap_status) = (reply.get_word(28), reply.get_word(52) as u16);
        let [offset_us, root_delay_us, root_dispersion_us] =
            [68, 92, 96].map(|offset| reply.get_magnitude_us(offset));
        let estimate_error_us = root_dispersion_us + root_delay_us / 2.0;
        let error_us = (offset_us + estimate_error_us).ceil() as u64;
        let is_synchronized = leap_status == 0 && reference_id != LOCAL_REFERENCE_ID;
        Self {
            reference_time: [56, 60, 64].map(|offset| reply.get_word(offset)),
            error_us: is_synchronized.then_some(error_us),
            estimate_error_us: estimate_error_us.ceil() as u64,
        }
    }
}

/// The measurements of one source that chronyd's estimate uses. The ages are upper bounds on its wall clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct SourceHistory {
    pub newest_age_us: u64,
    pub oldest_age_us: u64,
    /// The least error of the estimate that the newest measurement permits.
    pub min_error_us: u64,
}

pub(super) fn query_tracking(socket: &UdpSocket) -> io::Result<Tracking> {
    Ok(Tracking::decode(&send_request(socket, TRACKING, 0)?))
}

/// Returns the histories of the sources that chronyd has selected or combined.
pub(super) fn query_used_sources(socket: &UdpSocket) -> io::Result<Vec<SourceHistory>> {
    // chronyd reports whole seconds.
    let get_max_us = |seconds: u32| (u64::from(seconds) + 1) * 1_000_000;
    let mut sources = Vec::new();
    for index in 0..send_request(socket, SOURCE_COUNT, 0)?.get_word(28) {
        // In this order, a measurement between the two replies makes no history seem younger than it is.
        let data = send_request(socket, SOURCE_DATA, index)?;
        if USED_SOURCE_STATES.contains(&(data.get_word(52) >> 16)) {
            let span_s = send_request(socket, SOURCE_STATISTICS, index)?.get_word(60);
            let newest_age_us = get_max_us(data.get_word(60));
            sources.push(SourceHistory {
                newest_age_us,
                oldest_age_us: newest_age_us + get_max_us(span_s),
                min_error_us: (data.get_magnitude_us(68) - data.get_magnitude_us(72)) as u64,
            });
        }
    }
    Ok(sources)
}

fn send_request(socket: &UdpSocket, command: Command, source_index: u32) -> io::Result<Reply> {
    let (mut request, sequence) = ([0; PACKET_SIZE], rand::random::<u32>());
    request[..6].copy_from_slice(&[PROTOCOL_VERSION, 1, 0, 0, 0, command.0]);
    request[8..12].copy_from_slice(&sequence.to_be_bytes());
    request[20..24].copy_from_slice(&source_index.to_be_bytes());
    socket.send(&request)?;
    // The last two bytes are the status `STT_SUCCESS`.
    let expected_prefix = [PROTOCOL_VERSION, 2, 0, 0, 0, command.0, 0, command.1, 0, 0];
    loop {
        let mut reply = Reply([0; PACKET_SIZE]);
        socket.recv(&mut reply.0)?;
        if reply.0.starts_with(&expected_prefix) && reply.get_word(16) == sequence {
            return Ok(reply);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_is_the_offset_plus_the_dispersion_plus_half_of_the_delay() {
        let mut reply = Reply([0; PACKET_SIZE]);
        // With the exponent -6, a coefficient of 2^21 is 1/1024 s.
        for (offset, coefficient) in [(68, -1 << 21), (92, 4 << 21), (96, 1 << 21)] {
            let word: i32 = -6 << 25 | (coefficient & 0x01ff_ffff);
            reply.0[offset..offset + 4].copy_from_slice(&word.to_be_bytes());
        }
        assert_eq!(Tracking::decode(&reply).error_us, Some(3_907));
        assert_eq!(Tracking::decode(&reply).estimate_error_us, 2_930);
        reply.0[55] = 1;
        assert_eq!(Tracking::decode(&reply).error_us, None);
    }

    #[test]
    fn reply_to_another_request_is_ignored() {
        let [client, server] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        client.connect(server.local_addr().unwrap()).unwrap();
        let query = std::thread::spawn(move || query_tracking(&client).unwrap());
        let mut packet = [0; PACKET_SIZE];
        let (_, address) = server.recv_from(&mut packet).unwrap();
        packet.copy_within(8..12, 16);
        packet[..10].copy_from_slice(&[6, 2, 0, 0, 0, 33, 0, 5, 0, 0]);
        for time_s in [1, 2] {
            (packet[16], packet[63]) = (!packet[16], time_s);
            server.send_to(&packet, address).unwrap();
        }
        assert_eq!(query.join().unwrap().reference_time, [0, 2, 0]);
    }
}
