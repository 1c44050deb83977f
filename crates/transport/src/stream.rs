//! A non-blocking TCP connection, with or without TLS.

use std::io::{self, BufRead, ErrorKind, Read, Write};

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;

use super::counters::PacketCounts;
use super::datagram::{Cipher, KEY_MATERIAL_SIZE};
use super::{ConnectionError, sockets};

/// The most ciphertext that is prepared for one `write` call.
const TLS_BUFFER_SIZE: usize = 256 << 10;

/// The label under which the keys of the connection's datagrams are exported (RFC 5705).
const DATAGRAM_KEY_LABEL: &[u8] = b"EXPORTER-epochkv-datagrams";

/// The kernel's `TCP_ESTABLISHED`.
const ESTABLISHED_STATE: u8 = 1;
/// More unread bytes than this hold a handshake message, and not only an alert.
const MAX_ALERT_SIZE: usize = 64;

/// A socket and its TLS session.
pub struct Stream {
    socket: TcpStream,
    session: Option<Box<rustls::Connection>>,
    /// The kernel's last counts of sent segments with data and of retransmitted ones. Both wrap.
    segment_counts: [u32; 2],
    is_bypassed: bool,
}

impl Stream {
    pub fn new(socket: TcpStream, session: Option<rustls::Connection>) -> Self {
        let mut session = session.map(Box::new);
        if let Some(session) = &mut session {
            session.set_buffer_limit(Some(TLS_BUFFER_SIZE));
        }
        Self { socket, session, segment_counts: [0; 2], is_bypassed: false }
    }

    pub fn is_handshaking(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_handshaking())
    }

    /// Returns the unread bytes that fit in `buffer`, and leaves them in the socket. `None` means that a read would block.
    pub fn peek_bytes<'a>(&self, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        let size = convert_would_block(self.socket.peek(buffer)).unwrap_or(Some(0))?;
        Some(&buffer[..size])
    }

    /// Fails if the peer has closed the connection behind a handshake message, so that no cryptography is spent on it.
    pub fn check_handshake(&self) -> Result<(), ConnectionError> {
        let mut buffer = [0; MAX_ALERT_SIZE + 1];
        let is_abandoned = sockets::read_tcp_info(&self.socket)?.tcpi_state != ESTABLISHED_STATE
            && self.peek_bytes(&mut buffer).is_some_and(|bytes| bytes.len() > MAX_ALERT_SIZE);
        if is_abandoned { Err(ConnectionError::Closed) } else { Ok(()) }
    }

    /// Selects the timeout for unacknowledged bytes, by whether datagrams carry the connection's frames too.
    pub fn set_bypassed(&mut self, is_bypassed: bool) {
        if is_bypassed != self.is_bypassed
            && sockets::set_timeout(&self.socket, is_bypassed).is_ok()
        {
            self.is_bypassed = is_bypassed;
        }
    }

    /// Returns whether the oldest unacknowledged segment has timed out repeatedly.
    pub fn has_undeliverable_segment(&self) -> bool {
        sockets::read_tcp_info(&self.socket).is_ok_and(|info| info.tcpi_retransmits >= 2)
    }

    /// Returns the payload size of the connection's TCP segments, which follows the path's MTU.
    pub fn get_segment_size(&self) -> io::Result<usize> {
        Ok(socket2::SockRef::from(&self.socket).tcp_mss()? as usize)
    }

    /// Returns the counts of the segments since the last call.
    pub fn take_packet_counts(&mut self) -> PacketCounts {
        let Ok(info) = sockets::read_tcp_info(&self.socket) else { return PacketCounts::default() };
        let current = [info.tcpi_data_segs_out, info.tcpi_total_retrans];
        let previous = std::mem::replace(&mut self.segment_counts, current);
        let [sent_count, lost_count] =
            [0, 1].map(|index| u64::from(current[index].wrapping_sub(previous[index])));
        PacketCounts { sent_count, lost_count }
    }

    /// Derives the keys of the connection's datagrams. It fails during the TLS handshake.
    pub fn derive_cipher(&self) -> Result<Cipher, rustls::Error> {
        let export_keys = |session: &rustls::Connection| {
            session.export_keying_material([0; KEY_MATERIAL_SIZE], DATAGRAM_KEY_LABEL, None)
        };
        self.session.as_deref().map(export_keys).transpose().map(Cipher::new)
    }

    /// Reads the socket once into `buffer`, and passes the plaintext to `consume`. Returns the count
    /// of bytes read, which is 0 if the socket has none.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        mut consume: impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Result<usize, ConnectionError> {
        let size = match convert_would_block(self.socket.read(buffer))? {
            None => return Ok(0),
            Some(0) => return Err(ConnectionError::Closed),
            Some(size) => size,
        };
        let mut input = &buffer[..size];
        let Some(session) = &mut self.session else { return consume(input).map(|()| size) };
        // rustls would read the socket 4 KiB at a time, so it is fed from the larger `buffer`.
        while !input.is_empty() {
            if session.read_tls(&mut input)? == 0 {
                return Err(ConnectionError::Closed);
            }
            if let Err(error) = session.process_new_packets() {
                // The alert tells the peer's log why. The connection ends whether or not it is sent.
                let _ = session.write_tls(&mut self.socket);
                return Err(error.into());
            }
            let mut reader = session.reader();
            while let Some(plaintext @ [_, ..]) = convert_would_block(reader.fill_buf())? {
                consume(plaintext)?;
                let plaintext_size = plaintext.len();
                reader.consume(plaintext_size);
            }
        }
        Ok(size)
    }

    /// Writes pending TLS records and `output` until the socket is full. Removes what it wrote from
    /// `output`, and returns whether the socket can take more.
    pub fn write(&mut self, output: &mut BytesMut) -> io::Result<bool> {
        loop {
            let result = match &mut self.session {
                None if output.is_empty() => return Ok(true),
                None => self.socket.write(output).inspect(|&size| output.advance(size)),
                Some(session) => {
                    if !session.is_handshaking() && !output.is_empty() {
                        output.advance(session.writer().write(output)?);
                    }
                    if !session.wants_write() {
                        return Ok(true);
                    }
                    session.write_tls(&mut self.socket)
                }
            };
            if convert_would_block(result)?.is_none() {
                return Ok(false);
            }
        }
    }
}

fn convert_would_block<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
