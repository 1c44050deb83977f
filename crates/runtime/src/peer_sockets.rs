//! The core thread's access to the peer transport, and its wait for input.
//!
//! The core thread serves the sockets itself until it is busy. It then gives them to a `transport` thread, which does the
//! system calls, the encryption and the checksums. The frames keep their order across both changes.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread::JoinHandle;
use std::time::Duration;

use epochkv_consensus::NodeId;
use epochkv_node::{DuplicateProcess, Intake, OutgoingFrame};
use epochkv_platform::clock::{Timer, get_monotonic_us};
use epochkv_transport::{Source, Transport, WAKE_TOKEN};
use mio::{Events, Poll, Waker};
use parking_lot::Mutex;

use super::NodeHandle;

const MAX_EVENTS_PER_POLL: usize = 1_024;
/// The count of commands for the transport thread at which the core thread waits for it.
const MAX_QUEUED_COMMANDS: usize = 64;
/// The size of the frames for the core thread at which the transport thread stops reading, so that the senders slow down.
const MAX_INBOX_BYTES: usize = 8 << 20;
/// The time between two checks of a full inbox.
const FULL_INBOX_INTERVAL: Duration = Duration::from_millis(1);

/// What the core thread asks of the transport.
pub enum Command {
    SetAddress(NodeId, String),
    Send(Vec<OutgoingFrame>),
    Close(Source),
}

/// What the transport has received.
#[derive(Default)]
pub struct Inbox {
    pub frames: Vec<(Source, Vec<u8>)>,
    /// The result of [`Transport::take_changed_duplicates`].
    pub duplicates: Option<Vec<DuplicateProcess>>,
    pub exited_nodes: Vec<NodeId>,
    frame_bytes: usize,
}

impl Inbox {
    /// Adds what has arrived `later`, and returns whether that has the first frame.
    fn append(&mut self, mut later: Self) -> bool {
        let has_first_frame = self.frames.is_empty() && !later.frames.is_empty();
        self.frames.append(&mut later.frames);
        self.frame_bytes += later.frame_bytes;
        self.duplicates = later.duplicates.or(self.duplicates.take());
        self.exited_nodes.append(&mut later.exited_nodes);
        has_first_frame
    }
}

/// The transport with its poll, which one thread owns at a time.
struct Sockets {
    transport: Transport,
    poll: Poll,
    timer: Timer,
    events: Events,
}

impl Sockets {
    fn run_command(&mut self, command: Command) {
        match command {
            Command::SetAddress(node, address) => self.transport.set_address(node, address),
            Command::Send(frames) => self.transport.send_frames(&frames, get_monotonic_us()),
            Command::Close(source) => self.transport.close_source(source),
        }
    }

    /// Returns whether to wait, because nothing is due and `may_wait` agrees. The poll is then readable by `deadline_us`.
    fn prepare_wait(
        &mut self,
        deadline_us: u64,
        may_wait: impl FnOnce() -> bool,
    ) -> io::Result<bool> {
        let deadline_us = deadline_us
            .min(self.transport.get_next_delivery_us())
            .min(self.transport.get_next_deadline_us());
        let is_waiting = deadline_us > get_monotonic_us() && may_wait();
        if is_waiting {
            self.timer.set_deadline(deadline_us)?;
        }
        Ok(is_waiting)
    }

    /// Handles the sockets' events. It waits for one, at most until `deadline_us`, if `may_block` agrees.
    fn handle_events(
        &mut self,
        deadline_us: u64,
        may_block: impl FnOnce() -> bool,
    ) -> io::Result<()> {
        let is_blocking = self.prepare_wait(deadline_us, may_block)?;
        match self.poll.poll(&mut self.events, (!is_blocking).then_some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        self.transport.handle_events(&self.events, get_monotonic_us());
        Ok(())
    }

    /// Takes the frames that are due.
    fn take_received(&mut self) -> Inbox {
        let now_us = get_monotonic_us();
        let frames: Vec<_> = std::iter::from_fn(|| self.transport.take_frame(now_us)).collect();
        let frame_bytes = frames.iter().map(|(_, frame)| frame.len()).sum();
        let exited_nodes = self.transport.take_exited_nodes();
        Inbox {
            frames,
            duplicates: self.transport.take_changed_duplicates(),
            exited_nodes,
            frame_bytes,
        }
    }

    /// The transport thread: serves the sockets until the sender of `commands` is dropped.
    fn serve_core_thread(
        &mut self,
        commands: &Receiver<Command>,
        inbox: &Mutex<Inbox>,
        handle: &NodeHandle,
    ) -> io::Result<()> {
        loop {
            let is_full = inbox.lock().frame_bytes >= MAX_INBOX_BYTES;
            let timeout = if is_full { FULL_INBOX_INTERVAL } else { Duration::ZERO };
            let deadline_us = match commands.recv_timeout(timeout) {
                Ok(command) => {
                    self.run_command(command);
                    0
                }
                Err(RecvTimeoutError::Timeout) => u64::MAX,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            };
            if !is_full {
                self.handle_events(deadline_us, || true)?;
                let received = self.take_received();
                if inbox.lock().append(received) {
                    handle.notify_event();
                }
            }
        }
    }
}

/// The thread that owns the sockets.
enum Owner {
    Core(Box<Sockets>),
    Transport {
        commands: SyncSender<Command>,
        thread: JoinHandle<io::Result<Box<Sockets>>>,
    },
    /// The transport thread has failed.
    None,
}

/// The core thread's end of the peer transport.
pub struct PeerSockets {
    owner: Owner,
    inbox: Arc<Mutex<Inbox>>,
    waker: Arc<Waker>,
    handle: NodeHandle,
    /// Whether no start of a thread has failed.
    may_start_thread: bool,
}

impl PeerSockets {
    /// Takes the `transport` and the `poll` that it and `waker` are registered with.
    pub fn new(
        transport: Transport,
        poll: Poll,
        waker: Arc<Waker>,
        handle: NodeHandle,
    ) -> io::Result<Self> {
        let timer = Timer::new(poll.registry(), WAKE_TOKEN)?;
        let events = Events::with_capacity(MAX_EVENTS_PER_POLL);
        let owner = Owner::Core(Box::new(Sockets { transport, poll, timer, events }));
        Ok(Self { owner, inbox: Arc::default(), waker, handle, may_start_thread: true })
    }

