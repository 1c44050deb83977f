//! A Lua 5.1 interpreter that runs one script at a time, within a [`Budget`]. `sandbox.lua` and `libraries.lua` define what a
//! script can reach.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_kv::MAX_TRANSACTION_BYTES;
use epochkv_platform::clock::get_thread_cpu_us;
use mlua::chunk::ChunkMode;
use mlua::{
    FromLua, Function, IntoLuaMulti, Lua, LuaOptions, LuaString, MultiValue, StdLib, Table, Value,
};

use super::cache::{Script, compute_sha1_text};
use super::command::{Access, ScriptCall};
use super::hook_timer::HookTimer;
use super::keyspace::{Keyspace, MAX_WRITTEN_SIZE, require_size};
use super::lua_patterns::{Capture, find_match};
use super::numbers::{RandomGenerator, truncate_number};
use super::values::{ScriptReply, convert_argument, convert_result, convert_to_lua};
use crate::arguments::{CommandError, truncate_at_nul};
use crate::handshake::REDIS_VERSION;
use crate::reply::Reply;

/// The memory above which an interpreter is replaced after a run.
const MAX_IDLE_MEMORY_SIZE: usize = 1 << 20;
/// The most compiled scripts that an interpreter keeps, with their sources.
const MAX_COMPILED_COUNT: usize = 64;
/// The longest message of an error that ends a script.
const MAX_MESSAGE_LENGTH: usize = 1024;

/// The limits of one run.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub cpu_time: Duration,
    pub memory_size: usize,
    /// The largest source that is compiled.
    pub source_size: usize,
}

/// A limit that a run has exceeded, and that another round may meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExceededLimit {
    #[error("ERR the script exceeds max_script_cpu_time {0:?}, and has had no effect")]
    Time(Duration),
    #[error("ERR the script exceeds max_script_memory_size {0}, and has had no effect")]
    Memory(usize),
    /// It includes the values that the earlier scripts of the round have written.
    #[error(
        "ERR written_size {0} exceeds max_written_size {MAX_WRITTEN_SIZE}; the script has had no effect"
    )]
    WrittenSize(usize),
}

/// What the host functions know about the current run.
struct RunState {
    keyspace: RefCell<Keyspace>,
    access: Cell<Access>,
    budget: Cell<Budget>,
    /// The earliest time at which the CPU time can be used up, and the thread's CPU time at which it is.
    deadline: Cell<(Instant, u64)>,
    random: RefCell<Option<RandomGenerator>>,
}

pub struct Sandbox {
    lua: Lua,
    hook_timer: HookTimer,
    state: Rc<RunState>,
    /// What `sandbox.lua` returns.
    runner: Function,
    compiled_scripts: HashMap<String, (Bytes, Function)>,
}

impl RunState {
    /// Fails once the run has used its CPU time. Only a system call reads that, so the wall clock comes first.
    fn check_time(&self) -> mlua::Result<()> {
        let (earliest_time, end_cpu_us) = self.deadline.get();
        if Instant::now() >= earliest_time {
            let remaining_us = end_cpu_us.checked_sub(get_thread_cpu_us()).ok_or_else(|| {
                mlua::Error::external(ExceededLimit::Time(self.budget.get().cpu_time))
            })?;
            self.deadline.set((Instant::now() + Duration::from_micros(remaining_us), end_cpu_us));
        }
        Ok(())
    }

    fn execute_command(&self, lua: &Lua, arguments: &MultiValue) -> mlua::Result<Value> {
        self.check_time()?;
        let texts = arguments.iter().filter_map(Value::as_string);
        let size = texts.map(|text| text.as_bytes().len()).sum();
        require_size("command_size", size, MAX_TRANSACTION_BYTES).map_err(mlua::Error::external)?;
        let command = arguments.iter().map(convert_argument).collect::<Option<Vec<_>>>();
        let is_command = command.as_ref().is_some_and(|command| !command.is_empty());
        let reply = match command {
            None => {
                Reply::from_error("ERR Lua redis lib command arguments must be strings or integers")
            }
            Some(command) if command.is_empty() => Reply::from_error(
                "ERR Please specify at least one argument for this redis lib call",
            ),
            Some(command) => {
                (self.keyspace.borrow_mut().execute_command(&command, self.access.get()))
                    .map_err(mlua::Error::external)?
            }
        };
        let is_command_error = is_command && matches!(reply, Reply::Error(_));
        let result = match self.keyspace.borrow().get_written_size() {
            0..=MAX_WRITTEN_SIZE => convert_to_lua(lua, reply)?,
            size => return Err(mlua::Error::external(ExceededLimit::WrittenSize(size))),
        };
        // Redis adds this field, and a script can see it.
        if is_command_error && let Value::Table(error) = &result {
            error.raw_set("ignore_error_stats_update", true)?;
        }
        Ok(result)
    }

