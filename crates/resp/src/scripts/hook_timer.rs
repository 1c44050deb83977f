//! Calls a running script's hook after every [`TICK_INTERVAL`], before the next instruction or function call.
//!
//! A count of instructions does not bound the time: one comparison or library call can process all of a script's memory, which
//! takes up to 0.3 s. A hook at every instruction would slow all scripts many times over. So a thread lowers the count to 1 at
//! each tick, and the hook restores it. One `..` instruction can call 200 metamethods, and a C function has no instructions, so
//! a tick also enables the hook for calls.

use std::ffi::c_int;
use std::marker::PhantomData;
use std::sync::Once;
use std::time::Duration;

use mlua::{HookTriggers, Lua, VmState, ffi};
use parking_lot::{Condvar, Mutex};

/// The count of instructions between two calls of the hook, if no tick comes first.
const HOOK_INTERVAL: u32 = 64;
const TICK_INTERVAL: Duration = Duration::from_millis(1);

/// The interpreters that are inside [`HookTimer::run_with_ticks`].
static RUNNING_STATES: Mutex<Vec<StatePointer>> = Mutex::new(Vec::new());
static HAS_RUNNING_STATE: Condvar = Condvar::new();

/// An interpreter that has a count hook.
#[derive(Clone, Copy, PartialEq, Eq)]
struct StatePointer(*mut ffi::lua_State);

// SAFETY: another thread only calls `set_hook_triggers`, which describes its data race.
#[allow(unsafe_code)]
unsafe impl Send for StatePointer {}

pub struct HookTimer {
    /// Keeps `state` open.
    _lua: Lua,
    state: StatePointer,
}

/// An entry of [`RUNNING_STATES`].
struct Registration<'a>(StatePointer, PhantomData<&'a HookTimer>);

impl StatePointer {
    /// Makes the interpreter call its hook at the events in `mask`, and after every `count` instructions.
    ///
    /// # Safety
    ///
    /// The interpreter must be open.
    #[allow(unsafe_code)]
    unsafe fn set_hook_triggers(self, mask: c_int, count: u32) {
        // SAFETY: on the timer thread this is a data race, which C leaves undefined: Lua permits an asynchronous `lua_sethook`
        // only as from a signal handler, and the interpreter reads these fields and decrements the count without atomics.
        // The race is accepted for the source of Lua 5.1.5, and needs a review for any other. That function only stores four
        // aligned fields of at most a word, and any mix of old and new values is valid: the hook is unchanged, each mask has
        // `LUA_MASKCOUNT`, and each stored count is positive. The next tick repeats a store that the interpreter overwrites.
        unsafe {
            let hook = ffi::lua_gethook(self.0);
            ffi::lua_sethook(self.0, hook, mask | ffi::LUA_MASKCOUNT, count as c_int)
        };
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        RUNNING_STATES.lock().retain(|state| *state != self.0);
    }
}

impl HookTimer {
    /// Makes `hook` the hook of `lua`, which must have no coroutines. Its error ends the running script.
    #[allow(unsafe_code)]
    pub fn install(lua: &Lua, hook: impl Fn() -> mlua::Result<()> + 'static) -> mlua::Result<Self> {
        static THREAD_START: Once = Once::new();
        THREAD_START.call_once(|| {
            let builder = std::thread::Builder::new().name("script-timer".into());
            builder.spawn(run_ticks).expect("the timer thread starts");
        });
        let state = StatePointer(lua.state());
        lua.set_hook(HookTriggers::new().every_nth_instruction(HOOK_INTERVAL), move |_, _| {
            // SAFETY: the interpreter is calling this hook.
            unsafe { state.set_hook_triggers(0, HOOK_INTERVAL) };
            hook().map(|()| VmState::Continue)
        })?;
        Ok(Self { _lua: lua.clone(), state })
    }

    /// Returns the result of `run_script`, during which the interpreter gets the ticks.
    pub fn run_with_ticks<T>(&self, run_script: impl FnOnce() -> T) -> T {
        RUNNING_STATES.lock().push(self.state);
        let _registration = Registration(self.state, PhantomData);
        HAS_RUNNING_STATE.notify_one();
        run_script()
    }
}

#[allow(unsafe_code)]
fn run_ticks() {
    loop {
        std::thread::sleep(TICK_INTERVAL);
        let mut states = RUNNING_STATES.lock();
        for state in states.iter() {
            // SAFETY: a `Registration` borrows the `HookTimer` that keeps `state` open, and needs this lock to end.
            unsafe { state.set_hook_triggers(ffi::LUA_MASKCALL, 1) };
        }
        if states.is_empty() {
            HAS_RUNNING_STATE.wait(&mut states);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::rc::Rc;
    use std::time::Instant;

    use super::*;

    #[test]
    #[allow(unsafe_code)]
    fn hook_runs_directly_after_an_instruction_that_outlasts_a_tick() {
        let (lua, call_count) = (Lua::new(), Rc::new(Cell::new(0)));
        let (hook_count, slow_count) = (call_count.clone(), call_count.clone());
        let check_count = move || match hook_count.get() {
            0 => Ok(()),
            _ => Err(mlua::Error::runtime("expired")),
        };
        let timer = HookTimer::install(&lua, check_count).unwrap();
        let wait_for_tick = lua.create_function(move |lua, ()| {
            let deadline = Instant::now() + Duration::from_secs(60);
            // SAFETY: the interpreter is calling this function.
            while unsafe { ffi::lua_gethookcount(lua.state()) } != 1 {
                assert!(Instant::now() < deadline, "no tick has lowered the count");
                std::thread::sleep(TICK_INTERVAL);
            }
            // The tick holds the lock until it has stored all fields.
            drop(RUNNING_STATES.lock());
            slow_count.set(slow_count.get() + 1);
            Ok(())
        });
        let script = lua.load("local wait = ... wait() wait() wait()");
        let error = timer.run_with_ticks(|| script.call::<()>(wait_for_tick.unwrap())).unwrap_err();
        assert!(error.to_string().contains("expired"), "{error}");
        assert_eq!(call_count.get(), 1);
    }
}