    /// Gives the sockets to a transport thread if `uses_thread`, and takes them back otherwise or if that has failed.
    pub fn select_thread(&mut self, uses_thread: bool) -> io::Result<()> {
        self.owner = match std::mem::replace(&mut self.owner, Owner::None) {
            Owner::Core(sockets) if uses_thread && self.may_start_thread => {
                self.start_thread(sockets)
            }
            Owner::Transport { commands, thread } if !uses_thread || thread.is_finished() => {
                drop(commands);
                self.waker.wake()?;
                let result = thread.join();
                Owner::Core(result.map_err(|_| io::Error::other("thread transport panicked"))??)
            }
            owner => owner,
        };
        Ok(())
    }

    fn start_thread(&mut self, sockets: Box<Sockets>) -> Owner {
        let (commands, receiver) = mpsc::sync_channel(MAX_QUEUED_COMMANDS);
        // The closure of a thread that fails to start is dropped, so the sockets follow it only after the start.
        let (sockets_sender, sockets_receiver) = mpsc::channel::<Box<Sockets>>();
        let (inbox, handle) = (self.inbox.clone(), self.handle.clone());
        let serve = move || {
            let mut sockets = sockets_receiver.recv().map_err(io::Error::other)?;
            sockets.serve_core_thread(&receiver, &inbox, &handle).map(|()| sockets)
        };
        match std::thread::Builder::new().name("transport".to_owned()).spawn(serve) {
            Ok(thread) => {
                sockets_sender.send(sockets).expect("the thread waits for the sockets");
                Owner::Transport { commands, thread }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot start the transport thread");
                self.may_start_thread = false;
                Owner::Core(sockets)
            }
        }
    }

    /// Runs `command`, or queues it. [`Self::select_thread`] reports a failure of the transport thread.
    pub fn run_command(&mut self, command: Command) {
        match &mut self.owner {
            Owner::Core(sockets) => sockets.run_command(command),
            Owner::Transport { commands, .. } => {
                if commands.send(command).is_ok()
                    && let Err(error) = self.waker.wake()
                {
                    tracing::error!(%error, "cannot wake the transport thread");
                }
            }
            Owner::None => {}
        }
    }

    /// Takes what has been received so far.
    pub fn take_inbox(&mut self) -> Inbox {
        let mut inbox = std::mem::take(&mut *self.inbox.lock());
        if let Owner::Core(sockets) = &mut self.owner {
            inbox.append(sockets.take_received());
        }
        inbox
    }

    /// Serves the sockets, which must have no transport thread. Returns whether the node has input or `deadline_us` has
    /// passed. Otherwise either of them makes the poll readable.
    pub fn poll_input(&mut self, deadline_us: u64, intake: Intake) -> io::Result<bool> {
        let Owner::Core(sockets) = &mut self.owner else { return Ok(true) };
        loop {
            sockets.handle_events(0, || false)?;
            let deadline_us = deadline_us.min(sockets.transport.get_next_delivery_us());
            if deadline_us <= get_monotonic_us() || self.handle.has_inputs(intake) {
                return Ok(true);
            }
            if sockets.prepare_wait(deadline_us, || self.handle.request_wake_up(intake))? {
                return Ok(false);
            }
        }
    }

    /// Returns once the node has input or `deadline_us` has passed. If the core thread owns the sockets, it serves them
    /// at least once. `intake` is what the node takes from its queue.
    pub fn wait_for_input(&mut self, deadline_us: u64, intake: Intake) -> io::Result<()> {
        loop {
            let deadline_us = if let Owner::Core(sockets) = &mut self.owner {
                sockets.handle_events(deadline_us, || self.handle.request_wake_up(intake))?;
                deadline_us.min(sockets.transport.get_next_delivery_us())
            } else {
                let timeout = Duration::from_micros(deadline_us.saturating_sub(get_monotonic_us()));
                self.handle.wait_for_inputs(timeout, intake);
                deadline_us
            };
            if deadline_us <= get_monotonic_us() || self.handle.has_inputs(intake) {
                return Ok(());
            }
        }
    }
}