    fn repeat_text(&self, lua: &Lua, text: &[u8], count: f64) -> mlua::Result<LuaString> {
        let memory_size = self.budget.get().memory_size;
        match text.len().saturating_mul(count as usize) <= memory_size {
            true => lua.create_string(text.repeat(count as usize)),
            false => Err(mlua::Error::external(ExceededLimit::Memory(memory_size))),
        }
    }

    /// Returns the results of `string.find` for a `pattern` without its anchor.
    fn find_pattern(
        &self,
        lua: &Lua,
        (subject, position, pattern, is_anchored): (LuaString, f64, LuaString, bool),
    ) -> mlua::Result<MultiValue> {
        let (subject, pattern) = (subject.as_bytes(), pattern.as_bytes());
        let start = convert_position(position, subject.len());
        let Some((range, captures)) =
            find_match(&subject, truncate_at_nul(&pattern), start, is_anchored, &|| {
                self.check_time()
            })?
        else {
            return Value::Nil.into_lua_multi(lua);
        };
        let mut results = (range.start + 1, range.end).into_lua_multi(lua)?;
        for capture in captures {
            results.push_back(match capture {
                Capture::Text(range) => Value::String(lua.create_string(&subject[range])?),
                Capture::Position(index) | Capture::Open(index) => {
                    Value::Number(index as f64 + 1.0)
                }
            });
        }
        Ok(results)
    }
}

/// Returns the index for the Lua `position` in a string of `size` bytes. A negative one counts from the end.
fn convert_position(position: f64, size: usize) -> usize {
    let index = if position < 0.0 { size as f64 + position.trunc() } else { position - 1.0 };
    (index as usize).min(size)
}

/// Returns the results of a plain `string.find`, in linear time.
fn find_text(
    lua: &Lua,
    (subject, position, text): (LuaString, f64, LuaString),
) -> mlua::Result<MultiValue> {
    let (subject, text) = (subject.as_bytes(), text.as_bytes());
    let start = convert_position(position, subject.len());
    match memchr::memmem::find(&subject[start..], &text) {
        Some(offset) => (start + offset + 1, start + offset + text.len()).into_lua_multi(lua),
        None => Value::Nil.into_lua_multi(lua),
    }
}

/// Returns whether `string.find` treats `pattern` as a pattern, and not as plain text.
fn has_special_characters(_: &Lua, pattern: LuaString) -> mlua::Result<bool> {
    Ok(truncate_at_nul(&pattern.as_bytes()).iter().any(|byte| b"^$*+?.([%-".contains(byte)))
}

/// Returns the table `host` of `sandbox.lua`.
fn create_host_table(lua: &Lua, state: &Rc<RunState>) -> mlua::Result<Table> {
    let states: [_; 5] = std::array::from_fn(|_| state.clone());
    let [command_state, repeat_state, pattern_state, seed_state, random_state] = states;
    let abort = |_: &Lua, message: String| -> mlua::Result<()> {
        Err(mlua::Error::external(CommandError::Invalid(message)))
    };
    let execute_command =
        move |lua: &Lua, arguments: MultiValue| command_state.execute_command(lua, &arguments);
    let repeat_text = move |lua: &Lua, (text, count): (LuaString, f64)| {
        repeat_state.repeat_text(lua, &text.as_bytes(), count)
    };
    let find_pattern = move |lua: &Lua, arguments| pattern_state.find_pattern(lua, arguments);
    let compute_sha1 = |_: &Lua, text: LuaString| Ok(compute_sha1_text(&text.as_bytes()));
    let set_random_seed = move |_: &Lua, seed: i32| {
        seed_state.random.replace(Some(RandomGenerator::new(seed)));
        Ok(())
    };
    let draw_random_fraction = move |_: &Lua, ()| {
        let mut random = random_state.random.borrow_mut();
        Ok(random.get_or_insert_with(|| RandomGenerator::new(rand::random())).draw_fraction())
    };
    lua.create_table_from([
        ("abort", lua.create_function(abort)?),
        ("execute_command", lua.create_function(execute_command)?),
        ("repeat_text", lua.create_function(repeat_text)?),
        ("find_pattern", lua.create_function(find_pattern)?),
        ("find_text", lua.create_function(find_text)?),
        ("has_special_characters", lua.create_function(has_special_characters)?),
        ("truncate_number", lua.create_function(|_, number| truncate_number(number))?),
        ("compute_sha1", lua.create_function(compute_sha1)?),
        ("set_random_seed", lua.create_function(set_random_seed)?),
        ("draw_random_fraction", lua.create_function(draw_random_fraction)?),
    ])
}

