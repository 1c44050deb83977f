//! The memory allocator, and its one option that differs from the default.

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;

const PURGE_DELAY_MS: c_long = 10_000;

/// Keeps freed memory for reuse for [`PURGE_DELAY_MS`]. With the default of 1 s a busy node returns huge pages and
/// faults them in again, for 6% of its CPU time. Call it before any other thread starts.
#[allow(unsafe_code)]
pub fn extend_purge_delay() {
    // SAFETY: the call stores an integer in a static table, which no other thread reads yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[allow(unsafe_code)]
    fn option_number_has_the_default_of_the_purge_delay() {
        // SAFETY: the call reads an integer from a static table, which no test writes.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) }, 1_000);
    }
}
