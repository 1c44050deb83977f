//! Creates peer sockets with the options that a long, fast link needs.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use epochkv_platform::config::RuntimeSettings;
use epochkv_platform::descriptor_budget::DescriptorBudget;
use socket2::{Domain, Socket, TcpKeepalive, Type};

/// A connection is closed when sent bytes stay unacknowledged for this long. A new
/// connection then recovers from a partition sooner than TCP's exponential backoff would.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(3);

/// That time while datagrams carry the frames. Under heavy loss they are much faster than TCP, and end with it.
const BYPASSED_TIMEOUT: Duration = Duration::from_secs(120);

/// The idle time after which the receiving end checks that the sender's machine still exists.
const KEEPALIVE_TIME: Duration = Duration::from_secs(30);

const LISTEN_BACKLOG: i32 = 4_096;

/// Binds a non-blocking listener.
pub fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    listen(create_socket(address)?, address)
}

/// Binds the peer listener. Accepted sockets inherit its options.
pub fn bind_peer_listener(
    address: SocketAddr,
    settings: &RuntimeSettings,
) -> io::Result<mio::net::TcpListener> {
    let socket = create_socket(address)?;
    // The window scale is negotiated in the SYN, so the size must be set before `listen`.
    if settings.socket_buffer_bytes > 0 {
        socket.set_recv_buffer_size(settings.socket_buffer_bytes)?;
    }
    socket.set_tcp_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_retries(9);
    socket.set_tcp_keepalive(&keepalive.with_interval(Duration::from_secs(5)))?;
    listen(socket, address).map(mio::net::TcpListener::from_std)
}

/// Starts a connection to a peer from `local_ip`, the address of the peer listener.
pub fn connect(
    address: SocketAddr,
    local_ip: IpAddr,
    max_segment_size: Option<u32>,
    settings: &RuntimeSettings,
) -> io::Result<mio::net::TcpStream> {
    let socket = create_socket(address)?;
    DescriptorBudget::read_current().check_socket(&socket)?;
    if settings.socket_buffer_bytes > 0 {
        socket.set_send_buffer_size(settings.socket_buffer_bytes)?;
    }
    socket.set_tcp_nodelay(true)?;
    if let Some(size) = max_segment_size {
        socket.set_tcp_mss(size)?;
    }
    if !local_ip.is_unspecified()
        && local_ip.is_ipv4() == address.is_ipv4()
        && local_ip.is_loopback() == address.ip().is_loopback()
    {
        // The port is then chosen by `connect`, which can share it between destinations.
        set_socket_option(&socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
        socket.bind(&SocketAddr::new(local_ip, 0).into())?;
    }
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    // `check_kernel_limits` has reported a failure at start-up, and the default algorithm works.
    let _ = socket.set_tcp_congestion(settings.congestion_control.as_bytes());
    match socket.connect(&address.into()) {
        Err(error)
            if error.raw_os_error() != Some(rustix::io::Errno::INPROGRESS.raw_os_error()) =>
        {
            Err(error)
        }
        _ => Ok(mio::net::TcpStream::from_std(socket.into())),
    }
}

/// Sets the time for which the sent bytes of a connection may stay unacknowledged.
pub fn set_timeout(socket: &mio::net::TcpStream, is_bypassed: bool) -> io::Result<()> {
    let timeout = if is_bypassed { BYPASSED_TIMEOUT } else { UNACKNOWLEDGED_TIMEOUT };
    socket2::SockRef::from(socket).set_tcp_user_timeout(Some(timeout))
}

/// Sets an integer option that `socket2` lacks.
#[allow(unsafe_code)]
pub fn set_socket_option(
    socket: &impl AsRawFd,
    level: i32,
    name: i32,
    value: i32,
) -> io::Result<()> {
    let (pointer, size) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads at most `size` bytes at `pointer`.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns the kernel's state of the connection.
#[allow(unsafe_code)]
pub fn read_tcp_info(socket: &mio::net::TcpStream) -> io::Result<libc::tcp_info> {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integer fields, and the kernel writes at most `size` bytes into it.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let pointer = (&raw mut info).cast();
        (
            libc::getsockopt(
                socket.as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                pointer,
                &mut size,
            ),
            info,
        )
    };
    match result {
        0 => Ok(info),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns a message for each kernel setting that keeps `settings` from taking effect.
pub fn check_kernel_limits(settings: &RuntimeSettings) -> io::Result<Vec<String>> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    let RuntimeSettings { socket_buffer_bytes: size, congestion_control, .. } = settings;
    let mut messages = Vec::new();
    socket.set_send_buffer_size(*size)?;
    socket.set_recv_buffer_size(*size)?;
    // The kernel reports twice the size that it granted, to account for its own overhead.
    for (name, limit) in [
        ("net.core.wmem_max", socket.send_buffer_size()? / 2),
        ("net.core.rmem_max", socket.recv_buffer_size()? / 2),
    ] {
        if limit < *size {
            messages.push(format!(
                "{name} {limit} is below runtime.socket_buffer_bytes {size}, which limits the \
                 throughput to distant peers; run `sysctl -w {name}={size}`"
            ));
        }
    }
    if let Err(error) = socket.set_tcp_congestion(congestion_control.as_bytes()) {
        messages.push(format!(
            "cannot select runtime.congestion_control {congestion_control:?} ({error}); add it to \
             net.ipv4.tcp_allowed_congestion_control"
        ));
    }
    let slow_start = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_slow_start_after_idle");
    if slow_start.is_ok_and(|value| value.trim() != "0") {
        messages.push(
            "net.ipv4.tcp_slow_start_after_idle is 1, so a burst after an idle period takes several \
             round trips; run `sysctl -w net.ipv4.tcp_slow_start_after_idle=0`"
                .to_owned(),
        );
    }
    Ok(messages)
}

fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)
}

fn listen(socket: Socket, address: SocketAddr) -> io::Result<std::net::TcpListener> {
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}