/// Returns the start of an error's `message`, without a stack trace.
fn shorten_message(message: &str) -> String {
    let message = message.split("\nstack traceback:").next().unwrap_or_default();
    message.chars().take(MAX_MESSAGE_LENGTH).collect()
}

/// Returns the message of an `error` that has ended a script without effect, or the part of `budget` that it has exceeded.
fn describe_error(error: &mlua::Error, budget: Budget) -> Result<String, ExceededLimit> {
    if let Some(&limit) = error.downcast_ref::<ExceededLimit>() {
        return Err(limit);
    }
    let message = match error {
        mlua::Error::CallbackError { cause, .. } => return describe_error(cause, budget),
        mlua::Error::MemoryError(_) => return Err(ExceededLimit::Memory(budget.memory_size)),
        mlua::Error::RuntimeError(message) if message.starts_with("not enough memory") => {
            return Err(ExceededLimit::Memory(budget.memory_size));
        }
        mlua::Error::SyntaxError { message, .. } => {
            return Ok(format!(
                "ERR Error compiling script (new function): {}",
                shorten_message(message)
            ));
        }
        mlua::Error::ExternalError(error) => error.to_string(),
        mlua::Error::RuntimeError(message) => format!("ERR {message}"),
        error => format!("ERR {error}"),
    };
    Ok(format!("{}; the script has had no effect", shorten_message(&message)))
}

impl Sandbox {
    fn create(budget: Budget) -> mlua::Result<Self> {
        let libraries = StdLib::TABLE | StdLib::STRING | StdLib::MATH;
        let lua = Lua::new_with(libraries, LuaOptions::default())?;
        let state = Rc::new(RunState {
            keyspace: RefCell::default(),
            access: Access::Compile.into(),
            budget: budget.into(),
            deadline: (Instant::now(), 0).into(),
            random: None.into(),
        });
        let host = create_host_table(&lua, &state)?;
        let libraries: Table =
            lua.load(include_str!("libraries.lua")).set_name("@libraries").call(&host)?;
        let runner = (lua.load(include_str!("sandbox.lua")).set_name("@sandbox")).call((
            host,
            libraries,
            REDIS_VERSION,
        ))?;
        let hook_state = state.clone();
        let hook_timer = HookTimer::install(&lua, move || hook_state.check_time())?;
        Ok(Self { lua, hook_timer, state, runner, compiled_scripts: HashMap::new() })
    }

    /// Runs `call` on this thread's interpreter, and returns its reply and that reply's memory.
    ///
    /// As in Redis, `keyspace` keeps the writes before an ordinary error. It is unchanged if the script has exceeded a limit,
    /// or has tried something that is not supported.
    pub fn run_call(
        call: &ScriptCall,
        keyspace: &mut Keyspace,
        budget: Budget,
    ) -> Result<(ScriptReply, usize), ExceededLimit> {
        thread_local!(static IDLE_SANDBOX: Cell<Option<Sandbox>> = const { Cell::new(None) });
        if call.script.source.len() > budget.source_size {
            return Err(ExceededLimit::Time(budget.cpu_time));
        }
        let mut sandbox = (IDLE_SANDBOX.take())
            .unwrap_or_else(|| Self::create(budget).expect("sandbox.lua has no error"));
        sandbox.state.keyspace.replace(keyspace.clone());
        let result = sandbox.execute_call(call, budget);
        let changed_keyspace = sandbox.state.keyspace.take();
        // The next script would collect the garbage of an interrupted one within its own budget.
        if result.is_ok() && sandbox.lua.used_memory() <= MAX_IDLE_MEMORY_SIZE {
            IDLE_SANDBOX.set(Some(sandbox));
        }
        match result {
            Ok(reply) => {
                *keyspace = changed_keyspace;
                Ok(reply)
            }
            Err(error) => describe_error(&error, budget).map(create_error_reply),
        }
    }

    fn execute_call(
        &mut self,
        call: &ScriptCall,
        budget: Budget,
    ) -> mlua::Result<(ScriptReply, usize)> {
        let end_cpu_us = get_thread_cpu_us() + budget.cpu_time.as_micros() as u64;
        self.state.deadline.set((Instant::now() + budget.cpu_time, end_cpu_us));
        self.state.budget.set(budget);
        self.state.access.set(call.access);
        self.state.random.take();
        self.lua.set_memory_limit(self.lua.used_memory() + budget.memory_size)?;
        let (function, hash) = (self.compile_script(&call.script)?, &call.script.hash);
        if call.access == Access::Compile {
            return Ok((ScriptReply::Bulk(hash.clone().into()), hash.len()));
        }
        let (keys, arguments) = call.arguments.split_at(call.declared_key_count);
        let arguments = (function, self.create_list(keys)?, self.create_list(arguments)?);
        match self.hook_timer.run_with_ticks(|| self.runner.call(arguments))? {
            (true, result) => convert_result(result),
            (false, message) => {
                let message = LuaString::from_lua(message, &self.lua)?.as_bytes();
                let message = shorten_message(&String::from_utf8_lossy(truncate_at_nul(&message)));
                Ok(create_error_reply(format!("{message} script: {hash}")))
            }
        }
    }

