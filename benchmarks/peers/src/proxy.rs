//! Delays TCP between members. Member `i` runs as user `FIRST_UID + i`, which identifies a connection's source.
use crate::{MEMBER_PORT, Options, leak_value};
use anyhow::{Context, Result};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

const FIRST_UID: usize = 61000;
const PROXY_PORT: u16 = 20100;

pub fn parse_one_way_delays(options: &Options) -> [[Duration; 5]; 5] {
    std::array::from_fn(|from| {
        std::array::from_fn(|to| Duration::from_secs_f64(options.rtt_ms[from][to] / 2e3))
    })
}

fn find_source_index(source_port: u16, listen_port: u16) -> Option<usize> {
    let addresses = format!(":{source_port:04X} 0100007F:{listen_port:04X} 01");
    let table = std::fs::read_to_string("/proc/net/tcp").ok()?;
    let uid: usize = table
        .lines()
        .find(|line| line.contains(&addresses))?
        .split_whitespace()
        .nth(7)?
        .parse()
        .ok()?;
    uid.checked_sub(FIRST_UID)
}

fn forward_stream(mut source: TcpStream, mut target: TcpStream, delay: Duration) {
    let (sender, receiver) = std::sync::mpsc::sync_channel::<(Instant, Vec<u8>)>(16384);
    spawn(move || {
        let mut buffer = vec![0; 1 << 18];
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            if sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_err() {
                break;
            }
        }
        _ = sender.send((Instant::now() + delay, Vec::new()));
    });
    spawn(move || {
        let mut next_chunk = None;
        while let Some((due, mut bytes)) = next_chunk.take().or_else(|| receiver.recv().ok()) {
            if let Some(remaining) = due.checked_duration_since(Instant::now()) {
                sleep(remaining.max(Duration::from_micros(500)));
            }
            let now = Instant::now();
            while let Ok(chunk) = receiver.try_recv() {
                if chunk.0 > now {
                    next_chunk = Some(chunk);
                    break;
                }
                bytes.extend(chunk.1);
            }
            if target.write_all(&bytes).is_err() {
                break;
            }
        }
        _ = target.shutdown(Shutdown::Both);
    });
}

pub fn run_proxy(options: &Options) -> Result<()> {
    let delays = leak_value(parse_one_way_delays(options));
    let first_target_port = MEMBER_PORT + options.target_port_offset;
    for index in 0..5 {
        let listener = TcpListener::bind(("127.0.0.1", PROXY_PORT + index))?;
        spawn(move || {
            for source in listener.incoming().flatten() {
                spawn(move || -> Result<()> {
                    let source_port = source.peer_addr()?.port();
                    let source_index = (0..3)
                        .find_map(|_| find_source_index(source_port, PROXY_PORT + index))
                        .context("the source is not a member")?;
                    let target = TcpStream::connect(("127.0.0.1", first_target_port + index))?;
                    source.set_nodelay(true)?;
                    target.set_nodelay(true)?;
                    let delay = delays[source_index][index as usize];
                    forward_stream(source.try_clone()?, target.try_clone()?, delay);
                    forward_stream(target, source, delay);
                    Ok(())
                });
            }
        });
    }
    sleep(Duration::from_secs(1800));
    Ok(())
}
