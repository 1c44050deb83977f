//! Prints a write's request ID when SIGINT, SIGTERM or SIGHUP terminates the process.
//!
//! The process must still die of the signal, or a shell continues its loop. Tokio's signal streams cannot ensure that: they discard
//! a signal that arrives after their last poll or during a blocked print, and they replace an inherited `SIG_IGN`.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{mem, ptr, thread};

/// The text that the handler prints. It is formatted in advance, because a signal handler must not allocate.
pub(super) struct SignalReport {
    pub stdout: String,
    pub stderr: String,
}

static REPORT: OnceLock<SignalReport> = OnceLock::new();
static IS_TERMINATING: AtomicBool = AtomicBool::new(false);
/// Set by the handler or by [`claim_stdout`], so that standard output gets at most one JSON value.
static IS_STDOUT_CLAIMED: AtomicBool = AtomicBool::new(false);

/// Installs the handler that prints `report`, except for signals that the parent process ignores.
#[allow(unsafe_code)]
pub(super) fn install_signal_report(report: SignalReport) {
    assert!(REPORT.set(report).is_ok(), "a process installs only one signal report");
    for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGTERM] {
        // SAFETY: A zeroed `sigaction` is valid, and `handle_signal` calls only async-signal-safe functions.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            libc::sigaction(signal, ptr::null(), &mut action);
            if action.sa_sigaction == libc::SIG_DFL {
                action.sa_sigaction = handle_signal as extern "C" fn(c_int) as libc::sighandler_t;
                // With `SA_NODEFER`, the handler's `raise` takes effect before it returns.
                action.sa_flags = libc::SA_NODEFER | libc::SA_RESTART;
                libc::sigaction(signal, &action, ptr::null_mut());
            }
        }
    }
}

/// Reserves standard output for the write's outcome. Never returns if the handler has claimed it.
pub(super) fn claim_stdout() {
    while IS_STDOUT_CLAIMED.swap(true, Ordering::SeqCst) {
        thread::park();
    }
}

#[allow(unsafe_code)]
extern "C" fn handle_signal(signal: c_int) {
    // `timeout` signals the process and then its group. The second signal must not truncate the report.
    if IS_TERMINATING.swap(true, Ordering::SeqCst) {
        return;
    }
    if let Some(report) = REPORT.get() {
        if !IS_STDOUT_CLAIMED.swap(true, Ordering::SeqCst) {
            write_while_ready(libc::STDOUT_FILENO, &report.stdout);
        }
        write_while_ready(libc::STDERR_FILENO, &report.stderr);
    }
    // SAFETY: These functions are async-signal-safe, and take no pointers.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
        // The kernel discards the signal if this is process 1 of a container.
        libc::_exit(128 + signal);
    }
}

/// Writes `text` until `descriptor` would block, so that a full pipe or a stopped terminal cannot delay the termination.
#[allow(unsafe_code)]
fn write_while_ready(descriptor: c_int, text: &str) {
    for chunk in text.as_bytes().chunks(libc::PIPE_BUF) {
        let mut request = libc::pollfd { fd: descriptor, events: libc::POLLOUT, revents: 0 };
        // SAFETY: Both functions are async-signal-safe, and `request` and `chunk` outlive the calls.
        let is_written = unsafe {
            libc::poll(&mut request, 1, 0) == 1
                && libc::write(descriptor, chunk.as_ptr().cast(), chunk.len())
                    == chunk.len() as isize
        };
        if !is_written {
            return;
        }
    }
}