    fn compile_script(&mut self, script: &Script) -> mlua::Result<Function> {
        if let Some((source, function)) = self.compiled_scripts.get(&script.hash)
            && *source == script.source
        {
            return Ok(function.clone());
        }
        // The interpreter does not verify bytecode.
        let chunk = self.lua.load(&script.source[..]).set_mode(ChunkMode::Text);
        let function = chunk.set_name("@user_script").into_function().inspect_err(|error| {
            let is_invalid = matches!(error, mlua::Error::SyntaxError { .. });
            script.is_invalid.fetch_or(is_invalid, Ordering::Relaxed);
        })?;
        if self.compiled_scripts.len() == MAX_COMPILED_COUNT {
            self.compiled_scripts.clear();
        }
        self.compiled_scripts
            .insert(script.hash.clone(), (script.source.clone(), function.clone()));
        Ok(function)
    }

    fn create_list(&self, items: &[Bytes]) -> mlua::Result<Table> {
        self.lua.create_sequence_from(items.iter().map(|item| mlua::BString::from(&item[..])))
    }
}

fn create_error_reply(message: String) -> (ScriptReply, usize) {
    let size = message.len();
    (ScriptReply::Error(message), size)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scripts::ScriptCache;

    /// Returns whether `count` comparisons of 8 MB, behind `padding_count` fast instructions, exceed `cpu_time`. Also returns
    /// the CPU time that they take.
    fn run_comparisons(padding_count: usize, count: usize, cpu_time: Duration) -> (bool, Duration) {
        let source = format!(
            "local text, padding = ('\\0'):rep(8e6) {} {}",
            "padding = 1 ".repeat(padding_count),
            "if text < text then end ".repeat(count)
        );
        run_source(source, cpu_time)
    }

    /// Returns whether `source` exceeds `cpu_time`, and the CPU time that it takes.
    fn run_source(source: String, cpu_time: Duration) -> (bool, Duration) {
        let call = ScriptCall {
            script: ScriptCache::default().insert_source(&source.into()).unwrap(),
            arguments: Vec::new(),
            declared_key_count: 0,
            keys: Vec::new(),
            access: Access::Read,
            request_id: None,
            reader_id: None,
        };
        let budget = Budget { cpu_time, memory_size: 32 << 20, source_size: usize::MAX };
        let start_cpu_us = get_thread_cpu_us();
        let result = Sandbox::run_call(&call, &mut Keyspace::default(), budget);
        let used_time = Duration::from_micros(get_thread_cpu_us() - start_cpu_us);
        (matches!(result, Err(ExceededLimit::Time(_))), used_time)
    }

    /// Lua compares strings with two library calls for each zero byte, within one instruction.
    #[test]
    fn slow_instructions_end_near_the_cpu_limit() {
        let (_, cpu_time) = run_comparisons(0, 2, Duration::from_secs(600));
        // The count of instructions alone would call the hook in time for some of these.
        for padding_count in [0, 16, 32, 48] {
            let (is_exceeded, used_time) = run_comparisons(padding_count, 200, cpu_time);
            assert!(is_exceeded);
            assert!(used_time < 6 * cpu_time, "{used_time:?} at a limit of {cpu_time:?}");
        }
    }

    /// One instruction calls `__concat` for each operand of a chain.
    #[test]
    fn chain_of_c_metamethods_ends_near_the_cpu_limit() {
        for (metamethods, operand) in [
            ("__concat = table.concat", "list"),
            ("__concat = table.maxn", "list"),
            ("__concat = tostring, __tostring = table.concat", "list"),
            ("__concat = select", "number"),
        ] {
            let create_source = |count| {
                format!(
                    "local list, number = {{}}, (' '):rep(8e6) .. 1 \
                     for index = 1, 2e5 do list[index] = '' end \
                     setmetatable(list, {{{metamethods}}}) \
                     local result = {} {}",
                    format!("{operand} .. ").repeat(count),
                    if operand == "list" { "''" } else { "list" }
                )
            };
            let (_, cpu_time) = run_source(create_source(4), Duration::from_secs(600));
            let (is_exceeded, used_time) = run_source(create_source(180), 2 * cpu_time);
            assert!(is_exceeded, "{metamethods}: {used_time:?} at twice {cpu_time:?}");
            assert!(used_time < 6 * cpu_time, "{metamethods}: {used_time:?} at twice {cpu_time:?}");
        }
    }
}
